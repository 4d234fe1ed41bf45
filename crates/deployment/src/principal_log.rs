//! The edits of principals that were made through a deployment, in order.
//!
//! A backup has the principals of its own time, and a chain that needs a restore cannot be asked
//! for later ones. This log is how a restore learns of the grants and withdrawals after the backup.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Result;
use leasehold_config::{InvalidKey, load_toml, save_durable_toml};
use leasehold_protocol::{Height, Principal, PublicKey};
use serde::{Deserialize, Serialize};

use crate::principals::PRINCIPALS_FILE;

const LOG_FILE: &str = "principal-log.toml";
/// Version 1 has no heights, and version 2 no `is_planned`.
const LOG_VERSION: u32 = 3;

/// The principal has only the keys and permissions that the edit adds or removes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PrincipalEdit {
    Grant(Principal),
    Withdraw(Principal),
}

impl PrincipalEdit {
    fn apply_to(&self, principals: &mut Vec<Principal>) {
        match self {
            Self::Grant(rights) => add_rights(principals, rights),
            Self::Withdraw(rights) => remove_namesake_rights(principals, rights),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct LoggedEdit {
    /// The block that has the edit, if the ledger has confirmed it.
    height: Option<Height>,
    /// The edit follows from a change of the host list, and no command has submitted it.
    #[serde(default)]
    is_planned: bool,
    #[serde(flatten)]
    edit: PrincipalEdit,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LogFile {
    version: u32,
    edits: Vec<LoggedEdit>,
}

impl LogFile {
    fn check_version(&mut self) -> Result<(), InvalidKey> {
        let version = self.version;
        let message =
            format!("the file has version {version}, and this program reads up to {LOG_VERSION}");
        (version <= LOG_VERSION).then_some(()).ok_or(InvalidKey::new("version", message))
    }
}

/// The log as it was when it was loaded.
pub struct PrincipalLog {
    path: PathBuf,
    edits: Vec<LoggedEdit>,
    /// Makes concurrent commands take turns, so that none overwrites another's edit.
    _lock: File,
}

impl PrincipalLog {
    pub(crate) fn load(directory: &Path) -> Result<Self> {
        let lock = File::open(directory)?;
        lock.lock()?;
        let path = directory.join(LOG_FILE);
        let edits = match path.try_exists()? {
            true => load_toml(&path, LogFile::check_version)?.edits,
            false => Vec::new(),
        };
        Ok(Self { path, edits, _lock: lock })
    }

    /// Returns `None` unless the profile is `profiles/NAME/profile.toml` of a deployment.
    pub fn find_for_profile(profile_path: &Path) -> Result<Option<Self>> {
        let profile_path = profile_path.canonicalize()?;
        let directory = profile_path.ancestors().nth(3);
        directory.filter(|path| path.join(PRINCIPALS_FILE).exists()).map(Self::load).transpose()
    }

    /// Stores the loaded edits followed by `new_edits`, so a later call replaces an earlier one's.
    pub fn save_with_edits(
        &self,
        new_edits: &[PrincipalEdit],
        height: Option<Height>,
    ) -> Result<()> {
        let create_entry = |edit| LoggedEdit { height, is_planned: false, edit };
        self.save_with_entries(new_edits.iter().cloned().map(create_entry))
    }

    pub(crate) fn with_planned_edits(mut self, new_edits: Vec<PrincipalEdit>) -> Self {
        let create_entry = |edit| LoggedEdit { height: None, is_planned: true, edit };
        self.edits.extend(new_edits.into_iter().map(create_entry));
        self
    }

    pub(crate) fn save(&self) -> Result<()> {
        self.save_with_entries(std::iter::empty())
    }

    fn save_with_entries(&self, new_edits: impl Iterator<Item = LoggedEdit>) -> Result<()> {
        let edits = self.edits.iter().cloned().chain(new_edits).collect();
        Ok(save_durable_toml(&self.path, &LogFile { version: LOG_VERSION, edits })?)
    }

    /// Returns what the ledger has confirmed as granted in the blocks above `height`.
    pub(crate) fn list_grants_after(&self, height: Height) -> impl Iterator<Item = &Principal> {
        self.edits.iter().filter_map(move |logged| match &logged.edit {
            PrincipalEdit::Grant(rights) if logged.height > Some(height) => Some(rights),
            _ => None,
        })
    }

    pub(crate) fn apply_edits(&self, principals: &mut Vec<Principal>) {
        self.edits.iter().for_each(|logged| logged.edit.apply_to(principals));
    }

    /// Returns the keys that the last unconfirmed withdrawal takes from principal `name`, among those
    /// that the ledger had in the end. `saved_principals` are the ledger's at `saved_height`.
    pub(crate) fn list_last_keys(
        &self,
        name: &str,
        saved_height: Height,
        saved_principals: &[Principal],
    ) -> Vec<PublicKey> {
        let mut confirmed = saved_principals.to_vec();
        let later_edits = self.edits.iter().filter(|logged| logged.height > Some(saved_height));
        later_edits.for_each(|logged| logged.edit.apply_to(&mut confirmed));
        let Some(principal) = confirmed.iter_mut().find(|principal| principal.name == name) else {
            return Vec::new();
        };
        let mut last_keys = Vec::new();
        for logged in self.edits.iter().filter(|logged| logged.height.is_none()) {
            if let PrincipalEdit::Withdraw(rights) = &logged.edit
                && rights.name == name
                && principal.keys.iter().any(|key| rights.keys.contains(key))
            {
                last_keys =
                    principal.keys.extract_if(.., |key| rights.keys.contains(key)).collect();
            }
        }
        last_keys
    }

    /// Returns what a command has withdrawn, and the ledger has not confirmed as granted since.
    pub(crate) fn list_withdrawn_rights(&self) -> Vec<Principal> {
        let mut withdrawn = Vec::new();
        for LoggedEdit { height, is_planned, edit } in &self.edits {
            match edit {
                PrincipalEdit::Withdraw(rights) if !is_planned => {
                    add_rights(&mut withdrawn, rights)
                }
                PrincipalEdit::Grant(rights) if height.is_some() => {
                    remove_namesake_rights(&mut withdrawn, rights);
                }
                _ => {}
            }
        }
        withdrawn
    }
}

pub(crate) fn add_rights(principals: &mut Vec<Principal>, rights: &Principal) {
    match principals.iter_mut().find(|principal| principal.name == rights.name) {
        Some(principal) => {
            remove_rights(principal, rights);
            principal.keys.extend(&rights.keys);
            principal.permissions.extend_from_slice(&rights.permissions);
        }
        None => principals.push(rights.clone()),
    }
}

fn remove_namesake_rights(principals: &mut [Principal], rights: &Principal) {
    let namesakes = principals.iter_mut().filter(|principal| principal.name == rights.name);
    namesakes.for_each(|principal| remove_rights(principal, rights));
}

/// Removes the keys and permissions that `rights` has.
pub fn remove_rights(principal: &mut Principal, rights: &Principal) {
    principal.keys.retain(|key| !rights.keys.contains(key));
    principal.permissions.retain(|permission| !rights.permissions.contains(permission));
}

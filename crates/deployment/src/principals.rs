//! The principals that a host list implies, and how they differ from those of its last version.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leasehold_config::{
    CONFIG_VERSION, generate_signing_key, load_signing_key, load_versioned_toml, save_durable_toml,
    save_signing_key,
};
use leasehold_protocol::{Permission, Principal};
use serde::{Deserialize, Serialize};

use crate::host_list::{ADMINISTRATOR, HostList};
use crate::principal_log::remove_rights;
use crate::{PrincipalEdit, PrincipalLog, SIGNING_KEY_FILE, require_file};

pub const PRINCIPALS_FILE: &str = "principals.toml";

/// The permissions in the host list from which the deployment was last generated.
#[derive(Serialize, Deserialize)]
struct PrincipalsFile {
    version: u32,
    principals: Vec<Principal>,
}

/// Returns each principal that the host list implies, without keys, and the path of its key file.
fn list_principals(hosts: &HostList, directory: &Path) -> Vec<(Principal, PathBuf)> {
    let describe_principal = |parent: &str, name: &str, permissions| {
        let principal = Principal { name: name.to_owned(), keys: Vec::new(), permissions };
        (principal, directory.join(parent).join(name).join(SIGNING_KEY_FILE))
    };
    let executors = (hosts.executors.iter())
        .map(|executor| describe_principal("nodes", &executor.name, vec![Permission::Execute]));
    let applications = hosts.applications.iter().map(|application| {
        let permissions = application.prefixes.iter().cloned().map(Permission::Write);
        describe_principal("profiles", &application.name, permissions.collect())
    });
    let administrator = describe_principal("profiles", ADMINISTRATOR, vec![Permission::Administer]);
    [administrator].into_iter().chain(executors).chain(applications).collect()
}

fn load_previous_principals(
    directory: &Path,
    genesis_principals: &[Principal],
) -> Result<Vec<Principal>> {
    let path = directory.join(PRINCIPALS_FILE);
    Ok(match path.try_exists()? {
        true => load_versioned_toml(&path, |_: &mut PrincipalsFile| Ok(()))?.principals,
        false => genesis_principals.to_vec(),
    })
}

/// Fails if a principal that has had a key file lacks it.
pub fn require_keys(
    hosts: &HostList,
    directory: &Path,
    genesis_principals: &[Principal],
) -> Result<()> {
    let previous = load_previous_principals(directory, genesis_principals)?;
    for (Principal { name, .. }, path) in list_principals(hosts, directory) {
        if previous.iter().any(|other| other.name == name) || path.with_file_name("ca.pem").exists()
        {
            require_file(&path, &format!("the key of principal {name:?}")).with_context(|| {
                format!(
                    "a key is lost; without a copy, run `leasehold key generate {}` and \
                     `leasehold principal grant {name} --key PUBLIC_KEY`",
                    path.display()
                )
            })?;
        }
    }
    Ok(())
}

/// Returns the host list's principals with their keys. Creates the key files of new principals.
pub fn open_keys(hosts: &HostList, directory: &Path) -> Result<Vec<Principal>> {
    let open_key = |(mut principal, key_path): (Principal, PathBuf)| {
        if !key_path.try_exists()? {
            save_signing_key(&key_path, &generate_signing_key())?;
        }
        principal.keys.push(load_signing_key(&key_path)?.get_public_key());
        Ok(principal)
    };
    list_principals(hosts, directory).into_iter().map(open_key).collect()
}

/// How the host list's principals differ from the last recorded ones, or from those of the genesis.
/// Only a new principal's key counts, because `key rotate` changes the others.
pub struct PrincipalChanges {
    pub edits: Vec<PrincipalEdit>,
    principals: Vec<Principal>,
}

impl PrincipalChanges {
    pub(crate) fn compute(
        hosts: &HostList,
        directory: &Path,
        genesis_principals: &[Principal],
    ) -> Result<Self> {
        let mut previous = load_previous_principals(directory, genesis_principals)?;
        previous.iter_mut().for_each(|principal| principal.keys.clear());
        let mut principals = open_keys(hosts, directory)?;
        for principal in &mut principals {
            if previous.iter().any(|other| other.name == principal.name) {
                principal.keys.clear();
            }
        }
        let mut edits = diff_principals(&previous, &principals);
        // A later principal with a removed one's name must not revive its key. The edit is separate,
        // because it fails if the key has been withdrawn already.
        for Principal { name, permissions, .. } in previous {
            let parent =
                if permissions.contains(&Permission::Execute) { "nodes" } else { "profiles" };
            let path = directory.join(parent).join(&name).join(SIGNING_KEY_FILE);
            if principals.iter().all(|other| other.name != name) && path.try_exists()? {
                let (keys, permissions) =
                    (vec![load_signing_key(&path)?.get_public_key()], Vec::new());
                edits.push(PrincipalEdit::Withdraw(Principal { name, keys, permissions }));
            }
        }
        principals.iter_mut().for_each(|principal| principal.keys.clear());
        Ok(Self { edits, principals })
    }

    /// No later run reports these edits, so they must have been printed or applied.
    pub fn record(self, directory: &Path) -> Result<()> {
        if !self.edits.is_empty() {
            PrincipalLog::load(directory)?.with_planned_edits(self.edits).save()?;
        }
        let file = PrincipalsFile { version: CONFIG_VERSION, principals: self.principals };
        Ok(save_durable_toml(&directory.join(PRINCIPALS_FILE), &file)?)
    }
}

/// Returns the grants, and then the withdrawals, that turn `old` into `new`.
pub fn diff_principals(old: &[Principal], new: &[Principal]) -> Vec<PrincipalEdit> {
    let grants = subtract_principals(new, old).map(PrincipalEdit::Grant);
    grants.chain(subtract_principals(old, new).map(PrincipalEdit::Withdraw)).collect()
}

/// Returns the keys and permissions of `principals` that their namesakes in `others` lack.
fn subtract_principals(
    principals: &[Principal],
    others: &[Principal],
) -> impl Iterator<Item = Principal> {
    principals.iter().filter_map(|principal| {
        let mut rest = principal.clone();
        if let Some(other) = others.iter().find(|other| other.name == rest.name) {
            remove_rights(&mut rest, other);
        }
        (rest.keys.len() + rest.permissions.len() > 0).then_some(rest)
    })
}

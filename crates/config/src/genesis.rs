//! The genesis file, which is the same on every ledger node of a chain.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use leasehold_protocol::{ChainId, FileHash, Genesis, Parameters, Permission, Principal, import};
use serde::{Deserialize, Serialize};

use crate::checks::{check_name, resolve_path};
use crate::{ConfigError, InvalidKey, load_versioned_toml, save_durable_toml};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisFile {
    pub version: u32,
    pub chain_id: ChainId,
    #[serde(default)]
    pub parameters: Parameters,
    /// The records that the chain starts with, in the format of `leasehold_protocol::import`.
    pub import: Option<HashedFile>,
    /// The state that a restored chain starts with, which has its own parameters.
    pub backup: Option<HashedFile>,
    /// Selects the range of a restored chain's heights, cursors and delegation numbers. With 0
    /// they follow those of the backup, as on the chain from which it was taken.
    #[serde(default)]
    pub generation: u32,
    /// With a backup, these replace its keys and permissions, unless the list is empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub principals: Vec<Principal>,
}

/// A file that must be identical on all nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HashedFile {
    pub path: PathBuf,
    pub hash: FileHash,
}

impl HashedFile {
    pub fn compute(path: &Path) -> io::Result<Self> {
        let hash = File::open(path).and_then(import::compute_hash).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
        })?;
        Ok(Self { path: std::path::absolute(path)?, hash })
    }

    /// Fails if the file has another hash.
    pub fn open(&self) -> io::Result<File> {
        let (actual, expected) = (Self::compute(&self.path)?.hash, self.hash);
        if actual != expected {
            let path = self.path.display();
            let message = format!("{path} has hash {actual}, and the genesis file has {expected}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        File::open(&self.path)
    }
}

impl GenesisFile {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_versioned_toml(path, |file: &mut Self| {
            for hashed_file in file.import.iter_mut().chain(&mut file.backup) {
                resolve_path(path, &mut hashed_file.path);
            }
            file.validate()
        })
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        save_durable_toml(path, self)
    }

    pub fn to_genesis(&self) -> Genesis {
        Genesis {
            chain_id: self.chain_id,
            parameters: self.parameters,
            principals: self.principals.clone(),
            import_hash: self.import.as_ref().map(|import| import.hash),
        }
    }

    fn validate(&self) -> Result<(), InvalidKey> {
        self.parameters.validate().map_err(|error| InvalidKey::new("parameters", error))?;
        if self.backup.is_some() && self.import.is_some() {
            return Err(InvalidKey::new("backup", "excludes `import`"));
        }
        if self.backup.is_some() && self.principals.is_empty() {
            return Ok(());
        }
        let (mut names, mut keys) = (HashSet::new(), HashSet::new());
        for (index, principal) in self.principals.iter().enumerate() {
            let name_key = format!("principals[{index}].name");
            check_name(&name_key, &principal.name)?;
            if !names.insert(&principal.name) {
                let message = format!("{:?} is the name of an earlier principal", principal.name);
                return Err(InvalidKey::new(name_key, message));
            }
            if let Some(key) = principal.keys.iter().find(|key| !keys.insert(*key)) {
                let message = format!("key {key} is listed twice");
                return Err(InvalidKey::new(format!("principals[{index}].keys"), message));
            }
        }
        let can_administer = |principal: &Principal| {
            principal.permissions.contains(&Permission::Administer) && !principal.keys.is_empty()
        };
        if !self.principals.iter().any(can_administer) {
            let message = "no principal has both a key and the permission \"administer\"";
            return Err(InvalidKey::new("principals", message));
        }
        Ok(())
    }
}

//! A ledger node's copy of its chain's principals, from which a restore learns of the withdrawals
//! after its backup.

use std::io;
use std::path::Path;

use leasehold_protocol::{Height, Principal};
use serde::{Deserialize, Serialize};

use crate::{CONFIG_VERSION, ConfigError, load_versioned_toml, save_durable_toml};

/// In a ledger node's data directory.
pub const LAST_PRINCIPALS_FILE: &str = "last-principals.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LastPrincipals {
    version: u32,
    /// A block after which the chain had these principals.
    pub height: Height,
    pub principals: Vec<Principal>,
}

impl LastPrincipals {
    pub fn new(height: Height, principals: Vec<Principal>) -> Self {
        Self { version: CONFIG_VERSION, height, principals }
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_versioned_toml(path, |_| Ok(()))
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        save_durable_toml(path, self)
    }
}

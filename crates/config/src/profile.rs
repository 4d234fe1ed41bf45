//! What a client needs to reach a chain.

use std::io;
use std::path::{Path, PathBuf};

use leasehold_net::Connector;
use leasehold_protocol::{ChainId, SigningKey};
use serde::{Deserialize, Serialize};

use crate::checks::{check_addresses, check_voters, resolve_path};
use crate::{ConfigError, load_signing_key, load_versioned_toml};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub version: u32,
    pub chain_id: ChainId,
    /// A key file. Without one, the client can only read.
    pub key: Option<PathBuf>,
    /// The cluster's certificate authority. With it, every connection uses TLS.
    pub ca: Option<PathBuf>,
    /// The client address of each voter, by index.
    pub voters: Vec<String>,
    #[serde(default)]
    pub replicas: Vec<String>,
    /// The client address of each archive.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    /// The address of each relay. With any, `join` with an observer's token uses no executor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// The base URL of each ledger node's HTTP API: the voters, the replicas, then the archives.
    #[serde(default)]
    pub http: Vec<String>,
}

impl Profile {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_versioned_toml(path, |profile: &mut Self| {
            for (name, file) in [("key", &profile.key), ("ca", &profile.ca)] {
                if file.as_ref().is_some_and(|file| file.as_os_str().is_empty()) {
                    return Err(crate::InvalidKey::new(name, "the path is empty; remove the line"));
                }
            }
            profile.key.iter_mut().chain(&mut profile.ca).for_each(|file| resolve_path(path, file));
            check_voters("voters", &profile.voters)?;
            check_addresses("archives", &profile.archives)?;
            check_addresses("relays", &profile.relays)?;
            check_addresses("replicas", &profile.replicas)
        })
    }

    pub fn load_key(&self) -> io::Result<Option<SigningKey>> {
        self.key.as_deref().map(load_signing_key).transpose()
    }

    /// For connections to ledger nodes and to executors.
    pub fn create_connector(&self) -> io::Result<Connector> {
        self.ca.as_deref().map(leasehold_net::load_client_config).transpose().map(Connector::new)
    }

    /// Returns the client addresses of the voters, then those of the replicas.
    pub fn list_ledger_addresses(&self) -> Vec<String> {
        [&self.voters[..], &self.replicas].concat()
    }
}

//! What a client needs to reach a chain.

use std::io;
use std::path::{Path, PathBuf};

use leasehold_net::{Connector, Url};
use leasehold_protocol::limits::VOTER_COUNT;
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
    /// Its PEM text, in place of `ca`, for an application without files. No file has this key.
    #[serde(skip)]
    pub ca_pem: Option<String>,
    /// A proxy or a load balancer for the ledger nodes' HTTP ports. It replaces all the lists below.
    pub url: Option<String>,
    /// The client address of each voter, by index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voters: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replicas: Vec<String>,
    /// The client address of each archive.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    /// The address of each relay. With any, `join` with an observer's token uses no executor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// The base URL of each ledger node's HTTP API: the voters, the replicas, then the archives.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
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
            if profile.url.is_some() {
                let url = profile.parse_url();
                return url.map(drop).map_err(|error| crate::InvalidKey::new("url", error));
            }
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
        let tls = match (&self.ca, &self.ca_pem) {
            (None, None) => None,
            (Some(path), None) => Some(leasehold_net::load_client_config(path)?),
            (None, Some(pem)) => Some(leasehold_net::parse_client_config(pem, "ca_pem")?),
            (Some(_), Some(_)) => {
                let message = "give only one of `ca` and `ca_pem`";
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
        };
        Ok(self.parse_url()?.into_iter().fold(Connector::new(tls), Connector::with_base_url))
    }

    /// Returns the client addresses of the voters, then those of the replicas. With `url`, each is
    /// that URL, and reaches any of them.
    pub fn list_ledger_addresses(&self) -> Vec<String> {
        match &self.url {
            Some(url) => vec![url.clone(); VOTER_COUNT],
            None => [&self.voters[..], &self.replicas].concat(),
        }
    }

    fn parse_url(&self) -> io::Result<Option<Url>> {
        let Some(url) = self.url.as_deref().map(Url::parse).transpose()? else { return Ok(None) };
        let lists = [&self.voters, &self.replicas, &self.archives, &self.relays, &self.http];
        let message = if lists.iter().any(|list| !list.is_empty()) {
            "`url` replaces `voters`, `replicas`, `archives`, `relays` and `http`: remove them"
        } else if (self.ca.is_some() || self.ca_pem.is_some()) && !url.has_tls {
            "with `ca`, every connection uses TLS, so `url` must be an https URL"
        } else {
            return Ok(Some(url));
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, message))
    }
}

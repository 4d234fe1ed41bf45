//! The configuration of a relay. It has no key: it reads with its spectators' tokens.

use std::net::SocketAddr;
use std::path::Path;

use leasehold_net::{ListenerLimits, TlsFiles};
use leasehold_protocol::ChainId;
use serde::{Deserialize, Serialize};

use crate::checks::{
    check_address, check_listen_address, check_name, check_voters, resolve_tls_paths,
};
use crate::environment::expand_variables;
use crate::{ConfigError, InvalidKey, ReplicaAddress, load_versioned_toml};

pub const DEFAULT_RELAY_CONNECTIONS: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    pub version: u32,
    pub name: String,
    pub chain_id: ChainId,
    pub listen: SocketAddr,
    /// The `HOST:PORT` that profiles name.
    pub advertised_address: String,
    /// Serves metrics, health and readiness.
    pub http_listen: SocketAddr,
    /// The client address of each voter, by index.
    pub voters: Vec<String>,
    /// It serves delayed tokens from their recordings.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ReplicaAddress>,
    /// Each spectator has one.
    #[serde(default = "get_default_connections")]
    pub max_connections: usize,
    /// Loopback addresses are exempt.
    #[serde(default = "get_default_host_connections")]
    pub max_connections_per_host: usize,
    /// A connection from these networks counts against the client that `X-Forwarded-For` names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "leasehold_net::deserialize_trusted_proxies")]
    pub trusted_proxies: Vec<crate::IpNet>,
    pub tls: Option<TlsFiles>,
}

fn get_default_connections() -> usize {
    DEFAULT_RELAY_CONNECTIONS
}

fn get_default_host_connections() -> usize {
    ListenerLimits::default().max_connections_per_host
}

impl RelayConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_versioned_toml(path, |config: &mut Self| {
            resolve_tls_paths(path, &mut config.tls);
            expand_variables("name", &mut config.name)?;
            expand_variables("advertised_address", &mut config.advertised_address)?;
            check_name("name", &config.name)?;
            check_listen_address("listen", config.listen, &config.tls)?;
            check_listen_address("http_listen", config.http_listen, &config.tls)?;
            check_address("advertised_address", &config.advertised_address)?;
            for (key, limit) in [
                ("max_connections", config.max_connections),
                ("max_connections_per_host", config.max_connections_per_host),
            ] {
                if limit == 0 {
                    return Err(InvalidKey::new(key, "expected at least 1"));
                }
            }
            for (position, archive) in config.archives.iter().enumerate() {
                check_address(&format!("archives[{position}].address"), &archive.address)?;
            }
            check_voters("voters", &config.voters)
        })
    }
}

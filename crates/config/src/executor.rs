//! The configuration of an executor.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use leasehold_net::rustls::{ClientConfig, ServerConfig};
use leasehold_net::{ListenerLimits, TlsFiles};
use leasehold_protocol::{ChainId, SigningKey};
use serde::{Deserialize, Serialize};

use crate::checks::{
    check_address, check_limits, check_listen_address, check_name, check_public_address,
    check_voters, resolve_path, resolve_tls_paths, trim_label,
};
use crate::environment::expand_variables;
use crate::{ConfigError, InvalidKey, load_signing_key, load_versioned_toml, optional_duration};

pub const DEFAULT_EXECUTOR_CAPACITY: u32 = 100_000;
/// Three times the values of 100,000 matches with 50 records of 64 bytes.
pub const DEFAULT_EXECUTOR_CAPACITY_BYTES: u64 = 1 << 30;
const NAME_PLACEHOLDER: &str = "{name}";
/// A limit below the largest state would drop that before it is sent.
const MIN_RECORDING_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExecutorConfig {
    pub version: u32,
    pub name: String,
    pub chain_id: ChainId,
    /// The key file of a principal with the executor permission.
    pub key: PathBuf,
    pub listen: SocketAddr,
    /// The `HOST:PORT` that the ledger gives to other nodes, and by default to clients.
    pub advertised_address: String,
    /// What clients use instead: a `HOST:PORT`, a URL, or a path under a client's one URL. `{name}` in
    /// it stands for `name`.
    pub public_address: Option<String>,
    /// Serves metrics, health and readiness.
    pub http_listen: SocketAddr,
    /// The client address of each voter, by index.
    pub voters: Vec<String>,
    /// All archives, each of which gets the recordings.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<crate::ReplicaAddress>,
    /// The limit on the recorded transactions that an archive lacks, and the same again for
    /// replicas. The default is 256 MiB.
    pub max_recording_bytes: Option<usize>,
    /// Delegations and their standbys stay among the executors that have the same.
    pub region: Option<String>,
    /// A failure domain above the host. A standby is in another one.
    pub zone: Option<String>,
    /// The most delegations that the ledger places here.
    #[serde(default = "get_default_capacity")]
    pub capacity: u32,
    /// The limit on the sum of its delegations' value lengths, and the same again for replicas.
    #[serde(default = "get_default_capacity_bytes")]
    pub capacity_bytes: u64,
    /// Learns models that shorten checkpoints. Off saves some processor time and gains nothing else.
    #[serde(default = "get_true")]
    pub checkpoint_models: bool,
    /// The processor core to which the event loop is pinned.
    pub core: Option<usize>,
    /// Lets the next process prove that this one is dead, and have its lease expired at once.
    pub lease_file: Option<PathBuf>,
    /// The longest drain. Without it, a drain waits through any outage of the ledger.
    #[serde(default, with = "optional_duration")]
    pub stop_timeout: Option<Duration>,
    /// A connection from these networks counts against the client that `X-Forwarded-For` names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "leasehold_net::deserialize_trusted_proxies")]
    pub trusted_proxies: Vec<crate::IpNet>,
    pub tls: Option<TlsFiles>,
    #[serde(default)]
    pub limits: ListenerLimits,
}

fn get_true() -> bool {
    true
}

fn get_default_capacity() -> u32 {
    DEFAULT_EXECUTOR_CAPACITY
}

fn get_default_capacity_bytes() -> u64 {
    DEFAULT_EXECUTOR_CAPACITY_BYTES
}

impl ExecutorConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_versioned_toml(path, |config: &mut Self| {
            resolve_path(path, &mut config.key);
            config.lease_file.iter_mut().for_each(|file| resolve_path(path, file));
            resolve_tls_paths(path, &mut config.tls);
            expand_variables("name", &mut config.name)?;
            expand_variables("advertised_address", &mut config.advertised_address)?;
            if let Some(address) = &mut config.public_address {
                expand_variables("public_address", address)?;
            }
            config.zone.iter_mut().try_for_each(|zone| expand_variables("zone", zone))?;
            trim_label("region", &mut config.region)?;
            trim_label("zone", &mut config.zone)?;
            config.validate()
        })
    }

    fn validate(&self) -> Result<(), InvalidKey> {
        check_name("name", &self.name)?;
        check_limits(self.limits)?;
        check_listen_address("listen", self.listen, &self.tls)?;
        check_listen_address("http_listen", self.http_listen, &self.tls)?;
        check_address("advertised_address", &self.advertised_address)?;
        if let Some(address) = self.get_public_address() {
            check_public_address("public_address", &address)?;
        }
        if self.capacity == 0 {
            return Err(InvalidKey::new("capacity", "expected at least 1"));
        }
        if self.capacity_bytes == 0 {
            return Err(InvalidKey::new("capacity_bytes", "expected at least 1"));
        }
        if self.max_recording_bytes.is_some_and(|max_bytes| max_bytes < MIN_RECORDING_BYTES) {
            let message = format!("expected at least {MIN_RECORDING_BYTES}");
            return Err(InvalidKey::new("max_recording_bytes", message));
        }
        crate::ledger::check_archives(&self.archives)?;
        check_voters("voters", &self.voters)
    }

    /// Returns the configuration of one of several executors that share this one on a host.
    /// Its name and its lease file end in `-NUMBER`, and its ports are higher by `number - 1`.
    pub fn derive_instance(&self, number: NonZeroU16) -> io::Result<Self> {
        let shift_port = |port: u16| {
            port.checked_add(number.get() - 1)
                .ok_or_else(|| io::Error::other(format!("{number} ports from {port} exceed 65535")))
        };
        let mut instance = Self { name: format!("{}-{number}", self.name), ..self.clone() };
        if let Some(path) = &mut instance.lease_file {
            path.as_mut_os_string().push(format!("-{number}"));
        }
        instance.listen.set_port(shift_port(self.listen.port())?);
        instance.http_listen.set_port(shift_port(self.http_listen.port())?);
        let shift_address = |address: &str| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            io::Result::Ok(format!(
                "{host}:{}",
                shift_port(port.parse().map_err(io::Error::other)?)?
            ))
        };
        instance.advertised_address = shift_address(&self.advertised_address)?;
        match &mut instance.public_address {
            Some(address) if address.contains(NAME_PLACEHOLDER) => {}
            Some(address) if address.contains('/') => {
                return Err(io::Error::other(format!(
                    "public_address {address:?} needs {NAME_PLACEHOLDER}, so that each process has its own"
                )));
            }
            Some(address) => *address = shift_address(address)?,
            None => {}
        }
        Ok(instance)
    }

    pub fn get_public_address(&self) -> Option<String> {
        Some(self.public_address.as_ref()?.replace(NAME_PLACEHOLDER, &self.name))
    }

    pub fn load_key(&self) -> io::Result<SigningKey> {
        load_signing_key(&self.key)
    }

    /// For `listen` and `http_listen`.
    pub fn load_server_tls(&self) -> io::Result<Option<Arc<ServerConfig>>> {
        self.tls
            .as_ref()
            .map(|tls| tls.load_server_config(Some(&self.advertised_address)))
            .transpose()
    }

    /// For connections to `voters`.
    pub fn load_client_tls(&self) -> io::Result<Option<Arc<ClientConfig>>> {
        self.tls.as_ref().map(|tls| leasehold_net::load_client_config(&tls.ca)).transpose()
    }
}

//! The configuration of a ledger node.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use leasehold_net::{ConnectionLimiter, Connector, Listener, ListenerLimits, TlsFiles};
use leasehold_protocol::limits::{FIRST_ARCHIVE_INDEX, VOTER_COUNT};
use leasehold_protocol::wire::PublicAddresses;
use leasehold_protocol::{ChainId, NodeIndex};
use serde::{Deserialize, Serialize};

use crate::checks::{
    check_address, check_addresses, check_limits, check_listen_address, check_name,
    check_public_address, check_voters, resolve_path, resolve_tls_paths, trim_label,
};
use crate::{ConfigError, GenesisFile, InvalidKey, load_versioned_toml, optional_duration};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerConfig {
    pub version: u32,
    pub name: String,
    /// Below `VOTER_COUNT` for a voter. Any greater index is a read replica, and one from
    /// `FIRST_ARCHIVE_INDEX` on is also an archive.
    pub index: NodeIndex,
    /// A failure domain above the host.
    pub zone: Option<String>,
    /// May be missing or empty: the node then fetches the state from its peers.
    pub data_dir: PathBuf,
    /// Outside `data_dir`, so that a node that lost its disk starts with the same command.
    pub genesis: PathBuf,
    /// Where a voter records that the chain has started. It must be writable, and outlive
    /// `data_dir`. The default is `started`, beside `genesis`.
    pub start_marker_dir: Option<PathBuf>,
    /// Replaces the start marker: voters with empty disks begin the chain only after
    /// `leasehold ledger --start-chain`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requires_start_command: bool,
    /// For how long a voter or an archive keeps serving after SIGTERM, while a stop is not safe.
    #[serde(default, with = "optional_duration")]
    pub stop_timeout: Option<Duration>,
    pub client_listen: SocketAddr,
    pub peer_listen: SocketAddr,
    pub http_listen: SocketAddr,
    /// The peer address of each voter by index. Replicas connect to voters, and need not be listed.
    pub peers: Vec<String>,
    /// The client address of each voter, through which the HTTP API reaches the leader.
    pub voters: Vec<String>,
    /// The read replicas whose status the HTTP API reports.
    #[serde(default)]
    pub replicas: Vec<ReplicaAddress>,
    /// All archives. An archive copies from the others, and a voter keeps its log for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ReplicaAddress>,
    /// The address of each relay, which `/v1/voters` and the dashboard show.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// Where clients with one URL reach the archives' HTTP ports: URLs, or paths under that one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public_archives: Vec<String>,
    /// The same for the relays, which may also be `HOST:PORT`. The default is `relays`.
    pub public_relays: Option<Vec<String>>,
    /// For how long an archive keeps changes. The default is 7 days.
    #[serde(default, with = "optional_duration")]
    pub history_retention: Option<Duration>,
    /// The limit on those changes. It does not count their index. The default is 1 TiB.
    pub max_history_bytes: Option<u64>,
    /// For how long an archive keeps blocks and snapshots. The default is 6 hours, and 0 keeps none.
    #[serde(default, with = "optional_duration")]
    pub block_retention: Option<Duration>,
    /// The limit on those blocks and snapshots. The default is 256 GiB.
    pub max_block_bytes: Option<u64>,
    /// For how long an archive keeps a recording after its outcome. The default is 7 days.
    #[serde(default, with = "optional_duration")]
    pub recording_retention: Option<Duration>,
    /// The limit on one principal's recordings. The default is 256 GiB.
    pub max_recording_bytes_per_owner: Option<NonZeroU64>,
    /// The size up to which a voter's log grows while an archive lacks it. The default is 16 GiB.
    pub max_unarchived_log_bytes: Option<u64>,
    /// The cores for which the node starts threads that serve clients and execute blocks, on a shared
    /// machine. The default is all that it may use.
    pub core_count: Option<std::num::NonZero<usize>>,
    /// The least growth of the log between two snapshots. The default is 256 MiB.
    pub snapshot_interval_bytes: Option<u64>,
    /// A connection from these networks counts against the client that `X-Forwarded-For` names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "leasehold_net::deserialize_trusted_proxies")]
    pub trusted_proxies: Vec<crate::IpNet>,
    pub tls: Option<TlsFiles>,
    /// Apply to the client listener and to the HTTP listener separately.
    #[serde(default)]
    pub limits: ListenerLimits,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaAddress {
    pub index: NodeIndex,
    /// Its address for clients.
    pub address: String,
}

pub(crate) fn check_archives(archives: &[ReplicaAddress]) -> Result<(), InvalidKey> {
    for (position, archive) in archives.iter().enumerate() {
        check_address(&format!("archives[{position}].address"), &archive.address)?;
        let is_repeated = archives[..position].iter().any(|other| other.index == archive.index);
        if archive.index < FIRST_ARCHIVE_INDEX || is_repeated {
            let message = format!("it must be unique, and at least {FIRST_ARCHIVE_INDEX}");
            return Err(InvalidKey::new(format!("archives[{position}].index"), message));
        }
    }
    Ok(())
}

impl LedgerConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_versioned_toml(path, |config: &mut Self| {
            resolve_path(path, &mut config.data_dir);
            resolve_path(path, &mut config.genesis);
            config.start_marker_dir.iter_mut().for_each(|directory| resolve_path(path, directory));
            resolve_tls_paths(path, &mut config.tls);
            trim_label("zone", &mut config.zone)?;
            config.validate()
        })
    }

    fn validate(&self) -> Result<(), InvalidKey> {
        check_name("name", &self.name)?;
        check_limits(self.limits)?;
        check_listen_address("client_listen", self.client_listen, &self.tls)?;
        check_listen_address("peer_listen", self.peer_listen, &self.tls)?;
        check_listen_address("http_listen", self.http_listen, &self.tls)?;
        check_voters("peers", self.peers.get(..VOTER_COUNT).unwrap_or(&self.peers))?;
        check_addresses("peers", &self.peers)?;
        check_voters("voters", &self.voters)?;
        for (index, replica) in self.replicas.iter().enumerate() {
            check_address(&format!("replicas[{index}].address"), &replica.address)?;
        }
        self.validate_archives()?;
        crate::checks::check_addresses("relays", &self.relays)?;
        for (index, address) in self.public_relays.iter().flatten().enumerate() {
            check_public_address(&format!("public_relays[{index}]"), address)?;
        }
        for (index, address) in self.public_archives.iter().enumerate() {
            let key = format!("public_archives[{index}]");
            check_public_address(&key, address)?;
            if !address.contains('/') {
                return Err(InvalidKey::new(key, "expected a URL or a path, not HOST:PORT"));
            }
        }
        if self.genesis.starts_with(&self.data_dir) {
            return Err(InvalidKey::new("genesis", "the file must be outside `data_dir`"));
        }
        if self.start_marker_dir.as_ref().is_some_and(|path| path.starts_with(&self.data_dir)) {
            return Err(InvalidKey::new("start_marker_dir", "it must be outside `data_dir`"));
        }
        if self.requires_start_command && self.start_marker_dir.is_some() {
            return Err(InvalidKey::new("start_marker_dir", "it excludes requires_start_command"));
        }
        Ok(())
    }

    fn validate_archives(&self) -> Result<(), InvalidKey> {
        check_archives(&self.archives)?;
        if self.is_archive() && self.archives.iter().all(|archive| archive.index != self.index) {
            let message = format!("index {} is an archive's, so it must be listed", self.index);
            return Err(InvalidKey::new("archives", message));
        }
        if self.history_retention.is_some_and(|retention| retention.is_zero()) {
            return Err(InvalidKey::new("history_retention", "it must not be 0"));
        }
        if self.recording_retention.is_some_and(|retention| retention.is_zero()) {
            return Err(InvalidKey::new("recording_retention", "it must not be 0"));
        }
        if self.max_history_bytes == Some(0) {
            return Err(InvalidKey::new("max_history_bytes", "it must not be 0"));
        }
        Ok(())
    }

    pub fn list_public_addresses(&self) -> PublicAddresses {
        let relays = self.public_relays.as_ref().unwrap_or(&self.relays).clone();
        PublicAddresses { archives: self.public_archives.clone(), relays }
    }

    pub fn is_archive(&self) -> bool {
        self.index >= FIRST_ARCHIVE_INDEX
    }

    /// Whether this node keeps its log until every archive has stored it.
    pub fn retains_log(&self) -> bool {
        !self.is_replica() && !self.archives.is_empty() && self.max_unarchived_log_bytes != Some(0)
    }

    pub fn is_replica(&self) -> bool {
        usize::from(self.index) >= VOTER_COUNT
    }

    pub fn load_genesis(&self) -> Result<GenesisFile, ConfigError> {
        GenesisFile::load(&self.genesis)
    }

    /// Returns the empty file that says that the chain has started. It has a directory of its own,
    /// so that a node needs no write access to its configuration.
    pub fn get_start_marker_path(&self, chain_id: ChainId) -> PathBuf {
        let default = || self.genesis.with_file_name("started");
        self.start_marker_dir.clone().unwrap_or_else(default).join(chain_id.to_string())
    }

    /// The `bind` functions must be called inside a tokio runtime.
    pub fn bind_client_listener(&self, limiter: ConnectionLimiter) -> io::Result<Listener> {
        self.bind_public_listener(self.client_listen, limiter)
    }

    pub fn bind_http_listener(&self, limiter: ConnectionLimiter) -> io::Result<Listener> {
        self.bind_public_listener(self.http_listen, limiter)
    }

    /// Connects to `peers` and to `voters`.
    pub fn create_peer_connector(&self) -> io::Result<Connector> {
        self.tls.as_ref().map(TlsFiles::load_peer_client_config).transpose().map(Connector::new)
    }

    fn bind_public_listener(
        &self,
        address: SocketAddr,
        limiter: ConnectionLimiter,
    ) -> io::Result<Listener> {
        let replica =
            self.replicas.iter().chain(&self.archives).find(|replica| replica.index == self.index);
        let own_address = self.voters.get(usize::from(self.index));
        let own_address = own_address.or(replica.map(|replica| &replica.address));
        let load_tls = |tls: &TlsFiles| tls.load_server_config(own_address.map(String::as_str));
        let tls = self.tls.as_ref().map(load_tls).transpose()?;
        Listener::bind_with_limiter(
            address,
            tls,
            limiter.with_trusted_proxies(&self.trusted_proxies),
        )
    }
}

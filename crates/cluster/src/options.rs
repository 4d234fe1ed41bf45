//! Describes a local cluster and its nodes.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use leasehold_config::DEFAULT_EXECUTOR_CAPACITY;
use leasehold_deployment::format_ledger_name;
use leasehold_protocol::limits::{FIRST_ARCHIVE_INDEX, VOTER_COUNT};
use leasehold_protocol::{Parameters, Permission};
use serde::Serialize;

use crate::{Endpoint, LinkDelay};

pub const MAX_EXECUTOR_COUNT: usize = 1000;
pub const MAX_REPLICA_COUNT: usize = 32;
pub const MAX_ARCHIVE_COUNT: usize = 8;
pub const MAX_RELAY_COUNT: usize = 64;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `leasehold` program.
    pub binary: PathBuf,
    /// If it holds a chain already, the cluster continues it, and ignores `parameters`,
    /// `principals` and `import`.
    pub directory: PathBuf,
    pub executor_count: usize,
    /// The loopback addresses over which the executors are spread. Each is a failure domain.
    pub executor_host_count: usize,
    /// The executors get these in turn.
    pub regions: Vec<String>,
    /// The ledger nodes get these in turn, and so do the executors.
    pub zones: Vec<String>,
    pub executor_capacity: u32,
    pub executor_capacity_bytes: u64,
    pub checkpoint_models: bool,
    /// Executor `i` is pinned to core `executor_cores[i]`, if there is one.
    pub executor_cores: Vec<usize>,
    /// The `core_count` of each ledger node.
    pub ledger_core_count: Option<std::num::NonZero<usize>>,
    pub replica_count: usize,
    pub archive_count: usize,
    pub relay_count: usize,
    /// The spectators that each relay takes.
    pub relay_capacity: usize,
    pub history_retention: Option<Duration>,
    pub parameters: Parameters,
    /// Follow the principals `admin`, `executor` and `client`, which may write every key.
    /// Each gets a key and a profile.
    pub principals: Vec<(String, Vec<Permission>)>,
    /// A file in the format of `leasehold_protocol::import`. It must outlive the cluster.
    pub import: Option<PathBuf>,
    pub snapshot_interval_bytes: Option<u64>,
    pub use_tls: bool,
    pub base_port: BasePort,
    pub proxies: Proxies,
    /// Lets symmetric partitions cut the links to executors without `proxies.client_to_executor`,
    /// for clients in this process. That saves five cores at 40,000 matches with standbys. It is off
    /// because it needs `supports_socket_filters`: see `journal/socket-filters.md`.
    pub use_socket_filters: bool,
    /// By sender and receiver. `proxies` must cover these links.
    pub link_delays: HashMap<(Endpoint, Endpoint), Arc<LinkDelay>>,
    pub ready_timeout: Duration,
}

impl ClusterOptions {
    pub fn new(binary: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            executor_count: 2,
            regions: Vec::new(),
            zones: Vec::new(),
            executor_capacity: DEFAULT_EXECUTOR_CAPACITY,
            executor_capacity_bytes: leasehold_config::DEFAULT_EXECUTOR_CAPACITY_BYTES,
            checkpoint_models: true,
            executor_host_count: 1,
            executor_cores: Vec::new(),
            ledger_core_count: None,
            replica_count: 0,
            archive_count: 0,
            relay_count: 0,
            relay_capacity: leasehold_config::DEFAULT_RELAY_CONNECTIONS,
            history_retention: None,
            parameters: Parameters::default(),
            principals: Vec::new(),
            import: None,
            snapshot_interval_bytes: None,
            use_tls: false,
            base_port: BasePort::Free,
            proxies: Proxies::default(),
            use_socket_filters: false,
            link_delays: HashMap::new(),
            ready_timeout: Duration::from_secs(180),
        }
    }

    /// Returns the voters, the replicas, then the archives.
    pub(crate) fn list_ledgers(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let archives = (0..self.archive_count).map(NodeId::Archive);
        (0..VOTER_COUNT + self.replica_count).map(NodeId::Ledger).chain(archives)
    }

    pub(crate) fn list_relays(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.relay_count).map(NodeId::Relay)
    }

    /// Whether the links to executors can be cut, for which each needs an address of its own.
    pub(crate) fn can_cut_executors(&self) -> bool {
        self.proxies.client_to_executor || self.use_socket_filters
    }

    pub(crate) fn get_ledger_count(&self) -> usize {
        self.list_ledgers().count()
    }

    /// Returns the position of `node` among the ledger nodes, the executors or the relays.
    pub(crate) fn get_position(&self, node: NodeId) -> usize {
        match node {
            NodeId::Ledger(index) | NodeId::Executor(index) | NodeId::Relay(index) => index,
            NodeId::Archive(index) => VOTER_COUNT + self.replica_count + index,
        }
    }

    pub(crate) fn get_zone(&self, node: NodeId) -> Option<String> {
        self.zones.iter().cycle().nth(self.get_position(node)).cloned()
    }
}

/// The nodes use consecutive ports after the base port, starting with the ledger's HTTP ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BasePort {
    Free,
    /// Falls back to `Free` if a port is in use.
    Preferred(u16),
    Exact(u16),
}

/// The links that can be partitioned. A proxy adds latency, so only these get one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Proxies {
    pub ledger_to_ledger: bool,
    /// Also covers the relays' links to the ledger.
    pub executor_to_ledger: bool,
    /// Also covers the streams between executors, and the clients' links to relays.
    pub client_to_executor: bool,
    /// Covers the binary protocol, not HTTP.
    pub client_to_ledger: bool,
}

impl Proxies {
    pub const ALL: Self = Self {
        ledger_to_ledger: true,
        executor_to_ledger: true,
        client_to_executor: true,
        client_to_ledger: true,
    };
}

/// Indexes start at 0. The voters are the first ledger nodes. Displays as the node's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeId {
    Ledger(usize),
    Archive(usize),
    Executor(usize),
    Relay(usize),
}

impl NodeId {
    /// Returns the `index` of a voter's, a replica's or an archive's configuration.
    pub fn get_ledger_index(self) -> Option<usize> {
        match self {
            Self::Ledger(index) => Some(index),
            Self::Archive(index) => Some(usize::from(FIRST_ARCHIVE_INDEX) + index),
            Self::Executor(_) | Self::Relay(_) => None,
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Ledger(index) => formatter.write_str(&format_ledger_name(index)),
            Self::Archive(index) => write!(formatter, "archive-{}", index + 1),
            Self::Executor(index) => write!(formatter, "executor-{}", index + 1),
            Self::Relay(index) => write!(formatter, "relay-{}", index + 1),
        }
    }
}

/// With the process ID, one entry of `nodes.json`.
#[derive(Clone, Debug, Serialize)]
pub struct NodeInfo {
    #[serde(skip)]
    pub id: NodeId,
    pub name: String,
    /// `ledger`, `replica`, `archive`, `executor` or `relay`.
    pub role: &'static str,
    /// The base URL.
    pub http: String,
    /// Serves the binary protocol, and bypasses any proxy.
    pub address: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    pub config: PathBuf,
    pub log: PathBuf,
    pub command: Vec<String>,
}

//! A local cluster: five voters, replicas, archives, executors and relays, each a process on loopback.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leasehold_config::{LedgerConfig, Profile, write_file};
use leasehold_net::Connector;
use leasehold_protocol::limits::VOTER_COUNT;
use rustix::process::Signal;
use serde::Serialize;

use crate::layout::{self, Layout};
use crate::ports::PortRange;
use crate::process::NodeProcess;
use crate::proxy::ProxyNetwork;
use crate::runtime::BackgroundRuntime;
use crate::{
    ClusterOptions, MAX_ARCHIVE_COUNT, MAX_EXECUTOR_COUNT, MAX_RELAY_COUNT, MAX_REPLICA_COUNT,
    NodeId, NodeInfo, ResourceUsage,
};

/// Every method blocks, and several threads may call them at once. Dropping kills all nodes.
///
/// Faults and readiness have their own files, and share the processes because both act on them.
pub struct Cluster {
    /// In the order of `nodes`. First, so that the processes end before anything is released.
    processes: Vec<Mutex<NodeProcess>>,
    nodes: Vec<NodeInfo>,
    pub(crate) options: ClusterOptions,
    profile: Profile,
    pub(crate) connector: Connector,
    pub(crate) network: ProxyNetwork,
    pub(crate) runtime: BackgroundRuntime,
    _ports: PortRange,
    _directory_lock: DirectoryLock,
}

impl Cluster {
    /// Returns once every ledger node answers reads, every archive serves its history, every executor
    /// holds a new lease, every relay is ready, and `nodes.json` and the profiles are written.
    pub fn start(options: ClusterOptions) -> Result<Self> {
        let cluster = Self::prepare(options)?;
        cluster.check_data_directories()?;
        let deadline = Instant::now() + cluster.options.ready_timeout;
        cluster.list_ledgers().try_for_each(|node| cluster.restart_node(node))?;
        let earlier_leases = cluster.wait_for_ledger(deadline)?;
        cluster.list_executors().try_for_each(|node| cluster.restart_node(node))?;
        cluster.list_relays().try_for_each(|node| cluster.restart_node(node))?;
        cluster.wait_for_executors(&earlier_leases, deadline)?;
        cluster.wait_for_archives(deadline)?;
        cluster.wait_for_relays(deadline)?;
        cluster.write_nodes_file()?;
        Ok(cluster)
    }

    fn prepare(mut options: ClusterOptions) -> Result<Self> {
        let ClusterOptions { executor_count, replica_count, archive_count, .. } = options;
        ensure!(
            executor_count <= MAX_EXECUTOR_COUNT && replica_count <= MAX_REPLICA_COUNT,
            "{executor_count} executors and {replica_count} replicas exceed the limits of \
             {MAX_EXECUTOR_COUNT} and {MAX_REPLICA_COUNT}"
        );
        ensure!(
            archive_count <= MAX_ARCHIVE_COUNT,
            "{archive_count} archives exceed the limit of {MAX_ARCHIVE_COUNT}"
        );
        ensure!(
            options.relay_count <= MAX_RELAY_COUNT,
            "{} relays exceed the limit of {MAX_RELAY_COUNT}",
            options.relay_count
        );
        ensure!(
            options.executor_host_count <= 1 || !options.can_cut_executors(),
            "executor_host_count is {}, but links to executors can be cut only with 1",
            options.executor_host_count
        );
        leasehold_os::raise_open_file_limit();
        options.binary = std::path::absolute(&options.binary)?;
        options.directory = std::path::absolute(&options.directory)?;
        let directory_lock = lock_directory(&options.directory)?;
        let mut ports =
            PortRange::reserve(options.base_port, layout::count_ports(&options) as u16)?;
        ports.release_locks(layout::list_probe_port_indexes(&options));
        let runtime = BackgroundRuntime::start()?;
        let mut network = ProxyNetwork::start()?;
        network.delays = options.link_delays.clone().into();
        let layout = Layout::open(&options, &ports, &network)?;
        let nodes = layout.write_nodes()?;
        layout.write_profiles()?;
        if options.use_socket_filters {
            let executors = nodes.iter().filter(|node| matches!(node.id, NodeId::Executor(_)));
            let addresses = executors.map(|node| Ok((node.address.parse()?, node.id.into())));
            let result = network.enable_socket_filters(addresses.collect::<Result<_>>()?);
            result.context("use_socket_filters is set, but pidfd_getfd is not available")?;
        }
        let profile = Profile::load(&layout::get_profile_path(&options.directory, "client"))?;
        Ok(Self {
            processes: nodes.iter().map(|_| Mutex::default()).collect(),
            nodes,
            options,
            connector: profile.create_connector()?,
            profile,
            network,
            runtime,
            _ports: ports,
            _directory_lock: directory_lock,
        })
    }

    /// Fails at once where the voters would wait for an operator.
    fn check_data_directories(&self) -> Result<()> {
        let chain_id = self.profile.chain_id;
        let marker = LedgerConfig::load(&self.nodes[0].config)?.get_start_marker_path(chain_id);
        let data_directories = self.nodes[..VOTER_COUNT].iter().flat_map(|node| &node.data_dir);
        let missing_count = data_directories.filter(|path| !path.exists()).count();
        ensure!(
            missing_count <= VOTER_COUNT / 2 || !marker.exists(),
            "chain {chain_id} cannot continue, because the data of {missing_count} voters is \
             missing; delete {} to create a new chain",
            self.get_directory().display()
        );
        Ok(())
    }

    /// Drains the executors, then stops the ledger. Kills what takes longer than `timeout` in
    /// either step.
    pub fn stop(self, timeout: Duration) {
        let first_nodes: Vec<_> = self.list_executors().chain(self.list_relays()).collect();
        for nodes in [first_nodes, self.list_ledgers().collect()] {
            let deadline = Instant::now() + timeout;
            for &node in &nodes {
                self.lock_process(node).send_signal(Signal::TERM);
                self.lock_process(node).send_signal(Signal::CONT);
            }
            for &node in &nodes {
                drop(self.wait_for_exit(node, deadline.saturating_duration_since(Instant::now())));
            }
        }
    }

    pub fn get_directory(&self) -> &Path {
        &self.options.directory
    }

    /// Returns the profile of the principal `client`, which may write every key.
    pub fn get_profile(&self) -> Profile {
        self.profile.clone()
    }

    pub fn get_principal_profile(&self, principal: &str) -> Result<Profile> {
        Ok(Profile::load(&self.get_profile_path(principal))?)
    }

    pub fn get_profile_path(&self, principal: &str) -> PathBuf {
        layout::get_profile_path(&self.options.directory, principal)
    }

    /// Returns the voters, the replicas, the archives, the executors, then the relays.
    pub fn list_nodes(&self) -> &[NodeInfo] {
        &self.nodes
    }

    /// Returns the voters, the replicas, then the archives.
    pub fn list_ledgers(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.options.list_ledgers()
    }

    pub fn list_archives(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.options.archive_count).map(NodeId::Archive)
    }

    pub fn list_executors(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.options.executor_count).map(NodeId::Executor)
    }

    pub fn list_relays(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.options.list_relays()
    }

    /// Panics if the cluster has no such node, as do all methods that take a `NodeId`.
    pub fn get_node(&self, node: NodeId) -> &NodeInfo {
        &self.nodes[self.find_index(node)]
    }

    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().find(|node| node.name == name).map(|node| node.id)
    }

    pub fn get_pid(&self, node: NodeId) -> Option<u32> {
        self.lock_process(node).get_pid()
    }

    /// The threads of this process that forward the proxied links.
    pub fn list_proxy_thread_names(&self) -> impl Iterator<Item = String> + use<> {
        self.network.threads.list_names()
    }

    /// A paused node counts as running.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.lock_process(node).is_running()
    }

    pub fn get_usage(&self, node: NodeId) -> ResourceUsage {
        self.lock_process(node).measure_usage()
    }

    /// Returns each node that has ever exited without `kill_node` or `drain_node`.
    pub fn list_unexpected_exits(&self) -> Vec<(NodeId, ExitStatus)> {
        let find_exit = |id| Some((id, self.lock_process(id).get_unexpected_exit()?));
        self.nodes.iter().filter_map(|node| find_exit(node.id)).collect()
    }

    /// Returns the last `line_count` lines that the node has logged.
    pub fn read_log_tail(&self, node: NodeId, line_count: usize) -> String {
        let log = fs::read_to_string(&self.get_node(node).log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(line_count)..].join("\n")
    }

    pub(crate) fn lock_process(&self, node: NodeId) -> MutexGuard<'_, NodeProcess> {
        self.processes[self.find_index(node)].lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn find_index(&self, node: NodeId) -> usize {
        let index = self.nodes.binary_search_by_key(&node, |node| node.id);
        index.unwrap_or_else(|_| panic!("the cluster has no node {node}"))
    }

    fn write_nodes_file(&self) -> Result<()> {
        #[derive(Serialize)]
        struct Entry<'a> {
            #[serde(flatten)]
            node: &'a NodeInfo,
            pid: Option<u32>,
        }
        let entries: Vec<_> =
            self.nodes.iter().map(|node| Entry { node, pid: self.get_pid(node.id) }).collect();
        let json = serde_json::to_string_pretty(&entries)? + "\n";
        Ok(write_file(&self.options.directory.join("nodes.json"), json.as_bytes(), 0o644)?)
    }
}

impl Drop for Cluster {
    /// Kills all nodes before it waits for any, so that they release their memory in parallel.
    fn drop(&mut self) {
        for node in &self.nodes {
            self.lock_process(node.id).send_signal(Signal::KILL);
        }
    }
}

struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing would not release the lock while a child of another thread awaits its `exec`.
    fn drop(&mut self) {
        drop(self.0.unlock());
    }
}

fn lock_directory(directory: &Path) -> Result<DirectoryLock> {
    let lock = fs::create_dir_all(directory).and_then(|()| File::create(directory.join("lock")));
    let lock = lock.with_context(|| format!("cannot write to {}", directory.display()))?;
    lock.try_lock().ok().with_context(|| {
        format!("another process is running the cluster in {}", directory.display())
    })?;
    Ok(DirectoryLock(lock))
}

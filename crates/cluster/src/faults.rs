//! Injects faults into a local cluster. A fault that cannot take effect is an error.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::proxy::Direction;
use crate::readiness::poll_until;
use crate::{Cluster, Endpoint, NodeId, Partition};

/// A killed process may need seconds to release gigabytes of memory.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

impl Cluster {
    /// Sends SIGKILL, and waits for the exit.
    pub fn kill_node(&self, node: NodeId) -> Result<()> {
        self.kill_nodes(&[node])
    }

    /// Sends SIGKILL to all before it waits for any, so that they fail at the same moment.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.send_signal(node, Signal::KILL))?;
        nodes.iter().try_for_each(|&node| self.wait_for_exit(node, KILL_TIMEOUT))
    }

    /// Starts a node that is not running. Does not wait for it to become ready.
    pub fn restart_node(&self, node: NodeId) -> Result<()> {
        let mut process = self.lock_process(node);
        process.start(self.get_node(node), &self.runtime)?;
        if let (Some(filters), NodeId::Executor(_), Some(pid)) =
            (&self.network.filters, node, process.get_pid())
        {
            let result = filters.add_process(node, pid);
            result.with_context(|| format!("cannot access the sockets of {node}"))?;
        }
        Ok(())
    }

    pub fn pause_node(&self, node: NodeId) -> Result<()> {
        self.send_signal(node, Signal::STOP)
    }

    pub fn resume_node(&self, node: NodeId) -> Result<()> {
        self.send_signal(node, Signal::CONT)
    }

    /// Sends SIGTERM. Does not wait for the exit.
    pub fn drain_node(&self, node: NodeId) -> Result<()> {
        self.send_signal(node, Signal::TERM)
    }

    pub fn wait_for_exit(&self, node: NodeId, timeout: Duration) -> Result<()> {
        poll_until(Instant::now() + timeout, || {
            ensure!(!self.is_running(node), "{node} is still running after {timeout:?}");
            Ok(())
        })
    }

    /// Kills a ledger node if it is running, and deletes its data directory.
    pub fn wipe_node(&self, node: NodeId) -> Result<()> {
        let data_dir = self.get_data_dir(node)?;
        if self.is_running(node) {
            self.kill_node(node)?;
        }
        Ok(ignore_missing(fs::remove_dir_all(data_dir))?)
    }

    /// Saves what a crash at this moment would leave in a ledger node's data directory.
    /// The node is paused only while its files are opened.
    pub fn copy_data_dir(&self, node: NodeId) -> Result<()> {
        let data_dir = self.get_data_dir(node)?;
        let is_paused = self.pause_node(node).is_ok();
        let files = self.lock_process(node).wait_until_paused().and_then(|()| open_files(data_dir));
        if is_paused {
            self.resume_node(node)?;
        }
        let copy_directory = self.get_copy_directory(node);
        ignore_missing(fs::remove_dir_all(&copy_directory))?;
        Ok(copy_files(files?, data_dir, &copy_directory)?)
    }

    /// Kills a ledger node if it is running, and replaces its data directory with the last copy.
    pub fn restore_data_dir(&self, node: NodeId) -> Result<()> {
        let copy_directory = self.get_copy_directory(node);
        let files = open_files(&copy_directory)
            .with_context(|| format!("no copy of the data directory of {node} was taken"))?;
        self.wipe_node(node)?;
        Ok(copy_files(files, &copy_directory, self.get_data_dir(node)?)?)
    }

    /// Silently cuts every link between the two sides. `ClusterOptions::proxies` must cover them.
    pub fn partition(&self, first: &[Endpoint], second: &[Endpoint]) -> Result<Partition> {
        let directions = [list_directions(first, second), list_directions(second, first)];
        self.network.block_directions(directions.concat())
    }

    /// Withholds only what `senders` send to `receivers`.
    pub fn partition_one_way(
        &self,
        senders: &[Endpoint],
        receivers: &[Endpoint],
    ) -> Result<Partition> {
        self.network.block_directions(list_directions(senders, receivers))
    }

    /// Cuts `node` from all other ledger nodes. Clients still reach it.
    pub fn isolate_from_ledger(&self, node: NodeId) -> Result<Partition> {
        let ledgers: Vec<_> = self.list_ledgers().map(Endpoint::from).collect();
        self.partition(&[node.into()], &ledgers)
    }

    /// Cuts a node from its clients. It still reaches the ledger.
    pub fn isolate_from_clients(&self, node: NodeId) -> Result<Partition> {
        self.partition(&[node.into()], &[Endpoint::Clients])
    }

    /// Cuts a node from every other node and from the clients.
    pub fn isolate_node(&self, node: NodeId) -> Result<Partition> {
        self.partition(&[node.into()], &self.list_endpoints())
    }

    /// Withholds what every other node and the clients send to `node`.
    pub fn partition_inbound(&self, node: NodeId) -> Result<Partition> {
        self.partition_one_way(&self.list_endpoints(), &[node.into()])
    }

    /// Withholds what `node` sends to every other node and to the clients.
    pub fn partition_outbound(&self, node: NodeId) -> Result<Partition> {
        self.partition_one_way(&[node.into()], &self.list_endpoints())
    }

    /// Returns the controls of the link between the clients and `node`.
    pub fn get_client_link(&self, node: NodeId) -> Result<std::sync::Arc<crate::LinkFaults>> {
        self.network.get_link_faults((Endpoint::Clients, node.into()))
    }

    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        let nodes = self.list_nodes().iter().map(|node| Endpoint::from(node.id));
        nodes.chain([Endpoint::Clients]).collect()
    }

    fn send_signal(&self, node: NodeId, signal: Signal) -> Result<()> {
        ensure!(self.lock_process(node).send_signal(signal), "{node} is not running");
        Ok(())
    }

    fn get_data_dir(&self, node: NodeId) -> Result<&Path> {
        let data_dir = self.get_node(node).data_dir.as_deref();
        data_dir.with_context(|| format!("{node} has no data directory"))
    }

    fn get_copy_directory(&self, node: NodeId) -> PathBuf {
        self.get_directory().join(format!("copies/{node}"))
    }
}

fn list_directions(senders: &[Endpoint], receivers: &[Endpoint]) -> Vec<Direction> {
    let pairs = senders.iter().flat_map(|&sender| receivers.iter().map(move |&to| (sender, to)));
    pairs.filter(|(sender, receiver)| sender != receiver).collect()
}

/// A file that is limited to the length that it had when it was opened. Ledger nodes only append
/// to, rename and delete their files, so this is its content at that moment.
type OpenFile = (PathBuf, io::Take<fs::File>);

fn open_files(directory: &Path) -> io::Result<Vec<OpenFile>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(open_files(&path)?);
        } else {
            let file = fs::File::open(&path)?;
            let length = file.metadata()?.len();
            files.push((path, io::Read::take(file, length)));
        }
    }
    Ok(files)
}

fn copy_files(files: Vec<OpenFile>, source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for (path, mut file) in files {
        let path = destination.join(path.strip_prefix(source).map_err(io::Error::other)?);
        fs::create_dir_all(path.parent().unwrap_or(destination))?;
        io::copy(&mut file, &mut fs::File::create(path)?)?;
    }
    Ok(())
}

fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

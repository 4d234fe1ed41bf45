//! Asks the nodes of a local cluster for their state.

use std::collections::HashSet;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::RelayStatus;
use leasehold_protocol::{Answer, LeaseInfo, NodeRole, NodeStatus, Query};
use leasehold_rpc::{NodeConnection, get_relay_status, limit_duration};

use crate::{Cluster, NodeId};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Short, because a paused voter uses all of it.
const LEADER_POLL_TIMEOUT: Duration = Duration::from_millis(250);
const LOG_LINE_COUNT: usize = 15;

impl Cluster {
    /// `node` is a ledger node. The request bypasses partitions.
    pub fn get_status(&self, node: NodeId) -> Result<NodeStatus> {
        let status = self.runtime.run_future(self.request_status(node, REQUEST_TIMEOUT));
        status.with_context(|| format!("cannot get the status of {node}"))
    }

    /// `node` is a relay. The request bypasses partitions.
    pub fn get_relay_status(&self, node: NodeId) -> Result<RelayStatus> {
        let (connector, chain_id) = (self.connector.clone(), self.get_profile().chain_id);
        let address = self.get_node(node).address.clone();
        let request = async move { get_relay_status(&connector, &address, chain_id).await };
        let status = self.runtime.run_future(limit_duration(REQUEST_TIMEOUT, request));
        status.with_context(|| format!("cannot get the status of {node}"))
    }

    /// Runs a linearizable query on one ledger node, without retries.
    pub fn run_query(&self, node: NodeId, query: Query) -> Result<Answer> {
        let connection = self.connect_to_ledger(node);
        let request = async move { connection.await?.run_query(query).await };
        let answer = self.runtime.run_future(limit_duration(REQUEST_TIMEOUT, request));
        answer.with_context(|| format!("cannot query {node}"))
    }

    /// Waits until a voter leads in the greatest term that any voter reports.
    pub fn find_leader(&self, timeout: Duration) -> Result<NodeId> {
        poll_until(Instant::now() + timeout, || {
            let requests = (0..VOTER_COUNT)
                .map(|index| self.request_status(NodeId::Ledger(index), LEADER_POLL_TIMEOUT));
            let statuses = self.runtime.run_future(join_all(requests)).into_iter().flatten();
            let newest = statuses.max_by_key(|node| (node.term, node.role == NodeRole::Leader));
            let leader = newest.filter(|status| status.role == NodeRole::Leader);
            leader.map(|status| NodeId::Ledger(status.index.into())).context("no voter leads")
        })
    }

    /// Waits until a restarted ledger node answers linearizable reads.
    pub fn wait_until_serving(&self, node: NodeId, timeout: Duration) -> Result<()> {
        poll_until(Instant::now() + timeout, || self.list_leases(node).map(drop))
    }

    /// Fails if the ledger node `node` does not answer, or is an archive that serves no history yet.
    pub fn check_history(&self, node: NodeId) -> Result<()> {
        let archive = self.get_status(node)?.archive;
        ensure!(archive.is_none_or(|archive| archive.is_serving), "{node} is loading its history");
        Ok(())
    }

    /// Returns the live leases as the ledger node `node` reports them.
    pub fn list_leases(&self, node: NodeId) -> Result<Vec<LeaseInfo>> {
        match self.run_query(node, Query::Leases(None))? {
            Answer::Leases(leases) => Ok(leases),
            answer => bail!("expected leases, received {answer:?}"),
        }
    }

    /// Returns the leases that an earlier run of the cluster left behind.
    pub(crate) fn wait_for_ledger(&self, deadline: Instant) -> Result<Vec<LeaseInfo>> {
        self.wait_during_start(deadline, || {
            self.list_ledgers().try_fold(Vec::new(), |_, node| self.list_leases(node))
        })
    }

    pub(crate) fn wait_for_archives(&self, deadline: Instant) -> Result<()> {
        self.wait_during_start(deadline, || {
            self.list_archives().try_for_each(|node| self.check_history(node))
        })
    }

    pub(crate) fn wait_for_relays(&self, deadline: Instant) -> Result<()> {
        self.wait_during_start(deadline, || {
            self.list_relays().try_for_each(|node| {
                ensure!(self.get_relay_status(node)?.is_current, "{node} has no recent block");
                Ok(())
            })
        })
    }

    /// Also waits until no delegation can be placed on one of `earlier_leases`.
    pub(crate) fn wait_for_executors(
        &self,
        earlier_leases: &[LeaseInfo],
        deadline: Instant,
    ) -> Result<()> {
        let last_earlier_id = earlier_leases.iter().map(|lease| lease.id).max();
        self.wait_during_start(deadline, || {
            let mut names = HashSet::new();
            for lease in self.list_leases(NodeId::Ledger(0))? {
                if Some(lease.id) > last_earlier_id {
                    names.insert(lease.executor);
                } else {
                    let is_idle = lease.is_draining && lease.delegation_count == 0;
                    ensure!(is_idle, "lease {} of an earlier run has not expired", lease.id);
                }
            }
            match self.list_executors().find(|node| !names.contains(&node.to_string())) {
                Some(node) => bail!("{node} has no lease"),
                None => Ok(()),
            }
        })
    }

    /// Fails at once if a node has exited.
    fn wait_during_start<T>(
        &self,
        deadline: Instant,
        mut check: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let outcome = poll_until(deadline, || match self.list_unexpected_exits().first() {
            Some(&exit) => Ok(Err(exit)),
            None => check().map(Ok),
        });
        let logs = self.get_directory().join("logs");
        match outcome
            .with_context(|| format!("the cluster is not ready; see {}", logs.display()))?
        {
            Ok(value) => Ok(value),
            Err((node, status)) => {
                bail!("{node} exited ({status}):\n{}", self.read_log_tail(node, LOG_LINE_COUNT))
            }
        }
    }

    fn request_status(
        &self,
        node: NodeId,
        timeout: Duration,
    ) -> impl Future<Output = Result<NodeStatus>> + use<> {
        let connection = self.connect_to_ledger(node);
        limit_duration(timeout, async move { connection.await?.get_status().await })
    }

    fn connect_to_ledger(
        &self,
        node: NodeId,
    ) -> impl Future<Output = Result<NodeConnection>> + use<> {
        let (connector, chain_id) = (self.connector.clone(), self.get_profile().chain_id);
        let address = self.get_node(node).address.clone();
        async move { NodeConnection::open(&connector, &address, chain_id).await }
    }
}

/// Repeats `check` until it succeeds. After `deadline`, returns its last error.
pub(crate) fn poll_until<T>(deadline: Instant, mut check: impl FnMut() -> Result<T>) -> Result<T> {
    loop {
        match check() {
            Err(_) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}

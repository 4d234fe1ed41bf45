//! With `stop_timeout`, a node that is told to stop keeps serving until that is safe.
//!
//! An orchestrator restarts a container without asking, also while another voter is down.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use leasehold_net::{Connector, NodeIdentity};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{NodeIndex, NodeStatus};
use leasehold_rpc::{
    NodeConnection, StopDecision, can_stop_archive, decide_voter_stop, limit_duration,
};
use tokio::time::{Instant, sleep, timeout};

use crate::NodeHandle;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that has decided to stop without having seen this one's `is_stopping` is gone by then.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(3);
/// When a whole cluster is deleted, the executors get their signals within this time of the voters.
const MAX_DRAIN_DELAY: Duration = Duration::from_secs(10);
/// After this long without a leader, the voters have probably stopped.
const MAX_ELECTION_DURATION: Duration = Duration::from_secs(10);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct SafeStop {
    node: NodeHandle,
    connector: Connector,
    /// The voters or the archives, whichever include this node, with their client addresses.
    members: Vec<(NodeIndex, String)>,
    /// Of this node in `members`.
    position: usize,
    timeout: Duration,
}

impl SafeStop {
    /// Returns `None` if the node stops at once. Must be called inside a tokio runtime.
    pub fn prepare(node: &NodeHandle) -> io::Result<Option<Self>> {
        let config = node.get_config();
        let archives = config.archives.iter().map(|other| (other.index, other.address.clone()));
        let members: Vec<_> = match config.is_archive() {
            true => archives.collect(),
            false => (0..).zip(config.voters.iter().cloned()).collect(),
        };
        let position = members.iter().position(|member| member.0 == config.index);
        let Some((timeout, position)) = config.stop_timeout.zip(position) else { return Ok(None) };
        let connector = config.create_peer_connector()?;
        tokio::spawn(refresh_addresses(connector.clone(), members.clone()));
        Ok(Some(Self { node: node.clone(), connector, members, position, timeout }))
    }

    pub async fn wait_until_safe(&self) {
        self.node.0.is_stopping.store(true, Ordering::Relaxed);
        let stop_timeout = self.timeout;
        tracing::info!(
            ?stop_timeout,
            "serving until a stop is safe; a second signal stops at once"
        );
        if timeout(stop_timeout, self.poll_members()).await.is_err() {
            tracing::warn!(?stop_timeout, "stop_timeout has passed, and a stop is still not safe");
        }
    }

    async fn poll_members(&self) {
        let start_time = Instant::now();
        let mut leader_time = start_time;
        let mut last_stops = vec![None; self.members.len()];
        loop {
            let is_announced = start_time.elapsed() >= ANNOUNCEMENT_DURATION;
            let statuses = self.fetch_statuses().await;
            for (last_stop, status) in last_stops.iter_mut().zip(&statuses) {
                *last_stop = status.as_ref().map(|status| status.is_stopping).or(*last_stop);
            }
            if self.node.get_status().leader.is_some() {
                leader_time = Instant::now();
            }
            let has_lost_ledger = leader_time.elapsed() >= MAX_ELECTION_DURATION;
            let is_needed_by_drain = || !has_lost_ledger && self.is_drain_pending(start_time);
            let is_safe = match (self.node.get_config().is_archive(), statuses.len()) {
                (true, 1) => !is_needed_by_drain(),
                // It has no consumer, and a stop keeps its disk.
                (true, _) if self.node.check_archive_serving().is_err() => true,
                // The last archive stays for as long as blocks can follow.
                (true, _) => {
                    (has_lost_ledger && !last_stops.contains(&Some(false)))
                        || can_stop_archive(self.position, &statuses)
                }
                (false, _) => match decide_voter_stop(self.position, &statuses, &last_stops) {
                    StopDecision::Wait => false,
                    StopDecision::Stop => true,
                    StopDecision::StopLedger => !is_needed_by_drain(),
                },
            };
            if is_announced && is_safe {
                return;
            }
            sleep(BLOCK_TIME).await;
        }
    }

    /// An executor needs the ledger to commit its delegations, and an archive for its recordings.
    fn is_drain_pending(&self, start_time: Instant) -> bool {
        let may_start = start_time.elapsed() < MAX_DRAIN_DELAY;
        self.node.get_state().is_some_and(|state| {
            (state.iterate_leases())
                .any(|lease| lease.info.is_draining || may_start && lease.info.delegation_count > 0)
        })
    }

    async fn fetch_statuses(&self) -> Vec<Option<NodeStatus>> {
        let fetch_status = async |(index, address): &(NodeIndex, String)| {
            if *index == self.node.get_config().index {
                return Some(self.node.get_status());
            }
            let request = async {
                let identity = NodeIdentity::Ledger(*index);
                let stream = self.connector.connect_to_node(address, identity).await?;
                NodeConnection::from_stream(stream, self.node.get_chain_id())
                    .await?
                    .get_status()
                    .await
            };
            limit_duration(STATUS_TIMEOUT, request).await.ok()
        };
        join_all(self.members.iter().map(fetch_status)).await
    }
}

/// The host names are deleted together with a cluster. `connector` then uses their last addresses.
async fn refresh_addresses(connector: Connector, members: Vec<(NodeIndex, String)>) {
    loop {
        join_all(members.iter().map(|(_, address)| connector.wait_for_lookup(address))).await;
        sleep(LOOKUP_INTERVAL).await;
    }
}

//! Requests to the ledger: node health, leader discovery, and the routing of responses.

mod query;
mod submission;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, RequestId};
use leasehold_protocol::{
    self as protocol, Answer, Consistency, Effect, Height, NodeIndex, NodeRole, NodeStatus, Query,
    Time, WatchBlock,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::network::{ConnectionId, Network, Peer};
use crate::Result;

/// The ID of health probes and leader discovery.
const PROBE_ID: RequestId = 0;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A connection that leaves a probe unanswered for this long is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Suspect nodes are probed until this long after the last request.
const PROBE_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_PENDING_REQUESTS: usize = 1 << 18;

/// A transaction that took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submitted {
    pub height: Height,
    pub index: u32,
    pub effect: Effect,
}

/// The result of a request. A watch has any number of `Block` replies, and an error ends it.
#[derive(Clone, Debug)]
pub enum Reply {
    Answer(Height, Answer),
    Status(NodeStatus),
    Submitted(Submitted),
    Block(WatchBlock),
}

#[derive(Default)]
struct Node {
    connection: Option<ConnectionId>,
    reconnect_at: Time,
    /// Set by a timeout or a failure, and cleared when the node answers a linearizable probe.
    is_suspect: bool,
    probe_at: Time,
    /// The time of the node's last answer to a linearizable read.
    read_at: Time,
    /// The time of the first probe since the node's last message.
    silent_since: Option<Time>,
}

pub(super) struct Ledger {
    pub network: Network,
    pub now: Time,
    /// The greatest height that is known to have committed.
    pub height: Height,
    /// When a ledger node last reported a current height.
    height_time: Option<Time>,
    pub random: StdRng,
    pub replies: VecDeque<(RequestId, Result<Reply>)>,
    nodes: Vec<Node>,
    next_node: usize,
    /// An assumption, which refusals and statuses correct.
    leader: NodeIndex,
    term: u64,
    discover_at: Time,
    refresh_leader_at: Time,
    last_request_time: Time,
    /// The latest reason that a connection failed, for error messages.
    last_failure: Option<String>,
    last_id: RequestId,
    queries: BTreeMap<RequestId, query::PendingQuery>,
    /// Keyed by the ID on the wire, which changes with each signature.
    submissions: BTreeMap<RequestId, submission::Submission>,
    /// Keyed by the ID on the wire, which changes with each node.
    watches: BTreeMap<RequestId, watch::Watch>,
}

impl Ledger {
    pub fn new(network: Network, node_count: usize, seed: [u8; 32], now: Time) -> Self {
        let mut random = StdRng::from_seed(seed);
        Self {
            network,
            now,
            height: Height(0),
            height_time: None,
            replies: VecDeque::new(),
            nodes: (0..node_count).map(|_| Node::default()).collect(),
            next_node: random.random_range(0..node_count),
            random,
            leader: 0,
            term: 0,
            discover_at: now,
            refresh_leader_at: now + LEADER_REFRESH_INTERVAL,
            last_request_time: now,
            last_failure: None,
            last_id: PROBE_ID,
            queries: BTreeMap::new(),
            submissions: BTreeMap::new(),
            watches: BTreeMap::new(),
        }
    }

    pub fn handle_response(&mut self, node: NodeIndex, response: LedgerResponse) {
        self.nodes[usize::from(node)].silent_since = None;
        match response {
            LedgerResponse::Answer { id: PROBE_ID, height, .. } => {
                self.observe_height(height);
                self.nodes[usize::from(node)].is_suspect = false;
            }
            LedgerResponse::Answer { id, height, answer } => {
                self.observe_height(height);
                self.handle_answer(node, id, Reply::Answer(height, answer));
            }
            LedgerResponse::Status { id, status } => {
                self.observe_status(&status);
                self.complete_query(id, Ok(Reply::Status(status)));
            }
            LedgerResponse::Receipt { id, receipt } => {
                self.observe_height(receipt.height);
                self.handle_receipt(id, receipt);
            }
            LedgerResponse::Refused { id, error } if self.submissions.contains_key(&id) => {
                self.handle_submission_refusal(node, id, error);
            }
            LedgerResponse::Refused { id, error } if self.watches.contains_key(&id) => {
                self.handle_watch_refusal(id, error);
            }
            LedgerResponse::Refused { id, error } => self.handle_query_refusal(node, id, error),
            LedgerResponse::Undecided { id, leader } => self.handle_undecided(node, id, leader),
            LedgerResponse::WatchBlock { id, block } => self.handle_watch_block(id, block),
            LedgerResponse::Disconnect(error) => self.drop_connection(node, error.to_string()),
            LedgerResponse::FeedBlock { .. }
            | LedgerResponse::Received { .. }
            | LedgerResponse::GrantParts { .. }
            | LedgerResponse::Credit(_)
            | LedgerResponse::BackupChunk { .. }
            | LedgerResponse::Operated { .. } => {}
        }
    }

    pub fn handle_hello(&mut self, node: NodeIndex) {
        if node == self.leader {
            self.send_due_submissions();
        }
    }

    pub fn handle_tick(&mut self) {
        let now = self.now;
        for index in 0..self.nodes.len() as NodeIndex {
            let node = &mut self.nodes[usize::from(index)];
            if node.silent_since.is_some_and(|since| now - since >= SILENCE_TIMEOUT) {
                self.drop_connection(index, format!("no response for {SILENCE_TIMEOUT:?}"));
            } else if node.is_suspect
                && now >= node.probe_at
                && now - self.last_request_time < PROBE_IDLE_TIMEOUT
            {
                node.probe_at = now + PROBE_INTERVAL;
                let (consistency, query) = (Consistency::Linearizable, Query::Parameters);
                self.send_probe(index, &LedgerRequest::Query { id: PROBE_ID, consistency, query });
                // A node without a quorum still answers this, so its connection is kept.
                self.send_probe(index, &LedgerRequest::Status { id: PROBE_ID });
            }
        }
        // A client that only reads has no other occasion to learn which node leads.
        if now >= self.refresh_leader_at
            && self.submissions.is_empty()
            && now - self.last_request_time < PROBE_INTERVAL
        {
            self.refresh_leader_at = now + LEADER_REFRESH_INTERVAL;
            self.discover_leader();
        }
        self.check_queries();
        self.check_submissions();
        self.check_watches();
    }

    pub fn drop_connection(&mut self, index: NodeIndex, reason: String) {
        let node = &mut self.nodes[usize::from(index)];
        if let Some(connection) = node.connection {
            self.network.disconnect(connection);
        }
        let reconnect_at = self.now + RECONNECT_DELAY;
        *node = Node { reconnect_at, is_suspect: true, probe_at: reconnect_at, ..Node::default() };
        self.last_failure = Some(format!("node {index}: {reason}"));
        self.redirect_queries(index);
        self.redirect_watches(index);
        self.abandon_leader(index, None);
        self.detach_submissions(|node| node == index);
    }

    fn observe_height(&mut self, height: Height) {
        if height >= self.height {
            (self.height, self.height_time) = (height, Some(self.now));
        }
    }

    fn observe_status(&mut self, status: &NodeStatus) {
        if status.role == NodeRole::Recovering {
            return;
        }
        let had_height = self.has_current_height();
        self.observe_height(status.height);
        let is_newer = status.term > self.term
            || (status.term == self.term && status.role == NodeRole::Leader);
        let leader = status.leader.filter(|&leader| is_newer && self.is_voter(leader));
        if let Some(leader) = leader {
            (self.term, self.leader) = (status.term, leader);
            self.detach_submissions(|node| node != leader);
        }
        if leader.is_some() || !had_height {
            self.send_due_submissions();
        }
    }

    /// Replaces the assumed leader if it is `node`, which does not lead or does not respond.
    fn abandon_leader(&mut self, node: NodeIndex, hint: Option<NodeIndex>) {
        if self.leader == node {
            let next_voter = (node + 1) % self.get_voter_count();
            self.leader =
                hint.filter(|&hint| hint != node && self.is_voter(hint)).unwrap_or(next_voter);
        }
    }

    /// Asks all voters for the leader and the height, at most once per `PROBE_INTERVAL`.
    fn discover_leader(&mut self) {
        if self.now >= self.discover_at {
            self.discover_at = self.now + PROBE_INTERVAL;
            for node in 0..self.get_voter_count() {
                self.send_probe(node, &LedgerRequest::Status { id: PROBE_ID });
            }
        }
    }

    fn get_voter_count(&self) -> NodeIndex {
        self.nodes.len().min(VOTER_COUNT) as NodeIndex
    }

    fn is_voter(&self, node: NodeIndex) -> bool {
        node < self.get_voter_count()
    }

    /// Returns the next healthy node in rotation, or else the next that may be connected to. The
    /// leader comes last: it sends every block to every node, so its link saturates first.
    fn choose_node(&mut self) -> Option<NodeIndex> {
        let node_count = self.nodes.len();
        let is_leader_known = self.term > 0 || !self.submissions.is_empty();
        let leader = is_leader_known.then_some(usize::from(self.leader));
        let mut rotation = (0..node_count).map(|offset| (self.next_node + offset) % node_count);
        let healthy = rotation.clone().filter(|&index| !self.nodes[index].is_suspect);
        let index = (healthy.min_by_key(|&index| Some(index) == leader))
            .or_else(|| rotation.find(|&index| self.now >= self.nodes[index].reconnect_at))?;
        self.next_node = index + 1;
        Some(index as NodeIndex)
    }

    fn has_healthy_node(&self) -> bool {
        self.nodes.iter().any(|node| !node.is_suspect)
    }

    /// Returns `None` during the delay after a failure.
    fn get_connection(&mut self, index: NodeIndex) -> Option<ConnectionId> {
        self.last_request_time = self.now;
        self.connect_node(index)
    }

    fn connect_node(&mut self, index: NodeIndex) -> Option<ConnectionId> {
        let node = &mut self.nodes[usize::from(index)];
        if node.connection.is_none() && self.now >= node.reconnect_at {
            node.connection = Some(self.network.connect(Peer::Ledger(index)));
        }
        node.connection
    }

    fn send_probe(&mut self, index: NodeIndex, request: &LedgerRequest) {
        if let Some(connection) = self.connect_node(index) {
            self.network.send(connection, request);
            self.nodes[usize::from(index)].silent_since.get_or_insert(self.now);
        }
    }

    fn allocate_id(&mut self) -> RequestId {
        self.last_id += 1;
        self.last_id
    }

    /// Refuses request `id` and returns false if the client has too many.
    fn admit_request(&mut self, id: RequestId) -> bool {
        let is_below_limit = self.queries.len() + self.submissions.len() < MAX_PENDING_REQUESTS;
        if !is_below_limit {
            let reason = format!("the client has {MAX_PENDING_REQUESTS} pending requests");
            let error = protocol::Error::Overloaded { reason, retry_after_ms: 100 };
            self.replies.push_back((id, Err(error.into())));
        }
        is_below_limit
    }

    /// Returns when to retry after `refusal_count` refusals: exponential, with jitter, and not
    /// before the server's `retry_after_ms`.
    fn compute_retry_time(&mut self, retry_after_ms: u32, refusal_count: u32) -> Time {
        let delay_ms = u64::from(retry_after_ms).max(25 << refusal_count.min(6));
        self.now + Duration::from_millis(delay_ms + self.random.random_range(0..=delay_ms / 2))
    }

    fn describe_timeout(&self, timeout: Duration) -> protocol::Error {
        let cause = self.last_failure.as_ref().map(|failure| format!(" (last failure: {failure})"));
        protocol::Error::Unavailable(format!(
            "the ledger did not answer within {timeout:?}{}",
            cause.unwrap_or_default()
        ))
    }
}

fn collect_ids<T>(
    requests: &BTreeMap<RequestId, T>,
    filter: impl Fn(&T) -> bool,
) -> Vec<RequestId> {
    requests.iter().filter(|(_, request)| filter(request)).map(|(&id, _)| id).collect()
}

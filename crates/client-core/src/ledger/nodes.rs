//! The ledger nodes as one client sees them: connections, health, the leader and the height.

use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::limits::{BLOCK_TIME, VOTER_COUNT};
use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::{
    Consistency, Error, Height, NodeIndex, NodeRole, NodeStatus, Query, Time,
};
use rand::Rng;

use super::progress::Progress;
use super::route::{Outage, Route};
use crate::Credential;
use crate::backoff::{Backoff, Schedule};
use crate::environment::{Environment, PROBE_ID};
use crate::network::{ConnectionId, Peer};

pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const RECONNECT_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_millis(100), max: Duration::from_millis(1200) };
/// A connection that lasted this long after its handshake resets the backoff.
const STABLE_CONNECTION_TIME: Duration = Duration::from_secs(2);
/// A connection that leaves a probe unanswered for this long is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// For every second attempt to connect after one has timed out. Handshakes take several round trips.
const LONG_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(9);
/// Behind a load balancer, any number of connections can reach one node. So this many handshakes must
/// name another chain or version, without a result in between, to stand for most voters.
const MIN_BALANCED_MISMATCH_COUNT: u32 = 15;
/// An older height would shorten a transaction's validity too much.
const MAX_HEIGHT_AGE: Duration = Duration::from_secs(2);

/// The nodes that can answer a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pool {
    /// The voters and the read replicas.
    Ledger,
    Archives,
}

impl Pool {
    pub fn for_query(query: &Query) -> Self {
        if matches!(query, Query::History(_) | Query::Recording(_)) {
            Self::Archives
        } else {
            Self::Ledger
        }
    }
}

#[derive(Default)]
struct Node {
    connection: Option<ConnectionId>,
    hello_time: Option<Time>,
    reconnect: Backoff,
    /// Set by a timeout or a failure, and cleared when the node answers a linearizable probe.
    is_suspect: bool,
    /// The node's last handshake named another chain or protocol version.
    is_incompatible: bool,
    probe_at: Time,
    /// The time of the node's last answer to a linearizable read.
    read_time: Time,
    /// The time of the first probe since the node's last bytes.
    silent_since: Option<Time>,
    /// Unlike `silent_since`, it spans connections.
    outage: Option<Outage>,
    /// The established connections that fell silent since the last result from the node.
    silence_count: u32,
    /// The connections that fell silent before their handshake.
    handshake_timeout_count: usize,
    progress: Progress,
}

pub(crate) struct Nodes {
    nodes: Vec<Node>,
    first_archive: usize,
    /// A connection may reach any node, so `leader` and `relay` only name connections.
    pub(super) is_balanced: bool,
    /// `leader` is such a connection, and has reached the leader of `term` itself.
    reaches_leader: bool,
    /// The archives that the ledger has named, unless the application lists them.
    pub(super) discovered_archives: Option<Vec<String>>,
    /// For each pool, the offset at which its rotation continues.
    next_offsets: [usize; 2],
    /// An assumption, which refusals and statuses correct.
    leader: NodeIndex,
    term: u64,
    /// The voter that relays transactions while `leader` does not answer.
    relay: Option<NodeIndex>,
    /// `relay` could not relay a transaction, so the next `update_route` prefers any other voter.
    has_relay_failed: bool,
    /// A status or a submission has tested the assumption.
    is_leader_known: bool,
    discover_at: Time,
    /// The greatest height that is known to have committed.
    height: Height,
    /// When any server last reported `height`.
    report_time: Time,
    /// When a ledger node last reported a current height.
    confirmation_time: Option<Time>,
    /// The incompatible handshakes of voters since the last result or new block.
    mismatch_count: u32,
    /// The latest reason that a connection failed, for error messages.
    last_failure: Option<String>,
}

impl Nodes {
    pub fn new(environment: &mut Environment, node_count: usize, archive_count: usize) -> Self {
        Self {
            nodes: (0..node_count + archive_count).map(|_| Node::default()).collect(),
            first_archive: node_count,
            is_balanced: false,
            reaches_leader: false,
            discovered_archives: None,
            next_offsets: [environment.random.random_range(0..node_count); 2],
            leader: 0,
            term: 0,
            relay: None,
            has_relay_failed: false,
            is_leader_known: false,
            discover_at: environment.now,
            height: Height::ZERO,
            report_time: environment.now,
            confirmation_time: None,
            mismatch_count: 0,
            last_failure: None,
        }
    }

    pub(super) fn use_load_balancer(&mut self) {
        self.is_balanced = true;
        self.discovered_archives = (self.nodes.len() == self.first_archive).then(Vec::new);
    }

    /// Returns the number of archives. It never falls, because requests name them by index.
    pub(super) fn set_archive_addresses(&mut self, addresses: Vec<String>) -> usize {
        if let Some(archives) = self.discovered_archives.as_mut().filter(|_| !addresses.is_empty())
        {
            while self.nodes.len() < self.first_archive + addresses.len() {
                self.nodes.push(Node::default());
            }
            *archives = addresses;
        }
        self.nodes.len() - self.first_archive
    }

    pub(super) fn request_addresses(&mut self, environment: &mut Environment) {
        if let Some(node) = self.choose_node(environment.now, Pool::Ledger) {
            self.send_probe(environment, node, &LedgerRequest::PublicAddresses);
        }
    }

    pub fn get_count(&self) -> usize {
        self.nodes.len()
    }

    pub(super) fn get_indexes(&self, pool: Pool) -> Range<usize> {
        match pool {
            Pool::Ledger => 0..self.first_archive,
            Pool::Archives => self.first_archive..self.nodes.len(),
        }
    }

    pub fn get_next_offset(&self, pool: Pool) -> usize {
        self.next_offsets[pool as usize].checked_rem(self.get_indexes(pool).len()).unwrap_or(0)
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Adds the blocks that were due since the last report, which a paused process has not read.
    pub fn estimate_height(&self, now: Time) -> Height {
        let elapsed_ms = (now - self.report_time).as_millis() as u64;
        self.height.saturating_add(elapsed_ms / BLOCK_TIME.as_millis() as u64)
    }

    /// Records a committed height that may be old, such as an executor's.
    #[inline]
    pub fn raise_height(&mut self, now: Time, height: Height) {
        if height >= self.height {
            (self.height, self.report_time) = (height, now);
        }
    }

    /// Records a ledger node's current height.
    pub(super) fn confirm_height(&mut self, now: Time, height: Height) {
        if height > self.height {
            self.mismatch_count = 0;
        }
        if height >= self.height {
            self.confirmation_time = Some(now);
            let outages = self.nodes.iter_mut().filter_map(|node| node.outage.as_mut());
            outages.for_each(|outage| outage.observe_height(height));
        }
        self.raise_height(now, height);
    }

    pub(super) fn has_current_height(&self, now: Time) -> bool {
        self.confirmation_time.is_some_and(|time| now - time < MAX_HEIGHT_AGE)
    }

    pub(super) fn get_leader(&self) -> NodeIndex {
        self.leader
    }

    pub(super) fn get_route(&self) -> Route {
        match self.relay {
            None if !self.is_balanced => Route::Direct(self.leader),
            relay => Route::Relay(relay.unwrap_or(self.leader)),
        }
    }

    /// Starts, moves or ends relaying. Returns whether the route has changed.
    pub(super) fn update_route(
        &mut self,
        now: Time,
        get_upload_time: impl Fn(NodeIndex) -> Duration,
    ) -> bool {
        let needs_relay = self.get_node(self.leader).outage.is_some_and(|outage| {
            outage.is_established(now)
                && (self.relay.is_some()
                    || outage.needs_relay(now, self.height, get_upload_time(self.leader)))
        });
        let can_relay = |&index: &NodeIndex| {
            let Node { hello_time, outage, .. } = self.get_node(index);
            needs_relay
                && index != self.leader
                && hello_time.is_some()
                && outage.is_none_or(|outage| {
                    !outage.is_established(now)
                        || !outage.is_established(now - get_upload_time(index))
                })
        };
        // Clients start at different voters, which spreads their load.
        let first = (self.relay)
            .map_or(self.next_offsets[Pool::Ledger as usize] as NodeIndex, |relay| {
                relay + NodeIndex::from(self.has_relay_failed)
            });
        let voter_count = self.get_voter_count();
        let relay = (0..voter_count).map(|offset| (first + offset) % voter_count).find(can_relay);
        self.has_relay_failed = false;
        std::mem::replace(&mut self.relay, relay) != relay
    }

    pub(super) fn copy_leader(&mut self, other: &Self) {
        (self.leader, self.is_leader_known) = (other.leader, other.is_leader_known);
    }

    /// Returns whether the connection to `index` should be replaced, because it may reach another node.
    pub(super) fn check_progress(
        &mut self,
        now: Time,
        index: NodeIndex,
        status: &NodeStatus,
    ) -> bool {
        // A list that is in another order, or that names a load balancer, is used as one.
        self.is_balanced |= self.is_voter(index)
            && (status.index != index
                || status.leader.is_some_and(|leader| !self.is_voter(leader)));
        self.is_balanced
            && usize::from(index) < self.first_archive
            && self.get_node_mut(index).progress.observe_status(now, status)
    }

    /// Returns the leader if `status`, which is from `index`, is the newest statement of it.
    pub(super) fn observe_status(
        &mut self,
        now: Time,
        index: NodeIndex,
        status: &NodeStatus,
    ) -> Option<NodeIndex> {
        if status.role == NodeRole::Recovering {
            return None;
        }
        self.confirm_height(now, status.height);
        if self.is_balanced {
            return self.choose_connection(index, status);
        }
        let is_newer = status.term > self.term
            || (status.term == self.term && status.role == NodeRole::Leader);
        let leader = status.leader.filter(|&leader| is_newer && self.is_voter(leader))?;
        (self.term, self.leader, self.is_leader_known) = (status.term, leader, true);
        self.relay = None;
        Some(leader)
    }

    /// Sends transactions on the first connection that knows the latest term's leader, and then on the
    /// first that reaches it. Returns `index` if what was sent on the others may be lost.
    fn choose_connection(&mut self, index: NodeIndex, status: &NodeStatus) -> Option<NodeIndex> {
        let (is_leader, old_term) = (status.role == NodeRole::Leader, self.term);
        // The proxy may be waiting for a dead node.
        let is_connecting = self.get_node(self.leader).hello_time.is_none();
        let is_better = status.term > old_term
            || (status.term == old_term && (is_connecting || is_leader && !self.reaches_leader));
        if !is_better || status.leader.is_none() || !self.is_voter(index) {
            return None;
        }
        (self.term, self.leader, self.relay) = (status.term, index, None);
        (self.is_leader_known, self.reaches_leader) = (true, is_leader);
        (status.term > old_term || is_connecting).then_some(index)
    }

    /// Replaces the assumed leader if it is `node`, which does not lead or does not respond.
    pub(super) fn abandon_leader(&mut self, node: NodeIndex, hint: Option<NodeIndex>) {
        let hint = hint.filter(|_| !self.is_balanced);
        self.reaches_leader &= self.leader != node;
        if let Some(relay) = self.relay {
            // A relay's view of the leader is better than a guess.
            if let Some(hint) =
                hint.filter(|&hint| node == relay && hint != self.leader && self.is_voter(hint))
            {
                (self.leader, self.relay) = (hint, None);
            } else {
                self.has_relay_failed |= node == relay;
            }
        } else if self.leader == node {
            let next_voter = (node + 1) % self.get_voter_count();
            self.leader =
                hint.filter(|&hint| hint != node && self.is_voter(hint)).unwrap_or(next_voter);
        }
    }

    /// Asks all voters for the leader and the height, at most once per `PROBE_INTERVAL`.
    pub(super) fn discover_leader(&mut self, environment: &mut Environment) {
        if environment.now >= self.discover_at {
            self.discover_at = environment.now + PROBE_INTERVAL;
            for node in 0..self.get_voter_count() {
                self.send_probe(environment, node, &LedgerRequest::Status { id: PROBE_ID });
            }
        }
    }

    /// Returns the connection on which a transaction can be signed and sent now. A copy on a
    /// connection that then fails to open would be in doubt for no reason.
    pub(super) fn connect_route(&mut self, environment: &mut Environment) -> Option<ConnectionId> {
        self.is_leader_known = true;
        self.connect_node(environment, self.get_route().get_node()).filter(|&connection| {
            environment.network.is_established(connection)
                && self.has_current_height(environment.now)
        })
    }

    /// Returns the next healthy node in rotation, or else the next that may be connected to. The
    /// leader comes last: it sends every block to every node, so its link saturates first. A healthy
    /// archive keeps its turn, so that one which lags delays a feed only once.
    pub(super) fn choose_node(&mut self, now: Time, pool: Pool) -> Option<NodeIndex> {
        let (indexes, first) = (self.get_indexes(pool), self.next_offsets[pool as usize]);
        let (start, node_count) = (indexes.start, indexes.len());
        let leader = self.is_leader_known.then_some(usize::from(self.leader));
        let mut rotation = (0..node_count).map(|offset| start + (first + offset) % node_count);
        let healthy = rotation.clone().filter(|&index| !self.nodes[index].is_suspect);
        let index = (healthy.min_by_key(|&index| Some(index) == leader))
            .or_else(|| rotation.find(|&index| self.nodes[index].reconnect.is_due(now)))?;
        let keeps_turn = pool == Pool::Archives && !self.nodes[index].is_suspect;
        self.next_offsets[pool as usize] = index - start + usize::from(!keeps_turn);
        Some(index as NodeIndex)
    }

    /// Returns `None` during the backoff after a failure.
    pub(super) fn connect_node(
        &mut self,
        environment: &mut Environment,
        index: NodeIndex,
    ) -> Option<ConnectionId> {
        let node = &mut self.nodes[usize::from(index)];
        if node.connection.is_none() && node.reconnect.is_due(environment.now) {
            let offset = usize::from(index).checked_sub(self.first_archive);
            let peer = match (&self.discovered_archives, offset) {
                (Some(archives), Some(offset)) => {
                    Peer::Archive(archives[offset % archives.len()].clone())
                }
                _ => Peer::Ledger(index),
            };
            node.connection = Some(environment.network.connect_node(peer, Some(index)));
        }
        node.connection
    }

    /// Makes the next request on `connection` read as `credential`.
    pub(super) fn authenticate_request(
        &self,
        environment: &mut Environment,
        connection: ConnectionId,
        credential: Option<&Credential>,
    ) {
        if let Some(credential) = credential {
            let token = environment.get_token(credential, None, self.height);
            environment.network.send(connection, &LedgerRequest::Authenticate(token));
        }
    }

    pub(super) fn get_connection(&self, index: NodeIndex) -> Option<ConnectionId> {
        self.get_node(index).connection
    }

    pub fn is_downloading(&self, environment: &Environment) -> bool {
        let mut connections = self.nodes.iter().filter_map(|node| node.connection);
        connections.any(|id| environment.network.is_downloading(id, environment.now))
    }

    pub(super) fn is_uploading(&self, environment: &Environment) -> bool {
        let mut connections = self.nodes.iter().filter_map(|node| node.connection);
        connections.any(|id| environment.network.is_uploading(id, environment.now))
    }

    /// Returns the nodes whose connections deliver large frames slowly.
    pub(super) fn list_downloads(
        &self,
        environment: &Environment,
    ) -> Vec<(NodeIndex, ConnectionId)> {
        let connections =
            (0..).zip(&self.nodes).filter_map(|(index, it)| Some((index, it.connection?)));
        connections.filter(|it| environment.network.is_downloading(it.1, environment.now)).collect()
    }

    /// Returns whether a new request would wait behind an unanswered probe or an incomplete frame.
    pub(super) fn is_blocked(&self, environment: &Environment, index: NodeIndex) -> bool {
        let Node { silent_since, connection, .. } = self.get_node(index);
        silent_since.is_some()
            || connection.is_some_and(|id| environment.network.count_input_bytes(id) > 0)
    }

    pub(super) fn has_healthy_node(&self, pool: Pool) -> bool {
        self.nodes[self.get_indexes(pool)].iter().any(|node| !node.is_suspect)
    }

    pub(super) fn is_suspect(&self, index: NodeIndex) -> bool {
        self.get_node(index).is_suspect
    }

    pub(super) fn set_suspect(&mut self, index: NodeIndex, is_suspect: bool) {
        self.get_node_mut(index).is_suspect = is_suspect;
    }

    pub(super) fn get_read_time(&self, index: NodeIndex) -> Time {
        self.get_node(index).read_time
    }

    pub(super) fn observe_read(&mut self, now: Time, index: NodeIndex) {
        self.get_node_mut(index).read_time = now;
    }

    pub(super) fn observe_input(&mut self, index: NodeIndex) {
        let node = self.get_node_mut(index);
        (node.silent_since, node.outage) = (None, None);
    }

    /// Records an answer, a receipt or a block, as opposed to the response to a probe.
    pub(super) fn observe_result(&mut self, index: NodeIndex) {
        self.get_node_mut(index).silence_count = 0;
        self.mismatch_count = 0;
    }

    /// Returns for how long the node has left a probe unanswered, if its connection must be replaced.
    /// The next one that is established gets longer, because the link may only be slow.
    pub(super) fn check_silence(
        &mut self,
        environment: &Environment,
        index: NodeIndex,
        get_upload_time: impl FnOnce() -> Duration,
    ) -> Option<Duration> {
        let (node, Environment { now, network, .. }) = (self.get_node_mut(index), environment);
        let (silence, connection) = (*now - node.silent_since?, node.connection?);
        let is_established = node.hello_time.is_some();
        // Half of the nodes keep the short timeout, so the end of an outage is noticed as early.
        let timeout = match node.handshake_timeout_count {
            _ if is_established => SILENCE_TIMEOUT * (1 << node.silence_count.min(2)),
            count @ 1.. if (count + usize::from(index)) % 2 == 1 => LONG_HANDSHAKE_TIMEOUT,
            _ => SILENCE_TIMEOUT,
        };
        let has_failed = silence >= timeout
            && silence >= timeout + get_upload_time()
            && !network.is_downloading(connection, *now)
            && !network.is_uploading(connection, *now);
        node.silence_count += u32::from(has_failed && is_established);
        node.handshake_timeout_count += usize::from(has_failed && !is_established);
        has_failed.then_some(silence)
    }

    pub(super) fn observe_hello(&mut self, now: Time, index: NodeIndex, is_compatible: bool) {
        let node = self.get_node_mut(index);
        (node.hello_time, node.is_incompatible) = (is_compatible.then_some(now), !is_compatible);
        self.mismatch_count += u32::from(!is_compatible && self.is_voter(index));
    }

    pub(super) fn is_incompatible(&self, index: NodeIndex) -> bool {
        self.get_node(index).is_incompatible
    }

    /// Returns whether too few voters remain for a quorum that this client could talk to.
    pub(super) fn is_majority_incompatible(&self) -> bool {
        if self.is_balanced {
            return self.mismatch_count >= MIN_BALANCED_MISMATCH_COUNT;
        }
        let voters = &self.nodes[..usize::from(self.get_voter_count())];
        voters.iter().filter(|node| node.is_incompatible).count() > voters.len() / 2
    }

    pub(super) fn are_archives_incompatible(&self) -> bool {
        self.nodes[self.first_archive..].iter().all(|node| node.is_incompatible)
    }

    pub(super) fn probe_if_suspect(&mut self, environment: &mut Environment, index: NodeIndex) {
        let node = self.get_node_mut(index);
        if node.is_suspect && environment.now >= node.probe_at {
            node.probe_at = environment.now + PROBE_INTERVAL;
            let (consistency, query) = (Consistency::Linearizable, Query::Parameters);
            let read = LedgerRequest::Query { id: PROBE_ID, consistency, query };
            self.send_probe(environment, index, &read);
            // A node without a quorum still answers this, so its connection is kept.
            self.send_probe(environment, index, &LedgerRequest::Status { id: PROBE_ID });
        }
    }

    pub(super) fn fail_connection(
        &mut self,
        environment: &mut Environment,
        index: NodeIndex,
        reason: &str,
    ) {
        let node = self.get_node_mut(index);
        node.close_connection(environment);
        node.reconnect.start_delay(environment, RECONNECT_SCHEDULE, 0);
        (node.is_suspect, node.probe_at) = (true, node.reconnect.get_due_time());
        node.outage.get_or_insert(Outage::new(environment.now));
        self.last_failure = Some(format!("ledger node {index}: {reason}"));
        self.abandon_leader(index, None);
    }

    pub(super) fn close_connection(&mut self, environment: &mut Environment, index: NodeIndex) {
        self.get_node_mut(index).close_connection(environment);
    }

    pub(super) fn close_connections(&mut self, environment: &mut Environment) {
        for node in &mut self.nodes {
            node.close_connection(environment);
            node.outage = None;
        }
        (self.last_failure, self.relay, self.reaches_leader) = (None, None, false);
    }

    pub fn get_last_failure(&self) -> Option<&str> {
        self.last_failure.as_deref()
    }

    pub(super) fn describe_timeout(&self, timeout: Duration) -> Error {
        let (timeout_ms, cause) =
            (timeout.as_millis() as u64, describe_cause(self.get_last_failure()));
        Error::Unavailable(format!("the ledger did not answer within {timeout_ms} ms{cause}"))
    }

    fn send_probe(
        &mut self,
        environment: &mut Environment,
        index: NodeIndex,
        request: &LedgerRequest,
    ) {
        if let Some(connection) = self.connect_node(environment, index) {
            environment.network.send(connection, request);
            let node = self.get_node_mut(index);
            node.silent_since.get_or_insert(environment.now);
            node.outage.get_or_insert(Outage::new(environment.now));
        }
    }

    fn get_voter_count(&self) -> NodeIndex {
        self.first_archive.min(VOTER_COUNT) as NodeIndex
    }

    fn is_voter(&self, node: NodeIndex) -> bool {
        node < self.get_voter_count()
    }

    fn get_node(&self, index: NodeIndex) -> &Node {
        &self.nodes[usize::from(index)]
    }

    fn get_node_mut(&mut self, index: NodeIndex) -> &mut Node {
        &mut self.nodes[usize::from(index)]
    }
}

impl Node {
    fn close_connection(&mut self, environment: &mut Environment) {
        if let Some(connection) = self.connection.take() {
            environment.network.disconnect(connection);
        }
        let hello_time = self.hello_time.take();
        if hello_time.is_some_and(|time| environment.now - time >= STABLE_CONNECTION_TIME) {
            self.reconnect = Backoff::default();
        }
        (self.silent_since, self.read_time) = (None, Time::ZERO);
        self.progress = Progress::default();
    }
}

/// Returns the suffix with which a timeout's message names the last connection failure.
pub(crate) fn describe_cause(failure: Option<&str>) -> String {
    failure.map(|failure| format!(" (last failure: {failure})")).unwrap_or_default()
}

//! Reads. One that times out is repeated on another node under the same ID, and the first answer
//! wins: every copy began after the request did, so any of them is linearizable.

use std::time::Duration;

use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use leasehold_protocol::wire::{LedgerRequest, RequestId, encode_value};
use leasehold_protocol::{
    Consistency, Error, Height, HistoryQuery, NodeIndex, Query, START_HEIGHT_CONSISTENCY, Time,
    check_limit, create_no_archive_error,
};

use super::{Deadline, Nodes, OVERLOAD_SCHEDULE, Pool, UNAVAILABLE_SCHEDULE, collect_ids};
use crate::backoff::Backoff;
use crate::environment::Environment;
use crate::reply::Reply;
use crate::{ConnectionId, Credential, NodeChoice, RequestOptions, Result, SortedMap};

const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(200);
/// For long polls, which wait for a block, and when no node is healthy, where more copies would
/// only add load.
const LONG_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(900);
/// For a node that keeps answering other linearizable reads.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(5);

struct PendingQuery {
    encoding: Vec<u8>,
    credential: Option<Credential>,
    /// The node answers from its own state, and may wait for a block.
    is_local: bool,
    pool: Pool,
    /// The nodes still to ask for the state of a listing, which few of them keep.
    gap_retry_count: usize,
    /// The archives that lack the history. The query waits for the others until its timeout.
    gap_archives: Vec<NodeIndex>,
    /// The height that a history query continues from.
    history_height: Option<Height>,
    /// The `oldest` of the last `Gap`.
    oldest_height: Height,
    choice: NodeChoice,
    options: RequestOptions,
    deadline: Deadline,
    /// The connections with a copy that was not refused. Some may have closed.
    copies: Vec<ConnectionId>,
    /// The node with the latest copy, or `None` while the query waits for a retry.
    node: Option<NodeIndex>,
    send_time: Time,
    retry_at: Time,
    backoff: Backoff,
    last_refusal: Option<Error>,
}

#[derive(Default)]
pub(super) struct Queries {
    pending: SortedMap<RequestId, Box<PendingQuery>>,
}

impl Queries {
    pub fn get_count(&self) -> usize {
        self.pending.len()
    }

    pub fn start_query(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        id: RequestId,
        (request, credential): (&LedgerRequest, Option<Credential>),
        choice: NodeChoice,
        options: RequestOptions,
    ) {
        let node_count = nodes.get_count();
        if let NodeChoice::Preferred(node) | NodeChoice::Only(node) = choice
            && usize::from(node) >= node_count
        {
            let message = format!("node index {node} is not below the node count {node_count}");
            return environment.fail_request(id, Error::Invalid(message));
        }
        let encoding = encode_value(request);
        // A node closes the connection after a larger frame, which would fail other requests too.
        let subject = "the query's size in bytes";
        if let Err(error) = check_limit(subject, encoding.len(), MAX_REQUEST_FRAME_BYTES) {
            return environment.fail_request(id, error);
        }
        let mut history_height = None;
        let (consistency, pool) = match request {
            LedgerRequest::Query { consistency, query, .. } => {
                if let Query::History(query) = query {
                    history_height = query.get_height();
                }
                (*consistency, Pool::for_query(query))
            }
            _ => (Consistency::Linearizable, Pool::Ledger),
        };
        let (pool_size, is_history) = (nodes.get_indexes(pool).len(), pool == Pool::Archives);
        if pool_size == 0 && nodes.discovered_archives.is_none() {
            return environment.fail_request(id, create_no_archive_error(&[]));
        }
        let may_lack_height = matches!(consistency, Consistency::AtHeight(_));
        let query = PendingQuery {
            encoding,
            credential,
            is_local: is_history || consistency != Consistency::Linearizable,
            pool,
            gap_retry_count: if may_lack_height { pool_size } else { 0 },
            gap_archives: Vec::new(),
            history_height,
            oldest_height: Height::ZERO,
            choice,
            options,
            deadline: Deadline::new(environment.now + options.timeout),
            copies: Vec::new(),
            node: None,
            send_time: environment.now,
            retry_at: environment.now,
            backoff: Backoff::default(),
            last_refusal: None,
        };
        self.pending.get_or_insert_with(id, || Box::new(query)).send_copy(environment, nodes);
    }

    pub fn has_archive_query(&self) -> bool {
        self.pending.values().any(|query| query.pool == Pool::Archives)
    }

    pub fn handle_answer(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        node: NodeIndex,
        id: RequestId,
        answer: Reply,
    ) {
        if self.pending.get(&id).is_some_and(|query| !query.is_local) {
            nodes.observe_read(environment.now, node);
        }
        self.complete_query(environment, id, Ok(answer));
    }

    /// Takes a page of history at height 0. Returns false if `node` was asked for such a page, and
    /// not for the history's start. No archive has a height before that start.
    pub fn handle_history_start(
        &mut self,
        environment: &mut Environment,
        (node, id): (NodeIndex, RequestId),
        start_height: Height,
    ) -> bool {
        let Some(query) = self.pending.get(&id) else { return true };
        let is_start = query.gap_archives.contains(&node);
        if is_start && query.history_height < Some(start_height) {
            let error = Error::Gap { oldest: query.oldest_height.0 };
            self.complete_query(environment, id, Err(error.into()));
        }
        is_start
    }

    pub fn complete_query(
        &mut self,
        environment: &mut Environment,
        id: RequestId,
        result: Result<Reply>,
    ) {
        if self.pending.remove(&id).is_some() {
            environment.replies.push_back((id, result));
        }
    }

    pub fn fail_queries(
        &mut self,
        environment: &mut Environment,
        error: &Error,
        filter: impl Fn(Pool, NodeChoice) -> bool,
    ) {
        for id in collect_ids(&self.pending, |query| filter(query.pool, query.choice)) {
            self.complete_query(environment, id, Err(error.clone().into()));
        }
    }

    pub fn handle_refusal(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        node: NodeIndex,
        id: RequestId,
        error: Error,
    ) {
        let Some(query) = self.pending.get_mut(&id) else { return };
        query.copies.retain(|&connection| Some(connection) != nodes.get_connection(node));
        if query.node != Some(node) {
            return;
        }
        let fails_over = match error {
            Error::Overloaded { retry_after_ms, .. } if query.options.retries_overloaded => {
                query.backoff.start_delay(environment, OVERLOAD_SCHEDULE, retry_after_ms);
                false
            }
            Error::Unavailable(_) | Error::NotLeader { .. } => {
                nodes.set_suspect(node, true);
                query.backoff.start_delay(environment, UNAVAILABLE_SCHEDULE, 0);
                // After a gap, the healthy node may be the one that lacks the history.
                nodes.has_healthy_node(query.pool)
                    && !matches!(query.choice, NodeChoice::Only(_))
                    && query.gap_archives.is_empty()
            }
            Error::Gap { oldest }
                if query.pool == Pool::Archives && !matches!(query.choice, NodeChoice::Only(_)) =>
            {
                query.gap_archives.push(node);
                query.oldest_height = Height(oldest);
                let precedes_restore = (query.history_height)
                    .is_some_and(|it| it.get_generation() < Height(oldest).get_generation());
                if precedes_restore || query.choose_other_archive(nodes).is_none() {
                    return self.complete_query(environment, id, Err(error.into()));
                }
                // A silent archive may retain the changes, unless the history has started again.
                query.last_refusal = query.history_height.is_none().then_some(error);
                if query.history_height.is_some()
                    && let Some(connection) = nodes.get_connection(node)
                {
                    environment.network.send(connection, &create_start_query(id));
                }
                return query.send_copy(environment, nodes);
            }
            Error::Gap { .. }
                if query.gap_retry_count > 0 && !matches!(query.choice, NodeChoice::Only(_)) =>
            {
                query.gap_retry_count -= 1;
                let index = nodes.get_indexes(query.pool).start + query.gap_retry_count;
                query.choice = NodeChoice::Preferred(index as NodeIndex);
                true
            }
            // The token was signed at an outdated height.
            Error::Expired { height, .. }
                if matches!(query.credential, Some(Credential::Owner(_))) =>
            {
                nodes.raise_height(environment.now, height);
                true
            }
            error => return self.complete_query(environment, id, Err(error.into())),
        };
        (query.node, query.last_refusal) = (None, Some(error));
        query.retry_at = query.backoff.get_due_time();
        if fails_over {
            query.send_copy(environment, nodes);
        }
    }

    pub fn redirect_queries(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        node: NodeIndex,
    ) {
        for query in self.pending.values_mut().filter(|query| query.node == Some(node)) {
            query.send_copy(environment, nodes);
        }
    }

    /// For a connection that fails while it delivers a large frame.
    pub fn remove_extensions(&mut self, connection: ConnectionId) {
        let queries = self.pending.values_mut().filter(|query| query.copies.contains(&connection));
        queries.for_each(|query| query.deadline.remove_extensions());
    }

    /// Returns false unless `target` has a copy of every query on `source`. Otherwise those queries
    /// wait for `target` from now on.
    pub fn move_queries(
        &mut self,
        source: ConnectionId,
        (target_node, target): (NodeIndex, ConnectionId),
    ) -> bool {
        let is_covered = (self.pending.values())
            .all(|query| !query.copies.contains(&source) || query.copies.contains(&target));
        if is_covered {
            let queries = self.pending.values_mut().filter(|query| query.copies.contains(&source));
            queries.for_each(|query| query.node = Some(target_node));
        }
        is_covered
    }

    pub fn extend_timeouts(&mut self, duration: Duration) {
        for query in self.pending.values_mut().filter(|query| query.node.is_some()) {
            query.deadline.extend_by(duration);
            query.retry_at += duration;
        }
    }

    pub fn check_timeouts(&mut self, environment: &mut Environment, nodes: &mut Nodes) {
        let now = environment.now;
        self.pending.retain(|&id, query| {
            if now >= query.deadline.get_time() {
                let timeout = query.options.timeout;
                let refusal = query.last_refusal.take();
                environment
                    .fail_request(id, refusal.unwrap_or_else(|| nodes.describe_timeout(timeout)));
            } else if now >= query.retry_at {
                query.retry_query(environment, nodes);
            }
            now < query.deadline.get_time()
        });
    }
}

fn create_start_query(id: RequestId) -> LedgerRequest {
    let query =
        HistoryQuery::Records { prefix: String::new(), height: None, after_key: None, limit: 1 };
    LedgerRequest::Query { id, consistency: START_HEIGHT_CONSISTENCY, query: Query::History(query) }
}

impl PendingQuery {
    /// Returns an archive that may have the history: a healthy one, or else each in turn.
    fn choose_other_archive(&self, nodes: &Nodes) -> Option<NodeIndex> {
        let indexes = nodes.get_indexes(Pool::Archives).map(|index| index as NodeIndex);
        indexes
            .filter(|node| !self.gap_archives.contains(node) && !nodes.is_incompatible(*node))
            .min_by_key(|&node| (nodes.is_suspect(node), Some(node) <= self.node))
    }

    fn send_copy(&mut self, environment: &mut Environment, nodes: &mut Nodes) {
        let node = match self.choice {
            NodeChoice::Only(node) => Some(node),
            _ if !self.gap_archives.is_empty() => {
                self.choose_other_archive(nodes).or(self.gap_archives.first().copied())
            }
            NodeChoice::Preferred(node) if !nodes.is_suspect(node) => Some(node),
            _ => nodes.choose_node(environment.now, self.pool),
        };
        (self.node, self.retry_at) = (None, environment.now);
        if let Some(index) = node
            && let Some(connection) = nodes.connect_node(environment, index)
        {
            let has_copy = self.copies.contains(&connection);
            // Another copy would wait behind the first, and double a large transfer.
            if !has_copy || !nodes.is_blocked(environment, index) {
                nodes.authenticate_request(environment, connection, self.credential.as_ref());
                environment.network.send_encoded(connection, &self.encoding);
            }
            self.copies.extend((!has_copy).then_some(connection));
            let has_short_timeout = nodes.has_healthy_node(self.pool)
                && !matches!(self.choice, NodeChoice::Only(_))
                && !self.is_local;
            (self.node, self.send_time) = (node, environment.now);
            self.retry_at += if has_short_timeout { ATTEMPT_TIMEOUT } else { LONG_ATTEMPT_TIMEOUT };
        }
    }

    fn retry_query(&mut self, environment: &mut Environment, nodes: &mut Nodes) {
        let now = environment.now;
        if let Some(node) = self.node {
            nodes.set_suspect(node, true);
            // A node that is working through a backlog gets no new reads, but copies of the reads
            // that it has would spread the overload.
            let is_progressing =
                now - nodes.get_read_time(node) < ATTEMPT_TIMEOUT && !self.is_local;
            if is_progressing && now - self.send_time < BACKLOG_TIMEOUT {
                self.retry_at = now + ATTEMPT_TIMEOUT;
                return;
            }
        }
        self.send_copy(environment, nodes);
    }
}

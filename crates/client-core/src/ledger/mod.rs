//! Requests to the ledger. [`Ledger`] routes responses and failures to the mechanism that they
//! concern: [`Nodes`], [`Queries`], [`Submissions`] or [`Watches`].

mod balancer;
mod deadline;
mod nodes;
mod progress;
mod queries;
mod route;
mod submissions;
mod watch_starts;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use balancer::Discovery;
use deadline::Deadline;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, RequestId};
use leasehold_protocol::{
    Answer, Body, Error, Height, NodeIndex, Query, SigningKey, Time, WatchFilter,
};
use nodes::{Nodes, PROBE_INTERVAL};
pub(crate) use nodes::{Pool, describe_cause};
use queries::Queries;
use route::Route;
pub(crate) use submissions::LONG_VALIDITY_BLOCKS;
use submissions::Submissions;
use watch_starts::WatchStarts;
use watches::Watches;

use crate::backoff::Schedule;
use crate::environment::{Environment, PROBE_ID};
use crate::reply::Reply;
use crate::{ConnectionId, Credential, NodeChoice, ReadOptions, RequestOptions, Result, SortedMap};

/// The connections stay open this long after an application's request or a transaction.
const APPLICATION_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// They stay open this long after a handle's lookup, so a player holds none while it plays.
const LOOKUP_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
const LEADER_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_PENDING_REQUESTS: usize = 1 << 18;
const OVERLOAD_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_millis(25), max: Duration::from_millis(1600) };
const UNAVAILABLE_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_millis(25), max: Duration::from_millis(200) };

/// One of the client's connections to the ledger.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    node: NodeIndex,
    is_for_watches: bool,
}

pub(crate) struct Ledger {
    pub nodes: Nodes,
    /// Watches have their own connections. A node serves those at a lower priority, and a large
    /// block on them delays no request.
    watch_nodes: Nodes,
    queries: Queries,
    submissions: Submissions,
    watches: Watches,
    watch_starts: WatchStarts,
    discovery: Discovery,
    /// The time of the last read that the application started.
    application_read_time: Option<Time>,
    refresh_leader_at: Time,
    /// Without a pending request, the connections close at this time.
    close_at: Time,
}

impl Ledger {
    pub fn new(environment: &mut Environment, node_count: usize, archive_count: usize) -> Self {
        Self {
            nodes: Nodes::new(environment, node_count, archive_count),
            watch_nodes: Nodes::new(environment, node_count, archive_count),
            queries: Queries::default(),
            submissions: Submissions::default(),
            watches: Watches::default(),
            watch_starts: WatchStarts::default(),
            discovery: Discovery::default(),
            application_read_time: None,
            refresh_leader_at: environment.now + LEADER_REFRESH_INTERVAL,
            close_at: environment.now,
        }
    }

    /// Marks the next query as the application's, of which more are likely to follow.
    pub fn observe_application_read(&mut self, now: Time, pool: Pool) {
        if pool == Pool::Ledger {
            self.application_read_time = Some(now);
        }
        self.close_at = now + APPLICATION_IDLE_TIMEOUT;
    }

    pub fn start_query(
        &mut self,
        environment: &mut Environment,
        query: Query,
        credential: Option<Credential>,
        read: ReadOptions,
        options: RequestOptions,
    ) -> RequestId {
        let id = environment.allocate_request_id();
        if self.admit_request(environment, id) {
            let credential = credential.filter(|_| query.may_be_private());
            if Pool::for_query(&query) == Pool::Archives {
                self.discover_archives(environment);
            }
            let request = LedgerRequest::Query { id, consistency: read.consistency, query };
            self.queries.start_query(
                environment,
                &mut self.nodes,
                id,
                (&request, credential),
                read.node,
                options,
            );
        }
        id
    }

    pub fn start_status(
        &mut self,
        environment: &mut Environment,
        node: NodeIndex,
        options: RequestOptions,
    ) -> RequestId {
        let id = environment.allocate_request_id();
        if self.admit_request(environment, id) {
            let (request, choice) = (LedgerRequest::Status { id }, NodeChoice::Only(node));
            self.queries.start_query(
                environment,
                &mut self.nodes,
                id,
                (&request, None),
                choice,
                options,
            );
        }
        id
    }

    pub fn start_submission(
        &mut self,
        environment: &mut Environment,
        key: Arc<SigningKey>,
        body: Body,
        options: RequestOptions,
    ) -> RequestId {
        self.close_at = environment.now + APPLICATION_IDLE_TIMEOUT;
        let id = environment.allocate_request_id();
        if self.admit_request(environment, id) {
            self.submissions.start_submission(environment, &mut self.nodes, id, key, body, options);
        }
        id
    }

    pub fn expire_submission(&mut self, environment: &mut Environment, request: RequestId) {
        self.submissions.expire_submission(request);
        self.submissions.check_timeouts(environment, &mut self.nodes);
    }

    pub fn withdraw_submission(&mut self, request: RequestId) -> Option<crate::Error> {
        self.submissions.withdraw_submission(request)
    }

    pub fn start_watch(
        &mut self,
        environment: &mut Environment,
        filter: WatchFilter,
        credential: Option<Credential>,
        after_height: Height,
    ) -> RequestId {
        self.watch_nodes.copy_leader(&self.nodes);
        self.watches.start_watch(
            environment,
            &mut self.watch_nodes,
            filter,
            credential,
            (after_height, self.watch_starts.take_max_start(after_height)),
        )
    }

    /// The height of the answer to query `id` will be the start of a watch.
    pub fn mark_watch_start(&mut self, now: Time, id: RequestId) {
        self.watch_starts.add_query(now, id, self.nodes.get_height());
        self.submissions.barrier.get_or_insert(id);
    }

    fn update_barrier(&mut self, environment: &mut Environment) {
        let barrier = self.watch_starts.get_barrier(environment.now);
        if std::mem::replace(&mut self.submissions.barrier, barrier) != barrier {
            self.submissions.send_due(environment, &mut self.nodes);
        }
    }

    pub fn stop_watch(&mut self, environment: &mut Environment, request: RequestId) {
        self.watches.stop_watch(environment, &self.watch_nodes, request);
    }

    /// Returns the next result, other than that of a submission's receipt lookup.
    pub fn poll_reply(
        &mut self,
        environment: &mut Environment,
    ) -> Option<(RequestId, Result<Reply>)> {
        loop {
            let (id, mut reply) = environment.replies.pop_front()?;
            let height =
                if let Ok(Reply::Answer(height, _)) = &mut reply { Some(height) } else { None };
            if self.watch_starts.complete_query(environment.now, id, height) {
                self.update_barrier(environment);
            }
            match self.submissions.take_lookup(id) {
                Some(id) => self.submissions.handle_lookup(environment, &mut self.nodes, id, reply),
                None => return Some((id, reply)),
            }
        }
    }

    /// Returns `None` for a connection to an executor, or one that has closed.
    pub fn find_source(&self, environment: &Environment, id: ConnectionId) -> Option<Source> {
        let node = environment.network.get_node(id)?;
        Some(Source { node, is_for_watches: self.watch_nodes.get_connection(node) == Some(id) })
    }

    pub fn observe_input(&mut self, source: Source) {
        self.get_nodes(source).observe_input(source.node);
    }

    pub fn handle_hello(&mut self, environment: &mut Environment, source: Source) {
        self.get_nodes(source).observe_hello(environment.now, source.node, true);
        if source.node == self.nodes.get_leader() {
            self.submissions.send_due(environment, &mut self.nodes);
        }
    }

    /// Handles a node of another chain or protocol version. Returns whether most voters are such
    /// nodes, in which case every request has failed with `error`.
    pub fn handle_incompatible_node(
        &mut self,
        environment: &mut Environment,
        source: Source,
        error: &Error,
    ) -> bool {
        let nodes = self.get_nodes(source);
        nodes.observe_hello(environment.now, source.node, false);
        let is_fatal = nodes.is_majority_incompatible();
        let lacks_archive = nodes.are_archives_incompatible();
        self.queries.fail_queries(environment, error, |pool, choice| {
            is_fatal
                || choice == NodeChoice::Only(source.node)
                || pool == Pool::Archives && lacks_archive
        });
        if is_fatal {
            self.submissions.fail_submissions(environment, error);
            self.watches.fail_watches(environment, &self.watch_nodes, error);
        }
        is_fatal
    }

    pub fn handle_response(
        &mut self,
        environment: &mut Environment,
        source: Source,
        response: LedgerResponse,
    ) {
        if let LedgerResponse::Status { status, .. } = &response
            && self.get_nodes(source).check_progress(environment.now, source.node, status)
        {
            return self.drop_connection(environment, source, "it has no new blocks");
        }
        match response {
            LedgerResponse::Answer { id: PROBE_ID, height, .. } => {
                let nodes = self.get_nodes(source);
                nodes.confirm_height(environment.now, height);
                nodes.set_suspect(source.node, false);
            }
            LedgerResponse::Disconnect(error) => {
                self.drop_connection(environment, source, &error.to_string());
            }
            LedgerResponse::WatchPart { id, part } => {
                self.watch_nodes.observe_result(source.node);
                self.watches.handle_part(environment, &mut self.watch_nodes, id, &part);
            }
            LedgerResponse::Refused { id, error } if source.is_for_watches => {
                self.watches.handle_refusal(environment, &mut self.watch_nodes, id, error);
            }
            _ if source.is_for_watches => {}
            response => self.handle_request_response(environment, source.node, response),
        }
    }

    fn handle_request_response(
        &mut self,
        environment: &mut Environment,
        node: NodeIndex,
        response: LedgerResponse,
    ) {
        let Self { nodes, queries, submissions, .. } = self;
        let now = environment.now;
        match response {
            LedgerResponse::Answer { id, height, answer } => {
                if let (Height::ZERO, Answer::History(page)) = (height, &answer)
                    && queries.handle_history_start(environment, (node, id), page.oldest_height)
                {
                    return;
                }
                nodes.confirm_height(now, height);
                nodes.observe_result(node);
                queries.handle_answer(environment, nodes, node, id, Reply::Answer(height, answer));
            }
            LedgerResponse::Status { id, status } => {
                let had_height = nodes.has_current_height(now);
                let leader = nodes.observe_status(now, node, &status);
                if let Some(leader) = leader {
                    submissions.detach_submissions(now, |node| node != leader);
                }
                if leader.is_some() || (!had_height && nodes.has_current_height(now)) {
                    submissions.send_due(environment, nodes);
                }
                queries.complete_query(environment, id, Ok(Reply::Status(status)));
            }
            LedgerResponse::Receipt { id, receipt } => {
                nodes.confirm_height(now, receipt.height);
                nodes.observe_result(node);
                submissions.handle_receipt(environment, nodes, id, receipt);
            }
            LedgerResponse::Refused { id, error } if submissions.contains(id) => {
                submissions.handle_refusal(environment, nodes, queries, node, id, error);
            }
            LedgerResponse::Refused { id, error } => {
                queries.handle_refusal(environment, nodes, node, id, error);
            }
            LedgerResponse::Undecided { id, leader } => {
                nodes.abandon_leader(node, leader);
                submissions.handle_undecided(now, node, id);
            }
            LedgerResponse::Received { .. } if let Some(id) = nodes.get_connection(node) => {
                environment.network.record_upload(id, now);
            }
            // Only executors and administrators ask for the other responses.
            _ => {}
        }
    }

    /// `elapsed` is the time since the previous tick.
    pub fn handle_tick(&mut self, environment: &mut Environment, elapsed: Duration) {
        if self.count_requests() > 0 {
            self.close_at = self.close_at.max(environment.now + LOOKUP_IDLE_TIMEOUT);
        }
        if environment.now < self.close_at {
            self.check_requests(environment, elapsed);
        } else {
            self.nodes.close_connections(environment);
        }
        if self.watches.is_empty() {
            return self.watch_nodes.close_connections(environment);
        }
        self.check_connections(environment, true);
        if self.watch_nodes.is_downloading(environment) {
            self.watches.extend_timeouts(elapsed);
        }
        self.watches.check_timeouts(environment, &mut self.watch_nodes);
    }

    pub fn drop_connection(&mut self, environment: &mut Environment, source: Source, reason: &str) {
        let node = source.node;
        if let Some(connection) = self.get_nodes(source).get_connection(node)
            && (environment.network.count_input_bytes(connection) > 0
                || environment.network.is_uploading(connection, environment.now))
        {
            self.queries.remove_extensions(connection);
        }
        self.get_nodes(source).fail_connection(environment, node, reason);
        if source.is_for_watches {
            self.watches.redirect_watches(environment, &mut self.watch_nodes, node);
        } else {
            self.queries.redirect_queries(environment, &mut self.nodes, node);
            self.submissions.detach_submissions(environment.now, |target| target == node);
        }
    }

    fn check_requests(&mut self, environment: &mut Environment, elapsed: Duration) {
        self.check_connections(environment, false);
        self.close_redundant_downloads(environment);
        self.update_barrier(environment);
        if self.queries.has_archive_query() {
            self.discover_archives(environment);
        }
        let (now, Self { nodes, queries, submissions, .. }) = (environment.now, &mut *self);
        if nodes.is_downloading(environment) || nodes.is_uploading(environment) {
            queries.extend_timeouts(elapsed);
            submissions.extend_timeouts(elapsed);
        }
        if nodes.update_route(now, |node| submissions.get_upload_time(node)) {
            // A former relay still answers, so only a new one takes over what was sent.
            if let Route::Relay(relay) = nodes.get_route() {
                submissions.detach_submissions(now, |node| node != relay);
            }
        }
        // Only a blocking call withdraws, and a module has none.
        if cfg!(not(target_family = "wasm")) {
            submissions.resolve_withdrawn(environment, nodes, queries);
        }
        queries.check_timeouts(environment, nodes);
        submissions.check_timeouts(environment, nodes);
        // A client that only reads has no other occasion to learn which node leads.
        let is_reading = self.application_read_time.is_some_and(|time| now - time < PROBE_INTERVAL);
        if is_reading && now >= self.refresh_leader_at && self.submissions.get_count() == 0 {
            self.refresh_leader_at = now + LEADER_REFRESH_INTERVAL;
            self.nodes.discover_leader(environment);
        }
    }

    /// A read is repeated on other nodes before a slow link shows that a large answer is on its way.
    /// The copies would share the link, so only the most advanced one continues.
    fn close_redundant_downloads(&mut self, environment: &mut Environment) {
        let downloads = self.nodes.list_downloads(environment);
        let count_bytes = |&&(_, id): &&_| environment.network.count_input_bytes(id);
        let Some(&target) = downloads.iter().max_by_key(count_bytes) else { return };
        for (node, connection) in downloads {
            if connection != target.1
                && !self.submissions.has_sent_to(node)
                && self.queries.move_queries(connection, target)
            {
                self.nodes.close_connection(environment, node);
            }
        }
    }

    /// Replaces silent connections, and probes suspect nodes.
    fn check_connections(&mut self, environment: &mut Environment, is_for_watches: bool) {
        for node in 0..self.nodes.get_count() as NodeIndex {
            let source = Source { node, is_for_watches };
            let nodes = if is_for_watches { &mut self.watch_nodes } else { &mut self.nodes };
            let get_upload_time = || self.submissions.get_upload_time(node);
            if let Some(silence) = nodes.check_silence(environment, node, get_upload_time) {
                let reason = format!("no response for {} ms", silence.as_millis() as u64);
                self.drop_connection(environment, source, &reason);
            }
            self.get_nodes(source).probe_if_suspect(environment, node);
        }
    }

    fn get_nodes(&mut self, source: Source) -> &mut Nodes {
        if source.is_for_watches { &mut self.watch_nodes } else { &mut self.nodes }
    }

    fn count_requests(&self) -> usize {
        self.queries.get_count() + self.submissions.get_count()
    }

    /// Refuses request `id` and returns false if the client has too many.
    fn admit_request(&mut self, environment: &mut Environment, id: RequestId) -> bool {
        self.close_at = self.close_at.max(environment.now + LOOKUP_IDLE_TIMEOUT);
        let is_below_limit = self.count_requests() < MAX_PENDING_REQUESTS;
        if !is_below_limit {
            let reason = format!("the client has {MAX_PENDING_REQUESTS} pending requests");
            environment.fail_request(id, Error::Overloaded { reason, retry_after_ms: 100 });
        }
        is_below_limit
    }
}

fn collect_ids<T>(
    requests: &SortedMap<RequestId, Box<T>>,
    filter: impl Fn(&T) -> bool,
) -> Vec<RequestId> {
    requests.iter().filter(|(_, request)| filter(request)).map(|(&id, _)| id).collect()
}

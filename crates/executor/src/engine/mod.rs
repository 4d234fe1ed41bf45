//! All of an executor's logic, without I/O, clock or threads.

mod authorization;
mod channels;
mod checkpoints;
mod connection;
mod delegation;
mod feed;
mod flow_window;
mod lease;
mod loader;
mod lookahead;
mod packer;
mod rate_limit;
mod requests;
mod schedule;
mod uplink;
mod upload;
mod version;
mod voters;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use leasehold_protocol::wire::{ExecutorResponse, LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Answer, ChainId, DelegationNumber, Height, LeaseId, NodeIndex, NodeRole, Parameters,
    PrincipalId, PublicKey, SigningKey, Time, Transition,
};
use rustc_hash::FxHashMap;
use slab::Slab;

use self::checkpoints::Checkpointer;
pub use self::connection::ConnectionId;
use self::connection::Connections;
use self::delegation::{Delegation, DelegationIndex};
use self::feed::Feed;
use self::lease::{Lease, Registration};
use self::rate_limit::RateLimiter;
pub use self::requests::MAX_QUEUE_DELAY;
use self::schedule::Schedule;
use self::voters::Voters;

#[derive(Clone, Debug)]
pub struct EngineConfig {
    pub name: String,
    /// The `host:port` that the ledger gives to clients.
    pub address: String,
    /// The most delegations that the ledger places here.
    pub capacity: u32,
    pub chain_id: ChainId,
    pub key: SigningKey,
    pub voter_count: usize,
    /// Must differ between two starts with the same key, or both could obtain the same lease.
    pub seed: u64,
}

/// What the driver must do on a link to a voter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LedgerAction {
    /// Drops any connection to this voter, with its undelivered events, and opens another.
    Connect(NodeIndex),
    Send(NodeIndex, LedgerRequest),
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub applied_transactions: u64,
    pub applied_updates: u64,
    pub rejected_transactions: u64,
    pub overloaded_transactions: u64,
    pub committed_checkpoints: u64,
    pub failed_checkpoints: u64,
    pub commit_writes: u64,
    pub commit_bytes: u64,
    pub expired_commits: u64,
    pub suspensions: u64,
    pub lost_leases: u64,
    pub reverted_delegations: u64,
    pub slow_consumers: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct EngineStatus {
    pub lease: Option<LeaseId>,
    pub height: Height,
    /// The time until the self-fence. Zero while the executor is suspended or has no lease.
    pub lease_margin: Duration,
    pub is_draining: bool,
    pub delegation_count: usize,
    pub connection_count: usize,
    /// The age of the oldest applied transaction that is not committed.
    pub commit_lag: Duration,
    pub counters: Counters,
}

/// One executor with at most one lease.
///
/// A driver passes input to the `handle_*` methods, and calls [`Engine::run_tasks`] whenever
/// [`Engine::get_deadline`] has passed. After either, it carries out each
/// [`Engine::poll_ledger_action`], and calls [`Engine::take_output`] for each connection that
/// [`Engine::poll_response_connection`] and [`Engine::poll_notice_connection`] return.
/// The `Hello` handshake and the framing belong to the driver. `now` never decreases.
pub struct Engine {
    config: EngineConfig,
    voters: Voters,
    /// Replaced by the chain's before the first registration.
    parameters: Parameters,
    registration: Registration,
    lease: Option<Lease>,
    feed: Feed,
    delegations: Slab<Delegation>,
    delegation_indexes: FxHashMap<DelegationNumber, DelegationIndex>,
    /// The delegations that have not reached their `end_height`.
    end_heights: BTreeSet<(Height, DelegationIndex)>,
    owner_keys: FxHashMap<PrincipalId, Vec<PublicKey>>,
    schedule: Schedule,
    checkpointer: Checkpointer,
    connections: Connections,
    /// Connections with opens that wait for a later block. An entry may be stale.
    deferring_connections: VecDeque<ConnectionId>,
    /// No token of an open channel has a lower `valid_until_height`.
    min_token_height: Height,
    rate_limiter: RateLimiter,
    transition: Transition,
    is_draining: bool,
    counters: Counters,
}

impl Engine {
    pub fn new(config: EngineConfig) -> Self {
        Self {
            voters: Voters::new(config.voter_count, config.key.clone()),
            registration: Registration::new(config.seed),
            config,
            parameters: Parameters::default(),
            lease: None,
            feed: Feed::default(),
            delegations: Slab::new(),
            delegation_indexes: FxHashMap::default(),
            end_heights: BTreeSet::new(),
            owner_keys: FxHashMap::default(),
            schedule: Schedule::default(),
            checkpointer: Checkpointer::default(),
            connections: Connections::default(),
            deferring_connections: VecDeque::new(),
            min_token_height: Height::MAX,
            rate_limiter: RateLimiter::default(),
            transition: Transition::default(),
            is_draining: false,
            counters: Counters::default(),
        }
    }

    /// Does what is due, renewals first. The work of one call is bounded to a fraction of a
    /// millisecond, or to one delegation if that takes longer.
    pub fn run_tasks(&mut self, now: Time) {
        self.voters.run_timers(now);
        self.maintain_lease(now);
        self.process_feed(now);
        self.add_loaded_delegations(now);
        self.run_checkpointer(now);
        self.resume_backlog(now);
        self.connections.schedule_heartbeats(now);
    }

    /// Returns when `run_tasks` has work, which may be in the past.
    pub fn get_deadline(&self) -> Time {
        if self.feed.has_pending_blocks()
            || self.voters.loader.has_completed_loads()
            || self.connections.has_runnable_backlog()
        {
            return Time::ZERO;
        }
        self.voters
            .get_deadline()
            .min(self.get_lease_deadline())
            .min(self.checkpointer.get_deadline())
            .min(self.connections.get_heartbeat_deadline())
    }

    pub fn poll_ledger_action(&mut self) -> Option<LedgerAction> {
        self.voters.poll_action()
    }

    /// `nonce` is that of the voter's `Hello`.
    pub fn handle_ledger_connected(&mut self, node: NodeIndex, nonce: [u8; 16], now: Time) {
        self.voters.handle_connected(node, nonce, now);
    }

    /// Also reports a `Connect` that failed.
    pub fn handle_ledger_disconnected(&mut self, node: NodeIndex) {
        self.voters.handle_disconnected(node);
    }

    pub fn handle_ledger_response(&mut self, node: NodeIndex, response: LedgerResponse, now: Time) {
        match response {
            LedgerResponse::Status { status, .. } => {
                if self.voters.handle_status(node, &status, now) {
                    self.registration.retry_now();
                    self.resend_commits(true, now);
                    self.checkpointer.request_demand_report();
                } else if status.role == NodeRole::Follower && !self.voters.has_leader() {
                    self.request_registration_receipt(node);
                }
            }
            LedgerResponse::FeedBlock { id, block, leader } => {
                if self.voters.accept_block(node, id, block.height, leader, now) {
                    self.feed.push_block(block);
                }
            }
            LedgerResponse::Received { id } => self.voters.handle_received(node, id, now),
            LedgerResponse::GrantParts { id, parts } => {
                self.voters.loader.handle_parts(id, parts, now);
                self.voters.continue_transfers(now);
            }
            LedgerResponse::Credit(credit) => self.accept_credit(credit, now),
            LedgerResponse::Answer { id, height, answer: Answer::Parameters(parameters) } => {
                self.start_registration(id, height, parameters, now);
            }
            LedgerResponse::Answer { id, answer: Answer::Leases(leases), .. } => {
                if self.voters.is_lease_query(id) && leases.is_empty() {
                    self.abandon_lease();
                }
            }
            LedgerResponse::Receipt { id, receipt } => self.finish_registration(id, receipt, now),
            LedgerResponse::Refused { id, error } => {
                self.registration.handle_refusal(id, &error, now);
                self.checkpointer.handle_refusal(id, &error);
                self.voters.handle_refusal(node, id, &error, now);
            }
            LedgerResponse::Undecided { .. } => self.voters.forget_leader(node),
            LedgerResponse::Disconnect(error) => {
                tracing::warn!(node, %error, "a voter closed the connection");
            }
            LedgerResponse::Answer { .. }
            | LedgerResponse::WatchBlock { .. }
            | LedgerResponse::BackupChunk { .. }
            | LedgerResponse::Operated { .. } => {}
        }
    }

    /// Adds a client connection that has completed its handshake.
    pub fn open_connection(&mut self, now: Time) -> ConnectionId {
        self.connections.insert(now)
    }

    /// Returns a connection on which a client waits for a response.
    pub fn poll_response_connection(&mut self) -> Option<ConnectionId> {
        self.connections.poll_responses()
    }

    /// Returns a connection that has only notices and heartbeats. A block creates thousands at
    /// once, so a driver takes a few at a time; the others often leave with a later response.
    pub fn poll_notice_connection(&mut self) -> Option<ConnectionId> {
        self.connections.poll_notices()
    }

    /// If false, `poll_notice_connection` returns `None`.
    pub fn has_notices(&self) -> bool {
        self.connections.has_notices()
    }

    /// Appends the connection's pending messages, which form one payload, to `output`.
    /// A driver whose socket is full postpones this call, which applies backpressure.
    pub fn take_output(&mut self, id: ConnectionId, now: Time, output: &mut Vec<u8>) {
        if self.connections.claim_heartbeat(id, now) {
            let heartbeat = ExecutorResponse::Heartbeat {
                lease: self.lease.as_ref().map(|lease| lease.id),
                height: self.feed.height,
                is_suspended: self.is_suspended(now),
            };
            self.connections[id].append_message(&heartbeat);
        }
        self.connections.take_output(id, now, output);
    }

    /// If false, earlier requests are waiting, and the driver must not read more.
    pub fn is_accepting_input(&self, id: ConnectionId) -> bool {
        self.connections[id].backlog.is_empty()
    }

    /// If true, the output ends with `Disconnect`, and the driver closes the connection after it.
    pub fn is_disconnecting(&self, id: ConnectionId) -> bool {
        self.connections[id].is_disconnecting
    }

    /// Returns the memory that the engine holds for a connection.
    pub fn get_buffered_bytes(&self, id: ConnectionId) -> usize {
        self.connections[id].get_buffered_bytes()
    }

    /// Moves every delegation to another executor, and asks for no new ones.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
        self.feed.start_drain();
        self.request_moves();
        if let Some(lease) = &mut self.lease {
            lease.renew_at = Time::ZERO;
        }
    }

    /// Whether the process can exit without reverting anything.
    pub fn is_drained(&self) -> bool {
        self.is_draining
            && self.delegations.is_empty()
            && self.voters.loader.count_loads() == 0
            && !self.registration.is_pending()
            && !self.feed.has_pending_blocks()
            && self.lease.as_ref().is_none_or(|l| l.is_drain_committed || l.was_suspended)
    }

    pub fn count_delegations(&self) -> usize {
        self.delegations.len()
    }

    /// Takes time in proportion to the number of delegations.
    pub fn get_status(&self, now: Time) -> EngineStatus {
        EngineStatus {
            lease: self.lease.as_ref().map(|lease| lease.id),
            height: self.feed.height,
            lease_margin: self.lease.as_ref().map_or(Duration::ZERO, |lease| lease.fence - now),
            is_draining: self.is_draining,
            delegation_count: self.delegations.len(),
            connection_count: self.connections.len(),
            commit_lag: now - self.schedule.find_oldest_change(),
            counters: self.counters,
        }
    }
}

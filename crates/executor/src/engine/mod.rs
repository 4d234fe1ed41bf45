//! All of an executor's logic, without I/O, clock or threads.
//!
//! [`Engine`] connects parts that each own their state. A part calls only parts in lower rows,
//! and returns what a higher one must know.
//!
//! | Part | Owns |
//! |---|---|
//! | `Turn` | One connection's requests, while they are handled |
//! | `Standby` | The groups that this executor leads, and its replicas of others |
//! | `UnreachableReports`, `AutomaticRevokes` | The delegations whose writers cannot reach this executor, before and after their revoke |
//! | `HandBacks` | The progress of each revoked delegation, without which its standby takes over |
//! | `RevokeDeadlines` | The recent block times, and the automatic revokes that they may force to revert early |
//! | `Recoveries` | The frozen state of reverted delegations |
//! | `Recordings` | The recorded transactions that some archive lacks |
//! | `Programs` | Compiled programs, timers, and each owner's share of the core |
//! | `Channels` | Client connections, their channels, tokens and presence, and the outputs that wait for a standby |
//! | `Checkpointer` | Credits, and the commits in flight |
//! | `Echoes`, `DatagramRenewals` | The datagrams that answer the voters' probes; those that carry late renewals |
//! | `LeaseKeeper` | The registration, the self-fence and the time of the next renewal |
//! | `Delegations` | Each delegation's machine and committed state, the schedule and the capacity |
//! | `Feed`, `Voters` | Received blocks; the links to the ledger |

mod checkpoints;
mod clients;
mod deadlines;
mod events;
mod failover;
mod hand_backs;
mod ledger;
mod life_cycle;
mod programs;
mod recordings;
mod recovery;
mod requests;
mod revoke_ranges;
mod revokes;
mod standby;
mod state;
mod status;
mod unreachable;
mod utilization;
mod withdrawals;

use std::time::Duration;

use bytes::Bytes;
use leasehold_machine::Transition;
use leasehold_protocol::wire::{ExecutorResponse, LedgerRequest};
use leasehold_protocol::{ChainId, Error, Height, LeaseId, NodeIndex, SigningKey, Time};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::checkpoints::checkpointer::Checkpointer;
pub use self::checkpoints::modeler::{DEFAULT_TRAINING_BYTES, TrainingJob};
use self::clients::channels::Channels;
use self::clients::connection::Connection;
pub use self::clients::connection::{ClientClass, ConnectionId};
use self::clients::presence::PresenceContext;
use self::deadlines::RevokeDeadlines;
use self::hand_backs::HandBacks;
use self::ledger::datagram_renewals::DatagramRenewals;
use self::ledger::echoes::Echoes;
use self::ledger::feed::Feed;
use self::ledger::lease::LeaseKeeper;
use self::ledger::voters::Voters;
pub use self::programs::{Compilation, CompilationJob, ProgramFaults};
use self::programs::{ProgramHost, Programs, TickContext};
use self::recordings::Recordings;
use self::recovery::Recoveries;
pub use self::requests::turn::MAX_QUEUE_DELAY;
use self::requests::turn::Turn;
use self::standby::Standby;
pub use self::standby::{StreamAction, StreamId};
use self::state::delegations::Delegations;
pub use self::status::{Counters, EngineStatus, RecordingStatus};
use self::unreachable::UnreachableReports;
use self::utilization::UtilizationMeter;
use self::withdrawals::AutomaticRevokes;
pub use ledger::timers::TCP_PROBE_TIMEOUT;

#[derive(Clone, Debug)]
pub struct EngineConfig {
    pub name: String,
    /// The `host:port` that the ledger gives to clients.
    pub address: String,
    pub region: Option<String>,
    pub zone: Option<String>,
    pub public_address: Option<String>,
    /// The most delegations that the ledger places here.
    pub capacity: u32,
    /// The limit on the sum of all value lengths, for placement and for growth.
    pub capacity_bytes: u64,
    /// The bytes of deltas that precede each training of a model. `None` turns models off.
    pub training_bytes: Option<u64>,
    pub versions: leasehold_protocol::VersionRange,
    pub chain_id: ChainId,
    pub key: SigningKey,
    pub voter_count: usize,
    /// Must differ between two starts with the same key, or both could obtain the same lease.
    pub seed: u64,
    /// Makes the engine deterministic: nonces and the random numbers of programs derive from `seed`,
    /// and the duration of a call from its fuel. Otherwise they come from the operating system.
    pub is_simulated: bool,
    /// The lease of a process that is certainly dead. The registration expires it.
    pub predecessor: Option<LeaseId>,
}

/// What the driver must do on a link to a voter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LedgerAction {
    /// Drops any connection to this voter, with its undelivered events, and opens another.
    Connect(NodeIndex),
    Send(NodeIndex, LedgerRequest),
    /// Opens and closes a bare TCP connection, and calls `Engine::handle_tcp_answer` if the voter's
    /// host accepts or refuses it within `TCP_PROBE_TIMEOUT`.
    SendTcpProbe {
        node: NodeIndex,
        send_time: Time,
    },
}

/// One executor with at most one lease.
///
/// A driver passes input to the `handle_*` methods, and calls [`Engine::run_tasks`] whenever
/// [`Engine::get_deadline`] has passed. After either, it carries out each
/// [`Engine::poll_ledger_action`], sends each [`Engine::poll_ledger_datagram`], and calls [`Engine::take_output`] for each connection that
/// [`Engine::poll_response_connection`], [`Engine::poll_tick_connection`] and
/// [`Engine::poll_notice_connection`] return.
/// The `Hello` handshake and the framing belong to the driver. `now` never decreases.
///
/// For standbys it also carries out each [`Engine::poll_stream_action`], and calls
/// [`Engine::take_stream_output`] for each connected stream.
///
/// The engine only routes input to its parts, in one file per source: this one for clients,
/// `events.rs` for the ledger, and `failover.rs` for other executors. Only `life_cycle.rs` adds and
/// removes delegations.
pub struct Engine {
    config: EngineConfig,
    voters: Voters,
    echoes: Echoes,
    datagram_renewals: DatagramRenewals,
    feed: Feed,
    lease: LeaseKeeper,
    delegations: Delegations,
    checkpointer: Checkpointer,
    channels: Channels,
    standby: Standby,
    programs: Programs,
    unreachable: UnreachableReports,
    automatic_revokes: AutomaticRevokes,
    hand_backs: HandBacks,
    deadlines: RevokeDeadlines,
    /// Those that a new route gets again, each with the feed's height at its transmission.
    relayed_transactions: Vec<(Height, Bytes)>,
    recoveries: Recoveries,
    recordings: Recordings,
    transition: Transition,
    counters: Counters,
    utilization: UtilizationMeter,
    is_drain_expedited: bool,
    /// Receipts are public, so a transaction ID with a predictable nonce would confirm a guess of
    /// the private values in a commit or a model.
    nonce_generator: StdRng,
}

impl Engine {
    pub fn new(config: EngineConfig) -> Self {
        Self {
            voters: Voters::new(config.voter_count, config.key.clone()),
            echoes: Echoes::new(config.voter_count, config.key.clone(), config.chain_id),
            datagram_renewals: DatagramRenewals::default(),
            feed: Feed::default(),
            lease: LeaseKeeper::new(config.clone()),
            delegations: Delegations::new(config.capacity_bytes),
            checkpointer: Checkpointer::default(),
            channels: Channels::new(config.chain_id),
            unreachable: UnreachableReports::default(),
            automatic_revokes: AutomaticRevokes::default(),
            hand_backs: HandBacks::default(),
            deadlines: RevokeDeadlines::default(),
            relayed_transactions: Vec::new(),
            recoveries: Recoveries::default(),
            recordings: Recordings::default(),
            standby: Standby::default(),
            programs: Programs::new(match config.is_simulated {
                true => ProgramHost::create_simulated(config.seed),
                false => ProgramHost::create_real(),
            }),
            transition: Transition::default(),
            counters: Counters::default(),
            utilization: UtilizationMeter::default(),
            is_drain_expedited: false,
            nonce_generator: match config.is_simulated {
                true => StdRng::seed_from_u64(config.seed),
                false => StdRng::from_os_rng(),
            },
            config,
        }
    }

    /// Does what is due, renewals first. The work of one call is bounded to a fraction of a
    /// millisecond, or to one delegation if that takes longer.
    pub fn run_tasks(&mut self, now: Time) {
        self.utilization.update_percent(&self.counters, now);
        let renewals = &self.datagram_renewals;
        self.voters
            .set_datagram_round_trips(renewals.get_round_trip(), renewals.estimate_round_trip(now));
        self.voters.run_timers(now);
        self.echoes.run_timers(now);
        self.maintain_lease(now);
        self.update_standby(now, Standby::run_tasks);
        self.process_feed(now);
        self.add_loaded_delegations(now);
        if now >= self.unreachable.get_deadline() && !self.feed.has_pending_blocks() {
            self.check_writers(now);
            self.checkpointer.update_uploads(&mut self.voters, &mut self.delegations, now);
        }
        if now >= self.channels.presence.get_deadline() && !self.feed.has_pending_blocks() {
            self.check_presence(now);
        }
        // No tick runs during a suspension, so late ticks are no reason to wait.
        if self.lease.is_reported_suspended()
            || self.programs.admit_checkpoint_slice(self.has_waiting_ticks(), now)
        {
            let start = self.utilization.read_clock();
            self.run_checkpointer(now);
            self.utilization.checkpoint_time += self.utilization.read_clock() - start;
        }
        self.resume_backlog(now);
        self.run_programs(now);
        self.channels.connections.schedule_output(now);
    }

    /// Reports time that the driver did not spend waiting, and the part of it that it spent in
    /// `run_tasks` and `handle_client_payload`. The rest counts as socket calls.
    pub fn record_busy_time(&mut self, duration: Duration, engine_duration: Duration) {
        self.utilization.busy_time += duration;
        self.utilization.engine_time += engine_duration;
    }

    /// Lets the utilization tell the time for checkpoints from the rest of `run_tasks`.
    pub fn set_utilization_clock(&mut self, read_clock: fn() -> Time) {
        self.utilization.clock = Some(read_clock);
    }

    /// Returns when `run_tasks` has work, which may be in the past.
    pub fn get_deadline(&self) -> Time {
        if (self.feed.has_pending_blocks() && !self.standby.replicas.is_awaiting_marker())
            || self.voters.transfers.loader.has_completed_loads()
            || self.channels.connections.has_runnable_backlog()
        {
            return Time::ZERO;
        }
        let checkpoints_at = self
            .lease
            .get_id()
            .map_or(Time::MAX, |_| self.checkpointer.get_deadline(&self.delegations));
        let is_idle = self.delegations.len() == 0 || self.feed.has_pending_blocks();
        self.voters
            .get_deadline()
            .min(if is_idle { Time::MAX } else { self.unreachable.get_deadline() })
            .min(if is_idle { Time::MAX } else { self.channels.presence.get_deadline() })
            .min(self.lease.get_deadline(&self.voters, self.checkpointer.has_plan()))
            .min(checkpoints_at)
            .min(self.echoes.get_deadline())
            .min(self.datagram_renewals.get_deadline())
            .min(self.voters.transfers.loader.resume_at.unwrap_or(Time::MAX))
            .min(self.programs.get_deadline(self.lease.is_reported_suspended()))
            .min(self.standby.get_deadline())
            .min(self.channels.connections.get_output_deadline())
    }

    fn check_presence(&mut self, now: Time) {
        let context = PresenceContext {
            now,
            height: self.feed.get_height(),
            is_suspended: self.lease.is_suspended(now),
            is_reported: &|number| self.unreachable.has_report(number),
        };
        self.channels.check_presence(&mut self.delegations, &context);
    }

    fn run_programs(&mut self, now: Time) {
        let Self { delegations, channels, transition, counters, programs, .. } = self;
        programs.follow_presence(channels, now);
        programs.modules.continue_read(&mut self.voters, self.feed.get_height(), now);
        if !self.lease.is_suspended(now) {
            programs.run_ticks(&mut TickContext {
                now,
                delegations,
                channels,
                transition,
                counters,
            });
        }
    }

    /// The driver runs the job on another thread, and passes its result to `finish_compilation`.
    pub fn poll_compilation_job(&mut self) -> Option<CompilationJob> {
        self.programs.modules.poll_job()
    }

    pub fn finish_compilation(&mut self, compilation: Compilation) {
        self.programs.modules.finish_job(compilation);
    }

    /// Adds a client connection that has completed its handshake.
    pub fn open_connection(&mut self, now: Time) -> ConnectionId {
        self.channels.connections.insert(now)
    }

    pub fn set_connection_host(&mut self, id: ConnectionId, host_id: u128) {
        self.channels.connections[id].host_id = host_id;
    }

    /// Closes the connection's channels, and ends its output with `Disconnect`.
    pub fn disconnect_client(&mut self, id: ConnectionId, error: Error) {
        self.channels.disconnect_client(&mut self.delegations, id, error);
    }

    /// Forgets a connection. Its slots keep their epochs, so that their holders can return.
    pub fn close_connection(&mut self, id: ConnectionId) {
        self.standby.replicas.handle_closed(id);
        self.channels.close_connection(&mut self.delegations, id);
    }

    /// Reports `byte_count` bytes that were read from the connection, whole frames or not.
    #[inline]
    pub fn record_input(&mut self, id: ConnectionId, byte_count: usize, now: Time) {
        self.channels.connections[id].record_input(byte_count, now);
    }

    /// Reports that input has arrived on a socket that the driver may not read yet.
    pub fn record_unread_input(&mut self, id: ConnectionId, now: Time) {
        self.channels.connections[id].unread_input_time = now;
    }

    /// Precedes `take_output`, whose heartbeat says for how long the socket has had nothing to read.
    #[inline]
    pub fn check_unread_input(
        &mut self,
        id: ConnectionId,
        now: Time,
        has_input: impl Fn() -> bool,
    ) {
        let connection = &mut self.channels.connections[id];
        if connection.find_idle_time(now).is_some() && has_input() {
            connection.record_input_time(now);
        }
    }

    /// Handles the requests of one frame. `now` must have been read after the frame was received:
    /// the self-fence depends on it. `queue_delay` is how long the frame waited to be read.
    pub fn handle_client_payload(
        &mut self,
        id: ConnectionId,
        payload: &[u8],
        queue_delay: Duration,
        now: Time,
    ) {
        if self.channels.connections[id].is_stream {
            return self.replicate_payload(id, payload, now);
        }
        let remainder = if self.is_accepting_input(id) {
            self.run_turn(id, payload, Some(queue_delay), now)
        } else {
            payload
        };
        self.channels.connections.append_backlog(id, remainder);
    }

    fn resume_backlog(&mut self, now: Time) {
        let Some((id, backlog)) = self.channels.connections.poll_backlog() else { return };
        let remainder = self.run_turn(id, &backlog, None, now);
        self.channels.connections.restore_backlog(id, backlog.slice_ref(remainder));
    }

    /// Returns the requests that must wait for a later turn. A backlog has no `queue_delay`.
    fn run_turn<'a>(
        &mut self,
        connection: ConnectionId,
        requests: &'a [u8],
        queue_delay: Option<Duration>,
        now: Time,
    ) -> &'a [u8] {
        let turn = Turn {
            connection,
            now,
            lease: self.lease.get_id(),
            height: self.feed.get_height(),
            refusal: requests::turn::find_refusal(
                self.lease.is_suspended(now),
                queue_delay.unwrap_or_default(),
            ),
            is_backlog: queue_delay.is_none(),
            loader: &self.voters.transfers.loader,
            channels: &mut self.channels,
            delegations: &mut self.delegations,
            transition: &mut self.transition,
            programs: &mut self.programs,
            counters: &mut self.counters,
        };
        let remainder = turn.handle_requests(requests);
        self.programs.follow_presence(&mut self.channels, now);
        self.accept_streams(now);
        remainder
    }

    /// To be called before reading from each of `ids`.
    pub fn prefetch_connections(&self, ids: impl Iterator<Item = ConnectionId> + Clone) {
        let connections = ids.map(|id| &self.channels.connections[id]);
        requests::lookahead::prefetch_connections(connections, &self.delegations);
    }

    /// Returns a connection on which a client waits for a response.
    pub fn poll_response_connection(&mut self) -> Option<ConnectionId> {
        self.channels.connections.poll_responses()
    }

    /// Returns a connection that has only notices and heartbeats. A block creates thousands at
    /// once, so a driver takes a few at a time; the others often leave with a later response.
    pub fn poll_notice_connection(&mut self) -> Option<ConnectionId> {
        self.channels.connections.poll_notices()
    }

    /// Returns a connection with a program's ticks. A driver that takes these a few at a time keeps
    /// the ticks on schedule even on a full core, where one write then carries several.
    pub fn poll_tick_connection(&mut self) -> Option<ConnectionId> {
        self.channels.connections.poll_ticks()
    }

    pub fn has_waiting_ticks(&self) -> bool {
        self.channels.connections.has_waiting_ticks()
    }

    /// If false, `poll_notice_connection` and `poll_tick_connection` return `None`.
    pub fn has_notices(&self) -> bool {
        self.channels.connections.has_notices()
    }

    /// Whether any message to a client waits for a standby.
    pub fn has_held_output(&self) -> bool {
        self.channels.connections.iter().any(|connection| connection.held_bytes > 0)
    }

    /// Whether the connection carries a primary's stream, and has not been refused.
    pub fn is_stream(&self, id: ConnectionId) -> bool {
        self.channels.connections[id].is_stream && !self.is_disconnecting(id)
    }

    /// Appends the connection's pending messages, which form one payload, to `output`.
    /// A driver whose socket is full postpones this call, which applies backpressure.
    pub fn take_output(&mut self, id: ConnectionId, now: Time, output: &mut Vec<u8>) {
        let create_heartbeat = |connection: &Connection| ExecutorResponse::Heartbeat {
            lease: self.lease.get_id(),
            height: self.feed.get_height(),
            is_suspended: self.lease.is_suspended(now),
            received_bytes: connection.received_bytes,
            idle_ms: connection.find_idle_time(now).map_or(0, |time| time.as_millis() as u32),
        };
        self.channels.connections.take_output(id, now, create_heartbeat, output);
    }

    /// If false, earlier requests are waiting, and the driver must not read more.
    pub fn is_accepting_input(&self, id: ConnectionId) -> bool {
        self.channels.connections[id].backlog.is_empty()
    }

    /// If true, the output ends with `Disconnect`, and the driver closes the connection after it.
    pub fn is_disconnecting(&self, id: ConnectionId) -> bool {
        self.channels.connections[id].is_disconnecting
    }

    /// Returns the memory that the engine holds for a connection.
    pub fn get_buffered_bytes(&self, id: ConnectionId) -> usize {
        self.channels.connections[id].get_buffered_bytes()
    }

    /// Returns the connection's class, and the number of its channels.
    pub fn classify_connection(&self, id: ConnectionId) -> (ClientClass, usize) {
        let connection = &self.channels.connections[id];
        let is_primary =
            connection.is_stream && self.iterate_replica_connections().any(|other| other == id);
        match is_primary {
            // It carries the writes of a whole group, so it is the last to be evicted.
            true => (ClientClass::Owner, usize::MAX),
            false => (connection.class, connection.count_channels()),
        }
    }

    /// Whether other output should yield, because commits are late or a slow link has one with a deadline.
    pub fn has_urgent_upload(&self, now: Time) -> bool {
        now < self.checkpointer.urgent_until
    }

    /// While the driver slows client connections down for that, opens with large snapshots are paced.
    pub fn set_output_throttled(&mut self, is_throttled: bool) {
        let pacing_time = &mut self.channels.connections.next_snapshot_at;
        *pacing_time = is_throttled.then(|| pacing_time.unwrap_or_default());
    }

    /// Returns work for another thread, whose result the driver passes to `finish_training`.
    pub fn poll_training_job(&mut self) -> Option<TrainingJob> {
        self.checkpointer.modeler.poll_training_job()
    }

    pub fn finish_training(&mut self, encoding: Option<Bytes>) {
        self.checkpointer.modeler.finish_training(encoding);
    }

    /// Switches or moves every delegation to another executor, and asks for no new ones.
    pub fn start_drain(&mut self) {
        self.lease.start_drain();
        self.feed.start_drain();
        self.request_moves();
    }

    /// Moves the remaining delegations of a drain at once, without waiting for switches or for the
    /// links of other executors. That pauses them for longer, and rolls nothing back.
    pub fn expedite_drain(&mut self) {
        self.is_drain_expedited = true;
        self.request_moves();
    }

    /// Whether the process can exit without reverting anything, or abandoning a recovery.
    pub fn is_drained(&self) -> bool {
        self.lease.is_drained()
            && (self.lease.get_id().is_none() || self.recoveries.is_settled())
            && !self.standby.replicas.is_needed()
            && self.delegations.len() + self.voters.transfers.loader.count_loads() == 0
            && !self.feed.has_pending_blocks()
    }

    /// The process must exit with this error. It has no lease then.
    pub fn get_version_error(&self) -> Option<&leasehold_protocol::Error> {
        self.lease.registration.version_error.as_ref()
    }

    pub fn get_lease_id(&self) -> Option<LeaseId> {
        self.lease.get_id()
    }

    pub fn count_delegations(&self) -> usize {
        self.delegations.len()
    }

    /// Takes time in proportion to the number of delegations.
    pub fn get_status(&self, now: Time) -> EngineStatus {
        EngineStatus {
            lease: self.lease.get_id(),
            height: self.feed.get_height(),
            lease_margin: self.lease.get_margin(now),
            probing_voter_count: self.echoes.count_probing_voters(now),
            is_draining: self.lease.is_draining(),
            utilization_percent: self.utilization.get_percent(),
            delegation_count: self.delegations.len(),
            program_count: self.programs.modules.count_modules(),
            program_faults: self.programs.faults.list_counts(),
            value_bytes: self.delegations.capacity.get_used_bytes(),
            model_bytes: self.checkpointer.modeler.get_model_bytes(),
            protected_count: self.standby.groups.count_members(true),
            unprotected_count: self.standby.groups.count_members(false),
            replica_count: self.standby.replicas.count_members(),
            replica_bytes: self.standby.replicas.count_value_bytes(),
            retained_count: self.recoveries.count_retained(),
            recordings: self.recordings.get_status(),
            connection_count: self.channels.connections.len(),
            buffered_bytes: 0,
            commit_lag: now - self.delegations.schedule.find_oldest_change(),
            counters: Counters {
                slow_consumers: self.channels.count_slow_consumers(),
                ..self.counters
            },
        }
    }
}

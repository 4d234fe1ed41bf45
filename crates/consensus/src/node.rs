//! One node's consensus state, its inputs, and the filter in front of raft-rs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::{NodeIndex, Time, limits::VOTER_COUNT};
use raft::eraftpb::{self, MessageType};
use raft::{Raft, StateRole};

use crate::delivery::Delivery;
use crate::election::{LEASE_TICKS, MAX_ELECTION_TICKS, MIN_ELECTION_TICKS};
use crate::leader::{MAX_INFLIGHT_APPENDS, Peer};
use crate::log::{BATCH_BYTES, Log, build_snapshot};
use crate::message::{from_raft_id, to_raft_id};
use crate::reads::{ReadClient, ReadServer};
use crate::recovery::{Answer, Recovery};
use crate::writes::Writes;
use crate::{
    Action, Body, Config, Entry, LogIndex, LogPosition, Message, RaftKind, RaftMessage, Role,
    SnapshotMetadata, Status, StoredState, Term,
};

const TICK: Duration = Duration::from_millis(50);
const HEARTBEAT_TICKS: usize = 2;
pub(crate) const QUORUM: usize = VOTER_COUNT / 2 + 1;

pub(crate) fn is_voter(node: NodeIndex) -> bool {
    usize::from(node) < VOTER_COUNT
}

pub(crate) fn list_voters() -> impl Iterator<Item = NodeIndex> {
    0..VOTER_COUNT as NodeIndex
}

/// After any input, the driver calls `poll_action` until it returns `None`, and `handle_timeout`
/// at `get_deadline`.
pub struct Consensus {
    pub(crate) config: Config,
    pub(crate) raft: Raft<Log>,
    /// The time of the latest input that had one.
    pub(crate) now: Time,
    next_tick: Time,
    /// When the held append responses are released at the latest. `Time::MAX` without any.
    pub(crate) commit_deadline: Time,
    pub(crate) peers: BTreeMap<NodeIndex, Peer>,
    pub(crate) recovery: Recovery,
    pub(crate) writes: Writes,
    pub(crate) delivery: Delivery,
    pub(crate) read_client: ReadClient,
    pub(crate) read_server: ReadServer,
    /// The term in which this node began to transfer its leadership. It proposes no more in it.
    pub(crate) transfer_term: Option<Term>,
    /// The last request for a vote or a pre-vote that raft-rs sent.
    pub(crate) vote_request: eraftpb::Message,
    /// The first indexes of the unanswered `Action::Load`s.
    pending_loads: BTreeSet<LogIndex>,
    is_fetching_snapshot: bool,
    pub(crate) actions: VecDeque<Action>,
}

impl Consensus {
    pub fn new(config: Config, stored: &StoredState, now: Time) -> Self {
        let raft_config = raft::Config {
            id: to_raft_id(config.node),
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: LEASE_TICKS,
            min_election_tick: MIN_ELECTION_TICKS,
            max_election_tick: MAX_ELECTION_TICKS,
            max_size_per_msg: BATCH_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            check_quorum: true,
            pre_vote: true,
            ..Default::default()
        };
        let log = Log::new(config.node, stored);
        let (first, last) = (stored.restart_point.position, log.get_last_position());
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&raft_config, log, &logger).expect("the constants are valid");
        // A crash can store a snapshot or entries without the hard state that followed them.
        raft.load_state(&eraftpb::HardState {
            term: stored.hard_state.term.max(last.term),
            vote: stored.hard_state.vote.map_or(raft::INVALID_ID, to_raft_id),
            commit: stored.hard_state.commit_index.clamp(first.index, last.index),
            ..Default::default()
        });
        let mut consensus = Self {
            config,
            raft,
            now,
            next_tick: now,
            commit_deadline: Time::MAX,
            peers: BTreeMap::new(),
            recovery: Recovery::new(stored),
            writes: Writes::new(stored.hard_state),
            delivery: Delivery::new(first.index),
            read_client: ReadClient::default(),
            read_server: ReadServer::default(),
            transfer_term: None,
            vote_request: eraftpb::Message::default(),
            pending_loads: BTreeSet::new(),
            is_fetching_snapshot: false,
            actions: VecDeque::new(),
        };
        consensus.advance();
        consensus
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn get_deadline(&self) -> Time {
        self.next_tick.min(self.get_read_deadline()).min(self.commit_deadline)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.now = now;
        if now >= self.next_tick {
            // A pause counts as one tick, so that a resumed follower first reads its heartbeats.
            self.next_tick = now + TICK;
            self.tick_raft();
            self.tick_recovery();
            self.tick_leader();
        }
        self.advance();
    }

    pub fn handle_message(&mut self, now: Time, from: NodeIndex, message: Message) {
        if from == self.config.node {
            return;
        }
        self.now = now;
        let process_id = message.sender_process;
        self.observe_peer(from, process_id);
        let is_for_this_process = message.receiver_process == Some(self.config.process_id);
        match message.body {
            Body::Poll { round, needs_minimum } => self.handle_poll(from, round, needs_minimum),
            Body::PollAnswer { round, term, last_position, leads } if is_for_this_process => {
                let answer = Answer { process_id, term, last_position, is_corrupt: false };
                self.handle_poll_answer(from, round, answer, leads);
            }
            Body::CorruptPollAnswer { round, term, last_position } if is_for_this_process => {
                let answer = Answer { process_id, term, last_position, is_corrupt: true };
                self.handle_poll_answer(from, round, answer, false);
            }
            Body::Minimum(position) if is_for_this_process => self.handle_minimum(position),
            _ if !self.recovery.has_minimum() => {}
            Body::Raft(message) => self.handle_raft_message(from, message, is_for_this_process),
            Body::ReadRequest { id } => self.handle_read_request(from, process_id, id),
            Body::ReadResponse { id, committed } if is_for_this_process => {
                self.handle_read_response(id, committed);
            }
            Body::ConfirmRequest { term, round } if term == self.raft.term => {
                self.send(from, Body::ConfirmResponse { term, round });
            }
            Body::ConfirmResponse { term, round } => self.handle_confirmation(from, term, round),
            Body::Executed { index } => self.handle_executed(from, index),
            Body::Forwarded(data) => self.deliver_forwarded(from, data),
            _ => {}
        }
        self.advance();
    }

    fn handle_raft_message(
        &mut self,
        from: NodeIndex,
        mut message: RaftMessage,
        is_for_this_process: bool,
    ) {
        let position = message.get_position();
        let is_accepted = match message.kind {
            RaftKind::Append => {
                let mut indexed_entries = message.entries.iter().zip(1..);
                !self.writes.is_backlogged()
                    && indexed_entries.all(|(entry, offset)| {
                        Some(entry.position.index) == position.index.checked_add(offset)
                    })
            }
            RaftKind::Heartbeat => {
                // The commit index assumes the log that the addressed process acknowledged.
                if !is_for_this_process {
                    message.commit_index = 0;
                }
                true
            }
            RaftKind::HeartbeatResponse => !self.absorb_heartbeat_response(from, message.term),
            RaftKind::AppendResponse => {
                let Some(response) = self.hold_append_response(from, message) else { return };
                message = response;
                true
            }
            RaftKind::PreVote | RaftKind::Vote => self.recovery.permits_vote(position),
            RaftKind::PreVoteResponse | RaftKind::VoteResponse => is_for_this_process,
            RaftKind::TimeoutNow => self.can_campaign(),
            RaftKind::SnapshotOffer => {
                let is_needed = self.needs_snapshot(position);
                if is_needed && !std::mem::replace(&mut self.is_fetching_snapshot, true) {
                    self.actions.push_back(Action::FetchSnapshot { from });
                }
                !is_needed
            }
        };
        if is_accepted {
            self.step_raft(message.into_raft(from, self.config.node));
        }
    }

    pub(crate) fn step_raft(&mut self, message: eraftpb::Message) {
        self.raft.step(message).expect("raft-rs refuses only proposals, which are checked first");
    }

    /// Appends `data` if this node still leads in `term`. See `Event::Leading`.
    pub fn propose(&mut self, now: Time, term: Term, data: Bytes) {
        self.now = now;
        if self.accepts_proposals() && self.raft.term == term {
            self.append_entry(data);
            self.advance();
        }
    }

    /// Sends `data` to the application of `to`. It may be lost, duplicated or reordered.
    pub fn forward(&mut self, to: NodeIndex, data: Bytes) {
        self.send(to, Body::Forwarded(data));
    }

    pub(crate) fn append_entry(&mut self, data: Bytes) {
        self.step_raft(eraftpb::Message {
            msg_type: MessageType::MsgPropose,
            entries: vec![eraftpb::Entry { data, ..Default::default() }].into(),
            ..Default::default()
        });
    }

    /// Answers the `Action::Load` that began at `first`.
    pub fn handle_loaded(&mut self, now: Time, first: LogIndex, entries: Vec<Entry>) {
        self.now = now;
        self.pending_loads.remove(&first);
        entries.into_iter().for_each(|entry| self.raft.mut_store().insert_cached(entry));
        self.resume_appends();
        self.advance();
    }

    fn needs_snapshot(&self, position: LogPosition) -> bool {
        position.index > self.raft.raft_log.committed
            && self.get_log().get_term(position.index) != Some(position.term)
    }

    /// Answers `Action::FetchSnapshot`, with `None` if it failed. Returns whether the snapshot is
    /// used. It holds committed state, so it is valid whoever leads by now.
    pub fn handle_snapshot_fetched(&mut self, snapshot: Option<SnapshotMetadata>) -> bool {
        self.is_fetching_snapshot = false;
        let Some(snapshot) = snapshot.filter(|snapshot| self.needs_snapshot(snapshot.position))
        else {
            return false;
        };
        let position = snapshot.position;
        if self.raft.state != StateRole::Follower || self.raft.term < position.term {
            self.raft.become_follower(self.raft.term.max(position.term), raft::INVALID_ID);
        }
        assert!(self.raft.restore(build_snapshot(position, self.config.node)));
        self.raft.raft_log.stable_snap(position.index);
        self.raft.mut_store().reset(snapshot);
        self.writes.stage_restart_point(position, true);
        self.deliver_restore(position);
        self.advance();
        true
    }

    /// Makes a synced snapshot of a committed state the restart point. Returns false, and has no
    /// effect, if it is not newer than the current one.
    pub fn set_restart_point(&mut self, snapshot: SnapshotMetadata) -> bool {
        let LogPosition { term, index } = snapshot.position;
        if index <= self.get_log().restart_point.position.index {
            return false;
        }
        assert!(
            index <= self.delivery.commit_index && self.get_log().get_term(index) == Some(term),
            "the snapshot's position (term {term}, index {index}) is not a committed entry"
        );
        self.raft.mut_store().restart_point = snapshot;
        self.writes.stage_restart_point(snapshot.position, false);
        self.advance();
        true
    }

    /// Turns the effects of one input into actions.
    pub(crate) fn advance(&mut self) {
        self.release_append_responses();
        // Only the scan for membership changes reads this. `Delivery` tracks the application.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        self.flush_writes();
        self.flush_raft_messages();
        self.recovery.observe_log(self.raft.store().get_last_position());
        self.answer_barriers();
        self.advance_reads();
        self.deliver_events();
        while let Some((first, last)) = self.raft.mut_store().pop_cache_miss() {
            if self.pending_loads.insert(first) {
                self.actions.push_back(Action::Load { first, last });
            }
        }
        let first_unsynced_index = self.writes.get_first_unsynced_index();
        self.raft.mut_store().evict(self.config.cache_bytes, first_unsynced_index);
    }

    fn flush_raft_messages(&mut self) {
        for message in std::mem::take(&mut self.raft.msgs) {
            let to = from_raft_id(message.to).expect("raft-rs addresses only known peers");
            self.observe_vote_request(&message);
            let message = RaftMessage::from_raft(message);
            self.observe_sent(to, &message);
            // These state something about this node's term, vote or log, which must be on disk.
            let needs_sync = matches!(
                message.kind,
                RaftKind::AppendResponse
                    | RaftKind::PreVote
                    | RaftKind::PreVoteResponse
                    | RaftKind::Vote
                    | RaftKind::VoteResponse
            );
            let action = self.build_send(to, Body::Raft(message));
            if needs_sync {
                self.emit_after_sync(action);
            } else {
                self.actions.push_back(action);
            }
        }
    }

    fn build_send(&self, to: NodeIndex, body: Body) -> Action {
        let receiver_process = self.peers.get(&to).map(|peer| peer.process_id);
        let message = Message { sender_process: self.config.process_id, receiver_process, body };
        Action::Send { to, message }
    }

    pub(crate) fn send(&mut self, to: NodeIndex, body: Body) {
        self.actions.push_back(self.build_send(to, body));
    }

    pub(crate) fn send_to_voters(&mut self, body: &Body) {
        self.list_other_voters().for_each(|voter| self.send(voter, body.clone()));
    }

    pub(crate) fn list_other_voters(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        let node = self.config.node;
        list_voters().filter(move |voter| *voter != node)
    }

    pub(crate) fn get_log(&self) -> &Log {
        self.raft.store()
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub(crate) fn get_leader(&self) -> Option<NodeIndex> {
        from_raft_id(self.raft.leader_id)
    }

    pub(crate) fn get_commit_position(&self) -> LogPosition {
        let (index, term) = self.raft.raft_log.commit_info();
        LogPosition { term, index }
    }

    pub fn get_status(&self) -> Status {
        let role = if !self.delivery.has_announced_recovery {
            Role::Recovering
        } else if self.is_leader() {
            Role::Leader
        } else if is_voter(self.config.node) {
            Role::Follower
        } else {
            Role::Replica
        };
        Status {
            role,
            term: self.raft.term,
            leader: self.get_leader(),
            commit_index: self.raft.raft_log.committed,
            last_index: self.get_log().get_last_index(),
            restart_point: self.get_log().restart_point,
            log_bytes: self.get_log().count_all_bytes(),
            silent_voters: self.list_silent_voters(),
            corrupt_voters: self.list_corrupt_voters(),
            peers: self.list_peers(),
        }
    }
}

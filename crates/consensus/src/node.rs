//! One node's consensus state, its inputs, and the filter in front of raft-rs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{NodeIndex, StateHash, Time};
use raft::eraftpb;
use raft::{Raft, StateRole};

use crate::agreement::Agreement;
use crate::archive_handover::ArchiveHandover;
use crate::delivery::Delivery;
use crate::election::{
    Election, LEASE_TICKS, MAX_ELECTION_TICKS, MIN_ELECTION_TICKS, handle_campaigning,
    withdraw_for_better_candidate,
};
use crate::local::{LocalNode, is_voter};
use crate::log::{BATCH_BYTES, Log, Retention, build_snapshot};
use crate::message::{from_raft_id, to_raft_id};
use crate::ordering::MessageOrder;
use crate::peers::{MAX_CURRENT_LAG_ENTRIES, MAX_INFLIGHT_APPENDS, Peers, resume_appends};
use crate::reads::Reads;
use crate::recovery::{Answer, Recovery};
use crate::stall::{StallDetector, report_sync, send_progress};
use crate::writes::Writes;
use crate::{
    Action, Body, Config, Entry, Event, Execution, ForwardMode, LogIndex, LogPosition, Message,
    RaftKind, RaftMessage, ReadId, Role, SnapshotKind, SnapshotMetadata, Status, StoredState, Term,
    WriteId,
};

const TICK: Duration = Duration::from_millis(50);
const HEARTBEAT_TICKS: usize = 2;
const MAX_CAMPAIGN_LAG_ENTRIES: u64 = 8;

/// After any input, the driver calls `poll_action` until it returns `None`, and `handle_timeout`
/// at `get_deadline`.
pub struct Consensus {
    local: LocalNode,
    next_tick: Time,
    peers: Peers,
    order: MessageOrder,
    /// That of the last `RaftMessage` sent.
    last_sequence: u64,
    election: Election,
    stall: StallDetector,
    recovery: Recovery,
    writes: Writes,
    archived_index: LogIndex,
    archive_handover: ArchiveHandover,
    delivery: Delivery,
    reads: Reads,
    agreement: Agreement,
    /// The first indexes of the unanswered `Action::Load`s.
    pending_loads: BTreeSet<LogIndex>,
    is_fetching_snapshot: bool,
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
        let log = Log::new(config.node, stored, config.max_unarchived_log_bytes > 0);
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
        let agreement = Agreement::new(&config.recorded_digests);
        let mut consensus = Self {
            local: LocalNode {
                config,
                raft,
                now,
                peer_processes: BTreeMap::new(),
                transfer_term: None,
                actions: VecDeque::new(),
            },
            next_tick: now,
            peers: Peers::new(),
            order: MessageOrder::default(),
            last_sequence: 0,
            election: Election::default(),
            stall: StallDetector::default(),
            recovery: Recovery::new(stored),
            archived_index: 0,
            archive_handover: ArchiveHandover::default(),
            writes: Writes::new(stored),
            delivery: Delivery::new(first.index),
            reads: Reads::default(),
            agreement,
            pending_loads: BTreeSet::new(),
            is_fetching_snapshot: false,
        };
        consensus.emit_actions();
        consensus
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.local.actions.pop_front()
    }

    pub fn get_deadline(&self) -> Time {
        self.next_tick
            .min(self.reads.get_read_deadline(&self.local))
            .min(self.peers.commit_deadline)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.local.now = now;
        if now >= self.next_tick {
            // A pause counts as one tick, so that a resumed follower first reads its heartbeats.
            self.next_tick = now + TICK;
            self.order.remove_expired(now);
            // A divergent leader sends heartbeats until its successor takes over.
            let runs_timers =
                self.can_campaign() || (self.agreement.is_diverged() && self.local.is_leader());
            self.election.tick_raft(&mut self.local, runs_timers, self.writes.is_syncing_vote(now));
            report_sync(&mut self.local, &self.writes);
            if self.stall.tick_stall(&mut self.local, &mut self.peers, &self.writes) {
                self.election.step_down(&mut self.local);
            }
            self.recovery.tick_recovery(&mut self.local);
            self.peers.tick_leader(&mut self.local, self.writes.is_backlogged());
            self.peers.repeat_appends(&mut self.local);
            self.agreement.tick_agreement(&mut self.local, &mut self.peers);
            if !self.is_fetching_snapshot
                && let Some(from) = self.agreement.poll_repair_source(&self.local)
            {
                self.fetch_snapshot(from, SnapshotKind::AgreedState);
            }
        }
        self.emit_actions();
    }

    pub fn handle_message(&mut self, now: Time, from: NodeIndex, message: Message) {
        if from == self.local.config.node {
            return;
        }
        self.local.now = now;
        let process_id = message.sender_process;
        if let Body::Raft(message) = &message.body
            && !self.order.accept_message(now, (from, process_id), message)
        {
            return;
        }
        self.peers.observe_peer(&mut self.local, from, process_id);
        let is_for_this_process = message.receiver_process == Some(self.local.config.process_id);
        match message.body {
            Body::Poll { round, needs_minimum } => self.recovery.handle_poll(
                &mut self.local,
                &mut self.peers,
                from,
                round,
                needs_minimum,
                self.writes.is_stalled(now),
            ),
            Body::PollAnswer {
                round,
                term,
                last_position,
                leads,
                is_recovered,
                has_chain_started,
            } if is_for_this_process => {
                let answer = Answer {
                    process_id,
                    term,
                    last_position,
                    is_corrupt: false,
                    is_recovered,
                    has_chain_started,
                };
                self.recovery.handle_poll_answer(&mut self.local, from, round, answer, leads);
            }
            Body::CorruptPollAnswer { round, term, last_position, has_chain_started }
                if is_for_this_process =>
            {
                let answer = Answer {
                    process_id,
                    term,
                    last_position,
                    is_corrupt: true,
                    is_recovered: false,
                    has_chain_started,
                };
                self.recovery.handle_poll_answer(&mut self.local, from, round, answer, false);
            }
            Body::Minimum(position) if is_for_this_process => {
                self.recovery.handle_minimum(&mut self.local, position)
            }
            Body::Campaigning { term } => {
                self.recovery.handle_campaigning();
                handle_campaigning(&mut self.local, term);
            }
            _ if !self.recovery.has_minimum() => {}
            Body::Progress { term, is_receiving } if term == self.local.raft.term => {
                self.peers.handle_progress(&self.local, from, is_receiving);
                self.election.handle_progress(&mut self.local);
            }
            Body::Raft(message) => self.handle_raft_message(from, message, is_for_this_process),
            Body::ReadRequest { id } => {
                self.reads.handle_read_request(&mut self.local, from, process_id, id)
            }
            Body::ReadResponse { id, committed } if is_for_this_process => {
                self.reads.handle_read_response(&mut self.local, id, committed);
            }
            Body::ConfirmRequest { term, round } if term == self.local.raft.term => {
                self.local.send(from, Body::ConfirmResponse { term, round });
            }
            Body::ConfirmResponse { term, round } => {
                self.reads.handle_confirmation(&mut self.local, from, term, round)
            }
            Body::Executed { execution, recorded, agreed } => {
                let Self { local, peers, agreement, .. } = self;
                agreement.handle_report(local, peers, from, execution, recorded, agreed);
            }
            Body::Matched(matched) => self.agreement.handle_matched(&mut self.local, matched),
            Body::Agreed(agreed) => self.agreement.handle_agreed(&mut self.local, agreed),
            Body::Forwarded { data, .. } => {
                self.delivery.deliver_message(&mut self.local, Event::Forwarded { from, data })
            }
            Body::Preview(data) => {
                self.delivery.deliver_message(&mut self.local, Event::Preview(data))
            }
            _ => {}
        }
        self.emit_actions();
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
            RaftKind::HeartbeatResponse => {
                !self.peers.absorb_heartbeat_response(&mut self.local, from, message.term)
            }
            RaftKind::AppendResponse => {
                self.peers.observe_append_response(&mut self.local, from, &message);
                let Some(response) =
                    self.peers.hold_append_response(&mut self.local, from, message)
                else {
                    return;
                };
                message = response;
                true
            }
            RaftKind::PreVote => {
                withdraw_for_better_candidate(&mut self.local, from, &message);
                self.recovery.permits_vote(position)
            }
            RaftKind::Vote => self.recovery.permits_vote(position),
            RaftKind::PreVoteResponse | RaftKind::VoteResponse => is_for_this_process,
            RaftKind::TimeoutNow => self.can_campaign(),
            // The leader's log continues an earlier snapshot that this node has fetched. raft-rs
            // answers an append from before the commit index with that index.
            RaftKind::SnapshotOffer
                if message.commit_index <= self.local.raft.raft_log.committed =>
            {
                (message.kind, message.commit_index) = (RaftKind::Append, 0);
                (message.log_term, message.index) = (0, 0);
                true
            }
            RaftKind::SnapshotOffer => {
                let is_needed = self.needs_snapshot(position);
                if is_needed && !self.is_fetching_snapshot {
                    self.fetch_offered_snapshot(from);
                }
                !is_needed
            }
        };
        if is_accepted {
            self.local.step_raft(message.into_raft(from, self.local.config.node));
        }
    }

    /// Appends `data` if this node still leads in `term`. See `Event::Leading`.
    pub fn propose(&mut self, now: Time, term: Term, data: Bytes) {
        self.local.now = now;
        if self.local.accepts_proposals() && self.local.raft.term == term {
            self.local.append_entry(data);
            self.emit_actions();
        }
    }

    /// Sends `data` to the application of `to`. It may be lost, duplicated or reordered.
    pub fn forward(&mut self, to: NodeIndex, data: Bytes, mode: ForwardMode) {
        self.local.send(to, Body::Forwarded { data, mode });
    }

    /// Sends `data` to every other voter, as a `Body::Gossip`.
    pub fn send_gossip(&mut self, data: &Bytes) {
        let own_node = self.local.config.node;
        for voter in (0..VOTER_COUNT as NodeIndex).filter(|&voter| voter != own_node) {
            self.local.send(voter, Body::Gossip(data.clone()));
        }
    }

    /// Sends `data` to the application of each peer that has every entry, if this node leads. It may
    /// be lost, and usually arrives in order with the entries.
    pub fn send_preview(&mut self, data: &Bytes) {
        let last_index = self.local.get_log().get_last_index();
        for peer in self.peers.list_peers(&self.local) {
            // A peer that misses one preview executes the whole block after its seal, so a slow
            // sync must not exclude it.
            let received_index = peer.matched_index.max(self.peers.get_executed_index(peer.node));
            if peer.is_current && received_index == last_index {
                self.local.send(peer.node, Body::Preview(data.clone()));
            }
        }
    }

    /// Reports that a further part of a large message or of a snapshot of `from` has arrived. The
    /// driver does so several times a second while a transfer lasts.
    pub fn handle_receiving(&mut self, now: Time, from: NodeIndex) {
        self.local.now = now;
        if let Some(leader) = self.local.get_leader()
            && (leader == from || self.is_fetching_snapshot)
        {
            send_progress(&mut self.local, leader, true);
        }
    }

    /// Answers the `Action::Load` that began at `first`.
    pub fn handle_loaded(&mut self, now: Time, first: LogIndex, entries: Vec<Entry>) {
        self.local.now = now;
        self.pending_loads.remove(&first);
        entries.into_iter().for_each(|entry| self.local.raft.mut_store().insert_cached(entry));
        resume_appends(&mut self.local);
        self.emit_actions();
    }

    fn fetch_offered_snapshot(&mut self, leader: NodeIndex) {
        if self.local.config.avoids_leader_snapshot {
            // An invalid state ends the process, so the next one begins with a random voter.
            let from =
                self.agreement.choose_state_source(&self.local, self.local.config.process_id);
            self.fetch_snapshot(from, SnapshotKind::AgreedState);
        } else {
            self.fetch_snapshot(leader, SnapshotKind::RestartPoint);
        }
    }

    fn fetch_snapshot(&mut self, from: NodeIndex, kind: SnapshotKind) {
        self.is_fetching_snapshot = true;
        self.local.actions.push_back(Action::FetchSnapshot { from, kind });
    }

    fn needs_snapshot(&self, position: LogPosition) -> bool {
        position.index > self.local.raft.raft_log.committed
            && self.local.get_log().get_term(position.index) != Some(position.term)
    }

    /// Answers `Action::FetchSnapshot`, with `None` if it failed. Returns whether the snapshot is
    /// used. It holds committed state, so it is valid whoever leads by now.
    pub fn handle_snapshot_fetched(&mut self, snapshot: Option<SnapshotMetadata>) -> bool {
        self.is_fetching_snapshot = false;
        let restart_index = self.local.get_log().restart_point.position.index;
        let position = match snapshot {
            Some(snapshot) if self.needs_snapshot(snapshot.position) => self.replace_log(snapshot),
            // The log has the snapshot's entry, and the later ones are delivered again.
            Some(snapshot @ SnapshotMetadata { position, .. })
                if self.agreement.is_diverged() && position.index >= restart_index =>
            {
                self.local.raft.raft_log.maybe_commit(position.index, position.term);
                self.local.raft.mut_store().restart_point = snapshot;
                self.writes.stage_restart_point(position, false);
                position
            }
            _ => {
                self.agreement.record_failed_fetch(&self.local);
                return false;
            }
        };
        // The application has ignored any election that this node won while it was divergent.
        if self.agreement.is_diverged() && self.local.raft.state != StateRole::Follower {
            self.local.raft.become_follower(self.local.raft.term, raft::INVALID_ID);
        }
        self.agreement.record_restore(&self.local);
        self.delivery.deliver_restore(&mut self.local, position);
        self.emit_actions();
        true
    }

    fn replace_log(&mut self, snapshot: SnapshotMetadata) -> LogPosition {
        let position = snapshot.position;
        if self.local.raft.state != StateRole::Follower || self.local.raft.term < position.term {
            self.local
                .raft
                .become_follower(self.local.raft.term.max(position.term), raft::INVALID_ID);
        }
        assert!(self.local.raft.restore(build_snapshot(position, self.local.config.node)));
        self.local.raft.raft_log.stable_snap(position.index);
        self.local.raft.mut_store().reset(snapshot);
        self.writes.stage_restart_point(position, true);
        position
    }

    /// Reports that the application's state is wrong. This node hands its leadership over, and
    /// campaigns last until an `Action::Restore`. It still stores entries and votes.
    pub fn handle_divergence(&mut self, now: Time) {
        let local = &mut self.local;
        local.now = now;
        self.agreement.record_divergence(local);
        if local.raft.state != StateRole::Follower && !self.peers.start_transfer(local, None) {
            local.raft.become_follower(local.raft.term, raft::INVALID_ID);
        }
        self.emit_actions();
    }

    /// Makes a synced snapshot of a committed state the restart point. Returns false, and has no
    /// effect, if it is not newer than the current one.
    pub fn set_restart_point(&mut self, snapshot: SnapshotMetadata) -> bool {
        let LogPosition { term, index } = snapshot.position;
        if index <= self.local.get_log().restart_point.position.index {
            return false;
        }
        assert!(
            index <= self.local.raft.raft_log.committed
                && self.local.get_log().get_term(index) == Some(term),
            "the snapshot's position (term {term}, index {index}) is not a committed entry"
        );
        self.local.raft.mut_store().restart_point = snapshot;
        self.writes.stage_restart_point(snapshot.position, false);
        self.emit_actions();
        true
    }

    /// Hands the leadership to `target`, or to the best voter. Returns false, and has no effect,
    /// if this node does not lead or the target is not current. If the target does not take over
    /// within an election timeout, this node steps down.
    pub fn transfer_leadership(&mut self, now: Time, target: Option<NodeIndex>) -> bool {
        self.local.now = now;
        let has_started = self.peers.start_transfer(&mut self.local, target);
        if has_started {
            self.emit_actions();
        }
        has_started
    }

    /// Starts a linearizable read, which `Action::ReadReady` completes. It is retried until then.
    pub fn request_read(&mut self, now: Time) -> ReadId {
        self.local.now = now;
        let id = self.reads.add_read();
        self.emit_actions();
        id
    }

    /// Reports that the writes up to `id` are synced.
    pub fn handle_persisted(&mut self, now: Time, id: WriteId) {
        self.local.now = now;
        self.writes.complete_writes(&mut self.local, id);
        self.emit_actions();
    }

    /// Answers `Action::RecordDigests`.
    pub fn handle_digests_recorded(&mut self, now: Time) {
        self.local.now = now;
        self.agreement.complete_record(&mut self.local, &self.peers);
        self.emit_actions();
    }

    /// Reports that the application has handled one more `Event::Appended`. `digest` covers the
    /// results of that entry and of all earlier ones. It is `None` after a divergence.
    pub fn handle_delivered(&mut self, digest: Option<StateHash>) {
        if let Some(position) = self.delivery.mark_handled() {
            let execution = Execution { position, digest };
            self.agreement.record_execution(&mut self.local, &self.peers, execution);
        }
        self.emit_actions();
    }

    /// A leader builds no block until its application has caught up, so another voter should win.
    fn can_campaign(&self) -> bool {
        is_voter(self.local.config.node)
            && self.recovery.is_complete()
            && self.election.permits_campaign(&self.local)
            && self.agreement.permits_campaign(&self.local)
            && self.delivery.count_application_lag(&self.local) <= MAX_CAMPAIGN_LAG_ENTRIES
    }

    /// Turns the effects of one input into actions.
    fn emit_actions(&mut self) {
        self.peers.release_append_responses(&mut self.local);
        // Only the scan for membership changes reads this. `Delivery` tracks the application.
        self.local.raft.raft_log.applied = self.local.raft.raft_log.committed;
        let Self { local, delivery, recovery, peers, .. } = self;
        let retention = Retention {
            retained_bytes: local
                .config
                .retained_log_bytes
                .saturating_add(peers.catch_up_log_bytes),
            archived_index: self.archived_index,
            max_unarchived_bytes: local.config.max_unarchived_log_bytes,
        };
        self.writes.flush_writes(local, delivery, recovery, retention);
        self.election.announce_new_term(local);
        self.flush_raft_messages();
        self.recovery.observe_log(self.local.raft.store().get_last_position());
        self.peers.answer_barriers(&mut self.local);
        self.agreement.request_record(&mut self.local);
        self.reads.advance_reads(&mut self.local);
        self.delivery.deliver_events(&mut self.local, self.recovery.completion_index);
        while let Some((first, last)) = self.local.raft.mut_store().pop_cache_miss() {
            if self.pending_loads.insert(first) {
                self.local.actions.push_back(Action::Load { first, last });
            }
        }
        let first_unsynced_index = self.writes.get_first_unsynced_index();
        self.local.raft.mut_store().evict(self.local.config.cache_bytes, first_unsynced_index);
    }

    fn flush_raft_messages(&mut self) {
        for message in std::mem::take(&mut self.local.raft.msgs) {
            let to = from_raft_id(message.to).expect("raft-rs addresses only known peers");
            self.election.observe_vote_request(&message);
            self.last_sequence += 1;
            let mut message = RaftMessage::from_raft(message, self.last_sequence);
            let Self { local, peers, archive_handover, archived_index, .. } = self;
            let is_deferred = message.kind == RaftKind::SnapshotOffer
                && archive_handover.defer_offer(local, peers, to, *archived_index);
            peers.observe_sent(local, to, &mut message);
            if is_deferred {
                continue;
            }
            // These state something about this node's term, vote or log, which must be on disk.
            let needs_sync = matches!(
                message.kind,
                RaftKind::AppendResponse
                    | RaftKind::PreVote
                    | RaftKind::PreVoteResponse
                    | RaftKind::Vote
                    | RaftKind::VoteResponse
            );
            let action = self.local.build_send(to, Body::Raft(message));
            if needs_sync {
                self.writes.emit_after_sync(&mut self.local, action);
            } else {
                self.local.actions.push_back(action);
            }
        }
    }

    fn is_disk_lagging(&self) -> bool {
        let log = &self.local.raft.raft_log;
        log.persisted + MAX_CURRENT_LAG_ENTRIES < log.committed
            || self.writes.is_stalled(self.local.now)
    }

    /// Says that every archive has stored the entries up to `index`, which starts as 0.
    pub fn set_archived_index(&mut self, index: LogIndex) {
        self.archived_index = index;
    }

    pub fn get_status(&self) -> Status {
        let role = if !self.delivery.has_announced_recovery {
            Role::Recovering
        } else if self.local.is_leader() {
            Role::Leader
        } else if is_voter(self.local.config.node) {
            Role::Follower
        } else {
            Role::Replica
        };
        let peers = self.peers.list_peers(&self.local);
        let lagging_voters = (peers.iter().filter(|peer| !peer.is_current).map(|peer| peer.node))
            .chain(self.is_disk_lagging().then_some(self.local.config.node))
            .filter(|&node| is_voter(node))
            .collect();
        Status {
            role,
            term: self.local.raft.term,
            leader: self.local.get_leader(),
            commit_index: self.local.raft.raft_log.committed,
            last_index: self.local.get_log().get_last_index(),
            restart_point: self.local.get_log().restart_point,
            log_bytes: self.local.get_log().count_all_bytes(),
            silent_voters: self.recovery.list_silent_voters(&self.local, &self.peers),
            corrupt_voters: self.recovery.list_corrupt_voters(&self.local),
            lagging_voters,
            peers,
        }
    }
}

//! A ledger process: the real consensus, sequencer and sessions, on a simulated disk.

use std::collections::{BTreeMap, VecDeque};

use leasehold_consensus::{
    Action, AgreedDigest, Config, Consensus, Event, LogIndex, LogPosition, LogWrite, MemoryDisk,
    Message, ReadId, SnapshotKind,
};
use leasehold_ledger_core::{Output, Prefetch, ReadBatchId, RenewalReceiver, Sequencer, Session};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{Agreement, Error, Height, NodeIndex, Time};
use rand::Rng;

use crate::cluster::ProcessIndex;
use crate::context::{Context, Input};
use crate::network::{ConnectionId, Payload, Side};
use crate::probes::get_udp_address;
use crate::replica_connections::ReplicaConnections;
use crate::restart_point::{SnapshotFile, StoreFiles, Transfer};

/// The drivers give up on a read index after this long.
const READ_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

/// What survives a crash.
#[derive(Default)]
pub struct Disk {
    pub log: MemoryDisk,
    snapshot: Option<SnapshotFile>,
    digests: Vec<AgreedDigest>,
    liveness_record: Vec<u8>,
}

impl Clone for Disk {
    fn clone(&self) -> Self {
        let snapshot = self.snapshot.as_ref().map(SnapshotFile::copy_with_store);
        Self {
            log: self.log.clone(),
            snapshot,
            digests: self.digests.clone(),
            liveness_record: self.liveness_record.clone(),
        }
    }
}

/// A snapshot that is not the restart point yet. One that this node has written has the state to merge.
pub struct PendingSnapshot(SnapshotFile, Option<Box<State>>);

pub enum NodeTask {
    /// This many of the unsynced writes are now synced.
    Sync(usize),
    RecordDigests(Vec<AgreedDigest>),
    RecordLiveness(Vec<u8>),
    Load(LogIndex, LogIndex),
    Deliver,
    WriteSnapshot(PendingSnapshot),
    Merge,
    Prefetch(Prefetch),
    FetchSnapshot(ProcessIndex, SnapshotKind),
}

enum Delivery {
    Event(Event),
    Restore(SnapshotFile),
}

struct WaitingRead {
    id: ReadId,
    connection: ConnectionId,
    batch: ReadBatchId,
    deadline: Time,
}

pub struct LedgerNode {
    process: ProcessIndex,
    incarnation: u64,
    pub consensus: Consensus,
    pub sequencer: Sequencer,
    pub disk: Disk,
    renewals: RenewalReceiver,
    sessions: BTreeMap<ConnectionId, Session>,
    unsynced_writes: VecDeque<LogWrite>,
    /// That of the sequencer's state.
    store: StoreFiles,
    written_snapshot: Option<PendingSnapshot>,
    /// For the unsynced writes with a restart point, and for the undispatched restores, in order.
    restart_points: VecDeque<PendingSnapshot>,
    restores: VecDeque<SnapshotFile>,
    /// That of the restart point, until it is merged.
    unmerged_state: Option<Box<State>>,
    /// The application runs behind consensus, as it does on its own thread.
    deliveries: VecDeque<Delivery>,
    waiting_reads: VecDeque<WaitingRead>,
    /// The sessions that may have a response.
    runnable_sessions: Vec<ConnectionId>,
    /// The injected divergences that this node has not reported. Any other one is a violation.
    injected_count: u32,
    replica_connections: ReplicaConnections,
}

impl LedgerNode {
    pub fn start(context: &mut Context, process: ProcessIndex, now: Time, disk: Disk) -> Self {
        let (node, incarnation) = (process as NodeIndex, context.rng.random());
        let config = Config {
            cache_bytes: [0, 20_000, 1 << 20][context.rng.random_range(0..3)],
            retained_log_bytes: [0, 0, 1 << 20][context.rng.random_range(0..3)],
            min_snapshot_interval_bytes: context.rng.random_range(10_000..150_000),
            recorded_digests: disk.digests.clone(),
            ..Config::new(node, incarnation)
        };
        let (position, (state, store)) = match &disk.snapshot {
            Some(snapshot) => {
                let state = snapshot.read_state();
                let is_merged = snapshot.get_store_height() == state.get_height();
                context.increment_counter(if is_merged {
                    "ledger.restart_after_merge"
                } else {
                    "ledger.restart_before_merge"
                });
                (snapshot.position, (state, snapshot.store.clone()))
            }
            None => (
                LogPosition::default(),
                StoreFiles::load_genesis(context.checker.get_state_at(Height(0))),
            ),
        };
        let unmerged_state = disk.snapshot.is_some().then(|| Box::new(state.to_records_only()));
        context.checker.record_start(process, position);
        let mut sequencer = Sequencer::new(&format!("ledger-{process}"), node, position, state);
        sequencer.restrict_versions(context.draw_release(process));
        sequencer.expect_digests(&disk.digests);
        sequencer.get_view().liveness.lock_monitor().restore_record(now, &disk.liveness_record);
        let node = Self {
            process,
            incarnation,
            consensus: Consensus::new(config, &disk.log.get_stored_state(), now),
            sequencer,
            disk,
            renewals: RenewalReceiver::default(),
            sessions: BTreeMap::new(),
            unsynced_writes: VecDeque::new(),
            store,
            written_snapshot: None,
            restart_points: VecDeque::new(),
            restores: VecDeque::new(),
            unmerged_state,
            deliveries: VecDeque::new(),
            waiting_reads: VecDeque::new(),
            runnable_sessions: Vec::new(),
            injected_count: 0,
            replica_connections: ReplicaConnections::default(),
        };
        node.schedule_merge(context);
        node
    }

    /// The next block that this node builds or executes finds `value` at `key`.
    pub fn inject_divergence(&mut self, key: &str, value: &[u8]) {
        self.injected_count += 1;
        self.sequencer.inject_divergence(key, value);
    }

    pub fn may_be_diverged(&self) -> bool {
        self.injected_count > 0 || self.sequencer.get_view().agreement == Agreement::Diverged
    }

    pub fn start_transfer(&self, kind: SnapshotKind) -> Option<Transfer> {
        let (position, state) = self.sequencer.get_view().find_transfer_state(kind)?;
        Some(Transfer::new(position, state))
    }

    /// Keeps a random prefix of the unsynced writes, the last of them perhaps in part. The store
    /// has all of a batch in progress, or none of it.
    pub fn crash(mut self, context: &mut Context) -> Disk {
        let kept_count = context.rng.random_range(0..=self.unsynced_writes.len());
        self.store_writes(context, kept_count);
        if let Some(write) = self.unsynced_writes.pop_front() {
            context.increment_counter("ledger.unsynced_writes_lost");
            if context.rng.random() {
                context.increment_counter("ledger.torn_write");
                let entry_count = context.rng.random_range(0..=write.entries.len());
                self.store_snapshot(context, &write);
                self.disk.log.apply_torn_write(&write, entry_count);
                context.checker.record_stored(self.process, &write.entries[..entry_count]);
            }
        }
        if self.unmerged_state.is_some() && context.rng.random() {
            self.merge_changes();
        }
        self.disk
    }

    fn store_writes(&mut self, context: &mut Context, count: usize) {
        for write in self.unsynced_writes.drain(..count).collect::<Vec<_>>() {
            self.store_snapshot(context, &write);
            self.disk.log.apply_write(&write);
            context.checker.record_stored(self.process, &write.entries);
        }
    }

    fn store_snapshot(&mut self, context: &mut Context, write: &LogWrite) {
        if write.restart_point.is_some() {
            let PendingSnapshot(file, state) =
                self.restart_points.pop_front().expect("the write has a file");
            assert_eq!(write.restart_point, Some(file.position));
            (self.disk.snapshot, self.unmerged_state) = (Some(file), state);
            self.schedule_merge(context);
        }
    }

    fn schedule_merge(&self, context: &mut Context) {
        if self.unmerged_state.is_some() {
            self.schedule_task(context, 0..10_000_000, NodeTask::Merge);
        }
    }

    fn merge_changes(&mut self) {
        if let Some(state) = self.unmerged_state.take() {
            state.merge_changes().expect("the store is in memory");
        }
    }

    pub fn get_deadline(&self) -> Time {
        let session_deadlines = self.sessions.values().filter_map(Session::get_deadline);
        let liveness_deadline = self.sequencer.get_view().liveness.lock_monitor().get_deadline();
        (session_deadlines.chain(self.sequencer.get_deadline()).chain([liveness_deadline]))
            .fold(self.consensus.get_deadline(), Time::min)
    }

    pub fn handle_timeout(&mut self, context: &mut Context, now: Time) {
        self.consensus.handle_timeout(now);
        let view = self.sequencer.get_view();
        let output = view.liveness.lock_monitor().handle_timeout(now, view);
        output.gossip.iter().for_each(|gossip| self.consensus.send_gossip(gossip));
        if let Some(record) = output.record {
            self.schedule_disk_task(context, NodeTask::RecordLiveness(record.into()));
        }
        for (address, probe) in output.probes {
            context.send_udp_datagram(self.process, address.port().into(), probe);
        }
        self.sequencer.handle_timeout(now, 0);
        while let Some(read) = self.waiting_reads.pop_front_if(|read| read.deadline <= now) {
            self.finish_read(&read, None);
        }
        let is_due = |session: &Session| session.get_deadline().is_some_and(|time| time <= now);
        let due_sessions = self.sessions.iter().filter(|(_, session)| is_due(session));
        self.runnable_sessions.extend(due_sessions.map(|(connection, _)| connection));
    }

    pub fn handle_datagram(&mut self, now: Time, from: ProcessIndex, message: Message) {
        if let leasehold_consensus::Body::Gossip(data) = &message.body {
            let liveness = &self.sequencer.get_view().liveness;
            return liveness.lock_monitor().handle_gossip(now, from as NodeIndex, data);
        }
        self.replica_connections.record_message(from as NodeIndex);
        self.consensus.handle_message(now, from as NodeIndex, message);
    }

    pub fn handle_udp_datagram(
        &mut self,
        context: &mut Context,
        now: Time,
        from: ProcessIndex,
        datagram: &[u8],
    ) {
        let view = self.sequencer.get_view();
        if view.liveness.lock_monitor().handle_datagram(get_udp_address(from), datagram) {
            context.increment_counter("ledger.echo_accepted");
        } else if let Some(output) = self.renewals.handle_datagram(now, view, datagram) {
            context.send_udp_datagram(self.process, from, output.answer);
            if let Some(command) = output.command {
                context.increment_counter("ledger.datagram_renewal");
                self.sequencer.handle_command(now, command);
            }
        }
    }

    pub fn handle_payload(
        &mut self,
        context: &mut Context,
        now: Time,
        connection: ConnectionId,
        payload: Payload,
    ) {
        match (payload, self.sessions.get_mut(&connection)) {
            (Payload::Connect, _) => {
                let nonce = context.rng.random();
                self.sessions.insert(connection, Session::new(connection, nonce));
                context.send_payload(connection, Side::Server, Payload::Accept(nonce));
            }
            (Payload::Request(request), Some(session)) => {
                session.handle_request(now, self.sequencer.get_view(), request, 100);
                while let Some(mut command) = session.poll_command() {
                    context.corrupt_command(&mut command);
                    self.sequencer.handle_command(now, command);
                }
                while let Some(validation) = session.poll_validation() {
                    let requester = validation.requester;
                    match validation.run() {
                        Ok(command) => self.sequencer.handle_command(now, command),
                        Err(error) => session.handle_response(requester.refuse(error)),
                    }
                }
                if let Some(batch) = session.take_read_batch() {
                    let (id, deadline) = (self.consensus.request_read(now), now + READ_TIMEOUT);
                    self.waiting_reads.push_back(WaitingRead { id, connection, batch, deadline });
                }
                self.runnable_sessions.push(connection);
            }
            (Payload::Close, _) => self.close_session(now, connection),
            _ => {}
        }
    }

    fn close_session(&mut self, now: Time, connection: ConnectionId) {
        let Some(mut session) = self.sessions.remove(&connection) else { return };
        session.close();
        while let Some(command) = session.poll_command() {
            self.sequencer.handle_command(now, command);
        }
    }

    /// `start_peer_transfer` calls `start_transfer` of a peer that is running.
    pub fn handle_task(
        &mut self,
        context: &mut Context,
        now: Time,
        (incarnation, task): (u64, NodeTask),
        start_peer_transfer: impl FnOnce(ProcessIndex, SnapshotKind) -> Option<Transfer>,
    ) {
        if incarnation != self.incarnation {
            return;
        }
        match task {
            NodeTask::Sync(count) => {
                let id = self.unsynced_writes[count - 1].id;
                self.store_writes(context, count);
                self.schedule_sync(context);
                self.consensus.handle_persisted(now, id);
            }
            NodeTask::RecordDigests(digests) => {
                context.checker.record_digests(self.process, &digests);
                self.disk.digests = digests;
                self.consensus.handle_digests_recorded(now);
            }
            NodeTask::RecordLiveness(record) => self.disk.liveness_record = record,
            NodeTask::Load(first, last) => {
                self.consensus.handle_loaded(now, first, self.disk.log.read_entries(first, last));
            }
            NodeTask::Prefetch(prefetch) => prefetch.run(&self.sequencer.get_view().state),
            NodeTask::Deliver => {
                while let Some(delivery) = self.deliveries.pop_front() {
                    self.handle_delivery(context, now, delivery);
                }
            }
            NodeTask::WriteSnapshot(snapshot) => {
                if self.sequencer.handle_snapshot_written(snapshot.0.position) {
                    self.written_snapshot = Some(snapshot);
                }
            }
            NodeTask::Merge => self.merge_changes(),
            NodeTask::FetchSnapshot(peer, kind) => {
                let is_connected = context.network.are_connected(self.process, peer);
                let transfer = start_peer_transfer(peer, kind).filter(|_| is_connected);
                let snapshot = transfer.as_ref().map(Transfer::receive_state);
                if self
                    .consensus
                    .handle_snapshot_fetched(snapshot.as_ref().map(SnapshotFile::get_metadata))
                {
                    self.restores.extend(snapshot.clone());
                    self.restart_points.extend(snapshot.map(|file| PendingSnapshot(file, None)));
                } else {
                    context.increment_counter("ledger.snapshot_fetch_unused");
                }
            }
        }
    }

    fn handle_delivery(&mut self, context: &mut Context, now: Time, delivery: Delivery) {
        match delivery {
            Delivery::Restore(snapshot) => {
                context.increment_counter("ledger.snapshot_restored");
                self.sequencer.release_state();
                self.runnable_sessions.extend(self.sessions.keys());
                self.flush_outputs(context, now);
                self.sequencer.handle_restore(snapshot.position, snapshot.read_state());
                self.store = snapshot.store;
            }
            Delivery::Event(event) => {
                let is_entry = matches!(event, Event::Appended(_));
                match &event {
                    Event::Appended(_) | Event::Agreed(_) | Event::Preview(_) => {}
                    Event::Matched(_) | Event::Committed { .. } | Event::Forwarded { .. } => {}
                    event => context.write_trace(self.process, format_args!("{event:?}")),
                }
                match event {
                    Event::Truncated { .. } => context.increment_counter("ledger.log_truncated"),
                    Event::Leading { term } => {
                        context.increment_counter("ledger.election");
                        context.checker.record_leader(self.process, term);
                    }
                    _ => {}
                }
                self.sequencer.handle_event(now, event).expect("a leader's block executes");
                if is_entry {
                    self.consensus.handle_delivered(self.sequencer.get_digest());
                }
            }
        }
    }

    fn schedule_task(&self, context: &mut Context, delay_us: std::ops::Range<u64>, task: NodeTask) {
        let time = context.now + context.draw_duration(delay_us);
        context.schedule_input(time, self.process, Input::Task(self.incarnation, task));
    }

    fn schedule_disk_task(&self, context: &mut Context, task: NodeTask) {
        self.schedule_task(context, context.disk_latencies[self.process].clone(), task);
    }

    fn schedule_sync(&self, context: &mut Context) {
        if !self.unsynced_writes.is_empty() {
            self.schedule_disk_task(context, NodeTask::Sync(self.unsynced_writes.len()));
        }
    }

    fn queue_delivery(&mut self, context: &mut Context, delivery: Delivery) {
        if self.deliveries.is_empty() {
            let max_us = if context.rng.random_ratio(1, 20) { 60_000 } else { 2_000 };
            self.schedule_task(context, 0..max_us, NodeTask::Deliver);
        }
        self.deliveries.push_back(delivery);
    }

    fn finish_read(&mut self, read: &WaitingRead, index: Option<LogIndex>) {
        if let Some(session) = self.sessions.get_mut(&read.connection) {
            session.handle_read_index(read.batch, index);
            self.runnable_sessions.push(read.connection);
        }
    }

    pub fn flush_outputs(&mut self, context: &mut Context, now: Time) {
        self.replica_connections.accept_backlog(now, &mut context.rng);
        while let Some(output) = self.sequencer.poll_output() {
            self.dispatch_output(context, now, output);
        }
        while let Some(action) = self.consensus.poll_action() {
            self.dispatch_action(context, action);
        }
        while let Some(connection) = self.runnable_sessions.pop() {
            let Some(session) = self.sessions.get_mut(&connection) else { continue };
            while let Some(response) = session.poll_response(now, self.sequencer.get_view()) {
                count_response(context, &response);
                context.send_payload(connection, Side::Server, Payload::Response(response));
            }
        }
    }

    fn dispatch_output(&mut self, context: &mut Context, now: Time, output: Output) {
        match output {
            Output::Publish(view) => {
                // Any other view has the genesis state or a released one, and serves nobody.
                if view.is_recovered || view.position != LogPosition::default() {
                    context.trace_new_blocks(&view);
                    context.checker.check_digest_synced(&view);
                    context.checker.check_view(context.now, &view, &mut context.counters);
                }
                let waiting = self.sessions.iter().filter(|(_, session)| session.needs_view());
                self.runnable_sessions.extend(waiting.map(|(connection, _)| connection));
            }
            Output::Respond { connection, response } => {
                if let Some(session) = self.sessions.get_mut(&connection) {
                    session.handle_response(response);
                    self.runnable_sessions.push(connection);
                }
            }
            Output::Forward { to, data, mode } => {
                context.increment_counter("ledger.forwarded");
                self.consensus.forward(to, data, mode);
            }
            Output::Preview(data) => {
                context.increment_counter("ledger.preview");
                self.consensus.send_preview(&data);
            }
            // A slow disk slows the record store too.
            Output::Prefetch(prefetch) => {
                context.increment_counter("ledger.prefetch");
                let delay_us = context.disk_latencies[self.process].start;
                let time = context.now + std::time::Duration::from_micros(delay_us);
                let input = Input::Task(self.incarnation, NodeTask::Prefetch(prefetch));
                context.schedule_input(time, self.process, input);
            }
            Output::Propose { term, data } => {
                context.checker.record_seal(context.now, term, &data);
                self.consensus.propose(now, term, data);
            }
            Output::WriteSnapshot { position, state } => {
                let snapshot = SnapshotFile::write_state(position, &state, self.store.clone());
                let snapshot = PendingSnapshot(snapshot, Some(Box::new(state.to_records_only())));
                self.schedule_task(context, 0..3_000_000, NodeTask::WriteSnapshot(snapshot));
            }
            Output::Confirmed(_, block) => context.checker.check_confirmed_block(&block),
            Output::Diverged => {
                let process = self.process;
                assert!(self.injected_count > 0, "agreement: node {process} has diverged");
                self.injected_count -= 1;
                context.increment_counter("ledger.diverged");
                context.write_trace(process, format_args!("Diverged"));
                self.consensus.handle_divergence(now);
            }
            Output::SetRestartPoint(_) => {
                let snapshot = self.written_snapshot.take().expect("the sequencer saw it written");
                if self.consensus.set_restart_point(snapshot.0.get_metadata()) {
                    self.restart_points.push_back(snapshot);
                }
            }
        }
    }

    fn dispatch_action(&mut self, context: &mut Context, action: Action) {
        match action {
            Action::Send { to, message } => {
                if matches!(message.body, leasehold_consensus::Body::Minimum(_)) {
                    context.increment_counter("ledger.minimum_from_leader");
                }
                if self.replica_connections.has_route(to) {
                    context.send_datagram(self.process, to.into(), message);
                }
            }
            Action::Write(write) => {
                if write.compact_through.is_some() {
                    context.increment_counter("ledger.log_compacted");
                }
                context.checker.record_appended(&write.entries);
                self.unsynced_writes.push_back(write);
                if self.unsynced_writes.len() == 1 {
                    self.schedule_sync(context);
                }
            }
            Action::RecordDigests(digests) => {
                self.schedule_disk_task(context, NodeTask::RecordDigests(digests));
            }
            Action::Load { first, last } => {
                context.increment_counter("ledger.log_loaded");
                self.schedule_task(context, 0..2_000, NodeTask::Load(first, last));
            }
            Action::FetchSnapshot { from, kind } => {
                self.schedule_task(
                    context,
                    0..2_000_000,
                    NodeTask::FetchSnapshot(from.into(), kind),
                );
            }
            Action::ReadReady { id, index } => {
                while let Some(read) = self.waiting_reads.pop_front_if(|read| read.id <= id) {
                    self.finish_read(&read, Some(index));
                }
            }
            Action::Restore(position) => {
                context.checker.record_position(self.process, position);
                let snapshot = self.restores.pop_front().expect("a restore follows a fetch");
                self.queue_delivery(context, Delivery::Restore(snapshot));
            }
            Action::Deliver(event) => {
                context.checker.check_event(self.process, &event);
                self.queue_delivery(context, Delivery::Event(event));
            }
        }
    }
}

fn count_response(context: &mut Context, response: &LedgerResponse) {
    context.increment_counter(match response {
        LedgerResponse::Undecided { .. } => "ledger.undecided",
        LedgerResponse::Refused { error, .. } => match error {
            Error::Overloaded { .. } => "ledger.refused_overloaded",
            Error::Delegated { .. } => "ledger.refused_delegated",
            Error::LeaseEnded(_) => "ledger.refused_lease_ended",
            Error::StaleDelegation(_) => "ledger.refused_stale_delegation",
            Error::Expired { .. } => "ledger.refused_expired",
            Error::QuotaExceeded { .. } => "ledger.refused_quota",
            Error::Gap { .. } => "ledger.refused_gap",
            _ => return,
        },
        _ => return,
    });
}

//! The thread that owns `Consensus`, and the threads that do its blocking work.
//!
//! The queues between them need no bound of their own: `Consensus` limits unsynced bytes, pending
//! loads and undelivered entries, and `InputSender` limits queued peer messages.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::{
    Action, AgreedDigest, Body, Consensus, Entry, Event, ForwardMode, LogIndex, LogWrite, Message,
    READ_BATCH_INTERVAL, ReadId, Status, Term, WriteId,
};
use leasehold_os::read_clock;
use leasehold_protocol::{NodeIndex, StateHash, Time};
use tokio::sync::oneshot;

use crate::files::{close_in_background, lock};
use crate::storage::LogReader;
use crate::transport::Transport;
use crate::{Application, GossipHandler, SnapshotReader, Storage, WrittenSnapshot};

const MAX_QUEUED_MESSAGES: usize = 4096;
/// Inputs that are handled before their actions are dispatched.
const MAX_INPUT_BATCH: usize = 64;

pub(crate) enum Input {
    Message(NodeIndex, Message),
    /// See `Consensus::handle_receiving`.
    Receiving(NodeIndex),
    Propose(Term, Bytes),
    Forward {
        to: NodeIndex,
        data: Bytes,
        mode: ForwardMode,
    },
    Preview(Bytes),
    Gossip(Bytes),
    /// `InputSender::reads` is no longer empty.
    Reads,
    Persisted(WriteId),
    DigestsRecorded,
    Loaded(LogIndex, Vec<Entry>),
    Delivered(Option<StateHash>),
    Diverged,
    SnapshotFetched(Option<Box<(WrittenSnapshot, SnapshotReader)>>),
    /// With the number of restores that preceded its state.
    SetRestartPoint(WrittenSnapshot, u64),
    SetArchivedIndex(LogIndex),
    TransferLeadership(Option<NodeIndex>),
    Failure(io::Error),
    Stop,
}

/// Returns the pause after a request for `reader_count` connections. Waking the threads of five
/// voters takes more processor time than the reads of a millisecond, so a busy node asks less often.
fn compute_read_interval(reader_count: usize) -> Duration {
    const READERS_PER_INTERVAL: usize = 6;
    const MAX_INTERVAL_COUNT: usize = 3;
    READ_BATCH_INTERVAL * (1 + reader_count / READERS_PER_INTERVAL).min(MAX_INTERVAL_COUNT) as u32
}

#[derive(Clone)]
pub(crate) struct InputSender {
    pub(crate) sender: Sender<Input>,
    pub(crate) queued_message_count: Arc<AtomicUsize>,
    /// Only the first read of a batch wakes the Raft thread.
    pub(crate) reads: Arc<Mutex<Vec<oneshot::Sender<LogIndex>>>>,
}

impl InputSender {
    /// Has no effect once the Raft thread has stopped.
    pub(crate) fn send(&self, input: Input) {
        drop(self.sender.send(input));
    }

    pub(crate) fn send_read(&self, read: oneshot::Sender<LogIndex>) {
        let mut reads = lock(&self.reads);
        reads.push(read);
        if reads.len() == 1 {
            drop(reads);
            self.send(Input::Reads);
        }
    }

    pub(crate) fn send_message(&self, from: NodeIndex, message: Message) {
        // Clients determine the number of forwarded messages, so those leave room for the others.
        let max_count = MAX_QUEUED_MESSAGES * if message.is_forwarded() { 1 } else { 2 };
        if self.queued_message_count.load(Ordering::Relaxed) < max_count {
            self.queued_message_count.fetch_add(1, Ordering::Relaxed);
            self.send(Input::Message(from, message));
        }
    }
}

pub(crate) enum Delivery {
    Event(Event),
    Restore(SnapshotReader),
    Failure(io::Error),
}

pub(crate) struct RaftThread {
    pub(crate) consensus: Consensus,
    pub(crate) transport: Arc<Transport>,
    pub(crate) status: Arc<Mutex<Status>>,
    pub(crate) writes: Sender<(LogWrite, Option<WrittenSnapshot>)>,
    pub(crate) digest_writes: Sender<Vec<AgreedDigest>>,
    pub(crate) loads: Sender<(LogIndex, LogIndex)>,
    pub(crate) deliveries: Sender<Delivery>,
    pub(crate) handle_gossip: GossipHandler,
    pub(crate) has_new_reads: bool,
    pub(crate) next_read_time: Time,
    pub(crate) waiting_reads: VecDeque<(ReadId, oneshot::Sender<LogIndex>)>,
    /// The files for the undispatched writes with a restart point, and for the restores, in order.
    pub(crate) restart_points: VecDeque<WrittenSnapshot>,
    pub(crate) restores: VecDeque<SnapshotReader>,
    /// Counts the fetched snapshots that consensus has used.
    pub(crate) restore_count: u64,
}

impl RaftThread {
    pub(crate) fn run(mut self, inputs: &Receiver<Input>) {
        loop {
            self.publish_status();
            while let Some(action) = self.consensus.poll_action() {
                self.dispatch_action(action);
            }
            let read_time = if self.has_new_reads { self.next_read_time } else { Time::MAX };
            let deadline = self.consensus.get_deadline().min(read_time);
            let first = inputs.recv_timeout(deadline - read_clock());
            let now = read_clock();
            for input in first.into_iter().chain(inputs.try_iter().take(MAX_INPUT_BATCH)) {
                if self.handle_input(now, input).is_break() {
                    *lock(&self.status) = Status::default();
                    return;
                }
            }
            if self.has_new_reads && now >= self.next_read_time {
                self.request_reads(now);
            }
            if now >= self.consensus.get_deadline() {
                self.consensus.handle_timeout(now);
                while self.waiting_reads.pop_front_if(|(_, read)| read.is_closed()).is_some() {}
            }
        }
    }

    /// The reads are taken before the request, so that it follows the start of each.
    fn request_reads(&mut self, now: Time) {
        let reads = std::mem::take(&mut *lock(&self.transport.inputs.reads));
        let id = self.consensus.request_read(now);
        let interval = compute_read_interval(reads.len());
        self.waiting_reads.extend(reads.into_iter().map(|read| (id, read)));
        (self.has_new_reads, self.next_read_time) = (false, now + interval);
    }

    fn publish_status(&self) {
        let new = self.consensus.get_status();
        let (role, term, leader) = (new.role, new.term, new.leader);
        let voters = new.corrupt_voters.clone();
        let old = std::mem::replace(&mut *lock(&self.status), new);
        if !voters.is_empty() && voters != old.corrupt_voters {
            tracing::error!(
                ?voters,
                "the chain cannot continue, because the data of too many voters is corrupt or \
                 missing; restore a backup with `leasehold restore`, or create a new chain"
            );
        }
        if (old.role, old.leader) != (role, leader) {
            tracing::info!(?role, term, ?leader, "the role or the leader changed");
        }
    }

    fn handle_input(&mut self, now: Time, input: Input) -> ControlFlow<()> {
        let consensus = &mut self.consensus;
        match input {
            Input::Message(from, message) => {
                self.transport.inputs.queued_message_count.fetch_sub(1, Ordering::Relaxed);
                match &message.body {
                    Body::Gossip(data) => (self.handle_gossip)(from, data),
                    _ => consensus.handle_message(now, from, message),
                }
            }
            Input::Receiving(from) => consensus.handle_receiving(now, from),
            Input::Propose(term, data) => consensus.propose(now, term, data),
            Input::Forward { to, data, mode } => consensus.forward(to, data, mode),
            Input::Preview(data) => consensus.send_preview(&data),
            Input::Gossip(data) => consensus.send_gossip(&data),
            Input::Reads => self.has_new_reads = true,
            Input::Persisted(id) => consensus.handle_persisted(now, id),
            Input::DigestsRecorded => consensus.handle_digests_recorded(now),
            Input::Loaded(first, entries) => consensus.handle_loaded(now, first, entries),
            Input::Delivered(digest) => consensus.handle_delivered(digest),
            Input::Diverged => consensus.handle_divergence(now),
            Input::SnapshotFetched(fetched) => {
                let metadata = fetched.as_ref().map(|fetched| fetched.0.metadata);
                let is_used = consensus.handle_snapshot_fetched(metadata);
                match fetched.map(|fetched| *fetched) {
                    Some((snapshot, reader)) if is_used => {
                        self.restart_points.push_back(snapshot);
                        self.restores.push_back(reader);
                        self.restore_count += 1;
                    }
                    Some((snapshot, _)) => snapshot.decline(),
                    None => {}
                }
            }
            Input::SetRestartPoint(snapshot, restore_count) => {
                // This node has caught up without it.
                if let Some(partial) = lock(&self.transport.partial_fetch).take() {
                    close_in_background(partial);
                }
                // The snapshot of a replaced state names a store that is about to be deleted.
                if restore_count == self.restore_count
                    && consensus.set_restart_point(snapshot.metadata)
                {
                    self.restart_points.push_back(snapshot);
                } else {
                    snapshot.decline();
                }
            }
            Input::SetArchivedIndex(index) => consensus.set_archived_index(index),
            Input::TransferLeadership(target) => {
                let has_started = consensus.transfer_leadership(now, target);
                tracing::info!(?target, has_started, "a leadership transfer was requested");
            }
            Input::Failure(error) => {
                tracing::error!(%error, "replication stopped");
                drop(self.deliveries.send(Delivery::Failure(error)));
                return ControlFlow::Break(());
            }
            Input::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    /// A send fails only after that thread has queued `Input::Failure`.
    fn dispatch_action(&mut self, action: Action) {
        match action {
            Action::Send { to, message } => self.transport.send(to, message),
            Action::Write(write) => {
                let snapshot = write.restart_point.and_then(|_| self.restart_points.pop_front());
                assert_eq!(
                    write.restart_point,
                    snapshot.as_ref().map(|file| file.metadata.position)
                );
                drop(self.writes.send((write, snapshot)));
            }
            Action::RecordDigests(digests) => _ = self.digest_writes.send(digests),
            Action::Load { first, last } => _ = self.loads.send((first, last)),
            Action::FetchSnapshot { from, kind } => self.transport.spawn_snapshot_fetch(from, kind),
            Action::ReadReady { id, index } => {
                while let Some((_, read)) = self.waiting_reads.pop_front_if(|read| read.0 <= id) {
                    _ = read.send(index);
                }
            }
            Action::Restore(_) => {
                let snapshot = self.restores.pop_front().expect("a restore follows a fetch");
                drop(self.deliveries.send(Delivery::Restore(snapshot)));
            }
            Action::Deliver(event) => drop(self.deliveries.send(Delivery::Event(event))),
        }
    }
}

/// One sync covers all queued writes. A failed write or sync is never retried or acknowledged.
pub(crate) fn run_writer(
    mut storage: Storage,
    writes: &Receiver<(LogWrite, Option<WrittenSnapshot>)>,
    inputs: &InputSender,
) -> io::Result<()> {
    while let Ok(first) = writes.recv() {
        let batch: Vec<_> = std::iter::once(first).chain(writes.try_iter()).collect();
        let mut last_id = 0;
        for (write, snapshot) in batch {
            last_id = write.id;
            storage.apply_write(write, snapshot)?;
        }
        storage.sync_log_and_mark()?;
        inputs.send(Input::Persisted(last_id));
    }
    Ok(())
}

pub(crate) fn run_loader(
    reader: &LogReader,
    loads: &Receiver<(LogIndex, LogIndex)>,
    inputs: &InputSender,
) -> io::Result<()> {
    for (first, last) in loads {
        let entries = (first..=last).filter_map(|index| reader.read_entry(index).transpose());
        inputs.send(Input::Loaded(first, entries.collect::<io::Result<_>>()?));
    }
    Ok(())
}

pub(crate) fn run_delivery(
    mut application: impl Application,
    deliveries: &Receiver<Delivery>,
    restore_count: &AtomicU64,
    inputs: &InputSender,
) {
    let mut queue = VecDeque::new();
    while let Some(delivery) = queue.pop_front().or_else(|| deliveries.recv().ok()) {
        match delivery {
            Delivery::Event(event) => {
                let is_entry = matches!(event, Event::Appended(_));
                if is_entry {
                    queue.extend(deliveries.try_iter());
                    let next_entry = queue.iter().find_map(|delivery| match delivery {
                        Delivery::Event(Event::Appended(entry)) => Some(entry),
                        _ => None,
                    });
                    next_entry.into_iter().for_each(|entry| application.announce_entry(entry));
                }
                let digest = application.handle_event(event);
                if is_entry {
                    inputs.send(Input::Delivered(digest));
                }
            }
            Delivery::Restore(snapshot) => {
                if let Err(error) = application.restore_snapshot(snapshot) {
                    inputs.send(Input::Stop);
                    return application.handle_failure(error);
                }
                restore_count.fetch_add(1, Ordering::Release);
            }
            Delivery::Failure(error) => return application.handle_failure(error),
        }
    }
}

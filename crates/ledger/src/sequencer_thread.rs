//! The thread that runs the sequencer, and its input from replication.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use crossbeam_channel::{Receiver, Sender, select_biased};
use leasehold_consensus::{Entry, Event, LogPosition};
use leasehold_ledger_core::{Class, Command, Output, Sequencer, Step, View};
use leasehold_ledger_state::{State, is_corrupt_snapshot};
use leasehold_os::read_clock;
use leasehold_protocol::{StateHash, Time};
use leasehold_replication::{
    AgreedState, Application, AttachedStore, DigestWriter, GossipHandler, SnapshotReader,
    StateReceiver, StateSource, WrittenSnapshot,
};
use leasehold_store::StoreDirectory;
use tokio::sync::watch;

use crate::NodeHandle;
use crate::disposal::Disposal;
use crate::loading::DeferredGenesis;
use crate::merger::Merger;
use crate::prefetcher::{Prefetcher, ReplayPrefetcher};
use crate::published_digest::DigestFile;
use crate::relay_queue::RelayQueue;
use crate::stores::Stores;

/// A smaller change of the wall clock is ignored, so that the differences between the blocks'
/// timestamps are exactly those of the monotonic clock.
const WALL_CLOCK_TOLERANCE: Duration = Duration::from_millis(100);

pub(crate) enum Input {
    /// For an entry, the sender gets `Sequencer::get_digest` when the event has been handled.
    Event(Event, Option<Sender<Option<StateHash>>>),
    /// The sender is dropped when the state has been freed.
    ReleaseState(Sender<()>),
    Restore(LogPosition, Box<State>, StoreDirectory),
    /// A scan of all records has failed, in the state of a view with that `divergence_count`.
    ScanFailed(u32, io::Error),
    SnapshotWritten(LogPosition, WrittenSnapshot),
    Failure(anyhow::Error),
}

/// The sequencer thread, as replication sees it.
pub(crate) struct SequencerHandle {
    pub inputs: Sender<Input>,
    pub views: watch::Receiver<Arc<View>>,
    pub digest_file: Arc<DigestFile>,
    pub stores: Arc<Stores>,
    pub merger: Merger,
    pub replay_prefetcher: ReplayPrefetcher,
    /// While it is set, the sequencer has no state.
    pub deferred_genesis: Option<DeferredGenesis>,
}

impl SequencerHandle {
    fn send_input(&self, input: Input) {
        // The receiver is gone only if the node is stopping.
        drop(self.inputs.send(input));
    }

    /// Precedes each entry.
    fn prepare_execution(&mut self) {
        match self.deferred_genesis.take().map(DeferredGenesis::load_state) {
            Some(Ok((state, store))) => {
                self.send_input(Input::Restore(LogPosition::default(), Box::new(state), store));
            }
            Some(Err(error)) => self.send_input(Input::Failure(error)),
            None => self.merger.wait_while_busy(|| {
                let state = &self.views.borrow().state;
                state.count_unmerged_bytes() > state.get_copy_quotas().get_max_executed_bytes()
            }),
        }
    }
}

impl Application for SequencerHandle {
    fn handle_event(&mut self, event: Event) -> Option<StateHash> {
        let channel = matches!(event, Event::Appended(_)).then(|| {
            self.prepare_execution();
            crossbeam_channel::bounded(1)
        });
        let (sender, digest) = channel.unzip();
        self.send_input(Input::Event(event, sender));
        digest?.recv().ok()?
    }

    fn announce_entry(&mut self, next_entry: &Entry) {
        self.replay_prefetcher.enqueue_block(&next_entry.data);
    }

    fn create_state_source(&self) -> StateSource {
        let (views, inputs) = (self.views.clone(), self.inputs.clone());
        Box::new(move |kind| {
            let (view, inputs) = (views.borrow().clone(), inputs.clone());
            let ((position, state), divergence_count) =
                (view.find_transfer_state(kind)?, view.divergence_count);
            let write_state = move |output: &mut dyn io::Write| {
                state.write_transfer(output).map_err(|error| {
                    let kind = error.kind();
                    // The peer tries again, so a full queue only delays the report.
                    if kind != io::ErrorKind::BrokenPipe {
                        drop(inputs.try_send(Input::ScanFailed(divergence_count, error)));
                    }
                    kind.into()
                })
            };
            Some(AgreedState { position, write_state: Box::new(write_state) })
        })
    }

    fn create_state_receiver(&self) -> StateReceiver {
        let stores = self.stores.clone();
        Arc::new(move |input, output| stores.receive_state(input, output).map(Some))
    }

    fn create_digest_writer(&self) -> DigestWriter {
        let file = self.digest_file.clone();
        Box::new(move |digests| file.write_records(digests))
    }

    fn create_gossip_handler(&self) -> GossipHandler {
        let liveness = self.views.borrow().liveness.clone();
        Box::new(move |from, data| liveness.lock_monitor().handle_gossip(read_clock(), from, data))
    }

    fn restore_snapshot(&mut self, snapshot: SnapshotReader) -> io::Result<()> {
        self.deferred_genesis = None;
        let (sender, released) = crossbeam_channel::bounded(0);
        self.send_input(Input::ReleaseState(sender));
        _ = released.recv();
        let position = snapshot.get_position();
        let (state, store) = self.stores.load_received_state(snapshot)?;
        self.send_input(Input::Restore(position, Box::new(state), store));
        Ok(())
    }

    fn handle_failure(&mut self, error: leasehold_replication::Error) {
        self.send_input(Input::Failure(error.into()));
    }
}

pub(crate) struct SequencerThread {
    node: NodeHandle,
    sequencer: Sequencer,
    input_sender: Sender<Input>,
    relay_queue: RelayQueue,
    prefetcher: Prefetcher,
    snapshot_thread: Option<thread::JoinHandle<()>>,
    written_snapshot: Option<WrittenSnapshot>,
    view_disposal: Disposal<Arc<View>>,
    /// That of the sequencer's state.
    store: StoreDirectory,
    merger: Merger,
    /// When the last block was proposed or executed, until it is published.
    execution_time: Option<Time>,
    /// The wall clock at `Time::ZERO`.
    wall_clock_offset: Duration,
}

impl SequencerThread {
    pub fn new(
        node: NodeHandle,
        sequencer: Sequencer,
        input_sender: Sender<Input>,
        store: StoreDirectory,
        merger: Merger,
    ) -> Self {
        Self {
            prefetcher: Prefetcher::start(&node).expect("the process can start threads"),
            node,
            sequencer,
            input_sender,
            relay_queue: RelayQueue::default(),
            snapshot_thread: None,
            written_snapshot: None,
            view_disposal: Disposal::start(),
            store,
            merger,
            execution_time: None,
            wall_clock_offset: Duration::ZERO,
        }
    }

    /// Returns only if the node must stop.
    pub fn run(mut self, inputs: Receiver<Input>, commands: Receiver<Command>) -> anyhow::Error {
        crate::store_reads::mark_sequencer_thread();
        loop {
            if let Err(error) = self.run_turn(&inputs, &commands) {
                return error;
            }
        }
    }

    /// Once the deadline has passed, only the messages that are already queued precede it.
    fn run_turn(
        &mut self,
        inputs: &Receiver<Input>,
        commands: &Receiver<Command>,
    ) -> anyhow::Result<()> {
        let now = read_clock();
        let timeout = self.sequencer.get_deadline().unwrap_or(Time::MAX) - now;
        if timeout.is_zero() {
            for input in inputs.try_iter().take(inputs.len()) {
                self.handle_input(input)?;
                self.dispatch_outputs();
            }
            for command in commands.try_iter().take(commands.len()) {
                self.sequencer.handle_command(read_clock(), command);
            }
            self.handle_timeout();
        } else {
            let timeout = if self.relay_queue.is_empty() { timeout } else { Duration::ZERO };
            select_biased! {
                recv(inputs) -> input => self.handle_input(input.expect("self has a sender"))?,
                recv(commands) -> command => {
                    let command = command.expect("the node has a sender");
                    self.sequencer.handle_command(read_clock(), command);
                    // The two alternate, so that neither starves the other.
                    self.handle_relayed_submission()?;
                }
                default(timeout) => self.handle_relayed_submission()?,
            }
        }
        self.dispatch_outputs();
        Ok(())
    }

    fn handle_relayed_submission(&mut self) -> anyhow::Result<()> {
        let Some(event) = self.relay_queue.pop_event() else { return Ok(()) };
        Ok(self.sequencer.handle_event(read_clock(), event)?)
    }

    fn handle_input(&mut self, input: Input) -> anyhow::Result<()> {
        match input {
            Input::Event(event, digest_sender) => {
                let Some(event) = self.relay_queue.divert_event(event) else { return Ok(()) };
                if let Event::Leading { .. } | Event::Following { .. } | Event::Recovered = event {
                    let height = self.sequencer.get_view().get_height();
                    tracing::info!(?event, %height, "the node's role changed");
                }
                let is_block = matches!(&event, Event::Appended(entry) if !entry.data.is_empty());
                let is_preview = matches!(event, Event::Preview(_));
                #[cfg(feature = "fault-injection")]
                if let Event::Appended(entry) = &event
                    && let Ok(block) = leasehold_protocol::Block::decode(&entry.data)
                {
                    self.inject_requested_divergence("inject-divergence");
                    self.inject_requested_divergence(&format!("inject-at-{}", block.height));
                }
                let now = read_clock();
                self.sequencer.handle_event(now, event).context("cannot execute a block")?;
                if let Some(sender) = digest_sender {
                    _ = sender.send(self.sequencer.get_digest());
                }
                if is_preview {
                    self.record_step("early", now);
                } else if is_block && self.sequencer.get_view().leading_term.is_none() {
                    self.execution_time = Some(self.record_step("execute", now));
                }
            }
            Input::ReleaseState(_released) => self.release_state(),
            Input::Restore(position, state, store) => {
                self.store = store;
                self.sequencer.handle_restore(position, *state);
            }
            // That state has been replaced.
            Input::ScanFailed(count, _) if count != self.sequencer.get_view().divergence_count => {}
            Input::ScanFailed(_, error) if is_corrupt_snapshot(&error) => {
                tracing::error!(%error, "this node's records differ from its state hash, so it loads a voter's state");
                self.sequencer.handle_corrupt_records();
            }
            Input::ScanFailed(_, error) => return Err(error.into()),
            Input::SnapshotWritten(position, snapshot) => {
                if self.sequencer.handle_snapshot_written(position) {
                    self.written_snapshot = Some(snapshot);
                }
            }
            Input::Failure(error) => return Err(error),
        }
        Ok(())
    }

    /// A test writes `KEY=VALUE` to `file_name`. Only the builds of tests have the feature.
    #[cfg(feature = "fault-injection")]
    fn inject_requested_divergence(&mut self, file_name: &str) {
        let path = self.node.get_config().data_dir.join(file_name);
        if let Ok(request) = std::fs::read_to_string(&path)
            && let Some((key, value)) = request.split_once('=')
            && std::fs::remove_file(&path).is_ok()
        {
            self.sequencer.inject_divergence(key, value.as_bytes());
        }
    }

    fn release_state(&mut self) {
        self.sequencer.release_state();
        self.dispatch_outputs();
        self.node.0.archive.iter().for_each(|archive| archive.release_states());
        self.view_disposal.wait_until_empty();
        self.written_snapshot = None;
        // That thread holds a version of the state. The input queue has room for its result.
        if let Some(thread) = self.snapshot_thread.take() {
            thread.join().expect("the snapshot thread does not panic");
        }
    }

    fn handle_timeout(&mut self) {
        let now = read_clock();
        let unix_ms = self.convert_to_unix_ms(now);
        match self.sequencer.handle_timeout(now, unix_ms) {
            Some(Step::Open) => drop(self.record_step("open", now)),
            Some(Step::DriveHandBacks) => {}
            Some(Step::ApplyCommits) => drop(self.record_step("early", now)),
            Some(Step::Seal) => self.execution_time = Some(self.record_step("seal", now)),
            Some(Step::SendCredits) | None => {}
        }
    }

    fn dispatch_outputs(&mut self) {
        let mut retired_views = Vec::new();
        while let Some(output) = self.sequencer.poll_output() {
            match output {
                Output::Publish(view) => retired_views.push(self.publish_view(view)),
                Output::Confirmed(position, block) => {
                    if let Some(archive) = &self.node.0.archive {
                        archive.store_block(position.index, block);
                    }
                }
                Output::Respond { connection, response } => {
                    self.node.send_response(connection, response)
                }
                Output::Forward { to, data, mode } => {
                    self.node.0.replication.forward(to, data, mode)
                }
                Output::Preview(data) => self.node.0.replication.send_preview(data),
                Output::Prefetch(prefetch) => self.prefetcher.enqueue_prefetch(prefetch),
                Output::Propose { term, data } => self.node.0.replication.propose(term, data),
                Output::WriteSnapshot { position, state } => self.spawn_snapshot(position, state),
                Output::Diverged => self.node.0.replication.report_divergence(),
                Output::SetRestartPoint(_) => {
                    let snapshot =
                        self.written_snapshot.take().expect("the sequencer saw it written");
                    self.node.0.replication.set_restart_point(snapshot);
                }
            }
        }
        retired_views.into_iter().for_each(|view| self.view_disposal.retire_value(view));
    }

    /// Returns the previous view.
    fn publish_view(&mut self, view: Arc<View>) -> Arc<View> {
        let height = view.get_height();
        let has_undecoded_models = view.state.has_undecoded_models();
        let replication = &self.node.0.replication;
        replication.raise_active_version(view.state.get_active_version());
        self.sequencer.set_peer_versions(replication.list_peer_versions());
        let previous = self.node.0.view.send_replace(view);
        if has_undecoded_models {
            self.node.0.validator.request_model_decoding();
        }
        if let Some(time) = self.execution_time.take_if(|_| previous.get_height() < height) {
            self.record_step("commit", time);
        }
        let queued_writes = self.sequencer.get_queued_writes();
        for class in Class::ALL {
            let gauges = &self.node.0.metrics.queued_writes;
            gauges.get_or_create(&[("class", class.get_name())]).set(queued_writes[class].into());
        }
        previous
    }

    fn spawn_snapshot(&mut self, position: LogPosition, state: Box<State>) {
        let replication = self.node.0.replication.clone();
        let (sender, store, merger) =
            (self.input_sender.clone(), self.store.clone(), self.merger.clone());
        self.snapshot_thread = Some(thread::spawn(move || {
            leasehold_os::mark_background();
            let start_time = read_clock();
            let result = replication
                .write_snapshot(position, |output| state.write_rows(store.get_id(), output));
            let duration = read_clock() - start_time;
            _ = sender.send(match result.context("cannot write a snapshot") {
                Ok(snapshot) => {
                    tracing::info!(height = %state.get_height(), ?duration, "wrote a snapshot");
                    let records = state.to_records_only();
                    let handle_decision = Box::new(move |is_installed| {
                        if is_installed {
                            merger.request_merge(records);
                        }
                    });
                    let store = AttachedStore { byte_count: store.count_bytes(), handle_decision };
                    Input::SnapshotWritten(position, snapshot.attach_store(store))
                }
                Err(error) => Input::Failure(error),
            });
        }));
    }

    /// Returns the end of the step.
    fn record_step(&mut self, step: &'static str, start_time: Time) -> Time {
        let now = read_clock();
        if step != "commit" {
            self.sequencer.record_execution_time(now - start_time);
        }
        let histogram = self.node.0.metrics.block_steps.get_or_create(&[("step", step)]);
        histogram.observe((now - start_time).as_secs_f64());
        // Only the last step finds its own block published.
        let height = self.sequencer.get_view().get_height().0 + u64::from(step != "commit");
        tracing::debug!(target: "timeline", step, height, duration = ?(now - start_time));
        now
    }

    fn convert_to_unix_ms(&mut self, now: Time) -> u64 {
        let wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let offset = wall_clock.saturating_sub(read_clock() - Time::ZERO);
        if offset.abs_diff(self.wall_clock_offset) > WALL_CLOCK_TOLERANCE {
            self.wall_clock_offset = offset;
        }
        (self.wall_clock_offset + (now - Time::ZERO)).as_millis() as u64
    }
}

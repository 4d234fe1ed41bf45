//! Executes blocks on receipt, publishes them once they have committed and three voters have the
//! same result, and decides when to write a snapshot.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use leasehold_consensus::{AgreedDigest, Entry, Event, LogIndex, LogPosition, Term};
use leasehold_ledger_state::{BlockPrefix, State};
use leasehold_protocol::limits::{FEED_RETENTION_BLOCKS, VOTER_COUNT};
use leasehold_protocol::{
    Agreement, Block, ClusterVersion, Error, Height, NodeIndex, StateHash, Time, VersionRange,
};

use crate::forwarding::{Forwarder, Received};
use crate::leader::{Leader, Step, refuse_request};
use crate::prefetch::StatePrefetcher;
use crate::preview::handle_preview;
use crate::unpublished::{Divergence, Unpublished};
use crate::{BlockRecord, Command, CpuClock, Output, PeerVersions, PerClass, View};

/// Small blocks can be slow to execute, so the log's size alone does not bound a restart's replay.
const MAX_REPLAY_DURATION: Duration = Duration::from_secs(120);
/// Change sets stay in memory until a snapshot covers them, and each one slows the lookups. A small
/// block can change many bytes, so the log's size bounds neither.
const MAX_CHANGE_SETS: u64 = 400;
/// A release without it cannot read this one's snapshots, and can return until it is active.
const FIRST_STORE_VERSION: ClusterVersion = 6;

/// A snapshot that is not yet the restart point. It becomes one only after
/// `FEED_RETENTION_BLOCKS` more blocks, so that a restarted node can serve every live lease's feed.
struct PendingSnapshot {
    position: LogPosition,
    height: Height,
    is_written: bool,
}

/// After each `handle_*` call, the driver takes all outputs with `poll_output`. It calls
/// `handle_timeout` at `get_deadline`, with a time that it read after the last command.
pub struct Sequencer {
    view: Arc<View>,
    /// `None` while the state is released.
    unpublished: Option<Unpublished>,
    /// What the leader's previews have of the next block.
    prefix: Option<BlockPrefix>,
    /// The latest one, which may be of an entry that this node has yet to execute.
    agreed: Option<AgreedDigest>,
    /// The latest `Event::Matched`, and what this node had recorded before its restart. They reveal
    /// a divergence, but confirm nothing, because fewer than three voters may have synced them.
    matched: Option<AgreedDigest>,
    recorded_digests: Vec<AgreedDigest>,
    is_disputed: bool,
    /// The height at which this node diverged, until it has published that height.
    diverged_height: Option<Height>,
    /// The term of an `Event::Leading`, until the blocks of earlier terms are published.
    won_term: Option<Term>,
    leader: Option<Leader>,
    forwarder: Forwarder,
    prefetcher: StatePrefetcher,
    /// The commit index at an `Event::SnapshotDue`, until it is published.
    snapshot_due_index: Option<LogIndex>,
    snapshot: Option<PendingSnapshot>,
    /// That of the latest snapshot, or of the loaded state.
    snapshot_height: Height,
    /// The execution time of the blocks after the latest snapshot.
    replay_duration: Duration,
    /// `Event::Recovered` has occurred.
    is_log_recovered: bool,
    /// The key and the value of `inject_divergence`.
    corruption: Option<(String, Vec<u8>)>,
    read_cpu_clock: CpuClock,
    outputs: VecDeque<Output>,
}

impl Sequencer {
    /// `state` is that of the restart point at `position`, or of genesis at the default position.
    pub fn new(name: &str, node: NodeIndex, position: LogPosition, state: State) -> Self {
        Self {
            snapshot_height: state.get_height(),
            view: Arc::new(View::new(name, node, position, state)),
            unpublished: Some(Unpublished::default()),
            prefix: None,
            agreed: None,
            matched: None,
            recorded_digests: Vec::new(),
            is_disputed: false,
            diverged_height: None,
            won_term: None,
            leader: None,
            forwarder: Forwarder::default(),
            prefetcher: StatePrefetcher::new(),
            snapshot_due_index: None,
            snapshot: None,
            replay_duration: Duration::ZERO,
            is_log_recovered: false,
            corruption: None,
            read_cpu_clock: || Time::ZERO,
            outputs: VecDeque::new(),
        }
    }

    /// Lets later terms limit the processor time of clients' transactions. By default they take none.
    pub fn set_cpu_clock(&mut self, read_cpu_clock: CpuClock) {
        self.read_cpu_clock = read_cpu_clock;
    }

    /// `recorded_digests` are results that may have been published before this node's restart. If the
    /// replay has another, the node has diverged, and reports no digest that others could agree with.
    pub fn expect_digests(&mut self, recorded_digests: &[AgreedDigest]) {
        self.recorded_digests = recorded_digests.to_vec();
    }

    /// Returns the argument of `Consensus::handle_delivered`.
    pub fn get_digest(&self) -> Option<StateHash> {
        Some(self.unpublished.as_ref()?.get_last_state(&self.view).get_hash())
    }

    /// For tests: this node behaves as a release that supports only `versions`.
    pub fn restrict_versions(&mut self, versions: VersionRange) {
        Arc::make_mut(&mut self.view).versions = versions;
    }

    /// The next published view has them.
    pub fn set_peer_versions(&mut self, peer_versions: PeerVersions) {
        if *self.view.peer_versions != peer_versions {
            Arc::make_mut(&mut self.view).peer_versions = Arc::new(peer_versions);
        }
    }

    /// For tests: the next block that this node builds or executes finds `value` at `key`.
    pub fn inject_divergence(&mut self, key: &str, value: &[u8]) {
        self.corruption = Some((key.to_owned(), value.to_vec()));
    }

    /// Reports time that the driver has spent in building or executing a block.
    pub fn record_execution_time(&mut self, duration: Duration) {
        self.replay_duration += duration;
    }

    pub fn get_view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn get_deadline(&self) -> Option<Time> {
        let deadline = self.leader.as_ref().and_then(Leader::get_deadline);
        let prefetch_deadline = self.leader.as_ref().and_then(Leader::get_prefetch_deadline);
        [deadline, prefetch_deadline, self.forwarder.uploads.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn get_queued_writes(&self) -> PerClass<u32> {
        self.leader.as_ref().map(Leader::get_queued_writes).unwrap_or_default()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front().map(|output| self.forwarder.route_output(output))
    }

    /// An error means that this program lacks the version of a block or of the cluster, and must stop.
    pub fn handle_event(&mut self, now: Time, event: Event) -> Result<(), Error> {
        match (event, &mut self.unpublished) {
            (Event::Following { leader }, _) => self.follow_leader(leader),
            (Event::Recovered, _) => self.is_log_recovered = true,
            (Event::Matched(matched), _) => self.matched = Some(matched),
            (Event::Agreed(agreed), _) => self.agreed = Some(agreed),
            (Event::Disputed(is_disputed), _) => {
                if is_disputed {
                    let height = self.view.get_height();
                    tracing::error!(%height, "the chain waits: no three voters have the same next state");
                }
                self.is_disputed = is_disputed;
            }
            (Event::Forwarded { from, data }, _) => {
                // The sender repeats what is lost, so a message that does not decode is dropped.
                match self.forwarder.receive_message(
                    now,
                    &self.view,
                    from,
                    &data,
                    &mut self.outputs,
                ) {
                    Ok(Some(Received::Command(command))) => self.execute_command(now, command),
                    Ok(Some(Received::Response(output))) => self.outputs.push_back(output),
                    Ok(None) | Err(_) => {}
                }
                return Ok(());
            }
            // Consensus steps down after a divergence, and delivers the entries again.
            (_, None) => {}
            (Event::Appended(entry), _) => self.execute_entry(&entry)?,
            (Event::Preview(data), Some(unpublished)) => {
                let parent = unpublished.get_last_state(&self.view);
                handle_preview(&mut self.prefix, parent, &data, &mut self.outputs);
            }
            (Event::Committed { index }, Some(unpublished)) => unpublished.commit_index = index,
            (Event::Truncated { first_index }, Some(unpublished)) => {
                unpublished.truncate_entries(first_index);
                if self.leader.is_some() {
                    self.follow_leader(None);
                }
            }
            (Event::Leading { term }, _) => {
                self.follow_leader(None);
                self.won_term = Some(term);
            }
            (Event::SnapshotDue, Some(unpublished)) => {
                self.snapshot_due_index = Some(unpublished.commit_index);
            }
        }
        self.publish_entries(now);
        self.view.versions.check_not_outdated(self.view.state.get_active_version())?;
        self.publish_agreement();
        self.start_leading(now);
        if self.view.leader.is_some() {
            for (number, lease) in std::mem::take(&mut self.forwarder.held_reports) {
                self.handle_command(now, Command::ReportUnreachable { lease, number });
            }
        }
        self.start_snapshot();
        Ok(())
    }

    /// Drops every version of the state, so that a restore does not hold two states in memory.
    /// The node answers no client and executes no entry until `handle_restore`.
    pub fn release_state(&mut self) {
        (self.unpublished, self.snapshot, self.snapshot_due_index) = (None, None, None);
        self.publish(|view| view.replace_state(LogPosition::default(), view.state.to_empty()));
        self.follow_leader(self.view.leader.filter(|leader| *leader != self.view.node));
    }

    /// Follows `release_state`, with the state of a peer's snapshot.
    pub fn handle_restore(&mut self, position: LogPosition, state: State) {
        (self.unpublished, self.replay_duration) = (Some(Unpublished::default()), Duration::ZERO);
        self.snapshot_height = state.get_height();
        self.prefetcher = StatePrefetcher::new();
        self.publish(|view| view.replace_state(position, state));
    }

    /// Makes a snapshot due after the next entry, because the loaded state is slow to load again.
    pub fn request_snapshot(&mut self) {
        self.snapshot_due_index = Some(self.view.position.index + 1);
    }

    /// Reports that the records do not have the digest that the state hash covers.
    pub fn handle_corrupt_records(&mut self) {
        if self.unpublished.is_some() {
            self.start_repair(self.view.get_height());
        }
    }

    /// Returns false if a restore has made the snapshot obsolete.
    pub fn handle_snapshot_written(&mut self, position: LogPosition) -> bool {
        let Some(snapshot) = self.snapshot.as_mut().filter(|it| it.position == position) else {
            return false;
        };
        snapshot.is_written = true;
        self.advance_restart_point();
        true
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        if !self.forwarder.forward_command(now, &self.view, &command, &mut self.outputs) {
            self.execute_command(now, command);
        }
    }

    fn execute_command(&mut self, now: Time, command: Command) {
        match (&mut self.leader, command) {
            (Some(_), Command::Submit { requester, transaction, .. })
                if let Err(error) = self.view.check_finalization(&transaction.transaction.body) =>
            {
                self.outputs.push_back(refuse_request(requester, error));
            }
            (Some(leader), command) => {
                leader.handle_command(now, &self.view.state, command, &mut self.outputs);
            }
            (None, Command::Submit { requester, .. } | Command::Commit { requester, .. }) => {
                let error = Error::NotLeader { leader: self.view.leader };
                self.outputs.push_back(refuse_request(requester, error));
            }
            (None, Command::ReportUnreachable { lease, number }) => {
                self.forwarder.held_reports.insert(number, lease);
            }
            (None, _) => {}
        }
    }

    /// `unix_ms` is the wall clock at `now`. It is only recorded in the block.
    pub fn handle_timeout(&mut self, now: Time, unix_ms: u64) -> Option<Step> {
        self.forwarder.uploads.send_transfers(now, &self.view, &mut self.outputs);
        let leader = self.leader.as_mut()?;
        leader.poll_prefetches(now, &mut self.outputs);
        let opens_block = leader.is_idle() && leader.get_deadline().is_some_and(|time| time <= now);
        let corruption = self.corruption.take_if(|_| opens_block);
        let corrupted = corruption.map(|(key, value)| self.view.state.to_corrupted(&key, &value));
        let state = corrupted.as_ref().unwrap_or(&self.view.state);
        leader.handle_timeout(now, unix_ms, state, &mut self.outputs)
    }

    fn execute_entry(&mut self, entry: &Entry) -> Result<(), Error> {
        let unpublished = self.unpublished.as_mut().expect("the caller checked it");
        let block = if entry.data.is_empty() {
            None
        } else if let Some(block) = self.leader.as_ref().and_then(|it| it.find_proposal(entry)) {
            Some(block)
        } else {
            // Its first byte is its version, which only a committed finalization raises.
            self.view.versions.check_not_outdated(entry.data[0])?;
            let block = Block::decode(&entry.data)?;
            if let Some(hash) = block.parent_hash
                && let Err(divergence) = unpublished.check_parent(&self.view, hash)
            {
                self.handle_divergence(&divergence);
                return Ok(());
            }
            let state = unpublished.get_last_state(&self.view);
            let corrupted =
                self.corruption.take().map(|(key, value)| state.to_corrupted(&key, &value));
            let (_, effects) =
                corrupted.as_ref().unwrap_or(state).continue_block(self.prefix.take(), &block)?;
            Some(Arc::new(BlockRecord::new(block, effects)))
        };
        unpublished.push_entry(entry.position, block);
        Ok(())
    }

    fn handle_divergence(&mut self, &Divergence { height, own_hash, agreed_hash }: &Divergence) {
        tracing::error!(
            %height, %own_hash, %agreed_hash,
            "this node's state differs from that of three voters, so it loads theirs"
        );
        self.start_repair(height);
    }

    fn start_repair(&mut self, height: Height) {
        self.diverged_height = Some(height);
        Arc::make_mut(&mut self.view).divergence_count += 1;
        self.outputs.push_back(Output::Diverged);
        self.release_state();
    }

    fn publish_entries(&mut self, now: Time) {
        let Some(unpublished) = &mut self.unpublished else { return };
        let result = (self.recorded_digests.iter().chain(&self.matched))
            .try_for_each(|it| unpublished.check_digest(&self.view, *it))
            .and_then(|()| {
                self.agreed.map_or(Ok(()), |it| unpublished.check_agreed(&self.view, it))
            });
        if let Err(divergence) = result {
            return self.handle_divergence(&divergence);
        }
        let entries: Vec<_> = std::iter::from_fn(|| unpublished.pop_entry()).collect();
        if entries.is_empty() {
            return;
        }
        self.publish(|view| {
            entries.iter().for_each(|(position, block)| view.push_entry(*position, block.clone()));
        });
        // A block that records no hash enters the view unconfirmed.
        self.outputs.extend(entries.into_iter().filter_map(|(position, block)| {
            let block = block.filter(|block| block.effects.get_state().get_rules().records_history);
            Some(Output::Confirmed(position, block?))
        }));
        if let Some(leader) = &mut self.leader {
            leader.handle_published(now, &self.view.state, &mut self.outputs);
        }
        self.forwarder.handle_commit(&self.view, &mut self.outputs);
        self.prefetcher.handle_published(&self.view, &mut self.outputs);
        self.advance_restart_point();
    }

    fn is_view_confirmed(&self) -> bool {
        self.unpublished.as_ref().is_some_and(|unpublished| unpublished.is_view_confirmed)
    }

    /// Returns the view's `is_recovered` and `agreement`.
    fn compute_agreement(&self) -> (bool, Agreement) {
        let is_agreed = self.is_view_confirmed() && self.diverged_height.is_none();
        let agreement = if self.diverged_height.is_some() {
            Agreement::Diverged
        } else if self.is_disputed {
            Agreement::Disputed
        } else if is_agreed {
            Agreement::Agreed
        } else {
            Agreement::Unconfirmed
        };
        (is_agreed && self.is_log_recovered, agreement)
    }

    fn publish_agreement(&mut self) {
        if self.is_view_confirmed()
            && let Some(height) = self.diverged_height.take_if(|it| *it <= self.view.get_height())
        {
            tracing::info!(%height, "this node has the state of three voters again");
        }
        if self.compute_agreement() != (self.view.is_recovered, self.view.agreement) {
            self.publish(|_| {});
        }
    }

    /// A leader builds only on a state that three voters have.
    fn start_leading(&mut self, now: Time) {
        let is_ready =
            self.unpublished.as_ref().is_some_and(|it| it.is_view_confirmed && !it.has_block());
        if let Some(term) = self.won_term.take_if(|_| is_ready) {
            self.leader = Some(Leader::new(now, term, &self.view, self.read_cpu_clock));
            self.publish(|view| (view.leader, view.leading_term) = (Some(view.node), Some(term)));
        }
    }

    fn start_snapshot(&mut self) {
        let (position, height) = (self.view.position, self.view.get_height());
        // The voters differ by up to a half, so that a quorum rarely writes snapshots at once.
        let rank = u32::from(self.view.node) % VOTER_COUNT as u32;
        let exceeds = |value: u64, limit: u64| value >= limit * u64::from(8 + rank) / 8;
        let (set_count, set_bytes) = self.view.state.measure_change_sets(self.snapshot_height);
        let is_due = self.snapshot_due_index.is_some_and(|index| index <= position.index)
            || self.replay_duration >= MAX_REPLAY_DURATION * (8 + rank) / 8
            || exceeds(set_count as u64, MAX_CHANGE_SETS)
            || exceeds(set_bytes, self.view.state.get_snapshot_set_bytes());
        if is_due
            && self.is_view_confirmed()
            && self.snapshot.is_none()
            && self.view.state.get_active_version() >= FIRST_STORE_VERSION
        {
            (self.snapshot_due_index, self.replay_duration) = (None, Duration::ZERO);
            self.snapshot_height = height;
            self.snapshot = Some(PendingSnapshot { position, height, is_written: false });
            let state = Box::new(self.view.state.clone());
            self.outputs.push_back(Output::WriteSnapshot { position, state });
        }
    }

    fn advance_restart_point(&mut self) {
        let height = self.view.get_height();
        let snapshot = self.snapshot.take_if(|snapshot| {
            snapshot.is_written && snapshot.height + FEED_RETENTION_BLOCKS <= height
        });
        if let Some(PendingSnapshot { position, .. }) = snapshot {
            // Consensus announces the next one for the new restart point.
            self.snapshot_due_index = None;
            self.outputs.push_back(Output::SetRestartPoint(position));
        }
    }

    fn follow_leader(&mut self, successor: Option<NodeIndex>) {
        (self.won_term, self.prefix) = (None, None);
        self.publish(|view| (view.leader, view.leading_term) = (successor, None));
        self.forwarder.handle_leader_change(&self.view, &mut self.outputs);
        if let Some(leader) = self.leader.take() {
            leader.step_down(successor, &mut self.outputs);
        }
    }

    fn publish(&mut self, change: impl FnOnce(&mut View)) {
        let agreement = self.compute_agreement();
        let view = Arc::make_mut(&mut self.view);
        change(view);
        (view.is_recovered, view.agreement) = agreement;
        self.outputs.push_back(Output::Publish(self.view.clone()));
    }
}

//! Passes one shard's history to the checker, and turns what follows into measurements.
//!
//! It has its own thread because its work comes in bursts: a block commits thousands of checkpoints
//! at once, and recomputing them on the generator's thread would delay the load.

use std::io::Write;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use leasehold_checker::{
    Checker, Event, LineageId, Nanos, Observation, ObservationKind, TickOutcome,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::clock::SECOND;
use crate::history::HistoryLine;
use crate::report::{Interruption, Metric, Partial};
use crate::run::{PendingWork, Run, lock};

/// Reads of a match continue for 30 s after its end, and may then be deferred.
const EXCLUSION_RETENTION: Nanos = 300 * SECOND;

/// Names an entry of `Partial::interruptions`.
#[derive(Clone, Debug)]
pub struct InterruptionKey {
    pub executor: Arc<str>,
    pub began_at: Nanos,
}

pub enum Entry {
    History(Event),
    /// A request completed. One that failed has an infinite latency.
    Completed {
        metric: Metric,
        lineage: Option<LineageId>,
        scheduled_at: Nanos,
        is_success: bool,
    },
    /// From now on the lineage's samples go to this interruption.
    Interrupted {
        lineage: LineageId,
        key: InterruptionKey,
        is_sampled: bool,
    },
    Continued {
        lineage: LineageId,
    },
    /// What the generator counted itself.
    Statistics(Box<Partial>),
}

pub type Batch = Vec<(Nanos, Entry)>;

struct Exclusion {
    key: InterruptionKey,
    continued_at: Nanos,
    is_sampled: bool,
}

pub struct Meter<'a> {
    run: &'a Run,
    shard: u32,
    checker: Checker,
    partial: Partial,
    exclusions: FxHashMap<LineageId, SmallVec<[Exclusion; 1]>>,
    /// Measured ticks that were submitted and have no outcome.
    unresolved_tick_count: u64,
    pending_work: Option<PendingWork<'a>>,
    history_lines: Vec<u8>,
    now: Nanos,
}

impl<'a> Meter<'a> {
    pub fn new(run: &'a Run, shard: u32) -> Self {
        Self {
            run,
            shard,
            checker: Checker::new(run.plan.contents.clone()),
            partial: Partial::default(),
            exclusions: FxHashMap::default(),
            unresolved_tick_count: 0,
            pending_work: Some(run.add_pending_work()),
            history_lines: Vec::new(),
            now: 0,
        }
    }

    /// Returns when the generator has dropped its sender.
    pub fn consume_batches(mut self, batches: Receiver<Batch>) {
        let mut next_publication = 0;
        for batch in batches {
            for (at, entry) in batch {
                self.now = at;
                self.handle_entry(entry);
            }
            self.write_history();
            if self.now >= next_publication {
                next_publication = self.now + SECOND / 2;
                self.exclusions.retain(|_, exclusions| {
                    exclusions
                        .retain(|e| self.now.saturating_sub(e.continued_at) < EXCLUSION_RETENTION);
                    !exclusions.is_empty()
                });
                self.publish_partial();
            }
        }
        self.checker.finish(self.now);
        self.handle_observations();
        self.publish_partial();
    }

    fn handle_entry(&mut self, entry: Entry) {
        match entry {
            Entry::History(event) => self.handle_event(event),
            Entry::Completed { metric, lineage, scheduled_at, is_success } => {
                let at = if is_success { self.now } else { Nanos::MAX };
                if self.run.plan.timeline.window.contains(&scheduled_at) {
                    let latency = self.measure_latency(scheduled_at, at);
                    self.record_sample(metric, lineage, scheduled_at, self.now, latency);
                }
            }
            Entry::Interrupted { lineage, key, is_sampled } => {
                let exclusion = Exclusion { key, continued_at: Nanos::MAX, is_sampled };
                self.exclusions.entry(lineage).or_default().push(exclusion);
            }
            Entry::Continued { lineage } => {
                for exclusion in self.exclusions.get_mut(&lineage).into_iter().flatten() {
                    exclusion.continued_at = exclusion.continued_at.min(self.now);
                }
            }
            Entry::Statistics(partial) => self.partial.merge(*partial),
        }
    }

    fn handle_event(&mut self, event: Event) {
        let window = &self.run.plan.timeline.window;
        match &event {
            Event::Submitted { tick: Some(_), scheduled_at, .. }
                if window.contains(scheduled_at) =>
            {
                self.unresolved_tick_count += 1;
            }
            Event::Watermark { oldest_request_at }
                if *oldest_request_at >= window.end && self.unresolved_tick_count == 0 =>
            {
                self.pending_work = None;
            }
            _ => {}
        }
        if self.run.history.is_some() && !matches!(&event, Event::Read(read) if read.is_final) {
            let line = HistoryLine { shard: self.shard, at: self.now, event: &event };
            serde_json::to_writer(&mut self.history_lines, &line).expect("an event is valid JSON");
            self.history_lines.push(b'\n');
        }
        self.checker.handle_event(self.now, event);
        self.handle_observations();
    }

    fn write_history(&mut self) {
        if let Some(Err(error)) =
            self.run.history.as_ref().map(|f| lock(f).write_all(&self.history_lines))
        {
            self.partial.add_failure(format!("cannot write the history: {error}"));
        }
        self.history_lines.clear();
    }

    fn handle_observations(&mut self) {
        let mut observations = std::mem::take(&mut self.checker.observations);
        observations.drain(..).for_each(|observation| self.handle_observation(observation));
        self.checker.observations = observations;
    }

    fn handle_observation(&mut self, Observation { lineage, scheduled_at, at, kind }: Observation) {
        let timeline = &self.run.plan.timeline;
        let is_measured = timeline.window.contains(&scheduled_at);
        let (metric, value) = match kind {
            ObservationKind::Acknowledged { update_count } => {
                if is_measured && at <= timeline.drain_end {
                    let bucket = self.partial.get_bucket_mut(timeline.get_bucket(scheduled_at));
                    bucket.acknowledged_ticks += 1;
                    bucket.acknowledged_updates += u64::from(update_count);
                }
                (Metric::Applied, self.measure_latency(scheduled_at, at))
            }
            ObservationKind::InputAcknowledged => {
                (Metric::Applied, self.measure_latency(scheduled_at, at))
            }
            ObservationKind::Delivered => {
                (Metric::UpdateDelivery, self.measure_latency(scheduled_at, at))
            }
            ObservationKind::State { delegation, sequence, digest, is_timed } => {
                let state = self.partial.broadcasts.get_state_mut(delegation, sequence);
                state.expected_digest = Some(digest);
                return state.scheduled_at =
                    state.scheduled_at.or(is_timed.then_some(scheduled_at));
            }
            ObservationKind::Staleness { age } => (Metric::Staleness, age),
            ObservationKind::Resolved(outcome) => {
                self.unresolved_tick_count -= u64::from(is_measured);
                match outcome {
                    TickOutcome::Committed { applied_at } => {
                        (Metric::CommitLag, self.measure_latency(applied_at, at))
                    }
                    TickOutcome::NeverAcknowledged => (Metric::Applied, Nanos::MAX),
                    TickOutcome::NeverResolved => (Metric::CommitLag, Nanos::MAX),
                    TickOutcome::Reverted { applied_at, reverted_at, is_lost } => {
                        let applied_at = is_measured.then_some(applied_at);
                        return self.count_reverted_tick(
                            lineage,
                            [scheduled_at, reverted_at],
                            applied_at,
                            is_lost,
                        );
                    }
                }
            }
        };
        if is_measured {
            self.record_sample(metric, Some(lineage), scheduled_at, at, value);
        }
    }

    fn measure_latency(&self, start: Nanos, end: Nanos) -> Nanos {
        if end > self.run.plan.timeline.drain_end { Nanos::MAX } else { end.saturating_sub(start) }
    }

    /// Returns the latest interruption that overlaps `start..=end`, and whether the match was sampled.
    fn find_interruption(
        &mut self,
        lineage: LineageId,
        start: Nanos,
        end: Nanos,
    ) -> Option<(&mut Interruption, bool)> {
        let overlaps = |e: &&Exclusion| e.key.began_at <= end && start <= e.continued_at;
        let Exclusion { key, is_sampled, .. } =
            self.exclusions.get(&lineage)?.iter().rfind(overlaps)?;
        Some((self.partial.get_interruption_mut(&key.executor, key.began_at), *is_sampled))
    }

    fn record_sample(
        &mut self,
        metric: Metric,
        lineage: Option<LineageId>,
        scheduled_at: Nanos,
        at: Nanos,
        value: Nanos,
    ) {
        match lineage.and_then(|lineage| self.find_interruption(lineage, scheduled_at, at)) {
            Some((interruption, _)) => interruption.samples.record(metric, value),
            None => {
                let bucket = self.run.plan.timeline.get_bucket(at);
                self.partial.get_bucket_mut(bucket).samples.record(metric, value);
            }
        }
    }

    /// `applied_at` is `None` for a tick outside the measured window, which can still be lost.
    fn count_reverted_tick(
        &mut self,
        lineage: LineageId,
        [scheduled_at, reverted_at]: [Nanos; 2],
        applied_at: Option<Nanos>,
        is_lost: bool,
    ) {
        // A tick that was replayed after one fault can be lost in the next.
        if is_lost
            && let Some((interruption, false)) =
                self.find_interruption(lineage, scheduled_at, self.now)
        {
            interruption.lost_ticks += 1;
        }
        let Some((interruption, _)) = self.find_interruption(lineage, scheduled_at, reverted_at)
        else {
            return self.partial.add_failure("a tick was reverted, but no delegation of its match");
        };
        interruption.merge(&Interruption {
            reverted_ticks: 1,
            earliest_reverted_ack_at: applied_at,
            ..Interruption::default()
        });
    }

    fn publish_partial(&mut self) {
        let mut partial = std::mem::take(&mut self.partial);
        partial.violations.merge(std::mem::take(&mut self.checker.violations));
        partial.add_count("verified_reads", std::mem::take(&mut self.checker.verified_read_count));
        let copy_counts = std::mem::take(&mut self.checker.copy_counts);
        partial.add_count("checked_copies", copy_counts.checked);
        partial.add_count("unchecked_copies", copy_counts.unchecked);
        partial.add_count(
            "undetermined_results",
            std::mem::take(&mut self.checker.undetermined_count),
        );
        for (name, count, problem) in [
            (
                "late_explanations",
                std::mem::take(&mut self.checker.late_explanation_count),
                "was explained only after the checker's timeout",
            ),
            (
                "unjudged_results",
                std::mem::take(&mut self.checker.unjudged_count),
                "differs from the model, but the history cannot decide it",
            ),
        ] {
            if count > 0 {
                partial.add_count(name, count);
                partial.invalidate(format!("a result {problem} (see the counter {name})"));
            }
        }
        lock(&self.run.partial).merge(partial);
    }
}

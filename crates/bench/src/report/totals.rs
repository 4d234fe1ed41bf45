//! Applies the two exclusions, and adds up what remains.

use std::collections::BTreeMap;

use leasehold_checker::{Nanos, ViolationKind, Violations};

use super::faults::{Exclusions, REVERT_DEADLINE};
use super::{Fault, Interruption, Metric, Partial, Samples, StandbyChange};
use crate::clock::to_seconds;
use crate::plan::Timeline;
use crate::scenario::Action;

#[derive(Default)]
pub(super) struct Totals {
    pub samples: Samples,
    pub excluded_by_executor_fault: Samples,
    pub excluded_by_outage: Samples,
    pub tick_fraction: f64,
    pub updates_per_s: f64,
    pub executor_cpu_cores: Option<f64>,
    pub worst_commit_lag: Nanos,
    pub worst_writable: Nanos,
    pub worst_resume: Nanos,
    pub planned_pause: Nanos,
    pub needless_standby_changes: Vec<StandbyChange>,
    pub reverts: u64,
    pub healthy_reverts: u64,
    pub unrecovered_reverts: u64,
    pub protected_reverts: u64,
    pub reverted_ticks: u64,
    pub lost_ticks: u64,
    /// What each fault caused, by its start time.
    pub fault_effects: BTreeMap<Nanos, Interruption>,
    /// Interruptions without a fault, with their executors and start times.
    pub unexplained: Vec<(String, Nanos, Interruption)>,
}

/// Returns `Nanos::MAX` if `time` is.
pub(super) fn measure_since(start: Nanos, time: Option<Nanos>) -> Nanos {
    time.map_or(0, |time| if time == Nanos::MAX { time } else { time.saturating_sub(start) })
}

impl Totals {
    /// Adds the violations of P4 to `partial`, since only the faults reveal them.
    pub fn compute(timeline: &Timeline, partial: &mut Partial, exclusions: &Exclusions) -> Self {
        let mut totals = Self::default();
        totals.add_buckets(timeline, partial, exclusions);
        totals.executor_cpu_cores = compute_cpu_cores(timeline, &partial.executor_cpu, exclusions);
        for (executor, interruptions) in &partial.interruptions {
            for (&began_at, interruption) in interruptions {
                totals.add_interruption(executor, began_at, interruption, exclusions);
            }
        }
        for (start, effects) in totals.fault_effects.clone() {
            if let Some(fault) = exclusions.0.iter().find(|fault| fault.start == start) {
                totals.add_fault(fault, &effects, exclusions, &mut partial.violations);
            }
        }
        let changes = partial.ledger.iter().flat_map(|audit| &audit.standby_changes);
        totals.needless_standby_changes =
            changes.filter(|change| !exclusions.explains_change(change)).cloned().collect();
        let worst_lags = [&totals.samples, &totals.excluded_by_executor_fault]
            .map(|samples| samples.get_maximum(Metric::CommitLag));
        totals.worst_commit_lag = worst_lags.into_iter().fold(totals.worst_commit_lag, Nanos::max);
        totals
    }

    fn add_samples(&mut self, samples: &Samples, is_in_outage: bool) {
        for (&metric, histogram) in &samples.0 {
            let is_kept =
                !is_in_outage || matches!(metric, Metric::CommitLag | Metric::SchedulingDelay);
            let target = if is_kept { &mut self.samples } else { &mut self.excluded_by_outage };
            target.add_histogram(metric, histogram);
        }
    }

    fn add_buckets(&mut self, timeline: &Timeline, partial: &Partial, exclusions: &Exclusions) {
        let (mut scheduled, mut acknowledged, mut updates, mut duration) = (0, 0, 0, 0);
        for index in 0..=timeline.get_bucket(timeline.drain_end) {
            let range = timeline.get_bucket_range(index);
            let is_in_outage = exclusions.overlaps_outage(range.clone());
            if !is_in_outage {
                duration += range.end.min(timeline.window.end).saturating_sub(range.start);
            }
            let Some(bucket) = partial.buckets.get(&index) else { continue };
            self.add_samples(&bucket.samples, is_in_outage);
            scheduled += bucket.scheduled_ticks;
            acknowledged += bucket.acknowledged_ticks;
            updates += if is_in_outage { 0 } else { bucket.acknowledged_updates };
        }
        self.tick_fraction =
            if scheduled == 0 { 1.0 } else { acknowledged as f64 / scheduled as f64 };
        self.updates_per_s = updates as f64 / to_seconds(duration.max(1));
    }

    fn add_interruption(
        &mut self,
        executor: &str,
        began_at: Nanos,
        interruption: &Interruption,
        exclusions: &Exclusions,
    ) {
        let revert_count = interruption.reverted_delegations;
        self.reverts += revert_count;
        self.unrecovered_reverts += interruption.unrecovered_reverts;
        self.protected_reverts += interruption.protected_reverts;
        self.reverted_ticks += interruption.reverted_ticks;
        let cause = exclusions.find_cause(executor, began_at, revert_count > 0);
        if !cause.is_some_and(Fault::permits_reverts) {
            self.healthy_reverts += revert_count - interruption.recovered_reverts;
        }
        if let Some(fault) = cause {
            return self.fault_effects.entry(fault.start).or_default().merge(interruption);
        }
        // An executor's silence is noticed only after a while, so it may precede the outage.
        let end = interruption.latest_resume_at.unwrap_or(began_at).max(began_at);
        let is_in_outage = exclusions.overlaps_outage(began_at..end);
        self.add_samples(&interruption.samples, is_in_outage);
        self.planned_pause = self.planned_pause.max(interruption.longest_move_pause);
        self.lost_ticks += if is_in_outage { 0 } else { interruption.lost_ticks };
        if let Some(applied_at) = interruption.earliest_reverted_ack_at {
            let lag = measure_since(applied_at, interruption.latest_revert_at);
            self.worst_commit_lag = self.worst_commit_lag.max(lag);
        }
        self.unexplained.push((executor.to_owned(), began_at, interruption.clone()));
    }

    fn add_fault(
        &mut self,
        fault: &Fault,
        effects: &Interruption,
        exclusions: &Exclusions,
        violations: &mut Violations,
    ) {
        self.excluded_by_executor_fault.merge(&effects.samples);
        if fault.action == Action::Drain {
            self.planned_pause = self.planned_pause.max(effects.samples.get_maximum(Metric::Pause));
        }
        if let Some(applied_at) = effects.earliest_reverted_ack_at {
            self.worst_commit_lag =
                self.worst_commit_lag.max(fault.start.saturating_sub(applied_at));
        }
        let locked = exclusions.measure_lock(fault, effects);
        // P4 bounds the locks of an executor that stops responding. One that serves its matches
        // throughout a drain hands them over at the rate that the budget allows.
        let is_served = fault.action == Action::Drain
            && effects.reverted_delegations == 0
            && effects.samples.get_maximum(Metric::Pause) < REVERT_DEADLINE;
        let is_late = locked > REVERT_DEADLINE && !is_served;
        if is_late {
            let message = format!(
                "records were still delegated {:.1} s after {:?} of {:?}",
                to_seconds(locked),
                fault.action,
                fault.executors
            );
            violations.add(ViolationKind::LateRevert, message);
        }
        let recovered_at = effects.latest_writable_at.max(effects.latest_resume_at);
        if !exclusions.overlaps_outage(fault.start..recovered_at.unwrap_or(fault.start)) {
            let writable = measure_since(fault.start, effects.latest_writable_at);
            self.worst_writable =
                self.worst_writable.max(writable).max(if is_late { locked } else { 0 });
            self.worst_resume =
                self.worst_resume.max(measure_since(fault.start, effects.latest_resume_at));
            self.lost_ticks += effects.lost_ticks;
        }
    }
}

fn compute_cpu_cores(
    timeline: &Timeline,
    readings: &[(Nanos, f64)],
    exclusions: &Exclusions,
) -> Option<f64> {
    let (mut cpu_s, mut duration) = (0.0, 0);
    for &[(start, before), (end, after)] in readings.array_windows() {
        if timeline.window.contains(&start.midpoint(end)) && !exclusions.overlaps_outage(start..end)
        {
            cpu_s += after - before;
            duration += end - start;
        }
    }
    (!readings.is_empty()).then(|| cpu_s / to_seconds(duration.max(1)))
}

//! Turns a merged partial report and the run's faults into the final report.

mod broadcasts;
mod details;
mod faults;
mod histogram;
mod partial;
#[cfg(test)]
mod tests;
mod totals;

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

pub use broadcasts::Broadcasts;
pub use faults::{Fault, load_faults};
pub use histogram::Histogram;
pub use partial::*;

use crate::clock::to_seconds;
use crate::plan::Timeline;
use crate::scenario::Scenario;
use faults::Exclusions;
use totals::Totals;

const MAX_SCHEDULING_DELAY_MS: f64 = 2.0;

pub const MEASURED_NAMES: [&str; 41] = [
    "violations",
    "healthy_reverts",
    "tick_fraction",
    "updates_per_s",
    "applied_p99_ms",
    "read_p99_ms",
    "direct_write_p99_s",
    "commit_lag_p99_s",
    "commit_lag_s",
    "staleness_p99_s",
    "handback_p99_s",
    "join_p99_s",
    "leave_p99_s",
    "tick_delivery_p99_ms",
    "update_delivery_p99_ms",
    "player_bytes_per_s",
    "spectator_delivery_p99_ms",
    "spectator_pause_s",
    "spectator_bytes_per_s",
    "watcher_bytes_per_s",
    "relay_cpu_cores",
    "feed_lag_p99_s",
    "feed_catch_up_s",
    "writable_s",
    "resume_s",
    "lost_ticks",
    "executor_cpu_cores",
    "ledger_memory_gib",
    "applied_p999_ms",
    "longest_pause_s",
    "planned_pause_s",
    "protected_fraction",
    "longest_unprotected_s",
    "needless_standby_changes",
    "reverts",
    "unrecovered_reverts",
    "protected_reverts",
    "reverted_ticks",
    "block_interval_p99_s",
    "commit_overhead_fraction",
    "scheduling_delay_p99_ms",
];

/// A number in the report. JSON has no infinity, so that is written as the greatest finite number.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            value if value.fract() == 0.0 && value.abs() < 1e15 => {
                serializer.serialize_i64(value as i64)
            }
            value => serializer.serialize_f64(value.min(f64::MAX)),
        }
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let precision = if self.0.fract() == 0.0 || self.0 >= 1000.0 { 0 } else { 4 };
        formatter.pad(&format!("{:.precision$}", self.0))
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub valid: bool,
    pub passed: bool,
    /// A value is `None` if the run had no means to measure it.
    pub measured: BTreeMap<&'static str, Option<Figure>>,
    pub invalid_reasons: Vec<String>,
    /// Missed expectations, and errors that no expectation covers.
    pub failures: Vec<String>,
    pub details: serde_json::Value,
}

impl Report {
    pub fn new(scenario: &Scenario, mut partial: Partial, faults: &[Fault]) -> Self {
        let (timeline, exclusions) = (Timeline::new(scenario), Exclusions(faults));
        std::mem::take(&mut partial.broadcasts).evaluate(
            scenario,
            &timeline,
            &exclusions,
            &mut partial,
        );
        let (checked_count, unchecked_count) =
            (partial.get_count("checked_copies"), partial.get_count("unchecked_copies"));
        if unchecked_count > checked_count {
            partial.invalidate("most copies remained unchecked (see the counter unchecked_copies)");
        }
        let totals = Totals::compute(&timeline, &mut partial, &exclusions);
        let measured = compute_measured(scenario, &partial, &totals);
        let delay = measured["scheduling_delay_p99_ms"].unwrap_or(Figure(0.0));
        if delay.0 > MAX_SCHEDULING_DELAY_MS && scenario.expect.keys().any(|k| k.ends_with("_ms")) {
            partial.invalidate(format!(
                "the generator's p99 scheduling delay is {delay} ms, above {MAX_SCHEDULING_DELAY_MS}"
            ));
        }
        let invalid_reasons = list_messages(&partial.invalid_reasons);
        let mut failures = list_messages(&partial.failures);
        failures.extend(scenario.expect.iter().filter_map(|(key, &limit)| {
            let (bound, name) = key.split_once('_')?;
            match measured[name] {
                Some(Figure(value)) if bound == "max" && value <= limit => None,
                Some(Figure(value)) if bound == "min" && value >= limit => None,
                Some(value) => Some(format!("{name} is {value}, but {key} is {limit}")),
                None => Some(format!("{name} was not measured, but {key} is {limit}")),
            }
        }));
        Self {
            scenario: scenario.name.clone(),
            valid: invalid_reasons.is_empty(),
            passed: invalid_reasons.is_empty() && failures.is_empty(),
            details: details::describe_run(scenario, &partial, &totals, &exclusions),
            measured,
            invalid_reasons,
            failures,
        }
    }
}

fn list_messages(messages: &BTreeMap<String, u64>) -> Vec<String> {
    let format = |(message, &count): (&String, &u64)| match count {
        1 => message.clone(),
        _ => format!("{message} ({count} times)"),
    };
    messages.iter().map(format).collect()
}

fn compute_measured(
    scenario: &Scenario,
    partial: &Partial,
    totals: &Totals,
) -> BTreeMap<&'static str, Option<Figure>> {
    let get_quantile =
        |metric, quantile| to_seconds(totals.samples.compute_quantile(metric, quantile));
    let capacity_per_s =
        f64::from(scenario.cluster.writes_per_s) * f64::from(scenario.cluster.max_write_bytes);
    let ledger = partial.ledger.as_ref();
    let has_visitors = scenario.visitors.joins_per_s > 0.0;
    let relays = partial.processes.iter().filter(|process| process.name.starts_with("relay-"));
    let has_spectators = scenario.spectators.count > 0;
    let has_checked_players = scenario.match_groups.iter().any(|group| group.subscribe);
    let compute_download = |receiver| {
        let download = partial.downloads.get(&receiver).filter(|sum| sum.receiver_s > 0.0)?;
        Some(download.byte_count as f64 / download.receiver_s)
    };
    let values: [Option<f64>; MEASURED_NAMES.len()] = [
        Some(partial.violations.count() as f64),
        Some(totals.healthy_reverts as f64),
        Some(totals.tick_fraction),
        Some(totals.updates_per_s),
        Some(get_quantile(Metric::Applied, 0.99) * 1e3),
        Some(get_quantile(Metric::Read, 0.99) * 1e3),
        Some(get_quantile(Metric::DirectWrite, 0.99)),
        Some(get_quantile(Metric::CommitLag, 0.99)),
        Some(to_seconds(totals.worst_commit_lag)),
        Some(get_quantile(Metric::Staleness, 0.99)),
        Some(get_quantile(Metric::Handback, 0.99)),
        has_visitors.then(|| get_quantile(Metric::Join, 0.99)),
        has_visitors.then(|| get_quantile(Metric::Leave, 0.99)),
        Some(1e3 * get_quantile(Metric::TickDelivery, 0.99)),
        has_checked_players.then(|| 1e3 * get_quantile(Metric::UpdateDelivery, 0.99)),
        compute_download(Receiver::Player),
        has_spectators.then(|| 1e3 * get_quantile(Metric::SpectatorDelivery, 0.99)),
        has_spectators.then(|| to_seconds(partial.longest_spectator_pause)),
        compute_download(Receiver::Spectator),
        compute_download(Receiver::Watcher),
        relays.map(|process| process.cpu_cores).reduce(|sum, cores| sum + cores),
        totals
            .samples
            .0
            .contains_key(&Metric::FeedLag)
            .then(|| get_quantile(Metric::FeedLag, 0.99)),
        totals.samples.0.get(&Metric::FeedCatchUp).map(|samples| to_seconds(samples.maximum)),
        Some(to_seconds(totals.worst_writable)),
        Some(to_seconds(totals.worst_resume)),
        Some(totals.lost_ticks as f64),
        totals.executor_cpu_cores,
        partial.ledger_memory_bytes.map(|byte_count| byte_count as f64 / f64::from(1 << 30)),
        Some(get_quantile(Metric::Applied, 0.999) * 1e3),
        Some(to_seconds(partial.longest_pause)),
        Some(to_seconds(totals.planned_pause)),
        (partial.standby_requested_s > 0.0)
            .then(|| partial.standby_attached_s / partial.standby_requested_s),
        (partial.standby_requested_s > 0.0).then_some(partial.longest_unprotected_s),
        ledger.map(|_| totals.needless_standby_changes.len() as f64),
        Some(totals.reverts as f64),
        Some(totals.unrecovered_reverts as f64),
        Some(totals.protected_reverts as f64),
        Some(totals.reverted_ticks as f64),
        ledger.map(|audit| to_seconds(audit.block_intervals.compute_quantile(0.99))),
        ledger.map(|a| a.commit_overhead_bytes as f64 / (capacity_per_s * scenario.duration_s)),
        Some(get_quantile(Metric::SchedulingDelay, 0.99) * 1e3),
    ];
    MEASURED_NAMES.into_iter().zip(values.map(|value| value.map(Figure))).collect()
}

/// The summary for a terminal.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for name in MEASURED_NAMES {
            if let Some(value) = self.measured[name] {
                writeln!(formatter, "{name:<26}{value:>12}")?;
            }
        }
        for (kind, group) in self.details["violations"].as_object().into_iter().flatten() {
            writeln!(
                formatter,
                "violation: {kind} ({}): {}",
                group["count"], group["examples"][0]
            )?;
        }
        self.invalid_reasons.iter().try_for_each(|text| writeln!(formatter, "invalid: {text}"))?;
        self.failures.iter().try_for_each(|text| writeln!(formatter, "failed: {text}"))?;
        let verdict = match self {
            Self { passed: true, .. } => "passed",
            Self { valid: true, .. } => "failed",
            _ => "is invalid",
        };
        write!(formatter, "{} {verdict}", self.scenario)
    }
}

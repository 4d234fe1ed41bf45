//! The `details` object of the report. Times are seconds since the start of the measured window.

use std::fs;

use leasehold_checker::Nanos;
use serde_json::{Value, json};

use super::faults::Exclusions;
use super::totals::{Totals, measure_since};
use super::{Figure, Histogram, Interruption, LedgerAudit, Metric, Partial, Samples};
use crate::clock::to_seconds;
use crate::plan::Timeline;
use crate::scenario::Scenario;

const MAX_LISTED_INTERRUPTIONS: usize = 100;

pub(super) fn describe_run(
    scenario: &Scenario,
    partial: &Partial,
    totals: &Totals,
    exclusions: &Exclusions,
) -> Value {
    let timeline = Timeline::new(scenario);
    let to_offset = |time: Nanos| Figure(to_seconds(time) - scenario.warmup_s);
    let faults = exclusions.0.iter().map(|fault| {
        let effects = totals.fault_effects.get(&fault.start);
        json!({
            "action": fault.action,
            "nodes": fault.executors.iter().chain(&fault.voters).chain(&fault.archives).chain(&fault.relays).collect::<Vec<_>>(),
            "start_s": to_offset(fault.start),
            "end_s": to_offset(fault.end),
            "recovered_s": to_offset(fault.recovered_at),
            "effects": effects.map(|effects| describe_effects(fault.start, effects)),
            "locked_with_quorum_s":
                effects.map(|effects| Figure(to_seconds(exclusions.measure_lock(fault, effects)))),
        })
    });
    let unexplained = totals.unexplained.iter().map(|(executor, began_at, interruption)| {
        let effects = describe_effects(*began_at, interruption);
        json!({ "executor": executor, "start_s": to_offset(*began_at), "effects": effects })
    });
    let needless_changes = totals.needless_standby_changes.iter().map(
        |change| json!({ "at_s": to_offset(change.sealed_at), "executors": change.executors }),
    );
    let outages =
        exclusions.list_outage_ranges().map(|range| [range.start, range.end].map(to_offset));
    json!({
        "seed": scenario.seed,
        "violations": partial.violations,
        "percentiles": describe_samples(&totals.samples),
        "exclusions": {
            "executor_fault": describe_samples(&totals.excluded_by_executor_fault),
            "ledger_outage": describe_samples(&totals.excluded_by_outage),
            "ledger_outage_ranges_s": outages.collect::<Vec<_>>(),
        },
        "faults": faults.collect::<Vec<_>>(),
        "interruptions_without_fault": unexplained.take(MAX_LISTED_INTERRUPTIONS).collect::<Vec<_>>(),
        "needless_standby_changes":
            needless_changes.take(MAX_LISTED_INTERRUPTIONS).collect::<Vec<_>>(),
        "counters": partial.counters,
        "ledger": partial.ledger.as_ref().map(|audit| describe_ledger(audit, scenario.duration_s)),
        "processes": partial.processes,
        "hardware": describe_hardware(),
        "time_series": describe_time_series(&timeline, partial),
    })
}

fn describe_effects(start: Nanos, effects: &Interruption) -> Value {
    let to_delay =
        |time: Option<Nanos>| time.map(|_| Figure(to_seconds(measure_since(start, time))));
    json!({
        "matches": effects.match_count,
        "reverts": effects.reverted_delegations,
        "unrecovered_reverts": effects.unrecovered_reverts,
        "protected_reverts": effects.protected_reverts,
        "recovered_reverts": effects.recovered_reverts,
        "reverted_ticks": effects.reverted_ticks,
        "lost_ticks": effects.lost_ticks,
        "confirmed_probes": effects.confirmed_probes,
        "writable_s": to_delay(effects.latest_writable_at),
        "resume_s": to_delay(effects.latest_resume_at),
        "pause": effects.samples.0.get(&Metric::Pause).map(describe_histogram),
    })
}

fn describe_histogram(histogram: &Histogram) -> Value {
    let get_quantile = |quantile| Figure(to_seconds(histogram.compute_quantile(quantile)));
    json!({
        "count": histogram.count(),
        "p50_s": get_quantile(0.5),
        "p90_s": get_quantile(0.9),
        "p99_s": get_quantile(0.99),
        "p999_s": get_quantile(0.999),
        "max_s": get_quantile(1.0),
    })
}

fn describe_samples(samples: &Samples) -> Value {
    let histograms = samples.0.iter().map(|(metric, h)| (metric, describe_histogram(h)));
    json!(histograms.collect::<std::collections::BTreeMap<_, _>>())
}

fn describe_ledger(audit: &LedgerAudit, duration_s: f64) -> Value {
    json!({
        "blocks": audit.block_count,
        "bytes_per_s": audit.byte_count as f64 / duration_s,
        "writes_per_s": audit.writes_by_class.values().sum::<u64>() as f64 / duration_s,
        "writes_by_class": audit.writes_by_class,
        "checkpoints_per_s": audit.checkpoint_count as f64 / duration_s,
        "standby_changes": audit.standby_changes.len(),
        "block_interval": describe_histogram(&audit.block_intervals),
    })
}

/// Interrupted matches are not in the percentiles of the series.
fn describe_time_series(timeline: &Timeline, partial: &Partial) -> Vec<Value> {
    let step_s = to_seconds(timeline.bucket_nanos);
    let describe_bucket = |(&index, bucket): (&u32, &super::Bucket)| {
        let get_p99 = |metric| Figure(to_seconds(bucket.samples.compute_quantile(metric, 0.99)));
        json!({
            "at_s": Figure(f64::from(index) * step_s),
            "scheduled_ticks": bucket.scheduled_ticks,
            "acknowledged_ticks": bucket.acknowledged_ticks,
            "updates_per_s": Figure(bucket.acknowledged_updates as f64 / step_s),
            "applied_p99_s": get_p99(Metric::Applied),
            "commit_lag_p99_s": get_p99(Metric::CommitLag),
            "read_p99_s": get_p99(Metric::Read),
            "direct_write_p99_s": get_p99(Metric::DirectWrite),
            "scheduling_delay_p99_s": get_p99(Metric::SchedulingDelay),
        })
    };
    partial.buckets.iter().map(describe_bucket).collect()
}

fn describe_hardware() -> Value {
    let read_field = |path: &str, name: &str| {
        let text = fs::read_to_string(path).ok()?;
        let line = text.lines().find(|line| line.starts_with(name))?;
        Some(line.split_once(':')?.1.trim().to_owned())
    };
    let read_line = |path: &str| fs::read_to_string(path).ok().map(|text| text.trim().to_owned());
    json!({
        "cpu": read_field("/proc/cpuinfo", "model name"),
        "cores": std::thread::available_parallelism().ok(),
        "memory": read_field("/proc/meminfo", "MemTotal"),
        "kernel": read_line("/proc/sys/kernel/osrelease"),
        "load_average": read_line("/proc/loadavg"),
        "architecture": std::env::consts::ARCH,
    })
}

//! The mergeable result of some of a run's shards.
//!
//! Faults may be named only at the merge, so a partial report applies neither exclusion. It keeps
//! samples apart instead: by time for ledger outages, and by interruption for executor faults.

use std::collections::BTreeMap;

use leasehold_checker::{Nanos, Violations};
use serde::{Deserialize, Serialize};

use super::{Broadcasts, Histogram};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    Applied,
    CommitLag,
    Staleness,
    Handback,
    Read,
    DirectWrite,
    Delegate,
    SchedulingDelay,
    Join,
    Leave,
    /// The longest pause of each match during an interruption.
    Pause,
    /// From when a program's tick was due until a player received it.
    TickDelivery,
    /// From a block's seal until a consumer had its changes.
    FeedLag,
    /// From the end of a `stop_feed` until a consumer was current.
    FeedCatchUp,
    /// From a transaction's scheduled time until the last player of its match had it.
    UpdateDelivery,
    /// The same for each spectator.
    SpectatorDelivery,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Samples(pub BTreeMap<Metric, Histogram>);

impl Samples {
    #[inline]
    pub fn record(&mut self, metric: Metric, value: Nanos) {
        self.0.entry(metric).or_default().record(value);
    }

    pub fn add_histogram(&mut self, metric: Metric, histogram: &Histogram) {
        self.0.entry(metric).or_default().merge(histogram);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&metric, histogram)| self.add_histogram(metric, histogram));
    }

    pub fn compute_quantile(&self, metric: Metric, quantile: f64) -> Nanos {
        self.0.get(&metric).map_or(0, |histogram| histogram.compute_quantile(quantile))
    }

    pub fn get_maximum(&self, metric: Metric) -> Nanos {
        self.0.get(&metric).map_or(0, |histogram| histogram.maximum)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Receiver {
    Player,
    Spectator,
    Watcher,
}

/// What all receivers of one kind got in the measured window.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Download {
    pub byte_count: u64,
    /// The sum of the times for which each had a match.
    pub receiver_s: f64,
}

/// One step of the time series.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bucket {
    /// Of the requests that completed in it.
    pub samples: Samples,
    /// The remaining fields count the ticks that were scheduled in it.
    pub scheduled_ticks: u64,
    pub acknowledged_ticks: u64,
    pub acknowledged_updates: u64,
}

/// The matches that one executor stopped serving at about the same time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Interruption {
    pub match_count: u64,
    pub samples: Samples,
    pub reverted_delegations: u64,
    /// Those that lost a transaction. Partial reports of version 3 lack this field and the next.
    #[serde(default)]
    pub unrecovered_reverts: u64,
    /// Those of them that had a standby when the interruption began.
    #[serde(default)]
    pub protected_reverts: u64,
    /// The reverted delegations whose executor committed all that it had applied afterwards.
    #[serde(default)]
    pub recovered_reverts: u64,
    pub latest_revert_at: Option<Nanos>,
    /// The earliest ack among the measured ticks that were rolled back or replayed.
    pub earliest_reverted_ack_at: Option<Nanos>,
    pub reverted_ticks: u64,
    /// Without the matches that were sampled for probes.
    pub lost_ticks: u64,
    /// When the last match that was not sampled acknowledged a transaction again.
    pub latest_resume_at: Option<Nanos>,
    pub confirmed_probes: u64,
    pub latest_writable_at: Option<Nanos>,
    /// The send time of the last probe that an interrupted delegation refused.
    pub latest_refused_probe_at: Option<Nanos>,
    /// The same, among the delegations that never served their match again.
    pub latest_unserved_lock_at: Option<Nanos>,
    /// The longest pause among the matches that changed their executor without a revert.
    pub longest_move_pause: Nanos,
}

impl Interruption {
    pub fn merge(&mut self, other: &Self) {
        self.match_count += other.match_count;
        self.samples.merge(&other.samples);
        self.reverted_delegations += other.reverted_delegations;
        self.unrecovered_reverts += other.unrecovered_reverts;
        self.protected_reverts += other.protected_reverts;
        self.recovered_reverts += other.recovered_reverts;
        self.latest_revert_at = self.latest_revert_at.max(other.latest_revert_at);
        self.earliest_reverted_ack_at =
            self.earliest_reverted_ack_at.into_iter().chain(other.earliest_reverted_ack_at).min();
        self.longest_move_pause = self.longest_move_pause.max(other.longest_move_pause);
        self.reverted_ticks += other.reverted_ticks;
        self.lost_ticks += other.lost_ticks;
        self.latest_resume_at = self.latest_resume_at.max(other.latest_resume_at);
        self.confirmed_probes += other.confirmed_probes;
        self.latest_writable_at = self.latest_writable_at.max(other.latest_writable_at);
        self.latest_refused_probe_at =
            self.latest_refused_probe_at.max(other.latest_refused_probe_at);
        self.latest_unserved_lock_at =
            self.latest_unserved_lock_at.max(other.latest_unserved_lock_at);
    }
}

/// What the audit found in the blocks that were sealed in the measured window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LedgerAudit {
    pub block_count: u64,
    pub byte_count: u64,
    pub writes_by_class: BTreeMap<String, u64>,
    pub checkpoint_count: u64,
    /// Bytes that commits were charged for, and that hold no checkpoint.
    pub commit_overhead_bytes: u64,
    pub block_intervals: Histogram,
    pub standby_changes: Vec<StandbyChange>,
}

/// A promotion or a detachment in one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandbyChange {
    pub sealed_at: Nanos,
    /// The primary and the standby. `None` if the audit has not seen that one.
    pub executors: [Option<String>; 2],
    /// The end of a lease caused it.
    pub is_expiry: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub name: String,
    /// The mean over the measured window.
    pub cpu_cores: f64,
    #[serde(default)]
    pub written_bytes_per_s: f64,
    pub peak_memory_bytes: u64,
    /// The greatest sample in each minute of the window, which shows whether the use is flat.
    pub memory_bytes_by_minute: Vec<u64>,
    pub disk_bytes_by_minute: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partial {
    pub buckets: BTreeMap<u32, Bucket>,
    /// By executor name, and by the time at which each began.
    pub interruptions: BTreeMap<String, BTreeMap<Nanos, Interruption>>,
    pub longest_pause: Nanos,
    /// The match seconds in the measured window that asked for a standby, and those with one.
    pub standby_requested_s: f64,
    pub standby_attached_s: f64,
    pub longest_unprotected_s: f64,
    /// The greatest anonymous memory of a voter.
    #[serde(default)]
    pub ledger_memory_bytes: Option<u64>,
    pub counters: BTreeMap<String, u64>,
    pub violations: Violations,
    /// Each fails the run. The value counts its occurrences.
    pub failures: BTreeMap<String, u64>,
    /// Each makes the run invalid.
    pub invalid_reasons: BTreeMap<String, u64>,
    pub ledger: Option<LedgerAudit>,
    pub processes: Vec<ProcessUsage>,
    /// The CPU seconds that all executors together had used, by time.
    pub executor_cpu: Vec<(Nanos, f64)>,
    /// Partial reports of version 3 lack this field and the later ones.
    #[serde(default)]
    pub downloads: BTreeMap<Receiver, Download>,
    #[serde(default)]
    pub broadcasts: Broadcasts,
    #[serde(default)]
    pub longest_spectator_pause: Nanos,
}

/// Messages name keys and numbers, so their variety is unbounded.
const MAX_MESSAGE_COUNT: usize = 50;

fn add_message(messages: &mut BTreeMap<String, u64>, message: String, count: u64) {
    if messages.len() < MAX_MESSAGE_COUNT || messages.contains_key(&message) {
        *messages.entry(message).or_default() += count;
    }
}

impl Partial {
    pub fn add_count(&mut self, name: &str, count: u64) {
        match self.counters.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.counters.insert(name.to_owned(), count)),
        }
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    pub fn add_failure(&mut self, message: impl Into<String>) {
        add_message(&mut self.failures, message.into(), 1);
    }

    pub fn invalidate(&mut self, reason: impl Into<String>) {
        add_message(&mut self.invalid_reasons, reason.into(), 1);
    }

    pub fn add_download(&mut self, receiver: Receiver, download: Download) {
        let total = self.downloads.entry(receiver).or_default();
        total.byte_count += download.byte_count;
        total.receiver_s += download.receiver_s;
    }

    pub fn get_bucket_mut(&mut self, index: u32) -> &mut Bucket {
        self.buckets.entry(index).or_default()
    }

    pub fn get_interruption_mut(&mut self, executor: &str, began_at: Nanos) -> &mut Interruption {
        self.interruptions.entry(executor.to_owned()).or_default().entry(began_at).or_default()
    }

    pub fn merge(&mut self, other: Self) {
        for (index, other_bucket) in other.buckets {
            let bucket = self.get_bucket_mut(index);
            bucket.samples.merge(&other_bucket.samples);
            bucket.scheduled_ticks += other_bucket.scheduled_ticks;
            bucket.acknowledged_ticks += other_bucket.acknowledged_ticks;
            bucket.acknowledged_updates += other_bucket.acknowledged_updates;
        }
        for (executor, interruptions) in &other.interruptions {
            for (&began_at, interruption) in interruptions {
                self.get_interruption_mut(executor, began_at).merge(interruption);
            }
        }
        self.longest_pause = self.longest_pause.max(other.longest_pause);
        self.standby_requested_s += other.standby_requested_s;
        self.standby_attached_s += other.standby_attached_s;
        self.longest_unprotected_s = self.longest_unprotected_s.max(other.longest_unprotected_s);
        other.counters.iter().for_each(|(name, &count)| self.add_count(name, count));
        self.violations.merge(other.violations);
        for (message, count) in other.failures {
            add_message(&mut self.failures, message, count);
        }
        for (message, count) in other.invalid_reasons {
            add_message(&mut self.invalid_reasons, message, count);
        }
        self.ledger = self.ledger.take().or(other.ledger);
        self.ledger_memory_bytes = self.ledger_memory_bytes.max(other.ledger_memory_bytes);
        self.processes.extend(other.processes);
        self.executor_cpu.extend(other.executor_cpu);
        other.downloads.into_iter().for_each(|(receiver, sum)| self.add_download(receiver, sum));
        self.broadcasts.merge(other.broadcasts);
        self.longest_spectator_pause =
            self.longest_spectator_pause.max(other.longest_spectator_pause);
    }
}

//! Runs a range of seeds on all cores.

use std::cell::Cell;
use std::ops::Range;
use std::panic;
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::context::Counters;
use crate::faults::FAULTS;
use crate::{RunOptions, run_simulation};

/// Besides every fault, a suite is expected to reach these.
const RARE_PATHS: &[&str] = &[
    "client.addition_repeated",
    "client.applied_without_ack",
    "client.batch_member_refused",
    "client.batch_member_repeated",
    "client.batch_refused",
    "client.buffer_full",
    "client.bulk_burst",
    "client.displaced",
    "client.invalid_request",
    "client.keys_added",
    "client.message_from_client",
    "client.message_from_program",
    "client.message_lost",
    "client.message_refused",
    "client.quota_tightened",
    "client.read_failed",
    "client.recovering",
    "client.rejected",
    "client.relayed",
    "client.replay_failed",
    "client.replayed",
    "client.resume_conflict",
    "client.revoke_completed",
    "client.rolled_back",
    "client.slot_disconnected",
    "client.slot_reset",
    "client.token_renewed",
    "client.update",
    "client.updates_dropped",
    "client.watch_block",
    "client.watch_ended",
    "client.write_outcome_unknown",
    "client.write_refused",
    "delegation.finished",
    "delegation.lease_expired",
    "delegation.moved",
    "delegation.moved_without_successor",
    "delegation.program_failed",
    "delegation.reassigned",
    "delegation.reserved",
    "delegation.revoked_after_refusals",
    "delegation.revoked_and_returned",
    "delegation.revoked_and_reverted",
    "delegation.revoked_as_unreachable",
    "delegation.successor",
    "delegation.temporary_deleted",
    "delegation.timed_out",
    "executor.applied_tick",
    "executor.commit_expired",
    "executor.compilation_failed",
    "executor.modeled_checkpoint",
    "executor.drained",
    "executor.early_expiry",
    "executor.lease_lost",
    "executor.promoted",
    "executor.switched",
    "executor.stale_commit",
    "executor.standby_detached",
    "executor.revoke_withdrawn",
    "executor.suspended",
    "fee.declined",
    "fee.deposit_returned",
    "fee.earned",
    "fee.overtaken_by_finish",
    "fee.refunded",
    "group.remote_standby",
    "ledger.diverged",
    "lease.expired_by_time",
    "ledger.echo_accepted",
    "ledger.election",
    "ledger.forwarded",
    "ledger.held_credit",
    "ledger.log_compacted",
    "ledger.log_loaded",
    "ledger.log_truncated",
    "ledger.minimum_from_leader",
    "ledger.preview",
    "ledger.moves_requested",
    "ledger.switch_requested",
    "ledger.refused_checkpoint",
    "ledger.refused_delegated",
    "ledger.refused_expired",
    "ledger.refused_gap",
    "ledger.refused_lease_ended",
    "ledger.refused_overloaded",
    "ledger.refused_quota",
    "ledger.refused_stale_delegation",
    "ledger.restart_after_merge",
    "ledger.restart_before_merge",
    "ledger.snapshot_fetch_unused",
    "ledger.snapshot_restored",
    "ledger.torn_write",
    "ledger.undecided",
    "ledger.unsynced_writes_lost",
    "network.connection_limit_reached",
    "network.duplicate",
    "network.large_packet_dropped",
    "network.limited_segment",
    "network.loss",
    "network.queue_overflow",
    "network.reorder",
    "network.stream_delay",
    "presence.committed_after_trap",
    "presence.program_view_checked",
    "presence.view_checked",
    "upgrade.committed",
    "upgrade.failed",
    "upgrade.inherited",
    "recording.entry",
    "recording.entry_outlived_a_holder",
    "recovery.after_expiry",
    "recovery.after_revoke",
    "recovery.closed_as_final",
    "recovery.closed_by_abandonment",
    "recovery.closed_by_successor",
    "recovery.declined_without_loss",
    "recovery.timed_out",
    "recovery.with_key_changes",
    "recovery.with_new_epochs",
    "recovery.with_several_writers",
    "recovery.with_ticks",
];

thread_local! {
    /// The seed and `RunOptions::faults`.
    static CURRENT_RUN: Cell<Option<(u64, RunOptions)>> = const { Cell::new(None) };
}

#[derive(Debug, PartialEq, Eq)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

#[derive(Debug, Default)]
pub struct SuiteReport {
    pub passed_count: u64,
    /// Summed over the runs that passed.
    pub counters: Counters,
    pub failures: Vec<Failure>,
}

impl SuiteReport {
    pub fn list_unreached_paths(&self) -> Vec<&'static str> {
        let paths = FAULTS.iter().map(|(name, _)| name).chain(RARE_PATHS).copied();
        paths.filter(|path| self.counters.get(path).is_none_or(|count| *count == 0)).collect()
    }

    fn merge(mut self, other: Self) -> Self {
        self.passed_count += other.passed_count;
        self.failures.extend(other.failures);
        for (name, count) in other.counters {
            *self.counters.entry(name).or_default() += count;
        }
        self
    }
}

/// A hook, because another run may abort the process before the report.
fn install_panic_hook() {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        default_hook(information);
        if let Some((seed, RunOptions { faults, balancer, upgrade, .. })) = CURRENT_RUN.take() {
            let faults: String =
                faults.iter().flat_map(|pattern| [" --faults ", pattern]).collect();
            let message = information.payload_as_str().and_then(|text| text.lines().next());
            eprintln!("seed {seed} failed: {}", message.unwrap_or_default());
            eprintln!(
                "reproduce with: cargo run --profile simulation -p leasehold-sim -- \
                 --first-seed {seed} --count 1 --trace{faults}{}{}",
                if balancer { " --balancer" } else { "" },
                if upgrade { " --upgrade" } else { "" }
            );
        }
    }));
}

fn run_seed(seed: u64, options: &RunOptions) -> SuiteReport {
    CURRENT_RUN.set(Some((seed, options.clone())));
    let result = panic::catch_unwind(|| run_simulation(seed, options));
    CURRENT_RUN.set(None);
    match result {
        Ok(summary) => {
            SuiteReport { passed_count: 1, counters: summary.counters, failures: Vec::new() }
        }
        Err(payload) => {
            let literal = || payload.downcast_ref::<&str>().map(ToString::to_string);
            let message = payload.downcast_ref().cloned().or_else(literal).unwrap_or_default();
            SuiteReport { failures: vec![Failure { seed, message }], ..Default::default() }
        }
    }
}

/// Starts no further run after `max_failures`.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    max_failures: usize,
    options: &RunOptions,
) -> SuiteReport {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(install_panic_hook);
    let seeds = std::sync::Mutex::new(seeds);
    let failure_count = AtomicUsize::new(0);
    let take_seed = || {
        let seed = seeds.lock().expect("no holder of the lock panics").next();
        seed.filter(|_| failure_count.load(Ordering::Relaxed) < max_failures)
    };
    let run_worker = || {
        (std::iter::from_fn(take_seed).map(|seed| run_seed(seed, options)))
            .inspect(|report| _ = failure_count.fetch_add(report.failures.len(), Ordering::Relaxed))
            .fold(SuiteReport::default(), SuiteReport::merge)
    };
    let mut report = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        (workers.into_iter().map(|worker| worker.join().expect("a worker catches its panics")))
            .fold(SuiteReport::default(), SuiteReport::merge)
    });
    report.failures.sort_by_key(|failure| failure.seed);
    report
}

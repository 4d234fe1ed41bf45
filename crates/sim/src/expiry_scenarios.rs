//! Scripted runs in which executors fail while blocks take seconds.
//!
//! Random runs have no such blocks, because some of their deadlines would then miss P4 (bug 61).

use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::Time;

use crate::cluster::{CLIENTS, Cluster, ProcessIndex, VOTERS};
use crate::context::{Context, Counters, NORMAL_DISK_LATENCY, Phase};
use crate::run::Run;

const START_DURATION: Duration = Duration::from_secs(12);
/// The usual checks allow no revert meanwhile.
const HEALTHY_DURATION: Duration = Duration::from_secs(20);
const FAULT_DURATION: Duration = Duration::from_secs(16);
const OUTAGE_COUNT: u32 = 30;
/// A checkpoint with such a record needs a credit.
const LARGE_RECORD_BYTES: usize = 10_000;

#[derive(Clone, Copy, Debug)]
pub enum ExecutorFailure {
    Kill,
    /// All voters then restart after each block. With `has_blockless_intervals` they also restart
    /// during every second election.
    KillAmidOutages {
        has_blockless_intervals: bool,
    },
    /// It keeps running and serving its clients, so only its self-fence protects P2.
    CutFromLedger,
    /// It revokes its matches, and lacks the credit to return them.
    CutFromClients,
    /// It has the credit to move or return its matches.
    CutFromClientsWithCredit,
    /// It revokes its matches, and is cut from the ledger before its feed shows that.
    MissedRevoke,
}

#[derive(Clone, Copy, Debug)]
pub struct ExpiryScenario {
    /// Each sync takes up to this long, and at least half as long.
    pub max_sync: Duration,
    pub blocks_udp: bool,
    pub failure: ExecutorFailure,
}

/// Returns the run's counters. Panics if a promise is broken.
pub fn run_expiry_scenario(seed: u64, scenario: ExpiryScenario) -> Counters {
    let mut run = Run::start(Context::new(seed, false, Cluster::create_plain), &[]);
    run.world.context.udp_faults.block_counts.fill(scenario.blocks_udp.into());
    run.run_for(START_DURATION);
    // The owners now keep their matches alive, and revoke none.
    run.world.context.phase = Phase::Recovery;
    if let ExecutorFailure::CutFromClients = scenario.failure {
        run.world.context.padding_bytes = Some(LARGE_RECORD_BYTES);
    }
    let max_us = scenario.max_sync.as_micros() as u64;
    run.world.context.disk_latencies.fill(max_us / 2..max_us);
    let delay = run.world.context.draw_duration(0..max_us);
    run.run_for(HEALTHY_DURATION + delay);

    let get_engine =
        |index: ProcessIndex| &run.world.processes[index].get_executor().expect("it runs").engine;
    let executors = run.world.context.cluster.executors.clone();
    let count_unprotected = |&index: &ProcessIndex| {
        let status = get_engine(index).get_status(Time::ZERO);
        status.delegation_count - status.protected_count
    };
    let executor = executors.max_by_key(count_unprotected).expect("the cluster has executors");
    let mut links = Vec::new();
    let mut cut_executor = |run: &mut Run, peers: Range<ProcessIndex>| {
        for (from, to) in peers.flat_map(|peer| [(executor, peer), (peer, executor)]) {
            run.world.context.network.block_link(from, to);
            links.push((from, to));
        }
    };
    match scenario.failure {
        ExecutorFailure::Kill | ExecutorFailure::KillAmidOutages { .. } => {
            run.world.stop_process(executor)
        }
        ExecutorFailure::CutFromLedger | ExecutorFailure::CutFromClientsWithCredit => {}
        ExecutorFailure::CutFromClients => {
            run.world.context.network.credit_fault_counts[executor] = 1
        }
        ExecutorFailure::MissedRevoke => {
            cut_executor(&mut run, CLIENTS);
            run.run_until(FAULT_DURATION, |Context { checker, .. }| {
                let mut numbers = checker.list_active_delegations().iter();
                numbers.any(|&number| checker.get_state().is_revoked(number))
            });
        }
    }
    if let ExecutorFailure::CutFromClients | ExecutorFailure::CutFromClientsWithCredit =
        scenario.failure
    {
        // The last transactions before the cut must be uncommitted.
        run.run_for(Duration::from_secs(2));
        cut_executor(&mut run, CLIENTS);
    } else {
        cut_executor(&mut run, VOTERS);
        run.world.context.checker.record_executor_fault(executor);
    }
    match scenario.failure {
        ExecutorFailure::KillAmidOutages { has_blockless_intervals } => {
            repeat_outages(&mut run, has_blockless_intervals);
        }
        _ => run.run_for(FAULT_DURATION),
    }

    let context = &mut run.world.context;
    context.disk_latencies.fill(NORMAL_DISK_LATENCY);
    (context.padding_bytes, context.network.credit_fault_counts[executor]) = (None, 0);
    links.into_iter().for_each(|(from, to)| context.unblock_link(from, to));
    run.world.start_process(executor);
    run.finish().counters
}

fn repeat_outages(run: &mut Run, has_blockless_intervals: bool) {
    for index in 0..OUTAGE_COUNT {
        let height = run.world.context.checker.get_height();
        let is_short = has_blockless_intervals && index % 2 == 1;
        let timeout = if is_short { Duration::from_millis(900) } else { FAULT_DURATION };
        run.run_until(timeout, |context| context.checker.get_height() > height);
        restart_voters(run);
    }
}

pub(crate) fn restart_voters(run: &mut Run) {
    VOTERS.for_each(|voter| run.world.stop_process(voter));
    run.run_for(Duration::from_millis(300));
    VOTERS.for_each(|voter| run.world.start_process(voter));
}

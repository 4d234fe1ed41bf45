//! Scripted runs in which executors fail while blocks take seconds.
//!
//! Random runs have no such blocks, because the deadlines that count blocks would then miss P4.

use std::time::Duration;

use rand::Rng;

use crate::cluster::{Cluster, EXECUTORS, VOTERS};
use crate::context::{Context, Counters, NORMAL_DISK_LATENCY, Phase};
use crate::run::Run;

const START_DURATION: Duration = Duration::from_secs(12);
/// The usual checks allow no revert meanwhile.
const HEALTHY_DURATION: Duration = Duration::from_secs(20);
const FAULT_DURATION: Duration = Duration::from_secs(16);

#[derive(Clone, Copy, Debug)]
pub enum ExecutorFailure {
    Kill,
    /// It keeps running and serving its clients, so only its self-fence protects P2.
    CutFromLedger,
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
    let max_us = scenario.max_sync.as_micros() as u64;
    run.world.context.disk_latencies.fill(max_us / 2..max_us);
    let delay = run.world.context.draw_duration(0..max_us);
    run.run_for(HEALTHY_DURATION + delay);

    let executor = run.world.context.rng.random_range(EXECUTORS.start..EXECUTORS.start + 3);
    let links: Vec<_> = VOTERS.flat_map(|voter| [(executor, voter), (voter, executor)]).collect();
    links.iter().for_each(|&(from, to)| run.world.context.network.block_link(from, to));
    if let ExecutorFailure::Kill = scenario.failure {
        run.world.stop_process(executor);
    }
    run.world.context.checker.record_executor_fault(executor);
    run.run_for(FAULT_DURATION);

    run.world.context.disk_latencies.fill(NORMAL_DISK_LATENCY);
    links.into_iter().for_each(|(from, to)| run.world.context.unblock_link(from, to));
    run.world.start_process(executor);
    run.finish().counters
}

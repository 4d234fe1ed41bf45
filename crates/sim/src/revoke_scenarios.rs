//! Scripted runs in which matches are revoked while blocks take seconds, and their executor has a fault.
//!
//! Beside the usual checks, P4's 15 s count from the owner's call or the clients' cut, and
//! continue across moves and promotions.

use std::collections::BTreeSet;
use std::time::Duration;

use leasehold_protocol::{Assignment, DelegationNumber, EndReason, Time};

use crate::checker::{Checker, MAX_LOCKED_TIME};
use crate::cluster::{CLIENTS, Cluster, ProcessIndex, VOTERS, parse_executor_name};
use crate::context::{Context, Counters, NORMAL_DISK_LATENCY, Phase};
use crate::expiry_scenarios::restart_voters;
use crate::run::Run;

const START_DURATION: Duration = Duration::from_secs(12);
/// Lets the recent blocks predict the next ones.
const SLOW_DURATION: Duration = Duration::from_secs(15);
/// A checkpoint with such a record needs longer than a revoke's deadline on the slow link.
const LARGE_RECORD_BYTES: usize = 60_000;
const SLOW_BYTES_PER_S: u64 = 8_000;

#[derive(Clone, Copy, Debug)]
pub enum LedgerFault {
    /// Each sync takes up to this long, and at least nine tenths as long.
    SlowSyncs(Duration),
    /// All voters restart after each block.
    Outages,
    /// Both `SlowSyncs` and `Outages`.
    SlowOutages(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrimaryFault {
    None,
    SlowLink,
    CutFromLedger,
    Kill,
    /// This long after the revoke or the cut.
    LateKill(Duration),
}

#[derive(Clone, Copy, Debug)]
pub struct RevokeScenario {
    pub ledger: LedgerFault,
    pub primary: PrimaryFault,
    /// The clients lose all executors. Otherwise the owners revoke the matches of the faulty one.
    pub is_automatic: bool,
}

/// Returns the active delegation that continues `number` after its moves, if there is one.
fn find_current(checker: &Checker, mut number: DelegationNumber) -> Option<DelegationNumber> {
    while let Some(end) = checker.find_delegation(number)?.end {
        let successor = end.continuation.get_successor().filter(|_| end.reason == EndReason::Moved);
        number = successor?.number;
    }
    Some(number)
}

fn find_assignment(checker: &Checker, number: DelegationNumber) -> Option<Assignment> {
    Some(checker.find_delegation(number)?.assignment)
}

/// Returns the run's counters. Panics if a promise is broken.
pub fn run_revoke_scenario(seed: u64, mut scenario: RevokeScenario) -> Counters {
    let mut run = Run::start(Context::new(seed, false, Cluster::create_plain), &[]);
    run.run_for(START_DURATION);
    // The owners now keep their matches alive.
    run.world.context.phase = Phase::Recovery;
    run.run_for(Duration::from_secs(2));
    if let LedgerFault::SlowSyncs(max_sync) | LedgerFault::SlowOutages(max_sync) = scenario.ledger {
        let max_us = max_sync.as_micros() as u64;
        run.world.context.disk_latencies.fill(max_us * 9 / 10..max_us);
        let delay = run.world.context.draw_duration(0..max_us);
        run.run_for(SLOW_DURATION + delay);
    }

    let count_protected = |&index: &ProcessIndex| {
        let node = run.world.processes[index].get_executor().expect("it runs");
        node.engine.get_status(Time::ZERO).protected_count
    };
    let executors = run.world.context.cluster.executors.clone();
    let primary = executors.clone().max_by_key(count_protected).expect("there are executors");
    let (mut cut_pairs, mut slow_links) = (Vec::new(), None);
    match scenario.primary {
        PrimaryFault::None | PrimaryFault::LateKill(_) => {}
        PrimaryFault::SlowLink => {
            let context = &mut run.world.context;
            slow_links = Some(context.limit_bandwidth(primary, VOTERS, SLOW_BYTES_PER_S));
            context.padding_bytes = Some(LARGE_RECORD_BYTES);
            run.run_for(Duration::from_millis(500));
        }
        PrimaryFault::CutFromLedger => cut_pairs.extend(VOTERS.map(|voter| [primary, voter])),
        PrimaryFault::Kill => run.world.stop_process(primary),
    }
    let context = &mut run.world.context;
    match scenario.is_automatic {
        true => cut_pairs.extend(
            CLIENTS.flat_map(|client| executors.clone().map(move |executor| [client, executor])),
        ),
        false => {
            let is_on_primary = |&number: &DelegationNumber| {
                let info = context.checker.find_delegation(number).expect("it is active");
                parse_executor_name(&info.executor) == primary
            };
            let active = context.checker.list_active_delegations().iter().copied();
            context.due_revokes = active.filter(is_on_primary).collect();
        }
    }
    let cut_links = Vec::from_iter(cut_pairs.iter().flat_map(|&[a, b]| [(a, b), (b, a)]));
    cut_links.iter().for_each(|&(from, to)| context.network.block_link(from, to));
    let (start_time, requested) = (run.available_time, context.due_revokes.clone());
    run.run_for(Duration::from_millis(200));
    let context = &mut run.world.context;
    // Only a match with an open handle is revoked or reported.
    let mut locked: BTreeSet<_> = match scenario.is_automatic {
        true => context.checker.iterate_unreachable().collect(),
        false => &requested - &std::mem::take(&mut context.due_revokes),
    };
    let initial =
        Vec::from_iter(locked.iter().map(|&number| find_assignment(&context.checker, number)));
    loop {
        let mut timeout = MAX_LOCKED_TIME;
        if let PrimaryFault::LateKill(delay) = scenario.primary {
            match delay.saturating_sub(run.available_time - start_time) {
                Duration::ZERO => {
                    run.world.stop_process(primary);
                    scenario.primary = PrimaryFault::Kill;
                }
                remaining => timeout = remaining,
            }
        }
        if matches!(scenario.primary, PrimaryFault::CutFromLedger | PrimaryFault::Kill) {
            run.world.context.checker.record_executor_fault(primary);
        }
        if locked.is_empty() {
            break;
        }
        let height = run.world.context.checker.get_height();
        run.run_until(timeout, |context| context.checker.get_height() > height);
        let (checker, locked_time) = (&run.world.context.checker, run.available_time - start_time);
        assert!(locked_time <= MAX_LOCKED_TIME, "P4: {locked:?} are locked for {locked_time:?}");
        locked = locked.into_iter().filter_map(|number| find_current(checker, number)).collect();
        // A token's expiry ends its reports. Beside a slow link, another executor has its own 15 s.
        locked.retain(|&number| match initial.contains(&find_assignment(checker, number)) {
            _ if !scenario.is_automatic => true,
            true => checker.iterate_unreachable().any(|other| other == number),
            false => scenario.primary == PrimaryFault::None,
        });
        if matches!(scenario.ledger, LedgerFault::Outages | LedgerFault::SlowOutages(_))
            && checker.get_height() > height
        {
            restart_voters(&mut run);
        }
    }

    let context = &mut run.world.context;
    context.disk_latencies.fill(NORMAL_DISK_LATENCY);
    context.padding_bytes = None;
    slow_links.into_iter().for_each(|links| context.lift_bandwidth_limit(links));
    cut_links.into_iter().for_each(|(from, to)| context.unblock_link(from, to));
    run.world.start_process(primary);
    run.finish().counters
}

//! Scripted runs in which large checkpoints meet one long fault of the path to the leader.
//!
//! All executors stay healthy, so the usual checks allow no revoke and no revert. Random runs have
//! too few large checkpoints and too short faults for that, and cannot require progress.

use std::time::Duration;

use crate::cluster::{Cluster, EXECUTORS, VOTERS};
use crate::context::{Context, Phase};
use crate::expiry_scenarios::restart_voters;
use crate::run::Run;

const START_DURATION: Duration = Duration::from_secs(12);
/// Lets the routes and the windows settle before the fault.
const WARM_UP_DURATION: Duration = Duration::from_secs(6);
const FAULT_DURATION: Duration = Duration::from_secs(40);
/// The commits that were in flight at the fault's start do not count as progress.
const UNCOUNTED_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    /// Limits all that the other voters and the executors send to the leader.
    SlowLeaderLink { bytes_per_s: u64, max_queue_bytes: Option<usize> },
    /// Drops the large packets of the other voters and the executors to the leader.
    LargePacketLoss,
    /// Closes each connection from an executor to a voter after this many bytes.
    ConnectionLimit(usize),
    /// Delays each message between the executors and the voters by this long, in both directions.
    Delay(Duration),
    /// As `Delay`, also for TCP's handshakes and acknowledgements. With `restarts_voters`, all voters
    /// restart once the delay is steady.
    PacketDelay { delay: Duration, restarts_voters: bool },
    /// Delays a quarter of the executors' messages by up to this long, in both directions.
    RandomDelays(Duration),
    /// Limits each executor's link to the voters, and restarts the leader periodically.
    RepeatedElections { bytes_per_s: u64, period: Duration },
}

#[derive(Clone, Copy, Debug)]
pub struct LinkScenario {
    pub fault: LinkFault,
    /// The executors reach only the first this many followers. `None` lets them reach every voter.
    pub follower_count: Option<usize>,
    /// The size of the record that each transaction rewrites.
    pub record_bytes: usize,
}

/// Returns the number of large checkpoints that commit during the fault. Panics if a promise is broken.
pub fn run_link_scenario(seed: u64, scenario: LinkScenario) -> u64 {
    let mut run = Run::start(Context::new(seed, false, Cluster::create_plain), &[]);
    run.run_for(START_DURATION);
    let leader = run.world.find_current_leader().expect("a run without faults has a leader");
    let context = &mut run.world.context;
    // The owners now keep their matches alive, and revoke none.
    context.phase = Phase::Recovery;
    let followers = VOTERS.filter(|&voter| voter != leader);
    let cut_voters = scenario
        .follower_count
        .into_iter()
        .flat_map(|count| followers.clone().skip(count).chain([leader]));
    let executors = context.cluster.executors.clone();
    let cut_links: Vec<_> = cut_voters
        .flat_map(|voter| {
            executors.clone().flat_map(move |executor| [(executor, voter), (voter, executor)])
        })
        .collect();
    cut_links.iter().for_each(|&(from, to)| context.network.block_link(from, to));
    // An upload is only sure to meet an election if it starts on the slow link.
    if !matches!(scenario.fault, LinkFault::RepeatedElections { .. }) {
        context.padding_bytes = Some(scenario.record_bytes);
    }
    run.run_for(WARM_UP_DURATION);

    let context = &mut run.world.context;
    context.padding_bytes = Some(scenario.record_bytes);
    let path = [0..EXECUTORS.end, leader..leader + 1];
    let (mut links, mut election_period) = (Vec::new(), None);
    match scenario.fault {
        LinkFault::SlowLeaderLink { bytes_per_s, max_queue_bytes } => {
            links.push(context.network.bandwidth.add_link(path, bytes_per_s, max_queue_bytes));
        }
        LinkFault::LargePacketLoss => context.network.packet_filter.paths.push(path),
        LinkFault::ConnectionLimit(max_bytes) => {
            context.network.connection_limits.extend(executors.map(|index| (index, max_bytes)));
        }
        LinkFault::Delay(delay) => context.network.ledger_delay = delay,
        LinkFault::PacketDelay { delay, restarts_voters } => {
            (context.network.ledger_delay, context.network.delays_packets) = (delay, true);
            if restarts_voters {
                run.run_for(START_DURATION);
                restart_voters(&mut run);
            }
        }
        LinkFault::RandomDelays(max_delay) => {
            context.network.max_random_delay = max_delay;
            context.network.delay_fault_counts[executors].fill(1);
        }
        LinkFault::RepeatedElections { bytes_per_s, period } => {
            links.extend(
                executors
                    .flat_map(|executor| context.limit_bandwidth(executor, VOTERS, bytes_per_s)),
            );
            election_period = Some(period);
        }
    }
    let count_checkpoints =
        |run: &Run| run.world.context.counters.get("ledger.large_checkpoint").copied().unwrap_or(0);
    run.run_for(UNCOUNTED_DURATION);
    let (initial_count, end_time) =
        (count_checkpoints(&run), run.world.context.now + FAULT_DURATION);
    while run.world.context.now < end_time {
        if let Some(leader) = election_period.and(run.world.find_current_leader()) {
            run.world.stop_process(leader);
            run.world.start_process(leader);
        }
        run.run_for(election_period.unwrap_or(FAULT_DURATION));
    }
    let checkpoint_count = count_checkpoints(&run) - initial_count;

    let context = &mut run.world.context;
    (context.padding_bytes, context.network.ledger_delay) = (None, Duration::ZERO);
    context.network.connection_limits.clear();
    context.network.delay_fault_counts.fill(0);
    links.into_iter().for_each(|link| context.network.bandwidth.lift_limit(link));
    for path in context.network.packet_filter.paths.clone() {
        context.remove_packet_filter(&path);
    }
    cut_links.into_iter().for_each(|(from, to)| context.unblock_link(from, to));
    run.finish();
    checkpoint_count
}

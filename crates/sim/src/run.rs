//! One run: a phase with faults that tests safety, then phases without that also test liveness.

use std::time::Duration;

use leasehold_protocol::{Height, StateHash, Time};

use crate::checker::LedgerSample;
use crate::cluster::{CLIENTS, Cluster, PROCESS_COUNT, VOTERS};
use crate::context::{Context, Counters, Phase};
use crate::faults::{FAULTS, Faults, OPTIONAL_FAULTS};
use crate::liveness::{
    describe_missing_recovery, describe_unfinished_drain, describe_unfinished_work,
};
use crate::world::{Program, World};

pub const FAULT_PHASE_BLOCKS: Height = Height(150);
/// Covers an election, the expiry of a lease, and the longest backoff from a standby.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(45);
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(90);
const IDLE_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Three connected, recovered voters must commit a block within this time. It covers two elections
/// and a snapshot transfer.
const MAX_STALL: Duration = Duration::from_secs(8);
const MAX_HEALTHY_BLOCK_AGE: Duration = Duration::from_secs(1);

const MAX_STEP: Duration = Duration::from_millis(200);

#[derive(Debug, PartialEq, Eq)]
pub struct RunSummary {
    pub counters: Counters,
    pub state_hash: StateHash,
}

/// Apart from the seed, only `faults`, `balancer` and `upgrade` affect the result of a run.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct RunOptions {
    /// Draw only the faults whose name contains one of these comma-separated strings.
    #[arg(long, value_delimiter = ',', value_parser = parse_fault_pattern)]
    pub faults: Vec<String>,
    /// Let all clients but one reach the ledger through a load balancer that has no health checks.
    #[arg(long)]
    pub balancer: bool,
    /// Start with the previous release's version and some of its nodes, and upgrade under faults.
    #[arg(long)]
    pub upgrade: bool,
    /// Print each fault and protocol step.
    #[arg(long)]
    pub trace: bool,
}

fn parse_fault_pattern(pattern: &str) -> Result<String, String> {
    let names: Vec<_> = FAULTS.iter().chain(OPTIONAL_FAULTS).map(|(name, _)| *name).collect();
    match names.iter().any(|name| name.contains(pattern)) {
        true => Ok(pattern.to_owned()),
        false => Err(format!("it matches none of {}", names.join(", "))),
    }
}

pub(crate) struct Run {
    pub world: World,
    faults: Faults,
    /// The time so far with three connected, recovered voters.
    pub available_time: Duration,
    sample_time: Time,
    was_available: bool,
    sampled_height: Height,
    stall: Duration,
    block_age: Duration,
}

/// Panics if a promise is broken.
pub fn run_simulation(seed: u64, options: &RunOptions) -> RunSummary {
    let mut context = Context::new(seed, options.trace, Cluster::draw);
    context.cluster.has_balancer = options.balancer;
    if options.upgrade {
        context.plan_upgrade();
    }
    let mut run = Run::start(context, &options.faults);
    while run.world.context.checker.get_height() < FAULT_PHASE_BLOCKS {
        // Faults that never let the ledger recover would make the run endless.
        if run.sample_time - Time::ZERO < Duration::from_secs(60 + run.sampled_height.0 * 2)
            && run.faults.wait_for_due_fault(&mut run.world)
        {
            // An executor can renew its lease between the end of one fault and the start of this one.
            if run.world.context.now > run.sample_time {
                run.check_deadlines();
            }
            run.faults.start_fault(&mut run.world);
        }
        run.take_step();
        let elapsed = run.sample_time - Time::ZERO;
        assert!(elapsed < Duration::from_secs(600), "liveness: the ledger does not recover");
    }
    run.finish()
}

impl Run {
    pub fn start(context: Context, fault_patterns: &[String]) -> Self {
        context.write_trace(PROCESS_COUNT, format_args!("{:?}", context.cluster));
        let mut world = World::start(context);
        Self {
            faults: Faults::new(&mut world, fault_patterns),
            world,
            available_time: Duration::ZERO,
            sample_time: Time::ZERO,
            was_available: false,
            sampled_height: Height(0),
            stall: Duration::ZERO,
            block_age: Duration::ZERO,
        }
    }

    /// Takes steps without starting a fault.
    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// As `run_for`, but returns at the first input after which `is_done` holds.
    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Context) -> bool) {
        let end_time = self.world.context.now + timeout;
        while self.world.context.now < end_time && !is_done(&self.world.context) {
            self.take_step_until(&is_done);
        }
    }

    fn take_step(&mut self) {
        self.take_step_until(|_| false);
    }

    fn take_step_until(&mut self, is_done: impl Fn(&Context) -> bool) {
        let duration = self.world.context.draw_duration(0..MAX_STEP.as_micros() as u64);
        self.world.run_until(duration, is_done);
        let now = self.world.context.now;
        self.world.advance_upgrade();
        self.check_deadlines();
        self.record_path_faults();
        self.faults.end_faults(&mut self.world, now);
        if self.world.context.phase != Phase::Completion {
            self.faults.restart_drained_executors(&mut self.world);
        }
    }

    /// A slow link and a dropped connection are no path fault. No fault of a client, or of the path
    /// to one, excuses a late final checkpoint.
    fn record_path_faults(&mut self) {
        for executor in self.world.context.cluster.executors.clone() {
            let can_reach_ledger = self.world.can_reach_ledger(executor);
            let World { context, processes, .. } = &mut self.world;
            let height = context.checker.get_height();
            let has_backlog = context.has_ledger_backlog(executor);
            let (network, revokes) = (&context.network, &mut context.checker.revokes);
            if !processes[executor].is_running()
                || !can_reach_ledger
                || network.delay_fault_counts[executor] > 0
                || network.packet_filter.is_delaying(executor)
                || network.find_connection_limit(executor).is_some()
            {
                revokes.record_outage(executor, height);
            }
            let node = processes[executor].get_executor();
            let lease = node.and_then(|node| node.engine.get_lease_id());
            revokes.record_lease(executor, lease);
            context.checker.failovers.holding_times.extend(lease.map(|lease| (lease, context.now)));
            if has_backlog {
                revokes.record_backlog(executor, height);
            }
            if network.credit_fault_counts[executor] > 0 {
                revokes.record_overload(executor, height);
            }
            for client in CLIENTS {
                let is_impaired = |index: usize| {
                    !processes[index].is_running() || network.delay_fault_counts[index] > 0
                };
                if !network.are_connected(client, executor)
                    || network.congestion_fault_counts[client] > 0
                    || [client, executor].into_iter().any(is_impaired)
                {
                    revokes.record_path_fault(client, executor, height);
                }
            }
        }
    }

    /// Whether three of the ready voters for which `is_counted` holds are connected.
    fn has_connected_quorum(&self, is_counted: impl Fn(usize) -> bool) -> bool {
        let network = &self.world.context.network;
        let is_ready = |&voter: &usize| self.world.is_voter_ready(voter) && is_counted(voter);
        let ready: Vec<_> = VOTERS.filter(is_ready).collect();
        let are_connected = |a: usize, b: usize| network.are_connected(ready[a], ready[b]);
        (0..ready.len()).any(|a| {
            (0..a).any(|b| {
                are_connected(a, b) && (0..b).any(|c| are_connected(a, c) && are_connected(b, c))
            })
        })
    }

    /// Advances the deadlines of P4.
    fn check_locked_time(&mut self, sample: LedgerSample) {
        let world = &self.world;
        let is_responsive =
            |index: usize| world.processes[index].is_running() && world.can_reach_ledger(index);
        let executors = world.context.cluster.executors.clone().filter(|&it| is_responsive(it));
        let responsive_leases: Vec<_> = executors
            .filter_map(|index| world.processes[index].get_executor()?.engine.get_lease_id())
            .collect();
        let mut writers = Vec::new();
        for client in CLIENTS.filter(|&client| world.processes[client].is_running()) {
            if let Program::Client(node) = &world.processes[client].program {
                writers
                    .extend(node.workload.iterate_writers(&world.context, is_responsive(client)));
            }
        }
        let Context { checker, counters, network, .. } = &mut self.world.context;
        checker.check_silent_leases(sample, &responsive_leases, counters);
        checker.check_revoked_delegations(sample);
        checker.check_unreachable_delegations(sample, &writers, |client, executor| {
            network.are_connected(client, executor)
        });
    }

    fn check_deadlines(&mut self) {
        let (is_available, context) = (self.has_connected_quorum(|_| true), &self.world.context);
        let elapsed = context.now - std::mem::replace(&mut self.sample_time, context.now);
        let was_available = std::mem::replace(&mut self.was_available, is_available);
        let height = context.checker.get_height();
        let has_advanced = std::mem::replace(&mut self.sampled_height, height) < height;
        let available_time = if was_available && is_available { elapsed } else { Duration::ZERO };
        self.available_time += available_time;
        self.block_age =
            if has_advanced { Duration::ZERO } else { self.block_age + available_time };
        self.check_locked_time(LedgerSample {
            available_time,
            block_age: self.block_age,
            has_advanced,
            election_count: context.checker.get_election_count(),
            is_electing: self.world.find_current_leader().is_none(),
        });
        let is_healthy = is_available && self.block_age < MAX_HEALTHY_BLOCK_AGE;
        self.world.check_presence(is_healthy && !self.faults.is_ledger_degraded());
        // A follower that receives no large packet can store no large block.
        let (leader, network) = (self.world.find_current_leader(), &self.world.context.network);
        let can_commit = self.has_connected_quorum(|voter| {
            leader == Some(voter) || !network.packet_filter.affects_appends(voter)
        });
        let is_stalled = can_commit && !has_advanced && !self.faults.is_ledger_degraded();
        self.stall = if is_stalled { self.stall + elapsed } else { Duration::ZERO };
        assert!(self.stall < MAX_STALL, "liveness: a connected quorum commits no block");
    }

    /// Takes steps until `describe_obstacle` returns `None`.
    fn run_until_achieved(
        &mut self,
        timeout: Duration,
        describe_obstacle: fn(&World) -> Option<String>,
    ) {
        let context = &self.world.context;
        context.write_trace(PROCESS_COUNT, format_args!("{:?}", context.phase));
        let deadline = context.now + timeout;
        self.take_step();
        while let Some(description) = describe_obstacle(&self.world) {
            assert!(self.world.context.now < deadline, "liveness: {description}");
            self.take_step();
        }
    }

    pub fn finish(mut self) -> RunSummary {
        self.world.context.phase = Phase::Recovery;
        self.world.context.recovery_height = self.world.context.checker.get_height();
        self.faults.end_faults(&mut self.world, Time::MAX);
        self.run_until_achieved(RECOVERY_TIMEOUT, describe_missing_recovery);
        self.world.context.phase = Phase::Completion;
        self.run_until_achieved(COMPLETION_TIMEOUT, describe_unfinished_work);
        let executors = self.world.context.cluster.executors.clone();
        executors.clone().for_each(|index| self.world.start_drain(index));
        self.run_until_achieved(IDLE_DRAIN_TIMEOUT, describe_unfinished_drain);
        executors.for_each(|index| self.world.stop_process(index));
        let Context { mut counters, checker, event_count, .. } = self.world.context;
        checker.check_outcome_feed();
        checker.check_recordings(&mut counters);
        counters.extend([("run.blocks", checker.get_height().0), ("run.events", event_count)]);
        RunSummary { counters, state_hash: checker.get_state().get_hash() }
    }
}

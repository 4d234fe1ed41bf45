//! One run: a phase with faults that tests safety, then one without that also tests liveness.

use std::time::Duration;

use leasehold_consensus::Role;
use leasehold_protocol::{Height, StateHash, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::checker::Checker;
use crate::context::{CLIENTS, Context, Counters, EXECUTORS, LEDGER_NODES, PROCESS_COUNT, VOTERS};
use crate::faults::Faults;
use crate::genesis::create_genesis_state;
use crate::world::{Program, World};

pub const FAULT_PHASE_BLOCKS: Height = Height(150);
/// After the faults stop, all work must be finished within this time.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(90);
/// Three connected, recovered voters must commit a block within this time. It covers two elections
/// and a snapshot transfer.
const MAX_STALL: Duration = Duration::from_secs(8);

#[derive(Debug, PartialEq, Eq)]
pub struct RunSummary {
    pub counters: Counters,
    pub state_hash: StateHash,
}

struct Run {
    world: World,
    faults: Faults,
    sample_time: Time,
    was_available: bool,
    sampled_height: Height,
    stall: Duration,
}

/// Panics if a promise is broken.
pub fn run_simulation(seed: u64, is_tracing: bool) -> RunSummary {
    let checker = Checker::new(create_genesis_state(&mut SmallRng::seed_from_u64(!seed)));
    let mut world = World::start(Context::new(seed, is_tracing, checker));
    let mut run = Run {
        faults: Faults::new(&mut world),
        world,
        sample_time: Time::ZERO,
        was_available: false,
        sampled_height: Height(0),
        stall: Duration::ZERO,
    };
    while run.world.context.checker.get_height() < FAULT_PHASE_BLOCKS {
        // Faults that never let the ledger recover would make the run endless.
        if run.sample_time - Time::ZERO < Duration::from_secs(60 + run.sampled_height.0 * 2) {
            run.faults.start_due_fault(&mut run.world);
        }
        run.take_step();
        let elapsed = run.sample_time - Time::ZERO;
        assert!(elapsed < Duration::from_secs(600), "liveness: the ledger does not recover");
    }
    run.finish()
}

impl Run {
    fn take_step(&mut self) {
        let duration = self.world.context.draw_duration(0..200_000);
        self.world.run_for(duration);
        let now = self.world.context.now;
        self.check_deadlines();
        self.record_path_faults();
        self.faults.end_faults(&mut self.world, now);
    }

    /// A slow link and a dropped connection are no path fault, and congestion is no outage.
    fn record_path_faults(&mut self) {
        let World { context, processes, .. } = &mut self.world;
        let (network, height) = (&context.network, context.checker.get_height());
        for (client, executor) in CLIENTS.flat_map(|client| EXECUTORS.map(move |it| (client, it))) {
            let ends = [client, executor];
            let is_cut = !network.are_connected(client, executor)
                || ends.iter().any(|&index| !processes[index].is_running());
            let is_delayed = network.congestion_fault_counts[client] > 0
                || ends.iter().any(|&index| network.delay_fault_counts[index] > 0);
            if is_cut || is_delayed {
                context.checker.revokes.record_path_fault(client, executor);
            }
            let cannot_commit = network.credit_fault_counts[executor] > 0
                || VOTERS.into_iter().any(|voter| !network.are_connected(executor, voter));
            if is_cut || cannot_commit || network.delay_fault_counts[executor] > 0 {
                context.checker.revokes.record_outage(executor, height);
            }
        }
    }

    fn is_ledger_available(&self) -> bool {
        let is_ready = |index: &usize| {
            let process = &self.world.processes[*index];
            let node = process.get_ledger().filter(|_| process.is_running());
            node.is_some_and(|node| node.consensus.get_status().role != Role::Recovering)
        };
        let ready: Vec<_> = VOTERS.filter(is_ready).collect();
        let network = &self.world.context.network;
        let are_connected = |a: usize, b: usize| network.are_connected(ready[a], ready[b]);
        (0..ready.len()).any(|a| {
            (0..a).any(|b| {
                are_connected(a, b) && (0..b).any(|c| are_connected(a, c) && are_connected(b, c))
            })
        })
    }

    /// Whether the winner of the latest election still leads.
    fn has_leader(&self) -> bool {
        self.world.context.checker.get_latest_leader().is_some_and(|(index, term)| {
            let process = &self.world.processes[index];
            let node = process.get_ledger().filter(|_| process.is_running());
            node.is_some_and(|node| node.sequencer.get_view().leading_term == Some(term))
        })
    }

    fn check_deadlines(&mut self) {
        let (is_available, is_electing) = (self.is_ledger_available(), !self.has_leader());
        let context = &mut self.world.context;
        let elapsed = context.now - std::mem::replace(&mut self.sample_time, context.now);
        let was_available = std::mem::replace(&mut self.was_available, is_available);
        let available_time = if was_available && is_available { elapsed } else { Duration::ZERO };
        let get_responsive_lease = |index: usize| {
            let process = &self.world.processes[index];
            let Program::Executor(node) = &process.program else { return None };
            let reaches_ledger =
                VOTERS.into_iter().any(|it| context.network.are_connected(index, it));
            node.engine
                .get_status(Time::ZERO)
                .lease
                .filter(|_| process.is_running() && reaches_ledger)
        };
        let responsive_leases: Vec<_> = EXECUTORS.filter_map(get_responsive_lease).collect();
        context.checker.check_silent_leases(available_time, &responsive_leases, is_electing);
        let height = context.checker.get_height();
        let has_advanced = std::mem::replace(&mut self.sampled_height, height) < height;
        let is_stalled = is_available && !has_advanced && !self.faults.is_ledger_degraded();
        self.stall = if is_stalled { self.stall + elapsed } else { Duration::ZERO };
        assert!(self.stall < MAX_STALL, "liveness: a connected quorum commits no block");
    }

    fn describe_unfinished_work(&self) -> Option<String> {
        let checker = &self.world.context.checker;
        let describe_process = |index: usize| match &self.world.processes[index].program {
            Program::Stopped(_) => Some(format!("process {index} is stopped")),
            Program::Client(node) => node.workload.describe_unfinished_work(),
            Program::Executor(node) => {
                let has_lease = node.engine.get_status(Time::ZERO).lease.is_some();
                (!has_lease).then(|| format!("executor {index} has no lease"))
            }
            Program::Ledger(node) => {
                let view = node.sequencer.get_view();
                let is_current = view.is_recovered && view.get_height() == checker.get_height();
                (!is_current).then(|| format!("ledger node {index} is behind"))
            }
        };
        let active = checker.list_active_delegations().first();
        (CLIENTS.chain(EXECUTORS).find_map(describe_process))
            .or_else(|| active.map(|number| format!("delegation {number} is active")))
            .or_else(|| LEDGER_NODES.into_iter().find_map(describe_process))
    }

    fn finish(mut self) -> RunSummary {
        self.world.context.write_trace(PROCESS_COUNT, format_args!("the faults stop"));
        self.world.context.accepts_new_work = false;
        self.faults.end_faults(&mut self.world, Time::MAX);
        let deadline = self.world.context.now + LIVENESS_TIMEOUT;
        self.take_step();
        while let Some(description) = self.describe_unfinished_work() {
            assert!(self.world.context.now < deadline, "liveness: {description}");
            self.take_step();
        }
        EXECUTORS.for_each(|index| self.world.stop_process(index));
        let Context { mut counters, checker, event_count, .. } = self.world.context;
        checker.check_outcome_feed();
        counters.extend([("run.blocks", checker.get_height().0), ("run.events", event_count)]);
        RunSummary { counters, state_hash: checker.get_state().get_hash() }
    }
}

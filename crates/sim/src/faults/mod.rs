//! Draws faults within the fault model, and ends them.

mod corruption;
mod executors;
mod kinds;
mod ledger;
mod links;
mod liveness;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

pub use corruption::Corruptions;
use kinds::StartFault;
pub use kinds::{FAULTS, OPTIONAL_FAULTS};
use leasehold_consensus::LogIndex;
use leasehold_protocol::{Height, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::bandwidth::LinkId;
use crate::checker::ExecutorFault;
use crate::cluster::{EXECUTORS, PROCESS_COUNT, ProcessIndex, VOTERS};
use crate::context::{NORMAL_DISK_LATENCY, Phase};
use crate::ledger_node::Disk;
use crate::packet_filter::Path;
use crate::world::World;

/// An executor is healthy after a shorter pause.
const MIN_FAULTY_PAUSE: Duration = Duration::from_secs(3);

enum Undo {
    Start(ProcessIndex),
    Resume(ProcessIndex),
    Unblock(ProcessIndex, ProcessIndex),
    RestoreDiskSpeed(ProcessIndex),
    RestoreDatagrams,
    UnblockUdp(ProcessIndex),
    EndFalseSuspicion,
    RestoreConnections(ProcessIndex),
    RestoreCredits(ProcessIndex),
    RestoreMemory(ProcessIndex),
    EndCongestion(ProcessIndex),
    AllowDrop(ProcessIndex),
    RestoreBandwidth([LinkId; 2]),
    RestoreLink(LinkId),
    RestorePackets(Path),
    LiftConnectionLimit((ProcessIndex, usize)),
    EndExecutorFault(ProcessIndex),
    /// The executor is healthy whenever it has a route to the leader.
    EndLinkFault(ProcessIndex),
    /// The second step of a fault: this voter loses its disk, and can reach only the listed ones.
    LoseDiskBeside(ProcessIndex, Vec<ProcessIndex>),
}

pub struct Faults {
    /// Each run uses a subset of `FAULTS`, so that some runs repeat one kind many times.
    enabled: Vec<(&'static str, StartFault)>,
    mean_interval: Duration,
    next_time: Time,
    undos: Vec<(Time, Undo)>,
    /// The end of the fault that is being started.
    end_time: Time,
    /// The executors that the fault that is being started targets.
    targets: Vec<ProcessIndex>,
    /// Each process's last pause, as far as it has lasted.
    pauses: BTreeMap<ProcessIndex, Range<Time>>,
    disk_copies: BTreeMap<ProcessIndex, Disk>,
    /// The commit index when each voter that has not caught up lost its disk.
    lost_disks: BTreeMap<ProcessIndex, LogIndex>,
    /// Until this time, all voters restart after each block above this height.
    repeated_outages: (Time, Height),
}

impl Faults {
    /// Without `patterns`, the seed chooses the faults.
    pub fn new(world: &mut World, patterns: &[String]) -> Self {
        let rng = &mut world.context.rng;
        let count = rng.random_range(2..=FAULTS.len());
        let is_selected = |name: &str| patterns.iter().any(|pattern| name.contains(pattern));
        Self {
            enabled: match patterns {
                [] => FAULTS.choose_multiple(rng, count).copied().collect(),
                _ => FAULTS
                    .iter()
                    .chain(OPTIONAL_FAULTS)
                    .filter(|(name, _)| is_selected(name))
                    .copied()
                    .collect(),
            },
            mean_interval: Duration::from_millis(
                [400, 1_500, 3_000, 3_000, 6_000][rng.random_range(0..5)],
            ),
            next_time: Time::ZERO + world.context.draw_duration(0..6_000_000),
            undos: Vec::new(),
            end_time: Time::ZERO,
            targets: Vec::new(),
            pauses: BTreeMap::new(),
            disk_copies: BTreeMap::new(),
            lost_disks: BTreeMap::new(),
            repeated_outages: Default::default(),
        }
    }

    /// Returns false if no fault is due. Otherwise it may run `world` until just after the next seal.
    pub fn wait_for_due_fault(&self, world: &mut World) -> bool {
        if world.context.now < self.next_time {
            return false;
        }
        if world.context.rng.random() {
            // Most protocol steps happen in the milliseconds after a seal.
            let seal_count = world.context.checker.get_seal_count();
            let timeout = Duration::from_millis(400);
            world.run_until(timeout, |context| context.checker.get_seal_count() > seal_count);
            let max_us = if world.context.rng.random() { 10_000 } else { 60_000 };
            let delay = world.context.draw_duration(0..max_us);
            world.run_for(delay);
        }
        true
    }

    pub fn start_fault(&mut self, world: &mut World) {
        let context = &mut world.context;
        let max_interval_us = self.mean_interval.as_micros() as u64 * 2;
        self.next_time = context.now + context.draw_duration(0..max_interval_us);
        let max_us = [300_000, 3_000_000, 9_000_000, 18_000_000][context.rng.random_range(0..4)];
        let max_us = max_us.min(max_interval_us * 4);
        self.end_time = context.now + context.draw_duration(0..max_us);
        let drawn_fault = *self.enabled.choose(&mut context.rng).expect("a fault is enabled");
        let (name, start) = self.choose_upgrade_step(world).unwrap_or(drawn_fault);
        let context = &mut world.context;
        let duration = self.end_time - context.now;
        context.write_trace(PROCESS_COUNT, format_args!("{name} for {duration:?}"));
        let undo_count = self.undos.len();
        if start(self, world).is_some() {
            world.context.increment_counter(name);
            let (executors, start_time) = (self.targets.clone(), world.context.now);
            let mut fault = ExecutorFault {
                executors,
                start_time,
                end_time: self.end_time,
                failed_executors: BTreeSet::new(),
                blocked_links: Vec::new(),
                is_drain: name == "fault.executor_drain",
            };
            for (_, undo) in &self.undos[undo_count..] {
                match *undo {
                    Undo::EndExecutorFault(index) => _ = fault.failed_executors.insert(index),
                    Undo::Unblock(from, to) => fault.blocked_links.push([from, to]),
                    _ => {}
                }
            }
            world.context.checker.failovers.faults.push(fault);
        }
        self.targets.clear();
        let index = world.context.rng.random_range(world.context.cluster.ledger_nodes.clone());
        if let Some(node) = world.processes[index].get_ledger() {
            self.disk_copies.insert(index, node.disk.clone());
        }
    }

    /// Two in three faults restart an outdated process, while there is one.
    fn choose_upgrade_step(&mut self, world: &mut World) -> Option<(&'static str, StartFault)> {
        let index =
            world.find_outdated_process().filter(|_| world.context.rng.random_ratio(2, 3))?;
        self.next_time = self.next_time.min(self.end_time);
        if !EXECUTORS.contains(&index) {
            return Some(("fault.ledger_kill", |faults, world| {
                faults.kill(world.find_outdated_process()?, world)
            }));
        }
        self.targets.push(index);
        Some(("fault.executor_drain", |_, world| {
            world.find_outdated_process().map(|index| world.start_drain(index))
        }))
    }

    /// Ends the faults that are due by `time`.
    pub fn end_faults(&mut self, world: &mut World, time: Time) {
        self.continue_outages(world);
        let checker = &mut world.context.checker;
        self.lost_disks.retain(|index, commit_index| {
            let node = world.processes[*index].get_ledger();
            !node.is_some_and(|node| {
                !node.disk.log.is_corrupt && checker.has_commit_after(&node.disk.log, *commit_index)
            })
        });
        for (end_time, undo) in &self.undos {
            let executor = match *undo {
                Undo::EndExecutorFault(executor) => executor,
                Undo::EndLinkFault(executor) if !world.can_reach_ledger(executor) => executor,
                Undo::Resume(index) if EXECUTORS.contains(&index) => {
                    let pause = self.pauses.get_mut(&index).expect("the pause was recorded");
                    pause.end = world.context.now;
                    if pause.end - pause.start < MIN_FAULTY_PAUSE {
                        continue;
                    }
                    index
                }
                _ => continue,
            };
            world.context.checker.record_executor_fault(executor);
            world.context.checker.failovers.record_failure(executor, *end_time);
        }
        while let Some(position) = self.undos.iter().position(|(end_time, _)| *end_time <= time) {
            let (_, undo) = self.undos.remove(position);
            self.undo_fault(undo, world);
        }
    }

    fn undo_fault(&mut self, undo: Undo, world: &mut World) {
        let context = &mut world.context;
        match undo {
            // A machine without power must stay down, or it would run with its links blocked.
            Undo::Start(index) if self.has_pending_start(index) => {}
            Undo::Start(index) => world.start_process(index),
            Undo::Resume(index) => {
                context.write_trace(index, format_args!("resume"));
                world.resume_process(index);
            }
            Undo::Unblock(from, to) => {
                context.write_trace(from, format_args!("unblock to {to}"));
                context.unblock_link(from, to);
            }
            Undo::RestoreDiskSpeed(index) => context.disk_latencies[index] = NORMAL_DISK_LATENCY,
            Undo::RestoreDatagrams => context.network.loss_fault_count -= 1,
            Undo::UnblockUdp(index) => context.udp_faults.block_counts[index] -= 1,
            Undo::EndFalseSuspicion => liveness::set_false_suspicion(world, None),
            Undo::RestoreConnections(index) => context.network.delay_fault_counts[index] -= 1,
            Undo::RestoreCredits(index) => context.network.credit_fault_counts[index] -= 1,
            Undo::RestoreMemory(index) => context.memory_fault_counts[index] -= 1,
            Undo::RestoreBandwidth(links) => context.lift_bandwidth_limit(links),
            Undo::RestoreLink(link) => context.network.bandwidth.lift_limit(link),
            Undo::RestorePackets(path) => context.remove_packet_filter(&path),
            Undo::LiftConnectionLimit(limit) => {
                let limits = &mut context.network.connection_limits;
                limits
                    .remove(limits.iter().position(|other| *other == limit).expect("it was added"));
            }
            Undo::EndCongestion(index) => context.network.congestion_fault_counts[index] -= 1,
            Undo::EndExecutorFault(_) | Undo::EndLinkFault(_) | Undo::AllowDrop(_) => {}
            Undo::LoseDiskBeside(index, mut side) if context.phase == Phase::Faults => {
                self.end_time = context.now + context.draw_duration(0..300_000);
                let has_copy = context.rng.random();
                self.lose_disk(index, has_copy, world);
                self.end_time += world.context.draw_duration(2_000_000..8_000_000);
                side.push(index);
                let others: Vec<_> = VOTERS.filter(|voter| !side.contains(voter)).collect();
                self.separate_groups(&side, &others, world);
            }
            Undo::LoseDiskBeside(..) => {}
        }
    }

    pub fn restart_drained_executors(&mut self, world: &mut World) {
        for index in world.context.cluster.executors.clone() {
            let process = &world.processes[index];
            let Some(node) = process.get_executor().filter(|it| it.is_draining) else { continue };
            let (checker, now) = (&mut world.context.checker, world.context.now);
            let faults = checker.failovers.faults.iter_mut();
            if let Some(last) = faults.rev().find(|fault| fault.executors.contains(&index)) {
                last.end_time = last.end_time.max(now);
            }
            if process.is_running() && node.engine.is_drained() {
                world.context.increment_counter("executor.drained");
                world.stop_process(index);
                world.start_process(index);
            }
        }
    }

    /// Whether a ledger disk is slow, or datagrams between ledger nodes are disturbed.
    pub fn is_ledger_degraded(&self) -> bool {
        let is_degradation =
            |undo: &Undo| matches!(undo, Undo::RestoreDiskSpeed(_) | Undo::RestoreDatagrams);
        self.undos.iter().any(|(_, undo)| is_degradation(undo))
    }

    fn has_pending_start(&self, index: ProcessIndex) -> bool {
        self.undos.iter().any(|(_, undo)| matches!(undo, Undo::Start(other) if *other == index))
    }

    fn add_undo(&mut self, undo: Undo) -> Option<()> {
        self.undos.push((self.end_time, undo));
        Some(())
    }
}

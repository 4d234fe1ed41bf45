//! How the faults of ledger nodes start.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::kinds::pick_running;
use super::{Faults, Undo};
use crate::cluster::{LEDGER_NODES, PROCESS_COUNT, ProcessIndex, VOTERS};
use crate::context::Phase;
use crate::ledger_node::Disk;
use crate::world::{Program, World};

/// The voters that may at one time lack data that they had synced.
const MAX_LOST_DISKS: usize = 2;
const OUTAGE_DURATION: Duration = Duration::from_millis(300);

pub(super) fn find_leader(world: &World) -> Option<ProcessIndex> {
    let get_term = |index: ProcessIndex| {
        world.processes[index].get_ledger()?.sequencer.get_view().leading_term
    };
    VOTERS.filter_map(|index| Some((get_term(index)?, index))).max().map(|(_, index)| index)
}

/// Prefers the leader.
pub(super) fn pick_ledger(world: &mut World) -> Option<ProcessIndex> {
    let leader = find_leader(world).filter(|index| world.processes[*index].is_running());
    leader.filter(|_| world.context.rng.random()).or_else(|| pick_running(LEDGER_NODES, world))
}

fn shuffle_voters(world: &mut World) -> [ProcessIndex; VOTERS.end] {
    let mut voters = std::array::from_fn(|index| index);
    voters.shuffle(&mut world.context.rng);
    voters
}

impl Faults {
    /// Afterwards the others, and the replicas, must follow a leader that may not have changed.
    pub(super) fn pause_quorum(&mut self, world: &mut World) -> Option<()> {
        let leader = find_leader(world)?;
        let followers = shuffle_voters(world).into_iter().filter(|&it| it != leader).take(2);
        self.end_time += world.context.draw_duration(0..5_000_000);
        for index in followers.chain([leader]) {
            if world.processes[index].is_running() {
                self.pause(index, world);
            }
        }
        Some(())
    }

    /// Unlike after a kill, no connection is closed until the machine is back.
    pub(super) fn cut_power(&mut self, count: usize, world: &mut World) -> Option<()> {
        let end_time = self.end_time;
        for index in shuffle_voters(world).into_iter().take(count) {
            self.end_time = end_time + world.context.draw_duration(0..1_000_000);
            let others: Vec<_> = (LEDGER_NODES.end..PROCESS_COUNT).collect();
            self.separate_groups(&[index], &others, world);
            self.kill(index, world);
        }
        Some(())
    }

    pub(super) fn lose_disk(
        &mut self,
        index: ProcessIndex,
        has_copy: bool,
        world: &mut World,
    ) -> Option<()> {
        let mut disk =
            if has_copy { self.disk_copies.get(&index)?.clone() } else { Disk::default() };
        // Corruption leaves the same data as these faults, and the node knows of its loss.
        disk.log.is_corrupt = world.context.rng.random_ratio(1, 3);
        if VOTERS.contains(&index) {
            if self.lost_disks.keys().filter(|lost| **lost != index).count() >= MAX_LOST_DISKS {
                return None;
            }
            // Entries that the node acknowledged may still commit, so the margin is generous.
            let logs = world.processes.iter().filter_map(|process| process.get_ledger());
            let last_indexes = logs.map(|node| node.consensus.get_status().last_index);
            let last_index = last_indexes.fold(world.context.checker.get_commit_index(), u64::max);
            self.lost_disks.insert(index, last_index);
        }
        self.kill(index, world);
        world.context.write_trace(index, format_args!("disk lost; has_copy = {has_copy}"));
        world.processes[index].program = Program::Stopped(disk);
        Some(())
    }

    /// Three voters commit alone. One of them then loses its disk and can reach only the other two.
    pub(super) fn isolate_minority_for_disk_loss(&mut self, world: &mut World) -> Option<()> {
        let voters = shuffle_voters(world);
        if let Some(node) = world.processes[voters[2]].get_ledger() {
            self.disk_copies.insert(voters[2], node.disk.clone());
        }
        self.end_time = world.context.now + world.context.draw_duration(1_000_000..4_000_000);
        self.separate_groups(&voters[..2], &voters[2..], world);
        self.add_undo(Undo::LoseDiskBeside(voters[2], voters[..2].to_vec()))
    }

    /// A voter loses its disk, and can reach only a leader that does not know of its successor.
    pub(super) fn pause_leader_for_disk_loss(&mut self, world: &mut World) -> Option<()> {
        let leader = find_leader(world).filter(|index| world.processes[*index].is_running())?;
        let others: Vec<_> = shuffle_voters(world).into_iter().filter(|it| *it != leader).collect();
        self.end_time = world.context.now + world.context.draw_duration(1_000_000..4_000_000);
        self.separate_groups(&[leader], &others, world);
        self.pause(leader, world);
        self.add_undo(Undo::LoseDiskBeside(others[0], vec![leader]))
    }

    pub(super) fn partition_ledger(&mut self, world: &mut World) -> Option<()> {
        let first = pick_ledger(world)?;
        let minority =
            [first, world.context.rng.random_range(world.context.cluster.ledger_nodes.clone())];
        let majority: Vec<_> = LEDGER_NODES.filter(|index| !minority.contains(index)).collect();
        self.separate_groups(&minority, &majority, world);
        Some(())
    }

    pub(super) fn partition_one_way(&mut self, world: &mut World) -> Option<()> {
        let index = pick_ledger(world)?;
        let is_inbound = world.context.rng.random();
        for other in LEDGER_NODES.filter(|other| *other != index) {
            let (from, to) = if is_inbound { (other, index) } else { (index, other) };
            self.block_link(from, to, world);
        }
        Some(())
    }

    pub(super) fn slow_disk(&mut self, world: &mut World) -> Option<()> {
        let count = world.context.rng.random_range(1..=VOTERS.len());
        for index in shuffle_voters(world).into_iter().take(count) {
            world.context.disk_latencies[index] = 20_000..500_000;
            self.add_undo(Undo::RestoreDiskSpeed(index));
        }
        Some(())
    }

    pub(super) fn slow_blocks(&mut self, world: &mut World) -> Option<()> {
        let max_us = world.context.rng.random_range(500_000..2_000_000);
        self.end_time += world.context.draw_duration(0..15_000_000);
        for index in VOTERS {
            world.context.disk_latencies[index] = max_us / 2..max_us;
            self.add_undo(Undo::RestoreDiskSpeed(index));
        }
        Some(())
    }

    pub(super) fn start_outages(&mut self, world: &mut World) -> Option<()> {
        let end_time = self.end_time + world.context.draw_duration(0..20_000_000);
        self.repeated_outages = (end_time, world.context.checker.get_height());
        Some(())
    }

    pub(super) fn continue_outages(&mut self, world: &mut World) {
        let ((end_time, last_height), context) = (&mut self.repeated_outages, &world.context);
        let height = context.checker.get_height();
        if context.phase == Phase::Faults && context.now < *end_time && height > *last_height {
            (*last_height, self.end_time) = (height, context.now + OUTAGE_DURATION);
            VOTERS.for_each(|index| _ = self.kill(index, world));
        }
    }

    pub(super) fn degrade_datagrams(&mut self, world: &mut World) -> Option<()> {
        world.context.network.loss_fault_count += 1;
        self.add_undo(Undo::RestoreDatagrams)
    }

    /// Three voters stay correct. The node repairs itself.
    pub(super) fn inject_divergence(&mut self, world: &mut World) -> Option<()> {
        let index = pick_ledger(world)?;
        // A second injection would replace the first, and excuse a real divergence.
        world.processes[index].get_ledger().filter(|node| !node.may_be_diverged())?;
        let voters = VOTERS.filter_map(|voter| world.processes[voter].get_ledger());
        if voters.filter(|node| node.may_be_diverged()).count() >= 2 {
            return None;
        }
        world.operate_process(index, |program, _| {
            if let Program::Ledger(node) = program {
                node.inject_divergence("divergence", b"wrong");
            }
        });
        Some(())
    }

    pub(super) fn transfer_leadership(&mut self, world: &mut World) -> Option<()> {
        let leader = find_leader(world).filter(|index| world.processes[*index].is_running())?;
        let mut has_started = false;
        world.operate_process(leader, |program, now| {
            if let Program::Ledger(node) = program {
                has_started = node.consensus.transfer_leadership(now, None);
            }
        });
        has_started.then_some(())
    }
}

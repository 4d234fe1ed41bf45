//! How the faults of executors and their hosts start.

use leasehold_protocol::Time;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::kinds::pick_running;
use super::ledger::find_leader;
use super::{Faults, Undo};
use crate::cluster::{CLIENTS, EXECUTORS, PROCESS_COUNT, ProcessIndex, VOTERS};
use crate::world::World;

impl Faults {
    /// Prefers an executor that serves a delegation or stands by for one, which few of 20 do.
    pub(super) fn pick_executor(&mut self, world: &mut World) -> Option<ProcessIndex> {
        let is_busy = |&index: &ProcessIndex| {
            let process = &world.processes[index];
            let node = process.get_executor().filter(|_| process.is_running());
            node.map(|node| node.engine.get_status(Time::ZERO))
                .is_some_and(|status| status.delegation_count + status.replica_count > 0)
        };
        let busy = EXECUTORS.filter(is_busy).choose(&mut world.context.rng);
        let busy = busy.filter(|_| world.context.rng.random_ratio(3, 4));
        let index = busy.or_else(|| pick_running(EXECUTORS, world))?;
        self.targets.push(index);
        Some(index)
    }

    fn pick_host(&mut self, world: &mut World) -> Option<Vec<ProcessIndex>> {
        let index = self.pick_executor(world)?;
        self.targets = world.context.cluster.list_host_executors(index);
        Some(self.targets.clone())
    }

    /// P5 does not cover an executor that has a fault itself.
    pub(super) fn mark_executor(&mut self, index: ProcessIndex) {
        if EXECUTORS.contains(&index) {
            self.add_undo(Undo::EndExecutorFault(index));
        }
    }

    /// P5 covers an executor with blocked links while it has a route to the leader.
    pub(super) fn mark_link_fault(&mut self, index: ProcessIndex) {
        if EXECUTORS.contains(&index) {
            self.add_undo(Undo::EndLinkFault(index));
        }
    }

    /// Drops everything to one executor, or everything from it, often until its lease has expired.
    pub(super) fn cut_executor_one_way(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        self.end_time += world.context.draw_duration(0..12_000_000);
        self.mark_executor(index);
        let is_inbound = world.context.rng.random();
        for other in 0..PROCESS_COUNT {
            let (from, to) = if is_inbound { (other, index) } else { (index, other) };
            self.block_link(from, to, world);
        }
        Some(())
    }

    /// Blocks each direction of each of an executor's links with a probability of one third.
    pub(super) fn cut_executor_partially(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        self.mark_link_fault(index);
        for (from, to) in (0..PROCESS_COUNT).flat_map(|other| [(index, other), (other, index)]) {
            if world.context.rng.random_ratio(1, 3) {
                self.block_link(from, to, world);
            }
        }
        Some(())
    }

    /// Cuts all executors from the ledger, usually until their leases have expired. Each keeps its state.
    pub(super) fn cut_all_executors(&mut self, world: &mut World) -> Option<()> {
        if world.context.checker.list_active_delegations().is_empty() {
            return None;
        }
        self.targets = world.context.cluster.executors.clone().collect();
        self.end_time = world.context.now + world.context.draw_duration(5_000_000..11_000_000);
        self.next_time =
            self.next_time.max(self.end_time + world.context.draw_duration(0..4_000_000));
        self.targets.clone().into_iter().for_each(|index| self.mark_executor(index));
        self.separate_groups(&self.targets.clone(), &Vec::from_iter(VOTERS), world);
        Some(())
    }

    pub(super) fn partition_host(&mut self, world: &mut World) -> Option<()> {
        let host = self.pick_host(world)?;
        let others: Vec<_> = (0..PROCESS_COUNT).filter(|it| !host.contains(it)).collect();
        host.iter().for_each(|&index| self.mark_executor(index));
        self.separate_groups(&host, &others, world);
        Some(())
    }

    /// A reboot also invalidates the lease files.
    pub(super) fn cut_host_power(&mut self, world: &mut World) -> Option<()> {
        self.partition_host(world)?;
        for index in self.targets.clone() {
            self.kill(index, world);
            world.context.recorded_leases.remove(&index);
        }
        Some(())
    }

    pub(super) fn pause_host(&mut self, world: &mut World) -> Option<()> {
        for index in self.pick_host(world)? {
            if world.processes[index].is_running() {
                self.pause(index, world);
            }
        }
        Some(())
    }

    pub(super) fn isolate_executor(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        self.mark_executor(index);
        self.separate_groups(&[index], &(0..PROCESS_COUNT).collect::<Vec<_>>(), world);
        Some(())
    }

    /// A deposed primary then does not learn of its successor, and one client may not either.
    pub(super) fn leave_executor_with_clients(&mut self, world: &mut World) -> Option<()> {
        let (index, client) = (self.pick_executor(world)?, pick_running(CLIENTS, world)?);
        self.mark_executor(index);
        let end = if world.context.rng.random() { EXECUTORS.end } else { PROCESS_COUNT };
        let others: Vec<_> = (0..end).filter(|other| ![index, client].contains(other)).collect();
        self.separate_groups(&[index, client], &others, world);
        Some(())
    }

    /// The executor stays healthy, because it still reaches a member of every quorum.
    pub(super) fn cut_executor_from_leader(&mut self, world: &mut World) -> Option<()> {
        let (index, leader) = (self.pick_executor(world)?, find_leader(world)?);
        if VOTERS.into_iter().any(|voter| !world.context.network.are_connected(index, voter)) {
            return None;
        }
        let voters = [leader, world.context.rng.random_range(VOTERS)];
        self.separate_groups(&[index], &voters, world);
        Some(())
    }

    pub(super) fn drain_executor(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        world.start_drain(index);
        Some(())
    }

    pub(super) fn fail_compilations(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        self.end_time += world.context.draw_duration(0..15_000_000);
        world.context.memory_fault_counts[index] += 1;
        self.add_undo(Undo::RestoreMemory(index))
    }

    /// The executor still renews, but cannot send a checkpoint that is larger than one write.
    pub(super) fn drop_credits(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        world.context.network.credit_fault_counts[index] += 1;
        self.add_undo(Undo::RestoreCredits(index))
    }

    /// The executor stays healthy, however long its delegations and checkpoints take to transfer.
    pub(super) fn limit_executor_bandwidth(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        let bytes_per_s = [8_000, 8_000, 30_000, 300_000][world.context.rng.random_range(0..4)];
        world.context.write_trace(index, format_args!("limit to {bytes_per_s} B/s"));
        let links = world.context.limit_bandwidth(index, VOTERS, bytes_per_s);
        self.end_time += world.context.draw_duration(0..15_000_000);
        world.context.bulk_target = Some(index);
        self.add_undo(Undo::RestoreBandwidth(links))
    }
}

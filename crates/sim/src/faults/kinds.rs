//! Each kind of fault, and how it starts.

use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::{Height, Time};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{Faults, Undo};
use crate::cluster::{
    CLIENTS, EXECUTORS, LEDGER_NODES, PROCESS_COUNT, ProcessIndex, VOTERS, draw_element,
};
use crate::ledger_node::Disk;
use crate::world::{Program, World};

/// The voters that may at one time lack data that they had synced.
const MAX_LOST_DISKS: usize = 2;
const MIN_DROP_INTERVAL: Duration = Duration::from_secs(3);

/// An executor is still healthy after one such pause, counting the harness's own granularity.
const MAX_HEALTHY_PAUSE: Duration = Duration::from_millis(2_800);
const PAUSE_RECOVERY_BLOCKS: Height = Height(15);

/// Returns `None` if the fault has no target at present.
pub(super) type StartFault = fn(&mut Faults, &mut World) -> Option<()>;

pub const FAULTS: &[(&str, StartFault)] = &[
    ("fault.ledger_kill", |faults, world| faults.kill(pick_ledger(world)?, world)),
    ("fault.ledger_pause", |faults, world| faults.pause(pick_ledger(world)?, world)),
    ("fault.ledger_quorum_pause", Faults::pause_quorum),
    ("fault.ledger_power_loss", |faults, world| faults.cut_power(1, world)),
    ("fault.ledger_power_loss_three", |faults, world| faults.cut_power(3, world)),
    ("fault.ledger_power_loss_all", |faults, world| faults.cut_power(5, world)),
    ("fault.ledger_empty_disk", |faults, world| {
        faults.lose_disk(pick_ledger(world)?, false, world)
    }),
    ("fault.ledger_old_disk", |faults, world| faults.lose_disk(pick_ledger(world)?, true, world)),
    ("fault.ledger_disk_loss_in_quorum", Faults::isolate_minority_for_disk_loss),
    ("fault.ledger_disk_loss_beside_deposed_leader", Faults::pause_leader_for_disk_loss),
    ("fault.ledger_partition", Faults::partition_ledger),
    ("fault.ledger_one_way_partition", Faults::partition_one_way),
    ("fault.ledger_divergence", Faults::inject_divergence),
    ("fault.ledger_slow_disk", Faults::slow_disk),
    ("fault.ledger_unreliable_network", Faults::degrade_datagrams),
    ("fault.ledger_leadership_transfer", Faults::transfer_leadership),
    ("fault.executor_kill", |faults, world| {
        faults.pick_executor(world).and_then(|it| faults.kill(it, world))
    }),
    ("fault.executor_pause", |faults, world| {
        faults.pick_executor(world).and_then(|it| faults.pause(it, world))
    }),
    ("fault.executor_credit_loss", Faults::drop_credits),
    ("fault.executor_out_of_memory", Faults::fail_compilations),
    ("fault.executor_drain", Faults::drain_executor),
    ("fault.executor_cut_from_ledger", |faults, world| faults.cut(EXECUTORS, VOTERS, world)),
    ("fault.executor_cut_from_leader", Faults::cut_executor_from_leader),
    ("fault.executor_cut_from_clients", |faults, world| faults.cut(EXECUTORS, CLIENTS, world)),
    ("fault.executor_slow_link", Faults::limit_executor_bandwidth),
    ("fault.executor_cut_from_executors", |faults, world| faults.cut(EXECUTORS, EXECUTORS, world)),
    ("fault.executor_isolated", Faults::isolate_executor),
    ("fault.executor_cut_from_all_but_clients", Faults::leave_executor_with_clients),
    ("fault.executor_one_way_partition", Faults::cut_executor_one_way),
    ("fault.executor_partial_partition", Faults::cut_executor_partially),
    ("fault.host_power_loss", Faults::cut_host_power),
    ("fault.host_pause", Faults::pause_host),
    ("fault.host_partition", Faults::partition_host),
    ("fault.client_kill", |faults, world| faults.kill(pick_running(CLIENTS, world)?, world)),
    ("fault.client_pause", |faults, world| faults.pause(pick_running(CLIENTS, world)?, world)),
    ("fault.client_cut_from_ledger", |faults, world| faults.cut(CLIENTS, LEDGER_NODES, world)),
    ("fault.client_cut_from_executors", |faults, world| faults.cut(CLIENTS, EXECUTORS, world)),
    ("fault.client_cut_from_leader", Faults::cut_client_from_leader),
    ("fault.client_slow_link", Faults::limit_client_bandwidth),
    ("fault.client_congested_link", Faults::congest_client_link),
    ("fault.client_connections_dropped", Faults::drop_client_connections),
    ("fault.connection_delay", Faults::delay_connections),
    ("fault.connection_reset", Faults::reset_connections),
    ("fault.random_links", Faults::block_random_links),
];

fn pick_running(processes: Range<ProcessIndex>, world: &mut World) -> Option<ProcessIndex> {
    processes.filter(|index| world.processes[*index].is_running()).choose(&mut world.context.rng)
}

fn find_leader(world: &World) -> Option<ProcessIndex> {
    let get_term = |index: ProcessIndex| {
        world.processes[index].get_ledger()?.sequencer.get_view().leading_term
    };
    VOTERS.filter_map(|index| Some((get_term(index)?, index))).max().map(|(_, index)| index)
}

/// Prefers the leader.
fn pick_ledger(world: &mut World) -> Option<ProcessIndex> {
    let leader = find_leader(world).filter(|index| world.processes[*index].is_running());
    leader.filter(|_| world.context.rng.random()).or_else(|| pick_running(LEDGER_NODES, world))
}

fn shuffle_voters(world: &mut World) -> [ProcessIndex; VOTERS.end] {
    let mut voters = std::array::from_fn(|index| index);
    voters.shuffle(&mut world.context.rng);
    voters
}

impl Faults {
    /// Prefers an executor that serves a delegation or stands by for one, which few of 20 do.
    fn pick_executor(&mut self, world: &mut World) -> Option<ProcessIndex> {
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

    fn pick_target(
        &mut self,
        processes: Range<ProcessIndex>,
        world: &mut World,
    ) -> Option<ProcessIndex> {
        if processes == EXECUTORS {
            return self.pick_executor(world);
        }
        pick_running(processes, world).inspect(|&index| self.targets.push(index))
    }

    fn pick_host(&mut self, world: &mut World) -> Option<Vec<ProcessIndex>> {
        let index = self.pick_executor(world)?;
        self.targets = world.context.cluster.list_host_executors(index);
        Some(self.targets.clone())
    }

    /// P5 does not cover an executor that has a fault itself.
    fn mark_executor(&mut self, index: ProcessIndex) {
        if EXECUTORS.contains(&index) {
            self.add_undo(Undo::EndExecutorFault(index));
        }
    }

    fn kill(&mut self, index: ProcessIndex, world: &mut World) -> Option<()> {
        world.stop_process(index);
        self.mark_executor(index);
        self.add_undo(Undo::Start(index))
    }

    fn pause(&mut self, index: ProcessIndex, world: &mut World) -> Option<()> {
        world.context.write_trace(index, format_args!("pause"));
        world.pause_process(index);
        let height = world.context.checker.get_height();
        let is_repeated = (self.pause_heights.insert(index, height))
            .is_some_and(|previous| height < previous + PAUSE_RECOVERY_BLOCKS.0);
        if is_repeated || self.end_time - world.context.now > MAX_HEALTHY_PAUSE {
            self.mark_executor(index);
        }
        self.add_undo(Undo::Resume(index))
    }

    fn block_link(&mut self, from: ProcessIndex, to: ProcessIndex, world: &mut World) {
        if from == to || ![from, to].iter().all(|&it| world.context.cluster.contains(it)) {
            return;
        }
        world.context.write_trace(from, format_args!("block to {to}"));
        world.context.network.block_link(from, to);
        self.add_undo(Undo::Unblock(from, to));
    }

    pub(super) fn separate_groups(
        &mut self,
        first: &[ProcessIndex],
        second: &[ProcessIndex],
        world: &mut World,
    ) {
        for (&from, &to) in first.iter().flat_map(|from| second.iter().map(move |to| (from, to))) {
            self.block_link(from, to, world);
            self.block_link(to, from, world);
        }
    }

    /// Afterwards the others, and the replicas, must follow a leader that may not have changed.
    fn pause_quorum(&mut self, world: &mut World) -> Option<()> {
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

    /// Drops everything to one executor, or everything from it, often until its lease has expired.
    fn cut_executor_one_way(&mut self, world: &mut World) -> Option<()> {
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
    fn cut_executor_partially(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        self.mark_executor(index);
        for (from, to) in (0..PROCESS_COUNT).flat_map(|other| [(index, other), (other, index)]) {
            if world.context.rng.random_ratio(1, 3) {
                self.block_link(from, to, world);
            }
        }
        Some(())
    }

    fn partition_host(&mut self, world: &mut World) -> Option<()> {
        let host = self.pick_host(world)?;
        let others: Vec<_> = (0..PROCESS_COUNT).filter(|it| !host.contains(it)).collect();
        host.iter().for_each(|&index| self.mark_executor(index));
        self.separate_groups(&host, &others, world);
        Some(())
    }

    /// A reboot also invalidates the lease files.
    fn cut_host_power(&mut self, world: &mut World) -> Option<()> {
        self.partition_host(world)?;
        for index in self.targets.clone() {
            self.kill(index, world);
            world.context.recorded_leases.remove(&index);
        }
        Some(())
    }

    fn pause_host(&mut self, world: &mut World) -> Option<()> {
        for index in self.pick_host(world)? {
            if world.processes[index].is_running() {
                self.pause(index, world);
            }
        }
        Some(())
    }

    /// Unlike after a kill, no connection is closed until the machine is back.
    fn cut_power(&mut self, count: usize, world: &mut World) -> Option<()> {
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
    fn isolate_minority_for_disk_loss(&mut self, world: &mut World) -> Option<()> {
        let voters = shuffle_voters(world);
        if let Some(node) = world.processes[voters[2]].get_ledger() {
            self.disk_copies.insert(voters[2], node.disk.clone());
        }
        self.end_time = world.context.now + world.context.draw_duration(1_000_000..4_000_000);
        self.separate_groups(&voters[..2], &voters[2..], world);
        self.add_undo(Undo::LoseDiskBeside(voters[2], voters[..2].to_vec()))
    }

    /// A voter loses its disk, and can reach only a leader that does not know of its successor.
    fn pause_leader_for_disk_loss(&mut self, world: &mut World) -> Option<()> {
        let leader = find_leader(world).filter(|index| world.processes[*index].is_running())?;
        let others: Vec<_> = shuffle_voters(world).into_iter().filter(|it| *it != leader).collect();
        self.end_time = world.context.now + world.context.draw_duration(1_000_000..4_000_000);
        self.separate_groups(&[leader], &others, world);
        self.pause(leader, world);
        self.add_undo(Undo::LoseDiskBeside(others[0], vec![leader]))
    }

    fn partition_ledger(&mut self, world: &mut World) -> Option<()> {
        let first = pick_ledger(world)?;
        let minority =
            [first, world.context.rng.random_range(world.context.cluster.ledger_nodes.clone())];
        let majority: Vec<_> = LEDGER_NODES.filter(|index| !minority.contains(index)).collect();
        self.separate_groups(&minority, &majority, world);
        Some(())
    }

    fn partition_one_way(&mut self, world: &mut World) -> Option<()> {
        let index = pick_ledger(world)?;
        let is_inbound = world.context.rng.random();
        for other in LEDGER_NODES.filter(|other| *other != index) {
            let (from, to) = if is_inbound { (other, index) } else { (index, other) };
            self.block_link(from, to, world);
        }
        Some(())
    }

    fn block_random_links(&mut self, world: &mut World) -> Option<()> {
        let processes = match world.context.rng.random() {
            true => VOTERS.collect(),
            false => world.context.cluster.list_processes(),
        };
        for _ in 0..processes.len() {
            let [from, to] = [(); 2].map(|()| draw_element(&mut world.context.rng, &processes));
            self.targets.extend([from, to]);
            if VOTERS.contains(&from.min(to)) {
                self.mark_executor(from.max(to));
            }
            self.block_link(from, to, world);
        }
        Some(())
    }

    /// Cuts one process of `targets` from all of `peers`, in one direction or in both.
    fn cut(
        &mut self,
        targets: Range<ProcessIndex>,
        peers: Range<ProcessIndex>,
        world: &mut World,
    ) -> Option<()> {
        let index = self.pick_target(targets, world)?;
        if peers == VOTERS {
            self.mark_executor(index);
        }
        let direction = world.context.rng.random_range(0..4);
        for peer in peers {
            if direction != 0 {
                self.block_link(index, peer, world);
            }
            if direction != 1 {
                self.block_link(peer, index, world);
            }
        }
        Some(())
    }

    fn isolate_executor(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        self.mark_executor(index);
        self.separate_groups(&[index], &(0..PROCESS_COUNT).collect::<Vec<_>>(), world);
        Some(())
    }

    /// A deposed primary then does not learn of its successor, and one client may not either.
    fn leave_executor_with_clients(&mut self, world: &mut World) -> Option<()> {
        let (index, client) = (self.pick_executor(world)?, pick_running(CLIENTS, world)?);
        self.mark_executor(index);
        let end = if world.context.rng.random() { EXECUTORS.end } else { PROCESS_COUNT };
        let others: Vec<_> = (0..end).filter(|other| ![index, client].contains(other)).collect();
        self.separate_groups(&[index, client], &others, world);
        Some(())
    }

    /// The executor stays healthy, because it still reaches a member of every quorum.
    fn cut_executor_from_leader(&mut self, world: &mut World) -> Option<()> {
        let (index, leader) = (self.pick_executor(world)?, find_leader(world)?);
        if VOTERS.into_iter().any(|voter| !world.context.network.are_connected(index, voter)) {
            return None;
        }
        let voters = [leader, world.context.rng.random_range(VOTERS)];
        self.separate_groups(&[index], &voters, world);
        Some(())
    }

    fn slow_disk(&mut self, world: &mut World) -> Option<()> {
        let count = world.context.rng.random_range(1..=VOTERS.len());
        for index in shuffle_voters(world).into_iter().take(count) {
            world.context.disk_latencies[index] = 20_000..500_000;
            self.add_undo(Undo::RestoreDiskSpeed(index));
        }
        Some(())
    }

    fn degrade_datagrams(&mut self, world: &mut World) -> Option<()> {
        world.context.network.loss_fault_count += 1;
        self.add_undo(Undo::RestoreDatagrams)
    }

    /// Three voters stay correct. The node repairs itself.
    fn inject_divergence(&mut self, world: &mut World) -> Option<()> {
        let index = pick_ledger(world)?;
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

    fn transfer_leadership(&mut self, world: &mut World) -> Option<()> {
        let leader = find_leader(world).filter(|index| world.processes[*index].is_running())?;
        let mut has_started = false;
        world.operate_process(leader, |program, now| {
            if let Program::Ledger(node) = program {
                has_started = node.consensus.transfer_leadership(now, None);
            }
        });
        has_started.then_some(())
    }

    fn drain_executor(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        world.start_drain(index);
        Some(())
    }

    fn fail_compilations(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        self.end_time += world.context.draw_duration(0..15_000_000);
        world.context.memory_fault_counts[index] += 1;
        self.add_undo(Undo::RestoreMemory(index))
    }

    /// The executor still renews, but cannot send a checkpoint that is larger than one write.
    fn drop_credits(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        world.context.network.credit_fault_counts[index] += 1;
        self.add_undo(Undo::RestoreCredits(index))
    }

    /// The executor stays healthy, however long its delegations and checkpoints take to transfer.
    fn limit_executor_bandwidth(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        let bytes_per_s = [8_000, 8_000, 30_000, 300_000][world.context.rng.random_range(0..4)];
        world.context.write_trace(index, format_args!("limit to {bytes_per_s} B/s"));
        let links = world.context.limit_bandwidth(index, VOTERS, bytes_per_s);
        self.end_time += world.context.draw_duration(0..15_000_000);
        world.context.bulk_target = Some(index);
        self.add_undo(Undo::RestoreBandwidth(links))
    }

    /// Messages between the nodes are often disturbed too, because relayed ones must survive that.
    fn cut_client_from_leader(&mut self, world: &mut World) -> Option<()> {
        let (index, leader) = (pick_running(CLIENTS, world)?, find_leader(world)?);
        self.end_time += Duration::from_secs(2);
        self.separate_groups(&[index], &[leader], world);
        if world.context.rng.random() {
            self.degrade_datagrams(world);
        }
        Some(())
    }

    fn limit_client_bandwidth(&mut self, world: &mut World) -> Option<()> {
        let index = pick_running(CLIENTS, world)?;
        let bytes_per_s = [4_000, 8_000, 96_000][world.context.rng.random_range(0..3)];
        world.context.write_trace(index, format_args!("limit to {bytes_per_s} B/s"));
        let links = world.context.limit_bandwidth(index, 0..EXECUTORS.end, bytes_per_s);
        self.add_undo(Undo::RestoreBandwidth(links))
    }

    fn congest_client_link(&mut self, world: &mut World) -> Option<()> {
        let index = pick_running(CLIENTS, world)?;
        world.context.write_trace(index, format_args!("congest connections"));
        world.context.network.congestion_fault_counts[index] += 1;
        self.add_undo(Undo::EndCongestion(index))
    }

    /// New connections work, so the fault does not repeat before the client could open one.
    fn drop_client_connections(&mut self, world: &mut World) -> Option<()> {
        let index = pick_running(CLIENTS, world)?;
        if self.undos.iter().any(|(_, undo)| matches!(undo, Undo::AllowDrop(it) if *it == index)) {
            return None;
        }
        world.context.write_trace(index, format_args!("drop connections"));
        world.context.drop_connections(index);
        self.end_time = world.context.now + MIN_DROP_INTERVAL;
        self.add_undo(Undo::AllowDrop(index))
    }

    fn delay_connections(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_target(EXECUTORS.start..CLIENTS.end, world)?;
        world.context.write_trace(index, format_args!("delay connections"));
        world.context.network.delay_fault_counts[index] += 1;
        self.mark_executor(index);
        self.add_undo(Undo::RestoreConnections(index))
    }

    fn reset_connections(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_target(0..PROCESS_COUNT, world)?;
        world.context.write_trace(index, format_args!("reset connections"));
        (0..4).for_each(|_| world.context.reset_connection(index));
        Some(())
    }
}

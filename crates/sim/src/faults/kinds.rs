//! The table of faults, and how those of clients and of any process start.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::ledger::{find_leader, pick_ledger};
use super::{Faults, Undo};
use crate::cluster::{
    CLIENTS, EXECUTORS, LEDGER_NODES, PROCESS_COUNT, ProcessIndex, VOTERS, draw_element,
};
use crate::world::World;

const MIN_DROP_INTERVAL: Duration = Duration::from_secs(3);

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
    ("fault.ledger_slow_link", |faults, world| faults.limit_leader_bandwidth(false, world)),
    ("fault.ledger_short_queue", |faults, world| faults.limit_leader_bandwidth(true, world)),
    ("fault.ledger_large_packet_loss", Faults::drop_large_packets_to_leader),
    ("fault.ledger_leadership_transfer", Faults::transfer_leadership),
    ("fault.executor_kill", |faults, world| {
        faults.pick_executor(world).and_then(|it| faults.kill(it, world))
    }),
    ("fault.executor_pause", |faults, world| {
        faults.pick_executor(world).and_then(|it| faults.pause(it, world))
    }),
    ("fault.executor_credit_loss", Faults::drop_credits),
    ("fault.executor_out_of_memory", Faults::fail_compilations),
    ("fault.executor_corrupt_checkpoints", Faults::corrupt_checkpoints),
    ("fault.executor_drain", Faults::drain_executor),
    ("fault.executor_cut_from_ledger", |faults, world| faults.cut(EXECUTORS, VOTERS, world)),
    ("fault.executor_outage", Faults::cut_all_executors),
    ("fault.executor_cut_from_leader", Faults::cut_executor_from_leader),
    ("fault.executor_cut_from_clients", |faults, world| faults.cut(EXECUTORS, CLIENTS, world)),
    ("fault.executor_slow_link", Faults::limit_executor_bandwidth),
    ("fault.executor_large_packet_loss", Faults::drop_large_packets_from_executor),
    ("fault.executor_connection_limit", Faults::limit_executor_connections),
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
    ("fault.client_outage_under_overload", Faults::cut_clients_under_overload),
    ("fault.client_slow_link", Faults::limit_client_bandwidth),
    ("fault.client_congested_link", Faults::congest_client_link),
    ("fault.client_connections_dropped", Faults::drop_client_connections),
    ("fault.connection_delay", Faults::delay_connections),
    ("fault.connection_reset", Faults::reset_connections),
    ("fault.udp_blocked", Faults::block_udp),
    ("fault.false_suspicion", Faults::suspect_executor),
    ("fault.random_links", Faults::block_random_links),
];

/// Only `--faults` draws these. Together with elections they often exceed the block time that P4 assumes.
pub const OPTIONAL_FAULTS: &[(&str, StartFault)] = &[
    ("fault.ledger_slow_blocks", Faults::slow_blocks),
    ("fault.ledger_repeated_outages", Faults::start_outages),
];

pub(super) fn pick_running(
    processes: Range<ProcessIndex>,
    world: &mut World,
) -> Option<ProcessIndex> {
    processes.filter(|index| world.processes[*index].is_running()).choose(&mut world.context.rng)
}

impl Faults {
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

    pub(super) fn kill(&mut self, index: ProcessIndex, world: &mut World) -> Option<()> {
        world.stop_process(index);
        self.mark_executor(index);
        self.add_undo(Undo::Start(index))
    }

    pub(super) fn pause(&mut self, index: ProcessIndex, world: &mut World) -> Option<()> {
        world.context.write_trace(index, format_args!("pause"));
        world.pause_process(index);
        let now = world.context.now;
        // A pause that starts at the instant of a resume continues the previous one.
        let previous = self.pauses.get(&index).filter(|it| it.end == now);
        self.pauses.insert(index, previous.map_or(now, |it| it.start)..now);
        for peer in EXECUTORS.filter(|&peer| EXECUTORS.contains(&index) && peer != index) {
            world.context.checker.failovers.record_stream_delay([index, peer], now..self.end_time);
        }
        self.add_undo(Undo::Resume(index))
    }

    pub(super) fn block_link(&mut self, from: ProcessIndex, to: ProcessIndex, world: &mut World) {
        if from == to || ![from, to].iter().all(|&it| world.context.cluster.contains(it)) {
            return;
        }
        world.context.write_trace(from, format_args!("block to {to}"));
        if world.context.network.are_connected(from, to) {
            world.context.checker.record_cut(from, to);
        }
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

    fn block_random_links(&mut self, world: &mut World) -> Option<()> {
        let processes = match world.context.rng.random() {
            true => VOTERS.collect(),
            false => world.context.cluster.list_processes(),
        };
        for _ in 0..processes.len() {
            let [from, to] = [(); 2].map(|()| draw_element(&mut world.context.rng, &processes));
            self.targets.extend([from, to]);
            if VOTERS.contains(&from.min(to)) {
                self.mark_link_fault(from.max(to));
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

    /// The executors revoke all matches, and get no credit for the final checkpoints until after the
    /// deadline. The clients usually return before that.
    fn cut_clients_under_overload(&mut self, world: &mut World) -> Option<()> {
        let (executors, clients) = (Vec::from_iter(EXECUTORS), Vec::from_iter(CLIENTS));
        self.end_time = world.context.now + world.context.draw_duration(4_000_000..9_000_000);
        self.separate_groups(&executors, &clients, world);
        self.end_time = world.context.now + world.context.draw_duration(9_000_000..14_000_000);
        self.next_time = self.next_time.max(self.end_time - Duration::from_secs(6));
        for index in executors {
            world.context.network.credit_fault_counts[index] += 1;
            self.add_undo(Undo::RestoreCredits(index));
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
        self.add_undo(Undo::RestoreConnections(index))
    }

    fn reset_connections(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_target(0..PROCESS_COUNT, world)?;
        world.context.write_trace(index, format_args!("reset connections"));
        (0..4).for_each(|_| world.context.reset_connection(index));
        Some(())
    }
}

//! How the faults of the paths into the voters start. Every process stays healthy.

use std::ops::Range;

use rand::Rng;

use super::ledger::find_leader;
use super::{Faults, Undo};
use crate::cluster::{EXECUTORS, ProcessIndex, VOTERS, draw_element};
use crate::packet_filter::Path;
use crate::world::World;

/// The other ledger nodes and the executors.
const SERVERS: Range<ProcessIndex> = 0..EXECUTORS.end;

impl Faults {
    pub(super) fn limit_leader_bandwidth(
        &mut self,
        has_short_queue: bool,
        world: &mut World,
    ) -> Option<()> {
        let leader = self.extend_leader_fault(world)?;
        let context = &mut world.context;
        let bytes_per_s = draw_element(&mut context.rng, &[125_000, 125_000, 1_000_000]);
        let max_queue_bytes =
            has_short_queue.then(|| draw_element(&mut context.rng, &[6_000, 12_000]));
        context.write_trace(
            leader,
            format_args!("limit input to {bytes_per_s} B/s, {max_queue_bytes:?}"),
        );
        let link = context.network.bandwidth.add_link(
            [SERVERS, leader..leader + 1],
            bytes_per_s,
            max_queue_bytes,
        );
        self.add_undo(Undo::RestoreLink(link))
    }

    pub(super) fn drop_large_packets_to_leader(&mut self, world: &mut World) -> Option<()> {
        let leader = self.extend_leader_fault(world)?;
        self.drop_large_packets([SERVERS, leader..leader + 1], world)
    }

    pub(super) fn drop_large_packets_from_executor(&mut self, world: &mut World) -> Option<()> {
        let executor = self.pick_executor(world)?;
        self.end_time += world.context.draw_duration(0..15_000_000);
        self.drop_large_packets([executor..executor + 1, VOTERS], world)
    }

    pub(super) fn limit_executor_connections(&mut self, world: &mut World) -> Option<()> {
        let limit =
            (self.pick_executor(world)?, draw_element(&mut world.context.rng, &[6_000, 16_000]));
        self.end_time += world.context.draw_duration(0..15_000_000);
        world
            .context
            .write_trace(limit.0, format_args!("close connections after {} bytes", limit.1));
        world.context.network.connection_limits.push(limit);
        self.add_undo(Undo::LiftConnectionLimit(limit))
    }

    fn drop_large_packets(&mut self, path: Path, world: &mut World) -> Option<()> {
        world.context.write_trace(path[1].start, format_args!("drop large packets on {path:?}"));
        world.context.network.packet_filter.paths.push(path.clone());
        self.add_undo(Undo::RestorePackets(path))
    }

    /// Returns the leader. Half of the time an executor must reach it through a follower.
    fn extend_leader_fault(&mut self, world: &mut World) -> Option<ProcessIndex> {
        let leader = find_leader(world)?;
        self.end_time += world.context.draw_duration(0..10_000_000);
        if world.context.rng.random() {
            self.cut_executor_from_leader(world);
        }
        Some(leader)
    }
}

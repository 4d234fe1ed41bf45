//! How the faults of the voters' measurement of silence start.

use leasehold_protocol::LeaseId;
use rand::Rng;

use super::{Faults, Undo};
use crate::cluster::{EXECUTORS, VOTERS};
use crate::world::World;

pub(super) fn set_false_suspicion(world: &World, lease: Option<LeaseId>) {
    for node in VOTERS.filter_map(|voter| world.processes[voter].get_ledger()) {
        node.sequencer.get_view().liveness.lock_monitor().inject_false_suspicion(lease);
    }
}

impl Faults {
    /// As a firewall does, so for long. Every executor stays healthy.
    pub(super) fn block_udp(&mut self, world: &mut World) -> Option<()> {
        self.end_time += world.context.draw_duration(0..60_000_000);
        let probability = if world.context.rng.random() { 1.0 } else { 0.3 };
        for index in VOTERS.chain(EXECUTORS) {
            if world.context.rng.random_bool(probability) {
                world.context.udp_faults.block_counts[index] += 1;
                self.add_undo(Undo::UnblockUdp(index));
            }
        }
        Some(())
    }

    /// The voters take an executor for silent, so only the rules about its self-fence protect P2.
    pub(super) fn suspect_executor(&mut self, world: &mut World) -> Option<()> {
        let index = self.pick_executor(world)?;
        let lease = world.processes[index].get_executor()?.engine.get_lease_id()?;
        set_false_suspicion(world, Some(lease));
        self.end_time += world.context.draw_duration(0..10_000_000);
        self.mark_executor(index);
        self.add_undo(Undo::EndFalseSuspicion)
    }
}

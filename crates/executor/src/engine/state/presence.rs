//! What the executor keeps about the presence of one delegation's slots.

use leasehold_protocol::{Presence, SlotIndex, Time};

/// A connected slot whose channel has closed, and whose holder may open another.
#[derive(Clone, Copy)]
pub(in crate::engine) struct LostChannel {
    pub slot: SlotIndex,
    pub heard_time: Time,
}

/// It is neither replicated nor checkpointed: after a failover or a move, every slot is undecided.
#[derive(Default)]
pub(in crate::engine) struct SlotPresence {
    pub state: Presence,
    /// The slots that have disconnected since the program was last told, also if they are back.
    pub departed: u64,
    pub lost_channels: Vec<LostChannel>,
    /// No earlier silence counts.
    pub restart_time: Time,
    /// When the ledger last passed on that a writer is alive, but is not served.
    pub stall_time: Time,
    /// That of its entry in the monitor's queue.
    pub check_time: Option<Time>,
}

impl SlotPresence {
    #[inline]
    pub fn is_connected(&self, slot: SlotIndex) -> bool {
        self.state.connected.unbounded_shr(slot.into()) & 1 == 1
    }

    /// Returns the next change for a program whose view is `view`. Disconnects come first.
    pub fn find_change(&self, view: u64) -> Option<(SlotIndex, bool)> {
        let Presence { connected, .. } = self.state;
        let disconnected = view & (self.departed | !self.state.update_view(view));
        let (slots, is_connected) =
            if disconnected == 0 { (connected & !view, true) } else { (disconnected, false) };
        (slots != 0).then(|| (slots.trailing_zeros() as SlotIndex, is_connected))
    }
}

//! Which slots of a delegation have a connected holder.

use serde::{Deserialize, Serialize};

use crate::SlotIndex;

/// What an executor knows, with one bit per slot. Each receiver keeps a view of its own, and derives
/// its events from the difference, so they alternate per slot whichever executors it has followed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub connected: u64,
    /// Their holders may still be on their way from the delegation's previous executor.
    pub undecided: u64,
}

impl Presence {
    /// Returns the connected slots of a receiver whose previous ones were `view`.
    pub fn update_view(self, view: u64) -> u64 {
        self.connected | (view & self.undecided)
    }
}

/// Yields the indexes of the bits of `slots`, in ascending order.
pub fn iterate_slots(mut slots: u64) -> impl Iterator<Item = SlotIndex> {
    std::iter::from_fn(move || {
        let slot = (slots != 0).then(|| slots.trailing_zeros() as SlotIndex)?;
        slots &= slots - 1;
        Some(slot)
    })
}

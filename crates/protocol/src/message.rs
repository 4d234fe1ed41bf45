//! Messages, which an executor passes to a delegation's clients without storing them.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_MESSAGE_BYTES, MAX_SLOTS};
use crate::{Error, SlotIndex, check_limit};

/// The clients that get a message, if they have a channel at that moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipients {
    /// One bit per slot, for its holder.
    pub slots: u64,
    /// The holders of observers' tokens, and the owner's handles without a slot.
    pub has_observers: bool,
}

impl Recipients {
    /// Includes the sender.
    pub const EVERYONE: Self = Self { slots: u64::MAX, has_observers: true };
    pub const ALL_SLOTS: Self = Self { slots: u64::MAX, has_observers: false };
    pub const OBSERVERS: Self = Self { slots: 0, has_observers: true };

    pub fn from_slots(slots: &[SlotIndex]) -> Result<Self, Error> {
        let mut recipients = Self { slots: 0, has_observers: false };
        for &slot in slots {
            check_limit("the slot index", slot.into(), MAX_SLOTS - 1)?;
            recipients.slots |= 1 << slot;
        }
        Ok(recipients)
    }
}

pub fn check_message_size(payload: &[u8]) -> Result<(), Error> {
    check_limit("the message's size in bytes", payload.len(), MAX_MESSAGE_BYTES)
}

//! Detects the updates that a subscriber misses between two states of its delegation.

use leasehold_protocol::Sequence;

use crate::{State, Update};

/// How far a subscriber's events have advanced its state.
#[derive(Clone, Copy)]
pub(super) struct SubscriberPosition {
    sequence: Sequence,
    /// An addition of keys has no sequence of its own.
    addition_count: u32,
}

impl SubscriberPosition {
    pub fn from_state(state: &State) -> Self {
        Self { sequence: state.sequence, addition_count: state.key_table.get_addition_count() }
    }

    pub fn record_update(&mut self, update: &Update) {
        self.sequence = update.sequence;
        self.addition_count = update.addition.map_or(self.addition_count, |id| id.number);
    }

    /// Whether `state` includes an update that the subscriber has not received.
    pub fn is_behind(self, state: &State) -> bool {
        self.sequence < state.sequence || self.addition_count < state.key_table.get_addition_count()
    }
}

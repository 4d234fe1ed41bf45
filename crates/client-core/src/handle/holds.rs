//! Transactions that a player's token forbids, unless that token is no longer valid.
//!
//! Any client of the owner can close a slot, and only the ledger knows. So such a transaction, and
//! each later one, waits unsent for a linearizable poll.

use std::collections::VecDeque;

use leasehold_protocol::{self as protocol, Height, SlotIndex};

use super::Handle;
use crate::TransactionNumber;
use crate::core::Context;

/// What ends the validity of a player's token.
#[derive(Clone, Copy, Debug)]
pub struct TokenValidity {
    pub slot: SlotIndex,
    pub valid_until_height: Height,
}

impl TokenValidity {
    /// `closed_slots` has a bit for each slot.
    pub fn is_valid(self, height: Height, closed_slots: u64) -> bool {
        height <= self.valid_until_height && closed_slots & 1 << self.slot == 0
    }
}

/// The error of a transaction if the token is valid.
pub type TokenConflict = (TokenValidity, protocol::Error);

#[derive(Default)]
pub(super) struct Holds {
    /// In the order of the transactions, none of which has been sent.
    conflicts: VecDeque<(TransactionNumber, TokenConflict)>,
    /// The ledger has confirmed the conflicts of the transactions up to this one.
    last_confirmed: TransactionNumber,
}

impl Holds {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.conflicts.is_empty()
    }

    #[inline]
    pub fn is_held(&self, number: TransactionNumber) -> bool {
        self.conflicts.front().is_some_and(|&(first, _)| first == number)
    }

    pub fn has_unconfirmed(&self) -> bool {
        self.conflicts.back().is_some_and(|&(last, _)| last > self.last_confirmed)
    }

    pub fn add_conflict(&mut self, number: TransactionNumber, conflict: TokenConflict) {
        self.conflicts.push_back((number, conflict));
    }

    /// Takes the answer to a linearizable poll that started after transaction `last_number`.
    pub fn confirm_conflicts(
        &mut self,
        last_number: TransactionNumber,
        height: Height,
        closed_slots: u64,
    ) {
        self.conflicts.retain(|(_, (token, _))| token.is_valid(height, closed_slots));
        self.last_confirmed = last_number;
    }

    /// The transactions up to `last_number` have left the pipeline.
    pub fn remove_conflicts(&mut self, last_number: TransactionNumber) {
        while self.conflicts.pop_front_if(|(number, _)| *number <= last_number).is_some() {}
    }
}

impl Handle {
    /// Rejects the transactions with a confirmed conflict that no unanswered one precedes.
    #[cold]
    pub(super) fn reject_conflicts(&mut self, context: &mut Context) {
        loop {
            let pipeline = &self.outcomes.pipeline;
            let Some((number, (_, error))) = pipeline.holds.conflicts.front() else { return };
            if *number > pipeline.holds.last_confirmed
                || pipeline.get_first_unapplied() != Some(*number)
            {
                return;
            }
            let error = error.clone().into();
            self.outcomes.reject_first(&mut context.environment, &error);
        }
    }
}

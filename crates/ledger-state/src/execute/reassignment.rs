//! Starts the successors of reverted delegations whose terms say `reassigns`.
//!
//! An expiry only reserves such a delegation: it is resumable, but its records stay locked. The
//! builder then adds a transaction that is charged like the same resumes in one batch.

use leasehold_protocol::limits::{ITEMS_PER_WRITE, MAX_BATCH_DELEGATIONS, MAX_LEASE_TTL_BLOCKS};
use leasehold_protocol::{
    Budget, Continuation, DelegationNumber, Effect, Error, Expiry, Height, LeaseInfo, Placement,
    SignedTransaction,
};

use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::delegation::Delegation;
use crate::logged_changes::ChangedRecords;

/// A delegation that crashes its executor would otherwise crash all of them in turn.
const MAX_REASSIGNMENTS: u8 = 3;
/// A delegation that lasted this long did not crash its executor at once: one minute.
const STABLE_BLOCKS: u64 = 150;

/// Returns how many delegations one transaction of `write_count` writes can list.
fn count_batch_delegations(budget: &Budget, write_count: u32) -> usize {
    const ENVELOPE_BYTES: usize = 140;
    let by_items = write_count * budget.max_delegations_per_write.min(ITEMS_PER_WRITE);
    let byte_count = write_count as usize * budget.max_write_bytes as usize;
    let by_bytes = byte_count.saturating_sub(ENVELOPE_BYTES) / size_of::<DelegationNumber>();
    by_bytes.min(by_items as usize).min(MAX_BATCH_DELEGATIONS)
}

impl Delegation {
    /// Returns `reassignment_count`, or 0 if the delegation has lasted `STABLE_BLOCKS` at `height`.
    fn count_reassignments(&self, height: Height) -> u8 {
        let is_stable = height >= self.assignment.start_height + STABLE_BLOCKS;
        if is_stable { 0 } else { self.reassignment_count }
    }
}

impl State {
    /// The longest lease that a chain may have still makes its records writable in time.
    fn count_reservation_blocks(&self) -> u64 {
        MAX_LEASE_TTL_BLOCKS - self.get_parameters().lease_ttl_blocks
    }

    /// Returns the expiry that ends the reservations of the blocks up to `height`, if there are any.
    pub fn find_timed_reservations(&self, height: Height) -> Option<SignedTransaction> {
        let max_height = height.min(self.get_height()) + self.count_reservation_blocks();
        let (reserved_until, _) = self.maps.indexes.iterate_reservations().next()?;
        (reserved_until <= max_height)
            .then(|| self.create_expiry(self.get_height(), Expiry::TimedReservations(max_height)))
    }
}

impl PendingBlock {
    /// Reserves a delegation that the expiry of `lease` has just reverted, if it is eligible.
    pub(super) fn reserve_delegation(&mut self, number: DelegationNumber, lease: &LeaseInfo) {
        let row = self.get_row(number);
        if !row.terms.reassigns
            || !row.is_resumable()
            || row.revoke_height.is_some()
            || row.count_reassignments(self.get_height()) >= MAX_REASSIGNMENTS
        {
            return;
        }
        let reserved_until =
            lease.expiry_height.min(self.get_height()) + self.state.count_reservation_blocks();
        self.state.update_charged_row(number, |row| row.reserved_until = Some(reserved_until));
        self.state.maps.indexes.insert_reservation(reserved_until, number);
    }

    /// Unlocks the delegation's records, if they are reserved. Returns whether they were.
    pub(super) fn cancel_reservation(&mut self, number: DelegationNumber) -> bool {
        let row = self.state.find_delegation(number);
        let Some(reserved_until) = row.and_then(|row| row.reserved_until) else { return false };
        self.state.maps.indexes.remove_reservation(reserved_until, number);
        self.update_delegation(number, ChangedRecords::Locks, |row| row.reserved_until = None);
        true
    }

    pub(super) fn cancel_expired_reservations(&mut self) {
        let height = self.get_height().max(self.expired_reservation_height);
        let entries = self.state.maps.indexes.iterate_reservations();
        let expired = entries.map_while(|(until, number)| (until <= height).then_some(number));
        for number in expired.collect::<Vec<_>>() {
            self.cancel_reservation(number);
        }
    }

    /// Returns transactions for the oldest reservations, which together cost at most `write_count`.
    pub fn list_reassignments(&self, mut write_count: u32) -> Vec<SignedTransaction> {
        let budget = self.state.get_parameters().budget;
        // A recovery loses no transaction, so it has priority.
        let mut numbers = (self.state.maps.indexes.iterate_reservations())
            .map(|(_, number)| number)
            .filter(|&number| !self.state.has_live_holder(number));
        let create_next = || {
            let max_writes = write_count.min(budget.get_max_transaction_writes());
            let max_count = count_batch_delegations(&budget, max_writes);
            let batch: Vec<_> = numbers.by_ref().take(max_count).collect();
            batch.first()?;
            let transaction = self.state.create_expiry(self.get_height(), Expiry::Reassign(batch));
            write_count =
                write_count.checked_sub(budget.count_writes(transaction.get_footprint()))?;
            Some(transaction)
        };
        std::iter::from_fn(create_next).collect()
    }

    /// Fails if it starts no successor, so that waiting for an executor uses no budget.
    pub(super) fn apply_reassignment(
        &mut self,
        numbers: &[DelegationNumber],
    ) -> Result<Effect, Error> {
        match numbers.iter().filter_map(|&number| self.reassign_delegation(number)).count() {
            0 => Err(create_overload_error("no executor takes a reserved delegation".to_owned())),
            _ => Ok(Effect::Done),
        }
    }

    fn reassign_delegation(&mut self, number: DelegationNumber) -> Option<()> {
        let row = self.state.find_delegation(number).filter(|row| row.reserved_until.is_some())?;
        let owner = self.state.get_principal(row.lineage.owner);
        if !row.is_permitted_for(owner) || !self.has_reserve_for(row) {
            return None;
        }
        let count = row.count_reassignments(row.end.as_ref()?.height) + 1;
        let lease = self.choose_other_lease(number)?;
        let successor =
            self.start_successor(number, lease, Default::default(), &Placement::default());
        self.state.update_charged_row(successor.number, |row| row.reassignment_count = count);
        self.set_continuation(number, Continuation::Successor(successor));
        self.log.reassigned_count += 1;
        Some(())
    }
}

//! Paces placement in bytes, at the rate at which each executor loads its grants.
//!
//! As with TCP's receive window, each commit names a cumulative limit, and the lease takes grants
//! while their sum is below it.

use leasehold_protocol::limits::INITIAL_INTAKE_BYTES;
use leasehold_protocol::{AdditionGrant, Assignment, DelegationNumber, Grant, Height, LeaseId};

use crate::delegation::Delegation;
use crate::{Lease, State};

/// A small grant may exceed the limit by `SMALL_GRANT_RESERVE_BYTES`, which is more than a large
/// one can. So a burst of large delegations leaves intake for the small ones of other owners.
const MAX_SMALL_GRANT_BYTES: u32 = 32 * 1024;
const SMALL_GRANT_RESERVE_BYTES: u64 = 1024 * 1024;

impl Lease {
    fn get_intake_limit(&self) -> u64 {
        self.intake_limit.max(INITIAL_INTAKE_BYTES)
    }

    /// Returns the size of the largest grant that the lease takes now, which is 0 if it takes none.
    pub(crate) fn get_max_grant_bytes(&self) -> u32 {
        match self.granted_bytes.checked_sub(self.get_intake_limit()) {
            None => u32::MAX,
            Some(..SMALL_GRANT_RESERVE_BYTES) => MAX_SMALL_GRANT_BYTES,
            Some(_) => 0,
        }
    }

    fn count_free_intake_bytes(&self) -> u64 {
        self.get_intake_limit().saturating_sub(self.granted_bytes)
    }
}

/// What all leases together can take in the block after one state.
pub(crate) struct Intake {
    usable_count: u64,
    draining_count: u64,
    free_bytes: u64,
}

impl Intake {
    pub fn new(state: &State) -> Self {
        let mut intake = Self { usable_count: 0, draining_count: 0, free_bytes: 0 };
        for lease in state.iterate_leases() {
            intake.draining_count += u64::from(lease.info.is_draining);
            if lease.is_usable(state.get_height() + 1) {
                intake.usable_count += 1;
                intake.free_bytes =
                    intake.free_bytes.saturating_add(lease.count_free_intake_bytes());
            }
        }
        intake
    }

    /// Returns the value for `FeedBlock::move_bytes`: an even share for each draining lease.
    pub fn count_move_bytes(&self, state: &State, id: LeaseId) -> u64 {
        let Some(lease) = state.find_lease(id) else { return 0 };
        let is_usable = lease.is_usable(state.get_height() + 1);
        if self.usable_count == u64::from(is_usable) {
            // The delegations will only be handed back, which transfers no state.
            return u64::MAX;
        }
        let own_bytes = if is_usable { lease.count_free_intake_bytes() } else { 0 };
        (self.free_bytes - own_bytes) / (self.draining_count + u64::from(!lease.info.is_draining))
    }
}

impl State {
    /// Returns `None` unless the delegation is active on `lease`, or is reserved for its recovery.
    pub fn find_grant(&self, lease: LeaseId, number: DelegationNumber) -> Option<Grant> {
        let (row, assignment) = self.find_leased_row(lease, number)?;
        let refunds = self.list_refunds(row.into());
        // An addition has its own, so that it does not change this encoding.
        let sources = refunds.into_iter().map(|refund| refund.source);
        let sources = sources.filter(|key| row.lineage.table.find_key(key).is_some());
        Some(Grant {
            assignment,
            ..row.to_grant(sources.collect(), self.list_deposit_targets(row))
        })
    }

    /// Returns `None` as `find_grant` does, and once a checkpoint covers the addition.
    pub fn find_addition(
        &self,
        lease: LeaseId,
        number: DelegationNumber,
        addition: u32,
    ) -> Option<AdditionGrant> {
        let (row, _) = self.find_leased_row(lease, number)?;
        let index = addition.checked_sub(row.lineage.table.get_addition_count() + 1)?;
        let pending = self.list_pending_payments(row.into()).into_iter();
        let deposits = pending.filter(|it| it.addition == addition).flat_map(|it| it.deposits);
        Some(AdditionGrant {
            addition: row.lineage.additions.get(index as usize)?.clone(),
            deposits: deposits.map(|deposit| (deposit.target, deposit.amount)).collect(),
        })
    }

    /// Returns the height of the checkpoint that the grant holds, or `None` as `find_grant` does.
    pub fn find_committed_height(
        &self,
        lease: LeaseId,
        number: DelegationNumber,
    ) -> Option<Height> {
        self.find_leased_row(lease, number).map(|(row, _)| row.committed_height)
    }

    fn find_leased_row(
        &self,
        lease: LeaseId,
        number: DelegationNumber,
    ) -> Option<(&Delegation, Assignment)> {
        let Some(row) = self.find_delegation(number) else {
            let (reverted_number, offer) = self.maps.recoveries.find_offer(lease, number)?;
            return Some((self.find_delegation(reverted_number)?, offer));
        };
        (row.is_active() && row.assignment.lease == lease).then_some((row, row.assignment))
    }
}

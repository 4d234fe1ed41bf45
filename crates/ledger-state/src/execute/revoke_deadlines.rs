//! The deadlines of revokes, by height and on the leader's clock, and the reverts at them.

use leasehold_protocol::revoke_budget::STANDBY_EXTENSION_BLOCKS;
use leasehold_protocol::{
    DelegationNumber, EndReason, Error, Expiry, Height, LeaseId, PrincipalId, RevokeHeights,
    SignedTransaction,
};

use super::PendingBlock;
use crate::State;

impl State {
    /// Whether a block at `height` is past the deadline of the delegation's revoke at `revoke_height`.
    fn is_revoke_overdue(
        &self,
        (revoke_height, number): (Height, DelegationNumber),
        height: Height,
    ) -> bool {
        let deadline = revoke_height + self.get_parameters().lease_ttl_blocks;
        deadline + STANDBY_EXTENSION_BLOCKS <= height
            || (deadline <= height && !self.maps.indexes.is_extended(number))
    }

    pub(super) fn iterate_overdue_revokes(
        &self,
        height: Height,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> impl Iterator<Item = DelegationNumber> {
        let ttl_blocks = self.get_parameters().lease_ttl_blocks;
        (self.maps.indexes.iterate_revoked(lease, owner))
            .take_while(move |&(revoke_height, _)| revoke_height + ttl_blocks <= height)
            .filter(move |&revoke| self.is_revoke_overdue(revoke, height))
            .map(|(_, number)| number)
    }

    /// Returns the expiries of the revokes up to each lease's heights, which the leader has timed. It
    /// returns none if blocks are fast enough for `list_expiries_at` to have all of them.
    pub fn list_timed_revokes(
        &self,
        get_heights: impl Fn(LeaseId) -> RevokeHeights,
    ) -> Vec<SignedTransaction> {
        let expiries =
            self.maps.indexes.iterate_first_revocations().filter_map(|(lease, owner, _)| {
                let heights = get_heights(lease);
                let is_due = (self.iterate_timed_revokes(lease, owner, heights))
                    .any(|revoke| !self.is_revoke_overdue(revoke, self.get_height()));
                is_due.then_some(Expiry::TimedRevokes { lease, owner, heights })
            });
        expiries.map(|expiry| self.create_expiry(self.get_height(), expiry)).collect()
    }

    /// Yields each `revoke_height` with its delegation.
    pub(super) fn iterate_timed_revokes(
        &self,
        lease: LeaseId,
        owner: PrincipalId,
        RevokeHeights { automatic, unprotected, protected }: RevokeHeights,
    ) -> impl Iterator<Item = (Height, DelegationNumber)> {
        let (indexes, max_height) = (&self.maps.indexes, automatic.max(unprotected).max(protected));
        (indexes.iterate_revoked(lease, owner))
            .take_while(move |&(height, _)| height <= max_height)
            .filter(move |&(height, number)| match number {
                _ if indexes.is_withdrawn(number) => false,
                _ if indexes.is_extended(number) => height <= protected,
                _ if indexes.is_automatic(number) => height <= automatic,
                _ => height <= unprotected,
            })
    }

    /// If an `Expiry::Revoked` at this height would revert delegations that a withdrawal revoked,
    /// returns the blocks of their longest deadline.
    pub fn count_withdrawal_blocks(&self, lease: LeaseId, owner: PrincipalId) -> Option<u64> {
        let (indexes, mut extension_blocks) = (&self.maps.indexes, 0);
        for number in self.iterate_overdue_revokes(self.get_height(), lease, owner) {
            if !indexes.is_withdrawn(number) {
                return None;
            } else if indexes.is_extended(number) {
                extension_blocks = STANDBY_EXTENSION_BLOCKS;
            }
        }
        Some(self.get_parameters().lease_ttl_blocks + extension_blocks)
    }
}

impl PendingBlock {
    /// Reverts withdrawn delegations only if no other is overdue, because the leader waits for those.
    pub(super) fn revert_revoked(
        &mut self,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> Result<(), Error> {
        let overdue = self.state.iterate_overdue_revokes(self.get_height(), lease, owner);
        let (withdrawn, others): (Vec<_>, Vec<_>) =
            overdue.partition(|&number| self.state.maps.indexes.is_withdrawn(number));
        self.revert_overdue(lease, owner, if others.is_empty() { withdrawn } else { others })
    }

    pub(super) fn revert_overdue(
        &mut self,
        lease: LeaseId,
        owner: PrincipalId,
        numbers: Vec<DelegationNumber>,
    ) -> Result<(), Error> {
        if numbers.is_empty() {
            return Err(Error::Invalid(format!(
                "principal {owner} has no overdue revoked delegation on lease {lease}"
            )));
        }
        let info = &self.state.get_live_lease(lease)?.info;
        self.log.push_revert(info, EndReason::Revoked, numbers.len());
        let holder = self.state.maps.recoveries.find_holder(lease);
        for number in numbers {
            let continuation = self.open_recovery(number, Some(holder));
            self.end_on_live_lease(number, true, EndReason::Revoked, continuation);
        }
        Ok(())
    }
}

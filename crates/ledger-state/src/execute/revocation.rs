//! The start of a revoke, its author, and the withdrawal of an automatic one.

use leasehold_protocol::{
    DelegationNumber, Effect, Error, Height, LeaseEvent, LeaseId, NumberSelection, PrincipalId,
    RevokeWithdrawal,
};

use super::PendingBlock;
use crate::State;
use crate::logged_changes::ChangedRecords;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevokeAuthor {
    /// The revoke is automatic, and the delegation's executor may withdraw it.
    Executor,
    /// The revoke is final: an owner's, an administrator's, or that of a withdrawn permission.
    Principal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revoke {
    /// The deadline counts from here.
    pub height: Height,
    pub author: RevokeAuthor,
}

impl State {
    /// Returns the pending revoke of an active delegation.
    pub fn find_revoke(&self, number: DelegationNumber) -> Option<Revoke> {
        let height = self.find_delegation(number).filter(|row| row.is_active())?.revoke_height?;
        let is_automatic = self.maps.indexes.is_automatic(number);
        let author = if is_automatic { RevokeAuthor::Executor } else { RevokeAuthor::Principal };
        Some(Revoke { height, author })
    }

    /// Returns the height of the oldest pending revoke.
    pub fn find_first_revoke_height(&self) -> Option<Height> {
        self.maps.indexes.iterate_first_revocations().map(|(_, _, height)| height).min()
    }

    /// Yields the pending revokes of owners and administrators, without those of a withdrawn permission.
    pub fn iterate_final_revokes(&self) -> impl Iterator<Item = (DelegationNumber, Height)> {
        let indexes = &self.maps.indexes;
        (indexes.iterate_first_revocations())
            .flat_map(|(lease, owner, _)| indexes.iterate_revoked(lease, owner))
            .filter(|&(_, number)| !indexes.is_automatic(number) && !indexes.is_withdrawn(number))
            .map(|(height, number)| (number, height))
    }

    /// Yields the active delegations of `owner` on `lease` that are not revoked.
    pub fn iterate_unrevoked(
        &self,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> impl Iterator<Item = DelegationNumber> {
        self.maps.indexes.iterate_unrevoked(lease, owner)
    }

    /// Whether the delegation is active, and `signer` is its owner or an administrator.
    pub fn may_revoke(&self, signer: PrincipalId, number: DelegationNumber) -> bool {
        self.find_delegation(number).is_some_and(|row| {
            row.is_active()
                && (row.lineage.owner == signer || self.is_administering(signer, number))
        })
    }
}

impl PendingBlock {
    /// The delegation must be active.
    pub(super) fn start_revocation(&mut self, number: DelegationNumber, author: RevokeAuthor) {
        let (row, height) = (self.get_row(number), self.get_height());
        let lease = row.assignment.lease;
        // Repeating a revoke must not postpone its deadline.
        if row.revoke_height.is_some() {
            if author == RevokeAuthor::Principal && self.state.maps.indexes.take_automatic(number) {
                self.log.push_event(lease, LeaseEvent::Revoked(number));
            }
            return;
        }
        self.set_revoke_height(number, Some(height));
        if author == RevokeAuthor::Executor && self.state.get_rules().records_revoke_author {
            self.state.maps.indexes.insert_automatic(number);
            self.announce_automatic_revoke(lease, number);
        } else {
            // An automatic revoke has no time for the extension, also once it is final.
            if row.membership.is_some() && self.state.get_rules().extends_protected_revokes {
                self.state.maps.indexes.insert_extended(number);
            }
            self.log.push_event(lease, LeaseEvent::Revoked(number));
        }
    }

    /// Does nothing unless the delegation has an automatic revoke.
    pub(super) fn announce_automatic_revoke(&mut self, lease: LeaseId, number: DelegationNumber) {
        if let Some(Revoke { height, author: RevokeAuthor::Executor }) =
            self.state.find_revoke(number)
        {
            self.log.push_event(lease, LeaseEvent::RevokedAutomatically { number, height });
        }
    }

    /// Fails if it changes nothing, so that a repetition uses no budget.
    pub(super) fn apply_revoke_withdrawal(
        &mut self,
        withdrawal: &RevokeWithdrawal,
    ) -> Result<Effect, Error> {
        let &RevokeWithdrawal { lease, owner, height, ref selection } = withdrawal;
        let mut numbers = match selection {
            NumberSelection::List(numbers) => numbers.clone(),
            NumberSelection::Range(range) => {
                (self.state.maps.indexes.iterate_revoked(lease, owner))
                    .map(|(_, number)| number)
                    .filter(|&number| range.contains(number))
                    .collect()
            }
        };
        numbers.retain(|&number| {
            self.state.find_revoke(number).is_some_and(|revoke| {
                let row = self.get_row(number);
                revoke.author == RevokeAuthor::Executor
                    && revoke.height <= height
                    && (row.assignment.lease, row.lineage.owner) == (lease, owner)
                    && !self.is_promoted_after(number, height)
            })
        });
        if numbers.is_empty() {
            return Err(Error::NotFound(format!("an automatic revoke up to height {height}")));
        }
        for number in numbers {
            self.state.maps.indexes.take_automatic(number);
            self.set_revoke_height(number, None);
            self.log.push_event(lease, LeaseEvent::RevokeWithdrawn(number));
        }
        Ok(Effect::Done)
    }

    fn set_revoke_height(&mut self, number: DelegationNumber, height: Option<Height>) {
        let old_row = self.get_row(number);
        self.state.maps.indexes.remove_active(&old_row);
        let row =
            self.update_delegation(number, ChangedRecords::None, |row| row.revoke_height = height);
        self.state.maps.indexes.insert_active(&row);
    }
}

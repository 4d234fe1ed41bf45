//! A client's report of an unreachable executor, and the executor's revoke that may follow it.

use std::ops::RangeInclusive;

use leasehold_protocol::{
    Access, Assignment, DelegationNumber, Effect, Error, Height, LeaseEvent, LeaseId, PrincipalId,
    Token, UnreachableReport, UnreachableRevoke,
};

use super::PendingBlock;
use super::revocation::RevokeAuthor;
use crate::{State, Viewer};

impl State {
    /// Returns the lease of the delegation, if that is active and unrevoked, and `token` is a valid
    /// one of its owner, or of one of its writers that `may_report`. The caller has verified the signature.
    pub fn find_reported_lease(&self, number: DelegationNumber, token: &Token) -> Option<LeaseId> {
        let row = self.find_delegation(number)?;
        let is_writer = token.access.get_scope().is_some_and(|scope| scope.may_report)
            && matches!(self.find_viewer(Some(token)),
                Viewer::Holder { origin, .. } if origin == row.assignment.origin);
        let is_owner = token.access == Access::Owner { lease: row.assignment.lease }
            && self.get_height() <= token.valid_until_height
            && self.find_principal(&token.signer) == Some(row.lineage.owner);
        ((is_writer || is_owner) && row.is_active() && row.revoke_height.is_none())
            .then_some(row.assignment.lease)
    }
}

impl PendingBlock {
    pub(super) fn apply_unreachable_report(
        &mut self,
        owner: PrincipalId,
        report: &UnreachableReport,
    ) -> Result<Effect, Error> {
        let assignments = match report {
            UnreachableReport::Delegations(numbers) => self.list_revocable(owner, numbers),
            &UnreachableReport::Lease(lease) => {
                // It costs one write for any number of events, so a block has them only once.
                if self.reported_owners.contains(&(lease, owner)) {
                    return Ok(Effect::Batch { failures: Vec::new() });
                }
                let assignments: Vec<_> = self.iterate_unrevoked(lease, owner).collect();
                if !assignments.is_empty() && self.state.get_rules().merges_unreachable_reports {
                    self.reported_owners.insert((lease, owner));
                }
                assignments
            }
        };
        for Assignment { number, lease, .. } in require_any(assignments)? {
            self.log.push_event(lease, LeaseEvent::ReportedUnreachable(number));
        }
        Ok(Effect::Batch { failures: Vec::new() })
    }

    pub(super) fn apply_unreachable_revoke(
        &mut self,
        revoke: &UnreachableRevoke,
    ) -> Result<Effect, Error> {
        let &UnreachableRevoke { lease, owner, height, ref numbers } = revoke;
        let mut assignments = match numbers {
            Some(numbers) => self.list_revocable(owner, numbers),
            None => (self.iterate_unrevoked(lease, owner))
                .take_while(|assignment| assignment.start_height <= height)
                .filter(|assignment| !self.is_promoted_after(assignment.number, height))
                .collect(),
        };
        assignments
            .retain(|assignment| assignment.lease == lease && assignment.start_height <= height);
        self.revoke_assignments(assignments)
    }

    pub(super) fn apply_unreachable_revert(
        &mut self,
        lease: LeaseId,
        owner: PrincipalId,
        height: Height,
        numbers: &[DelegationNumber],
    ) -> Result<Effect, Error> {
        let mut numbers = numbers.to_vec();
        numbers.retain(|&number| {
            self.find_active_row(owner, number).is_ok_and(|row| {
                row.assignment.lease == lease && row.assignment.start_height <= height
            }) && !self.is_promoted_after(number, height)
                && (self.state.find_revoke(number))
                    .is_none_or(|revoke| revoke.author == RevokeAuthor::Executor)
        });
        numbers.iter().for_each(|&number| self.start_revocation(number, RevokeAuthor::Executor));
        self.revert_overdue(lease, owner, numbers).map(|()| Effect::Done)
    }

    pub(super) fn apply_range_revoke(
        &mut self,
        lease: LeaseId,
        owner: PrincipalId,
        height: Height,
        range: RangeInclusive<DelegationNumber>,
        kept: &[DelegationNumber],
    ) -> Result<Effect, Error> {
        let assignments = (self.state.maps.indexes.iterate_unrevoked(lease, owner))
            .take_while(|number| number <= range.end())
            .filter(|number| range.contains(number) && kept.binary_search(number).is_err())
            .filter(|&number| !self.is_promoted_after(number, height))
            .map(|number| self.get_row(number).assignment)
            .filter(|assignment| assignment.start_height <= height)
            .collect();
        self.revoke_assignments(assignments)
    }

    fn revoke_assignments(&mut self, assignments: Vec<Assignment>) -> Result<Effect, Error> {
        for assignment in require_any(assignments)? {
            self.start_revocation(assignment.number, RevokeAuthor::Executor);
        }
        Ok(Effect::Batch { failures: Vec::new() })
    }

    /// A promotion keeps `start_height`, although the new executor has not seen the delegation.
    pub(super) fn is_promoted_after(&self, number: DelegationNumber, height: Height) -> bool {
        self.state.get_rules().spares_promoted_delegations
            && self.get_row(number).membership.is_some_and(|it| it.promotion_height > height)
    }

    fn iterate_unrevoked(
        &self,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> impl Iterator<Item = Assignment> {
        let numbers = self.state.maps.indexes.iterate_unrevoked(lease, owner);
        numbers.map(|number| self.get_row(number).assignment)
    }

    /// Returns those of `numbers` that are active, belong to `owner` and are not revoked.
    fn list_revocable(&self, owner: PrincipalId, numbers: &[DelegationNumber]) -> Vec<Assignment> {
        let rows = numbers.iter().filter_map(|&number| self.find_active_row(owner, number).ok());
        rows.filter(|row| row.revoke_height.is_none()).map(|row| row.assignment).collect()
    }
}

/// A transaction that arrives after its delegations were handed back must not use the budget.
fn require_any(assignments: Vec<Assignment>) -> Result<Vec<Assignment>, Error> {
    if assignments.is_empty() {
        return Err(Error::NotFound("an active delegation that is not revoked".to_owned()));
    }
    Ok(assignments)
}

//! An owner's report of an unreachable executor, and the executor's revoke that may follow it.

use leasehold_protocol::{
    Assignment, DelegationNumber, Effect, Error, LeaseEvent, PrincipalId, UnreachableReport,
    UnreachableRevoke,
};

use super::PendingBlock;

impl PendingBlock {
    pub(super) fn apply_unreachable_report(
        &mut self,
        owner: PrincipalId,
        report: &UnreachableReport,
    ) -> Result<Effect, Error> {
        let assignments = match report {
            UnreachableReport::Delegations(numbers) => self.list_revocable(owner, numbers),
            UnreachableReport::Lease(lease) => {
                self.list_revocable(owner, &self.state.list_lease_delegations(*lease, Some(owner)))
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
            None => {
                self.list_revocable(owner, &self.state.list_lease_delegations(lease, Some(owner)))
            }
        };
        assignments
            .retain(|assignment| assignment.lease == lease && assignment.start_height <= height);
        for assignment in require_any(assignments)? {
            self.start_revocation(assignment.number);
        }
        Ok(Effect::Batch { failures: Vec::new() })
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

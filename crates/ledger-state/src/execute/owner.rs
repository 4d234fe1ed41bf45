//! An owner's transactions on existing delegations. Each named delegation succeeds or fails alone.

use leasehold_protocol::{
    AbandonCause, Assignment, Continuation, DelegationNumber, Effect, End, EndReason, Error,
    Height, LeaseEvent, LeaseId, Outcome, Placement, PrincipalId, ProgramChange, Terms,
};

use super::PendingBlock;
use super::change::check_permission;
use super::placement::PlacementRequest;
use super::revocation::RevokeAuthor;
use crate::delegation::Delegation;
use crate::logged_changes::ChangedRecords;

/// Beyond this size a receipt names only the first changed key of each conflict, since receipts are
/// retained. The delegation's outcome still has them all.
const MAX_RECEIPT_KEY_BYTES: usize = 16 * 1024;
/// More than can happen while one request is on its way.
const MAX_FOLLOWED_MOVES: usize = 8;

impl PendingBlock {
    /// A receipt means that a request took effect, so a batch of one delegation fails with it.
    pub(super) fn check_batch(
        &self,
        effect: Effect,
        delegation_count: usize,
    ) -> Result<Effect, Error> {
        let error = match &effect {
            Effect::Batch { failures } => failures.first().map(|(_, error)| error),
            Effect::Resumed(results) => results.first().and_then(|it| it.as_ref().err()),
            _ => None,
        };
        match error.filter(|_| {
            delegation_count == 1 && self.state.get_rules().refuses_failed_single_requests
        }) {
            Some(error) => Err(error.clone()),
            None => Ok(effect),
        }
    }

    pub(super) fn apply_extend(
        &mut self,
        owner: PrincipalId,
        extensions: &[(DelegationNumber, Height)],
    ) -> Effect {
        let extend = |&(number, height): &_| (number, self.extend_one(owner, number, height));
        collect_failures(extensions.iter().map(extend))
    }

    pub(super) fn apply_revoke(
        &mut self,
        owner: PrincipalId,
        numbers: &[DelegationNumber],
    ) -> Effect {
        collect_failures(numbers.iter().map(|&number| (number, self.revoke_one(owner, number))))
    }

    pub(super) fn apply_revoke_lease(
        &mut self,
        owner: PrincipalId,
        lease: LeaseId,
    ) -> Result<Effect, Error> {
        self.state.get_live_lease(lease)?;
        let indexes = &self.state.maps.indexes;
        let automatic = indexes.iterate_automatic(lease, owner).map(|(_, number)| number);
        let mut numbers: Vec<_> =
            indexes.iterate_unrevoked(lease, owner).chain(automatic).collect();
        numbers.extend(self.list_recoverable(lease, owner));
        Ok(self.apply_revoke(owner, &numbers))
    }

    pub(super) fn apply_close(
        &mut self,
        owner: PrincipalId,
        numbers: &[DelegationNumber],
    ) -> Effect {
        collect_failures(numbers.iter().map(|&number| (number, self.close_one(owner, number))))
    }

    pub(super) fn apply_resume(
        &mut self,
        owner: PrincipalId,
        numbers: &[DelegationNumber],
        placement: &Placement,
        change: ProgramChange,
    ) -> Result<Effect, Error> {
        let request = PlacementRequest::new(placement);
        let mut results: Vec<_> = numbers
            .iter()
            .map(|&number| self.resume_one(owner, number, &request, change))
            .collect();
        // Retries while no executor is usable must not use the budget.
        if let Some(Err(error)) = results.first()
            && results.iter().all(|result| matches!(result, Err(Error::Overloaded { .. })))
        {
            return Err(error.clone());
        }
        let mut key_bytes = 0;
        for result in &mut results {
            if let Err(Error::ResumeConflict { keys, .. }) = result {
                if key_bytes > MAX_RECEIPT_KEY_BYTES {
                    keys.truncate(1);
                }
                key_bytes += keys.iter().map(String::len).sum::<usize>();
            }
        }
        Ok(Effect::Resumed(results))
    }

    fn extend_one(
        &mut self,
        owner: PrincipalId,
        number: DelegationNumber,
        end_height: Height,
    ) -> Result<(), Error> {
        let number = self.follow_moves(number);
        let row = self.find_active_row(owner, number)?;
        if row.revoke_height.is_some() || row.terms.end_height <= self.get_height() {
            return Err(Error::Ending(number));
        }
        let principal = self.state.get_principal(owner);
        check_permission(principal, row.lineage.find_forbidden_key(principal))?;
        self.update_terms(number, |terms| terms.end_height = end_height);
        Ok(())
    }

    /// Returns the delegation that continues `number` after moves, which its owner cannot foresee.
    fn follow_moves(&self, number: DelegationNumber) -> DelegationNumber {
        let max_count = if self.state.get_rules().follows_moves { MAX_FOLLOWED_MOVES } else { 0 };
        let find_next = |&number: &_| match self.state.find_info(number, false)?.end? {
            End {
                reason: EndReason::Moved, continuation: Continuation::Successor(next), ..
            }
            | End { continuation: Continuation::Recovered(next), .. } => Some(next.number),
            _ => None,
        };
        std::iter::successors(Some(number), find_next).take(1 + max_count).last().unwrap_or(number)
    }

    fn revoke_one(&mut self, owner: PrincipalId, number: DelegationNumber) -> Result<(), Error> {
        if self.state.is_administering(owner, number) {
            return self.reclaim_delegation(number);
        }
        let end = self.find_owned_end(owner, number)?;
        let is_recoverable = end.is_some_and(|end| end.continuation == Continuation::Recoverable);
        if self.cancel_reservation(number) || is_recoverable {
            let height = Some(self.get_height());
            if !self.state.get_rules().recovers_revoked_delegations {
                self.close_recovery(number);
                self.state.update_charged_row(number, |row| row.revoke_height = height);
            } else if self.get_row(number).revoke_height.is_none() {
                // The recovery stays open, and will return the records instead of continuing.
                self.update_delegation(number, ChangedRecords::None, |row| {
                    row.revoke_height = height
                });
            }
        } else {
            self.find_active_row(owner, number)?;
            self.start_revocation(number, RevokeAuthor::Principal);
        }
        Ok(())
    }

    fn close_one(&mut self, owner: PrincipalId, number: DelegationNumber) -> Result<(), Error> {
        if self.state.is_administering(owner, number) {
            return self.reclaim_delegation(number);
        }
        match self.find_owned_end(owner, number)?.map(|end| end.continuation) {
            Some(Continuation::Resumable | Continuation::Recoverable) => {
                self.abandon_delegation(number, AbandonCause::Closed)
            }
            // An owner that has revoked the delegation cannot foresee its recovery.
            Some(Continuation::Recovered(recovery))
                if self.state.get_rules().recovers_revoked_delegations =>
            {
                return self.close_one(owner, recovery.number);
            }
            Some(Continuation::Terminal(Outcome::Abandoned(_))) => self.end_withholding(number),
            other => {
                let reason = describe_continuation(other.as_ref());
                let message = format!("delegation {number} cannot be closed: {reason}");
                return Err(Error::Invalid(message));
            }
        }
        Ok(())
    }

    fn resume_one(
        &mut self,
        owner: PrincipalId,
        delegation: DelegationNumber,
        request: &PlacementRequest<'_>,
        change: ProgramChange,
    ) -> Result<Assignment, Error> {
        match self.find_owned_end(owner, delegation)?.map(|end| end.continuation) {
            Some(Continuation::Resumable | Continuation::Recoverable) => {}
            // That one ended in the block that started it, so it is the one to continue.
            Some(Continuation::Recovered(recovery)) => {
                return self.resume_one(owner, recovery.number, request, change);
            }
            Some(Continuation::Successor(assignment)) => {
                // Otherwise the owner would take another resume for its change of the program.
                let terms = self.state.find_info(assignment.number, false).map(|info| info.terms);
                let has_change =
                    |terms: Terms| terms.program.is_some_and(|it| change.apply_to(it) == it);
                if change == ProgramChange::default() || terms.is_some_and(has_change) {
                    return Ok(assignment);
                }
                let remedy = match self.state.get_rules().upgrades_programs {
                    true if change.fuel_limit.is_none() => "replace that one's program",
                    _ => "revoke and resume that one",
                };
                let reason = format!(
                    "delegation {} continues it with another program or fuel; {remedy}",
                    assignment.number
                );
                return Err(Error::NotResumable { delegation, reason });
            }
            Some(Continuation::Terminal(Outcome::Abandoned(AbandonCause::KeysChanged(keys)))) => {
                return Err(Error::ResumeConflict { delegation, keys });
            }
            other => {
                let reason = describe_continuation(other.as_ref());
                return Err(Error::NotResumable { delegation, reason });
            }
        }
        let (row, principal) = (self.get_row(delegation), self.state.get_principal(owner));
        check_permission(principal, row.lineage.find_forbidden_key(principal))?;
        if row.terms.program.is_none() && change != ProgramChange::default() {
            let message = format!("delegation {delegation} has no program to replace");
            return Err(Error::Invalid(message));
        }
        change.hash.map(|hash| self.state.read_module_part(owner, hash, 0)).transpose()?;
        let lease = self.choose_successor_lease(request, &row)?;
        let successor = self.start_successor(delegation, lease, change, request.placement);
        self.set_continuation(delegation, Continuation::Successor(successor));
        Ok(successor)
    }

    pub(super) fn update_terms(
        &mut self,
        number: DelegationNumber,
        update: impl FnOnce(&mut Terms),
    ) {
        let row =
            self.update_delegation(number, ChangedRecords::None, |row| update(&mut row.terms));
        if row.is_active() {
            let event = LeaseEvent::TermsChanged { number, terms: row.terms.clone() };
            self.log.push_event(row.assignment.lease, event);
        }
    }

    /// Checks that the delegation is `signer`'s. Returns `None` while it is active.
    pub(super) fn find_owned_end(
        &self,
        signer: PrincipalId,
        number: DelegationNumber,
    ) -> Result<Option<End>, Error> {
        let row =
            self.state.find_delegation(number).map(|row| (row.lineage.owner, row.end.clone()));
        let (owner, end) = row
            .or_else(|| self.state.find_info(number, false).map(|info| (info.owner, info.end)))
            .ok_or_else(|| Error::NotFound(format!("delegation {number}")))?;
        if owner != signer {
            let name = &self.state.get_principal(signer).name;
            let message = format!("principal {name:?} does not own delegation {number}");
            return Err(Error::Unauthorized(message));
        }
        Ok(end)
    }

    pub(super) fn find_active_row(
        &self,
        signer: PrincipalId,
        number: DelegationNumber,
    ) -> Result<&Delegation, Error> {
        self.find_owned_end(signer, number)?;
        let row = self.state.find_delegation(number).filter(|row| row.is_active());
        row.ok_or(Error::StaleDelegation(number))
    }
}

pub(super) fn collect_failures(
    results: impl Iterator<Item = (DelegationNumber, Result<(), Error>)>,
) -> Effect {
    let failures = results.filter_map(|(number, result)| Some((number, result.err()?)));
    Effect::Batch { failures: failures.collect() }
}

fn describe_continuation(continuation: Option<&Continuation>) -> String {
    let description = match continuation {
        None => "it is still active",
        Some(Continuation::Resumable | Continuation::Recoverable) => "it is resumable",
        Some(Continuation::Successor(successor) | Continuation::Recovered(successor)) => {
            return format!("delegation {} continues it", successor.number);
        }
        Some(Continuation::Terminal(outcome)) => match outcome {
            Outcome::Finished { .. } => "it finished",
            Outcome::TimedOut => "it timed out",
            Outcome::Abandoned(AbandonCause::Closed) => "its owner closed it",
            Outcome::Abandoned(AbandonCause::NotResumed) => "it was not resumed in time",
            Outcome::Abandoned(AbandonCause::KeysChanged(_)) => "its keys changed",
            Outcome::Abandoned(AbandonCause::ProgramFailed(_)) => "its program failed",
            Outcome::Abandoned(AbandonCause::Reclaimed) => "an administrator took it back",
        },
    };
    description.to_owned()
}

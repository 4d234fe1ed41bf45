//! The recovery of reverted delegations: see [`leasehold_protocol::RecoveryOffer`].
//!
//! A recoverable delegation is resumable, so whatever ends that also closes its recovery: a write
//! to one of its records, a resume, a reassignment or a close. The successor exists only from its
//! one checkpoint on, which ends it as any final checkpoint would.

use leasehold_protocol::limits::{MAX_RECOVERY_TIMEOUT, count_blocks};
use leasehold_protocol::{
    AdditionNotice, Assignment, Checkpoint, Continuation, DelegationNumber, Effect, Error,
    GrantNotice, GroupInfo, Height, LeaseEvent, LeaseId, Placement, PrincipalId, ProgramChange,
    RecoveryOffer, iterate_credits,
};

use super::PendingBlock;
use super::checkpoint::PreparedCheckpoint;
use super::revocation::RevokeAuthor;
use crate::delegation::Delegation;
use crate::logged_changes::ChangedRecords;
use crate::tables::recoveries::{HolderTerm, Recovery, RecoveryPhase};
use crate::{Lease, State};

/// The recoveries that one block offers or times out, which take a few microseconds each. It exceeds
/// the checkpoints of typical matches that fit a block.
const BLOCK_QUOTA: usize = 8192;

impl State {
    /// Returns the newest live lease of `holder`.
    pub(super) fn find_holder_lease(&self, holder: LeaseId) -> Option<LeaseId> {
        let later_leases = self.maps.recoveries.iterate_leases(holder).map(|(lease, _)| lease);
        [holder].into_iter().chain(later_leases).filter(|&id| self.find_lease(id).is_some()).last()
    }

    /// Returns `None` if the holder has neither a live lease nor a waiting recovery.
    pub(super) fn find_holder_principal(&self, holder: LeaseId) -> Option<PrincipalId> {
        let recorded = self.maps.recoveries.iterate_leases(holder).next();
        (recorded.map(|(_, principal)| principal))
            .or(self.find_lease(holder).map(|lease| lease.principal))
    }

    /// Whether the delegation is recoverable by a live lease, which has its offer or is about to.
    pub(super) fn has_live_holder(&self, number: DelegationNumber) -> bool {
        self.iterate_holders(number).any(|holder| self.find_holder_lease(holder).is_some())
    }

    /// Yields the first lease of each process that may recover the delegation.
    pub fn iterate_holders(&self, number: DelegationNumber) -> impl Iterator<Item = LeaseId> {
        let recovery = self.maps.recoveries.find_recovery(number);
        recovery.into_iter().flat_map(|it| it.iterate_holders()).map(|(holder, _)| holder)
    }
}

impl PendingBlock {
    /// Follows the registration of `lease`, which names `holder` as the first lease of its process.
    pub(super) fn join_holder(&mut self, holder: LeaseId, lease: LeaseId, principal: PrincipalId) {
        // Any other name is ignored, because a refusal would leave the executor without a lease.
        if holder < lease
            && self.state.find_holder_principal(holder).is_none_or(|id| id == principal)
        {
            self.state.maps.recoveries.insert_lease(holder, lease, principal);
        }
    }

    /// Ends the leases and the recoveries of a process that is known to be dead. That includes a
    /// lease that it registered, but never learned of.
    pub(super) fn end_dead_holder(&mut self, holder: LeaseId) {
        while let Some(lease) = self.state.find_holder_lease(holder) {
            self.end_lease(lease, true);
        }
        for (_, number) in Vec::from_iter(self.state.maps.recoveries.iterate_waiting(holder)) {
            self.remove_holder(number, holder);
        }
        self.state.maps.recoveries.remove_promotions(|_, previous| previous == holder);
    }

    /// Voids the offers to `lease`, which has ended. Returns its holder, unless the end `is_final`.
    pub(super) fn withdraw_offers(&mut self, lease: &Lease, is_final: bool) -> Option<LeaseId> {
        let (id, recoveries) = (lease.info.id, &mut self.state.maps.recoveries);
        let holder = recoveries.find_holder(id);
        for number in Vec::from_iter(recoveries.iterate_offered(id)) {
            self.retain_holders(number, |other| other != holder || !is_final);
        }
        (!is_final && self.state.get_rules().offers_recoveries).then_some(holder).inspect(
            |&holder| {
                self.state.maps.recoveries.insert_lease(holder, id, lease.principal);
            },
        )
    }

    /// Returns a recovery that waits for one or two `holders`. Without a `timeout_height`, it starts
    /// the delegation's timeout, and returns `None` if that is 0 and no holder is live.
    fn create_recovery(
        &self,
        number: DelegationNumber,
        mut holders: impl Iterator<Item = HolderTerm>,
        deadline: Height,
        timeout_height: Option<Height>,
    ) -> Option<Recovery> {
        let timeout = self.state.find_delegation(number)?.terms.get_recovery_timeout();
        let ((holder, term), alternate) = (holders.next()?, holders.next());
        let timeout_height_or_default =
            timeout_height.unwrap_or(self.get_height() + count_blocks(timeout));
        let phase = RecoveryPhase::Waiting { timeout_height: timeout_height_or_default };
        let is_live = |(holder, _)| self.state.find_holder_lease(holder).is_some();
        Some(Recovery { holder, term, deadline, phase, alternate }).filter(|recovery| {
            timeout_height.is_some()
                || !timeout.is_zero()
                || recovery.iterate_holders().any(is_live)
        })
    }

    /// Voids the recovery's offer. It waits for the holders that `is_retained` accepts, or closes.
    fn retain_holders(&mut self, number: DelegationNumber, is_retained: impl Fn(LeaseId) -> bool) {
        let Some(old) = self.state.maps.recoveries.find_recovery(number) else { return };
        let timeout_height = match old.phase {
            RecoveryPhase::Waiting { timeout_height } => Some(timeout_height),
            RecoveryPhase::Offered(_) => None,
        };
        let holders = old.iterate_holders().filter(|&(holder, _)| is_retained(holder));
        match self.create_recovery(number, holders, old.deadline, timeout_height) {
            Some(recovery) => {
                self.cancel_recovery(number);
                self.state.maps.recoveries.insert_recovery(number, &recovery);
            }
            None => self.close_recovery(number),
        }
    }

    fn remove_holder(&mut self, number: DelegationNumber, holder: LeaseId) {
        self.retain_holders(number, |other| other != holder);
    }

    /// Returns the continuation of an active delegation that is about to revert.
    pub(super) fn open_recovery(
        &mut self,
        number: DelegationNumber,
        holder: Option<LeaseId>,
    ) -> Continuation {
        let row = self.get_row(number);
        let indexes = &self.state.maps.indexes;
        let is_final = match self.state.get_rules().recovers_revoked_delegations {
            true => indexes.is_reclaimed(number) || indexes.is_withdrawn(number),
            false => (self.state.find_revoke(number))
                .is_some_and(|revoke| revoke.author == RevokeAuthor::Principal),
        };
        if is_final || !self.state.get_rules().offers_recoveries {
            return Continuation::Resumable;
        }
        let group = row.membership.and_then(|membership| self.state.find_group(membership.group));
        let term = group.map(|group| (group.id, group.term));
        let previous = group.and_then(|it| self.state.maps.recoveries.find_previous_primary(&it));
        let holders = holder.map(|holder| (holder, term)).into_iter().chain(previous);
        let deadline = self.get_height() + count_blocks(MAX_RECOVERY_TIMEOUT);
        let Some(recovery) = self.create_recovery(number, holders, deadline, None) else {
            return Continuation::Resumable;
        };
        self.state.maps.recoveries.insert_recovery(number, &recovery);
        Continuation::Recoverable
    }

    /// Precedes the promotion that turns `old` into `new`. The new primary becomes the second holder
    /// of the members that have reverted, because the old one may not have removed them from its replica.
    pub(super) fn add_promoted_holder(&mut self, old: &GroupInfo, new: &GroupInfo) {
        if !self.state.get_rules().recovers_through_standbys {
            return;
        }
        let [old_holder, new_holder] = [old, new].map(|group| {
            (self.state.maps.recoveries.find_holder(group.primary), Some((group.id, group.term)))
        });
        for number in Vec::from_iter(self.iterate_recoverable(old.primary)) {
            let recoveries = &mut self.state.maps.recoveries;
            let recovery = recoveries.find_recovery(number).expect("an indexed recovery exists");
            if recovery.iterate_holders().eq([old_holder]) && old_holder.0 != new_holder.0 {
                recoveries.remove_recovery(number);
                recoveries
                    .insert_recovery(number, &Recovery { alternate: Some(new_holder), ..recovery });
                let end = self.get_row(number).end.clone().expect("it has reverted");
                self.log.push_event(new.primary, LeaseEvent::Ended { number, end });
            }
        }
    }

    /// Removes the delegation's recovery, and voids its offer. Returns whether it had one.
    pub(super) fn cancel_recovery(&mut self, number: DelegationNumber) -> bool {
        let Some(recovery) = self.state.maps.recoveries.remove_recovery(number) else {
            return false;
        };
        if let RecoveryPhase::Offered(offer) = recovery.phase
            && self.state.find_lease(offer.lease).is_some()
        {
            self.log.push_event(offer.lease, LeaseEvent::RecoveryClosed(offer.number));
        }
        true
    }

    /// Makes the rollback of a recoverable delegation final. It stays resumable.
    pub(super) fn close_recovery(&mut self, number: DelegationNumber) {
        if self.cancel_recovery(number) {
            self.update_delegation(number, ChangedRecords::None, |row| {
                row.end.as_mut().expect("it has reverted").continuation = Continuation::Resumable;
            });
        }
    }

    /// Returns the delegations of `owner` that `lease` can recover.
    pub(super) fn list_recoverable(
        &self,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> Vec<DelegationNumber> {
        let numbers = self.iterate_recoverable(lease);
        numbers.filter(|&number| self.get_row(number).lineage.owner == owner).collect()
    }

    fn iterate_recoverable(&self, lease: LeaseId) -> impl Iterator<Item = DelegationNumber> {
        let recoveries = &self.state.maps.recoveries;
        let waiting = recoveries.iterate_waiting(recoveries.find_holder(lease));
        recoveries.iterate_offered(lease).chain(waiting.map(|(_, number)| number))
    }

    /// Fails if it closes nothing, so that a repetition uses no budget.
    pub(super) fn apply_decline(
        &mut self,
        lease: LeaseId,
        reserved_numbers: &[DelegationNumber],
    ) -> Result<Effect, Error> {
        let find_offer = |&number| self.state.maps.recoveries.find_offer(lease, number);
        let offers = Vec::from_iter(reserved_numbers.iter().filter_map(find_offer));
        if offers.is_empty() {
            return Err(Error::NotFound(format!("a recovery that is offered to lease {lease}")));
        }
        let holder = self.state.maps.recoveries.find_holder(lease);
        offers.into_iter().for_each(|(number, _)| self.remove_holder(number, holder));
        Ok(Effect::Done)
    }

    /// Offers and times out recoveries within the block's quota, of which each holder gets a share.
    pub(super) fn continue_recoveries(&mut self) {
        let height = self.get_height();
        let overdue = self.state.maps.recoveries.iterate_overdue(height).take(BLOCK_QUOTA);
        Vec::from_iter(overdue).into_iter().for_each(|number| self.close_recovery(number));

        let holders = self.state.maps.recoveries.list_waiting_holders();
        for &holder in &holders {
            let lease = self.state.find_holder_lease(holder);
            let due = (self.state.maps.recoveries.iterate_waiting(holder))
                .take_while(|&(timeout_height, _)| lease.is_some() || timeout_height <= height)
                .take(BLOCK_QUOTA.div_ceil(holders.len()))
                .map(|(_, number)| number);
            let numbers = Vec::from_iter(due);
            match lease {
                Some(lease) => self.offer_recoveries(holder, lease, &numbers),
                None => numbers.into_iter().for_each(|number| self.remove_holder(number, holder)),
            }
        }
        let State { leases, maps, .. } = &mut self.state;
        maps.recoveries.remove_unused_leases(|lease| leases.get_row(lease.0).is_some());
    }

    fn offer_recoveries(&mut self, holder: LeaseId, lease: LeaseId, numbers: &[DelegationNumber]) {
        let mut granted_bytes = 0;
        for &reverted_number in numbers {
            let row = self.get_row(reverted_number);
            let offer = self.create_assignment(lease, Some(row.assignment.origin));
            let term = self.state.maps.recoveries.set_offer(reverted_number, holder, offer);
            // The holder applies no further addition.
            let (number, additions) = (offer.number, AdditionNotice::default());
            let notice = GrantNotice { number, group: None, additions, ..row.to_notice() };
            granted_bytes += u64::from(notice.byte_count);
            let offer = Box::new(RecoveryOffer { reverted_number, term, notice });
            self.log.push_event(lease, LeaseEvent::RecoveryOffered(offer));
        }
        self.update_lease_row(lease, |lease| lease.granted_bytes += granted_bytes);
    }

    /// Returns the delegation that `lease` may recover under `reserved_number`, and the row to which
    /// its checkpoint applies.
    pub(super) fn create_offered_row(
        &self,
        lease: LeaseId,
        reserved_number: DelegationNumber,
    ) -> Option<(DelegationNumber, Delegation)> {
        let (number, offer) = self.state.maps.recoveries.find_offer(lease, reserved_number)?;
        let reverted = self.state.find_delegation(number)?;
        let assignment = Assignment { start_height: self.get_height(), ..offer };
        let executor = self.state.find_lease(lease)?.info.executor.as_str().into();
        let successor = self.state.create_successor_row(
            reverted,
            (assignment, executor),
            ProgramChange::default(),
            &Placement::default(),
        );
        // A revoke still returns the records, instead of locking them again elsewhere.
        let (slots, revoke_height) = (reverted.slots.clone(), reverted.revoke_height);
        Some((number, Delegation { slots, revoke_height, ..successor }))
    }

    /// Starts the successor that `prepared` ends, or closes the recovery of delegation `number`.
    pub(super) fn start_recovered(
        &mut self,
        number: DelegationNumber,
        checkpoint: &Checkpoint,
        prepared: &PreparedCheckpoint,
    ) -> Result<(), Error> {
        self.check_recovery(&prepared.row, checkpoint)
            .inspect_err(|_| self.close_recovery(number))?;
        let assignment = prepared.base.assignment;
        self.state.maps.recoveries.remove_recovery(number);
        self.update_lease(assignment.lease, |info| info.delegation_count += 1);
        self.insert_active_row(prepared.base.clone(), 0);
        self.state.maps.archive.record_successor(assignment);
        self.set_continuation(number, Continuation::Recovered(assignment));
        self.log.recovered_count += 1;
        Ok(())
    }

    /// `row` is the result of `checkpoint`. An error names no key, which could be private.
    fn check_recovery(&self, row: &Delegation, checkpoint: &Checkpoint) -> Result<(), Error> {
        let (number, owner) = (row.get_number(), self.state.get_principal(row.lineage.owner));
        // `pay_final_credits` returns a forbidden credit to its source.
        let may_pay = self.state.get_rules().recovers_forbidden_credits
            || iterate_credits(checkpoint.get_credits())
                .all(|credit| owner.may_write(credit.target));
        if !may_pay || !row.is_permitted_for(owner) {
            let message = format!("the owner of delegation {number} may no longer write its keys");
            return Err(Error::Unauthorized(message));
        }
        if !self.has_reserve_for(row) {
            return Err(Error::Unavailable(format!("a quota has no room for delegation {number}")));
        }
        Ok(())
    }
}

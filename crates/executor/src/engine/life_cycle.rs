//! The life cycle of a delegation on its executor.
//!
//! | State | Starts with | Held by |
//! |---|---|---|
//! | Loading | [`Engine::start_load`] | The loader, whose notice names its group |
//! | Served | [`Engine::serve_delegation`] | The table, and the loader while it reads an addition or a promoted base |
//! | Retained | [`Engine::retain_delegation`] | `Recoveries`, until an offer returns it to the table |
//! | Gone | [`Engine::remove_delegation`] | Nothing |
//!
//! A delegation can return, so its number and its index do not identify one stay. Timers and
//! checkpoints in flight therefore name an `Incarnation`, which its removal invalidates.

use leasehold_protocol::wire::{CloseReason, MemberIndex};
use leasehold_protocol::{
    AdditionNotice, DelegationNumber, Ending, GrantNotice, GroupId, Height, LeaseId, LogEntry,
    PromotedMember, Time,
};

use super::Engine;
use super::ledger::loader::Loaded;
use super::standby::ReplicaMember;
use super::state::delegation::Delegation;
use super::state::delegations::DelegationIndex;
use super::state::schedule::Urgency;

// A standby can report its promotion before the feed does. The feed's events in between concern a
// group or a delegation that has left, and must start nothing.
impl Engine {
    pub(super) fn start_load(&mut self, height: Height, notice: GrantNotice) {
        if notice.group.is_none_or(|group| self.standby.groups.contains(group)) {
            self.voters.transfers.loader.add_grant(height, notice);
        } else {
            self.voters.transfers.loader.skip_grant(&notice);
            let lost = &mut self.standby.groups.lost;
            if let Some(group) = notice.group.filter(|&group| lost.is_switched(group)) {
                lost.insert_member(group, notice.number, height);
            }
        }
    }

    pub(super) fn start_addition(
        &mut self,
        height: Height,
        number: DelegationNumber,
        additions: AdditionNotice,
    ) {
        // A revoke may have cancelled the read of an earlier addition.
        let is_unrevoked = |index| !self.delegations.schedule.is_revoked(index);
        if self.delegations.find_index(number).is_some_and(is_unrevoked)
            || self.voters.transfers.loader.is_loading(number)
        {
            self.voters.transfers.loader.add_addition(height, number, additions);
        }
    }

    /// Continues a delegation of a group in which the block at `height` promoted `lease`. It is
    /// served at once from its replica, and the load supplies only the base of its checkpoints.
    /// Without a `replica`, the primary has released nothing about it.
    pub(super) fn start_promoted(
        &mut self,
        (lease, height): (LeaseId, Height),
        member: &PromotedMember,
        replica: Option<ReplicaMember>,
        now: Time,
    ) {
        self.start_load(height, member.notice.clone());
        if member.is_revoked {
            self.voters.transfers.loader.mark_revoked(member.notice.number);
            self.hand_backs.insert_revoke(member.notice.number, height, false);
        }
        // The replica's reference keeps the program compiled until the match has its own.
        if let Some(ReplicaMember { state, timer, modules: _modules }) = replica {
            let index =
                self.delegations.insert_promoted((state, timer), member, (lease, height), now);
            if member.is_revoked {
                self.stop_revoked(index);
            }
            self.serve_delegation(index, member.notice.group, now);
        }
    }

    /// Returns the work in bytes.
    pub(super) fn finish_load(&mut self, loaded: Loaded, now: Time) -> usize {
        let Loaded { number, grant, is_revoked, additions } = loaded;
        let mut work_bytes = grant.as_ref().map_or(0, |(grant, _)| grant.records.get_value_bytes());
        if let Some((grant, GrantNotice { terms, group, .. })) = grant {
            let index = match self.delegations.find_index(number) {
                Some(promoted) => self.delegations.install_base(promoted, grant, now),
                None => {
                    let index = self.delegations.insert_grant(grant, terms, now);
                    if !self.accept_loaded_offer(index) {
                        self.serve_delegation(index, group, now);
                    }
                    index
                }
            };
            if is_revoked {
                self.stop_revoked(index);
            } else if self.delegations[index].terms.end_height <= self.feed.get_height() {
                self.delegations.end_delegation(index, Ending::TimedOut, Urgency::Final);
            }
        }
        let Some(index) = self.delegations.find_index(number) else { return work_bytes };
        let buffer = &mut Vec::new();
        for (number, addition) in &additions {
            // A promoted standby may have it from the log.
            if *number > self.delegations[index].machine.get_keys().get_addition_count()
                && let Some(entry) = self.delegations.apply_addition(index, addition, buffer, now)
            {
                self.channels.annotate_entry(&mut self.delegations[index], None, now);
                self.channels.replicate_entry(&self.delegations[index], LogEntry::Addition(entry));
                work_bytes += entry.writes.len();
                self.channels.interrupt_replays(&mut self.delegations, index);
                self.channels.publish_update(
                    &mut self.delegations[index],
                    LogEntry::Addition(entry),
                    now,
                );
                self.channels.close_slow_consumers(&mut self.delegations);
            }
        }
        work_bytes
    }

    /// Starts the program of a new row of the table, and its replication.
    fn serve_delegation(&mut self, index: DelegationIndex, group: Option<GroupId>, now: Time) {
        self.recoveries.record_attempt(self.delegations[index].assignment.number);
        self.channels.presence.add_delegation(index, &mut self.delegations[index]);
        self.programs.add_match(self.delegations.get_incarnation(index), &self.delegations[index]);
        self.start_recording(index, now);
        if let Some((group, (standby, mut context))) = group.zip(self.borrow_standby(now)) {
            standby.groups.add_member(&mut context, group, index);
        }
    }

    /// Removes a delegation of a group that has switched. Returns it as a member of the replica,
    /// unless it was still loading.
    pub(super) fn demote_delegation(
        &mut self,
        number: DelegationNumber,
        reason: &CloseReason,
        now: Time,
    ) -> Option<(MemberIndex, ReplicaMember)> {
        // This reference keeps the program compiled until the replica has its own.
        let served = self.delegations.find_index(number).map(|index| &self.delegations[index]);
        let modules = &mut self.programs.modules;
        let _modules =
            served.map(|served| modules.acquire_programs(served.owner, served.list_programs()));
        let delegation = self.remove_delegation(number, reason)?;
        let member = delegation.gate_member?.member;
        Some((
            member,
            ReplicaMember::new(delegation.into_member_state(now), &mut self.programs.modules, now),
        ))
    }

    /// The only way in which a delegation leaves, in whichever state it is.
    pub(super) fn remove_delegation(
        &mut self,
        number: DelegationNumber,
        reason: &CloseReason,
    ) -> Option<Delegation> {
        self.voters.transfers.loader.cancel_load(number);
        self.standby.groups.lost.remove_member(number);
        self.automatic_revokes.remove_revoke(number);
        self.hand_backs.remove_revoke(number);
        let index = self.delegations.find_index(number)?;
        self.channels.close_delegation(&mut self.delegations, index, reason);
        let delegation = self.delegations.remove(index);
        if let Some(membership) = delegation.gate_member {
            self.standby.groups.remove_member(&mut self.channels, membership);
        }
        self.programs.remove_match(index);
        self.checkpointer.commits.upload.record_answer(number);
        self.checkpointer.commits.refusals.clear_refusals(number);
        Some(delegation)
    }

    /// Returns the delegations of a group, served or loading.
    pub(super) fn list_group_members(&self, group: GroupId) -> Vec<DelegationNumber> {
        let served = self.standby.groups.list_members(group).into_iter();
        let mut numbers: Vec<_> =
            served.map(|index| self.delegations[index].assignment.number).collect();
        let loading =
            self.voters.transfers.loader.iterate_grants().filter(|it| it.group == Some(group));
        let is_unserved =
            |number: &DelegationNumber| self.delegations.find_index(*number).is_none();
        numbers.extend(loading.map(|notice| notice.number).filter(is_unserved));
        numbers
    }
}

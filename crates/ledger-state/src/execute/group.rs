//! The changes of groups: their members, their standbys, and the promotion of a standby.

use std::sync::Arc;

use leasehold_protocol::{
    Effect, Error, GroupAction, GroupChange, GroupEpoch, GroupId, GroupInfo, Height, LeaseEvent,
    LeaseId, PromotedMember,
};

use super::PendingBlock;
use crate::delegation::{Delegation, Membership};
use crate::effects::ChangedRecords;
use crate::groups::OPEN_GROUP_COUNT;
use crate::store::encode_tuple;

impl PendingBlock {
    /// Fails only if every change does, so that repeating a change uses no budget.
    pub(super) fn apply_reconfiguration(
        &mut self,
        lease: LeaseId,
        changes: &[GroupChange],
    ) -> Result<Effect, Error> {
        let results: Vec<_> = changes.iter().map(|it| self.change_group(lease, it)).collect();
        let result = results.into_iter().reduce(Result::or).expect("admission requires a change");
        result.map(|()| Effect::Done)
    }

    fn change_group(&mut self, lease: LeaseId, change: &GroupChange) -> Result<(), Error> {
        let &GroupChange { group: id, epoch, action } = change;
        let group = self.state.find_group(id).ok_or(Error::NotFound(format!("group {id}")))?;
        let is_primary = group.primary == lease;
        match action {
            _ if epoch != group.epoch => {
                let message = format!("group {id} is in epoch {}, not {epoch}", group.epoch);
                return Err(Error::Invalid(message));
            }
            GroupAction::Attach(candidate)
                if is_primary && group.standby.is_none() && candidate != lease =>
            {
                self.state.get_live_lease(candidate)?;
                self.set_standby(group, Some(candidate));
            }
            GroupAction::Detach if is_primary => self.set_standby(group, None),
            GroupAction::Promote if group.standby == Some(lease) => self.promote_standby(group),
            _ => {
                let message = format!("lease {lease} cannot apply {action:?} to {group:?}");
                return Err(Error::Invalid(message));
            }
        }
        Ok(())
    }

    /// Adds a new delegation to the open group of its lease that is best protected and smallest.
    pub(super) fn join_group(&mut self, row: &Delegation) -> Membership {
        let lease = row.assignment.lease;
        let mut groups = self.state.list_primary_groups(lease);
        let open_count = (self.state.leases.len() - 1).clamp(1, OPEN_GROUP_COUNT);
        while groups.len() < open_count {
            groups.push(self.create_group(lease));
        }
        let (_, mut group) = (groups.into_iter().enumerate())
            .min_by_key(|(index, it)| (it.standby.is_none(), *index >= open_count, it.member_count))
            .expect("open_count is positive");
        group.member_count += 1;
        self.store_group(&group);
        self.state.maps.group_members.insert_tuple(&[group.id.0, row.get_number().0]);
        Membership { group: group.id, promotion_height: Height::ZERO }
    }

    /// Removes a delegation that has ended from its group, if it has one.
    pub(super) fn leave_group(&mut self, row: &Delegation) {
        let Some(Membership { group: id, .. }) = row.membership else { return };
        self.state.maps.group_members.remove_tuple(&[id.0, row.get_number().0]);
        let mut group = self.state.find_group(id).expect("a group outlives its members");
        group.member_count -= 1;
        self.store_group(&group);
        self.end_surplus_group(&group);
    }

    /// Takes an expiring lease out of the groups that can continue without it.
    pub(super) fn fail_over_groups(&mut self, lease: LeaseId) {
        for group in self.state.list_lease_groups(lease) {
            match group.standby {
                Some(standby) if standby == lease => self.set_standby(group, None),
                Some(_) => self.promote_standby(group),
                None => {}
            }
        }
    }

    /// Ends the remaining groups of a lease whose delegations have all ended.
    pub(super) fn end_groups(&mut self, lease: LeaseId) {
        self.state.list_lease_groups(lease).iter().for_each(|group| self.end_group(group));
    }

    fn create_group(&mut self, primary: LeaseId) -> GroupInfo {
        self.state.header.last_group_id += 1;
        let (id, epoch) = (GroupId(self.state.header.last_group_id), GroupEpoch(0));
        let group = GroupInfo { id, epoch, term: epoch, primary, standby: None, member_count: 0 };
        self.store_group(&group);
        self.state.maps.lease_groups.insert_tuple(&[primary.0, id.0]);
        self.log.push_event(primary, LeaseEvent::GroupChanged(group));
        group
    }

    fn store_group(&mut self, group: &GroupInfo) {
        self.state.maps.groups.insert_encoded(&encode_tuple(&[group.id.0]), group);
    }

    fn end_surplus_group(&mut self, group: &GroupInfo) {
        if group.member_count > 0 {
            return;
        }
        let groups = self.state.list_primary_groups(group.primary);
        if groups.iter().skip(OPEN_GROUP_COUNT).any(|surplus| surplus.id == group.id) {
            self.end_group(group);
        }
    }

    fn end_group(&mut self, group: &GroupInfo) {
        self.state.maps.groups.remove_tuple(&[group.id.0]);
        for lease in [group.primary].into_iter().chain(group.standby) {
            self.state.maps.lease_groups.remove_tuple(&[lease.0, group.id.0]);
            self.log.push_event(lease, LeaseEvent::GroupEnded(group.id));
        }
    }

    fn set_standby(&mut self, old: GroupInfo, standby: Option<LeaseId>) {
        let group = GroupInfo { epoch: GroupEpoch(old.epoch.0 + 1), standby, ..old };
        self.store_group(&group);
        let index = &mut self.state.maps.lease_groups;
        old.standby.inspect(|lease| index.remove_tuple(&[lease.0, group.id.0]));
        standby.inspect(|lease| index.insert_tuple(&[lease.0, group.id.0]));
        for lease in [group.primary].into_iter().chain(old.standby).chain(standby) {
            self.log.push_event(lease, LeaseEvent::GroupChanged(group));
        }
    }

    /// Moves every member to the standby's lease. Each keeps its number and its revocation, whose
    /// deadline is safe because the new primary learns of it before it serves.
    fn promote_standby(&mut self, old: GroupInfo) {
        let primary = old.standby.expect("the caller found a standby");
        let epoch = GroupEpoch(old.epoch.0 + 1);
        let group = GroupInfo { epoch, term: epoch, primary, standby: None, ..old };
        self.store_group(&group);
        self.state.maps.lease_groups.remove_tuple(&[old.primary.0, group.id.0]);
        self.log.push_event(old.primary, LeaseEvent::GroupChanged(group));

        let new_lease = self.state.find_lease(primary).expect("a standby's lease is live");
        let executor: Arc<str> = new_lease.info.executor.as_str().into();
        let membership = Membership { group: group.id, promotion_height: self.get_height() };
        let (mut members, mut value_bytes) = (Vec::new(), 0);
        for number in self.state.list_members(group.id) {
            self.unindex_delegation(&self.get_row(number));
            let row = self.update_delegation(number, ChangedRecords::None, |row| {
                (row.assignment.lease, row.executor) = (primary, executor.clone());
                row.membership = Some(membership);
            });
            self.index_delegation(&row);
            self.announce_owner(primary, row.lineage.owner);
            value_bytes += row.get_value_bytes();
            members.push(PromotedMember {
                notice: row.to_notice(),
                committed_sequence: row.sequence,
                committed_height: row.committed_height,
                committed_counts: row.slots.iter().map(|slot| (slot.slot, slot.count)).collect(),
                is_revoked: row.revoke_height.is_some(),
            });
        }
        let ttl_blocks = self.state.get_parameters().lease_ttl_blocks;
        self.update_lease_row(old.primary, |lease| {
            lease.info.delegation_count -= group.member_count;
            lease.info.byte_count -= value_bytes;
            lease.min_usable_expiry_height = membership.promotion_height + ttl_blocks;
        });
        self.update_lease_row(primary, |lease| {
            lease.info.delegation_count += group.member_count;
            lease.info.byte_count += value_bytes;
            lease.granted_bytes +=
                members.iter().map(|it| u64::from(it.notice.byte_count)).sum::<u64>();
        });
        self.log.promoted_count += members.len() as u64;
        self.log.push_event(primary, LeaseEvent::Promoted { group, members });
        self.end_surplus_group(&group);
    }
}

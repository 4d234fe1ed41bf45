//! The changes of groups: their members, their standbys, and the promotion of a standby.

use std::sync::Arc;

use leasehold_protocol::{
    Effect, Error, GroupAction, GroupChange, GroupEpoch, GroupId, GroupInfo, Height, LeaseEvent,
    LeaseId, PromotedMember, is_promotion_provisional,
};

use super::PendingBlock;
use crate::delegation::{Delegation, Membership};
use crate::load::{Load, MAX_OPEN_GROUPS, PERCENT};
use crate::logged_changes::ChangedRecords;
use crate::tables::groups::iterate_group_leases;

/// A primary fills this many groups before its load asks for more, so that a failover adds a
/// quarter of its delegations to each standby.
const BASE_GROUP_COUNT: usize = 4;
/// With a second peer, a primary can tell whether it is cut off or its standby is.
const MIN_GROUP_COUNT: usize = 2;
/// Each group has its own stream, so a further one is opened only per this many delegations.
const MIN_GROUP_MEMBERS: u32 = 64;
/// Rebalancing transfers whole groups, so a further one is also opened per this much load.
/// They are opened in pairs, which two standbys share evenly.
const GROUP_LOAD: Load = 10 * PERCENT;

#[derive(Clone, Copy, PartialEq)]
enum Promotion {
    Failover,
    /// See [`is_promotion_provisional`].
    Provisional,
    Switch,
}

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
                if is_primary
                    && candidate != lease
                    && (group.standby.is_none() || self.state.get_rules().replaces_standbys) =>
            {
                self.state.get_live_lease(candidate)?;
                self.set_standby(group, Some(candidate));
            }
            GroupAction::Detach if is_primary => self.set_standby(group, None),
            GroupAction::Detach
                if group.standby == Some(lease)
                    && self.state.get_rules().accepts_detachment_by_standby =>
            {
                self.set_standby(group, None)
            }
            GroupAction::Promote if group.standby == Some(lease) => {
                self.promote_standby(group, Promotion::Failover)
            }
            GroupAction::Switch if group.standby == Some(lease) => {
                if self.state.get_rules().checks_switch_capacity {
                    self.check_switch(&group, lease)?;
                }
                self.promote_standby(group, Promotion::Switch)
            }
            _ => {
                let message = format!("lease {lease} cannot apply {action:?} to {group:?}");
                return Err(Error::Invalid(message));
            }
        }
        Ok(())
    }

    /// Unlike a failover, a switch has an alternative: its primary moves the members instead.
    fn check_switch(&self, group: &GroupInfo, standby: LeaseId) -> Result<(), Error> {
        let lease = self.state.get_live_lease(standby)?;
        let size = self.state.measure_group(group.id);
        if lease.info.is_cordoned || !lease.has_room(size) {
            return Err(Error::Unavailable(format!(
                "lease {standby} is cordoned, or lacks capacity for group {}",
                group.id
            )));
        }
        Ok(())
    }

    /// Adds a new delegation to the open group of its lease that is best protected and smallest.
    pub(super) fn join_group(&mut self, row: &Delegation) -> Membership {
        let lease = row.assignment.lease;
        let allows_remote_standby = row.locality.allows_remote_standby;
        let (mut groups, open_count) = self.list_open_groups(lease, allows_remote_standby);
        while groups.len() < open_count {
            groups.push(self.create_group(lease, allows_remote_standby));
        }
        let (_, group) = (groups.into_iter().enumerate())
            .min_by_key(|(index, it)| (it.standby.is_none(), *index >= open_count, it.member_count))
            .expect("open_count is positive");
        self.state.maps.groups.insert_member(group.id, row.get_number());
        Membership { group: group.id, promotion_height: Height::ZERO }
    }

    /// Returns the groups of `primary` with this setting, and how many of them take new members.
    fn list_open_groups(
        &self,
        primary: LeaseId,
        allows_remote_standby: bool,
    ) -> (Vec<GroupInfo>, usize) {
        let mut groups = self.state.maps.groups.list_primary_groups(primary);
        groups.retain(|group| group.allows_remote_standby == allows_remote_standby);
        let max_count = self.state.leases.len().saturating_sub(1).clamp(1, BASE_GROUP_COUNT);
        let lease = self.state.find_lease(primary);
        let Some(lease) = lease.filter(|_| self.state.get_rules().scales_group_count) else {
            return (groups, max_count);
        };
        let member_count: u32 = groups.iter().map(|group| group.member_count).sum();
        let by_members =
            max_count.min(MIN_GROUP_COUNT.max(1 + (member_count / MIN_GROUP_MEMBERS) as usize));
        let load = lease.get_reported_load() * u64::from(member_count)
            / u64::from(lease.info.delegation_count).max(1);
        let by_load = (2 * load.div_ceil(2 * GROUP_LOAD) as usize)
            .min(MAX_OPEN_GROUPS)
            .min(member_count as usize + 1);
        (groups, by_members.max(by_load))
    }

    /// Removes a delegation that has ended from its group, if it has one.
    pub(super) fn leave_group(&mut self, row: &Delegation) {
        let Some(Membership { group: id, .. }) = row.membership else { return };
        let group = self.state.maps.groups.remove_member(id, row.get_number());
        self.end_surplus_groups(&group);
    }

    /// Takes an expiring lease out of the groups that can continue without it. `is_final` says that its
    /// process is dead.
    pub(super) fn fail_over_groups(&mut self, lease: LeaseId, is_final: bool) {
        for group in self.state.maps.groups.list_lease_groups(lease) {
            match group.standby {
                // An earlier promotion has made it surplus.
                _ if self.state.find_group(group.id).is_none() => {}
                Some(standby) if standby == lease => self.set_standby(group, None),
                Some(standby) if !is_final && self.is_provisional(&group, standby) => {
                    self.promote_standby(group, Promotion::Provisional)
                }
                Some(_) => self.promote_standby(group, Promotion::Failover),
                None => {}
            }
        }
    }

    fn is_provisional(&self, group: &GroupInfo, standby: LeaseId) -> bool {
        let lease = self.state.find_lease(standby).expect("a standby's lease is live");
        self.state.get_rules().keeps_expired_primaries
            && group.member_count > 0
            && is_promotion_provisional(self.get_height(), lease.info.expiry_height)
    }

    /// Ends the remaining groups of a lease whose delegations have all ended.
    pub(super) fn end_groups(&mut self, lease: LeaseId) {
        self.state
            .maps
            .groups
            .list_lease_groups(lease)
            .iter()
            .for_each(|group| self.end_group(group));
    }

    fn create_group(&mut self, primary: LeaseId, allows_remote_standby: bool) -> GroupInfo {
        self.state.header.last_group_id += 1;
        let (id, epoch) = (GroupId(self.state.header.last_group_id), GroupEpoch(0));
        let group = GroupInfo {
            id,
            epoch,
            term: epoch,
            primary,
            standby: None,
            member_count: 0,
            allows_remote_standby,
        };
        self.state.maps.groups.store_group(&group);
        self.log.push_event(primary, LeaseEvent::GroupChanged(group));
        group
    }

    /// Follows a change of `group`. Ends the empty groups of its primary that take no new members.
    fn end_surplus_groups(&mut self, group: &GroupInfo) {
        if group.member_count > 0 {
            return;
        }
        let (groups, open_count) =
            self.list_open_groups(group.primary, group.allows_remote_standby);
        let is_scaled = self.state.get_rules().scales_group_count;
        // One spare group keeps a count near a threshold from opening and ending a stream in turn.
        let kept_count = if is_scaled { open_count + 1 } else { BASE_GROUP_COUNT };
        for surplus in groups.iter().skip(kept_count) {
            if surplus.member_count == 0 && (is_scaled || surplus.id == group.id) {
                self.end_group(surplus);
            }
        }
    }

    fn end_group(&mut self, group: &GroupInfo) {
        self.state.maps.groups.remove_group(group.id);
        for lease in iterate_group_leases(group) {
            self.log.push_event(lease, LeaseEvent::GroupEnded(group.id));
        }
    }

    fn set_standby(&mut self, old: GroupInfo, standby: Option<LeaseId>) {
        let group = GroupInfo { epoch: GroupEpoch(old.epoch.0 + 1), standby, ..old };
        self.state.maps.groups.store_group(&group);
        let removed = old.standby.filter(|_| old.standby != standby);
        for lease in [group.primary].into_iter().chain(removed).chain(standby) {
            self.log.push_event(lease, LeaseEvent::GroupChanged(group));
        }
    }

    /// Moves every member to the standby's lease. Each keeps its number and its revocation, whose
    /// deadline is safe because the new primary learns of it before it serves. In a switch, the old
    /// primary becomes the standby.
    fn promote_standby(&mut self, old: GroupInfo, promotion: Promotion) {
        let is_switch = promotion == Promotion::Switch;
        let primary = old.standby.expect("the caller found a standby");
        let epoch = GroupEpoch(old.epoch.0 + 1);
        let standby = is_switch.then_some(old.primary);
        let group = GroupInfo { epoch, term: epoch, primary, standby, ..old };
        self.state.maps.groups.store_group(&group);
        if promotion == Promotion::Provisional {
            // The old primary learns only of its expiry, and so keeps its states for an offer.
            let recoveries = &mut self.state.maps.recoveries;
            recoveries.insert_promotion(&group, recoveries.find_holder(old.primary), old.term);
        } else {
            self.log.push_event(old.primary, LeaseEvent::GroupChanged(group));
        }

        let new_lease = self.state.find_lease(primary).expect("a standby's lease is live");
        let executor: Arc<str> = new_lease.info.executor.as_str().into();
        let membership = Membership { group: group.id, promotion_height: self.get_height() };
        let (mut members, mut value_bytes) = (Vec::new(), 0);
        for number in self.state.maps.groups.list_members(group.id) {
            let old_row = self.get_row(number);
            self.state.maps.indexes.remove_active(&old_row);
            let row = self.update_delegation(number, ChangedRecords::None, |row| {
                (row.assignment.lease, row.executor) = (primary, executor.clone());
                row.membership = Some(membership);
            });
            self.state.maps.indexes.insert_active(&row);
            self.announce_owner(primary, row.lineage.owner);
            self.announce_automatic_revoke(primary, number);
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
            lease.protected_count -= group.member_count;
            lease.info.byte_count -= value_bytes;
            if !is_switch {
                lease.min_usable_expiry_height = membership.promotion_height + ttl_blocks;
            }
        });
        self.update_lease_row(primary, |lease| {
            lease.info.delegation_count += group.member_count;
            lease.protected_count += group.member_count;
            lease.info.byte_count += value_bytes;
            lease.granted_bytes +=
                members.iter().map(|it| u64::from(it.notice.byte_count)).sum::<u64>();
        });
        self.log.promoted_count += if is_switch { 0 } else { members.len() as u64 };
        let promotions = &mut self.log.allowance_changes.promotions;
        if !members.is_empty() && !promotions.contains(&(old.primary, primary)) {
            promotions.push((old.primary, primary));
        }
        self.add_promoted_holder(&old, &group);
        self.log.switched_groups.extend(is_switch.then_some(group));
        self.log.push_event(primary, LeaseEvent::Promoted { group, members });
        self.end_surplus_groups(&group);
    }
}

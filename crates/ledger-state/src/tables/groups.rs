//! The rows of groups, with their leases and their members.

use leasehold_protocol::{DelegationNumber, GroupId, GroupInfo, LeaseId};

use crate::State;
use crate::store::{ByteMap, define_map_set, encode_tuple};

define_map_set! {
    struct Groups {
        /// `(group)` to `GroupInfo`.
        groups: ByteMap,
        /// The set of `(lease, group)`, for primaries and standbys.
        lease_groups: ByteMap,
        /// The set of `(group, number)` of active delegations.
        group_members: ByteMap,
    }
}

pub fn iterate_group_leases(group: &GroupInfo) -> impl Iterator<Item = LeaseId> + use<> {
    [group.primary].into_iter().chain(group.standby)
}

impl State {
    pub fn find_group(&self, id: GroupId) -> Option<GroupInfo> {
        self.maps.groups.find_row(id)
    }

    /// Iterates over the group's active delegations, in ascending order.
    pub fn iterate_members(&self, id: GroupId) -> impl Iterator<Item = DelegationNumber> {
        self.maps.groups.group_members.iterate_second_fields(id.0, 0).map(DelegationNumber)
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = GroupInfo> {
        self.maps.groups.groups.iterate_from(&[]).map(|(_, value)| ByteMap::decode_stored(value))
    }
}

impl Groups {
    /// Returns the groups in which `lease` has either role, the oldest first.
    pub fn list_lease_groups(&self, lease: LeaseId) -> Vec<GroupInfo> {
        let ids = self.lease_groups.iterate_second_fields(lease.0, 0).map(GroupId);
        ids.map(|id| self.find_row(id).expect("an indexed group exists")).collect()
    }

    /// Returns the groups whose primary is `lease`, the oldest first.
    pub fn list_primary_groups(&self, lease: LeaseId) -> Vec<GroupInfo> {
        let mut groups = self.list_lease_groups(lease);
        groups.retain(|group| group.primary == lease);
        groups
    }

    pub fn list_members(&self, id: GroupId) -> Vec<DelegationNumber> {
        self.group_members.iterate_second_fields(id.0, 0).map(DelegationNumber).collect()
    }

    /// Creates or replaces the row. Only the methods below change its `member_count`.
    pub fn store_group(&mut self, group: &GroupInfo) {
        self.remove_group(group.id);
        self.groups.insert_encoded(&encode_tuple(&[group.id.0]), group);
        for lease in iterate_group_leases(group) {
            self.lease_groups.insert_tuple(&[lease.0, group.id.0]);
        }
    }

    pub fn remove_group(&mut self, id: GroupId) {
        let Some(group) = self.find_row(id) else { return };
        self.groups.remove_tuple(&[id.0]);
        for lease in iterate_group_leases(&group) {
            self.lease_groups.remove_tuple(&[lease.0, id.0]);
        }
    }

    pub fn insert_member(&mut self, id: GroupId, number: DelegationNumber) {
        self.group_members.insert_tuple(&[id.0, number.0]);
        self.add_member_count(id, 1);
    }

    /// Returns the changed row.
    pub fn remove_member(&mut self, id: GroupId, number: DelegationNumber) -> GroupInfo {
        self.group_members.remove_tuple(&[id.0, number.0]);
        self.add_member_count(id, -1)
    }

    fn add_member_count(&mut self, id: GroupId, change: i32) -> GroupInfo {
        let mut group = self.find_row(id).expect("a group outlives its members");
        group.member_count = group.member_count.strict_add_signed(change);
        self.groups.insert_encoded(&encode_tuple(&[id.0]), &group);
        group
    }

    fn find_row(&self, id: GroupId) -> Option<GroupInfo> {
        self.groups.get_decoded(&encode_tuple(&[id.0]))
    }
}

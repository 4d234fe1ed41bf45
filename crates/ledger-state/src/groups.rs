//! The rows of groups, and the choice of their standbys.

use leasehold_protocol::{DelegationNumber, GroupId, GroupInfo, GroupReport, LeaseId, LeaseInfo};

use crate::State;
use crate::store::{ByteMap, encode_tuple};

/// A primary's new delegations go to this many groups, so a failover adds a quarter of its load to
/// each of their standbys. The groups that it inherits beyond these end with their last member.
pub(crate) const OPEN_GROUP_COUNT: usize = 4;
const CANDIDATE_COUNT: usize = 3;

fn iterate_second_fields(set: &ByteMap, first: u64) -> impl Iterator<Item = u64> {
    set.iterate_tuples(&[first]).map_while(move |[key, field]| (key == first).then_some(field))
}

impl State {
    pub fn find_group(&self, id: GroupId) -> Option<GroupInfo> {
        self.maps.groups.get_decoded(&encode_tuple(&[id.0]))
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = GroupInfo> {
        self.maps.groups.iterate_from(&[]).map(|(_, value)| ByteMap::decode_stored(value))
    }

    /// Returns the groups in which `lease` has either role, the oldest first.
    pub(crate) fn list_lease_groups(&self, lease: LeaseId) -> Vec<GroupInfo> {
        let ids = iterate_second_fields(&self.maps.lease_groups, lease.0).map(GroupId);
        ids.map(|id| self.find_group(id).expect("an indexed group exists")).collect()
    }

    /// Returns the groups whose primary is `lease`, the oldest first.
    pub(crate) fn list_primary_groups(&self, lease: LeaseId) -> Vec<GroupInfo> {
        let mut groups = self.list_lease_groups(lease);
        groups.retain(|group| group.primary == lease);
        groups
    }

    pub(crate) fn list_members(&self, id: GroupId) -> Vec<DelegationNumber> {
        iterate_second_fields(&self.maps.group_members, id.0).map(DelegationNumber).collect()
    }

    pub(crate) fn report_group(&self, id: GroupId) -> Option<GroupReport> {
        let info = self.find_group(id)?;
        let primary = self.find_lease(info.primary).expect("a group ends with its primary");
        let candidates = self.list_candidates(&info, &primary.info);
        Some(GroupReport {
            info,
            primary: primary.info.clone().into(),
            primary_key: primary.key,
            candidates,
        })
    }

    /// Prefers another host, then a lease that is not yet a standby of this primary, then the one
    /// with the fewest groups to stand by for. Groups that ask at the same time get different
    /// leases, because each starts at its own position in the list.
    fn list_candidates(&self, group: &GroupInfo, primary: &LeaseInfo) -> Vec<LeaseInfo> {
        let siblings = self.list_primary_groups(primary.id);
        let (mut local, mut remote): (Vec<_>, Vec<_>) = (self.iterate_leases())
            .filter(|lease| lease.is_usable(self.get_height() + 1))
            .map(|lease| &lease.info)
            .filter(|info| info.executor != primary.executor)
            .partition(|info| info.get_host() == primary.get_host());
        let primary_index = self.iterate_leases().take_while(|it| it.info.id < primary.id).count();
        let group_index = siblings.iter().take_while(|sibling| sibling.id < group.id).count();
        let rank_leases = |leases: &mut Vec<&LeaseInfo>| {
            let start = (primary_index * OPEN_GROUP_COUNT + group_index) % leases.len().max(1);
            leases.rotate_left(start);
            leases.sort_by_cached_key(|info| {
                let is_used = siblings.iter().any(|sibling| sibling.standby == Some(info.id));
                let groups = self.list_lease_groups(info.id);
                let count = groups.iter().filter(|it| it.standby == Some(info.id)).count();
                (is_used, count / OPEN_GROUP_COUNT)
            });
        };
        [&mut remote, &mut local].into_iter().for_each(rank_leases);
        remote.into_iter().chain(local).take(CANDIDATE_COUNT).cloned().collect()
    }
}

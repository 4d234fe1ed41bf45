//! The choice of a group's standby.

use leasehold_protocol::{GroupId, GroupInfo, GroupReport, LeaseInfo};

use crate::State;

/// A primary's new delegations go to this many groups, so a failover adds a quarter of its load to
/// each of their standbys. The groups that it inherits beyond these end with their last member.
pub(crate) const OPEN_GROUP_COUNT: usize = 4;
const CANDIDATE_COUNT: usize = 3;
/// Candidates are among the usable leases that follow the primary, cyclically by ID. Each lease
/// follows equally many primaries, and a report costs the same in a fleet of any size.
const MAX_RANKED_LEASES: usize = 32;
/// The search for leases on other hosts ends after this many.
const MAX_VISITED_LEASES: usize = 256;

impl State {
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
        let groups = &self.maps.groups;
        let siblings = groups.list_primary_groups(primary.id);
        let earlier = self.iterate_leases().take_while(|lease| lease.info.id < primary.id);
        let usable = (self.leases.iterate_rows_from(primary.id.0).chain(earlier))
            .filter(|lease| lease.is_usable(self.get_height() + 1))
            .map(|lease| &lease.info)
            .filter(|info| info.executor != primary.executor);
        let (mut local, mut remote) = (Vec::new(), Vec::new());
        for info in usable.take(MAX_VISITED_LEASES) {
            if info.get_host() == primary.get_host() { &mut local } else { &mut remote }.push(info);
            if remote.len() == MAX_RANKED_LEASES {
                break;
            }
        }
        local.truncate(if remote.len() < CANDIDATE_COUNT { MAX_RANKED_LEASES } else { 0 });
        let primary_index = primary.id.0 as usize - 1;
        let group_index = siblings.iter().take_while(|sibling| sibling.id < group.id).count();
        let rank_leases = |leases: &mut Vec<&LeaseInfo>| {
            leases.sort_unstable_by_key(|info| info.id);
            let start = (primary_index * OPEN_GROUP_COUNT + group_index) % leases.len().max(1);
            leases.rotate_left(start);
            leases.sort_by_cached_key(|info| {
                let is_used = siblings.iter().any(|sibling| sibling.standby == Some(info.id));
                let own_groups = groups.list_lease_groups(info.id);
                let count = own_groups.iter().filter(|it| it.standby == Some(info.id)).count();
                (is_used, count / OPEN_GROUP_COUNT)
            });
        };
        [&mut remote, &mut local].into_iter().for_each(rank_leases);
        remote.into_iter().chain(local).take(CANDIDATE_COUNT).cloned().collect()
    }
}

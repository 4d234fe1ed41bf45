//! The choice of a group's standby.

use leasehold_protocol::{GroupId, GroupInfo, GroupReport, LeaseInfo, STANDBY_RANK_COUNT};

use crate::load::{Load, PERCENT};
use crate::{Lease, State};

const CANDIDATE_COUNT: usize = 3;
/// Loads and numbers of groups that differ by less are equal, so that the candidates of groups that
/// ask at the same time still differ.
const LOAD_STEP: Load = 25 * PERCENT;
const GROUP_STEP: usize = 4;
/// Candidates are among this many usable leases of each rank, cyclically by ID, from a start that
/// gives each lease equally many primaries.
const MAX_RANKED_LEASES: usize = 32;
/// Without zones, the search for leases on other hosts ends after this many on the primary's.
const MAX_SAME_HOST_LEASES: usize = 256;

/// What delegations count toward a lease's `capacity` and `capacity_bytes`.
#[derive(Clone, Copy, Default)]
pub(crate) struct GroupSize {
    member_count: u32,
    value_bytes: u64,
}

impl std::ops::Add for GroupSize {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            member_count: self.member_count + other.member_count,
            value_bytes: self.value_bytes + other.value_bytes,
        }
    }
}

impl Lease {
    pub(crate) fn has_room(&self, size: GroupSize) -> bool {
        size.member_count <= self.info.capacity.saturating_sub(self.info.delegation_count)
            && size.value_bytes <= self.info.capacity_bytes.saturating_sub(self.info.byte_count)
    }
}

impl State {
    pub(crate) fn measure_group(&self, id: GroupId) -> GroupSize {
        let numbers = self.maps.groups.list_members(id).into_iter();
        let rows = numbers.filter_map(|number| self.find_delegation(number));
        rows.map(|row| GroupSize { member_count: 1, value_bytes: row.get_value_bytes() })
            .fold(GroupSize::default(), |sum, size| sum + size)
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

    /// Prefers the primary's region, then another zone, then another host, and then a lease that
    /// is not saturated, stands by for the fewest groups of this primary, and has the least load.
    /// Groups that ask at the same time get different leases, because each starts at its own index.
    fn list_candidates(&self, group: &GroupInfo, primary: &LeaseInfo) -> Vec<LeaseInfo> {
        let siblings = self.maps.groups.list_primary_groups(primary.id);
        let group_index = siblings.iter().take_while(|sibling| sibling.id < group.id).count();
        let start = (primary.id.0 as usize - 1) * GROUP_STEP + group_index;
        let rank_lease = |lease: &&Lease| {
            let count_standbys = |groups: &[GroupInfo]| {
                groups.iter().filter(|it| it.standby == Some(lease.info.id)).count()
            };
            let group_count = count_standbys(&self.maps.groups.list_lease_groups(lease.info.id));
            (
                // In a burst, the estimates would send all groups to the one lease below the ceiling.
                lease.get_reported_load() >= self.fleet.get_region(lease).ceiling,
                count_standbys(&siblings),
                lease.get_reported_load() / LOAD_STEP,
                group_count / GROUP_STEP,
            )
        };
        let ranked = self.sample_leases(group, primary).into_iter().flat_map(|mut leases| {
            leases.sort_unstable_by_key(|lease| lease.info.id);
            let start = start % leases.len().max(1);
            leases.rotate_left(start);
            leases.sort_by_cached_key(rank_lease);
            leases
        });
        let mut candidates: Vec<_> = ranked.map(|lease| &lease.info).collect();
        // The ledger does not know why the best ones refuse. So it adds the largest of the others,
        // and one that changes with each failed attempt.
        let mut others = candidates.split_off(CANDIDATE_COUNT.min(candidates.len()));
        if let Some(largest) = (0..others.len()).rev().max_by_key(|&it| others[it].capacity_bytes) {
            candidates.push(others.remove(largest));
            candidates.extend(others.get(group.epoch.0 as usize % others.len().max(1)));
        }
        candidates.into_iter().cloned().collect()
    }

    /// Returns possible standbys, by the rank of their location.
    fn sample_leases(
        &self,
        group: &GroupInfo,
        primary: &LeaseInfo,
    ) -> [Vec<&Lease>; STANDBY_RANK_COUNT] {
        let earlier = self.iterate_leases().take_while(|lease| lease.info.id < primary.id);
        let usable = (self.leases.iterate_rows_from(primary.id.0).chain(earlier))
            .filter(|lease| lease.is_usable(self.get_height() + 1))
            .filter(|lease| lease.info.executor != primary.executor);
        let mut samples: [Vec<_>; STANDBY_RANK_COUNT] = Default::default();
        for lease in usable {
            let regions = lease.info.region.as_ref().zip(primary.region.as_ref());
            if regions.is_some_and(|(own, other)| own != other) && !group.allows_remote_standby {
                continue;
            }
            samples[primary.get_location().rank_standby(lease.info.get_location())].push(lease);
            let [best, _, same_host, _] = samples.each_ref().map(Vec::len);
            if primary.zone.is_none()
                && (best == MAX_RANKED_LEASES || same_host == MAX_SAME_HOST_LEASES)
            {
                break;
            }
        }
        if let [other_zones, other_hosts, same_host, _] = &mut samples
            && primary.zone.is_some()
        {
            // Zones that started one after another would all get the first leases of the next.
            let neighbors = || other_hosts.iter().chain(&*same_host);
            let index = neighbors().filter(|lease| lease.info.id < primary.id).count();
            let start = index * other_zones.len() / (neighbors().count() + 1);
            other_zones.sort_unstable_by_key(|lease| lease.info.id);
            other_zones.rotate_left(start);
        }
        samples.iter_mut().for_each(|leases| leases.truncate(MAX_RANKED_LEASES));
        samples
    }
}

//! The loads and the groups that a region will have after the transfers that are planned.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::{GroupId, LeaseId};

use crate::load::Load;
use crate::{Lease, State};

/// A replica is assumed to cost this part of its group's load.
const REPLICA_COST_DIVISOR: u64 = 3;

/// A group that has members and a standby.
#[derive(Clone, Copy)]
pub(super) struct ProjectedGroup {
    pub id: GroupId,
    pub standby: LeaseId,
    pub member_count: u32,
    /// Its share of the primary's load, which is assumed to follow its size.
    pub load: Load,
    /// A transfer of it is planned already.
    pub is_moving: bool,
}

impl ProjectedGroup {
    pub fn get_replica_load(&self) -> Load {
        self.load / REPLICA_COST_DIVISOR
    }
}

struct ProjectedLease<'a> {
    lease: &'a Lease,
    load: Load,
    /// Those of which it is the primary.
    groups: Vec<ProjectedGroup>,
    /// Counts its delegations that are in no group.
    ungrouped_count: u32,
}

pub(super) struct Projection<'a> {
    /// The mean load of the leases that remain after the drains.
    pub mean: Load,
    leases: BTreeMap<LeaseId, ProjectedLease<'a>>,
    /// The leases that are not draining.
    receivers: BTreeSet<(Load, LeaseId)>,
}

impl<'a> Projection<'a> {
    /// `leases` has the serving and the draining leases of one region.
    pub fn new(state: &State, leases: &[&'a Lease]) -> Self {
        let (loads, counts): (Vec<_>, Vec<_>) =
            leases.iter().map(|it| it.get_mean_report()).unzip();
        let (total_load, total_count) = (loads.iter().sum::<Load>(), counts.iter().sum::<u64>());
        let to_load = |count: u64| total_load * count / total_count.max(1);
        let project_lease = |&lease: &&'a Lease| {
            // Reports lag, so the delegations that came or left since count by the mean cost.
            let (reported_load, reported_count) = lease.get_mean_report();
            let count = u64::from(lease.info.delegation_count);
            let load = (reported_load + to_load(count)).saturating_sub(to_load(reported_count));
            let groups = state.maps.groups.list_primary_groups(lease.info.id);
            let ungrouped_count =
                lease.info.delegation_count - groups.iter().map(|it| it.member_count).sum::<u32>();
            let groups = groups.iter().filter(|group| group.member_count > 0).filter_map(|group| {
                Some(ProjectedGroup {
                    id: group.id,
                    standby: group.standby?,
                    member_count: group.member_count,
                    load: load * u64::from(group.member_count) / count,
                    is_moving: false,
                })
            });
            (
                lease.info.id,
                ProjectedLease { lease, load, groups: groups.collect(), ungrouped_count },
            )
        };
        let leases: BTreeMap<_, _> = leases.iter().map(project_lease).collect();
        let remaining = leases.iter().filter(|(_, it)| !it.lease.info.is_draining);
        let receivers: BTreeSet<_> = remaining.map(|(&id, it)| (it.load, id)).collect();
        let mean = leases.values().map(|it| it.load).sum::<Load>() / receivers.len().max(1) as u64;
        Self { mean, leases, receivers }
    }

    /// Returns `None` unless the lease serves in this region.
    pub fn find_load(&self, id: LeaseId) -> Option<Load> {
        self.leases.get(&id).filter(|it| !it.lease.info.is_draining).map(|it| it.load)
    }

    pub fn get_groups(&self, primary: &Lease) -> &[ProjectedGroup] {
        &self.leases[&primary.info.id].groups
    }

    pub fn count_ungrouped(&self, lease: &Lease) -> u32 {
        self.leases[&lease.info.id].ungrouped_count
    }

    /// Iterates over the serving leases, the least loaded first.
    pub fn iterate_receivers(&self) -> impl DoubleEndedIterator<Item = (Load, &'a Lease)> {
        self.receivers.iter().map(|(load, id)| (*load, self.leases[id].lease))
    }

    /// Makes `target` the primary of `group`, and `primary` its standby.
    pub fn switch_group(&mut self, primary: LeaseId, group: ProjectedGroup, target: LeaseId) {
        self.update_lease(primary, |old| {
            old.load = old.load.saturating_sub(group.load);
            old.groups.retain(|it| it.id != group.id);
        });
        self.update_lease(target, |new| {
            new.load += group.load;
            new.groups.push(ProjectedGroup { standby: primary, is_moving: true, ..group });
        });
    }

    pub fn replace_standby(&mut self, primary: LeaseId, group: ProjectedGroup, target: LeaseId) {
        let load = group.get_replica_load();
        self.update_lease(group.standby, |old| old.load = old.load.saturating_sub(load));
        self.update_lease(target, |new| new.load += load);
        self.update_lease(primary, |primary| {
            primary.groups.retain(|it| it.id != group.id);
            primary.groups.push(ProjectedGroup { standby: target, is_moving: true, ..group });
        });
    }

    fn update_lease(&mut self, id: LeaseId, update: impl FnOnce(&mut ProjectedLease<'a>)) {
        let lease = self.leases.get_mut(&id).expect("a transfer stays within the region");
        let is_receiver = self.receivers.remove(&(lease.load, id));
        update(lease);
        self.receivers.extend(is_receiver.then_some((lease.load, id)));
    }
}

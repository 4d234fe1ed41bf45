//! The leases of one block, indexed for placement. Updating the index equals building it anew.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leasehold_protocol::{Affinity, Height, KeyList, LeaseId, LeaseInfo, count_grant_bytes};

use super::affinity::{AFFINITY_SET_SIZE, AffinityOrders};
use crate::load::{FleetLoad, Load, MODERATE_LOAD, PERCENT};
use crate::{Lease, State};

/// For the sake of affinity, a lease may exceed the mean used fraction by this part of it, and by
/// `AFFINITY_SLACK_DELEGATIONS`, which keeps a client together while the cluster is nearly empty.
const AFFINITY_SLACK_DIVISOR: u128 = 4;
const AFFINITY_SLACK_DELEGATIONS: u64 = 32;
/// The same for the load. It is less than what makes a lease give delegations away.
const AFFINITY_LOAD_DIVISOR: u64 = 10;
/// Lower loads are mostly noise, so the counts decide between them.
const NEGLIGIBLE_LOAD: Load = 25 * PERCENT;

/// The size of a delegation, or that of the largest one that a lease takes.
#[derive(Clone, Copy)]
pub(super) struct Size {
    /// Counts toward the lease's `capacity_bytes`.
    pub value_bytes: u64,
    /// Counts toward the lease's `intake_limit`.
    pub grant_bytes: u32,
}

impl Size {
    pub fn new(keys: &KeyList, value_bytes: usize) -> Self {
        Self { value_bytes: value_bytes as u64, grant_bytes: count_grant_bytes(keys, value_bytes) }
    }
}

/// A usable lease.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub id: LeaseId,
    pub free: Size,
    /// Whether its load allows a delegation that is not a successor.
    pub is_admitting: bool,
    /// The greater of the used fractions of `capacity` and `capacity_bytes`.
    used_fraction: u64,
    /// Also covers the load. The least is placed first.
    rank: u64,
    has_typical_load: bool,
    /// Rebalancing is about to take delegations from it, so a preference for it does not count.
    pub is_overused: bool,
}

fn get_fraction(used: u64, capacity: u64) -> u64 {
    let fraction = (u128::from(used) << u32::BITS) / u128::from(capacity.max(1));
    u64::try_from(fraction).unwrap_or(u64::MAX)
}

impl Candidate {
    /// Returns `None` if the lease is not usable in block `height`.
    pub fn new(lease: &Lease, fleet: &FleetLoad, height: Height) -> Option<Self> {
        let (info, region) = (&lease.info, fleet.get_region(lease));
        let value_bytes = info.capacity_bytes.saturating_sub(info.byte_count);
        if !lease.is_usable(height) || value_bytes == 0 {
            return None;
        }
        let used_fraction = get_fraction(info.delegation_count.into(), info.capacity.into())
            .max(get_fraction(info.byte_count, info.capacity_bytes));
        let load = region.estimate_load(lease);
        let load_fraction = get_fraction(load.saturating_sub(NEGLIGIBLE_LOAD), 100 * PERCENT);
        let has_typical_load =
            load <= MODERATE_LOAD.max(region.mean + region.mean / AFFINITY_LOAD_DIVISOR);
        Some(Self {
            id: info.id,
            free: Size { value_bytes, grant_bytes: lease.get_max_grant_bytes() },
            is_admitting: region.is_admitting(lease),
            used_fraction,
            rank: used_fraction.max(load_fraction),
            has_typical_load,
            is_overused: !has_typical_load && lease.get_sustained_load() > MODERATE_LOAD,
        })
    }

    fn get_key(&self) -> (u64, LeaseId) {
        (self.rank, self.id)
    }
}

/// The leases of one region, or of all.
#[derive(Default)]
pub(super) struct Pool {
    pub usable: BTreeMap<(u64, LeaseId), Candidate>,
    /// The part of `usable` that has `is_admitting`.
    pub admitting: BTreeMap<(u64, LeaseId), Candidate>,
    /// The sum over `usable`.
    total_used_fraction: u128,
    orders: AffinityOrders,
}

impl Pool {
    fn insert_candidate(&mut self, candidate: Candidate) {
        self.usable.insert(candidate.get_key(), candidate);
        self.admitting.extend(candidate.is_admitting.then_some((candidate.get_key(), candidate)));
        self.total_used_fraction += u128::from(candidate.used_fraction);
    }

    fn remove_candidate(&mut self, candidate: Candidate) {
        self.usable.remove(&candidate.get_key());
        self.admitting.remove(&candidate.get_key());
        self.total_used_fraction -= u128::from(candidate.used_fraction);
    }

    /// Returns the least loaded lease of the first set in the affinity's order that has one which
    /// `is_suitable`, and whose load is near the mean.
    pub fn find_near_lease(
        &mut self,
        state: &State,
        affinity: Affinity,
        is_suitable: impl Fn(&Candidate) -> bool,
    ) -> Option<LeaseId> {
        if self.usable.len() <= AFFINITY_SET_SIZE {
            return None;
        }
        let mean = self.total_used_fraction / self.usable.len() as u128;
        let rank_lease = |&id: &LeaseId| {
            let lease = state.find_lease(id)?;
            let candidate = Candidate::new(lease, &state.fleet, state.get_height())?;
            let slack = get_fraction(AFFINITY_SLACK_DELEGATIONS, lease.info.capacity.into());
            let max_fraction = mean + mean / AFFINITY_SLACK_DIVISOR + u128::from(slack);
            let is_near =
                u128::from(candidate.used_fraction) <= max_fraction && candidate.has_typical_load;
            (is_near && is_suitable(&candidate)).then(|| candidate.get_key())
        };
        let mut sets = self.orders.get_order(affinity).chunks(AFFINITY_SET_SIZE);
        sets.find_map(|set| set.iter().filter_map(rank_lease).min()).map(|(_, id)| id)
    }
}

#[derive(Default)]
pub(super) struct LeaseRanking {
    height: Height,
    fleet: Arc<FleetLoad>,
    pub all: Pool,
    pub regions: BTreeMap<String, Pool>,
    /// All leases. A restarted executor has two until the older one expires.
    pub by_executor: BTreeMap<String, BTreeSet<LeaseId>>,
}

impl LeaseRanking {
    pub fn new(state: &State) -> Self {
        let mut ranking =
            Self { height: state.get_height(), fleet: state.fleet.clone(), ..Self::default() };
        state.iterate_leases().for_each(|lease| ranking.insert_lease(lease));
        ranking
    }

    pub fn insert_lease(&mut self, lease: &Lease) {
        let info = &lease.info;
        self.by_executor.entry(info.executor.clone()).or_default().insert(info.id);
        if let Some(name) = &info.region {
            self.regions.entry(name.clone()).or_default();
        }
        self.iterate_pools(info).for_each(|pool| pool.orders.insert_lease(info));
        self.update_pools(lease, Pool::insert_candidate);
    }

    pub fn remove_lease(&mut self, state: &State, lease: &Lease) {
        // For the followers of version 3, an ended lease kept its position until the next block.
        if state.get_rules().unranks_ended_leases {
            self.iterate_pools(&lease.info)
                .for_each(|pool| pool.orders.remove_lease(lease.info.id));
        }
        self.update_pools(lease, Pool::remove_candidate);
        if let Some(ids) = self.by_executor.get_mut(&lease.info.executor) {
            ids.remove(&lease.info.id);
        }
    }

    pub fn update_lease(&mut self, lease: &mut Lease, update: impl FnOnce(&mut Lease)) {
        self.update_pools(lease, Pool::remove_candidate);
        update(lease);
        self.update_pools(lease, Pool::insert_candidate);
    }

    fn update_pools(&mut self, lease: &Lease, update: fn(&mut Pool, Candidate)) {
        if let Some(candidate) = Candidate::new(lease, &self.fleet, self.height) {
            self.iterate_pools(&lease.info).for_each(|pool| update(pool, candidate));
        }
    }

    fn iterate_pools(&mut self, info: &LeaseInfo) -> impl Iterator<Item = &mut Pool> {
        let region = info.region.as_ref().and_then(|name| self.regions.get_mut(name));
        [&mut self.all].into_iter().chain(region)
    }
}

//! Chooses the lease of a new delegation.
//!
//! That takes O(log n), unless many of the least loaded leases lack capacity for its bytes. The first
//! delegation of each affinity in a block also sorts the leases.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::{
    Affinity, BlockVersion, DelegationNumber, Error, Height, KeyList, LeaseId, LeaseInfo,
    Placement, count_grant_bytes,
};

use super::affinity::{AFFINITY_SET_SIZE, AffinityOrders};
use super::{PendingBlock, create_overload_error};
use crate::delegation::Delegation;
use crate::{Lease, State};

/// For the sake of affinity, a lease may exceed the mean load by this fraction of it, and by
/// `AFFINITY_SLACK_DELEGATIONS`, which keeps a client together while the cluster is nearly empty.
const AFFINITY_SLACK_DIVISOR: u128 = 4;
const AFFINITY_SLACK_DELEGATIONS: u64 = 32;

/// The size of a delegation, or that of the largest one that a lease takes.
#[derive(Clone, Copy)]
pub(super) struct Size {
    /// Counts toward the lease's `capacity_bytes`.
    value_bytes: u64,
    /// Counts toward the lease's `intake_limit`.
    grant_bytes: u32,
}

impl Size {
    pub fn new(keys: &KeyList, value_bytes: usize) -> Self {
        Self { value_bytes: value_bytes as u64, grant_bytes: count_grant_bytes(keys, value_bytes) }
    }
}

impl Delegation {
    pub(super) fn get_size(&self) -> Size {
        Size { value_bytes: self.get_value_bytes(), grant_bytes: self.count_grant_bytes() }
    }
}

/// The leases of one block, indexed for placement. Updating it equals building it anew.
#[derive(Default)]
pub(super) struct LeaseRanking {
    height: Height,
    /// The usable leases with their free capacity, by the used fraction of their capacity.
    by_load: BTreeMap<(u64, LeaseId), Size>,
    /// The sum of the loads in `by_load`.
    total_load: u128,
    orders: AffinityOrders,
    /// All leases. A restarted executor has two until the older one expires.
    by_executor: BTreeMap<String, BTreeSet<LeaseId>>,
}

pub(super) struct PlacementRequest<'a> {
    placement: &'a Placement,
    avoided: BTreeSet<LeaseId>,
}

impl<'a> PlacementRequest<'a> {
    pub fn new(placement: &'a Placement) -> Self {
        Self { placement, avoided: placement.avoid.iter().copied().collect() }
    }
}

fn get_fraction(used: u64, capacity: u64) -> u64 {
    let fraction = (u128::from(used) << u32::BITS) / u128::from(capacity.max(1));
    u64::try_from(fraction).unwrap_or(u64::MAX)
}

/// The load is the greater of the fractions in delegations and in bytes.
fn get_rank(info: &LeaseInfo) -> (u64, LeaseId) {
    let by_count = get_fraction(info.delegation_count.into(), info.capacity.into());
    (by_count.max(get_fraction(info.byte_count, info.capacity_bytes)), info.id)
}

/// Returns `None` if the lease is not usable in block `height`.
fn find_free_capacity(lease: &Lease, height: Height) -> Option<Size> {
    let value_bytes = lease.info.capacity_bytes.saturating_sub(lease.info.byte_count);
    (lease.is_usable(height) && value_bytes > 0)
        .then(|| Size { value_bytes, grant_bytes: lease.get_max_grant_bytes() })
}

impl LeaseRanking {
    pub fn insert_lease(&mut self, lease: &Lease) {
        self.by_executor.entry(lease.info.executor.clone()).or_default().insert(lease.info.id);
        self.orders.insert_lease(&lease.info);
        self.rank_lease(lease);
    }

    pub fn remove_lease(&mut self, state: &State, lease: &Lease) {
        // For the followers of version 3, an ended lease kept its position until the next block.
        if state.uses_rules_of(BlockVersion::Four) {
            self.orders.remove_lease(lease.info.id);
        }
        self.unrank_lease(lease);
        if let Some(ids) = self.by_executor.get_mut(&lease.info.executor) {
            ids.remove(&lease.info.id);
        }
    }

    pub fn update_lease(&mut self, lease: &mut Lease, update: impl FnOnce(&mut Lease)) {
        self.unrank_lease(lease);
        update(lease);
        self.rank_lease(lease);
    }

    fn rank_lease(&mut self, lease: &Lease) {
        if let Some(free) = find_free_capacity(lease, self.height) {
            let rank = get_rank(&lease.info);
            self.by_load.insert(rank, free);
            self.total_load += u128::from(rank.0);
        }
    }

    fn unrank_lease(&mut self, lease: &Lease) {
        let rank = get_rank(&lease.info);
        if self.by_load.remove(&rank).is_some() {
            self.total_load -= u128::from(rank.0);
        }
    }

    /// Returns the least loaded lease of the first set in the affinity's order that has one with
    /// capacity for `size`, and with a load near the mean.
    fn find_near_lease(
        &mut self,
        state: &State,
        affinity: Affinity,
        size: Size,
        is_preferred: impl Fn(LeaseId) -> bool,
    ) -> Option<LeaseId> {
        if self.by_load.len() <= AFFINITY_SET_SIZE {
            return None;
        }
        let mean_load = self.total_load / self.by_load.len() as u128;
        let rank_lease = |&id: &LeaseId| {
            let lease = state.find_lease(id).filter(|_| is_preferred(id))?;
            let (free, rank) = (find_free_capacity(lease, self.height)?, get_rank(&lease.info));
            let slack = get_fraction(AFFINITY_SLACK_DELEGATIONS, lease.info.capacity.into());
            let max_load = mean_load + mean_load / AFFINITY_SLACK_DIVISOR + u128::from(slack);
            let has_capacity =
                size.value_bytes <= free.value_bytes && size.grant_bytes <= free.grant_bytes;
            (has_capacity && u128::from(rank.0) <= max_load).then_some(rank)
        };
        let mut sets = self.orders.get_order(affinity).chunks(AFFINITY_SET_SIZE);
        sets.find_map(|set| set.iter().filter_map(rank_lease).min()).map(|(_, id)| id)
    }
}

impl PendingBlock {
    /// Places a successor that no client could request again. Nobody serves it meanwhile, so it is
    /// placed even if every lease is at its intake limit.
    pub(super) fn choose_other_lease(&mut self, number: DelegationNumber) -> Option<LeaseId> {
        let (row, placement) = (self.get_row(number), Placement::default());
        let (request, old_lease) = (PlacementRequest::new(&placement), row.assignment.lease);
        [row.get_size(), Size { grant_bytes: 0, ..row.get_size() }]
            .into_iter()
            .filter_map(|size| {
                self.choose_lease(&request, Some(old_lease), row.affinity, size).ok()
            })
            .find(|lease| *lease != old_lease)
    }

    /// Returns an avoided lease, or the one of the `predecessor`, only if no other has capacity.
    pub(super) fn choose_lease(
        &mut self,
        request: &PlacementRequest<'_>,
        predecessor: Option<LeaseId>,
        affinity: Option<Affinity>,
        size: Size,
    ) -> Result<LeaseId, Error> {
        let (state, height) = (&self.state, self.state.get_height());
        let ranking = self.ranking.get_or_insert_with(|| {
            let mut ranking = LeaseRanking { height, ..LeaseRanking::default() };
            state.iterate_leases().for_each(|lease| ranking.insert_lease(lease));
            ranking
        });
        let executor = request.placement.executor.as_ref();
        let is_preferred = |id: LeaseId| Some(id) != predecessor && !request.avoided.contains(&id);
        if let Some(affinity) = affinity.filter(|_| executor.is_none())
            && let Some(id) = ranking.find_near_lease(state, affinity, size, is_preferred)
        {
            return Ok(id);
        }
        let named_ids = executor.and_then(|name| ranking.by_executor.get(name));
        let named = (named_ids.into_iter().flatten().rev())
            .filter_map(|&id| Some((id, find_free_capacity(state.find_lease(id)?, height)?)));
        let others = (!request.placement.is_required).then_some(&ranking.by_load);
        let others = others.into_iter().flatten().map(|(&(_, id), &free)| (id, free));
        let mut candidates =
            named.chain(others).filter(|(_, free)| size.value_bytes <= free.value_bytes);
        let has_preferred = candidates.clone().any(|(id, _)| is_preferred(id));
        if !has_preferred && candidates.clone().next().is_none() {
            return Err(match executor.filter(|_| request.placement.is_required) {
                Some(name) if named_ids.is_none_or(BTreeSet::is_empty) => {
                    Error::NotFound(format!("a lease of executor {name:?}"))
                }
                Some(name) => create_overload_error(format!(
                    "executor {name:?} is full, draining, cordoned or late with its renewal"
                )),
                None => create_overload_error("no usable executor has free capacity".to_owned()),
            });
        }
        let chosen = candidates.find(|&(id, free)| {
            is_preferred(id) == has_preferred && size.grant_bytes <= free.grant_bytes
        });
        let reason = "the executors are still loading earlier delegations";
        chosen.map(|(id, _)| id).ok_or_else(|| create_overload_error(reason.to_owned()))
    }
}

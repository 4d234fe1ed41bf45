//! Chooses the lease of a new delegation in O(log n).

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::{Error, Height, LeaseId, LeaseInfo, Placement};

use super::{PendingBlock, create_overload_error};
use crate::Lease;

/// The leases of one block, indexed for placement.
pub(super) struct LeaseRanking {
    height: Height,
    /// The usable leases, by the used fraction of their capacity.
    by_load: BTreeSet<(u64, LeaseId)>,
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

fn get_rank(info: &LeaseInfo) -> (u64, LeaseId) {
    ((u64::from(info.delegation_count) << u32::BITS) / u64::from(info.capacity), info.id)
}

impl LeaseRanking {
    pub fn insert_lease(&mut self, lease: &Lease) {
        self.by_executor.entry(lease.info.executor.clone()).or_default().insert(lease.info.id);
        self.rank_lease(lease);
    }

    pub fn remove_lease(&mut self, lease: &Lease) {
        self.by_load.remove(&get_rank(&lease.info));
        if let Some(ids) = self.by_executor.get_mut(&lease.info.executor) {
            ids.remove(&lease.info.id);
        }
    }

    pub fn update_lease(&mut self, lease: &mut Lease, update: impl FnOnce(&mut LeaseInfo)) {
        self.by_load.remove(&get_rank(&lease.info));
        update(&mut lease.info);
        self.rank_lease(lease);
    }

    fn rank_lease(&mut self, lease: &Lease) {
        if lease.is_usable(self.height) {
            self.by_load.insert(get_rank(&lease.info));
        }
    }
}

impl PendingBlock {
    /// Returns an avoided lease, or the one of the `predecessor`, only if no other is usable.
    pub(super) fn choose_lease(
        &mut self,
        request: &PlacementRequest<'_>,
        predecessor: Option<LeaseId>,
    ) -> Result<LeaseId, Error> {
        let (state, height) = (&self.state, self.state.get_height());
        let ranking = self.ranking.get_or_insert_with(|| {
            let mut ranking =
                LeaseRanking { height, by_load: BTreeSet::new(), by_executor: BTreeMap::new() };
            state.iterate_leases().for_each(|lease| ranking.insert_lease(lease));
            ranking
        });
        let executor = request.placement.executor.as_ref();
        let named_ids = executor.and_then(|name| ranking.by_executor.get(name));
        let named = named_ids
            .into_iter()
            .flatten()
            .rev()
            .copied()
            .filter(|&id| state.find_lease(id).is_some_and(|lease| lease.is_usable(height)));
        let others = (!request.placement.is_required).then_some(&ranking.by_load);
        let mut candidates = named.chain(others.into_iter().flatten().map(|&(_, id)| id));
        let is_preferred = |id: &LeaseId| Some(*id) != predecessor && !request.avoided.contains(id);
        candidates.clone().find(is_preferred).or_else(|| candidates.next()).ok_or_else(|| {
            match executor.filter(|_| request.placement.is_required) {
                Some(name) if named_ids.is_none_or(BTreeSet::is_empty) => {
                    Error::NotFound(format!("a lease of executor {name:?}"))
                }
                Some(name) => create_overload_error(format!(
                    "executor {name:?} is full, draining, cordoned or late with its renewal"
                )),
                None => create_overload_error("no usable executor has free capacity".to_owned()),
            }
        })
    }
}

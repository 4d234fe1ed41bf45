//! Chooses the lease of a new delegation, or of a successor.
//!
//! That takes O(log n), unless many of the least loaded leases lack capacity for its bytes. The
//! first delegation of each affinity in a block also sorts the leases.

use std::collections::BTreeSet;

use leasehold_protocol::{
    Affinity, DelegationNumber, Error, HOST_FAILURE_PREFIX, LeaseId, Placement,
};

use super::ranking::{Candidate, LeaseRanking, Pool, Size};
use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::delegation::{Delegation, MAX_FAILED_LEASES};

/// Loads change slowly, so a refusal for load is not worth an earlier retry.
const SATURATED_RETRY_MS: u32 = 1000;

pub(super) struct PlacementRequest<'a> {
    pub placement: &'a Placement,
    avoided: BTreeSet<LeaseId>,
}

impl<'a> PlacementRequest<'a> {
    pub fn new(placement: &'a Placement) -> Self {
        Self { placement, avoided: placement.avoid.iter().copied().collect() }
    }
}

/// The search for one delegation's lease.
#[derive(Clone, Copy)]
struct Search<'a> {
    request: &'a PlacementRequest<'a>,
    region: Option<&'a str>,
    affinity: Option<Affinity>,
    size: Size,
    /// `None` for a new delegation, which alone can be refused for the executors' load.
    predecessor: Option<LeaseId>,
    /// If false, the predecessor's lease is chosen if no other has capacity.
    excludes_predecessor: bool,
    failed_leases: &'a [LeaseId],
    /// The same for `failed_leases`.
    excludes_failed: bool,
}

/// Why a pool has no lease for a delegation.
#[derive(Clone, Copy)]
enum Shortage {
    Capacity,
    Load,
    Intake,
}

impl<'a> Search<'a> {
    fn for_successor(request: &'a PlacementRequest<'a>, row: &'a Delegation) -> Self {
        Self {
            request,
            region: request.placement.region.as_deref().or(row.locality.region.as_deref()),
            affinity: row.affinity,
            size: Size { value_bytes: row.get_value_bytes(), grant_bytes: row.count_grant_bytes() },
            predecessor: Some(row.assignment.lease),
            failed_leases: row.get_program_error().map_or(&[], |_| &row.locality.failed_leases),
            excludes_predecessor: false,
            excludes_failed: false,
        }
    }

    fn has_capacity(&self, candidate: &Candidate) -> bool {
        self.size.value_bytes <= candidate.free.value_bytes
            && !(self.excludes_predecessor && Some(candidate.id) == self.predecessor)
            && !(self.excludes_failed && self.failed_leases.contains(&candidate.id))
    }

    fn is_preferred(&self, candidate: &Candidate) -> bool {
        Some(candidate.id) != self.predecessor && !self.is_avoided(&candidate.id)
    }

    fn is_avoided(&self, id: &LeaseId) -> bool {
        self.request.avoided.contains(id) || self.failed_leases.contains(id)
    }

    fn is_admitted(&self, candidate: &Candidate) -> bool {
        self.has_capacity(candidate) && (candidate.is_admitting || self.predecessor.is_some())
    }

    fn has_intake(&self, candidate: &Candidate) -> bool {
        self.size.grant_bytes <= candidate.free.grant_bytes
    }

    /// `named` has the usable leases of the requested executor, the newest first.
    fn choose_in_pool(
        &self,
        state: &State,
        pool: &mut Pool,
        named: &[Candidate],
    ) -> Result<LeaseId, Shortage> {
        let placement = self.request.placement;
        let is_suitable =
            |it: &Candidate| self.is_admitted(it) && self.is_preferred(it) && self.has_intake(it);
        if let Some(affinity) = self.affinity.filter(|_| placement.executor.is_none())
            && let Some(id) = pool.find_near_lease(state, affinity, is_suitable)
        {
            return Ok(id);
        }
        let admitting = if self.predecessor.is_some() { &pool.usable } else { &pool.admitting };
        let [mut usable, admitting] = [&pool.usable, admitting].map(|leases| {
            named.iter().chain(leases.values().take_while(|_| !placement.is_required))
        });
        let mut admitted = admitting.filter(|it| self.is_admitted(it));
        let has_preferred = admitted.clone().any(|it| self.is_preferred(it));
        if !has_preferred && admitted.clone().next().is_none() {
            let has_capacity = usable.any(|it| self.has_capacity(it));
            return Err(if has_capacity { Shortage::Load } else { Shortage::Capacity });
        }
        let chosen =
            admitted.find(|it| self.is_preferred(it) == has_preferred && self.has_intake(it));
        chosen.map(|it| it.id).ok_or(Shortage::Intake)
    }

    fn describe_shortage(&self, shortage: Shortage) -> Error {
        let placement = self.request.placement;
        let required = placement.executor.as_ref().filter(|_| placement.is_required);
        create_overload_error(match (shortage, required) {
            (Shortage::Capacity, Some(name)) => {
                format!("executor {name:?} is full, draining, cordoned or late with its renewal")
            }
            (Shortage::Capacity, None) => "no usable executor has free capacity".to_owned(),
            (Shortage::Intake, _) => {
                "the executors are still loading earlier delegations".to_owned()
            }
            (Shortage::Load, _) => {
                let subject = match (required, self.region) {
                    (Some(name), _) => format!("executor {name:?}"),
                    (None, Some(name)) => format!("every executor in region {name:?}"),
                    (None, None) => "every executor".to_owned(),
                };
                let reason =
                    format!("{subject} is saturated, or needs its idle time for a failover");
                return Error::Overloaded { reason, retry_after_ms: SATURATED_RETRY_MS };
            }
        })
    }
}

impl PendingBlock {
    pub(super) fn choose_first_lease(
        &mut self,
        request: &PlacementRequest<'_>,
        affinity: Option<Affinity>,
        size: Size,
    ) -> Result<LeaseId, Error> {
        let region = request.placement.region.as_deref();
        self.choose_lease(Search {
            request,
            region,
            affinity,
            size,
            predecessor: None,
            failed_leases: &[],
            excludes_predecessor: false,
            excludes_failed: false,
        })
    }

    pub(super) fn choose_successor_lease(
        &mut self,
        request: &PlacementRequest<'_>,
        predecessor: &Delegation,
    ) -> Result<LeaseId, Error> {
        self.choose_lease(Search::for_successor(request, predecessor))
    }

    /// Places a successor that no client could request again. Nobody serves it meanwhile, so it is
    /// placed even if every lease is at its intake limit.
    pub(super) fn choose_other_lease(&mut self, number: DelegationNumber) -> Option<LeaseId> {
        let (row, placement) = (self.get_row(number), Placement::default());
        let request = PlacementRequest::new(&placement);
        let search = Search { excludes_predecessor: true, ..Search::for_successor(&request, &row) };
        // Otherwise a program that no host can load would move for ever, with its records locked.
        let excludes_failed = self.state.get_rules().avoids_only_host_failures
            && row.get_program_error().is_some_and(|it| it.starts_with(HOST_FAILURE_PREFIX));
        if excludes_failed && search.failed_leases.len() >= MAX_FAILED_LEASES {
            return None;
        }
        let search = Search { excludes_failed, ..search };
        let unpaced = Search { size: Size { grant_bytes: 0, ..search.size }, ..search };
        [search, unpaced].into_iter().find_map(|search| self.choose_lease(search).ok())
    }

    /// Leaves the region only if no executor of it has capacity, or the client reaches none. A
    /// shortage of time or of intake passes, while a delegation would stay where it was placed.
    fn choose_lease(&mut self, search: Search<'_>) -> Result<LeaseId, Error> {
        let (state, placement) = (&self.state, search.request.placement);
        let ranking = self.ranking.get_or_insert_with(|| LeaseRanking::new(state));
        let named_ids = placement.executor.as_ref().and_then(|name| ranking.by_executor.get(name));
        if let Some(name) = placement.executor.as_ref().filter(|_| placement.is_required)
            && named_ids.is_none_or(BTreeSet::is_empty)
        {
            return Err(Error::NotFound(format!("a lease of executor {name:?}")));
        }
        let named = (named_ids.into_iter().flatten().rev()).filter_map(|&id| {
            Candidate::new(state.find_lease(id)?, &state.fleet, state.get_height())
        });
        let named: Vec<_> = named.filter(|it| placement.is_required || !it.is_overused).collect();
        let local = search.region.and_then(|name| ranking.regions.get_mut(name));
        let mut choose_anywhere = || search.choose_in_pool(state, &mut ranking.all, &named);
        let is_avoided = |id: &LeaseId| search.is_avoided(id);
        let result = match local.map(|pool| search.choose_in_pool(state, pool, &named)) {
            None | Some(Err(Shortage::Capacity)) => choose_anywhere(),
            Some(Ok(id)) if is_avoided(&id) => {
                Ok(choose_anywhere().ok().filter(|it| !is_avoided(it)).unwrap_or(id))
            }
            Some(result) => result,
        };
        result.map_err(|shortage| search.describe_shortage(shortage))
    }
}

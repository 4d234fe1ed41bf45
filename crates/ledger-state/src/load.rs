//! Estimates the load of executors, and the load up to which they may take new delegations.
//!
//! A reported utilization is about 2 s old, in which the ledger can place thousands of delegations.
//! So a lease's load is its utilization, corrected by its region's mean cost for each delegation
//! that has come or gone since. See `journal/placement.md`.

use std::collections::BTreeMap;

use leasehold_protocol::Height;
use serde::{Deserialize, Serialize};

use crate::{Lease, State};

/// Millionths of one event loop's time.
pub(crate) type Load = u64;

pub(crate) const PERCENT: Load = 10_000;
const FULL_LOAD: Load = 100 * PERCENT;
/// Up to this load, an executor keeps its delegations and the clients that prefer it.
pub(crate) const MODERATE_LOAD: Load = 50 * PERCENT;
/// What the survivors of a failure keep free, to copy delegations to new standbys.
const RECOVERY_LOAD: Load = 10 * PERCENT;
/// A primary spreads a failover over at most this many standbys.
pub(crate) const MAX_OPEN_GROUPS: usize = 8;
/// The time constant with which a new delegation begins to count as measured.
const MEASUREMENT_BLOCKS: u64 = 8;
/// The utilization of fewer delegations says little about the cost of one.
const MIN_SAMPLE_COUNT: u64 = 32;
/// The assumed cost of a delegation before any measurement. It halves once the executors have
/// measured `PRIOR_COUNT` each, and so only slows the first seconds of an empty cluster.
const PRIOR_COST: Load = 400;
const PRIOR_COUNT: u64 = 500;

/// A moving average of a lease's delegation count, which lags as its utilization does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MeasuredCount(u64);

impl MeasuredCount {
    const SCALE: u64 = 256;
}

impl Lease {
    /// Must precede the update of `renewal_height` by the commit in block `height`.
    pub(crate) fn record_utilization(&mut self, percent: u8, height: Height) {
        let weight = height.count_since(self.info.renewal_height).min(MEASUREMENT_BLOCKS);
        let old_part = self.measured_count.0 * (MEASUREMENT_BLOCKS - weight);
        self.measured_count.0 = (old_part + self.get_scaled_count() * weight) / MEASUREMENT_BLOCKS;
        self.info.utilization_percent = percent;
    }

    pub(crate) fn get_reported_load(&self) -> Load {
        Load::from(self.info.utilization_percent) * PERCENT
    }

    fn get_scaled_count(&self) -> u64 {
        u64::from(self.info.delegation_count) * MeasuredCount::SCALE
    }
}

#[derive(Clone, Copy)]
pub(crate) struct RegionLoad {
    delegation_cost: Load,
    pub mean: Load,
    /// An executor with this load takes no new delegation.
    pub ceiling: Load,
}

impl RegionLoad {
    const UNMEASURED: Self = Self { delegation_cost: 0, mean: 0, ceiling: FULL_LOAD };

    fn new(leases: &[&Lease]) -> Self {
        let sum = |get: &dyn Fn(&Lease) -> u64| leases.iter().map(|lease| get(lease)).sum::<u64>();
        let lease_count = leases.len() as u64;
        let measured_count = sum(&|lease| lease.measured_count.0) / MeasuredCount::SCALE;
        let measured_cost = sum(&Lease::get_reported_load) / measured_count.max(MIN_SAMPLE_COUNT);
        let prior_cost = PRIOR_COST * PRIOR_COUNT / (PRIOR_COUNT + measured_count / lease_count);
        let region = Self { delegation_cost: measured_cost.max(prior_cost), ..Self::UNMEASURED };
        let mean = sum(&|lease| region.estimate_load(lease)) / lease_count;
        let protected_mean = sum(&|lease| {
            let load = region.estimate_load(lease).min(FULL_LOAD);
            load * u64::from(lease.protected_count) / u64::from(lease.info.delegation_count).max(1)
        }) / lease_count;

        let lost_count = count_largest_failure(leases);
        let reserve = match lease_count - lost_count {
            0 => 0,
            survivor_count => {
                let inherited = protected_mean * lost_count / survivor_count;
                inherited.max(protected_mean / MAX_OPEN_GROUPS as u64)
                    + RECOVERY_LOAD * protected_mean / mean.max(1)
            }
        };
        Self { mean, ceiling: FULL_LOAD.saturating_sub(reserve), ..region }
    }

    pub fn estimate_load(&self, lease: &Lease) -> Load {
        let to_load = |scaled_count| scaled_count * self.delegation_cost / MeasuredCount::SCALE;
        (lease.get_reported_load() + to_load(lease.get_scaled_count()))
            .saturating_sub(to_load(lease.measured_count.0))
    }

    /// An executor that falls behind may have any load, so recent departures prove nothing.
    pub fn is_admitting(&self, lease: &Lease) -> bool {
        lease.get_reported_load() < FULL_LOAD && self.estimate_load(lease) < self.ceiling
    }
}

/// Counts the executors of the largest host, or one if there is no other host.
fn count_largest_failure(leases: &[&Lease]) -> u64 {
    let mut counts = BTreeMap::new();
    leases.iter().for_each(|lease| *counts.entry(lease.info.get_host()).or_default() += 1);
    counts.values().copied().max().filter(|_| counts.len() > 1).unwrap_or(1)
}

/// The executors without a region count as one region.
#[derive(Default)]
pub(crate) struct FleetLoad(BTreeMap<Option<String>, RegionLoad>);

impl FleetLoad {
    pub fn new(state: &State) -> Self {
        let regions = state.group_serving_leases().into_iter();
        Self(regions.map(|(name, leases)| (name.clone(), RegionLoad::new(&leases))).collect())
    }

    pub fn get_region(&self, lease: &Lease) -> &RegionLoad {
        self.0.get(&lease.info.region).unwrap_or(&RegionLoad::UNMEASURED)
    }
}

impl State {
    pub(crate) fn group_serving_leases(&self) -> BTreeMap<&Option<String>, Vec<&Lease>> {
        let mut regions: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for lease in self.iterate_leases().filter(|lease| lease.is_serving(self.get_height())) {
            regions.entry(&lease.info.region).or_default().push(lease);
        }
        regions
    }

    /// Returns the least share of an event loop that the executors of any region have left, on
    /// average, for new delegations.
    pub fn find_min_headroom(&self) -> Option<f64> {
        let regions = FleetLoad::new(self).0.into_values();
        let headroom = regions.map(|region| region.ceiling.saturating_sub(region.mean)).min()?;
        Some(headroom as f64 / FULL_LOAD as f64)
    }
}

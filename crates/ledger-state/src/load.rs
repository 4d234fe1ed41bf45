//! Estimates the load of executors, and the load up to which they may take new delegations.
//!
//! A reported utilization lags by seconds, in which the ledger can place thousands of delegations.
//! So a lease's load is its recent peak, and its region's mean cost for each delegation that it has
//! gained since. See `journal/placement.md`.

use std::collections::BTreeMap;

use leasehold_protocol::{Height, Separation};
use serde::{Deserialize, Serialize};

use crate::{Lease, State};

/// Millionths of one event loop's time.
pub(crate) type Load = u64;

pub(crate) const PERCENT: Load = 10_000;
const FULL_LOAD: Load = 100 * PERCENT;
/// A core's speed varies, and a tick that is a period late is lost. So admission leaves some time.
const MAX_CEILING: Load = 95 * PERCENT;
/// Up to this load, an executor keeps its delegations and the clients that prefer it.
pub(crate) const MODERATE_LOAD: Load = 50 * PERCENT;
/// What the survivors of a failure keep free, to copy delegations to new standbys.
const RECOVERY_LOAD: Load = 10 * PERCENT;
/// A primary spreads a failover over at most this many standbys.
pub(crate) const MAX_OPEN_GROUPS: usize = 8;
/// The cost of a delegation is estimated as if each lease also had `PRIOR_COUNT` of `PRIOR_COST`.
/// So an empty executor takes a few hundred, and more once it has measured those.
const PRIOR_COST: Load = 3000;
const PRIOR_COUNT: u64 = 8;
/// An admission cannot be undone, so the estimate has a margin for the noise of the reports.
const COST_MARGIN_DIVISOR: u64 = 8;
const REPORT_PERIOD_BLOCKS: u64 = 2;
const REPORT_COUNT: usize = 10;
/// A delegation that was granted this many periods ago has run throughout the window of the present
/// utilization.
const MAX_DELAY_PERIODS: usize = 5;
/// The mean age of what a utilization describes.
const MEAN_DELAY_PERIODS: usize = 2;

/// A lease's delegation count and utilization in each of the last periods, the latest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecentReports([(u32, u8); REPORT_COUNT]);

impl Lease {
    /// Must precede the update of `renewal_height` by the commit in block `height`.
    pub(crate) fn record_utilization(&mut self, percent: u8, height: Height) {
        let get_period = |height: Height| height.0 / REPORT_PERIOD_BLOCKS;
        let period_count = get_period(height).saturating_sub(get_period(self.info.renewal_height));
        let old = self.recent_reports.0;
        self.recent_reports.0 = std::array::from_fn(|index| match index {
            0 if period_count > 0 => (self.info.delegation_count, percent),
            _ => old[index.saturating_sub(period_count as usize)],
        });
        self.info.utilization_percent = percent;
    }

    pub(crate) fn get_reported_load(&self) -> Load {
        Load::from(self.info.utilization_percent) * PERCENT
    }

    fn get_measured_count(&self) -> u64 {
        let reports = &self.recent_reports.0[..MAX_DELAY_PERIODS];
        reports.iter().map(|&(count, _)| count).min().unwrap_or(0).into()
    }

    /// Otherwise each low report in the noise would admit more, up to overload.
    fn get_peak_load(&self) -> Load {
        let percents =
            self.recent_reports.0[..MAX_DELAY_PERIODS].iter().map(|&(_, percent)| percent);
        Load::from(percents.fold(self.info.utilization_percent, u8::max)) * PERCENT
    }

    /// Returns the least of all recent reports, which a short burst of work does not raise.
    pub(crate) fn get_sustained_load(&self) -> Load {
        let percents = self.recent_reports.0.into_iter().map(|(_, percent)| percent);
        Load::from(percents.fold(self.info.utilization_percent, u8::min)) * PERCENT
    }

    /// Returns the mean of the recent reports, and the mean delegation count that they describe.
    pub(crate) fn get_mean_report(&self) -> (Load, u64) {
        const COUNT: usize = REPORT_COUNT - MEAN_DELAY_PERIODS;
        let reports = &self.recent_reports.0;
        let percents = reports[..COUNT].iter().map(|&(_, percent)| u64::from(percent));
        let counts = reports[MEAN_DELAY_PERIODS..].iter().map(|&(count, _)| u64::from(count));
        (percents.sum::<u64>() * PERCENT / COUNT as u64, counts.sum::<u64>() / COUNT as u64)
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
        let prior_count = PRIOR_COUNT * sum(&|lease| (lease.get_reported_load() > 0).into());
        let mean_cost = (sum(&Lease::get_reported_load) + PRIOR_COST * prior_count)
            / (sum(&Lease::get_measured_count) + prior_count).max(1);
        let delegation_cost = mean_cost + mean_cost / COST_MARGIN_DIVISOR;
        let region = Self { delegation_cost, ..Self::UNMEASURED };
        let mean = sum(&|lease| region.estimate_load(lease)) / lease_count;
        let protected_mean = sum(&|lease| {
            let load = region.estimate_load(lease).min(FULL_LOAD);
            load * u64::from(lease.protected_count) / u64::from(lease.info.delegation_count).max(1)
        }) / lease_count;

        let lost_count = count_largest_failure(leases);
        let ceiling = match lease_count - lost_count {
            survivor_count if survivor_count == 0 || protected_mean == 0 => FULL_LOAD,
            survivor_count => {
                let inherited = (protected_mean * lost_count / survivor_count)
                    .max(protected_mean / MAX_OPEN_GROUPS as u64);
                // One block can fill the executors, so `inherited` must grow with the load.
                (FULL_LOAD * mean - RECOVERY_LOAD * protected_mean) / (mean + inherited)
            }
        };
        Self { mean, ceiling: ceiling.min(MAX_CEILING), ..region }
    }

    pub fn estimate_load(&self, lease: &Lease) -> Load {
        let new_count =
            u64::from(lease.info.delegation_count).saturating_sub(lease.get_measured_count());
        lease.get_peak_load() + new_count * self.delegation_cost
    }

    pub fn is_admitting(&self, lease: &Lease) -> bool {
        self.estimate_load(lease) < self.ceiling
    }
}

/// Counts the executors of the largest zone or host whose loss would leave others, or else one.
fn count_largest_failure(leases: &[&Lease]) -> u64 {
    let count_largest_domain = |size| {
        let mut counts = BTreeMap::new();
        for domain in leases.iter().filter_map(|lease| lease.info.get_location().get_domain(size)) {
            *counts.entry(domain).or_default() += 1;
        }
        counts.values().copied().max().filter(|_| counts.len() > 1)
    };
    count_largest_domain(Separation::Zone).max(count_largest_domain(Separation::Host)).unwrap_or(1)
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

//! The demand for credit that an executor reports to the leader.

use std::collections::BinaryHeap;
use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Demand, DemandBucket, PerSize, SizeClass, Time};

use super::{Candidate, CostSource, Entry, PERIODIC_PERCENT, Schedule, Urgency};
use crate::engine::state::write_costs::count_item_milliwrites;

const DEMAND_BUCKET_COUNT: usize = 64;
const MIN_BUCKET_WIDTH_MS: u64 = 10;
/// The time from a block to the next snapshots. Demand includes what falls due meanwhile.
const DEMAND_HORIZON: Duration = Duration::from_millis(350);
/// A periodic checkpoint that has been due for less than this is not starving.
const MIN_OVERDUE_TIME: Duration = BLOCK_TIME.saturating_mul(2);

impl Entry {
    /// A delegation whose interval exceeds `max_round_s` is in only some rounds, until it is due.
    #[inline]
    fn count_round_milliwrites(&self, time: Time, max_round_s: u32) -> u64 {
        let (milliwrites, delay_s) = (u64::from(self.milliwrites), self.delay_ms / 1000);
        if delay_s <= max_round_s || self.is_in_flight || self.get_due_urgency(time).is_some() {
            return milliwrites;
        }
        (milliwrites * u64::from(max_round_s)).div_ceil(delay_s.into())
    }
}

impl Schedule {
    /// `count_writes` converts the cost of one checkpoint to that of a commit with only it.
    pub fn compute_demand(&mut self, now: Time, count_writes: impl Fn(u32) -> u32) -> Demand {
        self.is_demand_stale = false;
        self.estimate_first_checkpoints();
        self.promote_overdue(now);
        // Weights make ages grow at different rates, so the order is that at the snapshots. In
        // the order at `now`, the credit for a large checkpoint would go to those that overtake it.
        let snapshot_time = now + DEMAND_HORIZON;
        let mut demand = Demand::default();
        let mut max_age_ms = 0;
        for entry in &self.entries {
            if entry.is_in_flight || entry.changed_at != Time::MAX {
                demand.round_milliwrites +=
                    entry.count_round_milliwrites(snapshot_time, self.max_round_s);
                max_age_ms = max_age_ms.max(entry.get_weighted_age_ms(snapshot_time));
            }
        }
        let width_ms = (u64::from(max_age_ms) / DEMAND_BUCKET_COUNT as u64 + 1)
            .max(MIN_BUCKET_WIDTH_MS) as u32;
        let empty = [DemandBucket { weighted_age_ms: 0, milliwrites: 0 }; DEMAND_BUCKET_COUNT];
        let mut buckets = PerSize { small: empty, large: empty };
        let mut firsts = PerSize::<Option<Candidate>>::default();
        for candidate in self.iterate_candidates(snapshot_time) {
            let (class, milliwrites) =
                (candidate.get_size_class(), u64::from(candidate.milliwrites));
            firsts[class] = firsts[class].max(Some(candidate));
            if candidate.urgency == Urgency::Periodic {
                let bucket = &mut buckets[class][(candidate.weighted_age_ms / width_ms) as usize];
                bucket.weighted_age_ms = bucket.weighted_age_ms.max(candidate.weighted_age_ms);
                bucket.milliwrites += milliwrites;
            } else {
                demand.backlogs[class].urgent_milliwrites += milliwrites;
                if candidate.urgency >= Urgency::Silent {
                    demand.backlogs[class].revoked_milliwrites += milliwrites;
                }
            }
        }
        // A block can commit sooner than the next tick follows its last snapshots. Those delegations
        // would get no credit, and miss the next block.
        for entry in
            self.entries.iter().filter(|it| it.changed_at == Time::MAX && now < it.expected_until)
        {
            let class = SizeClass::classify(entry.milliwrites);
            let urgency = Entry { changed_at: now, ..*entry }.get_due_urgency(snapshot_time);
            if urgency == Some(Urgency::Periodic) && firsts[class].is_some() {
                // Distinct ages make all executors share a shortage of credit.
                let age_ms = Entry { changed_at: entry.expected_until, ..*entry }
                    .get_weighted_age_ms(snapshot_time)
                    .min(max_age_ms);
                let bucket = &mut buckets[class][(age_ms / width_ms) as usize];
                bucket.weighted_age_ms = bucket.weighted_age_ms.max(age_ms);
                bucket.milliwrites += u64::from(entry.milliwrites);
            }
        }
        for class in SizeClass::ALL {
            let (backlog, buckets) = (&mut demand.backlogs[class], buckets[class].into_iter());
            backlog.periodic = buckets.rev().filter(|bucket| bucket.milliwrites > 0).collect();
            backlog.min_write_count = firsts[class].map_or(0, |it| count_writes(it.milliwrites));
        }
        demand
    }

    /// Spends the deficit on the oldest periodic checkpoints. It accumulates until the first fits.
    fn promote_overdue(&mut self, now: Time) {
        if self.periodic_deficit <= 0 {
            self.periodic_deficit = 0;
            return;
        }
        let is_starving = |candidate: &Candidate| {
            candidate.urgency == Urgency::Periodic
                && self.entries[candidate.get_index()].get_due_urgency(now)
                    == Some(Urgency::Periodic)
        };
        let mut starving: BinaryHeap<_> =
            self.iterate_candidates(now - MIN_OVERDUE_TIME).filter(is_starving).collect();
        while let Some(candidate) = starving.pop() {
            let cost = i64::from(candidate.milliwrites) * (100 - PERIODIC_PERCENT);
            if cost > self.periodic_deficit {
                return;
            }
            self.periodic_deficit -= cost;
            self.entries[candidate.get_index()].is_overdue = true;
        }
        self.periodic_deficit = 0;
    }

    /// Expects a first checkpoint to cost the same fraction of a rewrite as the others' last ones.
    /// Delegations that start or resume together fall due together, and credit for rewriting all
    /// of them would leave whole blocks unused. See `journal/start-rate.md`.
    fn estimate_first_checkpoints(&mut self) {
        let (mut measured_total, mut rewrite_total) = (0, 0);
        for entry in self.entries.iter().filter(|it| it.cost_source == CostSource::LastCheckpoint) {
            measured_total += u64::from(entry.milliwrites.min(entry.rewrite_milliwrites.into()));
            rewrite_total += u64::from(entry.rewrite_milliwrites);
        }
        let unmeasured = self.entries.iter_mut().filter(|entry| {
            entry.cost_source != CostSource::LastCheckpoint && entry.rewrite_milliwrites > 0
        });
        if rewrite_total > 0 {
            for entry in unmeasured {
                let product = u64::from(entry.rewrite_milliwrites) * measured_total;
                entry.milliwrites =
                    (product.div_ceil(rewrite_total) as u32).max(count_item_milliwrites(1));
            }
        } else if let Some(oldest) = unmeasured.min_by_key(|entry| entry.changed_at)
            && oldest.changed_at != Time::MAX
        {
            oldest.cost_source = CostSource::PendingSample;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_demand_in_the_order_that_the_snapshots_will_have() {
        let at = |milliseconds| Time::ZERO + Duration::from_millis(milliseconds);
        let large = Entry { changed_at: at(0), milliwrites: 3900, ..Entry::UNUSED };
        let small = Entry { changed_at: at(2300), milliwrites: 200, weight: 4, ..Entry::UNUSED };
        let mut schedule = Schedule { entries: vec![large, small], ..Schedule::default() };
        // The weighted ages are 3 s and 2.8 s now, and the small checkpoint is about to overtake.
        let demand = schedule.compute_demand(at(3000), |milliwrites| milliwrites.div_ceil(1000));
        let costs: Vec<_> =
            demand.backlogs.small.periodic.iter().map(|bucket| bucket.milliwrites).collect();
        assert_eq!(costs, [200, 3900]);
    }

    #[test]
    fn counts_a_long_interval_in_a_part_of_the_rounds_until_it_is_due() {
        let hourly = Entry {
            changed_at: Time::ZERO,
            milliwrites: 30_000,
            delay_ms: 3_600_000,
            ..Entry::UNUSED
        };
        let entries = vec![hourly, Entry { milliwrites: 50, delay_ms: 120_000, ..hourly }];
        let mut schedule = Schedule { entries, max_round_s: 120, ..Schedule::default() };
        let costs = [5, 3600].map(|seconds| {
            let now = Time::ZERO + Duration::from_secs(seconds);
            schedule.compute_demand(now, |_| 1).round_milliwrites
        });
        assert_eq!(costs, [1050, 30_050]);
    }

    #[test]
    fn samples_one_first_checkpoint_early_and_estimates_the_others_from_it() {
        let (changed_at, now) = (Time::ZERO, Time::ZERO + Duration::from_millis(3650));
        let entry =
            Entry { changed_at, milliwrites: 800, rewrite_milliwrites: 800, ..Entry::UNUSED };
        let mut schedule = Schedule { entries: vec![entry; 100], ..Schedule::default() };
        let list_buckets = |schedule: &mut Schedule| -> Vec<_> {
            let buckets = schedule.compute_demand(now, |_| 1).backlogs.small.periodic;
            buckets.iter().map(|bucket| (bucket.weighted_age_ms, bucket.milliwrites)).collect()
        };
        assert_eq!(list_buckets(&mut schedule), [(8000, 800), (4000, 99 * 800)]);
        schedule.set_cost(0, 150);
        schedule.start_checkpoint(0, Urgency::Periodic, now);
        assert_eq!(list_buckets(&mut schedule), [(4000, 99 * 150)]);
    }

    #[test]
    fn reports_a_delegation_whose_checkpoint_committed_before_its_next_tick() {
        let at = |milliseconds| Time::ZERO + Duration::from_millis(milliseconds);
        let entry = Entry { changed_at: at(0), milliwrites: 20, ..Entry::UNUSED };
        let mut schedule = Schedule { entries: vec![entry; 2], ..Schedule::default() };
        schedule.start_checkpoint(0, Urgency::Periodic, at(400));
        schedule.finish_checkpoint(0, true);
        let totals = [450, 850].map(|time| {
            let buckets = schedule.compute_demand(at(time), |_| 1).backlogs.small.periodic;
            buckets.iter().map(|bucket| bucket.milliwrites).sum::<u64>()
        });
        assert_eq!(totals, [40, 20]);
    }
}

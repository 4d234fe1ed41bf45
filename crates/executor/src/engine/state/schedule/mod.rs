//! Which delegations need a checkpoint, and in which order.
//!
//! The entries form a dense table that is scanned once or twice per block. There is no queue to
//! keep consistent, and the apply path touches an entry only once per checkpoint.

mod demand;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{SizeClass, Terms, Time};

use super::ids::DelegationIndex;

/// A delegation gets one explicit checkpoint per period, after a burst.
const EXPLICIT_PERIOD: Duration = Duration::from_secs(1);
const EXPLICIT_BURST: u32 = 4;
/// For this long after its snapshot, a delegation that has not changed is still expected to.
const EXPECTED_CHANGE_DELAY: Duration = Duration::from_millis(200);
/// A checkpoint of the mean cost counts as this much younger, and others in proportion.
const MEAN_COST_PENALTY_MS: u64 = 50;
/// Less than a block time, so a checkpoint that has skipped a block gains more than it can lose.
const MAX_COST_PENALTY_MS: u64 = 200;
/// A credit that is this much below the estimates of its checkpoints may still cover them.
const ESTIMATE_ERROR_PERCENT: u64 = 2;
/// The share of periodic checkpoints while more urgent ones could use all credit, as on the ledger.
const PERIODIC_PERCENT: i64 = 30;
/// A checkpoint up to this cost carries a fence itself. That is four times the cost of a fence alone.
const MAX_FENCE_CARRIER_MILLIWRITES: u32 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::engine) enum Urgency {
    #[default]
    Periodic,
    Moved,
    Explicit,
    Final,
    /// A periodic checkpoint that gets the share which more urgent ones have used.
    Overdue,
    /// An open waits until its holder's rank has committed.
    Fence,
    /// No writer is heard, so a revoke may follow.
    Silent,
    Revoked,
}

/// Where the estimate of a delegation's next checkpoint comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CostSource {
    OtherDelegations,
    /// No delegation has had a checkpoint, so this one's is early, as a sample for the others.
    PendingSample,
    LastCheckpoint,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The time of the first transaction after the last snapshot, or `Time::MAX`.
    changed_at: Time,
    /// `changed_at` of the checkpoint in flight, or `Time::MAX`.
    sent_changed_at: Time,
    /// Until then, demand includes the delegation even if it has not changed.
    expected_until: Time,
    /// When the burst of explicit checkpoints is whole again.
    explicit_refill_at: Time,
    /// The time from `changed_at` until a periodic checkpoint is due.
    delay_ms: u32,
    /// The cost of the last checkpoint, as an estimate of the next.
    milliwrites: u32,
    /// The cost of the last checkpoint if it exceeded its credit, or else 0.
    missed_milliwrites: u32,
    /// The cost of rewriting all initial bytes, or 0 if that is large or the records outgrew it.
    rewrite_milliwrites: u16,
    cost_source: CostSource,
    weight: u8,
    /// `Periodic`, or the reason why the next checkpoint is the last.
    urgency: Urgency,
    /// Stays until the transactions so far have committed.
    is_silent: bool,
    /// The checkpoint in flight was taken after `is_silent` was set, and is not the last.
    covers_silence: bool,
    is_explicit: bool,
    is_overdue: bool,
    /// A fence waits for the next checkpoint, and one is in the checkpoint in flight.
    has_fence: bool,
    has_sent_fence: bool,
    /// A fence alone has preceded a complete checkpoint that was due, so the next one is complete.
    is_postponed: bool,
    is_in_flight: bool,
    /// Its revoke is being withdrawn, so no checkpoint is due.
    is_held: bool,
}

impl Entry {
    const UNUSED: Self = Self {
        changed_at: Time::MAX,
        sent_changed_at: Time::MAX,
        expected_until: Time::ZERO,
        explicit_refill_at: Time::ZERO,
        delay_ms: 0,
        milliwrites: 0,
        missed_milliwrites: 0,
        rewrite_milliwrites: 0,
        cost_source: CostSource::OtherDelegations,
        weight: 1,
        urgency: Urgency::Periodic,
        is_silent: false,
        covers_silence: false,
        is_explicit: false,
        is_overdue: false,
        has_fence: false,
        has_sent_fence: false,
        is_postponed: false,
        is_in_flight: false,
        is_held: false,
    };

    /// Returns the urgency of the checkpoint that is due at `time`, if one is.
    #[inline]
    fn get_due_urgency(&self, time: Time) -> Option<Urgency> {
        if self.is_in_flight || self.is_held {
            None
        } else if self.is_silent {
            Some(self.urgency.max(Urgency::Silent))
        } else if self.has_fence && self.urgency == Urgency::Periodic && self.admits_explicit(time)
        {
            // A complete checkpoint carries the fence, with no more priority than a writer can request.
            Some(match (self.is_postponed, self.is_overdue) {
                (false, _) => Urgency::Fence,
                (true, false) => Urgency::Explicit,
                (true, true) => Urgency::Overdue,
            })
        } else if self.is_overdue {
            Some(self.urgency.max(Urgency::Overdue))
        } else if self.is_explicit && self.changed_at != Time::MAX && self.admits_explicit(time) {
            Some(self.urgency.max(Urgency::Explicit))
        } else {
            (self.is_interval_over(time) || self.urgency != Urgency::Periodic)
                .then_some(self.urgency)
        }
    }

    #[inline]
    fn is_interval_over(&self, time: Time) -> bool {
        let waited_nanos = time.as_nanos().checked_sub(self.changed_at.as_nanos());
        waited_nanos.is_some_and(|n| n >= u64::from(self.delay_ms) * 1_000_000)
    }

    #[inline]
    fn admits_explicit(&self, time: Time) -> bool {
        self.explicit_refill_at <= time + EXPLICIT_PERIOD * (EXPLICIT_BURST - 1)
    }

    #[inline]
    fn is_fence_alone(&self, urgency: Urgency) -> bool {
        urgency == Urgency::Fence && self.milliwrites > MAX_FENCE_CARRIER_MILLIWRITES
    }

    #[inline]
    fn get_weighted_age_ms(&self, now: Time) -> u32 {
        let age_ms = now.as_nanos().saturating_sub(self.changed_at.as_nanos()) / 1_000_000;
        let factor = if self.cost_source == CostSource::PendingSample { 2 } else { 1 };
        u32::try_from(age_ms * factor * u64::from(self.weight)).unwrap_or(u32::MAX)
    }
}

/// A due checkpoint. The greatest is first in line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::engine) struct Candidate {
    urgency: Urgency,
    weighted_age_ms: u32,
    index: Reverse<u32>,
    pub milliwrites: u32,
}

impl Candidate {
    pub fn get_size_class(&self) -> SizeClass {
        SizeClass::classify(self.milliwrites)
    }

    pub fn get_index(&self) -> DelegationIndex {
        self.index.0 as DelegationIndex
    }
}

/// Orders candidates of similar age by cost. A short credit then delays a few large checkpoints
/// instead of many small ones.
///
/// If `credit_milliwrites` covers all of them, their sizes stay mixed. A commit of only small ones
/// would be charged for their number, and leave bytes unused.
pub(in crate::engine) fn rank_candidates(
    mut candidates: Vec<Candidate>,
    credit_milliwrites: u64,
) -> BinaryHeap<Candidate> {
    let total_milliwrites: u64 = candidates.iter().map(|it| u64::from(it.milliwrites)).sum();
    if total_milliwrites * (100 - ESTIMATE_ERROR_PERCENT) <= credit_milliwrites * 100 {
        return candidates.into();
    }
    let mean_milliwrites = (total_milliwrites / candidates.len().max(1) as u64).max(1);
    for candidate in &mut candidates {
        let penalty_ms = MEAN_COST_PENALTY_MS * u64::from(candidate.milliwrites) / mean_milliwrites;
        let bonus_ms = MAX_COST_PENALTY_MS.saturating_sub(penalty_ms) as u32;
        candidate.weighted_age_ms = candidate.weighted_age_ms.saturating_add(bonus_ms);
    }
    candidates.into()
}

#[derive(Default)]
pub(in crate::engine) struct Schedule {
    entries: Vec<Entry>,
    /// Work was added that the ledger should learn of before the next block.
    is_demand_stale: bool,
    /// The oldest transaction that has committed since the last `measure_commit_lag`.
    oldest_committed_at: Option<Time>,
    /// The value for the next `Commit::commit_lag_ms`.
    commit_lag_ms: u32,
    /// The greatest lag in the last block with a checkpoint. Under overload it is one round.
    pub latest_commit_lag: Duration,
    /// What periodic checkpoints lack of `PERIODIC_PERCENT`, in hundredths of a milliwrite.
    periodic_deficit: i64,
    /// The cost of a checkpoint that has only the holders' ranks.
    pub fence_milliwrites: u32,
    /// The chain's `max_checkpoint_interval_s`, which limits one round of checkpoints.
    pub max_round_s: u32,
}

impl Schedule {
    /// `milliwrites` is the cost of a checkpoint that rewrites every byte.
    pub fn insert(&mut self, index: DelegationIndex, terms: &Terms, milliwrites: u32) {
        self.entries.resize(self.entries.len().max(index + 1), Entry::UNUSED);
        let is_small = SizeClass::classify(milliwrites) == SizeClass::Small;
        let rewrite_milliwrites = if is_small { milliwrites as u16 } else { 0 };
        self.entries[index] = Entry { milliwrites, rewrite_milliwrites, ..Entry::UNUSED };
        self.set_terms(index, terms);
    }

    pub fn remove(&mut self, index: DelegationIndex) {
        self.entries[index] = Entry::UNUSED;
    }

    pub fn set_terms(&mut self, index: DelegationIndex, terms: &Terms) {
        // Snapshots are a block apart, so this selects the last one within the interval.
        let delay_ms = terms.checkpoint_interval_ms.saturating_sub(BLOCK_TIME.as_millis() as u32);
        let entry = &mut self.entries[index];
        (entry.delay_ms, entry.weight) = (delay_ms, terms.weight);
    }

    pub fn is_demand_stale(&self) -> bool {
        self.is_demand_stale
    }

    pub fn request_demand_report(&mut self) {
        self.is_demand_stale = true;
    }

    /// The next checkpoint is expected to cost at least `min_milliwrites`.
    pub fn mark_changed(&mut self, index: DelegationIndex, min_milliwrites: u32, now: Time) {
        let entry = &mut self.entries[index];
        entry.milliwrites = entry.milliwrites.max(min_milliwrites);
        if min_milliwrites > entry.rewrite_milliwrites.into() {
            entry.rewrite_milliwrites = 0;
        }
        entry.changed_at = entry.changed_at.min(now);
    }

    pub fn raise_urgency(&mut self, index: DelegationIndex, urgency: Urgency) {
        let entry = &mut self.entries[index];
        entry.urgency = entry.urgency.max(urgency);
        self.is_demand_stale = true;
    }

    /// Follows the return of the delegation's writers.
    pub fn lower_urgency(&mut self, index: DelegationIndex, urgency: Urgency) {
        let entry = &mut self.entries[index];
        (entry.urgency, entry.is_silent, entry.is_held) = (urgency, false, false);
        self.is_demand_stale = true;
    }

    pub fn is_held(&self, index: DelegationIndex) -> bool {
        self.entries[index].is_held
    }

    pub fn set_held(&mut self, index: DelegationIndex, is_held: bool) {
        self.is_demand_stale |=
            std::mem::replace(&mut self.entries[index].is_held, is_held) != is_held;
    }

    /// Makes the delegation's uncommitted transactions, or its end, precede all but revoked ones.
    pub fn mark_silent(&mut self, index: DelegationIndex) {
        let entry = &mut self.entries[index];
        entry.is_silent = entry.changed_at.min(entry.sent_changed_at) != Time::MAX
            || entry.urgency != Urgency::Periodic;
        entry.covers_silence = false;
        self.is_demand_stale |= entry.is_silent;
    }

    /// Returns the urgency of the delegation's checkpoint in flight, which can rise meanwhile.
    pub fn get_upload_urgency(&self, index: DelegationIndex) -> Urgency {
        match self.entries[index] {
            Entry { is_silent: true, urgency, .. } => urgency.max(Urgency::Silent),
            Entry { urgency, .. } => urgency,
        }
    }

    /// Whether the delegation's next checkpoint is its last.
    pub fn is_ending(&self, index: DelegationIndex) -> bool {
        self.entries[index].urgency != Urgency::Periodic
    }

    pub fn is_revoked(&self, index: DelegationIndex) -> bool {
        self.entries[index].urgency == Urgency::Revoked
    }

    pub fn request_explicit(&mut self, index: DelegationIndex, now: Time) {
        let entry = &mut self.entries[index];
        entry.explicit_refill_at = entry.explicit_refill_at.max(now);
        self.is_demand_stale |=
            entry.changed_at != Time::MAX && !std::mem::replace(&mut entry.is_explicit, true);
    }

    /// A delegation without its committed state has no checkpoint due, as if one were in flight.
    pub fn set_awaiting_base(&mut self, index: DelegationIndex, is_awaiting: bool) {
        self.entries[index].is_in_flight = is_awaiting;
        self.is_demand_stale = true;
    }

    /// Requests an explicit checkpoint that unlocks keys. Locking them cost a ledger transaction, so
    /// it needs no rate limit.
    pub fn request_unlock(&mut self, index: DelegationIndex, now: Time) {
        self.mark_changed(index, 0, now);
        self.entries[index].explicit_refill_at = now;
        self.request_explicit(index, now);
    }

    /// Requests a checkpoint for a new slot epoch. Any writer can start one, so the rate limit of
    /// explicit checkpoints applies.
    pub fn request_fence_commit(&mut self, index: DelegationIndex, now: Time) {
        self.mark_changed(index, 0, now);
        let entry = &mut self.entries[index];
        (entry.has_fence, entry.explicit_refill_at) = (true, entry.explicit_refill_at.max(now));
        self.is_demand_stale = true;
    }

    /// Whether the checkpoint that is due with `urgency` should have only the holders' ranks.
    pub fn is_fence_alone(&self, index: DelegationIndex, urgency: Urgency) -> bool {
        self.entries[index].is_fence_alone(urgency)
    }

    /// As `start_checkpoint`, for one that has only the holders' ranks.
    pub fn start_fence(&mut self, index: DelegationIndex, now: Time) {
        let entry = &mut self.entries[index];
        entry.is_postponed = entry.is_explicit || entry.is_interval_over(now);
        (entry.is_in_flight, entry.has_fence, entry.has_sent_fence) = (true, false, true);
        (entry.covers_silence, entry.explicit_refill_at) =
            (false, entry.explicit_refill_at + EXPLICIT_PERIOD);
    }

    /// Follows `set_cost` if the checkpoint did not fit a credit for `estimated_milliwrites`. It may
    /// grow as much again before the next credit, so the estimate gets a margin.
    pub fn record_miss(
        &mut self,
        index: DelegationIndex,
        estimated_milliwrites: u32,
        max_milliwrites: u32,
    ) {
        let entry = &mut self.entries[index];
        let cost = entry.milliwrites;
        let (previous, max_margin) = match std::mem::replace(&mut entry.missed_milliwrites, cost) {
            0 => (estimated_milliwrites, cost / 4),
            missed => (missed, cost),
        };
        let margin = (2 * cost.saturating_sub(previous)).min(max_margin);
        entry.milliwrites = (cost + margin).min(max_milliwrites).max(cost);
    }

    pub fn set_cost(&mut self, index: DelegationIndex, milliwrites: u32) {
        let entry = &mut self.entries[index];
        (entry.milliwrites, entry.cost_source) = (milliwrites, CostSource::LastCheckpoint);
    }

    pub fn get_due_urgency(&self, index: DelegationIndex, now: Time) -> Option<Urgency> {
        self.entries[index].get_due_urgency(now)
    }

    pub fn start_checkpoint(&mut self, index: DelegationIndex, urgency: Urgency, now: Time) {
        let entry = &mut self.entries[index];
        entry.expected_until = now + EXPECTED_CHANGE_DELAY;
        entry.sent_changed_at = std::mem::replace(&mut entry.changed_at, Time::MAX);
        (entry.is_in_flight, entry.is_explicit) = (true, false);
        entry.covers_silence = entry.is_silent && entry.urgency == Urgency::Periodic;
        entry.has_sent_fence = std::mem::take(&mut entry.has_fence);
        (entry.is_overdue, entry.is_postponed, entry.missed_milliwrites) = (false, false, 0);
        if matches!(urgency, Urgency::Explicit | Urgency::Fence) {
            entry.explicit_refill_at += EXPLICIT_PERIOD;
        }
        let percent = match urgency {
            Urgency::Periodic => PERIODIC_PERCENT - 100,
            Urgency::Overdue | Urgency::Silent | Urgency::Revoked => 0,
            _ => PERIODIC_PERCENT,
        };
        self.periodic_deficit += i64::from(entry.milliwrites) * percent;
    }

    pub fn finish_checkpoint(&mut self, index: DelegationIndex, is_committed: bool) {
        let entry = &mut self.entries[index];
        let sent_changed_at = std::mem::replace(&mut entry.sent_changed_at, Time::MAX);
        entry.is_in_flight = false;
        entry.has_fence |= std::mem::take(&mut entry.has_sent_fence) && !is_committed;
        if is_committed {
            // A checkpoint that was in flight when the silence began may lack the last transactions.
            entry.is_silent &= !entry.covers_silence
                && (entry.changed_at != Time::MAX || entry.urgency != Urgency::Periodic);
            let oldest = self.oldest_committed_at.unwrap_or(Time::MAX);
            self.oldest_committed_at = Some(oldest.min(sent_changed_at));
        } else {
            // The checkpoint may have answered an explicit request, so it is repeated at once.
            entry.changed_at = entry.changed_at.min(sent_changed_at);
            entry.is_explicit = true;
        }
    }

    /// Runs in the same turn as the feed, so `now` is when the executor learned of the commits.
    pub fn measure_commit_lag(&mut self, now: Time) {
        /// Takes four bytes of a commit.
        const MAX_LAG_MS: u128 = (1 << 28) - 1;
        if let Some(applied_at) = self.oldest_committed_at.take() {
            self.latest_commit_lag = now - applied_at;
            self.record_commit_lag(self.latest_commit_lag.as_millis().min(MAX_LAG_MS) as u32);
        }
    }

    pub fn record_commit_lag(&mut self, lag_ms: u32) {
        self.commit_lag_ms = self.commit_lag_ms.max(lag_ms);
    }

    pub fn take_commit_lag_ms(&mut self) -> u32 {
        std::mem::take(&mut self.commit_lag_ms)
    }

    /// Returns the time of the oldest uncommitted transaction, or `Time::MAX`.
    pub fn find_oldest_change(&self) -> Time {
        let times = self.entries.iter().map(|entry| entry.changed_at.min(entry.sent_changed_at));
        times.min().unwrap_or(Time::MAX)
    }

    /// Returns the delegations with uncommitted transactions, from `first_index` on and then the rest.
    pub fn iterate_changed(
        &self,
        first_index: DelegationIndex,
    ) -> impl Iterator<Item = DelegationIndex> {
        (first_index..self.entries.len()).chain(0..first_index).filter(|&index| {
            let entry = &self.entries[index];
            entry.changed_at.min(entry.sent_changed_at) != Time::MAX
        })
    }

    /// Returns the checkpoints that are due at `time`, in no order.
    pub fn iterate_candidates(&self, time: Time) -> impl Iterator<Item = Candidate> {
        self.entries.iter().enumerate().filter_map(move |(index, entry)| {
            let urgency = entry.get_due_urgency(time)?;
            let is_fence_alone = entry.is_fence_alone(urgency);
            Some(Candidate {
                urgency,
                weighted_age_ms: entry.get_weighted_age_ms(time),
                index: Reverse(index as u32),
                milliwrites: if is_fence_alone {
                    self.fence_milliwrites
                } else {
                    entry.milliwrites
                },
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_a_large_checkpoint_last_only_if_credit_is_short_and_it_has_not_skipped() {
        let find_rank = |(large_age_ms, credit_milliwrites)| {
            let candidates = (0..10).map(|index| Candidate {
                urgency: Urgency::Periodic,
                weighted_age_ms: if index == 0 { large_age_ms } else { 300 },
                index: Reverse(index),
                milliwrites: if index == 0 { 1000 } else { 15 },
            });
            let ranked =
                rank_candidates(candidates.collect(), credit_milliwrites).into_sorted_vec();
            ranked.iter().rev().position(|candidate| candidate.get_index() == 0).unwrap()
        };
        let cases = [(350, 1000), (700, 1000), (350, 1135)];
        assert_eq!(cases.map(find_rank), [9, 0, 0]);
    }
}

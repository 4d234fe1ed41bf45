//! Divides writes between executors according to their reported demand.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Backlog, Demand, Height, LeaseId, PerSize, SizeClass, Time};

use super::Allowance;
use crate::ConnectionId;

/// An executor reports after every block, so one that has missed two reports gets no credit.
const REPORT_TIMEOUT: Duration = BLOCK_TIME.saturating_mul(3);
/// Slow blocks are further apart than `REPORT_TIMEOUT`, so a report also lasts for this many openings.
const MIN_REPORT_OPENINGS: u64 = 2;
const MILLIWRITES: u64 = 1000;
/// Bounds how far one size class gets ahead of the other. It exceeds the largest checkpoint.
const MAX_BALANCE_WRITES: i64 = 256;
/// The first executors of a block are expected to save nothing. That is the margin for the variance
/// of the savings, since a block that overflows delays a whole commit.
const UNDISCOUNTED_EXECUTORS: usize = 16;
const MAX_SAVED_MILLIWRITES: u64 = 900;

/// The reported checkpoints of one executor and size class, and the credit for them.
#[derive(Default)]
struct Line {
    backlog: Backlog,
    /// The part of `backlog` that earlier credits cover, if no newer report replaced it.
    covered_milliwrites: u64,
    /// The writes granted for the open block.
    credit: u32,
    /// Whether `credit` includes room for the first checkpoint in line.
    covers_first_checkpoint: bool,
}

/// The latest report of one executor, and the credit that it holds.
#[derive(Default)]
struct Account {
    connection: ConnectionId,
    lines: PerSize<Line>,
    round_milliwrites: u64,
    report_time: Time,
    /// The blocks that have opened since the report.
    opening_count: u64,
    /// The part of the credit for which the open block has no room.
    overcommitted: u32,
    /// The last block for which the executor had credit for its demand.
    credited_height: Height,
    /// It had credit for its demand, and has sent no commit since.
    has_unused_credit: bool,
}

/// What a credit is granted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Urgent,
    Periodic,
}

/// One executor's credit for the open block.
#[derive(Debug)]
pub(crate) struct Allotment {
    pub connection: ConnectionId,
    pub write_count: u32,
    pub large_write_count: u32,
}

#[derive(Default)]
pub(super) struct WriteCredits {
    accounts: BTreeMap<LeaseId, Account>,
    /// For each `Purpose`, the writes recently granted to small checkpoints less those granted to
    /// large ones. Small ones go first while it is negative, so they always get half if they need it.
    balances: [i64; 2],
    /// A moving average of the part of a commit's last write that a bundle gives to other commits.
    saved_milliwrites: u64,
    /// The cost of one checkpoint of every changing delegation, as of the last `begin_block`.
    round_milliwrites: u64,
    /// The executors that had credit for their demand in the last block, and have not reported
    /// since they processed it. Their demand is unknown, since their last report is used up.
    unreported_leases: BTreeSet<LeaseId>,
    /// The greatest that was reported since the last `begin_block`.
    lead_time: Duration,
}

impl Line {
    fn get_covered_milliwrites(&self) -> u64 {
        self.covered_milliwrites + u64::from(self.credit) * MILLIWRITES
    }

    fn get_next_grant(&self) -> u32 {
        if self.covers_first_checkpoint { 1 } else { self.backlog.min_write_count.max(1) }
    }
}

impl Account {
    fn get_credit(&self) -> u32 {
        self.lines.small.credit + self.lines.large.credit
    }

    /// Returns the priority of the first work that no credit covers, or `None` without such work.
    fn get_priority(&self, class: SizeClass, purpose: Purpose, now: Time) -> Option<u64> {
        let line @ Line { backlog, .. } = &self.lines[class];
        // An executor that reports demand but cannot upload would otherwise absorb the budget
        // until its lease expires, because its checkpoints become the oldest.
        if self.has_unused_credit && line.covers_first_checkpoint {
            return None;
        }
        let covered = line.get_covered_milliwrites();
        if purpose == Purpose::Urgent {
            let is_revoked = covered < backlog.revoked_milliwrites;
            let round_robin = u64::from(u32::MAX - line.credit);
            return (covered < backlog.urgent_milliwrites)
                .then_some(u64::from(is_revoked) << 32 | round_robin);
        }
        let mut skipped = covered.saturating_sub(backlog.urgent_milliwrites);
        let bucket = backlog.periodic.iter().find(|bucket| {
            let is_uncovered = skipped < bucket.milliwrites;
            skipped = skipped.saturating_sub(bucket.milliwrites);
            is_uncovered
        })?;
        Some(u64::from(bucket.weighted_age_ms) + (now - self.report_time).as_millis() as u64)
    }
}

impl WriteCredits {
    pub fn record_demand(
        &mut self,
        now: Time,
        lease: LeaseId,
        connection: ConnectionId,
        mut demand: Demand,
    ) {
        let account = self.accounts.entry(lease).or_default();
        (account.connection, account.report_time, account.opening_count) = (connection, now, 0);
        account.round_milliwrites = demand.round_milliwrites;
        if demand.height >= account.credited_height {
            self.unreported_leases.remove(&lease);
        }
        self.lead_time = self.lead_time.max(Duration::from_millis(demand.lead_time_ms.into()));
        for class in SizeClass::ALL {
            let line = &mut account.lines[class];
            line.backlog = std::mem::take(&mut demand.backlogs[class]);
            line.covered_milliwrites = 0;
        }
    }

    pub fn record_commit(&mut self, lease: LeaseId) {
        if let Some(account) = self.accounts.get_mut(&lease) {
            account.has_unused_credit = false;
        }
    }

    pub fn remove_account(&mut self, lease: LeaseId, connection: ConnectionId) {
        if self.accounts.get(&lease).is_some_and(|account| account.connection == connection) {
            self.accounts.remove(&lease);
            self.unreported_leases.remove(&lease);
        }
    }

    /// Returns how long the slowest executor needs for its credit, or `None` while a report is due.
    pub fn get_lead_time(&self) -> Option<Duration> {
        self.unreported_leases.is_empty().then_some(self.lead_time)
    }

    /// Withdraws the previous block's credits, and forgets silent executors and ended leases.
    pub fn begin_block(&mut self, now: Time, is_live: impl Fn(LeaseId) -> bool) {
        self.unreported_leases.clear();
        self.lead_time = Duration::ZERO;
        self.accounts.retain(|lease, account| {
            account.overcommitted = 0;
            for line in [&mut account.lines.small, &mut account.lines.large] {
                (line.credit, line.covers_first_checkpoint) = (0, false);
            }
            account.opening_count += 1;
            let is_current = now - account.report_time < REPORT_TIMEOUT
                || account.opening_count <= MIN_REPORT_OPENINGS;
            is_current && is_live(*lease)
        });
        let costs = self.accounts.values().map(|account| account.round_milliwrites);
        self.round_milliwrites = costs.fold(0, u64::saturating_add);
    }

    pub fn find_connection(&self, lease: LeaseId) -> Option<ConnectionId> {
        Some(self.accounts.get(&lease)?.connection)
    }

    pub fn has_account(&self, lease: LeaseId) -> bool {
        self.accounts.contains_key(&lease)
    }

    /// Records that bundles saved `saved_writes` on the `commit_count` commits of a block.
    pub fn record_savings(&mut self, saved_writes: u32, commit_count: u32) {
        if let Some(sample) =
            (u64::from(saved_writes) * MILLIWRITES).checked_div(commit_count.into())
        {
            let average = (3 * self.saved_milliwrites + sample) / 4;
            self.saved_milliwrites = average.min(MAX_SAVED_MILLIWRITES);
        }
    }

    /// Grants writes one at a time to the executor with the most pressing work: revoked
    /// delegations, or the greatest weighted age. Returns the writes that their commits are
    /// expected to use, which bundles make fewer than the credits.
    pub fn grant_demand(&mut self, now: Time, purpose: Purpose, allowance: Allowance) -> u32 {
        let mut accounts: Vec<&mut Account> = self.accounts.values_mut().collect();
        let rank = |class, index: usize, account: &Account| {
            let priority = account.get_priority(class, purpose, now)?;
            Some((priority, Reverse(account.credited_height), index))
        };
        let mut heaps = PerSize::<BinaryHeap<_>>::default();
        for class in SizeClass::ALL {
            heaps[class]
                .extend(accounts.iter().enumerate().filter_map(|(i, it)| rank(class, i, it)));
        }
        let (balance, mut granted) = (&mut self.balances[purpose as usize], 0);
        let limit = u64::from(allowance.write_count) * MILLIWRITES;
        let mut credited_count = accounts.iter().filter(|it| it.get_credit() > 0).count();
        while granted < limit {
            let is_small_owed = *balance < 0 && !heaps.small.is_empty();
            let is_small_next = is_small_owed || heaps.small.peek() > heaps.large.peek();
            let class = if is_small_next { SizeClass::Small } else { SizeClass::Large };
            let Some((_, _, index)) = heaps[class].pop() else { break };
            let is_first_grant = accounts[index].get_credit() == 0;
            let line = &mut accounts[index].lines[class];
            let write_count = line.get_next_grant();
            let is_discounted = is_first_grant && credited_count >= UNDISCOUNTED_EXECUTORS;
            let discount = if is_discounted { self.saved_milliwrites } else { 0 };
            let cost = u64::from(write_count) * MILLIWRITES - discount;
            if cost <= limit - granted {
                granted += cost;
                credited_count += usize::from(is_first_grant);
                line.credit += write_count;
                line.covers_first_checkpoint = true;
                heaps[class].extend(rank(class, index, accounts[index]));
                let change = i64::from(write_count) * if is_small_next { 1 } else { -1 };
                *balance = (*balance + change).clamp(-MAX_BALANCE_WRITES, MAX_BALANCE_WRITES);
            } else if !allowance.may_skip {
                break;
            }
        }
        granted.div_ceil(MILLIWRITES) as u32
    }

    /// Grants up to `write_count` writes beyond the block's room, to periodic work.
    pub fn overcommit(&mut self, now: Time, write_count: u32) {
        let reserved: Vec<_> = self.accounts.values().map(Account::get_credit).collect();
        self.grant_demand(now, Purpose::Periodic, Allowance { write_count, may_skip: true });
        for (account, reserved_writes) in self.accounts.values_mut().zip(reserved) {
            account.overcommitted = account.get_credit() - reserved_writes;
        }
    }

    /// Returns the writes that periodic checkpoints get because urgent credits are rounded up.
    pub fn count_urgent_remainders(&self) -> u32 {
        let remainders = self.accounts.values().map(|account| {
            let Line { backlog, covered_milliwrites, .. } = &account.lines.small;
            let urgent = backlog.urgent_milliwrites.saturating_sub(*covered_milliwrites);
            let periodic = backlog.periodic.iter().map(|bucket| bucket.milliwrites);
            let remainder = (MILLIWRITES - urgent % MILLIWRITES) % MILLIWRITES;
            remainder.min(periodic.fold(0, u64::saturating_add))
        });
        (remainders.sum::<u64>() / MILLIWRITES) as u32
    }

    pub fn has_demand(&self, now: Time, purpose: Purpose) -> bool {
        self.accounts.values().any(|account| {
            SizeClass::ALL.iter().any(|&class| account.get_priority(class, purpose, now).is_some())
        })
    }

    /// Adds an even part of `spare_writes` to every credit, for work that appears after the
    /// reports. Returns a credit of 0 only to an executor with revoked work, which would otherwise
    /// take the silence for a fault of its link and hand that work to its standby.
    pub fn issue_credits(&mut self, height: Height, spare_writes: u32) -> Vec<Allotment> {
        let account_count = self.accounts.len() as u64;
        let spare_writes = u64::from(spare_writes);
        let mut allotments = Vec::new();
        for (index, (&lease, account)) in self.accounts.iter_mut().enumerate() {
            let PerSize { small, large } = &mut account.lines;
            if [&small, &large].iter().any(|line| line.credit > 0 && !line.backlog.is_empty()) {
                (account.credited_height, account.has_unused_credit) = (height, true);
                self.unreported_leases.insert(lease);
            }
            // The remainder rotates, because there may be more executors than spare writes.
            let position = (index as u64 + height.0.wrapping_mul(spare_writes)) % account_count;
            small.credit += ((spare_writes + position) / account_count) as u32;
            small.covered_milliwrites = small.get_covered_milliwrites();
            large.covered_milliwrites = large.get_covered_milliwrites();
            let has_revoked =
                [&small, &large].iter().any(|line| line.backlog.revoked_milliwrites > 0);
            let (large_write_count, write_count) = (large.credit, account.get_credit());
            let allotment =
                Allotment { connection: account.connection, write_count, large_write_count };
            allotments.extend((write_count > 0 || has_revoked).then_some(allotment));
        }
        allotments
    }

    /// Returns the part of the lease's credit for which the open block has room.
    pub fn get_reserved_credit(&self, lease: LeaseId) -> u32 {
        self.accounts.get(&lease).map_or(0, |account| account.get_credit() - account.overcommitted)
    }

    pub fn get_round_writes(&self) -> u64 {
        self.round_milliwrites / MILLIWRITES
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::DemandBucket;

    use super::*;

    const NOW: Time = Time::ZERO;

    fn report(
        credits: &mut WriteCredits,
        lease: u64,
        min_write_count: u32,
        buckets: &[(u32, u64)],
    ) {
        let to_bucket = |&(weighted_age_ms, write_count): &(u32, u64)| DemandBucket {
            weighted_age_ms,
            milliwrites: write_count * MILLIWRITES,
        };
        let periodic = buckets.iter().map(to_bucket).collect();
        let mut demand = Demand::default();
        demand.backlogs[SizeClass::classify(min_write_count * 1000)] =
            Backlog { periodic, min_write_count, ..Backlog::default() };
        credits.record_demand(NOW, LeaseId(lease), lease, demand);
    }

    fn plan_block(credits: &mut WriteCredits, write_count: u32, may_skip: bool) -> Vec<(u64, u32)> {
        credits.begin_block(NOW, |_| true);
        credits.grant_demand(NOW, Purpose::Periodic, Allowance { write_count, may_skip });
        let allotments = credits.issue_credits(Height(1), 0).into_iter();
        allotments.map(|allotment| (allotment.connection, allotment.write_count)).collect()
    }

    #[test]
    fn serves_the_oldest_work_across_executors_and_continues_without_a_new_report() {
        let mut credits = WriteCredits::default();
        report(&mut credits, 1, 1, &[(3000, 10), (1000, 50)]);
        report(&mut credits, 2, 1, &[(2000, 20), (500, 50)]);
        assert_eq!(plan_block(&mut credits, 40, true), [(1, 20), (2, 20)]);
        [1, 2].into_iter().for_each(|lease| credits.record_commit(LeaseId(lease)));
        assert_eq!(plan_block(&mut credits, 45, true), [(1, 40), (2, 5)]);
    }

    #[test]
    fn issues_a_credit_of_0_writes_only_for_revoked_work() {
        let mut credits = WriteCredits::default();
        report(&mut credits, 1, 1, &[(3000, 10)]);
        let mut demand = Demand::default();
        let backlog = &mut demand.backlogs.small;
        (backlog.urgent_milliwrites, backlog.revoked_milliwrites) = (100, 100);
        credits.record_demand(NOW, LeaseId(2), 2, demand);
        assert_eq!(plan_block(&mut credits, 0, true), [(2, 0)]);
    }

    #[test]
    fn keeps_a_report_for_two_openings_however_slow_the_blocks_are() {
        let mut credits = WriteCredits::default();
        report(&mut credits, 1, 1, &[(3000, 10)]);
        let has_accounts = [2, 4, 6].map(|seconds| {
            credits.begin_block(NOW + Duration::from_secs(seconds), |_| true);
            credits.has_account(LeaseId(1))
        });
        assert_eq!(has_accounts, [true, true, false]);
    }

    #[test]
    fn limits_an_executor_that_did_not_use_its_credit_to_one_checkpoint() {
        let mut credits = WriteCredits::default();
        report(&mut credits, 1, 2, &[(9000, 500)]);
        report(&mut credits, 2, 1, &[(1000, 500)]);
        assert_eq!(plan_block(&mut credits, 100, true), [(1, 100)]);
        report(&mut credits, 1, 2, &[(9400, 500)]);
        assert_eq!(plan_block(&mut credits, 100, true), [(1, 2), (2, 98)]);
    }

    #[test]
    fn never_grants_less_than_the_first_checkpoint_needs() {
        let mut credits = WriteCredits::default();
        report(&mut credits, 1, 130, &[(9000, 130)]);
        report(&mut credits, 2, 1, &[(1000, 500)]);
        assert_eq!(plan_block(&mut credits, 100, false), []);
        assert_eq!(plan_block(&mut credits, 100, true), [(2, 100)]);
        assert_eq!(plan_block(&mut credits, 130, false), [(1, 130)]);
    }

    /// Returns the writes of leases 1 and 2 over 100 blocks.
    fn share_blocks(small_age_ms: u32, small_writes: u64, large_age_ms: u32) -> [u32; 2] {
        let (mut credits, mut totals) = (WriteCredits::default(), [0; 2]);
        for _ in 0..100 {
            report(&mut credits, 1, 1, &[(small_age_ms, small_writes)]);
            report(&mut credits, 2, 130, &[(large_age_ms, 100_000)]);
            for (lease, write_count) in plan_block(&mut credits, 800, true) {
                credits.record_commit(LeaseId(lease));
                totals[lease as usize - 1] += write_count;
            }
        }
        totals
    }

    #[test]
    fn gives_small_checkpoints_up_to_half_while_large_ones_are_older() {
        assert_eq!(share_blocks(400, 3, 200_000), [300, 79_700]);
        let [small, large] = share_blocks(400, 100_000, 200_000);
        assert!(small + large == 80_000 && small.abs_diff(large) < 800, "{small} and {large}");
        assert_eq!(share_blocks(200_000, 100_000, 400), [80_000, 0]);
    }

    #[test]
    fn credits_more_executors_than_writes_once_bundles_save_their_remainders() {
        let count_credits = |executor_count: u64, demand_writes: u64| {
            let mut credits = WriteCredits::default();
            (0..30).for_each(|_| credits.record_savings(50, 100));
            (0..executor_count).for_each(|it| report(&mut credits, it, 1, &[(400, demand_writes)]));
            plan_block(&mut credits, 100, true).iter().map(|(_, credit)| credit).sum::<u32>()
        };
        assert_eq!([count_credits(1000, 1), count_credits(8, 100)], [182, 100]);
    }

    #[test]
    fn counts_the_remainders_of_urgent_credits_that_periodic_work_fills() {
        let mut credits = WriteCredits::default();
        for lease in 0..30 {
            report(&mut credits, lease, 1, if lease < 20 { &[(400, 5)] } else { &[] });
            let backlog =
                &mut credits.accounts.get_mut(&LeaseId(lease)).unwrap().lines.small.backlog;
            backlog.urgent_milliwrites = if lease < 10 { 0 } else { 1200 };
        }
        assert_eq!(credits.count_urgent_remainders(), 8);
    }

    #[test]
    fn distributes_exactly_the_spare_writes() {
        let mut credits = WriteCredits::default();
        (1..=7).for_each(|lease| report(&mut credits, lease, 0, &[]));
        for (height, spare_writes) in [(1, 3), (2, 7), (3, 100)] {
            credits.begin_block(NOW, |_| true);
            let issued = credits.issue_credits(Height(height), spare_writes);
            assert_eq!(issued.iter().map(|it| it.write_count).sum::<u32>(), spare_writes);
        }
    }
}

//! Divides writes between executors according to their reported demand.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Demand, Height, LeaseId, Time};

use super::Allowance;
use crate::ConnectionId;

/// An executor reports after every block, so one that has missed two reports gets no credit.
const REPORT_TIMEOUT: Duration = BLOCK_TIME.saturating_mul(3);
const MILLIWRITES: u64 = 1000;

/// The latest report of one executor, and the credit that it holds.
struct Account {
    connection: ConnectionId,
    demand: Demand,
    report_time: Time,
    /// The part of `demand` that earlier credits cover, if no newer report replaced it.
    covered_milliwrites: u64,
    /// The writes granted for the open block.
    credit: u32,
    /// The part of `credit` for which the open block has no room.
    overcommitted: u32,
    /// Whether `credit` includes room for the executor's first checkpoint in line.
    covers_first_checkpoint: bool,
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

#[derive(Default)]
pub(super) struct Credits {
    accounts: BTreeMap<LeaseId, Account>,
    /// The cost of one checkpoint of every changing delegation, as of the last `begin_block`.
    round_milliwrites: u64,
}

impl Account {
    fn get_covered_milliwrites(&self) -> u64 {
        self.covered_milliwrites + u64::from(self.credit) * MILLIWRITES
    }

    /// Returns the priority of the first work that no credit covers, or `None` without such work.
    fn get_priority(&self, purpose: Purpose, now: Time) -> Option<u64> {
        // An executor that reports demand but cannot upload would otherwise absorb the budget
        // until its lease expires, because its checkpoints become the oldest.
        if self.has_unused_credit && self.covers_first_checkpoint {
            return None;
        }
        let covered = self.get_covered_milliwrites();
        if purpose == Purpose::Urgent {
            let is_revoked = covered < self.demand.revoked_milliwrites;
            let round_robin = u64::from(u32::MAX - self.credit);
            return (covered < self.demand.urgent_milliwrites)
                .then_some(u64::from(is_revoked) << 32 | round_robin);
        }
        let mut skipped = covered.saturating_sub(self.demand.urgent_milliwrites);
        let bucket = self.demand.periodic.iter().find(|bucket| {
            let is_uncovered = skipped < bucket.milliwrites;
            skipped = skipped.saturating_sub(bucket.milliwrites);
            is_uncovered
        })?;
        Some(u64::from(bucket.weighted_age_ms) + (now - self.report_time).as_millis() as u64)
    }

    fn get_next_grant(&self) -> u32 {
        if self.covers_first_checkpoint { 1 } else { self.demand.min_write_count.max(1) }
    }
}

impl Credits {
    pub fn record_demand(
        &mut self,
        now: Time,
        lease: LeaseId,
        connection: ConnectionId,
        demand: Demand,
    ) {
        let account = self.accounts.entry(lease).or_insert_with(|| Account {
            connection,
            demand: Demand::default(),
            report_time: now,
            covered_milliwrites: 0,
            credit: 0,
            overcommitted: 0,
            covers_first_checkpoint: false,
            credited_height: Height(0),
            has_unused_credit: false,
        });
        (account.connection, account.demand) = (connection, demand);
        (account.report_time, account.covered_milliwrites) = (now, 0);
    }

    pub fn record_commit(&mut self, lease: LeaseId) {
        if let Some(account) = self.accounts.get_mut(&lease) {
            account.has_unused_credit = false;
        }
    }

    pub fn remove_account(&mut self, lease: LeaseId, connection: ConnectionId) {
        if self.accounts.get(&lease).is_some_and(|account| account.connection == connection) {
            self.accounts.remove(&lease);
        }
    }

    /// Withdraws the previous block's credits, and forgets silent executors and ended leases.
    pub fn begin_block(&mut self, now: Time, is_live: impl Fn(LeaseId) -> bool) {
        self.accounts.retain(|lease, account| {
            (account.credit, account.overcommitted) = (0, 0);
            account.covers_first_checkpoint = false;
            now - account.report_time < REPORT_TIMEOUT && is_live(*lease)
        });
        let costs = self.accounts.values().map(|account| account.demand.round_milliwrites);
        self.round_milliwrites = costs.fold(0, u64::saturating_add);
    }

    /// Grants one write to each lease that must renew, up to `limit`. Returns the writes granted.
    pub fn grant_renewals(&mut self, leases: impl Iterator<Item = LeaseId>, limit: u32) -> u32 {
        let mut granted = 0;
        for lease in leases {
            if let Some(account) = self.accounts.get_mut(&lease).filter(|_| granted < limit) {
                account.credit = 1;
                account.covers_first_checkpoint = account.demand.min_write_count <= 1;
                granted += 1;
            }
        }
        granted
    }

    /// Grants writes one at a time to the executor with the most pressing work: revoked
    /// delegations, or the greatest weighted age. Returns the writes granted.
    pub fn grant_demand(&mut self, now: Time, purpose: Purpose, allowance: Allowance) -> u32 {
        let mut accounts: Vec<&mut Account> = self.accounts.values_mut().collect();
        let rank = |index: usize, account: &Account| {
            Some((account.get_priority(purpose, now)?, Reverse(account.credited_height), index))
        };
        let mut heap: BinaryHeap<_> = accounts
            .iter()
            .enumerate()
            .filter_map(|(index, account)| rank(index, account))
            .collect();
        let mut granted = 0;
        while let Some((_, _, index)) = heap.pop().filter(|_| granted < allowance.write_count) {
            let account = &mut *accounts[index];
            let write_count = account.get_next_grant();
            if write_count <= allowance.write_count - granted {
                granted += write_count;
                account.credit += write_count;
                account.covers_first_checkpoint = true;
                heap.extend(rank(index, account));
            } else if !allowance.may_skip {
                break;
            }
        }
        granted
    }

    /// Grants up to `write_count` writes beyond the block's room, to periodic work.
    pub fn overcommit(&mut self, now: Time, write_count: u32) {
        let reserved: Vec<_> = self.accounts.values().map(|account| account.credit).collect();
        self.grant_demand(now, Purpose::Periodic, Allowance { write_count, may_skip: true });
        for (account, reserved_writes) in self.accounts.values_mut().zip(reserved) {
            account.overcommitted = account.credit - reserved_writes;
        }
    }

    pub fn has_demand(&self, now: Time, purpose: Purpose) -> bool {
        self.accounts.values().any(|account| account.get_priority(purpose, now).is_some())
    }

    /// Adds an even part of `spare_writes` to every credit, for work that appears after the
    /// reports. Returns each executor's connection and credit.
    pub fn issue_credits(&mut self, height: Height, spare_writes: u32) -> Vec<(ConnectionId, u32)> {
        let account_count = self.accounts.len() as u64;
        let spare_writes = u64::from(spare_writes);
        let mut credits = Vec::new();
        for (index, account) in self.accounts.values_mut().enumerate() {
            let demand = &account.demand;
            if account.credit > 0 && (demand.urgent_milliwrites > 0 || !demand.periodic.is_empty())
            {
                (account.credited_height, account.has_unused_credit) = (height, true);
            }
            // The remainder rotates, because there may be more executors than spare writes.
            let position = (index as u64 + height.0.wrapping_mul(spare_writes)) % account_count;
            account.credit += ((spare_writes + position) / account_count) as u32;
            account.covered_milliwrites = account.get_covered_milliwrites();
            if account.credit > 0 {
                credits.push((account.connection, account.credit));
            }
        }
        credits
    }

    /// Returns the part of the lease's credit for which the open block has room.
    pub fn get_reserved_credit(&self, lease: LeaseId) -> u32 {
        self.accounts.get(&lease).map_or(0, |account| account.credit - account.overcommitted)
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

    fn report(credits: &mut Credits, lease: u64, min_write_count: u32, buckets: &[(u32, u64)]) {
        let to_bucket = |&(weighted_age_ms, write_count): &(u32, u64)| DemandBucket {
            weighted_age_ms,
            milliwrites: write_count * MILLIWRITES,
        };
        let periodic = buckets.iter().map(to_bucket).collect();
        let demand = Demand { periodic, min_write_count, ..Demand::default() };
        credits.record_demand(NOW, LeaseId(lease), lease, demand);
    }

    fn plan_block(credits: &mut Credits, write_count: u32, may_skip: bool) -> Vec<(u64, u32)> {
        credits.begin_block(NOW, |_| true);
        credits.grant_demand(NOW, Purpose::Periodic, Allowance { write_count, may_skip });
        credits.issue_credits(Height(1), 0)
    }

    #[test]
    fn serves_the_oldest_work_across_executors_and_continues_without_a_new_report() {
        let mut credits = Credits::default();
        report(&mut credits, 1, 1, &[(3000, 10), (1000, 50)]);
        report(&mut credits, 2, 1, &[(2000, 20), (500, 50)]);
        assert_eq!(plan_block(&mut credits, 40, true), [(1, 20), (2, 20)]);
        [1, 2].into_iter().for_each(|lease| credits.record_commit(LeaseId(lease)));
        assert_eq!(plan_block(&mut credits, 45, true), [(1, 40), (2, 5)]);
    }

    #[test]
    fn limits_an_executor_that_did_not_use_its_credit_to_one_checkpoint() {
        let mut credits = Credits::default();
        report(&mut credits, 1, 2, &[(9000, 500)]);
        report(&mut credits, 2, 1, &[(1000, 500)]);
        assert_eq!(plan_block(&mut credits, 100, true), [(1, 100)]);
        report(&mut credits, 1, 2, &[(9400, 500)]);
        assert_eq!(plan_block(&mut credits, 100, true), [(1, 2), (2, 98)]);
    }

    #[test]
    fn never_grants_less_than_the_first_checkpoint_needs() {
        let mut credits = Credits::default();
        report(&mut credits, 1, 130, &[(9000, 130)]);
        report(&mut credits, 2, 1, &[(1000, 500)]);
        assert_eq!(plan_block(&mut credits, 100, false), []);
        assert_eq!(plan_block(&mut credits, 100, true), [(2, 100)]);
        assert_eq!(plan_block(&mut credits, 130, false), [(1, 130)]);
    }

    #[test]
    fn distributes_exactly_the_spare_writes() {
        let mut credits = Credits::default();
        (1..=7).for_each(|lease| report(&mut credits, lease, 0, &[]));
        for (height, spare_writes) in [(1, 3), (2, 7), (3, 100)] {
            credits.begin_block(NOW, |_| true);
            let issued = credits.issue_credits(Height(height), spare_writes);
            assert_eq!(issued.iter().map(|(_, count)| count).sum::<u32>(), spare_writes);
        }
    }
}

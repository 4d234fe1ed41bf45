//! Bounds the processor time, the memory and the disk reads that clients' transactions take per block.
//!
//! A transaction's writes bound none of them: it may fail, or change one byte of each of many large
//! records. So the leader measures each execution, and charges the result as a debt that later
//! blocks repay. Only the choice of transactions depends on this, so followers need no meter.
//!
//! A few large copies can take many blocks to repay. Meanwhile a reserve admits the transactions
//! that a trial shows to be small, so that one principal's debt does not stop the others.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_ledger_state::{PendingBlock, State, count_uncached_reads};
use leasehold_protocol::{Error, PrincipalId, Receipt, SignedTransaction, Time, TransactionId};

use crate::Class;
use crate::prefetch::Ticket;

/// The leader and then the followers execute a block, both within one block time.
const BLOCK_CPU_TIME: Duration = Duration::from_millis(120);
/// Covers two transactions that copy `MAX_RECORDS` full records, so one alone delays no other flow.
const MIN_COPY_BURST_BYTES: u64 = 128 << 20;
/// The copy debt that all flows together may have, in blocks.
const COPY_BURST_BLOCKS: u64 = 8;
/// The entries that a block may load from the record store, where each KiB counts as another. One flow
/// gets those of 1,500 starts of 50 records a second. On a slower disk, the prefetches are the limit.
const BLOCK_STORE_READS: u64 = 40_000;
/// An entry that no prefetch has loaded counts this many times, because the block waits for it.
const UNCACHED_READ_WEIGHT: u64 = 32;
/// The classes whose transactions are metered. Each can always use this fraction of a bucket.
const CLASS_COUNT: u64 = 5;

pub(super) struct QueuedTransaction {
    pub signed: SignedTransaction,
    pub ticket: Ticket,
}

/// Returns the processor time of the calling thread.
pub type CpuClock = fn() -> Time;

/// One principal's transactions in one class. Its writes thus do not delay its own revokes.
pub(crate) type FlowId = (Class, PrincipalId);

/// A leaky bucket for one resource, with max-min fairness between the classes and between the flows.
#[derive(Default)]
struct Bucket {
    /// What each block repays.
    block_quota: u64,
    max_total_debt: u64,
    total_debt: u64,
    class_debts: BTreeMap<Class, u64>,
    debts: BTreeMap<FlowId, u64>,
}

/// Divides `quota` evenly, except that no debt gets more than it needs.
fn repay_debts<'a>(debts: impl Iterator<Item = &'a mut u64>, mut quota: u64) {
    let mut sorted_debts: Vec<_> = debts.collect();
    sorted_debts.sort_unstable();
    for (debt_count, debt) in (1..=sorted_debts.len() as u64).rev().zip(sorted_debts) {
        let repaid = (quota / debt_count).min(*debt);
        *debt -= repaid;
        quota -= repaid;
    }
}

impl Bucket {
    /// What the flows together repay per block. It is below `block_quota`, so flows that are
    /// always in debt leave room for a new one.
    fn get_flow_quota(&self) -> u64 {
        self.block_quota / 4 * 3
    }

    fn begin_block(&mut self, block_quota: u64, max_total_debt: u64) {
        (self.block_quota, self.max_total_debt) = (block_quota, max_total_debt);
        self.total_debt = self.total_debt.saturating_sub(block_quota);
        repay_debts(self.class_debts.values_mut(), block_quota);
        // The classes share the flows' quota first, so that the many flows of one starve no other.
        let mut sums = BTreeMap::<Class, u64>::new();
        self.debts.iter().for_each(|(flow, debt)| *sums.entry(flow.0).or_default() += debt);
        let mut remainders = sums.clone();
        repay_debts(remainders.values_mut(), self.get_flow_quota());
        for (class, sum) in sums {
            let flows = self.debts.iter_mut().filter(|(flow, _)| flow.0 == class);
            repay_debts(flows.map(|(_, debt)| debt), sum - remainders[&class]);
        }
        self.debts.retain(|_, debt| *debt > 0);
    }

    /// The class that is served first can fill the bucket in every block, so that stops no class
    /// that is within its share.
    fn admits_flow(&self, flow: FlowId) -> bool {
        let class_debt = self.class_debts.get(&flow.0).copied().unwrap_or(0);
        (!self.is_full() || class_debt < self.max_total_debt / CLASS_COUNT)
            && self.is_within_quota(flow)
    }

    fn is_full(&self) -> bool {
        self.total_debt >= self.max_total_debt
    }

    fn is_within_quota(&self, flow: FlowId) -> bool {
        self.debts.get(&flow).is_none_or(|debt| *debt < self.get_flow_quota())
    }

    fn charge_flow(&mut self, flow: FlowId, amount: u64) {
        self.total_debt += amount;
        *self.class_debts.entry(flow.0).or_default() += amount;
        self.charge_only_flow(flow, amount);
    }

    fn charge_only_flow(&mut self, flow: FlowId, amount: u64) {
        *self.debts.entry(flow).or_default() += amount;
    }
}

pub(super) struct WorkMeter {
    read_cpu_clock: CpuClock,
    cpu_nanoseconds: Bucket,
    store_reads: Bucket,
    copied_bytes: Bucket,
    /// Also counts what is copied while `copied_bytes` is full. It gets a quarter of the quota, so
    /// that bucket still drains.
    reserve_bytes: Bucket,
    /// The last transaction of each flow that did not fit the reserve, with the bytes of its trial.
    deferred_copies: BTreeMap<FlowId, (TransactionId, u64)>,
}

impl WorkMeter {
    pub fn new(read_cpu_clock: CpuClock) -> Self {
        Self {
            read_cpu_clock,
            cpu_nanoseconds: Bucket::default(),
            store_reads: Bucket::default(),
            copied_bytes: Bucket::default(),
            reserve_bytes: Bucket::default(),
            deferred_copies: BTreeMap::new(),
        }
    }

    pub fn begin_block(&mut self, state: &State) {
        let cpu_quota = BLOCK_CPU_TIME.as_nanos() as u64;
        self.cpu_nanoseconds.begin_block(cpu_quota, cpu_quota);
        self.store_reads.begin_block(BLOCK_STORE_READS, BLOCK_STORE_READS);
        let quotas = state.get_copy_quotas();
        // A change stays in memory until the store has it, however long that takes.
        let needs_merge = state.count_unmerged_bytes() > quotas.get_max_unmerged_bytes();
        if needs_merge && self.copied_bytes.block_quota > 0 {
            return;
        }
        let copy_quota = quotas.transaction_bytes;
        let burst_bytes = (COPY_BURST_BLOCKS * copy_quota).max(MIN_COPY_BURST_BYTES);
        self.copied_bytes.begin_block(copy_quota, burst_bytes);
        self.reserve_bytes.begin_block(copy_quota / 4, burst_bytes / 8);
        // Otherwise each handover among voters with slow stores would admit another burst.
        if needs_merge {
            self.copied_bytes.total_debt = burst_bytes;
        }
    }

    /// `next` is the flow's next transaction.
    pub fn admits_flow(&self, flow: FlowId, next: &QueuedTransaction) -> bool {
        let id = &next.signed.id;
        let may_use_reserve = || {
            let deferred = self.deferred_copies.get(&flow).filter(|(other, _)| other == id);
            self.reserve_bytes.admits_flow(flow)
                && deferred.is_none_or(|&(_, byte_count)| self.fits_reserve(byte_count))
        };
        next.ticket.is_ready()
            && self.cpu_nanoseconds.admits_flow(flow)
            && self.store_reads.admits_flow(flow)
            && self.copied_bytes.is_within_quota(flow)
            && (!self.copied_bytes.is_full() || may_use_reserve())
    }

    /// A transaction takes at most half of what is free, so it leaves room for a smaller one.
    fn fits_reserve(&self, byte_count: u64) -> bool {
        self.reserve_bytes.total_debt + 2 * byte_count <= self.reserve_bytes.max_total_debt
    }

    /// Runs a transaction that `admits_flow` has admitted, and charges its flow. Returns `None` if it
    /// is too large for the reserve. `admits_flow` then refuses it until the debt has fallen.
    pub fn apply_transaction(
        &mut self,
        flow: FlowId,
        block: &mut PendingBlock,
        QueuedTransaction { signed, ticket }: &QueuedTransaction,
    ) -> Option<Result<Receipt, Error>> {
        let (start_time, old_read_count) = ((self.read_cpu_clock)(), count_uncached_reads());
        let old_copied_bytes = block.get_state().get_copied_bytes();
        let uses_reserve = self.copied_bytes.is_full();
        let result = match uses_reserve.then(|| block.measure_copied_bytes(signed)) {
            Some(byte_count) if !self.fits_reserve(byte_count) => {
                self.deferred_copies.insert(flow, (signed.id, byte_count));
                None
            }
            _ => Some(block.apply_transaction(signed)),
        };
        let cpu_time = (self.read_cpu_clock)() - start_time;
        self.cpu_nanoseconds.charge_flow(flow, cpu_time.as_nanos() as u64);
        let read_count = (count_uncached_reads() - old_read_count) * UNCACHED_READ_WEIGHT;
        // The block has not waited for the prefetches, so a huge one must not stop other flows for long.
        let prefetched_count = ticket.get_read_count() as u64;
        let shared_count = prefetched_count.min(self.store_reads.get_flow_quota());
        self.store_reads.charge_flow(flow, read_count + shared_count);
        self.store_reads.charge_only_flow(flow, prefetched_count - shared_count);
        let copied_bytes = block.get_state().get_copied_bytes() - old_copied_bytes;
        self.copied_bytes.charge_flow(flow, copied_bytes);
        if uses_reserve {
            self.reserve_bytes.charge_flow(flow, copied_bytes);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_QUOTA: u64 = 1200;

    /// Each flow always has a transaction of its cost queued. Returns the total of each flow.
    fn run_blocks(costs: &[u64], block_count: u64) -> Vec<u64> {
        let (mut bucket, mut totals) = (Bucket::default(), vec![0; costs.len()]);
        let mut rotation = (0..costs.len()).cycle();
        for _ in 0..block_count {
            bucket.begin_block(BLOCK_QUOTA, BLOCK_QUOTA);
            let to_flow = |index: usize| (Class::Direct, PrincipalId(index as u32));
            while (0..costs.len()).any(|index| bucket.admits_flow(to_flow(index))) {
                let index = rotation.find(|&index| bucket.admits_flow(to_flow(index))).unwrap();
                bucket.charge_flow(to_flow(index), costs[index]);
                totals[index] += costs[index];
            }
        }
        totals
    }

    #[test]
    fn bounds_the_total_for_any_number_of_expensive_flows() {
        for flow_count in [1, 2, 50] {
            let total: u64 = run_blocks(&vec![5000; flow_count], 20).iter().sum();
            assert!((15_000..=20 * BLOCK_QUOTA + 5000).contains(&total), "{total}");
        }
    }

    #[test]
    fn class_keeps_its_share_while_an_earlier_class_fills_every_block() {
        let (mut bucket, mut total) = (Bucket::default(), 0);
        for _ in 0..20 {
            bucket.begin_block(BLOCK_QUOTA, BLOCK_QUOTA);
            let mut serve_class = |class, flow_count, cost| {
                let mut flows = (0..flow_count).map(|index| (class, PrincipalId(index))).cycle();
                let mut class_total = 0;
                while let Some(flow) = flows.next().filter(|&flow| bucket.admits_flow(flow)) {
                    bucket.charge_flow(flow, cost);
                    class_total += cost;
                }
                class_total
            };
            let totals = [serve_class(Class::Delegate, 30, 30), serve_class(Class::Direct, 1, 1)];
            assert!(totals[1] >= BLOCK_QUOTA * 15 / 100, "{totals:?}");
            total += totals[0] + totals[1];
        }
        assert!(total <= 21 * BLOCK_QUOTA, "{total}");
    }

    #[test]
    fn divides_the_quota_evenly_between_cheap_and_expensive_flows() {
        let totals = run_blocks(&[1, 1000], 200);
        assert!(totals.iter().all(|total| (85_000..95_000).contains(total)), "{totals:?}");
    }
}

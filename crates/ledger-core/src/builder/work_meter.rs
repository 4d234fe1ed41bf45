//! Bounds the processor time and the memory that clients' transactions take per block.
//!
//! A transaction's writes bound neither: it may fail, or change one byte of each of many large
//! records. So the leader measures each execution, and charges the result as a debt that later
//! blocks repay. Only the choice of transactions depends on this, so followers need no meter.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_ledger_state::State;
use leasehold_protocol::{PrincipalId, Time};

use crate::Class;

/// The leader and then the followers execute a block, both within one block time.
const BLOCK_CPU_TIME: Duration = Duration::from_millis(120);
/// Covers two transactions that copy `MAX_RECORDS` full records, so one alone delays no other flow.
const MIN_COPY_BURST_BYTES: u64 = 128 << 20;
/// The copy debt that all flows together may have, in blocks.
const COPY_BURST_BLOCKS: u64 = 8;

/// Returns the processor time of the calling thread.
pub type CpuClock = fn() -> Time;

/// One principal's transactions in one class. Its writes thus do not delay its own revokes.
pub(super) type FlowId = (Class, PrincipalId);

/// A leaky bucket for one resource, with max-min fairness between the flows.
#[derive(Default)]
struct Bucket {
    /// What each block repays.
    block_quota: u64,
    max_total_debt: u64,
    total_debt: u64,
    debts: BTreeMap<FlowId, u64>,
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
        let mut remaining_quota = self.get_flow_quota();
        let mut debts: Vec<_> = self.debts.values_mut().collect();
        debts.sort_unstable();
        for (flow_count, debt) in (1..=debts.len() as u64).rev().zip(debts) {
            let repaid = (remaining_quota / flow_count).min(*debt);
            *debt -= repaid;
            remaining_quota -= repaid;
        }
        self.debts.retain(|_, debt| *debt > 0);
    }

    fn admits_flow(&self, flow: FlowId) -> bool {
        self.total_debt < self.max_total_debt
            && self.debts.get(&flow).is_none_or(|debt| *debt < self.get_flow_quota())
    }

    fn charge_flow(&mut self, flow: FlowId, amount: u64) {
        self.total_debt += amount;
        *self.debts.entry(flow).or_default() += amount;
    }
}

pub(super) struct WorkMeter {
    read_cpu_clock: CpuClock,
    cpu_nanoseconds: Bucket,
    copied_bytes: Bucket,
}

impl WorkMeter {
    pub fn new(read_cpu_clock: CpuClock) -> Self {
        Self { read_cpu_clock, cpu_nanoseconds: Bucket::default(), copied_bytes: Bucket::default() }
    }

    pub fn begin_block(&mut self, state: &State) {
        let cpu_quota = BLOCK_CPU_TIME.as_nanos() as u64;
        self.cpu_nanoseconds.begin_block(cpu_quota, cpu_quota);
        let copy_quota = state.get_copy_quotas().transaction_bytes;
        let burst_bytes = (COPY_BURST_BLOCKS * copy_quota).max(MIN_COPY_BURST_BYTES);
        self.copied_bytes.begin_block(copy_quota, burst_bytes);
    }

    pub fn admits_flow(&self, flow: FlowId) -> bool {
        self.cpu_nanoseconds.admits_flow(flow) && self.copied_bytes.admits_flow(flow)
    }

    pub fn read_cpu_time(&self) -> Time {
        (self.read_cpu_clock)()
    }

    /// `start_time` is the result of `read_cpu_time` before the transaction's execution.
    pub fn charge_flow(&mut self, flow: FlowId, start_time: Time, copied_bytes: u64) {
        let cpu_time = self.read_cpu_time() - start_time;
        self.cpu_nanoseconds.charge_flow(flow, cpu_time.as_nanos() as u64);
        self.copied_bytes.charge_flow(flow, copied_bytes);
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
    fn divides_the_quota_evenly_between_cheap_and_expensive_flows() {
        let totals = run_blocks(&[1, 1000], 200);
        assert!(totals.iter().all(|total| (85_000..95_000).contains(total)), "{totals:?}");
    }
}

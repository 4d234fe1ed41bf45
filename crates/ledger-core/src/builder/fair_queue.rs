//! The bounded queue of one class, with self-clocked fair queueing between principals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{PrincipalId, Time};

use super::Allowance;

/// Two blocks let one principal fill every block while its refused requests are on their way back.
const PRINCIPAL_LIMIT_BLOCKS: u32 = 2;
const CLASS_LIMIT_BLOCKS: u32 = 8;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Queued<T> {
    pub item: T,
    pub principal: PrincipalId,
    pub write_count: u32,
    /// The virtual time, in writes, at which a bit-by-bit round robin would finish the item.
    finish_tag: u64,
}

/// An item that did not fit the queue.
#[derive(Debug)]
pub(super) struct Rejected<T> {
    pub item: T,
    pub retry_delay: Duration,
}

/// The items of one principal, in arrival order. Never empty.
struct Flow<T> {
    items: VecDeque<Queued<T>>,
    write_count: u32,
    /// The retry time that the last rejected item was given.
    retry_time: Time,
}

impl<T> Flow<T> {
    fn new() -> Self {
        Self { items: VecDeque::new(), write_count: 0, retry_time: Time::ZERO }
    }
}

pub(super) struct FairQueue<T> {
    block_writes: u32,
    flows: BTreeMap<PrincipalId, Flow<T>>,
    /// The `finish_tag` of each flow's first item.
    heads: BTreeSet<(u64, PrincipalId)>,
    virtual_time: u64,
    write_count: u32,
    /// The cost of the items that failed in the current block. They use no budget, so these counts
    /// bound their number.
    failed_writes: BTreeMap<PrincipalId, u32>,
    total_failed_writes: u32,
}

impl<T> FairQueue<T> {
    pub fn new(block_writes: u32) -> Self {
        Self {
            block_writes,
            flows: BTreeMap::new(),
            heads: BTreeSet::new(),
            virtual_time: 0,
            write_count: 0,
            failed_writes: BTreeMap::new(),
            total_failed_writes: 0,
        }
    }

    pub fn get_write_count(&self) -> u32 {
        self.write_count
    }

    /// Adds an item. Above a limit, the newest items of the longest flow are rejected, so that a
    /// principal with few requests is admitted during another's flood.
    pub fn push_item(
        &mut self,
        now: Time,
        principal: PrincipalId,
        write_count: u32,
        item: T,
    ) -> Vec<Rejected<T>> {
        let flow = self.flows.entry(principal).or_insert_with(Flow::new);
        let start_tag = flow.items.back().map_or(0, |last| last.finish_tag).max(self.virtual_time);
        let finish_tag = start_tag + u64::from(write_count);
        if flow.items.is_empty() {
            self.heads.insert((finish_tag, principal));
        }
        flow.items.push_back(Queued { item, principal, write_count, finish_tag });
        flow.write_count += write_count;
        self.write_count += write_count;

        let mut rejected = Vec::new();
        if flow.write_count > self.block_writes.saturating_mul(PRINCIPAL_LIMIT_BLOCKS) {
            rejected.push(self.reject_newest(now, principal));
        }
        while self.write_count > self.block_writes.saturating_mul(CLASS_LIMIT_BLOCKS) {
            let longest =
                self.flows.iter().max_by_key(|(id, flow)| (flow.write_count, **id == principal));
            let longest = *longest.expect("write_count is positive").0;
            rejected.push(self.reject_newest(now, longest));
        }
        rejected
    }

    /// Successive rejections get retry times that advance at the rate of the whole budget, so
    /// that a burst returns spread out, and no later than the ledger could serve it.
    fn reject_newest(&mut self, now: Time, principal: PrincipalId) -> Rejected<T> {
        let flow = self.flows.get_mut(&principal).expect("the caller found the flow");
        let queued = flow.items.pop_back().expect("a flow is never empty");
        flow.write_count -= queued.write_count;
        self.write_count -= queued.write_count;
        if !(now + BLOCK_TIME..now + MAX_RETRY_DELAY).contains(&flow.retry_time) {
            flow.retry_time = now + BLOCK_TIME;
        }
        flow.retry_time += BLOCK_TIME * queued.write_count / self.block_writes;
        let retry_delay = flow.retry_time - now;
        if flow.items.is_empty() {
            self.heads.remove(&(queued.finish_tag, principal));
            self.flows.remove(&principal);
        }
        Rejected { item: queued.item, retry_delay }
    }

    /// Removes the next item in fair order that `allowance` permits, among the principals for
    /// whose first item `is_admitted` holds.
    pub fn pop_item(
        &mut self,
        allowance: Allowance,
        is_admitted: impl Fn(&Queued<T>) -> bool,
    ) -> Option<Queued<T>> {
        if allowance.write_count == 0 || self.total_failed_writes >= 2 * self.block_writes {
            return None;
        }
        let may_fail = |principal: &PrincipalId| {
            self.failed_writes.get(principal).is_none_or(|count| *count < self.block_writes / 2)
        };
        let fits = |principal: &PrincipalId| {
            self.flows[principal].items[0].write_count <= allowance.write_count
        };
        let principals = self.heads.iter().map(|(_, principal)| *principal);
        let mut candidates =
            principals.filter(|it| may_fail(it) && is_admitted(&self.flows[it].items[0]));
        let principal = if allowance.may_skip {
            candidates.find(fits)
        } else {
            candidates.next().filter(fits)
        }?;

        let flow = self.flows.get_mut(&principal)?;
        let queued = flow.items.pop_front()?;
        flow.write_count -= queued.write_count;
        self.write_count -= queued.write_count;
        self.heads.remove(&(queued.finish_tag, principal));
        match flow.items.front() {
            Some(next) => drop(self.heads.insert((next.finish_tag, principal))),
            None => drop(self.flows.remove(&principal)),
        }
        self.virtual_time = self.virtual_time.max(queued.finish_tag);
        Some(queued)
    }

    /// Undoes the `pop_item` that returned `queued`.
    pub fn restore_item(&mut self, queued: Queued<T>) {
        let flow = self.flows.entry(queued.principal).or_insert_with(Flow::new);
        if let Some(next) = flow.items.front() {
            self.heads.remove(&(next.finish_tag, queued.principal));
        }
        self.heads.insert((queued.finish_tag, queued.principal));
        flow.write_count += queued.write_count;
        self.write_count += queued.write_count;
        flow.items.push_front(queued);
    }

    pub fn record_failure(&mut self, principal: PrincipalId, write_count: u32) {
        *self.failed_writes.entry(principal).or_default() += write_count;
        self.total_failed_writes += write_count;
    }

    pub fn reset_failures(&mut self) {
        self.failed_writes.clear();
        self.total_failed_writes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANY: Allowance = Allowance { write_count: u32::MAX, may_skip: false };

    fn push_items(queue: &mut FairQueue<u32>, principal: u32, count: u32) -> Vec<Rejected<u32>> {
        (0..count)
            .flat_map(|_| queue.push_item(Time::ZERO, PrincipalId(principal), 1, principal))
            .collect()
    }

    fn pop_items(queue: &mut FairQueue<u32>, count: usize) -> Vec<u32> {
        std::iter::from_fn(|| queue.pop_item(ANY, |_| true))
            .take(count)
            .map(|queued| queued.item)
            .collect()
    }

    #[test]
    fn alternates_between_principals_whatever_their_backlog() {
        let mut queue = FairQueue::new(100);
        push_items(&mut queue, 1, 150);
        assert_eq!(pop_items(&mut queue, 2), [1, 1]);
        push_items(&mut queue, 2, 2);
        assert_eq!(pop_items(&mut queue, 6), [1, 2, 1, 2, 1, 1]);
    }

    #[test]
    fn spreads_the_retry_times_of_a_burst() {
        let mut queue = FairQueue::new(100);
        let rejected = push_items(&mut queue, 1, 500);
        assert_eq!((queue.get_write_count(), rejected.len()), (200, 300));
        assert_eq!(rejected[0].retry_delay, Duration::from_millis(404));
        assert_eq!(rejected[299].retry_delay, Duration::from_millis(1600));
    }

    #[test]
    fn admits_a_new_principal_to_a_full_class() {
        let mut queue = FairQueue::new(10);
        assert!((1..=4).all(|principal| push_items(&mut queue, principal, 20).is_empty()));
        let rejected = push_items(&mut queue, 5, 4);
        assert_eq!(rejected.iter().map(|rejected| rejected.item).collect::<Vec<_>>(), [4, 3, 2, 1]);
        assert_eq!(queue.get_write_count(), 80);
    }

    #[test]
    fn skips_a_large_item_only_if_allowed() {
        let mut queue = FairQueue::new(100);
        queue.push_item(Time::ZERO, PrincipalId(1), 2, 1);
        push_items(&mut queue, 2, 3);
        assert_eq!(pop_items(&mut queue, 1), [2]);
        assert!(queue.pop_item(Allowance { write_count: 1, may_skip: false }, |_| true).is_none());
        assert_eq!(
            queue.pop_item(Allowance { write_count: 1, may_skip: true }, |_| true).unwrap().item,
            2
        );
    }

    #[test]
    fn passes_over_a_principal_at_its_failure_quota_until_the_next_block() {
        let mut queue = FairQueue::new(100);
        push_items(&mut queue, 1, 1);
        push_items(&mut queue, 2, 1);
        queue.record_failure(PrincipalId(1), 50);
        assert_eq!(pop_items(&mut queue, 2), [2]);
        queue.reset_failures();
        assert_eq!(pop_items(&mut queue, 2), [1]);
    }
}

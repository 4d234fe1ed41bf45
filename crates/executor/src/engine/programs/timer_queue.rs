//! The matches of one owner, ordered by when their timers are due.
//!
//! A heap of 10,000 entries misses the cache at most of its levels, and shows only the next entry.
//! Here an entry is appended to its millisecond's bucket, which is sorted when it becomes the first.

use std::collections::{BTreeMap, VecDeque};

use leasehold_protocol::Time;

const BUCKET_BITS: u32 = 20;

pub(super) struct TimerQueue<T> {
    /// Sorted, and earlier than all of `buckets`. It is empty only if they are.
    head: VecDeque<(Time, T)>,
    buckets: BTreeMap<u64, Vec<(Time, T)>>,
    length: usize,
}

impl<T> Default for TimerQueue<T> {
    fn default() -> Self {
        Self { head: VecDeque::new(), buckets: BTreeMap::new(), length: 0 }
    }
}

impl<T: Copy> TimerQueue<T> {
    /// How many entries `iterate_next` yields at least, if the queue has them.
    pub const LOOKAHEAD: usize = 12;

    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<Time> {
        self.head.front().map(|entry| entry.0)
    }

    #[inline]
    pub fn iterate_next(&self) -> impl Iterator<Item = T> + Clone {
        self.head.iter().map(|entry| entry.1)
    }

    /// Entries with the same time keep their order.
    #[inline]
    pub fn push(&mut self, due: Time, value: T) {
        self.length += 1;
        if self.head.back().is_some_and(|last| due < last.0) {
            let position = self.head.partition_point(|entry| entry.0 <= due);
            return self.head.insert(position, (due, value));
        }
        let key = due.as_nanos() >> BUCKET_BITS;
        // With one period, the bucket is nearly always the last.
        match self.buckets.last_entry().filter(|last| *last.key() == key) {
            Some(last) => last.into_mut().push((due, value)),
            None => self.buckets.entry(key).or_default().push((due, value)),
        }
        self.fill_head();
    }

    #[inline]
    pub fn pop(&mut self) -> Option<T> {
        let (_, value) = self.head.pop_front()?;
        self.length -= 1;
        self.fill_head();
        Some(value)
    }

    pub fn retain(&mut self, is_kept: impl Fn(T) -> bool) {
        self.head.retain(|entry| is_kept(entry.1));
        self.buckets.retain(|_, bucket| {
            bucket.retain(|entry| is_kept(entry.1));
            !bucket.is_empty()
        });
        self.length = self.head.len() + self.buckets.values().map(Vec::len).sum::<usize>();
        self.fill_head();
    }

    #[inline]
    fn fill_head(&mut self) {
        while self.head.len() < Self::LOOKAHEAD
            && let Some((_, mut bucket)) = self.buckets.pop_first()
        {
            bucket.sort_by_key(|entry| entry.0);
            self.head.extend(bucket);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn has_the_order_of_a_sorted_set() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut queue, mut expected) = (TimerQueue::default(), BTreeSet::new());
        for step in 0..100_000_u64 {
            if random.random_ratio(1, 1000) {
                queue.retain(|value| value % 3 != 0);
                expected.retain(|(_, value)| value % 3 != 0);
            } else if random.random_bool(if step / 500 % 2 == 0 { 0.7 } else { 0.25 }) {
                let max_delay = *[3, 100, 10_000].choose(&mut random).unwrap();
                let delay = random.random_range(0..max_delay);
                let due = Time::from_nanos((step / 10 + delay) * 100_000);
                queue.push(due, step);
                expected.insert((due, step));
            } else {
                assert_eq!(queue.pop(), expected.pop_first().map(|entry| entry.1));
            }
            assert_eq!(
                (queue.len(), queue.get_deadline()),
                (expected.len(), expected.first().map(|it| it.0))
            );
            let count = TimerQueue::<u64>::LOOKAHEAD;
            assert!(
                queue.iterate_next().take(count).eq(expected.iter().take(count).map(|it| it.1))
            );
        }
    }
}

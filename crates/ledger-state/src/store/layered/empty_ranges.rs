//! Remembers where a version of a store has only deletions.
//!
//! A store keeps a deletion until a compaction reaches it, which may be never. With these ranges only
//! the first scan passes over a long run of them, and for a transaction that scan is its prefetch.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Mutex, MutexGuard};

use super::record_store::{RangePart, RecordStore, StoreChange, compute_next_key};

/// A prefix claim can find one run between any two of its records.
const MAX_RANGE_COUNT: usize = 4 * leasehold_protocol::limits::MAX_RECORDS;

/// Maps the start of each range to its exclusive end.
type RangeMap = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default)]
pub struct EmptyRanges(Mutex<RangeMap>);

impl EmptyRanges {
    fn lock_ranges(&self) -> MutexGuard<'_, RangeMap> {
        self.0.lock().expect("no thread panics with the lock")
    }

    /// Returns the range that has `key`, or that ends just before it.
    fn find_range(&self, key: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        let ranges = self.lock_ranges();
        let (start, end) = ranges.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (key <= &end[..]).then(|| (start.clone(), end.clone()))
    }

    /// Returns the `read_range` of `store`, to which these ranges belong.
    pub fn read_range(
        &self,
        store: &dyn RecordStore,
        start: &[u8],
        end: &[u8],
        max_count: usize,
    ) -> io::Result<RangePart> {
        let known = self.find_range(start);
        let (range_start, read_start) =
            known.as_ref().map_or((start, start), |(start, end)| (&start[..], &end[..]));
        let part = store.read_range(read_start, end, max_count)?;
        if let Some(last_key) = part.last_deleted_key.as_ref().filter(|_| part.pages.is_empty()) {
            self.insert_range(range_start, compute_next_key(last_key));
        }
        Ok(part)
    }

    /// Absorbs the ranges that begin within the new one.
    fn insert_range(&self, start: &[u8], mut end: Vec<u8>) {
        let mut ranges = self.lock_ranges();
        while let Some((other_start, _)) =
            ranges.range::<[u8], _>((Included(start), Excluded(&end[..]))).next()
        {
            let other_start = other_start.clone();
            end = ranges.remove(&other_start).unwrap_or_default().max(end);
        }
        if ranges.len() >= MAX_RANGE_COUNT {
            ranges.clear();
        }
        ranges.insert(start.to_vec(), end);
    }

    /// Returns the ranges of the next version. Each ends at its first new value. `changes` ascend.
    pub fn apply_changes(&self, changes: &[StoreChange]) -> Self {
        let mut ranges = self.lock_ranges().clone();
        ranges.retain(|start, end| {
            let later = &changes[changes.partition_point(|change| change.get_key() < &start[..])..];
            let mut inside = later.iter().take_while(|change| change.get_key() < &end[..]);
            if let Some(change) = inside.find(|change| change.get_value().is_some()) {
                *end = change.get_key().to_vec();
            }
            start < end
        });
        Self(ranges.into())
    }
}

//! The change sets of finished blocks above their base, and the lookup of a key in them.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::change_set::{FilterGroup, KeyHash};
use super::record_store::{RecordStore, expect_read};
use super::sealed_set::SealedSet;
use super::set_index::Position;
use crate::store::Entry;
use crate::store::entry::PageHint;

/// Fewer do not repay the second search of each.
const MIN_PREFETCH_KEYS: usize = 4;

pub struct Stack {
    pub base: Arc<dyn RecordStore>,
    /// By descending height.
    pub sets: Vec<Arc<SealedSet>>,
    /// Each has the indexes of its `sets`.
    groups: Vec<(Arc<FilterGroup>, Range<usize>)>,
}

impl Stack {
    pub fn new(base: Arc<dyn RecordStore>, sets: Vec<Arc<SealedSet>>) -> Self {
        let mut end = 0;
        let runs = sets.chunk_by(|newer, older| Arc::ptr_eq(&newer.group, &older.group));
        let groups = Vec::from_iter(runs.map(|run| {
            end += run.len();
            (run[0].group.clone(), end - run.len()..end)
        }));
        Self { base, sets, groups }
    }

    /// Whether a set changes `key`, so that its lookup does not reach the base.
    pub fn has_change(&self, key: &[u8]) -> bool {
        let mut candidates = self.iterate_candidates(KeyHash::new(key));
        candidates.any(|(_, set)| set.index.find_position(key, None).is_some())
    }

    /// Yields the sets whose filters have `hash`, with their indexes.
    #[inline]
    pub fn iterate_candidates(&self, hash: KeyHash) -> impl Iterator<Item = (usize, &SealedSet)> {
        let groups = self.groups.iter().filter(move |(group, _)| group.filter.may_contain(hash));
        let indexes = groups.flat_map(|(_, indexes)| indexes.clone());
        (indexes.filter(move |&index| self.sets[index].filter.may_contain(hash)))
            .map(|index| (index, &*self.sets[index]))
    }
}

pub struct StackCursor {
    stack: Arc<Stack>,
    base_hint: PageHint,
    /// The index of the set with the last change that was found, and the position after that.
    set_hint: (usize, Position),
}

impl StackCursor {
    pub fn new(stack: Arc<Stack>) -> Self {
        Self { stack, base_hint: PageHint::default(), set_hint: (usize::MAX, 0) }
    }

    pub fn find_entry(&mut self, key: &[u8]) -> Option<Entry> {
        let stack = &*self.stack;
        for (index, set) in stack.iterate_candidates(KeyHash::new(key)) {
            let hint = (self.set_hint.0 == index).then_some(self.set_hint.1);
            if let Some(position) = set.index.find_position(key, hint) {
                self.set_hint = (index, position + 1);
                return set.index.get_entry(position);
            }
        }
        self.base_hint.find_entry(key, || expect_read(stack.base.find_page(key)))
    }

    /// Skips the keys that a set may have, and in a base of pages those that are probably in the
    /// previous key's page.
    pub fn prefetch_keys<'k>(&self, keys: impl Iterator<Item = &'k [u8]>) {
        let (stack, mut previous_stem) = (&*self.stack, None);
        let has_pages = !stack.base.is_durable();
        let is_distant = |key: &&'k [u8]| {
            let stem = &key[..key.len().saturating_sub(2)];
            !has_pages || previous_stem.replace(stem) != Some(stem)
        };
        let mut keys = SmallVec::<[_; 64]>::from_iter(keys.filter(is_distant));
        if keys.len() < MIN_PREFETCH_KEYS {
            return;
        }
        let hashes = SmallVec::<[_; 64]>::from_iter(keys.iter().map(|key| KeyHash::new(key)));
        // No branch depends on these loads, so their misses overlap.
        for (group, _) in &stack.groups {
            black_box(hashes.iter().filter(|&&hash| group.filter.may_contain(hash)).count());
        }
        let mut hashes = hashes.into_iter();
        keys.retain(|_| {
            hashes.next().is_some_and(|hash| stack.iterate_candidates(hash).next().is_none())
        });
        stack.base.warm_keys(&keys);
    }

    /// Returns the size of the page that a merge of `key` copies.
    pub fn count_page_bytes(&self, key: &[u8]) -> usize {
        let base = &self.stack.base;
        if base.is_durable() { 0 } else { expect_read(base.find_page(key)).count_bytes() }
    }
}

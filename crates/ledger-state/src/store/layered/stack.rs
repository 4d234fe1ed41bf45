//! The change sets of finished blocks above their base, and the lookup of a key in them.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::change_set::{ChangeSet, FilterGroup, KeyHash, SealedSet};
use super::record_store::{RecordStore, expect_read};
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
        candidates.any(|(_, changes)| find_change(changes, &mut PageHint::default(), key).is_some())
    }

    /// Yields the sets whose filters have `hash`, with their indexes.
    #[inline]
    pub fn iterate_candidates(&self, hash: KeyHash) -> impl Iterator<Item = (usize, &ChangeSet)> {
        let groups = self.groups.iter().filter(move |(group, _)| group.filter.may_contain(hash));
        let indexes = groups.flat_map(|(_, indexes)| indexes.clone());
        (indexes.filter(move |&index| self.sets[index].filter.may_contain(hash)))
            .map(|index| (index, &self.sets[index].changes))
    }
}

/// Returns `None` if `changes` lack `key`, and `Some(None)` if they delete it.
#[inline]
pub fn find_change(changes: &ChangeSet, hint: &mut PageHint, key: &[u8]) -> Option<Option<Entry>> {
    if changes.deletions.len() > 0 && changes.deletions.get_value(key).is_some() {
        return Some(None);
    }
    (changes.values.len() > 0)
        .then(|| hint.find_entry(key, || changes.values.get_page(key)))?
        .map(Some)
}

pub struct StackCursor {
    stack: Arc<Stack>,
    base_hint: PageHint,
    set_hint: PageHint,
    /// The index of the set to which `set_hint` belongs.
    set_index: usize,
}

impl StackCursor {
    pub fn new(stack: Arc<Stack>) -> Self {
        Self { stack, base_hint: PageHint::default(), set_hint: PageHint::default(), set_index: 0 }
    }

    pub fn find_entry(&mut self, key: &[u8]) -> Option<Entry> {
        let stack = &*self.stack;
        for (index, changes) in stack.iterate_candidates(KeyHash::new(key)) {
            if std::mem::replace(&mut self.set_index, index) != index {
                self.set_hint = PageHint::default();
            }
            if let Some(entry) = find_change(changes, &mut self.set_hint, key) {
                return entry;
            }
        }
        self.base_hint.find_entry(key, || expect_read(stack.base.find_page(key)))
    }

    /// Skips the keys that a set may have, and those that are probably in the previous key's page.
    pub fn prefetch_keys<'k>(&self, keys: impl Iterator<Item = &'k [u8]>) {
        // Its keys have been prefetched, or else a client's read waits for them anyway.
        if self.stack.base.is_durable() {
            return;
        }
        let mut previous_stem = None;
        let is_distant = |key: &&'k [u8]| {
            let stem = &key[..key.len().saturating_sub(2)];
            previous_stem.replace(stem) != Some(stem)
        };
        let is_in_base =
            |key: &&[u8]| self.stack.iterate_candidates(KeyHash::new(key)).next().is_none();
        let keys = SmallVec::<[_; 64]>::from_iter(keys.filter(is_distant).filter(is_in_base));
        if keys.len() >= MIN_PREFETCH_KEYS {
            self.stack.base.prefetch_keys(&keys);
        }
    }

    /// Returns the size of the page that a merge of `key` copies.
    pub fn count_page_bytes(&self, key: &[u8]) -> usize {
        let base = &self.stack.base;
        if base.is_durable() { 0 } else { expect_read(base.find_page(key)).count_bytes() }
    }
}

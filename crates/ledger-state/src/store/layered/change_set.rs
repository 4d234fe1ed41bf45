//! The changes of one block, and the Bloom filters by which a lookup skips them.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use leasehold_protocol::Height;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::store::entry::PageHint;
use crate::store::{ByteMap, Entry};

/// With 4 bits of one word per key, about 0.5% of the absent keys match, or 2% if keys are adjacent.
const FILTER_KEYS_PER_WORD: usize = 4;
/// The greatest number of blocks in a [`FilterGroup`]. It has capacity for as many like its first.
const GROUP_BLOCKS: usize = 16;
const MIN_GROUP_KEYS: usize = 4096;
const LINE_WORDS: usize = 8;
/// A filter also has each key's prefixes that end with a slash, up to this many.
const MAX_FILTERED_PREFIXES: usize = 6;

/// No key is in both maps.
#[derive(Clone, Default)]
pub struct ChangeSet {
    pub values: ByteMap,
    /// Its values are empty.
    pub deletions: ByteMap,
}

impl ChangeSet {
    pub fn count_keys(&self) -> usize {
        self.values.len() + self.deletions.len()
    }

    /// Returns `None` if the set lacks `key`, and `Some(None)` if it deletes it.
    #[inline]
    pub fn find_change(&self, hint: &mut PageHint, key: &[u8]) -> Option<Option<Entry>> {
        if self.deletions.len() > 0 && self.deletions.get_value(key).is_some() {
            return Some(None);
        }
        (self.values.len() > 0)
            .then(|| hint.find_entry(key, || self.values.get_page(key)))?
            .map(Some)
    }

    pub fn insert_changes<'a>(
        &mut self,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) {
        let Self { values, deletions } = self;
        let changes = changes.map(|(key, value)| (key, value.map(|value| ([], value))));
        values.replace_values(changes, |key, _, is_deletion| {
            if is_deletion {
                deletions.insert(key, &[]);
            } else if deletions.len() > 0 && deletions.get_value(key).is_some() {
                deletions.remove(key);
            }
        });
    }

    /// Returns the hashes of the keys and of their filtered prefixes.
    pub(super) fn list_hashes(&self) -> Vec<KeyHash> {
        let (mut hashes, mut previous_key) = (Vec::with_capacity(self.count_keys()), &[][..]);
        for key in self.iterate_keys() {
            let prefixes = iterate_filtered_prefixes(key);
            hashes.extend(
                prefixes.filter(|prefix| !previous_key.starts_with(prefix)).map(KeyHash::new),
            );
            hashes.push(KeyHash::new(key));
            previous_key = key;
        }
        hashes
    }

    /// Yields the keys with a value in ascending order, and then the deleted ones.
    pub fn iterate_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.values.iterate_from(&[]).chain(self.deletions.iterate_from(&[])).map(|(key, _)| key)
    }
}

/// Yields the shortest first.
pub fn iterate_filtered_prefixes(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lengths = (1..=key.len()).filter(|&length| key[length - 1] == b'/');
    lengths.take(MAX_FILTERED_PREFIXES).map(|length| &key[..length])
}

#[derive(Clone, Copy)]
pub struct KeyHash {
    /// Keys that differ only in their last 4 bits have words of one cache line. More would fill it.
    word_index: usize,
    mask: u64,
}

impl KeyHash {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let (&last_byte, stem) = key.split_last().unwrap_or((&0, &[]));
        let stem_hash = xxh3_64_with_seed(stem, (last_byte >> 4).into());
        let hash = (stem_hash ^ u64::from(last_byte) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self {
            word_index: stem_hash as u32 as usize ^ ((hash >> 37) as usize % LINE_WORDS),
            mask: (0..4).fold(0, |mask, index| mask | 1 << (hash >> (40 + 6 * index) & 63)),
        }
    }
}

/// More keys only add false positives, so a shared filter may grow under its readers.
pub struct KeyFilter(Box<[AtomicU64]>);

impl KeyFilter {
    pub(super) fn new(keys: &[KeyHash], capacity: usize) -> Self {
        let word_count = capacity.div_ceil(FILTER_KEYS_PER_WORD).next_power_of_two();
        let filter = Self((0..word_count).map(|_| AtomicU64::new(0)).collect());
        filter.insert_keys(keys);
        filter
    }

    #[inline]
    fn get_word(&self, key: KeyHash) -> &AtomicU64 {
        &self.0[key.word_index & (self.0.len() - 1)]
    }

    /// The caller excludes other writers. An atomic `or` would serialize the cache misses.
    fn insert_keys(&self, keys: &[KeyHash]) {
        for &key in keys {
            let word = self.get_word(key);
            word.store(word.load(Relaxed) | key.mask, Relaxed);
        }
    }

    #[inline]
    pub fn may_contain(&self, key: KeyHash) -> bool {
        self.get_word(key).load(Relaxed) & key.mask == key.mask
    }
}

/// One filter for consecutive change sets, so that most lookups test 4 filters instead of 40.
pub struct FilterGroup {
    pub filter: KeyFilter,
    first_height: Height,
    /// Locked during an insertion.
    key_count: Mutex<usize>,
}

impl FilterGroup {
    pub(super) fn new(first_height: Height, keys: &[KeyHash]) -> Self {
        let filter = KeyFilter::new(keys, (keys.len() * GROUP_BLOCKS).max(MIN_GROUP_KEYS));
        Self { filter, first_height, key_count: Mutex::new(keys.len()) }
    }

    pub(super) fn try_insert_keys(&self, height: Height, keys: &[KeyHash]) -> bool {
        let mut key_count = self.key_count.lock().expect("no thread panics with the lock");
        let has_capacity = height < self.first_height + GROUP_BLOCKS as u64
            && *key_count + keys.len() <= self.filter.0.len() * FILTER_KEYS_PER_WORD;
        if has_capacity {
            *key_count += keys.len();
            self.filter.insert_keys(keys);
        }
        has_capacity
    }
}

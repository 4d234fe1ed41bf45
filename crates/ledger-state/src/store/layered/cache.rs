//! A cache of single entries above a durable store, which all of its versions share.
//!
//! It has the recently read entries, absent ones included, and every lock that it has seen. So a
//! prefetched block and a read of a live match need no disk. A miss only waits for the store.

use std::cell::Cell;
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_protocol::Height;
use xxhash_rust::xxh3::xxh3_64;

use super::record_store::{RangePart, RecordStore, StoreChange};
use crate::store::{ByteMap, Page, SharedPage};

/// The first byte of a record's entry that is a lock. The rows of their delegations bound them.
pub const LOCK_TAG: u8 = 1;
const SHARD_COUNT: usize = 256;
/// An entry stays while this many bytes are read after it, and for at most twice as many. That is
/// 7 s of prefetching for 1,400 starts of 50 records a second.
const GENERATION_BYTES: usize = 96 << 20;
/// The slot in a hash table, and the rounding of two allocations.
const ENTRY_OVERHEAD_BYTES: usize = 96;

/// Counts the batches since the cache was created.
type VersionNumber = u32;
type Generation = HashMap<Box<[u8]>, Box<[u8]>>;

thread_local! {
    static UNCACHED_READ_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Returns a running total of the entries that this thread has had to read from a durable store,
/// because no prefetch had. An absent key does not count, since a filter in memory answers for it.
pub fn count_uncached_reads() -> u64 {
    UNCACHED_READ_COUNT.get()
}

/// An entry is the first version for which it holds, a byte that is 0 if the key is absent, and the
/// value. It also holds for every later version.
#[derive(Default)]
struct Shard {
    /// Pages hold a lock in a third of the memory that a hash table needs.
    locks: ByteMap,
    /// The current generation, and the previous one.
    generations: [Generation; 2],
    generation_bytes: usize,
    latest_version: VersionNumber,
    /// The sorted hashes of the keys that the batch of `latest_version` changed.
    changed_hashes: Vec<u64>,
}

fn is_lock(key: &[u8], value: Option<&[u8]>) -> bool {
    value.is_some_and(|value| value.first() == Some(&LOCK_TAG)) && str::from_utf8(key).is_ok()
}

/// Returns `None` if `entry` does not hold for `version`.
fn decode_entry(entry: &[u8], version: VersionNumber) -> Option<Option<&[u8]>> {
    let (&first_version, rest) = entry.split_first_chunk()?;
    let (&is_present, value) = rest.split_first()?;
    (VersionNumber::from_le_bytes(first_version) <= version)
        .then_some((is_present > 0).then_some(value))
}

impl Shard {
    /// Returns `None` for a miss.
    fn find_value(&self, key: &[u8], version: VersionNumber) -> Option<Option<&[u8]>> {
        let recent = self.generations.iter().find_map(|entries| entries.get(key));
        decode_entry(recent.map(Box::as_ref).or_else(|| self.locks.get_value(key))?, version)
    }

    /// Moves an entry of the previous generation to the current one.
    fn renew_entry(&mut self, key: &[u8]) {
        if let Some((key, entry)) = self.generations[1].remove_entry(key) {
            self.insert_recent(key, entry);
        }
    }

    fn insert_recent(&mut self, key: Box<[u8]>, entry: Box<[u8]>) {
        if self.generation_bytes >= GENERATION_BYTES / SHARD_COUNT {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.generation_bytes = 0;
        }
        self.generation_bytes += key.len() + entry.len() + ENTRY_OVERHEAD_BYTES;
        self.generations[0].insert(key, entry);
    }

    fn insert_value(&mut self, key: &[u8], value: Option<&[u8]>, version: VersionNumber) {
        let (version, is_present) = (version.to_le_bytes(), [u8::from(value.is_some())]);
        let entry = [&version[..], &is_present, value.unwrap_or_default()].concat();
        match is_lock(key, value) {
            true => self.locks.insert(key, &entry),
            false => self.insert_recent(key.into(), entry.into()),
        }
    }

    /// Whether a value that was read from `version` is also that of the latest one. Blocks use the
    /// previous version until a merge has ended, and must be able to prefetch meanwhile.
    fn is_current(&self, key: &[u8], version: VersionNumber) -> bool {
        version == self.latest_version
            || (version + 1 == self.latest_version
                && self.changed_hashes.binary_search(&xxh3_64(key)).is_err())
    }
}

/// One version of a store. Batches do not overlap in time.
pub struct CachedStore {
    store: Arc<dyn RecordStore>,
    version: VersionNumber,
    shards: Arc<[Mutex<Shard>]>,
}

impl CachedStore {
    pub fn new(store: Arc<dyn RecordStore>) -> Self {
        Self { store, version: 0, shards: (0..SHARD_COUNT).map(|_| Mutex::default()).collect() }
    }

    fn lock_shard(&self, hash: u64) -> MutexGuard<'_, Shard> {
        self.shards[hash as usize % SHARD_COUNT].lock().expect("no thread panics with the lock")
    }

    /// `page` is the store's result for `key`. Returns whether it has the key.
    fn insert_page(&self, key: &[u8], page: &Page) -> bool {
        let value = page.find_key(key).ok().map(|index| page.get_entry(index).1);
        let mut shard = self.lock_shard(xxh3_64(key));
        if shard.is_current(key, self.version) {
            shard.insert_value(key, value, self.version);
        }
        value.is_some()
    }
}

impl RecordStore for CachedStore {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        if let Some(value) = self.lock_shard(xxh3_64(key)).find_value(key, self.version) {
            return Ok(value.map(|value| Page::from_entry(key, value)).unwrap_or_default().into());
        }
        let page = self.store.find_page(key)?;
        if self.insert_page(key, &page) {
            UNCACHED_READ_COUNT.set(UNCACHED_READ_COUNT.get() + 1);
        }
        Ok(page)
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        self.store.read_pages(start, max_count)
    }

    fn read_range(&self, start: &[u8], end: &[u8], max_count: usize) -> io::Result<RangePart> {
        self.store.read_range(start, end, max_count)
    }

    /// A failed read is left to the lookup that needs its result.
    fn prefetch_keys(&self, keys: &[&[u8]]) -> usize {
        let is_missing = |key: &&[u8]| {
            let mut shard = self.lock_shard(xxh3_64(key));
            shard.renew_entry(key);
            shard.find_value(key, self.version).is_none()
        };
        let keys = Vec::from_iter(keys.iter().copied().filter(is_missing));
        let results = std::iter::zip(&keys, self.store.find_pages(&keys));
        results
            .filter(|(key, page)| page.as_ref().is_ok_and(|page| self.insert_page(key, page)))
            .count()
    }

    fn is_in_memory(&self, key: &[u8]) -> bool {
        self.lock_shard(xxh3_64(key)).find_value(key, self.version).is_some()
    }

    /// Each lock of a shard is short, because blocks continue meanwhile.
    fn write_batch(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        // The shards describe one line of versions, so a fork starts another cache.
        if self.lock_shard(0).latest_version != self.version {
            return Ok(Arc::new(Self::new(self.store.write_batch(height, changes)?)));
        }
        let mut written_changes = Vec::new();
        let mut changes = changes.inspect(|change| written_changes.push(change.clone()));
        let (store, version) = (self.store.write_batch(height, &mut changes)?, self.version + 1);
        let mut changes_by_shard = vec![Vec::new(); SHARD_COUNT];
        for change in written_changes {
            let hash = xxh3_64(change.get_key());
            changes_by_shard[hash as usize % SHARD_COUNT].push((hash, change));
        }
        for (index, changes) in (0..).zip(changes_by_shard) {
            let mut hashes = Vec::from_iter(changes.iter().map(|&(hash, _)| hash));
            hashes.sort_unstable();
            let mut shard = self.lock_shard(index);
            (shard.latest_version, shard.changed_hashes) = (version, hashes);
            drop(shard);
            for (_, change) in changes {
                let (key, value) = (change.get_key(), change.get_value());
                let mut shard = self.lock_shard(index);
                shard.generations.iter_mut().for_each(|entries| drop(entries.remove(key)));
                match is_lock(key, value) {
                    true => shard.insert_value(key, value, version),
                    false => shard.locks.remove(key),
                }
            }
        }
        Ok(Arc::new(Self { store, version, shards: self.shards.clone() }))
    }

    fn is_durable(&self) -> bool {
        true
    }

    fn find_height(&self) -> Option<Height> {
        self.store.find_height()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::DurableMemoryStore;

    type Store = Arc<dyn RecordStore>;

    fn create_store() -> Store {
        Arc::new(CachedStore::new(Arc::new(DurableMemoryStore(Arc::new(ByteMap::default())))))
    }

    fn write_values(store: &Store, values: &[(&str, Option<&[u8]>)]) -> Store {
        let mut changes =
            values.iter().map(|(key, value)| StoreChange::new(key.as_bytes(), *value));
        store.write_batch(Height(0), &mut changes).unwrap()
    }

    fn read_value(store: &Store, key: &str) -> Option<Vec<u8>> {
        let page = store.find_page(key.as_bytes()).unwrap();
        page.find_key(key.as_bytes()).ok().map(|index| page.get_entry(index).1.to_vec())
    }

    #[test]
    fn each_version_reads_its_own_value_in_any_order_of_reads_and_batches() {
        let values: [Option<&[u8]>; 4] =
            [None, Some(&[0]), Some(&[LOCK_TAG]), Some(&[LOCK_TAG, 7])];
        // Each of 3 batches writes one of the values, and is followed by reads of 2 of the versions.
        for mut choices in 0..4_usize.pow(9) / 61 {
            choices *= 61;
            let mut choose_index = || (choices % 4, choices /= 4).0;
            let mut versions = vec![(create_store(), None)];
            for _ in 0..3 {
                let (value, (latest, old_value)) =
                    (values[choose_index()], &versions[versions.len() - 1]);
                let changes = [("key", value)];
                let changes = &changes[..usize::from(value != *old_value)];
                versions.push((write_values(latest, changes), value));
                for _ in 0..2 {
                    let (store, expected) = &versions[choose_index() % versions.len()];
                    assert_eq!(read_value(store, "key").as_deref(), *expected);
                }
            }
        }
    }

    #[test]
    fn keeps_locks_and_recent_entries_within_its_capacity() {
        let large_value = vec![0; 64 << 10];
        let keys = Vec::from_iter((0..8000).map(|index| format!("{index:04}")));
        let mut values = Vec::from_iter(keys.iter().map(|key| (&key[..], Some(&large_value[..]))));
        values.push(("lock", Some(&[LOCK_TAG])));
        let store = write_values(&create_store(), &values);
        assert!(keys.iter().all(|key| store.prefetch_keys(&[key.as_bytes()]) == 1));
        let cached_count = keys.iter().filter(|key| store.is_in_memory(key.as_bytes())).count();
        let max_bytes = 2 * (GENERATION_BYTES + SHARD_COUNT * large_value.len());
        assert!((GENERATION_BYTES..max_bytes).contains(&(cached_count * large_value.len())));
        assert!(store.is_in_memory(b"lock") && store.is_in_memory(b"7999"));
    }

    #[test]
    fn previous_version_still_prefetches_the_keys_that_its_successor_has_not_changed() {
        let previous = write_values(&create_store(), &[("a", Some(&[0])), ("b", Some(&[0]))]);
        let latest = write_values(&previous, &[("b", None)]);
        assert_eq!(previous.prefetch_keys(&[b"a", b"b"]), 2);
        assert!(previous.is_in_memory(b"a") && latest.is_in_memory(b"a"));
        assert_eq!(read_value(&latest, "b"), None);
    }
}

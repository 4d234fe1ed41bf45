//! A cache of single entries above a durable store, which all of its versions share.
//!
//! It has the recently read entries, absent ones included, and every lock that it has seen. So a
//! prefetched block and a read of a live match need no disk. A miss only waits for the store.

use std::cell::Cell;
use std::hint::black_box;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use hashbrown::HashTable;
use leasehold_protocol::Height;
use smallvec::SmallVec;

use super::empty_ranges::EmptyRanges;
use super::record_store::{RangePart, RecordStore, StoreChange};
use super::set_index::compute_table_hash;
use crate::store::{Page, SharedPage};

/// The first byte of a record's entry that is a lock. The rows of their delegations bound them.
pub const LOCK_TAG: u8 = 1;
/// A prefetch counts an entry as one more read for each this many bytes.
pub const BYTES_PER_READ: usize = 1024;
/// The shards that `warm_keys` locks at once, for about a microsecond.
const WARMED_KEYS: usize = 16;
const SHARD_COUNT: usize = 256;
/// An entry stays while this many bytes are read after it, and for at most twice as many. That is
/// 7 s of prefetching for 1,400 starts of 50 records a second.
const GENERATION_BYTES: usize = 72 << 20;
/// The slots in a hash table that is half full, and the rounding of an allocation.
const ENTRY_OVERHEAD_BYTES: usize = 48;

/// Counts the batches since the cache was created.
type VersionNumber = u32;

thread_local! {
    static UNCACHED_READ_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Returns a running total of the entries that this thread has had to read from a durable store,
/// because no prefetch had. An absent key does not count, since a filter in memory answers for it.
pub fn count_uncached_reads() -> u64 {
    UNCACHED_READ_COUNT.get()
}

/// The key's length (`u16`), the first version for which the entry holds, a byte that is 0 if the
/// key is absent, the key and the value. It also holds for every later version.
struct CacheEntry(Box<[u8]>);

impl CacheEntry {
    const HEADER_BYTES: usize = 7;

    fn new(key: &[u8], value: Option<&[u8]>, version: VersionNumber) -> Self {
        let (key_length, version) = ((key.len() as u16).to_le_bytes(), version.to_le_bytes());
        let is_present = [u8::from(value.is_some())];
        Self(
            [&key_length[..], &version, &is_present, key, value.unwrap_or_default()]
                .concat()
                .into(),
        )
    }

    #[inline]
    fn get_key(&self) -> &[u8] {
        &self.0[Self::HEADER_BYTES..][..u16::from_le_bytes([self.0[0], self.0[1]]).into()]
    }

    /// Returns `None` if the entry does not hold for `version`.
    fn find_value(&self, version: VersionNumber) -> Option<Option<&[u8]>> {
        let (&[_, _, first_version @ .., is_present], rest) =
            self.0.split_first_chunk::<{ Self::HEADER_BYTES }>()?;
        (VersionNumber::from_le_bytes(first_version) <= version)
            .then(|| (is_present > 0).then(|| &rest[self.get_key().len()..]))
    }
}

/// A key with its `compute_table_hash`.
#[derive(Clone, Copy)]
struct HashedKey<'a>(&'a [u8], u64);

impl<'a> HashedKey<'a> {
    #[inline]
    fn new(key: &'a [u8]) -> Self {
        Self(key, compute_table_hash(key))
    }

    /// A table uses the lowest and the highest bits.
    fn get_shard_index(self) -> usize {
        (self.1 >> 32) as usize % SHARD_COUNT
    }
}

#[derive(Default)]
struct EntryTable(HashTable<CacheEntry>);

impl EntryTable {
    #[inline]
    fn find_entry(&self, HashedKey(key, hash): HashedKey<'_>) -> Option<&CacheEntry> {
        self.0.find(hash, |entry| entry.get_key() == key)
    }

    fn remove_entry(&mut self, HashedKey(key, hash): HashedKey<'_>) -> Option<CacheEntry> {
        Some(self.0.find_entry(hash, |entry| entry.get_key() == key).ok()?.remove().0)
    }

    fn insert_entry(&mut self, HashedKey(key, hash): HashedKey<'_>, entry: CacheEntry) {
        let compute_hash = |entry: &CacheEntry| compute_table_hash(entry.get_key());
        self.0.entry(hash, |other| other.get_key() == key, compute_hash).insert(entry);
    }
}

#[derive(Default)]
struct Shard {
    locks: EntryTable,
    /// The current generation of the other entries, and the previous one.
    generations: [EntryTable; 2],
    generation_bytes: usize,
    latest_version: VersionNumber,
    /// The sorted hashes of the keys that the batch of `latest_version` changed.
    changed_hashes: Vec<u64>,
}

fn is_lock(key: &[u8], value: Option<&[u8]>) -> bool {
    value.is_some_and(|value| value.first() == Some(&LOCK_TAG)) && str::from_utf8(key).is_ok()
}

impl Shard {
    /// Returns `None` for a miss.
    fn find_value(&self, key: HashedKey<'_>, version: VersionNumber) -> Option<Option<&[u8]>> {
        let recent = self.generations.iter().find_map(|entries| entries.find_entry(key));
        recent.or_else(|| self.locks.find_entry(key))?.find_value(version)
    }

    /// Moves an entry of the previous generation to the current one.
    fn renew_entry(&mut self, key: HashedKey<'_>) {
        if let Some(entry) = self.generations[1].remove_entry(key) {
            self.insert_recent(key, entry);
        }
    }

    fn insert_recent(&mut self, key: HashedKey<'_>, entry: CacheEntry) {
        if self.generation_bytes >= GENERATION_BYTES / SHARD_COUNT {
            self.generations.swap(0, 1);
            self.generations[0].0.clear();
            self.generation_bytes = 0;
        }
        self.generation_bytes += entry.0.len() + ENTRY_OVERHEAD_BYTES;
        self.generations[0].insert_entry(key, entry);
    }

    /// Ignores a key that is too long for any store to have.
    fn insert_value(&mut self, key: HashedKey<'_>, value: Option<&[u8]>, version: VersionNumber) {
        if key.0.len() > u16::MAX.into() {
            return;
        }
        let entry = CacheEntry::new(key.0, value, version);
        match is_lock(key.0, value) {
            true => self.locks.insert_entry(key, entry),
            false => self.insert_recent(key, entry),
        }
    }

    /// Whether a value that was read from `version` is also that of the latest one. Blocks use the
    /// previous version until a merge has ended, and must be able to prefetch meanwhile.
    fn is_current(&self, key: HashedKey<'_>, version: VersionNumber) -> bool {
        version == self.latest_version
            || (version + 1 == self.latest_version
                && self.changed_hashes.binary_search(&key.1).is_err())
    }
}

/// One version of a store. Batches do not overlap in time.
pub struct CachedStore {
    store: Arc<dyn RecordStore>,
    version: VersionNumber,
    shards: Arc<[Mutex<Shard>]>,
    empty_ranges: EmptyRanges,
}

impl CachedStore {
    pub fn new(store: Arc<dyn RecordStore>) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| Mutex::default()).collect();
        Self { store, version: 0, shards, empty_ranges: EmptyRanges::default() }
    }

    fn lock_shard(&self, index: usize) -> MutexGuard<'_, Shard> {
        self.shards[index].lock().expect("no thread panics with the lock")
    }

    /// `page` is the store's result for `key`. Returns the size of its value, if it has the key.
    fn insert_page(&self, key: &[u8], page: &Page) -> Option<usize> {
        let value = page.find_key(key).ok().map(|index| page.get_entry(index).1);
        let key = HashedKey::new(key);
        let mut shard = self.lock_shard(key.get_shard_index());
        if shard.is_current(key, self.version) {
            shard.insert_value(key, value, self.version);
        }
        value.map(<[u8]>::len)
    }
}

impl RecordStore for CachedStore {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        let hashed_key = HashedKey::new(key);
        let shard_index = hashed_key.get_shard_index();
        if let Some(value) = self.lock_shard(shard_index).find_value(hashed_key, self.version) {
            return Ok(value.map(|value| Page::from_entry(key, value)).unwrap_or_default().into());
        }
        let page = self.store.find_page(key)?;
        if self.insert_page(key, &page).is_some() {
            UNCACHED_READ_COUNT.set(UNCACHED_READ_COUNT.get() + 1);
        }
        Ok(page)
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        self.store.read_pages(start, max_count)
    }

    fn read_range(&self, start: &[u8], end: &[u8], max_count: usize) -> io::Result<RangePart> {
        self.empty_ranges.read_range(&*self.store, start, end, max_count)
    }

    /// A failed read is left to the lookup that needs its result.
    fn prefetch_keys(&self, keys: &[&[u8]]) -> usize {
        let is_missing = |key: &&[u8]| {
            let key = HashedKey::new(key);
            let mut shard = self.lock_shard(key.get_shard_index());
            shard.renew_entry(key);
            shard.find_value(key, self.version).is_none()
        };
        let keys = Vec::from_iter(keys.iter().copied().filter(is_missing));
        let results = std::iter::zip(&keys, self.store.find_pages(&keys));
        let sizes = results.filter_map(|(key, page)| self.insert_page(key, page.as_ref().ok()?));
        sizes.map(|byte_count| 1 + byte_count / BYTES_PER_READ).sum()
    }

    /// A lock is a memory fence, so it takes them all first. Each pass then loads the next part of
    /// every lookup. It skips a shard that is locked, and so cannot deadlock.
    fn warm_keys(&self, keys: &[&[u8]]) {
        for keys in keys.chunks(WARMED_KEYS) {
            let try_lock_shard = |key: &&[u8]| {
                let key = HashedKey::new(key);
                Some((self.shards[key.get_shard_index()].try_lock().ok()?, key.1))
            };
            let shards =
                SmallVec::<[_; WARMED_KEYS]>::from_iter(keys.iter().filter_map(try_lock_shard));
            let mut searches = SmallVec::<[_; 3 * WARMED_KEYS]>::new();
            for (shard, hash) in &shards {
                let tables = shard.generations.iter().chain([&shard.locks]);
                searches.extend(tables.map(|table| table.0.iter_hash(*hash)));
            }
            let entries = searches.iter_mut().filter_map(Iterator::next);
            let entries = SmallVec::<[_; 3 * WARMED_KEYS]>::from_iter(entries);
            let load_entry =
                |bits, entry: &&CacheEntry| bits | entry.0[0] | entry.0[entry.0.len() - 1];
            black_box(entries.iter().fold(0, load_entry));
        }
    }

    fn is_in_memory(&self, key: &[u8]) -> bool {
        let key = HashedKey::new(key);
        self.lock_shard(key.get_shard_index()).find_value(key, self.version).is_some()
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
        for change in &written_changes {
            let key = HashedKey::new(change.get_key());
            changes_by_shard[key.get_shard_index()].push((key, change.get_value()));
        }
        for (index, changes) in changes_by_shard.into_iter().enumerate() {
            let mut hashes = Vec::from_iter(changes.iter().map(|(key, _)| key.1));
            hashes.sort_unstable();
            let mut shard = self.lock_shard(index);
            (shard.latest_version, shard.changed_hashes) = (version, hashes);
            drop(shard);
            for (key, value) in changes {
                let mut shard = self.lock_shard(index);
                shard.generations.iter_mut().for_each(|entries| drop(entries.remove_entry(key)));
                match is_lock(key.0, value) {
                    true => shard.insert_value(key, value, version),
                    false => drop(shard.locks.remove_entry(key)),
                }
            }
        }
        let empty_ranges = self.empty_ranges.apply_changes(&written_changes);
        Ok(Arc::new(Self { store, version, shards: self.shards.clone(), empty_ranges }))
    }

    fn is_durable(&self) -> bool {
        true
    }

    fn find_height(&self) -> Option<Height> {
        self.store.find_height()
    }

    fn get_replaced_bytes(&self) -> u64 {
        self.store.get_replaced_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{ByteMap, DurableMemoryStore};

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
        assert!(keys.iter().all(|key| store.prefetch_keys(&[key.as_bytes()]) == 1 + 64));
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

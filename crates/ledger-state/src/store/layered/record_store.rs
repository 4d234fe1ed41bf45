//! The interface to the entries that no recent block has changed, and its implementation in memory.

use std::io;
use std::sync::Arc;

use leasehold_protocol::Height;

use crate::store::{ByteMap, Entry, Page, SharedPage};

/// The lookups whose cache misses overlap.
const PREFETCH_KEYS: usize = 64;
/// A leader takes one long read for a stalled disk. Each deletion can hide a block of its own.
pub const MAX_RANGE_DELETIONS: usize = 256;

/// A new value of a key, or its deletion.
#[derive(Clone)]
pub struct StoreChange {
    pub(super) entry: Entry,
    /// 0 for a value. In a scan, a store's deletion also stands for those that precede it.
    pub(super) deletion_count: usize,
}

impl StoreChange {
    pub fn new(key: &[u8], value: Option<&[u8]>) -> Self {
        let page = Page::from_entry(key, value.unwrap_or_default()).into();
        Self { entry: Entry { page, index: 0 }, deletion_count: value.is_none().into() }
    }

    /// Yields the entries of `page`, without copying them.
    pub fn iterate_page(page: SharedPage) -> impl Iterator<Item = Self> {
        (0..page.len()).map(move |index| Entry { page: page.clone(), index }.into())
    }

    /// Returns the number of keys that a scan has passed over for this one, itself included.
    pub fn count_scanned_keys(&self) -> usize {
        self.deletion_count.max(1)
    }

    pub(crate) fn to_entry(&self) -> Option<&Entry> {
        (self.deletion_count == 0).then_some(&self.entry)
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        self.entry.get_key()
    }

    pub fn get_value(&self) -> Option<&[u8]> {
        self.to_entry().map(Entry::get_value)
    }
}

impl From<Entry> for StoreChange {
    fn from(entry: Entry) -> Self {
        Self { entry, deletion_count: 0 }
    }
}

/// The result of one `read_range`.
#[derive(Default)]
pub struct RangePart {
    pub pages: Vec<SharedPage>,
    /// Is set if the read has stopped at its `MAX_RANGE_DELETIONS`th deletion, which follows `pages`.
    /// Even without `pages`, entries may follow.
    pub last_deleted_key: Option<Vec<u8>>,
}

impl From<Vec<SharedPage>> for RangePart {
    fn from(pages: Vec<SharedPage>) -> Self {
        Self { pages, last_deleted_key: None }
    }
}

/// Repeats `read_range` until it has found a page or the end of the range.
pub fn read_range_pages(
    store: &dyn RecordStore,
    start: &[u8],
    end: &[u8],
    max_count: usize,
) -> io::Result<Vec<SharedPage>> {
    let mut part = store.read_range(start, end, max_count)?;
    while let Some(key) = part.last_deleted_key.filter(|_| part.pages.is_empty()) {
        part = store.read_range(&compute_next_key(&key), end, max_count)?;
    }
    Ok(part.pages)
}

/// One immutable version of an ordered map of byte strings.
pub trait RecordStore: Send + Sync {
    /// Returns consecutive entries, possibly none, which include that of `key` if it has one.
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage>;

    /// Returns up to `max_count` consecutive pages, of which none is empty. The first one has the
    /// least key that is at least `start`, and may have lower keys. Without such a key there is none.
    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>>;

    /// As `read_pages`, but it may omit the keys from `end` on. A store that keeps its deletions
    /// must, because millions of them can follow `end`. It also stops within a long run of them.
    fn read_range(&self, start: &[u8], _end: &[u8], max_count: usize) -> io::Result<RangePart> {
        self.read_pages(start, max_count).map(RangePart::from)
    }

    /// Returns the `find_page` of each key. A store on disk may read them concurrently.
    fn find_pages(&self, keys: &[&[u8]]) -> Vec<io::Result<SharedPage>> {
        keys.iter().map(|key| self.find_page(key)).collect()
    }

    /// Brings `keys` into memory, and returns its reads of a disk: one for each entry and for each KiB.
    fn prefetch_keys(&self, _keys: &[&[u8]]) -> usize {
        0
    }

    /// Brings what the lookups of `keys` read from memory into the processor's cache, with misses
    /// that overlap.
    fn warm_keys(&self, _keys: &[&[u8]]) {}

    /// Whether `find_page` would not read from a disk.
    fn is_in_memory(&self, _key: &[u8]) -> bool {
        !self.is_durable()
    }

    /// Returns the version at `height`, which differs from this one by `changes`. Their keys ascend.
    fn write_batch(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>>;

    /// Whether a batch outlives the process. Such a store is written only on request, because its
    /// height must be an agreed one, and only its latest version accepts a batch.
    fn is_durable(&self) -> bool;

    /// Returns the height of the last batch of a durable store, or 0 after its creation with
    /// entries. Without either, the store is empty and needs no files.
    fn find_height(&self) -> Option<Height> {
        None
    }

    /// Returns a running total of the sizes of the files that only earlier versions need.
    fn get_replaced_bytes(&self) -> u64 {
        0
    }
}

impl RecordStore for ByteMap {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        Ok(self.get_page(key))
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        let pages = self.iterate_pages_from(start);
        Ok(pages.skip_while(|page| page.get_last_key() < start).take(max_count).collect())
    }

    fn warm_keys(&self, keys: &[&[u8]]) {
        keys.chunks(PREFETCH_KEYS).for_each(|keys| self.get_root().prefetch_leaves(keys));
    }

    fn write_batch(
        &self,
        _: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        let (mut map, changes) = (self.clone(), Vec::from_iter(changes));
        map.set_values(
            changes
                .iter()
                .map(|change| (change.get_key(), change.get_value().map(|value| ([], value)))),
        );
        Ok(Arc::new(map))
    }

    fn is_durable(&self) -> bool {
        false
    }
}

/// For tests: a store in memory that is cached, prefetched and merged as one on disk is.
pub struct DurableMemoryStore(pub Arc<dyn RecordStore>);

impl RecordStore for DurableMemoryStore {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        let page = self.0.find_page(key)?;
        let value = page.find_key(key).ok().map(|index| page.get_entry(index).1);
        Ok(value.map(|value| Page::from_entry(key, value)).unwrap_or_default().into())
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        self.0.read_pages(start, max_count)
    }

    fn write_batch(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        Ok(Arc::new(Self(self.0.write_batch(height, changes)?)))
    }

    fn is_durable(&self) -> bool {
        true
    }
}

/// A block's results must not depend on a failed read, so the process stops.
pub(super) fn expect_read<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| panic!("cannot read the record store: {error}"))
}

/// Returns the least key that is greater than `key`.
pub fn compute_next_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

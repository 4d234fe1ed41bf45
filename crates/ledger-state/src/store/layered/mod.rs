//! A persistent ordered map whose changes copy no page of its base.
//!
//! It has three layers: the changes of the block in progress, one immutable change set for each
//! recent block, and a [`RecordStore`] with everything older. See `journal/record-store.md`.

mod cache;
mod change_set;
mod empty_ranges;
mod key_sample;
mod merge;
mod open_changes;
mod record_store;
mod scan;
mod sealed_set;
mod set_index;
mod stack;
#[cfg(test)]
mod tests;
mod unmerged;
mod write_buffer;

use std::io;
use std::sync::Arc;

use leasehold_protocol::Height;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;

use self::cache::CachedStore;
pub use self::cache::{BYTES_PER_READ, LOCK_TAG, count_uncached_reads};
use self::change_set::{KeyHash, iterate_filtered_prefixes};
use self::merge::Version;
use self::open_changes::OpenChanges;
pub use self::record_store::{
    DurableMemoryStore, MAX_RANGE_DELETIONS, RangePart, RecordStore, StoreChange, read_range_pages,
};
use self::record_store::{compute_next_key, expect_read};
use self::scan::{Changes, MAX_READ_PAGES, compute_prefix_end};
use self::stack::{Stack, StackCursor};
pub use self::unmerged::UnmergedChanges;
use super::entry::PageHint;
use super::{ByteMap, Digest, Entry, Page, SharedPage};

/// The block that finds a change set of this age merges it, because no other thread has.
const MAX_UNMERGED_BLOCKS: u64 = FEED_RETENTION_BLOCKS + 8;
/// What a change counts as copied beyond the old entry: its own entry, and the page that its merge
/// copies, which is retained for 2 blocks instead of 44.
const CHANGE_OVERHEAD_BYTES: usize = 256;

#[derive(Clone)]
pub struct LayeredMap {
    open_changes: OpenChanges,
    sealed: Arc<Version>,
    digest: Digest,
    entry_count: usize,
    copied_bytes: u64,
}

pub struct LayeredCursor<'a> {
    open_changes: &'a OpenChanges,
    open_hint: PageHint,
    sealed: StackCursor,
}

impl LayeredCursor<'_> {
    /// Precedes the lookups of `keys`, and overlaps their cache misses if they are scattered.
    pub fn prefetch_keys<'k>(&self, keys: impl Iterator<Item = &'k [u8]>) {
        self.sealed.prefetch_keys(keys);
    }

    pub fn find_entry(&mut self, key: &[u8]) -> Option<Entry> {
        (self.open_changes.find_change(&mut self.open_hint, key))
            .unwrap_or_else(|| self.sealed.find_entry(key))
    }
}

impl Default for LayeredMap {
    fn default() -> Self {
        ByteMap::default().into()
    }
}

impl From<ByteMap> for LayeredMap {
    fn from(map: ByteMap) -> Self {
        let (digest, entry_count) = (map.get_digest(), map.len());
        Self::new(Arc::new(map), digest, entry_count)
    }
}

impl LayeredMap {
    /// `digest` and `entry_count` are those of the entries of `base`.
    pub fn new(base: Arc<dyn RecordStore>, digest: Digest, entry_count: usize) -> Self {
        let base = if base.is_durable() { Arc::new(CachedStore::new(base)) } else { base };
        Self {
            open_changes: OpenChanges::default(),
            sealed: Version::create_root(base),
            digest,
            entry_count,
            copied_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.entry_count
    }

    /// Equals that of a [`ByteMap`] with the same entries.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns a running total of the memory that changes have made earlier versions retain.
    pub fn get_copied_bytes(&self) -> u64 {
        self.copied_bytes
    }

    /// See [`RecordStore::get_replaced_bytes`].
    pub fn get_replaced_bytes(&self) -> u64 {
        self.sealed.load_stack().base.get_replaced_bytes()
    }

    /// Returns the address of the base, which identifies it, and the size of the sets above it.
    pub fn measure_unmerged_sets(&self) -> (usize, u64) {
        let stack = self.sealed.load_stack();
        (Arc::as_ptr(&stack.base).addr(), stack.sets.iter().map(|set| set.byte_count).sum())
    }

    pub fn create_cursor(&self) -> LayeredCursor<'_> {
        let sealed = StackCursor::new(self.sealed.load_stack());
        LayeredCursor { open_changes: &self.open_changes, open_hint: PageHint::default(), sealed }
    }

    pub fn find_entry(&self, key: &[u8]) -> Option<Entry> {
        self.create_cursor().find_entry(key)
    }

    pub fn is_durable(&self) -> bool {
        self.sealed.load_stack().base.is_durable()
    }

    /// Whether a lookup of `key` would not read from a disk.
    pub fn is_in_memory(&self, key: &[u8]) -> bool {
        let stack = self.sealed.load_stack();
        stack.base.is_in_memory(key) || stack.has_change(key)
    }

    /// Brings `keys` into memory, and returns the number of entries that it has read from a disk.
    pub fn load_keys<'k>(&self, keys: impl Iterator<Item = &'k [u8]>) -> usize {
        let stack = self.sealed.load_stack();
        let keys = Vec::from_iter(keys.filter(|key| !stack.has_change(key)));
        if keys.is_empty() { 0 } else { stack.base.prefetch_keys(&keys) }
    }

    /// Yields the entries whose key has `prefix` and is at least `start`. Between them are keys
    /// of deletions, which differ between nodes, so that the caller can bound its work.
    /// An empty `prefix` yields only the keys that can be UTF-8.
    pub fn iterate_prefix(
        &self,
        prefix: &[u8],
        start: &[u8],
    ) -> impl Iterator<Item = StoreChange> + use<> {
        let (stack, start) = (self.sealed.load_stack(), start.max(prefix));
        let (changes, end) = (self.scan_changes(&stack, prefix, start), compute_prefix_end(prefix));
        let entries = changes.apply_to_store(stack.base.clone(), start, end.clone());
        entries.take_while(move |entry| entry.get_key() < &*end)
    }

    /// Yields all entries, in pages that are not empty. A slow consumer retains no merged base.
    pub fn iterate_pages(&self) -> impl Iterator<Item = SharedPage> {
        self.try_iterate_pages().map(expect_read)
    }

    /// The same, but it ends with the error of a failed read.
    pub fn try_iterate_pages(&self) -> impl Iterator<Item = io::Result<SharedPage>> {
        let mut next_start = Some(Vec::new());
        let read_segment = move || {
            let (start, stack) = (next_start.take()?, self.sealed.load_stack());
            let pages = match stack.base.read_pages(&start, MAX_READ_PAGES) {
                Ok(pages) => pages,
                Err(error) => return Some(vec![Err(error)]),
            };
            next_start = pages.last().map(|page| compute_next_key(page.get_last_key()));
            let pages = self.scan_changes(&stack, &[], &start).apply_to_pages(&pages, &start);
            Some(pages.into_iter().map(Ok).collect())
        };
        std::iter::from_fn(read_segment).flatten()
    }

    /// Sets each key to the concatenation of a header and a body, or removes it. Calls
    /// `visit_replaced` with the key and the value of each entry that it replaces or removes.
    pub fn set_values<'a, H: AsRef<[u8]>>(
        &mut self,
        changes: impl IntoIterator<Item = (&'a [u8], Option<(H, &'a [u8])>)>,
        mut visit_replaced: impl FnMut(&[u8], &[u8]),
    ) {
        let mut sealed = StackCursor::new(self.sealed.load_stack());
        for (key, value) in changes {
            let open_change = self.open_changes.find_change(&mut PageHint::default(), key);
            let is_first_change = open_change.is_none();
            let old_entry = open_change.unwrap_or_else(|| sealed.find_entry(key));
            if is_first_change {
                let retained_bytes = match &old_entry {
                    Some(entry) => entry.get_value().len(),
                    // The merge copies the neighboring entry, which can be larger than a page.
                    None => sealed.count_page_bytes(key).saturating_sub(Page::MAX_SHARED_BYTES),
                };
                self.copied_bytes += (key.len() + retained_bytes + CHANGE_OVERHEAD_BYTES) as u64;
            }
            // The entry is dropped here, or else the change would copy its page.
            if let Some(entry) = old_entry {
                visit_replaced(key, entry.get_value());
                self.digest =
                    self.digest.wrapping_sub(entry.page.compute_entry_digest(entry.index));
                self.entry_count -= 1;
            }
            let parts = value.as_ref().map(|(header, body)| [header.as_ref(), body]);
            let digest =
                self.open_changes.insert_change(key, parts.as_ref().map(|parts| &parts[..]));
            self.digest = self.digest.wrapping_add(digest);
            self.entry_count += usize::from(value.is_some());
        }
    }

    /// Precedes a scan of records in an open block, which is otherwise as slow as the block is large.
    pub fn prepare_scan(&mut self) {
        self.open_changes.order_changes();
    }

    /// Ends block `height`, whose changes become an immutable set.
    pub fn seal_changes(&mut self, height: Height) {
        if !self.open_changes.is_empty() {
            let changes = std::mem::take(&mut self.open_changes).into_change_set();
            self.sealed = self.sealed.create_successor(height, changes);
        }
        let oldest_height = self.sealed.load_stack().sets.last().map(|set| set.height);
        if oldest_height.is_some_and(|oldest| oldest + MAX_UNMERGED_BLOCKS <= height) {
            self.merge_in_memory(Height(height.0 - MAX_UNMERGED_BLOCKS));
        }
    }

    /// Moves the change sets up to `height` into the base, for all versions that have them.
    pub fn merge_changes(&self, height: Height) -> io::Result<()> {
        self.sealed.merge_sets(height)
    }

    /// Calls `visit` for each page of a base in memory that merging `successor`, the next block's version,
    /// replaces. It gets the page's size, and a test of whether another version has that page. Of a
    /// large block it gets a sample, with the sizes scaled up.
    pub fn visit_replaced_pages(
        &self,
        successor: &Self,
        mut visit: impl FnMut(u64, &dyn Fn(&Self) -> bool),
    ) {
        if Arc::ptr_eq(&self.sealed, &successor.sealed) || self.is_durable() {
            return;
        }
        // Afterwards this version and each earlier one have all their entries in their bases.
        self.merge_in_memory(Height(u64::MAX));
        let stack = self.sealed.load_stack();
        for (key, page, byte_count) in successor.sealed.changed_keys.iterate_pages(&*stack.base) {
            let has_page = |map: &Self| {
                expect_read(map.sealed.load_stack().base.find_page(key)).is_same(&page)
            };
            visit(byte_count, &has_page);
        }
    }

    fn merge_in_memory(&self, height: Height) {
        if !self.sealed.load_stack().base.is_durable() {
            self.merge_changes(height).expect("a store in memory accepts every batch");
        }
    }

    /// May omit the changes of keys without `prefix`.
    fn scan_changes(&self, stack: &Stack, prefix: &[u8], start: &[u8]) -> Changes {
        let open_sets = self.open_changes.list_sets(start);
        let mut sets = Vec::from_iter(&open_sets);
        match iterate_filtered_prefixes(prefix).last().map(KeyHash::new) {
            Some(hash) => sets.extend(stack.iterate_candidates(hash).map(|(_, set)| &set.changes)),
            None => sets.extend(stack.sets.iter().map(|set| &set.changes)),
        }
        Changes::new(sets.into_iter(), start)
    }
}

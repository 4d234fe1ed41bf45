//! The tables that share the layers and the store of the records, because they grow with the
//! matches of a whole day.
//!
//! An entry's *raw key* begins with its table's byte, which no UTF-8 key has. The state hash and
//! the snapshot cover the *table keys*, as they did while each table was a [`ByteMap`].

use std::iter::Peekable;

use leasehold_protocol::Height;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{ByteMap, Digest, Entry, LayeredMap, Page, SharedPage, encode_tuple};

/// The discriminant begins the raw keys. They ascend as the sections of a released snapshot do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoredTable {
    Archive = 0xf8,
    Names,
    UsedNames,
    Outcomes,
    OwnerOutcomes,
    /// Has the tasks of `STORED_TASK_KINDS`. The others, which are soon due, stay in memory.
    Tasks,
}

/// The first fields of the keys of [`StoredTable::Tasks`]. The second field is the due height.
pub const STORED_TASK_KINDS: [u64; 2] = [3, 4];

pub type RawKey = SmallVec<[u8; 64]>;

impl StoredTable {
    pub(super) const ALL: [Self; 6] = [
        Self::Archive,
        Self::Names,
        Self::UsedNames,
        Self::Outcomes,
        Self::OwnerOutcomes,
        Self::Tasks,
    ];

    pub(super) fn get_name(self) -> &'static str {
        ["archive", "names", "used_names", "outcomes", "owner_outcomes", "tasks"][self.get_index()]
    }

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|table| table.get_name() == name)
    }

    /// Returns `None` for the key of a record.
    pub fn from_raw_key(raw_key: &[u8]) -> Option<Self> {
        Self::ALL.get(usize::from(raw_key.first()?.checked_sub(Self::Archive as u8)?)).copied()
    }

    fn get_index(self) -> usize {
        self as usize - Self::Archive as usize
    }

    /// Whether the entry of `key` is in the layers.
    pub fn stores_key(self, key: &[u8]) -> bool {
        self != Self::Tasks || decode_task(key).is_some()
    }

    /// For tasks, it is right only while none has been postponed.
    pub fn encode_raw_key(self, key: &[u8]) -> RawKey {
        let mut raw_key = RawKey::from_slice(&[self as u8]);
        raw_key.extend_from_slice(key);
        raw_key
    }

    /// Splits the pages of a snapshot's section into those for the store and those for memory.
    pub fn split_pages(self, pages: &[Page]) -> [Vec<Page>; 2] {
        let mut parts = [Vec::<Page>::new(), Vec::new()];
        for page in pages {
            let entries = (0..page.len()).map(|index| page.get_entry(index));
            // A longer key is corrupt, and its omission fails the check of the state hash.
            for (key, value) in entries.filter(|(key, _)| key.len() < u16::MAX.into()) {
                let is_stored = self.stores_key(key);
                let key = if is_stored { self.encode_raw_key(key) } else { key.into() };
                let part = &mut parts[usize::from(!is_stored)];
                while !part.last_mut().is_some_and(|last| last.try_push(&key, &[value])) {
                    part.push(Page::default());
                }
            }
        }
        parts
    }
}

/// Returns the index in `STORED_TASK_KINDS` and the due height.
fn decode_task(key: &[u8]) -> Option<(usize, u64)> {
    let [kind, due_height, ..] = key.as_chunks().0 else { return None };
    let index = STORED_TASK_KINDS.iter().position(|&stored| stored == u64::from_be_bytes(*kind))?;
    Some((index, u64::from_be_bytes(*due_height)))
}

/// Returns a task's key with a due height that is `block_count` later.
pub fn postpone_task_key(key: &[u8], block_count: u64) -> RawKey {
    let mut key = RawKey::from_slice(key);
    if let [_, due_height, ..] = key.as_chunks_mut().0 {
        *due_height = u64::from_be_bytes(*due_height).wrapping_add(block_count).to_be_bytes();
    }
    key
}

/// What a state knows about its stored tables without reading them.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableTotals {
    /// The digest over the table keys and the entry count, by table.
    tables: [(Digest, usize); StoredTable::ALL.len()],
    /// The digest of the entries of all tables, over their raw keys.
    raw_digest: Digest,
    /// By kind of task. A scan from there skips the deletions of all tasks that have run.
    first_due_heights: [Option<u64>; STORED_TASK_KINDS.len()],
    /// What a task's due height exceeds that in its raw key by. A restore thus rewrites no task.
    postponed_blocks: u64,
}

impl TableTotals {
    /// Returns the totals to which `add_page` must add all pages in order to equal these.
    pub fn to_empty(self) -> Self {
        Self { postponed_blocks: self.postponed_blocks, ..Self::default() }
    }

    /// `page` has raw keys.
    pub fn add_page(&mut self, page: &Page) {
        if page.get_last_key() >= &[StoredTable::Archive as u8][..] {
            let entries = (0..page.len()).map(|index| page.get_entry(index));
            entries.for_each(|(raw_key, value)| self.count_entry(raw_key, value, 1));
        }
    }

    fn decode_key(&self, table: StoredTable, raw_key: &[u8]) -> RawKey {
        match table {
            StoredTable::Tasks => postpone_task_key(&raw_key[1..], self.postponed_blocks),
            _ => raw_key[1..].into(),
        }
    }

    fn encode_key(&self, table: StoredTable, key: &[u8]) -> RawKey {
        let block_count = if table == StoredTable::Tasks { self.postponed_blocks } else { 0 };
        table.encode_raw_key(&postpone_task_key(key, block_count.wrapping_neg()))
    }

    /// Adds the entry, multiplied by `sign`, unless it is that of a record.
    fn count_entry(&mut self, raw_key: &[u8], value: &[u8], sign: isize) {
        let Some(table) = StoredTable::from_raw_key(raw_key) else { return };
        let key = self.decode_key(table, raw_key);
        let compute_digest =
            |key| Page::from_entry(key, value).compute_digest().wrapping_mul(sign as Digest);
        let (digest, entry_count) = &mut self.tables[table.get_index()];
        *digest = digest.wrapping_add(compute_digest(&key));
        *entry_count = entry_count.strict_add_signed(sign);
        self.raw_digest = self.raw_digest.wrapping_add(compute_digest(raw_key));
        if let (StoredTable::Tasks, 1, Some((index, due_height))) = (table, sign, decode_task(&key))
        {
            let first_height = self.first_due_heights[index].get_or_insert(due_height);
            *first_height = due_height.min(*first_height);
        }
    }
}

/// The records and the stored tables.
#[derive(Clone, Default)]
pub struct StoredMaps {
    /// A direct change must be of a record.
    pub layers: LayeredMap,
    pub totals: TableTotals,
}

impl StoredMaps {
    pub fn count_records(&self) -> usize {
        self.layers.len() - self.totals.tables.iter().map(|table| table.1).sum::<usize>()
    }

    pub fn find_entry(&self, table: StoredTable, key: &[u8]) -> Option<Entry> {
        self.layers.find_entry(&self.totals.encode_key(table, key))
    }

    /// Yields the table keys that have `prefix` and are at least `start`, with their entries. It
    /// passes over each recent deletion, so `start` must follow any long run of them.
    pub fn iterate_entries(
        &self,
        table: StoredTable,
        prefix: &[u8],
        start: &[u8],
    ) -> impl Iterator<Item = (RawKey, Entry)> + use<> {
        let totals = self.totals;
        let [prefix, start] = [prefix, start].map(|key| totals.encode_key(table, key));
        self.layers.iterate_prefix(&prefix, &start).filter_map(move |change| {
            Some((totals.decode_key(table, change.get_key()), change.to_entry()?.clone()))
        })
    }

    /// Sets or removes an entry, and calls `visit_replaced` with its old value if it had one.
    pub fn set_entry(
        &mut self,
        table: StoredTable,
        key: &[u8],
        value: Option<&[u8]>,
        mut visit_replaced: impl FnMut(&[u8]),
    ) {
        let raw_key = self.totals.encode_key(table, key);
        self.layers.set_values([(&raw_key[..], value.map(|value| ([], value)))], |_, old_value| {
            self.totals.count_entry(&raw_key, old_value, -1);
            visit_replaced(old_value);
        });
        value.into_iter().for_each(|value| self.totals.count_entry(&raw_key, value, 1));
    }

    /// Whether a task of any stored kind is due at `height`.
    pub fn has_due_task(&self, height: Height) -> bool {
        self.totals.first_due_heights.iter().flatten().any(|&due_height| due_height <= height.0)
    }

    /// Removes the oldest tasks of `kind` that are due at `height`, and returns their keys.
    pub fn take_due_tasks(&mut self, kind: u64, height: Height, max_count: usize) -> Vec<RawKey> {
        let (index, _) = decode_task(&encode_tuple(&[kind, 0])).expect("the kind is stored");
        let first_height = self.totals.first_due_heights[index];
        let Some(first_height) = first_height.filter(|&first| first <= height.0 && max_count > 0)
        else {
            return Vec::new();
        };
        let start = encode_tuple(&[kind, first_height]);
        let tasks = self.iterate_entries(StoredTable::Tasks, &encode_tuple(&[kind]), &start);
        let (mut keys, mut next_height) = (Vec::new(), None);
        for (key, _) in tasks {
            let (_, due_height) = decode_task(&key).expect("the key has the kind");
            if due_height > height.0 || keys.len() == max_count {
                next_height = Some(due_height);
                break;
            }
            keys.push(key);
        }
        keys.iter().for_each(|key| self.set_entry(StoredTable::Tasks, key, None, |_| {}));
        self.totals.first_due_heights[index] = next_height;
        keys
    }

    /// Reads all stored tasks, for their new digest.
    pub fn postpone_tasks(&mut self, block_count: u64) {
        let postponed_blocks = self.totals.postponed_blocks + block_count;
        let mut tasks = TableTotals { postponed_blocks, ..TableTotals::default() };
        for (_, entry) in self.iterate_entries(StoredTable::Tasks, &[], &[]) {
            tasks.count_entry(entry.get_key(), entry.get_value(), 1);
        }
        let index = StoredTable::Tasks.get_index();
        self.totals.tables[index] = tasks.tables[index];
        self.totals =
            TableTotals { tables: self.totals.tables, raw_digest: self.totals.raw_digest, ..tasks };
    }

    pub fn iterate_record_pages(&self) -> impl Iterator<Item = SharedPage> {
        self.layers.iterate_pages().map_while(|page| {
            let (Ok(length) | Err(length)) = page.find_key(&[StoredTable::Archive as u8]);
            if length == page.len() {
                return Some(page);
            }
            let mut records = Page::clone(&page);
            records.split_off(length);
            (length > 0).then(|| records.into())
        })
    }
}

/// One table, or the records, as the state hash and the snapshot see it.
#[derive(Clone, Copy)]
pub struct StoredMapRef<'a> {
    pub maps: &'a StoredMaps,
    /// `None` for the records.
    pub table: Option<StoredTable>,
    /// The entries of the same table that are not stored.
    pub memory_part: Option<&'a ByteMap>,
}

impl<'a> StoredMapRef<'a> {
    /// Returns the digest and the entry count.
    pub(super) fn get_totals(self) -> (Digest, usize) {
        let StoredMaps { layers, totals } = self.maps;
        let (digest, entry_count) = match self.table {
            Some(table) => totals.tables[table.get_index()],
            None => {
                (layers.get_digest().wrapping_sub(totals.raw_digest), self.maps.count_records())
            }
        };
        let memory = self.memory_part.map_or((0, 0), |map| (map.get_digest(), map.len()));
        (digest.wrapping_add(memory.0), entry_count + memory.1)
    }

    pub(super) fn iterate_pages(self) -> Box<dyn Iterator<Item = SharedPage> + 'a> {
        let Some(table) = self.table else { return Box::new(self.maps.iterate_record_pages()) };
        let mut stored = self.maps.iterate_entries(table, &[], &[]).peekable();
        let mut memory =
            self.memory_part.into_iter().flat_map(|map| map.iterate_from(&[])).peekable();
        Box::new(std::iter::from_fn(move || fill_page(&mut stored, &mut memory)))
    }
}

/// Returns the next page of the union of two sorted sequences.
fn fill_page<'a>(
    stored: &mut Peekable<impl Iterator<Item = (RawKey, Entry)>>,
    memory: &mut Peekable<impl Iterator<Item = (&'a [u8], &'a [u8])>>,
) -> Option<SharedPage> {
    let mut page = Page::default();
    loop {
        let memory_key = memory.peek().map(|&(key, _)| key);
        let has_pushed = match stored.peek() {
            Some((stored_key, _)) if memory_key.is_none_or(|key| stored_key[..] < *key) => {
                stored.next_if(|(key, entry)| page.try_push(key, &[entry.get_value()])).is_some()
            }
            _ => memory.next_if(|(key, value)| page.try_push(key, &[value])).is_some(),
        };
        if !has_pushed {
            return (!page.is_empty()).then(|| page.into());
        }
    }
}

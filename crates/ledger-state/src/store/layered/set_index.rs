//! A hash index of a sealed change set. A search of its trees takes about five times the cache misses.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::change_set::ChangeSet;
use crate::store::{Entry, SharedPage};

/// A page has fewer than 256 entries.
const ENTRY_BITS: u32 = 8;

/// The seed is random, so that no client can choose keys that collide. No result depends on it.
#[inline]
pub fn compute_table_hash(key: &[u8]) -> u64 {
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));
    xxh3_64_with_seed(key, *SEED)
}

/// The index of a page, followed by `ENTRY_BITS` with that of one of its entries.
pub type Position = u32;

pub struct SetIndex {
    /// Those of the values precede those of the deletions.
    pages: Vec<SharedPage>,
    value_page_count: usize,
    positions: HashTable<Position>,
}

fn split_position(position: Position) -> (usize, usize) {
    ((position >> ENTRY_BITS) as usize, (position % (1 << ENTRY_BITS)) as usize)
}

impl SetIndex {
    pub fn new(changes: &ChangeSet) -> Self {
        let mut pages = Vec::from_iter(changes.values.iterate_pages_from(&[]));
        let value_page_count = pages.len();
        pages.extend(changes.deletions.iterate_pages_from(&[]));
        let mut positions = HashTable::with_capacity(changes.count_keys());
        for (page_index, page) in pages.iter().enumerate() {
            let first =
                Position::try_from(page_index << ENTRY_BITS).expect("a set is below 16 GiB");
            for index in 0..page.len() {
                let hash = compute_table_hash(page.get_key(index));
                positions.insert_unique(hash, first + index as Position, |_| {
                    unreachable!("the table has capacity for all keys")
                });
            }
        }
        Self { pages, value_page_count, positions }
    }

    pub fn count_page_bytes(&self) -> u64 {
        self.pages.iter().map(|page| page.count_bytes() as u64).sum()
    }

    /// Tries `hint` first, which may be any number.
    #[inline]
    pub fn find_position(&self, key: &[u8], hint: Option<Position>) -> Option<Position> {
        let has_key = |&position: &Position| {
            let (page_index, index) = split_position(position);
            let page = self.pages.get(page_index);
            page.is_some_and(|page| index < page.len() && page.get_key(index) == key)
        };
        hint.filter(has_key)
            .or_else(|| self.positions.find(compute_table_hash(key), has_key).copied())
    }

    /// Returns `None` for a deletion.
    #[inline]
    pub fn get_entry(&self, position: Position) -> Option<Entry> {
        let (page_index, index) = split_position(position);
        (page_index < self.value_page_count)
            .then(|| Entry { page: self.pages[page_index].clone(), index })
    }
}

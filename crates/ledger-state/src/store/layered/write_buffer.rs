//! The latest changes of the open block, in the order of their arrival and with a hash index.
//!
//! Inserting a scattered key into a tree costs a search and the shift of half a page. Sorting all of
//! a block's keys at its end is several times cheaper.

use hashbrown::HashTable;

use super::change_set::ChangeSet;
use super::set_index::compute_table_hash;
use crate::store::{ByteMap, Digest, Entry, Page, SharedPage};

/// Saves the first rehashes, which a small block does not need either.
const MIN_CAPACITY: usize = 64;

#[derive(Clone, Copy)]
struct Slot {
    /// The low bits of the key's hash, so that the table grows without reading a key.
    hash: u32,
    page_index: u32,
    index: u8,
    is_deletion: bool,
}

#[derive(Clone, Default)]
pub struct WriteBuffer {
    /// Their keys do not ascend, and a replaced entry is empty.
    pages: Vec<SharedPage>,
    slots: HashTable<Slot>,
}

/// The table takes its tag from the highest bits.
fn extend_hash(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[inline]
fn get_entry<'a>(pages: &'a [SharedPage], slot: &Slot) -> (&'a [u8], &'a [u8]) {
    pages[slot.page_index as usize].get_entry(slot.index.into())
}

impl WriteBuffer {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    #[inline]
    fn find_slot(&self, key: &[u8]) -> Option<&Slot> {
        let hash = (!self.is_empty()).then(|| compute_table_hash(key) as u32)?;
        self.slots.find(extend_hash(hash), |slot| {
            slot.hash == hash && get_entry(&self.pages, slot).0 == key
        })
    }

    /// Returns `None` if the buffer lacks `key`, and `Some(None)` if it deletes it.
    #[inline]
    pub fn find_change(&self, key: &[u8]) -> Option<Option<Entry>> {
        let &Slot { page_index, index, is_deletion, .. } = self.find_slot(key)?;
        let get_page = || self.pages[page_index as usize].clone();
        Some((!is_deletion).then(|| Entry { page: get_page(), index: index.into() }))
    }

    /// The value is the concatenation of `value_parts`. Returns the new entry's digest, or else 0.
    pub fn insert_change(&mut self, key: &[u8], value_parts: Option<&[&[u8]]>) -> Digest {
        let Self { pages, slots } = self;
        let parts = value_parts.unwrap_or_default();
        while !pages.last_mut().is_some_and(|page| page.make_mut().try_push(key, parts)) {
            pages.push(Page::default().into());
        }
        let (page_index, hash) = (pages.len() - 1, compute_table_hash(key) as u32);
        let (index, is_deletion) = (pages[page_index].len() - 1, value_parts.is_none());
        let slot = Slot { hash, page_index: page_index as u32, index: index as u8, is_deletion };
        let get_hash = |slot: &Slot| extend_hash(slot.hash);
        slots.reserve(MIN_CAPACITY, get_hash);
        let has_key = |other: &Slot| other.hash == hash && get_entry(pages, other).0 == key;
        match slots.find_mut(extend_hash(hash), has_key) {
            Some(other) => {
                let Slot { page_index, index, .. } = std::mem::replace(other, slot);
                pages[page_index as usize].make_mut().set_entry(index.into(), &[], &[]);
            }
            None => drop(slots.insert_unique(extend_hash(hash), slot, get_hash)),
        }
        if is_deletion { 0 } else { pages[page_index].compute_entry_digest(index) }
    }

    /// Returns the changes by ascending key.
    fn sort_changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut changes = Vec::from_iter(self.slots.iter().map(|slot| {
            let (key, value) = get_entry(&self.pages, slot);
            (0, key, (!slot.is_deletion).then_some(value))
        }));
        // Most comparisons then read no key.
        let mut prefix = changes.first().map_or(&[][..], |change| change.1);
        for (_, key, _) in &changes {
            if !key.starts_with(prefix) {
                prefix = &prefix
                    [..prefix.iter().zip(*key).take_while(|(left, right)| left == right).count()];
            }
        }
        for (rank, key, _) in &mut changes {
            let (mut bytes, rest) = ([0; size_of::<u128>()], &key[prefix.len()..]);
            let length = rest.len().min(bytes.len());
            bytes[..length].copy_from_slice(&rest[..length]);
            *rank = u128::from_be_bytes(bytes);
        }
        changes.sort_unstable_by(|left, right| (left.0, left.1).cmp(&(right.0, right.1)));
        changes.into_iter().map(|(_, key, value)| (key, value))
    }

    pub fn to_change_set(&self) -> ChangeSet {
        let mut sections = [Vec::<Page>::new(), Vec::new()];
        for (key, value) in self.sort_changes() {
            let (pages, value) =
                (&mut sections[usize::from(value.is_none())], value.unwrap_or(&[]));
            while !pages.last_mut().is_some_and(|page| page.try_push(key, &[value])) {
                pages.push(Page::default());
            }
        }
        let [values, deletions] = sections.map(|mut pages| {
            pages.last_mut().into_iter().for_each(Page::release_capacity);
            let digest = pages.iter().map(Page::compute_digest).fold(0, Digest::wrapping_add);
            ByteMap::from_pages(pages, digest).expect("the keys are sorted")
        });
        ChangeSet { values, deletions }
    }

    /// Adds these changes to the `older` ones, in a time proportional to the size of this buffer.
    pub fn apply_to_set(&self, older: &mut ChangeSet) {
        if self.slots.len() < older.count_keys() {
            return older.insert_changes(self.sort_changes());
        }
        let older_changes = std::mem::replace(older, self.to_change_set());
        let values = older_changes.values.iterate_from(&[]).map(|(key, value)| (key, Some(value)));
        let deletions = older_changes.deletions.iterate_from(&[]).map(|(key, _)| (key, None));
        older.insert_changes(
            values.chain(deletions).filter(|(key, _)| self.find_slot(key).is_none()),
        );
    }
}

//! A persistent ordered map of byte strings, packed into pages.
//!
//! An entry costs 6 bytes beyond its contents and no allocation, and a snapshot stores the pages as
//! they are. See `journal/ledger-state.md`.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use imbl::OrdMap;
use leasehold_protocol::wire::{decode_value, encode_value};
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use super::{Digest, Page};

type Key = SmallVec<[u8; 24]>;

#[derive(Clone)]
pub struct ByteMap {
    /// By a lower bound of their keys. The first has the empty bound, and only it can be empty.
    pages: OrdMap<Key, Arc<Page>>,
    entry_count: usize,
    digest: Digest,
}

/// Looks keys up, and skips the search for the page while they are close to each other.
pub struct Cursor<'a> {
    map: &'a ByteMap,
    page: Option<&'a Page>,
}

/// Returns a key that sorts as the tuple does.
pub fn encode_tuple(fields: &[u64]) -> SmallVec<[u8; 32]> {
    let mut key = SmallVec::new();
    fields.iter().for_each(|field| key.extend_from_slice(&field.to_be_bytes()));
    key
}

impl Default for ByteMap {
    fn default() -> Self {
        Self { pages: OrdMap::unit(Key::new(), Arc::default()), entry_count: 0, digest: 0 }
    }
}

impl ByteMap {
    /// `pages` are not empty, and `digest` is the sum of theirs. Fails if their keys do not ascend.
    pub fn from_pages(pages: Vec<Arc<Page>>, digest: Digest) -> Option<Self> {
        if pages.is_empty() {
            return Some(Self::default());
        }
        let mut last_key = None;
        let mut bounds = Vec::with_capacity(pages.len());
        for page in &pages {
            let first_key = page.get_key(0);
            match last_key.replace(page.get_key(page.len() - 1)) {
                None => bounds.push(Key::new()),
                Some(previous) if previous < first_key => bounds.push(Key::from_slice(first_key)),
                Some(_) => return None,
            }
        }
        let entry_count = pages.iter().map(|page| page.len()).sum();
        Some(Self { pages: bounds.into_iter().zip(pages).collect(), entry_count, digest })
    }

    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn iterate_pages(&self) -> impl Iterator<Item = &Page> {
        self.pages.values().map(Arc::as_ref).filter(|page| !page.is_empty())
    }

    pub fn create_cursor(&self) -> Cursor<'_> {
        Cursor { map: self, page: None }
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.create_cursor().get_value(key)
    }

    /// Yields the entries whose key is at least `start`.
    pub fn iterate_from<'a>(
        &'a self,
        start: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let (bound, page) = self.find_page(start);
        let (Ok(mut skipped) | Err(mut skipped)) = page.find_key(start);
        self.pages.range::<_, Key>((Included(bound), Unbounded)).flat_map(move |(_, page)| {
            (std::mem::take(&mut skipped)..page.len()).map(|index| page.get_entry(index))
        })
    }

    /// Sets the value of `key` to the concatenation of `value_parts`.
    pub fn insert(&mut self, key: &[u8], value_parts: &[&[u8]]) {
        let (_, page) = self.pages.get_prev_mut(key).expect("the first bound is empty");
        let page = Arc::make_mut(page);
        let position = page.find_key(key);
        let (Ok(index) | Err(index)) = position;
        match position {
            Ok(_) => self.digest = self.digest.wrapping_sub(page.compute_entry_digest(index)),
            Err(_) => page.open_entry(index),
        }
        self.entry_count += usize::from(position.is_err());
        page.set_entry(index, key, value_parts);
        self.digest = self.digest.wrapping_add(page.compute_entry_digest(index));
        if page.is_overfull() {
            let mut new_pages = Vec::new();
            split_page(page, &mut new_pages);
            for page in new_pages {
                self.pages.insert(Key::from_slice(page.get_key(0)), Arc::new(page));
            }
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        let (bound, page) = self.find_page(key);
        let Ok(index) = page.find_key(key) else { return };
        let bound = bound.clone();
        let page = Arc::make_mut(self.pages.get_mut(&bound).expect("the page was found"));
        self.digest = self.digest.wrapping_sub(page.compute_entry_digest(index));
        page.remove_entry(index);
        self.entry_count -= 1;
        if page.is_empty() && !bound.is_empty() {
            self.pages.remove(&bound);
        } else if page.is_sparse() {
            self.merge_sparse_page(&bound);
        }
    }

    pub fn get_decoded<V: DeserializeOwned>(&self, key: &[u8]) -> Option<V> {
        self.get_value(key).map(Self::decode_stored)
    }

    pub fn decode_stored<V: DeserializeOwned>(value: &[u8]) -> V {
        decode_value(value).expect("insert_encoded stored a value of this type")
    }

    pub fn insert_encoded(&mut self, key: &[u8], value: &impl Serialize) {
        self.insert(key, &[&encode_value(value)]);
    }

    /// Uses the map as a set of tuples.
    pub fn insert_tuple(&mut self, fields: &[u64]) {
        self.insert(&encode_tuple(fields), &[]);
    }

    pub fn remove_tuple(&mut self, fields: &[u64]) {
        self.remove(&encode_tuple(fields));
    }

    /// Yields the tuples of `N` fields from `start` on.
    pub fn iterate_tuples<'a, const N: usize>(
        &'a self,
        start: &[u64],
    ) -> impl Iterator<Item = [u64; N]> + use<'a, N> {
        self.iterate_from(&encode_tuple(start)).map(|(key, _)| {
            std::array::from_fn(|index| u64::from_be_bytes(key.as_chunks().0[index]))
        })
    }

    fn find_page(&self, key: &[u8]) -> (&Key, &Page) {
        let (bound, page) = self.pages.get_prev(key).expect("the first bound is empty");
        (bound, page)
    }

    /// Merges a sparse page into the previous one if that is sparse too, which bounds the waste.
    fn merge_sparse_page(&mut self, bound: &Key) {
        let previous = self.pages.range::<_, Key>((Unbounded, Excluded(bound))).next_back();
        if let Some((previous_bound, previous)) = previous
            && previous.is_sparse()
        {
            let previous_bound = previous_bound.clone();
            let page = self.pages.remove(bound).expect("the page exists");
            Arc::make_mut(&mut self.pages[&previous_bound]).append_page(&page);
        }
    }
}

fn split_page(page: &mut Page, new_pages: &mut Vec<Page>) {
    while page.is_overfull() {
        let mut upper = page.split_off(page.find_middle());
        split_page(&mut upper, new_pages);
        new_pages.push(upper);
    }
}

impl<'a> Cursor<'a> {
    pub fn get_value(&mut self, key: &[u8]) -> Option<&'a [u8]> {
        let covers_key = |page: &&Page| {
            !page.is_empty() && page.get_key(0) <= key && key <= page.get_key(page.len() - 1)
        };
        let page = self.page.filter(covers_key).unwrap_or_else(|| self.map.find_page(key).1);
        self.page = Some(page);
        page.find_key(key).ok().map(|index| page.get_entry(index).1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn assert_contents(map: &ByteMap, expected: &BTreeMap<Vec<u8>, Vec<u8>>, start: &[u8]) {
        let entries = expected.range(start.to_vec()..).map(|(key, value)| (&key[..], &value[..]));
        assert!(map.iterate_from(start).eq(entries));
        let digest = map.iterate_pages().map(Page::compute_digest).fold(0, Digest::wrapping_add);
        assert_eq!((map.get_digest(), map.len()), (digest, expected.len()));
        assert!(map.iterate_pages().all(|page| !page.is_overfull()));
    }

    #[test]
    fn behaves_as_an_ordered_map_and_leaves_clones_unchanged() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut expected) = (ByteMap::default(), BTreeMap::new());
        for round in 0..60 {
            let (old_map, old_expected) = (map.clone(), expected.clone());
            let insert_probability = if round % 20 < 10 { 0.8 } else { 0.02 };
            for _ in 0..1000 {
                let key = format!("key/{}", random.random_range(0..2000)).into_bytes();
                assert_eq!(map.get_value(&key), expected.get(&key).map(Vec::as_slice));
                if random.random_bool(insert_probability) {
                    let max_length = if random.random_bool(0.01) { 9000 } else { 80 };
                    let value = vec![random.random(); random.random_range(0..max_length)];
                    map.insert(&key, &[&value]);
                    expected.insert(key, value);
                } else {
                    map.remove(&key);
                    expected.remove(&key);
                }
            }
            assert_contents(&map, &expected, format!("key/{round}").as_bytes());
            assert_contents(&old_map, &old_expected, b"");
        }
    }

    #[test]
    fn releases_pages_as_entries_are_removed() {
        let mut map = ByteMap::default();
        (0..10_000).for_each(|number| map.insert_tuple(&[number]));
        (0..10_000).filter(|number| number % 100 != 0).for_each(|n| map.remove_tuple(&[n]));
        assert_eq!(map.iterate_tuples::<1>(&[]).count(), 100);
        assert!(map.pages.len() < 15, "{} pages remain", map.pages.len());
    }
}

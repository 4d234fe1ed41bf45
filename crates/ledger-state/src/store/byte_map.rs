//! A persistent ordered map of byte strings, packed into pages.
//!
//! An entry costs 6 bytes beyond its contents and no allocation, and a snapshot stores the pages as
//! they are. See `journal/ledger-state.md`.

use std::sync::Arc;

use leasehold_protocol::wire::{decode_value, encode_value};
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use super::tree::Node;
use super::{Digest, Page, SharedPage};

#[derive(Clone, Default)]
pub struct ByteMap {
    root: Arc<Node>,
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

impl ByteMap {
    /// `pages` are not empty, and `digest` is the sum of theirs. Fails if their keys do not ascend.
    pub fn from_pages(pages: Vec<Page>, digest: Digest) -> Option<Self> {
        let entry_count = pages.iter().map(Page::len).sum();
        pages.is_sorted_by(|left, right| left.get_last_key() < right.get_key(0)).then(|| Self {
            root: Node::build_tree(pages),
            entry_count,
            digest,
        })
    }

    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn get_root(&self) -> &Node {
        &self.root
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
        let mut pages = self.root.iterate_leaves(start).map(|leaf| leaf.get_page()).peekable();
        let (Ok(mut skipped) | Err(mut skipped)) =
            pages.peek().expect("a tree has a leaf").find_key(start);
        pages.flat_map(move |page| {
            (std::mem::take(&mut skipped)..page.len()).map(|index| page.get_entry(index))
        })
    }

    /// Returns the page in which `key` is or belongs.
    pub fn get_page(&self, key: &[u8]) -> SharedPage {
        SharedPage(self.root.find_leaf(key).clone())
    }

    /// Yields the pages that are not empty, from the one in which `start` belongs.
    pub fn iterate_pages_from(&self, start: &[u8]) -> impl Iterator<Item = SharedPage> + use<'_> {
        let pages = self.root.iterate_leaves(start).map(|leaf| SharedPage(leaf.clone()));
        pages.filter(|page| !page.is_empty())
    }

    pub fn insert(&mut self, key: &[u8], value: &[u8]) {
        self.set_values([(key, Some(([], value)))]);
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.set_values([(key, None::<([u8; 0], _)>)]);
    }

    /// Sets each key to the concatenation of a header and a body, or removes it. Consecutive keys
    /// of one page share one descent.
    pub fn set_values<'a, H: AsRef<[u8]>>(
        &mut self,
        changes: impl IntoIterator<Item = (&'a [u8], Option<(H, &'a [u8])>)>,
    ) {
        self.replace_values(changes, |_, _, _| {});
    }

    /// As `set_values`. Before each change, `visit` gets the key, its old value, and whether the
    /// change removes it.
    pub fn replace_values<'a, H: AsRef<[u8]>>(
        &mut self,
        changes: impl IntoIterator<Item = (&'a [u8], Option<(H, &'a [u8])>)>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>, bool),
    ) {
        let mut changes = changes.into_iter().peekable();
        while let Some(&(first_key, _)) = changes.peek() {
            Node::update_page(&mut self.root, first_key, |page| {
                let mut next = changes.next().map(|change| (page.find_key(first_key), change));
                while let Some((position, (key, value))) = next {
                    let (Ok(index) | Err(index)) = position;
                    let next_index = index + usize::from(value.is_some());
                    visit(key, position.ok().map(|index| page.get_entry(index).1), value.is_none());
                    if let Ok(index) = position {
                        self.digest = self.digest.wrapping_sub(page.compute_entry_digest(index));
                        self.entry_count -= 1;
                    }
                    if let Some((header, body)) = value {
                        if position.is_err() {
                            page.open_entry(index);
                        }
                        page.set_entry(index, key, &[header.as_ref(), body]);
                        self.digest = self.digest.wrapping_add(page.compute_entry_digest(index));
                        self.entry_count += 1;
                    } else if let Ok(index) = position {
                        page.remove_entry(index);
                    }
                    let next_change = changes.peek().filter(|_| !page.is_overfull());
                    let position =
                        next_change.and_then(|(key, _)| page.find_covered_key(next_index, key));
                    next = position.and_then(|position| Some((position, changes.next()?)));
                }
            });
        }
    }

    pub fn get_decoded<V: DeserializeOwned>(&self, key: &[u8]) -> Option<V> {
        self.get_value(key).map(Self::decode_stored)
    }

    pub fn decode_stored<V: DeserializeOwned>(value: &[u8]) -> V {
        decode_value(value).expect("insert_encoded stored a value of this type")
    }

    pub fn insert_encoded(&mut self, key: &[u8], value: &impl Serialize) {
        self.insert(key, &encode_value(value));
    }

    /// Uses the map as a set of tuples.
    pub fn insert_tuple(&mut self, fields: &[u64]) {
        self.insert(&encode_tuple(fields), &[]);
    }

    pub fn remove_tuple(&mut self, fields: &[u64]) {
        self.remove(&encode_tuple(fields));
    }

    /// Yields the second fields, from `start` on, of the pairs whose first field is `first`.
    pub fn iterate_second_fields(&self, first: u64, start: u64) -> impl Iterator<Item = u64> {
        let pairs = self.iterate_tuples(&[first, start]);
        pairs.map_while(move |[key, field]| (key == first).then_some(field))
    }

    /// Yields the tuples of `N` fields that begin with `prefix`.
    pub fn iterate_range<const N: usize, const P: usize>(
        &self,
        prefix: [u64; P],
    ) -> impl Iterator<Item = [u64; N]> {
        self.iterate_tuples(&prefix).take_while(move |entry| entry.starts_with(&prefix))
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
}

impl<'a> Cursor<'a> {
    pub fn get_value(&mut self, key: &[u8]) -> Option<&'a [u8]> {
        let page = self.page.filter(|page| page.covers_key(key));
        let page = page.unwrap_or_else(|| self.map.root.find_leaf(key).get_page());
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
        let digest = map
            .iterate_pages_from(&[])
            .map(|page| page.compute_digest())
            .fold(0, Digest::wrapping_add);
        assert_eq!((map.get_digest(), map.len()), (digest, expected.len()));
        assert!(map.iterate_pages_from(&[]).all(|page| !page.is_overfull()));
    }

    /// The long keys make a tree of several levels.
    #[test]
    fn behaves_as_an_ordered_map_and_leaves_clones_unchanged() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut expected) = (ByteMap::default(), BTreeMap::new());
        for round in 0..60 {
            let (old_map, old_expected) = (map.clone(), expected.clone());
            let insert_probability = if round % 20 < 10 { 0.8 } else { 0.0 };
            for _ in 0..1000 {
                let key = format!("{:0200}", random.random_range(0..2000)).into_bytes();
                assert_eq!(map.get_value(&key), expected.get(&key).map(Vec::as_slice));
                if random.random_bool(insert_probability) {
                    let max_length = if random.random_bool(0.01) { 9000 } else { 80 };
                    let value = vec![random.random(); random.random_range(0..max_length)];
                    map.insert(&key, &value);
                    expected.insert(key, value);
                } else {
                    map.remove(&key);
                    expected.remove(&key);
                }
            }
            assert_contents(&map, &expected, format!("{:0200}", round * 30).as_bytes());
            assert_contents(&old_map, &old_expected, b"");
        }
    }

    #[test]
    fn releases_pages_as_entries_are_removed() {
        let mut map = ByteMap::default();
        (0..10_000).for_each(|number| map.insert_tuple(&[number]));
        (0..10_000)
            .filter(|number| number % 100 != 0)
            .for_each(|number| map.remove_tuple(&[number]));
        assert_eq!(map.iterate_tuples::<1>(&[]).count(), 100);
        let page_count = map.iterate_pages_from(&[]).count();
        assert!(page_count < 20, "{page_count} pages remain");
    }
}

//! Estimates which pages of a base the merge of a change set replaces, also after that merge.

use xxhash_rust::xxh3::xxh3_64;

use super::change_set::ChangeSet;
use super::record_store::{RecordStore, expect_read};
use crate::store::SharedPage;

/// The expected size of a sample. A smaller set is measured exactly.
const MAX_SAMPLED_KEYS: usize = 512;

type Key = Box<[u8]>;

#[derive(Default)]
pub struct KeySample {
    /// Each has the key that precedes it in the set, if any.
    keys: Vec<(Key, Option<Key>)>,
    /// The keys of the set for each sampled one.
    weight: u64,
}

impl KeySample {
    pub fn new(changes: &ChangeSet) -> Self {
        let weight = changes.count_keys().div_ceil(MAX_SAMPLED_KEYS).next_power_of_two() as u64;
        let (mut keys, mut previous_key) = (Vec::new(), None);
        for key in changes.iterate_keys() {
            // A stride would correlate with runs of adjacent keys.
            if xxh3_64(key) & (weight - 1) == 0 {
                keys.push((key.into(), previous_key.map(Box::from)));
            }
            previous_key = Some(key);
        }
        Self { keys, weight }
    }

    /// Yields each page whose first changed key is sampled, with that key and the bytes that the
    /// page represents.
    pub fn iterate_pages(
        &self,
        base: &dyn RecordStore,
    ) -> impl Iterator<Item = (&[u8], SharedPage, u64)> {
        self.keys.iter().filter_map(|(key, previous_key)| {
            let page = expect_read(base.find_page(key));
            let is_in_page = |key: &[u8]| expect_read(base.find_page(key)).is_same(&page);
            let byte_count = page.count_bytes() as u64 * self.weight;
            (!previous_key.as_deref().is_some_and(is_in_page)).then_some((
                &key[..],
                page,
                byte_count,
            ))
        })
    }
}

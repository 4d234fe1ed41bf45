//! The keys of a delegation, a direct write or a read.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::limits::{MAX_KEY_BYTES, MAX_RECORDS};
use crate::{Error, RecordIndex, check_limit};

/// A longer list is searched by an index.
const MAX_SCANNED_KEYS: usize = 64;

/// At most `MAX_RECORDS` valid keys in their caller's order, stored contiguously. Cloning is O(1).
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct KeyList(Arc<Storage>);

#[derive(Default)]
struct Storage {
    text: String,
    ends: Vec<u32>,
    /// The indexes in the order of their keys. The first search of a long list builds it.
    sorted_indexes: OnceLock<Box<[RecordIndex]>>,
}

impl PartialEq for Storage {
    fn eq(&self, other: &Self) -> bool {
        (&self.text, &self.ends) == (&other.text, &other.ends)
    }
}

impl Eq for Storage {}

impl Hash for Storage {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.text, &self.ends).hash(hasher);
    }
}

pub fn check_key(key: &str) -> Result<(), Error> {
    if key.is_empty() {
        return Err(Error::Invalid("a key must not be empty".to_owned()));
    }
    check_limit("the key's size in bytes", key.len(), MAX_KEY_BYTES)
}

fn check_key_count(key_count: usize) -> Result<(), Error> {
    check_limit("the number of keys", key_count, MAX_RECORDS)
}

impl Storage {
    fn into_list(
        mut self,
        keys: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<KeyList, Error> {
        for key in keys {
            check_key(key.as_ref())?;
            self.text.push_str(key.as_ref());
            self.ends.push(self.text.len() as u32);
        }
        check_key_count(self.ends.len())?;
        self.text.shrink_to_fit();
        self.ends.shrink_to_fit();
        Ok(KeyList(Arc::new(self)))
    }
}

impl KeyList {
    pub fn new(keys: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Storage::default().into_list(keys)
    }

    /// Allocates the exact size at once.
    pub fn from_slice(keys: &[&str]) -> Result<Self, Error> {
        let text = String::with_capacity(keys.iter().map(|key| key.len()).sum());
        Storage { text, ends: Vec::with_capacity(keys.len()), ..Storage::default() }.into_list(keys)
    }

    /// Returns the first `kept_count` keys, followed by `keys`. Panics if there are fewer.
    pub fn replace_tail(&self, kept_count: usize, keys: &[&str]) -> Result<Self, Error> {
        let kept_ends = &self.0.ends[..kept_count];
        let kept_text = &self.0.text[..kept_ends.last().map_or(0, |&end| end as usize)];
        let new_bytes: usize = keys.iter().map(|key| key.len()).sum();
        let mut text = String::with_capacity(kept_text.len() + new_bytes);
        let mut ends = Vec::with_capacity(kept_count + keys.len());
        text.push_str(kept_text);
        ends.extend_from_slice(kept_ends);
        Storage { text, ends, ..Storage::default() }.into_list(keys)
    }

    pub fn len(&self) -> usize {
        self.0.ends.len()
    }

    /// Returns the sum of the keys' lengths.
    pub fn get_text_bytes(&self) -> usize {
        self.0.text.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.ends.is_empty()
    }

    /// Panics if `index` is out of range.
    #[inline]
    pub fn get_key(&self, index: RecordIndex) -> &str {
        let Storage { text, ends, .. } = &*self.0;
        let index = usize::from(index);
        let start = index.checked_sub(1).map_or(0, |previous| ends[previous]);
        &text[start as usize..ends[index] as usize]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &str> + Clone {
        (0..self.len() as RecordIndex).map(|index| self.get_key(index))
    }

    /// Returns the first index of `key`, in logarithmic time.
    pub fn find_index(&self, key: &str) -> Option<RecordIndex> {
        if self.len() <= MAX_SCANNED_KEYS {
            return self.iter().position(|other| other == key).map(|index| index as RecordIndex);
        }
        let indexes = self.0.sorted_indexes.get_or_init(|| {
            let mut entries: Vec<(&str, RecordIndex)> = self.iter().zip(0..).collect();
            crate::sort_items(&mut entries);
            entries.into_iter().map(|(_, index)| index).collect()
        });
        let position = indexes.partition_point(|&index| self.get_key(index) < key);
        indexes.get(position).copied().filter(|&index| self.get_key(index) == key)
    }

    /// For a list of prefixes.
    #[inline]
    pub fn has_prefix_of(&self, key: &str) -> bool {
        self.iter().any(|prefix| key.starts_with(prefix))
    }

    /// A read may repeat a key. A transaction may not, or two indexes would alias one record.
    pub fn check_distinct(&self) -> Result<(), Error> {
        let mut keys: Vec<&str> = self.iter().collect();
        crate::sort_items(&mut keys);
        match keys.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(Error::Invalid(format!("key {:?} is listed twice", pair[0]))),
            None => Ok(()),
        }
    }
}

impl fmt::Debug for KeyList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for KeyList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

/// Borrows each key from the input, so it needs a binary format that is decoded from a slice.
impl<'de> Deserialize<'de> for KeyList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(KeyListVisitor)
    }
}

struct KeyListVisitor;

impl<'de> Visitor<'de> for KeyListVisitor {
    type Value = KeyList;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of keys")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut keys: A) -> Result<KeyList, A::Error> {
        // Borrowing the keys first gives the exact size of one allocation.
        let mut borrowed = SmallVec::<[&str; 64]>::new();
        while let Some(key) = keys.next_element()? {
            borrowed.push(key);
            check_key_count(borrowed.len()).map_err(serde::de::Error::custom)?;
        }
        KeyList::from_slice(&borrowed).map_err(serde::de::Error::custom)
    }
}

#[test]
fn finds_the_first_index_of_a_key_with_and_without_the_sorted_indexes() {
    for key_count in [MAX_SCANNED_KEYS, MAX_RECORDS] {
        let keys = KeyList::new((0..key_count).map(|index| (index * 7 % 900).to_string())).unwrap();
        for key in (0..1000).map(|number| number.to_string()) {
            let expected = keys.iter().position(|other| other == key);
            assert_eq!(keys.find_index(&key).map(usize::from), expected);
        }
        assert_eq!(keys, KeyList::new(keys.iter()).unwrap());
    }
}

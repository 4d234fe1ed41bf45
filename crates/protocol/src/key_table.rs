//! The keys that a delegation holds now, and how operations name them.
//!
//! The *original* keys, which its `Delegate` listed, have IDs: their positions in that list, for
//! the life of the name. Every other key is *named* by its text, in a [`crate::KeyPreamble`]. So
//! operations mean the same on every executor and successor, and a client needs no current table.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Error, KeyList, RecordId, RecordIndex};

/// What a named key costs in a checkpoint, besides its text.
const NAMED_KEY_BYTES: usize = 8;

/// Maps keys and [`RecordId`]s to indexes in the delegation's records. The order depends only on
/// the set of keys: the original ones by ID, and then the named ones by text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedKeyTable", into = "EncodedKeyTable")]
pub struct KeyTable {
    keys: KeyList,
    /// The first keys, whose IDs equal their indexes. Looking one up loads nothing else.
    identity_count: RecordIndex,
    /// The additions of the name that the table reflects, declined ones included.
    addition_count: u32,
    /// `None` if `keys` are the original ones, and there is no prefix.
    layout: Option<Arc<Layout>>,
}

#[derive(Debug, PartialEq, Eq)]
struct Layout {
    original_keys: KeyList,
    prefixes: KeyList,
    /// The IDs of the other original keys that are held, which follow the first `identity_count`.
    shifted_ids: Box<[RecordId]>,
    named_bytes: usize,
}

/// Identifies a key within one name, and sorts as the table does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyIdentity<'a> {
    Original(RecordId),
    Named(&'a str),
}

/// The original keys and the addition count. Then, unless those keys are all: the prefixes, the IDs
/// that are held, and the named keys.
#[derive(Serialize, Deserialize)]
struct EncodedKeyTable(KeyList, u32, Option<(KeyList, Vec<RecordId>, KeyList)>);

impl KeyIdentity<'_> {
    /// Returns what the key adds to its delegation's size.
    pub fn count_bytes(self) -> usize {
        match self {
            Self::Original(_) => 0,
            Self::Named(key) => key.len() + NAMED_KEY_BYTES,
        }
    }
}

impl KeyTable {
    pub fn new(original_keys: KeyList) -> Self {
        let identity_count = original_keys.len() as RecordIndex;
        Self { keys: original_keys, identity_count, addition_count: 0, layout: None }
    }

    /// Returns a table of the original keys alone, for a delegation that owns `prefixes`.
    pub fn with_prefixes(original_keys: KeyList, prefixes: KeyList) -> Self {
        let table = Self::new(original_keys.clone());
        let layout = Layout { original_keys, prefixes, shifted_ids: Box::new([]), named_bytes: 0 };
        Self { layout: (!layout.prefixes.is_empty()).then(|| layout.into()), ..table }
    }

    /// Returns the keys that are held, in index order.
    pub fn get_keys(&self) -> &KeyList {
        &self.keys
    }

    /// Returns the keys that have IDs, in the order of those. Some may have been released.
    pub fn get_original_keys(&self) -> &KeyList {
        self.layout.as_ref().map_or(&self.keys, |layout| &layout.original_keys)
    }

    /// Whether the keys are exactly the original ones, and there is no prefix.
    pub fn is_original(&self) -> bool {
        self.layout.is_none()
    }

    /// Returns the size of the text that the table has besides that of `get_keys`.
    pub fn count_other_key_bytes(&self) -> u64 {
        let count = |it: &Layout| it.original_keys.get_text_bytes() + it.prefixes.get_text_bytes();
        self.layout.as_deref().map_or(0, count) as u64
    }

    pub fn get_addition_count(&self) -> u32 {
        self.addition_count
    }

    #[must_use]
    pub fn with_addition_count(self, addition_count: u32) -> Self {
        Self { addition_count, ..self }
    }

    pub fn iterate_prefixes(&self) -> impl Iterator<Item = &str> {
        self.layout.iter().flat_map(|layout| layout.prefixes.iter())
    }

    /// Returns the owned prefix of `key`, with its position.
    pub fn find_prefix(&self, key: &str) -> Option<(usize, &str)> {
        self.iterate_prefixes().enumerate().find(|(_, prefix)| key.starts_with(prefix))
    }

    /// Returns the sum of [`KeyIdentity::count_bytes`].
    #[inline]
    pub fn get_named_bytes(&self) -> usize {
        self.layout.as_ref().map_or(0, |layout| layout.named_bytes)
    }

    /// Returns the bound below which every ID is present and equals its index.
    #[inline]
    pub fn get_identity_count(&self) -> usize {
        self.identity_count.into()
    }

    fn get_shifted_ids(&self) -> &[RecordId] {
        self.layout.as_ref().map_or(&[], |layout| &layout.shifted_ids)
    }

    /// Panics if `index` is out of range.
    pub fn get_identity(&self, index: RecordIndex) -> KeyIdentity<'_> {
        let Some(shifted_index) = index.checked_sub(self.identity_count) else {
            return KeyIdentity::Original(index);
        };
        match self.get_shifted_ids().get(usize::from(shifted_index)) {
            Some(&id) => KeyIdentity::Original(id),
            None => KeyIdentity::Named(self.keys.get_key(index)),
        }
    }

    pub fn iterate_identities(&self) -> impl Iterator<Item = KeyIdentity<'_>> {
        (0..self.keys.len() as RecordIndex).map(|index| self.get_identity(index))
    }

    pub fn identify_key<'a>(&self, key: &'a str) -> KeyIdentity<'a> {
        let position = self.get_original_keys().find_index(key);
        position.map_or(KeyIdentity::Named(key), KeyIdentity::Original)
    }

    /// Panics if `identity` has an ID that is out of range.
    pub fn get_text<'a>(&'a self, identity: KeyIdentity<'a>) -> &'a str {
        match identity {
            KeyIdentity::Original(id) => self.get_original_keys().get_key(id),
            KeyIdentity::Named(key) => key,
        }
    }

    #[inline]
    pub fn find_index(&self, id: RecordId) -> Option<RecordIndex> {
        if id < self.identity_count {
            return Some(id);
        }
        Some(self.identity_count + self.get_shifted_ids().binary_search(&id).ok()? as RecordIndex)
    }

    pub fn find_named(&self, key: &str) -> Option<RecordIndex> {
        let mut low = self.identity_count + self.get_shifted_ids().len() as RecordIndex;
        let mut high = self.keys.len() as RecordIndex;
        while low < high {
            let middle = low.midpoint(high);
            match self.keys.get_key(middle).cmp(key) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Some(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        None
    }

    pub fn find_key(&self, key: &str) -> Option<RecordIndex> {
        self.find_named(key).or_else(|| match self.identify_key(key) {
            KeyIdentity::Original(id) => self.find_index(id),
            KeyIdentity::Named(_) => None,
        })
    }

    /// As [`KeyTable::find_index`], with the error for an operation that names an unknown `id`.
    #[inline]
    pub fn resolve_id(&self, id: RecordId) -> Result<RecordIndex, Error> {
        self.find_index(id).ok_or_else(|| self.describe_unknown_id(id))
    }

    #[cold]
    fn describe_unknown_id(&self, id: RecordId) -> Error {
        let keys = self.get_original_keys();
        match usize::from(id) < keys.len() {
            true => Error::unknown_key(keys.get_key(id)),
            false => Error::Invalid(format!(
                "record index {id} is not below the key count {}",
                keys.len()
            )),
        }
    }

    /// Returns the table without the indexes `removed`, which ascend, and with `inserted`. Also
    /// returns the source of each new index: an old index, or the old key count plus a position
    /// in `inserted`.
    pub fn change_keys(
        &self,
        removed: &[RecordIndex],
        inserted: &[KeyIdentity<'_>],
    ) -> Result<(Self, Vec<RecordIndex>), Error> {
        self.change_named_keys(removed, inserted)
            .map_or_else(|| self.change_any_keys(removed, inserted), Ok)
    }

    /// The case of a tick that spawns and deletes units, which copies the original keys in one
    /// piece. Returns `None` for any other change, and for an invalid one.
    fn change_named_keys(
        &self,
        removed: &[RecordIndex],
        inserted: &[KeyIdentity<'_>],
    ) -> Option<(Self, Vec<RecordIndex>)> {
        let Layout { original_keys, prefixes, shifted_ids, .. } = self.layout.as_deref()?;
        let first_named = self.identity_count + shifted_ids.len() as RecordIndex;
        let key_count = self.keys.len() as RecordIndex;
        if !removed.iter().all(|index| (first_named..key_count).contains(index)) {
            return None;
        }
        let kept = (first_named..key_count).filter(|index| removed.binary_search(index).is_err());
        let mut entries: SmallVec<[_; 16]> =
            kept.map(|index| (self.keys.get_key(index), index)).collect();
        for (&identity, source) in inserted.iter().zip(key_count..) {
            let KeyIdentity::Named(key) = identity else { return None };
            entries.push((key, source));
        }
        crate::sort_items(&mut entries);
        let texts: SmallVec<[_; 16]> = entries.iter().map(|&(key, _)| key).collect();
        if texts.is_empty() || texts.windows(2).any(|pair| pair[0] == pair[1]) {
            return None;
        }
        let layout = Layout {
            original_keys: original_keys.clone(),
            prefixes: prefixes.clone(),
            shifted_ids: shifted_ids.clone(),
            named_bytes: texts.iter().map(|key| KeyIdentity::Named(key).count_bytes()).sum(),
        };
        let keys = self.keys.replace_tail(first_named.into(), &texts).ok()?;
        let sources = (0..first_named).chain(entries.iter().map(|&(_, source)| source));
        Some((Self { keys, layout: Some(layout.into()), ..*self }, sources.collect()))
    }

    fn change_any_keys(
        &self,
        removed: &[RecordIndex],
        inserted: &[KeyIdentity<'_>],
    ) -> Result<(Self, Vec<RecordIndex>), Error> {
        let entries = self.iterate_identities().chain(inserted.iter().copied()).zip(0..);
        let mut entries: Vec<_> =
            entries.filter(|(_, index)| removed.binary_search(index).is_err()).collect();
        // This sort merges the ascending runs.
        crate::sort_items(&mut entries);
        let (identities, sources): (Vec<_>, _) = entries.into_iter().unzip();
        let prefixes = self.layout.as_ref().map(|layout| layout.prefixes.clone());
        let table =
            Self::assemble(self.get_original_keys(), prefixes.unwrap_or_default(), &identities);
        Ok((table?.with_addition_count(self.addition_count), sources))
    }

    fn assemble(
        original_keys: &KeyList,
        prefixes: KeyList,
        identities: &[KeyIdentity<'_>],
    ) -> Result<Self, Error> {
        let (mut ids, mut texts, mut named_bytes) = (Vec::new(), Vec::new(), 0);
        for &identity in identities {
            texts.push(match identity {
                KeyIdentity::Original(id) if usize::from(id) < original_keys.len() => {
                    ids.push(id);
                    original_keys.get_key(id)
                }
                KeyIdentity::Original(id) => {
                    return Err(Error::Invalid(format!("no original key has the ID {id}")));
                }
                KeyIdentity::Named(key) => {
                    named_bytes += identity.count_bytes();
                    key
                }
            });
        }
        if let Some(index) = identities.windows(2).position(|pair| pair[0] >= pair[1]) {
            return Err(Error::Invalid(format!("key {:?} is repeated or misplaced", texts[index])));
        }
        if ids.len() == original_keys.len() && named_bytes == 0 {
            return Ok(Self::with_prefixes(original_keys.clone(), prefixes));
        }
        let identity_count = (0..).zip(&ids).take_while(|&(index, &id)| index == id).count();
        let (original_keys, shifted_ids) = (original_keys.clone(), ids[identity_count..].into());
        Ok(Self {
            keys: KeyList::from_slice(&texts)?,
            identity_count: identity_count as RecordIndex,
            addition_count: 0,
            layout: Some(Arc::new(Layout { original_keys, prefixes, shifted_ids, named_bytes })),
        })
    }
}

impl From<KeyTable> for EncodedKeyTable {
    fn from(table: KeyTable) -> Self {
        let changes = table.layout.as_ref().map(|layout| {
            let ids: Vec<_> =
                (0..table.identity_count).chain(layout.shifted_ids.to_vec()).collect();
            let named = KeyList::new(table.keys.iter().skip(ids.len()))
                .unwrap_or_else(|_| unreachable!("the keys are valid"));
            (layout.prefixes.clone(), ids, named)
        });
        Self(table.get_original_keys().clone(), table.addition_count, changes)
    }
}

impl TryFrom<EncodedKeyTable> for KeyTable {
    type Error = Error;

    fn try_from(encoded: EncodedKeyTable) -> Result<Self, Error> {
        let EncodedKeyTable(original_keys, addition_count, changes) = encoded;
        let Some((prefixes, ids, named)) = changes else {
            return Ok(Self::new(original_keys).with_addition_count(addition_count));
        };
        let ids = ids.into_iter().map(KeyIdentity::Original);
        let identities: Vec<_> = ids.chain(named.iter().map(KeyIdentity::Named)).collect();
        Ok(Self::assemble(&original_keys, prefixes, &identities)?
            .with_addition_count(addition_count))
    }
}

#[cfg(test)]
mod tests {
    use super::KeyIdentity::{Named, Original};
    use super::*;
    use crate::wire::{decode_value, encode_value};

    fn create_keys(keys: &[&str]) -> KeyList {
        KeyList::new(keys).unwrap()
    }

    #[test]
    fn keeps_the_ids_of_original_keys_across_changes() {
        let first = KeyTable::new(create_keys(&["d", "b", "c", "a"]));
        let (second, sources) = first.change_keys(&[1, 3], &[Named("z"), Named("e")]).unwrap();
        assert_eq!(
            (second.get_keys(), sources),
            (&create_keys(&["d", "c", "e", "z"]), vec![0, 2, 5, 4])
        );
        assert_eq!([0, 1, 2, 3].map(|id| second.find_index(id)), [Some(0), None, Some(1), None]);
        assert_eq!(["c", "z", "b"].map(|key| second.find_key(key)), [Some(1), Some(3), None]);
        assert!(second.resolve_id(1).unwrap_err().to_string().contains("\"b\""));
        assert_eq!(decode_value(&encode_value(&second)), Ok(second.clone()));

        let returning = ["a", "b"].map(|key| second.identify_key(key));
        assert_eq!(second.change_keys(&[2, 3], &returning).unwrap().0, first);
    }

    #[test]
    fn refuses_a_repeated_key_and_an_unknown_id() {
        let table = KeyTable::new(create_keys(&["a"]));
        for inserted in [&[Original(0)][..], &[Original(1)], &[Named("b"), Named("b")]] {
            assert!(table.change_keys(&[], inserted).is_err(), "{inserted:?}");
        }
        let changes = (KeyList::default(), vec![0], create_keys(&["c", "b"]));
        let encoding = encode_value(&EncodedKeyTable(create_keys(&["a"]), 0, Some(changes)));
        assert!(decode_value::<KeyTable>(&encoding).is_err());
    }

    #[test]
    fn changes_named_keys_as_the_general_case_does() {
        use rand::{Rng, SeedableRng};
        let random = &mut rand::rngs::SmallRng::seed_from_u64(1);
        let mut table = KeyTable::new(KeyList::new(["a", "b", "c"]).unwrap());
        let mut named_change_count = 0;
        for _ in 0..5000 {
            let indexes = 0..=table.get_keys().len() as RecordIndex;
            let removed: Vec<_> = indexes.filter(|_| random.random_bool(0.15)).collect();
            let named = ["u/1", "u/10", "u/2", "v", ""].map(KeyIdentity::Named);
            let candidates = named.into_iter().chain((0..3).map(KeyIdentity::Original));
            let inserted: Vec<_> = candidates.filter(|_| random.random_bool(0.12)).collect();
            let expected = table.change_any_keys(&removed, &inserted);
            assert_eq!(table.change_keys(&removed, &inserted), expected);
            named_change_count +=
                usize::from(table.change_named_keys(&removed, &inserted).is_some());
            table = expected.map_or(table, |(changed, _)| changed);
        }
        assert!(named_change_count > 500, "{named_change_count}");
    }
}

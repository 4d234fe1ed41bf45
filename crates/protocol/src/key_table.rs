//! The keys of a delegation, with the IDs by which operations and write sets name them.

use serde::{Deserialize, Serialize};

use crate::{Error, KeyList, RecordId, RecordIndex, check_limit};

/// Maps each [`RecordId`] to a key and to its index in the delegation's records.
///
/// A removal shifts the later indexes. It changes no ID, and no ID is reused, so an operation that
/// was encoded against an older version names the same record or fails.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedKeyTable", into = "EncodedKeyTable")]
pub struct KeyTable {
    keys: KeyList,
    /// The ascending IDs of the keys from index `identity_count` on.
    shifted_ids: Box<[RecordId]>,
    /// The first keys, whose IDs equal their indexes. Looking one up loads nothing else.
    identity_count: RecordIndex,
    next_id: RecordId,
    version: u32,
}

#[derive(Serialize, Deserialize)]
struct EncodedKeyTable {
    version: u32,
    next_id: RecordId,
    keys: KeyList,
    shifted_ids: Box<[RecordId]>,
}

impl KeyTable {
    /// Returns version 0, in which each key's ID is its index.
    pub fn new(keys: KeyList) -> Self {
        let key_count = keys.len() as RecordIndex;
        Self { keys, identity_count: key_count, next_id: key_count, ..Self::default() }
    }

    /// Returns the keys in index order.
    pub fn get_keys(&self) -> &KeyList {
        &self.keys
    }

    /// Returns the number of changes since [`KeyTable::new`].
    pub fn get_version(&self) -> u32 {
        self.version
    }

    /// Returns the bound below which every ID is present and equals its index.
    #[inline]
    pub fn get_identity_count(&self) -> usize {
        self.identity_count.into()
    }

    /// Panics if `index` is out of range.
    pub fn get_id(&self, index: RecordIndex) -> RecordId {
        let shifted_index = index.checked_sub(self.identity_count);
        shifted_index.map_or(index, |shifted_index| self.shifted_ids[usize::from(shifted_index)])
    }

    #[inline]
    pub fn find_index(&self, id: RecordId) -> Option<RecordIndex> {
        if id < self.identity_count {
            return Some(id);
        }
        Some(self.identity_count + self.shifted_ids.binary_search(&id).ok()? as RecordIndex)
    }

    /// As [`KeyTable::find_index`], with the error for an operation that names an unknown `id`.
    #[inline]
    pub fn resolve_id(&self, id: RecordId) -> Result<RecordIndex, Error> {
        self.find_index(id).ok_or_else(|| self.describe_unknown_id(id))
    }

    #[cold]
    fn describe_unknown_id(&self, id: RecordId) -> Error {
        Error::Invalid(match self.version {
            0 => format!("record index {id} is not below the key count {}", self.keys.len()),
            version => format!("version {version} of the key table has no record with ID {id}"),
        })
    }

    /// Returns the next version, which lacks `removed` and ends with `added`.
    pub fn change_keys(&self, removed: &[RecordId], added: &KeyList) -> Result<Self, Error> {
        removed.iter().try_for_each(|&id| self.resolve_id(id).map(drop))?;
        let next_id = usize::from(self.next_id) + added.len();
        check_limit("the number of record IDs", next_id, RecordId::MAX.into())?;
        let (ids, keys): (Vec<_>, Vec<_>) = ((0..).zip(self.keys.iter()))
            .map(|(index, key)| (self.get_id(index), key))
            .filter(|(id, _)| !removed.contains(id))
            .chain((self.next_id..next_id as RecordId).zip(added.iter()))
            .unzip();
        let keys = KeyList::new(keys)?;
        keys.check_distinct()?;
        let identity_count = (0..).zip(&ids).take_while(|&(index, &id)| index == id).count();
        Ok(Self {
            keys,
            shifted_ids: ids[identity_count..].into(),
            identity_count: identity_count as RecordIndex,
            next_id: next_id as RecordId,
            version: self.version + 1,
        })
    }
}

impl From<KeyTable> for EncodedKeyTable {
    fn from(KeyTable { keys, shifted_ids, next_id, version, .. }: KeyTable) -> Self {
        Self { version, next_id, keys, shifted_ids }
    }
}

impl TryFrom<EncodedKeyTable> for KeyTable {
    type Error = &'static str;

    fn try_from(encoded: EncodedKeyTable) -> Result<Self, Self::Error> {
        let EncodedKeyTable { version, next_id, keys, shifted_ids } = encoded;
        let identity_count =
            keys.len().checked_sub(shifted_ids.len()).ok_or("more record IDs than keys")?;
        let identity_count = identity_count as RecordIndex;
        let ids = (0..identity_count).chain(shifted_ids.iter().copied()).chain([next_id]);
        if !ids.is_sorted_by(|id, next| id < next) {
            return Err("the record IDs do not ascend to next_id");
        }
        Ok(Self { keys, shifted_ids, identity_count, next_id, version })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode_value, encode_value};

    fn create_keys(keys: &[&str]) -> KeyList {
        KeyList::new(keys).unwrap()
    }

    #[test]
    fn keeps_ids_across_changes_and_never_reuses_one() {
        let first = KeyTable::new(create_keys(&["a", "b", "c", "d"]));
        let second = first.change_keys(&[1, 3], &create_keys(&["e", "b"])).unwrap();
        assert_eq!((first.get_version(), second.get_version()), (0, 1));
        assert_eq!(second.get_keys(), &create_keys(&["a", "c", "e", "b"]));
        assert_eq!([0, 1, 2, 3].map(|index| second.get_id(index)), [0, 2, 4, 5]);
        assert_eq!(
            [0, 1, 2, 3, 4, 5, 6].map(|id| second.find_index(id)),
            [Some(0), None, Some(1), None, Some(2), Some(3), None]
        );
        assert_eq!(decode_value(&encode_value(&second)), Ok(second));
    }

    #[test]
    fn refuses_a_repeated_key_an_unknown_id_and_exhausted_ids() {
        let table = KeyTable::new(create_keys(&["a"]));
        assert!(table.change_keys(&[], &create_keys(&["a"])).is_err());
        assert!(table.change_keys(&[1], &KeyList::default()).is_err());
        let exhausted = KeyTable { next_id: RecordId::MAX, ..table };
        let error = exhausted.change_keys(&[], &create_keys(&["b"])).unwrap_err();
        assert_eq!(error.get_code(), "too_large");
    }

    #[test]
    fn refuses_an_encoding_with_inconsistent_ids() {
        for (next_id, ids) in [(9, &[5, 4][..]), (9, &[0]), (5, &[5]), (9, &[3, 4, 5]), (1, &[])] {
            let (keys, shifted_ids) = (create_keys(&["a", "b"]), ids.into());
            let encoding =
                encode_value(&EncodedKeyTable { version: 1, next_id, keys, shifted_ids });
            assert!(decode_value::<KeyTable>(&encoding).is_err(), "{next_id} {ids:?}");
        }
    }
}

//! How a checkpoint changes its delegation's keys. The delta then applies to the new keys, with
//! an absent record for each inserted one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_RECORDS;
use crate::{Error, KeyIdentity, KeyTable, RecordId, RecordIndex, check_limit};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChanges {
    /// That of the new table. A key of a newly covered addition that is neither inserted nor
    /// released was declined, and is unlocked as it was.
    pub addition_count: u32,
    /// Ascending indexes of the base.
    pub removed: Vec<RecordIndex>,
    pub inserted: Vec<EncodedKey>,
    /// The keys that the checkpoint unlocks, with their last values.
    pub released: Vec<(EncodedKey, Option<Bytes>)>,
}

/// The shortest form of a key within one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EncodedKey {
    Original(RecordId),
    /// The position of an owned prefix, and the rest of the key.
    Prefixed(u8, String),
    Added(String),
}

impl EncodedKey {
    pub fn new(table: &KeyTable, identity: KeyIdentity<'_>) -> Self {
        match identity {
            KeyIdentity::Original(id) => Self::Original(id),
            KeyIdentity::Named(key) => match table.find_prefix(key) {
                Some((position, prefix)) => {
                    Self::Prefixed(position as u8, key[prefix.len()..].into())
                }
                None => Self::Added(key.into()),
            },
        }
    }

    pub fn to_text(&self, table: &KeyTable) -> Result<String, Error> {
        let text = match self {
            Self::Original(id) => {
                table.get_original_keys().iter().nth((*id).into()).map(Into::into)
            }
            Self::Prefixed(position, rest) => table
                .iterate_prefixes()
                .nth((*position).into())
                .map(|prefix| prefix.to_owned() + rest),
            Self::Added(key) => Some(key.clone()),
        };
        text.ok_or_else(|| Error::Invalid(format!("the delegation has no key {self:?}")))
    }
}

impl KeyChanges {
    /// Returns the removals and insertions that turn `base` into `current`, and for each index of
    /// `current` the one in `base`, which is out of range for an inserted key.
    pub fn compare_tables(base: &KeyTable, current: &KeyTable) -> (Self, Vec<RecordIndex>) {
        let mut changes = Self { addition_count: current.get_addition_count(), ..Self::default() };
        let mut sources = Vec::with_capacity(current.get_keys().len());
        let mut old = base.iterate_identities().zip(0..).peekable();
        for identity in current.iterate_identities() {
            while let Some((_, index)) = old.next_if(|(it, _)| *it < identity) {
                changes.removed.push(index);
            }
            let source = old.next_if(|(it, _)| *it == identity).map(|(_, index)| index);
            changes.inserted.extend(source.is_none().then(|| EncodedKey::new(current, identity)));
            sources.push(source.unwrap_or(RecordIndex::MAX));
        }
        changes.removed.extend(old.map(|(_, index)| index));
        (changes, sources)
    }

    /// Returns what [`KeyTable::change_keys`] does.
    pub fn apply_to(&self, base: &KeyTable) -> Result<(KeyTable, Vec<RecordIndex>), Error> {
        let key_count = base.get_keys().len() as RecordIndex;
        if !self.removed.iter().chain([&key_count]).is_sorted_by(|index, next| index < next) {
            return Err(Error::Invalid("the removed indexes do not ascend within the keys".into()));
        }
        check_limit("the number of inserted keys", self.inserted.len(), MAX_RECORDS)?;
        let texts =
            self.inserted.iter().map(|key| key.to_text(base)).collect::<Result<Vec<_>, _>>()?;
        let inserted: Vec<_> = texts.iter().map(|key| base.identify_key(key)).collect();
        let (table, sources) = base.change_keys(&self.removed, &inserted)?;
        Ok((table.with_addition_count(self.addition_count), sources))
    }
}

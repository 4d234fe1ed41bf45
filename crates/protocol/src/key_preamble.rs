//! The optional start of an executor transaction, and of its write set: the keys that it names by
//! text, and the records that it releases.

use smallvec::SmallVec;

use crate::limits::MAX_RECORDS;
use crate::varint::{DecodeError, Reader, write_bytes, write_varint};
use crate::{
    Error, KeyIdentity, KeyList, KeyTable, RecordId, RecordIndex, RecordSet, check_key, check_limit,
};

/// No operation has this kind.
const PREAMBLE_MARKER: u8 = 0x7f;
/// The ID by which operations refer to the first of `KeyPreamble::names`.
pub const FIRST_NAMED_ID: RecordId = MAX_RECORDS as RecordId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyPreamble<'a> {
    /// Each is held by the delegation, or is under a prefix that it owns.
    pub names: SmallVec<[&'a str; 8]>,
    /// They leave the delegation after the last operation.
    pub releases: SmallVec<[RecordId; 4]>,
}

impl<'a> KeyPreamble<'a> {
    /// Returns the ID by which operations refer to `key`, which must not be among the names yet.
    pub fn push_name(&mut self, key: &'a str) -> Result<RecordId, Error> {
        check_key(key)?;
        check_limit("the number of named keys", self.names.len() + 1, MAX_RECORDS)?;
        self.names.push(key);
        Ok(FIRST_NAMED_ID + self.names.len() as RecordId - 1)
    }

    /// Appends nothing if the preamble is empty.
    pub fn encode(&self, output: &mut Vec<u8>) {
        if self.names.is_empty() && self.releases.is_empty() {
            return;
        }
        output.push(PREAMBLE_MARKER);
        write_varint(output, self.names.len() as u64);
        self.names.iter().for_each(|name| write_bytes(output, name.as_bytes()));
        write_varint(output, self.releases.len() as u64);
        self.releases.iter().for_each(|&id| write_varint(output, id.into()));
    }

    /// Returns the key that an operation names with `id`.
    pub fn find_key(&self, original_keys: &'a KeyList, id: RecordId) -> Option<&'a str> {
        match id.checked_sub(FIRST_NAMED_ID) {
            Some(position) => self.names.get(usize::from(position)).copied(),
            None => (usize::from(id) < original_keys.len()).then(|| original_keys.get_key(id)),
        }
    }

    #[inline]
    pub fn is_present(transaction: &[u8]) -> bool {
        transaction.first() == Some(&PREAMBLE_MARKER)
    }

    /// Returns the preamble, which may be empty, and the operations.
    pub fn split(transaction: &'a [u8]) -> Result<(Self, &'a [u8]), Error> {
        let mut preamble = Self::default();
        let Some(fields) = transaction.strip_prefix(&[PREAMBLE_MARKER]) else {
            return Ok((preamble, transaction));
        };
        let mut reader = Reader(fields);
        for _ in 0..reader.read_varint::<usize>()? {
            preamble.push_name(str::from_utf8(reader.read_bytes()?).map_err(|_| DecodeError)?)?;
        }
        let release_count = reader.read_varint()?;
        check_limit("the number of released keys", release_count, MAX_RECORDS)?;
        for _ in 0..release_count {
            preamble.releases.push(reader.read_varint()?);
        }
        Ok((preamble, reader.0))
    }
}

/// A preamble's records in one table. While the transaction runs, the keys that the table lacks
/// have absent records after the table's own.
#[derive(Default)]
pub struct KeyBinding<'a> {
    /// What follows the preamble.
    pub operations: &'a [u8],
    /// The index and the key of each name.
    named: SmallVec<[(RecordIndex, &'a str); 8]>,
    new_keys: SmallVec<[&'a str; 8]>,
    /// Ascending.
    released: SmallVec<[RecordIndex; 4]>,
}

/// How a transaction's result differs from its table.
#[derive(Default)]
pub struct KeyDifference<'a> {
    /// Ascending. The released records, and those under a prefix that were deleted.
    removed: SmallVec<[RecordIndex; 8]>,
    /// The new keys that stay, each with the index that it has while the transaction runs.
    inserted: SmallVec<[(RecordIndex, KeyIdentity<'a>); 8]>,
    /// The change of the number of records and of the named keys' bytes. A released record still
    /// counts, until its release commits.
    pub record_growth: isize,
    pub key_byte_growth: isize,
}

impl<'a> KeyBinding<'a> {
    /// Only if `may_add` is a key that is neither held nor under an owned prefix accepted.
    #[inline]
    pub fn new(transaction: &'a [u8], table: &KeyTable, may_add: bool) -> Result<Self, Error> {
        let mut binding = Self { operations: transaction, ..Self::default() };
        if KeyPreamble::is_present(transaction) {
            binding.bind_preamble(table, may_add)?;
        }
        Ok(binding)
    }

    fn bind_preamble(&mut self, table: &KeyTable, may_add: bool) -> Result<(), Error> {
        let preamble;
        (preamble, self.operations) = KeyPreamble::split(self.operations)?;
        for key in preamble.names {
            let index = match table.find_key(key) {
                Some(index) => index,
                None if may_add || table.find_prefix(key).is_some() => {
                    self.new_keys.push(key);
                    (table.get_keys().len() + self.new_keys.len() - 1) as RecordIndex
                }
                None => return Err(Error::unknown_key(key)),
            };
            self.named.push((index, key));
        }
        // Also a present key is refused, or the error would show which hidden keys are absent.
        let names = self.named.iter().map(|&(_, key)| key);
        let mut keys: SmallVec<[_; 8]> =
            names.filter(|key| table.find_prefix(key).is_some()).collect();
        keys.extend(self.new_keys.iter().copied().filter(|key| table.find_prefix(key).is_none()));
        crate::sort_items(&mut keys);
        if let Some(pair) = keys.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Error::Invalid(format!("key {:?} is named twice", pair[0])));
        }
        for id in preamble.releases {
            let index = self.resolve_id(table, id)?;
            let key = self.get_key(table, index);
            if let Some((_, prefix)) = table.find_prefix(key) {
                return Err(Error::Invalid(format!(
                    "key {key:?} cannot be released, because the delegation owns its prefix {prefix:?}"
                )));
            }
            self.released.push(index);
        }
        crate::sort_items(&mut self.released);
        self.released.dedup();
        Ok(())
    }

    #[inline]
    pub fn resolve_id(&self, table: &KeyTable, id: RecordId) -> Result<RecordIndex, Error> {
        let position = id.checked_sub(FIRST_NAMED_ID).map(usize::from);
        match position.and_then(|position| self.named.get(position)) {
            Some(&(index, _)) => Ok(index),
            None => table.resolve_id(id),
        }
    }

    /// Panics if `index` is neither the table's nor a new key's.
    pub fn get_key<'b>(&'b self, table: &'b KeyTable, index: RecordIndex) -> &'b str {
        match usize::from(index).checked_sub(table.get_keys().len()) {
            Some(position) => self.new_keys[position],
            None => table.get_keys().get_key(index),
        }
    }

    pub fn count_names(&self) -> usize {
        self.named.len()
    }

    pub fn get_new_key_count(&self) -> usize {
        self.new_keys.len()
    }

    pub fn get_released(&self) -> &[RecordIndex] {
        &self.released
    }

    /// Appends the new keys' records.
    pub fn extend_records(&self, records: &mut RecordSet) {
        self.new_keys.iter().for_each(|_| records.push_value(None));
    }

    /// `records` are the result of the operations. A key under a prefix is held exactly while it
    /// has a value, unless it is an original one.
    pub fn compute_difference(&self, table: &KeyTable, records: &RecordSet) -> KeyDifference<'a> {
        let mut difference = KeyDifference::default();
        for &(index, key) in &self.named {
            let is_held = records.get_value(index).is_some() || table.find_prefix(key).is_none();
            if usize::from(index) >= table.get_keys().len() {
                difference.inserted.extend(is_held.then(|| (index, table.identify_key(key))));
            } else if !is_held && matches!(table.get_identity(index), KeyIdentity::Named(_)) {
                difference.removed.push(index);
            }
        }
        crate::sort_items(&mut difference.removed);
        difference.removed.dedup();
        let count_bytes = |identity: KeyIdentity<'_>| identity.count_bytes() as isize;
        let KeyDifference { removed, inserted, .. } = &difference;
        difference.key_byte_growth = inserted.iter().map(|&(_, it)| count_bytes(it)).sum::<isize>()
            - removed.iter().map(|&index| count_bytes(table.get_identity(index))).sum::<isize>();
        difference.record_growth =
            difference.inserted.len() as isize - difference.removed.len() as isize;
        difference.removed.extend_from_slice(&self.released);
        crate::sort_items(&mut difference.removed);
        difference
    }
}

impl KeyDifference<'_> {
    pub fn find_inserted_key<'b>(&'b self, table: &'b KeyTable) -> Option<&'b str> {
        self.inserted.last().map(|&(_, identity)| table.get_text(identity))
    }

    /// Whether the record with this index, of the table or of a new key, is held afterwards.
    pub fn keeps_record(&self, table: &KeyTable, index: RecordIndex) -> bool {
        match usize::from(index) < table.get_keys().len() {
            true => self.removed.binary_search(&index).is_err(),
            false => self.inserted.iter().any(|&(inserted, _)| inserted == index),
        }
    }

    /// Gives `table`, `records` and `versions` the resulting keys. A new key gets `version`.
    pub fn apply_to<V: Copy>(
        &self,
        table: &mut KeyTable,
        records: &mut RecordSet,
        (versions, version): (&mut (impl AsMut<[V]> + FromIterator<V>), V),
    ) -> Result<(), Error> {
        let old_count = table.get_keys().len();
        if self.removed.is_empty() && self.inserted.is_empty() {
            records.truncate(old_count);
            return Ok(());
        }
        let inserted: SmallVec<[_; 8]> = self.inserted.iter().map(|&(_, it)| it).collect();
        let (new_table, mut sources) = table.change_keys(&self.removed, &inserted)?;
        for source in &mut sources {
            if let Some(position) = usize::from(*source).checked_sub(old_count) {
                *source = self.inserted[position].0;
            }
        }
        records.select_records(&sources);
        let old_versions = &*versions.as_mut();
        let get_version = |&source| old_versions.get(usize::from(source)).map_or(version, |it| *it);
        (*versions, *table) = (sources.iter().map(get_version).collect(), new_table);
        Ok(())
    }
}

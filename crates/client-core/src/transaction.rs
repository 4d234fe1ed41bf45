//! Builders of atomic transactions.
//!
//! An integer is unsigned, 64 bits wide and little-endian. An absent record counts as 0.

use leasehold_protocol::{
    KeyList, KeyPreamble, Operation, RecordIndex, Version, decode_operations,
};

use crate::{Error, Records, Result, SortedMap};

/// Operations and guards on records that are named by key, for the ledger or an executor.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Transaction {
    /// The index that `operations` use for each key.
    indexes: SortedMap<String, usize>,
    operations: TransactionBuffer,
    releases: Vec<RecordIndex>,
}

impl Transaction {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn put(mut self, key: impl AsRef<str>, value: impl AsRef<[u8]>) -> Self {
        let record = self.intern_key(key.as_ref());
        self.push(Operation::Put { record, value: value.as_ref() })
    }

    /// Overwrites bytes inside an existing record.
    pub fn patch(mut self, key: impl AsRef<str>, offset: u32, bytes: impl AsRef<[u8]>) -> Self {
        let record = self.intern_key(key.as_ref());
        self.push(Operation::Patch { record, offset, bytes: bytes.as_ref() })
    }

    pub fn delete(mut self, key: impl AsRef<str>) -> Self {
        let record = self.intern_key(key.as_ref());
        self.push(Operation::Delete { record })
    }

    /// Adds to the integer at offset 0. Fails if the result is negative or overflows.
    pub fn add(self, key: impl AsRef<str>, delta: i64) -> Self {
        self.add_at(key, 0, delta)
    }

    pub fn add_at(mut self, key: impl AsRef<str>, offset: u32, delta: i64) -> Self {
        let record = self.intern_key(key.as_ref());
        self.push(Operation::Add { record, offset, delta })
    }

    /// Moves `amount` between the integers at offset 0. Fails if `source` holds less.
    pub fn transfer(self, source: impl AsRef<str>, target: impl AsRef<str>, amount: u64) -> Self {
        self.transfer_at((source, 0), (target, 0), amount)
    }

    /// `source` and `target` are each a key and an offset.
    pub fn transfer_at(
        mut self,
        source: (impl AsRef<str>, u32),
        target: (impl AsRef<str>, u32),
        amount: u64,
    ) -> Self {
        let operation = Operation::Transfer {
            record: self.intern_key(source.0.as_ref()),
            offset: source.1,
            target: self.intern_key(target.0.as_ref()),
            target_offset: target.1,
            amount,
        };
        self.push(operation)
    }

    /// Moves `amount` to a record that may be locked or outside the delegation: the ledger holds
    /// the credit until `target` is free. On an executor, only the owner's finish may have one.
    pub fn credit(mut self, source: impl AsRef<str>, target: impl AsRef<str>, amount: u64) -> Self {
        let record = self.intern_key(source.as_ref());
        self.push(Operation::Credit { record, target: target.as_ref(), amount })
    }

    /// On an executor: takes `key` out of the delegation after the last operation. The checkpoint
    /// is urgent, and unlocks the record with its value. A revert before that undoes the release.
    pub fn release(mut self, key: impl AsRef<str>) -> Self {
        let record = self.intern_key(key.as_ref());
        self.releases.push(record);
        self
    }

    pub fn expect_value(mut self, key: impl AsRef<str>, value: impl AsRef<[u8]>) -> Self {
        let record = self.intern_key(key.as_ref());
        self.push(Operation::ExpectValue { record, value: value.as_ref() })
    }

    pub fn expect_version(mut self, key: impl AsRef<str>, version: Version) -> Self {
        let record = self.intern_key(key.as_ref());
        self.push(Operation::ExpectVersion { record, version })
    }

    pub fn expect_absent(mut self, key: impl AsRef<str>) -> Self {
        let record = self.intern_key(key.as_ref());
        self.push(Operation::ExpectAbsent { record })
    }

    /// Guards every record of a read by its version or its absence. Call it before the changes.
    pub fn expect_unchanged(self, records: &Records) -> Self {
        records.iter().fold(self, |transaction, record| match record.version {
            Some(version) => transaction.expect_version(record.key, version),
            None => transaction.expect_absent(record.key),
        })
    }

    /// Returns the keys that the operations name, and the operations as indexes into them.
    pub fn to_keys_and_operations(&self) -> Result<(KeyList, &[u8])> {
        self.check_no_release()?;
        let mut keys = vec![""; self.indexes.len()];
        self.indexes.iter().for_each(|(key, &index)| keys[index] = key);
        Ok((KeyList::new(keys)?, self.operations.as_bytes()))
    }

    /// Returns the operations as indexes into `keys`, which must have every key that they name.
    pub fn resolve_keys(&self, keys: &KeyList) -> Result<TransactionBuffer> {
        self.check_no_release()?;
        let ids = self.assign_ids(keys, |key| Err(Error::unknown_key(key)))?;
        Ok(self.encode_operations(&ids, &KeyPreamble::default()))
    }

    /// Returns the transaction for an executor. It names the keys outside `original_keys` by text.
    pub fn resolve_for_executor(&self, original_keys: &KeyList) -> Result<TransactionBuffer> {
        let mut preamble = KeyPreamble::default();
        let ids = self.assign_ids(original_keys, |key| Ok(preamble.push_name(key)?))?;
        preamble.releases.extend(self.releases.iter().map(|&index| ids[usize::from(index)]));
        Ok(self.encode_operations(&ids, &preamble))
    }

    fn check_no_release(&self) -> Result<()> {
        match self.releases.is_empty() {
            true => Ok(()),
            false => Err(Error::invalid("only a transaction on an executor can release a key")),
        }
    }

    /// Returns, by index, each key's position in `keys`, or else what `name_key` returns.
    fn assign_ids<'a>(
        &'a self,
        keys: &KeyList,
        mut name_key: impl FnMut(&'a str) -> Result<RecordIndex>,
    ) -> Result<Vec<RecordIndex>> {
        let mut ids = vec![RecordIndex::MAX; self.indexes.len()];
        for (key, id) in keys.iter().zip(0..) {
            self.indexes.get(key).into_iter().for_each(|&index| ids[index] = id);
        }
        for (key, &index) in self.indexes.iter() {
            if ids[index] == RecordIndex::MAX {
                ids[index] = name_key(key)?;
            }
        }
        Ok(ids)
    }

    fn encode_operations(
        &self,
        ids: &[RecordIndex],
        preamble: &KeyPreamble<'_>,
    ) -> TransactionBuffer {
        let resolve = |index: &mut RecordIndex| *index = ids[usize::from(*index)];
        let mut buffer = TransactionBuffer::new();
        buffer.prepend_preamble(preamble);
        for mut operation in decode_operations(self.operations.as_bytes()).flatten() {
            match &mut operation {
                Operation::Transfer { record, target, .. } => {
                    resolve(record);
                    resolve(target);
                }
                Operation::Patch { record, .. }
                | Operation::Put { record, .. }
                | Operation::Delete { record }
                | Operation::Add { record, .. }
                | Operation::Credit { record, .. }
                | Operation::ExpectValue { record, .. }
                | Operation::ExpectVersion { record, .. }
                | Operation::ExpectAbsent { record } => resolve(record),
            }
            buffer.push(operation);
        }
        buffer
    }

    /// Returns the keys that the operations name besides `locked_keys`, and the operations as
    /// indexes into `locked_keys` followed by those.
    pub fn resolve_with_unlocked_keys(
        &self,
        locked_keys: &KeyList,
    ) -> Result<(KeyList, TransactionBuffer)> {
        let mut unlocked = Vec::new();
        self.assign_ids(locked_keys, |key| {
            unlocked.push(key);
            Ok(0)
        })?;
        let all_keys = KeyList::new(locked_keys.iter().chain(unlocked.iter().copied()))?;
        Ok((KeyList::new(unlocked)?, self.resolve_keys(&all_keys)?))
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    /// Returns the index by which an operation for [`push`](Self::push) names `key`. An index beyond
    /// `RecordIndex` is never used: no `KeyList` has that many keys.
    pub fn intern_key(&mut self, key: &str) -> RecordIndex {
        let next_index = self.indexes.len();
        *self.indexes.get_or_insert_with(key.to_owned(), || next_index) as RecordIndex
    }

    pub fn push(mut self, operation: Operation<'_>) -> Self {
        self.operations.push(operation);
        self
    }
}

/// A reusable transaction for [`Delegation::submit`](crate::Delegation::submit). A record is named
/// by its index in the delegation's keys, which
/// [`Delegation::get_record_index`](crate::Delegation::get_record_index) looks up once.
#[derive(Clone, Debug, Default)]
pub struct TransactionBuffer {
    encoding: Vec<u8>,
    has_version_guard: bool,
}

impl TransactionBuffer {
    pub fn new() -> Self {
        Self::default()
    }

    /// Removes the operations and keeps the allocation.
    #[inline]
    pub fn clear(&mut self) -> &mut Self {
        self.encoding.clear();
        self.has_version_guard = false;
        self
    }

    #[inline]
    pub fn push(&mut self, operation: Operation<'_>) -> &mut Self {
        self.has_version_guard |= matches!(operation, Operation::ExpectVersion { .. });
        operation.encode(&mut self.encoding);
        self
    }

    #[inline]
    pub fn put(&mut self, record: RecordIndex, value: &[u8]) -> &mut Self {
        self.push(Operation::Put { record, value })
    }

    #[inline]
    pub fn patch(&mut self, record: RecordIndex, offset: u32, bytes: &[u8]) -> &mut Self {
        self.push(Operation::Patch { record, offset, bytes })
    }

    pub fn add(&mut self, record: RecordIndex, delta: i64) -> &mut Self {
        self.push(Operation::Add { record, offset: 0, delta })
    }

    pub fn transfer(&mut self, source: RecordIndex, target: RecordIndex, amount: u64) -> &mut Self {
        self.push(Operation::Transfer {
            record: source,
            offset: 0,
            target,
            target_offset: 0,
            amount,
        })
    }

    /// Replaces the operations with a call of the delegation's program. Whatever is pushed after
    /// this extends `input`, so [`clear`](Self::clear) must come first.
    #[inline]
    pub fn set_call(&mut self, input: &[u8]) -> &mut Self {
        self.clear().encoding.push(leasehold_protocol::CALL_MARKER);
        self.encoding.extend_from_slice(input);
        self
    }

    /// As [`Transaction::credit`].
    pub fn credit(&mut self, source: RecordIndex, target: &str, amount: u64) -> &mut Self {
        self.push(Operation::Credit { record: source, target, amount })
    }

    /// Lets the operations name added keys and keys under a prefix, and releases keys. Call it at
    /// most once after `clear`.
    #[inline]
    pub fn prepend_preamble(&mut self, preamble: &KeyPreamble<'_>) -> &mut Self {
        let operation_bytes = self.encoding.len();
        preamble.encode(&mut self.encoding);
        self.encoding.rotate_left(operation_bytes);
        self
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.encoding
    }

    pub(crate) fn has_version_guard(&self) -> bool {
        self.has_version_guard
    }
}

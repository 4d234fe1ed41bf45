//! Record values, as the ledger and executors return them.

use std::sync::Arc;

use leasehold_protocol::wire::Snapshot;
use leasehold_protocol::{
    self as protocol, CommittedState, DelegationNumber, FIRST_NAMED_ID, Height, KeyList,
    KeyPreamble, KeyTable, RecordIndex, RecordSet, Sequence, Version, apply_update_delta,
    visit_changes,
};

use crate::{Error, Result, Update};

/// Ledger records at one height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Records {
    pub height: Height,
    pub keys: KeyList,
    /// In the order of `keys`.
    pub records: protocol::Records,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub key: &'a str,
    /// `value` and `version` are `None` if the record is absent.
    pub value: Option<&'a [u8]>,
    pub version: Option<Version>,
    /// The active delegation that locks the key, and the sequence of its last checkpoint.
    pub delegation: Option<(DelegationNumber, Sequence)>,
    /// The sum of the credits that have yet to be added to the record, up to `u64::MAX`.
    pub held_credit: u64,
    /// The part of that sum beyond `u64::MAX`.
    pub held_credit_excess: u128,
    /// Present if `held_credit` is not 0.
    pub hold_reason: Option<protocol::CreditHold>,
    /// This client may not read the record. It then looks absent, but may be present.
    pub is_private: bool,
}

impl Records {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Record<'_>> {
        let values = self.records.values.iter().zip(&self.records.metadata);
        self.keys.iter().zip(values).map(|(key, (value, metadata))| Record {
            key,
            value,
            version: metadata.version,
            delegation: metadata.delegation,
            held_credit: metadata.held_credit,
            held_credit_excess: metadata.held_credit_excess,
            is_private: metadata.is_private,
            hold_reason: metadata.hold_reason,
        })
    }

    /// Returns `None` if `key` was not read.
    pub fn get_record(&self, key: &str) -> Option<Record<'_>> {
        self.iter().find(|record| record.key == key)
    }

    pub fn get_value(&self, key: &str) -> Option<&[u8]> {
        self.get_record(key)?.value
    }

    /// Returns the integer at offset 0, which is 0 for an absent record. Returns `None` if `key`
    /// was not read, is private, or has a value shorter than 8 bytes.
    pub fn get_integer(&self, key: &str) -> Option<u64> {
        decode_integer(self.get_record(key).filter(|record| !record.is_private)?.value)
    }
}

/// All records of a delegation at one sequence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub delegation: DelegationNumber,
    pub sequence: Sequence,
    /// False for applied state that a revert can still roll back.
    pub is_committed: bool,
    /// The keys that the delegation holds at this point, which are those of `key_table`.
    pub keys: KeyList,
    pub key_table: KeyTable,
    /// In the order of `keys`.
    pub values: RecordSet,
    /// In the order of `keys` for state from an executor, and empty for a ledger checkpoint.
    pub versions: Vec<Version>,
}

impl State {
    pub fn from_checkpoint(delegation: DelegationNumber, checkpoint: CommittedState) -> Self {
        let CommittedState { sequence, keys: key_table, records, .. } = checkpoint;
        let keys = key_table.get_keys().clone();
        let values = Arc::unwrap_or_clone(records);
        Self {
            delegation,
            sequence,
            is_committed: true,
            keys,
            key_table,
            values,
            versions: Vec::new(),
        }
    }

    pub(crate) fn from_snapshot(
        delegation: DelegationNumber,
        Snapshot { sequence, keys: key_table, records: values, versions }: Snapshot,
        is_committed: bool,
    ) -> Self {
        let keys = key_table.get_keys().clone();
        Self { delegation, sequence, is_committed, keys, key_table, values, versions }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, Option<&[u8]>)> {
        self.keys.iter().zip(self.values.iter())
    }

    pub fn get_value(&self, key: &str) -> Option<&[u8]> {
        self.values.get_value(self.key_table.find_key(key)?)
    }

    /// As [`Records::get_integer`]. An absent record under an owned prefix is 0 too.
    pub fn get_integer(&self, key: &str) -> Option<u64> {
        if self.key_table.find_prefix(key).is_some() {
            return decode_integer(self.get_value(key));
        }
        decode_integer(self.values.get_value(self.key_table.find_key(key)?))
    }

    /// Returns `None` for an absent record, and for a ledger checkpoint.
    pub fn get_version(&self, key: &str) -> Option<Version> {
        let index = self.key_table.find_key(key)?;
        self.values.get_value(index).and(self.versions.get(usize::from(index)).copied())
    }

    pub fn get_position(&self) -> protocol::UpdatePosition {
        let (Self { delegation, sequence, .. }, addition_count) =
            (self, self.key_table.get_addition_count());
        protocol::UpdatePosition { delegation: *delegation, sequence: *sequence, addition_count }
    }

    pub fn includes_update(&self, update: &Update) -> bool {
        match update.addition {
            Some(id) => id.number <= self.key_table.get_addition_count(),
            None => update.sequence <= self.sequence,
        }
    }

    /// Returns the ascending indexes of the records that `update` has written. This state is the
    /// result of that update, so it lacks those that have left the delegation.
    pub fn list_written_indexes(&self, update: &Update) -> Vec<RecordIndex> {
        let (preamble, tokens) = KeyPreamble::split(&update.delta).unwrap_or_default();
        let mut indexes = Vec::new();
        // `apply_update` has accepted the delta.
        let _ = visit_changes(tokens, &mut |id, _| {
            indexes.extend(match id {
                ..FIRST_NAMED_ID => self.key_table.resolve_id(id).ok(),
                _ => {
                    (preamble.find_key(&self.keys, id)).and_then(|key| self.key_table.find_key(key))
                }
            });
            Ok(())
        });
        if !indexes.is_sorted() {
            protocol::sort_items(&mut indexes);
        }
        indexes.dedup();
        indexes
    }

    /// Advances the state of [`Event::Opened`](crate::Event::Opened) or of a read by one update.
    /// Ignores an update that the state includes, and fails if one in between is missing.
    pub fn apply_update(&mut self, update: &Update) -> Result<()> {
        if self.includes_update(update) {
            return Ok(());
        }
        let (sequence, addition_count) = (self.sequence, self.key_table.get_addition_count());
        let is_next = match update.addition {
            Some(id) => (update.sequence, id.number) == (sequence, addition_count + 1),
            None => update.sequence == sequence + 1,
        };
        if !is_next {
            return Err(Error::Refused(protocol::Error::Gap { oldest: update.sequence.0 }));
        }
        let has_versions = self.versions.len() == self.values.len();
        let versions = (&mut self.versions, update.get_version(self.delegation));
        apply_update_delta(&mut self.key_table, &mut self.values, versions, &update.delta)?;
        if !has_versions {
            self.versions.clear();
        }
        if let Some(id) = update.addition {
            self.key_table = self.key_table.clone().with_addition_count(id.number);
        }
        self.keys = self.key_table.get_keys().clone();
        self.sequence = update.sequence;
        self.is_committed = false;
        Ok(())
    }
}

pub fn find_key(keys: &KeyList, key: &str) -> Option<RecordIndex> {
    keys.iter().position(|candidate| candidate == key).map(|index| index as RecordIndex)
}

fn decode_integer(value: Option<&[u8]>) -> Option<u64> {
    value.map_or(Some(0), |bytes| bytes.first_chunk().copied().map(u64::from_le_bytes))
}

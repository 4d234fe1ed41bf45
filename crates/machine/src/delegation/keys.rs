//! The changes of a delegation's keys: additions, releases, and records under an owned prefix.
//!
//! This part of [`DelegationMachine`] has its own file because most transactions never reach it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use leasehold_protocol::limits::{DELEGATED_RECORD_BYTES, MAX_RECORDS};
use leasehold_protocol::wire::{append_value, decode_value};
use leasehold_protocol::{
    AdditionEntry, AdditionGrant, AdditionId, EncodedKey, Error, FIRST_NAMED_ID, KeyBinding,
    KeyChanges, KeyDifference, KeyIdentity, KeyPreamble, KeyTable, LogEntry, Operation,
    RecordIndex, RecordSet, Sequence, TemporaryRecords, TransactionEntry, Version, apply_write_set,
    check_limit, decode_balance, iterate_credits,
};
use serde::{Deserialize, Serialize};

use super::{Applied, DelegationMachine, DelegationSize, Submission, count_key_charge};
use crate::version::{CompactVersion, create_deposit_version};
use crate::{Changes, Constraints, Transition, Writer};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeyState {
    /// By ascending sequence. Until it is unlocked, each counts toward the delegation's limits.
    releases: Vec<Release>,
    refund_sources: Vec<String>,
    /// See [`super::late_fees`].
    pub deposit_targets: BTreeSet<String>,
    pub temporary: TemporaryRecords,
}

/// A record that has left the delegation, and that the ledger has yet to unlock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Release {
    sequence: Sequence,
    key: String,
    value: Option<Bytes>,
    byte_count: u32,
}

impl Release {
    fn new(sequence: Sequence, keys: &KeyTable, records: &RecordSet, index: RecordIndex) -> Self {
        let value = records.get_value(index).map(Bytes::copy_from_slice);
        let byte_count =
            keys.get_identity(index).count_bytes() + value.as_ref().map_or(0, Bytes::len);
        let key = keys.get_keys().get_key(index).to_owned();
        Self { sequence, key, value, byte_count: byte_count as u32 }
    }
}

impl DelegationMachine {
    /// Whether the last transaction released a key.
    #[inline]
    pub fn has_just_released(&self) -> bool {
        self.get_releases().last().is_some_and(|release| release.sequence == self.sequence)
    }

    /// Whether the ledger has yet to unlock a released key.
    pub fn has_pending_releases(&self) -> bool {
        !self.get_releases().is_empty()
    }

    /// Returns how a checkpoint changes the keys of the committed one, which has `base_keys` at
    /// `base_sequence`, if it does. Also returns the sources of [`KeyChanges::compare_tables`].
    #[inline]
    pub fn compare_keys(
        &self,
        base_keys: &KeyTable,
        base_sequence: Sequence,
    ) -> Option<(Box<KeyChanges>, Vec<RecordIndex>)> {
        if self.keys == *base_keys {
            return None;
        }
        let (mut changes, sources) = KeyChanges::compare_tables(base_keys, &self.keys);
        // A promoted standby may not have been told of the last unlock.
        for Release { key, value, .. } in
            self.get_releases().iter().filter(|it| it.sequence > base_sequence)
        {
            changes
                .released
                .push((EncodedKey::new(&self.keys, self.keys.identify_key(key)), value.clone()));
        }
        Some((changes.into(), sources))
    }

    #[inline]
    fn get_releases(&self) -> &[Release] {
        self.key_state.as_ref().map_or(&[], |state| &state.releases)
    }

    /// Adds the name's next addition, or declines it: see `encode_addition`. Returns `None` once the
    /// delegation is ending, and the addition then stays on the ledger. `buffer` is scratch space.
    pub fn apply_addition<'a>(
        &mut self,
        grant: &AdditionGrant,
        max_bytes: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Option<AdditionEntry<'a>> {
        if self.ending.is_some() {
            return None;
        }
        buffer.clear();
        let (addition, fits) =
            (&grant.addition, self.encode_addition(grant, max_bytes, buffer).is_some());
        let write_length = buffer.len();
        append_value(buffer, &if fits { &addition.refund_sources[..] } else { &[] });
        let source_end = buffer.len();
        let targets = grant.deposits.iter().filter(|_| fits).map(|(target, _)| target);
        append_value(buffer, &Vec::from_iter(targets));
        let ((writes, refund_sources), (height, index)) =
            (buffer[..source_end].split_at(write_length), addition.version);
        let number = self.keys.get_addition_count() + 1;
        let version = match grant.deposits.is_empty() {
            true => Version::Ledger { height, index },
            false => create_deposit_version(self.number, number),
        };
        let id = AdditionId { number, version };
        let entry =
            AdditionEntry { id, writes, refund_sources, deposit_targets: &buffer[source_end..] };
        self.replay_addition(&entry).expect("the ledger adds only keys that are not held");
        Some(entry)
    }

    /// Appends the write set of an addition to `buffer`. Appends nothing and returns `None` if it
    /// exceeds `max_bytes` or the number of records, if the target of a deposit cannot take it, or
    /// if such a target or the source of a refund has been released.
    fn encode_addition(
        &self,
        AdditionGrant { addition, deposits }: &AdditionGrant,
        max_bytes: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<()> {
        let is_held =
            |key: &str| self.keys.find_key(key).is_some() || self.keys.find_prefix(key).is_some();
        let mut record_count = self.count_records() + addition.keys.len();
        let mut byte_count = self.get_byte_count() + addition.count_bytes(&self.keys);
        let mut totals = BTreeMap::new();
        for (key, amount) in deposits {
            let total: &mut u64 = totals.entry(key.as_str()).or_default();
            *total = total.checked_add(*amount).filter(|_| is_held(key))?;
        }
        let mut balances = Vec::new();
        for (&key, &amount) in &totals {
            let index = self.keys.find_key(key);
            let value = index.and_then(|index| self.records.get_value(index));
            balances
                .push((value.is_some(), decode_balance(value)?.checked_add(amount)?.to_le_bytes()));
            record_count += usize::from(index.is_none());
            byte_count += index.map_or(KeyIdentity::Named(key).count_bytes(), |_| 0)
                + value.map_or(size_of::<u64>(), |_| 0);
        }
        let has_source =
            |source: &String| addition.keys.iter().any(|key| key == source) || is_held(source);
        let has_sources = addition.refund_sources.iter().all(has_source);
        (has_sources && record_count <= MAX_RECORDS && byte_count <= max_bytes).then_some(())?;

        let names = addition.keys.iter().chain(totals.into_keys()).collect();
        KeyPreamble { names, ..KeyPreamble::default() }.encode(buffer);
        let mut ids = FIRST_NAMED_ID..;
        for (value, record) in addition.records.iter().zip(&mut ids) {
            value.inspect(|value| Operation::Put { record, value }.encode(buffer));
        }
        for ((is_present, bytes), record) in balances.iter().zip(ids) {
            match is_present {
                true => Operation::Patch { record, offset: 0, bytes }.encode(buffer),
                false => Operation::Put { record, value: bytes }.encode(buffer),
            }
        }
        Some(())
    }

    /// Forgets the releases that a checkpoint at `sequence` has committed, if there are any.
    pub fn complete_releases(&mut self, sequence: Sequence) -> Option<LogEntry<'static>> {
        let releases = &mut self.key_state.as_mut()?.releases;
        let count = releases.partition_point(|release| release.sequence <= sequence);
        releases.drain(..count);
        self.count_key_bytes();
        (count > 0).then_some(LogEntry::KeysUnlocked(sequence))
    }

    pub(super) fn replay_addition(&mut self, entry: &AdditionEntry<'_>) -> Result<(), Error> {
        let number = entry.id.number;
        if number != self.keys.get_addition_count() + 1 {
            return Err(Error::Invalid(format!(
                "addition {number} of {} is not the next",
                self.number
            )));
        }
        self.replay_writes(entry.writes, CompactVersion::from_version(entry.id.version))?;
        self.keys = std::mem::take(&mut self.keys).with_addition_count(number);
        self.add_refund_sources(decode_value(entry.refund_sources)?);
        self.add_deposit_targets(decode_value(entry.deposit_targets)?);
        Ok(())
    }

    pub(super) fn add_refund_sources(&mut self, keys: Vec<String>) {
        if !keys.is_empty() {
            self.key_state.get_or_insert_default().refund_sources.extend(keys);
        }
    }

    /// Applies the write set of an addition, or of the next transaction.
    #[inline]
    pub(super) fn replay_writes(
        &mut self,
        writes: &[u8],
        version: CompactVersion,
    ) -> Result<(), Error> {
        let Self { keys, records, versions, key_state, sequence, .. } = self;
        apply_write_set(keys, records, (versions, version), writes, |keys, records, index| {
            let release = Release::new(*sequence + 1, keys, records, index);
            key_state.get_or_insert_default().releases.push(release);
        })?;
        if KeyPreamble::is_present(writes) {
            self.count_key_bytes();
        }
        Ok(())
    }

    /// The part of `apply_transaction` for one with a preamble.
    #[inline(never)]
    pub(super) fn apply_with_preamble<'a>(
        &mut self,
        transition: &'a mut Transition,
        writer: Writer,
        &Submission { number, operations, result }: &Submission<'a>,
        check_size: &dyn Fn(DelegationSize) -> Result<(), Error>,
    ) -> Result<Applied<'a>, Error> {
        let binding = KeyBinding::new(operations, &self.keys, false)?;
        let old_count = self.records.len();
        binding.extend_records(&mut self.records);
        let has_version = |index: RecordIndex, version| {
            self.versions[usize::from(index)].to_version(self.number) == version
        };
        let constraints = Constraints {
            keys: &self.keys,
            binding: Some(&binding),
            has_version,
            check_size: (),
            allows_overlapping_transfers: false,
            allows_credits: result.is_some(),
            temporary: self.key_state.as_ref().map(|state| &state.temporary),
        };
        let applied = transition.apply_tentatively(&mut self.records, operations, &constraints);
        let checked = applied.and_then(|verbatim| {
            let difference = binding.compute_difference(&self.keys, &self.records);
            self.check_difference(&binding, &difference)?;
            let byte_count = self.records.get_value_bytes() + self.key_bytes as usize;
            let overhead_bytes = (self.overhead_bytes as usize)
                .strict_add_signed(count_overhead_growth(&difference));
            check_size(DelegationSize::new(
                byte_count.strict_add_signed(difference.key_byte_growth),
                overhead_bytes,
            ))?;
            Ok((verbatim, difference))
        });
        let (verbatim, difference) = checked.inspect_err(|_| {
            transition.roll_back(&mut self.records);
            self.records.truncate(old_count);
        })?;

        let sequence = self.sequence + 1;
        let version = CompactVersion::from_sequence(sequence);
        let write_count = transition.iterate_indexes().len();
        for index in transition.iterate_indexes() {
            self.versions.get_mut(usize::from(index)).into_iter().for_each(|it| *it = version);
        }
        for &index in binding.get_released() {
            let release = Release::new(sequence, &self.keys, &self.records, index);
            self.key_state.get_or_insert_default().releases.push(release);
        }
        let old_keys = self.keys.clone();
        (difference.apply_to(&mut self.keys, &mut self.records, (&mut self.versions, version)))
            .expect("the resulting keys were checked");
        self.records.reclaim_space();
        self.count_key_bytes();
        transition.map_credit_sources(|index| {
            self.keys.find_key(binding.get_key(&old_keys, index)).expect("the source is kept")
        });
        let Changes { write_set: writes, credits, .. } = transition.collect_changes(verbatim);
        let origin = self.complete_transaction((writer, number), result, credits);
        Ok(Applied {
            entry: TransactionEntry { sequence, origin, writes, result, credits },
            write_count,
        })
    }

    fn check_difference(
        &self,
        binding: &KeyBinding<'_>,
        difference: &KeyDifference<'_>,
    ) -> Result<(), Error> {
        let record_count = self.count_records().strict_add_signed(difference.record_growth);
        if let Some(key) =
            difference.find_inserted_key(&self.keys).filter(|_| record_count > MAX_RECORDS)
        {
            check_limit(&format!("the number of records with {key:?}"), record_count, MAX_RECORDS)?;
        }
        let refund_sources = self.key_state.as_ref().map_or(&[][..], |state| &state.refund_sources);
        let mut released =
            binding.get_released().iter().map(|&index| binding.get_key(&self.keys, index));
        if let Some(key) = released.find(|key| refund_sources.iter().any(|source| source == key)) {
            return Err(Error::Invalid(format!(
                "key {key:?} cannot be released, because a refund is paid from it"
            )));
        }
        for credit in iterate_credits(binding.operations) {
            let index = binding.resolve_id(&self.keys, credit.source)?;
            if !difference.keeps_record(&self.keys, index) {
                let key = binding.get_key(&self.keys, index);
                return Err(Error::Invalid(format!(
                    "key {key:?} pays a credit, so it must stay in the delegation"
                )));
            }
        }
        Ok(())
    }

    fn count_records(&self) -> usize {
        self.keys.get_keys().len() + self.get_releases().len()
    }

    pub(super) fn count_key_bytes(&mut self) {
        let released_bytes: u32 =
            self.get_releases().iter().map(|release| release.byte_count).sum();
        self.key_bytes = self.keys.get_named_bytes() as u32 + released_bytes;
        self.overhead_bytes =
            (count_key_charge(self.keys.get_keys()) - self.keys.get_named_bytes()) as u32;
    }
}

/// Returns the change of `count_key_charge` beyond `key_byte_growth`.
fn count_overhead_growth(difference: &KeyDifference<'_>) -> isize {
    let &KeyDifference { record_growth, key_byte_growth, .. } = difference;
    let text_growth =
        key_byte_growth - record_growth * KeyIdentity::Named("").count_bytes() as isize;
    2 * text_growth + record_growth * DELEGATED_RECORD_BYTES as isize - key_byte_growth
}

//! The part of a checkpoint that changes its delegation's keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::{CheckpointResult, Error, KeyChanges, RecordIndex, RecordSet};

use super::PendingBlock;
use super::cleanup::count_record_work;
use crate::contents::Contents;
use crate::delegation::Delegation;
use crate::lineage::Lineage;
use crate::logged_changes::{ChangedRecords, DelegationChange};
use crate::packed_version::{PackedVersion, pack_version};
use crate::records::RecordWrite;

/// A record as it was before the checkpoint.
#[derive(Clone, Copy)]
struct OldRecord<'a> {
    value: Option<&'a [u8]>,
    version: PackedVersion,
}

/// What a checkpoint changes in the record map.
#[derive(Default)]
pub(super) struct LockChanges {
    /// The records that were created under a prefix.
    created: Vec<String>,
    /// The added records that the checkpoint changes. Its delta treats them as absent before.
    changed_additions: Vec<String>,
    /// The records that were released, declined, or deleted under a prefix.
    unlocked: Vec<(String, Option<Bytes>, PackedVersion)>,
    /// The numbers of the additions that the executor declined.
    declined: Vec<u32>,
}

pub(super) struct KeyedResult {
    pub lineage: Arc<Lineage>,
    pub contents: Contents,
    /// Indexes of the new table.
    pub changed: Vec<RecordIndex>,
    pub locks: LockChanges,
}

/// A record that has its old value keeps its version. Every other one gets `version`. `decode`
/// applies the checkpoint's delta.
pub(super) fn apply_keyed_checkpoint(
    base: &Delegation,
    changes: &KeyChanges,
    version: PackedVersion,
    decode: impl Fn(&RecordSet) -> Result<CheckpointResult, Error>,
) -> Result<KeyedResult, Error> {
    let create_error = |problem: String| {
        Error::Invalid(format!("the checkpoint of delegation {} {problem}", base.get_number()))
    };
    let Lineage { table: old_table, additions, .. } = &*base.lineage;
    let covered_count = changes.addition_count.checked_sub(old_table.get_addition_count());
    let (covered, pending) = covered_count
        .and_then(|count| additions.split_at_checked(count as usize))
        .ok_or_else(|| create_error(format!("covers {} additions", changes.addition_count)))?;
    let (table, sources) = changes.apply_to(old_table)?;
    let mut base_records = RecordSet::clone(&base.contents.to_record_set());
    base_records.select_records(&sources);
    let result = decode(&base_records)?;

    // The locked records that are not in the new table yet. Those that remain are unlocked.
    let mut unplaced = BTreeMap::new();
    for addition in covered {
        let version = pack_version(addition.version.0, addition.version.1);
        let records = addition.records.iter().map(|value| OldRecord { value, version });
        unplaced.extend(addition.keys.iter().zip(records));
    }
    let old_versions = base.contents.get_versions();
    for &index in &changes.removed {
        let (value, version) = (base.contents.get_value(index), old_versions[usize::from(index)]);
        unplaced.insert(old_table.get_keys().get_key(index), OldRecord { value, version });
    }
    let choose_version = |old: OldRecord<'_>, value: Option<&[u8]>| {
        if old.value == value { old.version } else { version }
    };

    let (mut locks, mut versions) = (LockChanges::default(), Vec::with_capacity(sources.len()));
    for ((key, &source), index) in table.get_keys().iter().zip(&sources).zip(0..) {
        versions.push(match old_versions.get(usize::from(source)) {
            Some(&old) if result.changed.binary_search(&index).is_err() => old,
            Some(_) => version,
            None => match unplaced.remove(key) {
                Some(old) => {
                    let value = result.records.get_value(index);
                    locks.changed_additions.extend((old.value != value).then(|| key.to_owned()));
                    choose_version(old, value)
                }
                None if table.find_prefix(key).is_some() => {
                    locks.created.push(key.to_owned());
                    version
                }
                None => return Err(create_error(format!("inserts the unlocked key {key:?}"))),
            },
        });
    }
    for (key, value) in &changes.released {
        let key = key.to_text(old_table)?;
        let old = unplaced.remove(key.as_str()).filter(|_| table.find_prefix(&key).is_none());
        let old = old.ok_or_else(|| create_error(format!("cannot release key {key:?}")))?;
        locks.unlocked.push((key, value.clone(), choose_version(old, value.as_deref())));
    }
    for (addition, number) in covered.iter().zip(old_table.get_addition_count() + 1..) {
        locks.declined.extend(unplaced.contains_key(addition.keys.get_key(0)).then_some(number));
    }
    for (key, old) in unplaced {
        let value = old.value.filter(|_| table.find_prefix(key).is_none());
        locks.unlocked.push((key.to_owned(), value.map(Bytes::copy_from_slice), old.version));
    }

    let changed = result.changed;
    let contents = Contents::new(result.records, result.checksum, versions.into(), |index| {
        let shared = base.contents.find_shared(sources[usize::from(index)]);
        shared.filter(|_| changed.binary_search(&index).is_err())
    });
    Ok(KeyedResult {
        lineage: base.lineage.with_keys(table, pending.to_vec(), []),
        contents,
        changed,
        locks,
    })
}

impl PendingBlock {
    /// `row` is the result of the checkpoint, and has been stored.
    pub(super) fn store_lock_changes(&mut self, row: &Delegation, locks: LockChanges) {
        let LockChanges { created, changed_additions, unlocked, declined } = locks;
        let (origin, payer) = (row.assignment.origin, Some(row.lineage.owner));
        self.created_work += count_record_work(created.len(), 0);
        self.state.store_named_locks(created.iter().map(String::as_str), origin);
        let writes = unlocked.iter().map(|(key, value, version)| RecordWrite {
            key,
            value: value.as_deref(),
            version: *version,
            payer,
        });
        self.state.store_records(&writes.collect::<Vec<_>>());
        let mut keys: Vec<_> = unlocked.into_iter().map(|(key, ..)| key).collect();
        let released = keys.iter().filter(|key| row.lineage.table.find_prefix(key).is_none());
        self.settle_key_changes(row, &declined, &released.map(String::as_str).collect::<Vec<_>>());
        keys.extend(changed_additions);
        self.log.delegation_changes.push(DelegationChange::new(row, ChangedRecords::Keys(keys)));
    }
}

//! The delegation log: the ordered changes to one delegation's applied state.
//!
//! Acknowledgements, updates and checkpoints are derived from it.

use serde::{Deserialize, Serialize};

use crate::wire::SlotClaim;
use crate::{
    Error, KeyBinding, KeyPreamble, KeyTable, Operation, RecordId, RecordIndex, RecordSet,
    Sequence, SlotIndex, Version, decode_operations,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry<'a> {
    Transaction(#[serde(borrow)] TransactionEntry<'a>),
    Addition(#[serde(borrow)] AdditionEntry<'a>),
    /// A claim that succeeded. It takes no sequence number, and neither does a release.
    SlotClaimed(SlotClaim),
    SlotReleased(SlotIndex),
    /// The ledger has unlocked the keys that were released up to this sequence.
    KeysUnlocked(Sequence),
    /// The program has been told of this change, and its handler has failed or changed nothing.
    /// It takes no sequence number.
    Presence {
        slot: SlotIndex,
        is_connected: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionEntry<'a> {
    pub sequence: Sequence,
    pub origin: Origin,
    /// The input of [`apply_write_set`].
    #[serde(with = "serde_bytes")]
    pub writes: &'a [u8],
    /// Present if the transaction finished the delegation.
    #[serde(with = "serde_bytes")]
    pub result: Option<&'a [u8]>,
    /// The encoded credits of such a transaction. Their sources are record indexes.
    #[serde(with = "serde_bytes")]
    pub credits: &'a [u8],
}

/// Keys that the owner added on the ledger. It takes no sequence number, so a replay and a
/// checkpoint mean the same whether or not it came before them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdditionEntry<'a> {
    pub id: AdditionId,
    /// The input of [`apply_write_set`]. It is empty if the addition did not fit.
    #[serde(with = "serde_bytes")]
    pub writes: &'a [u8],
    /// The encoding of `KeyAddition::refund_sources`.
    #[serde(with = "serde_bytes")]
    pub refund_sources: &'a [u8],
    /// The encoding of the keys of `AdditionGrant::deposits`.
    #[serde(with = "serde_bytes")]
    pub deposit_targets: &'a [u8],
}

/// An addition's number within its name, and the version of the records that it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdditionId {
    pub number: u32,
    pub version: Version,
}

/// What caused a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The writer on `slot`, whose transaction `number` it is.
    Slot { slot: SlotIndex, number: u64 },
    /// The timer of the delegation's program. The numbers increase, and skip missed ticks.
    Timer { tick: u64 },
    /// The migration of a new program, which handles every later call.
    Upgrade { number: u32 },
    /// The program's handler for this change of its view of presence.
    Presence { slot: SlotIndex, is_connected: bool },
}

/// Applies a transaction's write set, and gives each written record `version`. `visit_release`
/// gets each released record after the last write, and before it is removed.
///
/// A write set has the encoding of a transaction, but only `Patch`, `Put` and `Delete`: guards are
/// omitted, and arithmetic is replaced by its result. So most transactions are their own write
/// set. An error means that `records` was not the preceding state, and leaves it partly written.
#[inline]
pub fn apply_write_set<V: Copy>(
    keys: &mut KeyTable,
    records: &mut RecordSet,
    versions: (&mut (impl AsMut<[V]> + FromIterator<V>), V),
    write_set: &[u8],
    visit_release: impl FnMut(&KeyTable, &RecordSet, RecordIndex),
) -> Result<(), Error> {
    apply_with_preamble(keys, records, versions, write_set, visit_release, apply_writes)
}

/// Returns the index of a record that is about to be written, and gives it its new version.
pub(crate) type StartWrite<'a> = dyn FnMut(RecordId) -> Result<RecordIndex, Error> + 'a;

/// Changes the keys as the preamble of `encoding` says. `apply_body` applies what follows that.
#[inline(always)]
pub(crate) fn apply_with_preamble<V: Copy>(
    keys: &mut KeyTable,
    records: &mut RecordSet,
    (versions, version): (&mut (impl AsMut<[V]> + FromIterator<V>), V),
    encoding: &[u8],
    mut visit_release: impl FnMut(&KeyTable, &RecordSet, RecordIndex),
    apply_body: impl FnOnce(&mut RecordSet, &[u8], &mut StartWrite<'_>) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut start_write = |index: RecordIndex, record_count: usize| {
        versions.as_mut().get_mut(usize::from(index)).into_iter().for_each(|old| *old = version);
        (usize::from(index) < record_count).then_some(index).ok_or_else(create_mismatch_error)
    };
    if !KeyPreamble::is_present(encoding) {
        let record_count = records.len();
        return apply_body(records, encoding, &mut |id| {
            start_write(keys.resolve_id(id)?, record_count)
        });
    }
    let binding = KeyBinding::new(encoding, keys, true)?;
    let is_in_range = |&index: &RecordIndex| usize::from(index) < keys.get_keys().len();
    if records.len() != keys.get_keys().len() || !binding.get_released().iter().all(is_in_range) {
        return Err(create_mismatch_error());
    }
    binding.extend_records(records);
    let record_count = records.len();
    apply_body(records, binding.operations, &mut |id| {
        start_write(binding.resolve_id(keys, id)?, record_count)
    })?;
    binding.get_released().iter().for_each(|&index| visit_release(keys, records, index));
    binding.compute_difference(keys, records).apply_to(keys, records, (versions, version))
}

pub(crate) fn create_mismatch_error() -> Error {
    Error::Malformed("the changes do not fit the records".to_owned())
}

#[inline(always)]
fn apply_writes(
    records: &mut RecordSet,
    writes: &[u8],
    start_write: &mut StartWrite<'_>,
) -> Result<(), Error> {
    for write in decode_operations(writes) {
        let write = write?;
        let index = start_write(write.get_header().1)?;
        match write {
            Operation::Patch { offset, bytes, .. } => (records.get_value_mut(index))
                .and_then(|value| value.get_mut(offset as usize..)?.get_mut(..bytes.len()))
                .ok_or_else(create_mismatch_error)?
                .copy_from_slice(bytes),
            Operation::Put { value, .. } => records.set_value(index, Some(value)),
            Operation::Delete { .. } => records.set_value(index, None),
            _ => return Err(create_mismatch_error()),
        }
    }
    Ok(())
}

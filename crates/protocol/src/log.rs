//! The delegation log: the ordered changes to one delegation's applied state.
//!
//! Acknowledgements, updates and checkpoints are derived from it.

use serde::{Deserialize, Serialize};

use crate::wire::SlotClaim;
use crate::{
    Error, KeyTable, Operation, RecordIndex, RecordSet, Sequence, SlotIndex, decode_operations,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry<'a> {
    Transaction(#[serde(borrow)] TransactionEntry<'a>),
    /// A claim that succeeded. It takes no sequence number, and neither does a release.
    SlotClaimed(SlotClaim),
    SlotReleased(SlotIndex),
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

/// What caused a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The writer on `slot`, whose transaction `number` it is.
    Slot { slot: SlotIndex, number: u64 },
}

/// Applies a transaction's write set, and reports each write's record, which may repeat.
///
/// A write set has the encoding of operations, but only `Patch`, `Put` and `Delete`: guards are
/// omitted, and arithmetic is replaced by its result. So most transactions are their own write
/// set. An error means that `records` was not the preceding state, and leaves it partly written.
#[inline]
pub fn apply_write_set(
    records: &mut RecordSet,
    keys: &KeyTable,
    writes: &[u8],
    mut report_write: impl FnMut(RecordIndex),
) -> Result<(), Error> {
    let create_error = || Error::Malformed("the write set does not fit the records".to_owned());
    for write in decode_operations(writes) {
        let write = write?;
        let index = keys.resolve_id(write.get_header().1)?;
        if usize::from(index) >= records.len() {
            return Err(create_error());
        }
        match write {
            Operation::Patch { offset, bytes, .. } => (records.get_value_mut(index))
                .and_then(|value| value.get_mut(offset as usize..)?.get_mut(..bytes.len()))
                .ok_or_else(create_error)?
                .copy_from_slice(bytes),
            Operation::Put { value, .. } => records.set_value(index, Some(value)),
            Operation::Delete { .. } => records.set_value(index, None),
            _ => return Err(create_error()),
        }
        report_write(index);
    }
    Ok(())
}

//! Applies operations to records atomically. The ledger, executors and subscribers all use it.

use crate::limits::{MAX_OPERATION_BYTES, MAX_RECORD_BYTES};
use crate::record_set::Span;
use crate::{
    Error, KeyList, Operation, OperationFailure, RecordIndex, RecordSet, Version, apply_overwrites,
    check_limit, decode_operations, integers_overlap,
};

/// What a transaction is checked against, besides the values of its records.
pub struct Constraints<'a, F: Fn(RecordIndex, Version) -> bool> {
    /// Names the records in errors.
    pub keys: &'a KeyList,
    /// True only for a block of format version 2, which was logged before they were refused.
    pub allows_overlapping_transfers: bool,
    /// The limit on the sum of the value lengths after the transaction.
    pub max_value_bytes: usize,
    /// Whether a record existed with this version before the transaction.
    pub has_version: F,
}

/// Reusable buffers for [`Transition::apply_operations`].
#[derive(Default)]
pub struct Transition {
    undo_log: Vec<Undo>,
    /// The overwritten bytes of all `Undo::Bytes` entries, in order.
    undo_bytes: Vec<u8>,
    changed: Vec<RecordIndex>,
}

enum Undo {
    Bytes { record: RecordIndex, offset: u32, length: u32 },
    Span { record: RecordIndex, span: Span },
}

enum Failure {
    Operation(RecordIndex, OperationFailure),
    Other(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl Transition {
    /// Applies all of `operations` or none. Returns the records that they wrote, with repeats.
    pub fn apply_operations(
        &mut self,
        records: &mut RecordSet,
        operations: &[u8],
        constraints: &Constraints<'_, impl Fn(RecordIndex, Version) -> bool>,
    ) -> Result<&[RecordIndex], Error> {
        check_limit("the operations' size in bytes", operations.len(), MAX_OPERATION_BYTES)?;
        self.changed.clear();
        let report_write = |record| self.changed.push(record);
        if records.get_value_bytes() <= constraints.max_value_bytes
            && apply_overwrites(records, operations, report_write).is_some()
        {
            return Ok(&self.changed);
        }
        self.undo_log.clear();
        self.undo_bytes.clear();
        let result = self.apply_each(records, operations, constraints);
        if result.is_err() {
            self.roll_back(records);
        }
        records.reclaim_space();
        result.map(|()| self.changed.as_slice())
    }

    fn apply_each(
        &mut self,
        records: &mut RecordSet,
        operations: &[u8],
        constraints: &Constraints<'_, impl Fn(RecordIndex, Version) -> bool>,
    ) -> Result<(), Error> {
        for (operation_index, operation) in decode_operations(operations).enumerate() {
            self.apply_operation(records, operation?, constraints).map_err(
                |failure| match failure {
                    Failure::Operation(record, cause) => Error::OperationFailed {
                        operation_index: operation_index as u32,
                        key: constraints.keys.get_key(record).to_owned(),
                        cause,
                    },
                    Failure::Other(error) => error,
                },
            )?;
        }
        check_limit(
            "the total size of the records in bytes",
            records.get_value_bytes(),
            constraints.max_value_bytes,
        )
    }

    #[inline(always)]
    fn apply_operation(
        &mut self,
        records: &mut RecordSet,
        operation: Operation<'_>,
        constraints: &Constraints<'_, impl Fn(RecordIndex, Version) -> bool>,
    ) -> Result<(), Failure> {
        let record = operation.get_header().1;
        check_index(records, record)?;
        let require = |holds: bool, cause| {
            if holds { Ok(()) } else { Err(Failure::Operation(record, cause)) }
        };
        match operation {
            Operation::Patch { offset, bytes, .. } => {
                self.patch_record(records, record, offset, bytes)
            }
            Operation::Put { value, .. } => {
                check_limit("the value's size in bytes", value.len(), MAX_RECORD_BYTES)?;
                self.replace_record(records, record, Some(value))
            }
            Operation::Delete { .. } => self.replace_record(records, record, None),
            Operation::Add { offset, delta, .. } => {
                self.add_integer(records, record, offset, delta.into())
            }
            Operation::Transfer { offset, target, target_offset, amount, .. } => {
                check_index(records, target)?;
                let is_overlapping = record == target && integers_overlap(offset, target_offset);
                require(
                    !is_overlapping || constraints.allows_overlapping_transfers,
                    OperationFailure::Overlap { offset, target_offset },
                )?;
                self.add_integer(records, record, offset, -i128::from(amount))?;
                self.add_integer(records, target, target_offset, amount.into())
            }
            Operation::ExpectValue { value, .. } => {
                require(records.get_value(record) == Some(value), OperationFailure::ValueMismatch)
            }
            Operation::ExpectVersion { version, .. } => require(
                (constraints.has_version)(record, version),
                OperationFailure::VersionMismatch,
            ),
            Operation::ExpectAbsent { .. } => {
                require(records.get_value(record).is_none(), OperationFailure::Present)
            }
        }
    }

    #[inline(always)]
    fn patch_record(
        &mut self,
        records: &mut RecordSet,
        record: RecordIndex,
        offset: u32,
        bytes: &[u8],
    ) -> Result<(), Failure> {
        let target = get_range(records, record, offset, bytes.len())?;
        self.undo_bytes.extend_from_slice(target);
        self.undo_log.push(Undo::Bytes { record, offset, length: bytes.len() as u32 });
        self.changed.push(record);
        target.copy_from_slice(bytes);
        Ok(())
    }

    fn replace_record(
        &mut self,
        records: &mut RecordSet,
        record: RecordIndex,
        value: Option<&[u8]>,
    ) -> Result<(), Failure> {
        match (records.get_value(record), value) {
            (Some(old), Some(new)) if old.len() == new.len() => {
                return self.patch_record(records, record, 0, new);
            }
            _ => self
                .undo_log
                .push(Undo::Span { record, span: records.relocate_value(record, value) }),
        }
        self.changed.push(record);
        Ok(())
    }

    fn add_integer(
        &mut self,
        records: &mut RecordSet,
        record: RecordIndex,
        offset: u32,
        delta: i128,
    ) -> Result<(), Failure> {
        if offset == 0 && records.get_value(record).is_none() {
            self.replace_record(records, record, Some(&[0; 8]))?;
        }
        let field = get_range(records, record, offset, 8)?;
        let balance = u64::from_le_bytes(field.try_into().expect("the range has 8 bytes"));
        let amount = delta.unsigned_abs() as u64;
        match u64::try_from(i128::from(balance) + delta) {
            Ok(result) => self.patch_record(records, record, offset, &result.to_le_bytes()),
            Err(_) if delta < 0 => Err(Failure::Operation(
                record,
                OperationFailure::InsufficientBalance { balance, amount },
            )),
            Err(_) => {
                Err(Failure::Operation(record, OperationFailure::Overflow { balance, amount }))
            }
        }
    }

    fn roll_back(&mut self, records: &mut RecordSet) {
        while let Some(undo) = self.undo_log.pop() {
            match undo {
                Undo::Span { record, span } => records.restore_span(record, span),
                Undo::Bytes { record, offset, length } => {
                    let start = self.undo_bytes.len() - length as usize;
                    let value = records.get_value_mut(record).expect("a patched record is present");
                    value[offset as usize..][..length as usize]
                        .copy_from_slice(&self.undo_bytes[start..]);
                    self.undo_bytes.truncate(start);
                }
            }
        }
    }
}

#[inline(always)]
fn check_index(records: &RecordSet, record: RecordIndex) -> Result<(), Error> {
    if usize::from(record) >= records.len() {
        return Err(Error::Invalid(format!(
            "record index {record} is not below the key count {}",
            records.len()
        )));
    }
    Ok(())
}

#[inline(always)]
fn get_range(
    records: &mut RecordSet,
    record: RecordIndex,
    offset: u32,
    length: usize,
) -> Result<&mut [u8], Failure> {
    let value = records
        .get_value_mut(record)
        .ok_or(Failure::Operation(record, OperationFailure::Absent))?;
    let end = offset as usize + length;
    let cause = OperationFailure::OutOfRange { end: end as u64, length: value.len() as u32 };
    value.get_mut(offset as usize..end).ok_or(Failure::Operation(record, cause))
}

//! Applies a transaction's operations to records, atomically and in one pass.

use leasehold_protocol::limits::{MAX_OPERATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::prefetch::PrefetchCursor;
use leasehold_protocol::varint::Reader;
use leasehold_protocol::{
    Error, KeyBinding, KeyTable, Operation, OperationFailure, RecordId, RecordIndex, RecordSet,
    TemporaryRecords, Version, check_limit, integers_overlap, iterate_credits,
};

use crate::undo::UndoLog;

const INTEGER_BYTES: usize = size_of::<u64>();

/// What a transaction is checked against, besides the values of its records.
pub struct Constraints<'a, 'b, V, S> {
    /// Has one key per record, other than the new keys of `binding`.
    pub keys: &'a KeyTable,
    /// Present if the transaction has a preamble.
    pub binding: Option<&'a KeyBinding<'b>>,
    /// Whether the record at an index, which existed before the transaction, had this version.
    pub has_version: V,
    /// Receives the sum of the value lengths after the last operation, and may refuse it.
    pub check_size: S,
    /// True only for a block of format version 2, which was logged before they were refused.
    pub allows_overlapping_transfers: bool,
    /// Whether the caller pays [`Changes::credits`].
    pub allows_credits: bool,
    /// The records that a transfer or a credit may not pay, if there are any.
    pub temporary: Option<&'a TemporaryRecords>,
}

impl<V, S> Constraints<'_, '_, V, S> {
    #[inline(always)]
    fn resolve_id(&self, id: RecordId) -> Result<RecordIndex, Error> {
        match self.binding {
            Some(binding) => binding.resolve_id(self.keys, id),
            None => self.keys.resolve_id(id),
        }
    }

    fn get_key(&self, index: RecordIndex) -> &str {
        match self.binding {
            Some(binding) => binding.get_key(self.keys, index),
            None => self.keys.get_keys().get_key(index),
        }
    }
}

/// Reusable buffers for [`Transition::apply_operations`].
#[derive(Default)]
pub struct Transition {
    undo_log: UndoLog,
    write_set: Vec<u8>,
    credits: Vec<u8>,
}

/// What a transaction wrote.
pub struct Changes<'a> {
    /// In the format of [`leasehold_protocol::apply_write_set`].
    pub write_set: &'a [u8],
    /// The encoded credits, whose sources are debited, and are indexes instead of IDs.
    pub credits: &'a [u8],
    undo_log: &'a UndoLog,
}

impl Changes<'_> {
    /// Returns the record of each write, so a record may repeat.
    #[inline]
    pub fn iterate_indexes(&self) -> impl ExactSizeIterator<Item = RecordIndex> {
        self.undo_log.iterate_indexes()
    }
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
    /// Spreads the prefetching of `buffer` over the next writes, and completes that of the last
    /// buffer. It changes no result: `journal/apply-path.md` has the gain.
    #[inline(always)]
    pub fn prefetch_during_writes(&mut self, buffer: &[u8]) {
        std::mem::replace(&mut self.undo_log.cursor, PrefetchCursor::new(buffer)).prefetch_rest();
    }

    /// Applies all of `operations` or none.
    #[inline(always)]
    pub fn apply_operations<'a>(
        &'a mut self,
        records: &mut RecordSet,
        operations: &'a [u8],
        constraints: &Constraints<
            '_,
            '_,
            impl Fn(RecordIndex, Version) -> bool,
            impl Fn(usize) -> Result<(), Error>,
        >,
    ) -> Result<Changes<'a>, Error> {
        let result =
            self.apply_tentatively(records, operations, constraints).and_then(|verbatim| {
                (constraints.check_size)(records.get_value_bytes()).map(|()| verbatim)
            });
        match result {
            Ok(_) => records.reclaim_space(),
            Err(_) => self.roll_back(records),
        }
        Ok(self.collect_changes(result?))
    }

    /// Applies the runs of short patches with which a write set starts, which are usually all of
    /// it. Returns the rest.
    #[inline(always)]
    pub(crate) fn replay_patch_runs<'a>(
        &mut self,
        records: &mut RecordSet,
        keys: &KeyTable,
        mut writes: &'a [u8],
    ) -> &'a [u8] {
        self.undo_log.start_transaction(writes.len());
        while let (1.., rest) =
            self.undo_log.apply_patch_run(records, keys.get_identity_count(), writes)
        {
            writes = rest;
        }
        writes
    }

    /// Undoes `apply_tentatively`, whether or not it failed.
    #[cold]
    pub(crate) fn roll_back(&mut self, records: &mut RecordSet) {
        self.undo_log.roll_back(records);
        records.reclaim_space();
    }

    pub(crate) fn iterate_indexes(&self) -> impl ExactSizeIterator<Item = RecordIndex> {
        self.undo_log.iterate_indexes()
    }

    pub(crate) fn map_credit_sources(&mut self, map: impl Fn(RecordIndex) -> RecordIndex) {
        for credit in iterate_credits(&std::mem::take(&mut self.credits)) {
            let (record, target, amount) = (map(credit.source), credit.target, credit.amount);
            Operation::Credit { record, target, amount }.encode(&mut self.credits);
        }
    }

    /// `verbatim` is the result of `apply_tentatively`.
    #[inline(always)]
    pub(crate) fn collect_changes<'a>(&'a mut self, verbatim: &'a [u8]) -> Changes<'a> {
        let mut write_set = verbatim;
        if !self.write_set.is_empty() {
            self.write_set.extend_from_slice(verbatim);
            write_set = &self.write_set;
        }
        Changes { write_set, credits: &self.credits, undo_log: &self.undo_log }
    }

    /// Applies `operations` up to the first that fails. Returns the last ones, which follow
    /// `self.write_set` unchanged in the write set.
    #[inline(always)]
    pub(crate) fn apply_tentatively<'a, S>(
        &mut self,
        records: &mut RecordSet,
        operations: &'a [u8],
        constraints: &Constraints<'_, '_, impl Fn(RecordIndex, Version) -> bool, S>,
    ) -> Result<&'a [u8], Error> {
        self.undo_log.start_transaction(operations.len().min(MAX_OPERATION_BYTES));
        self.write_set.clear();
        self.credits.clear();
        check_limit("the operations' size in bytes", operations.len(), MAX_OPERATION_BYTES)?;
        let mut remaining = constraints.binding.map_or(operations, |binding| {
            &operations[operations.len() - binding.operations.len()..]
        });
        let (mut verbatim, mut operation_index) = (operations, 0);
        let identity_count = constraints.keys.get_identity_count();
        while !remaining.is_empty() {
            let patch_count;
            (patch_count, remaining) =
                self.undo_log.apply_patch_run(records, identity_count, remaining);
            if patch_count == 0 {
                (remaining, verbatim) =
                    self.apply_next(records, remaining, verbatim, operation_index, constraints)?;
            }
            operation_index += patch_count.max(1);
        }
        Ok(verbatim)
    }

    /// Applies the first operation of `remaining`, which is a suffix of `verbatim`. Returns the
    /// next values of both.
    #[inline(never)]
    fn apply_next<'a, S>(
        &mut self,
        records: &mut RecordSet,
        remaining: &'a [u8],
        mut verbatim: &'a [u8],
        operation_index: usize,
        constraints: &Constraints<'_, '_, impl Fn(RecordIndex, Version) -> bool, S>,
    ) -> Result<(&'a [u8], &'a [u8]), Error> {
        let mut reader = Reader(remaining);
        let operation = Operation::decode(&mut reader)?;
        if !matches!(
            operation,
            Operation::Patch { .. } | Operation::Put { .. } | Operation::Delete { .. }
        ) {
            self.write_set.extend_from_slice(&verbatim[..verbatim.len() - remaining.len()]);
            verbatim = reader.0;
        }
        match self.apply_operation(records, operation, constraints) {
            Ok(()) => Ok((reader.0, verbatim)),
            Err(Failure::Other(error)) => Err(error),
            Err(Failure::Operation(index, cause)) => Err(Error::OperationFailed {
                operation_index: operation_index as u32,
                key: constraints.get_key(index).to_owned(),
                cause,
            }),
        }
    }

    #[inline(always)]
    fn apply_operation<S>(
        &mut self,
        records: &mut RecordSet,
        operation: Operation<'_>,
        constraints: &Constraints<'_, '_, impl Fn(RecordIndex, Version) -> bool, S>,
    ) -> Result<(), Failure> {
        let index = constraints.resolve_id(operation.get_header().1)?;
        let require = |holds: bool, cause| {
            if holds { Ok(()) } else { Err(Failure::Operation(index, cause)) }
        };
        match operation {
            Operation::Patch { offset, bytes, .. } => {
                get_range(records, index, offset, bytes.len())?;
                self.undo_log.overwrite_bytes(records, index, offset as usize, bytes);
            }
            Operation::Put { value, .. } => {
                check_limit("the value's size in bytes", value.len(), MAX_RECORD_BYTES)?;
                if records.get_value(index).is_some_and(|old| old.len() == value.len()) {
                    self.undo_log.overwrite_bytes(records, index, 0, value);
                } else {
                    self.undo_log.replace_value(records, index, Some(value));
                }
            }
            Operation::Delete { .. } => self.undo_log.replace_value(records, index, None),
            Operation::Add { record, offset, delta } => {
                self.add_integer(records, (record, index), offset, delta.into())?;
            }
            Operation::Transfer { record, offset, target, target_offset, amount } => {
                let target_index = constraints.resolve_id(target)?;
                if let Some(temporary) = constraints.temporary {
                    temporary.check_payment(constraints.get_key(target_index), target_offset)?;
                }
                let is_overlapping =
                    index == target_index && integers_overlap(offset, target_offset);
                require(
                    !is_overlapping || constraints.allows_overlapping_transfers,
                    OperationFailure::Overlap { offset, target_offset },
                )?;
                self.add_integer(records, (record, index), offset, -i128::from(amount))?;
                self.add_integer(records, (target, target_index), target_offset, amount.into())?;
            }
            Operation::Credit { record, target, amount } if constraints.allows_credits => {
                constraints.temporary.map_or(Ok(()), |it| it.check_payment(target, 0))?;
                self.add_integer(records, (record, index), 0, -i128::from(amount))?;
                Operation::Credit { record: index, target, amount }.encode(&mut self.credits);
            }
            Operation::Credit { .. } => {
                let message = "on an executor, only the transaction of a finish may have a credit";
                return Err(Error::Invalid(message.to_owned()).into());
            }
            Operation::ExpectValue { value, .. } => {
                require(records.get_value(index) == Some(value), OperationFailure::ValueMismatch)?;
            }
            Operation::ExpectVersion { version, .. } => {
                let has_version = self.undo_log.was_present(records, index)
                    && (constraints.has_version)(index, version);
                require(has_version, OperationFailure::VersionMismatch)?;
            }
            Operation::ExpectAbsent { .. } => {
                require(records.get_value(index).is_none(), OperationFailure::Present)?;
            }
        }
        Ok(())
    }

    /// Also appends the result to the write set.
    fn add_integer(
        &mut self,
        records: &mut RecordSet,
        (record, index): (RecordId, RecordIndex),
        offset: u32,
        delta: i128,
    ) -> Result<(), Failure> {
        let is_created = offset == 0 && records.get_value(index).is_none();
        let balance = if is_created {
            0
        } else {
            let field = get_range(records, index, offset, INTEGER_BYTES)?;
            u64::from_le_bytes(field.try_into().expect("the range has 8 bytes"))
        };
        let amount = delta.unsigned_abs() as u64;
        let sum = u64::try_from(i128::from(balance) + delta).map_err(|_| {
            let cause = match delta {
                ..0 => OperationFailure::InsufficientBalance { balance, amount },
                _ => OperationFailure::Overflow { balance, amount },
            };
            Failure::Operation(index, cause)
        })?;
        let bytes = &sum.to_le_bytes();
        if is_created {
            self.undo_log.replace_value(records, index, Some(bytes));
            Operation::Put { record, value: bytes }.encode(&mut self.write_set);
        } else {
            self.undo_log.overwrite_bytes(records, index, offset as usize, bytes);
            Operation::Patch { record, offset, bytes }.encode(&mut self.write_set);
        }
        Ok(())
    }
}

#[inline(always)]
fn get_range(
    records: &RecordSet,
    index: RecordIndex,
    offset: u32,
    length: usize,
) -> Result<&[u8], Failure> {
    let value =
        records.get_value(index).ok_or(Failure::Operation(index, OperationFailure::Absent))?;
    let end = offset as usize + length;
    let cause = OperationFailure::OutOfRange { end: end as u64, length: value.len() as u32 };
    value.get(offset as usize..end).ok_or(Failure::Operation(index, cause))
}

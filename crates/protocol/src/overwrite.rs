//! The common case of a transaction: it only overwrites bytes of existing records.
//!
//! Such a transaction can be validated before anything is written, so it needs no undo log, and
//! never waits for the old bytes to arrive from memory (see `journal/apply-path.md`).

use crate::limits::MAX_OPERATION_BYTES;
use crate::varint::Reader;
use crate::{Operation, OperationKind, RecordIndex, RecordSet, Scope};

struct Overwrite<'a> {
    kind: OperationKind,
    record: RecordIndex,
    offset: usize,
    bytes: &'a [u8],
}

/// Applies `operations` if each is a valid `Patch`, or a `Put` that keeps the record's length, and
/// returns their number. Otherwise it changes nothing, and [`crate::Transition`] must decide.
#[inline(always)]
pub fn apply_overwrites(
    records: &mut RecordSet,
    operations: &[u8],
    scope: Option<&Scope>,
    mut report_write: impl FnMut(RecordIndex),
) -> Option<usize> {
    if operations.len() > MAX_OPERATION_BYTES {
        return None;
    }
    let (mut remaining, mut operation_count) = (operations, 0);
    while !remaining.is_empty() {
        let Overwrite { kind, record, offset, bytes } = decode_overwrite(&mut remaining)?;
        let (length, end) = (records.find_value(record)?.len(), offset + bytes.len());
        let is_in_range = end == length || (end < length && kind == OperationKind::Patch);
        if !is_in_range || scope.is_some_and(|scope| !scope.allows_operation(kind, record)) {
            return None;
        }
        operation_count += 1;
    }
    remaining = operations;
    while !remaining.is_empty()
        && let Some(Overwrite { record, offset, bytes, .. }) = decode_overwrite(&mut remaining)
    {
        let value = records.get_value_mut(record).expect("the first pass found the record");
        copy_bytes(&mut value[offset..offset + bytes.len()], bytes);
        report_write(record);
    }
    Some(operation_count)
}

#[inline(always)]
fn decode_overwrite<'a>(input: &mut &'a [u8]) -> Option<Overwrite<'a>> {
    // A patch whose three varints have one byte each.
    if let Some((&header, rest)) = input.split_first_chunk::<4>()
        && u32::from_le_bytes(header) & 0x8080_80ff == OperationKind::Patch as u32
    {
        let [_, record, offset, length] = header;
        let (bytes, rest) = rest.split_at_checked(length.into())?;
        *input = rest;
        let kind = OperationKind::Patch;
        return Some(Overwrite { kind, record: record.into(), offset: offset.into(), bytes });
    }
    let (overwrite, rest) = decode_any_overwrite(input)?;
    *input = rest;
    Some(overwrite)
}

fn decode_any_overwrite(input: &[u8]) -> Option<(Overwrite<'_>, &[u8])> {
    let mut reader = Reader(input);
    let operation = Operation::decode(&mut reader).ok()?;
    let (offset, bytes) = match operation {
        Operation::Patch { offset, bytes, .. } => (offset as usize, bytes),
        Operation::Put { value, .. } => (0, value),
        _ => return None,
    };
    let (kind, record) = operation.get_header();
    Some((Overwrite { kind, record, offset, bytes }, reader.0))
}

/// Copies a short slice with two overlapping moves, which is faster than calling `memcpy`.
#[inline(always)]
fn copy_bytes(target: &mut [u8], source: &[u8]) {
    #[inline(always)]
    fn copy_ends<const N: usize>(target: &mut [u8], source: &[u8]) {
        let last = source.len() - N;
        target[..N].copy_from_slice(&source[..N]);
        target[last..last + N].copy_from_slice(&source[last..last + N]);
    }
    match source.len() {
        4..8 => copy_ends::<4>(target, source),
        8..=16 => copy_ends::<8>(target, source),
        17..=32 => copy_ends::<16>(target, source),
        _ => target.copy_from_slice(source),
    }
}

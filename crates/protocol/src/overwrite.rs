//! The common case of a transaction: it only overwrites bytes of existing records.
//!
//! Such a transaction can be validated before anything is written, so it needs no undo log, and
//! never waits for the old bytes to arrive from memory (see `journal/apply-path.md`).

use crate::limits::MAX_OPERATION_BYTES;
use crate::varint::Reader;
use crate::{Operation, OperationKind, RecordIndex, RecordSet};

/// The size of a patch's kind, record, offset and length, if each takes one byte.
const SHORT_HEADER_BYTES: usize = 4;

#[derive(Clone, Copy)]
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
    report_write: impl FnMut(RecordIndex),
) -> Option<usize> {
    if operations.len() > MAX_OPERATION_BYTES {
        return None;
    }
    let mut remaining = operations;
    let first = decode_overwrite(&mut remaining)?;
    if remaining.is_empty() {
        return apply_decoded(records, std::iter::once(Some(first)), report_write);
    }
    apply_many(records, operations, first.bytes.len(), report_write)
}

/// Is not inlined, so that its loops have all registers.
#[inline(never)]
fn apply_many(
    records: &mut RecordSet,
    mut operations: &[u8],
    first_length: usize,
    mut report_write: impl FnMut(RecordIndex),
) -> Option<usize> {
    // A tick often changes the same fields of many records. If all patches have one length, the
    // position of each is known without decoding the previous one.
    let patches = operations.chunks_exact(SHORT_HEADER_BYTES + first_length);
    if patches.remainder().is_empty() {
        let overwrites = patches.map(|patch| {
            let (&header, bytes) = patch.split_first_chunk()?;
            (is_short_patch(header) && usize::from(header[3]) == first_length)
                .then(|| Overwrite::from_short_patch(header, bytes))
        });
        if let Some(count) = apply_decoded(records, overwrites, &mut report_write) {
            return Some(count);
        }
    }
    let decode_next = move || (!operations.is_empty()).then(|| decode_overwrite(&mut operations));
    apply_decoded(records, std::iter::from_fn(decode_next), report_write)
}

/// Validates all of `overwrites`, and then writes them. An item of `None` is invalid.
#[inline(always)]
fn apply_decoded<'a>(
    records: &mut RecordSet,
    overwrites: impl Iterator<Item = Option<Overwrite<'a>>> + Clone,
    mut report_write: impl FnMut(RecordIndex),
) -> Option<usize> {
    let (spans, data) = records.get_buffers();
    let mut operation_count = 0;
    for overwrite in overwrites.clone() {
        let Overwrite { kind, record, offset, bytes } = overwrite?;
        let length = data.get(spans.get(usize::from(record))?.to_range())?.len();
        let end = offset + bytes.len();
        let is_in_range = end == length || (end < length && kind == OperationKind::Patch);
        if !is_in_range {
            return None;
        }
        operation_count += 1;
    }
    for overwrite in overwrites {
        let Overwrite { record, offset, bytes, .. } = overwrite.expect("the first pass decoded it");
        let start = spans[usize::from(record)].to_range().start + offset;
        copy_bytes(&mut data[start..start + bytes.len()], bytes);
        report_write(record);
    }
    Some(operation_count)
}

#[inline(always)]
fn is_short_patch(header: [u8; SHORT_HEADER_BYTES]) -> bool {
    u32::from_le_bytes(header) & 0x8080_80ff == OperationKind::Patch as u32
}

impl<'a> Overwrite<'a> {
    #[inline(always)]
    fn from_short_patch([_, record, offset, _]: [u8; SHORT_HEADER_BYTES], bytes: &'a [u8]) -> Self {
        Self { kind: OperationKind::Patch, record: record.into(), offset: offset.into(), bytes }
    }
}

#[inline(always)]
fn decode_overwrite<'a>(input: &mut &'a [u8]) -> Option<Overwrite<'a>> {
    let overwrite;
    (overwrite, *input) = match input.split_first_chunk() {
        Some((&header, rest)) if is_short_patch(header) => {
            let (bytes, rest) = rest.split_at_checked(header[3].into())?;
            (Overwrite::from_short_patch(header, bytes), rest)
        }
        _ => decode_any_overwrite(input)?,
    };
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

//! Turns what a call left in its frame into the operations of a transaction.

use std::ops::Range;

use leasehold_protocol::{CallEffects, CallEncoder, Error, Operation, RecordId, RecordIndex, Span};
use wide::u8x16;

use crate::Call;
use crate::frame::{ABSENT, get_table_range, iterate_table};
use crate::imports::get_guest_bytes;

/// Values are compared in words, so most patches have one of a few lengths, which apply fastest.
const WORD_BYTES: usize = 8;
const LINE_BYTES: usize = 64;

/// No byte of the frame outside `written` has changed.
pub(crate) fn encode_transaction(
    (memory, written): (&[u8], Range<usize>),
    dense_start: Option<usize>,
    call: &Call<'_>,
    effects: &CallEffects,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    let mut encoder = CallEncoder::new(call.keys);
    let record_count = call.records.len();
    let (spans, data) = call.records.get_buffers();
    // With an intact table, the values are where they were, and their addresses ascend.
    let is_table_intact = written.is_empty() || written.start >= get_table_range(record_count).end;
    let changed = match dense_start {
        _ if !is_table_intact => 0..record_count,
        Some(start) if call.keys.get_identity_count() == record_count => {
            let old = &data[..call.records.get_value_bytes()];
            let [first, end] =
                [written.start, written.end].map(|it| it.saturating_sub(start).min(old.len()));
            encode_dense_patches(spans, (old, &memory[start..][..old.len()]), first..end, output);
            0..0
        }
        _ => find_written_indexes(memory, written, record_count),
    };
    let table = iterate_table(memory, changed.clone());
    for ((index, span), (address, length)) in
        (changed.start as RecordIndex..).zip(&spans[changed]).zip(table)
    {
        let old = data.get(span.to_range());
        let new =
            (length != ABSENT).then(|| get_guest_bytes(memory, address, length)).transpose()?;
        // Naming a key costs bytes, so only a record without an ID is compared twice.
        if usize::from(index) >= call.keys.get_identity_count() && old == new {
            continue;
        }
        let record = encoder.identify_record(index)?;
        match (old, new) {
            (None, None) => {}
            (Some(old), Some(new)) if old.len() == new.len() => {
                find_changed_runs(
                    old,
                    new,
                    #[inline(always)]
                    |run| encode_patch(record, run.start, &new[run], output),
                );
            }
            _ => CallEncoder::encode_value(record, new, output)?,
        }
    }
    encoder.encode_effects(effects, output)
}

/// Returns the indexes from the first to the last record that overlaps `written`.
fn find_written_indexes(memory: &[u8], written: Range<usize>, record_count: usize) -> Range<usize> {
    let is_written = |(address, length): (u32, u32)| {
        length != ABSENT
            && written.start < (address + length) as usize
            && (address as usize) < written.end
    };
    let Some(start) = iterate_table(memory, 0..record_count).position(is_written) else {
        return 0..0;
    };
    let later = iterate_table(memory, start..record_count);
    start..start + later.take_while(|&(address, _)| (address as usize) < written.end).count()
}

/// Compares `range` of all values at once, which is faster than a comparison per record. Each
/// record's ID is its index, and its span is aligned to words.
#[inline(never)]
fn encode_dense_patches(
    spans: &[Span],
    (old, new): (&[u8], &[u8]),
    range: Range<usize>,
    output: &mut Vec<u8>,
) {
    let mut index = spans.partition_point(|span| span.to_range().end <= range.start);
    find_changed_runs(
        &old[range.clone()],
        &new[range.clone()],
        #[inline(always)]
        |run| {
            let (mut start, end) = (range.start + run.start, range.start + run.end);
            while start < end {
                while spans[index].to_range().end <= start {
                    index += 1;
                }
                let value = spans[index].to_range();
                let bytes = &new[start..end.min(value.end)];
                encode_patch(index as RecordId, start - value.start, bytes, output);
                start += bytes.len();
            }
        },
    );
}

/// Reports each run of words that differ, and perhaps an empty one. The slices have the same length.
#[inline(always)]
fn find_changed_runs(old: &[u8], new: &[u8], mut report_run: impl FnMut(Range<usize>)) {
    let ((old_lines, old_tail), (new_lines, new_tail)) =
        (old.as_chunks::<LINE_BYTES>(), new.as_chunks::<LINE_BYTES>());
    let (mut lines, mut offset, mut run) = (old_lines.iter().zip(new_lines), 0, 0..0);
    while offset < new.len() {
        let mut mask = match lines.next() {
            Some((old_line, new_line)) => compare_line(old_line, new_line),
            None => compare_tail(old_tail, new_tail),
        };
        while mask != 0 {
            let position = mask.trailing_zeros() as usize / WORD_BYTES * WORD_BYTES;
            if offset + position != run.end {
                report_run(run);
                run = offset + position..0;
            }
            run.end = offset + position + WORD_BYTES;
            mask &= !(0xff << position);
        }
        offset += LINE_BYTES;
    }
    report_run(run.start..run.end.min(new.len()));
}

/// Returns a bit per byte that differs.
#[inline(always)]
fn compare_line(old: &[u8; LINE_BYTES], new: &[u8; LINE_BYTES]) -> u64 {
    let pairs = old.as_chunks().0.iter().zip(new.as_chunks().0).rev();
    !pairs.fold(0, |mask, (&old, &new)| {
        mask << 16 | u64::from(u8x16::from_array(old).simd_eq(u8x16::from_array(new)).to_bitmask())
    })
}

/// For less than a line. Returns a bit in each word that differs.
#[inline(always)]
fn compare_tail(old: &[u8], new: &[u8]) -> u64 {
    let ((old_words, old_tail), (new_words, new_tail)) =
        (old.as_chunks::<WORD_BYTES>(), new.as_chunks::<WORD_BYTES>());
    let tail_bit = u64::from(old_tail.iter().ne(new_tail));
    let pairs = old_words.iter().zip(new_words).rev();
    pairs.fold(tail_bit, |mask, (old, new)| mask << WORD_BYTES | u64::from(old != new))
}

#[inline(always)]
fn encode_patch(record: RecordId, offset: usize, bytes: &[u8], output: &mut Vec<u8>) {
    let offset = offset as u32;
    match bytes.len() {
        0 => {}
        // With a constant length, the copy needs no call.
        WORD_BYTES => {
            Operation::Patch { record, offset, bytes: &bytes[..WORD_BYTES] }.encode(output)
        }
        _ => Operation::Patch { record, offset, bytes }.encode(output),
    }
}

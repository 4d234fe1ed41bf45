//! The frame of ABI version 1: a header, the record table, the input and the values.

use std::ops::Range;
use std::time::Duration;

use leasehold_module::{BLOCK_BYTES, MAX_GUEST_PAGES, MEMORY_PAGES, PAGE_BYTES};
use leasehold_protocol::Span;
use leasehold_protocol::limits::{MAX_CALL_BYTES, MAX_DELEGATION_BYTES, MAX_RECORDS};

use crate::{Call, Cause};

pub(crate) const FRAME_START: usize = MAX_GUEST_PAGES * PAGE_BYTES;
pub(crate) const ABSENT: u32 = u32::MAX;
const HEADER_BYTES: usize = 48;
const TABLE_START: usize = FRAME_START + HEADER_BYTES;
const SPAN_BYTES: usize = 8;
const ALIGNMENT: usize = 8;
const TIMER_SLOT: u32 = u32::MAX;

const _: () = assert!(
    TABLE_START
        + (MAX_RECORDS + 1) * (SPAN_BYTES + ALIGNMENT)
        + MAX_CALL_BYTES
        + BLOCK_BYTES
        + MAX_DELEGATION_BYTES
        < MEMORY_PAGES * PAGE_BYTES
);

pub(crate) struct Frame {
    pub range: Range<usize>,
    /// The address of the values, if they are a copy of the start of the record set's buffer.
    pub dense_start: Option<usize>,
}

/// Writes the frame into zeroed memory. Its bytes depend on the values alone, not on where the
/// record set keeps them.
pub(crate) fn write_frame(memory: &mut [u8], call: &Call<'_>) -> Frame {
    let (slot, input, tick, elapsed_periods, period_ms) = match call.cause {
        Cause::Input { slot, input } => (slot.into(), input, 0, 0, 0),
        Cause::Tick { number, elapsed_periods, period } => {
            (TIMER_SLOT, &[][..], number, elapsed_periods, round_period(number, period))
        }
        Cause::Upgrade => (TIMER_SLOT, &[][..], 0, 0, 0),
        Cause::Presence { slot, is_connected } => {
            (slot.into(), if is_connected { &[1][..] } else { &[0] }, 0, 0, 0)
        }
    };
    let record_count = call.records.len();
    let input_start = TABLE_START + record_count * SPAN_BYTES;
    let header = [
        call.sequence.0,
        call.random_seed,
        tick,
        join_words(elapsed_periods, period_ms),
        join_words(slot, record_count as u32),
        join_words(input_start as u32, input.len() as u32),
    ];
    memory[FRAME_START..TABLE_START].copy_from_slice(header.map(u64::to_le_bytes).as_flattened());
    memory[input_start..][..input.len()].copy_from_slice(input);

    let (spans, data) = call.records.get_buffers();
    // A write to a value then never marks a block of the table.
    let values_start = (input_start + input.len()).next_multiple_of(BLOCK_BYTES);
    if write_dense_table(&mut memory[get_table_range(record_count)], spans, values_start) {
        let values = &data[..call.records.get_value_bytes()];
        memory[values_start..][..values.len()].copy_from_slice(values);
        return Frame {
            range: FRAME_START..values_start + values.len(),
            dense_start: Some(values_start),
        };
    }
    // Values that are adjacent on both sides are copied together. The run ends at `end`.
    let (mut run, mut end) = (0..0, values_start);
    for (index, range) in spans.iter().map(|span| span.to_range()).enumerate() {
        let mut entry = join_words(0, ABSENT);
        if range.end <= data.len() {
            if range.start != run.end || !end.is_multiple_of(ALIGNMENT) {
                memory[end - run.len()..end].copy_from_slice(&data[run]);
                (run, end) = (range.start..range.start, end.next_multiple_of(ALIGNMENT));
            }
            entry = join_words(end as u32, range.len() as u32);
            (run.end, end) = (range.end, end + range.len());
        }
        memory[TABLE_START + index * SPAN_BYTES..][..SPAN_BYTES]
            .copy_from_slice(&entry.to_le_bytes());
    }
    memory[end - run.len()..end].copy_from_slice(&data[run]);
    Frame { range: FRAME_START..end, dense_start: None }
}

/// Writes the table for values that are present, in order and aligned without padding, as those of
/// a game of fixed-size structs are. Returns whether they are. Its loop has no branch.
#[inline]
fn write_dense_table(table: &mut [u8], spans: &[Span], values_start: usize) -> bool {
    let (mut end, mut mismatch) = (0, 0);
    for (entry, span) in table.as_chunks_mut::<SPAN_BYTES>().0.iter_mut().zip(spans) {
        let range = span.to_range();
        // The length of an absent value is odd.
        mismatch |= (range.start ^ end) | (range.end % ALIGNMENT);
        *entry = join_words((values_start + range.start) as u32, range.len() as u32).to_le_bytes();
        end = range.end;
    }
    mismatch == 0
}

pub(crate) fn get_table_range(record_count: usize) -> Range<usize> {
    TABLE_START..TABLE_START + record_count * SPAN_BYTES
}

/// Yields the address and the length of each record, as the program has left them.
#[inline]
pub(crate) fn iterate_table(
    memory: &[u8],
    indexes: Range<usize>,
) -> impl Iterator<Item = (u32, u32)> {
    let entries = memory[TABLE_START..].as_chunks::<SPAN_BYTES>().0[indexes].iter();
    entries
        .map(|&entry| u64::from_le_bytes(entry))
        .map(|entry| (entry as u32, (entry >> 32) as u32))
}

/// Returns the whole milliseconds of tick `number`, such that those of consecutive ticks add up
/// to the time that has passed: 16, 17, 17 and so on at 60 Hz.
fn round_period(number: u64, period: Duration) -> u32 {
    const NANOS_PER_MS: u64 = 1_000_000;
    let fraction = u64::from(period.subsec_nanos()) % NANOS_PER_MS;
    let has_carry = (number % NANOS_PER_MS) * fraction % NANOS_PER_MS < fraction;
    period.as_millis() as u32 + u32::from(has_carry)
}

fn join_words(low: u32, high: u32) -> u64 {
    u64::from(low) | u64::from(high) << 32
}

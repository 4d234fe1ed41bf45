//! Restores the memory that a call has written.

use std::ops::Range;

use leasehold_module::{
    BLOCK_BYTES, BLOCK_MARKS_OFFSET, MAX_OVERHANG_BYTES, MEMORY_PAGES, PAGE_BYTES,
};
use wide::u8x16;

const BLOCKS_PER_PAGE: usize = PAGE_BYTES / BLOCK_BYTES;
const _: () = assert!(MEMORY_PAGES.is_multiple_of(64) && BLOCKS_PER_PAGE.is_multiple_of(64));

/// The memory with which every call starts.
pub(crate) struct Baseline {
    /// All later bytes are zero.
    prefix: Box<[u8]>,
}

impl Baseline {
    /// `memory` ends before the frame.
    pub fn new(memory: &[u8]) -> Self {
        let last_block = memory.chunks(BLOCK_BYTES).rposition(|block| block != [0; BLOCK_BYTES]);
        Self { prefix: memory[..last_block.map_or(0, |block| (block + 1) * BLOCK_BYTES)].into() }
    }

    pub fn restore_range(&self, memory: &mut [u8], range: Range<usize>) {
        let end = range.end.min(memory.len());
        let (copied, zeroed) = (
            self.prefix.get(range.start..end.min(self.prefix.len())),
            &mut memory[range.start..end],
        );
        let copied = copied.unwrap_or(&[]);
        zeroed[..copied.len()].copy_from_slice(copied);
        zeroed[copied.len()..].fill(0);
    }
}

/// `range` is inside the memory.
pub(crate) fn mark_range(marks: &mut [u8], Range { start, end }: Range<usize>) {
    marks[start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)].fill(1);
    marks[BLOCK_MARKS_OFFSET..][start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)].fill(1);
}

/// Returns the range from the first to the last byte of `frame` that the call may have written.
#[inline]
pub(crate) fn find_written_range(marks: &[u8], frame: Range<usize>) -> Range<usize> {
    let first_block = (frame.start - MAX_OVERHANG_BYTES) / BLOCK_BYTES;
    let block_marks = &marks[BLOCK_MARKS_OFFSET..][first_block..frame.end.div_ceil(BLOCK_BYTES)];
    let is_marked = |&mark: &u8| mark != 0;
    let bounds =
        block_marks.iter().position(is_marked).zip(block_marks.iter().rposition(is_marked));
    bounds.map_or(0..0, |(first, last)| {
        (first_block + first) * BLOCK_BYTES
            ..(first_block + last + 1) * BLOCK_BYTES + MAX_OVERHANG_BYTES
    })
}

/// Clears the marks of the frame's blocks, and returns the range of memory that they would cover.
pub(crate) fn take_frame_range(
    marks: &mut [u8],
    Range { start, end }: Range<usize>,
) -> Range<usize> {
    marks[BLOCK_MARKS_OFFSET..][start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)].fill(0);
    start..end.next_multiple_of(BLOCK_BYTES) + MAX_OVERHANG_BYTES
}

/// Clears the marks, and appends the ranges of memory that they cover to `ranges`.
pub(crate) fn take_marked_ranges(marks: &mut [u8], ranges: &mut Vec<Range<usize>>) {
    let (page_marks, block_marks) = marks.split_at_mut(BLOCK_MARKS_OFFSET);
    take_marks(&mut page_marks[..MEMORY_PAGES], |page| {
        take_marks(&mut block_marks[page * BLOCKS_PER_PAGE..][..BLOCKS_PER_PAGE], |block| {
            let start = page * PAGE_BYTES + block * BLOCK_BYTES;
            let end = start + BLOCK_BYTES + MAX_OVERHANG_BYTES;
            match ranges.last_mut() {
                Some(last) if last.end >= start => last.end = end,
                _ => ranges.push(start..end),
            }
        });
    });
}

/// Clears each mark and reports its index. A mark is a byte that is 0 or 1.
#[inline(always)]
fn take_marks(marks: &mut [u8], mut report_index: impl FnMut(usize)) {
    for (line_index, line) in marks.as_chunks_mut::<64>().0.iter_mut().enumerate() {
        let pack_marks = |bits, &chunk| {
            bits << 16 | u64::from(u8x16::from_array(chunk).simd_eq(u8x16::splat(1)).to_bitmask())
        };
        let mut bits: u64 = line.as_chunks().0.iter().rev().fold(0, pack_marks);
        if bits != 0 {
            *line = [0; 64];
        }
        while bits != 0 {
            report_index(line_index * 64 + bits.trailing_zeros() as usize);
            bits &= bits - 1;
        }
    }
}

//! A set of small integers: the changed records of a delegation, or the changed bytes of a record.
//!
//! The encoding is the shorter of two forms. A varint `2 * n` is followed by `n` runs, each a gap
//! and a length. A varint `2 * n + 3` is followed by a bitmap of `n` bytes. The empty
//! set is a bitmap, so no encoding starts with 0. `SELECT_ALL` stands for every possible element.

use std::ops::Range;

use smallvec::SmallVec;
use wide::u8x16;

use crate::varint::{DecodeError, Reader, get_varint_length, write_varint};

pub(super) const SELECT_ALL: u8 = 1;

pub(crate) type Runs = SmallVec<[Range<usize>; 4]>;

/// A bitmap whose last word is not zero.
#[derive(Clone, Debug, Default)]
pub(crate) struct Selection(SmallVec<[u64; 2]>);

impl Selection {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn insert(&mut self, element: usize) {
        if element / 64 >= self.0.len() {
            self.0.resize(element / 64 + 1, 0);
        }
        self.0[element / 64] |= 1 << (element % 64);
    }

    pub fn set_elements(&mut self, elements: impl Iterator<Item = usize>) {
        self.clear();
        elements.for_each(|element| self.insert(element));
    }

    pub fn contains(&self, element: usize) -> bool {
        self.0.get(element / 64).is_some_and(|word| word >> (element % 64) & 1 == 1)
    }

    /// Returns the elements modulo 64, as a bitmap.
    pub fn fold_words(&self) -> u64 {
        self.0.iter().fold(0, |folded, word| folded | word)
    }

    /// Selects the offsets at which two slices of equal length differ.
    #[inline]
    pub fn set_difference(&mut self, old: &[u8], new: &[u8]) {
        self.0.clear();
        for (old, new) in old.chunks(64).zip(new.chunks(64)) {
            self.0.push(compare_chunks(old, new));
        }
        while self.0.last() == Some(&0) {
            self.0.pop();
        }
    }

    #[inline]
    pub fn count_elements(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns the greatest element plus 1.
    #[inline]
    pub fn get_end(&self) -> usize {
        self.0.last().map_or(0, |word| self.0.len() * 64 - word.leading_zeros() as usize)
    }

    #[inline]
    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.len() <= other.0.len()
            && self.0.iter().zip(&other.0).all(|(own, other)| own & !other == 0)
    }

    pub fn to_runs(&self) -> Runs {
        let mut runs = Runs::new();
        for (word_index, &word) in self.0.iter().enumerate() {
            let mut remaining = word;
            while remaining != 0 {
                let first_bit = remaining.trailing_zeros();
                let start = word_index * 64 + first_bit as usize;
                let end = start + (remaining >> first_bit).trailing_ones() as usize;
                match runs.last_mut() {
                    Some(last) if last.end == start => last.end = end,
                    _ => runs.push(start..end),
                }
                // The carry of this addition clears the lowest run of ones.
                remaining &= remaining.wrapping_add(1 << first_bit);
            }
        }
        runs
    }

    /// `runs` is `self.to_runs()`.
    pub fn get_encoded_length(&self, runs: &Runs) -> usize {
        self.get_bitmap_length().min(iterate_run_fields(runs).map(get_varint_length).sum())
    }

    /// `runs` is `self.to_runs()`.
    pub fn encode(&self, runs: &Runs, output: &mut Vec<u8>) {
        if self.get_encoded_length(runs) < self.get_bitmap_length() {
            iterate_run_fields(runs).for_each(|field| write_varint(output, field));
        } else {
            let byte_count = self.get_end().div_ceil(8);
            write_varint(output, byte_count as u64 * 2 + 3);
            output.extend(self.0.iter().flat_map(|word| word.to_le_bytes()).take(byte_count));
        }
    }

    fn get_bitmap_length(&self) -> usize {
        let byte_count = self.get_end().div_ceil(8);
        get_varint_length(byte_count as u64 * 2 + 3) + byte_count
    }
}

/// Decodes a selection whose elements are all below `limit`, as ascending, non-empty runs.
pub(super) fn decode_runs(reader: &mut Reader<'_>, limit: usize) -> Result<Runs, DecodeError> {
    let header: u32 = reader.read_varint()?;
    let count = header as usize / 2;
    let mut runs = Runs::new();
    if header == u32::from(SELECT_ALL) {
        runs.push(0..limit);
    } else if header % 2 == 1 {
        let words = reader
            .read_slice(count - 1)?
            .chunks(8)
            .map(|bytes| bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
        runs = Selection(words.collect()).to_runs();
    } else {
        for _ in 0..count {
            let start =
                runs.last().map_or(0, |last| last.end) + reader.read_varint::<u32>()? as usize;
            runs.push(start..start + reader.read_varint::<u32>()? as usize);
        }
    }
    if runs.iter().all(|run| !run.is_empty() && run.end <= limit) {
        Ok(runs)
    } else {
        Err(DecodeError)
    }
}

fn iterate_run_fields(runs: &Runs) -> impl Iterator<Item = u64> {
    let mut previous_end = 0;
    let fields = runs.iter().flat_map(move |run| {
        [run.start - std::mem::replace(&mut previous_end, run.end), run.len()]
    });
    std::iter::once(runs.len() * 2).chain(fields).map(|field| field as u64)
}

/// Returns one bit for each differing byte of two chunks of at most 64 bytes.
#[inline]
fn compare_chunks(old: &[u8], new: &[u8]) -> u64 {
    let ((old_vectors, old_rest), (new_vectors, new_rest)) =
        (old.as_chunks::<16>(), new.as_chunks::<16>());
    let mut mask = 0;
    for (index, (&old, &new)) in old_vectors.iter().zip(new_vectors).enumerate() {
        let equal_bytes =
            u8x16::from_array(old).simd_eq(u8x16::from_array(new)).to_bitmask() as u16;
        mask |= u64::from(!equal_bytes) << (index * 16);
    }
    for (index, (old, new)) in old_rest.iter().zip(new_rest).enumerate() {
        mask |= u64::from(old != new) << (old_vectors.len() * 16 + index);
    }
    mask
}

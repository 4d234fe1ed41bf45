//! The encoding of small numeric steps in records of one length.
//!
//! Each 8-byte word of a record, less the same word of its base, is written in signed digits from
//! -128 to 127. A small step of a little-endian integer is then one small digit, whatever its width,
//! sign and carries. The digits form a table with a row per record and a column per byte offset.
//!
//! A table is the selection of its records, the selection of its non-zero columns, and for each of
//! those a byte with the bit width and `SPARSE_FLAG`, the least digit, the selection of the non-zero
//! rows if it is sparse, and the digits less the least one, packed. See `journal/delta-encoding.md`.

use super::selection::{Selection, decode_runs};
use crate::varint::{DecodeError, Reader};
use crate::{RecordIndex, RecordSet};

const SIGN_BITS: u64 = 0x8080_8080_8080_8080;
const WORD_BYTES: usize = 8;
const SPARSE_FLAG: u8 = 0x10;
/// Fewer rows do not repay a column's header.
const MIN_ROWS: usize = 4;
/// The records that decide whether a delta tries tables at all.
const SAMPLED_RECORDS: usize = 4;
/// Each record is compared with this many of the latest layouts, which bounds its cost.
const SEARCHED_LAYOUTS: usize = 16;
/// No selection starts with this byte, so a delta without tables pays nothing for them.
pub(super) const TABLE_MARKER: u8 = 0;

/// A record's value in the base and in the current set.
type Pair<'a> = (&'a [u8], &'a [u8]);

/// Records of one length that change at similar offsets. Each layout gets its own table.
struct Layout {
    length: usize,
    /// The changed offsets of all its records, modulo 64.
    offsets: u64,
}

/// Reusable buffers for encoding tables.
#[derive(Default)]
pub(super) struct TableEncoder {
    layouts: Vec<Layout>,
    written_records: Selection,
    /// By row. A row is padded to whole words.
    digits: Vec<[u8; WORD_BYTES]>,
    column: Vec<i8>,
    selection: Selection,
}

impl TableEncoder {
    /// Appends the tables that are likely to be shorter than their records' changed bytes.
    pub fn write_tables(&mut self, base: &RecordSet, current: &RecordSet, output: &mut Vec<u8>) {
        let find_pair = |record: usize| {
            let pair =
                base.get_value(record as RecordIndex).zip(current.get_value(record as RecordIndex));
            pair.filter(|(old, new)| old.len() == new.len() && old != new)
        };
        self.written_records.clear();
        let span = base.len().div_ceil(SAMPLED_RECORDS).max(1);
        let starts = (0..base.len()).step_by(span);
        let sample = starts.filter_map(|start| (start..base.len()).take(span).find_map(find_pair));
        if base.len() < MIN_ROWS || !self.has_small_digits(sample) {
            return;
        }
        self.layouts.clear();
        let mut rows: Vec<_> = (0..base.len())
            .filter_map(|record| {
                find_pair(record).map(|pair| (self.choose_layout(pair), record, pair))
            })
            .collect();
        rows.sort_unstable_by_key(|&(layout, record, _)| (layout, record));
        for rows in rows.chunk_by(|left, right| left.0 == right.0) {
            if rows.len() >= MIN_ROWS {
                self.write_table(rows.iter().map(|&(_, record, pair)| (record, pair)), output);
            }
        }
    }

    /// Whether the last `write_tables` encoded this record.
    #[inline]
    pub fn has_record(&self, record: usize) -> bool {
        self.written_records.contains(record)
    }

    /// Half of all random digits are large, and no table shortens random data.
    fn has_small_digits<'a>(&mut self, sample: impl Iterator<Item = Pair<'a>>) -> bool {
        let byte_count = self.set_digits(sample);
        let digits = self.digits.as_flattened().iter();
        let large_count: u32 = digits.map(|digit| u32::from((64..192).contains(digit))).sum();
        large_count as usize * 3 < byte_count
    }

    /// Returns the index of the first layout that has at least half of the changed offsets.
    fn choose_layout(&mut self, (old, new): Pair<'_>) -> usize {
        self.selection.set_difference(old, new);
        let offsets = self.selection.fold_words();
        let mut searched = self.layouts.len().saturating_sub(SEARCHED_LAYOUTS)..self.layouts.len();
        let found = searched.find(|&index| {
            let layout = &self.layouts[index];
            layout.length == new.len()
                && 2 * (layout.offsets & offsets).count_ones() >= offsets.count_ones()
        });
        let index = found.unwrap_or_else(|| {
            self.layouts.push(Layout { length: new.len(), offsets });
            self.layouts.len() - 1
        });
        self.layouts[index].offsets |= offsets;
        index
    }

    fn write_table<'a>(
        &mut self,
        rows: impl ExactSizeIterator<Item = (usize, Pair<'a>)> + Clone,
        output: &mut Vec<u8>,
    ) {
        let (records, pairs) = (rows.clone().map(|row| row.0), rows.clone().map(|row| row.1));
        let length = pairs.clone().next().map_or(0, |(old, _)| old.len());
        let (start, byte_count) = (output.len(), self.set_digits(pairs));
        output.push(TABLE_MARKER);
        self.write_selection(records.clone(), output);
        let column_count = self.write_columns(length, output);
        // Byte groups cost either one shape for all records, or a few bytes to switch for each.
        if output.len() - start < (column_count * rows.len()).min(byte_count + 3 * rows.len()) {
            records.for_each(|record| self.written_records.insert(record));
        } else {
            output.truncate(start);
        }
    }

    /// Returns the number of changed bytes.
    fn set_digits<'a>(&mut self, pairs: impl Iterator<Item = Pair<'a>>) -> usize {
        self.digits.clear();
        let mut byte_count = 0;
        for (old, new) in pairs {
            byte_count += old.iter().zip(new).map(|(old, new)| u32::from(old != new)).sum::<u32>();
            let words = old.chunks(WORD_BYTES).zip(new.chunks(WORD_BYTES));
            self.digits.extend(words.map(|(old, new)| {
                let difference = read_word(new).wrapping_sub(read_word(old));
                (difference.wrapping_add(SIGN_BITS) ^ SIGN_BITS).to_le_bytes()
            }));
        }
        byte_count as usize
    }

    /// Returns the number of non-zero columns.
    fn write_columns(&mut self, length: usize, output: &mut Vec<u8>) -> usize {
        let stride = length.next_multiple_of(WORD_BYTES);
        let mut any_digit = vec![0; length];
        for row in self.digits.as_flattened().chunks(stride) {
            any_digit.iter_mut().zip(row).for_each(|(any, digit)| *any |= digit);
        }
        let offsets = (0..length).filter(|&offset| any_digit[offset] != 0);
        self.write_selection(offsets.clone(), output);
        for offset in offsets.clone() {
            let rows = self.digits.as_flattened().chunks(stride);
            self.column.clear();
            self.column.extend(rows.map(|row| row[offset] as i8));
            self.write_column(output);
        }
        offsets.count()
    }

    fn write_column(&mut self, output: &mut Vec<u8>) {
        let dense = self.column.iter().copied();
        let sparse = dense.clone().filter(|&digit| digit != 0);
        let (row_count, non_zero_count) = (self.column.len(), sparse.clone().count());
        let [dense_range, sparse_range] =
            [measure_range(dense.clone()), measure_range(sparse.clone())];
        let selection_bits = 8 + row_count.min(16 * non_zero_count);
        let sparse_bits = selection_bits + non_zero_count * usize::from(sparse_range.1);
        if row_count * usize::from(dense_range.1) <= sparse_bits {
            output.extend([dense_range.1, dense_range.0 as u8]);
            return pack_digits(dense, dense_range, output);
        }
        output.extend([sparse_range.1 | SPARSE_FLAG, sparse_range.0 as u8]);
        self.selection.set_elements((0..row_count).filter(|&row| self.column[row] != 0));
        self.selection.encode(&self.selection.to_runs(), output);
        pack_digits(sparse, sparse_range, output);
    }

    fn write_selection(&mut self, elements: impl Iterator<Item = usize>, output: &mut Vec<u8>) {
        self.selection.set_elements(elements);
        self.selection.encode(&self.selection.to_runs(), output);
    }
}

/// Reads at most 8 bytes as a little-endian integer.
#[inline]
fn read_word(bytes: &[u8]) -> u64 {
    match bytes.try_into() {
        Ok(word) => u64::from_le_bytes(word),
        Err(_) => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Returns the least digit, and the bits that the greatest needs above it.
fn measure_range(digits: impl Iterator<Item = i8>) -> (i8, u8) {
    let (min, max) = digits.fold((i8::MAX, i8::MIN), |(min, max), d| (min.min(d), max.max(d)));
    (min, (u8::BITS - max.abs_diff(min).leading_zeros()) as u8)
}

fn pack_digits(digits: impl Iterator<Item = i8>, (min, width): (i8, u8), output: &mut Vec<u8>) {
    let (mut bits, mut bit_count) = (0_u64, 0);
    for digit in digits {
        bits |= u64::from(digit.abs_diff(min)) << bit_count;
        bit_count += width;
        if bit_count >= 32 {
            output.extend((bits as u32).to_le_bytes());
            (bits, bit_count) = (bits >> 32, bit_count - 32);
        }
    }
    output.extend(&bits.to_le_bytes()[..bit_count.div_ceil(8).into()]);
}

/// Applies the next table of `reader`, and appends the indexes of its records to `changed`.
pub(super) fn apply_table(
    reader: &mut Reader<'_>,
    records: &mut RecordSet,
    changed: &mut Vec<RecordIndex>,
) -> Result<(), DecodeError> {
    let start = changed.len();
    let runs = decode_runs(reader, records.len())?;
    changed.extend(runs.into_iter().flatten().map(|index| index as RecordIndex));
    let rows = &changed[start..];
    let get_length = |&record: &RecordIndex| records.get_value(record).map(<[u8]>::len);
    let length =
        rows.first().and_then(get_length).filter(|&length| length > 0).ok_or(DecodeError)?;
    if changed.len() > records.len() || rows.iter().any(|row| get_length(row) != Some(length)) {
        return Err(DecodeError);
    }
    let stride = length.next_multiple_of(WORD_BYTES);
    let mut digits = vec![0; rows.len() * stride];
    for offset in decode_runs(reader, length)?.into_iter().flatten() {
        read_column(reader, rows.len(), |row, digit| digits[row * stride + offset] = digit)?;
    }
    for (&record, row) in rows.iter().zip(digits.chunks(stride)) {
        let value = records.get_value_mut(record).expect("its length was checked");
        for (word, digits) in value.chunks_mut(WORD_BYTES).zip(row.as_chunks().0) {
            let difference = (u64::from_le_bytes(*digits) ^ SIGN_BITS).wrapping_sub(SIGN_BITS);
            let sum = read_word(word).wrapping_add(difference).to_le_bytes();
            match <&mut [u8; WORD_BYTES]>::try_from(&mut *word) {
                Ok(whole_word) => *whole_word = sum,
                Err(_) => word.copy_from_slice(&sum[..word.len()]),
            }
        }
    }
    Ok(())
}

fn read_column(
    reader: &mut Reader<'_>,
    row_count: usize,
    mut set_digit: impl FnMut(usize, u8),
) -> Result<(), DecodeError> {
    let &[header, min] = reader.read_slice(2)? else { return Err(DecodeError) };
    let width = usize::from(header & !SPARSE_FLAG);
    if width > 8 {
        return Err(DecodeError);
    }
    let runs = match header & SPARSE_FLAG {
        0 => std::iter::once(0..row_count).collect(),
        _ => decode_runs(reader, row_count)?,
    };
    let digit_count: usize = runs.iter().map(|run| run.len()).sum();
    let packed = reader.read_slice((digit_count * width).div_ceil(8))?;
    let get_byte = |index: usize| packed.get(index).copied().unwrap_or(0);
    let mut bit_index = 0;
    runs.into_iter().flatten().for_each(|row| {
        let bits = u16::from_le_bytes([get_byte(bit_index / 8), get_byte(bit_index / 8 + 1)]);
        set_digit(row, min.wrapping_add((bits >> (bit_index % 8) & ((1 << width) - 1)) as u8));
        bit_index += width;
    });
    Ok(())
}

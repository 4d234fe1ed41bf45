//! Encodes an update's delta.

use std::ops::Range;

use super::*;
use crate::checkpoint::selection::{Runs, Selection};
use crate::limits::MAX_RECORDS;
use crate::varint::{write_bytes, write_varint};
use crate::{Error, KeyBinding, KeyTable, Operation, RecordId, RecordSet, decode_operations};

/// A splice that keeps fewer bytes is no shorter than a put.
const MIN_SPLICE_SAVING: usize = 4;

/// Appends the tokens of one delta.
pub struct UpdateWriter<'a> {
    output: &'a mut Vec<u8>,
    id: RecordId,
    stride: RecordId,
    shape: Runs,
    /// The position of the last token, if that is a `REPEAT`.
    repeat_position: Option<usize>,
    difference: Selection,
}

impl<'a> UpdateWriter<'a> {
    /// The caller has appended the preamble to `output`.
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        let (shape, difference) = Default::default();
        Self { output, id: RecordId::MAX, stride: 1, shape, repeat_position: None, difference }
    }

    /// Appends the delta of a write set. `keys` and `records` are the state that precedes it.
    pub fn encode_write_set(
        (keys, records): (&KeyTable, &RecordSet),
        write_set: &[u8],
        output: &'a mut Vec<u8>,
    ) -> Result<(), Error> {
        let binding = KeyBinding::new(write_set, keys, true)?;
        output.extend_from_slice(&write_set[..write_set.len() - binding.operations.len()]);
        let mut writer = Self::new(output);
        let mut written_bits = [0_u64; MAX_RECORDS / 64];
        for operation in decode_operations(binding.operations) {
            let operation = operation?;
            let id = operation.get_header().1;
            let index = binding.resolve_id(keys, id)?;
            // `records` lacks the effect of an earlier write of the same set.
            let is_known = usize::from(index) < records.len() && {
                let (word, bit) = (&mut written_bits[usize::from(index / 64)], 1 << (index % 64));
                std::mem::replace(word, *word | bit) & bit == 0
            };
            let old = is_known.then(|| records.get_value(index)).flatten();
            match operation {
                Operation::Patch { offset, bytes, .. } => {
                    let range = offset as usize..offset as usize + bytes.len();
                    writer.write_bytes_at(
                        id,
                        range.start,
                        old.and_then(|old| old.get(range)),
                        bytes,
                    );
                }
                Operation::Put { value, .. } => writer.write_value(id, old, Some(value)),
                Operation::Delete { .. } => writer.write_change(id, RecordChange::Delete),
                _ => return Err(crate::log::create_mismatch_error()),
            }
        }
        Ok(())
    }

    /// Appends the change of a record from `old` to `new`. `old` may be `None` if it is not known.
    #[inline]
    pub fn write_value(&mut self, id: RecordId, old: Option<&[u8]>, new: Option<&[u8]>) {
        let Some(new) = new else { return self.write_change(id, RecordChange::Delete) };
        let Some(old) = old else { return self.write_change(id, RecordChange::Put(new)) };
        if old.len() == new.len() {
            return self.write_bytes_at(id, 0, Some(old), new);
        }
        let is_equal = |(old, new): &(&u8, &u8)| old == new;
        let head_length = old.iter().zip(new).take_while(is_equal).count();
        let pairs = old[head_length..].iter().rev().zip(new[head_length..].iter().rev());
        let tail_length = pairs.take_while(is_equal).count();
        let bytes = &new[head_length..new.len() - tail_length];
        let change = match head_length + tail_length {
            ..MIN_SPLICE_SAVING => RecordChange::Put(new),
            _ => RecordChange::Splice { head_length, tail_length, bytes },
        };
        self.write_change(id, change);
    }

    pub fn write_change(&mut self, id: RecordId, change: RecordChange<'_>) {
        self.write_id(id);
        match change {
            RecordChange::Patch { ranges, bytes } => {
                self.write_shape(ranges);
                self.output.extend_from_slice(bytes);
            }
            RecordChange::Put(value) => {
                self.write_token(PUT);
                write_bytes(self.output, value);
            }
            RecordChange::Delete => self.write_token(DELETE),
            RecordChange::Splice { head_length, tail_length, bytes } => {
                self.write_token(SPLICE);
                write_varint(self.output, head_length as u64);
                write_varint(self.output, tail_length as u64);
                write_bytes(self.output, bytes);
            }
        }
    }

    /// `old` has the length of `new`, which starts at `offset` of its record.
    #[inline]
    fn write_bytes_at(&mut self, id: RecordId, offset: usize, old: Option<&[u8]>, new: &[u8]) {
        let mut ranges = Runs::new();
        match old {
            Some(old) => {
                self.difference.set_difference(old, new);
                ranges = self.difference.to_runs();
            }
            None => ranges.extend((!new.is_empty()).then_some(0..new.len())),
        }
        ranges.iter_mut().for_each(|range| *range = range.start + offset..range.end + offset);
        self.write_id(id);
        self.write_shape(&ranges);
        for range in ranges {
            self.output.extend_from_slice(&new[range.start - offset..range.end - offset]);
        }
    }

    #[inline]
    fn write_id(&mut self, id: RecordId) {
        let stride = id.wrapping_sub(std::mem::replace(&mut self.id, id));
        if stride == self.stride {
        } else if stride <= OPERAND_MASK.into() {
            self.stride = stride;
            self.write_token(STRIDE | stride as u8);
        } else {
            self.write_token(NEXT_ID);
            write_varint(self.output, id.into());
        }
    }

    #[inline]
    fn write_shape(&mut self, ranges: &[Range<usize>]) {
        if *self.shape == *ranges {
            match self.repeat_position.map(|position| &mut self.output[position]) {
                Some(token) if *token < REPEAT | OPERAND_MASK => *token += 1,
                _ => {
                    self.repeat_position = Some(self.output.len());
                    self.output.push(REPEAT);
                }
            }
            return;
        }
        self.shape.clear();
        self.shape.extend(ranges.iter().cloned());
        if ranges.is_empty() {
            self.write_token(UNCHANGED);
        }
        let mut end = 0;
        for (index, range) in ranges.iter().enumerate() {
            let (gap, length) = (range.start - std::mem::replace(&mut end, range.end), range.len());
            let is_last = u8::from(index + 1 == ranges.len());
            if let (gap @ ..16, length @ 1..=4) = (gap, length) {
                let fields = (gap << 2 | (length - 1)) as u8;
                self.write_token(SHORT_RANGE | (is_last * SHORT_RANGE_IS_LAST) | fields);
            } else {
                let inline_length = if length < 16 { length as u8 } else { 0 };
                self.write_token((is_last * LONG_RANGE_IS_LAST) | inline_length);
                if inline_length == 0 {
                    write_varint(self.output, length as u64);
                }
                write_varint(self.output, gap as u64);
            }
        }
    }

    #[inline]
    fn write_token(&mut self, token: u8) {
        self.repeat_position = None;
        self.output.push(token);
    }
}

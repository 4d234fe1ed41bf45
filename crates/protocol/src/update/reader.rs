//! Decodes and applies an update's delta.

use std::ops::Range;

use super::*;
use crate::limits::MAX_RECORD_BYTES;
use crate::log::{apply_with_preamble, create_mismatch_error};
use crate::varint::{DecodeError, Reader};
use crate::{Error, KeyTable, RecordId, RecordIndex, RecordSet};

/// Passes each change of `tokens`, which is a delta without its preamble, to `visit_change`.
pub fn visit_changes(
    tokens: &[u8],
    visit_change: &mut dyn FnMut(RecordId, RecordChange<'_>) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut reader = Reader(tokens);
    let (mut id, mut stride) = (RecordId::MAX, 1);
    let (mut ranges, mut byte_count, mut is_shape_complete) = (Vec::new(), 0, true);
    while let Some((&token, rest)) = reader.0.split_first() {
        reader.0 = rest;
        let operand = token & OPERAND_MASK;
        let mut record_count = 1;
        if !(REPEAT..SHORT_RANGE).contains(&token) || (token == UNCHANGED && is_shape_complete) {
            if is_shape_complete {
                ranges.clear();
                byte_count = 0;
            }
            is_shape_complete = token == UNCHANGED || read_range(token, &mut reader, &mut ranges)?;
            byte_count += ranges.last().map_or(0, Range::len);
            if !is_shape_complete {
                continue;
            }
        } else if !is_shape_complete {
            return Err(DecodeError.into());
        } else if token < STRIDE {
            record_count += operand;
        } else if token < NEXT_ID {
            stride = operand.into();
            continue;
        } else if token == NEXT_ID {
            id = reader.read_varint::<RecordId>()?.wrapping_sub(stride);
            continue;
        }
        for _ in 0..record_count {
            let change = match token {
                PUT => RecordChange::Put(reader.read_bytes()?),
                DELETE => RecordChange::Delete,
                SPLICE => RecordChange::Splice {
                    head_length: reader.read_varint::<u32>()? as usize,
                    tail_length: reader.read_varint::<u32>()? as usize,
                    bytes: reader.read_bytes()?,
                },
                0x65..SHORT_RANGE => return Err(DecodeError.into()),
                _ => RecordChange::Patch { ranges: &ranges, bytes: reader.read_slice(byte_count)? },
            };
            id = id.wrapping_add(stride);
            visit_change(id, change)?;
        }
    }
    is_shape_complete.then_some(()).ok_or_else(|| DecodeError.into())
}

/// Returns whether the range is its shape's last.
fn read_range(
    token: u8,
    reader: &mut Reader<'_>,
    ranges: &mut Vec<Range<usize>>,
) -> Result<bool, DecodeError> {
    let (length, gap, last_flag) = match token & 0xf {
        _ if token >= SHORT_RANGE => {
            (u32::from(token & 3) + 1, u32::from(token >> 2 & 0xf), SHORT_RANGE_IS_LAST)
        }
        0 => (reader.read_varint()?, reader.read_varint()?, LONG_RANGE_IS_LAST),
        length => (length.into(), reader.read_varint()?, LONG_RANGE_IS_LAST),
    };
    let start = ranges.last().map_or(0, |last| last.end as u64) + u64::from(gap);
    let end = start + u64::from(length);
    if end > MAX_RECORD_BYTES as u64 {
        return Err(DecodeError);
    }
    ranges.push(start as usize..end as usize);
    Ok(token & last_flag != 0)
}

/// As [`apply_write_set`](crate::apply_write_set), for a delta.
pub fn apply_update_delta<V: Copy>(
    keys: &mut KeyTable,
    records: &mut RecordSet,
    versions: (&mut (impl AsMut<[V]> + FromIterator<V>), V),
    delta: &[u8],
) -> Result<(), Error> {
    let apply_body = |records: &mut _, tokens: &_, start_write: &mut crate::log::StartWrite<'_>| {
        visit_changes(tokens, &mut |id, change| {
            let index = start_write(id)?;
            apply_change(records, index, change).ok_or_else(create_mismatch_error)
        })
    };
    apply_with_preamble(keys, records, versions, delta, |_, _, _| {}, apply_body)
}

/// Returns `None` if `change` does not fit the record.
pub fn apply_change(
    records: &mut RecordSet,
    index: RecordIndex,
    change: RecordChange<'_>,
) -> Option<()> {
    match change {
        RecordChange::Patch { ranges, mut bytes } => {
            let value = records.get_value_mut(index)?;
            for range in ranges {
                value.get_mut(range.clone())?.copy_from_slice(bytes.split_off(..range.len())?);
            }
        }
        RecordChange::Put(value) => records.set_value(index, Some(value)),
        RecordChange::Delete => records.set_value(index, None),
        RecordChange::Splice { head_length, tail_length, bytes } => {
            let (head, rest) = records.get_value(index)?.split_at_checked(head_length)?;
            let value = [head, bytes, &rest[rest.len().checked_sub(tail_length)?..]].concat();
            records.set_value(index, Some(&value));
        }
    }
    Some(())
}

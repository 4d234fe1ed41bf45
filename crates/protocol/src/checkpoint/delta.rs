//! The encoding of the difference between two record sets.
//!
//! A delta starts with any number of [tables](super::table), each after `TABLE_MARKER`. Then come
//! the selection of the other changed records, and groups of consecutive ones among them that are
//! encoded in the same way. A group is a varint `8 * record_count + kind`, the kind's fields, and
//! the records' new bytes. The last group has a `record_count` of 0, and takes the rest. A *shape*
//! is a selection of byte offsets. It is sent once per delta, so records with the same layout cost
//! nothing beyond their changed bytes.

use super::selection::{Runs, SELECT_ALL, Selection, decode_runs};
use super::table::{TABLE_MARKER, TableEncoder, apply_table};
use crate::limits::MAX_RECORD_BYTES;
use crate::varint::{DecodeError, Reader, write_varint};
use crate::{Error, RecordIndex, RecordSet};

const KIND_DELETE: u64 = 0;
/// Followed by the new length of the group's records.
const KIND_RESIZE: u64 = 1;
const KIND_OVERWRITE: u64 = 2;
/// Followed by a selection, which becomes the next shape.
const KIND_NEW_SHAPE: u64 = 3;
/// Followed by a shape's index.
const KIND_LATER_SHAPE: u64 = 4;
/// This kind and the greater ones are the first shapes, which thus need no index.
const KIND_FIRST_SHAPE: u64 = 5;
const KIND_COUNT: u64 = 8;
/// Each changed record is compared with this many of the latest shapes, which bounds its cost.
const SEARCHED_SHAPES: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Method {
    Delete,
    Resize(usize),
    Overwrite,
    Shape(usize),
}

struct Shape {
    offsets: Selection,
    runs: Runs,
    byte_count: usize,
}

/// Reusable buffers for encoding deltas.
#[derive(Default)]
pub struct DeltaEncoder {
    shapes: Vec<Shape>,
    changes: Vec<(RecordIndex, Method)>,
    changed_records: Selection,
    difference: Selection,
    table_encoder: TableEncoder,
}

impl DeltaEncoder {
    /// Appends the delta from `base` to `current`, which have the same number of records.
    pub fn encode_delta(&mut self, base: &RecordSet, current: &RecordSet, output: &mut Vec<u8>) {
        assert_eq!(base.len(), current.len(), "a delegation's record count never changes");
        self.table_encoder.write_tables(base, current, output);
        self.shapes.clear();
        self.changes.clear();
        self.changed_records.clear();
        for (index, values) in base.iter().zip(current.iter()).enumerate() {
            let method = match values {
                _ if self.table_encoder.has_record(index) => continue,
                (None, None) => continue,
                (Some(_), None) => Method::Delete,
                (Some(old), Some(new)) if old.len() == new.len() => {
                    self.difference.set_difference(old, new);
                    if self.difference.is_empty() {
                        continue;
                    }
                    self.choose_method(new.len())
                }
                (_, Some(new)) => Method::Resize(new.len()),
            };
            self.changed_records.insert(index);
            self.changes.push((index as RecordIndex, method));
        }
        if self.changes.len() == base.len() && !base.is_empty() {
            output.push(SELECT_ALL);
        } else {
            self.changed_records.encode(&self.changed_records.to_runs(), output);
        }
        self.write_groups(current, output);
    }

    /// Returns the cheapest method for `self.difference` in a record of `length` bytes.
    fn choose_method(&mut self, length: usize) -> Method {
        let previous = self.changes.last().map(|&(_, method)| method);
        let byte_count = self.difference.count_elements();
        let get_cost = |method: Method| {
            let bytes = match method {
                Method::Shape(index) => {
                    let shape = &self.shapes[index];
                    let is_usable = self.difference.is_subset(&shape.offsets)
                        && shape.offsets.get_end() <= length;
                    is_usable.then_some(shape.byte_count)?
                }
                Method::Overwrite => length,
                Method::Delete | Method::Resize(_) => return None,
            };
            Some((bytes + usize::from(previous != Some(method)), method))
        };
        // Leaving the group costs a header byte and usually another to return, so stay within 2.
        if let Some((cost, method)) = previous.and_then(get_cost)
            && cost <= byte_count + 2
        {
            return method;
        }
        let recent_shapes = (self.shapes.len().saturating_sub(SEARCHED_SHAPES)..self.shapes.len())
            .map(Method::Shape);
        let candidates =
            std::iter::once(Method::Overwrite).chain(recent_shapes).filter_map(get_cost);
        let (best_cost, best_method) =
            candidates.min_by_key(|&(cost, _)| cost).expect("overwriting always applies");
        let runs = self.difference.to_runs();
        if best_cost <= 1 + self.difference.get_encoded_length(&runs) + byte_count {
            return best_method;
        }
        self.shapes.push(Shape { offsets: self.difference.clone(), runs, byte_count });
        Method::Shape(self.shapes.len() - 1)
    }

    fn write_groups(&self, current: &RecordSet, output: &mut Vec<u8>) {
        let (mut sent_shape_count, mut remaining_count) = (0, self.changes.len());
        for group in self.changes.chunk_by(|left, right| left.1 == right.1) {
            let method = group[0].1;
            remaining_count -= group.len();
            let record_count = if remaining_count == 0 { 0 } else { group.len() as u64 };
            let write_header =
                |output: &mut Vec<u8>, kind| write_varint(output, record_count * KIND_COUNT + kind);
            match method {
                Method::Delete => write_header(output, KIND_DELETE),
                Method::Overwrite => write_header(output, KIND_OVERWRITE),
                Method::Resize(length) => {
                    write_header(output, KIND_RESIZE);
                    write_varint(output, length as u64);
                }
                Method::Shape(index) if index == sent_shape_count => {
                    write_header(output, KIND_NEW_SHAPE);
                    self.shapes[index].offsets.encode(&self.shapes[index].runs, output);
                    sent_shape_count += 1;
                }
                Method::Shape(index) if KIND_FIRST_SHAPE + (index as u64) < KIND_COUNT => {
                    write_header(output, KIND_FIRST_SHAPE + index as u64);
                }
                Method::Shape(index) => {
                    write_header(output, KIND_LATER_SHAPE);
                    write_varint(output, index as u64);
                }
            }
            for value in group.iter().filter_map(|&(record, _)| current.get_value(record)) {
                match method {
                    Method::Shape(index) => self.shapes[index]
                        .runs
                        .iter()
                        .for_each(|run| output.extend_from_slice(&value[run.clone()])),
                    _ => output.extend_from_slice(value),
                }
            }
        }
    }
}

/// Returns the records that result from `delta`, and the indexes of those that it changes.
pub fn apply_delta(base: &RecordSet, delta: &[u8]) -> Result<(RecordSet, Vec<RecordIndex>), Error> {
    let mut records = base.to_compact();
    let mut changed = apply_delta_in_place(&mut records, delta)?;
    changed.sort_unstable();
    changed.dedup();
    Ok((records, changed))
}

/// Returns the changed indexes in no order, with repeats. An error leaves `records` half changed.
pub fn apply_delta_in_place(
    records: &mut RecordSet,
    delta: &[u8],
) -> Result<Vec<RecordIndex>, Error> {
    let mut reader = Reader(delta);
    let mut changed = Vec::with_capacity(records.len().min(64));
    while let [TABLE_MARKER, rest @ ..] = reader.0 {
        reader.0 = rest;
        apply_table(&mut reader, records, &mut changed)?;
    }
    let table_record_count = changed.len();
    for run in decode_runs(&mut reader, records.len())? {
        changed.extend(run.start as RecordIndex..run.end as RecordIndex);
    }
    let mut shapes = Vec::new();
    let mut remaining = &changed[table_record_count..];
    let mut is_resized = false;
    while !remaining.is_empty() {
        let (record_count, method) = read_group_header(&mut reader, &mut shapes)?;
        let record_count = if record_count == 0 { remaining.len() } else { record_count };
        is_resized |= matches!(method, Method::Delete | Method::Resize(_));
        for &record in remaining.split_off(..record_count).ok_or(DecodeError)? {
            match method {
                Method::Delete => records.set_value(record, None),
                Method::Resize(length) => {
                    records.set_value(record, Some(reader.read_slice(length)?))
                }
                Method::Overwrite => {
                    let value = records.get_value_mut(record).ok_or(DecodeError)?;
                    value.copy_from_slice(reader.read_slice(value.len())?);
                }
                Method::Shape(index) => {
                    let value = records.get_value_mut(record).ok_or(DecodeError)?;
                    for run in &shapes[index] {
                        value
                            .get_mut(run.clone())
                            .ok_or(DecodeError)?
                            .copy_from_slice(reader.read_slice(run.len())?);
                    }
                }
            }
        }
    }
    if !reader.0.is_empty() {
        return Err(Error::Malformed(format!("a delta has {} trailing bytes", reader.0.len())));
    }
    if is_resized {
        *records = records.to_compact();
    }
    Ok(changed)
}

fn read_group_header(
    reader: &mut Reader<'_>,
    shapes: &mut Vec<Runs>,
) -> Result<(usize, Method), DecodeError> {
    let header = u64::from(reader.read_varint::<u32>()?);
    let method = match header % KIND_COUNT {
        KIND_DELETE => Method::Delete,
        KIND_RESIZE => Method::Resize(reader.read_varint()?),
        KIND_OVERWRITE => Method::Overwrite,
        KIND_NEW_SHAPE => {
            shapes.push(decode_runs(reader, MAX_RECORD_BYTES)?);
            Method::Shape(shapes.len() - 1)
        }
        KIND_LATER_SHAPE => Method::Shape(reader.read_varint()?),
        kind => Method::Shape((kind - KIND_FIRST_SHAPE) as usize),
    };
    match method {
        Method::Resize(length) if length > MAX_RECORD_BYTES => Err(DecodeError),
        Method::Shape(index) if index >= shapes.len() => Err(DecodeError),
        _ => Ok(((header / KIND_COUNT) as usize, method)),
    }
}

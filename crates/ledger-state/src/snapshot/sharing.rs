//! Encodes delegations so that a part which several rows share in memory is stored once, and is
//! shared again after loading.

use std::collections::HashMap;
use std::sync::Arc;

use leasehold_protocol::wire::append_value;
use leasehold_protocol::{Error, RecordSet};
use serde::{Deserialize, Serialize};

use crate::contents::{Contents, SharedValue, Values};
use crate::delegation::Delegation;
use crate::lineage::Lineage;
use crate::packed_version::PackedVersion;

#[derive(Serialize, Deserialize)]
enum Stored<T> {
    First(T),
    /// The index of an earlier `First` of the same type.
    Repeat(usize),
}

#[derive(Serialize, Deserialize)]
enum StoredValues {
    Packed(Stored<Arc<RecordSet>>),
    Split(Vec<Option<Stored<SharedValue>>>),
}

/// The parts that the encoding of a `Delegation` omits.
#[derive(Serialize, Deserialize)]
pub struct SharedParts<L = Lineage> {
    lineage: Stored<Arc<L>>,
    versions: Stored<Arc<[PackedVersion]>>,
    values: StoredValues,
    transferred_bytes: u32,
}

/// The indexes of the allocations that have been written, by address. The state that is being
/// written keeps them alive, so no address is reused.
#[derive(Default)]
struct Indexes(HashMap<*const (), usize>);

impl Indexes {
    fn store_part<T: Clone, A: ?Sized>(&mut self, part: &T, allocation: &Arc<A>) -> Stored<T> {
        let next_index = self.0.len();
        match *self.0.entry(Arc::as_ptr(allocation).cast()).or_insert(next_index) {
            index if index == next_index => Stored::First(part.clone()),
            index => Stored::Repeat(index),
        }
    }
}

#[derive(Default)]
pub struct RowEncoder {
    lineages: Indexes,
    versions: Indexes,
    record_sets: Indexes,
    values: Indexes,
}

impl RowEncoder {
    pub fn encode_row(&mut self, row: &Delegation, output: &mut Vec<u8>) {
        let values = match row.contents.get_values() {
            Values::Packed(set) => StoredValues::Packed(self.record_sets.store_part(set, set)),
            Values::Split(values) => {
                let mut store = |value: &SharedValue| self.values.store_part(value, &value.bytes);
                StoredValues::Split(values.iter().map(|it| it.as_ref().map(&mut store)).collect())
            }
        };
        let versions = row.contents.get_versions();
        let parts = SharedParts {
            lineage: self.lineages.store_part(&row.lineage, &row.lineage),
            versions: self.versions.store_part(versions, versions),
            values,
            transferred_bytes: row.contents.transferred_bytes,
        };
        append_value(output, &(row, parts));
    }
}

/// `L` is the layout of a lineage in the snapshot's format version.
#[derive(Default)]
pub struct RowDecoder<L = Lineage> {
    lineages: Vec<Arc<L>>,
    versions: Vec<Arc<[PackedVersion]>>,
    record_sets: Vec<Arc<RecordSet>>,
    values: Vec<SharedValue>,
}

impl<L> RowDecoder<L> {
    /// Takes the rows' parts in the order in which they were written.
    pub fn load_parts(&mut self, parts: SharedParts<L>) -> Result<(Arc<L>, Contents), Error> {
        let values = match parts.values {
            StoredValues::Packed(set) => Values::Packed(load_part(&mut self.record_sets, set)?),
            StoredValues::Split(values) => {
                let mut load = |value| load_part(&mut self.values, value);
                let values = values.into_iter().map(|value| value.map(&mut load).transpose());
                Values::Split(values.collect::<Result<_, _>>()?)
            }
        };
        let mut contents =
            Contents::from_values(values, load_part(&mut self.versions, parts.versions)?);
        contents.transferred_bytes = parts.transferred_bytes;
        Ok((load_part(&mut self.lineages, parts.lineage)?, contents))
    }
}

fn load_part<T: Clone>(loaded: &mut Vec<T>, stored: Stored<T>) -> Result<T, Error> {
    match stored {
        Stored::First(part) => Ok(loaded.push_mut(part).clone()),
        Stored::Repeat(index) => loaded.get(index).cloned().ok_or_else(|| {
            Error::Malformed(format!("a delegation refers to the missing shared part {index}"))
        }),
    }
}

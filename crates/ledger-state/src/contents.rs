//! The values and versions of a delegation's last committed checkpoint.
//!
//! Recent states and ended delegations keep earlier contents alive, so a change must not copy much
//! more than its transaction paid for. Small values are packed into one buffer, which is fastest.
//! Large ones are split into one allocation each, and shared for as long as they do not change.

use std::sync::Arc;

use leasehold_protocol::prefetch::{prefetch_range, prefetch_shared};
use leasehold_protocol::{Height, RecordIndex, RecordSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::packed_version::{PackedVersion, get_version_height};

/// Values stay packed up to this total, or up to this mean size. A `Delegate` thus copies at most
/// 8 KiB of another delegation's values per write of its cost.
const MAX_PACKED_BYTES: usize = 8 * 1024;
const MAX_PACKED_MEAN_BYTES: usize = 128;
/// Per buffer. More prefetches at once would stall on the limit of outstanding misses.
const MAX_PREFETCH_BYTES: usize = 512;

#[derive(Clone, Default)]
pub struct Contents {
    values: Values,
    /// One per record.
    versions: Arc<[PackedVersion]>,
    value_bytes: u32,
    /// The part of `value_bytes` that a later delegation shares, and is charged for.
    pub transferred_bytes: u32,
    checksums: [u64; 2],
}

#[derive(Clone)]
pub enum Values {
    Packed(Arc<RecordSet>),
    Split(Arc<[Option<SharedValue>]>),
}

#[derive(Clone)]
pub struct SharedValue {
    pub bytes: Arc<[u8]>,
    checksum: u64,
}

impl Default for Values {
    fn default() -> Self {
        Self::Split(Arc::default())
    }
}

impl From<&[u8]> for SharedValue {
    fn from(bytes: &[u8]) -> Self {
        Self { bytes: bytes.into(), checksum: xxh3_64(bytes) }
    }
}

impl Serialize for SharedValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for SharedValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}

impl Contents {
    /// `records` are compact, and `checksum` is theirs. `find_equal` may return an existing copy
    /// of a record's value.
    pub fn new<'a>(
        records: RecordSet,
        checksum: u64,
        versions: Arc<[PackedVersion]>,
        find_equal: impl Fn(RecordIndex) -> Option<&'a SharedValue>,
    ) -> Self {
        let value_bytes = records.get_value_bytes();
        if value_bytes <= MAX_PACKED_BYTES.max(MAX_PACKED_MEAN_BYTES * records.len()) {
            return Self::assemble(Values::Packed(records.into()), value_bytes, checksum, versions);
        }
        let share_value = |(value, index): (Option<&[u8]>, _)| {
            value.map(|bytes| find_equal(index).cloned().unwrap_or_else(|| bytes.into()))
        };
        Self::from_values(
            Values::Split(records.iter().zip(0..).map(share_value).collect()),
            versions,
        )
    }

    pub fn from_records(records: RecordSet, versions: Arc<[PackedVersion]>) -> Self {
        let checksum = records.compute_checksum();
        Self::new(records, checksum, versions, |_| None)
    }

    pub fn from_values(values: Values, versions: Arc<[PackedVersion]>) -> Self {
        let (value_bytes, checksum) = match &values {
            Values::Packed(records) => (records.get_value_bytes(), records.compute_checksum()),
            Values::Split(values) => {
                let mut hasher = Xxh3Default::new();
                for value in values.iter() {
                    hasher.update(&value.as_ref().map_or(0, |it| it.checksum).to_le_bytes());
                }
                (values.iter().flatten().map(|value| value.bytes.len()).sum(), hasher.digest())
            }
        };
        Self::assemble(values, value_bytes, checksum, versions)
    }

    fn assemble(
        values: Values,
        value_bytes: usize,
        checksum: u64,
        versions: Arc<[PackedVersion]>,
    ) -> Self {
        let checksums = [checksum, xxh3_64(versions.as_flattened())];
        Self { values, versions, value_bytes: value_bytes as u32, transferred_bytes: 0, checksums }
    }

    /// Prefetches what `prefetch_values` reads, and the versions.
    pub fn prefetch_headers(&self) {
        if let Values::Packed(records) = &self.values {
            prefetch_shared(records);
            prefetch_range(
                self.versions.as_ptr().cast(),
                size_of_val(&*self.versions).min(MAX_PREFETCH_BYTES),
            );
        }
    }

    /// Prefetches the start of the values and of their positions.
    pub fn prefetch_values(&self) {
        if let Values::Packed(records) = &self.values {
            let (spans, data) = records.get_buffers();
            prefetch_range(spans.as_ptr().cast(), size_of_val(spans).min(MAX_PREFETCH_BYTES));
            prefetch_range(data.as_ptr(), data.len().min(MAX_PREFETCH_BYTES));
        }
    }

    pub fn get_values(&self) -> &Values {
        &self.values
    }

    pub fn get_versions(&self) -> &Arc<[PackedVersion]> {
        &self.versions
    }

    pub fn get_value_bytes(&self) -> u64 {
        self.value_bytes.into()
    }

    /// Covers all of the contents.
    pub fn get_checksums(&self) -> ([u64; 2], u32) {
        (self.checksums, self.transferred_bytes)
    }

    pub fn is_split(&self) -> bool {
        matches!(self.values, Values::Split(_))
    }

    #[inline]
    pub fn get_value(&self, index: RecordIndex) -> Option<&[u8]> {
        match &self.values {
            Values::Packed(records) => records.get_value(index),
            Values::Split(values) => values[usize::from(index)].as_ref().map(|it| &it.bytes[..]),
        }
    }

    /// Returns `None` for an index that is out of range too.
    pub fn find_shared(&self, index: RecordIndex) -> Option<&SharedValue> {
        match &self.values {
            Values::Packed(_) => None,
            Values::Split(values) => values.get(usize::from(index))?.as_ref(),
        }
    }

    pub fn iterate_values(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> + Clone {
        (0..self.versions.len() as RecordIndex).map(|index| self.get_value(index))
    }

    /// Copies the values only if they are split.
    pub fn to_record_set(&self) -> Arc<RecordSet> {
        match &self.values {
            Values::Packed(records) => records.clone(),
            Values::Split(_) => RecordSet::copy_values(self.iterate_values()).into(),
        }
    }

    /// Returns the size of the values that were allocated for a change at or after `height`.
    pub fn count_bytes_copied_since(&self, height: Height) -> u64 {
        let versions = self.versions.iter().zip(0..);
        let mut changed = versions.filter(|(version, _)| get_version_height(version) >= height);
        match self.values {
            Values::Packed(_) => changed.next().map_or(0, |_| self.get_value_bytes()),
            Values::Split(_) => {
                changed.filter_map(|(_, index)| self.get_value(index)).map(|v| v.len() as u64).sum()
            }
        }
    }
}

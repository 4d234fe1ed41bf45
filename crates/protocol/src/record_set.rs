//! The values of a key list, in one buffer.

use std::fmt;
use std::ops::Range;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::RecordIndex;

/// The values of a fixed number of records, each present or absent.
///
/// A value that changes its length moves to the end of the buffer, so a change costs time in
/// proportion to that value alone. Methods panic on an index that is out of range.
#[derive(Clone, Default)]
pub struct RecordSet {
    data: Vec<u8>,
    spans: Vec<Span>,
    /// The sum of the lengths of the present values.
    value_bytes: usize,
    /// If false, `data` is exactly the present values in index order.
    is_fragmented: bool,
}

/// The position of one value in the buffer of a [`RecordSet`].
///
/// The length is the high half, and the offset the low one. With two fields, Rust 1.95 and 1.96
/// vectorize a loop over the lengths into a load beyond the slice: see `journal/guard-pages.md`.
#[derive(Clone, Copy, Debug)]
pub struct Span(u64);

impl Span {
    /// Its range is outside every buffer, so a bounds check also detects absence.
    const ABSENT: Self = Self::new(0, u32::MAX);

    const fn new(offset: u32, length: u32) -> Self {
        Self((length as u64) << 32 | offset as u64)
    }

    #[inline]
    fn get_length(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline]
    pub fn to_range(self) -> Range<usize> {
        let offset = self.0 as u32 as usize;
        offset..offset + self.get_length() as usize
    }
}

impl RecordSet {
    pub fn with_capacity(record_count: usize, value_bytes: usize) -> Self {
        Self {
            data: Vec::with_capacity(value_bytes),
            spans: Vec::with_capacity(record_count),
            ..Self::default()
        }
    }

    /// Allocates the exact size, for which it iterates `values` twice.
    pub fn copy_values<'a>(
        values: impl ExactSizeIterator<Item = Option<&'a [u8]>> + Clone,
    ) -> Self {
        let value_bytes = values.clone().flatten().map(<[u8]>::len).sum();
        let mut records = Self::with_capacity(values.len(), value_bytes);
        values.for_each(|value| records.push_value(value));
        records
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    #[inline]
    pub fn get_value_bytes(&self) -> usize {
        self.value_bytes
    }

    #[inline]
    pub fn get_value(&self, index: RecordIndex) -> Option<&[u8]> {
        self.data.get(self.spans[usize::from(index)].to_range())
    }

    #[inline]
    pub fn get_value_mut(&mut self, index: RecordIndex) -> Option<&mut [u8]> {
        self.data.get_mut(self.spans[usize::from(index)].to_range())
    }

    /// Returns each record's span, and the buffer that the spans refer to.
    #[inline]
    pub fn get_buffers(&self) -> (&[Span], &[u8]) {
        (&self.spans, &self.data)
    }

    #[inline]
    pub fn get_buffers_mut(&mut self) -> (&[Span], &mut [u8]) {
        (&self.spans, &mut self.data)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> + Clone {
        self.spans.iter().map(|span| self.data.get(span.to_range()))
    }

    /// Appends a record.
    pub fn push_value(&mut self, value: Option<&[u8]>) {
        let span = self.append_value(value);
        self.spans.push(span);
    }

    /// Drops the records from index `length` on, which must be absent.
    pub fn truncate(&mut self, length: usize) {
        debug_assert!(self.iter().skip(length).all(|value| value.is_none()));
        self.spans.truncate(length);
    }

    /// Keeps the records at the distinct indexes `sources`, in that order. An index that is out of
    /// range gives an absent record.
    pub fn select_records(&mut self, sources: &[RecordIndex]) {
        let get_span =
            |&source| self.spans.get(usize::from(source)).copied().unwrap_or(Span::ABSENT);
        self.spans = sources.iter().map(get_span).collect();
        self.value_bytes = self.iter().flatten().map(<[u8]>::len).sum();
        self.is_fragmented = true;
        self.reclaim_space();
    }

    pub fn set_value(&mut self, index: RecordIndex, value: Option<&[u8]>) {
        match (self.get_value_mut(index), value) {
            (Some(old), Some(new)) if old.len() == new.len() => old.copy_from_slice(new),
            (None, None) => {}
            _ => {
                self.relocate_value(index, value);
                self.reclaim_space();
            }
        }
    }

    /// Returns an equal set without unused space.
    pub fn to_compact(&self) -> Self {
        if !self.is_fragmented {
            return self.clone();
        }
        let mut compact = Self::with_capacity(self.len(), self.value_bytes);
        self.iter().for_each(|value| compact.push_value(value));
        compact
    }

    /// Returns `self` unless it has unused space.
    pub fn into_compact(self) -> Self {
        let is_exact = !self.is_fragmented && self.data.capacity() == self.data.len();
        if is_exact { self } else { Self::copy_values(self.iter()) }
    }

    /// Returns a hash of the values that does not depend on their layout in the buffer.
    pub fn compute_checksum(&self) -> u64 {
        if self.is_fragmented {
            return self.to_compact().compute_checksum();
        }
        let lengths: SmallVec<[[u8; 4]; 64]> =
            self.spans.iter().map(|span| span.get_length().to_le_bytes()).collect();
        xxh3_64_with_seed(&self.data, xxh3_64(lengths.as_flattened()))
    }

    /// Replaces a value and leaves the old bytes intact. Returns their span for `restore_span`.
    pub fn relocate_value(&mut self, index: RecordIndex, value: Option<&[u8]>) -> Span {
        self.value_bytes -= self.get_value(index).map_or(0, <[u8]>::len);
        self.is_fragmented = true;
        let span = self.append_value(value);
        std::mem::replace(&mut self.spans[usize::from(index)], span)
    }

    /// Undoes `relocate_value`. No `reclaim_space` may have run in between.
    pub fn restore_span(&mut self, index: RecordIndex, span: Span) {
        self.value_bytes -= self.get_value(index).map_or(0, <[u8]>::len);
        self.spans[usize::from(index)] = span;
        self.value_bytes += self.get_value(index).map_or(0, <[u8]>::len);
    }

    /// Compacts once the unused space exceeds half of what compaction copies, which amortizes it.
    #[inline]
    pub fn reclaim_space(&mut self) {
        if self.data.len() - self.value_bytes > self.value_bytes / 2 + self.len() {
            *self = self.to_compact();
        }
    }

    fn append_value(&mut self, value: Option<&[u8]>) -> Span {
        let Some(value) = value else { return Span::ABSENT };
        let span = Span::new(self.data.len() as u32, value.len() as u32);
        self.data.extend_from_slice(value);
        self.value_bytes += value.len();
        span
    }
}

impl<V: AsRef<[u8]>> FromIterator<Option<V>> for RecordSet {
    fn from_iter<I: IntoIterator<Item = Option<V>>>(values: I) -> Self {
        // The sizes are counted first, because an allocator may keep the slack of a grown buffer.
        let values: SmallVec<[Option<V>; 64]> = values.into_iter().collect();
        let value_bytes = values.iter().flatten().map(|value| value.as_ref().len()).sum();
        let mut records = Self::with_capacity(values.len(), value_bytes);
        values.iter().for_each(|value| records.push_value(value.as_ref().map(V::as_ref)));
        records
    }
}

impl PartialEq for RecordSet {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for RecordSet {}

impl fmt::Debug for RecordSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter().map(|value| value.map(hex::encode))).finish()
    }
}

/// Serializes as a list of optional byte strings.
impl Serialize for RecordSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter().map(|value| value.map(serde_bytes::Bytes::new)))
    }
}

impl<'de> Deserialize<'de> for RecordSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RecordSetVisitor)
    }
}

struct RecordSetVisitor;

impl<'de> Visitor<'de> for RecordSetVisitor {
    type Value = RecordSet;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of optional values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut values: A) -> Result<RecordSet, A::Error> {
        // Borrowing the values first gives the exact size of one allocation.
        let mut borrowed = SmallVec::<[Option<&[u8]>; 64]>::new();
        while let Some(value) = values.next_element()? {
            borrowed.push(value);
        }
        Ok(RecordSet::copy_values(borrowed.iter().copied()))
    }
}

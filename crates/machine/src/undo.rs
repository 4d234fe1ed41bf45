//! Writes to a record set that can be undone until their transaction ends.

use leasehold_protocol::{OperationKind, RecordIndex, RecordSet, Span};

/// The size of a patch's kind, record, offset and length, if each takes one byte.
const SHORT_HEADER_BYTES: usize = 4;
/// A transfer of 6 bytes overwrites 16, which is the highest ratio of any operation.
const MAX_OVERWRITE_RATIO: usize = 3;

#[derive(Clone, Copy)]
enum Undo {
    /// `length` bytes at `position` of the record set's buffer were overwritten.
    Bytes { index: RecordIndex, position: u32, length: u32 },
    /// The value was replaced, and its old bytes are still at `span`.
    Span { index: RecordIndex, span: Span },
}

#[derive(Default)]
pub(crate) struct UndoLog {
    entries: Vec<Undo>,
    /// The first `saved_length` bytes are the old bytes of all `Undo::Bytes` entries, in order.
    saved: Vec<u8>,
    saved_length: usize,
    /// By index, whether a record that the transaction replaced was present before it.
    initial_presence: Vec<Option<bool>>,
}

impl UndoLog {
    /// Starts a transaction whose encoded operations have `operation_bytes`.
    #[inline]
    pub fn start_transaction(&mut self, operation_bytes: usize) {
        self.entries.clear();
        self.saved_length = 0;
        self.initial_presence.clear();
        if self.saved.len() < operation_bytes * MAX_OVERWRITE_RATIO {
            self.saved.resize(operation_bytes * MAX_OVERWRITE_RATIO, 0);
        }
    }

    /// Returns the record of each write, in order.
    #[inline]
    pub fn iterate_indexes(&self) -> impl ExactSizeIterator<Item = RecordIndex> {
        self.entries.iter().map(|&(Undo::Bytes { index, .. } | Undo::Span { index, .. })| index)
    }

    /// Whether the record existed before the transaction.
    pub fn was_present(&self, records: &RecordSet, index: RecordIndex) -> bool {
        let initial = self.initial_presence.get(usize::from(index)).copied().flatten();
        initial.unwrap_or(records.get_value(index).is_some())
    }

    /// Panics unless the record has `bytes.len()` bytes at `offset`.
    #[inline]
    pub fn overwrite_bytes(
        &mut self,
        records: &mut RecordSet,
        index: RecordIndex,
        offset: usize,
        bytes: &[u8],
    ) {
        let (spans, data) = records.get_buffers_mut();
        let (range, length) = (spans[usize::from(index)].to_range(), bytes.len());
        let position = (range.start + offset) as u32;
        let target = &mut data[range][offset..][..length];
        exchange_bytes(&mut self.saved[self.saved_length..][..length], target, bytes);
        self.saved_length += length;
        self.entries.push(Undo::Bytes { index, position, length: length as u32 });
    }

    pub fn replace_value(
        &mut self,
        records: &mut RecordSet,
        index: RecordIndex,
        value: Option<&[u8]>,
    ) {
        self.initial_presence.resize(records.len(), None);
        self.initial_presence[usize::from(index)].get_or_insert(records.get_value(index).is_some());
        self.entries.push(Undo::Span { index, span: records.relocate_value(index, value) });
    }

    /// Applies the short patches of one length with which `operations` starts, while they are in
    /// range and their IDs are below `identity_count`. Returns their number and the rest.
    ///
    /// A tick often changes the same fields of many records. Within such a run, the position of a
    /// patch is known without decoding the previous one, so the core overlaps them.
    #[inline(always)]
    pub fn apply_patch_run<'a>(
        &mut self,
        records: &mut RecordSet,
        identity_count: usize,
        mut operations: &'a [u8],
    ) -> (usize, &'a [u8]) {
        let Some(&[_, _, _, length @ ..0x80]) = operations.first_chunk() else {
            return (0, operations);
        };
        let expected_header = u32::from_le_bytes([OperationKind::Patch as u8, 0, 0, length]);
        let (length, first_entry) = (usize::from(length), self.entries.len());
        let (spans, data) = records.get_buffers_mut();
        let spans = &spans[..identity_count];
        let mut saved = &mut self.saved[self.saved_length..];
        while let Some((patch, rest)) = operations.split_at_checked(SHORT_HEADER_BYTES + length)
            && let Some((&header @ [_, index, offset, _], bytes)) = patch.split_first_chunk()
            && u32::from_le_bytes(header) & 0xff80_80ff == expected_header
            && let Some(range) = spans.get(usize::from(index)).map(|span| span.to_range())
            && let Some(value) = data.get_mut(range.clone())
            && let Some(target) = value.get_mut(offset.into()..usize::from(offset) + length)
        {
            let old_bytes;
            (old_bytes, saved) = saved.split_at_mut(length);
            exchange_bytes(old_bytes, target, bytes);
            let position = (range.start + usize::from(offset)) as u32;
            self.entries.push(Undo::Bytes { index: index.into(), position, length: length as u32 });
            operations = rest;
        }
        let patch_count = self.entries.len() - first_entry;
        self.saved_length += patch_count * length;
        (patch_count, operations)
    }

    #[cold]
    pub fn roll_back(&mut self, records: &mut RecordSet) {
        while let Some(undo) = self.entries.pop() {
            match undo {
                Undo::Span { index, span } => records.restore_span(index, span),
                Undo::Bytes { position, length, .. } => {
                    self.saved_length -= length as usize;
                    records.get_buffers_mut().1[position as usize..][..length as usize]
                        .copy_from_slice(&self.saved[self.saved_length..][..length as usize]);
                }
            }
        }
    }
}

/// Copies `target` to `saved`, and `source` to `target`. All have the same length. For a short
/// one, two overlapping moves are faster than a call to `memcpy`.
#[inline(always)]
fn exchange_bytes(saved: &mut [u8], target: &mut [u8], source: &[u8]) {
    #[inline(always)]
    fn copy_ends<const N: usize>(target: &mut [u8], source: &[u8]) {
        let last = source.len() - N;
        target[..N].copy_from_slice(&source[..N]);
        target[last..last + N].copy_from_slice(&source[last..last + N]);
    }
    #[inline(always)]
    fn exchange_ends<const N: usize>(saved: &mut [u8], target: &mut [u8], source: &[u8]) {
        copy_ends::<N>(saved, target);
        copy_ends::<N>(target, source);
    }
    match source.len() {
        4..8 => exchange_ends::<4>(saved, target, source),
        8..=16 => exchange_ends::<8>(saved, target, source),
        17..=32 => exchange_ends::<16>(saved, target, source),
        33..=64 => exchange_ends::<32>(saved, target, source),
        _ => {
            saved.copy_from_slice(target);
            target.copy_from_slice(source);
        }
    }
}

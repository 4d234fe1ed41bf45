//! Writes to a record set that can be undone until their transaction ends.

use leasehold_protocol::prefetch::PrefetchCursor;
use leasehold_protocol::{OperationKind, RecordIndex, RecordSet, Span};

const PATCH_KIND: u8 = OperationKind::Patch as u8;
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
    /// Advances by a line with each overwrite.
    pub cursor: PrefetchCursor,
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
        self.cursor.prefetch_line();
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
        operations: &'a [u8],
    ) -> (usize, &'a [u8]) {
        let Some(&[PATCH_KIND, _, _, length @ ..0x80]) = operations.first_chunk() else {
            return (0, operations);
        };
        let (spans, data) = records.get_buffers_mut();
        let (spans, length) = (&spans[..identity_count], usize::from(length));
        // A call would cost more than a transaction's only patch.
        if operations.len() == SHORT_HEADER_BYTES + length {
            let saved = &mut self.saved[self.saved_length..];
            let Some(undo) = apply_patch(spans, data, operations, saved) else {
                return (0, operations);
            };
            self.entries.push(undo);
            self.saved_length += length;
            self.cursor.prefetch_line();
            return (1, &[]);
        }
        // Each instance has a loop without a branch on the length.
        match length {
            4..8 => self.apply_patches::<4, 7>(spans, data, operations, length),
            8..=16 => self.apply_patches::<8, 16>(spans, data, operations, length),
            17..=32 => self.apply_patches::<17, 32>(spans, data, operations, length),
            _ => self.apply_patches::<0, 0x7f>(spans, data, operations, length),
        }
    }

    /// Is not inlined, so that its loop has all registers.
    #[inline(never)]
    fn apply_patches<'a, const MIN_LENGTH: usize, const MAX_LENGTH: usize>(
        &mut self,
        spans: &[Span],
        data: &mut [u8],
        mut operations: &'a [u8],
        length: usize,
    ) -> (usize, &'a [u8]) {
        assert!((MIN_LENGTH..=MAX_LENGTH).contains(&length));
        let (mut entries, mut cursor) = (std::mem::take(&mut self.entries), self.cursor);
        let (first_entry, mut saved) = (entries.len(), &mut self.saved[self.saved_length..]);
        while let Some((patch, rest)) = operations.split_at_checked(SHORT_HEADER_BYTES + length)
            && let Some(undo) = apply_patch(spans, data, patch, saved)
        {
            entries.push(undo);
            cursor.prefetch_line();
            (operations, saved) = (rest, &mut saved[length..]);
        }
        let patch_count = entries.len() - first_entry;
        self.saved_length += patch_count * length;
        (self.entries, self.cursor) = (entries, cursor);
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

/// Applies `patch` if it is exactly one short patch that is in range, and copies the old bytes to
/// the start of `saved`.
#[inline(always)]
fn apply_patch(spans: &[Span], data: &mut [u8], patch: &[u8], saved: &mut [u8]) -> Option<Undo> {
    let (&header @ [_, index, offset, _], bytes) = patch.split_first_chunk()?;
    let length = bytes.len();
    let expected_header = u32::from_le_bytes([PATCH_KIND, 0, 0, length as u8]);
    if u32::from_le_bytes(header) & 0xff80_80ff != expected_header {
        return None;
    }
    let (range, offset) = (spans.get(usize::from(index))?.to_range(), usize::from(offset));
    let position = (range.start + offset) as u32;
    let target = data.get_mut(range)?.get_mut(offset..offset + length)?;
    exchange_bytes(&mut saved[..length], target, bytes);
    Some(Undo::Bytes { index: index.into(), position, length: length as u32 })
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

//! One atomic change of the recordings, which keeps their indexes and sizes in step.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use leasehold_protocol::wire::{ChunkContents, ChunkUpload, RecordingChunk, encode_value};
use leasehold_protocol::{DelegationNumber, EntryIndex, PrincipalId};
use serde::de::DeserializeOwned;

use super::catalog::{Gap, Recording};
use super::chunks::cut_chunk;
use super::repairs::GapChange;
use super::store::{
    ChunkKind, GAP_TABLE, HEADER_KEY, Header, RECORDING_TABLE, SegmentId, Store, USAGE_TABLE, View,
    encode_chunk_key, encode_header, encode_key, list_index_keys,
};
use crate::files::decode_stored;

/// A batch that inserts chunks must not remove any, because it finds only those of `view`.
pub struct Batch<'a> {
    store: &'a Store,
    pub view: View<'a>,
    pub header: Header,
    writes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    gap_changes: BTreeMap<DelegationNumber, GapChange>,
}

fn encode_chunk_position(segment: SegmentId, chunk: &RecordingChunk) -> Vec<u8> {
    let kind = match chunk.contents {
        ChunkContents::State { .. } => ChunkKind::State,
        ChunkContents::Entries { .. } => ChunkKind::Entries,
    };
    encode_chunk_key(segment, kind, chunk.get_end_index())
}

impl<'a> Batch<'a> {
    pub fn new(store: &'a Store) -> io::Result<Self> {
        let view = store.take_view();
        let (writes, gap_changes) = Default::default();
        Ok(Self { store, header: view.read_header()?, view, writes, gap_changes })
    }

    /// Readers see it at once, and `Store::sync_batches` makes it durable.
    pub fn commit(mut self) -> io::Result<BTreeMap<DelegationNumber, GapChange>> {
        let header = Header { clock_ms: self.view.clock_ms, ..self.header };
        self.writes.insert(HEADER_KEY.to_vec(), Some(encode_header(header)));
        self.store.write_batch(self.writes).map(|()| self.gap_changes)
    }

    fn find_value<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        match self.writes.get(key) {
            Some(value) => value.as_deref().map(decode_stored).transpose(),
            None => self.view.find_value(key),
        }
    }

    pub fn read_owner_bytes(&self, owner: PrincipalId) -> io::Result<u64> {
        Ok(self.find_value(&encode_key(USAGE_TABLE, &[owner.0.into()]))?.unwrap_or(0))
    }

    /// Creates the recording if it is missing and `owner` is given. Removes it if `update` leaves it
    /// without segments, which must then have no chunks. Truncates each segment whose rollback is final.
    pub fn update_recording(
        &mut self,
        (origin, owner): (DelegationNumber, Option<PrincipalId>),
        update: impl FnOnce(&mut Self, &mut Recording) -> io::Result<()>,
    ) -> io::Result<()> {
        let key = encode_key(RECORDING_TABLE, &[origin.0]);
        let stored: Option<Recording> = self.find_value(&key)?;
        let old_keys = stored.as_ref().map(|old| list_index_keys(origin, old)).unwrap_or_default();
        let Some(mut recording) =
            stored.or_else(|| owner.map(|owner| Recording::new(owner, self.header.height)))
        else {
            return Ok(());
        };
        let (old_gaps, old_bytes) = (recording.list_gaps(), recording.byte_count);
        let old_missing_count = recording.count_missing(&old_gaps);
        update(self, &mut recording)?;
        for position in 0..recording.segments.len() {
            let segment = &recording.segments[position];
            if let Some(index) = segment.find_final_index().filter(|&end| end < segment.max_index) {
                self.retain_chunks((origin, &mut recording), position, 0..=index)?;
            }
        }
        let (gaps, is_kept) = (recording.list_gaps(), !recording.segments.is_empty());
        let missing_count = recording.count_missing(&gaps);
        if missing_count > old_missing_count {
            self.gap_changes.insert(origin, GapChange::Grown);
        } else if missing_count == 0 && old_missing_count > 0 {
            self.gap_changes.insert(origin, GapChange::Filled);
        }
        let has_timeout = |gap: &&Gap| gap.timeout.is_some();
        let mut unchanged = old_gaps.iter().filter(has_timeout);
        if let Some(gap) =
            gaps.iter().filter(has_timeout).find(|&gap| unchanged.next() != Some(gap))
        {
            recording.gap_times_ms.retain(|time| time.0 < gap.range.start);
            recording.gap_times_ms.push((gap.range.start, self.view.clock_ms));
        }
        if gaps.is_empty() != old_gaps.is_empty() {
            let value = (!gaps.is_empty()).then(Vec::new);
            self.writes.insert(encode_key(GAP_TABLE, &[origin.0]), value);
        }
        let new_keys =
            if is_kept { list_index_keys(origin, &recording) } else { Default::default() };
        for (old_key, new_key) in old_keys.into_iter().zip(new_keys).filter(|(old, new)| old != new)
        {
            self.writes.extend(old_key.map(|key| (key, None)));
            self.writes.extend(new_key.map(|key| (key, Some(Vec::new()))));
        }
        if recording.byte_count != old_bytes {
            let owner_bytes = self.read_owner_bytes(recording.owner)? + recording.byte_count;
            let value = encode_value(&owner_bytes.saturating_sub(old_bytes));
            self.writes.insert(encode_key(USAGE_TABLE, &[recording.owner.0.into()]), Some(value));
        }
        self.writes.insert(key, is_kept.then(|| encode_value(&recording)));
        Ok(())
    }

    /// Stores the part of a checked `upload` that is new and may still commit. It arrived when the
    /// archive's clock was `arrival_ms` at the latest. Returns whether the ledger has confirmed its
    /// delegation.
    pub fn insert_upload(
        &mut self,
        upload: &ChunkUpload,
        is_copy: bool,
        arrival_ms: u64,
    ) -> io::Result<bool> {
        let ChunkUpload { source, chunk, .. } = upload;
        let (id, mut is_confirmed) = ((source.origin, source.delegation), false);
        // A copy follows its catalog, so a missing recording has expired.
        let owner = (!is_copy).then_some(source.owner);
        self.update_recording((source.origin, owner), |batch, recording| {
            let min_index = recording.min_index;
            let segment = recording.borrow_segment(source.delegation);
            segment.record_upload(upload, is_copy, arrival_ms);
            is_confirmed = segment.committed.is_some();
            let start = chunk.start_index.max(min_index);
            let end = chunk.get_end_index().min(segment.find_final_index().unwrap_or(u64::MAX));
            let mut parts = Vec::new();
            if let ChunkContents::State { .. } = chunk.contents {
                let key = encode_chunk_position(id, chunk);
                let is_new = !batch.writes.contains_key(&key) && !batch.view.contains_key(&key)?;
                parts.extend((start == end && is_new).then(|| chunk.clone()));
            }
            for range in segment.list_missing(start..end) {
                parts.push(cut_chunk(chunk, range.clone()));
                segment.insert_range(range);
            }
            if !parts.is_empty() {
                segment.max_index = segment.max_index.max(end);
                recording.has_start |= end == 0;
            }
            parts.iter().for_each(|part| recording.byte_count += batch.put_chunk(id, part));
            Ok(())
        })?;
        Ok(is_confirmed)
    }

    /// Returns its size.
    fn put_chunk(&mut self, segment: SegmentId, chunk: &RecordingChunk) -> u64 {
        let value = encode_value(chunk);
        let byte_count = value.len() as u64;
        self.writes.insert(encode_chunk_position(segment, chunk), Some(value));
        byte_count
    }

    /// Leaves the segment at `position` only the states in `indexes`, and the entries between them.
    pub fn retain_chunks(
        &mut self,
        (origin, recording): (DelegationNumber, &mut Recording),
        position: usize,
        indexes: RangeInclusive<EntryIndex>,
    ) -> io::Result<()> {
        let ((first, last), segment) = (indexes.into_inner(), &mut recording.segments[position]);
        let id = (origin, segment.number);
        segment.retain_span(first..last);
        let mut parts = Vec::new();
        for kind in [ChunkKind::State, ChunkKind::Entries] {
            // Entries that end at `first` precede it, and one chunk that ends later may.
            let earlier = self.view.iterate_chunks((id, kind), 0..=last).take_while(|chunk| {
                chunk.as_ref().map_or(true, |(chunk, _)| chunk.start_index < first)
            });
            let later = self.view.iterate_chunks((id, kind), last.saturating_add(1)..=u64::MAX);
            for chunk in earlier.chain(later) {
                let (chunk, byte_count) = chunk?;
                // An earlier call of this batch may have removed it.
                if self.writes.insert(encode_chunk_position(id, &chunk), None) != Some(None) {
                    recording.byte_count = recording.byte_count.saturating_sub(byte_count as u64);
                    let kept = chunk.start_index.max(first)..chunk.get_end_index().min(last);
                    parts.extend((!kept.is_empty()).then(|| cut_chunk(&chunk, kept)));
                }
            }
        }
        parts.iter().for_each(|part| recording.byte_count += self.put_chunk(id, part));
        Ok(())
    }

    /// Removes everything before the state `min_index`, which `EntryIndex::MAX` makes all chunks.
    pub fn drop_chunks(
        &mut self,
        (origin, recording): (DelegationNumber, &mut Recording),
        min_index: EntryIndex,
    ) -> io::Result<()> {
        recording.min_index = min_index;
        (0..recording.segments.len()).try_for_each(|position| {
            self.retain_chunks((origin, recording), position, min_index..=EntryIndex::MAX)
        })
    }
}

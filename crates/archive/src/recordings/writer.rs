//! The thread that stores the executors' chunks and follows the ledger's blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use leasehold_ledger_state::{BlockEffects, RecordedDelegation, State};
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::wire::ChunkUpload;
use leasehold_protocol::{DelegationNumber, EntryIndex, Height, PrincipalId};

use super::Recordings;
use super::batch::Batch;
use super::catalog::{Phase, Recording};
use super::store::{ChunkKind, OWNER_TABLE, RETENTION_TABLE, Store, USAGE_TABLE};
use crate::Input;
use crate::files::is_corruption;

const BLOCK_QUEUE_LENGTH: usize = 8;
const MAX_UNSYNCED_BLOCKS: u64 = 8;
// A restarted node replays at least that many blocks.
const _: () = assert!(BLOCK_QUEUE_LENGTH as u64 + MAX_UNSYNCED_BLOCKS < FEED_RETENTION_BLOCKS);
/// The uploads that one sync covers.
const MAX_BATCH_BYTES: usize = 16 * 1024 * 1024;
/// The recordings that one block expires, and again those that it evicts for one owner.
const REMOVALS_PER_BLOCK: usize = 1024;

/// Is called once a change is synced, and dropped if that fails.
pub type Confirmation = Box<dyn FnOnce() + Send>;

pub enum StoreChange {
    /// Chunks that `check_chunk` has accepted, from a peer if `is_copy`.
    Uploads { uploads: Vec<ChunkUpload>, is_copy: bool, arrival_time: Instant },
    /// A part of a peer's catalog.
    Catalog(Vec<(DelegationNumber, Recording)>),
    /// The peers' catalogs have made up for these `Header::skipped_heights`.
    CatalogEnd((Height, Height)),
    /// A read has found corruption, and a peer can replace the recordings.
    Discard,
}

pub struct Writer {
    recordings: Arc<Recordings>,
    /// The lineages with chunks of a delegation that no block has shown. It may have ended in one
    /// that this archive has skipped.
    unconfirmed: BTreeSet<DelegationNumber>,
    /// For each owner, the live recording that its limit has cut last.
    eviction_cursors: BTreeMap<PrincipalId, u64>,
    unsynced_block_count: u64,
}

impl Writer {
    pub fn new(recordings: Arc<Recordings>) -> Self {
        let (unconfirmed, eviction_cursors) = Default::default();
        Self { recordings, unconfirmed, eviction_cursors, unsynced_block_count: 0 }
    }

    /// The sender blocks while the writer is behind.
    pub fn create_block_queue() -> (Sender<Input>, Receiver<Input>) {
        crossbeam_channel::bounded(BLOCK_QUEUE_LENGTH)
    }

    /// Returns when the blocks end, or when the disk cannot be used.
    pub fn run(mut self, blocks: &Receiver<Input>) -> io::Result<()> {
        let changes = self.recordings.change_receiver.clone();
        loop {
            let result = crossbeam_channel::select! {
                recv(blocks) -> input => match input {
                    Ok(Input::Block(_, block)) => self.apply_block(&block.effects),
                    Ok(Input::ReleaseStates(_)) => Ok(()),
                    Err(_) => return Ok(()),
                },
                recv(changes) -> first => self.apply_changes(first.into_iter().chain(changes.try_iter())),
            };
            match result {
                Err(error) if is_corruption(&error) => self.recordings.discard_store(&error)?,
                result => result?,
            }
        }
    }

    /// Takes as many of `changes` as one sync should cover.
    pub fn apply_changes(
        &mut self,
        changes: impl IntoIterator<Item = (StoreChange, Confirmation)>,
    ) -> io::Result<()> {
        let recordings = self.recordings.clone();
        let guard = recordings.lock_store();
        let (store, mut confirmations, mut byte_count) = (guard.get(), Vec::new(), 0);
        for (change, confirmation) in changes {
            let mut batch = Batch::new(store)?;
            match change {
                StoreChange::Uploads { uploads, is_copy, arrival_time } => {
                    // Each rounding makes the arrival later.
                    let queued_ms = arrival_time.elapsed().as_millis() as u64;
                    let arrival_ms = (store.read_clock_ms() + 1).saturating_sub(queued_ms);
                    for upload in &uploads {
                        byte_count += upload.chunk.count_bytes();
                        if !batch.insert_upload(upload, is_copy, arrival_ms)? {
                            self.unconfirmed.insert(upload.source.origin);
                        }
                    }
                }
                StoreChange::Catalog(entries) => {
                    for (origin, other) in entries {
                        batch.update_recording((origin, Some(other.owner)), |_, recording| {
                            recording.merge_peer(other);
                            Ok(())
                        })?;
                    }
                }
                StoreChange::CatalogEnd(heights) => {
                    batch.header.skipped_heights.take_if(|skipped| *skipped == heights);
                }
                StoreChange::Discard => {
                    return Err(crate::files::create_corruption_error(
                        "a read has found it corrupt",
                    ));
                }
            }
            batch.commit()?;
            confirmations.push(confirmation);
            if byte_count >= MAX_BATCH_BYTES {
                break;
            }
        }
        self.sync_store(store)?;
        confirmations.into_iter().for_each(|confirm| confirm());
        Ok(())
    }

    fn sync_store(&mut self, store: &Store) -> io::Result<()> {
        self.unsynced_block_count = 0;
        store.database.sync_batches()
    }

    pub fn apply_block(&mut self, effects: &BlockEffects) -> io::Result<()> {
        let recordings = self.recordings.clone();
        let guard = recordings.lock_store();
        let (store, [parent, state]) = (guard.get(), effects.get_states());
        let mut batch = Batch::new(store)?;
        if batch.header.chain_id != state.get_chain_id() {
            follow_restore(&mut batch, parent)?;
            batch.commit()?;
            batch = Batch::new(store)?;
        }
        let (last_height, height) = (batch.header.height, state.get_height());
        if height <= last_height {
            return Ok(());
        }
        batch.header.height = height;
        if height > last_height + 1 {
            tracing::warn!(%last_height, %height, "the recordings have missed blocks");
            let first_height = batch.header.skipped_heights.map_or(last_height, |old| old.0);
            batch.header.skipped_heights = Some((first_height, height));
            recordings.lock_repairs().is_reconciled = false;
            for entry in batch.view.iterate_index(RETENTION_TABLE, &[last_height.0], &[u64::MAX; 2])
            {
                self.unconfirmed.insert(DelegationNumber(entry?.1));
            }
            for delegation in state.iterate_recorded() {
                self.unconfirmed.insert(delegation.info.assignment.origin);
                merge_delegation(&mut batch, delegation)?;
            }
        }
        let mut changed = effects.list_recorded().into_iter();
        changed.try_for_each(|delegation| merge_delegation(&mut batch, delegation))?;
        for origin in std::mem::take(&mut self.unconfirmed) {
            batch.update_recording((origin, None), |_, recording| {
                merge_lineage(origin, recording, state);
                Ok(())
            })?;
        }
        batch.commit()?;
        recordings.height.send_replace(height);

        let mut batch = Batch::new(store)?;
        self.expire_recordings(&mut batch, state)?;
        batch.commit()?;
        let mut batch = Batch::new(store)?;
        self.evict_recordings(&mut batch)?;
        batch.commit()?;
        self.unsynced_block_count += 1;
        if self.unsynced_block_count >= MAX_UNSYNCED_BLOCKS {
            self.sync_store(store)?;
        }
        Ok(())
    }

    fn expire_recordings(&self, batch: &mut Batch<'_>, state: &State) -> io::Result<()> {
        let max_height =
            state.get_height().saturating_sub(self.recordings.settings.retained_blocks);
        let entries = batch.view.iterate_index(RETENTION_TABLE, &[], &[max_height.0]);
        for entry in entries.take(REMOVALS_PER_BLOCK) {
            let (height, origin) =
                entry.map(|(height, origin)| (Height(height), DelegationNumber(origin)))?;
            if height + state.count_skipped_blocks(height) >= max_height {
                break;
            }
            batch.update_recording((origin, None), |batch, recording| {
                batch.drop_chunks((origin, recording), EntryIndex::MAX)?;
                recording.segments.clear();
                Ok(())
            })?;
        }
        Ok(())
    }

    /// An owner above its limit loses its ended recordings, oldest first, and then the past of its
    /// live ones in turn.
    fn evict_recordings(&mut self, batch: &mut Batch<'_>) -> io::Result<()> {
        let (max_bytes, mut total_bytes) = (self.recordings.settings.max_bytes_per_owner, 0);
        let mut max_owner_bytes = 0;
        for entry in batch.view.iterate_index(USAGE_TABLE, &[], &[u64::MAX]) {
            let (_, id) = entry?;
            let owner = PrincipalId(id as u32);
            if batch.read_owner_bytes(owner)? > max_bytes {
                let cursor = self.eviction_cursors.remove(&owner).unwrap_or(0);
                let ended = batch.view.iterate_index(OWNER_TABLE, &[id], &[id, u64::MAX]);
                let [first, last] = [cursor + 1, u64::MAX].map(|origin| [id, u64::MAX, origin]);
                let live = batch.view.iterate_index(OWNER_TABLE, &first, &last);
                for (count, entry) in (1..=REMOVALS_PER_BLOCK).zip(ended.chain(live)) {
                    let (height, origin) = entry?;
                    self.evict_recording(batch, DelegationNumber(origin), height == u64::MAX)?;
                    if count == REMOVALS_PER_BLOCK && height == u64::MAX {
                        self.eviction_cursors.insert(owner, origin);
                    }
                    if batch.read_owner_bytes(owner)? <= max_bytes {
                        break;
                    }
                }
            }
            let owner_bytes = batch.read_owner_bytes(owner)?;
            total_bytes += owner_bytes;
            max_owner_bytes = max_owner_bytes.max(owner_bytes);
        }
        self.recordings.counters.max_owner_bytes.store(max_owner_bytes, Ordering::Relaxed);
        self.recordings.counters.byte_count.store(total_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// A live recording keeps its last committed state, from which a reader can continue.
    fn evict_recording(
        &self,
        batch: &mut Batch<'_>,
        origin: DelegationNumber,
        is_live: bool,
    ) -> io::Result<()> {
        batch.update_recording((origin, None), |batch, recording| {
            let mut states =
                recording.list_spans().into_iter().rev().flat_map(|(segment, span)| {
                    let id = ((origin, segment.number), ChunkKind::State);
                    batch.view.iterate_chunks(id, 0..=span.end).rev()
                });
            let min_index = match is_live {
                true => states.next().transpose()?.map_or(0, |(state, _)| state.start_index),
                false => EntryIndex::MAX,
            };
            drop(states);
            if min_index > recording.min_index {
                self.recordings.counters.eviction_count.fetch_add(1, Ordering::Relaxed);
                batch.drop_chunks((origin, recording), min_index)?;
            }
            Ok(())
        })
    }
}

fn merge_delegation(batch: &mut Batch<'_>, delegation: RecordedDelegation) -> io::Result<()> {
    let id = (delegation.info.assignment.origin, Some(delegation.info.owner));
    batch.update_recording(id, |batch, recording| {
        recording.merge_delegation(delegation, batch.header.height);
        Ok(())
    })
}

/// Adds all that `state` retains of the lineage.
fn merge_lineage(origin: DelegationNumber, recording: &mut Recording, state: &State) {
    let numbers = Vec::from_iter(recording.segments.iter().map(|segment| segment.number));
    let mut last_number = None;
    for number in [origin].into_iter().chain(numbers) {
        if Some(number) > last_number {
            for delegation in state.iterate_recorded_successors(number) {
                last_number = Some(delegation.info.assignment.number);
                recording.merge_delegation(delegation, state.get_height());
            }
        }
    }
}

/// Takes back what the recordings of an earlier chain have beyond the backup that `state` continues.
fn follow_restore(batch: &mut Batch<'_>, state: &State) -> io::Result<()> {
    let backup_height = state.find_shared_height(batch.header.height);
    tracing::warn!(%backup_height, "truncating the recordings of chain {}", batch.header.chain_id);
    let entries = batch.view.iterate_index(RETENTION_TABLE, &[backup_height.0 + 1], &[u64::MAX; 2]);
    for entry in entries {
        let origin = DelegationNumber(entry?.1);
        batch.update_recording((origin, None), |batch, recording| {
            let mut segments = recording.segments.iter();
            // The ledger has forgotten the earlier ones, and has never had the later ones.
            let last_known = segments.rposition(|old| state.find_recorded(old.number).is_some());
            while recording.segments.len() > last_known.map_or(0, |position| position + 1) {
                let position = recording.segments.len() - 1;
                batch.retain_chunks((origin, recording), position, u64::MAX..=u64::MAX)?;
                recording.segments.pop();
            }
            if let Some(last) = recording.segments.last_mut() {
                let row =
                    state.find_recorded(last.number).filter(|row| row.addition_count.is_some());
                last.committed.take_if(|_| row.is_some());
                (last.phase, recording.end_height, recording.description) =
                    (Phase::Active, None, None);
                merge_lineage(origin, recording, state);
            }
            remove_lost_resets(batch, origin, recording)
        })?;
    }
    (batch.header.chain_id, batch.header.height) = (state.get_chain_id(), backup_height);
    Ok(())
}

/// The restored chain repeats the generations of the resets that it has lost. Such a reset has also
/// replaced its slot's previous one in the catalog, so that is read from the chunks again.
fn remove_lost_resets(
    batch: &Batch<'_>,
    origin: DelegationNumber,
    recording: &mut Recording,
) -> io::Result<()> {
    let Some(description) = &recording.description else { return Ok(()) };
    let kept = &description.terms.slot_generations;
    for segment in &mut recording.segments {
        let old_count = segment.resets.len();
        segment.resets.retain(|&(slot, generation, _)| generation <= kept.get_generation(slot));
        if segment.resets.len() == old_count {
            continue;
        }
        for kind in [ChunkKind::State, ChunkKind::Entries] {
            let id = ((origin, segment.number), kind);
            for stored in batch.view.iterate_chunks(id, 0..=EntryIndex::MAX) {
                let (chunk, _) = stored?;
                if chunk.slot_generations.find_raised_slots(kept) == 0 {
                    segment.record_resets(&chunk);
                }
            }
        }
    }
    Ok(())
}

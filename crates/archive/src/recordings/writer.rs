//! The thread that stores the executors' chunks and follows the ledger's blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use leasehold_ledger_state::{BlockEffects, RecordedDelegation, State};
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::wire::ChunkUpload;
use leasehold_protocol::{DelegationNumber, EntryIndex, Height, PrincipalId};

use super::Recordings;
use super::batch::Batch;
use super::catalog::Recording;
use super::restore::follow_restore;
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
/// After this long without a block, the archive may be far behind the ledger and its peers.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(5);

/// Is called once a change is synced, and dropped if that fails.
pub type Confirmation = Box<dyn FnOnce() + Send>;

pub enum StoreChange {
    /// Chunks that `check_chunk` has accepted, from a peer if `is_copy`.
    Uploads { uploads: Vec<ChunkUpload>, is_copy: bool, arrival_time: Instant },
    /// A part of a peer's catalog.
    Catalog(Vec<(DelegationNumber, Recording)>),
    /// Rows that may have expired since they were written. Only existing recordings take them.
    OutdatedCatalog(Vec<(DelegationNumber, Recording)>),
    /// The peers' catalogs have made up for these `Header::skipped_heights`.
    CatalogEnd((Height, Height)),
    /// Replaces the store if a read has found it corrupt.
    Discard,
}

pub struct Writer {
    recordings: Arc<Recordings>,
    /// The lineages to look up in the next block's state, since they may have changed in one that this
    /// archive has skipped: those with chunks of an unknown delegation, and the live ones of a catalog.
    unconfirmed: BTreeSet<DelegationNumber>,
    /// For each owner, the live recording that its limit has cut last.
    eviction_cursors: BTreeMap<PrincipalId, u64>,
    unsynced_block_count: u64,
    block_time: Instant,
}

impl Writer {
    pub fn new(recordings: Arc<Recordings>) -> Self {
        let (unconfirmed, eviction_cursors) = Default::default();
        let block_time = Instant::now();
        Self { recordings, unconfirmed, eviction_cursors, unsynced_block_count: 0, block_time }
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
            self.handle_corruption(result)?;
        }
    }

    pub(super) fn handle_corruption(&self, result: io::Result<()>) -> io::Result<()> {
        match result {
            Err(error) if is_corruption(&error) => self.recordings.replace_store(&error),
            result => result,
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
                // `follow_restore` needs the store as the earlier chain has left it. The sender repeats them.
                StoreChange::Uploads { .. }
                    if batch.header.chain_id != recordings.settings.chain_id =>
                {
                    continue;
                }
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
                            self.unconfirmed
                                .extend(recording.end_height.is_none().then_some(origin));
                            Ok(())
                        })?;
                    }
                }
                StoreChange::OutdatedCatalog(entries) => {
                    for (origin, other) in entries {
                        batch.update_recording((origin, None), |_, recording| {
                            recording.merge_peer(other);
                            Ok(())
                        })?;
                    }
                }
                StoreChange::CatalogEnd(heights) => {
                    batch.header.skipped_heights.take_if(|skipped| *skipped == heights);
                }
                StoreChange::Discard if !recordings.is_corrupt.load(Ordering::Relaxed) => {}
                StoreChange::Discard => {
                    return Err(crate::files::create_corruption_error(
                        "a read has found it corrupt",
                    ));
                }
            }
            let gap_changes = batch.commit()?;
            recordings.lock_repairs().record_gap_changes(gap_changes, None);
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
        store.sync_batches()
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
        let interval = std::mem::replace(&mut self.block_time, Instant::now()).elapsed();
        if interval > MAX_BLOCK_INTERVAL || height > last_height + 1 {
            recordings.lock_repairs().require_round();
        }
        if height > last_height + 1 {
            tracing::warn!(%last_height, %height, "the recordings have missed blocks");
            let first_height = batch.header.skipped_heights.map_or(last_height, |old| old.0);
            batch.header.skipped_heights = Some((first_height, height));
            for entry in batch.view.iterate_index(RETENTION_TABLE, &[last_height.0], &[u64::MAX; 2])
            {
                self.unconfirmed.insert(DelegationNumber(entry?.1));
            }
            // Their uploads have preceded their blocks, by any number of heights.
            for entry in batch.view.iterate_recordings(0).rev() {
                let (origin, Recording { description: None, .. }) = entry? else { break };
                self.unconfirmed.insert(DelegationNumber(origin));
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
                recording.merge_lineage(origin, state);
                Ok(())
            })?;
        }
        let commit_batch = |batch: Batch<'_>| {
            let gap_changes = batch.commit()?;
            recordings.lock_repairs().record_gap_changes(gap_changes, Some(height));
            io::Result::Ok(())
        };
        commit_batch(batch)?;
        recordings.height.send_replace(height);

        let mut batch = Batch::new(store)?;
        self.expire_recordings(&mut batch, state)?;
        commit_batch(batch)?;
        let mut batch = Batch::new(store)?;
        self.evict_recordings(&mut batch)?;
        commit_batch(batch)?;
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
                // The archive is behind, and has yet to see the block that starts it.
                if origin > state.get_last_delegation_number() && recording.end_height.is_none() {
                    recording.first_height = state.get_height();
                    return Ok(());
                }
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
                let mut count = 0;
                for entry in ended.chain(live) {
                    let (height, origin) = entry?;
                    count += usize::from(self.evict_recording(batch, DelegationNumber(origin))?);
                    if count == REMOVALS_PER_BLOCK && height == u64::MAX {
                        self.eviction_cursors.insert(owner, origin);
                    }
                    if count == REMOVALS_PER_BLOCK || batch.read_owner_bytes(owner)? <= max_bytes {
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

    /// A live recording keeps its last committed state, from which a reader can continue. Returns
    /// false for one that no block has shown yet, of which nothing is known to be past.
    fn evict_recording(&self, batch: &mut Batch<'_>, origin: DelegationNumber) -> io::Result<bool> {
        if batch.view.find_recording(origin)?.is_none_or(|found| found.description.is_none()) {
            return Ok(false);
        }
        batch.update_recording((origin, None), |batch, recording| {
            let mut states =
                recording.list_spans().into_iter().rev().flat_map(|(segment, span)| {
                    let id = ((origin, segment.number), ChunkKind::State);
                    batch.view.iterate_chunks(id, 0..=span.end).rev()
                });
            let min_index = match recording.end_height.is_none() {
                true => states.next().transpose()?.map_or(0, |(state, _)| state.start_index),
                false => EntryIndex::MAX,
            };
            drop(states);
            if min_index > recording.min_index {
                self.recordings.counters.eviction_count.fetch_add(1, Ordering::Relaxed);
                batch.drop_chunks((origin, recording), min_index)?;
            }
            Ok(())
        })?;
        Ok(true)
    }
}

fn merge_delegation(batch: &mut Batch<'_>, delegation: RecordedDelegation) -> io::Result<()> {
    let id = (delegation.info.assignment.origin, Some(delegation.info.owner));
    batch.update_recording(id, |batch, recording| {
        recording.merge_delegation(delegation, batch.header.height);
        Ok(())
    })
}

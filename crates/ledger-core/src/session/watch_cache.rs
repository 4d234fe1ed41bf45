//! The encodings that all watches of a node with the same filter and the same rights share.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use leasehold_ledger_state::{BlockEffects, Viewer, WatchKeys};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{DelegationInfo, Error, Height, Sequence, WatchFilter, WatchPart};

use crate::watch_backlog::WatchBacklog;

/// A watch that is further behind encodes its own blocks.
const SHARED_BLOCK_COUNT: usize = 2;
/// For the encodings of one height. Later filters are not shared.
const MAX_SHARED_BYTES: usize = 32 * 1024 * 1024;
const ENTRY_BYTES: usize = 512;
/// For the keys of the large blocks that are being sent. One list may exceed it.
const MAX_PENDING_KEY_BYTES: usize = 256 * 1024 * 1024;
/// A longer list can take longer to sort than a client waits, so it stays for that client's return.
const MIN_KEPT_KEY_COUNT: usize = 64 * 1024;
/// A list is kept only while all lists together are within this size.
const MAX_KEPT_KEY_BYTES: usize = MAX_PENDING_KEY_BYTES / 2;

/// Identifies what a client's snapshot has: its sequence, and the rest of its `DelegationInfo`.
pub(super) type SnapshotTag = (Sequence, u64);

pub(super) struct EncodedCheckpoint {
    pub encoding: Bytes,
    pub base_tag: SnapshotTag,
    pub tag: SnapshotTag,
    /// What it saves against the whole block, and what a snapshot costs.
    pub saved_bytes: usize,
    pub snapshot_bytes: usize,
    pub info: DelegationInfo,
    snapshot: OnceLock<Option<Bytes>>,
}

pub(super) struct FirstPart {
    pub encoding: Bytes,
    /// The block changes no record, so a client's snapshot stays valid.
    pub keeps_snapshot: bool,
    /// The block's keys and the position of the next part, if there is one.
    pub remainder: Option<(Arc<PendingKeys>, usize)>,
}

pub(super) struct PendingKeys {
    pub keys: WatchKeys,
    total_bytes: Arc<AtomicUsize>,
}

impl Drop for PendingKeys {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.keys.count_bytes(), Ordering::Relaxed);
    }
}

/// One block for one filter. Each form is encoded when the first watch needs it.
#[derive(Default)]
pub(super) struct WatchEncodings {
    checkpoint: OnceLock<Option<EncodedCheckpoint>>,
    first_part: OnceLock<FirstPart>,
    /// Of all encodings of this height.
    shared_bytes: Arc<AtomicUsize>,
}

#[derive(Default)]
struct SharedBlock {
    filters: HashMap<WatchFilter, Arc<WatchEncodings>>,
    byte_count: Arc<AtomicUsize>,
}

#[derive(Clone, Default)]
pub(crate) struct WatchCache {
    blocks: Arc<Mutex<BTreeMap<Height, SharedBlock>>>,
    pending_key_bytes: Arc<AtomicUsize>,
    /// They stay while the backlog has a demand for their block.
    kept_keys: Arc<Mutex<KeptKeys>>,
}

type KeptKeys = HashMap<(Height, WatchFilter), Arc<PendingKeys>>;

impl WatchCache {
    /// For the viewers that read what an anonymous one does.
    pub(super) fn get_encodings(
        &self,
        height: Height,
        filter: &WatchFilter,
    ) -> Arc<WatchEncodings> {
        let mut blocks = self.blocks.lock().expect("no holder of the lock panics");
        let SharedBlock { filters, byte_count } = blocks.entry(height).or_default();
        let encodings = filters.get(filter).cloned().unwrap_or_else(|| {
            let shared_bytes = byte_count.clone();
            let encodings = Arc::new(WatchEncodings { shared_bytes, ..WatchEncodings::default() });
            if byte_count.fetch_add(ENTRY_BYTES, Ordering::Relaxed) < MAX_SHARED_BYTES {
                filters.insert(filter.clone(), encodings.clone());
            }
            encodings
        });
        let evicted = (blocks.len() > SHARED_BLOCK_COUNT).then(|| blocks.pop_first());
        drop((blocks, evicted));
        encodings
    }

    pub fn measure_keys(&self) -> (u64, u64) {
        (self.pending_key_bytes.load(Ordering::Relaxed) as u64, MAX_PENDING_KEY_BYTES as u64)
    }

    pub fn evict_keys(&self, first_height: Height) {
        self.lock_kept_keys().retain(|&(height, _), _| height >= first_height);
    }

    fn lock_kept_keys(&self) -> MutexGuard<'_, KeptKeys> {
        self.kept_keys.lock().expect("no holder of the lock panics")
    }

    fn get_keys(&self, effects: &BlockEffects, filter: &WatchFilter) -> Arc<PendingKeys> {
        let id = (effects.get_state().get_height(), filter.clone());
        if let Some(pending) = self.lock_kept_keys().get(&id) {
            return pending.clone();
        }
        let (keys, total_bytes) = (effects.list_watch_keys(filter), self.pending_key_bytes.clone());
        let byte_count =
            total_bytes.fetch_add(keys.count_bytes(), Ordering::Relaxed) + keys.count_bytes();
        let pending = Arc::new(PendingKeys { keys, total_bytes });
        if pending.keys.count_keys() >= MIN_KEPT_KEY_COUNT && byte_count <= MAX_KEPT_KEY_BYTES {
            return self.lock_kept_keys().entry(id).or_insert(pending).clone();
        }
        pending
    }
}

impl WatchEncodings {
    fn encode_part(&self, part: &WatchPart) -> Bytes {
        let encoding = encode_value(part);
        self.shared_bytes.fetch_add(encoding.capacity(), Ordering::Relaxed);
        encoding.into()
    }

    pub fn get_checkpoint(
        &self,
        effects: &BlockEffects,
        filter: &WatchFilter,
        viewer: Viewer<'_>,
    ) -> Option<&EncodedCheckpoint> {
        let &WatchFilter::Delegation(first) = filter else { return None };
        let encode_checkpoint = || {
            let change = effects.find_watch_checkpoint(first, viewer)?;
            let (mut info, sequence) = (change.info, change.checkpoint.sequence);
            (info.committed_sequence, info.committed_height) = (Sequence::ZERO, Height(0));
            info.slots.iter_mut().for_each(|slot| slot.count = 0);
            let info_hash = xxhash_rust::xxh3::xxh3_64(&encode_value(&info));
            let encoding = self.encode_part(&WatchPart::Checkpoint(change.checkpoint));
            Some(EncodedCheckpoint {
                saved_bytes: change.block_bytes.saturating_sub(encoding.len()),
                encoding,
                base_tag: (change.base_sequence, info_hash),
                tag: (sequence, info_hash),
                snapshot_bytes: change.snapshot_bytes,
                info,
                snapshot: OnceLock::new(),
            })
        };
        self.checkpoint.get_or_init(encode_checkpoint).as_ref()
    }

    pub fn get_snapshot(
        &self,
        checkpoint: &EncodedCheckpoint,
        effects: &BlockEffects,
        viewer: Viewer<'_>,
    ) -> Option<Bytes> {
        let encode_snapshot = || {
            let snapshot = effects.to_watch_snapshot(&checkpoint.info, viewer)?;
            Some(self.encode_part(&WatchPart::Snapshot(Box::new(snapshot))))
        };
        checkpoint.snapshot.get_or_init(encode_snapshot).clone()
    }

    pub fn get_first_part(
        &self,
        (cache, backlog): (&WatchCache, &WatchBacklog),
        effects: &BlockEffects,
        (filter, viewer): (&WatchFilter, Viewer<'_>),
    ) -> Result<&FirstPart, Error> {
        if self.first_part.get().is_none()
            && matches!(filter, WatchFilter::Prefix(_))
            && cache.pending_key_bytes.load(Ordering::Relaxed) > MAX_PENDING_KEY_BYTES
        {
            let reason = "too many large blocks are being sent to watches".to_owned();
            return Err(Error::Overloaded {
                reason,
                retry_after_ms: BLOCK_TIME.as_millis() as u32,
            });
        }
        let (height, mut pin) = (effects.get_state().get_height(), None);
        let part = self.first_part.get_or_init(|| {
            // A delegation's block is small.
            pin = matches!(filter, WatchFilter::Prefix(_)).then(|| backlog.pin_block(height));
            let pending = cache.get_keys(effects, filter);
            let (block, next) = effects.to_watch_part(&pending.keys, 0, viewer);
            let keeps_snapshot = next.is_none()
                && block.keys.is_empty()
                && block
                    .delegations
                    .iter()
                    .all(|info| effects.keeps_checkpoint(info.assignment.number));
            let remainder = next.map(|position| (pending, position));
            let encoding = self.encode_part(&WatchPart::Records { block, is_last: next.is_none() });
            FirstPart { encoding, keeps_snapshot, remainder }
        });
        if let Some((pending, _)) = &part.remainder {
            backlog.renew_demand(height, pending.keys.count_keys());
        }
        Ok(part)
    }
}

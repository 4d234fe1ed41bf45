//! The thread that stores an archive's blocks and their changes, and fills a hole from a peer.

mod replacement;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::PrefixKeys;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::{ArchiveStatus, ChangeBlock, Error, Height, NodeIndex};

use self::replacement::Replacement;
use crate::copying::{Peer, StartRegistry};
use crate::files::{create_corruption_error, is_corruption};
use crate::history::MAX_UNSYNCED_BLOCKS;
use crate::{Archive, History, Progress};

const INPUT_QUEUE_LENGTH: usize = 8;
/// While it copies, the archiver keeps this many blocks, of which one continues the copy.
const MAX_PENDING_BLOCKS: usize = 16;
// A restarted node replays at least that many blocks, so a crash leaves no hole.
const _: () = assert!(
    INPUT_QUEUE_LENGTH + MAX_PENDING_BLOCKS + MAX_UNSYNCED_BLOCKS < FEED_RETENTION_BLOCKS as usize
);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// What a sync expires beyond the changes that it adds, so that a backlog delays no consumer.
const EXPIRY_QUOTA: usize = 20_000;

pub enum Input {
    /// A block whose state three voters have computed, and the index of its log entry. Blocks are
    /// consecutive, except after `ReleaseStates`.
    Block(u64, Arc<BlockRecord>),
    /// The sender is dropped once the archiver holds no state.
    ReleaseStates(Sender<()>),
}

/// Returns the height of a linearizable read.
pub type FetchLedgerHeight = Box<dyn FnMut() -> Result<Height, Error> + Send>;

/// Why the archiver has interrupted its work.
enum Interruption {
    Disk(io::Error),
    Peer(Error),
    /// The node has dropped the sender of the inputs.
    Shutdown,
}

impl From<io::Error> for Interruption {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

pub struct Archiver {
    archive: Arc<Archive>,
    index: NodeIndex,
    inputs: Receiver<Input>,
    /// The received blocks whose changes are not stored yet.
    pending: VecDeque<(u64, Arc<BlockRecord>)>,
    /// The request of an `Input::ReleaseStates`. No input is received until it is answered.
    release: Option<Sender<()>>,
    chain_start: Height,
    fetch_ledger_height: FetchLedgerHeight,
    start_registry: Arc<dyn StartRegistry>,
    is_serving: bool,
    lacks_history: bool,
    replacement: Replacement,
    is_repairing_log: bool,
    prefix_keys: PrefixKeys,
    unsynced_block_count: usize,
    unsynced_change_count: usize,
    log_index: u64,
    synced_log_index: u64,
}

impl Archiver {
    /// The sender blocks while the archiver is behind.
    pub fn new(
        archive: Arc<Archive>,
        index: NodeIndex,
        fetch_ledger_height: FetchLedgerHeight,
        start_registry: Arc<dyn StartRegistry>,
    ) -> (Self, Sender<Input>) {
        let (sender, inputs) = crossbeam_channel::bounded(INPUT_QUEUE_LENGTH);
        let archiver = Self {
            archive,
            index,
            inputs,
            pending: VecDeque::new(),
            release: None,
            chain_start: Height::MAX,
            fetch_ledger_height,
            start_registry,
            is_serving: false,
            lacks_history: false,
            replacement: Replacement::default(),
            is_repairing_log: false,
            prefix_keys: PrefixKeys::default(),
            unsynced_block_count: 0,
            unsynced_change_count: 0,
            log_index: 0,
            synced_log_index: 0,
        };
        archiver.publish_progress();
        (archiver, sender)
    }

    /// Returns when the inputs end, or when the disk cannot be used.
    pub fn run(mut self, mut peers: Vec<Box<dyn Peer>>) -> io::Result<()> {
        tracing::info!("asking the voters where the history starts");
        while self.start_registry.find_start_height().is_none() {
            std::thread::sleep(POLL_INTERVAL / 10);
        }
        loop {
            let result = match self.run_step(&mut peers) {
                Err(Interruption::Peer(error)) => {
                    tracing::warn!(%error, "cannot get a history from the other nodes");
                    self.receive_inputs(POLL_INTERVAL)
                }
                result => result,
            };
            match result {
                Err(Interruption::Disk(error))
                    if is_corruption(&error) && self.find_last_height().is_some() =>
                {
                    self.archive.report_read_error(&error);
                    self.discard_history(&error)?;
                }
                Err(Interruption::Disk(error)) => return Err(error),
                Err(Interruption::Shutdown) => return self.archive.blocks.cancel_snapshot(),
                Ok(()) | Err(Interruption::Peer(_)) => {}
            }
        }
    }

    fn run_step(&mut self, peers: &mut [Box<dyn Peer>]) -> Result<(), Interruption> {
        let oldest_height = self.lock_history().0.as_ref().map(History::get_oldest_height);
        let start_height = self.get_start_height();
        if oldest_height.is_some_and(|oldest_height| oldest_height < start_height) {
            self.discard_history(&format!("another history has started at height {start_height}"))?;
        }
        let Some((_, block)) = self.pending.front().cloned() else {
            if self.inputs.is_empty() || self.release.is_some() {
                self.sync_blocks()?;
                self.repair_index(peers)?;
            }
            if !self.pending.is_empty() || (self.is_repairing_log && self.is_idle()) {
                return Ok(());
            }
            self.complete_release()?;
            return self.receive_input(self.inputs.recv().ok());
        };
        if self.store_next_block()? {
            return Ok(());
        }
        if self.find_last_height().is_none() && self.can_start_from_first_state(&block) {
            return self.start_history(&block);
        }
        drop(block);
        self.fill_hole(peers)
    }

    fn is_idle(&self) -> bool {
        self.inputs.is_empty() && self.release.is_none()
    }

    fn get_start_height(&self) -> Height {
        self.start_registry.find_start_height().expect("`run` has waited for it")
    }

    /// Returns false unless there is a pending block that the history has, or that continues it.
    fn store_next_block(&mut self) -> io::Result<bool> {
        let Some((log_index, block)) = self.pending.front().cloned() else { return Ok(false) };
        let last_height = self.find_last_height().filter(|&last| block.height <= last + 1);
        self.is_serving = last_height.is_some();
        let Some(last_height) = last_height else { return Ok(false) };
        self.lacks_history = false;
        if block.height > last_height {
            let history = LockedHistory(self.archive.lock_history());
            let changes = self.prefix_keys.compute_changes(&block.effects, history.get())?;
            drop(history);
            let (height, sealed_unix_ms) = (block.height, block.sealed_unix_ms);
            self.append_block(&ChangeBlock { height, sealed_unix_ms, changes })?;
        }
        self.pending.pop_front();
        self.log_index = log_index;
        self.unsynced_block_count += 1;
        if self.unsynced_block_count >= MAX_UNSYNCED_BLOCKS {
            self.sync_blocks()?;
        }
        Ok(true)
    }

    fn receive_input(&mut self, input: Option<Input>) -> Result<(), Interruption> {
        match input.ok_or(Interruption::Shutdown)? {
            Input::Block(log_index, block) => {
                self.chain_start = block.effects.get_state().get_start_height();
                // A failure here must not be taken for corruption of the history.
                self.archive.blocks.append_block(&block).map_err(io::Error::other)?;
                self.pending.push_back((log_index, block));
                if self.pending.len() > MAX_PENDING_BLOCKS {
                    self.pending.pop_front();
                }
            }
            Input::ReleaseStates(sender) => self.release = Some(sender),
        }
        Ok(())
    }

    fn complete_release(&mut self) -> io::Result<()> {
        if let Some(_sender) = self.release.take() {
            self.pending.clear();
            self.archive.blocks.cancel_snapshot()?;
        }
        Ok(())
    }

    /// Keeps the node running during a copy, and the history current unless it has a hole.
    fn receive_inputs(&mut self, duration: Duration) -> Result<(), Interruption> {
        let deadline = Instant::now() + duration;
        for received_count in 0.. {
            self.complete_release()?;
            if received_count >= INPUT_QUEUE_LENGTH && Instant::now() >= deadline {
                break;
            }
            match self.inputs.recv_deadline(deadline) {
                Err(RecvTimeoutError::Timeout) => break,
                input => self.receive_input(input.ok())?,
            }
            while self.is_serving && self.store_next_block()? {}
        }
        Ok(())
    }

    fn discard_history(&mut self, cause: &dyn std::fmt::Display) -> io::Result<()> {
        self.is_serving = false;
        self.publish_progress();
        self.archive.discard_history(cause).map(|()| self.publish_progress())
    }

    fn append_block(&mut self, block: &ChangeBlock) -> io::Result<()> {
        self.unsynced_change_count += 1 + block.changes.len();
        self.lock_history().get().append_block(block)?;
        self.publish_progress();
        self.lock_history().get().index_block(block)?;
        self.publish_progress();
        Ok(())
    }

    fn sync_blocks(&mut self) -> io::Result<()> {
        self.unsynced_block_count = 0;
        let max_change_count = EXPIRY_QUOTA + std::mem::take(&mut self.unsynced_change_count);
        self.archive.blocks.sync_blocks().map_err(io::Error::other)?;
        if let Some(history) = &*self.archive.lock_history() {
            history.sync_blocks()?;
            self.synced_log_index = self.log_index;
            history.expire_blocks(self.archive.settings.history_blocks, max_change_count)?;
            self.is_repairing_log = self.repair_log(history)?;
        }
        self.publish_progress();
        Ok(())
    }

    /// With a corrupt index too, the history waits for a peer's, and its expiry may stop meanwhile.
    fn repair_log(&self, history: &History) -> io::Result<bool> {
        if self.archive.is_index_corrupt.load(Ordering::Relaxed) {
            if history.is_expiry_blocked()? {
                return Err(create_corruption_error("its corrupt blocks cannot expire"));
            }
            return Ok(false);
        }
        let report_error = |error: &io::Error| drop(self.archive.report_read_error(error));
        history.repair_log(report_error).or_else(|error| {
            if !is_corruption(&error) {
                return Err(error);
            }
            self.archive.is_index_corrupt.store(true, Ordering::Relaxed);
            report_error(&error);
            Ok(false)
        })
    }

    fn find_last_height(&self) -> Option<Height> {
        self.archive.lock_history().as_ref().map(History::get_last_height)
    }

    fn lock_history(&self) -> LockedHistory<'_> {
        LockedHistory(self.archive.lock_history())
    }

    fn publish_progress(&self) {
        let (history, settings) = (self.archive.lock_history(), &self.archive.settings);
        let history = history.as_ref();
        let has_gap = |(oldest, last): (Height, Height), retained_count| {
            oldest > last.saturating_sub(retained_count).max(self.chain_start)
        };
        let heights =
            history.map(|history| (history.get_oldest_height(), history.get_last_height()));
        let (backup_heights, block_bytes) = self.archive.blocks.get_extent();
        self.archive.progress.send_replace(Progress {
            status: ArchiveStatus {
                is_serving: self.is_serving,
                lacks_history: self.lacks_history,
                oldest_height: heights.map(|heights| heights.0),
                height: heights.map(|heights| heights.1),
                history_bytes: history.map_or(0, History::get_byte_count),
                has_gap: heights.is_some_and(|heights| has_gap(heights, settings.history_blocks)),
                oldest_backup_height: backup_heights.map(|heights| heights.0),
                stored_log_index: self.synced_log_index,
                ..ArchiveStatus::default()
            },
            indexed_height: history.map(History::get_indexed_height),
            block_height: backup_heights.map(|heights| heights.1),
            block_bytes,
            has_block_gap: backup_heights
                .is_some_and(|heights| has_gap(heights, settings.retained_blocks)),
        });
    }
}

/// The history, for a caller that knows that there is one.
struct LockedHistory<'a>(std::sync::RwLockReadGuard<'a, Option<History>>);

impl LockedHistory<'_> {
    fn get(&self) -> &History {
        self.0.as_ref().expect("only the archiver discards the history")
    }
}

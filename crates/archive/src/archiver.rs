//! The thread that stores an archive's blocks and their changes, and fills a hole from a peer.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use leasehold_ledger_core::BlockRecord;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::{ArchiveStatus, ChangeBlock, Error, Height, HistoryQuery, NodeIndex};

use crate::copying::{BlockAssembler, Peer, Plan, choose_plan};
use crate::files::is_corruption;
use crate::{Archive, History, Progress};

const INPUT_QUEUE_LENGTH: usize = 8;
/// While it copies, the archiver keeps this many blocks, of which one continues the copy.
const MAX_PENDING_BLOCKS: usize = 16;
const MAX_UNSYNCED_BLOCKS: usize = 8;
// A restarted node replays at least that many blocks, so a crash leaves no hole.
const _: () = assert!(
    INPUT_QUEUE_LENGTH + MAX_PENDING_BLOCKS + MAX_UNSYNCED_BLOCKS < FEED_RETENTION_BLOCKS as usize
);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A corrupt history is replaced once a peer serves, which is checked this often.
const REPAIR_INTERVAL: Duration = Duration::from_secs(5);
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
    /// The ledger's height once all archives lacked history, which no consumer's height exceeds.
    max_served_height: Option<Height>,
    is_serving: bool,
    lacks_history: bool,
    /// How far above a peer's oldest height a copy starts, so that the view outlasts its transfer.
    view_margin: u64,
    repair_time: Instant,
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
            max_served_height: None,
            is_serving: false,
            lacks_history: false,
            view_margin: 0,
            repair_time: Instant::now(),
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
                    self.discard_history(&error)?;
                }
                Err(Interruption::Disk(error)) => return Err(error),
                Err(Interruption::Shutdown) => return self.archive.blocks.cancel_snapshot(),
                Ok(()) | Err(Interruption::Peer(_)) => {}
            }
        }
    }

    fn run_step(&mut self, peers: &mut [Box<dyn Peer>]) -> Result<(), Interruption> {
        let Some((log_index, block)) = self.pending.front().cloned() else {
            if self.inputs.is_empty() || self.release.is_some() {
                self.sync_blocks()?;
                self.repair_history(peers)?;
            }
            self.complete_release()?;
            return self.receive_input(self.inputs.recv().ok());
        };
        match self.find_last_height() {
            Some(last_height) if block.height <= last_height + 1 => {
                (self.is_serving, self.lacks_history) = (true, false);
                if block.height > last_height {
                    let changes = block.effects.compute_changes(self.lock_history().get())?;
                    let (height, sealed_unix_ms) = (block.height, block.sealed_unix_ms);
                    self.append_block(&ChangeBlock { height, sealed_unix_ms, changes })?;
                }
                self.pending.pop_front();
                self.log_index = log_index;
                self.unsynced_block_count += 1;
                if self.unsynced_block_count >= MAX_UNSYNCED_BLOCKS {
                    self.sync_blocks()?;
                }
                Ok(())
            }
            None if block.height == self.chain_start + 1 => self.start_history(&block),
            _ => {
                drop(block);
                self.fill_hole(peers)
            }
        }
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

    /// Keeps the node running while the history has a hole.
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
        }
        Ok(())
    }

    fn fill_hole(&mut self, peers: &mut [Box<dyn Peer>]) -> Result<(), Interruption> {
        let last_height = self.find_last_height();
        if !std::mem::replace(&mut self.lacks_history, true) {
            let height = self.pending[0].1.height;
            tracing::warn!(?last_height, %height, "the history does not reach this node's blocks");
        }
        self.is_serving = false;
        self.sync_blocks()?;
        let statuses = Vec::from_iter(
            peers.iter_mut().map(|peer| (peer.get_index(), peer.fetch_status().ok())),
        );
        let max_served_height = self.max_served_height.take();
        match choose_plan((self.index, last_height), &statuses) {
            Plan::CopyChanges { peer, last_height } => {
                self.copy_changes(&mut *peers[peer], last_height)
            }
            Plan::CopyView { peer, oldest_height, last_height } => {
                let height = (oldest_height + self.view_margin).min(last_height);
                let result = self.copy_view(&mut *peers[peer], height);
                if let Err(Interruption::Peer(Error::Gap { .. })) = result {
                    self.view_margin = (2 * self.view_margin).max(2).min(last_height.0);
                }
                result.and_then(|()| self.copy_changes(&mut *peers[peer], last_height))
            }
            Plan::StartHistory => self.restart_history(max_served_height),
            Plan::Wait => self.receive_inputs(POLL_INTERVAL),
        }
    }

    /// A new history differs from a lost one in its locked records, so it starts above every height
    /// of that one, and each of its consumers gets `gap`.
    fn restart_history(&mut self, max_served_height: Option<Height>) -> Result<(), Interruption> {
        let max_served_height = max_served_height
            .map_or_else(&mut self.fetch_ledger_height, Ok)
            .map_err(Interruption::Peer)?;
        self.pending.retain(|(_, block)| block.height > max_served_height + 1);
        if let Some((_, block)) = self.pending.front().cloned() {
            return self.start_history(&block);
        }
        self.max_served_height = Some(max_served_height);
        self.receive_inputs(POLL_INTERVAL)
    }

    /// Starts from the parent of `block`. The node waits meanwhile, and the voters keep their logs.
    fn start_history(&mut self, block: &BlockRecord) -> Result<(), Interruption> {
        let ([state, _], start_time) = (block.effects.get_states(), Instant::now());
        let height = state.get_height();
        self.archive.replace_history(height, |visit| state.visit_settled_records(visit))?;
        tracing::info!(%height, duration = ?start_time.elapsed(), "started the history");
        Ok(())
    }

    fn copy_view(&mut self, peer: &mut dyn Peer, height: Height) -> Result<(), Interruption> {
        tracing::info!(peer = peer.get_index(), %height, "copying the settled view");
        let mut interruption = None;
        let result = self.archive.clone().replace_history(height, |visit| {
            let mut copy_pages = || {
                let mut after_key = None;
                loop {
                    let (prefix, height) = (String::new(), Some(height));
                    let query =
                        HistoryQuery::Records { prefix, height, after_key, limit: u32::MAX };
                    let page = peer.fetch_page(query).map_err(Interruption::Peer)?;
                    let mut records = page.blocks.into_iter().flat_map(|block| block.changes);
                    records.try_for_each(&mut *visit)?;
                    self.receive_inputs(Duration::ZERO)?;
                    after_key = page.next_key;
                    if after_key.is_none() {
                        return Ok(());
                    }
                }
            };
            interruption = copy_pages().err();
            interruption.as_ref().map_or(Ok(()), |_| Err(io::ErrorKind::Interrupted.into()))
        });
        interruption.map_or(result.map_err(Interruption::Disk), Err)
    }

    fn copy_changes(
        &mut self,
        peer: &mut dyn Peer,
        last_height: Height,
    ) -> Result<(), Interruption> {
        let mut assembler = BlockAssembler::new(self.lock_history().get().get_last_height());
        let after_height = assembler.get_height();
        tracing::info!(peer = peer.get_index(), %after_height, %last_height, "copying changes");
        while assembler.get_height() < last_height {
            let page = peer.fetch_page(assembler.create_query()).map_err(Interruption::Peer)?;
            assembler.add_page(page).iter().try_for_each(|block| self.append_block(block))?;
            self.receive_inputs(Duration::ZERO)?;
            if self.unsynced_change_count >= 10 * EXPIRY_QUOTA {
                self.sync_blocks()?;
            }
        }
        Ok(self.sync_blocks()?)
    }

    /// Without a peer, the rest of a corrupt history is better than none.
    fn repair_history(&mut self, peers: &mut [Box<dyn Peer>]) -> io::Result<()> {
        if self.archive.is_corrupt.load(Ordering::Relaxed) && self.repair_time <= Instant::now() {
            self.repair_time = Instant::now() + REPAIR_INTERVAL;
            let mut statuses = peers.iter_mut().filter_map(|peer| peer.fetch_status().ok());
            if statuses.any(|status| status.is_serving) {
                self.discard_history(&"a read has found it corrupt")?;
            }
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
        }
        self.publish_progress();
        Ok(())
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

//! How the archiver gets the history that it lacks: by a copy from a peer, or by a new start.
//!
//! An existing history stays in use until its replacement is complete.

use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use leasehold_ledger_core::BlockRecord;
use leasehold_protocol::{ArchiveStatus, ClusterVersion, Error, Height, HistoryQuery, NodeIndex};

use super::{Archiver, EXPIRY_QUOTA, Interruption, MAX_PENDING_BLOCKS, POLL_INTERVAL};
use crate::History;
use crate::copying::{BlockAssembler, Peer, Plan, choose_plan};

/// Between two attempts to replace a history whose index is corrupt.
const MIN_REPAIR_INTERVAL: Duration = Duration::from_secs(5);
/// An attempt also takes at most this fraction of the time, because the peer's index may be corrupt too.
const REPAIR_INTERVAL_FACTOR: u32 = 10;
/// A chain that began with an earlier version may have had a history whose start no voter has recorded.
const FIRST_RECORDING_VERSION: ClusterVersion = 7;
/// Such a chain's first minute.
const MAX_UNRECORDED_REPLAY_BLOCKS: u64 = 150;

/// What the attempts to replace the history share.
#[derive(Default)]
pub(super) struct Replacement {
    /// The ledger's height once all archives lacked history, which no consumer's height exceeds.
    max_served_height: Option<Height>,
    /// How far above a peer's oldest height a copy starts, so that the view outlasts its transfer.
    view_margin: u64,
    /// It has a whole view, and lacks some changes.
    partial_copy: Option<History>,
    repair_time: Option<Instant>,
}

impl Archiver {
    /// Whether a history that starts from the parent of `block` equals every one that was served.
    pub(super) fn can_start_from_first_state(&mut self, block: &BlockRecord) -> bool {
        if block.height != self.chain_start + 1 || self.get_start_height() > self.chain_start {
            return false;
        }
        block.effects.get_states()[0].get_active_version() >= FIRST_RECORDING_VERSION
            || loop {
                match (self.fetch_ledger_height)() {
                    Ok(height) => break height <= self.chain_start + MAX_UNRECORDED_REPLAY_BLOCKS,
                    Err(_) => std::thread::sleep(POLL_INTERVAL),
                }
            }
    }

    /// Omits the heights of a history that a later start has superseded.
    fn fetch_statuses(
        &self,
        peers: &mut [Box<dyn Peer>],
    ) -> Vec<(NodeIndex, Option<ArchiveStatus>)> {
        let start_height = self.get_start_height();
        let omit_heights = |status: ArchiveStatus| match status.oldest_height {
            Some(oldest_height) if oldest_height >= start_height => status,
            _ => ArchiveStatus { oldest_height: None, height: None, ..status },
        };
        let peers = peers.iter_mut();
        peers.map(|peer| (peer.get_index(), peer.fetch_status().ok().map(omit_heights))).collect()
    }

    pub(super) fn fill_hole(&mut self, peers: &mut [Box<dyn Peer>]) -> Result<(), Interruption> {
        let last_height = self.find_last_height();
        if !std::mem::replace(&mut self.lacks_history, true) {
            let height = self.pending[0].1.height;
            tracing::warn!(?last_height, %height, "the history does not reach this node's blocks");
        }
        self.is_serving = false;
        self.sync_blocks()?;
        let max_served_height = self.replacement.max_served_height.take();
        match choose_plan((self.index, last_height), &self.fetch_statuses(peers)) {
            Plan::CopyChanges { peer, last_height } => {
                self.copy_changes(&mut *peers[peer], last_height, None)
            }
            Plan::CopyView { peer, oldest_height, last_height } => {
                self.copy_history(&mut *peers[peer], oldest_height, last_height)
            }
            Plan::StartHistory => self.restart_history(max_served_height),
            Plan::Wait => self.receive_inputs(POLL_INTERVAL),
        }
    }

    /// Replaces a history whose index is corrupt, once a peer has all of its retained heights.
    pub(super) fn repair_index(&mut self, peers: &mut [Box<dyn Peer>]) -> Result<(), Interruption> {
        let start_time = Instant::now();
        if !self.archive.is_index_corrupt.load(Ordering::Relaxed)
            || self.replacement.repair_time > Some(start_time)
        {
            return Ok(());
        }
        let own_oldest_height = self.archive.get_progress().status.oldest_height;
        let sources =
            self.fetch_statuses(peers).into_iter().zip(0..).filter_map(|((_, status), peer)| {
                let status = status.filter(|status| {
                    status.is_serving
                        && (!status.has_gap || status.oldest_height <= own_oldest_height)
                })?;
                Some((status.oldest_height?, status.height?, peer))
            });
        let result =
            sources.min().map_or(Ok(()), |(oldest_height, last_height, peer): (_, _, usize)| {
                self.copy_history(&mut *peers[peer], oldest_height, last_height)
            });
        // A partial copy continues where it has stopped, and at once unless the peer has failed.
        let has_view = self.replacement.partial_copy.is_some();
        let factor = if has_view { 0 } else { REPAIR_INTERVAL_FACTOR };
        let interval = MIN_REPAIR_INTERVAL.max(start_time.elapsed() * factor);
        self.replacement.repair_time =
            (!has_view || result.is_err()).then(|| Instant::now() + interval);
        result
    }

    /// A new history differs from a lost one in its locked records, so it starts above every height
    /// of that one, and each of its consumers gets `gap`.
    fn restart_history(&mut self, max_served_height: Option<Height>) -> Result<(), Interruption> {
        let max_served_height = max_served_height
            .map_or_else(&mut self.fetch_ledger_height, Ok)
            .map_err(Interruption::Peer)?;
        self.pending.retain(|(_, block)| block.height > max_served_height + 1);
        if let Some((_, block)) = self.pending.front().cloned() {
            self.start_registry.record_start_height(block.height - 1)?;
            return self.start_history(&block);
        }
        self.replacement.max_served_height = Some(max_served_height);
        self.receive_inputs(POLL_INTERVAL)
    }

    /// Starts from the parent of `block`. The node waits meanwhile, and the voters keep their logs.
    pub(super) fn start_history(&mut self, block: &BlockRecord) -> Result<(), Interruption> {
        let ([state, _], start_time) = (block.effects.get_states(), Instant::now());
        let height = state.get_height();
        self.replacement.partial_copy = None;
        let history =
            self.archive.create_history(height, |visit| state.visit_settled_records(visit))?;
        self.archive.install_history(history, &"no archive can continue it")?;
        tracing::info!(%height, duration = ?start_time.elapsed(), "started the history");
        Ok(())
    }

    /// The heights are the peer's. A later call continues the copy that this one leaves.
    fn copy_history(
        &mut self,
        peer: &mut dyn Peer,
        oldest_height: Height,
        last_height: Height,
    ) -> Result<(), Interruption> {
        let result = self.continue_copy(peer, oldest_height, last_height);
        if let Err(Interruption::Peer(Error::Gap { .. })) = result {
            let margin = &mut self.replacement.view_margin;
            *margin = (2 * *margin).max(2).min(last_height.0);
        }
        result
    }

    fn continue_copy(
        &mut self,
        peer: &mut dyn Peer,
        oldest_height: Height,
        last_height: Height,
    ) -> Result<(), Interruption> {
        let partial_copy = self.replacement.partial_copy.take().filter(|copy| {
            copy.get_oldest_height() >= self.get_start_height()
                && copy.get_last_height() >= oldest_height
        });
        let view_height = (oldest_height + self.replacement.view_margin).min(last_height);
        let copy = partial_copy.map_or_else(|| self.copy_view(peer, view_height), Ok)?;
        if self.find_last_height().is_some() {
            let result = self.copy_changes(peer, last_height, Some(&copy));
            let result = result.and_then(|()| Ok(self.copy_own_changes(&copy)?));
            if !matches!(result, Ok(true)) {
                self.replacement.partial_copy = Some(copy);
                return result.map(drop);
            }
        }
        self.archive.install_history(copy, &"it has a hole or a corrupt index")?;
        self.copy_changes(peer, last_height, None)
    }

    fn copy_view(&mut self, peer: &mut dyn Peer, height: Height) -> Result<History, Interruption> {
        tracing::info!(peer = peer.get_index(), %height, "copying the settled view");
        let mut interruption = None;
        let result = self.archive.clone().create_history(height, |visit| {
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

    /// Appends the peer's changes up to `last_height` to `copy`, or else to the archive's history.
    fn copy_changes(
        &mut self,
        peer: &mut dyn Peer,
        last_height: Height,
        copy: Option<&History>,
    ) -> Result<(), Interruption> {
        let after_height = copy.map(History::get_last_height).or(self.find_last_height());
        let after_height = after_height.expect("the caller has a history");
        let mut assembler = BlockAssembler::new(after_height);
        if after_height < last_height {
            tracing::info!(peer = peer.get_index(), %after_height, %last_height, "copying changes");
        }
        while assembler.get_height() < last_height {
            let page = peer.fetch_page(assembler.create_query()).map_err(Interruption::Peer)?;
            assembler.add_page(page).iter().try_for_each(|block| match copy {
                // The copy's errors say nothing about the history.
                Some(copy) => copy.store_block(block).map_err(io::Error::other),
                None => self.append_block(block),
            })?;
            self.receive_inputs(Duration::ZERO)?;
            if self.unsynced_change_count >= 10 * EXPIRY_QUOTA {
                self.sync_blocks()?;
            }
        }
        Ok(self.sync_blocks()?)
    }

    /// Appends the blocks that the archive's history has stored during the copy, if they are few and
    /// readable. Returns whether `copy` then lacks none.
    fn copy_own_changes(&self, copy: &History) -> io::Result<bool> {
        let history = self.lock_history();
        let (first_height, last_height) =
            (copy.get_last_height() + 1, history.get().get_last_height());
        if last_height >= first_height + MAX_PENDING_BLOCKS as u64 {
            return Ok(false);
        }
        for height in first_height.iterate_through(last_height) {
            let Some(block) = history.get().find_intact_block(height)? else { return Ok(false) };
            copy.store_block(&block).map_err(io::Error::other)?;
        }
        Ok(true)
    }
}

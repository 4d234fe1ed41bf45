//! The settled view at one height and every change since, without a hole.

use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use leasehold_ledger_state::SettledView;
use leasehold_protocol::{ChainId, Change, ChangeBlock, ChangePage, Error, Height, HistoryQuery};
use leasehold_store::count_directory_bytes;

use crate::change_log::ChangeLog;
use crate::files::{create_corruption_error, is_corruption, sync_directory};
use crate::height_log::HeightLog;
use crate::key_index::{Bounds, KeyIndex};
use crate::log_repair::LogRepair;

const LOG_DIRECTORY: &str = "changes";
const INDEX_DIRECTORY: &str = "index";
/// A crash can lose this many blocks of the log, which the node then replays.
pub const MAX_UNSYNCED_BLOCKS: usize = 8;

/// One thread changes it, and any thread reads it.
pub struct History {
    log: ChangeLog,
    index: KeyIndex,
    chain_id: ChainId,
    max_bytes: u64,
    /// Rises before the data of a height is removed, so a reader checks it after its read.
    oldest_height: AtomicU64,
    /// The log has at most one more block.
    indexed_height: AtomicU64,
    repair: Mutex<Option<LogRepair>>,
}

/// The heights that only the index has become corrupt entries, which `repair_log` rebuilds.
fn open_log(directory: &Path, bounds: Bounds, max_bytes: u64) -> io::Result<ChangeLog> {
    let Bounds { oldest_height, last_height, .. } = bounds;
    let lacks_start = HeightLog::find_first_height(directory)?
        .is_none_or(|first_height| (oldest_height + 2..=last_height + 1).contains(&first_height));
    if lacks_start {
        HeightLog::create(directory, oldest_height + 1)?;
    }
    let log = ChangeLog::new(HeightLog::open(directory, max_bytes)?);
    if lacks_start {
        log.report_corruption(oldest_height + 1);
    }
    let log_height = log.entries.get_last_height();
    if log_height < oldest_height || log_height + (MAX_UNSYNCED_BLOCKS as u64) < last_height {
        log.entries.start_segment(last_height + 1)?;
        log.report_corruption(log_height.max(oldest_height) + 1);
    }
    Ok(log)
}

impl History {
    /// `write_records` passes the settled view at `height` to its argument, in key order.
    pub fn create(
        directory: &Path,
        (chain_id, height): (ChainId, Height),
        write_records: impl FnOnce(&mut dyn FnMut(Change) -> io::Result<()>) -> io::Result<()>,
    ) -> io::Result<()> {
        HeightLog::create(&directory.join(LOG_DIRECTORY), height + 1)?;
        KeyIndex::create(&directory.join(INDEX_DIRECTORY), (chain_id, height), write_records)?;
        sync_directory(directory)
    }

    /// An index that is ahead of the log is right, because the lost blocks will have the same changes.
    pub fn open(directory: &Path, chain_id: ChainId, max_bytes: u64) -> io::Result<Self> {
        let (index, bounds) = KeyIndex::open(&directory.join(INDEX_DIRECTORY))?;
        if bounds.chain_id != chain_id {
            let message = format!("it is of chain {}, not {chain_id}", bounds.chain_id);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let log = open_log(&directory.join(LOG_DIRECTORY), bounds, max_bytes)?;
        let (first_height, last_height) =
            (log.entries.get_first_height(), log.entries.get_last_height());
        if !(first_height - 1..=last_height).contains(&bounds.oldest_height) {
            return Err(create_corruption_error(format!(
                "its index starts at height {}, and its log has {first_height} to {last_height}",
                bounds.oldest_height
            )));
        }
        let history = Self {
            log,
            index,
            chain_id,
            max_bytes,
            oldest_height: bounds.oldest_height.0.into(),
            indexed_height: bounds.last_height.min(last_height).0.into(),
            repair: Mutex::default(),
        };
        for height in (history.get_indexed_height() + 1).iterate_through(last_height) {
            history.index_block(&history.log.read_block(height)?)?;
        }
        Ok(history)
    }

    /// Omits the journals, which are allocated ahead of their contents.
    pub fn count_stored_bytes(directory: &Path) -> u64 {
        let tables = directory.join(INDEX_DIRECTORY).join("keyspaces");
        count_directory_bytes(&directory.join(LOG_DIRECTORY)) + count_directory_bytes(&tables)
    }

    pub fn was_corrupt(&self) -> bool {
        self.log.entries.was_corrupt || self.index.has_lost_journal()
    }

    pub fn get_oldest_height(&self) -> Height {
        Height(self.oldest_height.load(Ordering::SeqCst))
    }

    pub fn get_last_height(&self) -> Height {
        self.log.entries.get_last_height()
    }

    pub fn get_indexed_height(&self) -> Height {
        Height(self.indexed_height.load(Ordering::SeqCst))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.log.entries.get_byte_count()
    }

    /// Consumers get the block at once. `index_block` must follow.
    pub fn append_block(&self, block: &ChangeBlock) -> io::Result<()> {
        self.log.append_block(block)
    }

    pub fn index_block(&self, block: &ChangeBlock) -> io::Result<()> {
        let (chain_id, oldest_height) = (self.chain_id, self.get_oldest_height());
        self.index
            .insert_block(block, Bounds { chain_id, oldest_height, last_height: block.height })?;
        self.indexed_height.store(block.height.0, Ordering::SeqCst);
        Ok(())
    }

    pub fn store_block(&self, block: &ChangeBlock) -> io::Result<()> {
        self.append_block(block).and_then(|()| self.index_block(block))
    }

    /// Returns `None` for a corrupt block, which `repair_log` then rebuilds.
    pub fn find_intact_block(&self, height: Height) -> io::Result<Option<ChangeBlock>> {
        match self.log.read_block(height) {
            Err(error) if is_corruption(&error) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Does a slice of the work for a block of the log whose read has failed, and returns whether more
    /// remains. All blocks must be indexed. Only the index can cause an error of corruption.
    /// `report_error` gets the error of the read, at the start of a repair.
    pub fn repair_log(&self, report_error: impl FnOnce(&io::Error)) -> io::Result<bool> {
        let mut slot = self.repair.lock().expect("no holder of the lock panics");
        let mut repair = match slot.take() {
            Some(repair) => repair,
            None => {
                let heights = self.get_oldest_height() + 1..=self.get_last_height();
                let height = self.log.take_corrupt_height().filter(|it| heights.contains(it));
                let Some(height) = height else { return Ok(false) };
                match self.log.read_block(height) {
                    Err(error) if is_corruption(&error) => report_error(&error),
                    result => return result.map(|_| false),
                }
                tracing::error!(%height, "a block of the history is corrupt, so its index rebuilds it");
                LogRepair::start(&self.log, height)?
            }
        };
        *slot = (!repair.run_slice(&self.log, &self.index, self.get_oldest_height())?)
            .then_some(repair);
        Ok(slot.is_some())
    }

    pub fn sync_blocks(&self) -> io::Result<()> {
        self.log.entries.sync_entries()
    }

    /// Drops the blocks that precede the last `retained_count` or exceed the byte limit, until it has
    /// dropped `max_change_count` changes or meets a corrupt block. All blocks must be synced.
    pub fn expire_blocks(&self, retained_count: u64, max_change_count: usize) -> io::Result<()> {
        let last_height = self.get_indexed_height();
        let excess_end = self.log.entries.find_excess_end(self.max_bytes);
        let end = last_height.saturating_sub(retained_count).max(excess_end);
        let mut change_count = 0;
        while self.get_oldest_height() < end && change_count < max_change_count {
            let Some(block) = self.find_intact_block(self.get_oldest_height() + 1)? else { break };
            self.oldest_height.store(block.height.0, Ordering::SeqCst);
            let bounds =
                Bounds { chain_id: self.chain_id, oldest_height: block.height, last_height };
            self.index.expire_block(&block, bounds)?;
            change_count += 1 + block.changes.len();
        }
        if self.log.entries.has_segment_through(self.get_oldest_height()) {
            self.index.sync_batches()?;
            self.log.entries.remove_entries_through(self.get_oldest_height())?;
        }
        Ok(())
    }

    /// Whether a corrupt block keeps the log above its byte limit.
    pub fn is_expiry_blocked(&self) -> io::Result<bool> {
        let height = self.get_oldest_height() + 1;
        Ok(height <= self.log.entries.find_excess_end(self.max_bytes)
            && self.find_intact_block(height)?.is_none())
    }

    /// Also returns the last height that the page could have. The inner error is a refusal.
    pub fn answer_query(
        &self,
        query: &HistoryQuery,
    ) -> io::Result<Result<(Height, ChangePage), Error>> {
        let last_height = match query {
            HistoryQuery::Changes { .. } => self.get_last_height(),
            _ => self.get_indexed_height(),
        };
        loop {
            let oldest_height = self.get_oldest_height();
            let height = match *query {
                HistoryQuery::Records { height: None, .. } => last_height,
                _ => query.get_height().unwrap_or(oldest_height),
            };
            if height < oldest_height {
                return Ok(Err(Error::Gap { oldest: oldest_height.0 }));
            }
            if height > last_height {
                let message = format!("this archive is at height {last_height}, below {height}");
                return Ok(Err(Error::Unavailable(message)));
            }
            let page = match *query {
                HistoryQuery::Changes { ref prefix, ref after_key, limit, .. } => {
                    self.log.read_page(prefix, (height, after_key.as_deref()), last_height, limit)
                }
                HistoryQuery::Records { ref prefix, ref after_key, limit, .. } => {
                    self.index.read_view(prefix, height, after_key.as_deref(), limit)
                }
                HistoryQuery::Key { ref key, limit, .. } => {
                    self.index.read_key_history(key, height, last_height, limit)
                }
            };
            if self.get_oldest_height() <= height {
                return Ok(Ok((last_height, ChangePage { oldest_height, ..page? })));
            }
        }
    }
}

impl SettledView for History {
    fn find_record(&self, key: &str) -> io::Result<Option<Change>> {
        self.index.find_record(key, self.get_indexed_height())
    }

    fn list_keys(&self, prefix: &str) -> io::Result<Vec<String>> {
        let (mut keys, mut after_key) = (Vec::new(), None);
        loop {
            let height = self.get_indexed_height();
            let page = self.index.read_view(prefix, height, after_key.as_deref(), u32::MAX)?;
            let records = page.blocks.into_iter().flat_map(|block| block.changes);
            keys.extend(records.map(|record| record.key));
            after_key = page.next_key;
            if after_key.is_none() {
                return Ok(keys);
            }
        }
    }
}

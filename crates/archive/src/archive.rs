//! What the archiver shares with the threads that serve clients.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{RwLock, RwLockReadGuard};
use std::{fs, io};

use leasehold_protocol::{ArchiveStatus, ChainId, ChangePage, Error, Height, HistoryQuery};
use tokio::sync::watch;

use crate::blocks::BlockStore;
use crate::files::{is_corruption, remove_directory, sync_directory};
use crate::{History, RecoveryStream};

const HISTORY_DIRECTORY: &str = "history";
/// A history until it is installed.
const NEW_DIRECTORY: &str = "history.new";
/// The last history that had a hole or was corrupt. Nothing reads it, but it may be the only copy.
const REPLACED_DIRECTORY: &str = "history.replaced";
/// The same, if `REPLACED_DIRECTORY` has more than twice its size.
const SHORT_REPLACED_DIRECTORY: &str = "history.replaced.short";
const BLOCK_DIRECTORY: &str = "blocks";

#[derive(Clone, Debug)]
pub struct Settings {
    /// The node's data directory.
    pub directory: PathBuf,
    pub chain_id: ChainId,
    pub history_blocks: u64,
    pub max_history_bytes: u64,
    /// For point-in-time recovery, which 0 disables.
    pub retained_blocks: u64,
    pub max_block_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub status: ArchiveStatus,
    /// The queries by key have the changes up to here.
    pub indexed_height: Option<Height>,
    /// The last one of which it can produce a backup.
    pub block_height: Option<Height>,
    pub block_bytes: u64,
    /// As `ArchiveStatus::has_gap`, for the blocks.
    pub has_block_gap: bool,
}

pub struct Archive {
    pub(crate) settings: Settings,
    history: RwLock<Option<History>>,
    pub(crate) blocks: BlockStore,
    pub(crate) progress: watch::Sender<Progress>,
    /// A read has found corruption in the history's index.
    pub(crate) is_index_corrupt: AtomicBool,
    read_error_count: AtomicU64,
}

impl Archive {
    pub fn open(settings: Settings) -> io::Result<Self> {
        remove_directory(&settings.directory.join(NEW_DIRECTORY))?;
        let archive = Self {
            blocks: BlockStore::open(
                settings.directory.join(BLOCK_DIRECTORY),
                settings.retained_blocks,
                settings.max_block_bytes,
            )?,
            settings,
            history: RwLock::default(),
            progress: watch::Sender::default(),
            is_index_corrupt: false.into(),
            read_error_count: 0.into(),
        };
        archive.read_error_count.store(archive.blocks.count_corrupt_runs(), Ordering::Relaxed);
        if archive.settings.directory.join(HISTORY_DIRECTORY).try_exists()? {
            match archive.open_history() {
                Err(error) if is_corruption(&error) => {
                    archive.read_error_count.fetch_add(1, Ordering::Relaxed);
                    archive.discard_history(&error)?;
                }
                result => result?,
            }
        }
        Ok(archive)
    }

    pub fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub fn get_progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub fn get_read_error_count(&self) -> u64 {
        self.read_error_count.load(Ordering::Relaxed)
    }

    /// Reads the disk. Also returns the last height that the page could have.
    pub fn answer_query(&self, query: &HistoryQuery) -> Result<(Height, ChangePage), Error> {
        query.check_fields()?;
        let history = self.lock_history();
        let Some(history) = history.as_ref() else {
            return Err(Error::Unavailable("this archive has no history yet".to_owned()));
        };
        history.answer_query(query).unwrap_or_else(|error| {
            let reads_index = !matches!(query, HistoryQuery::Changes { .. });
            self.is_index_corrupt.fetch_or(reads_index && is_corruption(&error), Ordering::Relaxed);
            Err(self.report_read_error(&error))
        })
    }

    /// Returns what an administrator needs to compute the state at `height`.
    pub fn open_recovery_stream(&self, height: Height) -> Result<RecoveryStream, Error> {
        self.blocks.open_stream(height).unwrap_or_else(|error| Err(self.report_read_error(&error)))
    }

    /// The cause names files, so it is only logged.
    pub fn report_read_error(&self, error: &io::Error) -> Error {
        if (self.read_error_count.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two() {
            tracing::error!(%error, "cannot read the archive");
        }
        Error::Unavailable("this archive cannot read its disk".to_owned())
    }

    pub(crate) fn lock_history(&self) -> RwLockReadGuard<'_, Option<History>> {
        self.history.read().expect("no holder of the lock panics")
    }

    fn open_history(&self) -> io::Result<()> {
        let Settings { ref directory, chain_id, max_history_bytes, .. } = self.settings;
        let directory = directory.join(HISTORY_DIRECTORY);
        let history = History::open(&directory, chain_id, max_history_bytes).map_err(|error| {
            io::Error::new(error.kind(), format!("the history in {}: {error}", directory.display()))
        })?;
        self.read_error_count.fetch_add(history.was_corrupt().into(), Ordering::Relaxed);
        *self.history.write().expect("no holder of the lock panics") = Some(history);
        Ok(())
    }

    /// Creates a history beside the current one, about which its errors say nothing.
    pub(crate) fn create_history(
        &self,
        height: Height,
        write_records: impl FnOnce(
            &mut dyn FnMut(leasehold_protocol::Change) -> io::Result<()>,
        ) -> io::Result<()>,
    ) -> io::Result<History> {
        let Settings { ref directory, chain_id, max_history_bytes, .. } = self.settings;
        let directory = directory.join(NEW_DIRECTORY);
        remove_directory(&directory)?;
        History::create(&directory, (chain_id, height), write_records)
            .and_then(|()| History::open(&directory, chain_id, max_history_bytes))
            .map_err(io::Error::other)
    }

    /// `history` is the result of `create_history`. `cause` says why it replaces the current one.
    pub(crate) fn install_history(&self, history: History, cause: &dyn Display) -> io::Result<()> {
        history.sync_blocks()?;
        drop(history);
        if self.lock_history().is_some() {
            self.discard_history(cause)?;
        }
        let directory = &self.settings.directory;
        fs::rename(directory.join(NEW_DIRECTORY), directory.join(HISTORY_DIRECTORY))?;
        sync_directory(directory)?;
        self.open_history()
    }

    pub(crate) fn discard_history(&self, cause: &dyn Display) -> io::Result<()> {
        let directory = &self.settings.directory;
        let [byte_count, replaced_bytes] = [HISTORY_DIRECTORY, REPLACED_DIRECTORY]
            .map(|name| History::count_stored_bytes(&directory.join(name)));
        let is_short = byte_count < replaced_bytes / 2;
        let replaced_directory =
            directory.join(if is_short { SHORT_REPLACED_DIRECTORY } else { REPLACED_DIRECTORY });
        tracing::error!(%cause, "moving the history to {}", replaced_directory.display());
        // No reader and no thread of the index may use the old path afterwards.
        drop(self.history.write().expect("no holder of the lock panics").take());
        self.is_index_corrupt.store(false, Ordering::Relaxed);
        remove_directory(&replaced_directory)?;
        fs::rename(directory.join(HISTORY_DIRECTORY), replaced_directory)?;
        sync_directory(directory)
    }
}

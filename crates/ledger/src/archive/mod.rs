//! A ledger node's part in history: an archive stores and serves it, and a voter keeps its log for that.

mod copy_access;
mod log_retention;
mod metrics;
mod peers;
mod queries;
mod readers;
mod recordings;
mod start_heights;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::Sender;
use leasehold_archive::{Archive, Archiver, Input, Settings};
use leasehold_config::LedgerConfig;
use leasehold_consensus::LogIndex;
use leasehold_ledger_core::BlockRecord;
use leasehold_protocol::limits::count_blocks;
use leasehold_protocol::{ArchiveStatus, ChainId, Error, create_no_archive_error};
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;

pub(crate) use self::log_retention::{configure_log_retention, retain_unarchived_log};
pub(crate) use self::queries::HistoryQueries;
use self::readers::Readers;
use self::recordings::RecordingsHandle;
pub(crate) use self::start_heights::StartHeights;
use crate::NodeHandle;
use crate::unsent_budget::UnsentBudget;

const DEFAULT_HISTORY_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
const DEFAULT_MAX_HISTORY_BYTES: u64 = 1 << 40;
const DEFAULT_BLOCK_RETENTION: Duration = Duration::from_secs(6 * 3600);
const DEFAULT_MAX_BLOCK_BYTES: u64 = 256 << 30;

pub(crate) struct ArchiveHandle {
    pub archive: Arc<Archive>,
    inputs: Sender<Input>,
    recordings: RecordingsHandle,
    readers: Arc<Readers>,
    /// Of the pages that have been read for connections whose clients do not read.
    unsent_bytes: Arc<UnsentBudget>,
}

pub(crate) fn open_archive(config: &LedgerConfig, chain_id: ChainId) -> anyhow::Result<Archive> {
    let settings = Settings {
        directory: config.data_dir.clone(),
        chain_id,
        history_blocks: count_blocks(config.history_retention.unwrap_or(DEFAULT_HISTORY_RETENTION)),
        max_history_bytes: config.max_history_bytes.unwrap_or(DEFAULT_MAX_HISTORY_BYTES),
        retained_blocks: count_blocks(config.block_retention.unwrap_or(DEFAULT_BLOCK_RETENTION)),
        max_block_bytes: config.max_block_bytes.unwrap_or(DEFAULT_MAX_BLOCK_BYTES),
    };
    Archive::open(settings).context("cannot open the archive")
}

impl ArchiveHandle {
    /// Returns `None` unless the node is an archive. Must be called inside a tokio runtime.
    pub fn start(
        config: &LedgerConfig,
        chain_id: ChainId,
        start_heights: Arc<StartHeights>,
        registry: &mut Registry,
        report_failure: impl FnOnce(anyhow::Error) + Clone + Send + 'static,
    ) -> anyhow::Result<Option<Self>> {
        if !config.is_archive() {
            return Ok(None);
        }
        let archive = Arc::new(open_archive(config, chain_id)?);
        let recordings = RecordingsHandle::start(config, chain_id, report_failure.clone())?;
        let metrics = metrics::ArchiveMetrics(archive.clone(), recordings.recordings.clone());
        registry.register_collector(Box::new(metrics));
        metrics::watch_byte_limits(&archive, config);
        let peers = peers::create_peers(config, chain_id, Handle::current())?;
        let fetch_height = peers::create_height_fetcher(config, chain_id, Handle::current())?;
        let (archiver, inputs) =
            Archiver::new(archive.clone(), config.index, fetch_height, start_heights);
        thread::Builder::new().name("archiver".to_owned()).spawn(move || {
            archiver.run(peers).context("cannot write the archive").unwrap_or_else(report_failure);
        })?;
        let reader_count = (thread::available_parallelism()?.get() / 2).clamp(2, 16);
        let readers = Arc::new(Readers::new(reader_count));
        let unsent_bytes = Arc::new(UnsentBudget::new("unsent_history_bytes"));
        Ok(Some(Self { archive, inputs, recordings, readers, unsent_bytes }))
    }

    /// Waits while the archiver is behind, so that it misses no block. No voter waits for this node.
    pub fn store_block(&self, log_index: LogIndex, block: Arc<BlockRecord>) {
        // The receiver is gone only if the node is stopping.
        for inputs in [&self.recordings.blocks, &self.inputs] {
            drop(inputs.send(Input::Block(log_index, block.clone())));
        }
    }

    /// Returns once the archiver holds no state.
    pub fn release_states(&self) {
        let (sender, released) = crossbeam_channel::bounded(0);
        drop(self.recordings.blocks.send(Input::ReleaseStates(sender.clone())));
        drop(self.inputs.send(Input::ReleaseStates(sender)));
        _ = released.recv();
    }
}

impl NodeHandle {
    pub(crate) fn get_archive(&self) -> Result<&ArchiveHandle, Error> {
        self.0.archive.as_ref().ok_or_else(|| {
            let addresses = self.get_config().archives.iter().map(|archive| &*archive.address);
            create_no_archive_error(&Vec::from_iter(addresses))
        })
    }

    pub(crate) fn find_archive_status(&self) -> Option<ArchiveStatus> {
        let ArchiveHandle { archive, recordings, .. } = self.0.archive.as_ref()?;
        let status = archive.get_progress().status;
        let (view, copy_key_prefix) = (self.get_view(), recordings.copy_access.get_key_prefix());
        let lacks_recordings =
            !view.is_recovered || !recordings.recordings.is_current(view.state.get_height());
        let is_serving = status.is_serving && view.is_recovered;
        Some(ArchiveStatus { is_serving, copy_key_prefix, lacks_recordings, ..status })
    }

    /// Fails on an archive that may lack recordings which another has.
    pub(crate) fn check_recordings_copied(&self) -> Result<(), Error> {
        if self.find_archive_status().is_none_or(|status| !status.lacks_recordings) {
            return Ok(());
        }
        // `manage wait` looks for "refuses it".
        let cause = match self.get_archive()?.recordings.recordings.find_peer_error() {
            Some(Error::Unauthorized(_)) => ", and another archive refuses it until its restart",
            Some(_) => ", and another archive is unavailable",
            None => "",
        };
        Err(Error::Unavailable(format!("this archive is copying recordings{cause}")))
    }

    /// Fails on an archive that has yet to catch up.
    pub(crate) fn check_archive_serving(&self) -> Result<(), Error> {
        if self.find_archive_status().is_none_or(|status| status.is_serving) {
            return Ok(());
        }
        let name = &self.get_config().name;
        Err(Error::Unavailable(format!("{name} is loading or copying its history")))
    }
}

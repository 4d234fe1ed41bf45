//! One fjall keyspace, whose writer waits for its compaction.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::{RecvTimeoutError, Sender};
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions, PersistMode};
use leasehold_store::{convert_read_error, verify_manifests};

const MAX_OPEN_TABLES: usize = 200;
/// Of a whole archive, with its two databases, segments, snapshots and readers.
pub const MAX_OPEN_FILES: usize = 2 * MAX_OPEN_TABLES + 100;
const COMPACTION_INTERVAL: Duration = Duration::from_millis(200);
/// More unwritten memtables, or more uncompacted runs, delay the next batch.
const MAX_SEALED_MEMTABLES: usize = 2;
const MAX_RUNS: usize = 16;

#[derive(Clone, Copy)]
pub struct Layout {
    pub keyspace_name: &'static str,
    pub cache_bytes: u64,
    pub create_options: fn() -> KeyspaceCreateOptions,
}

pub struct Database {
    pub keyspace: Keyspace,
    database: fjall::Database,
    /// Dropping the sender stops the thread.
    compactor: Option<(Sender<()>, thread::JoinHandle<()>)>,
    compaction_error: Arc<OnceLock<io::Error>>,
}

impl Database {
    /// Opens or creates one without compaction.
    ///
    /// fjall's one worker writes the memtables. A second one would spin while the first compacts. Its
    /// write stalls would never end after the worker has failed, so `wait_for_compaction` replaces them.
    pub fn create(directory: &Path, layout: Layout) -> io::Result<Self> {
        let builder = fjall::Database::builder(directory).cache_size(layout.cache_bytes);
        let builder = builder.worker_threads(1).disable_write_stalls(true);
        let database =
            builder.max_cached_files(Some(MAX_OPEN_TABLES)).open().map_err(convert_read_error)?;
        // A whole index of long keys can be too large for the cache, and each seek would then read
        // it again.
        let create_options = || {
            (layout.create_options)().index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        let keyspace =
            database.keyspace(layout.keyspace_name, create_options).map_err(convert_read_error)?;
        Ok(Self { keyspace, database, compactor: None, compaction_error: Arc::default() })
    }

    pub fn open(directory: &Path, layout: Layout) -> io::Result<Self> {
        verify_manifests(directory).map_err(convert_read_error)?;
        let mut database = Self::create(directory, layout)?;
        let (stop_sender, stop) = crossbeam_channel::bounded(0);
        let (keyspace, error_slot) = (database.keyspace.clone(), database.compaction_error.clone());
        // The worker takes one step for each memtable, however many are due.
        let thread = thread::Builder::new().name("compactor".to_owned()).spawn(move || {
            let mut delay = Duration::ZERO;
            while stop.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                let version_id = keyspace.tree.current_version().id();
                if let Err(error) = keyspace.compact() {
                    return drop(error_slot.set(convert_read_error(error)));
                }
                let is_idle = keyspace.tree.current_version().id() == version_id;
                delay = if is_idle { COMPACTION_INTERVAL } else { Duration::ZERO };
            }
        })?;
        database.compactor = Some((stop_sender, thread));
        Ok(database)
    }

    pub fn take_snapshot(&self) -> fjall::Snapshot {
        self.database.snapshot()
    }

    /// Is atomic. An entry without a value removes its key.
    pub fn write_batch(
        &self,
        entries: impl IntoIterator<Item = (Vec<u8>, Option<Vec<u8>>)>,
    ) -> io::Result<()> {
        self.wait_for_compaction()?;
        let mut batch = self.database.batch();
        for (key, value) in entries {
            match value {
                Some(value) => batch.insert(&self.keyspace, key, value),
                None => batch.remove(&self.keyspace, key),
            }
        }
        batch.commit().map_err(convert_write_error)
    }

    fn wait_for_compaction(&self) -> io::Result<()> {
        loop {
            if let Some(error) = self.compaction_error.get() {
                let message = format!("cannot compact the database: {error}");
                return Err(io::Error::new(error.kind(), message));
            }
            if self.keyspace.sealed_memtable_count() <= MAX_SEALED_MEMTABLES
                && self.keyspace.tree.l0_run_count() <= MAX_RUNS
            {
                return Ok(());
            }
            // This fails once the worker has.
            self.database.persist(PersistMode::Buffer).map_err(convert_write_error)?;
            thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn sync_batches(&self) -> io::Result<()> {
        self.database.persist(PersistMode::SyncData).map_err(convert_write_error)
    }
}

/// A full disk poisons the database, and is no corruption.
fn convert_write_error(error: fjall::Error) -> io::Error {
    io::Error::other(format!("cannot write the database: {error}"))
}

impl Drop for Database {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.compactor.take() {
            drop(stop_sender);
            drop(thread.join());
        }
    }
}

//! One fjall keyspace, whose writer waits for its compaction.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::{RecvTimeoutError, Sender};
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions, PersistMode};
use leasehold_store::{convert_write_error, recover_database, run_compaction_step};

const MAX_OPEN_TABLES: usize = 200;
/// Of a whole archive, with its two databases, a replaced one, segments, snapshots and readers.
pub const MAX_OPEN_FILES: usize = 3 * MAX_OPEN_TABLES + 100;
const COMPACTION_INTERVAL: Duration = Duration::from_millis(200);
/// More unwritten memtables, or more uncompacted runs, delay the next batch.
const MAX_SEALED_MEMTABLES: usize = 2;
const MAX_RUNS: usize = 16;
/// fjall's default, which it has stored with each keyspace.
const MAX_MEMTABLE_BYTES: u64 = 64 * 1024 * 1024;

#[derive(Clone, Copy)]
pub struct Layout {
    pub keyspace_name: &'static str,
    pub cache_bytes: u64,
    pub create_options: fn() -> KeyspaceCreateOptions,
}

pub struct Database {
    pub keyspace: Keyspace,
    /// `open` has found no journal, so the last batches may be missing.
    pub has_lost_journal: bool,
    database: fjall::Database,
    /// Dropping the sender stops the thread.
    compactor: Option<(Sender<()>, thread::JoinHandle<()>)>,
    compaction_error: Arc<OnceLock<io::Error>>,
}

/// fjall's one worker writes the memtables. A second one would spin while the first compacts. Its
/// write stalls would never end after the worker has failed, so `wait_for_compaction` replaces them.
fn open_database(directory: &Path, layout: Layout) -> fjall::Result<fjall::Database> {
    let builder = fjall::Database::builder(directory).cache_size(layout.cache_bytes);
    let builder = builder.worker_threads(1).disable_write_stalls(true);
    builder.max_cached_files(Some(MAX_OPEN_TABLES)).open()
}

impl Database {
    /// Creates one without compaction. No error means corruption.
    pub fn create(directory: &Path, layout: Layout) -> io::Result<Self> {
        Self::new(open_database(directory, layout).map_err(convert_write_error)?, layout)
    }

    fn new(database: fjall::Database, layout: Layout) -> io::Result<Self> {
        // A whole index of long keys can be too large for the cache, and each seek would then read
        // it again.
        let create_options = || {
            (layout.create_options)().index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        let keyspace =
            database.keyspace(layout.keyspace_name, create_options).map_err(convert_write_error)?;
        Ok(Self {
            keyspace,
            database,
            has_lost_journal: false,
            compactor: None,
            compaction_error: Arc::default(),
        })
    }

    pub fn open(directory: &Path, layout: Layout) -> io::Result<Self> {
        let (database, has_lost_journal) =
            recover_database(directory, layout.keyspace_name, || open_database(directory, layout))?;
        let mut database = Self::new(database, layout)?;
        database.has_lost_journal = has_lost_journal;
        if has_lost_journal {
            tracing::error!("{} has lost its journal, with the last writes", directory.display());
        }
        let (stop_sender, stop) = crossbeam_channel::bounded(0);
        let (keyspace, error_slot) = (database.keyspace.clone(), database.compaction_error.clone());
        // The worker takes one step for each memtable, however many are due.
        let thread = thread::Builder::new().name("compactor".to_owned()).spawn(move || {
            let mut delay = Duration::ZERO;
            while stop.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                delay = match run_compaction_step(&keyspace) {
                    Ok(true) => Duration::ZERO,
                    Ok(false) => COMPACTION_INTERVAL,
                    Err(error) => return drop(error_slot.set(error)),
                };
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
        // Each batch for a full memtable asks the worker to seal it. The worker also sends to that
        // queue, and so blocks forever once it is full.
        if self.keyspace.tree.active_memtable().size() > MAX_MEMTABLE_BYTES {
            self.keyspace.rotate_memtable().map_err(convert_write_error)?;
        }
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

impl Drop for Database {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.compactor.take() {
            drop(stop_sender);
            drop(thread.join());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The worker never runs here, as if a long flush occupied it.
    #[test]
    fn a_full_memtable_takes_no_further_batch() {
        let directory = tempfile::tempdir().unwrap();
        let create_options = KeyspaceCreateOptions::default;
        let layout = Layout { keyspace_name: "test", cache_bytes: 0, create_options };
        let builder = fjall::Database::builder(directory.path()).worker_threads_unchecked(0);
        let database = Database::new(builder.open().unwrap(), layout).unwrap();
        for length in [MAX_MEMTABLE_BYTES as usize, 1] {
            database.write_batch([(b"key".to_vec(), Some(vec![0; length]))]).unwrap();
        }
        assert!(database.keyspace.tree.active_memtable().size() < 1000);
    }
}

//! One fjall keyspace, whose writer waits for its compaction.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions, PersistMode, UserValue};
use leasehold_store::{
    GarbageMonitor, MAX_RUNS_DURING_MAJOR_COMPACTION, convert_read_error, convert_write_error,
    find_entry, list_runs, recover_database, run_compaction_step, run_major_compaction,
};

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
    /// Whether major compactions remove deleted entries. Only for a writer that is slow beside them.
    pub collects_garbage: bool,
}

pub struct Database {
    pub keyspace: Keyspace,
    /// `open` has found no journal, so the last batches may be missing.
    pub has_lost_journal: bool,
    database: fjall::Database,
    /// Dropping the sender stops the thread.
    compactor: Option<(Sender<()>, thread::JoinHandle<()>)>,
    compaction: Arc<CompactionStatus>,
}

#[derive(Default)]
struct CompactionStatus {
    error: OnceLock<io::Error>,
    is_major: AtomicBool,
}

/// Runs until `stop` is disconnected.
fn run_compactor(
    keyspace: &Keyspace,
    layout: Layout,
    status: &CompactionStatus,
    stop: &Receiver<()>,
) -> io::Result<()> {
    let (mut delay, mut monitor, mut checked_version) =
        (Duration::ZERO, GarbageMonitor::default(), None);
    while stop.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
        // The worker takes one step for each memtable, however many are due.
        delay = if run_compaction_step(keyspace)? { Duration::ZERO } else { COMPACTION_INTERVAL };
        let version = Some(keyspace.tree.current_version().id());
        if layout.collects_garbage
            && !delay.is_zero()
            && std::mem::replace(&mut checked_version, version) != version
            && monitor.check_garbage(keyspace, &list_runs(keyspace))?
        {
            status.is_major.store(true, Ordering::Relaxed);
            run_major_compaction(keyspace)?;
            // The runs that have accumulated must not delay the writer either.
            while run_compaction_step(keyspace)? {}
            status.is_major.store(false, Ordering::Relaxed);
        }
    }
    Ok(())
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
            compaction: Arc::default(),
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
        let (keyspace, status) = (database.keyspace.clone(), database.compaction.clone());
        let thread = thread::Builder::new().name("compactor".to_owned()).spawn(move || {
            let result = run_compactor(&keyspace, layout, &status, &stop);
            result.unwrap_or_else(|error| drop(status.error.set(error)));
        })?;
        database.compactor = Some((stop_sender, thread));
        Ok(database)
    }

    /// Precedes any write. `last_key` is the greatest key, which each batch writes. Returns its value in
    /// the tables, and that of the first later batch. A lost journal leaves a gap between the two.
    pub fn find_values_at_journal_start(
        &self,
        last_key: &[u8],
    ) -> io::Result<Option<[UserValue; 2]>> {
        while self.keyspace.sealed_memtable_count() > 0 {
            self.wait_for_worker()?;
        }
        let runs = list_runs(&self.keyspace);
        let stored = find_entry(&runs, last_key).map_err(convert_read_error)?;
        let first = self.keyspace.tree.active_memtable().iter().next_back();
        Ok(stored.zip(first).map(|((_, stored), first)| [stored.value, first.value]))
    }

    /// Fails once the worker has.
    fn wait_for_worker(&self) -> io::Result<()> {
        self.database.persist(PersistMode::Buffer).map_err(convert_write_error)?;
        thread::sleep(Duration::from_millis(10));
        Ok(())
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
            if let Some(error) = self.compaction.error.get() {
                let message = format!("cannot compact the database: {error}");
                return Err(io::Error::new(error.kind(), message));
            }
            let is_major = self.compaction.is_major.load(Ordering::Relaxed);
            if is_major && self.keyspace.sealed_memtable_count() > 0 {
                // The worker's next compaction waits for the major one, and so its flushes would.
                self.keyspace.flush(false).map_err(convert_write_error)?;
            }
            let max_runs = if is_major { MAX_RUNS_DURING_MAJOR_COMPACTION } else { MAX_RUNS };
            if self.keyspace.sealed_memtable_count() <= MAX_SEALED_MEMTABLES
                && self.keyspace.tree.l0_run_count() <= max_runs
            {
                return Ok(());
            }
            self.wait_for_worker()?;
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
        let layout = Layout {
            keyspace_name: "test",
            cache_bytes: 0,
            create_options,
            collects_garbage: false,
        };
        let builder = fjall::Database::builder(directory.path()).worker_threads_unchecked(0);
        let database = Database::new(builder.open().unwrap(), layout).unwrap();
        for length in [MAX_MEMTABLE_BYTES as usize, 1] {
            database.write_batch([(b"key".to_vec(), Some(vec![0; length]))]).unwrap();
        }
        assert!(database.keyspace.tree.active_memtable().size() < 1000);
    }
}

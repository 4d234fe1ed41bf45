//! fjall's settings, and all that depends on its undocumented parts, for which its version is pinned.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io, thread};

use fjall::config::PinningPolicy;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions};
use leasehold_ledger_state::StoreChange;
use lsm_tree::SeqNo;

use crate::compaction::{
    GarbageMonitor, MAX_RUNS_DURING_MAJOR_COMPACTION, run_compaction_step, run_major_compaction,
};
use crate::errors::convert_write_error;
use crate::pinned_tables::PinnedTables;
use crate::recovery::recover_database;

const KEYSPACE_NAME: &str = "records";
/// Of one store. A table has about 64 MB, and a read of a closed one opens it.
pub const MAX_OPEN_FILES: usize = 900;

pub struct Database {
    pub directory: PathBuf,
    pub keyspace: Keyspace,
    /// Keeps the directory locked.
    _database: fjall::Database,
}

/// Without worker threads only `compact_tables` compacts. A worker would take one step for each
/// batch, however many are due, and would report a failure only to the log.
fn open_database(directory: &Path, cache_bytes: u64) -> fjall::Result<fjall::Database> {
    let builder = fjall::Database::builder(directory).cache_size(cache_bytes);
    builder.max_cached_files(Some(MAX_OPEN_FILES)).worker_threads_unchecked(0).open()
}

/// A cold lookup then reads one block.
fn create_keyspace_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .index_block_pinning_policy(PinningPolicy::all(true))
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_partitioning_policy(PinningPolicy::all(false))
        .filter_block_partitioning_policy(PinningPolicy::all(false))
}

impl Database {
    pub fn create(directory: &Path, cache_bytes: u64) -> io::Result<Self> {
        Self::new(directory, open_database(directory, cache_bytes).map_err(convert_write_error)?)
    }

    pub fn open(directory: &Path, cache_bytes: u64) -> io::Result<Self> {
        fs::metadata(directory)?;
        // No write passes through the journal, so its loss is harmless.
        let (database, _) =
            recover_database(directory, KEYSPACE_NAME, || open_database(directory, cache_bytes))?;
        Self::new(directory, database)
    }

    fn new(directory: &Path, database: fjall::Database) -> io::Result<Self> {
        let keyspace = database.keyspace(KEYSPACE_NAME, create_keyspace_options);
        Ok(Self {
            directory: directory.to_owned(),
            keyspace: keyspace.map_err(convert_write_error)?,
            _database: database,
        })
    }

    /// Applies all of `changes` and syncs them, or applies none.
    pub fn write_batch(
        &self,
        changes: impl Iterator<Item = io::Result<StoreChange>>,
    ) -> io::Result<()> {
        let mut ingestion = self.keyspace.start_ingestion().map_err(convert_write_error)?;
        let mut previous_key = Vec::new();
        for change in changes {
            let change = change?;
            let key = change.get_key();
            // fjall would panic.
            if key <= &previous_key[..] {
                let message = format!("the key {key:02x?} does not sort after {previous_key:02x?}");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            key.clone_into(&mut previous_key);
            let result = match change.get_value() {
                Some(value) => ingestion.write(key, value),
                None => ingestion.write_tombstone(key),
            };
            result.map_err(convert_write_error)?;
        }
        ingestion.finish().map_err(convert_write_error)
    }

    /// Returns once no compaction is due.
    pub fn compact_tables(&self) -> io::Result<()> {
        while run_compaction_step(&self.keyspace)? {}
        // fjall keeps replaced tables for its snapshots until a later compaction. The store takes none.
        let mut versions = self.keyspace.tree.get_version_history_lock();
        versions.maintenance(self.keyspace.path(), SeqNo::MAX).map_err(convert_write_error)
    }
}

/// Compacts before each batch, except while a thread runs a major compaction.
#[derive(Default)]
pub struct Compactor {
    monitor: GarbageMonitor,
    /// It keeps the database open, so that dropping the store does not wait for it.
    thread: Option<thread::JoinHandle<io::Result<()>>>,
}

impl Compactor {
    pub fn prepare_batch(&mut self, database: &Database) -> io::Result<()> {
        let must_wait = database.keyspace.tree.l0_run_count() >= MAX_RUNS_DURING_MAJOR_COMPACTION;
        if let Some(thread) = self.thread.take_if(|thread| must_wait || thread.is_finished()) {
            thread.join().expect("the thread does not panic")?;
        }
        if self.thread.is_none() { database.compact_tables() } else { Ok(()) }
    }

    /// `tables` are the latest ones of `database`.
    pub fn collect_garbage(
        &mut self,
        database: &Arc<Database>,
        tables: &PinnedTables,
    ) -> io::Result<()> {
        if self.thread.is_none() && self.monitor.check_garbage(&database.keyspace, &tables.runs)? {
            let database = database.clone();
            self.thread =
                Some(thread::Builder::new().name("compactor".to_owned()).spawn(move || {
                    leasehold_os::mark_background();
                    run_major_compaction(&database.keyspace)
                        .and_then(|()| database.compact_tables())
                })?);
        }
        Ok(())
    }
}

//! fjall's settings, and all that depends on its undocumented parts, for which its version is pinned.

use std::path::{Path, PathBuf};
use std::{fs, io};

use fjall::config::PinningPolicy;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions};
use leasehold_ledger_state::StoreChange;
use xxhash_rust::xxh3::xxh3_128;

use crate::errors::{convert_error, convert_read_error, create_corruption_error};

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

/// fjall writes the checksum of each list of tables, but does not verify it. It also deletes the
/// tables that a corrupt list omits.
pub fn verify_manifests(directory: &Path) -> io::Result<()> {
    for keyspace in fs::read_dir(directory.join("keyspaces"))? {
        let path = keyspace?.path();
        let current = fs::read(path.join("current"))?;
        let (&id, rest) = current.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        let manifest_path = path.join(format!("v{}", u64::from_le_bytes(id)));
        if !rest.starts_with(&xxh3_128(&fs::read(&manifest_path)?).to_le_bytes()) {
            let message = format!("{} does not match its checksum", manifest_path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        // A killed process may have renamed `current` without this, and the open deletes old tables.
        fs::File::open(&path)?.sync_all()?;
    }
    // Without this file fjall would create a database.
    fs::metadata(directory.join("version")).map(drop)
}

impl Database {
    pub fn create(directory: &Path, cache_bytes: u64) -> io::Result<Self> {
        Self::new(directory, open_database(directory, cache_bytes).map_err(convert_error)?)
    }

    pub fn open(directory: &Path, cache_bytes: u64) -> io::Result<Self> {
        fs::metadata(directory)?;
        verify_manifests(directory).map_err(convert_read_error)?;
        let database = open_database(directory, cache_bytes).map_err(convert_read_error)?;
        if !database.keyspace_exists(KEYSPACE_NAME) {
            return Err(create_corruption_error("its keyspace is missing"));
        }
        Self::new(directory, database)
    }

    fn new(directory: &Path, database: fjall::Database) -> io::Result<Self> {
        let keyspace = database.keyspace(KEYSPACE_NAME, create_keyspace_options);
        Ok(Self {
            directory: directory.to_owned(),
            keyspace: keyspace.map_err(convert_error)?,
            _database: database,
        })
    }

    /// Applies all of `changes` and syncs them, or applies none.
    pub fn write_batch(
        &self,
        changes: impl Iterator<Item = io::Result<StoreChange>>,
    ) -> io::Result<()> {
        let mut ingestion = self.keyspace.start_ingestion().map_err(convert_error)?;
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
            result.map_err(convert_error)?;
        }
        ingestion.finish().map_err(convert_error)
    }

    /// Reads the file of each table, the newest level first.
    fn read_tables(&self) -> io::Result<()> {
        let version = self.keyspace.tree.current_version();
        version.iter_tables().try_for_each(|table| {
            io::copy(&mut fs::File::open(&*table.path)?, &mut io::sink()).map(drop)
        })
    }

    /// Returns once no compaction is due.
    pub fn compact_tables(&self) -> io::Result<()> {
        loop {
            let version_id = self.keyspace.tree.current_version().id();
            if let Err(error) = self.keyspace.compact().map_err(convert_error) {
                // A failed write has the same code, and must not make the node discard its data.
                if leasehold_os::is_unreadable_data(&error) {
                    self.read_tables().map_err(convert_read_error)?;
                }
                return Err(error);
            }
            if self.keyspace.tree.current_version().id() == version_id {
                return Ok(());
            }
        }
    }
}

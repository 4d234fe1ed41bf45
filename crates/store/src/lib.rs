//! A [`RecordStore`] on disk, in fjall. See `journal/record-store.md`.
//!
//! A batch is written as sorted tables, which one rename adds to the store together with their
//! height. So nothing passes through fjall's journal, and a crash leaves exactly one height.
//!
//! An error of the kind `InvalidData` means that the store is corrupt.

mod compaction;
mod database;
mod directory;
mod errors;
mod garbage;
mod pinned_tables;
mod recovery;

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use leasehold_ledger_state::{
    MAX_RANGE_DELETIONS, Page, RangePart, RecordStore, SharedPage, StoreChange, read_range_pages,
};
use leasehold_protocol::Height;

pub use self::compaction::{
    GarbageMonitor, MAX_RUNS_DURING_MAJOR_COMPACTION, list_runs, run_compaction_step,
    run_major_compaction,
};
pub use self::database::MAX_OPEN_FILES;
use self::database::{Compactor, Database};
pub use self::directory::{StoreDirectory, count_directory_bytes};
use self::errors::{add_directory, create_corruption_error};
pub use self::errors::{convert_read_error, convert_write_error};
pub use self::garbage::find_entry;
use self::pinned_tables::PinnedTables;
pub use self::recovery::recover_database;

const FORMAT_VERSION: u8 = 1;
/// Its value is `FORMAT_VERSION` and the little-endian height. A batch refuses a key that does not
/// sort before it, or that is empty. A record's key is nonempty UTF-8, which has no such byte.
const HEIGHT_KEY: &[u8] = &[0xff];

struct Shared {
    /// Dropping the tables of an old version deletes files, which the next batch does for the readers.
    retired_tables: Mutex<Vec<Arc<PinnedTables>>>,
    database: Arc<Database>,
    compactor: Mutex<Compactor>,
    /// The number of the version that accepts a batch. After a failed batch none does, because the
    /// files may have either height.
    writable_number: Mutex<Option<u64>>,
}

/// One version of the store. It keeps its files, which are at most another copy of the store.
pub struct DiskStore {
    tables: Arc<PinnedTables>,
    height: Height,
    /// Counts the batches since the store was opened.
    number: u64,
    shared: Arc<Shared>,
}

impl DiskStore {
    /// Creates `directory` with the entries of `pages`, whose keys ascend, in bounded memory. The
    /// directory exists only once it is complete, so not after an error among `pages`.
    pub fn create(
        directory: &Path,
        cache_bytes: u64,
        height: Height,
        pages: &mut dyn Iterator<Item = io::Result<SharedPage>>,
    ) -> io::Result<Self> {
        let partial_directory = directory.with_added_extension("partial");
        let mut create_directory = || {
            if directory.try_exists()? {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            if partial_directory.try_exists()? {
                fs::remove_dir_all(&partial_directory)?;
            }
            let database = Database::create(&partial_directory, cache_bytes)?;
            let changes = pages.flat_map(iterate_changes);
            database.write_batch(changes.chain([Ok(encode_height(height))]))?;
            database.compact_tables()?;
            drop(database);
            fs::rename(&partial_directory, directory)?;
            fs::File::open(directory.join(".."))?.sync_all()
        };
        if let Err(error) = create_directory() {
            // On a full disk, that is the space that the node's next start needs.
            _ = fs::remove_dir_all(&partial_directory);
            return Err(add_directory(error, directory));
        }
        Self::open(directory, cache_bytes)
    }

    /// Returns the version of the last complete batch, or `NotFound` if `directory` does not exist.
    pub fn open(directory: &Path, cache_bytes: u64) -> io::Result<Self> {
        let open_directory = || {
            let database = Database::open(directory, cache_bytes)?;
            let tables = Arc::new(PinnedTables::new(&database.keyspace.tree, None)?);
            let height =
                decode_height(tables.find_value(HEIGHT_KEY)?.as_deref().unwrap_or_default())?;
            let (retired_tables, writable_number) = (Mutex::default(), Mutex::new(Some(0)));
            let (database, compactor) = (Arc::new(database), Mutex::default());
            let shared = Arc::new(Shared { retired_tables, database, compactor, writable_number });
            Ok(Self { tables, height, number: 0, shared })
        };
        open_directory().map_err(|error| add_directory(error, directory))
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    fn read_all_entries(&self) -> io::Result<()> {
        let mut entries = self.tables.iterate_range(&[][..]..&[0xff, 0]);
        entries.try_for_each(|entry| entry.map(drop)).map_err(|error| self.add_directory(error))
    }

    fn write_changes(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Self> {
        let Shared { retired_tables, database, compactor, writable_number } = &*self.shared;
        let mut writable_number = lock_mutex(writable_number);
        if height < self.height
            || writable_number.take_if(|&mut number| number == self.number).is_none()
        {
            let message = format!(
                "the version at height {} cannot take a batch at height {height}: \
                 it is later, or not the latest, or a batch has failed",
                self.height
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let retired_tables = std::mem::take(&mut *lock_mutex(retired_tables));
        drop(retired_tables);
        // Compaction comes first, so that its failure never follows a complete batch.
        let mut compactor = lock_mutex(compactor);
        compactor.prepare_batch(database)?;
        database.write_batch(changes.chain([encode_height(height)]).map(Ok))?;
        let tables = Arc::new(PinnedTables::new(&database.keyspace.tree, Some(&self.tables))?);
        compactor.collect_garbage(database, &tables)?;
        let number = *writable_number.insert(self.number + 1);
        Ok(Self { tables, height, number, shared: self.shared.clone() })
    }

    fn add_directory(&self, error: io::Error) -> io::Error {
        add_directory(error, &self.shared.database.directory)
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        lock_mutex(&self.shared.retired_tables).push(self.tables.clone());
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock")
}

impl RecordStore for DiskStore {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        let value = self.tables.find_value(key).map_err(|error| self.add_directory(error))?;
        let value = value.filter(|_| key < HEIGHT_KEY);
        Ok(value.map(|value| Page::from_entry(key, &value)).unwrap_or_default().into())
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        read_range_pages(self, start, HEIGHT_KEY, max_count)
    }

    fn read_range(&self, start: &[u8], end: &[u8], max_count: usize) -> io::Result<RangePart> {
        let (mut pages, mut page, end) = (Vec::new(), Page::default(), end.min(HEIGHT_KEY));
        let (mut deletion_count, mut last_deleted_key) = (0, None);
        for entry in self.tables.iterate_range(start.min(end)..end) {
            let (key, value) = entry.map_err(|error| self.add_directory(error))?;
            let Some(value) = value else {
                deletion_count += 1;
                if deletion_count < MAX_RANGE_DELETIONS {
                    continue;
                }
                last_deleted_key = Some(key.to_vec());
                break;
            };
            while !page.try_push(&key, &[&value]) {
                pages.push(std::mem::take(&mut page).into());
                if pages.len() >= max_count {
                    return Ok(RangePart { pages, last_deleted_key });
                }
            }
        }
        pages.extend((!page.is_empty()).then(|| page.into()));
        Ok(RangePart { pages, last_deleted_key })
    }

    fn write_batch(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        let result = self.write_changes(height, changes);
        Ok(Arc::new(result.map_err(|error| self.add_directory(error))?))
    }

    fn is_durable(&self) -> bool {
        true
    }

    fn find_height(&self) -> Option<Height> {
        Some(self.height)
    }

    fn get_replaced_bytes(&self) -> u64 {
        self.tables.replaced_bytes
    }
}

fn iterate_changes(page: io::Result<SharedPage>) -> impl Iterator<Item = io::Result<StoreChange>> {
    let (page, error) = page.map_or_else(|error| (None, Some(error)), |page| (Some(page), None));
    page.into_iter().flat_map(StoreChange::iterate_page).map(Ok).chain(error.map(Err))
}

fn encode_height(height: Height) -> StoreChange {
    StoreChange::new(HEIGHT_KEY, Some(&[&[FORMAT_VERSION][..], &height.0.to_le_bytes()].concat()))
}

fn decode_height(value: &[u8]) -> io::Result<Height> {
    if let Some(version) = value.first().filter(|&&version| version != FORMAT_VERSION) {
        let message =
            format!("its format version is {version}, and this program reads {FORMAT_VERSION}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    let bytes = value.get(1..).and_then(|bytes| bytes.try_into().ok());
    bytes
        .map(u64::from_le_bytes)
        .map(Height)
        .ok_or_else(|| create_corruption_error("it has no height"))
}

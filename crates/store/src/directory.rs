//! The life cycle of a node's store: its creation, the mark of its corruption, and its deletion.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use leasehold_ledger_state::{Page, RangePart, RecordStore, SharedPage, StoreChange, StoreId};
use leasehold_protocol::Height;

use crate::DiskStore;

/// The state caches single entries, and the filters and indexes are pinned. So this serves only scans.
const CACHE_BYTES: u64 = 32 << 20;
/// A running node has found corruption, which an open would miss because it reads no records.
const CORRUPTION_MARK_NAME: &str = "corrupt";

struct Files {
    id: StoreId,
    path: PathBuf,
    is_obsolete: AtomicBool,
}

impl Drop for Files {
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut() {
            // The next start deletes what this leaves.
            let path = std::mem::take(&mut self.path);
            std::thread::spawn(move || fs::remove_dir_all(path));
        }
    }
}

/// The directory of one store. Each clone, and each version of that store, keeps its files.
#[derive(Clone)]
pub struct StoreDirectory(Arc<Files>);

impl StoreDirectory {
    pub fn new(id: StoreId, path: PathBuf) -> Self {
        Self(Arc::new(Files { id, path, is_obsolete: AtomicBool::new(false) }))
    }

    pub fn get_id(&self) -> StoreId {
        self.0.id
    }

    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    /// Is a `CreateStore`. A creation takes dozens of syncs, so without entries the first merge does it.
    pub fn create_store(
        &self,
        pages: &mut dyn Iterator<Item = io::Result<SharedPage>>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        let mut pages = pages.peekable();
        let store = pages.peek().is_some().then(|| self.create_files(Height(0), &mut pages));
        Ok(self.wrap_version(store.transpose()?))
    }

    /// Returns an empty store without a height if the directory does not exist.
    pub fn open_store(&self) -> io::Result<Arc<dyn RecordStore>> {
        let path = self.get_path();
        let store = match DiskStore::open(path, CACHE_BYTES) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(self.wrap_version(None)),
            result => result?,
        };
        // The fault may have passed, as an outage of the storage does, and have hit every voter.
        if path.join(CORRUPTION_MARK_NAME).exists() {
            store.read_all_entries()?;
            fs::remove_file(path.join(CORRUPTION_MARK_NAME))?;
        }
        Ok(self.wrap_version(Some(Arc::new(store))))
    }

    /// Has the files deleted once nothing uses them. No restart point may name this store any more.
    pub fn mark_obsolete(&self) {
        self.0.is_obsolete.store(true, Ordering::Relaxed);
    }

    /// Is approximate during a batch, and includes the files that only old versions need.
    pub fn count_bytes(&self) -> u64 {
        count_directory_bytes(self.get_path())
    }

    fn create_files(
        &self,
        height: Height,
        pages: &mut dyn Iterator<Item = io::Result<SharedPage>>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        Ok(Arc::new(DiskStore::create(self.get_path(), CACHE_BYTES, height, pages)?))
    }

    fn wrap_version(&self, store: Option<Arc<dyn RecordStore>>) -> Arc<dyn RecordStore> {
        Arc::new(Version { store, directory: self.clone() })
    }

    /// The node stops after any error. Without the mark it would meet that one after each start.
    fn mark_corruption<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData) {
            let path = self.get_path();
            _ = File::create(path.join(CORRUPTION_MARK_NAME))
                .and_then(|_| File::open(path)?.sync_all());
        }
        result
    }
}

/// Omits what it cannot read.
pub fn count_directory_bytes(path: &Path) -> u64 {
    let count_item_bytes = |item: fs::DirEntry| match item.metadata() {
        Ok(metadata) if metadata.is_dir() => count_directory_bytes(&item.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(path).into_iter().flatten().flatten().map(count_item_bytes).sum()
}

struct Version {
    /// `None` until the directory exists. It is closed before that is deleted.
    store: Option<Arc<dyn RecordStore>>,
    directory: StoreDirectory,
}

impl RecordStore for Version {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        let Some(store) = &self.store else { return Ok(Page::default().into()) };
        self.directory.mark_corruption(store.find_page(key))
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        let Some(store) = &self.store else { return Ok(Vec::new()) };
        self.directory.mark_corruption(store.read_pages(start, max_count))
    }

    fn read_range(&self, start: &[u8], end: &[u8], max_count: usize) -> io::Result<RangePart> {
        let Some(store) = &self.store else { return Ok(RangePart::default()) };
        self.directory.mark_corruption(store.read_range(start, end, max_count))
    }

    fn write_batch(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        let result = match &self.store {
            Some(store) => store.write_batch(height, changes),
            None => {
                let to_page = |change: StoreChange| {
                    Some(Ok(Page::from_entry(change.get_key(), change.get_value()?).into()))
                };
                self.directory.create_files(height, &mut changes.filter_map(to_page))
            }
        };
        Ok(self.directory.wrap_version(Some(self.directory.mark_corruption(result)?)))
    }

    fn is_durable(&self) -> bool {
        true
    }

    fn find_height(&self) -> Option<Height> {
        self.store.as_ref()?.find_height()
    }

    fn get_replaced_bytes(&self) -> u64 {
        self.store.as_ref().map_or(0, |store| store.get_replaced_bytes())
    }
}

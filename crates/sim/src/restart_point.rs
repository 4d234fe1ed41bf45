//! A ledger node's snapshot file and its record store, which is durable although it is in memory.

use std::io;
use std::sync::{Arc, Mutex};

use leasehold_consensus::{LogPosition, SnapshotMetadata};
use leasehold_ledger_state::{
    RecordStore, SharedPage, State, StoreChange, StoreId, create_memory_store, receive_transfer,
};
use leasehold_protocol::Height;

/// A snapshot refers to its store directly.
const STORE_ID: StoreId = StoreId(0);

#[derive(Clone)]
struct Contents {
    height: Height,
    entries: Arc<dyn RecordStore>,
}

/// The files of one store, which have its last batch. A clone refers to the same files.
#[derive(Clone)]
pub struct StoreFiles(Arc<Mutex<Contents>>);

impl StoreFiles {
    fn new(contents: Contents) -> Self {
        Self(Arc::new(Mutex::new(contents)))
    }

    fn create(pages: &mut dyn Iterator<Item = io::Result<SharedPage>>) -> io::Result<Self> {
        Ok(Self::new(Contents { height: Height(0), entries: create_memory_store(pages)? }))
    }

    /// Returns `genesis` with its records in a new store.
    pub fn load_genesis(genesis: &State) -> (State, Self) {
        let files =
            Self::create(&mut genesis.iterate_record_pages().map(Ok)).expect("the keys ascend");
        (genesis.with_record_store(files.open_version()), files)
    }

    fn read_contents(&self) -> Contents {
        self.0.lock().expect("the simulator has one thread").clone()
    }

    fn open_version(&self) -> Arc<dyn RecordStore> {
        Arc::new(Version { contents: self.read_contents(), files: self.clone() })
    }
}

struct Version {
    contents: Contents,
    files: StoreFiles,
}

impl RecordStore for Version {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        self.contents.entries.find_page(key)
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        self.contents.entries.read_pages(start, max_count)
    }

    fn write_batch(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        let latest = self.files.read_contents();
        assert!(
            Arc::ptr_eq(&latest.entries, &self.contents.entries) && latest.height <= height,
            "store: a batch at height {height} does not follow the last one, at {}",
            latest.height
        );
        let entries = latest.entries.write_batch(height, changes)?;
        *self.files.0.lock().expect("the simulator has one thread") = Contents { height, entries };
        Ok(self.files.open_version())
    }

    fn is_durable(&self) -> bool {
        true
    }

    fn find_height(&self) -> Option<Height> {
        Some(self.contents.height)
    }
}

/// What a peer sends.
pub struct Transfer {
    position: LogPosition,
    contents: Vec<u8>,
}

impl Transfer {
    pub fn new(position: LogPosition, state: State) -> Self {
        let mut contents = Vec::new();
        state.write_transfer(&mut contents).expect("store: the records have the state's digest");
        Self { position, contents }
    }

    pub fn receive_state(&self) -> SnapshotFile {
        let (mut rows, mut store) = (Vec::new(), None);
        receive_transfer(&self.contents[..], &mut rows, STORE_ID, &mut |pages| {
            Ok(store.insert(StoreFiles::create(pages)?).open_version())
        })
        .expect("a written transfer can be read");
        let store = store.expect("a transfer creates a store");
        SnapshotFile { position: self.position, rows: rows.into(), store }
    }
}

#[derive(Clone)]
pub struct SnapshotFile {
    pub position: LogPosition,
    rows: Arc<[u8]>,
    pub store: StoreFiles,
}

impl SnapshotFile {
    pub fn write_state(position: LogPosition, state: &State, store: StoreFiles) -> Self {
        let mut rows = Vec::new();
        state.write_rows(STORE_ID, &mut rows).expect("a vector accepts every write");
        Self { position, rows: rows.into(), store }
    }

    /// Later batches do not change the copy.
    pub fn copy_with_store(&self) -> Self {
        Self { store: StoreFiles::new(self.store.read_contents()), ..self.clone() }
    }

    pub fn get_metadata(&self) -> SnapshotMetadata {
        SnapshotMetadata { position: self.position, byte_count: self.rows.len() as u64 }
    }

    pub fn get_store_height(&self) -> Height {
        self.store.read_contents().height
    }

    /// Checks that the rows and the store are one state, whether or not its merge has happened.
    pub fn read_state(&self) -> State {
        let state = State::read_rows(&self.rows[..], |_| Ok(self.store.open_version()));
        let state = state.and_then(|state| state.verify_records(|_| {}).map(|()| state));
        state.unwrap_or_else(|error| panic!("store: the restart point is corrupt: {error}"))
    }
}

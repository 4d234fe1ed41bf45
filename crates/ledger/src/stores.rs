//! The record stores of a data directory: the one that the restart point names, and those of transfers.
//!
//! Each has a random name, so the rename of the snapshot file switches to a received one atomically.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_ledger_state::{RecordStore, State, StoreId, receive_transfer};
use leasehold_replication::{AttachedStore, STORE_PREFIX};
use leasehold_store::StoreDirectory;

use crate::store_reads::monitor_reads;

pub(crate) fn locate_store(data_directory: &Path, id: StoreId) -> StoreDirectory {
    StoreDirectory::new(id, data_directory.join(format!("{STORE_PREFIX}{:016x}", id.0)))
}

pub(crate) fn name_new_store(data_directory: &Path) -> StoreDirectory {
    locate_store(data_directory, StoreId(rand::random()))
}

pub(crate) struct Stores {
    data_directory: PathBuf,
    directories: Mutex<Directories>,
}

struct Directories {
    /// That of the durable restart point, or else of the state with which the node started.
    installed: StoreDirectory,
    /// Those whose state is neither loaded nor declined yet.
    received: BTreeMap<StoreId, (StoreDirectory, Arc<dyn RecordStore>)>,
}

impl Stores {
    pub fn new(data_directory: &Path, installed: StoreDirectory) -> Arc<Self> {
        let directories = Mutex::new(Directories { installed, received: BTreeMap::new() });
        Arc::new(Self { data_directory: data_directory.to_owned(), directories })
    }

    /// Creates a store from a peer's transfer, and writes the rows that name it to `output`.
    pub fn receive_state(
        self: &Arc<Self>,
        input: &mut dyn Read,
        output: &mut dyn Write,
    ) -> io::Result<AttachedStore> {
        let directory = name_new_store(&self.data_directory);
        let id = directory.get_id();
        let store = receive_transfer(input, output, id, &mut |pages| {
            directory.create_store(pages).map(monitor_reads)
        })
        .inspect_err(|_| directory.mark_obsolete())?;
        self.lock_directories().received.insert(id, (directory.clone(), store));
        let (stores, byte_count) = (self.clone(), directory.count_bytes());
        let handle_decision = Box::new(move |is_installed| {
            let mut directories = stores.lock_directories();
            if is_installed {
                std::mem::replace(&mut directories.installed, directory).mark_obsolete();
            } else {
                directory.mark_obsolete();
                directories.received.remove(&id);
            }
        });
        Ok(AttachedStore { byte_count, handle_decision })
    }

    /// `rows` is the output of `receive_state`.
    pub fn load_received_state(&self, rows: impl Read) -> io::Result<(State, StoreDirectory)> {
        let mut directory = None;
        let state = State::read_rows(rows, |id| {
            let received = self.lock_directories().received.remove(&id);
            let (received_directory, store) = received.expect("a restore follows its transfer");
            directory = Some(received_directory);
            Ok(store)
        })?;
        Ok((state, directory.expect("the rows name a store")))
    }

    fn lock_directories(&self) -> MutexGuard<'_, Directories> {
        self.directories.lock().expect("no thread panics with the lock")
    }
}

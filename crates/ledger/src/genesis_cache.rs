//! Keeps the rows of a loaded import or backup in its store, so that a start before the first
//! snapshot need not load it again. The file is a cache: without an intact one the node does that.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use leasehold_config::GenesisFile;
use leasehold_ledger_state::State;
use leasehold_protocol::import::compute_hash;
use leasehold_protocol::{FileHash, StateHash};
use leasehold_store::StoreDirectory;

use crate::store_reads::monitor_reads;
use crate::stores::locate_store;

const FILE_NAME: &str = "genesis-rows";

/// Covers the release too, so the file needs no format version.
fn compute_cache_key(genesis: &GenesisFile, first_state_hash: StateHash) -> io::Result<FileHash> {
    let release = env!("CARGO_PKG_VERSION");
    compute_hash(format!("{release} {first_state_hash} {genesis:?}").as_bytes())
}

/// `state` is the result of `genesis`.
pub(crate) fn save_genesis(
    genesis: &GenesisFile,
    state: &State,
    store: &StoreDirectory,
) -> io::Result<()> {
    if !store.get_path().exists() {
        return Ok(());
    }
    let first_state_hash = state.get_recorded_hash();
    let mut file = File::create(store.get_path().join(FILE_NAME))?;
    file.write_all(
        &[&first_state_hash.0[..], &compute_cache_key(genesis, first_state_hash)?.0].concat(),
    )?;
    state.write_rows(store.get_id(), file)
}

/// Also returns the recorded hash. Finds nothing once the store has had a later batch.
pub(crate) fn find_saved_genesis(
    genesis: &GenesisFile,
    store_path: &Path,
) -> Option<(State, StoreDirectory, StateHash)> {
    let mut input = BufReader::new(File::open(store_path.join(FILE_NAME)).ok()?);
    let (mut first_state_hash, mut key) = (StateHash([0; 16]), FileHash([0; 32]));
    input.read_exact(&mut first_state_hash.0).and_then(|()| input.read_exact(&mut key.0)).ok()?;
    if key != compute_cache_key(genesis, first_state_hash).ok()? {
        return None;
    }
    let (data_directory, mut store) = (store_path.parent()?, None);
    let state = State::read_rows(input, |id| {
        store.insert(locate_store(data_directory, id)).open_store().map(monitor_reads)
    });
    Some((state.ok()?, store?, first_state_hash))
}

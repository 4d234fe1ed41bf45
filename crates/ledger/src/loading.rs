//! Loads the state with which a node starts.
//!
//! A restart point names its store. A genesis, a backup and an earlier release's snapshot are copied
//! into a new store, and are kept until a restart point replaces them. So a
//! crash during that copy loses nothing, and the earlier release can still open the directory.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use leasehold_config::{GenesisFile, LedgerConfig};
use leasehold_consensus::LogPosition;
use leasehold_ledger_state::{
    CreateStore, State, discard_pages, has_rows_format, is_corrupt_snapshot,
};
use leasehold_protocol::StateHash;
use leasehold_replication::{SnapshotReader, Storage};
use leasehold_store::StoreDirectory;

use crate::first_state::{check_first_state, read_first_state_hash};
use crate::genesis_cache::{find_saved_genesis, save_genesis};
use crate::store_reads::monitor_reads;
use crate::stores::{locate_store, name_new_store};

pub(crate) struct LoadedState {
    pub position: LogPosition,
    pub state: State,
    pub store: StoreDirectory,
    pub origin: StateOrigin,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StateOrigin {
    /// The restart point, which names the store.
    Rows,
    /// The genesis, or the snapshot of an earlier release.
    Copy,
    /// The genesis without its records, which must not be read: see [`DeferredGenesis`].
    HashOnly,
    /// As `HashOnly`, in place of an unusable restart point. The node keeps its log, and so its part
    /// in every quorum, and loads a peer's state as one that has diverged.
    Placeholder,
}

/// A node that joins a running chain with an empty disk nearly always fetches a peer's state. So it
/// creates the store of a large genesis only if the leader sends the log from its first entry.
pub(crate) struct DeferredGenesis {
    pub directory: PathBuf,
    pub genesis: GenesisFile,
    pub store: StoreDirectory,
}

impl DeferredGenesis {
    pub fn load_state(self) -> Result<(State, StoreDirectory)> {
        tracing::info!("loading the genesis, because the log begins with its first entry");
        Ok((create_genesis_store(&self.directory, &self.genesis, &self.store)?, self.store))
    }
}

/// Why a state is loaded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoadPurpose {
    /// An unusable snapshot is an error.
    Offline,
    Start,
    /// The same, and the peers probably have a restart point.
    Join,
}

/// Also returns the hash of the chain's first state, if it is known.
pub(crate) fn load_checked_state(
    config: &LedgerConfig,
    genesis: &GenesisFile,
    storage: &mut Storage,
    snapshot: Option<SnapshotReader>,
    purpose: LoadPurpose,
) -> Result<(LoadedState, Option<StateHash>)> {
    let directory = &config.data_dir;
    // An empty log binds the node to no genesis, so a wrong file can simply be replaced.
    let mut first_state_hash =
        read_first_state_hash(config, genesis)?.filter(|_| !storage.is_empty());
    if first_state_hash.is_none() && snapshot.is_some() {
        // A node with a snapshot does not need the import or the backup, which may be gone.
        match load_genesis(directory, genesis, &mut discard_pages)
            .map(|state| state.get_recorded_hash())
        {
            Ok(hash) => first_state_hash = Some(check_first_state(config, None, hash)?),
            Err(error) => tracing::warn!("peers cannot compare this node's genesis: {error:#}"),
        }
    }
    let start_time = Instant::now();
    let mut store = name_new_store(directory);
    let result = snapshot.map(|snapshot| load_snapshot(directory, storage, snapshot, &mut store));
    let loaded = match result {
        Some(Ok(loaded)) => loaded,
        result => {
            let position = storage.get_restart_position();
            let error = result.and_then(Result::err).or_else(|| {
                let message =
                    format!("it precedes the log, which starts at index {}", position.index);
                (position.index > 0)
                    .then(|| LoadError { cause: io::Error::other(message), is_corrupt: true })
            });
            error.map_or(Ok(()), |error| reject_snapshot(storage, error, purpose))?;
            let (loaded, hash) = match storage.get_restart_position().index {
                0 => load_first_state(directory, genesis, storage, purpose)?,
                _ => load_placeholder(directory, genesis, storage, store)?,
            };
            first_state_hash = Some(check_first_state(config, first_state_hash, hash)?);
            loaded
        }
    };
    let (state, duration) = (&loaded.state, start_time.elapsed());
    let (height, state_hash) = (state.get_height(), state.get_hash());
    tracing::info!(%height, %state_hash, key_count = state.get_key_count(), ?duration, "loaded the state");
    Ok((loaded, first_state_hash))
}

struct LoadError {
    cause: io::Error,
    /// If false, the checksums of the snapshot's file may still show corruption.
    is_corrupt: bool,
}

impl From<io::Error> for LoadError {
    fn from(cause: io::Error) -> Self {
        Self { is_corrupt: is_corrupt_snapshot(&cause), cause }
    }
}

/// Fails unless the node can recover from its peers. Only a corrupt file enters the quarantine.
fn reject_snapshot(storage: &mut Storage, error: LoadError, purpose: LoadPurpose) -> Result<()> {
    let LoadError { cause, is_corrupt } = error;
    let error = anyhow::Error::new(cause).context("cannot load the snapshot");
    if purpose == LoadPurpose::Offline {
        return Err(error);
    }
    if storage.quarantine_corrupt_snapshot()? {
        tracing::error!("{error:#}");
    } else if is_corrupt {
        tracing::error!("{error:#}; this node keeps its log, and loads a voter's state");
        if let Err(error) = storage.keep_snapshot_for_diagnosis() {
            tracing::warn!(%error, "cannot keep the snapshot for diagnosis");
        }
    } else {
        return Err(error);
    }
    Ok(())
}

/// `store` is that of the rejected snapshot, and stays until a peer's has replaced it.
fn load_placeholder(
    directory: &Path,
    genesis: &GenesisFile,
    storage: &Storage,
    store: StoreDirectory,
) -> Result<(LoadedState, StateHash)> {
    remove_stores(storage, Some(store.get_path()))?;
    let state = load_genesis(directory, genesis, &mut discard_pages)?;
    let (position, hash) = (storage.get_restart_position(), state.get_recorded_hash());
    Ok((LoadedState { position, state, store, origin: StateOrigin::Placeholder }, hash))
}

/// Replaces `store`, a new one, by the one that the snapshot names, even if it then fails.
fn load_snapshot(
    directory: &Path,
    storage: &Storage,
    mut snapshot: SnapshotReader,
    store: &mut StoreDirectory,
) -> Result<LoadedState, LoadError> {
    let (position, is_from_rows) = (snapshot.get_position(), has_rows_format(snapshot.fill_buf()?));
    let mut is_store_corrupt = false;
    let state = if is_from_rows {
        let result = State::read_rows(&mut snapshot, |id| {
            *store = locate_store(directory, id);
            let result = store.open_store().map(monitor_reads);
            result
                .inspect_err(|error| is_store_corrupt = error.kind() == io::ErrorKind::InvalidData)
        });
        match result {
            Err(cause) if is_store_corrupt => return Err(LoadError { cause, is_corrupt: true }),
            result => result?,
        }
    } else {
        tracing::info!("migrating the snapshot of an earlier release into a record store");
        remove_stores(storage, None)?;
        State::load_snapshot(&mut snapshot, &mut |pages| {
            store.create_store(pages).map(monitor_reads)
        })?
    };
    // A file with a corrupt end is set aside too.
    io::copy(&mut snapshot, &mut io::sink())?;
    remove_stores(storage, Some(store.get_path()))?;
    let origin = if is_from_rows { StateOrigin::Rows } else { StateOrigin::Copy };
    Ok(LoadedState { position, state, store: store.clone(), origin })
}

/// Also returns the state's recorded hash.
fn load_first_state(
    directory: &Path,
    genesis: &GenesisFile,
    storage: &Storage,
    purpose: LoadPurpose,
) -> Result<(LoadedState, StateHash)> {
    let saved =
        storage.list_store_paths()?.iter().find_map(|path| find_saved_genesis(genesis, path));
    remove_stores(storage, saved.as_ref().map(|(_, store, _)| store.get_path()))?;
    let position = LogPosition::default();
    if let Some((state, store, hash)) = saved {
        return Ok((LoadedState { position, state, store, origin: StateOrigin::Copy }, hash));
    }
    let has_records = genesis.import.is_some() || genesis.backup.is_some();
    let store = name_new_store(directory);
    // Beside a quarantined store and a peer's, that of the genesis would be a third copy.
    let expects_transfer = (purpose == LoadPurpose::Join && storage.is_empty())
        || (purpose != LoadPurpose::Offline
            && storage.has_lost_data()
            && storage.read_entries().next().is_none());
    let (state, origin) = if has_records && expects_transfer {
        (load_genesis(directory, genesis, &mut discard_pages)?, StateOrigin::HashOnly)
    } else {
        (create_genesis_store(directory, genesis, &store)?, StateOrigin::Copy)
    };
    let hash = state.get_recorded_hash();
    Ok((LoadedState { position, state, store, origin }, hash))
}

fn create_genesis_store(
    directory: &Path,
    genesis: &GenesisFile,
    store: &StoreDirectory,
) -> Result<State> {
    let state = load_genesis(directory, genesis, &mut |pages| {
        store.create_store(pages).map(monitor_reads)
    })?;
    save_genesis(genesis, &state, store)
        .with_context(|| format!("cannot write to {}", store.get_path().display()))?;
    Ok(state)
}

/// The others are of a genesis, of an unfinished transfer, or replaced.
fn remove_stores(storage: &Storage, kept_path: Option<&Path>) -> io::Result<()> {
    let paths = storage.list_store_paths()?;
    paths.iter().filter(|path| kept_path != Some(path)).try_for_each(|path| {
        fs::remove_dir_all(path).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot delete {}: {error}", path.display()))
        })
    })
}

/// An unsorted import is sorted in `directory`.
fn load_genesis(
    directory: &Path,
    genesis: &GenesisFile,
    create_store: &mut CreateStore,
) -> Result<State> {
    let Some(backup) = &genesis.backup else {
        let open_file = |path: &Path| {
            File::open(path).with_context(|| format!("cannot open {}", path.display()))
        };
        let mut import =
            genesis.import.as_ref().map(|import| open_file(&import.path)).transpose()?;
        let state = tempfile::tempfile_in(directory).and_then(|scratch| {
            State::import_genesis(&genesis.to_genesis(), import.as_mut(), scratch, create_store)
        });
        return state.context("cannot load the genesis");
    };
    let state = State::load_snapshot(BufReader::new(backup.open()?), create_store);
    let mut state = state.context("cannot load the backup")?;
    let (height, state_hash) = (state.get_height(), state.get_recorded_hash());
    tracing::info!(%height, %state_hash, "loaded the backup");
    if !genesis.principals.is_empty() {
        state.replace_principals(&genesis.principals)?;
    }
    if genesis.generation > 0 {
        state.start_generation(genesis.generation)?;
    }
    Ok(state.restore_as_chain(genesis.chain_id))
}

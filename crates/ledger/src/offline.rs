//! Reads the state of a stopped node, for the backup of a chain that cannot continue.

use std::io::{BufWriter, Write};

use anyhow::{Context, ensure};
use leasehold_config::LedgerConfig;
use leasehold_consensus::LogPosition;
use leasehold_ledger_state::State;
use leasehold_protocol::{Block, ChainId, Height, StateHash};
use leasehold_replication::{SnapshotReader, Storage};

use crate::archive::open_archive;
use crate::loading::{LoadPurpose, LoadedState, load_checked_state};

/// Executes the node's whole log, because its last entries may have committed without its knowledge.
/// The state reads from the data directory, which the returned `Storage` keeps locked.
pub fn load_last_state(config: &LedgerConfig) -> anyhow::Result<(LogPosition, State, Storage)> {
    let genesis = config.load_genesis()?;
    let (mut storage, snapshot) = open_storage(config, genesis.chain_id)?;
    // A quarantine takes the log too, which another node's snapshot can still make usable.
    let (LoadedState { mut position, mut state, .. }, _) =
        load_checked_state(config, &genesis, &mut storage, snapshot, LoadPurpose::Offline)?;
    ensure!(
        !storage.is_empty() && !storage.has_lost_data(),
        "the data in {} is corrupt or missing; use another ledger node",
        config.data_dir.display()
    );
    state.verify_records(|_| {}).context("cannot load the snapshot")?;
    for entry in storage.read_entries() {
        let entry = entry?;
        if !entry.data.is_empty() {
            let block = Block::decode(&entry.data)?;
            ensure!(
                block.parent_hash.is_none_or(|hash| hash == state.get_hash()),
                "the state at height {} differs from the one that the next block records",
                state.get_height()
            );
            state = state.continue_block(None, &block)?.0;
        }
        position = entry.position;
    }
    Ok((position, state, storage))
}

/// Writes what a running archive sends for a backup as of `height`, and returns that state's hash.
pub fn write_recovery_stream(
    config: &LedgerConfig,
    height: Height,
    output: impl Write,
) -> anyhow::Result<StateHash> {
    ensure!(config.is_archive(), "--height needs an archive, and {} is none", config.name);
    let chain_id = config.load_genesis()?.chain_id;
    let _locked_storage = open_storage(config, chain_id)?;
    let archive = open_archive(config, chain_id)?;
    Ok(archive.open_recovery_stream(height)?.write_stream(BufWriter::new(output))?)
}

fn open_storage(
    config: &LedgerConfig,
    chain_id: ChainId,
) -> anyhow::Result<(Storage, Option<SnapshotReader>)> {
    crate::active_version::check_active_version(&config.data_dir)?;
    // Another node's older snapshot may yet need the entries before this one's.
    Ok(Storage::open_with_retention(&config.data_dir, chain_id, config.index, true)?)
}

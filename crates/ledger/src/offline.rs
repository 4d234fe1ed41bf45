//! Reads the state of a stopped node, for the backup of a chain that cannot continue.

use anyhow::{Context, ensure};
use leasehold_config::LedgerConfig;
use leasehold_consensus::LogPosition;
use leasehold_ledger_state::State;
use leasehold_protocol::Block;
use leasehold_replication::Storage;

use crate::loading::{LoadedState, load_checked_state};

/// Executes the node's whole log, because its last entries may have committed without its knowledge.
/// The state reads from the data directory, which the returned `Storage` keeps locked.
pub fn load_last_state(config: &LedgerConfig) -> anyhow::Result<(LogPosition, State, Storage)> {
    let genesis = config.load_genesis()?;
    crate::active_version::check_active_version(&config.data_dir)?;
    let (mut storage, snapshot) = Storage::open_with_retention(
        &config.data_dir,
        genesis.chain_id,
        config.index,
        config.retains_log(),
    )?;
    // A quarantine takes the log too, which another node's snapshot can still make usable.
    let (LoadedState { mut position, mut state, .. }, _) =
        load_checked_state(config, &genesis, &mut storage, snapshot, false)?;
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

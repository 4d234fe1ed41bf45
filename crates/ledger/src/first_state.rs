//! Binds a data directory to the state from which its log was first executed.
//!
//! Until its first snapshot, a node replays the whole log on the genesis at each start. After an
//! edit of the genesis, the same blocks would have results other than those that clients received.
//! For the same reason, peers compare the recorded hash when they connect.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use leasehold_config::{LedgerConfig, PUBLIC_FILE_MODE, write_durable_file};
use leasehold_protocol::StateHash;

fn get_hash_path(config: &LedgerConfig) -> PathBuf {
    config.data_dir.join("first-state-hash")
}

/// Returns `None` for a damaged file too, which is replaced as a damaged log is fetched again.
pub(crate) fn read_first_state_hash(config: &LedgerConfig) -> Result<Option<StateHash>> {
    let path = get_hash_path(config);
    let contents = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(String::from_utf8_lossy(&contents).trim().parse().ok())
}

/// Requires that `hash` equals `recorded_hash`, or records it if there is none.
pub(crate) fn check_first_state(
    config: &LedgerConfig,
    recorded_hash: Option<StateHash>,
    hash: StateHash,
) -> Result<StateHash> {
    let path = get_hash_path(config);
    match recorded_hash {
        None => write_durable_file(&path, format!("{hash}\n").as_bytes(), PUBLIC_FILE_MODE)?,
        Some(recorded_hash) => ensure!(
            recorded_hash == hash,
            "{} gives state hash {hash}, but {} has {recorded_hash}: undo the edit of the genesis \
             file, or start a new chain in an empty data_dir",
            config.genesis.display(),
            path.display()
        ),
    }
    Ok(hash)
}

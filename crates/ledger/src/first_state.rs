//! Binds a data directory to the state from which its log was first executed.
//!
//! Until its first snapshot, a node replays the whole log on the genesis at each start. After an
//! edit of the genesis, the same blocks would have results other than those that clients received.

use std::{fs, io};

use anyhow::{Context, Result, ensure};
use leasehold_config::{LedgerConfig, PUBLIC_FILE_MODE, write_durable_file};
use leasehold_protocol::StateHash;

const FILE_NAME: &str = "first-state-hash";

/// Records `hash` on the first call for a data directory, and requires it afterwards.
pub(crate) fn check_first_state(config: &LedgerConfig, hash: StateHash) -> Result<()> {
    let path = config.data_dir.join(FILE_NAME);
    let contents = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    // A damaged file is replaced, as a damaged log is fetched again.
    let Ok(recorded_hash) = String::from_utf8_lossy(&contents).trim().parse::<StateHash>() else {
        return Ok(write_durable_file(&path, format!("{hash}\n").as_bytes(), PUBLIC_FILE_MODE)?);
    };
    ensure!(
        recorded_hash == hash,
        "{} gives state hash {hash}, but {} has {recorded_hash}: undo the edit of the genesis \
         file, or start a new chain in an empty data_dir",
        config.genesis.display(),
        path.display()
    );
    Ok(())
}

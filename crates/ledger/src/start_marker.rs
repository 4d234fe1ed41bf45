//! Records outside the data directory that a chain has started.
//!
//! Voters with empty disks cannot otherwise tell a first start from the loss of all their data,
//! and would begin a second history under the same chain ID.

use std::fs;
use std::time::Duration;

use anyhow::Context;
use leasehold_config::{LedgerConfig, PUBLIC_FILE_MODE, write_durable_file};
use leasehold_protocol::ChainId;

use crate::NodeHandle;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Returns whether the marker exists. Fails if a voter lacks it and could not create it.
pub(crate) fn check_marker(config: &LedgerConfig, chain_id: ChainId) -> anyhow::Result<bool> {
    let path = config.get_start_marker_path(chain_id);
    let exists = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    if !exists && !config.is_replica() {
        // Several voters can share the directory.
        let probe_path = path.with_extension(format!("probe-{}", config.index));
        write_durable_file(&probe_path, &[], PUBLIC_FILE_MODE)
            .and_then(|()| fs::remove_file(&probe_path))
            .with_context(|| {
                format!(
                    "this voter could not create {}, which keeps voters that lose their disks from \
                     starting the chain again: set start_marker_dir to a writable directory that \
                     outlives data_dir, or add that empty file if the chain has started",
                    path.display()
                )
            })?;
    }
    Ok(exists)
}

/// Creates the marker once an entry has committed, which three voters then have on disk.
pub(crate) async fn create_marker(node: NodeHandle) {
    node.wait_for_view(|view| view.position.index > 0).await;
    let path = node.get_config().get_start_marker_path(node.get_chain_id());
    let write_marker = || write_durable_file(&path, &[], PUBLIC_FILE_MODE);
    while !path.exists()
        && let Err(error) = tokio::task::block_in_place(write_marker)
        && !node.get_config().is_replica()
    {
        tracing::error!(%error, "cannot record that the chain has started; trying again");
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

//! With `requires_start_command`, voters with empty disks begin a chain only when told to.
//!
//! That replaces the start marker where no writable directory outlives the data. The permit is a
//! file in the data directory, so a voter that loses its disk loses the permit too.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use leasehold_config::{
    GenesisFile, LAST_PRINCIPALS_FILE, LastPrincipals, LedgerConfig, PUBLIC_FILE_MODE,
    write_durable_file,
};
use leasehold_protocol::ChainId;

use crate::NodeHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

fn get_permit_path(config: &LedgerConfig) -> PathBuf {
    config.data_dir.join("start-permit")
}

pub(crate) fn has_permit(config: &LedgerConfig) -> bool {
    get_permit_path(config).exists()
}

/// Lets the voter begin its chain, which takes all five. The voter may be running.
pub fn permit_chain_start(config: &LedgerConfig) -> anyhow::Result<()> {
    let name = &config.name;
    ensure!(
        config.requires_start_command && !config.is_replica(),
        "{name} is not a voter with requires_start_command, so it needs no command"
    );
    ensure!(
        !config.data_dir.join(LAST_PRINCIPALS_FILE).exists(),
        "the chain has started: {name} has its blocks"
    );
    let GenesisFile { chain_id, generation, .. } = config.load_genesis()?;
    check_generation(&config.data_dir, chain_id, generation)?;
    let path = get_permit_path(config);
    write_durable_file(&path, &[], PUBLIC_FILE_MODE)
        .with_context(|| format!("cannot create {}", path.display()))
}

/// A volume keeps each chain's data in a directory with the chain's ID. It thus shows a restore
/// that an old copy of the deployment lacks.
fn check_generation(
    data_directory: &Path,
    chain_id: ChainId,
    generation: u32,
) -> anyhow::Result<()> {
    let Some(volume) = data_directory.parent() else { return Ok(()) };
    for entry in fs::read_dir(volume)? {
        let entry = entry?;
        if let Ok(other_id) = entry.file_name().to_string_lossy().parse()
            && chain_id.has_common_ancestor(other_id)
            && let Ok(last) = LastPrincipals::load(&entry.path().join(LAST_PRINCIPALS_FILE))
        {
            ensure!(
                last.height.get_generation() < generation,
                "{} has height {} of chain {other_id}, so chain {chain_id} of generation \
                 {generation} would repeat numbers. Use the latest copy of the deployment, or \
                 repeat `leasehold restore`, which takes the next generation",
                volume.display(),
                last.height
            );
        }
    }
    Ok(())
}

/// Returns if the voter gets a permit that it can use, for which it must start again. Removes the
/// permit once an entry has committed.
pub(crate) async fn wait_for_permit(node: &NodeHandle, had_permit: bool) {
    let config = node.get_config();
    if config.requires_start_command && !config.is_replica() {
        while node.get_view().position.index == 0 {
            if !had_permit && has_permit(config) {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        if has_permit(config)
            && let Err(error) = fs::remove_file(get_permit_path(config))
        {
            tracing::error!(%error, "cannot remove start-permit from data_dir");
        }
    }
    std::future::pending().await
}

#[test]
fn refuses_a_generation_that_the_volume_has_had() {
    let volume = tempfile::tempdir().unwrap();
    let lost_id = ChainId([1; 8]);
    let lost_directory = volume.path().join(lost_id.to_string());
    fs::create_dir(&lost_directory).unwrap();
    let height = leasehold_protocol::Height(2 * leasehold_protocol::limits::GENERATION_HEIGHTS + 5);
    LastPrincipals::new(height, Vec::new())
        .save(&lost_directory.join(LAST_PRINCIPALS_FILE))
        .unwrap();
    let check_chain = |id: ChainId, generation| {
        check_generation(&volume.path().join(id.to_string()), id, generation)
    };
    let unrelated_id = ChainId([2; 8]);
    let restored_id = lost_id.derive_restored_id(unrelated_id);
    assert!(check_chain(restored_id, 2).unwrap_err().to_string().contains("would repeat"));
    check_chain(restored_id, 3).unwrap();
    check_chain(unrelated_id, 0).unwrap();
}

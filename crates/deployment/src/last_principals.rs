//! The ledger nodes' last principals, which `manage` copies when it stops or kills one.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use leasehold_config::{ConfigError, GenesisFile, LastPrincipals};
use leasehold_protocol::Principal;

use crate::GENESIS_FILE;

/// Its files are `NODE-CHAIN_ID.toml`.
const DIRECTORY: &str = "last-principals";

#[derive(Default)]
pub struct PrincipalCopies {
    /// Heights increase across restores, so this is a copy of the latest chain.
    pub latest: Option<(PathBuf, LastPrincipals)>,
    /// A corrupt copy must not prevent the restore that the corruption made necessary.
    pub errors: Vec<ConfigError>,
}

pub fn load_principal_copies(
    directory: &Path,
    backup_principals: &[Principal],
) -> Result<PrincipalCopies> {
    let mut copies = PrincipalCopies::default();
    if !directory.join(DIRECTORY).try_exists()? {
        return Ok(copies);
    }
    let genesis = GenesisFile::load(&directory.join(GENESIS_FILE))?;
    let known_keys: Vec<_> =
        genesis.principals.iter().chain(backup_principals).flat_map(|it| &it.keys).collect();
    for entry in fs::read_dir(directory.join(DIRECTORY))? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let Some(chain_id) = name.strip_suffix(".toml").and_then(|it| it.rsplit('-').next()) else {
            continue;
        };
        let is_known_chain = chain_id == genesis.chain_id.to_string()
            || directory.join(format!("genesis-{chain_id}.toml")).try_exists()?;
        let copy = match LastPrincipals::load(&path) {
            Ok(copy) => copy,
            Err(error) => {
                copies.errors.push(error);
                continue;
            }
        };
        // An unknown chain is either a later restore, or of another deployment on the same hosts.
        let mut keys = copy.principals.iter().flat_map(|it| &it.keys);
        if (is_known_chain || keys.any(|key| known_keys.contains(&key)))
            && copies.latest.as_ref().is_none_or(|(_, latest)| latest.height < copy.height)
        {
            copies.latest = Some((path, copy));
        }
    }
    Ok(copies)
}

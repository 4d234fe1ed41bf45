//! Turns a host list into keys, certificates, configuration, systemd units and profiles.
//!
//! Generating again keeps the chain, the signing keys and the certificate authority, and writes
//! everything else anew. A deployment therefore changes by an edit of its host list. What is kept
//! cannot be derived, so a deployment that lacks any of it is refused.

mod authority;
mod certificates;
mod constraints;
mod generator;
mod host_list;
mod kubernetes;
mod last_principals;
mod principal_log;
mod principals;
mod proxy;
mod templates;

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use authority::{RotationStep, advance_authority_rotation, finish_rotation_step};
pub use certificates::CertificateAuthority;
use generator::Generator;
pub use host_list::{HostList, format_ledger_name};
pub use last_principals::{PrincipalCopies, load_principal_copies};
use leasehold_config::{
    CONFIG_VERSION, GenesisFile, HashedFile, LastPrincipals, PUBLIC_FILE_MODE, write_durable_file,
};
use leasehold_protocol::{ChainId, Height, Parameters, Permission, Principal};
pub use principal_log::{PrincipalEdit, PrincipalLog, remove_rights};
pub use principals::{PrincipalChanges, diff_principals};

const GENESIS_FILE: &str = "genesis.toml";
const SIGNING_KEY_FILE: &str = "signing.key";
/// Exists until the first keys and the genesis file are complete. No node can have used them.
const INCOMPLETE_MARKER: &str = "incomplete";

pub struct Deployment {
    pub chain_id: ChainId,
    pub is_new_chain: bool,
    /// Copies of `ca.pem` from before this run may not accept every host.
    pub has_new_constraints: bool,
    /// What an administrator must change on the running chain, which a host list cannot.
    pub principal_changes: PrincipalChanges,
    /// Directories in `nodes` that the host list no longer names. They are left as they are.
    pub unlisted_nodes: Vec<String>,
}

/// Returns true if `directory` has any part of a deployment, also if other parts are missing.
pub fn has_deployment(directory: &Path) -> bool {
    let parts = [GENESIS_FILE, principals::PRINCIPALS_FILE, "authority", "nodes", "profiles"];
    parts.iter().any(|part| directory.join(part).exists())
        && !directory.join(INCOMPLETE_MARKER).exists()
}

/// Fails if a file that cannot be generated again is missing.
pub fn require_file(path: &Path, description: &str) -> Result<()> {
    ensure!(
        path.try_exists().with_context(|| format!("cannot read {}", path.display()))?,
        "{} is missing: it is {description}, and cannot be generated again; restore it from a copy",
        path.display()
    );
    Ok(())
}

pub fn generate_deployment(hosts: &HostList, directory: &Path) -> Result<Deployment> {
    let public_ca_pem = hosts.read_public_ca()?;
    let is_new_chain = !has_deployment(directory);
    if is_new_chain {
        create_deployment(hosts, directory)?;
    }
    let genesis = &open_deployment(hosts, directory)?;
    // Not in `open_deployment`, because a restore does not need the old chain's first state.
    for file in genesis.import.iter().chain(&genesis.backup) {
        require_file(&file.path, "the chain's first state")?;
    }
    let (authority, node_ca_pem) = &authority::open_authorities(hosts, directory)?;
    let client_ca_pem = &format!("{node_ca_pem}{public_ca_pem}");
    let principal_changes = PrincipalChanges::compute(hosts, directory, &genesis.principals)?;
    Generator { hosts, directory, genesis, authority, node_ca_pem, client_ca_pem }.write_files()?;
    Ok(Deployment {
        chain_id: genesis.chain_id,
        is_new_chain,
        has_new_constraints: authority.has_new_constraints,
        principal_changes,
        unlisted_nodes: find_unlisted_nodes(hosts, directory)?,
    })
}

/// Returns the principals with which a backup of `height` and `backup_principals` continues, and
/// the grants that would add the rest of the deployment's rights.
///
/// The deployment's rights are those of the host list with the keys in their files, after every
/// recorded edit. If the backup's principal lacks one, or that of `last` does, it may
/// have been withdrawn without a record. So it counts only if the ledger granted it after that state,
/// or if `trusted_names` has its holder.
pub fn list_restored_principals(
    hosts: &HostList,
    directory: &Path,
    (height, backup_principals): (Height, &[Principal]),
    last: Option<&LastPrincipals>,
    trusted_names: &[String],
) -> Result<(Vec<Principal>, Vec<PrincipalEdit>)> {
    let genesis = open_deployment(hosts, directory)?;
    let changes = PrincipalChanges::compute(hosts, directory, &genesis.principals)?;
    let listed = principals::open_keys(hosts, directory)?;
    let mut current = listed.clone();
    let log = PrincipalLog::load(directory)?.with_planned_edits(changes.edits);
    log.apply_edits(&mut current);
    for name in trusted_names {
        ensure!(
            current.iter().any(|principal| principal.name == *name),
            "{} has no principal {name:?}",
            directory.display()
        );
    }
    let last =
        last.filter(|last| last.height > height).map(|last| (last.height, &last.principals[..]));
    let withdrawn = log.list_withdrawn_rights();
    let mut restored = current.clone();
    for principal in restored.iter_mut().filter(|it| !trusted_names.contains(&it.name)) {
        let name = principal.name.clone();
        let is_namesake = |other: &&Principal| other.name == name;
        withdrawn.iter().filter(is_namesake).for_each(|rights| remove_rights(principal, rights));
        for (height, principals) in [(height, backup_principals)].into_iter().chain(last) {
            // A chain never forgets a name, so it has withdrawn nothing from one that it lacks.
            let Some(saved) = principals.iter().find(is_namesake) else { continue };
            let mut unconfirmed = principal.clone();
            for rights in log.list_grants_after(height).filter(is_namesake).chain([saved]) {
                remove_rights(&mut unconfirmed, rights);
            }
            remove_rights(principal, &unconfirmed);
        }
    }
    // The ledger would have refused such a withdrawal, had it been running.
    if !restored.iter().any(can_administer) {
        let trusted =
            listed.iter().filter(|it| can_administer(it) && trusted_names.contains(&it.name));
        let (saved_height, saved_principals) = last.unwrap_or((height, backup_principals));
        for mut rights in trusted.cloned() {
            // The key in the file may have been replaced, so only the ledger's last keys return.
            rights.keys.clear();
            if !restored.iter().any(|other| other.name == rights.name && !other.keys.is_empty()) {
                rights.keys = log.list_last_keys(&rights.name, saved_height, saved_principals);
            }
            principal_log::add_rights(&mut restored, &rights);
        }
    }
    let mut omitted_grants = diff_principals(&restored, &current);
    omitted_grants.retain(|edit| matches!(edit, PrincipalEdit::Grant(_)));
    Ok((restored, omitted_grants))
}

fn can_administer(principal: &Principal) -> bool {
    !principal.keys.is_empty() && principal.permissions.contains(&Permission::Administer)
}

/// Returns that of the deployment's latest chain. A restored chain needs a greater one.
pub fn read_generation(directory: &Path) -> Result<u32> {
    Ok(GenesisFile::load(&directory.join(GENESIS_FILE))?.generation)
}

/// Gives an existing deployment a new chain that starts from `backup` with `principals`. The old
/// genesis file stays under its chain's ID. The deployment must then be generated and installed.
pub fn restore_genesis(
    directory: &Path,
    (backup, backup_chain_id): (&Path, ChainId),
    principals: Vec<Principal>,
    generation: u32,
) -> Result<()> {
    let genesis_path = directory.join(GENESIS_FILE);
    let old_genesis = GenesisFile::load(&genesis_path)?;
    let backup = Some(store_file(backup, directory, "backup")?);
    fs::copy(&genesis_path, directory.join(format!("genesis-{}.toml", old_genesis.chain_id)))?;
    let genesis = create_genesis(old_genesis.parameters, principals);
    let chain_id = backup_chain_id.derive_restored_id(genesis.chain_id);
    Ok(GenesisFile { chain_id, backup, generation, ..genesis }.save(&genesis_path)?)
}

fn create_deployment(hosts: &HostList, directory: &Path) -> Result<()> {
    (DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let marker = directory.join(INCOMPLETE_MARKER);
    write_durable_file(&marker, b"", PUBLIC_FILE_MODE)?;
    let import = hosts.import.as_deref().map(|path| store_file(path, directory, "import"));
    let genesis = create_genesis(hosts.parameters, principals::open_keys(hosts, directory)?);
    GenesisFile { import: import.transpose()?, ..genesis }.save(&directory.join(GENESIS_FILE))?;
    authority::create_first_authority(hosts, directory)?;
    fs::remove_file(marker)?;
    Ok(fs::File::open(directory)?.sync_all()?)
}

/// Checks that the genesis file, the authorities and the signing keys exist and suit `hosts`.
fn open_deployment(hosts: &HostList, directory: &Path) -> Result<GenesisFile> {
    let genesis_path = directory.join(GENESIS_FILE);
    require_file(&genesis_path, "the start of the chain, which each ledger node also has")?;
    let genesis = GenesisFile::load(&genesis_path)?;
    ensure!(
        genesis.parameters == hosts.parameters,
        "[parameters] differs from {}, and a chain's parameters cannot change",
        genesis_path.display()
    );
    authority::find_authorities(directory)?;
    principals::require_keys(hosts, directory, &genesis.principals)?;
    Ok(genesis)
}

fn create_genesis(parameters: Parameters, principals: Vec<Principal>) -> GenesisFile {
    GenesisFile {
        version: CONFIG_VERSION,
        chain_id: ChainId(rand::random()),
        parameters,
        import: None,
        backup: None,
        generation: 0,
        principals,
    }
}

/// Copies `source` into `directory` under a name that has its hash. The result's path is relative.
fn store_file(source: &Path, directory: &Path, kind: &str) -> Result<HashedFile> {
    let hash = HashedFile::compute(source)?.hash;
    let path = PathBuf::from(format!("{kind}-{}.bin", &hash.to_string()[..16]));
    // Through a temporary name, because `source` may be the destination.
    let partial_path = directory.join(path.with_extension("partial"));
    fs::copy(source, &partial_path)?;
    fs::File::open(&partial_path)?.sync_all()?;
    fs::rename(partial_path, directory.join(&path))?;
    Ok(HashedFile { path, hash })
}

fn find_unlisted_nodes(hosts: &HostList, directory: &Path) -> Result<Vec<String>> {
    let executors = hosts.executors.iter().map(|executor| executor.name.clone());
    let others = executors.chain(hosts.relays.iter().map(host_list::RelayHost::format_name));
    let listed: Vec<_> = hosts.list_ledgers().map(|ledger| ledger.name).chain(others).collect();
    let mut names = Vec::new();
    for entry in fs::read_dir(directory.join("nodes"))? {
        names.push(entry?.file_name().to_string_lossy().into_owned());
    }
    names.retain(|name| !listed.contains(name));
    names.sort();
    Ok(names)
}

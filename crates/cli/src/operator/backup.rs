//! `leasehold backup` and `leasehold restore`.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use leasehold_config::{LedgerConfig, Profile};
use leasehold_deployment::{
    Deployment, HostList, diff_principals, generate_deployment, list_restored_principals,
    load_principal_copies, read_generation, restore_genesis,
};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::{LedgerResponse, NodeOperation};
use leasehold_protocol::{Height, NodeRole, StateHash, create_no_archive_error};

use super::ProfileArguments;
use super::nodes::take_named_node;
use super::past_backup::replay_stream;
use super::pending_backup::PendingBackup;
use crate::init::{DeploymentArguments, print_principal_commands};
use crate::node_connections::{
    ConnectedNode, connect_to_addresses, connect_to_nodes, find_public_addresses,
};

/// Limits silence only, because a chunk can take any time on a slow link.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const WRITE_FAILURE: &str = "cannot write the backup on this machine";

#[derive(Args)]
pub struct BackupArguments {
    /// Must not exist.
    file: PathBuf,
    /// The ledger node that writes the backup [default: a replica, else a follower].
    #[arg(long = "from", value_name = "NAME")]
    source: Option<String>,
    /// Saves the state as of this past height, from an archive's snapshot and blocks.
    #[arg(long)]
    height: Option<Height>,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(Args)]
pub struct RestoreArguments {
    /// The backup.
    file: PathBuf,
    /// Gives this principal its keys and permissions of the deployment even if the backup lacks
    /// them, which can undo a withdrawal. May be repeated.
    #[arg(long = "trust", value_name = "PRINCIPAL")]
    trusted_names: Vec<String>,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

pub async fn save_backup(arguments: BackupArguments) -> Result<()> {
    let mut backup = PendingBackup::create(&arguments.file)?;
    let profile = arguments.profile.load_profile()?;
    let connector = profile.create_connector()?;
    let connect_to_sources = async || {
        if arguments.height.is_none() {
            return Ok((connect_to_nodes(&profile, &connector).await?, 0));
        }
        let addresses = find_public_addresses(&profile, &connector).await?.archives;
        ensure!(!addresses.is_empty(), create_no_archive_error(&[]));
        let archives = connect_to_addresses(&addresses, &profile, &connector).await?;
        let missing_count = addresses.len() - archives.len();
        anyhow::Ok((archives, missing_count))
    };
    // It counts the archives that have not said whether they have the height.
    let (mut nodes, mut missing_count) = connect_to_sources().await?;
    let preference =
        [NodeRole::Replica, NodeRole::Follower, NodeRole::Leader, NodeRole::Recovering];
    nodes.sort_by_key(|ConnectedNode { status, .. }| {
        (status.leader.is_none(), preference.iter().position(|&role| role == status.role))
    });
    let mut names: Vec<_> = match arguments.source {
        Some(name) => {
            let names = Vec::from_iter(nodes.iter().map(|node| &node.status.name));
            ensure!(
                arguments.height.is_none() || names.contains(&&name),
                "--height needs an archive, and {name:?} is not among those that answer: {names:?}"
            );
            missing_count = 0;
            vec![name]
        }
        None => nodes.iter().rev().map(|node| node.status.name.clone()).collect(),
    };
    loop {
        let name = names.pop().expect("the last name's error is returned");
        let download = async {
            let node = take_named_node(&mut nodes, &name)?;
            let expected_hash = match arguments.height {
                None => {
                    download_state(node, &profile, NodeOperation::Backup, &mut backup.file).await?
                }
                Some(height) => {
                    let mut stream = backup.create_scratch_file()?;
                    let operation = NodeOperation::BackupAtHeight(height);
                    let hash = download_state(node, &profile, operation, &mut stream).await?;
                    replay_stream(stream, &mut backup).context("cannot replay the blocks")?;
                    hash
                }
            };
            let height = backup.verify_state(expected_hash).with_context(|| {
                format!("the state from {name} fails the verification; its memory may be faulty")
            })?;
            Ok((height, expected_hash))
        };
        match download.await {
            Ok((height, hash)) => return backup.save_file(height, hash, &name),
            // A node that answers can still be cut off from the voters, stop during the transfer, or
            // have a corrupt state.
            Err(error) if !names.is_empty() && is_node_failure(&error) => {
                print_line!("cannot back up from {name}: {error:#}");
                missing_count += usize::from(arguments.height.is_some() && !is_gap(&error));
            }
            Err(error) if missing_count > 0 && is_gap(&error) => {
                bail!(leasehold_protocol::Error::Unavailable(format!(
                    "{name} lacks this height, but an archive that may have it does not answer or has failed"
                )));
            }
            Err(error) => return Err(error),
        }
        backup = PendingBackup::create(&arguments.file)?;
        // The other connections have been idle, and may have been closed.
        (nodes, _) = connect_to_sources().await?;
    }
}

fn is_gap(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(leasehold_protocol::Error::Gap { .. }))
}

/// Every node would refuse the same profile, or fill the same disk.
fn is_node_failure(error: &anyhow::Error) -> bool {
    error.downcast_ref() != Some(&WRITE_FAILURE)
        && !matches!(error.downcast_ref(), Some(leasehold_protocol::Error::Unauthorized(_)))
}

/// Saves the state in the data directory of a stopped ledger node, or an archive's state at `height`.
pub fn save_offline_backup(
    config: &LedgerConfig,
    path: &Path,
    height: Option<Height>,
) -> Result<()> {
    let mut backup = PendingBackup::create(path)?;
    let (expected_hash, source) = match height {
        Some(height) => {
            let mut stream = backup.create_scratch_file()?;
            let write = || leasehold_ledger::write_recovery_stream(config, height, &mut stream);
            let hash = run_as_node_user(config, write)?;
            replay_stream(stream, &mut backup).context("cannot replay the blocks")?;
            (hash, config.name.clone())
        }
        None => {
            let (position, state, _storage) =
                run_as_node_user(config, || leasehold_ledger::load_last_state(config))?;
            state.write_snapshot(&mut backup.file)?;
            let (term, index) = (position.term, position.index);
            (state.get_hash(), format!("{} at term {term}, index {index}", config.name))
        }
    };
    let height = backup.verify_state(expected_hash)?;
    backup.save_file(height, expected_hash, &source)
}

/// Opening the storage can create files, which the node must be able to write at its next start.
fn run_as_node_user<T: Send>(config: &LedgerConfig, run: impl FnOnce() -> T + Send) -> T {
    let directory = &config.data_dir;
    leasehold_os::run_as_directory_owner(
        directory,
        |error| tracing::warn!(%error, "new files in {} will belong to root", directory.display()),
        run,
    )
}

async fn download_state(
    mut source: ConnectedNode,
    profile: &Profile,
    operation: NodeOperation,
    output: &mut impl Write,
) -> Result<StateHash> {
    source.connection.set_idle_timeout(IDLE_TIMEOUT);
    let mut response = source.start_operation(profile, operation).await?;
    loop {
        match response {
            LedgerResponse::BackupChunk { bytes, .. } => {
                output.write_all(&bytes).context(WRITE_FAILURE)?
            }
            LedgerResponse::Operated { state_hash, .. } => return Ok(state_hash),
            response => bail!("expected a part of a backup, received {response:?}"),
        }
        response = source.connection.receive_response().await?;
    }
}

pub fn restore_backup(arguments: RestoreArguments) -> Result<()> {
    let DeploymentArguments { hosts_path, directory } = &arguments.deployment;
    let hosts = HostList::load(hosts_path)?;
    let mut state = load_backup(&arguments.file)?;
    ensure!(
        *state.get_parameters() == hosts.parameters,
        "[parameters] in {} differs from the backup's {:?}",
        hosts_path.display(),
        state.get_parameters()
    );
    let (height, hash) = (state.get_height(), state.get_recorded_hash());
    let (cursor, backup_principals) = (state.get_last_outcome_cursor(), state.copy_principals());
    let copies = load_principal_copies(directory, &backup_principals)?;
    copies.errors.iter().for_each(|error| print_line!("ignoring a corrupt copy: {error}"));
    match &copies.latest {
        Some((path, copy)) => print_line!(
            "a withdrawal through an SDK or a copied profile is repeated only if {}, of height {}, \
             has it",
            path.display(),
            copy.height
        ),
        None => print_line!(
            "`manage kill` has copied no node's last principals, so a withdrawal after the backup \
             through an SDK or a copied profile is not repeated"
        ),
    }
    let (principals, omitted_grants) = list_restored_principals(
        &hosts,
        directory,
        (height, &backup_principals),
        copies.latest.as_ref().map(|(_, copy)| copy),
        &arguments.trusted_names,
    )?;
    let heading = "these keys and permissions of the deployment may have been withdrawn, and are \
                   left out; `--trust PRINCIPAL` or these commands would add them:";
    print_principal_commands(heading, &omitted_grants);
    // Every node will do the same, so it must not fail there.
    (state.replace_principals(&principals)).with_context(|| {
        format!("cannot restore with the principals of {}", directory.display())
    })?;
    // The deployment may be an old copy, which lacks the latest restore.
    let copied_generation = copies.latest.map_or(0, |(_, copy)| copy.height.get_generation());
    let last_generation = read_generation(directory)?.max(copied_generation);
    if last_generation > state.get_generation() {
        print_line!(
            "warning: the backup precedes an earlier restore, and has nothing that was written since"
        );
    }
    let generation = last_generation.max(state.get_generation()).saturating_add(1);
    state.start_generation(generation)?;
    let edits = diff_principals(&principals, &backup_principals);
    restore_genesis(directory, (&arguments.file, state.get_chain_id()), principals, generation)?;
    let Deployment { chain_id, principal_changes, .. } = generate_deployment(&hosts, directory)?;
    principal_changes.record(directory)?;
    print_line!("restored height {height} with state hash {hash} as chain {chain_id}");
    let heading = "these commands would give the chain the backup's keys and permissions:";
    print_principal_commands(heading, &edits);
    print_line!(
        "outcome cursors after {cursor} are of the lost history: move their readers back to it"
    );
    print_line!("install all nodes and profiles");
    Ok(())
}

/// The state has no records.
fn load_backup(path: &Path) -> Result<State> {
    let state = File::open(path).and_then(|file| State::verify_snapshot(BufReader::new(file)));
    state.with_context(|| format!("cannot read the backup {}", path.display()))
}

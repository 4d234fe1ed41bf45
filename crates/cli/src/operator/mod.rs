//! The commands with which an administrator operates a running cluster.

mod backup;
mod keys;
mod nodes;
mod past_backup;
mod pending_backup;
mod principals;
mod upgrade;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use leasehold_client::Client;
use leasehold_config::Profile;

pub use self::backup::save_offline_backup;

#[derive(Subcommand)]
pub enum OperatorCommand {
    /// List principals, and give or withdraw their permissions and keys.
    #[command(subcommand)]
    Principal(principals::PrincipalCommand),
    /// Create, show and rotate signing keys.
    #[command(subcommand)]
    Key(keys::KeyCommand),
    /// Stop placing delegations on executors. Those that they hold continue.
    Cordon(CordonArguments),
    /// Place delegations on cordoned executors again.
    Uncordon(CordonArguments),
    /// Make another voter the leader.
    TransferLeadership(nodes::TransferArguments),
    /// Show the versions of the nodes, and complete a rolling upgrade.
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Save the state of a running ledger in a file, and verify it.
    Backup(backup::BackupArguments),
    /// Make a deployment start a new chain from a backup.
    Restore(backup::RestoreArguments),
}

#[derive(Args)]
pub struct ProfileArguments {
    /// An administrator's profile.
    #[arg(long = "profile", env = "LEASEHOLD_PROFILE", value_name = "FILE")]
    profile_path: PathBuf,
}

impl ProfileArguments {
    fn load_profile(&self) -> Result<Profile> {
        Ok(Profile::load(&self.profile_path)?)
    }

    fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.load_profile()?)?)
    }
}

#[derive(Args)]
pub struct CordonArguments {
    /// As `status` shows them.
    #[arg(required = true, value_name = "EXECUTOR")]
    executors: Vec<String>,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_operator_command(command: OperatorCommand) -> Result<()> {
    match command {
        OperatorCommand::Principal(command) => principals::run_principal_command(command).await,
        OperatorCommand::Key(command) => keys::run_key_command(command).await,
        OperatorCommand::Cordon(arguments) => nodes::set_cordon(arguments, true).await,
        OperatorCommand::Uncordon(arguments) => nodes::set_cordon(arguments, false).await,
        OperatorCommand::TransferLeadership(arguments) => {
            nodes::transfer_leadership(arguments).await
        }
        OperatorCommand::Upgrade(command) => upgrade::run_upgrade_command(command).await,
        OperatorCommand::Backup(arguments) => backup::save_backup(arguments).await,
        OperatorCommand::Restore(arguments) => backup::restore_backup(arguments),
    }
}

//! `leasehold principal`.

use anyhow::Result;
use clap::{ArgGroup, Args, Subcommand};
use leasehold_protocol::{Permission, PrincipalChange, PrincipalInfo, PublicKey};

use super::ProfileArguments;

#[derive(Subcommand)]
pub enum PrincipalCommand {
    /// Show every principal with its permissions and public keys.
    List(ProfileArguments),
    /// Add permissions and keys to a principal, which is created if it does not exist.
    Grant(ChangeArguments),
    /// Remove permissions and keys from a principal.
    Withdraw(ChangeArguments),
}

#[derive(Args)]
#[command(group = ArgGroup::new("changes").required(true).multiple(true))]
pub struct ChangeArguments {
    name: String,
    /// administer, execute or write:PREFIX.
    #[arg(value_name = "PERMISSION", group = "changes")]
    permissions: Vec<Permission>,
    /// A public key, as `key generate` and `key show` print it.
    #[arg(long = "key", value_name = "PUBLIC_KEY", group = "changes")]
    keys: Vec<PublicKey>,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub async fn run_principal_command(command: PrincipalCommand) -> Result<()> {
    use PrincipalChange::{AddKey, Grant, RemoveKey, Withdraw};
    match command {
        PrincipalCommand::List(profile) => {
            profile.create_client()?.list_principals().await?.iter().for_each(print_principal);
            Ok(())
        }
        PrincipalCommand::Grant(arguments) => change_principal(arguments, Grant, AddKey).await,
        PrincipalCommand::Withdraw(arguments) => {
            change_principal(arguments, Withdraw, RemoveKey).await
        }
    }
}

async fn change_principal(
    arguments: ChangeArguments,
    change_permission: fn(Permission) -> PrincipalChange,
    change_key: fn(PublicKey) -> PrincipalChange,
) -> Result<()> {
    let ChangeArguments { name, permissions, keys, profile } = arguments;
    let client = profile.create_client()?;
    let changes = permissions.into_iter().map(change_permission);
    client.administer(&name, changes.chain(keys.into_iter().map(change_key)).collect()).await?;
    let principals = client.list_principals().await?;
    principals.iter().filter(|info| info.principal.name == name).for_each(print_principal);
    Ok(())
}

fn print_principal(PrincipalInfo { principal, .. }: &PrincipalInfo) {
    println!("{}", principal.name.escape_debug());
    for permission in &principal.permissions {
        println!("  permission {}", permission.to_string().escape_debug());
    }
    principal.keys.iter().for_each(|key| println!("  key {key}"));
}

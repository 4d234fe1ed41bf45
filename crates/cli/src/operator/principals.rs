//! `leasehold principal`.

use std::slice;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, Subcommand};
use leasehold_client::Client;
use leasehold_deployment::{PrincipalEdit, PrincipalLog, remove_rights};
use leasehold_protocol::{Body, Permission, Principal, PrincipalChange, PrincipalInfo, PublicKey};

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
    match command {
        PrincipalCommand::List(profile) => {
            profile.create_client()?.list_principals().await?.iter().for_each(print_principal);
            Ok(())
        }
        PrincipalCommand::Grant(arguments) => {
            change_principal(arguments, PrincipalEdit::Grant).await
        }
        PrincipalCommand::Withdraw(arguments) => {
            change_principal(arguments, PrincipalEdit::Withdraw).await
        }
    }
}

async fn change_principal(
    arguments: ChangeArguments,
    create_edit: fn(Principal) -> PrincipalEdit,
) -> Result<()> {
    let ChangeArguments { name, permissions, keys, profile } = arguments;
    let client = profile.create_client()?;
    submit_edit(
        &client,
        &profile,
        create_edit(Principal { name: name.clone(), keys, permissions }),
    )
    .await?;
    let principals = (client.list_principals().await)
        .context("the change took effect, but the principal cannot be read")?;
    principals.iter().filter(|info| info.principal.name == name).for_each(print_principal);
    Ok(())
}

/// Also records the edit in the deployment that has the profile, so that a restore repeats it.
/// While the ledger is down, a withdrawal is recorded and a grant is not.
pub async fn submit_edit(
    client: &Client,
    profile: &ProfileArguments,
    edit: PrincipalEdit,
) -> Result<()> {
    use PrincipalChange::{AddKey, Grant, RemoveKey, Withdraw};
    let log = PrincipalLog::find_for_profile(&profile.profile_path)?;
    let record_edits = |edits: &[PrincipalEdit], height| {
        log.as_ref().map_or(Ok(()), |log| log.save_with_edits(edits, height))
    };
    match &edit {
        PrincipalEdit::Grant(principal) => {
            let changes = list_changes(principal, Grant, AddKey);
            let body = Body::Administer { principal: principal.name.clone(), changes };
            let height = client.submit(body).await?.height;
            record_edits(slice::from_ref(&edit), Some(height)).context(
                "the grant took effect, but a restore would not repeat it; run the command again",
            )
        }
        PrincipalEdit::Withdraw(principal) => {
            // A full disk must not keep an administrator from withdrawing a stolen key.
            let recording = record_edits(slice::from_ref(&edit), None);
            let changes = list_changes(principal, Withdraw, RemoveKey);
            let result = client.administer(&principal.name, changes).await;
            if result.as_ref().is_err_and(is_wrong_request) {
                record_edits(&[], None)?;
            }
            if result.as_ref().is_err_and(is_absent_right) {
                // What the principal lacks may have been withdrawn elsewhere, after the last backup.
                let absent = find_absent_rights(client, principal).await?;
                record_edits(&[PrincipalEdit::Withdraw(absent)], None)?;
            }
            match (result, recording) {
                (Ok(_), recording) => recording
                    .context("the withdrawal took effect, but a restore would not repeat it"),
                // An operator relies on the record while the ledger is down.
                (Err(error), Err(cause))
                    if !is_wrong_request(&error) && !is_absent_right(&error) =>
                {
                    Err(error)
                        .context(format!("a restore would not repeat the withdrawal ({cause:#})"))
                }
                (Err(error), _) => Err(error.into()),
            }
        }
    }
}

pub fn is_absent_right(error: &leasehold_client::Error) -> bool {
    error.get_code() == "not_found"
}

/// Any other error leaves the intent standing: the ledger is not available, or a right is absent.
fn is_wrong_request(error: &leasehold_client::Error) -> bool {
    matches!(error.get_code(), "unauthorized" | "invalid" | "too_large")
}

/// Returns the keys and permissions of `rights` that its principal lacks on the ledger.
async fn find_absent_rights(client: &Client, rights: &Principal) -> Result<Principal> {
    let mut absent = rights.clone();
    let principals = client.list_principals().await?;
    if let Some(info) = principals.iter().find(|info| info.principal.name == rights.name) {
        remove_rights(&mut absent, &info.principal);
    }
    Ok(absent)
}

fn list_changes(
    principal: &Principal,
    change_permission: fn(Permission) -> PrincipalChange,
    change_key: fn(PublicKey) -> PrincipalChange,
) -> Vec<PrincipalChange> {
    let permissions = principal.permissions.iter().cloned().map(change_permission);
    permissions.chain(principal.keys.iter().copied().map(change_key)).collect()
}

fn print_principal(PrincipalInfo { principal, .. }: &PrincipalInfo) {
    print_line!("{}", principal.name.escape_debug());
    for permission in &principal.permissions {
        print_line!("  permission {}", permission.to_string().escape_debug());
    }
    principal.keys.iter().for_each(|key| print_line!("  key {key}"));
}

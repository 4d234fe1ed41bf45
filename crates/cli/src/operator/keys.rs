//! `leasehold key`.
//!
//! A rotation of `NAME.key` keeps the new key in `NAME.next.key` until the ledger knows it, and the
//! old one in `NAME.previous.key` until the ledger has forgotten it. No step deletes a key that the
//! ledger accepts, and an interrupted command can be repeated. A file with another extension
//! uses `FILE.next` and `FILE.previous`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use leasehold_client::Client;
use leasehold_config::{generate_signing_key, load_signing_key, save_signing_key};
use leasehold_deployment::PrincipalEdit;
use leasehold_protocol::{Principal, PublicKey};

use super::ProfileArguments;
use super::principals::{is_absent_right, submit_edit};

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create a key file, and print its public key.
    Generate { file: PathBuf },
    /// Print the public key of a key file.
    Show { file: PathBuf },
    /// Replace the key in a file with a new key of the same principal. The old key stays valid.
    Rotate(RotationArguments),
    /// Withdraw the key that `rotate` replaced, once nothing uses it.
    Retire(RotationArguments),
}

#[derive(Args)]
pub struct RotationArguments {
    /// The key file.
    file: PathBuf,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub async fn run_key_command(command: KeyCommand) -> Result<()> {
    match command {
        KeyCommand::Generate { file } => {
            ensure!(!file.try_exists()?, "{} exists already", file.display());
            save_signing_key(&file, &generate_signing_key())?;
            print_line!("{}", load_public_key(&file)?);
        }
        KeyCommand::Show { file } => print_line!("{}", load_public_key(&file)?),
        KeyCommand::Rotate(RotationArguments { file, profile }) => {
            rotate_key(&profile, &resolve_link(file)?).await?;
        }
        KeyCommand::Retire(RotationArguments { file, profile }) => {
            retire_key(&profile, &resolve_link(file)?).await?;
        }
    }
    Ok(())
}

async fn rotate_key(profile: &ProfileArguments, path: &Path) -> Result<()> {
    let client = &profile.create_client()?;
    let (next_path, previous_path) =
        (get_rotation_path(path, "next"), get_rotation_path(path, "previous"));
    let old_key = load_signing_key(path)?;
    ensure!(
        !previous_path.try_exists()?
            || load_public_key(&previous_path)? == old_key.get_public_key(),
        "the last rotation is not finished; run `leasehold key retire {}`",
        path.display()
    );
    let principal = find_principal(client, path).await?;
    if !next_path.try_exists()? {
        save_signing_key(&next_path, &generate_signing_key())?;
    }
    let new_key = load_public_key(&next_path)?;
    submit_edit(client, profile, PrincipalEdit::Grant(select_key(&principal, new_key))).await?;
    (save_signing_key(&previous_path, &old_key).and_then(|()| fs::rename(next_path, path)))
        .with_context(|| {
            format!(
                "the grant of key {new_key} took effect, but {} still has the old key; run the \
                 command again",
                path.display()
            )
        })?;
    print_line!("{} now has key {new_key} of principal {:?}", path.display(), principal.name);
    print_line!("install it, then run `leasehold key retire {}`", path.display());
    Ok(())
}

async fn retire_key(profile: &ProfileArguments, path: &Path) -> Result<()> {
    let client = &profile.create_client()?;
    let previous_path = get_rotation_path(path, "previous");
    ensure!(
        previous_path.try_exists()?,
        "{} has no rotation in progress: {} does not exist",
        path.display(),
        previous_path.display()
    );
    let old_key = load_public_key(&previous_path)?;
    ensure!(
        old_key != load_public_key(path)?,
        "the rotation was interrupted; run `leasehold key rotate {}` again",
        path.display()
    );
    let principal = find_principal(client, path).await?;
    let mut holders = client.list_principals().await?.into_iter().map(|info| info.principal);
    if let Some(holder) = holders.find(|it| it.keys.contains(&old_key) && it.name != principal.name)
    {
        bail!(
            "{} has a key of principal {:?}, not of {:?}",
            previous_path.display(),
            holder.name,
            principal.name
        );
    }
    // Also if the ledger lacks the key already, so that the deployment records its withdrawal.
    let edit = PrincipalEdit::Withdraw(select_key(&principal, old_key));
    match submit_edit(client, profile, edit).await {
        Err(error) if error.downcast_ref().is_some_and(is_absent_right) => {}
        result => result?,
    }
    fs::remove_file(&previous_path).with_context(|| {
        format!("the withdrawal took effect, but {} cannot be removed", previous_path.display())
    })?;
    print_line!("withdrew key {old_key} of principal {:?}", principal.name);
    Ok(())
}

async fn find_principal(client: &Client, path: &Path) -> Result<Principal> {
    let info = client.get_principal(load_public_key(path)?).await;
    Ok(info.with_context(|| format!("cannot find the principal of {}", path.display()))?.principal)
}

fn select_key(principal: &Principal, key: PublicKey) -> Principal {
    Principal { name: principal.name.clone(), keys: vec![key], permissions: Vec::new() }
}

/// A rename onto a symbolic link would leave the old key in its target.
fn resolve_link(path: PathBuf) -> Result<PathBuf> {
    if !path.is_symlink() {
        return Ok(path);
    }
    path.canonicalize().with_context(|| format!("cannot follow the link {}", path.display()))
}

/// Two key files never share the result.
fn get_rotation_path(path: &Path, stage: &str) -> PathBuf {
    if path.extension().is_some_and(|extension| extension == "key") {
        path.with_extension(format!("{stage}.key"))
    } else {
        path.with_added_extension(stage)
    }
}

fn load_public_key(path: &Path) -> Result<PublicKey> {
    Ok(load_signing_key(path)?.get_public_key())
}

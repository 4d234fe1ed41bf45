//! `leasehold key`.
//!
//! A rotation of `NAME.key` keeps the new key in `NAME.next.key` until the ledger knows it, and the
//! old one in `NAME.previous.key` until the ledger has forgotten it. No step deletes a key that the
//! ledger accepts, and an interrupted command can be repeated.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use leasehold_client::Client;
use leasehold_config::{generate_signing_key, load_signing_key, save_signing_key};
use leasehold_protocol::{Principal, PrincipalChange, PublicKey};

use super::ProfileArguments;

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
            println!("{}", load_public_key(&file)?);
        }
        KeyCommand::Show { file } => println!("{}", load_public_key(&file)?),
        KeyCommand::Rotate(RotationArguments { file, profile }) => {
            rotate_key(&profile.create_client()?, &file).await?;
        }
        KeyCommand::Retire(RotationArguments { file, profile }) => {
            retire_key(&profile.create_client()?, &file).await?;
        }
    }
    Ok(())
}

async fn rotate_key(client: &Client, path: &Path) -> Result<()> {
    let (next_path, previous_path) = (path.with_extension("next.key"), get_previous_path(path));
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
    client.administer(&principal.name, vec![PrincipalChange::AddKey(new_key)]).await?;
    save_signing_key(&previous_path, &old_key)?;
    fs::rename(next_path, path)?;
    println!("{} now has key {new_key} of principal {:?}", path.display(), principal.name);
    println!("install it, then run `leasehold key retire {}`", path.display());
    Ok(())
}

async fn retire_key(client: &Client, path: &Path) -> Result<()> {
    let previous_path = get_previous_path(path);
    ensure!(previous_path.try_exists()?, "{} has no rotation in progress", path.display());
    let old_key = load_public_key(&previous_path)?;
    ensure!(
        old_key != load_public_key(path)?,
        "the rotation was interrupted; run `leasehold key rotate {}` again",
        path.display()
    );
    let principal = find_principal(client, path).await?;
    if principal.keys.contains(&old_key) {
        client.administer(&principal.name, vec![PrincipalChange::RemoveKey(old_key)]).await?;
    }
    // A backup from before the rotation knows only this key.
    let retired_path = path.with_extension(format!("retired-{}.key", &old_key.to_string()[..8]));
    fs::rename(previous_path, retired_path)?;
    println!("withdrew key {old_key} of principal {:?}", principal.name);
    Ok(())
}

async fn find_principal(client: &Client, path: &Path) -> Result<Principal> {
    let info = client.get_principal(load_public_key(path)?).await;
    Ok(info.with_context(|| format!("cannot find the principal of {}", path.display()))?.principal)
}

fn get_previous_path(path: &Path) -> PathBuf {
    path.with_extension("previous.key")
}

fn load_public_key(path: &Path) -> Result<PublicKey> {
    Ok(load_signing_key(path)?.get_public_key())
}

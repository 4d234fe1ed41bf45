//! The principals that a host list implies, and how they differ from those of its last version.

use std::path::{Path, PathBuf};

use anyhow::Result;
use leasehold_config::{
    CONFIG_VERSION, generate_signing_key, load_signing_key, load_versioned_toml, save_signing_key,
    save_toml,
};
use leasehold_protocol::{Permission, Principal};
use serde::{Deserialize, Serialize};

use crate::SIGNING_KEY_FILE;
use crate::host_list::{ADMINISTRATOR, HostList};

const PRINCIPALS_FILE: &str = "principals.toml";

/// What an administrator must change on the running chain, which a host list cannot.
pub struct PrincipalChanges {
    /// Each has only its new keys and its new permissions.
    pub grants: Vec<Principal>,
    /// Each has only the permissions that the host list no longer gives it.
    pub withdrawals: Vec<Principal>,
}

/// The permissions in the host list from which the deployment was last generated.
#[derive(Serialize, Deserialize)]
struct PrincipalsFile {
    version: u32,
    principals: Vec<Principal>,
}

/// Returns each principal that the host list implies, without keys, and the path of its key file.
pub fn list_principals(hosts: &HostList, directory: &Path) -> Vec<(Principal, PathBuf)> {
    let describe_principal = |parent: &str, name: &str, permissions| {
        let principal = Principal { name: name.to_owned(), keys: Vec::new(), permissions };
        (principal, directory.join(parent).join(name).join(SIGNING_KEY_FILE))
    };
    let executors = (hosts.executors.iter())
        .map(|executor| describe_principal("nodes", &executor.name, vec![Permission::Execute]));
    let applications = hosts.applications.iter().map(|application| {
        let permissions = application.prefixes.iter().cloned().map(Permission::Write);
        describe_principal("profiles", &application.name, permissions.collect())
    });
    let administrator = describe_principal("profiles", ADMINISTRATOR, vec![Permission::Administer]);
    [administrator].into_iter().chain(executors).chain(applications).collect()
}

/// Creates the key files that are missing. Returns all principals, and those with a new key.
pub fn open_principals(
    hosts: &HostList,
    directory: &Path,
) -> Result<(Vec<Principal>, Vec<Principal>)> {
    let (mut principals, mut new_principals) = (Vec::new(), Vec::new());
    for (mut principal, key_path) in list_principals(hosts, directory) {
        let is_new = !key_path.try_exists()?;
        if is_new {
            save_signing_key(&key_path, &generate_signing_key())?;
        }
        principal.keys.push(load_signing_key(&key_path)?.get_public_key());
        new_principals.extend(is_new.then(|| principal.clone()));
        principals.push(principal);
    }
    Ok((principals, new_principals))
}

/// Compares the host list's principals with those of the last call, or of `genesis_principals`.
pub fn record_principals(
    hosts: &HostList,
    directory: &Path,
    genesis_principals: &[Principal],
    new_principals: Vec<Principal>,
) -> Result<PrincipalChanges> {
    let path = directory.join(PRINCIPALS_FILE);
    let previous = match path.try_exists()? {
        true => load_versioned_toml(&path, |_: &mut PrincipalsFile| Ok(()))?.principals,
        false => genesis_principals.to_vec(),
    };
    let principals: Vec<_> =
        list_principals(hosts, directory).into_iter().map(|(principal, _)| principal).collect();
    let mut grants = subtract_permissions(&principals, &previous);
    grants.retain(|grant| new_principals.iter().all(|new| new.name != grant.name));
    grants.extend(new_principals);
    let withdrawals = subtract_permissions(&previous, &principals);
    save_toml(&path, &PrincipalsFile { version: CONFIG_VERSION, principals })?;
    Ok(PrincipalChanges { grants, withdrawals })
}

/// Returns the permissions of `principals` that `others` lack, without keys.
fn subtract_permissions(principals: &[Principal], others: &[Principal]) -> Vec<Principal> {
    let subtract = |Principal { name, permissions, .. }: &Principal| {
        let other = others.iter().find(|other| other.name == *name);
        let mut permissions = permissions.clone();
        permissions.retain(|held| other.is_none_or(|other| !other.permissions.contains(held)));
        (!permissions.is_empty()).then(|| Principal {
            name: name.clone(),
            keys: Vec::new(),
            permissions,
        })
    };
    principals.iter().filter_map(subtract).collect()
}

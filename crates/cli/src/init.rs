//! `leasehold init`: generates or updates a deployment.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use leasehold_deployment::{
    HostList, PrincipalChanges, RotationStep, advance_authority_rotation, generate_deployment,
    has_chain,
};
use leasehold_protocol::Permission;

#[derive(Args)]
pub struct DeploymentArguments {
    /// The host list.
    #[arg(long = "hosts", value_name = "FILE", default_value = "hosts.toml")]
    pub hosts_path: PathBuf,
    /// The deployment's directory. Its chain, signing keys and authority are kept.
    #[arg(long = "dir", value_name = "DIR", default_value = "deployment")]
    pub directory: PathBuf,
}

#[derive(Args)]
pub struct InitArguments {
    #[command(flatten)]
    deployment: DeploymentArguments,
    /// Take the next of the three steps that replace the certificate authority.
    #[arg(long)]
    rotate_authority: bool,
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    let DeploymentArguments { hosts_path, directory } = &arguments.deployment;
    let hosts = HostList::load(hosts_path)?;
    if let Some(path) = &hosts.import
        && !has_chain(directory)?
    {
        // Otherwise the chain would be fixed to a file with which no node can start.
        (File::open(path).and_then(leasehold_ledger_state::check_import))
            .with_context(|| format!("cannot import {}", path.display()))?;
    }
    let mut deployment = generate_deployment(&hosts, directory)?;
    // After a first pass, so that an error in the host list cannot skip a step.
    if arguments.rotate_authority {
        let step = advance_authority_rotation(directory)?;
        deployment.unlisted_nodes = generate_deployment(&hosts, directory)?.unlisted_nodes;
        let effect = match step {
            RotationStep::TrustNext => "the new authority is trusted",
            RotationStep::SignWithNext => "the new authority has signed all certificates",
            RotationStep::DistrustPrevious => "the old authority is no longer trusted",
        };
        println!("rotation step {} of 3: {effect}; install all nodes and profiles", step as u8);
    }
    let verb = if deployment.is_new_chain { "created" } else { "updated" };
    println!("{verb} the deployment of chain {} in {}", deployment.chain_id, directory.display());
    print_principal_commands(&deployment.principal_changes);
    for name in deployment.unlisted_nodes {
        let script = directory.join("manage");
        println!("{name} is no longer in the host list; run `{} remove {name}`", script.display());
    }
    Ok(())
}

pub fn print_principal_commands(PrincipalChanges { grants, withdrawals }: &PrincipalChanges) {
    if grants.len() + withdrawals.len() > 0 {
        println!("the host list changes the chain's principals only through these commands:");
    }
    for (subcommand, principals) in [("grant", grants), ("withdraw", withdrawals)] {
        for principal in principals {
            let keys = principal.keys.iter().map(|key| format!("--key {key}"));
            let words: Vec<_> =
                principal.permissions.iter().map(quote_permission).chain(keys).collect();
            println!("  leasehold principal {subcommand} {} {}", principal.name, words.join(" "));
        }
    }
}

/// Returns one word for a POSIX shell.
fn quote_permission(permission: &Permission) -> String {
    format!("'{}'", permission.to_string().replace('\'', r"'\''"))
}

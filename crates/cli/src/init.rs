//! `leasehold init`: generates or updates a deployment.

use std::fs::File;
use std::io::{Write, stderr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use leasehold_deployment::{
    HostList, PrincipalEdit, RotationStep, advance_authority_rotation, finish_rotation_step,
    generate_deployment, has_deployment,
};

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

/// Sorts on the file system of `directory`, since the temporary directory may be in memory.
fn check_import_file(path: &Path, directory: &Path) -> std::io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let existing_directory = directory.ancestors().find(|path| path.is_dir()).unwrap_or(&directory);
    let scratch = tempfile::tempfile_in(existing_directory)?;
    leasehold_ledger_state::check_import(&mut File::open(path)?, scratch)
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    let DeploymentArguments { hosts_path, directory } = &arguments.deployment;
    let hosts = HostList::load(hosts_path)?;
    if let Some(path) = &hosts.import
        && !has_deployment(directory)
    {
        // Otherwise the chain would be fixed to a file with which no node can start.
        check_import_file(path, directory)
            .with_context(|| format!("cannot import {}", path.display()))?;
    }
    if let Some(zone) = hosts.find_majority_zone() {
        let warning =
            format!("zone {zone:?} has three or more voters, so its loss stops the ledger");
        drop(writeln!(stderr(), "warning: {warning}"));
    }
    let mut deployment = generate_deployment(&hosts, directory)?;
    // After a first pass, so that an error in the host list cannot skip a step.
    if arguments.rotate_authority {
        let step = advance_authority_rotation(&hosts, directory)?;
        deployment.unlisted_nodes = generate_deployment(&hosts, directory)?.unlisted_nodes;
        finish_rotation_step(directory)?;
        let effect = match step {
            RotationStep::TrustNext => "the new authority is trusted",
            RotationStep::SignWithNext => "the new authority has signed all certificates",
            RotationStep::DistrustPrevious => "the old authority is no longer trusted",
        };
        print_line!("rotation step {} of 3: {effect}; install all nodes and profiles", step as u8);
    }
    let verb = if deployment.is_new_chain { "created" } else { "updated" };
    print_line!(
        "{verb} the deployment of chain {} in {}",
        deployment.chain_id,
        directory.display()
    );
    if deployment.has_new_constraints {
        print_line!(
            "ca.pem is now limited to the domains of these hosts; before you install a host in a \
             new domain, give it to all clients and nodes"
        );
    }
    // Before the withdrawals, because an executor needs its permission to commit and hand over.
    for name in deployment.unlisted_nodes {
        let script = directory.join("manage");
        print_line!(
            "{name} is no longer in the host list; run `{} remove {name}`",
            script.display()
        );
    }
    let heading = "the host list changes the chain's principals only through these commands:";
    print_principal_commands(heading, &deployment.principal_changes.edits);
    crate::standard_output::check_output()?;
    deployment.principal_changes.record(directory)
}

/// Prints nothing if `edits` is empty.
pub fn print_principal_commands(heading: &str, edits: &[PrincipalEdit]) {
    if !edits.is_empty() {
        print_line!("{heading}");
    }
    for edit in edits {
        let (subcommand, principal) = match edit {
            PrincipalEdit::Grant(principal) => ("grant", principal),
            PrincipalEdit::Withdraw(principal) => ("withdraw", principal),
        };
        let permissions = principal.permissions.iter().map(|held| quote_word(&held.to_string()));
        let keys = principal.keys.iter().map(|key| format!("--key {key}"));
        let words: Vec<_> = permissions.chain(keys).collect();
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let name = &principal.name;
        let name = if name.bytes().all(is_plain) { name } else { &quote_word(name) };
        print_line!("  leasehold principal {subcommand} {name} {}", words.join(" "));
    }
}

/// Returns one word for a POSIX shell.
fn quote_word(text: &str) -> String {
    format!("'{}'", text.replace('\'', r"'\''"))
}

//! The commands that manage programs.

use std::io::Read;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use leasehold_protocol::ProgramHash;
use leasehold_protocol::limits::MAX_MODULE_BYTES;
use serde_json::json;

use super::output::{Failure, Result};
use super::{Context, Invocation, NoArguments};

#[derive(Subcommand)]
pub enum ProgramCommand {
    /// Store a WebAssembly module on the ledger, and print its hash.
    Deploy(Invocation<DeployArguments>),
    /// List the programs of the profile's principal.
    List(Invocation<NoArguments>),
    /// Remove a program that no active or resumable delegation names.
    Remove(Invocation<HashArgument>),
}

#[derive(Args)]
pub struct DeployArguments {
    /// A .wasm file.
    file: PathBuf,
}

#[derive(Args)]
pub struct HashArgument {
    /// The hash that `program deploy` printed.
    hash: ProgramHash,
}

pub(super) async fn deploy_program(context: &Context, arguments: DeployArguments) -> Result {
    let (path, mut module) = (arguments.file.display(), Vec::new());
    std::fs::File::open(&arguments.file)
        .and_then(|file| file.take(MAX_MODULE_BYTES as u64 + 1).read_to_end(&mut module))
        .map_err(|error| Failure::invalid(format!("cannot read {path}: {error}")))?;
    if module.len() > MAX_MODULE_BYTES {
        let message = format!(
            "{path} is above the limit of {MAX_MODULE_BYTES} bytes: build it with --release, and with strip = \"debuginfo\" in the profile"
        );
        return Err(Failure::new("too_large", message));
    }
    let hash = context.client.deploy_program(&module).await?;
    let result = json!({ "hash": hash, "byte_count": module.len() });
    context.output.print_value(&result, |_| hash.to_string())
}

pub(super) async fn list_programs(context: &Context, _: NoArguments) -> Result {
    let programs = context.client.list_programs().await?;
    context.output.print_value(&json!({ "programs": programs }), |_| {
        let lines = programs.iter().map(|it| format!("{}  {} bytes", it.hash, it.byte_count));
        let text = lines.collect::<Vec<_>>().join("\n");
        if text.is_empty() { "no programs".to_owned() } else { text }
    })
}

pub(super) async fn remove_program(
    context: &Context,
    HashArgument { hash }: HashArgument,
) -> Result {
    context.client.remove_program(hash).await?;
    context.output.print_value(&json!({ "hash": hash }), |_| format!("removed program {hash}"))
}

//! The commands that manage programs.

use std::ffi::OsString;
use std::io::Read;
use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use leasehold_client::ReadOptions;
use leasehold_protocol::limits::{DEFAULT_FUEL, MAX_MODULE_BYTES, MAX_SLOTS};
use leasehold_protocol::{Answer, DelegationNumber, ProgramHash, Query, SlotIndex};
use leasehold_runtime::{Call, Cause, CompileError, Output, Program, derive_call_seed};
use serde_json::json;

use super::output::{Failure, Result, format_value};
use super::writer::decode_input;
use super::{Context, Invocation, NoArguments};

#[derive(Subcommand)]
pub enum ProgramCommand {
    /// Store a WebAssembly module on the ledger, and print its hash.
    Deploy(Invocation<DeployArguments>),
    /// List the programs of the profile's principal.
    List(Invocation<NoArguments>),
    /// Run one tick or input of a module here, on a delegation's last checkpoint, and print its fuel.
    /// It changes nothing.
    Run(Invocation<RunArguments>),
    /// Switch all matches of the profile's principal from one program to another, without unlocking
    /// their records. Wait until each has committed the switch.
    Replace(Invocation<super::upgrades::ReplaceArguments>),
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

#[derive(Args)]
pub struct RunArguments {
    /// A .wasm file, which need not be deployed.
    file: PathBuf,
    /// The number of the active or resumable delegation whose records the call gets.
    number: DelegationNumber,
    /// The bytes that the program receives [default: run tick 1]
    input: Option<OsString>,
    /// Run the module's upgrade instead.
    #[arg(long, conflicts_with = "input")]
    upgrade: bool,
    /// Run the module's handler for the connect of this slot instead.
    #[arg(long, value_name = "SLOT", conflicts_with_all = ["input", "upgrade"], value_parser = parse_slot())]
    connect: Option<SlotIndex>,
    /// Run its handler for the disconnect of this slot instead.
    #[arg(long, value_name = "SLOT", conflicts_with_all = ["input", "upgrade", "connect"], value_parser = parse_slot())]
    disconnect: Option<SlotIndex>,
    /// INPUT is base64.
    #[arg(long, requires = "input")]
    base64: bool,
    /// The slot that sends INPUT.
    #[arg(long, default_value_t = 0, requires = "input")]
    slot: SlotIndex,
    /// The limit on the call's fuel [default: the delegation's]
    #[arg(long, value_name = "N")]
    fuel: Option<u32>,
}

fn parse_slot() -> clap::builder::RangedI64ValueParser<SlotIndex> {
    clap::value_parser!(SlotIndex).range(..MAX_SLOTS as i64)
}

fn read_module(file: &Path) -> Result<Vec<u8>> {
    let (path, mut module) = (file.display(), Vec::new());
    std::fs::File::open(file)
        .and_then(|file| file.take(MAX_MODULE_BYTES as u64 + 1).read_to_end(&mut module))
        .map_err(|error| Failure::invalid(format!("cannot read {path}: {error}")))?;
    if module.len() > MAX_MODULE_BYTES {
        let message = format!(
            "{path} is above the limit of {MAX_MODULE_BYTES} bytes: build it with --release, and with strip = \"debuginfo\" in the profile"
        );
        return Err(Failure::new("too_large", message));
    }
    Ok(module)
}

pub(super) async fn deploy_program(context: &Context, arguments: DeployArguments) -> Result {
    let module = read_module(&arguments.file)?;
    let hash = context.client.deploy_program(&module).await?;
    let result = json!({ "hash": hash, "byte_count": module.len() });
    context.output.print_value(&result, |_| hash.to_string())
}

pub(super) async fn run_program(context: &Context, arguments: RunArguments) -> Result {
    let RunArguments { file, number, input, upgrade, connect, disconnect, base64, slot, fuel } =
        arguments;
    let input = input.map(|input| decode_input(&input, base64)).transpose()?;
    let mut program = Program::compile(&read_module(&file)?).map_err(|error| match error {
        CompileError::Program(error) => Failure::from(leasehold_client::Error::from(error)),
        CompileError::Host(reason) => Failure::new("unavailable", reason),
    })?;
    let info = context.client.get_delegation(number).await?;
    let terms = info.terms.program;
    let query = context.client.query(Query::Checkpoint(number), ReadOptions::default());
    let (_, Answer::Checkpoint(Some(state))) = query.await? else {
        let message = format!("the ledger no longer has the checkpoint of delegation {number}");
        return Err(Failure::new("not_found", message));
    };
    let period = terms.and_then(|terms| terms.get_tick_period()).unwrap_or_default();
    let (sequence, public_seed) = (state.sequence + 1, terms.and_then(|terms| terms.random_seed));
    let fuel_limit = fuel.or(terms.map(|terms| terms.fuel_limit)).unwrap_or(DEFAULT_FUEL);
    // Every slot that the delegation has used counts as connected.
    let used_slots = info
        .slots
        .iter()
        .map(|state| state.slot)
        .chain(connect)
        .chain(input.as_ref().map(|_| slot));
    let connected_slots = used_slots.filter(|&slot| Some(slot) != disconnect);
    let call = Call {
        cause: match &input {
            Some(input) => Cause::Input { slot, input },
            None if upgrade => Cause::Upgrade,
            None if let Some(slot) = connect.or(disconnect) => {
                Cause::Presence { slot, is_connected: connect.is_some() }
            }
            None => Cause::Tick { number: 1, elapsed_periods: 1, period },
        },
        sequence,
        random_seed: public_seed.map_or_else(rand::random, |seed| derive_call_seed(seed, sequence)),
        fuel_limit: fuel_limit.into(),
        connected_slots: connected_slots
            .fold(0, |bits, slot| bits | 1u64.unbounded_shl(slot.into())),
        keys: &state.keys,
        records: &state.records,
    };
    let mut output = Output::default();
    program.run_call(&call, &mut output).map_err(leasehold_client::Error::from)?;
    let Output { fuel, reply, log_lines, .. } = output;
    let result = json!({
        "fuel": fuel,
        "fuel_limit": fuel_limit,
        "reply": reply.clone().map(|reply| leasehold_api::Base64(reply.into())),
        "log": log_lines,
    });
    context.output.print_value(&result, |_| {
        let suffix = reply.map(|reply| format!(": {}", format_value(&reply))).unwrap_or_default();
        let summary = format!("used {fuel} of {fuel_limit} units of fuel{suffix}");
        [log_lines, vec![summary]].concat().join("\n")
    })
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

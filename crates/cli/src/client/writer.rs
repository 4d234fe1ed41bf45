//! The commands that open a writer slot on an executor.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use clap::{Args, ValueEnum};
use leasehold_client::{Applied, Delegation, Error, Transaction};
use leasehold_protocol::limits::MAX_SLOTS;
use leasehold_protocol::{self as protocol, DelegationNumber, SlotIndex};
use serde_json::json;

use super::Context;
use super::delegations::print_result;
use super::output::{Failure, Result, format_value};
use super::records::{TransactionOptions, decode_base64, split_assignments};
use super::tokens::check_token;

/// The SDK's default is slot 0, so a command does not fence a game server.
const DEFAULT_SLOT: SlotIndex = MAX_SLOTS as SlotIndex - 1;
/// Another command holds `DEFAULT_SLOT` for two round trips, unless it is paused or cut off.
const VACANCY_TIMEOUT: Duration = Duration::from_secs(5);
const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Args)]
struct WriterArguments {
    #[command(flatten)]
    target: SlotArguments,
    /// Set this record. The key ends at the first `=`.
    #[arg(long = "put", value_name = "KEY=VALUE", num_args = 1..)]
    puts: Vec<OsString>,
    #[command(flatten)]
    options: TransactionOptions,
}

#[derive(Args)]
struct SlotArguments {
    /// The delegation's number.
    number: DelegationNumber,
    /// The writer slot to open. Its present holder is fenced.
    #[arg(long, default_value_t = DEFAULT_SLOT)]
    #[arg(value_parser = clap::value_parser!(u8).range(..MAX_SLOTS as i64))]
    slot: SlotIndex,
    /// Act as this token's holder, in its slot. The profile then needs no key.
    #[arg(long, env = "LEASEHOLD_TOKEN", hide_env_values = true, conflicts_with = "slot")]
    token: Option<String>,
}

#[derive(Args)]
pub struct ApplyArguments {
    #[command(flatten)]
    writer: WriterArguments,
    #[arg(long, value_enum, default_value_t = Stage::Applied)]
    wait: Stage,
    /// Take this key out of the delegation after the last operation.
    #[arg(long = "release", value_name = "KEY")]
    released_keys: Vec<String>,
}

#[derive(Args)]
pub struct ReleaseKeysArguments {
    #[command(flatten)]
    target: SlotArguments,
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
}

#[derive(Args)]
pub struct CallArguments {
    #[command(flatten)]
    target: SlotArguments,
    /// The bytes that the program receives.
    input: OsString,
    /// INPUT is base64.
    #[arg(long)]
    base64: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Stage {
    /// The executor has the transaction. A revert can still roll it back.
    Applied,
    /// The ledger has the transaction.
    Committed,
}

#[derive(Args)]
pub struct UndelegateArguments {
    #[command(flatten)]
    writer: WriterArguments,
    /// Up to 256 bytes, which the outcome feed reports.
    #[arg(long, value_name = "VALUE")]
    result: Option<OsString>,
}

pub(super) async fn apply_transaction(context: &Context, arguments: ApplyArguments) -> Result {
    let ApplyArguments { writer, wait, released_keys } = arguments;
    let transaction = writer.options.build_transaction(split_assignments(&writer.puts)?)?;
    if released_keys.is_empty() && transaction.to_keys_and_operations()?.0.is_empty() {
        return Err(Failure::from_usage("the transaction is empty: pass --put KEY=VALUE"));
    }
    let transaction = released_keys.iter().fold(transaction, Transaction::release);
    run_transaction(context, &writer.target, transaction, wait).await
}

pub(super) async fn release_keys(context: &Context, arguments: ReleaseKeysArguments) -> Result {
    let transaction = arguments.keys.iter().fold(Transaction::new(), Transaction::release);
    run_transaction(context, &arguments.target, transaction, Stage::Committed).await
}

async fn run_transaction(
    context: &Context,
    target: &SlotArguments,
    transaction: Transaction,
    wait: Stage,
) -> Result {
    let apply = async |handle: &Delegation| {
        let applied = handle.apply(transaction.clone()).await?;
        let Applied { delegation, sequence, .. } = applied;
        if wait == Stage::Applied {
            return Ok((delegation, sequence, None));
        }
        handle.request_checkpoint();
        handle.release_slot()?;
        Ok((delegation, sequence, Some(applied.committed().await?.height)))
    };
    let (number, sequence, height) =
        context.wait_for("the transaction's outcome", run_in_slot(context, target, apply)).await?;
    let state = if height.is_some() { "committed" } else { "applied" };
    let result =
        json!({ "delegation": number, "sequence": sequence, "state": state, "height": height });
    context.output.print_value(&result, |_| {
        let suffix = height.map(|height| format!(", at height {height}")).unwrap_or_default();
        format!("{state} as sequence {sequence} of delegation {number}{suffix}")
    })
}

pub(super) fn decode_input(input: &OsString, is_base64: bool) -> Result<Vec<u8>> {
    if is_base64 { decode_base64(input.as_bytes()) } else { Ok(input.as_bytes().to_vec()) }
}

pub(super) async fn call_program(context: &Context, arguments: CallArguments) -> Result {
    let input = decode_input(&arguments.input, arguments.base64)?;
    let call = async |handle: &Delegation| handle.call(&input).await;
    let Applied { delegation, sequence, reply, .. } = context
        .wait_for("the call's outcome", run_in_slot(context, &arguments.target, call))
        .await?;
    let result = json!({ "delegation": delegation, "sequence": sequence, "state": "applied", "reply": reply.clone().map(leasehold_api::Base64) });
    context.output.print_value(&result, |_| {
        let suffix = reply.map(|reply| format!(": {}", format_value(&reply))).unwrap_or_default();
        format!("applied as sequence {sequence} of delegation {delegation}{suffix}")
    })
}

pub(super) async fn finish_delegation(context: &Context, arguments: UndelegateArguments) -> Result {
    let UndelegateArguments { writer, result } = arguments;
    let transaction = writer.options.build_transaction(split_assignments(&writer.puts)?)?;
    let result = result.map(|value| writer.options.decode_value(value.as_bytes()));
    let result = result.transpose()?.unwrap_or_default();
    let finish =
        async |handle: &Delegation| handle.finish_with_result(transaction.clone(), &result).await;
    let committed = context
        .wait_for("the final checkpoint", run_in_slot(context, &writer.target, finish))
        .await?;
    print_result(context, committed.delegation).await
}

/// Opens the slot and runs `action`. Concurrent commands wait for each other. One that is displaced
/// nevertheless is refused without any effect, and repeats `action` after a random delay.
async fn run_in_slot<T>(
    context: &Context,
    writer: &SlotArguments,
    action: impl AsyncFn(&Delegation) -> leasehold_client::Result<T>,
) -> Result<T> {
    // Shorter than the command's timeout, so that a failure to open is not `outcome_unknown`.
    let client = context.client.with_timeout(context.timeout.mul_f32(0.9));
    let vacancy_timeout = match writer.slot {
        DEFAULT_SLOT => VACANCY_TIMEOUT.min(context.timeout / 2),
        _ => Duration::ZERO,
    };
    if let Some(token) = &writer.token {
        check_token(&client, token, writer.number).await?;
    }
    let mut backoff = INITIAL_BACKOFF;
    loop {
        let builder = match &writer.token {
            Some(token) => client.join(token),
            None => client.attach_exactly(writer.number).slot(writer.slot),
        };
        // That this machine cannot reach an executor is no reason to interrupt a running match.
        let result = match builder.auto_revoke(false).vacancy_timeout(vacancy_timeout).await {
            Ok(handle) => action(&handle).await,
            // No transaction was sent.
            Err(Error::Timeout(cause)) => Err(protocol::Error::Unavailable(cause).into()),
            Err(error) => Err(error),
        };
        match result {
            Ok(value) => return Ok(value),
            Err(Error::Refused(protocol::Error::Displaced)) => {
                tokio::time::sleep(backoff.mul_f32(rand::random())).await;
                backoff = MAX_BACKOFF.min(backoff * 2);
            }
            Err(error) => return Err(error.into()),
        }
    }
}

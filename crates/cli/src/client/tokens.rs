//! Issues tokens, and finds what one is for.

use std::time::Duration;

use clap::Args;
use leasehold_client::{Client, KeySet, Rule, TokenOptions};
use leasehold_protocol::{Access, DelegationNumber, SlotGeneration, SlotIndex, Token, parse_token};
use serde_json::json;

use super::Context;
use super::output::{Failure, Result};

#[derive(Args)]
pub struct TokenArguments {
    /// The delegation's number.
    number: DelegationNumber,
    /// The writer slot that the holder opens.
    #[arg(long, required_unless_present_any = ["observer", "delay"])]
    slot: Option<SlotIndex>,
    /// The holder can only read and subscribe.
    #[arg(long, conflicts_with_all = ["slot", "ScopeArguments"])]
    observer: bool,
    /// The holder is an observer that sees the match this much later. It needs `delegate --record`.
    #[arg(long, conflicts_with_all = ["slot", "ScopeArguments"], value_parser = humantime::parse_duration)]
    delay: Option<Duration>,
    /// The holder reads every private record. A delegation with any needs this, --read or --delay.
    #[arg(long, conflicts_with_all = ["read", "read_prefix"])]
    may_read_private: bool,
    /// The time after which the token expires.
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    validity: Duration,
    /// The holder cannot start an automatic revoke of an unreachable executor's delegation.
    #[arg(long)]
    no_auto_revoke: bool,
    #[command(flatten)]
    scope: ScopeArguments,
}

#[derive(Args)]
#[command(next_help_heading = "What a writer may do")]
struct ScopeArguments {
    /// Overwrite bytes of these records.
    #[arg(long, value_name = "KEY", num_args = 1..)]
    patch: Vec<String>,
    /// Set these records.
    #[arg(long, value_name = "KEY", num_args = 1..)]
    put: Vec<String>,
    /// Delete these records.
    #[arg(long, value_name = "KEY", num_args = 1..)]
    delete: Vec<String>,
    /// Release these keys from the delegation.
    #[arg(long, value_name = "KEY", num_args = 1..)]
    release: Vec<String>,
    /// Add to the integer at offset 0 of these records.
    #[arg(long, value_name = "KEY", num_args = 1..)]
    increase: Vec<String>,
    /// Subtract from the integer at offset 0 of these records.
    #[arg(long, value_name = "KEY", num_args = 1..)]
    decrease: Vec<String>,
    /// Transfer between the integers at offset 0, in this direction only.
    #[arg(long, value_names = ["SOURCE", "TARGET"], num_args = 2)]
    transfer: Vec<String>,
    /// Read only these records. The default is all.
    #[arg(long, value_name = "KEY", num_args = 1..)]
    read: Vec<String>,
    /// Read only the records under these prefixes, and those of --read.
    #[arg(long, value_name = "PREFIX", num_args = 1..)]
    read_prefix: Vec<String>,
    /// Allow --read and --read-prefix to hide public records, which stay readable on the ledger.
    #[arg(long)]
    filter_only: bool,
    /// Finish the delegation.
    #[arg(long)]
    finish: bool,
    /// Call the delegation's program.
    #[arg(long)]
    call: bool,
    /// Send messages to the other players and the observers.
    #[arg(long)]
    send: bool,
    /// The total size to which the holder may grow the records of --put.
    #[arg(long, value_name = "BYTES", default_value_t = TokenOptions::default().max_bytes)]
    max_bytes: u32,
    /// The holder's rate limit in transactions.
    #[arg(long, value_name = "COUNT", default_value_t = TokenOptions::default().transactions_per_s)]
    transactions_per_s: u32,
    /// The holder's rate limit in bytes of operations.
    #[arg(long, value_name = "BYTES", default_value_t = TokenOptions::default().bytes_per_s)]
    bytes_per_s: u32,
}

impl ScopeArguments {
    fn into_options(self, validity: Duration, may_read_private: bool) -> Result<TokenOptions> {
        let lists = [
            (self.patch, Rule::patch as fn(KeySet) -> Rule),
            (self.put, Rule::put),
            (self.delete, Rule::delete),
            (self.release, Rule::release),
            (self.increase, Rule::increase),
            (self.decrease, Rule::decrease),
        ];
        let rules = lists.into_iter().filter(|(keys, _)| !keys.is_empty());
        let transfers = self.transfer.chunks(2).map(|pair| Rule::transfer(&*pair[0], &*pair[1]));
        let options = TokenOptions::from_rules(
            rules.map(|(keys, create_rule)| create_rule(keys.into())).chain(transfers),
        );
        let readable = Some(KeySet { keys: self.read, prefixes: self.read_prefix })
            .filter(|set| *set != KeySet::default());
        if options.rules.is_empty()
            && readable.is_none()
            && !(self.finish || self.call || self.send || may_read_private)
        {
            return Err(Failure::from_usage(
                "a token allows only what it lists: pass --patch KEY, --put KEY or another right",
            ));
        }
        let Self { finish: may_finish, max_bytes, transactions_per_s, bytes_per_s, .. } = self;
        Ok(TokenOptions {
            readable,
            is_filter_only: self.filter_only,
            may_read_private,
            may_finish,
            may_call: self.call,
            may_send: self.send,
            max_bytes,
            transactions_per_s,
            bytes_per_s,
            validity,
            ..options
        })
    }
}

pub(super) async fn issue_token(context: &Context, arguments: TokenArguments) -> Result {
    let TokenArguments {
        number,
        slot,
        delay,
        validity,
        no_auto_revoke,
        may_read_private,
        scope,
        ..
    } = arguments;
    let delay = delay.unwrap_or_default();
    let writer =
        slot.map(|slot| Ok::<_, Failure>((slot, scope.into_options(validity, may_read_private)?)));
    let writer = writer.transpose()?;
    // `read_only` comes last, so that this handle itself reports nothing.
    let builder = context.client.attach_by_number(number).auto_revoke(!no_auto_revoke);
    let handle = builder.read_only().await?;
    let token = match writer {
        Some((slot, options)) => handle.issue_token(slot, &options)?,
        None if may_read_private && delay.is_zero() => {
            handle.issue_private_observer_token(validity)?
        }
        None => handle.issue_delayed_token(delay, validity)?,
    };
    context.output.print_value(&json!({ "token": token }), |_| token.clone())
}

#[derive(Args)]
pub struct ResetSlotArguments {
    /// The delegation's number.
    number: DelegationNumber,
    /// The writer slot.
    slot: SlotIndex,
    /// End this generation instead of the present one, so that a repetition changes nothing.
    #[arg(long)]
    generation: Option<SlotGeneration>,
}

pub(super) async fn reset_slot(context: &Context, arguments: ResetSlotArguments) -> Result {
    let ResetSlotArguments { number, slot, generation } = arguments;
    let handle = context.client.attach_by_number(number).read_only().await?;
    let generation = handle.reset_slot(slot, generation).await?;
    let value = json!({ "slot": slot, "generation": generation });
    context.output.print_value(&value, |_| format!("slot {slot} has generation {generation}"))
}

#[derive(Args)]
pub struct ReaderTokenArguments {
    /// The time after which the token expires.
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    validity: Duration,
}

pub(super) async fn issue_reader_token(
    context: &Context,
    arguments: ReaderTokenArguments,
) -> Result {
    let token = context.client.issue_reader_token(arguments.validity).await?;
    context.output.print_value(&json!({ "token": token }), |_| token.clone())
}

/// The option of the commands that read records.
#[derive(Args)]
pub struct Reader {
    /// Read as this token's holder, instead of with the profile's key.
    #[arg(long)]
    token: Option<String>,
}

impl Reader {
    pub(super) fn create_client(&self, context: &Context) -> Result<Client> {
        let client = &context.client;
        Ok(self
            .token
            .as_ref()
            .map_or_else(|| Ok(client.clone()), |token| client.with_token(token))?)
    }
}

/// Checks that `token` is a writer's, for delegation `number` or another with its name.
pub(super) async fn check_token(client: &Client, token: &str, number: DelegationNumber) -> Result {
    let access = Token::decode_unverified(&parse_token(token.as_bytes())?)?.access;
    let expected = client.get_delegation(number).await?.assignment.origin;
    match access {
        Access::Writer { origin, .. } if origin == expected => Ok(()),
        _ => Err(Failure::new(
            "unauthorized",
            format!("the token is not for a writer of delegation {number}"),
        )),
    }
}

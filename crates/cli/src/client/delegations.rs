//! The owner's ledger transactions on delegations, and their display.

use std::time::Duration;

use clap::Args;
use leasehold_api::{Delegation, DelegationResponse, DelegationState};
use leasehold_client::ReadOptions;
use leasehold_client::Transaction;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{
    Answer, Consistency, DelegationInfo, DelegationNumber, Error, Height, Placement, Query,
};
use serde_json::json;

use super::output::{Failure, Result, format_outcome, format_rows, format_table, format_variant};
use super::records::{PAYMENT_NAMES, parse_payments};
use super::replacement::resume_with_change;
use super::{Context, NoArguments};

#[derive(Args)]
pub struct DelegateArguments {
    /// The keys to lock. They need not exist yet.
    #[arg(required_unless_present_any = ["prefixes", "temporary"], value_name = "KEY")]
    keys: Vec<String>,
    /// Also lock every key under this prefix. The executor can create and delete those.
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// As --prefix, and delete its records with the outcome. None may exist yet.
    #[arg(long, value_name = "PREFIX")]
    temporary: Vec<String>,
    /// Let the temporary records under PREFIX take payments, and credit what is left to TARGET.
    #[arg(long = "remainder", value_names = ["PREFIX", "TARGET"], requires = "temporary")]
    remainders: Vec<String>,
    /// Until the outcome, only the owner, administrators and tokens that may read them get the
    /// delegation's records under this prefix from the ledger. It locks nothing.
    #[arg(long = "private", value_name = "PREFIX")]
    private_prefixes: Vec<String>,
    /// Make every record private except this one and those of --public-prefix, also the records
    /// that the delegation gets later. With --private, the default is its keys and prefixes.
    #[arg(long = "public", value_name = "KEY")]
    public_keys: Vec<String>,
    /// As --public, for the records under this prefix.
    #[arg(long = "public-prefix", value_name = "PREFIX")]
    public_prefixes: Vec<String>,
    /// Repeating a name changes nothing, and prints its delegation [default: a random name]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    payments: PaymentOptions,
    #[command(flatten)]
    placement: PlacementOptions,
    /// The time after which the records are handed back.
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The time between checkpoints, unless the write budget is exhausted.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// From 1 to 8: the multiple of the checkpoint rate under overload.
    #[arg(long, default_value_t = 1)]
    weight: u8,
    /// Keep a copy on a second executor, which takes over without a rollback if the first fails.
    #[arg(long)]
    standby: bool,
    /// If the executor's lease expires, continue on another one before anyone can write the keys.
    #[arg(long)]
    reassign: bool,
    /// How long after a revert the executor may take to return and commit what it had applied, up
    /// to 5m [default: 0s, or 8s with --standby]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    recovery_timeout: Option<Duration>,
    /// Have the archives store every committed transaction, for `leasehold recording`.
    #[arg(long)]
    record: bool,
    /// Run this program on the executor: a hash that `program deploy` printed.
    #[arg(long, value_name = "HASH")]
    program: Option<leasehold_protocol::ProgramHash>,
    /// The period of the program's timer, such as 100ms or 16.667ms [default: no timer]
    #[arg(long, value_name = "PERIOD", requires = "program", value_parser = humantime::parse_duration)]
    tick: Option<Duration>,
    /// Derive the program's random numbers from this public seed, for tests and replays. Anyone
    /// can then predict them [default: secret seeds]
    #[arg(long, value_name = "N", requires = "program")]
    random_seed: Option<u64>,
    /// The fuel of each call, up to the chain's max_call_fuel [default: 1000000]
    #[arg(long, value_name = "N", requires = "program")]
    fuel: Option<u32>,
}

/// What `delegate` and `add-keys` run together with the lock.
#[derive(Args)]
pub struct PaymentOptions {
    /// Move an amount together with the lock. A record that is no KEY stays unlocked.
    #[arg(long = "transfer", value_names = PAYMENT_NAMES)]
    transfers: Vec<String>,
    /// Pay TARGET from the KEY SOURCE if the delegation times out or is abandoned.
    #[arg(long = "refund", value_names = PAYMENT_NAMES)]
    pub refunds: Vec<String>,
    /// A transfer, and its refund.
    #[arg(long = "fee", value_names = ["WALLET", "POOL", "AMOUNT"])]
    pub fees: Vec<String>,
}

impl PaymentOptions {
    pub fn build_transfers(&self) -> Result<Transaction> {
        let transfers = parse_payments(&self.transfers)?.into_iter();
        Ok(transfers.fold(Transaction::new(), |all, (source, target, amount)| {
            all.transfer(source, target, amount)
        }))
    }
}

#[derive(Args)]
pub struct NumberArgument {
    /// The delegation's number.
    number: DelegationNumber,
}

#[derive(Args)]
pub struct ResumeArguments {
    /// The delegation's number.
    number: DelegationNumber,
    #[command(flatten)]
    placement: PlacementOptions,
    /// Continue with this program: a hash that `program deploy` printed [default: the same]
    #[arg(long, value_name = "HASH")]
    program: Option<leasehold_protocol::ProgramHash>,
    /// Continue with this fuel per call [default: the same]
    #[arg(long, value_name = "N")]
    fuel: Option<u32>,
}

#[derive(Args)]
pub struct ExtendArguments {
    /// The delegation's number.
    number: DelegationNumber,
    /// The time from now after which the records are handed back.
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[derive(Args)]
struct PlacementOptions {
    /// Use this executor, or fail [default: the least loaded]
    #[arg(long, value_name = "NAME")]
    executor: Option<String>,
    /// Stay in this region while it has capacity [default: that of the first executor]
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Allow a standby in another region if there is no other. Every acknowledgement then crosses it.
    #[arg(long)]
    remote_standby: bool,
}

impl From<PlacementOptions> for Placement {
    fn from(PlacementOptions { executor, region, remote_standby }: PlacementOptions) -> Self {
        let is_required = executor.is_some();
        Self {
            executor,
            is_required,
            avoid: Vec::new(),
            region,
            allows_remote_standby: remote_standby,
        }
    }
}

pub(super) async fn delegate_records(context: &Context, arguments: DelegateArguments) -> Result {
    let name = arguments.name.unwrap_or_else(|| format!("cli/{:016x}", rand::random::<u64>()));
    let mut builder = (context.client.delegate(&name).keys(arguments.keys))
        .placement(arguments.placement.into())
        .duration(arguments.duration)
        .checkpoint_interval(arguments.interval)
        .standby(arguments.standby)
        .reassign(arguments.reassign)
        .record(arguments.record)
        .weight(arguments.weight);
    if let Some(timeout) = arguments.recovery_timeout {
        builder = builder.recovery_timeout(timeout);
    }
    if let Some(hash) = arguments.program {
        builder = builder.program(hash, arguments.tick);
    }
    if let Some(seed) = arguments.random_seed {
        builder = builder.random_seed(seed);
    }
    if let Some(fuel) = arguments.fuel {
        builder = builder.fuel(fuel);
    }
    builder = builder.transaction(arguments.payments.build_transfers()?);
    for prefix in arguments.prefixes {
        builder = builder.prefix(prefix);
    }
    for prefix in arguments.temporary {
        builder = builder.temporary(prefix);
    }
    for [prefix, target] in arguments.remainders.as_chunks().0 {
        builder = builder.remainder(prefix, target);
    }
    for prefix in arguments.private_prefixes {
        builder = builder.private(prefix);
    }
    let (keys, prefixes) = (arguments.public_keys, arguments.public_prefixes);
    if keys.len() + prefixes.len() > 0 {
        builder = builder.public(leasehold_protocol::KeySet { keys, prefixes });
    }
    for (wallet, pool, amount) in parse_payments(&arguments.payments.fees)? {
        builder = builder.fee(wallet, pool, amount);
    }
    for (source, target, amount) in parse_payments(&arguments.payments.refunds)? {
        builder = builder.refund(source, target, amount);
    }
    let info = builder.detached().await.map_err(|error| {
        let mut failure = Failure::from(error);
        // The process exits, so only a repetition can find a delegation that it may have created.
        if failure.0.code == "outcome_unknown" {
            failure.0.message += &format!("; repeat the command with --name {name}");
        }
        failure
    })?;
    print_result(context, info.assignment.number).await
}

pub(super) async fn show_delegation(context: &Context, argument: NumberArgument) -> Result {
    let response = read_delegation(context, argument.number, Consistency::Linearizable).await?;
    context.output.print_value(&response, format_delegation)
}

pub(super) async fn list_delegations(context: &Context, _: NoArguments) -> Result {
    let infos = context.client.list_delegations().await?;
    let delegations: Vec<_> = infos.iter().map(Delegation::from).collect();
    context
        .output
        .print_value(&json!({ "delegations": delegations }), |_| format_delegations(&delegations))
}

pub(super) async fn revoke_delegation(context: &Context, argument: NumberArgument) -> Result {
    context.client.revoke(argument.number).await?;
    print_revoked_delegation(context, argument.number).await
}

/// Waits until the records are writable, and no recovery can change them. An administrator's request applies to the latest
/// delegation with this one's name.
async fn print_revoked_delegation(context: &Context, number: DelegationNumber) -> Result {
    let number = (find_latest_delegation(context, number).await)
        // A successor that another process of the owner has resumed since is not waited for.
        .filter(|latest| latest.revoke_height.is_some() || latest.end.is_some())
        .map_or(number, |latest| latest.assignment.number);
    let has_ended = |delegation: &Delegation| {
        delegation.state != DelegationState::Active && !delegation.recoverable
    };
    print_result_when(context, number, has_ended).await
}

/// Returns the last successor of delegation `number`, or that delegation if it has none.
async fn find_latest_delegation(
    context: &Context,
    number: DelegationNumber,
) -> Option<DelegationInfo> {
    let origin = context.client.get_delegation(number).await.ok()?.assignment.origin;
    let query = context.client.query(Query::DelegationByOrigin(origin), ReadOptions::default());
    let (_, Answer::Delegations(mut found)) = query.await.ok()? else { return None };
    found.pop()?
}

pub(super) async fn resume_delegation(context: &Context, arguments: ResumeArguments) -> Result {
    let placement = arguments.placement.into();
    let change =
        leasehold_protocol::ProgramChange { hash: arguments.program, fuel_limit: arguments.fuel };
    let successor = resume_with_change(context, arguments.number, placement, change).await?;
    print_result(context, successor).await
}

pub(super) async fn extend_delegation(context: &Context, arguments: ExtendArguments) -> Result {
    context.client.extend(arguments.number, arguments.duration).await?;
    // The ledger applies the request to the delegation that continues this one after a move.
    let latest = find_latest_delegation(context, arguments.number).await;
    print_result(context, latest.map_or(arguments.number, |it| it.assignment.number)).await
}

pub(super) async fn close_delegation(context: &Context, argument: NumberArgument) -> Result {
    context.client.close(argument.number).await?;
    print_revoked_delegation(context, argument.number).await
}

/// Prints the delegation that a request has just changed.
pub(super) async fn print_result(context: &Context, number: DelegationNumber) -> Result {
    print_result_when(context, number, |_| true).await
}

async fn print_result_when(
    context: &Context,
    number: DelegationNumber,
    is_complete: impl Fn(&Delegation) -> bool,
) -> Result {
    let poll = async {
        let mut consistency = Consistency::Linearizable;
        loop {
            let response = read_delegation(context, number, consistency).await?;
            if is_complete(&response.delegation) {
                return Ok(response);
            }
            consistency = Consistency::MinHeight(Height(response.height + 1));
        }
    };
    let response = context.wait_for("its new state", poll).await.map_err(|failure| {
        failure.into_outcome_unknown(&format!("the request took effect on delegation {number}"))
    })?;
    context.output.print_value(&response, format_delegation)
}

async fn read_delegation(
    context: &Context,
    number: DelegationNumber,
    consistency: Consistency,
) -> Result<DelegationResponse> {
    let query = Query::Delegations { numbers: vec![number], with_keys: true };
    let options = ReadOptions { consistency, ..ReadOptions::default() };
    if let (height, Answer::Delegations(found)) = context.client.query(query, options).await?
        && let [Some(info)] = &found[..]
    {
        return Ok(DelegationResponse { height: height.0, delegation: info.into() });
    }
    Err(Error::NotFound(format!("delegation {number}")).into())
}

pub fn format_state(delegation: &Delegation) -> String {
    let details = [
        Some(format_variant(&delegation.state)),
        delegation.reason.as_ref().map(format_variant),
        delegation.resumable.then(|| "resumable".to_owned()),
        delegation.reserved.then(|| "being reassigned".to_owned()),
        delegation.recoverable.then(|| "recoverable".to_owned()),
        delegation.recovered.then(|| "recovered".to_owned()),
        delegation.successor.map(|number| format!("continued by delegation {number}")),
    ];
    details.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

pub fn format_delegations(delegations: &[Delegation]) -> String {
    let rows = delegations.iter().map(|delegation| {
        [
            delegation.number.to_string(),
            delegation.name.clone(),
            delegation.executor.clone(),
            delegation.committed_sequence.to_string(),
            format_state(delegation),
        ]
    });
    format_table(["NUMBER", "NAME", "EXECUTOR", "SEQUENCE", "STATE"], rows)
}

fn format_delegation(DelegationResponse { height, delegation }: &DelegationResponse) -> String {
    let Delegation { committed_sequence, committed_height, end_height, .. } = *delegation;
    let remaining_blocks = end_height.saturating_sub(*height).try_into().unwrap_or(u32::MAX);
    let remaining = Duration::from_secs((BLOCK_TIME * remaining_blocks).as_secs());
    let end = match delegation.ended_height {
        Some(ended_height) => ("ended", format!("at height {ended_height}")),
        None => (
            "ends",
            format!("at height {end_height}, in {}", humantime::format_duration(remaining)),
        ),
    };
    let fields = [
        Some(("delegation", delegation.number.to_string())),
        Some(("name", delegation.name.clone())),
        Some(("executor", delegation.executor.clone())),
        (delegation.standby_requested && delegation.ended_height.is_none()).then(|| {
            ("standby", delegation.standby.as_deref().unwrap_or("none attached").to_owned())
        }),
        delegation.program.clone().map(|hash| ("program", hash)),
        delegation.tick_period_ms.as_ref().map(|period_ms| ("tick", format!("{period_ms} ms"))),
        delegation.random_seed.clone().map(|seed| ("random seed", seed)),
        delegation.fuel.map(|fuel| ("fuel", format!("{fuel} per call"))),
        (delegation.program_error.as_ref())
            .map(|error| ("program error", error.replace(char::is_control, " "))),
        delegation.previous_program.clone().map(|hash| ("switching from", hash)),
        (delegation.upgrade_error.as_ref())
            .map(|error| ("upgrade error", error.replace(char::is_control, " "))),
        Some(("state", format_state(delegation))),
        Some(("checkpoint", format!("sequence {committed_sequence} at height {committed_height}"))),
        Some(end),
        delegation.outcome.as_ref().map(|outcome| ("outcome", format_outcome(outcome))),
        delegation.keys.as_ref().map(|keys| ("keys", keys.join(" "))),
        (delegation.temporary.as_ref().filter(|prefixes| !prefixes.is_empty()))
            .map(|prefixes| ("temporary", prefixes.join(" "))),
        (!delegation.private_prefixes.is_empty())
            .then(|| ("private", delegation.private_prefixes.join(" "))),
        (delegation.public.kind == "listed").then(|| {
            let prefixes = delegation.public.prefixes.iter().map(|prefix| format!("{prefix}*"));
            let keys = delegation.public.keys.iter().cloned();
            ("public", Vec::from_iter(keys.chain(prefixes)).join(" "))
        }),
    ];
    format_rows(fields.into_iter().flatten().map(|(name, value)| [name.to_owned(), value]))
}

#[derive(Args)]
pub struct RetireArguments {
    /// Such as `match/season-1/`. Its existing delegations continue.
    prefix: String,
}

pub(super) async fn retire_names(context: &Context, arguments: RetireArguments) -> Result {
    let prefix = &arguments.prefix;
    context.client.retire_names(prefix).await?;
    let response = serde_json::json!({ "retired_prefix": prefix });
    context.output.print_value(&response, |_| format!("retired the names with prefix {prefix:?}"))
}

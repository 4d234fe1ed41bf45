//! The methods that create a handle.

use std::future::IntoFuture;

use leasehold_client::protocol::Remainder;
use leasehold_client::protocol::{DelegationNumber, Placement};
use leasehold_client::{Client, Delegation, EventStream, HandleBuilder, NewDelegation, Result};

use super::{Call, Output};
use crate::arguments::{Arguments, FromValue};
use crate::value::Value;

pub enum NameOrNumber {
    Name(String),
    Number(DelegationNumber),
}

impl FromValue for NameOrNumber {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        match value {
            Value::Integer(number) => Ok(Self::Number(DelegationNumber(number))),
            value => String::from_value(value, name).map(Self::Name),
        }
    }
}

/// A fee or a refund.
pub struct Payment {
    pub source: String,
    pub target: String,
    pub amount: u64,
}

impl FromValue for Payment {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let fields = &mut Arguments::from_value(value, name)?;
        let (source, target) = (fields.take("source")?, fields.take("target")?);
        let payment = Self { source, target, amount: fields.take("amount")? };
        fields.check_empty().map(|()| payment)
    }
}

impl FromValue for Remainder {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let fields = &mut Arguments::from_value(value, name)?;
        let remainder = Self { prefix: fields.take("prefix")?, target: fields.take("target")? };
        fields.check_empty().map(|()| remainder)
    }
}

/// Passes each argument that is present to the builder's method.
macro_rules! apply_options {
    ($builder:ident, $arguments:ident, { $($name:literal => $method:ident),* $(,)? }) => {$(
        if let Some(value) = $arguments.take($name)? {
            $builder = $builder.$method(value);
        }
    )*};
}

/// Returns `None` if there is no such method. The handle's events go to `stream`, tagged with `id`.
pub fn create_open_call(
    client: &Client,
    method: &str,
    arguments: &mut Arguments,
    stream: &EventStream,
    id: u64,
) -> Result<Option<Call>> {
    let builder = match method {
        "delegate" => {
            let builder = describe_delegation(client, arguments)?.events(stream, id);
            return open_handle(builder, arguments).map(Some);
        }
        "attach" => match arguments.take("delegation")? {
            NameOrNumber::Name(name) => client.attach(name),
            NameOrNumber::Number(number) => client.attach_by_number(number),
        },
        "join" => client.join(arguments.take::<String>("token")?),
        _ => return Ok(None),
    };
    open_handle(builder.events(stream, id), arguments).map(Some)
}

fn describe_delegation(
    client: &Client,
    arguments: &mut Arguments,
) -> Result<HandleBuilder<NewDelegation>> {
    let executor: Option<String> = arguments.take("executor")?;
    let mut builder = client
        .delegate(arguments.take::<String>("name")?)
        .keys(arguments.take_or::<Vec<String>>("keys", Vec::new())?)
        .placement(Placement {
            is_required: executor.is_some(),
            executor,
            region: arguments.take("region")?,
            ..Placement::default()
        });
    for prefix in arguments.take_or::<Vec<String>>("prefixes", Vec::new())? {
        builder = builder.prefix(prefix);
    }
    for prefix in arguments.take_or::<Vec<String>>("temporary", Vec::new())? {
        builder = builder.temporary(prefix);
    }
    for Remainder { prefix, target } in arguments.take_or("remainders", Vec::new())? {
        builder = builder.remainder(prefix, target);
    }
    for prefix in arguments.take_or::<Vec<String>>("private_prefixes", Vec::new())? {
        builder = builder.private(prefix);
    }
    if let Some(keys) = arguments.take::<Option<leasehold_client::KeySet>>("public")? {
        builder = builder.public(keys);
    }
    apply_options!(builder, arguments, {
        "transaction" => transaction,
        "duration_ms" => duration,
        "checkpoint_interval_ms" => checkpoint_interval,
        "weight" => weight,
        "standby" => standby,
        "reassign" => reassign,
        "record" => record,
        "recovery_timeout_ms" => recovery_timeout,
        "remote_standby" => remote_standby,
        "random_seed" => random_seed,
        "fuel" => fuel,
    });
    let precise_period =
        arguments.take::<Option<u64>>("tick_ns")?.map(std::time::Duration::from_nanos);
    let tick_period = match (arguments.take("tick_ms")?, precise_period) {
        (Some(_), Some(_)) => {
            return Err(crate::create_invalid_error("give only one of tick_ms and tick_ns"));
        }
        (period, precise_period) => period.or(precise_period),
    };
    match (arguments.take("program")?, tick_period) {
        (Some(hash), tick_period) => builder = builder.program(hash, tick_period),
        (None, Some(_)) => {
            return Err(crate::create_invalid_error("a tick period needs a program"));
        }
        (None, None) => {}
    }
    for Payment { source, target, amount } in arguments.take_or("fees", Vec::new())? {
        builder = builder.fee(source, target, amount);
    }
    for Payment { source, target, amount } in arguments.take_or("refunds", Vec::new())? {
        builder = builder.refund(source, target, amount);
    }
    Ok(builder)
}

fn open_handle<T>(mut builder: HandleBuilder<T>, arguments: &mut Arguments) -> Result<Call>
where
    HandleBuilder<T>: IntoFuture<Output = Result<Delegation>, IntoFuture: Send + 'static>,
{
    apply_options!(builder, arguments, { "slot" => slot });
    if arguments.take_or("read_only", false)? {
        builder = builder.read_only();
    }
    if arguments.take_or("subscribe", false)? {
        builder = builder.subscribe();
    }
    // `replay` enables `auto_resume`, which an explicit value then overrides.
    apply_options!(builder, arguments, {
        "replay" => replay,
        "auto_resume" => auto_resume,
        "auto_revoke" => auto_revoke,
        "replay_timeout_ms" => replay_timeout,
        "buffer_bytes" => buffer_bytes,
        "update_interval_ms" => update_interval,
        "max_queue_delay_ms" => max_queue_delay,
        "transaction_overhead_bytes" => transaction_overhead_bytes,
    });
    let opening = builder.into_future();
    Ok(Box::pin(async move { opening.await.map(Output::Handle) }))
}

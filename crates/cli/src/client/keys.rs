//! `leasehold add-keys`.

use clap::Args;
use leasehold_protocol::DelegationNumber;

use super::Context;
use super::delegations::{PaymentOptions, print_result};
use super::output::Result;
use super::records::parse_payments;

#[derive(Args)]
pub struct AddKeysArguments {
    /// The delegation's number.
    number: DelegationNumber,
    /// The keys to lock. They need not exist yet.
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
    #[command(flatten)]
    payments: PaymentOptions,
    /// Runs the request with this ID once. By default, equal requests that pay are one request, so
    /// a second join with the same fee needs a new ID.
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
}

pub(super) async fn add_keys(context: &Context, arguments: AddKeysArguments) -> Result {
    let AddKeysArguments { number, keys, payments, request_id } = arguments;
    // An observer fences no writer.
    let observer = context.client.attach_by_number(number).read_only().auto_revoke(false);
    let handle = observer.await?;
    let mut builder = handle.add_keys(keys).transaction(payments.build_transfers()?);
    builder = builder.request_id(request_id.unwrap_or_default());
    for (wallet, pool, amount) in parse_payments(&payments.fees)? {
        builder = builder.fee(wallet, pool, amount);
    }
    for (source, target, amount) in parse_payments(&payments.refunds)? {
        builder = builder.refund(source, target, amount);
    }
    print_result(context, builder.await?.delegation).await
}

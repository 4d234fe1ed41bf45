//! `leasehold quota`.

use bytesize::ByteSize;
use clap::Args;
use leasehold_api::{Quota, QuotasResponse};
use leasehold_client::ReadOptions;
use leasehold_protocol::{QuotaChange, UsageKind};

use super::Context;
use super::output::{Failure, Result, format_table};

/// `status` warns from this use on, as the alert `LeaseholdQuotaNearlyFull` does.
const WARNING_PERCENT: u128 = 80;

#[derive(Args)]
#[group(id = "subject", multiple = false)]
pub struct QuotaArguments {
    /// Set this principal's quota to LIMIT, such as 500MiB, or to `default`.
    #[arg(num_args = 2, value_names = ["PRINCIPAL", "LIMIT"], action = clap::ArgAction::Set)]
    principal: Option<Vec<String>>,
    /// Set the quota of every principal that has none of its own.
    #[arg(long, value_name = "LIMIT")]
    default: Option<ByteSize>,
    /// Set the limit on the chain's whole state.
    #[arg(long, value_name = "LIMIT")]
    chain: Option<ByteSize>,
}

impl QuotaArguments {
    fn to_change(&self) -> Result<Option<QuotaChange>> {
        let Some([name, limit]) = self.principal.as_deref() else {
            let default = self.default.map(|limit| QuotaChange::Default(limit.0));
            return Ok(default.or(self.chain.map(|limit| QuotaChange::Chain(limit.0))));
        };
        let size = (limit != "default").then(|| limit.parse::<ByteSize>()).transpose();
        let size =
            size.map_err(|error| Failure::from_usage(format!("LIMIT {limit:?}: {error}")))?;
        Ok(Some(QuotaChange::Principal { name: name.clone(), limit_bytes: size.map(|it| it.0) }))
    }
}

pub(super) async fn manage_quotas(context: &Context, arguments: QuotaArguments) -> Result {
    let read =
        async { Ok::<_, Failure>(context.client.read_quotas(ReadOptions::default()).await?) };
    let (height, report) = match arguments.to_change()? {
        Some(change) => {
            context.client.set_quota(change).await?;
            read.await.map_err(|failure| failure.into_outcome_unknown("the quota was changed"))?
        }
        None => read.await?,
    };
    context.output.print_value(&QuotasResponse::new(height, report), format_quotas)
}

fn format_quotas(quotas: &QuotasResponse) -> String {
    let principals = quotas.principals.iter().map(|(name, quota)| (name.as_str(), quota));
    let rows = [("(chain)", &quotas.chain)].into_iter().chain(principals).map(|(name, quota)| {
        let by_kind = UsageKind::ALL.map(|kind| quota.usage[kind.get_name()]);
        let sizes = [quota.used_bytes, quota.limit_bytes].into_iter().chain(by_kind);
        let mut cells = [name.to_owned()].into_iter().chain(sizes.map(|n| ByteSize(n).to_string()));
        std::array::from_fn(|_| cells.next().expect("each heading has a cell"))
    });
    let headings =
        ["PRINCIPAL", "USED", "LIMIT", "RECORDS", "DELEGATIONS", "NAMES", "OUTCOMES", "RECEIPTS"];
    let default_quota = ByteSize(quotas.default_quota_bytes);
    format!("{}\n\nThe default quota is {default_quota}.", format_table(headings, rows))
}

/// Returns a line for the chain, and a warning for each quota that is nearly full.
pub(super) fn summarize_quotas(quotas: &QuotasResponse) -> String {
    let format_use = |quota: &Quota| {
        format!("{} of {}", ByteSize(quota.used_bytes), ByteSize(quota.limit_bytes))
    };
    let is_nearly_full = |quota: &Quota| {
        u128::from(quota.used_bytes) * 100 > u128::from(quota.limit_bytes) * WARNING_PERCENT
    };
    let principals = quotas.principals.iter().map(|(name, it)| (format!("principal {name:?}"), it));
    let warnings = ([("the chain".to_owned(), &quotas.chain)].into_iter().chain(principals))
        .filter(|(_, quota)| is_nearly_full(quota))
        .map(|(subject, quota)| {
            format!("\nwarning: {subject} uses {}: see `leasehold quota`", format_use(quota))
        });
    format!("state: {}{}", format_use(&quotas.chain), warnings.collect::<String>())
}

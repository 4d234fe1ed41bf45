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
pub struct QuotaArguments {
    #[command(flatten)]
    subject: QuotaSubject,
    /// Set the limit on the part of that state which is in memory.
    #[arg(long, requires = "subject")]
    memory: bool,
}

#[derive(Args)]
#[group(id = "subject", multiple = false)]
struct QuotaSubject {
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
        Ok(self.subject.to_change()?.map(|change| match (self.memory, change) {
            (true, QuotaChange::Chain(limit_bytes)) => QuotaChange::ChainMemory(limit_bytes),
            (true, QuotaChange::Default(limit_bytes)) => QuotaChange::DefaultMemory(limit_bytes),
            (true, QuotaChange::Principal { name, limit_bytes }) => {
                QuotaChange::PrincipalMemory { name, limit_bytes }
            }
            (_, change) => change,
        }))
    }
}

impl QuotaSubject {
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
        let sizes = sizes.chain([quota.memory_bytes, quota.memory_limit_bytes]);
        let mut cells = [name.to_owned()].into_iter().chain(sizes.map(|n| ByteSize(n).to_string()));
        std::array::from_fn(|_| cells.next().expect("each heading has a cell"))
    });
    let headings = [
        "PRINCIPAL",
        "USED",
        "LIMIT",
        "RECORDS",
        "DELEGATIONS",
        "NAMES",
        "OUTCOMES",
        "RECEIPTS",
        "MEMORY",
        "MEMORY LIMIT",
    ];
    let default_quota = ByteSize(quotas.default_quota_bytes);
    let default_memory = ByteSize(quotas.default_memory_bytes);
    let table = format_table(headings, rows);
    format!(
        "{table}\n\nThe default quota is {default_quota}. Its memory limit is {default_memory}."
    )
}

/// Returns a line for the chain, and a warning for each quota that is nearly full.
pub(super) fn summarize_quotas(quotas: &QuotasResponse) -> String {
    let format_use =
        |used_bytes, limit_bytes| format!("{} of {}", ByteSize(used_bytes), ByteSize(limit_bytes));
    let find_warning = |(subject, quota): (String, &Quota)| {
        let limits = [
            (quota.used_bytes, quota.limit_bytes, ""),
            (quota.memory_bytes, quota.memory_limit_bytes, " in memory"),
        ];
        let (used_bytes, limit_bytes, suffix) = limits.into_iter().find(|&(used, limit, _)| {
            u128::from(used) * 100 > u128::from(limit) * WARNING_PERCENT
        })?;
        let usage = format_use(used_bytes, limit_bytes);
        Some(format!("\nwarning: {subject} uses {usage}{suffix}: see `leasehold quota`"))
    };
    let principals = quotas.principals.iter().map(|(name, it)| (format!("principal {name:?}"), it));
    let subjects = [("the chain".to_owned(), &quotas.chain)].into_iter().chain(principals);
    let warnings: String = subjects.filter_map(find_warning).collect();
    format!("state: {}{warnings}", format_use(quotas.chain.used_bytes, quotas.chain.limit_bytes))
}

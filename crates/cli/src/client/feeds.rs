//! The outcome feed and watches. When they follow, `--json` prints one object per line.

use clap::Args;
use leasehold_api::{OutcomeEntry, WatchEvent};
use leasehold_client::ReadOptions;
use leasehold_protocol::{
    Answer, DelegationNumber, Error, Height, PrincipalId, Query, WatchFilter,
};
use serde_json::json;

use super::Context;
use super::delegations::format_delegations;
use super::listing::{Listing, Summary};
use super::output::{RecordFormat, Result, format_outcome, format_rows};
use super::tokens::Reader;

const PAGE_LENGTH: u32 = 1000;

#[derive(Args)]
pub struct OutcomesArguments {
    /// Show only this principal's outcomes.
    #[arg(long, value_name = "NAME")]
    owner: Option<String>,
    /// Start after this cursor [default: start at the oldest outcome that is retained]
    #[arg(long, value_name = "CURSOR")]
    after: Option<u64>,
    /// Show at most this many outcomes.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Print each outcome as it happens, until interrupted.
    #[arg(long, conflicts_with = "limit")]
    follow: bool,
}

#[derive(Args)]
pub struct WatchArguments {
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Watch this delegation and its successors instead of a prefix.
    #[arg(long, value_name = "NUMBER", conflicts_with = "prefix")]
    delegation: Option<DelegationNumber>,
    /// Start after this height [default: the latest]
    #[arg(long, value_name = "HEIGHT")]
    after: Option<u64>,
    #[command(flatten)]
    format: RecordFormat,
    #[command(flatten)]
    reader: Reader,
}

pub(super) async fn show_outcomes(context: &Context, arguments: OutcomesArguments) -> Result {
    let owner = match &arguments.owner {
        Some(name) => Some(find_principal(context, name).await?),
        None => None,
    };
    if arguments.follow {
        let mut feed = context.client.follow_outcomes(owner, arguments.after);
        loop {
            let entry = OutcomeEntry::from(&feed.next_outcome().await?);
            context.output.print_value(&entry, |entry| format_rows([to_row(entry)]))?;
        }
    }
    let headings = ["CURSOR", "HEIGHT", "DELEGATION", "NAME", "OUTCOME"];
    let mut listing = Listing::new(context.output, "outcomes", headings);
    let print_pages = async {
        let mut after_cursor = arguments.after;
        loop {
            let limit = (arguments.limit - listing.item_count as u32).min(PAGE_LENGTH);
            let query = Query::Outcomes { owner, after_cursor, limit };
            let (height, answer) = context.client.query(query, ReadOptions::default()).await?;
            let Answer::Outcomes { entries, next_cursor } = answer else {
                unreachable!("each query has one kind of answer")
            };
            let entries: Vec<_> = entries.iter().map(OutcomeEntry::from).collect();
            listing.print_page(&entries, |entry| entry, to_row)?;
            if after_cursor.replace(next_cursor) == Some(next_cursor)
                || listing.item_count >= arguments.limit.into()
            {
                let fields = json!({ "height": height, "next_cursor": next_cursor });
                return Ok(Summary { fields, last_line: None });
            }
        }
    };
    let result = print_pages.await;
    listing.finish_listing(result)
}

fn to_row(entry: &OutcomeEntry) -> [String; 5] {
    let [cursor, height, number] =
        [entry.cursor, entry.height, entry.number].map(|field| field.to_string());
    [cursor, height, number, entry.name.clone(), format_outcome(&entry.outcome)]
}

async fn find_principal(context: &Context, name: &str) -> Result<PrincipalId> {
    let principals = context.client.list_principals().await?;
    let found = principals.iter().find(|info| info.principal.name == name);
    Ok(found.ok_or_else(|| Error::NotFound(format!("principal {name:?}")))?.id)
}

pub(super) async fn watch_changes(context: &Context, arguments: WatchArguments) -> Result {
    let format = arguments.format;
    let filter = match arguments.delegation {
        Some(number) => {
            context.client.get_delegation(number).await?;
            WatchFilter::Delegation(number)
        }
        None => WatchFilter::Prefix(arguments.prefix),
    };
    let client = arguments.reader.create_client(context)?;
    let mut watch = client.watch(filter, arguments.after.map(Height)).await?;
    loop {
        let event = WatchEvent::from(&watch.next_block().await?);
        if !event.records.is_empty() || !event.delegations.is_empty() {
            let records: Vec<_> =
                event.records.iter().map(|record| format.to_json(record)).collect();
            let fields = json!({ "height": event.height, "records": records, "delegations": event.delegations });
            context.output.print_value(&fields, |_| format_event(&event, format))?;
        }
    }
}

fn format_event(event: &WatchEvent, format: RecordFormat) -> String {
    let sections = [
        Some(format!("height {}", event.height)),
        (!event.delegations.is_empty()).then(|| format_delegations(&event.delegations)),
        (!event.records.is_empty()).then(|| format.format_records(&event.records)),
    ];
    sections.into_iter().flatten().map(|section| section + "\n").collect()
}

//! The feed of settled changes, and one key's history.

use std::time::{Duration, SystemTime};

use clap::Args;
use leasehold_api::{Change, convert_changes};
use leasehold_protocol::{ChangeBlock, ChangeCause, Height};
use serde_json::json;

use super::Context;
use super::listing::{Listing, Summary};
use super::output::{RecordFormat, Result, format_optional, format_rows};

const HEADINGS: [&str; 7] = ["HEIGHT", "TIME", "KEY", "CAUSE", "PRINCIPAL", "DELEGATION", "VALUE"];

#[derive(Args)]
pub struct ChangesArguments {
    /// Show only the keys that start with this.
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Start after this height [default: start with the existing records]
    #[arg(long, value_name = "HEIGHT")]
    after: Option<u64>,
    /// Print each block's changes as they happen, until interrupted.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    format: RecordFormat,
}

#[derive(Args)]
pub struct HistoryArguments {
    key: String,
    /// Start after this height [default: start at the oldest change that is retained]
    #[arg(long, value_name = "HEIGHT")]
    after: Option<u64>,
    #[command(flatten)]
    format: RecordFormat,
}

pub(super) async fn show_changes(context: &Context, arguments: ChangesArguments) -> Result {
    let ChangesArguments { prefix, after, follow, format } = arguments;
    let mut feed = context.client.follow_changes(&prefix, after.map(Height));
    if follow {
        loop {
            let batch = feed.next_batch().await?;
            let (height, changes) = (batch.get_resume_height(), to_changes(&[batch.block]));
            // A script also needs the heights without changes, to stay within the retention.
            if context.output.is_json || !changes.is_empty() {
                let items = changes.iter().map(|change| format.add_integer(change, &change.value));
                let fields = json!({ "height": height, "changes": items.collect::<Vec<_>>() });
                let rows = changes.iter().map(|change| to_row(change, format));
                context.output.print_value(&fields, |_| format_rows(rows))?;
            }
        }
    }
    let mut listing = Listing::new(context.output, "changes", HEADINGS);
    let print_batches = async {
        let last_height = context.client.get_height().await?;
        loop {
            let batch = feed.next_batch().await?;
            let height = batch.get_resume_height();
            print_blocks(&mut listing, &[batch.block], format)?;
            if let Some(height) = height.filter(|&height| height >= last_height) {
                let last_line = Some(format!("(continue with --after {height})"));
                return Ok(Summary { fields: json!({ "next_height": height }), last_line });
            }
        }
    };
    let result = print_batches.await;
    listing.finish_listing(result)
}

pub(super) async fn show_history(context: &Context, arguments: HistoryArguments) -> Result {
    let mut listing = Listing::new(context.output, "changes", HEADINGS);
    let print_pages = async {
        let mut after = arguments.after.map(Height);
        loop {
            let page = context.client.read_history(&arguments.key, after).await?;
            print_blocks(&mut listing, &page.blocks, arguments.format)?;
            after = page.next_after;
            if after.is_none() {
                let height = page.oldest_height;
                let last_line =
                    Some(format!("(the archive has the changes after height {height})"));
                return Ok(Summary { fields: json!({ "oldest_height": height }), last_line });
            }
        }
    };
    let result = print_pages.await;
    listing.finish_listing(result)
}

fn to_changes(blocks: &[ChangeBlock]) -> Vec<Change> {
    convert_changes(blocks).collect()
}

fn print_blocks(listing: &mut Listing<7>, blocks: &[ChangeBlock], format: RecordFormat) -> Result {
    listing.print_page(
        &to_changes(blocks),
        |change| format.add_integer(change, &change.value),
        |change| to_row(change, format),
    )
}

fn to_row(change: &Change, format: RecordFormat) -> [String; 7] {
    let time = change.sealed_unix_ms.map(|unix_ms| {
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms))
    });
    let mut value = format.describe_value(&change.value, change.cause == ChangeCause::Private);
    if let Some(amount) = &change.held_credit {
        value += &format!(" (and a held credit of {amount})");
    }
    [
        change.height.to_string(),
        format_optional(time),
        change.key.clone(),
        change.cause.get_name().to_owned(),
        format_optional(change.principal),
        format_optional(change.delegation),
        value,
    ]
}

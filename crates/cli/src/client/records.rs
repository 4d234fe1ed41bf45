//! Direct writes, reads and listings.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use clap::Args;
use leasehold_api::{Record, RecordPage, RecordsResponse, convert_records};
use leasehold_client::{ReadOptions, Records, Transaction};
use leasehold_protocol::limits::MAX_RECORDS;
use leasehold_protocol::{Consistency, Height, KeyList, Version};
use serde::Serialize;
use serde_json::json;

use super::Context;
use super::output::{Failure, Result, format_records};

#[derive(Args)]
pub struct PutArguments {
    /// Pairs of a key and its new value.
    #[arg(value_names = ["KEY", "VALUE"], num_args = 1.., allow_negative_numbers = true)]
    #[arg(required_unless_present = "deleted_keys")]
    pairs: Vec<OsString>,
    #[command(flatten)]
    options: TransactionOptions,
}

/// The parts of a transaction that `put`, `apply` and `undelegate` have in common.
#[derive(Args)]
pub struct TransactionOptions {
    /// Also delete this record.
    #[arg(long = "delete", value_name = "KEY")]
    deleted_keys: Vec<String>,
    /// Change nothing unless the record has this value.
    #[arg(long = "expect", value_name = "KEY=VALUE")]
    expected_values: Vec<OsString>,
    /// Change nothing unless the record is absent.
    #[arg(long = "expect-absent", value_name = "KEY")]
    absent_keys: Vec<String>,
    /// Decode each VALUE from base64.
    #[arg(long)]
    base64: bool,
}

#[derive(Args)]
pub struct GetArguments {
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
    /// Read one node's own state at this height or later, instead of linearizably.
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<u64>,
}

#[derive(Args)]
pub struct ListArguments {
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Start after this key.
    #[arg(long, value_name = "KEY")]
    after: Option<String>,
    /// Show at most this many records.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

/// Each page is read at one height, so the listing is atomic only if its two heights are equal.
#[derive(Serialize)]
struct Listing {
    first_height: u64,
    /// Has the height of the last page.
    #[serde(flatten)]
    page: RecordPage,
}

impl TransactionOptions {
    /// Returns the guards, then the `puts` of a key and a value each, then the deletions.
    pub fn build_transaction<'a>(
        &self,
        puts: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<Transaction> {
        let mut transaction =
            self.absent_keys.iter().fold(Transaction::new(), Transaction::expect_absent);
        for (key, value) in split_assignments(&self.expected_values)? {
            transaction = transaction.expect_value(decode_key(key)?, self.decode_value(value)?);
        }
        for (key, value) in puts {
            transaction = transaction.put(decode_key(key)?, self.decode_value(value)?);
        }
        Ok(self.deleted_keys.iter().fold(transaction, Transaction::delete))
    }

    pub fn decode_value(&self, value: &[u8]) -> Result<Vec<u8>> {
        if !self.base64 {
            return Ok(value.to_vec());
        }
        (STANDARD.decode(value))
            .map_err(|error| Failure::invalid(format!("a value is not valid base64: {error}")))
    }
}

fn decode_key(key: &[u8]) -> Result<&str> {
    str::from_utf8(key)
        .map_err(|_| Failure::invalid(format!("key \"{}\" is not UTF-8", key.escape_ascii())))
}

/// Splits each `KEY=VALUE` at its first `=`.
pub fn split_assignments(assignments: &[OsString]) -> Result<Vec<(&[u8], &[u8])>> {
    (assignments.iter())
        .map(|assignment| {
            let mut parts = assignment.as_bytes().splitn(2, |&byte| byte == b'=');
            (parts.next().zip(parts.next()))
                .ok_or_else(|| Failure::invalid(format!("{assignment:?} is not KEY=VALUE")))
        })
        .collect()
}

pub(super) async fn put_records(context: &Context, arguments: PutArguments) -> Result {
    let (pairs, remainder) = arguments.pairs.as_chunks();
    if let [key] = remainder {
        return Err(Failure::invalid(format!("key {key:?} has no value")));
    }
    let puts = pairs.iter().map(|[key, value]| (key.as_bytes(), value.as_bytes()));
    let version = context.client.write(arguments.options.build_transaction(puts)?).await?;
    let Version::Ledger { height, .. } = version else {
        unreachable!("a direct write has a ledger version")
    };
    let result = json!({ "height": height, "version": version.to_string() });
    context
        .output
        .print_value(&result, |_| format!("committed at height {height}, as version {version}"))
}

pub(super) async fn get_records(context: &Context, arguments: GetArguments) -> Result {
    let consistency =
        arguments.min_height.map(Height).map_or_else(Consistency::default, Consistency::MinHeight);
    let options = ReadOptions { consistency, ..ReadOptions::default() };
    let records = context.client.read_with_options(KeyList::new(arguments.keys)?, options).await?;
    let response = RecordsResponse { height: records.height.0, records: to_json_records(&records) };
    context.output.print_value(&response, |response| {
        format!("{}\n(at height {})", format_records(&response.records), response.height)
    })
}

pub(super) async fn list_records(context: &Context, arguments: ListArguments) -> Result {
    let ListArguments { prefix, mut after, limit } = arguments;
    let mut listing = RecordPage { height: 0, records: Vec::new(), has_more: true };
    let mut first_height = None;
    while listing.has_more && listing.records.len() < limit as usize {
        let page_length = (limit - listing.records.len() as u32).min(MAX_RECORDS as u32);
        let page = context.client.list_records(&prefix, after.as_deref(), page_length).await?;
        listing.records.extend(to_json_records(&page.records));
        (listing.height, listing.has_more) = (page.records.height.0, page.next_after.is_some());
        first_height.get_or_insert(listing.height);
        after = page.next_after;
    }
    let listing = Listing { first_height: first_height.unwrap_or_default(), page: listing };
    context.output.print_value(&listing, |Listing { first_height, page }| {
        let heights = match page.height {
            height if height == *first_height => format!("at height {height}"),
            height => format!("in pages, at heights {first_height} to {height}"),
        };
        let hint = after.map(|key| format!("; continue with --after {key:?}")).unwrap_or_default();
        format!("{}\n({heights}{hint})", format_records(&page.records))
    })
}

fn to_json_records(records: &Records) -> Vec<Record> {
    convert_records(records.keys.iter(), &records.records)
}

//! Direct writes, reads and listings.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use clap::Args;
use leasehold_api::{Record, convert_records};
use leasehold_client::{ReadOptions, Records, Transaction};
use leasehold_protocol::limits::MAX_RECORDS;
use leasehold_protocol::{Consistency, Height, KeyList, Version};
use serde_json::json;

use super::Context;
use super::listing::{Listing, Summary};
use super::output::{Failure, RECORD_HEADINGS, RecordFormat, Result};
use super::tokens::Reader;

#[derive(Args)]
pub struct PutArguments {
    /// Pairs of a key and its new value.
    #[arg(value_names = ["KEY", "VALUE"], num_args = 1.., allow_negative_numbers = true)]
    #[arg(required_unless_present_any = ["deleted_keys", "transfers", "credits"])]
    pairs: Vec<OsString>,
    #[command(flatten)]
    options: TransactionOptions,
}

pub const PAYMENT_NAMES: [&str; 3] = ["SOURCE", "TARGET", "AMOUNT"];

/// The parts of a transaction that `put`, `apply` and `undelegate` have in common.
#[derive(Args)]
pub struct TransactionOptions {
    /// Also delete this record.
    #[arg(long = "delete", value_name = "KEY")]
    deleted_keys: Vec<String>,
    /// Also move an amount between two integers.
    #[arg(long = "transfer", value_names = PAYMENT_NAMES)]
    transfers: Vec<String>,
    /// Also pay a record that may be locked or outside the delegation. Not with `apply`.
    #[arg(long = "credit", value_names = PAYMENT_NAMES)]
    credits: Vec<String>,
    /// Change nothing unless the record has this value.
    #[arg(long = "expect", value_name = "KEY=VALUE")]
    expected_values: Vec<OsString>,
    /// Change nothing unless the record is absent.
    #[arg(long = "expect-absent", value_name = "KEY")]
    absent_keys: Vec<String>,
    /// Decode each VALUE from base64.
    #[arg(long)]
    base64: bool,
    /// Each VALUE is an unsigned 64-bit integer, stored as the 8 bytes that transfers use.
    #[arg(long, conflicts_with = "base64")]
    integer: bool,
}

#[derive(Args)]
pub struct GetArguments {
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
    /// Read one node's own state at this height or later, instead of linearizably.
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<u64>,
    #[command(flatten)]
    format: RecordFormat,
    #[command(flatten)]
    reader: Reader,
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
    #[command(flatten)]
    format: RecordFormat,
    #[command(flatten)]
    reader: Reader,
}

impl TransactionOptions {
    /// Returns the guards, then the `puts` of a key and a value each, then the transfers, the
    /// credits and the deletions.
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
        for (source, target, amount) in parse_payments(&self.transfers)? {
            transaction = transaction.transfer(source, target, amount);
        }
        for (source, target, amount) in parse_payments(&self.credits)? {
            transaction = transaction.credit(source, target, amount);
        }
        Ok(self.deleted_keys.iter().fold(transaction, Transaction::delete))
    }

    pub fn decode_value(&self, value: &[u8]) -> Result<Vec<u8>> {
        if self.integer {
            let integer = str::from_utf8(value).ok().and_then(|text| text.parse::<u64>().ok());
            return integer.map(|integer| integer.to_le_bytes().into()).ok_or_else(|| {
                let (value, max) = (value.escape_ascii(), u64::MAX);
                Failure::from_usage(format!("value \"{value}\" is not an integer from 0 to {max}"))
            });
        }
        if !self.base64 {
            return Ok(value.to_vec());
        }
        decode_base64(value)
    }
}

pub fn decode_base64(text: &[u8]) -> Result<Vec<u8>> {
    (STANDARD.decode(text))
        .map_err(|error| Failure::from_usage(format!("a value is not valid base64: {error}")))
}

/// `words` are the values of an option that takes `PAYMENT_NAMES`.
pub fn parse_payments(words: &[String]) -> Result<Vec<(&str, &str, u64)>> {
    let payments =
        words.as_chunks().0.iter().map(|[source, target, amount]| match amount.parse() {
            Ok(amount) => Ok((source.as_str(), target.as_str(), amount)),
            Err(_) => Err(Failure::from_usage(format!(
                "AMOUNT {amount:?} is not an integer from 0 to {}",
                u64::MAX
            ))),
        });
    payments.collect()
}

fn decode_key(key: &[u8]) -> Result<&str> {
    str::from_utf8(key)
        .map_err(|_| Failure::from_usage(format!("key \"{}\" is not UTF-8", key.escape_ascii())))
}

/// Splits each `KEY=VALUE` at its first `=`.
pub fn split_assignments(assignments: &[OsString]) -> Result<Vec<(&[u8], &[u8])>> {
    (assignments.iter())
        .map(|assignment| {
            let mut parts = assignment.as_bytes().splitn(2, |&byte| byte == b'=');
            (parts.next().zip(parts.next()))
                .ok_or_else(|| Failure::from_usage(format!("{assignment:?} is not KEY=VALUE")))
        })
        .collect()
}

pub(super) async fn put_records(context: &Context, arguments: PutArguments) -> Result {
    let (pairs, remainder) = arguments.pairs.as_chunks();
    if let [key] = remainder {
        return Err(Failure::from_usage(format!("key {key:?} has no value")));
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
    let client = arguments.reader.create_client(context)?;
    let records = client.read_with_options(KeyList::new(arguments.keys)?, options).await?;
    let (height, records, format) = (records.height, to_json_records(&records), arguments.format);
    let items: Vec<_> = records.iter().map(|record| format.to_json(record)).collect();
    context.output.print_value(&json!({ "height": height, "records": items }), |_| {
        format!("{}\n(at height {height})", format.format_records(&records))
    })
}

pub(super) async fn list_records(context: &Context, arguments: ListArguments) -> Result {
    let ListArguments { prefix, mut after, limit, format, reader } = arguments;
    let client = reader.create_client(context)?;
    let mut listing = Listing::new(context.output, "records", RECORD_HEADINGS);
    let print_pages = async {
        let mut first_height = None;
        let height = loop {
            let page_length = (limit - listing.item_count as u32).min(MAX_RECORDS as u32);
            let page = client
                .list_records_at(first_height, &prefix, after.as_deref(), page_length)
                .await?;
            let records = to_json_records(&page.records);
            listing.print_page(
                &records,
                |item| format.to_json(item),
                |item| format.to_row(item),
            )?;
            first_height.get_or_insert(page.records.height);
            after = page.next_after;
            if after.is_none() || listing.item_count >= limit.into() {
                break page.records.height;
            }
        };
        let fields =
            json!({ "first_height": height, "height": height, "has_more": after.is_some() });
        let hint = after.map(|key| format!("; continue with --after {key:?}")).unwrap_or_default();
        Ok(Summary { fields, last_line: Some(format!("(at height {height}{hint})")) })
    };
    let result = print_pages.await;
    listing.finish_listing(result)
}

fn to_json_records(records: &Records) -> Vec<Record> {
    convert_records(records.keys.iter(), &records.records)
}

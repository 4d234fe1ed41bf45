//! The recording of a delegation.

use clap::Args;
use leasehold_api::Base64;
use leasehold_client::{RecordingFrame, RecordingOptions};
use serde_json::{Value, json};

use super::Context;
use super::listing::{Listing, Summary};
use super::output::{RecordFormat, Result, format_optional, format_rows};
use super::tokens::Reader;

const HEADINGS: [&str; 5] = ["SEQUENCE", "TIME", "DELEGATION", "WRITER", "CHANGES"];
/// The frames that are printed together.
const PAGE_LENGTH: usize = 256;

#[derive(Args)]
pub struct RecordingArguments {
    /// The name of a delegation that was started with --record.
    name: String,
    /// Print each transaction as it commits, until the name has an outcome.
    #[arg(long)]
    follow: bool,
    /// Start with the last committed state.
    #[arg(long)]
    from_latest: bool,
    #[command(flatten)]
    reader: Reader,
    #[command(flatten)]
    format: RecordFormat,
}

pub(super) async fn show_recording(context: &Context, arguments: RecordingArguments) -> Result {
    let RecordingArguments { name, follow, from_latest, reader, format } = arguments;
    let options = RecordingOptions { follow, from_latest };
    let mut recording = reader.create_client(context)?.read_recording_with_options(name, options);
    if follow {
        while let Some(frame) = recording.next_frame().await? {
            let describe = |_: &_| format_rows([to_row(&frame, format)]);
            context.output.print_value(&to_json(&frame, format), describe)?;
        }
        return Ok(());
    }
    let mut listing = Listing::new(context.output, "frames", HEADINGS);
    let print_frames = async {
        let (mut frames, mut missed_count) = (Vec::new(), 0);
        loop {
            let result = recording.next_frame().await;
            let is_last = !matches!(result, Ok(Some(_)));
            if frames.len() == PAGE_LENGTH || is_last && (result.is_ok() || !frames.is_empty()) {
                let describe = |frame: &_| to_row(frame, format);
                listing.print_page(&frames, |frame| to_json(frame, format), describe)?;
                frames.clear();
            }
            let Some(frame) = result? else {
                let last_line = (missed_count > 0)
                    .then(|| format!("(no archive has {missed_count} of the transactions)"));
                return Ok(Summary { fields: json!({ "missed_count": missed_count }), last_line });
            };
            missed_count += frame.missed_count;
            frames.push(frame);
        }
    };
    let result = print_frames.await;
    listing.finish_listing(result)
}

fn to_base64(bytes: Option<&[u8]>) -> Option<Base64> {
    bytes.map(|bytes| Base64(bytes.to_vec().into()))
}

fn to_json(frame: &RecordingFrame, format: RecordFormat) -> Value {
    let records = frame.state.iter().map(|(key, value)| {
        let value = to_base64(value);
        format.add_integer(json!({ "key": key, "value": value }), &value)
    });
    json!({
        "sequence": frame.sequence,
        "delegation": frame.state.delegation,
        "time_ms": frame.time_ms,
        "writer": frame.update.as_ref().and_then(|update| update.writer),
        "input": to_base64(frame.input.as_deref()),
        "missed_count": frame.missed_count,
        "changed_keys": frame.list_changed_keys(),
        "state": Vec::from_iter(records),
    })
}

fn to_row(frame: &RecordingFrame, format: RecordFormat) -> [String; 5] {
    let hole = (frame.missed_count > 0).then(|| format!("({} missing)", frame.missed_count));
    let changes = frame.list_changed_keys().into_iter().map(|key| {
        format!("{key}={}", format.describe_value(&to_base64(frame.state.get_value(key)), false))
    });
    [
        frame.sequence.to_string(),
        format!("{:.3} s", frame.time_ms as f64 / 1000.0),
        frame.state.delegation.to_string(),
        format_optional(frame.update.as_ref().and_then(|update| update.writer)),
        Vec::from_iter(hole.into_iter().chain(changes)).join(" "),
    ]
}

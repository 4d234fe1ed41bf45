//! Prints results and failures, as JSON or for people.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::Args;
use leasehold_api::{Base64, ErrorDetail, ErrorResponse, Outcome, Record};
use leasehold_protocol::DelegationNumber;
use serde::Serialize;

/// A longer value is shown by its beginning and its length, except in JSON.
const MAX_SHOWN_BYTES: usize = 256;

use super::delegations::format_state;

pub type Result<T = ()> = std::result::Result<T, Failure>;

#[derive(Debug)]
pub struct Failure(pub ErrorDetail, pub FailureKind);

#[derive(Debug)]
pub enum FailureKind {
    /// An error in the command's arguments.
    Usage,
    /// The ledger refused a request for this delegation, because it has ended.
    Stale(DelegationNumber),
    Other,
}

impl Failure {
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self(ErrorDetail::new(code, message), FailureKind::Other)
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new("invalid", message)
    }

    /// For an error in the arguments, also one that the parser cannot see.
    pub fn from_usage(message: impl ToString) -> Self {
        Self(Self::invalid(message).0, FailureKind::Usage)
    }

    /// For a failure that follows `effect`. Any other code would tell a script that nothing changed.
    pub fn into_outcome_unknown(self, effect: &str) -> Self {
        Self::new("outcome_unknown", format!("{effect}, but: {}", self.0.message))
    }
}

impl From<leasehold_protocol::Error> for Failure {
    fn from(error: leasehold_protocol::Error) -> Self {
        let kind = match error {
            leasehold_protocol::Error::StaleDelegation(number) => FailureKind::Stale(number),
            _ => FailureKind::Other,
        };
        Self((&error).into(), kind)
    }
}

impl From<leasehold_client::Error> for Failure {
    fn from(error: leasehold_client::Error) -> Self {
        match error {
            leasehold_client::Error::Refused(error) => error.into(),
            leasehold_client::Error::Ended(info) => {
                let (number, state) = (info.assignment.number, format_state(&info.as_ref().into()));
                let cause = info.program_error.as_ref().map(|error| format!(": {error}"));
                let cause = cause.unwrap_or_default();
                Self::new(
                    "stale_delegation",
                    format!("delegation {number} has ended: {state}{cause}"),
                )
            }
            error => Self::new(error.get_code(), error),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` on one line, or the text that `describe` returns for it.
    pub fn print_value<T: Serialize>(
        self,
        value: &T,
        describe: impl FnOnce(&T) -> String,
    ) -> Result {
        let text = if self.is_json { encode_json(value) } else { describe(value) };
        print_text(&(text + "\n"))
    }

    pub fn report_failure(self, Failure(error, kind): Failure) -> ExitCode {
        let result = if self.is_json {
            writeln!(io::stdout(), "{}", encode_json(&ErrorResponse { error }))
        } else {
            let ErrorDetail { code, message, .. } = &error;
            let message = message.strip_prefix(&format!("{code}: ")).unwrap_or(message);
            writeln!(io::stderr(), "error ({code}): {message}")
        };
        // The exit status reports the failure also if nothing can be printed.
        drop(result);
        if matches!(kind, FailureKind::Usage) { ExitCode::from(2) } else { ExitCode::FAILURE }
    }
}

pub fn print_text(text: &str) -> Result {
    let mut output = io::stdout();
    match output.write_all(text.as_bytes()).and_then(|()| output.flush()) {
        // The reader, such as `head`, has all that it needs.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
        result => result.map_err(|error| {
            Failure::new("outcome_unknown", format!("cannot print the result: {error}"))
        }),
    }
}

/// Prints an error in the arguments, as JSON if they ask for it, or the requested help.
pub fn report_usage_error(error: clap::Error) -> ExitCode {
    if !error.use_stderr() || std::env::args_os().all(|argument| argument != "--json") {
        error.exit();
    }
    let text = error.to_string();
    let cause = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    Output { is_json: true }.report_failure(Failure::from_usage(cause))
}

pub fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the API's types have string keys")
}

/// Returns the name that JSON has for a unit variant.
pub fn format_variant(variant: &impl Serialize) -> String {
    encode_json(variant).trim_matches('"').to_owned()
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// Returns the value as `add` and `transfer` see it, if it is one integer.
pub fn decode_integer(value: &[u8]) -> Option<u64> {
    value.try_into().ok().map(u64::from_le_bytes)
}

/// Returns printable UTF-8 in quotes, and anything else in hexadecimal.
pub fn format_value(value: &[u8]) -> String {
    let is_printable = |text: &&str| text.chars().all(|c| !c.is_control() || c.is_whitespace());
    let shown = match str::from_utf8(value).ok().filter(is_printable) {
        Some(text) => format!("{:?}", &text[..text.floor_char_boundary(MAX_SHOWN_BYTES)]),
        None if let Some(integer) = decode_integer(value) => {
            format!("0x{} (integer {integer})", hex::encode(value))
        }
        None => format!("0x{}", hex::encode(&value[..value.len().min(MAX_SHOWN_BYTES)])),
    };
    if value.len() <= MAX_SHOWN_BYTES {
        shown
    } else {
        format!("{shown}... ({} bytes)", value.len())
    }
}

pub fn format_rows<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    align_rows(rows, &mut [0; N])
}

/// Widens `widths` to fit the rows, and pads the columns to them. Control characters are escaped,
/// so that no key can command the terminal.
pub fn align_rows<const N: usize>(
    rows: impl IntoIterator<Item = [String; N]>,
    widths: &mut [usize; N],
) -> String {
    let escape = |cell: String| -> String {
        let escape = |c: char| if c.is_control() { c.escape_debug().to_string() } else { c.into() };
        cell.chars().map(escape).collect()
    };
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(escape)).collect();
    for (column, width) in widths.iter_mut().enumerate() {
        *width = rows.iter().map(|row| row[column].chars().count()).fold(*width, usize::max);
    }
    let format_row = |row: &[String; N]| {
        let padded =
            row[..N - 1].iter().zip(*widths).map(|(cell, width)| format!("{cell:width$}  "));
        padded.collect::<String>() + &row[N - 1]
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

pub fn format_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_rows(std::iter::once(headings.map(str::to_owned)).chain(rows))
}

pub const RECORD_HEADINGS: [&str; 5] = ["KEY", "VERSION", "DELEGATION", "SEQUENCE", "VALUE"];

/// How a command shows the values of records.
#[derive(Args, Clone, Copy)]
pub struct RecordFormat {
    /// Show each 8-byte value as an unsigned 64-bit integer.
    #[arg(long = "integer")]
    is_integer: bool,
}

impl RecordFormat {
    pub fn to_json(self, record: &Record) -> impl Serialize {
        self.add_integer(record, &record.value)
    }

    /// An integer is a string, because many JSON parsers round numbers above 2^53.
    pub fn add_integer<T: Serialize>(
        self,
        item: T,
        value: &Option<Base64>,
    ) -> impl Serialize + use<T> {
        #[derive(Serialize)]
        struct Fields<T> {
            #[serde(flatten)]
            item: T,
            #[serde(skip_serializing_if = "Option::is_none")]
            integer: Option<Option<String>>,
        }
        let get_integer = || Some(decode_integer(&value.as_ref()?.0)?.to_string());
        Fields { item, integer: self.is_integer.then(get_integer) }
    }

    pub fn describe_value(self, value: &Option<Base64>, is_private: bool) -> String {
        match value {
            None if is_private => "(private)".to_owned(),
            None => "(absent)".to_owned(),
            Some(value) if !self.is_integer => format_value(&value.0),
            Some(value) => match decode_integer(&value.0) {
                Some(integer) => integer.to_string(),
                None => format!("{} (not an 8-byte integer)", format_value(&value.0)),
            },
        }
    }

    pub fn to_row(self, record: &Record) -> [String; 5] {
        let value = self.describe_value(&record.value, record.private);
        let value = match &record.held_credit {
            Some(amount) => {
                format!("{value} (and a held credit of {amount}: {})", describe_hold(record))
            }
            None => value,
        };
        [
            record.key.clone(),
            format_optional(record.version.as_ref()),
            format_optional(record.delegation),
            format_optional(record.sequence),
            value,
        ]
    }

    pub fn format_records(self, records: &[Record]) -> String {
        format_table(RECORD_HEADINGS, records.iter().map(|record| self.to_row(record)))
    }
}

pub fn format_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Finished { result } if result.0.is_empty() => "finished".to_owned(),
        Outcome::Finished { result } => format!("finished: {}", format_value(&result.0)),
        Outcome::TimedOut => "timed_out".to_owned(),
        Outcome::Abandoned { cause, message: Some(message), .. } => {
            format!("abandoned: {}: {message:?}", format_variant(cause))
        }
        Outcome::Abandoned { cause, changed_keys, .. } if changed_keys.is_empty() => {
            format!("abandoned: {}", format_variant(cause))
        }
        Outcome::Abandoned { changed_keys, .. } => format!("abandoned: {changed_keys:?} changed"),
    }
}

/// Explains the held credit of `record`.
fn describe_hold(record: &Record) -> String {
    let [number, height] = [record.held_by, record.held_until_height].map(format_optional);
    match record.held_reason.as_deref().unwrap_or_default() {
        "locked" => format!("delegation {number} locks the record, up to height {height}"),
        "resumable" => format!("delegation {number} can be resumed, up to height {height}"),
        "joining" => format!("delegation {number} has yet to commit a late fee"),
        "too_short" => "the record is shorter than 8 bytes".to_owned(),
        "overflow" => "the balance is at its maximum".to_owned(),
        _ => "the ledger is about to add it".to_owned(),
    }
}

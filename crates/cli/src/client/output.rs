//! Prints results and failures, as JSON or for people.

use std::io::{self, Write};
use std::process::ExitCode;

use leasehold_api::{ErrorDetail, ErrorResponse, Outcome, Record};
use serde::Serialize;

/// A longer value is shown by its beginning and its length, except in JSON.
const MAX_SHOWN_BYTES: usize = 256;

pub type Result<T = ()> = std::result::Result<T, Failure>;

#[derive(Debug)]
pub struct Failure(pub ErrorDetail);

impl Failure {
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self(ErrorDetail::new(code, message))
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new("invalid", message)
    }
}

impl From<leasehold_protocol::Error> for Failure {
    fn from(error: leasehold_protocol::Error) -> Self {
        Self((&error).into())
    }
}

impl From<leasehold_client::Error> for Failure {
    fn from(error: leasehold_client::Error) -> Self {
        match error {
            leasehold_client::Error::Refused(error) => error.into(),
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
        match writeln!(io::stdout(), "{text}") {
            // The reader, such as `head`, has all that it needs.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
            result => result.map_err(|error| {
                Failure::new("outcome_unknown", format!("cannot print the result: {error}"))
            }),
        }
    }

    pub fn report_failure(self, Failure(error): Failure) -> ExitCode {
        let result = if self.is_json {
            writeln!(io::stdout(), "{}", encode_json(&ErrorResponse { error }))
        } else {
            let ErrorDetail { code, message, .. } = &error;
            let message = message.strip_prefix(&format!("{code}: ")).unwrap_or(message);
            writeln!(io::stderr(), "error ({code}): {message}")
        };
        // The exit status reports the failure also if nothing can be printed.
        drop(result);
        ExitCode::FAILURE
    }
}

/// Prints an error in the arguments, as JSON if they ask for it, or the requested help.
pub fn report_usage_error(error: clap::Error) -> ExitCode {
    if !error.use_stderr() || std::env::args_os().all(|argument| argument != "--json") {
        error.exit();
    }
    let text = error.to_string();
    let cause = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    Output { is_json: true }.report_failure(Failure::invalid(cause));
    ExitCode::from(2)
}

fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the API's types have string keys")
}

/// Returns the name that JSON has for a unit variant.
pub fn format_variant(variant: &impl Serialize) -> String {
    encode_json(variant).trim_matches('"').to_owned()
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// Returns printable UTF-8 in quotes, and anything else in hexadecimal.
fn format_value(value: &[u8]) -> String {
    let is_printable = |text: &&str| text.chars().all(|c| !c.is_control() || c.is_whitespace());
    let shown = match str::from_utf8(value).ok().filter(is_printable) {
        Some(text) => format!("{:?}", &text[..text.floor_char_boundary(MAX_SHOWN_BYTES)]),
        None => format!("0x{}", hex::encode(&value[..value.len().min(MAX_SHOWN_BYTES)])),
    };
    if value.len() <= MAX_SHOWN_BYTES {
        shown
    } else {
        format!("{shown}... ({} bytes)", value.len())
    }
}

/// Aligns the columns. Control characters are escaped, so that no key can command the terminal.
pub fn format_rows<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let escape = |cell: String| -> String {
        let escape = |c: char| if c.is_control() { c.escape_debug().to_string() } else { c.into() };
        cell.chars().map(escape).collect()
    };
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(escape)).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let padded =
            row[..N - 1].iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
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

pub fn format_records(records: &[Record]) -> String {
    let rows = records.iter().map(|record| {
        [
            record.key.clone(),
            format_optional(record.version.as_ref()),
            format_optional(record.delegation),
            format_optional(record.sequence),
            record.value.as_ref().map_or("(absent)".to_owned(), |value| format_value(&value.0)),
        ]
    });
    format_table(["KEY", "VERSION", "DELEGATION", "SEQUENCE", "VALUE"], rows)
}

pub fn format_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Finished { result } if result.0.is_empty() => "finished".to_owned(),
        Outcome::Finished { result } => format!("finished: {}", format_value(&result.0)),
        Outcome::TimedOut => "timed_out".to_owned(),
        Outcome::Abandoned { cause, changed_keys } if changed_keys.is_empty() => {
            format!("abandoned: {}", format_variant(cause))
        }
        Outcome::Abandoned { changed_keys, .. } => format!("abandoned: {changed_keys:?} changed"),
    }
}

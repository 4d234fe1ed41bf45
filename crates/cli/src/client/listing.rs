//! Prints a listing page by page, so that its length does not affect the command's memory.

use serde::Serialize;
use serde_json::{Value, json};

use super::output::{Failure, Output, Result, align_rows, encode_json, print_text};

/// One table, or one JSON object whose first field is the array of items.
pub struct Listing<const N: usize> {
    output: Output,
    field: &'static str,
    /// `None` once the start of the table or of the object is printed.
    headings: Option<[&'static str; N]>,
    widths: [usize; N],
    pub item_count: u64,
}

/// What follows the items.
pub struct Summary {
    /// An object with the other fields.
    pub fields: Value,
    pub last_line: Option<String>,
}

impl<const N: usize> Listing<N> {
    pub fn new(output: Output, field: &'static str, headings: [&'static str; N]) -> Self {
        Self { output, field, headings: Some(headings), widths: [0; N], item_count: 0 }
    }

    /// Calls only the one of `to_json` and `to_row` that the output needs.
    pub fn print_page<'a, T, J: Serialize>(
        &mut self,
        items: &'a [T],
        to_json: impl Fn(&'a T) -> J,
        to_row: impl Fn(&T) -> [String; N],
    ) -> Result {
        let (headings, mut text) = (self.headings.take(), String::new());
        if self.output.is_json {
            text.extend(headings.map(|_| format!("{{{}:[", encode_json(&self.field))));
            for (index, item) in (self.item_count..).zip(items) {
                text.extend((index > 0).then_some(','));
                text += &encode_json(&to_json(item));
            }
        } else if headings.is_some() || !items.is_empty() {
            let headings = headings.map(|headings| headings.map(str::to_owned));
            let rows = headings.into_iter().chain(items.iter().map(to_row));
            text = align_rows(rows, &mut self.widths) + "\n";
        }
        self.item_count += items.len() as u64;
        print_text(&text)
    }

    /// After a failure in the middle, the JSON object has the items so far and `error`.
    pub fn finish_listing(self, result: Result<Summary>) -> Result {
        let close_object = |fields: Value| {
            let fields = fields.as_object().into_iter().flatten();
            let fields = fields.map(|(name, value)| format!(",{}:{value}", encode_json(name)));
            print_text(&format!("]{}}}\n", fields.collect::<String>()))
        };
        match result {
            Ok(summary) if self.output.is_json => close_object(summary.fields),
            Ok(summary) => summary.last_line.map_or(Ok(()), |line| print_text(&(line + "\n"))),
            Err(Failure(error, _)) if self.output.is_json && self.headings.is_none() => {
                close_object(json!({ "error": error }))?;
                std::process::exit(1)
            }
            Err(failure) => Err(failure),
        }
    }
}

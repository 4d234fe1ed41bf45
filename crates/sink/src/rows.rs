//! Turns changes into statements of a bounded size.

use std::fmt::{Display, Write};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use leasehold_protocol::{Change, Height};

use crate::schema::RECORD_COLUMNS;

/// With the session's timeouts, these require 50 kB/s of the link, and 160 rows/s of the server.
const MAX_STATEMENT_BYTES: usize = 384 << 10;
pub const MAX_STATEMENT_ROWS: usize = 4096;

pub const REPLACE_ON_CONFLICT: &str = "
    ON CONFLICT (key) DO UPDATE SET value = excluded.value, version = excluded.version,
        delegation = excluded.delegation, held_credit = excluded.held_credit,
        height = excluded.height";

/// Each part is the changes of one statement.
pub fn split_changes(mut changes: &[Change]) -> impl Iterator<Item = &[Change]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let has_room = |change: &&Change| {
            let has_room = byte_count < MAX_STATEMENT_BYTES;
            byte_count += change.count_bytes();
            has_room
        };
        let length = changes.iter().take(MAX_STATEMENT_ROWS).take_while(has_room).count();
        changes.split_off(..length).filter(|part| !part.is_empty())
    })
}

pub fn format_delete(table: &str, changes: &[&Change]) -> String {
    let mut statement = format!(
        "DELETE FROM {table} WHERE key = ANY(ARRAY(SELECT decode(key, 'base64') FROM unnest("
    );
    append_bytes(&mut statement, changes.iter().map(|change| Some(change.key.as_bytes())));
    statement + ") AS key))"
}

pub fn format_insert(table: &str, changes: &[&Change], height: Height) -> String {
    let mut statement = format!(
        "INSERT INTO {table} ({RECORD_COLUMNS})
        SELECT decode(key, 'base64'), decode(value, 'base64'), version, delegation, credit, {height}
        FROM (SELECT unnest("
    );
    append_bytes(&mut statement, changes.iter().map(|change| Some(change.key.as_bytes())));
    statement += "), unnest(";
    append_bytes(&mut statement, changes.iter().map(|change| change.value.as_deref()));
    statement += "), unnest(";
    append_numbers(&mut statement, "text", changes.iter().map(|change| change.version));
    statement += "), unnest(";
    let delegations = changes.iter().map(|change| Some(change.delegation?.0 as i64));
    append_numbers(&mut statement, "bigint", delegations);
    statement += "), unnest(";
    let credits = changes.iter().map(|change| Some(change.held_credit));
    append_numbers(&mut statement, "numeric", credits);
    statement + ")) AS changes (key, value, version, delegation, credit)"
}

/// Base64 needs no escaping in a literal. The quotes keep an empty element, and the text `NULL`.
fn append_bytes<'a>(statement: &mut String, elements: impl Iterator<Item = Option<&'a [u8]>>) {
    append_array(statement, "text", elements, |statement, bytes| {
        statement.push('"');
        BASE64_STANDARD.encode_string(bytes, statement);
        statement.push('"');
    });
}

/// The elements must need no escaping.
fn append_numbers(
    statement: &mut String,
    element_type: &str,
    elements: impl Iterator<Item = Option<impl Display>>,
) {
    append_array(statement, element_type, elements, |statement, number| {
        write!(statement, "{number}").expect("a write to a string succeeds");
    });
}

fn append_array<T>(
    statement: &mut String,
    element_type: &str,
    elements: impl Iterator<Item = Option<T>>,
    append_element: impl Fn(&mut String, T),
) {
    statement.push_str("'{");
    for (index, element) in elements.enumerate() {
        if index > 0 {
            statement.push(',');
        }
        match element {
            Some(element) => append_element(statement, element),
            None => statement.push_str("NULL"),
        }
    }
    statement.extend(["}'::", element_type, "[]"]);
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::ChangeCause;

    use super::*;

    #[test]
    fn splits_a_block_by_bytes_and_by_rows() {
        for (change_count, value_length) in [(0, 0), (1, 1 << 20), (500, 8192), (20_000, 0)] {
            let create_change = |index: usize| Change {
                key: index.to_string(),
                value: Some(vec![0; value_length].into()),
                version: None,
                delegation: None,
                held_credit: 0,
                cause: ChangeCause::Existing,
                principal: None,
            };
            let changes = Vec::from_iter((0..change_count).map(create_change));
            let parts = Vec::from_iter(split_changes(&changes));
            assert_eq!(parts.concat(), changes);
            for part in parts {
                let statement = format_insert("t", &Vec::from_iter(part), Height::ZERO);
                assert!(part.len() <= MAX_STATEMENT_ROWS);
                assert!(statement.len() <= (MAX_STATEMENT_BYTES + value_length) * 3 / 2);
            }
        }
    }
}

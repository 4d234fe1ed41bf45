//! Settled changes.

use leasehold_client::protocol::{ChangeBlock, ChangeCause};
use leasehold_client::{ChangeBatch, HistoryPage};

use crate::value::{ToValue, Value};

fn describe_changes(blocks: &[ChangeBlock]) -> Value {
    let mut changes = Vec::new();
    for ChangeBlock { height, sealed_unix_ms, changes: block_changes } in blocks {
        for change in block_changes {
            changes.push(map! {
                height,
                sealed_unix_ms: (change.cause != ChangeCause::Existing).then_some(*sealed_unix_ms),
                key: change.key,
                value: change.value.as_deref(),
                version: change.version,
                delegation: change.delegation,
                held_credit: Value::Amount(change.held_credit),
                cause: change.cause.get_name(),
                principal: change.principal,
            });
        }
    }
    Value::List(changes)
}

/// Joins `fields` and the list, which `map!` would copy.
fn add_changes(fields: Value, blocks: &[ChangeBlock]) -> Value {
    fields.with_fields(Value::Map(vec![("changes\0".into(), describe_changes(blocks))]))
}

impl ToValue for ChangeBatch {
    fn to_value(&self) -> Value {
        add_changes(map! { height: self.get_resume_height() }, std::slice::from_ref(&self.block))
    }
}

impl ToValue for HistoryPage {
    fn to_value(&self) -> Value {
        let Self { blocks, next_after, oldest_height } = self;
        add_changes(map! { next_after, oldest_height }, blocks)
    }
}

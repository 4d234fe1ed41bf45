//! Records, as parallel lists in the order of their keys.

use leasehold_client::protocol::{self, Height, KeyList, RecordMetadata, Version, WatchBlock};
use leasehold_client::{Records, State};

use crate::value::{ToValue, Value, to_items};

impl ToValue for Version {
    fn to_value(&self) -> Value {
        self.to_string().to_value()
    }
}

impl ToValue for KeyList {
    fn to_value(&self) -> Value {
        Value::from_items(self.iter())
    }
}

/// Estimates the memory of a record's values in the tree, besides its contents.
const TREE_BYTES_PER_RECORD: usize = 160;

fn describe_records(height: Height, keys: &dyn ToValue, records: &protocol::Records) -> Value {
    if cfg!(target_family = "wasm") {
        // The heap otherwise grows in steps of 64 KiB, and each step starts a garbage collection.
        let byte_count =
            records.values.get_value_bytes() + TREE_BYTES_PER_RECORD * records.values.len();
        drop(std::hint::black_box(Vec::<u8>::with_capacity(byte_count)));
    }
    let describe_column = |default: Value, describe: &dyn Fn(&RecordMetadata) -> Option<Value>| {
        let mut items = &records.metadata[..];
        // TypeScript reads an item beyond a list's end as `default`, which most records have.
        if cfg!(target_family = "wasm") {
            let last_index = items.iter().rposition(|metadata| describe(metadata).is_some());
            items = &items[..last_index.map_or(0, |index| index + 1)];
        }
        let describe_item = |metadata| describe(metadata).unwrap_or_else(|| default.clone());
        Value::List(items.iter().map(describe_item).collect())
    };
    let describe_hold = |hold: protocol::CreditHold| {
        map! { reason: hold.get_name(), delegation: hold.get_delegation(), until_height: hold.get_deadline() }
    };
    let columns = [
        ("keys\0", keys.to_value()),
        ("values\0", Value::from_items(records.values.iter())),
        ("versions\0", Value::from_items(records.metadata.iter().map(|metadata| metadata.version))),
        (
            "delegations\0",
            describe_column(Value::Null, &|metadata| {
                metadata.delegation.map(|(number, sequence)| map! { number, sequence })
            }),
        ),
        (
            "private\0",
            describe_column(Value::Boolean(false), &|metadata| {
                metadata.is_private.then_some(Value::Boolean(true))
            }),
        ),
        (
            "held_credits\0",
            describe_column(Value::Amount(0), &|metadata| {
                (metadata.held_credit > 0).then_some(Value::Amount(metadata.held_credit))
            }),
        ),
        (
            "held_credit_excesses\0",
            describe_column(Value::Null, &|metadata| {
                (metadata.held_credit_excess > 0)
                    .then(|| metadata.held_credit_excess.to_le_bytes()[..].to_value())
            }),
        ),
        (
            "credit_holds\0",
            describe_column(Value::Null, &|metadata| metadata.hold_reason.map(describe_hold)),
        ),
    ];
    // `map!` would copy each column.
    map! { height }
        .with_fields(Value::Map(columns.map(|(name, column)| (name.into(), column)).into()))
}

impl ToValue for Records {
    fn to_value(&self) -> Value {
        describe_records(self.height, &self.keys, &self.records)
    }
}

impl ToValue for WatchBlock {
    fn to_value(&self) -> Value {
        let records = describe_records(self.height, &self.keys, &self.records);
        let fields = map! { height: self.height, delegations: self.delegations };
        fields.with_fields(Value::Map(vec![("records\0".into(), records)]))
    }
}

impl ToValue for State {
    fn to_value(&self) -> Value {
        let versions = self.values.iter().zip(&self.versions);
        map! {
            delegation: self.delegation,
            sequence: self.sequence,
            keys: self.keys,
            prefixes: to_items(self.key_table.iterate_prefixes()),
            values: to_items(self.values.iter()),
            versions: to_items(versions.map(|(value, version)| value.and(Some(version)))),
        }
    }
}

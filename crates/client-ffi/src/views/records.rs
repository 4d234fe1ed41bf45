//! Records, as parallel lists in the order of their keys.

use leasehold_client::protocol::{self, Height, KeyList, Version, WatchBlock};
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

fn describe_records(height: Height, keys: &dyn ToValue, records: &protocol::Records) -> Value {
    let locks = records
        .metadata
        .iter()
        .map(|metadata| metadata.delegation.map(|(number, sequence)| map! { number, sequence }));
    let excesses = records.metadata.iter().map(|item| match item.held_credit_excess {
        0 => Value::Null,
        excess => excess.to_le_bytes()[..].to_value(),
    });
    let holds = records.metadata.iter().map(|metadata| {
        metadata.hold_reason.map(|hold| {
            map! { reason: hold.get_name(), delegation: hold.get_delegation(), until_height: hold.get_deadline() }
        })
    });
    map! {
        height,
        keys,
        values: to_items(records.values.iter()),
        versions: to_items(records.metadata.iter().map(|metadata| metadata.version)),
        delegations: to_items(locks),
        private: to_items(records.metadata.iter().map(|item| item.is_private)),
        held_credits: to_items(records.metadata.iter().map(|item| Value::Amount(item.held_credit))),
        held_credit_excesses: to_items(excesses),
        credit_holds: to_items(holds),
    }
}

impl ToValue for Records {
    fn to_value(&self) -> Value {
        describe_records(self.height, &self.keys, &self.records)
    }
}

impl ToValue for WatchBlock {
    fn to_value(&self) -> Value {
        let records = describe_records(self.height, &self.keys, &self.records);
        map! { height: self.height, records, delegations: self.delegations }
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

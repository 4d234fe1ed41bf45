//! The arguments that describe a token.

use leasehold_client::protocol::limits::MAX_RECORD_BYTES;
use leasehold_client::protocol::{Action, OperationKind};
use leasehold_client::{KeySet, Result, Rule, TokenOptions};

use crate::arguments::{Arguments, FromValue, create_type_error};
use crate::value::Value;

pub fn read_token_options(arguments: &mut Arguments) -> Result<TokenOptions> {
    let mut options = TokenOptions {
        keys: arguments.take("keys")?,
        operations: arguments.take("operations")?,
        readable: arguments.take("readable")?,
        ..TokenOptions::default()
    };
    arguments.take_into("rules", &mut options.rules)?;
    arguments.take_into("filter_only", &mut options.is_filter_only)?;
    arguments.take_into("may_read_private", &mut options.may_read_private)?;
    arguments.take_into("may_finish", &mut options.may_finish)?;
    arguments.take_into("may_call", &mut options.may_call)?;
    arguments.take_into("may_send", &mut options.may_send)?;
    arguments.take_into("max_bytes", &mut options.max_bytes)?;
    arguments.take_into("transactions_per_second", &mut options.transactions_per_s)?;
    arguments.take_into("bytes_per_second", &mut options.bytes_per_s)?;
    arguments.take_into("validity_ms", &mut options.validity)?;
    Ok(options)
}

impl FromValue for OperationKind {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        Ok(match &*String::from_value(value, name)? {
            "patch" => Self::Patch,
            "put" => Self::Put,
            "delete" => Self::Delete,
            "add" => Self::Add,
            "transfer" => Self::Transfer,
            // Every token allows guards.
            "expectValue" | "expectVersion" | "expectAbsent" => Self::ExpectValue,
            _ => return Err(create_type_error(name, "a list of patch, put, delete and add")),
        })
    }
}

fn read_key_set(fields: &mut Arguments) -> Result<KeySet> {
    let mut set = KeySet::default();
    fields.take_into("keys", &mut set.keys)?;
    fields.take_into("prefixes", &mut set.prefixes)?;
    Ok(set)
}

/// A list of keys, or a map with `keys` and `prefixes`.
impl FromValue for KeySet {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        if !matches!(value, Value::Map(_)) {
            return Vec::<String>::from_value(value, name).map(Self::from);
        }
        let fields = &mut Arguments::from_value(value, name)?;
        let set = read_key_set(fields)?;
        fields.check_empty().map(|()| set)
    }
}

/// An unknown field is always an error here, because a misspelt `end` would allow more.
impl FromValue for Rule {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let fields = &mut Arguments::from_value(value, name)?;
        let keys = read_key_set(fields)?;
        let action = match &*fields.take::<String>("allow")? {
            "patch" => Action::Patch {
                start: fields.take_or("start", 0)?,
                end: fields.take_or("end", MAX_RECORD_BYTES as u32)?,
            },
            "put" => Action::Put,
            "delete" => Action::Delete,
            "release" => Action::Release,
            "increase" => Action::Increase { offset: fields.take_or("offset", 0)? },
            "decrease" => Action::Decrease { offset: fields.take_or("offset", 0)? },
            "transfer" => Action::Transfer {
                offset: fields.take_or("offset", 0)?,
                targets: fields.take("to")?,
                target_offset: fields.take_or("target_offset", 0)?,
            },
            _ => {
                let expected = "patch, put, delete, release, increase, decrease or transfer";
                return Err(create_type_error("allow", expected));
            }
        };
        fields.check_empty().map(|()| Self { keys, action })
    }
}

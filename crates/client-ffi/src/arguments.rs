//! Reads the arguments of a call from its value tree.

use std::time::Duration;

use leasehold_client::protocol::{
    ChainId, DelegationNumber, Height, KeyList, PrincipalId, TransactionId,
};
use leasehold_client::{Result, Transaction};

use crate::create_invalid_error;
use crate::operations::decode_transaction;
use crate::value::{FieldName, Value};

/// The fields of a map that have not been taken.
#[derive(Default)]
pub struct Arguments(Vec<(FieldName, Value)>);

impl Arguments {
    pub fn new(input: Value) -> Result<Self> {
        Self::from_value(input, "the input")
    }

    /// Takes an argument. An absent one counts as null, which only an `Option` accepts.
    pub fn take<T: FromValue>(&mut self, name: &str) -> Result<T> {
        T::from_value(self.take_value(name), name)
    }

    pub fn take_or<T: FromValue>(&mut self, name: &str, default: T) -> Result<T> {
        Ok(self.take::<Option<T>>(name)?.unwrap_or(default))
    }

    /// Takes an optional argument into `target`, which has its default.
    pub fn take_into<T: FromValue>(&mut self, name: &str, target: &mut T) -> Result<()> {
        if let Some(value) = self.take(name)? {
            *target = value;
        }
        Ok(())
    }

    fn take_value(&mut self, name: &str) -> Value {
        let index = self.0.iter().position(|(field, _)| field.strip_suffix('\0') == Some(name));
        index.map_or(Value::Null, |index| self.0.swap_remove(index).1)
    }

    /// Fails if an argument was not taken, because a misspelt option would have no effect.
    pub fn check_empty(&self) -> Result<()> {
        self.0.first().map_or(Ok(()), |(name, _)| {
            let name = name.trim_end_matches('\0');
            Err(create_invalid_error(format!("the argument {name:?} is unknown")))
        })
    }
}

pub trait FromValue: Sized {
    /// `name` is that of the argument, for the error.
    fn from_value(value: Value, name: &str) -> Result<Self>;
}

pub fn create_type_error(name: &str, expected: &str) -> leasehold_client::Error {
    create_invalid_error(format!("{name} must be {expected}"))
}

impl FromValue for Value {
    fn from_value(value: Value, _: &str) -> Result<Self> {
        Ok(value)
    }
}

impl FromValue for Arguments {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        match value {
            Value::Map(fields) => Ok(Self(fields)),
            Value::Null => Ok(Self::default()),
            _ => Err(create_type_error(name, "a map")),
        }
    }
}

impl<T: FromValue> FromValue for Option<T> {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        match value {
            Value::Null => Ok(None),
            value => T::from_value(value, name).map(Some),
        }
    }
}

impl<T: FromValue> FromValue for Vec<T> {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let Value::List(items) = value else { return Err(create_type_error(name, "a list")) };
        items.into_iter().map(|item| T::from_value(item, name)).collect()
    }
}

impl FromValue for bool {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        match value {
            Value::Boolean(boolean) => Ok(boolean),
            _ => Err(create_type_error(name, "a boolean")),
        }
    }
}

fn read_integer(value: Value, name: &str, limit: u64) -> Result<u64> {
    match value {
        Value::Integer(size) if size > limit => {
            let subject = name.to_owned();
            Err(leasehold_client::protocol::Error::TooLarge { subject, size, limit }.into())
        }
        Value::Integer(integer) => Ok(integer),
        _ => Err(create_type_error(name, "an integer")),
    }
}

macro_rules! convert_integers {
    ($($target:ty = $convert:path: $integer:ty),* $(,)?) => {$(
        impl FromValue for $target {
            fn from_value(value: Value, name: &str) -> Result<Self> {
                Ok($convert(read_integer(value, name, <$integer>::MAX as u64)? as $integer))
            }
        }
    )*};
}
convert_integers! {
    u8 = u8::from: u8,
    u32 = u32::from: u32,
    u64 = u64::from: u64,
    usize = usize::from: usize,
    Duration = Duration::from_millis: u64,
    DelegationNumber = DelegationNumber: u64,
    Height = Height: u64,
    PrincipalId = PrincipalId: u32,
}

impl FromValue for String {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let text = if let Value::Text(_) = value { value.get_bytes() } else { None };
        (text.and_then(|text| str::from_utf8(text).ok()).map(str::to_owned))
            .ok_or_else(|| create_type_error(name, "text in UTF-8"))
    }
}

impl FromValue for KeyList {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        Ok(Self::new(Vec::<String>::from_value(value, name)?)?)
    }
}

impl FromValue for Transaction {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let Value::Bytes(encoding) = value else { return Err(create_type_error(name, "bytes")) };
        decode_transaction(&encoding)
    }
}

/// Accepts the bytes, or their hexadecimal text. The error quotes nothing: they may be a secret.
impl<const LENGTH: usize> FromValue for [u8; LENGTH] {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let mut array = [0; LENGTH];
        read_array(value, name, &mut array).map(|()| array)
    }
}

fn read_array(value: Value, name: &str, array: &mut [u8]) -> Result<()> {
    match value {
        Value::Bytes(bytes) if bytes.len() == array.len() => {
            array.copy_from_slice(&bytes);
            Ok(())
        }
        value => {
            let text = String::from_value(value, name)?;
            hex::decode_to_slice(text.trim_start_matches('\u{feff}').trim(), array).map_err(|_| {
                create_type_error(name, &format!("{} hexadecimal digits", 2 * array.len()))
            })
        }
    }
}

impl FromValue for ChainId {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        FromValue::from_value(value, name).map(Self)
    }
}

impl FromValue for leasehold_client::protocol::ProgramHash {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        FromValue::from_value(value, name).map(Self)
    }
}

impl FromValue for Box<[u8]> {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        let Value::Bytes(bytes) = value else { return Err(create_type_error(name, "bytes")) };
        Ok(bytes[..].into())
    }
}

impl FromValue for TransactionId {
    fn from_value(value: Value, name: &str) -> Result<Self> {
        FromValue::from_value(value, name).map(Self)
    }
}

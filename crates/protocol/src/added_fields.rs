//! Lets a released struct gain fields without a change of its released encodings.
//!
//! The tag of one `Option` field, which is 0 or 1 in a released encoding, is 2 if any added field
//! differs from its default. The option then follows, with a byte string of the added fields up to
//! the last such one. So a value that an earlier release could express keeps its bytes and digests
//! in every row, receipt, feed event and transaction, and a reader skips the fields that it lacks.

use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::wire::append_value;

/// Implements `Serialize` and `Deserialize` for a struct, in place of their derivation.
///
/// `released` has the fields in the order of their encoding, with one `Option` field between the
/// brackets. `added` may only grow at its end. Its fields implement `Default` and `PartialEq`.
#[macro_export]
macro_rules! define_layout {
    ($name:ident {
        released: [$($before:ident),*] $option:ident [$($after:ident),*],
        $(skipped: [$($skipped:ident),*],)?
        added: [$($added:ident,)*],
    }) => {
        impl $name {
            /// Returns no bytes if all added fields have their defaults.
            pub fn encode_added_fields(&self) -> Vec<u8> {
                let fields: &[&dyn $crate::added_fields::AddedField] = &[$(&self.$added),*];
                $crate::added_fields::encode_fields(fields)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let option = $crate::added_fields::ExtensibleOption::new(
                    self.$option.as_ref(),
                    self.encode_added_fields(),
                );
                use serde::ser::SerializeTuple;
                let field_count = [$(stringify!($before),)* "" $(, stringify!($after))*].len();
                let mut fields = serializer.serialize_tuple(field_count)?;
                $(fields.serialize_element(&self.$before)?;)*
                fields.serialize_element(&option)?;
                $(fields.serialize_element(&self.$after)?;)*
                fields.end()
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            #[allow(non_camel_case_types, unused_variables)]
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                // Each field's type is inferred, through a type parameter of the same name.
                #[derive(serde::Deserialize)]
                struct $name<$($before,)* $option, $($after,)* $($added,)*> {
                    $($before: $before,)* $option: $option, $($after: $after,)* $($added: $added,)*
                }
                let $name { $($before,)* $option, $($after,)* $($added,)* } =
                    serde::Deserialize::deserialize(deserializer)?;
                let ($option, encoding) = $crate::added_fields::ExtensibleOption::into_parts($option);
                let input = &mut &encoding[..];
                $(let $added = $crate::added_fields::Placeholder::take_field($added, input)
                    .map_err(serde::de::Error::custom)?;)*
                Ok(Self {
                    $($before,)* $option, $($after,)* $($added,)* $($($skipped: Default::default(),)*)?
                })
            }
        }
    };
}

#[derive(Serialize, Deserialize)]
pub enum ExtensibleOption<T> {
    None,
    Some(T),
    Extended(Option<T>, Vec<u8>),
}

impl<T> ExtensibleOption<T> {
    #[inline]
    pub fn new(option: Option<T>, added_fields: Vec<u8>) -> Self {
        match added_fields.is_empty() {
            true => option.map_or(Self::None, Self::Some),
            false => Self::Extended(option, added_fields),
        }
    }

    #[inline]
    pub fn into_parts(self) -> (Option<T>, Vec<u8>) {
        match self {
            Self::None => (None, Vec::new()),
            Self::Some(value) => (Some(value), Vec::new()),
            Self::Extended(option, added_fields) => (option, added_fields),
        }
    }
}

pub trait AddedField {
    fn is_default(&self) -> bool;
    fn append_encoding(&self, output: &mut Vec<u8>);
}

impl<T: Default + PartialEq + Serialize> AddedField for T {
    fn is_default(&self) -> bool {
        *self == T::default()
    }

    fn append_encoding(&self, output: &mut Vec<u8>) {
        append_value(output, self);
    }
}

#[inline]
pub fn encode_fields(fields: &[&dyn AddedField]) -> Vec<u8> {
    let field_count =
        fields.iter().rposition(|field| !field.is_default()).map_or(0, |last| last + 1);
    let mut output = Vec::new();
    fields[..field_count].iter().for_each(|field| field.append_encoding(&mut output));
    output
}

/// Stands for an added field among the released ones. It has no bytes, and shows the field's type
/// to the format pins.
pub struct Placeholder<T>(PhantomData<T>);

impl<T: Default + DeserializeOwned> Placeholder<T> {
    pub fn take_field(self, input: &mut &[u8]) -> Result<T, &'static str> {
        if input.is_empty() {
            return Ok(T::default());
        }
        let value;
        (value, *input) = postcard::take_from_bytes(input).map_err(|_| "invalid added field")?;
        Ok(value)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Placeholder<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_unit_struct("Placeholder", Self(PhantomData))
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for Placeholder<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a unit")
    }

    fn visit_unit<E>(self) -> Result<Self, E> {
        Ok(self)
    }

    /// Only the tracer of the format pins calls this.
    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(|_| self)
    }
}

#[cfg(test)]
mod tests {
    use crate::wire::{decode_value, encode_value};

    #[derive(Debug, PartialEq)]
    struct Second {
        id: u64,
        region: Option<String>,
        weight: u8,
        timeout_ms: u32,
    }
    define_layout!(Second { released: [id] region [weight], added: [timeout_ms,], });

    #[derive(Debug, PartialEq)]
    struct Third {
        id: u64,
        region: Option<String>,
        weight: u8,
        timeout_ms: u32,
        zones: Vec<String>,
    }
    define_layout!(Third { released: [id] region [weight], added: [timeout_ms, zones,], });

    #[test]
    fn a_value_keeps_the_encoding_of_the_first_release_that_can_express_it() {
        for region in [None, Some("west".to_owned())] {
            let first_encoding = encode_value(&(300_u64, &region, 7_u8));
            let mut third =
                Third { id: 300, region: region.clone(), weight: 7, timeout_ms: 0, zones: vec![] };
            assert_eq!(encode_value(&third), first_encoding);
            assert_eq!(decode_value::<Third>(&first_encoding).unwrap(), third);

            third.timeout_ms = 500;
            let second = Second { id: 300, region, weight: 7, timeout_ms: 500 };
            assert_eq!(encode_value(&third), encode_value(&second));
            assert_eq!(decode_value::<Third>(&encode_value(&second)).unwrap(), third);
        }
    }

    #[test]
    fn a_reader_skips_the_fields_that_it_lacks() {
        let third =
            Third { id: 1, region: None, weight: 7, timeout_ms: 0, zones: vec!["a".into()] };
        let encoding = encode_value(&(&third, 9_u8));
        let second = Second { id: 1, region: None, weight: 7, timeout_ms: 0 };
        assert_eq!(decode_value(&encoding), Ok((second, 9_u8)));
        assert_eq!(decode_value(&encoding), Ok((third, 9_u8)));
    }
}

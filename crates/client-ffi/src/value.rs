//! The trees in which requests, results and notices cross the ABI.

use std::borrow::Cow;

/// A field's name, with a terminating zero for C.
pub type FieldName = Cow<'static, str>;

/// A node of a value tree.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Value {
    #[default]
    Null,
    Boolean(bool),
    /// A counter or an identifier, which a double represents exactly.
    Integer(u64),
    /// An integer that can use all 64 bits.
    Amount(u64),
    /// UTF-8, with a terminating zero for C. A caller's text is validated when it is used.
    Text(Vec<u8>),
    Bytes(Vec<u8>),
    List(Vec<Value>),
    Map(Vec<(FieldName, Value)>),
}

impl Value {
    pub fn from_text(text: &[u8]) -> Self {
        Self::Text([text, b"\0"].concat())
    }

    pub fn from_items<T: ToValue>(items: impl IntoIterator<Item = T>) -> Self {
        Self::List(items.into_iter().map(|item| item.to_value()).collect())
    }

    /// Returns the contents of a text without its terminator, or those of a byte string.
    pub fn get_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Text(text) => Some(&text[..text.len() - 1]),
            Self::Bytes(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// Joins two maps.
    pub fn with_fields(mut self, other: Self) -> Self {
        if let (Self::Map(fields), Self::Map(other_fields)) = (&mut self, other) {
            fields.extend(other_fields);
        }
        self
    }

    /// Not generic and not inlined, which keeps each use of `map!` small.
    #[inline(never)]
    pub fn from_fields(fields: &[(&'static str, &dyn ToValue)]) -> Self {
        Self::Map(fields.iter().map(|&(name, item)| (name.into(), item.to_value())).collect())
    }
}

/// Builds a map, with the syntax of a struct expression.
macro_rules! map {
    ($($name:ident $(: $item:expr)?),* $(,)?) => {
        $crate::value::Value::from_fields(&[
            $((concat!(stringify!($name), "\0"), &map!(@item $name $($item)?))),*
        ])
    };
    (@item $name:ident) => { $name };
    (@item $name:ident $item:expr) => { $item };
}

/// Represents one variant of an enum that has data.
pub fn create_variant(name: &str, value: &dyn ToValue) -> Value {
    map! { type: name, value }
}

pub trait ToValue {
    fn to_value(&self) -> Value;
}

impl ToValue for Value {
    fn to_value(&self) -> Value {
        self.clone()
    }
}

impl ToValue for () {
    fn to_value(&self) -> Value {
        Value::Null
    }
}

impl ToValue for bool {
    fn to_value(&self) -> Value {
        Value::Boolean(*self)
    }
}

macro_rules! convert_integers {
    ($($integer:ty),*) => {$(
        impl ToValue for $integer {
            fn to_value(&self) -> Value {
                Value::Integer((*self).into())
            }
        }
    )*};
}
convert_integers!(u8, u16, u32, u64);

impl ToValue for str {
    fn to_value(&self) -> Value {
        Value::from_text(self.as_bytes())
    }
}

impl ToValue for String {
    fn to_value(&self) -> Value {
        self.as_str().to_value()
    }
}

impl ToValue for [u8] {
    fn to_value(&self) -> Value {
        Value::Bytes(self.to_vec())
    }
}

impl<T: ToValue + ?Sized> ToValue for &T {
    fn to_value(&self) -> Value {
        (**self).to_value()
    }
}

impl<T: ToValue> ToValue for std::sync::Arc<T> {
    fn to_value(&self) -> Value {
        (**self).to_value()
    }
}

impl<T: ToValue> ToValue for Option<T> {
    fn to_value(&self) -> Value {
        self.as_ref().map_or(Value::Null, T::to_value)
    }
}

impl<T: ToValue> ToValue for Vec<T> {
    fn to_value(&self) -> Value {
        Value::from_items(self)
    }
}

/// A list that is converted only once, as a field of `map!`.
pub struct Items<I>(pub std::cell::Cell<Option<I>>);

pub fn to_items<I: IntoIterator<Item: ToValue>>(items: I) -> Items<I> {
    Items(Some(items).into())
}

impl<I: IntoIterator<Item: ToValue>> ToValue for Items<I> {
    fn to_value(&self) -> Value {
        self.0.take().map_or(Value::Null, Value::from_items)
    }
}

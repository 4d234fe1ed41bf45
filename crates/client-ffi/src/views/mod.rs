//! The values that the ABI returns. Their names are public, so they do not follow the wire format.

/// Converts each struct to a map of these fields.
macro_rules! convert_structs {
    ($($name:ty { $($field:ident),* $(,)? })*) => {$(
        impl ToValue for $name {
            fn to_value(&self) -> Value {
                map! { $($field: self.$field),* }
            }
        }
    )*};
}

mod changes;
mod errors;
mod ledger;
mod records;

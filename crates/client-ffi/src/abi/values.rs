//! Builds and reads value trees. A function that reads accepts a null pointer as the null value, and
//! returns zero or null for a value of another kind, so that calls can be nested.

use std::ffi::c_char;

use super::{to_slice, to_text, unbox_value};
use crate::value::Value;

#[repr(u32)]
pub enum ValueKind {
    Null,
    Boolean,
    /// A counter or an identifier, which a double represents exactly.
    Integer,
    /// An integer that can use all 64 bits.
    Amount,
    Text,
    Bytes,
    List,
    Map,
}

#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_boolean(boolean: bool) -> Box<Value> {
    Box::new(Value::Boolean(boolean))
}

#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_integer(integer: u64) -> Box<Value> {
    Box::new(Value::Integer(integer))
}

/// Copies `length` bytes of UTF-8.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_create_text(text: *const c_char, length: usize) -> Box<Value> {
    // SAFETY: the module's contract.
    Box::new(Value::from_text(unsafe { to_slice(text.cast(), length) }))
}

/// Copies `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_create_bytes(data: *const u8, length: usize) -> Box<Value> {
    // SAFETY: the module's contract.
    Box::new(Value::Bytes(unsafe { to_slice(data, length) }.to_vec()))
}

#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_list() -> Box<Value> {
    Box::new(Value::List(Vec::new()))
}

#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_map() -> Box<Value> {
    Box::new(Value::Map(Vec::new()))
}

/// Appends `item` to `list`, which then owns it.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_append_item(list: Option<&mut Value>, item: Option<Box<Value>>) {
    if let Some(Value::List(items)) = list {
        items.push(unbox_value(item));
    }
}

/// Adds or replaces the field `name` of `map`, which then owns `item`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_set_field(
    map: Option<&mut Value>,
    name: *const c_char,
    item: Option<Box<Value>>,
) {
    if let Some(Value::Map(fields)) = map {
        // SAFETY: the module's contract.
        let name = unsafe { to_text(name) }.into_owned() + "\0";
        fields.retain(|(field, _)| *field != name);
        fields.push((name.into(), unbox_value(item)));
    }
}

/// Frees a tree that no other value or call owns.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_free_value(value: Option<Box<Value>>) {
    drop(value);
}

#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_kind(value: Option<&Value>) -> ValueKind {
    match value {
        None | Some(Value::Null) => ValueKind::Null,
        Some(Value::Boolean(_)) => ValueKind::Boolean,
        Some(Value::Integer(_)) => ValueKind::Integer,
        Some(Value::Amount(_)) => ValueKind::Amount,
        Some(Value::Text(_)) => ValueKind::Text,
        Some(Value::Bytes(_)) => ValueKind::Bytes,
        Some(Value::List(_)) => ValueKind::List,
        Some(Value::Map(_)) => ValueKind::Map,
    }
}

/// Returns an integer or an amount, or 1 for true.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_integer(value: Option<&Value>) -> u64 {
    match value {
        Some(&Value::Integer(integer) | &Value::Amount(integer)) => integer,
        Some(&Value::Boolean(boolean)) => boolean.into(),
        _ => 0,
    }
}

/// Returns the contents of a byte string or of a text.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_bytes(value: Option<&Value>) -> *const u8 {
    value.and_then(Value::get_bytes).map_or(std::ptr::null(), <[u8]>::as_ptr)
}

/// Returns a text with a terminating zero, or an empty string for a value of another kind.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_text(value: Option<&Value>) -> *const c_char {
    match value {
        Some(Value::Text(text)) => text.as_ptr().cast(),
        _ => c"".as_ptr(),
    }
}

/// Returns the number of bytes, items or fields.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_length(value: Option<&Value>) -> usize {
    match value {
        Some(Value::List(items)) => items.len(),
        Some(Value::Map(fields)) => fields.len(),
        _ => value.and_then(Value::get_bytes).map_or(0, <[u8]>::len),
    }
}

/// Returns an item of a list, or the value of a map's field.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_item(value: Option<&Value>, index: usize) -> Option<&Value> {
    match value? {
        Value::List(items) => items.get(index),
        Value::Map(fields) => fields.get(index).map(|(_, item)| item),
        _ => None,
    }
}

/// In a map that the library returned, the name stays valid for as long as the library is loaded.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_field_name(map: Option<&Value>, index: usize) -> *const c_char {
    match map {
        Some(Value::Map(fields)) if index < fields.len() => fields[index].0.as_ptr().cast(),
        _ => std::ptr::null(),
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_get_field(
    map: Option<&Value>,
    name: *const c_char,
) -> Option<&Value> {
    let Value::Map(fields) = map? else { return None };
    // SAFETY: the module's contract.
    let name = unsafe { to_text(name) };
    fields.iter().find(|(field, _)| field.strip_suffix('\0') == Some(&name)).map(|(_, item)| item)
}

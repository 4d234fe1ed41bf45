//! The exported functions. `clients/c/include/leasehold.h` is generated from them.
//!
//! Every function has the same safety contract: a pointer to an object came from this library and
//! has not been freed, a pointer with a length has that many readable bytes, and a string without a
//! length ends with a zero. A null pointer is always allowed.
#![allow(clippy::missing_safety_doc, reason = "the contract above covers every function")]

mod boundary;
mod client;
mod fork;
mod hosted;
#[cfg(not(target_family = "wasm"))]
mod native;
#[cfg(not(target_family = "wasm"))]
mod transactions;
mod values;
#[cfg(target_family = "wasm")]
mod wasm;

use std::borrow::Cow;
use std::ffi::{CStr, c_char};

use crate::value::Value;

/// A null pointer is an empty slice.
unsafe fn to_slice<'a>(data: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: `data` has `length` readable bytes, by the module's contract.
    if data.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(data, length) } }
}

/// A null pointer is an empty string.
unsafe fn to_text<'a>(text: *const c_char) -> Cow<'a, str> {
    // SAFETY: `text` ends with a zero, by the module's contract.
    if text.is_null() { "".into() } else { unsafe { CStr::from_ptr(text) }.to_string_lossy() }
}

/// A null pointer is the null value.
fn unbox_value(value: Option<Box<Value>>) -> Value {
    value.map_or(Value::Null, |value| *value)
}

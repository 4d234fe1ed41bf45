//! The C ABI of the Leasehold SDK, built as a shared library and as a WebAssembly module without
//! imports.
//!
//! Requests, results and notices are trees of [`value::Value`], so the exported functions do not
//! change with the features: a new request is one arm in `calls`, and a new field or notice is one
//! line in `views`. Only the hot path has a fixed layout: a transaction's operations, and the
//! events that acknowledge it. The calls run the Rust SDK's async API, so every language behaves
//! alike.

#[macro_use]
mod value;

#[allow(unsafe_code, reason = "a C caller passes raw pointers")]
mod abi;
mod arguments;
mod calls;
mod event;
mod handle;
mod operations;
mod session;
mod views;

use leasehold_client::{Error, protocol};

fn create_invalid_error(message: impl Into<String>) -> Error {
    protocol::Error::Invalid(message.into()).into()
}

//! What a running cluster refuses. The tests speak the wire protocol, because the SDK would not
//! send most of this.

mod bad_input;
mod fixture;
mod flood;
mod https;
mod largest_requests;
mod tokens;
mod transactions;
#[path = "../common/websocket.rs"]
mod websocket;

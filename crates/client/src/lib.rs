//! The Rust SDK of Leasehold.
//!
//! [`Client`] reads and writes the ledger, and creates [`Delegation`] handles, which apply
//! transactions on an executor. The protocol logic is in `leasehold-client-core`.

mod api;
mod driver;

pub use api::*;
pub use driver::Host;
pub use leasehold_client_core::{
    ChangeBatch, ClientOptions, Committed, Conflict, ConnectionState, Error, Event, HandleOptions,
    NodeChoice, ReadOptions, Record, RecordingFrame, Records, RequestOptions, Result, Rollback,
    Started, State, Submitted, Transaction, TransactionBuffer, TransactionNumber, Update,
};
#[cfg(feature = "native")]
pub use leasehold_config::Profile;
pub use leasehold_protocol as protocol;
pub use leasehold_protocol::{KeySet, Recipients, Rule, TokenOptions};

//! The Rust SDK of Leasehold.
//!
//! [`Client`] reads and writes the ledger, and creates [`Delegation`] handles, which apply
//! transactions on an executor. All protocol logic is in [`core`], which does no I/O.

mod api;
pub mod core;
mod driver;
mod error;
mod event;
mod options;
mod state;
mod transaction;

pub use api::*;
pub use error::*;
pub use event::*;
pub use leasehold_config::Profile;
pub use leasehold_protocol as protocol;
pub use leasehold_protocol::{KeySet, Rule, TokenOptions};
pub use options::*;
pub use state::*;
pub use transaction::*;

//! The protocol logic of every Leasehold SDK. It has no I/O, clock or entropy of its own, so it
//! also builds for WebAssembly and runs in the simulator. [`Core`] describes how a driver calls it.

mod core;
mod error;
mod event;
mod options;
mod state;
mod transaction;

pub use error::*;
pub use event::*;
pub use options::*;
pub use state::*;
pub use transaction::*;

pub use self::core::*;

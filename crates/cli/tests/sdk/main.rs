//! The Rust SDK against real processes.

mod fixture;
mod handles;
mod ledger;
mod recovery;

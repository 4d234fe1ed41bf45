//! The Rust SDK against real processes.

mod documentation;
mod fixture;
mod handles;
mod ledger;
mod recovery;

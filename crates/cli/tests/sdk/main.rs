//! The Rust SDK against real processes.

mod authority;
mod documentation;
mod fixture;
mod handles;
mod ledger;
mod links;
mod payouts;
mod programs;
mod recovery;
mod released;

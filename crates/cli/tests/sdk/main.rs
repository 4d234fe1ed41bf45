//! The Rust SDK against real processes.

mod authority;
mod documentation;
mod fixture;
mod handles;
mod ledger;
mod links;
mod payouts;
mod recovery;
mod released;

//! Checks what clients sent and received against Leasehold's promises.
//!
//! This crate shares no code with the servers, so that a bug in them cannot hide in it. Its one
//! Leasehold dependency is the benchmark's game, which it runs natively.
//! It recomputes every value from the seed ([`Contents`]) and the client history ([`Event`]).

mod audience;
mod blocks;
mod check;
mod checker;
mod contents;
mod heights;
mod history;
mod holdings;
mod lineage;
mod mirror;
mod program;
mod random;
mod ticks;
mod trace;
mod transactions;
mod violation;

pub use audience::{CopyCounts, compute_digest};
pub use blocks::*;
pub use checker::*;
pub use contents::*;
pub use history::*;
pub use mirror::*;
pub use ticks::*;
pub use trace::*;
pub use violation::*;

#[cfg(test)]
mod tests;

//! Checks what clients sent and received against Leasehold's promises.
//!
//! This crate depends on no other Leasehold crate, so a bug in the servers cannot hide in shared
//! code. It recomputes every value from the seed ([`Contents`]) and the client history ([`Event`]).

mod blocks;
mod check;
mod checker;
mod contents;
mod heights;
mod history;
mod holdings;
mod lineage;
mod random;
mod ticks;
mod trace;
mod transactions;
mod violation;

pub use blocks::*;
pub use checker::*;
pub use contents::*;
pub use history::*;
pub use ticks::*;
pub use trace::*;
pub use violation::*;

#[cfg(test)]
mod tests;

//! The executor: applies transactions to delegated records in memory, and checkpoints them.
//!
//! [`engine`] has all of the logic and no I/O. [`run_executor`] runs it on real sockets.

pub mod engine;
mod server;

pub use server::{COMPILER_COMMAND, run_compiler, run_executor};

//! The contract between ledger nodes, executors and clients.

mod time;

pub use time::Time;

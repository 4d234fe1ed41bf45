//! Runs the real consensus, ledger, executor and SDK logic in one thread, from a seed, under
//! faults, and checks the promises. Only sockets, disks, clocks and threads are simulated.

mod bandwidth;
mod checker;
mod client_node;
mod cluster;
mod context;
mod executor_node;
mod faults;
mod genesis;
mod ledger_node;
mod liveness;
mod network;
mod program;
mod replica_connections;
mod routes;
mod run;
mod suite;
mod workload;
mod world;

pub use context::Counters;
pub use run::{RunOptions, RunSummary, run_simulation};
pub use suite::{Failure, SuiteReport, run_seeds};

//! Runs the real consensus, ledger, executor and SDK logic in one thread, from a seed, under
//! faults, and checks the promises. Only sockets, disks, clocks and threads are simulated.

mod archive_links;
mod bandwidth;
mod checker;
mod client_node;
mod cluster;
mod context;
mod executor_node;
mod expiry_scenarios;
mod faults;
mod flows;
mod genesis;
mod ledger_node;
mod link_scenarios;
mod liveness;
mod network;
mod packet_filter;
mod presence_samples;
mod probes;
mod program;
mod replica_connections;
mod restart_point;
mod revoke_scenarios;
mod routes;
mod run;
mod suite;
mod upgrade;
mod workload;
mod world;

pub use context::Counters;
pub use expiry_scenarios::{ExecutorFailure, ExpiryScenario, run_expiry_scenario};
pub use link_scenarios::{LinkFault, LinkScenario, run_link_scenario};
pub use revoke_scenarios::{LedgerFault, PrimaryFault, RevokeScenario, run_revoke_scenario};
pub use run::{RunOptions, RunSummary, run_simulation};
pub use suite::{Failure, SuiteReport, run_seeds};

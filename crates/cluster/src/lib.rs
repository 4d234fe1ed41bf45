//! Generates deployments, and runs local clusters of real processes with injected faults.

mod certificates;
mod cluster;
mod connection;
pub mod deployment;
mod faults;
mod layout;
mod options;
mod ports;
mod process;
mod proxy;
mod readiness;
mod runtime;

pub use certificates::*;
pub use cluster::*;
pub use connection::*;
pub use options::*;
pub use process::{
    ResourceUsage, create_node_command, exit_with_parent, raise_open_file_limit, reserve_cores,
};
pub use proxy::{Endpoint, Partition};

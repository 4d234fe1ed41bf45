//! Runs local clusters of real processes with injected faults.

mod cluster;
mod datagram_proxy;
mod delay;
mod faults;
mod layout;
mod options;
mod ports;
mod process;
mod proxy;
mod proxy_threads;
mod readiness;
mod runtime;
mod socket_filters;

pub use cluster::*;
pub use delay::LinkDelay;
pub use options::*;
pub use process::ResourceUsage;
pub use proxy::{Endpoint, LinkFaults, Partition};
pub use socket_filters::supports_socket_filters;

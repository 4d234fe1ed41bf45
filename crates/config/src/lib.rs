//! The files that configure Leasehold: node configuration, client profiles, keys and genesis.
//!
//! A relative path in a file is relative to that file's directory. The `load` functions resolve it.

mod checks;
mod environment;
mod executor;
mod genesis;
mod keys;
mod last_principals;
mod ledger;
mod loader;
pub mod optional_duration;
mod profile;
mod relay;
mod writer;

pub use checks::trim_label;
pub use executor::*;
pub use genesis::*;
pub use keys::*;
pub use last_principals::*;
pub use leasehold_net::{IpNet, ListenerLimits, PublicTlsFiles, TlsFiles};
pub use ledger::{LedgerConfig, ReplicaAddress};
pub use loader::*;
pub use profile::*;
pub use relay::*;
pub use writer::*;

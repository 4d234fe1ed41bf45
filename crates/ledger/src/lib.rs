//! A ledger node: the threads and sockets around `leasehold-ledger-core`.
//!
//! Replication has its own threads. One thread runs the sequencer, and publishes each committed
//! block as an immutable view. Tokio tasks serve the clients from the latest view, and check the
//! signatures of what they pass to the sequencer.

mod active_version;
mod answer_budget;
mod archive;
mod connection;
mod disposal;
mod fair_permits;
mod first_state;
mod forwarded_listings;
mod genesis_cache;
mod handle;
mod http;
mod last_principals;
mod liveness_file;
mod liveness_thread;
mod loading;
mod merge_monitor;
mod merger;
mod metrics;
mod node;
mod offline;
mod operations;
mod prefault;
mod prefetcher;
mod published_digest;
mod relay_queue;
mod runtimes;
mod safe_stop;
mod scrubber;
mod sequencer_thread;
mod session_driver;
mod start_marker;
mod start_permit;
mod store_reads;
mod stores;
mod transport;
mod unsent_budget;
mod validator;

use handle::{NodeHandle, SubmitError};
pub use node::{Exit, run_ledger};
pub use offline::{load_last_state, write_recovery_stream};
pub use start_permit::permit_chain_start;

//! The driver of `leasehold-consensus`: the log on disk, snapshot files, and peer connections.
//!
//! The Raft thread does no I/O. Other threads write the log, read it back, and call the
//! application. Control and bulk connections have separate runtimes, so that encrypting or copying
//! a block never delays a heartbeat or a read.

mod files;
mod handshake;
mod raft_thread;
mod replication;
mod segment;
mod send_queue;
mod snapshot;
mod snapshot_stream;
mod snapshot_transfer;
mod storage;
mod transport;
mod versions;

pub use replication::{
    AgreedState, Application, DigestWriter, GossipHandler, Replication, ReplicationConfig,
    StateReceiver, StateSource, Unavailable,
};
pub use snapshot::{AttachedStore, DecisionHandler, STORE_PREFIX, SnapshotReader, WrittenSnapshot};
pub use storage::Storage;

/// Names the file and the cause.
pub type Error = std::io::Error;

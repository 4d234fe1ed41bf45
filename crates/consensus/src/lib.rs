//! Raft for the ledger, on raft-rs, without I/O. Entries are opaque bytes.
//!
//! [`Consensus`] adds what the library lacks: a safe restart from an old or empty disk,
//! asynchronous log writes and reads, batched linearizable reads, delivery of entries before
//! they commit, a comparison of their results, and read replicas that need no membership change.

mod agreement;
mod archive_handover;
mod commit_delay;
mod delivery;
mod digest_records;
mod election;
mod local;
mod log;
mod memory_disk;
mod message;
mod node;
mod ordering;
mod peers;
mod reads;
mod recovery;
mod routes;
mod stall;
mod types;
mod writes;

pub use digest_records::MAX_RECORDED_DIGESTS;
pub use memory_disk::MemoryDisk;
pub use message::{Body, ForwardMode, Message, RaftKind, RaftMessage};
pub use node::Consensus;
pub use reads::READ_BATCH_INTERVAL;
pub use routes::Routes;
pub use types::*;

//! The logic of a ledger node, without I/O, clocks or threads.
//!
//! The [`Sequencer`] turns consensus events into published [`View`]s and, while the node leads,
//! builds blocks. A [`Session`] serves one client connection from the latest view, and passes
//! [`Command`]s to the sequencer. A driver or a simulator connects the two.

mod builder;
mod class;
mod execution_timer;
mod forwarding;
mod leader;
mod listed_states;
mod liveness;
mod message;
mod peer_message;
mod prefetch;
mod prefetch_queue;
mod preview;
mod relay;
mod sequencer;
mod session;
mod unpublished;
mod upload_routes;
mod upload_sender;
mod upload_store;
mod validation;
mod versions;
mod view;
mod watch_backlog;

pub use builder::CpuClock;
pub use class::{Class, PerClass};
pub use leader::Step;
pub use liveness::{
    LIVENESS_RECORD_VERSION, Liveness, LivenessMonitor, LivenessOutput, RenewalOutput,
    RenewalReceiver,
};
pub use message::{Command, ConnectionId, Output, Requester};
pub use peer_message::is_relayed_submission;
pub use prefetch::{MAX_PREFETCH_KEYS, Prefetch};
pub use sequencer::Sequencer;
pub use session::{ReadBatchId, Session, Tokens, Transfers};
pub use upload_store::UploadStore;
pub use validation::Validation;
pub use versions::PeerVersions;
pub use view::{BlockRecord, ChargedTransaction, TransactionRecord, View};

//! The results of requests to the ledger.

use leasehold_protocol::{Answer, Effect, Height, NodeStatus, WatchBlock};

/// A transaction that took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submitted {
    pub height: Height,
    pub index: u32,
    pub effect: Effect,
}

/// The result of a request. A watch has any number of `Block` replies, and an error ends it.
#[derive(Clone, Debug)]
pub enum Reply {
    Answer(Height, Answer),
    Status(NodeStatus),
    Submitted(Submitted),
    Block(WatchBlock),
}

//! Where transactions are sent: to the leader, or through another voter while the leader seals blocks
//! but does not answer this client.

use std::time::Duration;

use leasehold_protocol::{Height, NodeIndex, Time};

/// The leader must have been silent for this long.
const RELAY_DELAY: Duration = Duration::from_secs(1);
/// It must also have committed this many blocks. A transaction that is relayed to a dead leader
/// stays unanswered, which delays any later refusal until its validity ends.
const RELAY_BLOCKS: u64 = 2;

/// A period in which a node has sent nothing, although the client has tried to reach it.
#[derive(Clone, Copy)]
pub(super) struct Outage {
    start_time: Time,
    /// The first height that another node reported during it.
    first_height: Option<Height>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Direct(NodeIndex),
    Relay(NodeIndex),
}

impl Outage {
    pub fn new(now: Time) -> Self {
        Self { start_time: now, first_height: None }
    }

    pub fn observe_height(&mut self, height: Height) {
        self.first_height.get_or_insert(height);
    }

    pub fn is_established(&self, now: Time) -> bool {
        now - self.start_time >= RELAY_DELAY
    }

    /// For the leader's outage. Its answers may wait behind uploads for `upload_time`.
    pub fn needs_relay(&self, now: Time, height: Height, upload_time: Duration) -> bool {
        self.is_established(now - upload_time)
            && self.first_height.is_some_and(|first| height >= first + RELAY_BLOCKS)
    }
}

impl Route {
    pub fn get_node(self) -> NodeIndex {
        let (Self::Direct(node) | Self::Relay(node)) = self;
        node
    }
}

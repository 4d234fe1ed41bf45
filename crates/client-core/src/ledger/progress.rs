//! Detects a node behind a load balancer that no longer receives blocks.

use std::time::Duration;

use leasehold_protocol::{Height, NodeRole, NodeStatus, Time};

/// A node whose statuses have shown one height this often, and for this long, may be cut off. Either
/// alone can result from a slow link.
const STALL_STATUS_COUNT: u32 = 6;

const STALL_DURATION: Duration = Duration::from_secs(2);

/// Whether the node at the other end of a connection still receives blocks.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    height: Height,
    start_time: Time,
    status_count: u32,
}

impl Progress {
    /// Returns whether the connection should be replaced, since the next may reach a better node.
    pub fn observe_status(&mut self, now: Time, status: &NodeStatus) -> bool {
        let height = if status.role == NodeRole::Recovering { Height::ZERO } else { status.height };
        if height != self.height || self.status_count == 0 {
            *self = Self { height, start_time: now, status_count: 0 };
        }
        self.status_count += 1;
        self.status_count >= STALL_STATUS_COUNT && now - self.start_time >= STALL_DURATION
    }
}

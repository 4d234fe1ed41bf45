//! Discards the Raft messages that the network has duplicated or reordered.
//!
//! Raft stays safe with them, but takes each for proof that its sender is reachable now. Old
//! heartbeats of a dead leader would restart the election timers, and old responses would pass the
//! quorum check of a leader that is cut off.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::{NodeIndex, Time};

use crate::{ProcessId, RaftKind, RaftMessage};

/// Bounds the memory for processes that have ended. A longer delay costs one election timeout.
const RETENTION_DURATION: Duration = Duration::from_secs(60);

/// Each kind has its own order, because some wait for a sync or use another connection.
#[derive(Default)]
pub(crate) struct MessageOrder {
    /// The greatest `RaftMessage::sequence`, and when it arrived.
    latest: BTreeMap<(NodeIndex, ProcessId, RaftKind), (u64, Time)>,
}

impl MessageOrder {
    /// Returns false if `message`, or a later one of its kind and process, has already arrived.
    pub(crate) fn accept_message(
        &mut self,
        now: Time,
        (from, process_id): (NodeIndex, ProcessId),
        message: &RaftMessage,
    ) -> bool {
        let key = (from, process_id, message.kind);
        let is_new = self.latest.get(&key).is_none_or(|&(latest, _)| latest < message.sequence);
        if is_new {
            self.latest.insert(key, (message.sequence, now));
        }
        is_new
    }

    pub(crate) fn remove_expired(&mut self, now: Time) {
        self.latest.retain(|_, (_, arrival_time)| now - *arrival_time < RETENTION_DURATION);
    }
}

//! Delays a commit until the nodes that are up to date have executed the entry.
//!
//! A linearizable read on a follower waits until that follower has executed every committed entry.
//! A quorum stores a block sooner than a node executes it, so without this delay the reads on all
//! followers would stall once per block. The leader holds the acknowledgements back, which Raft
//! cannot tell from a slow network. See `journal/read-latency.md`.

use std::time::Duration;

use leasehold_protocol::{NodeIndex, Time};

use crate::RaftMessage;
use crate::local::LocalNode;
use crate::peers::Peers;

/// What a slow or failed node can add to a commit. It then lags, and is no longer waited for.
/// It exceeds the time that a block of 20,000 modeled checkpoints takes to execute.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(160);

impl Peers {
    /// Returns the response to pass to raft-rs now, if any. A held one belongs to the peer's
    /// process, and is dropped with it.
    pub(crate) fn hold_append_response(
        &mut self,
        local: &mut LocalNode,
        from: NodeIndex,
        response: RaftMessage,
    ) -> Option<RaftMessage> {
        let advances_commit = local.is_leader()
            && response.term == local.raft.term
            && !response.is_rejection
            && response.index > local.raft.raft_log.committed;
        let Some(peer) = self.peers.get_mut(&from).filter(|_| advances_commit) else {
            return Some(response);
        };
        self.commit_deadline = self.commit_deadline.min(local.now + MAX_COMMIT_DELAY);
        // After a heartbeat the peer acknowledges the same index again, which must not end the delay.
        let index = response.index;
        peer.held_response.replace(response).filter(|previous| previous.index != index)
    }

    pub(crate) fn release_append_responses(&mut self, local: &mut LocalNode) {
        let held = self.peers.values().filter_map(|peer| peer.held_response.as_ref());
        let held_index = held.map(|response| response.index).min().unwrap_or(0);
        let executing = local.raft.raft_log.committed..held_index;
        if local.now < self.commit_deadline
            && self
                .peers
                .values()
                .any(|peer| executing.contains(&peer.execution.map_or(0, |it| it.position.index)))
        {
            return;
        }
        self.commit_deadline = Time::MAX;
        let responses: Vec<_> = (self.peers.iter_mut())
            .filter_map(|(node, peer)| {
                Some(peer.held_response.take()?.into_raft(*node, local.config.node))
            })
            .collect();
        responses.into_iter().for_each(|response| local.step_raft(response));
    }
}

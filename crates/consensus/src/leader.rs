//! What a leader does for its peers: barriers, replica subscriptions, pacing and transfer.

use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::{NodeIndex, Time};
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft::{Progress, StateRole};

use crate::message::to_raft_id;
use crate::node::{QUORUM, is_voter};
use crate::{
    Body, Consensus, LogIndex, LogPosition, PeerStatus, ProcessId, RaftKind, RaftMessage, Term,
};

pub(crate) const MAX_INFLIGHT_APPENDS: usize = 8;
/// raft-rs repeats an unanswered append after every heartbeat, which is too often for megabytes.
const APPEND_RETRY_INTERVAL: Duration = Duration::from_millis(300);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer that lacks more committed entries is not reported as current.
const MAX_CURRENT_LAG_ENTRIES: u64 = 3;

/// Describes the process of a peer from which this node last heard.
pub(crate) struct Peer {
    pub(crate) process_id: ProcessId,
    last_heard: Time,
    append_retry_time: Time,
    /// Appended after the first poll of this process arrived, and so after it started.
    barrier: Option<LogPosition>,
    awaits_barrier: bool,
    pub(crate) executed_index: LogIndex,
    pub(crate) held_response: Option<RaftMessage>,
}

impl Consensus {
    /// A new process may have lost entries that the old one acknowledged. A delayed message of the
    /// old process also resets the progress, which only costs a probe.
    pub(crate) fn observe_peer(&mut self, node: NodeIndex, process_id: ProcessId) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.process_id == process_id) {
            peer.last_heard = self.now;
            return;
        }
        let peer = Peer {
            process_id,
            last_heard: self.now,
            append_retry_time: Time::ZERO,
            barrier: None,
            awaits_barrier: false,
            executed_index: 0,
            held_response: None,
        };
        if self.peers.insert(node, peer).is_some() {
            self.reset_progress(node);
        }
    }

    fn reset_progress(&mut self, node: NodeIndex) {
        let next_index = self.get_log().get_last_index() + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(to_raft_id(node)) {
            *progress = Progress::new(next_index, MAX_INFLIGHT_APPENDS);
        }
    }

    fn get_progress(&self, node: NodeIndex) -> Option<&Progress> {
        self.raft.prs().get(to_raft_id(node))
    }

    pub(crate) fn is_responsive(&self, node: NodeIndex) -> bool {
        self.peers.get(&node).is_some_and(|peer| self.now - peer.last_heard < RESPONSE_TIMEOUT)
    }

    pub(crate) fn accepts_proposals(&self) -> bool {
        self.is_leader() && self.transfer_term != Some(self.raft.term)
    }

    pub(crate) fn request_barrier(&mut self, node: NodeIndex) {
        let term = self.raft.term;
        let position = LogPosition { term, index: self.get_log().get_last_index() + 1 };
        let accepts_proposals = self.accepts_proposals();
        let Some(peer) = self.peers.get_mut(&node).filter(|_| accepts_proposals) else { return };
        peer.awaits_barrier = true;
        if peer.barrier.is_none_or(|barrier| barrier.term != term) {
            peer.barrier = Some(position);
            self.append_entry(Bytes::new());
        }
    }

    pub(crate) fn answer_barriers(&mut self) {
        if !self.is_leader() {
            return;
        }
        for node in self.list_other_voters() {
            let Some(Peer { barrier: Some(barrier), awaits_barrier: true, .. }) =
                self.peers.get(&node)
            else {
                continue;
            };
            let barrier = *barrier;
            let has_stored = |voter| {
                self.get_progress(voter).is_some_and(|progress| progress.matched >= barrier.index)
            };
            let others = self.list_other_voters().filter(|voter| *voter != node);
            if barrier.term == self.raft.term
                && has_stored(self.config.node)
                && others.filter(|voter| has_stored(*voter)).count() + 1 >= QUORUM
            {
                self.peers.entry(node).and_modify(|peer| {
                    peer.awaits_barrier = false;
                    peer.append_retry_time = Time::ZERO;
                });
                self.send(node, Body::Minimum(barrier));
            }
        }
    }

    pub(crate) fn add_replica(&mut self, node: NodeIndex) {
        if self.get_progress(node).is_none() {
            self.change_learner(node, ConfChangeType::AddLearnerNode);
        }
    }

    fn change_learner(&mut self, node: NodeIndex, change_type: ConfChangeType) {
        let change =
            ConfChangeSingle { change_type, node_id: to_raft_id(node), ..Default::default() };
        self.raft
            .apply_conf_change(&ConfChangeV2 { changes: vec![change].into(), ..Default::default() })
            .expect("a change of one learner is valid");
    }

    pub(crate) fn tick_leader(&mut self) {
        while let Some((&node, _)) = self
            .peers
            .iter()
            .find(|(node, peer)| !is_voter(**node) && self.now - peer.last_heard > REPLICA_TIMEOUT)
        {
            self.peers.remove(&node);
            self.change_learner(node, ConfChangeType::RemoveNode);
        }
        let has_failed_transfer = !self.accepts_proposals() && self.raft.lead_transferee.is_none();
        if self.is_leader() && (has_failed_transfer || self.writes.is_backlogged()) {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    pub(crate) fn observe_sent(&mut self, to: NodeIndex, message: &RaftMessage) {
        if !message.entries.is_empty()
            && let Some(peer) = self.peers.get_mut(&to)
        {
            peer.append_retry_time = self.now + APPEND_RETRY_INTERVAL;
        }
        // The follower drives the transfer, and acknowledges the first offer that it can match.
        if message.kind == RaftKind::SnapshotOffer
            && let Some(progress) = self.raft.mut_prs().get_mut(to_raft_id(to))
        {
            progress.snapshot_failure();
            progress.become_probe();
            progress.pause();
        }
    }

    /// Counts the response for the quorum check alone if raft-rs would repeat an append too early.
    pub(crate) fn absorb_heartbeat_response(&mut self, from: NodeIndex, term: Term) -> bool {
        let is_early = self.raft.state == StateRole::Leader
            && self.raft.term == term
            && self.peers.get(&from).is_some_and(|peer| self.now < peer.append_retry_time);
        match self.raft.mut_prs().get_mut(to_raft_id(from)) {
            Some(progress) if is_early && progress.is_paused() => {
                progress.recent_active = true;
                true
            }
            _ => false,
        }
    }

    /// Continues the appends that waited for a disk read.
    pub(crate) fn resume_appends(&mut self) {
        if !self.is_leader() {
            return;
        }
        let last_index = self.get_log().get_last_index();
        let lagging_ids: Vec<u64> = (self.raft.prs().iter())
            .filter(|(id, progress)| **id != self.raft.id && progress.next_idx <= last_index)
            .map(|(id, _)| *id)
            .collect();
        lagging_ids.into_iter().for_each(|id| self.raft.send_append(id));
    }

    /// Hands the leadership to `target`, or to the best voter. Returns false, and has no effect,
    /// if this node does not lead or the target is not current. If the target does not take over
    /// within an election timeout, this node steps down.
    pub fn transfer_leadership(&mut self, now: Time, target: Option<NodeIndex>) -> bool {
        self.now = now;
        let successor = (self.list_peers().into_iter())
            .filter(|peer| is_voter(peer.node) && peer.is_current)
            .filter(|peer| target.is_none_or(|target| target == peer.node))
            .max_by_key(|peer| peer.matched_index);
        let Some(successor) = successor.filter(|_| self.accepts_proposals()) else { return false };
        self.transfer_term = Some(self.raft.term);
        self.step_raft(eraftpb::Message {
            msg_type: MessageType::MsgTransferLeader,
            from: to_raft_id(successor.node),
            ..Default::default()
        });
        self.advance();
        true
    }

    pub(crate) fn list_peers(&self) -> Vec<PeerStatus> {
        if !self.is_leader() {
            return Vec::new();
        }
        let replicas = self.peers.keys().copied().filter(|node| !is_voter(*node));
        let min_index = self.raft.raft_log.committed.saturating_sub(MAX_CURRENT_LAG_ENTRIES).max(1);
        let describe_peer = |node| {
            let matched_index = self.get_progress(node)?.matched;
            let barrier = self.peers.get(&node).and_then(|peer| peer.barrier);
            let is_current = self.is_responsive(node)
                && matched_index >= min_index
                && barrier.is_none_or(|at| at.term != self.raft.term || matched_index >= at.index);
            Some(PeerStatus { node, matched_index, is_current })
        };
        self.list_other_voters().chain(replicas).filter_map(describe_peer).collect()
    }
}

//! What a node knows of its peers, and a leader does for them: barriers, subscriptions and pacing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{NodeIndex, Time};
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft::{Progress, ProgressState};

use crate::local::{LocalNode, QUORUM, is_voter};
use crate::message::to_raft_id;
use crate::{
    AgreedDigest, Body, Execution, LogIndex, LogPosition, PeerStatus, ProcessId, RaftKind,
    RaftMessage, Term,
};

pub(crate) const MAX_INFLIGHT_APPENDS: usize = 8;
/// raft-rs repeats an unanswered append after every heartbeat, which is too often for megabytes.
const MAX_APPEND_RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// A small append is repeated sooner: with three voters connected, each loss delays the chain.
const MIN_APPEND_RETRY_INTERVAL: Duration = Duration::from_millis(40);
/// Between those limits, the repetitions to one peer use this bandwidth.
const APPEND_RETRY_BYTES_PER_MS: u64 = 200;
/// A peer that has lost an append needs all later ones again, so a larger append is sent only to a
/// peer whose log is known to precede it. A probe is repeated without its entries.
const MAX_PROBE_BYTES: u64 = 60_000;
/// How long one sign of a peer's progress counts.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer that lacks more committed entries is not reported as current.
pub(crate) const MAX_CURRENT_LAG_ENTRIES: u64 = 3;

/// Describes the process of a peer from which this node last heard.
pub(crate) struct Peer {
    last_heard: Time,
    append_retry_time: Time,
    /// Until then it counts as receiving or syncing the log.
    progress_deadline: Time,
    /// Appended after the first poll of this process arrived, and so after it started.
    barrier: Option<LogPosition>,
    awaits_barrier: bool,
    /// The report with the greatest position.
    pub(crate) execution: Option<Execution>,
    /// The synced digest with the greatest position.
    pub(crate) recorded: Option<AgreedDigest>,
    pub(crate) held_response: Option<RaftMessage>,
}

pub(crate) struct Peers {
    pub(crate) peers: BTreeMap<NodeIndex, Peer>,
    /// When the held append responses are released at the latest. `Time::MAX` without any.
    pub(crate) commit_deadline: Time,
    /// What the log keeps beyond `Config::retained_log_bytes`, for a peer that is catching up.
    pub(crate) catch_up_log_bytes: u64,
}

impl Peers {
    pub(crate) fn new() -> Self {
        Self { peers: BTreeMap::new(), commit_deadline: Time::MAX, catch_up_log_bytes: 0 }
    }

    /// A new process may have lost entries that the old one acknowledged. A delayed message of the
    /// old process also resets the progress, which only costs a probe.
    pub(crate) fn observe_peer(
        &mut self,
        local: &mut LocalNode,
        node: NodeIndex,
        process_id: ProcessId,
    ) {
        let is_known = local.peer_processes.insert(node, process_id) == Some(process_id);
        if let Some(peer) = self.peers.get_mut(&node).filter(|_| is_known) {
            peer.last_heard = local.now;
            return;
        }
        let peer = Peer {
            last_heard: local.now,
            append_retry_time: Time::ZERO,
            progress_deadline: Time::ZERO,
            barrier: None,
            awaits_barrier: false,
            execution: None,
            recorded: None,
            held_response: None,
        };
        if self.peers.insert(node, peer).is_some() {
            reset_progress(local, node);
        }
    }

    pub(crate) fn record_execution(
        &mut self,
        from: NodeIndex,
        execution: Execution,
        recorded: Option<AgreedDigest>,
    ) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        if peer.execution.is_none_or(|previous| previous.position <= execution.position) {
            peer.execution = Some(execution);
        }
        peer.recorded = peer.recorded.into_iter().chain(recorded).max_by_key(|it| it.position);
    }

    pub(crate) fn is_responsive(&self, local: &LocalNode, node: NodeIndex) -> bool {
        self.peers.get(&node).is_some_and(|peer| local.now - peer.last_heard < RESPONSE_TIMEOUT)
    }

    pub(crate) fn handle_progress(
        &mut self,
        local: &LocalNode,
        from: NodeIndex,
        is_receiving: bool,
    ) {
        let Some(peer) = self.peers.get_mut(&from).filter(|_| local.is_leader()) else { return };
        peer.progress_deadline = local.now + PROGRESS_TIMEOUT;
        if is_receiving {
            peer.append_retry_time = peer.progress_deadline;
        }
    }

    /// Returns the number of other voters that have the whole log, or are getting closer to it.
    pub(crate) fn count_working_voters(&self, local: &LocalNode) -> usize {
        let last_index = local.get_log().get_last_index();
        let is_working = |&node: &NodeIndex| {
            self.peers.get(&node).is_some_and(|peer| local.now < peer.progress_deadline)
                || get_progress(local, node).is_some_and(|progress| progress.matched == last_index)
        };
        local.list_other_voters().filter(is_working).count()
    }

    pub(crate) fn observe_append_response(
        &mut self,
        local: &mut LocalNode,
        from: NodeIndex,
        response: &RaftMessage,
    ) {
        if !local.is_leader() || response.term != local.raft.term || response.is_rejection {
            return;
        }
        let Some(progress) = local.raft.mut_prs().get_mut(to_raft_id(from)) else { return };
        if response.index > progress.matched {
            self.handle_progress(local, from, false);
        } else if progress.state == ProgressState::Probe && response.index + 1 == progress.next_idx
        {
            // raft-rs ignores the answer to an empty probe, which acknowledges nothing new.
            progress.become_replicate();
            local.raft.send_append(to_raft_id(from));
        }
    }

    pub(crate) fn request_barrier(&mut self, local: &mut LocalNode, node: NodeIndex) {
        let term = local.raft.term;
        let position = LogPosition { term, index: local.get_log().get_last_index() + 1 };
        let accepts_proposals = local.accepts_proposals();
        let Some(peer) = self.peers.get_mut(&node).filter(|_| accepts_proposals) else { return };
        peer.awaits_barrier = true;
        if peer.barrier.is_none_or(|barrier| barrier.term != term) {
            peer.barrier = Some(position);
            local.append_entry(Bytes::new());
        }
    }

    pub(crate) fn answer_barriers(&mut self, local: &mut LocalNode) {
        if !local.is_leader() {
            return;
        }
        for node in local.list_other_voters() {
            let Some(Peer { barrier: Some(barrier), awaits_barrier: true, .. }) =
                self.peers.get(&node)
            else {
                continue;
            };
            let barrier = *barrier;
            let has_stored = |voter| {
                get_progress(local, voter).is_some_and(|progress| progress.matched >= barrier.index)
            };
            let others = local.list_other_voters().filter(|voter| *voter != node);
            if barrier.term == local.raft.term
                && has_stored(local.config.node)
                && others.filter(|voter| has_stored(*voter)).count() + 1 >= QUORUM
            {
                self.peers.entry(node).and_modify(|peer| {
                    peer.awaits_barrier = false;
                    peer.append_retry_time = Time::ZERO;
                });
                local.send(node, Body::Minimum(barrier));
            }
        }
    }

    pub(crate) fn tick_leader(&mut self, local: &mut LocalNode, is_disk_backlogged: bool) {
        while let Some((&node, _)) = self
            .peers
            .iter()
            .find(|(node, peer)| !is_voter(**node) && local.now - peer.last_heard > REPLICA_TIMEOUT)
        {
            self.peers.remove(&node);
            local.peer_processes.remove(&node);
            change_learner(local, node, ConfChangeType::RemoveNode);
        }
        let restart_point = local.get_log().restart_point;
        let is_catching_up = |(&node, peer): (&NodeIndex, &Peer)| {
            local.now - peer.last_heard <= REPLICA_TIMEOUT
                && get_progress(local, node)
                    .is_some_and(|it| it.matched < restart_point.position.index)
        };
        self.catch_up_log_bytes = if local.is_leader() && self.peers.iter().any(is_catching_up) {
            // A link that can carry the load transfers a snapshot before the log grows by its size.
            restart_point.byte_count
        } else {
            0
        };
        let has_failed_transfer =
            !local.accepts_proposals() && local.raft.lead_transferee.is_none();
        if local.is_leader() && (has_failed_transfer || is_disk_backlogged) {
            local.raft.become_follower(local.raft.term, raft::INVALID_ID);
        }
    }

    /// Probes the voters whose acknowledgement a commit is waiting for. raft-rs does so only after
    /// a heartbeat's response, so four messages in a row would have to arrive.
    pub(crate) fn repeat_appends(&self, local: &mut LocalNode) {
        let last_index = local.get_log().get_last_index();
        if !local.is_leader() || local.raft.raft_log.committed == last_index {
            return;
        }
        for (&node, peer) in self.peers.iter().filter(|(node, _)| is_voter(**node)) {
            if self.is_responsive(local, node)
                && local.now >= peer.append_retry_time
                && peer.held_response.is_none()
                && let Some(progress) = local.raft.mut_prs().get_mut(to_raft_id(node))
                && progress.matched < last_index
            {
                progress.resume();
                local.raft.send_append(to_raft_id(node));
            }
        }
    }

    pub(crate) fn observe_sent(
        &mut self,
        local: &mut LocalNode,
        to: NodeIndex,
        message: &mut RaftMessage,
    ) {
        if !message.entries.is_empty()
            && let Some(peer) = self.peers.get_mut(&to)
        {
            let mut byte_count: u64 =
                message.entries.iter().map(|entry| entry.data.len() as u64).sum();
            if byte_count > MAX_PROBE_BYTES
                && get_progress(local, to).is_some_and(|it| it.state == ProgressState::Probe)
            {
                (message.entries, byte_count) = (Vec::new(), 0);
            }
            let interval = Duration::from_millis(byte_count / APPEND_RETRY_BYTES_PER_MS);
            peer.append_retry_time =
                local.now + interval.clamp(MIN_APPEND_RETRY_INTERVAL, MAX_APPEND_RETRY_INTERVAL);
        }
        // The follower drives the transfer, and acknowledges the first offer that it can match.
        if message.kind == RaftKind::SnapshotOffer
            && let Some(progress) = local.raft.mut_prs().get_mut(to_raft_id(to))
        {
            progress.snapshot_failure();
            progress.become_probe();
            progress.pause();
            message.commit_index = local.get_log().get_base_index();
        }
    }

    /// Counts the response for the quorum check alone if raft-rs would repeat an append too early, or
    /// would widen a full window, whose appends may still be queued for a slow link.
    pub(crate) fn absorb_heartbeat_response(
        &mut self,
        local: &mut LocalNode,
        from: NodeIndex,
        term: Term,
    ) -> bool {
        let is_current = local.is_leader() && local.raft.term == term;
        let Some(peer) = self.peers.get_mut(&from).filter(|_| is_current) else { return false };
        let Some(progress) = local.raft.mut_prs().get_mut(to_raft_id(from)) else { return false };
        progress.recent_active = true;
        if local.now < peer.append_retry_time {
            return true;
        }
        let (is_window_full, index) = (progress.ins.full(), progress.next_idx - 1);
        let Some(log_term) = local.get_log().get_term(index).filter(|_| is_window_full) else {
            return false;
        };
        // It arrives after the window's appends, so its rejection shows that one was lost.
        peer.append_retry_time = local.now + MAX_APPEND_RETRY_INTERVAL;
        local.raft.msgs.push(eraftpb::Message {
            msg_type: MessageType::MsgAppend,
            to: to_raft_id(from),
            term,
            log_term,
            index,
            commit: local.raft.raft_log.committed,
            ..Default::default()
        });
        true
    }

    /// Returns false if this node does not lead or `target` is not current.
    pub(crate) fn start_transfer(
        &mut self,
        local: &mut LocalNode,
        target: Option<NodeIndex>,
    ) -> bool {
        let successor = (self.list_peers(local).into_iter())
            .filter(|peer| is_voter(peer.node) && peer.is_current)
            .filter(|peer| target.is_none_or(|target| target == peer.node))
            .max_by_key(|peer| peer.matched_index);
        let Some(successor) = successor.filter(|_| local.accepts_proposals()) else { return false };
        local.transfer_term = Some(local.raft.term);
        local.step_raft(eraftpb::Message {
            msg_type: MessageType::MsgTransferLeader,
            from: to_raft_id(successor.node),
            ..Default::default()
        });
        true
    }

    /// Hands over to the first current voter after `previous`, in a cycle, and returns it.
    pub(crate) fn start_transfer_after(
        &mut self,
        local: &mut LocalNode,
        previous: NodeIndex,
    ) -> Option<NodeIndex> {
        (1..=VOTER_COUNT)
            .map(|offset| ((usize::from(previous) + offset) % VOTER_COUNT) as NodeIndex)
            .find(|&successor| self.start_transfer(local, Some(successor)))
    }

    /// Returns 0 for a peer that has reported no execution.
    pub(crate) fn get_executed_index(&self, node: NodeIndex) -> LogIndex {
        let execution = self.peers.get(&node).and_then(|peer| peer.execution);
        execution.map_or(0, |execution| execution.position.index)
    }

    pub(crate) fn list_peers(&self, local: &LocalNode) -> Vec<PeerStatus> {
        if !local.is_leader() {
            return Vec::new();
        }
        let replicas = self.peers.keys().copied().filter(|node| !is_voter(*node));
        let min_index =
            local.raft.raft_log.committed.saturating_sub(MAX_CURRENT_LAG_ENTRIES).max(1);
        let describe_peer = |node| {
            let matched_index = get_progress(local, node)?.matched;
            let barrier = self.peers.get(&node).and_then(|peer| peer.barrier);
            let execution = self.peers.get(&node).and_then(|peer| peer.execution);
            let is_current = self.is_responsive(local, node)
                && execution.is_none_or(|execution| execution.digest.is_some())
                && matched_index >= min_index
                && barrier.is_none_or(|at| at.term != local.raft.term || matched_index >= at.index);
            Some(PeerStatus { node, matched_index, is_current })
        };
        local.list_other_voters().chain(replicas).filter_map(describe_peer).collect()
    }
}

fn reset_progress(local: &mut LocalNode, node: NodeIndex) {
    let next_index = local.get_log().get_last_index() + 1;
    if let Some(progress) = local.raft.mut_prs().get_mut(to_raft_id(node)) {
        *progress = Progress::new(next_index, MAX_INFLIGHT_APPENDS);
    }
}

fn get_progress(local: &LocalNode, node: NodeIndex) -> Option<&Progress> {
    local.raft.prs().get(to_raft_id(node))
}

pub(crate) fn add_replica(local: &mut LocalNode, node: NodeIndex) {
    if get_progress(local, node).is_none() {
        change_learner(local, node, ConfChangeType::AddLearnerNode);
    }
}

fn change_learner(local: &mut LocalNode, node: NodeIndex, change_type: ConfChangeType) {
    let change = ConfChangeSingle { change_type, node_id: to_raft_id(node), ..Default::default() };
    local
        .raft
        .apply_conf_change(&ConfChangeV2 { changes: vec![change].into(), ..Default::default() })
        .expect("a change of one learner is valid");
}

/// Continues the appends that waited for a disk read.
pub(crate) fn resume_appends(local: &mut LocalNode) {
    if !local.is_leader() {
        return;
    }
    let last_index = local.get_log().get_last_index();
    let lagging_ids: Vec<u64> = (local.raft.prs().iter())
        .filter(|(id, progress)| **id != local.raft.id && progress.next_idx <= last_index)
        .map(|(id, _)| *id)
        .collect();
    lagging_ids.into_iter().for_each(|id| local.raft.send_append(id));
}

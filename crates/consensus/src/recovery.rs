//! The restart rules. A restarted node cannot tell whether its disk is old, so it takes no part
//! in Raft until its peers have given it a term and a minimum log position.
//! `journal/restart-rules.md` has the argument.

use std::collections::BTreeMap;

use leasehold_protocol::{NodeIndex, limits::VOTER_COUNT};

use crate::local::{LocalNode, QUORUM, is_voter, list_voters};
use crate::message::to_raft_id;
use crate::peers::{Peers, add_replica};
use crate::{Body, LogIndex, LogPosition, ProcessId, StoredState, Term};

const POLL_TICKS: u64 = 2;
/// With a lowered `required_poll_answers`, a round still waits this long for all peers.
const INCOMPLETE_ROUND_TICKS: u64 = 40;
/// The new term of a restarted voter would delay an election, or depose its winner. So the first
/// round takes this long if three peers can elect a leader without this node.
const ELECTION_WAIT_TICKS: u64 = 60;

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub(crate) process_id: ProcessId,
    pub(crate) term: Term,
    pub(crate) last_position: LogPosition,
    pub(crate) is_corrupt: bool,
    pub(crate) is_recovered: bool,
    pub(crate) has_chain_started: bool,
}

#[derive(Default)]
pub(crate) struct Recovery {
    /// This node discarded corrupt data or found its data missing, and its log has not reached `minimum` since.
    is_corrupt: bool,
    minimum: Option<LogPosition>,
    /// The last index of the log when it reached `minimum`.
    pub(crate) completion_index: Option<LogIndex>,
    /// With the process ID, this is the nonce of the current polls.
    round: u64,
    round_ticks: u64,
    tick_count: u64,
    answers: BTreeMap<NodeIndex, Answer>,
    /// The answers of the previous round, if it was complete and nobody led.
    previous_answers: BTreeMap<NodeIndex, Answer>,
}

impl Recovery {
    pub(crate) fn new(stored: &StoredState) -> Self {
        Self { is_corrupt: stored.is_corrupt, ..Self::default() }
    }

    /// Three intact voters include a member of every quorum. With fewer, a committed entry may be
    /// lost. The chain would then issue its heights, delegation numbers and lease IDs again, to
    /// executors and clients that still use them, so only a restore as a new chain is safe.
    fn has_intact_quorum(&self, local: &LocalNode) -> bool {
        self.answers.len() + 1 - self.list_voters_with_loss(local).len() >= QUORUM
    }

    /// If one voter knows that the chain has started, a disk without a term counts as a lost one.
    /// A voter that lost its disk stores that fact before its first term, so an empty log with a
    /// term is that of a voter that has been cut off since the chain's first start.
    fn list_voters_with_loss(&self, local: &LocalNode) -> Vec<NodeIndex> {
        let has_started = has_chain_started(local)
            || self.answers.values().any(|answer| answer.has_chain_started);
        let is_lost = |is_corrupt, term| is_corrupt || (has_started && term == 0);
        let has_loss = |voter: &NodeIndex| match self.answers.get(voter) {
            Some(answer) => is_lost(answer.is_corrupt, answer.term),
            None => *voter == local.config.node && is_lost(self.is_corrupt, local.raft.term),
        };
        list_voters().filter(has_loss).collect()
    }

    pub(crate) fn has_lost_data(&self) -> bool {
        self.is_corrupt
    }

    pub(crate) fn has_minimum(&self) -> bool {
        self.minimum.is_some()
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.completion_index.is_some()
    }

    pub(crate) fn permits_vote(&self, candidate_position: LogPosition) -> bool {
        self.is_complete() || self.minimum.is_some_and(|minimum| candidate_position >= minimum)
    }

    pub(crate) fn observe_log(&mut self, last_position: LogPosition) {
        if !self.is_complete() && self.minimum.is_some_and(|minimum| last_position >= minimum) {
            self.completion_index = Some(last_position.index);
            self.is_corrupt = false;
        }
    }

    fn start_round(&mut self, previous_answers: BTreeMap<NodeIndex, Answer>) {
        self.round += 1;
        self.round_ticks = 0;
        self.answers.clear();
        self.previous_answers = previous_answers;
    }

    /// A voter below its minimum polls again while it has no leader, because the minimum may name
    /// an unsynced entry that a crash has since removed from every log.
    fn is_polling(&self, local: &LocalNode) -> bool {
        let may_need_peers = !self.is_complete() || !is_voter(local.config.node);
        !self.has_minimum() || (may_need_peers && local.get_leader().is_none())
    }

    pub(crate) fn tick_recovery(&mut self, local: &mut LocalNode) {
        if !self.is_polling(local) {
            self.start_round(BTreeMap::new());
            return;
        }
        if self.tick_count.is_multiple_of(POLL_TICKS) {
            self.send_polls(local);
        }
        self.tick_count += 1;
        self.round_ticks += 1;
        self.finish_round_if_complete(local);
    }

    fn send_polls(&mut self, local: &mut LocalNode) {
        let needs_minimum = !self.has_minimum();
        local.send_to_voters(&Body::Poll { round: self.round, needs_minimum });
    }

    pub(crate) fn handle_poll(
        &mut self,
        local: &mut LocalNode,
        peers: &mut Peers,
        from: NodeIndex,
        round: u64,
        needs_minimum: bool,
        is_disk_stalled: bool,
    ) {
        let leads = local.is_leader();
        if is_voter(from) {
            let (term, last_position) = (local.raft.term, local.get_log().get_last_position());
            let has_chain_started = has_chain_started(local);
            let answer = if self.is_corrupt {
                Body::CorruptPollAnswer { round, term, last_position, has_chain_started }
            } else {
                Body::PollAnswer {
                    round,
                    term,
                    last_position,
                    leads,
                    is_recovered: self.is_complete() && !is_disk_stalled,
                    has_chain_started,
                }
            };
            local.send(from, answer);
            if leads && needs_minimum {
                peers.request_barrier(local, from);
            }
        } else if leads && local.raft.commit_to_current_term() {
            local.send(from, Body::Minimum(local.get_commit_position()));
            add_replica(local, from);
        }
    }

    pub(crate) fn handle_poll_answer(
        &mut self,
        local: &mut LocalNode,
        from: NodeIndex,
        round: u64,
        answer: Answer,
        leads: bool,
    ) {
        if round != self.round || !self.is_polling(local) || !is_voter(from) {
            return;
        }
        if leads {
            self.start_round(BTreeMap::new());
        } else {
            self.answers.insert(from, answer);
            self.finish_round_if_complete(local);
        }
    }

    /// The answers so far may precede the candidate's term, and its winner will send a minimum.
    pub(crate) fn handle_campaigning(&mut self) {
        if !self.has_minimum() {
            self.start_round(BTreeMap::new());
        }
    }

    fn awaits_election(&self) -> bool {
        !self.has_minimum()
            && self.previous_answers.is_empty()
            && self.round_ticks < ELECTION_WAIT_TICKS
            && self.answers.values().filter(|answer| answer.is_recovered).count() >= QUORUM
    }

    fn finish_round_if_complete(&mut self, local: &mut LocalNode) {
        let required_count = if self.round_ticks < INCOMPLETE_ROUND_TICKS {
            VOTER_COUNT - 1
        } else {
            local.config.required_poll_answers
        };
        if self.answers.len() < required_count
            || !self.has_intact_quorum(local)
            || self.awaits_election()
        {
            return;
        }
        let answers = std::mem::take(&mut self.answers);
        let repeated_count = answers
            .iter()
            .filter(|(node, answer)| {
                let previous = self.previous_answers.get(node);
                previous.is_some_and(|previous| previous.process_id == answer.process_id)
            })
            .count();
        if repeated_count < local.config.required_poll_answers {
            self.start_round(answers);
            self.send_polls(local);
        } else {
            self.start_round(BTreeMap::new());
            self.adopt_answers(local, &answers);
        }
    }

    fn adopt_answers(&mut self, local: &mut LocalNode, answers: &BTreeMap<NodeIndex, Answer>) {
        if has_chain_started(local) || answers.values().any(|answer| answer.has_chain_started) {
            self.record_empty_disk_as_lost(local);
        }
        if !self.has_minimum() {
            // The lost state may include a vote in any term up to this one.
            let term = answers.values().map(|answer| answer.term).fold(local.raft.term, Term::max);
            local.raft.become_follower(term + 1, raft::INVALID_ID);
            local.raft.vote = to_raft_id(local.config.node);
        }
        self.minimum = answers.values().map(|answer| answer.last_position).max();
    }

    /// Precedes the adoption of a term. The log stays a lost one while it is being copied.
    fn record_empty_disk_as_lost(&mut self, local: &LocalNode) {
        self.is_corrupt |= local.raft.term == 0;
    }

    pub(crate) fn handle_minimum(&mut self, local: &mut LocalNode, position: LogPosition) {
        if self.has_minimum() {
            return;
        }
        self.record_empty_disk_as_lost(local);
        if local.raft.term < position.term {
            local.raft.become_follower(position.term, raft::INVALID_ID);
        }
        self.minimum = Some(position);
        self.start_round(BTreeMap::new());
    }

    pub(crate) fn list_corrupt_voters(&self, local: &LocalNode) -> Vec<NodeIndex> {
        if self.answers.len() < local.config.required_poll_answers || self.has_intact_quorum(local)
        {
            return Vec::new();
        }
        self.list_voters_with_loss(local)
    }

    pub(crate) fn list_silent_voters(&self, local: &LocalNode, peers: &Peers) -> Vec<NodeIndex> {
        if self.has_minimum() || !is_voter(local.config.node) {
            return Vec::new();
        }
        local.list_other_voters().filter(|voter| !peers.is_responsive(local, *voter)).collect()
    }
}

fn has_chain_started(local: &LocalNode) -> bool {
    local.config.has_chain_started || local.raft.raft_log.committed > 0
}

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

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub(crate) process_id: ProcessId,
    pub(crate) term: Term,
    pub(crate) last_position: LogPosition,
    pub(crate) is_corrupt: bool,
    pub(crate) has_chain_started: bool,
}

#[derive(Default)]
pub(crate) struct Recovery {
    /// This node discarded corrupt data or found its data missing, and its log has not reached `minimum` since.
    is_corrupt: bool,
    /// This node started with an entry or a snapshot.
    has_entry: bool,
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
        let has_entry = stored.restart_point.position.index > 0 || !stored.entries.is_empty();
        Self { is_corrupt: stored.is_corrupt, has_entry, ..Self::default() }
    }

    /// Three intact voters include a member of every quorum. With fewer, a committed entry may
    /// exist only in the corrupt files, and to continue without it is an operator's decision.
    /// If one voter knows that the chain has started and no log has an entry, all have lost theirs.
    fn has_intact_quorum(&self, local: &LocalNode) -> bool {
        let answers = || self.answers.values();
        let intact_count =
            answers().filter(|answer| !answer.is_corrupt).count() + usize::from(!self.is_corrupt);
        let has_entry = answers().any(|answer| answer.last_position.index > 0) || self.has_entry;
        let has_started =
            answers().any(|answer| answer.has_chain_started) || local.config.has_chain_started;
        intact_count >= QUORUM && (has_entry || !has_started)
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
    ) {
        let leads = local.is_leader();
        if is_voter(from) {
            let (term, last_position) = (local.raft.term, local.get_log().get_last_position());
            let answer = if self.is_corrupt {
                Body::CorruptPollAnswer {
                    round,
                    term,
                    last_position,
                    has_chain_started: local.config.has_chain_started,
                }
            } else {
                Body::PollAnswer { round, term, last_position, leads }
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

    fn finish_round_if_complete(&mut self, local: &mut LocalNode) {
        let required_count = if self.round_ticks < INCOMPLETE_ROUND_TICKS {
            VOTER_COUNT - 1
        } else {
            local.config.required_poll_answers
        };
        if self.answers.len() < required_count || !self.has_intact_quorum(local) {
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
        if !self.has_minimum() {
            // The lost state may include a vote in any term up to this one.
            let term = answers.values().map(|answer| answer.term).fold(local.raft.term, Term::max);
            local.raft.become_follower(term + 1, raft::INVALID_ID);
            local.raft.vote = to_raft_id(local.config.node);
        }
        self.minimum = answers.values().map(|answer| answer.last_position).max();
    }

    pub(crate) fn handle_minimum(&mut self, local: &mut LocalNode, position: LogPosition) {
        if self.has_minimum() {
            return;
        }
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
        let is_corrupt = |voter: &NodeIndex| match self.answers.get(voter) {
            Some(answer) => answer.is_corrupt,
            None => *voter == local.config.node && self.is_corrupt,
        };
        list_voters().filter(is_corrupt).collect()
    }

    pub(crate) fn list_silent_voters(&self, local: &LocalNode, peers: &Peers) -> Vec<NodeIndex> {
        if self.has_minimum() || !is_voter(local.config.node) {
            return Vec::new();
        }
        local.list_other_voters().filter(|voter| !peers.is_responsive(local, *voter)).collect()
    }
}

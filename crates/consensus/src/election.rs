//! When a voter campaigns, and the repetition of its requests.
//!
//! An election syncs twice in turn, which may take longer than any timeout. So the timers wait
//! while a vote is being synced. They decide only when a voter campaigns, and never how it votes.

use std::time::Duration;

use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{NodeIndex, Time};
use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use crate::local::{LocalNode, QUORUM};
use crate::message::to_raft_id;
use crate::{Body, RaftMessage, Term};

/// A follower refuses votes for this long after a heartbeat, and a leader checks its quorum.
pub(crate) const LEASE_TICKS: usize = 14;
/// Each voter has another election timeout, from 0.8 to 1.2 s, so that votes rarely split.
pub(crate) const MIN_ELECTION_TICKS: usize = 16;
const ELECTION_STEP_TICKS: usize = 2;
pub(crate) const MAX_ELECTION_TICKS: usize = MIN_ELECTION_TICKS + VOTER_COUNT * ELECTION_STEP_TICKS;
/// Pre-votes are repeated only this long, or the voters that a partition kept from a quorum would
/// all campaign together when it heals.
const PRE_VOTE_REPEAT_TICKS: usize = 4;
/// A stalled leader has the longest log, and would win again. It abstains only this long, because
/// it may be the only voter that can be elected.
const ABSTENTION_DURATION: Duration = Duration::from_secs(3);
/// A candidate announces its campaign for this long after a voter has reported its sync.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_millis(200);
/// A block takes two round trips, so a longer one would exceed the block time that P4 assumes.
const MAX_ROUND_TRIP_TICKS: usize = 45;

#[derive(Default)]
pub(crate) struct Election {
    /// The term of this node's last candidacy, the ticks that it took, and those as its leader.
    candidate_term: Term,
    candidate_ticks: usize,
    leader_ticks: usize,
    /// The last request for a vote or a pre-vote that raft-rs sent.
    vote_request: eraftpb::Message,
    abstains_until: Time,
    announced_term: Term,
    announces_until: Time,
}

impl Election {
    pub(crate) fn tick_raft(
        &mut self,
        local: &mut LocalNode,
        runs_timers: bool,
        is_syncing_vote: bool,
    ) {
        if is_syncing_vote || local.now < self.announces_until {
            announce_campaign(local);
        }
        if is_syncing_vote && local.get_leader().is_none() {
            local.raft.election_elapsed = 0;
        } else if runs_timers {
            let rank = compute_rank(local, local.config.node);
            let timeout_ticks = MIN_ELECTION_TICKS + rank * ELECTION_STEP_TICKS;
            local.raft.set_randomized_election_timeout(timeout_ticks);
            self.await_first_answers(local);
            local.raft.tick();
            self.repeat_vote_request(local);
        } else {
            local.raft.election_elapsed += 1;
            if local.raft.election_elapsed >= LEASE_TICKS {
                local.raft.leader_id = raft::INVALID_ID;
            }
        }
    }

    /// The first answers to a candidate and to a new leader take a round trip, which may exceed their
    /// timeouts. Later ones follow each other as closely as the heartbeats do.
    fn await_first_answers(&mut self, local: &mut LocalNode) {
        let raft = &mut local.raft;
        if std::mem::replace(&mut self.candidate_term, raft.term) != raft.term {
            (self.candidate_ticks, self.leader_ticks) = (0, 0);
        }
        let timeout_ticks = match raft.state {
            StateRole::Candidate => {
                self.candidate_ticks += 1;
                let lacks_answers = raft.prs().votes().len() < QUORUM;
                (lacks_answers && self.candidate_ticks < MAX_ROUND_TRIP_TICKS)
                    .then_some(MIN_ELECTION_TICKS)
            }
            StateRole::Leader => {
                self.leader_ticks += 1;
                let round_trip_ticks = self.candidate_ticks.min(MAX_ROUND_TRIP_TICKS);
                (self.leader_ticks < round_trip_ticks + LEASE_TICKS / 2).then_some(LEASE_TICKS)
            }
            StateRole::Follower | StateRole::PreCandidate => None,
        };
        if let Some(timeout_ticks) = timeout_ticks {
            // The tick that follows must not reach the timeout.
            raft.election_elapsed = raft.election_elapsed.min(timeout_ticks - 2);
        }
    }

    pub(crate) fn step_down(&mut self, local: &mut LocalNode) {
        local.raft.become_follower(local.raft.term, raft::INVALID_ID);
        self.abstains_until = local.now + ABSTENTION_DURATION;
    }

    pub(crate) fn permits_campaign(&self, local: &LocalNode) -> bool {
        local.now >= self.abstains_until
    }

    pub(crate) fn announce_new_term(&mut self, local: &mut LocalNode) {
        if std::mem::replace(&mut self.announced_term, local.raft.term) != local.raft.term {
            announce_campaign(local);
        }
    }

    /// A voter is syncing its vote for this node.
    pub(crate) fn handle_progress(&mut self, local: &mut LocalNode) {
        if local.raft.state == StateRole::Candidate {
            local.raft.election_elapsed = 0;
            self.announces_until = local.now + ANNOUNCEMENT_DURATION;
        }
    }

    /// Keeps a copy of `message` if it is a request for a vote or a pre-vote.
    pub(crate) fn observe_vote_request(&mut self, message: &eraftpb::Message) {
        if matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote)
        {
            self.vote_request = message.clone();
        }
    }

    /// raft-rs sends a request once, so with only three voters connected, the loss of any of eight
    /// messages would cost an election timeout.
    fn repeat_vote_request(&mut self, local: &mut LocalNode) {
        let repeat_ticks = match local.raft.state {
            StateRole::PreCandidate => PRE_VOTE_REPEAT_TICKS,
            StateRole::Candidate => MAX_ELECTION_TICKS,
            StateRole::Follower | StateRole::Leader => 0,
        };
        if !(1..=repeat_ticks).contains(&local.raft.election_elapsed) {
            return;
        }
        for to in local.list_other_voters().map(to_raft_id) {
            if !local.raft.prs().votes().contains_key(&to) {
                local.raft.msgs.push(eraftpb::Message { to, ..self.vote_request.clone() });
            }
        }
    }
}

/// The voter with rank 0 has the shortest timeout.
fn compute_rank(local: &LocalNode, node: NodeIndex) -> usize {
    (u64::from(node) + local.raft.term) as usize % VOTER_COUNT
}

fn announce_campaign(local: &mut LocalNode) {
    if local.raft.state == StateRole::Candidate {
        local.send_to_voters(&Body::Campaigning { term: local.raft.term });
    }
}

/// Restarts the election timer, unless this node has a leader or a part in the election of `term`.
pub(crate) fn handle_campaigning(local: &mut LocalNode, term: Term) {
    let raft = &local.raft;
    let has_leader =
        local.is_leader() || (local.get_leader().is_some() && raft.election_elapsed < LEASE_TICKS);
    let is_undecided = raft.state != StateRole::Candidate && raft.raft_log.last_term() < term;
    if !has_leader && (term > raft.term || (term == raft.term && is_undecided)) {
        local.raft.become_follower(local.raft.term, raft::INVALID_ID);
    }
}

/// On a long round trip, several voters time out before the first one's request arrives. All would
/// win their pre-votes and split the vote, so each withdraws for one with a better log or rank.
pub(crate) fn withdraw_for_better_candidate(
    local: &mut LocalNode,
    from: NodeIndex,
    pre_vote: &RaftMessage,
) {
    let own_position = local.get_log().get_last_position();
    let has_lower_rank = compute_rank(local, from) < compute_rank(local, local.config.node);
    if local.raft.state == StateRole::PreCandidate
        && pre_vote.term == local.raft.term + 1
        && (pre_vote.get_position(), has_lower_rank) > (own_position, false)
    {
        local.raft.become_follower(local.raft.term, raft::INVALID_ID);
    }
}

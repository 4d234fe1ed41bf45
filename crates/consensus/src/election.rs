//! When a voter campaigns, and the repetition of its requests.

use leasehold_protocol::limits::VOTER_COUNT;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use crate::local::LocalNode;
use crate::message::to_raft_id;

/// A follower refuses votes for this long after a heartbeat, and a leader checks its quorum.
pub(crate) const LEASE_TICKS: usize = 14;
/// Each voter has another election timeout, from 0.8 to 1.2 s, so that votes rarely split.
pub(crate) const MIN_ELECTION_TICKS: usize = 16;
const ELECTION_STEP_TICKS: usize = 2;
pub(crate) const MAX_ELECTION_TICKS: usize = MIN_ELECTION_TICKS + VOTER_COUNT * ELECTION_STEP_TICKS;
/// Pre-votes are repeated only this long, or the voters that a partition kept from a quorum would
/// all campaign together when it heals.
const PRE_VOTE_REPEAT_TICKS: usize = 4;

#[derive(Default)]
pub(crate) struct Election {
    /// The last request for a vote or a pre-vote that raft-rs sent.
    vote_request: eraftpb::Message,
}

impl Election {
    pub(crate) fn tick_raft(&mut self, local: &mut LocalNode, runs_timers: bool) {
        if runs_timers {
            let rank = (u64::from(local.config.node) + local.raft.term) as usize % VOTER_COUNT;
            let timeout_ticks = MIN_ELECTION_TICKS + rank * ELECTION_STEP_TICKS;
            local.raft.set_randomized_election_timeout(timeout_ticks);
            local.raft.tick();
            self.repeat_vote_request(local);
        } else {
            local.raft.election_elapsed += 1;
            if local.raft.election_elapsed >= LEASE_TICKS {
                local.raft.leader_id = raft::INVALID_ID;
            }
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

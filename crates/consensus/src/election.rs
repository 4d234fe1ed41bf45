//! When a voter campaigns, and the repetition of its requests.

use leasehold_protocol::limits::VOTER_COUNT;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use crate::Consensus;
use crate::message::to_raft_id;
use crate::node::is_voter;

/// A follower refuses votes for this long after a heartbeat, and a leader checks its quorum.
pub(crate) const LEASE_TICKS: usize = 14;
/// Each voter has another election timeout, from 0.8 to 1.2 s, so that votes rarely split.
pub(crate) const MIN_ELECTION_TICKS: usize = 16;
const ELECTION_STEP_TICKS: usize = 2;
pub(crate) const MAX_ELECTION_TICKS: usize = MIN_ELECTION_TICKS + VOTER_COUNT * ELECTION_STEP_TICKS;
const MAX_CAMPAIGN_LAG_ENTRIES: u64 = 8;
/// Pre-votes are repeated only this long, or the voters that a partition kept from a quorum would
/// all campaign together when it heals.
const PRE_VOTE_REPEAT_TICKS: usize = 4;

impl Consensus {
    pub(crate) fn tick_raft(&mut self) {
        if self.can_campaign() {
            let rank = (u64::from(self.config.node) + self.raft.term) as usize % VOTER_COUNT;
            let timeout_ticks = MIN_ELECTION_TICKS + rank * ELECTION_STEP_TICKS;
            self.raft.set_randomized_election_timeout(timeout_ticks);
            self.raft.tick();
            self.repeat_vote_request();
        } else {
            self.raft.election_elapsed += 1;
            if self.raft.election_elapsed >= LEASE_TICKS {
                self.raft.leader_id = raft::INVALID_ID;
            }
        }
    }

    /// A leader builds no block until its application has caught up, so another voter should win.
    pub(crate) fn can_campaign(&self) -> bool {
        is_voter(self.config.node)
            && self.recovery.is_complete()
            && self.count_application_lag() <= MAX_CAMPAIGN_LAG_ENTRIES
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
    fn repeat_vote_request(&mut self) {
        let repeat_ticks = match self.raft.state {
            StateRole::PreCandidate => PRE_VOTE_REPEAT_TICKS,
            StateRole::Candidate => MAX_ELECTION_TICKS,
            StateRole::Follower | StateRole::Leader => 0,
        };
        if !(1..=repeat_ticks).contains(&self.raft.election_elapsed) {
            return;
        }
        for to in self.list_other_voters().map(to_raft_id) {
            if !self.raft.prs().votes().contains_key(&to) {
                self.raft.msgs.push(eraftpb::Message { to, ..self.vote_request.clone() });
            }
        }
    }
}

//! Which processes can reach the ledger's leader.

use leasehold_consensus::Role;

use crate::cluster::{ProcessIndex, VOTERS};
use crate::world::World;

impl World {
    /// Returns the winner of the latest election, if it still leads.
    pub fn find_current_leader(&self) -> Option<ProcessIndex> {
        let (index, term) = self.context.checker.get_latest_leader()?;
        let node = self.processes[index].get_ledger()?;
        let is_leading = node.sequencer.get_view().leading_term == Some(term);
        (is_leading && self.processes[index].is_running()).then_some(index)
    }

    /// Whether the voter runs, has recovered, and has a correct state.
    pub fn is_voter_ready(&self, voter: ProcessIndex) -> bool {
        let process = &self.processes[voter];
        let node = process.get_ledger().filter(|it| process.is_running() && !it.may_be_diverged());
        node.is_some_and(|node| node.consensus.get_status().role != Role::Recovering)
    }

    /// Whether `index` is connected to the leader, or to a follower that is. Without a leader, any
    /// voter suffices.
    pub fn can_reach_ledger(&self, index: ProcessIndex) -> bool {
        let (network, leader) = (&self.context.network, self.find_current_leader());
        VOTERS.filter(|&voter| network.are_connected(index, voter)).any(|voter| {
            leader.is_none_or(|leader| {
                voter == leader
                    || (self.is_voter_ready(voter) && network.are_connected(voter, leader))
            })
        })
    }
}

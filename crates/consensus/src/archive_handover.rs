//! A leader that lacks the next entry of a returning archive hands over before it offers a snapshot.
//!
//! A voter that has fetched a snapshot has no earlier entry, although the others keep those for the
//! archives, and a snapshot leaves a hole in a history. The voters do not know each other's first
//! entries, so they lead in turn. Each hands over once, and offers its snapshot in a later term.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::{NodeIndex, Time};

use crate::local::{LocalNode, is_voter};
use crate::message::to_raft_id;
use crate::peers::Peers;
use crate::{LogIndex, Term};

/// A leader waits this long for a current successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);

struct Attempt {
    next_index: LogIndex,
    term: Term,
    deadline: Time,
}

/// Has the last attempt for each replica.
#[derive(Default)]
pub(crate) struct ArchiveHandover(BTreeMap<NodeIndex, Attempt>);

impl ArchiveHandover {
    /// Precedes `Peers::observe_sent` for a snapshot offer. Returns whether the offer must be dropped.
    pub(crate) fn defer_offer(
        &mut self,
        local: &mut LocalNode,
        peers: &mut Peers,
        to: NodeIndex,
        archived_index: LogIndex,
    ) -> bool {
        if is_voter(to)
            || local.config.max_unarchived_log_bytes == 0
            || local.get_log().get_base_index() <= archived_index
        {
            return false;
        }
        // It is 1 for an empty log, which has no history to continue, and after each offer.
        let next_index = local.raft.prs().get(to_raft_id(to)).map_or(1, |it| it.next_idx);
        if next_index > 1 && self.0.get(&to).is_none_or(|it| it.next_index != next_index) {
            let (term, deadline) = (local.raft.term, local.now + HANDOVER_TIMEOUT);
            self.0.insert(to, Attempt { next_index, term, deadline });
        }
        let is_deferred =
            self.0.get(&to).is_some_and(|it| it.term == local.raft.term && local.now < it.deadline);
        if is_deferred {
            peers.start_transfer_after(local, local.config.node);
        }
        is_deferred
    }
}

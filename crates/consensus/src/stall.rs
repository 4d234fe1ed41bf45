//! Ends the term of a leader whose heartbeats arrive, but that cannot replicate or sync.
//!
//! A slow link or disk is no stall, because the next leader would only begin its work again. So a
//! node tells its leader, or the candidate that it votes for, that it is receiving or syncing.

use std::time::Duration;

use leasehold_protocol::NodeIndex;

use crate::local::{LocalNode, QUORUM};
use crate::message::from_raft_id;
use crate::peers::Peers;
use crate::writes::Writes;
use crate::{Body, LogIndex};

/// 3 s. A pause of the leader counts as one tick.
const STALL_TICKS: u32 = 60;
/// A faster sync needs no report.
const MIN_REPORTED_SYNC_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct StallDetector {
    commit_index: LogIndex,
    /// The ticks in which an entry has waited, and no quorum has worked on the log.
    commit_ticks: u32,
    /// The ticks in which an entry has waited since the last commit.
    pending_ticks: u32,
    /// Their number at that commit, which is how long a quorum needs to sync.
    quorum_ticks: u32,
    synced_index: LogIndex,
    /// The ticks in which the other voters have committed entries that the leader has not synced.
    sync_ticks: u32,
}

impl StallDetector {
    /// Returns true if the leader must step down.
    pub(crate) fn tick_stall(
        &mut self,
        local: &mut LocalNode,
        peers: &mut Peers,
        writes: &Writes,
    ) -> bool {
        if !local.is_leader() {
            *self = Self::default();
            return false;
        }
        let (committed, persisted) = (local.raft.raft_log.committed, local.raft.raft_log.persisted);
        let has_committed = std::mem::replace(&mut self.commit_index, committed) != committed;
        let is_pending = committed < local.get_log().get_last_index();
        if has_committed {
            self.quorum_ticks = std::mem::take(&mut self.pending_ticks);
        }
        self.pending_ticks += u32::from(is_pending);

        let has_synced = std::mem::replace(&mut self.synced_index, persisted) != persisted;
        self.sync_ticks =
            if has_synced || committed <= persisted { 0 } else { self.sync_ticks + 1 };
        // A barrier needs the leader's own sync, so no restarted voter could rejoin. But an election
        // takes three of the quorum's syncs, and the leader needs two until it has a tail copy.
        if self.sync_ticks >= STALL_TICKS + self.quorum_ticks {
            peers.start_transfer(local, None);
        }

        let working_count =
            peers.count_working_voters(local) + usize::from(!writes.is_stalled(local.now));
        let is_advancing = has_committed || !is_pending || working_count >= QUORUM;
        self.commit_ticks = if is_advancing { 0 } else { self.commit_ticks + 1 };
        self.commit_ticks >= STALL_TICKS
    }
}

pub(crate) fn report_sync(local: &mut LocalNode, writes: &Writes) {
    if writes.get_sync_duration(local.now) >= MIN_REPORTED_SYNC_DURATION
        && !writes.is_stalled(local.now)
        && let Some(to) = local.get_leader().or(from_raft_id(local.raft.vote))
    {
        send_progress(local, to, false);
    }
}

pub(crate) fn send_progress(local: &mut LocalNode, to: NodeIndex, is_receiving: bool) {
    if to != local.config.node {
        local.send(to, Body::Progress { term: local.raft.term, is_receiving });
    }
}

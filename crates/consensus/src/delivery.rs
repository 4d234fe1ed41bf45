//! The ordered stream of events for the application, with flow control.

use std::collections::VecDeque;

use leasehold_protocol::limits::VOTER_COUNT;

use crate::local::LocalNode;
use crate::log::get_charged_bytes;
use crate::message::from_raft_id;
use crate::{Action, Event, LogIndex, LogPosition};

/// No further entry is delivered while the application has this much left to handle.
const WINDOW_BYTES: u64 = 16 << 20;
/// The log grows by a quarter of the snapshot's size between snapshots, up to this multiple of
/// `Config::min_snapshot_interval_bytes`, which bounds the replay after a restart.
const MAX_SNAPSHOT_INTERVAL_FACTOR: u64 = 2;

pub(crate) struct Delivery {
    last_index: LogIndex,
    pub(crate) commit_index: LogIndex,
    /// The position and the charged size of each delivered entry that is not yet handled.
    unhandled_entries: VecDeque<(LogPosition, u64)>,
    unhandled_bytes: u64,
    announced_role: Event,
    pub(crate) has_announced_recovery: bool,
    /// The restart point for which `Event::SnapshotDue` was delivered.
    snapshot_due_after: Option<LogIndex>,
}

impl Delivery {
    pub(crate) fn new(restart_index: LogIndex) -> Self {
        Self {
            last_index: restart_index,
            commit_index: restart_index,
            unhandled_entries: VecDeque::new(),
            unhandled_bytes: 0,
            announced_role: Event::Following { leader: None },
            has_announced_recovery: false,
            snapshot_due_after: None,
        }
    }

    /// Returns the handled entry's position, if the application has no other one left.
    pub(crate) fn mark_handled(&mut self) -> Option<LogPosition> {
        let (position, charged_bytes) = self.unhandled_entries.pop_front()?;
        self.unhandled_bytes -= charged_bytes;
        self.unhandled_entries.is_empty().then_some(position)
    }

    /// Returns the number of committed entries that the application has not handled.
    pub(crate) fn count_application_lag(&self, local: &LocalNode) -> u64 {
        let unhandled_count = self.unhandled_entries.len() as u64;
        let handled_index = self.last_index.saturating_sub(unhandled_count);
        local.raft.raft_log.committed.saturating_sub(handled_index)
    }

    /// Drops the event while the application is behind, which bounds the queue to it.
    pub(crate) fn deliver_message(&mut self, local: &mut LocalNode, event: Event) {
        if self.unhandled_bytes < WINDOW_BYTES {
            local.deliver(event);
        }
    }

    pub(crate) fn deliver_restore(&mut self, local: &mut LocalNode, position: LogPosition) {
        self.deliver_role(local);
        self.last_index = position.index;
        self.commit_index = position.index;
        self.snapshot_due_after = None;
        local.actions.push_back(Action::Restore(position));
    }

    /// Called when the log's entries from `first_index` on are new.
    pub(crate) fn deliver_truncation(&mut self, local: &mut LocalNode, first_index: LogIndex) {
        if first_index <= self.last_index {
            self.deliver_role(local);
            self.last_index = first_index - 1;
            local.deliver(Event::Truncated { first_index });
        }
    }

    /// `recovery_index` is the log's last index when the recovery completed.
    pub(crate) fn deliver_events(
        &mut self,
        local: &mut LocalNode,
        recovery_index: Option<LogIndex>,
    ) {
        // A deposed leader learns so before it sees its successor's entries.
        if !local.accepts_proposals() {
            self.deliver_role(local);
        }
        self.deliver_commit(local);
        while self.last_index < local.get_log().get_last_index()
            && self.unhandled_bytes < WINDOW_BYTES
            && let Some(entry) = local.get_log().request_entry(self.last_index + 1)
        {
            let charged_bytes = get_charged_bytes(entry.data.len());
            self.unhandled_entries.push_back((entry.position, charged_bytes));
            self.unhandled_bytes += charged_bytes;
            self.last_index += 1;
            local.deliver(Event::Appended(entry));
            self.deliver_commit(local);
        }
        self.deliver_recovery(local, recovery_index);
        self.deliver_role(local);
        self.deliver_snapshot_due(local);
    }

    fn deliver_commit(&mut self, local: &mut LocalNode) {
        let index = local.raft.raft_log.committed.min(self.last_index);
        if index > self.commit_index {
            self.commit_index = index;
            local.deliver(Event::Committed { index });
        }
    }

    fn deliver_recovery(&mut self, local: &mut LocalNode, recovery_index: Option<LogIndex>) {
        let last_index = local.get_log().get_last_index();
        if !self.has_announced_recovery
            && let Some(index) = recovery_index
            && self.last_index >= index.min(last_index)
        {
            self.has_announced_recovery = true;
            local.deliver(Event::Recovered);
        }
    }

    fn deliver_role(&mut self, local: &mut LocalNode) {
        let term = local.raft.term;
        let role = if local.accepts_proposals()
            && local.get_log().get_term(self.commit_index) == Some(term)
        {
            Event::Leading { term }
        } else if local.is_leader() {
            Event::Following { leader: local.raft.lead_transferee.and_then(from_raft_id) }
        } else {
            Event::Following { leader: local.get_leader() }
        };
        if role != self.announced_role {
            self.announced_role = role.clone();
            local.deliver(role);
        }
    }

    fn deliver_snapshot_due(&mut self, local: &mut LocalNode) {
        let restart_point = local.get_log().restart_point;
        let restart_index = restart_point.position.index;
        let min_bytes = local.config.min_snapshot_interval_bytes;
        let interval_bytes = (restart_point.byte_count / 4)
            .clamp(min_bytes, min_bytes.saturating_mul(MAX_SNAPSHOT_INTERVAL_FACTOR));
        // The voters differ by up to a half, so that a quorum rarely writes snapshots at once.
        let rank = u64::from(local.config.node) % VOTER_COUNT as u64;
        let interval_bytes = interval_bytes.saturating_add(interval_bytes / 8 * rank);
        if self.snapshot_due_after != Some(restart_index)
            && local.get_log().count_bytes(restart_index, self.commit_index) > interval_bytes
        {
            self.snapshot_due_after = Some(restart_index);
            local.deliver(Event::SnapshotDue);
        }
    }
}

//! The ordered stream of events for the application, with flow control.

use std::collections::VecDeque;

use bytes::Bytes;
use leasehold_protocol::NodeIndex;
use leasehold_protocol::limits::VOTER_COUNT;

use crate::log::get_charged_bytes;
use crate::message::from_raft_id;
use crate::{Action, Consensus, Event, LogIndex, LogPosition};

/// No further entry is delivered while the application has this much left to handle.
const WINDOW_BYTES: u64 = 16 << 20;
/// The log grows by a quarter of the snapshot's size between snapshots, up to this multiple of
/// `Config::min_snapshot_interval_bytes`, which bounds the replay after a restart.
const MAX_SNAPSHOT_INTERVAL_FACTOR: u64 = 2;

pub(crate) struct Delivery {
    last_index: LogIndex,
    pub(crate) commit_index: LogIndex,
    unhandled_sizes: VecDeque<u64>,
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
            unhandled_sizes: VecDeque::new(),
            unhandled_bytes: 0,
            announced_role: Event::Following { leader: None },
            has_announced_recovery: false,
            snapshot_due_after: None,
        }
    }
}

impl Consensus {
    /// Reports that the application has handled one more `Event::Appended`.
    pub fn handle_delivered(&mut self) {
        self.delivery.unhandled_bytes -= self.delivery.unhandled_sizes.pop_front().unwrap_or(0);
        if self.delivery.unhandled_sizes.is_empty() {
            self.report_executed(self.delivery.last_index);
        }
        self.advance();
    }

    /// Returns the number of committed entries that the application has not handled.
    pub(crate) fn count_application_lag(&self) -> u64 {
        let unhandled_count = self.delivery.unhandled_sizes.len() as u64;
        let handled_index = self.delivery.last_index.saturating_sub(unhandled_count);
        self.raft.raft_log.committed.saturating_sub(handled_index)
    }

    fn deliver(&mut self, event: Event) {
        self.actions.push_back(Action::Deliver(event));
    }

    /// Drops the data while the application is behind, which bounds the queue to it.
    pub(crate) fn deliver_forwarded(&mut self, from: NodeIndex, data: Bytes) {
        if self.delivery.unhandled_bytes < WINDOW_BYTES {
            self.deliver(Event::Forwarded { from, data });
        }
    }

    pub(crate) fn deliver_restore(&mut self, position: LogPosition) {
        self.deliver_role();
        self.delivery.last_index = position.index;
        self.delivery.commit_index = position.index;
        self.actions.push_back(Action::Restore(position));
    }

    /// Called when the log's entries from `first_index` on are new.
    pub(crate) fn deliver_truncation(&mut self, first_index: LogIndex) {
        if first_index <= self.delivery.last_index {
            self.deliver_role();
            self.delivery.last_index = first_index - 1;
            self.deliver(Event::Truncated { first_index });
        }
    }

    pub(crate) fn deliver_events(&mut self) {
        // A deposed leader learns so before it sees its successor's entries.
        if !self.accepts_proposals() {
            self.deliver_role();
        }
        self.deliver_commit();
        while self.delivery.last_index < self.get_log().get_last_index()
            && self.delivery.unhandled_bytes < WINDOW_BYTES
            && let Some(entry) = self.get_log().request_entry(self.delivery.last_index + 1)
        {
            let charged_bytes = get_charged_bytes(entry.data.len());
            self.delivery.unhandled_sizes.push_back(charged_bytes);
            self.delivery.unhandled_bytes += charged_bytes;
            self.delivery.last_index += 1;
            self.deliver(Event::Appended(entry));
            self.deliver_commit();
        }
        self.deliver_recovery();
        self.deliver_role();
        self.deliver_snapshot_due();
    }

    fn deliver_commit(&mut self) {
        let index = self.raft.raft_log.committed.min(self.delivery.last_index);
        if index > self.delivery.commit_index {
            self.delivery.commit_index = index;
            self.deliver(Event::Committed { index });
        }
    }

    fn deliver_recovery(&mut self) {
        let last_index = self.get_log().get_last_index();
        if !self.delivery.has_announced_recovery
            && let Some(index) = self.recovery.completion_index
            && self.delivery.last_index >= index.min(last_index)
        {
            self.delivery.has_announced_recovery = true;
            self.deliver(Event::Recovered);
        }
    }

    fn deliver_role(&mut self) {
        let term = self.raft.term;
        let role = if self.accepts_proposals()
            && self.get_log().get_term(self.delivery.commit_index) == Some(term)
        {
            Event::Leading { term }
        } else if self.is_leader() {
            Event::Following { leader: self.raft.lead_transferee.and_then(from_raft_id) }
        } else {
            Event::Following { leader: self.get_leader() }
        };
        if role != self.delivery.announced_role {
            self.delivery.announced_role = role.clone();
            self.deliver(role);
        }
    }

    fn deliver_snapshot_due(&mut self) {
        let restart_point = self.get_log().restart_point;
        let restart_index = restart_point.position.index;
        let min_bytes = self.config.min_snapshot_interval_bytes;
        let interval_bytes = (restart_point.byte_count / 4)
            .clamp(min_bytes, min_bytes.saturating_mul(MAX_SNAPSHOT_INTERVAL_FACTOR));
        // The voters differ by up to a half, so that a quorum rarely writes snapshots at once.
        let rank = u64::from(self.config.node) % VOTER_COUNT as u64;
        let interval_bytes = interval_bytes.saturating_add(interval_bytes / 8 * rank);
        if self.delivery.snapshot_due_after != Some(restart_index)
            && self.get_log().count_bytes(restart_index, self.delivery.commit_index)
                > interval_bytes
        {
            self.delivery.snapshot_due_after = Some(restart_index);
            self.deliver(Event::SnapshotDue);
        }
    }
}

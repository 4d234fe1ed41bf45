//! Asynchronous log writes, and the messages that wait for them.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::Time;

use crate::delivery::Delivery;
use crate::local::LocalNode;
use crate::log::{Retention, get_charged_bytes};
use crate::message::from_raft_id;
use crate::recovery::Recovery;
use crate::{Action, Entry, HardState, LogIndex, LogPosition, LogWrite, StoredState, WriteId};

/// With more unsynced bytes, a follower drops appends and a leader steps down.
const MAX_UNSYNCED_BYTES: u64 = 256 << 20;
/// Further messages are dropped, which Raft tolerates.
const MAX_MESSAGES_PER_WRITE: usize = 256;
/// A longer write is a stall, unless the previous one took half as long.
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);

struct PendingWrite {
    id: WriteId,
    start_time: Time,
    changes_vote: bool,
    restored_index: Option<LogIndex>,
    first_index: Option<LogIndex>,
    last_position: Option<LogPosition>,
    byte_count: u64,
    waiting_sends: Vec<Action>,
}

pub(crate) struct Writes {
    /// The next write, as far as it is known.
    staged: LogWrite,
    pending: VecDeque<PendingWrite>,
    unsynced_bytes: u64,
    /// The value of `StoredState::is_corrupt` after the pending writes.
    is_loss_stored: bool,
    last_sync_duration: Duration,
}

impl Writes {
    pub(crate) fn new(stored: &StoredState) -> Self {
        let staged = LogWrite { hard_state: stored.hard_state, ..Default::default() };
        let is_loss_stored = stored.is_corrupt;
        Self {
            staged,
            pending: VecDeque::new(),
            unsynced_bytes: 0,
            is_loss_stored,
            last_sync_duration: Duration::ZERO,
        }
    }

    pub(crate) fn stage_restart_point(&mut self, position: LogPosition, clear_log: bool) {
        self.staged.restart_point = Some(position);
        self.staged.clear_log = clear_log;
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        self.unsynced_bytes > MAX_UNSYNCED_BYTES
    }

    /// Returns the age of the oldest unsynced write, or zero without one.
    pub(crate) fn get_sync_duration(&self, now: Time) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |write| now - write.start_time)
    }

    pub(crate) fn is_stalled(&self, now: Time) -> bool {
        self.get_sync_duration(now) > SYNC_TIMEOUT.max(2 * self.last_sync_duration)
    }

    /// Whether a new term or vote is being synced, by a disk that has not stalled.
    pub(crate) fn is_syncing_vote(&self, now: Time) -> bool {
        self.pending.iter().any(|write| write.changes_vote) && !self.is_stalled(now)
    }

    pub(crate) fn get_first_unsynced_index(&self) -> LogIndex {
        self.pending.iter().filter_map(|write| write.first_index).min().unwrap_or(LogIndex::MAX)
    }

    pub(crate) fn flush_writes(
        &mut self,
        local: &mut LocalNode,
        delivery: &mut Delivery,
        recovery: &Recovery,
        retention: Retention,
    ) {
        let is_recovered = recovery.is_complete();
        let hard_state = HardState {
            term: local.raft.term,
            vote: from_raft_id(local.raft.vote),
            commit_index: local.raft.raft_log.committed,
        };
        let staged = &self.staged;
        let unstable_entries = local.raft.raft_log.unstable_entries();
        let changes_vote =
            (staged.hard_state.term, staged.hard_state.vote) != (hard_state.term, hard_state.vote);
        // The commit index is only a hint, so it waits for the next write.
        if unstable_entries.is_empty()
            && staged.restart_point.is_none()
            && !(is_recovered && self.is_loss_stored)
            && !changes_vote
        {
            return;
        }
        let entries: Vec<Entry> = unstable_entries.iter().cloned().map(Entry::from_raft).collect();
        let first_index = entries.first().map(|entry| entry.position.index);
        let last_position = entries.last().map(|entry| entry.position);
        if let (Some(first_index), Some(last)) = (first_index, last_position) {
            entries.iter().for_each(|entry| local.raft.mut_store().append(entry));
            local.raft.raft_log.stable_entries(last.index, last.term);
            delivery.deliver_truncation(local, first_index);
        }
        let id = self.staged.id;
        let next = LogWrite { id: id + 1, hard_state, ..Default::default() };
        let staged = std::mem::replace(&mut self.staged, next);
        let byte_count = entries.iter().map(|entry| get_charged_bytes(entry.data.len())).sum();
        self.unsynced_bytes += byte_count;
        self.pending.push_back(PendingWrite {
            id,
            start_time: local.now,
            changes_vote,
            restored_index: staged.restart_point.filter(|_| staged.clear_log).map(|at| at.index),
            first_index,
            last_position,
            byte_count,
            waiting_sends: Vec::new(),
        });
        let compact_through = local.raft.mut_store().compact(retention);
        let has_lost_data = recovery.has_lost_data();
        self.is_loss_stored = (self.is_loss_stored || has_lost_data) && !is_recovered;
        let write = LogWrite {
            has_lost_data,
            compact_through,
            is_recovered,
            entries,
            hard_state,
            ..staged
        };
        local.actions.push_back(Action::Write(write));
    }

    pub(crate) fn emit_after_sync(&mut self, local: &mut LocalNode, action: Action) {
        match self.pending.back_mut() {
            None => local.actions.push_back(action),
            Some(write) if write.waiting_sends.len() < MAX_MESSAGES_PER_WRITE => {
                write.waiting_sends.push(action);
            }
            Some(_) => {}
        }
    }

    pub(crate) fn complete_writes(&mut self, local: &mut LocalNode, id: WriteId) {
        self.last_sync_duration = self.get_sync_duration(local.now);
        while let Some(write) = self.pending.pop_front_if(|write| write.id <= id) {
            self.unsynced_bytes -= write.byte_count;
            if let Some(index) = write.restored_index {
                local.raft.on_persist_snap(index);
            }
            if let Some(last) = write.last_position {
                local.raft.on_persist_entries(last.index, last.term);
            }
            local.actions.extend(write.waiting_sends);
        }
    }
}

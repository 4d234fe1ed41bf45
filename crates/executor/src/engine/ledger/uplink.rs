//! Sends commits to a voter in parts, so that a renewal never waits long behind a large one.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::Time;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerRequest, RequestId};

use super::flow_window::{FlowWindow, MIN_WINDOW_BYTES};

/// A renewal may be 12 blocks late, and the commits of one block should leave without a wait.
const TARGET_DELAY: Duration = BLOCK_TIME;
/// An upload is making progress for this long after a voter received a large transfer.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// The measured bandwidth is a lower bound that varies, so plans allow for this factor either way.
const BANDWIDTH_MARGIN: f64 = 2.0;

struct QueuedCommit {
    id: RequestId,
    unsent: Bytes,
    is_renewal: bool,
}

pub(in crate::engine) struct Uplink {
    window: FlowWindow,
    queue: VecDeque<QueuedCommit>,
    progress_time: Option<Time>,
}

impl Uplink {
    pub fn new() -> Self {
        Self { window: FlowWindow::new(TARGET_DELAY), queue: VecDeque::new(), progress_time: None }
    }

    /// Drops all commits, because the route has changed. Their sender repeats them.
    pub fn reset(&mut self, now: Time) {
        self.window.reset(now);
        self.queue.clear();
    }

    /// Returns when the connection should be replaced.
    pub fn get_deadline(&self) -> Time {
        self.window.get_deadline()
    }

    pub fn has_backlog(&self) -> bool {
        self.window.has_backlog()
    }

    /// Whether a renewal would be behind more than a slow link sends within a block.
    pub fn has_bulk_data(&self) -> bool {
        self.window.get_backlog_bytes() > MIN_WINDOW_BYTES
    }

    /// Returns the request for a renewal that overtakes the queue. Any other commit is queued.
    pub fn push_commit(
        &mut self,
        id: RequestId,
        encoding: Bytes,
        is_renewal: bool,
        now: Time,
    ) -> Option<LedgerRequest> {
        if is_renewal && encoding.len() <= self.window.get_window_bytes() {
            self.window.record_transfer(id, encoding.len(), now);
            return Some(LedgerRequest::Commit { id, transaction: encoding, is_renewal });
        }
        if !self.is_queued(id) {
            self.queue.push_back(QueuedCommit { id, unsent: encoding, is_renewal });
        }
        None
    }

    pub fn poll_request(&mut self, now: Time) -> Option<LedgerRequest> {
        let max_bytes = self.window.get_transfer_bytes()?;
        let &mut QueuedCommit { id, ref mut unsent, is_renewal } = self.queue.front_mut()?;
        let bytes = unsent.split_to(max_bytes.min(unsent.len()));
        self.window.record_transfer(id, bytes.len(), now);
        if !unsent.is_empty() {
            return Some(LedgerRequest::CommitPart { id, bytes });
        }
        self.queue.pop_front();
        Some(LedgerRequest::Commit { id, transaction: bytes, is_renewal })
    }

    pub fn handle_received(&mut self, id: RequestId, now: Time) {
        let byte_count = self.window.record_answer(id, now);
        if byte_count.is_some_and(|byte_count| byte_count >= MIN_WINDOW_BYTES / 2) {
            self.progress_time = Some(now);
        }
    }

    /// Drops the rest of a commit that has expired. Returns whether only a slow link delayed it.
    pub fn cancel_commit(&mut self, id: RequestId, now: Time) -> bool {
        let is_incomplete = self.is_queued(id) || self.window.is_unanswered(id);
        self.queue.retain(|commit| commit.id != id);
        is_incomplete && self.progress_time.is_some_and(|time| now < time + PROGRESS_TIMEOUT)
    }

    /// Returns the additional time for which a new commit of `byte_count` bytes must stay valid.
    pub fn estimate_upload_time(&self, byte_count: usize) -> Duration {
        let Some(bytes_per_s) = self.window.get_limiting_bytes_per_s() else {
            return Duration::ZERO;
        };
        let total_bytes = self.window.get_window_bytes() + self.count_unsent_bytes() + byte_count;
        Duration::from_secs_f64(BANDWIDTH_MARGIN * total_bytes as f64 / bytes_per_s)
    }

    /// Returns the bytes of commits that the link can take for the next block, if it is the limit.
    /// Unless that is 0, it also takes any one checkpoint.
    pub fn get_block_bytes(&self) -> Option<usize> {
        let bytes_per_s = self.window.get_limiting_bytes_per_s()?;
        let block_bytes = (BANDWIDTH_MARGIN * bytes_per_s * BLOCK_TIME.as_secs_f64()) as usize;
        Some(block_bytes.max(2 * MIN_WINDOW_BYTES).saturating_sub(self.count_unsent_bytes()))
    }

    fn count_unsent_bytes(&self) -> usize {
        self.queue.iter().map(|commit| commit.unsent.len()).sum()
    }

    fn is_queued(&self, id: RequestId) -> bool {
        self.queue.iter().any(|commit| commit.id == id)
    }
}

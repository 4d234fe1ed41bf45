//! Sends commits to a voter in parts, so that neither a renewal nor a more urgent commit waits long
//! behind a large one.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_PARTIAL_COMMITS};
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{SizeClass, Time};

use super::flow_window::{FlowWindow, MIN_WINDOW_BYTES, is_transfer_progress};
use super::timers::PROGRESS_TIMEOUT;

/// A renewal may be 12 blocks late, and the commits of one block should leave without a wait.
const TARGET_DELAY: Duration = BLOCK_TIME;
/// A smaller commit fits one packet on almost every path.
pub(in crate::engine) const PACKET_BYTES: usize = 1200;
/// The measured bandwidth is a lower bound that varies, so plans allow for this factor either way.
const BANDWIDTH_MARGIN: f64 = 2.0;
/// Half of the slowest supported link, which the other size class may share. The validity of a
/// commit on a slow link assumes this rate, because an expiry discards the upload.
const MIN_BYTES_PER_S: f64 = 3500.0;
/// The size of a commit with several checkpoints: the least limit on a slow link, and the limit after a loss.
const MIN_SHARED_COMMIT_BYTES: usize = 4 * 1024;
const RETRY_COMMIT_BYTES: usize = 16 * 1024;
/// Bounds how far one size class gets ahead of the other.
const MAX_BALANCE_BYTES: i64 = 16 * 1024;

/// A commit is sent only while none of a higher priority waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::engine) enum UploadPriority {
    #[default]
    Normal,
    Final,
    /// A revoke's deadline reverts one of its delegations, or soon may.
    Deadline,
    Renewal,
}

#[derive(Clone, Copy)]
pub(in crate::engine) struct UploadClass {
    pub priority: UploadPriority,
    /// That of the commit's largest checkpoint. The two classes share the link equally.
    pub size: SizeClass,
}

impl UploadClass {
    pub const RENEWAL: Self = Self { priority: UploadPriority::Renewal, size: SizeClass::Small };
}

struct QueuedCommit {
    id: RequestId,
    unsent: Bytes,
    class: UploadClass,
    is_started: bool,
}

pub(in crate::engine) struct Uplink {
    window: FlowWindow,
    queue: Vec<QueuedCommit>,
    /// The commits whose parts the voter should discard.
    cancelled: Vec<RequestId>,
    /// The commits whose last part has left on no connection, so that no block can include them.
    pub unsent_ids: BTreeSet<RequestId>,
    /// The bytes recently sent of small commits, less those of large ones.
    balance_bytes: i64,
    /// The bytes of large transfers that the voter has received on this connection.
    received_bytes: usize,
    /// When the last of those was confirmed.
    received_time: Time,
    progress_time: Option<Time>,
}

impl Uplink {
    pub fn new() -> Self {
        Self {
            window: FlowWindow::new(TARGET_DELAY),
            queue: Vec::new(),
            cancelled: Vec::new(),
            unsent_ids: BTreeSet::new(),
            balance_bytes: 0,
            received_bytes: 0,
            received_time: Time::ZERO,
            progress_time: None,
        }
    }

    /// Drops all commits, because the route has changed. Their sender repeats them.
    pub fn reset(&mut self, now: Time) {
        self.window.reset(now);
        self.queue.clear();
        self.cancelled.clear();
        (self.balance_bytes, self.received_bytes) = (0, 0);
    }

    /// Returns when the connection should be replaced.
    pub fn get_deadline(&self) -> Time {
        self.window.get_deadline()
    }

    pub fn has_backlog(&self) -> bool {
        self.window.has_backlog()
    }

    /// Whether a renewal would be behind data that a slow or lossy link can delay for long.
    pub fn has_bulk_data(&self) -> bool {
        self.window.has_large_transfer()
    }

    pub fn is_late(&self, now: Time) -> bool {
        self.window.is_late(now)
    }

    pub fn is_slow(&self) -> bool {
        self.window.get_limiting_bytes_per_s().is_some()
    }

    /// Whether bulk data has been unanswered for far longer than `TARGET_DELAY`.
    pub fn has_late_bulk_data(&self, now: Time) -> bool {
        self.has_bulk_data() && self.is_late(now)
    }

    /// Whether a new route would discard parts that a slow link has carried.
    pub fn has_slow_upload(&self) -> bool {
        self.is_slow() && self.queue.iter().any(|commit| commit.is_started)
    }

    pub fn get_round_trip(&self) -> Duration {
        self.window.get_round_trip()
    }

    pub fn count_round_trip_blocks(&self) -> u64 {
        self.window.get_round_trip().div_duration_f64(BLOCK_TIME).round() as u64
    }

    /// Returns the request for a renewal that overtakes the queue. Any other commit is queued.
    pub fn push_commit(
        &mut self,
        id: RequestId,
        encoding: Bytes,
        class: UploadClass,
        now: Time,
    ) -> Option<LedgerRequest> {
        if class.priority == UploadPriority::Renewal
            && encoding.len() <= self.window.get_window_bytes()
        {
            self.window.record_transfer(id, encoding.len(), now);
            return Some(LedgerRequest::Commit { id, transaction: encoding, is_renewal: true });
        }
        if !self.is_queued(id) {
            self.queue.push(QueuedCommit { id, unsent: encoding, class, is_started: false });
        }
        None
    }

    pub fn set_priority(&mut self, id: RequestId, priority: UploadPriority) {
        let commits = self.queue.iter_mut().filter(|commit| commit.id == id);
        commits.for_each(|commit| commit.class.priority = priority);
    }

    /// Returns the position of the commit that sends the next `max_bytes`.
    fn select_commit(&self, max_bytes: usize) -> Option<usize> {
        let can_start = self.queue.iter().filter(|it| it.is_started).count() < MAX_PARTIAL_COMMITS;
        let preferred = if self.balance_bytes <= 0 { SizeClass::Small } else { SizeClass::Large };
        let eligible = (self.queue.iter().enumerate())
            .filter(|(_, it)| can_start || it.is_started || it.unsent.len() <= max_bytes);
        let (position, _) = eligible.min_by_key(|(_, QueuedCommit { class, unsent, .. })| {
            // The shortest first meets the most deadlines. Other large commits keep their order.
            let order = match (class.priority, class.size) {
                (UploadPriority::Deadline, _) => (false, unsent.len()),
                (_, SizeClass::Small) => (class.size != preferred, unsent.len()),
                (_, SizeClass::Large) => (class.size != preferred, 0),
            };
            (Reverse(class.priority), order)
        })?;
        Some(position)
    }

    pub fn poll_request(&mut self, now: Time) -> Option<LedgerRequest> {
        if let Some(id) = self.cancelled.pop() {
            return Some(LedgerRequest::Cancel { id });
        }
        let max_bytes = self.window.get_transfer_bytes()?;
        let position = self.select_commit(max_bytes)?;
        let commit = &mut self.queue[position];
        let (id, bytes) = (commit.id, commit.unsent.split_to(max_bytes.min(commit.unsent.len())));
        self.window.record_transfer(id, bytes.len(), now);
        let change =
            bytes.len() as i64 * if commit.class.size == SizeClass::Small { 1 } else { -1 };
        self.balance_bytes =
            (self.balance_bytes + change).clamp(-MAX_BALANCE_BYTES, MAX_BALANCE_BYTES);
        if !commit.unsent.is_empty() {
            commit.is_started = true;
            return Some(LedgerRequest::CommitPart { id, bytes });
        }
        self.unsent_ids.remove(&id);
        let is_renewal = self.queue.remove(position).class.priority == UploadPriority::Renewal;
        Some(LedgerRequest::Commit { id, transaction: bytes, is_renewal })
    }

    /// Returns whether that was the commit's last part.
    pub fn handle_received(&mut self, id: RequestId, now: Time) -> bool {
        let byte_count = self.window.record_answer(id, now);
        if let Some(byte_count) = byte_count.filter(|&count| count >= MIN_WINDOW_BYTES / 2) {
            self.received_bytes += byte_count;
            self.received_time = now;
            if is_transfer_progress(byte_count, self.received_bytes) {
                self.progress_time = Some(now);
            }
        }
        byte_count.is_some() && !self.is_incomplete(id)
    }

    /// Drops the rest of a commit that has expired, or whose delegations have left.
    pub fn cancel_commit(&mut self, id: RequestId) {
        self.unsent_ids.remove(&id);
        let removed = self.queue.extract_if(.., |commit| commit.id == id);
        self.cancelled.extend(removed.filter(|commit| commit.is_started).map(|commit| commit.id));
    }

    /// Whether the commit can be withdrawn, and `byte_count` bytes in its place would save over a window.
    pub fn is_replaceable(&self, id: RequestId, byte_count: usize) -> bool {
        let max_bytes = byte_count + self.window.get_window_bytes();
        self.unsent_ids.contains(&id)
            && self.queue.iter().any(|commit| commit.id == id && commit.unsent.len() > max_bytes)
    }

    /// Whether the measured bandwidth needs more than `duration` for the rest of a large commit.
    pub fn exceeds_upload_time(&self, id: RequestId, duration: Duration) -> bool {
        let commit = self.queue.iter().find(|it| it.id == id && it.class.size == SizeClass::Large);
        (commit.zip(self.window.get_limiting_bytes_per_s()))
            .is_some_and(|(it, rate)| it.unsent.len() as f64 > rate * duration.as_secs_f64())
    }

    /// Whether only a slow link delays the commit.
    pub fn is_progressing(&self, id: RequestId, now: Time) -> bool {
        let timeout = PROGRESS_TIMEOUT + self.window.get_round_trip();
        self.is_incomplete(id) && self.progress_time.is_some_and(|time| now < time + timeout)
    }

    /// Whether a part was confirmed within the last round trip, so that the next cannot be late yet.
    pub fn has_recent_part(&self, now: Time) -> bool {
        now < self.received_time + self.window.get_round_trip()
    }

    /// Whether the commit waits for the unanswered transfer of another one.
    pub fn is_behind_other(&self, id: RequestId) -> bool {
        self.is_incomplete(id) && self.window.find_oldest_id().is_some_and(|oldest| oldest != id)
    }

    /// Returns the time for which a new commit of `byte_count` bytes must stay valid, besides the
    /// round trip of its last part.
    pub fn estimate_upload_time(&self, byte_count: usize, assumes_slow_link: bool) -> Duration {
        let total_bytes = self.count_unsent_bytes(SizeClass::Large) + byte_count;
        match assumes_slow_link || self.is_slow() {
            true => Duration::from_secs_f64(total_bytes as f64 / MIN_BYTES_PER_S),
            false => {
                self.window.get_round_trip() * (total_bytes / self.window.get_window_bytes()) as u32
            }
        }
    }

    /// Returns the most bytes of a commit with several checkpoints. None of them commits before all
    /// have arrived, and a new connection sends all again. `is_retry` says that one has expired before.
    pub fn get_max_commit_bytes(&self, is_retry: bool) -> usize {
        match self.window.get_limiting_bytes_per_s() {
            Some(bytes_per_s) => ((bytes_per_s * TARGET_DELAY.as_secs_f64() / 2.0) as usize)
                .next_multiple_of(MIN_SHARED_COMMIT_BYTES),
            None if is_retry => RETRY_COMMIT_BYTES,
            None => usize::MAX,
        }
    }

    /// Returns the bytes of commits of `class` that the link can take for the next block, if it is the
    /// limit. Unless that is 0, it also takes any one checkpoint.
    pub fn get_block_bytes(&self, class: SizeClass) -> Option<usize> {
        let bytes_per_s = self.window.get_limiting_bytes_per_s()?;
        let block_bytes = (BANDWIDTH_MARGIN * bytes_per_s * BLOCK_TIME.as_secs_f64()) as usize;
        Some(block_bytes.max(2 * MIN_WINDOW_BYTES).saturating_sub(self.count_unsent_bytes(class)))
    }

    /// Counts the commits of `max_class` or smaller.
    fn count_unsent_bytes(&self, max_class: SizeClass) -> usize {
        let is_counted =
            |it: &&QueuedCommit| max_class == SizeClass::Large || it.class.size == SizeClass::Small;
        self.queue.iter().filter(is_counted).map(|commit| commit.unsent.len()).sum()
    }

    fn is_queued(&self, id: RequestId) -> bool {
        self.queue.iter().any(|commit| commit.id == id)
    }

    /// Whether the voter has not confirmed all of the commit.
    pub fn is_incomplete(&self, id: RequestId) -> bool {
        self.is_queued(id) || self.window.is_unanswered(id)
    }
}

#[test]
fn counts_one_transfer_with_a_full_size_packet_as_progress() {
    for (byte_count, is_progress_expected) in [(1100, false), (2000, true)] {
        let (mut uplink, now) = (Uplink::new(), Time::ZERO);
        let class = UploadClass { priority: UploadPriority::Normal, size: SizeClass::Small };
        uplink.push_commit(1, vec![0; byte_count].into(), class, now);
        uplink.poll_request(now);
        uplink.push_commit(2, vec![0; 10_000].into(), class, now);
        uplink.handle_received(1, now);
        assert_eq!(uplink.is_progressing(2, now), is_progress_expected);
    }
}

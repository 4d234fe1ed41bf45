//! Sends commits to a voter in parts, so that neither a renewal nor a more urgent commit waits long
//! behind a large one. On a new route, an upload continues at the offset that was last confirmed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerRequest, RequestId, UploadHeader, UploadPart};
use leasehold_protocol::{SignedTransaction, SizeClass, Time};

use super::flow_window::{FlowWindow, MIN_WINDOW_BYTES};
use super::timers::PROGRESS_TIMEOUT;
use super::upload_backoff::{Interruptions, UploadBackoff};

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
/// The voters copy an upload that needs longer, because an election or a new route may interrupt it.
const MIN_COPIED_UPLOAD_TIME: Duration = Duration::from_secs(2);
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

/// A signed transaction of this executor's lease.
#[derive(Clone)]
pub(in crate::engine) struct EncodedCommit {
    pub header: UploadHeader,
    pub encoding: Bytes,
}

impl From<SignedTransaction> for EncodedCommit {
    fn from(signed: SignedTransaction) -> Self {
        Self { header: UploadHeader::from(&signed), encoding: signed.encoding }
    }
}

struct QueuedCommit {
    id: RequestId,
    commit: EncodedCommit,
    next_offset: u32,
    class: UploadClass,
}

impl QueuedCommit {
    fn count_unsent_bytes(&self) -> usize {
        self.commit.header.byte_count.saturating_sub(self.next_offset) as usize
    }
}

/// What a voter's answer means for its commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::engine) enum Arrival {
    Incomplete,
    Complete,
    /// The voter lacks earlier bytes, so the commit must be pushed again.
    Gap,
}

pub(in crate::engine) struct Uplink {
    window: FlowWindow,
    queue: Vec<QueuedCommit>,
    /// The last answer for each commit with checkpoints that has left in parts.
    received_offsets: BTreeMap<RequestId, u32>,
    /// The commits whose last part has left on no connection, so that no block can include them.
    pub unsent_ids: BTreeSet<RequestId>,
    /// The bytes recently sent of small commits, less those of large ones.
    balance_bytes: i64,
    /// When a large transfer was last confirmed.
    progress_time: Option<Time>,
    backoff: UploadBackoff,
    interruptions: Interruptions,
}

impl Uplink {
    pub fn new() -> Self {
        Self {
            window: FlowWindow::new(TARGET_DELAY),
            queue: Vec::new(),
            received_offsets: BTreeMap::new(),
            unsent_ids: BTreeSet::new(),
            balance_bytes: 0,
            progress_time: None,
            backoff: UploadBackoff::default(),
            interruptions: Interruptions::default(),
        }
    }

    /// Drops all commits, because the route has changed. Their sender repeats them.
    pub fn reset(&mut self, now: Time) {
        // A slow link has a small window already, and its connections last long enough for a credit.
        if self.has_bulk_data() && !self.is_slow() {
            self.interruptions.record_interruption(now);
            if self.interruptions.is_repeated() {
                self.window.shrink_to_minimum();
            }
        }
        self.window.reset(now);
        self.queue.clear();
        self.balance_bytes = 0;
    }

    /// The connection is left because its bulk data is late.
    pub fn record_timeout(&mut self, now: Time) {
        if let Some(end_offset) = self.window.find_large_end_offset() {
            self.backoff.record_timeout(end_offset as u32, now);
        }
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
        commit: EncodedCommit,
        class: UploadClass,
        now: Time,
    ) -> Option<LedgerRequest> {
        if class.priority == UploadPriority::Renewal
            && commit.encoding.len() <= self.window.get_window_bytes()
        {
            self.window.record_transfer(id, commit.encoding.len(), now);
            return Some(LedgerRequest::Commit {
                id,
                transaction: commit.encoding,
                is_renewal: true,
            });
        }
        if !self.is_queued(id) {
            let next_offset = self.received_offsets.get(&id).copied().unwrap_or(0);
            self.queue.push(QueuedCommit { id, commit, next_offset, class });
        }
        None
    }

    pub fn set_priority(&mut self, id: RequestId, priority: UploadPriority) {
        let commits = self.queue.iter_mut().filter(|commit| commit.id == id);
        commits.for_each(|commit| commit.class.priority = priority);
    }

    /// Returns the position of the commit that sends the next part.
    fn select_commit(&self, now: Time) -> Option<usize> {
        let preferred = if self.balance_bytes <= 0 { SizeClass::Small } else { SizeClass::Large };
        let candidates = self.queue.iter().enumerate().filter(|(_, queued)| {
            !self.backoff.is_paused(queued.commit.header.byte_count, now)
                && !self.interruptions.is_paused(queued.count_unsent_bytes(), now)
        });
        let (position, _) = candidates.min_by_key(|(_, queued)| {
            let (class, unsent_bytes) = (queued.class, queued.count_unsent_bytes());
            // The shortest first meets the most deadlines. Other large commits keep their order.
            let order = match (class.priority, class.size) {
                (UploadPriority::Deadline, _) => (false, unsent_bytes),
                (_, SizeClass::Small) => (class.size != preferred, unsent_bytes),
                (_, SizeClass::Large) => (class.size != preferred, 0),
            };
            (Reverse(class.priority), order)
        })?;
        Some(position)
    }

    pub fn poll_request(&mut self, now: Time) -> Option<LedgerRequest> {
        self.backoff.remove_expired(now);
        self.interruptions.remove_expired(now);
        let max_bytes = self.window.get_transfer_bytes()?;
        let position = self.select_commit(now)?;
        let queued = &mut self.queue[position];
        let byte_count = max_bytes.min(queued.count_unsent_bytes());
        let &mut QueuedCommit { id, ref commit, next_offset: offset, class } = queued;
        let range = offset as usize..offset as usize + byte_count;
        let part = UploadPart {
            header: commit.header,
            offset,
            bytes: commit.encoding.slice(range.clone()),
        };
        queued.next_offset = part.get_end_offset();
        self.window.record_part(id, range, now);
        let change = byte_count as i64 * if class.size == SizeClass::Small { 1 } else { -1 };
        self.balance_bytes =
            (self.balance_bytes + change).clamp(-MAX_BALANCE_BYTES, MAX_BALANCE_BYTES);
        let is_renewal = class.priority == UploadPriority::Renewal;
        if part.is_last() {
            self.unsent_ids.remove(&id);
            self.queue.remove(position);
            if offset == 0 {
                return Some(LedgerRequest::Commit { id, transaction: part.bytes, is_renewal });
            }
        }
        if !is_renewal {
            self.received_offsets.entry(id).or_insert(0);
        }
        let needs_copies = self.interruptions.is_repeated()
            || self.exceeds_time(part.header.byte_count as usize, MIN_COPIED_UPLOAD_TIME);
        Some(LedgerRequest::Upload { id, part, is_renewal, needs_copies })
    }

    /// `upload` is the `offset` and `has_gap` of an `Uploaded`, or `None` for a `Received`.
    pub fn handle_answer(
        &mut self,
        id: RequestId,
        upload: Option<(u32, bool)>,
        now: Time,
    ) -> Arrival {
        let Some(range) = self.window.record_answer(id, now) else {
            return Arrival::Incomplete;
        };
        if let Some((offset, has_gap)) = upload {
            self.received_offsets.entry(id).and_modify(|received| *received = offset);
            if let Some(queued) = self.queue.iter_mut().find(|queued| queued.id == id) {
                queued.next_offset = if has_gap { offset } else { offset.max(queued.next_offset) };
            }
            if has_gap {
                return Arrival::Gap;
            }
        }
        if range.len() >= MIN_WINDOW_BYTES / 2 {
            self.progress_time = Some(now);
        }
        self.backoff.record_arrival(range.end as u32);
        if self.is_incomplete(id) { Arrival::Incomplete } else { Arrival::Complete }
    }

    /// Drops the rest of a commit that has been included, has expired, or whose delegations have left.
    pub fn cancel_commit(&mut self, id: RequestId) {
        self.unsent_ids.remove(&id);
        self.received_offsets.remove(&id);
        self.queue.retain(|queued| queued.id != id);
    }

    /// Whether the commit can be withdrawn, and `byte_count` bytes in its place would save over a window.
    pub fn is_replaceable(&self, id: RequestId, byte_count: usize) -> bool {
        let max_bytes = byte_count + self.window.get_window_bytes();
        self.unsent_ids.contains(&id)
            && self
                .queue
                .iter()
                .any(|commit| commit.id == id && commit.count_unsent_bytes() > max_bytes)
    }

    /// Whether the measured bandwidth needs more than `duration` for the rest of a commit with a
    /// deadline, and for those that precede it.
    pub fn exceeds_upload_time(&self, id: RequestId, duration: Duration) -> bool {
        let queue =
            self.queue.iter().filter(|queued| queued.class.priority >= UploadPriority::Deadline);
        let Some(commit) = queue.clone().find(|queued| queued.id == id) else { return false };
        let byte_counts = queue.map(QueuedCommit::count_unsent_bytes);
        let preceding = byte_counts.filter(|&count| count <= commit.count_unsent_bytes());
        self.exceeds_time(preceding.sum(), duration)
    }

    fn exceeds_time(&self, byte_count: usize, duration: Duration) -> bool {
        let bytes_per_s = self.window.get_limiting_bytes_per_s();
        bytes_per_s
            .is_some_and(|bytes_per_s| byte_count as f64 > bytes_per_s * duration.as_secs_f64())
    }

    /// Returns the confirmed bytes of a commit of `byte_count` bytes, if only a slow link delays it.
    pub fn find_progress_offset(&self, id: RequestId, byte_count: u32, now: Time) -> Option<u32> {
        let timeout = PROGRESS_TIMEOUT + self.window.get_round_trip();
        let is_progressing = self.is_incomplete(id)
            && !self.backoff.is_blocked(byte_count)
            && self.progress_time.is_some_and(|time| now < time + timeout);
        is_progressing.then(|| self.received_offsets.get(&id).copied().unwrap_or(0))
    }

    /// Whether the commit waits for the unanswered transfer of another one.
    pub fn is_behind_other(&self, id: RequestId) -> bool {
        self.is_incomplete(id) && self.window.find_oldest_id().is_some_and(|oldest| oldest != id)
    }

    /// Returns the time for which a new commit of `byte_count` bytes must stay valid, besides the
    /// round trip of its last part.
    pub fn estimate_upload_time(&self, byte_count: usize, assumes_slow_link: bool) -> Duration {
        let total_bytes = self.count_unsent_bytes(SizeClass::Large) + byte_count;
        match assumes_slow_link || self.is_slow() || self.interruptions.is_repeated() {
            true => Duration::from_secs_f64(total_bytes as f64 / MIN_BYTES_PER_S),
            false => {
                self.window.get_round_trip() * (total_bytes / self.window.get_window_bytes()) as u32
            }
        }
    }

    /// Returns the most bytes of a commit with several checkpoints. None of them commits before all
    /// have arrived. `is_retry` says that one has expired before.
    pub fn get_max_commit_bytes(&self, is_retry: bool) -> usize {
        let max_bytes = match self.window.get_limiting_bytes_per_s() {
            Some(bytes_per_s) => ((bytes_per_s * TARGET_DELAY.as_secs_f64() / 2.0) as usize)
                .next_multiple_of(MIN_SHARED_COMMIT_BYTES),
            None if self.interruptions.is_repeated() => MIN_SHARED_COMMIT_BYTES,
            None if is_retry => RETRY_COMMIT_BYTES,
            None => usize::MAX,
        };
        // The path's limit is below the end of the lost part.
        let path_bytes = self.backoff.find_blocked_bytes().map(|bytes| bytes as usize / 2);
        max_bytes.min(path_bytes.unwrap_or(usize::MAX))
    }

    /// Returns the bytes of commits of `class` that the link can take for the next block, if it is the
    /// limit. Unless that is 0, it also takes any one checkpoint.
    pub fn get_block_bytes(&self, class: SizeClass) -> Option<usize> {
        let bytes_per_s = self.window.get_limiting_bytes_per_s()?;
        let block_bytes = (BANDWIDTH_MARGIN * bytes_per_s * BLOCK_TIME.as_secs_f64()) as usize;
        Some(block_bytes.max(2 * MIN_WINDOW_BYTES).saturating_sub(self.count_unsent_bytes(class)))
    }

    /// Counts the commits of `max_class` or smaller. One that the path blocks is overtaken.
    fn count_unsent_bytes(&self, max_class: SizeClass) -> usize {
        let is_counted = |queued: &&QueuedCommit| {
            (max_class == SizeClass::Large || queued.class.size == SizeClass::Small)
                && !self.backoff.is_blocked(queued.commit.header.byte_count)
        };
        self.queue.iter().filter(is_counted).map(QueuedCommit::count_unsent_bytes).sum()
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
fn continues_on_a_new_route_at_the_confirmed_offset_and_returns_to_a_gap() {
    let (mut uplink, now) = (Uplink::new(), Time::ZERO);
    let class = UploadClass { priority: UploadPriority::Normal, size: SizeClass::Large };
    let id = leasehold_protocol::TransactionId([0; 32]);
    let header = UploadHeader { id, byte_count: 500_000, valid_until_height: Default::default() };
    let commit = EncodedCommit { header, encoding: vec![0; 500_000].into() };
    let poll_offset = |uplink: &mut Uplink| match uplink.poll_request(now) {
        Some(LedgerRequest::Upload { part, .. }) => part.offset,
        request => panic!("expected an Upload, not {request:?}"),
    };
    uplink.push_commit(1, commit.clone(), class, now);
    assert_eq!([poll_offset(&mut uplink), poll_offset(&mut uplink)], [0, 16_384]);
    assert_eq!(uplink.handle_answer(1, Some((16_384, false)), now), Arrival::Incomplete);
    uplink.reset(now);
    uplink.push_commit(1, commit, class, now);
    assert_eq!(poll_offset(&mut uplink), 16_384);
    assert_eq!(uplink.handle_answer(1, Some((100, true)), now), Arrival::Gap);
    assert_eq!(poll_offset(&mut uplink), 100);
    assert_eq!(uplink.handle_answer(1, Some((400_000, false)), now), Arrival::Incomplete);
    assert_eq!(poll_offset(&mut uplink), 400_000);
}

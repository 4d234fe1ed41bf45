//! Detects that bulk data no longer arrives from the voters although blocks do.
//!
//! A partition, an election or a link that slows down fails one or two attempts, however many blocks
//! pass meanwhile. So a stall needs both failed attempts and blocks, without any answer.
//!
//! A congested link and a path that drops large packets both pass a few small answers on each
//! connection. Neither is a stall: the reads continue in small answers.

use leasehold_protocol::limits::MAX_LEASE_TTL_BLOCKS;

use super::timers::DOWNLOAD_STALL_BLOCKS;

/// A revoke has had twice its longest deadline.
pub(in crate::engine) const MAX_STALL_BLOCKS: u64 =
    DOWNLOAD_STALL_BLOCKS + 2 * MAX_LEASE_TTL_BLOCKS;
const MIN_STALL_FAILURES: u64 = 3;
/// Large answers are tried again after this many blocks, because the path may have recovered.
const SMALL_ANSWER_BLOCKS: u64 = 12;
/// A path that drops large packets passes the first parts on each connection, while the window is small.
const MIN_PROGRESS_BYTES: usize = 8 * 1024;
/// A larger transfer has at least one full-size packet, so its arrival is progress at once.
const MAX_PACKET_BYTES: usize = 1500;

/// Whether the arrival of `byte_count` bytes, which makes `connection_bytes` on their connection,
/// shows that the path carries bulk data.
fn is_transfer_progress(byte_count: usize, connection_bytes: usize) -> bool {
    connection_bytes >= MIN_PROGRESS_BYTES || byte_count > MAX_PACKET_BYTES
}

/// The counts of a [`DownloadMonitor`] at one moment. Both only increase.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::engine) struct DownloadMark {
    block_count: u64,
    failure_count: u64,
}

#[derive(Default)]
pub(in crate::engine) struct DownloadMonitor {
    current: DownloadMark,
    last_answer: DownloadMark,
    /// The last answer that showed that the path carries bulk data.
    progress: DownloadMark,
    /// The value of `block_count` from which answers may be large.
    small_answers_until: u64,
    /// The bytes that have arrived on this connection.
    received_bytes: usize,
}

impl DownloadMonitor {
    pub fn get_mark(&self) -> DownloadMark {
        self.current
    }

    pub fn record_block(&mut self) {
        self.current.block_count += 1;
    }

    pub fn record_answer(&mut self, byte_count: usize) {
        if byte_count == 0 {
            return;
        }
        self.received_bytes += byte_count;
        self.last_answer = self.current;
        if is_transfer_progress(byte_count, self.received_bytes) {
            self.progress = self.current;
        }
    }

    /// A request has timed out, or a voter lacked its data.
    pub fn record_failure(&mut self) {
        self.current.failure_count += 1;
    }

    /// `is_timeout` says whether a request on the previous connection had timed out.
    pub fn reset_connection(&mut self, is_timeout: bool) {
        self.current.failure_count += u64::from(is_timeout);
        // Small packets start after the second failure, so they have not helped.
        let failure_count = self.current.failure_count - self.progress.failure_count;
        if is_timeout && self.received_bytes > 0 && failure_count >= MIN_STALL_FAILURES {
            self.small_answers_until = self.current.block_count + SMALL_ANSWER_BLOCKS;
        }
        self.received_bytes = 0;
    }

    /// Whether recent connections have passed only small answers, and then timed out.
    pub fn needs_small_answers(&self) -> bool {
        self.current.block_count < self.small_answers_until
    }

    /// Whether more attempts have failed since the last progress than one outage explains.
    pub fn has_repeated_failures(&self) -> bool {
        self.current.failure_count - self.progress.failure_count > 1
    }

    /// Returns the blocks for which a download that began at `start` has had no answer, if it
    /// has failed repeatedly in that time.
    pub fn count_stalled_blocks(&self, start: DownloadMark) -> u64 {
        let start = start.max(self.last_answer);
        match self.current.failure_count - start.failure_count {
            MIN_STALL_FAILURES.. => self.current.block_count - start.block_count,
            _ => 0,
        }
    }
}

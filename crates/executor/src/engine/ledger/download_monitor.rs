//! Detects that bulk data no longer arrives from the voters although blocks do.
//!
//! A partition, an election or a link that slows down fails one or two attempts, however many blocks
//! pass meanwhile. So a stall needs both failed attempts and blocks, without progress.

use super::flow_window::is_transfer_progress;

/// With the revoke's 15 blocks, the records are writable within 15 s.
pub(in crate::engine) const STALL_BLOCKS: u64 = 12;
const MIN_STALL_FAILURES: u64 = 3;

/// The counts of a [`DownloadMonitor`] at one moment. Both only increase.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::engine) struct DownloadMark {
    block_count: u64,
    failure_count: u64,
}

#[derive(Default)]
pub(in crate::engine) struct DownloadMonitor {
    current: DownloadMark,
    progress: DownloadMark,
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
        self.received_bytes += byte_count;
        if byte_count > 0 && is_transfer_progress(byte_count, self.received_bytes) {
            self.progress = self.current;
        }
    }

    /// A request has timed out, or a voter lacked its data.
    pub fn record_failure(&mut self) {
        self.current.failure_count += 1;
    }

    pub fn reset_connection(&mut self) {
        self.received_bytes = 0;
    }

    /// Whether more attempts have failed since the last progress than one outage explains.
    pub fn has_repeated_failures(&self) -> bool {
        self.current.failure_count - self.progress.failure_count > 1
    }

    /// Returns the blocks for which a download that began at `start` has failed repeatedly.
    pub fn count_stalled_blocks(&self, start: DownloadMark) -> u64 {
        let start = start.max(self.progress);
        match self.current.failure_count - start.failure_count {
            MIN_STALL_FAILURES.. => self.current.block_count - start.block_count,
            _ => 0,
        }
    }
}

//! The position of the lease's feed, the voter that supplies it, and when that counts as silent.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{Height, LeaseId, NodeIndex, Time};

use crate::engine::ledger::timers::{FEED_TIMEOUT, MAX_FEED_TIMEOUT, MAX_PATH_DELAY};

/// Under random delays, some status overtakes every source before its first block arrives.
const MAX_SOURCE_CHANGES: u32 = 3;

pub(super) struct LeaseFeed {
    pub lease: LeaseId,
    /// The last block that was received.
    pub height: Height,
    /// The voter and the request that deliver it.
    pub source: Option<(NodeIndex, RequestId)>,
    /// A request with a lower ID followed an earlier lease.
    first_request_id: RequestId,
    /// The last arrival of a block from the source, or the last change of the source.
    pub progress_time: Time,
    /// The changes of the source since the last block, while later blocks were known to exist.
    source_change_count: u32,
    /// Until then or the next block, nothing but its end replaces the source's connection.
    pub hold_until: Time,
    /// The last arrival of a block after `get_deadline`.
    late_block_time: Option<Time>,
    /// The request that asks whether the lease is live, after a voter refused the feed.
    pub query_id: Option<RequestId>,
    /// The last block's arrival, and the times between the last arrivals.
    block_time: Time,
    block_gaps: [Duration; 3],
}

impl LeaseFeed {
    pub fn new(lease: LeaseId, height: Height, first_request_id: RequestId, now: Time) -> Self {
        Self {
            lease,
            height,
            source: None,
            first_request_id,
            progress_time: now,
            source_change_count: 0,
            hold_until: Time::ZERO,
            late_block_time: None,
            query_id: None,
            block_gaps: [BLOCK_TIME; 3],
            block_time: now,
        }
    }

    /// Returns whether the block at `height`, which `source` has delivered, is the next. An earlier
    /// source's counts too: on a delayed path, the source can change faster than any of them answers.
    pub fn accept_block(
        &mut self,
        source: (NodeIndex, RequestId),
        height: Height,
        now: Time,
    ) -> bool {
        if self.source == Some(source) {
            if now >= self.get_deadline() {
                self.late_block_time = Some(now);
            }
            self.progress_time = now;
        }
        if source.1 < self.first_request_id || height != self.height + 1 {
            return false;
        }
        (self.height, self.source_change_count, self.hold_until) = (height, 0, Time::ZERO);
        self.block_gaps[height.0 as usize % 3] = now - std::mem::replace(&mut self.block_time, now);
        true
    }

    /// Every `MAX_SOURCE_CHANGES`th source in a row gets the longest round trip, if `can_wait`.
    pub fn record_source_change(&mut self, known_height: Height, can_wait: bool, now: Time) {
        self.hold_until = Time::ZERO;
        if known_height > self.height + 1 {
            self.source_change_count += 1;
            if can_wait && self.source_change_count.is_multiple_of(MAX_SOURCE_CHANGES) {
                self.hold_until = now + 2 * MAX_PATH_DELAY;
            }
        }
    }

    /// A late block counts for as long as the measurement of a longer round trip can take.
    pub fn is_delayed_between(&self, start_time: Time, end_time: Time) -> bool {
        self.get_deadline() <= end_time
            || self.late_block_time.is_some_and(|time| start_time < time + 2 * MAX_PATH_DELAY)
    }

    /// Returns when the source counts as silent. The median ignores one outage or one delayed block.
    pub fn get_deadline(&self) -> Time {
        let mut gaps = self.block_gaps;
        gaps.sort_unstable();
        self.progress_time + (gaps[1] + BLOCK_TIME).clamp(FEED_TIMEOUT, MAX_FEED_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_the_next_block_from_any_request_for_its_lease() {
        let mut feed = LeaseFeed::new(LeaseId(2), Height(10), 5, Time::ZERO);
        feed.source = Some((1, 7));
        let blocks = [((0, 4), 11), ((0, 5), 12), ((0, 5), 11), ((1, 7), 11), ((1, 7), 12)];
        let results =
            blocks.map(|(source, height)| feed.accept_block(source, Height(height), Time::ZERO));
        assert_eq!(results, [false, false, true, false, true]);
    }

    #[test]
    fn feed_timeout_follows_the_median_gap_between_blocks() {
        for (gaps_ms, expected_ms) in [
            ([400, 400, 400], 800),
            ([1400, 1400, 1400], 1800),
            ([2500, 400, 1100], 1500),
            ([400, 30_000, 400], 800),
            ([0, 0, 0], 800),
            ([9000, 9000, 9000], 6000),
        ] {
            let progress_time = Time::ZERO + Duration::from_secs(60);
            let feed = LeaseFeed {
                block_gaps: gaps_ms.map(Duration::from_millis),
                ..LeaseFeed::new(LeaseId(1), Height::ZERO, 1, progress_time)
            };
            let timeout = feed.get_deadline() - progress_time;
            assert_eq!(timeout, Duration::from_millis(expected_ms), "gaps of {gaps_ms:?} ms");
        }
    }
}

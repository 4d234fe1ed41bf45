//! The position of the lease's feed, the voter that supplies it, and when that counts as silent.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{Height, LeaseId, NodeIndex, Time};

use crate::engine::ledger::timers::{FEED_TIMEOUT, MAX_FEED_TIMEOUT};

pub(super) struct LeaseFeed {
    pub lease: LeaseId,
    /// The last block that was received.
    pub height: Height,
    /// The voter and the request that deliver it.
    pub source: Option<(NodeIndex, RequestId)>,
    /// The last block's arrival, or the last change of the source.
    pub progress_time: Time,
    /// The request that asks whether the lease is live, after a voter refused the feed.
    pub query_id: Option<RequestId>,
    /// The last block's arrival, and the times between the last arrivals.
    block_time: Time,
    block_gaps: [Duration; 3],
}

impl LeaseFeed {
    pub fn new(lease: LeaseId, height: Height, now: Time) -> Self {
        Self {
            lease,
            height,
            source: None,
            progress_time: now,
            query_id: None,
            block_gaps: [BLOCK_TIME; 3],
            block_time: now,
        }
    }

    /// Returns whether the block at `height`, which `source` has delivered, is the next.
    pub fn accept_block(
        &mut self,
        source: (NodeIndex, RequestId),
        height: Height,
        now: Time,
    ) -> bool {
        if self.source != Some(source) || height != self.height + 1 {
            return false;
        }
        (self.height, self.progress_time) = (height, now);
        self.block_gaps[height.0 as usize % 3] = now - std::mem::replace(&mut self.block_time, now);
        true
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
                ..LeaseFeed::new(LeaseId(1), Height::ZERO, progress_time)
            };
            let timeout = feed.get_deadline() - progress_time;
            assert_eq!(timeout, Duration::from_millis(expected_ms), "gaps of {gaps_ms:?} ms");
        }
    }
}

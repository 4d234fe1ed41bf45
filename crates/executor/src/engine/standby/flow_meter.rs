//! Measures how far a stream is behind, and derives what may be added to it.

use std::collections::VecDeque;

/// Writers are slowed once the backlog exceeds what the stream carried in this many periods.
const RATE_PERIODS: usize = 16;
const MIN_CONGESTED_BYTES: u64 = 16 * 1024;
/// A shorter queue is a burst, which a fast link drains before a refusal would arrive.
const MIN_CONGESTED_PERIODS: u32 = 6;
/// Takes 32 ms at 1 MB/s.
const MIN_COPY_WINDOW_BYTES: u64 = 32 * 1024;
/// Per period of the round trip. It fills 1 Gbit/s at a round trip of 4 ms.
const MAX_COPY_WINDOW_BYTES: u64 = 512 * 1024;

pub(super) struct FlowMeter {
    /// The stream's end at each period, while that is unacknowledged.
    ends: VecDeque<u64>,
    /// The acknowledged position at each of the last `RATE_PERIODS`.
    progress: VecDeque<u64>,
    /// The shortest round trip, in periods.
    base_periods: u32,
    is_congested: bool,
}

impl FlowMeter {
    pub fn new() -> Self {
        Self {
            ends: VecDeque::new(),
            progress: VecDeque::new(),
            base_periods: u32::MAX,
            is_congested: false,
        }
    }

    /// Returns the age of the oldest unacknowledged byte, in whole periods.
    pub fn get_lag_periods(&self) -> u32 {
        (self.ends.len() as u32).saturating_sub(1)
    }

    /// Returns the part of the lag that is not the distance to the receiver.
    pub fn get_queue_periods(&self) -> u32 {
        self.get_lag_periods().saturating_sub(self.base_periods)
    }

    /// Returns `u32::MAX` until a round trip has been measured.
    pub fn get_base_periods(&self) -> u32 {
        self.base_periods
    }

    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    pub fn record_acknowledgement(&mut self, acknowledged: u64) {
        while self.ends.front().is_some_and(|&end| end <= acknowledged) {
            self.base_periods = self.base_periods.min(self.get_lag_periods());
            self.ends.pop_front();
        }
    }

    /// `position` must have grown since the last call. A stream that `is_silent` has probably
    /// failed, and refusing its writers would only lengthen their pause.
    pub fn count_period(&mut self, position: u64, acknowledged: u64, is_silent: bool) {
        self.ends.push_back(position);
        if self.progress.len() == RATE_PERIODS {
            self.progress.pop_front();
        }
        self.progress.push_back(acknowledged);
        let limit = MIN_CONGESTED_BYTES.max(acknowledged - self.progress[0]);
        self.is_congested = position - acknowledged > limit
            && (self.is_congested
                || (!is_silent && self.get_queue_periods() >= MIN_CONGESTED_PERIODS));
    }

    /// Returns the backlog below which a copy continues: twice what the stream has carried in its
    /// round trip and this period. The live streams share its bottleneck, and so wait up to 50 ms.
    pub fn get_copy_window(&self, acknowledged: u64) -> u64 {
        let mut recent =
            self.progress.iter().rev().take(self.base_periods.saturating_add(1) as usize);
        let carried_bytes = acknowledged - recent.next_back().unwrap_or(&0);
        let max_bytes = MAX_COPY_WINDOW_BYTES * (1 + u64::from(self.base_periods));
        (2 * carried_bytes).clamp(MIN_COPY_WINDOW_BYTES, max_bytes)
    }
}

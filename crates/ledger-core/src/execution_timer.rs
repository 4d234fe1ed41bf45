//! Estimates how long a node needs to execute commits.

use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::limits::BLOCK_TIME;

/// Commits arrive unevenly, and a follower may be slower than the leader.
const HEADROOM_FACTOR: f64 = 1.25;

/// The leader has no clock, so the start of each step is taken as the end of the previous one.
#[derive(Default)]
pub(crate) struct ExecutionTimer {
    /// The start of the last step, if it executed commits.
    step_start_time: Option<Time>,
    /// The totals of those steps in the open block.
    timed_duration: Duration,
    timed_writes: u32,
    /// Moving averages over the sealed blocks.
    time_per_write: Duration,
    time_per_block: Duration,
}

impl ExecutionTimer {
    /// Returns the time over which the commits of a block should arrive.
    pub fn estimate_block_duration(&self) -> Duration {
        self.time_per_block.mul_f64(HEADROOM_FACTOR)
    }

    /// Returns how many writes can be executed in `duration`.
    pub fn estimate_write_count(&self, duration: Duration) -> u32 {
        let write_count = duration.as_nanos().checked_div(self.time_per_write.as_nanos());
        write_count.and_then(|count| count.try_into().ok()).unwrap_or(u32::MAX)
    }

    pub fn start_step(&mut self, now: Time, write_count: u32) {
        self.step_start_time = Some(now);
        self.timed_writes += write_count;
    }

    pub fn finish_step(&mut self, now: Time) {
        if let Some(start_time) = self.step_start_time.take() {
            self.timed_duration += now - start_time;
        }
    }

    /// `commit_writes` includes the commits that the seal executed, which no step has timed.
    pub fn finish_block(&mut self, commit_writes: u32) {
        let duration = std::mem::take(&mut self.timed_duration).min(BLOCK_TIME);
        let sample = duration / std::mem::take(&mut self.timed_writes).max(1);
        self.time_per_write = (self.time_per_write * 3 + sample) / 4;
        self.time_per_block =
            (self.time_per_block * 3 + (sample * commit_writes).min(BLOCK_TIME)) / 4;
    }
}

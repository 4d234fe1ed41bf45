//! Estimates how long a node needs to execute the commits of one block.

use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::limits::BLOCK_TIME;

/// Commits arrive unevenly, and a follower may be slower than the leader.
const HEADROOM_FACTOR: f64 = 1.25;

/// The leader has no clock, so the start of each step is taken as the end of the previous one.
#[derive(Default)]
pub(crate) struct ExecutionTimer {
    /// The start of the last step, if it executed commits, and the block's commit bytes after it.
    running_step: Option<(Time, usize)>,
    timed_duration: Duration,
    timed_bytes: usize,
    estimate: Duration,
}

impl ExecutionTimer {
    pub fn get_estimate(&self) -> Duration {
        self.estimate
    }

    pub fn start_step(&mut self, now: Time, commit_bytes: usize) {
        self.running_step = Some((now, commit_bytes));
    }

    pub fn finish_step(&mut self, now: Time) {
        if let Some((start_time, commit_bytes)) = self.running_step.take() {
            self.timed_duration += now - start_time;
            self.timed_bytes = commit_bytes;
        }
    }

    /// `commit_bytes` includes the commits that the seal executed, which no step has timed.
    pub fn finish_block(&mut self, commit_bytes: usize) {
        let Self { timed_duration, timed_bytes, estimate, .. } = std::mem::take(self);
        let factor = HEADROOM_FACTOR * commit_bytes as f64 / timed_bytes.max(1) as f64;
        self.estimate = (estimate * 3 + timed_duration.mul_f64(factor).min(BLOCK_TIME)) / 4;
    }
}

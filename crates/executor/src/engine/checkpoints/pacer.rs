//! Spreads the encoding of one credit evenly over a period that ends at its deadline.
//!
//! The ledger then executes the commits as they arrive, and the last snapshots are taken as late as
//! possible. Those delegations are the ones that skip the next block if it is full, so their
//! snapshot time sets the worst commit lag. See `journal/block-pipeline.md`.

use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::Time;

/// An event loop's timers are too coarse for a shorter pause.
const MIN_PAUSE: Duration = Duration::from_millis(2);
/// The ledger's time for one commit of every executor. Smaller commits cost more header bytes, and
/// larger ones leave more to execute after the seal.
const COMMIT_ROUND_TIME: Duration = Duration::from_millis(25);

pub(super) struct Pacer {
    period: Range<Time>,
    expected_milliwrites: u32,
    commit_writes: u32,
    /// The earliest start of the next slice, or the start of the running one.
    slice_at: Time,
    used_milliwrites: u32,
    /// What the last slice encoded, unless a pause follows it. The next slice's start times it.
    untimed_milliwrites: Option<u32>,
    timed_milliwrites: u32,
    timed_duration: Duration,
}

impl Pacer {
    /// `execution_time` is what the ledger needs for the commits of all executors.
    pub fn new(period: Range<Time>, expected_milliwrites: u32, execution_time: Duration) -> Self {
        let commit_count = execution_time.div_duration_f64(COMMIT_ROUND_TIME) as u32;
        Self {
            slice_at: period.start,
            period,
            expected_milliwrites,
            commit_writes: match commit_count {
                0 | 1 => u32::MAX,
                _ => expected_milliwrites.div_ceil(commit_count * 1000),
            },
            used_milliwrites: 0,
            untimed_milliwrites: None,
            timed_milliwrites: 0,
            timed_duration: Duration::ZERO,
        }
    }

    /// Returns a pacer that never pauses.
    pub fn create_immediate(now: Time) -> Self {
        Self::new(now..now, 0, Duration::ZERO)
    }

    pub fn get_start(&self) -> Time {
        self.period.start
    }

    pub fn get_deadline(&self) -> Time {
        self.slice_at
    }

    /// Returns the size from which a commit should be sent.
    pub fn get_commit_writes(&self) -> u32 {
        self.commit_writes
    }

    pub fn start_slice(&mut self, now: Time) {
        if let Some(milliwrites) = self.untimed_milliwrites.take() {
            self.timed_milliwrites += milliwrites;
            self.timed_duration += now - self.slice_at;
        }
        self.slice_at = now;
    }

    /// `used_milliwrites` is the total of all slices so far.
    pub fn finish_slice(&mut self, used_milliwrites: u32, has_candidates: bool) {
        let previous_milliwrites = std::mem::replace(&mut self.used_milliwrites, used_milliwrites);
        if has_candidates && used_milliwrites < self.expected_milliwrites {
            let Range { start, end } = self.period;
            let due_at = start + (end - start) * used_milliwrites / self.expected_milliwrites;
            if due_at >= self.slice_at + MIN_PAUSE {
                self.slice_at = due_at;
                return;
            }
        }
        self.untimed_milliwrites = Some(used_milliwrites.saturating_sub(previous_milliwrites));
    }

    /// Returns zero if every slice was ahead of its schedule.
    pub fn compute_time_per_write(&self) -> Duration {
        (self.timed_duration * 1000)
            / self.timed_milliwrites.max(self.used_milliwrites / 2).max(1000)
    }
}

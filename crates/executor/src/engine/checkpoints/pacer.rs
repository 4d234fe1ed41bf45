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

/// A plan encodes one more slice at a time for each multiple of this by which it is late. A longer
/// step delays acks by a millisecond, and a missed seal delays checkpoints by a block.
const DELAY_PER_SLICE: Duration = Duration::from_millis(5);
const MAX_SLICE_COUNT: usize = 6;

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

    /// Returns how many slices the running step should encode.
    pub fn count_due_slices(&self) -> usize {
        let delay = self.slice_at - self.compute_due_time();
        (1 + delay.div_duration_f64(DELAY_PER_SLICE) as usize).min(MAX_SLICE_COUNT)
    }

    /// Returns when the slices so far should have ended.
    fn compute_due_time(&self) -> Time {
        let Range { start, end } = self.period;
        match self.used_milliwrites < self.expected_milliwrites {
            true => start + (end - start) * self.used_milliwrites / self.expected_milliwrites,
            false => end,
        }
    }

    /// `used_milliwrites` is the total of all slices so far.
    pub fn finish_slice(&mut self, used_milliwrites: u32, has_candidates: bool) {
        let previous_milliwrites = std::mem::replace(&mut self.used_milliwrites, used_milliwrites);
        if has_candidates && used_milliwrites < self.expected_milliwrites {
            let due_at = self.compute_due_time();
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

#[test]
fn encodes_more_slices_at_a_time_the_later_it_is() {
    let at = |milliseconds| Time::ZERO + Duration::from_millis(milliseconds);
    let mut pacer = Pacer::new(at(0)..at(100), 10_000, Duration::ZERO);
    pacer.finish_slice(5000, true);
    let slice_counts = [50, 54, 61, 500].map(|milliseconds| {
        pacer.start_slice(at(milliseconds));
        pacer.count_due_slices()
    });
    assert_eq!(slice_counts, [1, 1, 3, MAX_SLICE_COUNT]);
}

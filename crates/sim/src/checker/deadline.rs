//! P4's 15 s, measured in the time during which the ledger is available.

use std::time::Duration;

pub const MAX_LOCKED_TIME: Duration = Duration::from_secs(15);
/// P4 assumes that some leader commits a block at least this often.
pub const MAX_BLOCK_TIME: Duration = Duration::from_millis(4500);
const MAX_ELECTION_TIME: Duration = Duration::from_secs(3);

/// What the ledger did during one step of a run.
#[derive(Clone, Copy)]
pub struct LedgerSample {
    /// Zero without three connected, recovered voters.
    pub available_time: Duration,
    /// The available time since the last block.
    pub block_age: Duration,
    pub has_advanced: bool,
    /// The elections of the run that have a winner.
    pub election_count: usize,
    pub is_electing: bool,
}

pub(super) struct Deadline {
    pub elapsed: Duration,
    initial_election_count: usize,
    /// The time since the last block.
    gap: Duration,
    /// The elections after the first that had begun at the last block, and their duration.
    extra_count: usize,
    extra_time: Duration,
}

impl Deadline {
    pub fn new(sample: LedgerSample) -> Self {
        Self {
            elapsed: Duration::ZERO,
            initial_election_count: sample.election_count,
            gap: Duration::ZERO,
            extra_count: 0,
            extra_time: Duration::ZERO,
        }
    }

    /// Returns the time that is left, or `None` if the deadline has passed. The bound covers one
    /// election. Each further one adds the gap between the blocks around it, up to 3 s.
    pub fn advance_time(&mut self, sample: LedgerSample) -> Option<Duration> {
        self.elapsed += sample.available_time;
        self.gap += sample.available_time;
        let begun_count = sample.election_count + usize::from(sample.is_electing);
        let extra_count = (begun_count - self.initial_election_count).saturating_sub(1);
        let new_count = extra_count.saturating_sub(self.extra_count) as u32;
        let extra_time = self.extra_time + self.gap.min(MAX_ELECTION_TIME * new_count);
        // A block of the old leader can be published during the election.
        if sample.has_advanced && !sample.is_electing {
            (self.gap, self.extra_count, self.extra_time) =
                (Duration::ZERO, extra_count, extra_time);
        }
        (MAX_LOCKED_TIME + extra_time).checked_sub(self.elapsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_only_the_duration_of_each_election_after_the_first() {
        let create_sample =
            |(available_ms, election_count, is_electing): (_, _, bool)| LedgerSample {
                available_time: Duration::from_millis(available_ms),
                block_age: Duration::ZERO,
                has_advanced: !is_electing,
                election_count,
                is_electing,
            };
        let mut deadline = Deadline::new(create_sample((0, 1, false)));
        for (step, expected_ms) in [
            ((2_000, 1, true), Some(13_000)),
            ((0, 2, false), Some(13_000)),
            ((500, 2, true), Some(13_000)),
            ((500, 3, false), Some(13_000)),
            ((1_000, 3, false), Some(12_000)),
            ((5_000, 3, true), Some(10_000)),
            ((0, 4, false), Some(10_000)),
            ((10_001, 4, false), None),
        ] {
            let remaining = deadline.advance_time(create_sample(step));
            assert_eq!(remaining, expected_ms.map(Duration::from_millis), "{step:?}");
        }
    }
}

//! Counts faults per program, for metrics that name it. The counts outlive the program's matches,
//! so that a scrape sees the failure of the last one.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::{ProgramHash, Time};

/// Bounds the number of time series.
const MAX_NAMED_PROGRAMS: usize = 256;
const RETENTION: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgramFaults {
    /// Of inputs and ticks.
    pub traps: u64,
    pub missed_ticks: u64,
    pub failed_ticks: u64,
    pub failed_matches: u64,
}

#[derive(Default)]
pub(in crate::engine) struct FaultCounts {
    /// With the time of each program's last fault.
    named: BTreeMap<ProgramHash, (ProgramFaults, Time)>,
    other: ProgramFaults,
}

impl FaultCounts {
    #[cold]
    pub(super) fn borrow_counts(&mut self, hash: ProgramHash, now: Time) -> &mut ProgramFaults {
        if self.named.len() == MAX_NAMED_PROGRAMS && !self.named.contains_key(&hash) {
            return &mut self.other;
        }
        let (counts, time) = self.named.entry(hash).or_default();
        *time = now;
        counts
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        self.named.retain(|_, (_, time)| now < *time + RETENTION);
    }

    /// The programs beyond the limit share the entry without a hash.
    pub fn list_counts(&self) -> Vec<(Option<ProgramHash>, ProgramFaults)> {
        let named = self.named.iter().map(|(&hash, &(counts, _))| (Some(hash), counts));
        named.chain([(None, self.other)]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_a_bounded_number_of_programs_with_recent_faults() {
        let (mut faults, later) = (FaultCounts::default(), Time::ZERO + RETENTION);
        let create_hash = |index: usize| ProgramHash::compute(&index.to_le_bytes());
        (0..300).for_each(|index| faults.borrow_counts(create_hash(index), Time::ZERO).traps += 1);
        assert_eq!(faults.list_counts().len(), MAX_NAMED_PROGRAMS + 1);

        faults.borrow_counts(create_hash(0), later).traps += 1;
        faults.remove_expired(later);
        let traps = Vec::from_iter(faults.list_counts().iter().map(|it| (it.0, it.1.traps)));
        assert_eq!(traps, [(Some(create_hash(0)), 2), (None, 44)]);
    }
}

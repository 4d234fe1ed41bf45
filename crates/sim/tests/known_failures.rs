//! The seeds that show open bugs, by their numbers in `docs/known-issues.md`. Each is an expected failure.
//!
//! A change of any message or timer changes what a seed draws. If a run then passes although its bug
//! is still open, a sweep has to supply another seed.

use leasehold_sim::{RunOptions, run_simulation};

/// Bug 381. `check_partner_removal` forgets the partner's fault after 6 s.
#[test]
#[should_panic(expected = "P6: delegation 32 reverts after faulty executor 11 removed")]
fn accepts_a_revert_after_all_executors_have_lost_the_ledger() {
    run_simulation(50004507, &RunOptions::default());
}

/// Bug 382. The standby probably got the entry in its initial copy, and the primary was cut off.
#[test]
#[should_panic(expected = "P9: the recording of delegation 4 lacks the comm")]
fn records_every_committed_entry_across_a_failover() {
    run_simulation(50005398, &RunOptions::default());
}

//! The seeds that show open bugs, by their numbers in `docs/known-issues.md`. Each is an expected failure.
//!
//! A change of any message or timer changes what a seed draws. If a run then passes although its bug
//! is still open, a sweep has to supply another seed.

use leasehold_sim::{RunOptions, run_simulation};

/// Bug 371. The standby has no credit in the 11 blocks from its promotion to the deadline.
#[test]
#[should_panic(expected = "P6: revoked delegation 6 reverts")]
fn returns_a_revoked_match_whose_standby_takes_over_during_an_overload() {
    run_simulation(50000268, &RunOptions::default());
}

/// Bug 381.
#[test]
#[should_panic(expected = "P6: delegation 32 reverts after faulty executor 11 removed")]
fn keeps_a_match_whose_faulty_standby_takes_over_from_a_healthy_primary() {
    run_simulation(50004507, &RunOptions::default());
}

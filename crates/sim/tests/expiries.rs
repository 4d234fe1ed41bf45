use std::time::Duration;

use leasehold_sim::{ExecutorFailure, ExpiryScenario, run_expiry_scenario};

/// Bug 61. The checker holds each run to P2, P4 and P5.
fn check_scenarios(blocks_udp: bool) {
    for failure in [ExecutorFailure::Kill, ExecutorFailure::CutFromLedger] {
        for (seed, sync_ms) in (0..).zip([1_000, 2_000, 3_000, 4_000]) {
            let scenario =
                ExpiryScenario { max_sync: Duration::from_millis(sync_ms), blocks_udp, failure };
            let counters = run_expiry_scenario(seed, scenario);
            assert_eq!(counters.get("lease.expired_by_time"), Some(&1), "{scenario:?}");
            assert_eq!(counters.contains_key("ledger.echo_accepted"), !blocks_udp);
        }
    }
}

#[test]
fn expires_only_the_failed_executors_lease_while_blocks_are_slow() {
    check_scenarios(false);
}

#[test]
fn expires_only_the_failed_executors_lease_while_blocks_are_slow_and_udp_is_blocked() {
    check_scenarios(true);
}

/// Counts the runs of 8 that reach `counter`.
fn count_runs(max_sync_ms: u64, failure: ExecutorFailure, counter: &str) -> usize {
    let scenario =
        ExpiryScenario { max_sync: Duration::from_millis(max_sync_ms), blocks_udp: false, failure };
    (0..8).filter(|&seed| run_expiry_scenario(seed, scenario).contains_key(counter)).count()
}

#[test]
fn ends_an_automatic_revoke_by_time_while_blocks_are_slow() {
    assert!(
        count_runs(700, ExecutorFailure::CutFromClients, "delegation.revoke_expired_by_time") > 0
    );
}

/// Bug 61. The checker allows 15 s from the cut.
#[test]
fn returns_the_matches_of_an_unreachable_executor_in_time_while_blocks_are_slow() {
    for max_sync_ms in [1_000, 2_000, 3_000, 4_000] {
        let failure = ExecutorFailure::CutFromClientsWithCredit;
        assert!(count_runs(max_sync_ms, failure, "delegation.revoked_as_unreachable") > 0);
    }
    let counter = "delegation.revoke_expired_by_time";
    assert!(count_runs(1_200, ExecutorFailure::CutFromClients, counter) > 0);
}

#[test]
fn ends_no_revoke_before_the_self_fence_of_an_executor_that_missed_it() {
    for max_sync_ms in [10, 700] {
        assert!(
            count_runs(
                max_sync_ms,
                ExecutorFailure::MissedRevoke,
                "delegation.revoked_as_unreachable"
            ) > 0
        );
    }
}

/// Bug 311.
#[test]
fn expires_only_the_failed_executors_lease_while_all_voters_restart_repeatedly() {
    for seed in 0..8 {
        let failure = ExecutorFailure::KillAmidOutages { has_blockless_intervals: seed % 2 == 1 };
        let scenario =
            ExpiryScenario { max_sync: Duration::from_millis(10), blocks_udp: seed >= 4, failure };
        let counters = run_expiry_scenario(seed, scenario);
        assert_eq!(counters.get("lease.expired_by_time"), Some(&1), "{scenario:?}");
    }
}

//! Revokes end within 15 s however slow the blocks are, and a standby loses nothing.

use std::time::Duration;

use leasehold_sim::{LedgerFault, PrimaryFault, RevokeScenario, run_revoke_scenario};

const SYNC_TIMES_MS: [u64; 4] = [1_000, 2_200, 3_000, 4_000];

/// Requires that some run reaches `counter`.
fn check_scenarios(
    ledger_faults: &[LedgerFault],
    primary: PrimaryFault,
    is_automatic: bool,
    counter: &str,
) {
    let mut count = 0;
    for &ledger in ledger_faults {
        for seed in 0..3 {
            let scenario = RevokeScenario { ledger, primary, is_automatic };
            println!("seed {seed}: {scenario:?}");
            count += run_revoke_scenario(seed, scenario).get(counter).unwrap_or(&0);
        }
    }
    assert!(count > 0, "no run reaches {counter}");
}

fn list_slow_syncs() -> [LedgerFault; 4] {
    SYNC_TIMES_MS.map(|sync_ms| LedgerFault::SlowSyncs(Duration::from_millis(sync_ms)))
}

/// Bugs 338 and 342.
#[test]
fn returns_a_revoked_match_through_its_standby_if_the_primarys_link_is_slow() {
    check_scenarios(&list_slow_syncs(), PrimaryFault::SlowLink, false, "executor.promoted");
}

#[test]
fn returns_a_revoked_match_through_its_standby_if_the_primary_has_lost_the_ledger() {
    check_scenarios(&list_slow_syncs(), PrimaryFault::CutFromLedger, false, "executor.promoted");
}

/// Bug 341.
#[test]
fn returns_the_matches_of_clients_that_have_lost_all_executors() {
    let counter = "delegation.revoked_as_unreachable";
    check_scenarios(&list_slow_syncs(), PrimaryFault::None, true, counter);
}

/// Bug 61.
#[test]
fn reverts_and_recovers_an_unreachable_match_whose_final_checkpoint_is_too_slow() {
    let counter = "delegation.reverted_on_request";
    check_scenarios(&list_slow_syncs(), PrimaryFault::SlowLink, true, counter);
}

/// Bugs 340 and 342.
#[test]
fn ends_revokes_while_all_voters_restart_after_each_block() {
    for (primary, is_automatic, counter) in [
        (PrimaryFault::None, true, "delegation.revoked_as_unreachable"),
        (PrimaryFault::SlowLink, false, "client.revoke_completed"),
        (PrimaryFault::Kill, false, "client.revoke_completed"),
    ] {
        check_scenarios(&[LedgerFault::Outages], primary, is_automatic, counter);
    }
}

/// Panics with the first failure of `promise`. About one run in six has one.
fn find_open_failure(scenario: RevokeScenario, promise: &str) {
    for seed in 0..60 {
        if let Err(payload) = std::panic::catch_unwind(|| run_revoke_scenario(seed, scenario))
            && let Some(message) = payload.downcast_ref::<String>()
        {
            assert!(!message.starts_with(promise), "bug 61, in seed {seed}: {message}");
        }
    }
}

/// Bug 61. A checkpoint that has missed its seal delays the final one by two blocks. The
/// checker then requires a recovery.
#[test]
fn returns_a_revoked_match_whose_primary_fails_amid_blocks_of_4400_ms() {
    let ledger = LedgerFault::SlowSyncs(Duration::from_millis(4400));
    let primary = PrimaryFault::LateKill(Duration::from_millis(4500));
    for seed in 0..30 {
        run_revoke_scenario(seed, RevokeScenario { ledger, primary, is_automatic: false });
    }
}

/// An expected failure. Each leader seals one block, so the standby is asked late.
#[test]
#[should_panic(expected = "bug 61")]
fn ends_a_revoke_in_time_while_voters_with_slow_disks_restart_after_each_block() {
    let ledger = LedgerFault::SlowOutages(Duration::from_millis(450));
    let primary = PrimaryFault::SlowLink;
    find_open_failure(RevokeScenario { ledger, primary, is_automatic: false }, "P4");
}

/// An expected failure. P4 leaves no time for a promotion, and the primary recovers the match.
#[test]
#[should_panic(expected = "bug 61")]
fn gives_an_automatic_revoke_its_ttl_while_blocks_are_slow() {
    let ledger = LedgerFault::SlowSyncs(Duration::from_secs(4));
    let scenario = RevokeScenario { ledger, primary: PrimaryFault::SlowLink, is_automatic: true };
    for seed in 0..20 {
        let counters = run_revoke_scenario(seed, scenario);
        assert_eq!(counters.get("delegation.reverted_on_request"), None, "bug 61, in seed {seed}");
    }
}

//! A fault of the primary alone reverts no revoked delegation that has a standby (bug 321).

use std::time::Duration;

use leasehold_protocol::limits::DEFAULT_LEASE_TTL_BLOCKS;
use leasehold_protocol::revoke_budget::STANDBY_EXTENSION_BLOCKS;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::*;

use crate::checkpoints::{create_value, get_end_reason};
use crate::client::create_open;
use crate::cluster::Cluster;
use crate::fixture::Fixture;
use crate::standby::{PRIMARY, STANDBY, start_match};
use crate::withdrawals::report_protected_match;

/// Returns a match whose owner has revoked it with `value` uncommitted, and whose primary has no credit.
fn revoke_match(value: &[u8]) -> (Cluster, Assignment) {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors[PRIMARY].credit = 0;
    cluster.apply_put(PRIMARY, &mut writer, value);
    cluster.submit(Body::Revoke(vec![assignment.number]));
    (cluster, assignment)
}

#[track_caller]
fn assert_returned(cluster: &mut Cluster, assignment: Assignment, value: &[u8], context: &str) {
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS + STANDBY_EXTENSION_BLOCKS);
    let end = get_end_reason(&cluster.executors[STANDBY], assignment);
    assert_eq!(end, Some((EndReason::Revoked, false)), "{context}");
    assert!(cluster.read_value().unwrap() == value, "{context}");
}

/// A revoke that follows an automatic one has no extension, so an early fault must need none.
#[track_caller]
fn assert_returned_within_ttl(
    cluster: &mut Cluster,
    assignment: Assignment,
    value: &[u8],
    context: &str,
) {
    assert_returned(cluster, assignment, value, context);
    let info = cluster.executors[STANDBY].get_info(assignment);
    let block_count = info.end.unwrap().height.count_since(info.revoke_height.unwrap());
    assert!(block_count <= DEFAULT_LEASE_TTL_BLOCKS, "{context}: {block_count} blocks");
}

/// Bug 371: the fault can begin in any block in which a healthy primary would still meet the TTL.
#[test]
fn returns_a_revoked_delegation_through_the_standby_after_any_fault_of_the_primary() {
    let faults: [(_, fn(&mut Fixture)); 5] = [
        ("lost credits", |primary| primary.drops_credits = true),
        ("lost uploads", |primary| primary.link.max_request_bytes = Some(1000)),
        ("lost feed", |primary| primary.drops_responses = true),
        ("partition", |primary| primary.is_partitioned = true),
        ("refusals", |primary| primary.commit_refusal = Some(Error::Invalid("base".to_owned()))),
    ];
    let value = create_value(0, 3000);
    for (name, start_fault) in faults {
        for overloaded_blocks in [0, 3, 7, 9, 12, DEFAULT_LEASE_TTL_BLOCKS - 1] {
            let (mut cluster, assignment) = revoke_match(&value);
            cluster.run_blocks(overloaded_blocks);
            cluster.executors[PRIMARY].credit = 400;
            start_fault(&mut cluster.executors[PRIMARY]);
            let context = format!("{name} after {overloaded_blocks} blocks");
            match overloaded_blocks {
                ..=3 => assert_returned_within_ttl(&mut cluster, assignment, &value, &context),
                _ => assert_returned(&mut cluster, assignment, &value, &context),
            }
        }
    }
}

/// Bug 366. Each attempt takes several blocks, and makes progress until the ledger refuses it.
#[test]
fn counts_no_upload_as_progress_after_a_refusal() {
    let value = create_value(0, 6000);
    let (mut cluster, assignment) = revoke_match(&value);
    let primary = &mut cluster.executors[PRIMARY];
    (primary.credit, primary.link.bytes_per_s) = (400, Some(12_000.0));
    primary.alter_commit =
        Some(|commit| commit.checkpoints.iter_mut().for_each(|sent| sent.checksum[0] ^= 1));
    primary.link.max_connection_bytes = Some(4000);
    assert_returned_within_ttl(&mut cluster, assignment, &value, "refusals");
}

/// Bug 371, as in seed 2118 of the simulator on `3a15f44f`.
#[test]
fn returns_a_revoked_delegation_after_refusals_of_its_primary_and_an_overload() {
    let (mut cluster, assignment) = revoke_match(b"applied");
    cluster.executors[STANDBY].credit = 0;
    cluster.run_blocks(9);
    (cluster.executors[PRIMARY].credit, cluster.executors[STANDBY].credit) = (400, 400);
    cluster.executors[PRIMARY].commit_refusal = Some(Error::Invalid("base".to_owned()));
    assert_returned(&mut cluster, assignment, b"applied", "bug 371");
}

/// Bug 374, as in seed 36000634 of the simulator on `94f57521`. Each connection advances the upload,
/// at a rate that would suffice without the interruptions.
#[test]
fn returns_a_revoked_delegation_through_the_standby_if_its_upload_is_interrupted_repeatedly() {
    for (byte_count, bytes_per_s) in
        [(14_000, Some(8000.0)), (60_000, Some(20_000.0)), (60_000, None)]
    {
        for (max_connection_bytes, delay_ms) in [(2500, 0), (4000, 0), (4000, 150)] {
            let value = create_value(0, byte_count);
            let (mut cluster, assignment) = revoke_match(&value);
            let Fixture { credit, link, .. } = &mut cluster.executors[PRIMARY];
            (*credit, link.bytes_per_s, link.max_connection_bytes) =
                (400, bytes_per_s, Some(max_connection_bytes));
            link.delay = Duration::from_millis(delay_ms);
            let context = format!("{bytes_per_s:?} B/s, {max_connection_bytes} B, {delay_ms} ms");
            assert_returned(&mut cluster, assignment, &value, &context);
        }
    }
}

/// Bug 371 for a revoke of the executor, which has no extension. A standby that is promoted too late
/// for the deadline recovers the delegation.
#[test]
fn commits_an_automatically_revoked_delegation_through_the_standby_after_an_overload() {
    for overloaded_blocks in 0..=11 {
        let (mut cluster, assignment, _) = report_protected_match(0);
        while !cluster.executors[PRIMARY].state.is_revoked(assignment.number) {
            cluster.run_blocks(1);
        }
        cluster.run_blocks(overloaded_blocks);
        cluster.executors[PRIMARY].drops_credits = true;
        cluster.executors[STANDBY].credit = 400;
        cluster.run_blocks(2 * DEFAULT_LEASE_TTL_BLOCKS);
        let context = format!("after {overloaded_blocks} blocks");
        assert_eq!(cluster.read_value().as_deref(), Some(&b"applied"[..]), "{context}");
        let (_, is_reverted) = get_end_reason(&cluster.executors[STANDBY], assignment).unwrap();
        assert!(!is_reverted || overloaded_blocks > 9, "{context}");
    }
}

/// Bug 61. The ledger fails with the standby's request in its queue, and seals no block for 3 s.
#[test]
fn detaches_no_standby_that_takes_over_during_an_outage_of_the_ledger() {
    for is_requested_by_leader in [false, true] {
        let (mut cluster, assignment) = revoke_match(b"applied");
        cluster.executors[PRIMARY].drops_credits = true;
        cluster.executors[STANDBY].holds_commits = true;
        let group = cluster.get_group(assignment);
        for executor in cluster.executors.iter_mut().filter(|_| is_requested_by_leader) {
            let request = LedgerResponse::HandoverRequested(vec![(group.id, group.epoch)]);
            executor.engine.handle_ledger_response(executor.leader, request, executor.now);
        }
        let is_change =
            |sent: &SignedTransaction| matches!(sent.transaction.body, Body::Reconfigure { .. });
        cluster.advance_time(limits::BLOCK_TIME / 4);
        while !cluster.executors[STANDBY].held_commits.iter().any(is_change) {
            cluster.seal_block(None);
            cluster.advance_time(limits::BLOCK_TIME);
        }
        cluster.advance_time(Duration::from_secs(2));
        cluster.executors[STANDBY].holds_commits = false;
        cluster.advance_time(Duration::from_secs(1));
        cluster.seal_block(None);
        let context = format!("is_requested_by_leader {is_requested_by_leader}");
        let primary = cluster.find_executor(cluster.get_group(assignment).primary);
        assert_eq!(primary, STANDBY, "{context}");
        assert_returned(&mut cluster, assignment, b"applied", &context);
    }
}

/// Bug 371, as in seed 41010362 of the simulator on `87d9b86c`. The executor's own revoke has no
/// extension, so its standby gets nearly all of the TTL.
#[test]
fn hands_over_at_once_after_a_revoke_for_refusals() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors[PRIMARY].commit_refusal = Some(Error::Invalid("base".to_owned()));
    (cluster.executors[PRIMARY].credit, cluster.executors[STANDBY].credit) = (400, 0);
    cluster.apply_put(PRIMARY, &mut writer, b"applied");
    while !cluster.executors[PRIMARY].state.is_revoked(assignment.number) {
        cluster.run_blocks(1);
    }
    cluster.run_blocks(2);
    assert_eq!(cluster.find_executor(cluster.get_group(assignment).primary), STANDBY);
    cluster.run_blocks(10);
    cluster.executors[STANDBY].credit = 400;
    assert_returned(&mut cluster, assignment, b"applied", "refusals");
}

/// Each checkpoint needs 1 s of the primary's link.
#[test]
fn returns_revoked_delegations_through_the_standby_if_they_are_too_large_only_together() {
    let mut cluster = Cluster::new(2);
    let assignments = Vec::from_iter((0..12).map(|index| cluster.delegate(&format!("m{index}"))));
    cluster.run_blocks(3);
    let open_writer =
        |&assignment| cluster.open_channel(PRIMARY, create_open(assignment)).unwrap().0;
    let mut writers = Vec::from_iter(assignments.iter().map(open_writer));
    // The window adapts first, so that renewals stay prompt.
    cluster.executors[PRIMARY].link.bytes_per_s = Some(8000.0);
    cluster.apply_put(PRIMARY, &mut writers[0], &create_value(100, 8000));
    cluster.run_blocks(10);
    for (seed, writer) in (0..).zip(&mut writers) {
        cluster.apply_put(PRIMARY, writer, &create_value(seed, 8000));
    }
    cluster.executors[PRIMARY].credit = 0;
    cluster.submit(Body::Revoke(assignments.iter().map(|assignment| assignment.number).collect()));
    cluster.executors[PRIMARY].credit = 400;
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS);
    for assignment in assignments {
        let end = get_end_reason(&cluster.executors[STANDBY], assignment);
        assert_eq!(end, Some((EndReason::Revoked, false)));
    }
}

#[test]
fn keeps_the_group_while_a_revoked_delegation_waits_for_an_overloaded_ledger() {
    let (mut cluster, assignment) = revoke_match(b"applied");
    let group = cluster.get_group(assignment);
    cluster.run_blocks(12);
    assert_eq!(cluster.get_group(assignment), group);
    cluster.executors[PRIMARY].credit = 400;
    assert_returned_within_ttl(&mut cluster, assignment, b"applied", "overload");
}

/// The survivor's echo is the first large packet in either direction.
#[test]
fn starts_small_packets_after_a_lost_echo() {
    for (survivor, is_request_lost) in [(PRIMARY, true), (STANDBY, true), (STANDBY, false)] {
        let (mut cluster, assignment, _) = start_match(2);
        let link = &mut cluster.executors[survivor].link;
        link.carries_small_packets = true;
        match is_request_lost {
            true => link.max_request_bytes = Some(1400),
            false => link.max_response_bytes = Some(1400),
        }
        let lease = cluster.executors[survivor].get_lease();
        cluster.kill_executor(1 - survivor);
        cluster.run_blocks(9);
        let group = cluster.get_group(assignment);
        let context = format!("survivor {survivor}, is_request_lost {is_request_lost}");
        assert_eq!((Some(group.primary), group.standby), (lease, None), "{context}");
    }
}

/// Bug 371. Nobody uses the records, so the standby can still commit its state.
#[test]
fn returns_a_revoked_match_whose_standby_takes_over_during_an_overload() {
    let (mut cluster, _) = revoke_match(b"last");
    cluster.executors[STANDBY].credit = 0;
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS + STANDBY_EXTENSION_BLOCKS + 1);
    cluster.executors[STANDBY].credit = 400;
    cluster.run_blocks(10);
    assert_eq!(cluster.read_value().as_deref(), Some(&b"last"[..]), "bug 371");
}

/// Bug 437, as in seed 50019928 of the simulator on `e22e18dc`. The standby has no replacement, and
/// learns of the handover later than its primary.
#[test]
fn detaches_no_leaving_standby_that_is_asked_to_take_over() {
    let (mut cluster, assignment) = revoke_match(b"applied");
    let group = cluster.get_group(assignment);
    let primary = &mut cluster.executors[PRIMARY];
    primary.drops_credits = true;
    let request = LedgerResponse::HandoverRequested(vec![(group.id, group.epoch)]);
    primary.engine.handle_ledger_response(primary.leader, request, primary.now);
    cluster.executors[STANDBY].engine.start_drain();
    cluster.run_blocks(1);
    assert_returned(&mut cluster, assignment, b"applied", "bug 437");
}

/// Returns a revoked match that has just reverted. Its primary has not learned that.
fn revert_behind_primary() -> (Cluster, GroupInfo) {
    let (mut cluster, assignment) = revoke_match(b"last");
    let group = cluster.get_group(assignment);
    cluster.executors[STANDBY].drops_relays = true;
    cluster.executors[STANDBY].credit = 0;
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS + STANDBY_EXTENSION_BLOCKS - 1);
    cluster.executors[PRIMARY].drops_responses = true;
    cluster.run_blocks(1);
    let info = cluster.executors[STANDBY].get_info(assignment);
    assert_eq!((info.assignment, info.end.unwrap().is_reverted), (assignment, true));
    (cluster, group)
}

/// Bug 61.
#[test]
fn standby_recovers_a_match_that_reverted_before_its_promotion() {
    let (mut cluster, _) = revert_behind_primary();
    cluster.kill_executor(PRIMARY);
    (cluster.executors[STANDBY].drops_relays, cluster.executors[STANDBY].credit) = (false, 400);
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS + 10);
    assert_eq!(cluster.read_value().as_deref(), Some(&b"last"[..]));
}

/// Bug 574. The old primary learns of the switch from its standby, and keeps no state for an offer.
#[test]
fn recovers_a_match_whose_group_switches_before_its_primary_learns_of_the_revert() {
    let (mut cluster, group) = revert_behind_primary();
    cluster.submit_change(STANDBY, group, GroupAction::Switch);
    cluster.run_blocks(1);
    cluster.executors[PRIMARY].drops_responses = false;
    for executor in &mut cluster.executors {
        (executor.drops_relays, executor.credit) = (false, 400);
    }
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS + 10);
    assert_eq!(cluster.read_value().as_deref(), Some(&b"last"[..]));
}

/// An expected failure. P4 unlocks the records, and the recovery must not overwrite their new state.
#[test]
#[should_panic(expected = "bug 61")]
fn keeps_the_transactions_of_a_revoked_match_that_is_resumed_before_its_recovery() {
    let (mut cluster, assignment) = revoke_match(b"last");
    cluster.executors[STANDBY].credit = 0;
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS + STANDBY_EXTENSION_BLOCKS + 1);
    let (delegations, placement, program_change) =
        (vec![assignment.number], Placement::default(), Default::default());
    cluster.submit(Body::Resume { delegations, placement, program_change });
    cluster.executors.iter_mut().for_each(|executor| executor.credit = 400);
    cluster.run_blocks(10);
    assert_eq!(cluster.read_value().as_deref(), Some(&b"last"[..]), "bug 61");
}

/// An expected failure. The handover is a promotion, so the healthy primary discards its state.
#[test]
#[should_panic(expected = "bug 570")]
fn returns_a_revoked_match_whose_standby_dies_as_it_takes_over_during_an_overload() {
    let (mut cluster, assignment) = revoke_match(b"last");
    cluster.kill_executor(STANDBY);
    // Its request was on its way.
    cluster.change_group(STANDBY, assignment, GroupAction::Promote);
    cluster.executors[PRIMARY].credit = 400;
    cluster.run_blocks(3 * DEFAULT_LEASE_TTL_BLOCKS);
    assert_eq!(cluster.read_value().as_deref(), Some(&b"last"[..]), "bug 570");
}

/// An expected failure. The primary has removed the member from its standby.
#[test]
#[should_panic(expected = "bug 574")]
fn standby_recovers_a_match_whose_primary_dies_after_learning_of_the_revert() {
    let (mut cluster, _) = revert_behind_primary();
    cluster.executors[PRIMARY].drops_responses = false;
    cluster.run_blocks(6);
    cluster.kill_executor(PRIMARY);
    (cluster.executors[STANDBY].drops_relays, cluster.executors[STANDBY].credit) = (false, 400);
    cluster.run_blocks(DEFAULT_LEASE_TTL_BLOCKS + 10);
    assert_eq!(cluster.read_value().as_deref(), Some(&b"last"[..]), "bug 574");
}

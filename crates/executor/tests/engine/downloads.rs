//! The state of each delegation arrives from the ledger, if necessary in small packets, or it ends.

use std::time::Duration;

use leasehold_protocol::*;

use crate::checkpoints::{create_value, get_end_reason};
use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::link::Link;
use crate::programs::{assemble_counter, call_program, create_match, start_match};
use crate::standby::{self, PRIMARY, STANDBY};
use crate::uploads::{MAX_LOCKED_BLOCKS, Match};

fn delegate_bytes(fixture: &mut Fixture, byte_count: usize) -> Assignment {
    let operations = encode_put(0, &create_value(0, byte_count)).into();
    fixture.delegate_with(Delegate { operations, ..create_delegate("large", 1) })
}

fn add_large_record(fixture: &mut Fixture, game: &Match) {
    let request = AddKeys {
        delegation: game.assignment.number,
        keys: KeyList::new(["added"]).unwrap(),
        unlocked_keys: KeyList::default(),
        operations: encode_put(0, &create_value(0, 60_000)).into(),
        refunds: Default::default(),
        request_id: String::new(),
    };
    fixture.submit(Body::AddKeys(request)).unwrap();
}

/// Returns a cluster whose standby has been promoted with one uncommitted transaction.
fn promote_standby(base_bytes: usize, set_fault: impl FnOnce(&mut Link)) -> (Cluster, Assignment) {
    let (mut cluster, assignment, mut writer) = standby::start_match(2);
    cluster.apply_put(PRIMARY, &mut writer, &create_value(0, base_bytes));
    cluster.run_blocks(2);
    cluster.apply_put(PRIMARY, &mut writer, b"applied");
    set_fault(&mut cluster.executors[STANDBY].link);
    cluster.kill_executor(PRIMARY);
    // The standby receives no echo, so only the expiry of the primary's lease promotes it.
    cluster.run_blocks(Parameters::default().lease_ttl_blocks);
    assert_eq!(cluster.executors[STANDBY].engine.count_delegations(), 1);
    (cluster, assignment)
}

/// Starts a match with a module of 16 kB on the first executor, whose responses have a limited size.
fn start_large_module(carries_small_packets: bool) -> (Cluster, Assignment) {
    let mut cluster = Cluster::new(2);
    let link = &mut cluster.executors[0].link;
    (link.max_response_bytes, link.carries_small_packets) = (Some(1400), carries_small_packets);
    // A custom section of 16,383 bytes with an empty name.
    let module = [&assemble_counter()[..], &[0, 0xff, 0x7f], &[0; 16_383]].concat();
    let placement = Placement { executor: Some("executor-1".to_owned()), ..Placement::default() };
    let request = Delegate { placement, ..create_match("m", &module, None) };
    let assignment = start_match(&mut cluster, &module, request);
    (cluster, assignment)
}

#[test]
fn loads_a_grant_in_small_packets_and_returns_to_large_ones() {
    let mut fixture = Fixture::new();
    (fixture.link.max_response_bytes, fixture.link.carries_small_packets) = (Some(1400), true);
    let assignment = delegate_bytes(&mut fixture, 60_000);
    fixture.run_blocks(10);
    assert_eq!(fixture.engine.count_delegations(), 1);
    fixture.run_blocks(160);
    assert_eq!(fixture.get_info(assignment).revoke_height, None);
    assert_eq!(fixture.link.segment_limits.get(&fixture.leader), Some(&false));
}

#[test]
fn commits_a_promoted_delegation_whose_base_needs_small_packets() {
    for carries_small_packets in [true, false] {
        let (mut cluster, assignment) = promote_standby(60_000, |link| {
            (link.max_response_bytes, link.carries_small_packets) =
                (Some(1400), carries_small_packets);
        });
        cluster.run_blocks(15);
        let info = cluster.executors[STANDBY].get_info(assignment);
        assert_eq!((info.revoke_height, info.committed_sequence), (None, Sequence(2)));
    }
}

#[test]
fn commits_a_promoted_delegation_although_each_connection_stalls_after_a_few_answers() {
    let (mut cluster, assignment) =
        promote_standby(60_000, |link| link.max_bulk_response_count = Some(2));
    cluster.run_blocks(120);
    let info = cluster.executors[STANDBY].get_info(assignment);
    assert_eq!((info.revoke_height, info.committed_sequence), (None, Sequence(2)));
}

#[test]
fn loads_a_grant_and_an_addition_although_each_connection_stalls_after_a_few_answers() {
    let mut fixture = Fixture::new();
    let game = Match::start(&mut fixture, "m");
    fixture.link.max_bulk_response_count = Some(2);
    add_large_record(&mut fixture, &game);
    let large = delegate_bytes(&mut fixture, 60_000);
    fixture.run_blocks(240);
    for assignment in [game.assignment, large] {
        assert_eq!(fixture.get_info(assignment).revoke_height, None);
    }
    // The addition is read first.
    assert_eq!(fixture.engine.count_delegations(), 2);
}

#[test]
fn loads_a_grant_and_an_addition_in_small_answers_if_the_segment_limit_has_no_effect() {
    for round_trip_ms in [0, 40] {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        fixture.link.max_response_bytes = Some(1400);
        fixture.link.delay = Duration::from_millis(round_trip_ms);
        add_large_record(&mut fixture, &game);
        let large = delegate_bytes(&mut fixture, 60_000);
        for _ in 0..MAX_LOCKED_BLOCKS {
            game.write_bytes(&mut fixture, 8);
            fixture.run_blocks(1);
        }
        assert_eq!(fixture.engine.count_delegations(), 2, "{round_trip_ms} ms");
        fixture.run_blocks(10);
        for assignment in [game.assignment, large] {
            assert_eq!(fixture.get_info(assignment).revoke_height, None, "{round_trip_ms} ms");
        }
        assert_eq!(game.count_uncommitted(&fixture), 0, "{round_trip_ms} ms");
    }
}

#[test]
fn loads_a_module_in_small_packets() {
    let (mut cluster, assignment) = start_large_module(true);
    cluster.run_blocks(MAX_LOCKED_BLOCKS);
    let fixture = &mut cluster.executors[0];
    let mut writer = fixture.open_writer(assignment);
    assert_eq!(call_program(fixture, &mut writer, 0), Ok(Sequence(1)));
}

#[test]
fn ends_a_delegation_whose_grant_does_not_arrive() {
    for (max_bytes, holds_grants) in [(Some(1000), false), (None, true)] {
        let mut fixture = Fixture::new();
        let mut small = Match::start(&mut fixture, "small");
        (fixture.link.max_response_bytes, fixture.holds_grants) = (max_bytes, holds_grants);
        let large = delegate_bytes(&mut fixture, 60_000);
        for _ in 0..MAX_LOCKED_BLOCKS {
            small.write_bytes(&mut fixture, 8);
            fixture.run_blocks(1);
        }
        let end = get_end_reason(&fixture, large);
        assert_eq!(end, Some((EndReason::Revoked, true)), "{max_bytes:?}");
        fixture.run_blocks(10);
        assert_eq!(fixture.get_info(small.assignment).revoke_height, None, "{max_bytes:?}");
        assert_eq!(small.count_uncommitted(&fixture), 0, "{max_bytes:?}");
    }
}

#[test]
fn ends_successive_stalled_grants_early_enough_for_an_election() {
    const ELECTION_BLOCKS: u64 = 5;
    let mut fixture = Fixture::new();
    fixture.holds_grants = true;
    let assignments = ["first", "second"].map(|name| {
        let operations = encode_put(0, &create_value(0, 60_000)).into();
        fixture.delegate_with(Delegate { operations, ..create_delegate(name, 1) })
    });
    fixture.run_blocks(MAX_LOCKED_BLOCKS - ELECTION_BLOCKS);
    for assignment in assignments {
        assert_eq!(get_end_reason(&fixture, assignment), Some((EndReason::Revoked, true)));
    }
}

#[test]
fn gives_up_the_lease_if_the_revoke_of_a_stalled_load_is_lost() {
    let mut fixture = Fixture::new();
    (fixture.holds_grants, fixture.drops_relays) = (true, true);
    let assignment = delegate_bytes(&mut fixture, 8);
    fixture.run_blocks(90);
    assert_eq!(get_end_reason(&fixture, assignment), Some((EndReason::LeaseExpired, true)));
}

#[test]
fn ends_a_promoted_delegation_whose_base_does_not_arrive() {
    let (mut cluster, assignment) =
        promote_standby(60_000, |link| link.max_response_bytes = Some(1000));
    cluster.run_blocks(30);
    assert_eq!(cluster.executors[STANDBY].get_info(assignment).revoke_height, None);
    cluster.run_blocks(35);
    let end = get_end_reason(&cluster.executors[STANDBY], assignment);
    assert_eq!(end, Some((EndReason::Revoked, true)));
}

#[test]
fn returns_a_delegation_whose_addition_does_not_arrive() {
    let mut fixture = Fixture::new();
    let mut game = Match::start(&mut fixture, "m");
    fixture.link.max_response_bytes = Some(1000);
    add_large_record(&mut fixture, &game);
    game.write_bytes(&mut fixture, 8);
    fixture.run_blocks(MAX_LOCKED_BLOCKS);
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
    assert_eq!(game.count_uncommitted(&fixture), 0);
}

#[test]
fn moves_a_match_whose_module_does_not_arrive() {
    let (mut cluster, assignment) = start_large_module(false);
    cluster.run_blocks(MAX_LOCKED_BLOCKS);
    let end = get_end_reason(&cluster.executors[1], assignment);
    assert_eq!(end, Some((EndReason::Moved, false)));
    assert_eq!(cluster.executors[1].engine.count_delegations(), 1);
}

#[test]
fn revokes_no_load_that_a_long_round_trip_or_a_partition_delays() {
    for (round_trip_ms, partition_blocks) in [(900, 0), (1700, 0), (0, 11), (400, 9)] {
        let mut fixture = Fixture::new();
        fixture.link.delay = Duration::from_millis(round_trip_ms);
        fixture.run_blocks(8);
        let assignment = delegate_bytes(&mut fixture, 60_000);
        fixture.is_partitioned = true;
        fixture.run_blocks(partition_blocks);
        fixture.is_partitioned = false;
        fixture.run_blocks(100);
        let info = fixture.get_info(assignment);
        let result = (info.revoke_height, info.end, fixture.engine.count_delegations());
        assert_eq!(result, (None, None, 1), "{round_trip_ms} ms, {partition_blocks} blocks");
    }
}

#[test]
fn stops_its_lost_echoes_after_a_promotion_and_commits() {
    let (mut cluster, assignment) = promote_standby(8, |link| link.max_response_bytes = Some(1400));
    cluster.run_blocks(1);
    let echo_count = cluster.executors[STANDBY].echo_count;
    cluster.run_blocks(14);
    assert_eq!(cluster.executors[STANDBY].echo_count, echo_count);
    let info = cluster.executors[STANDBY].get_info(assignment);
    assert_eq!((info.revoke_height, info.committed_sequence), (None, Sequence(2)));
}

#[test]
fn keeps_a_served_delegation_whose_addition_has_no_answer_for_six_seconds() {
    let mut fixture = Fixture::new();
    let game = Match::start(&mut fixture, "m");
    fixture.link.max_bulk_response_count = Some(0);
    add_large_record(&mut fixture, &game);
    fixture.run_blocks(15);
    fixture.link.max_bulk_response_count = None;
    fixture.run_blocks(MAX_LOCKED_BLOCKS);
    assert_eq!(fixture.get_info(game.assignment).revoke_height, None);
}

//! What follows the report of an unreachable executor.

use std::time::Duration;

use leasehold_protocol::wire::{ExecutorRequest, Open};
use leasehold_protocol::*;

use crate::checkpoints::{create_value, get_end_reason};
use crate::client::{Response, create_claim, create_open, encode_put};
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::standby::{PRIMARY, start_match};
use crate::uploads::{Match, start_matches};

fn create_report(assignment: Assignment) -> Body {
    Body::ReportUnreachable(UnreachableReport::Delegations(vec![assignment.number]))
}

#[test]
fn revokes_while_blocks_are_over_a_second_apart() {
    let mut fixture = Fixture::new();
    let game = Match::start(&mut fixture, "m");
    game.send_ping(&mut fixture);
    fixture.submit(create_report(game.assignment)).unwrap();
    for _ in 0..6 {
        fixture.advance_time(Duration::from_millis(700));
        fixture.run_blocks(1);
    }
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
}

#[test]
fn revokes_at_a_round_trip_of_five_blocks() {
    let mut fixture = Fixture::new();
    let game = Match::start(&mut fixture, "m");
    fixture.link.delay = Duration::from_millis(2000);
    fixture.submit(create_report(game.assignment)).unwrap();
    fixture.run_blocks(25);
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
}

#[test]
fn discounts_its_own_pause_from_the_silence() {
    let mut fixture = Fixture::new();
    let game = Match::start(&mut fixture, "m");
    game.send_ping(&mut fixture);
    fixture.submit(create_report(game.assignment)).unwrap();
    fixture.is_paused = true;
    fixture.advance_time(Duration::from_millis(4500));
    fixture.is_paused = false;
    for _ in 0..10 {
        fixture.run_blocks(1);
        game.send_ping(&mut fixture);
    }
    assert_eq!(fixture.get_info(game.assignment).revoke_height, None);
}

#[test]
fn revokes_the_successor_of_a_move_if_no_writer_reaches_that_either() {
    let mut cluster = Cluster::new(2);
    let delegate = Delegate { reassigns: true, ..create_delegate("m", 1) };
    let Effect::Delegated { mut assignment, .. } = cluster.submit(Body::Delegate(delegate)) else {
        panic!("expected Delegated")
    };
    for expected_reason in [EndReason::Moved, EndReason::Revoked] {
        cluster.submit(create_report(assignment));
        cluster.run_blocks(14);
        let end = cluster.executors[0].get_info(assignment).end.unwrap();
        assert_eq!((end.reason, end.is_reverted), (expected_reason, false));
        if let Continuation::Successor(successor) = end.continuation {
            assignment = successor;
        }
    }
}

#[test]
fn moves_a_promoted_successor_only_if_it_has_served_a_writer() {
    for (is_served, expected_reason) in [(true, EndReason::Moved), (false, EndReason::Revoked)] {
        let (mut cluster, origin, _) = start_match(3);
        cluster.submit(create_report(origin));
        cluster.run_blocks(16);
        let end = cluster.executors[0].get_info(origin).end.unwrap();
        let Continuation::Successor(successor) = end.continuation else { panic!("{end:?}") };
        cluster.change_group(
            cluster.find_executor(cluster.get_group(successor).standby.unwrap()),
            successor,
            GroupAction::Promote,
        );
        cluster.run_blocks(1);
        if is_served {
            let promoted = cluster.executors[0].get_info(successor).assignment;
            let executor = cluster.find_executor(promoted.lease);
            let open = Open { writer: Some(create_claim(2, 1)), ..create_open(promoted) };
            let connection = cluster.executors[executor].start_fencing_open(open);
            cluster.run_blocks(3);
            let (mut writer, _) = cluster.executors[executor].await_opened(connection).unwrap();
            cluster.apply_put(executor, &mut writer, b"applied");
        }
        cluster.submit(create_report(successor));
        cluster.run_blocks(14);
        let end = get_end_reason(&cluster.executors[0], successor);
        assert_eq!(end, Some((expected_reason, false)));
    }
}

/// The silent match's 160 KiB need 6 s of the link, which the other matches keep full.
#[test]
fn returns_a_silent_delegation_ahead_of_a_backlog_on_the_link() {
    let mut fixture = Fixture::new();
    let mut others: Vec<_> =
        (0..8).map(|it| Match::start(&mut fixture, &format!("o{it}"))).collect();
    let mut game = Match::start(&mut fixture, "m");
    (fixture.link.bytes_per_s, fixture.large_credit) = (Some(27_250.0), 100);
    for step in 0..60 {
        for (index, other) in others.iter_mut().enumerate() {
            other.write_bytes(&mut fixture, if index == 0 { 300_000 } else { 4096 });
        }
        match step {
            20 => {
                game.send_ping(&mut fixture);
                game.write_bytes(&mut fixture, 160 * 1024);
            }
            28 => _ = fixture.submit(create_report(game.assignment)).unwrap(),
            _ => {}
        }
        fixture.run_blocks(1);
    }
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
    assert_eq!(game.count_uncommitted(&fixture), 0);
}

#[test]
fn returns_a_revoked_delegation_through_the_standby_if_only_its_link_is_fast_enough() {
    let mut cluster = Cluster::new(2);
    let assignment = cluster.delegate("m");
    cluster.run_blocks(3);
    let mut writer = cluster.open_channel(PRIMARY, create_open(assignment)).unwrap().0;
    cluster.executors[PRIMARY].link.bytes_per_s = Some(8000.0);
    let value = create_value(0, limits::MAX_RECORD_BYTES);
    cluster.apply_put(PRIMARY, &mut writer, &value);
    cluster.submit(Body::Revoke(vec![assignment.number]));
    cluster.run_blocks(16);
    let end = get_end_reason(&cluster.executors[PRIMARY], assignment);
    assert_eq!(end, Some((EndReason::Revoked, false)));
    assert!(cluster.read_value().unwrap() == value);
}

#[test]
fn makes_other_output_yield_while_a_commit_is_late() {
    let mut fixture = Fixture::new();
    let mut game = Match::start(&mut fixture, "m");
    game.write_bytes(&mut fixture, 32_000);
    fixture.run_blocks(2);
    assert!(!fixture.engine.has_urgent_upload(fixture.now));
    fixture.link.bytes_per_s = Some(8000.0);
    game.write_bytes(&mut fixture, 32_000);
    fixture.run_blocks(4);
    assert!(fixture.engine.has_urgent_upload(fixture.now));

    fixture.link.bytes_per_s = None;
    fixture.run_blocks(20);
    assert!(!fixture.engine.has_urgent_upload(fixture.now));

    // Each snapshot takes a second of the rate.
    fixture.engine.set_output_throttled(true);
    let open = Open { writer: None, ..create_open(game.assignment) };
    fixture.open_channel(open.clone()).unwrap();
    let connection = fixture.start_fencing_open(open);
    fixture.run_blocks(2);
    assert_eq!(fixture.receive_responses(connection), []);
    fixture.run_blocks(1);
    fixture.await_opened(connection).unwrap();
}

/// The link carries the 160 kB in 3.2 s, but as under heavy loss, the connection fails every 2 s.
#[test]
fn returns_silent_delegations_although_no_connection_lasts_for_all_their_checkpoints() {
    let mut fixture = Fixture::new();
    let mut games = start_matches(&mut fixture, 20);
    fixture.link.bytes_per_s = Some(50_000.0);
    for game in &mut games {
        game.send_ping(&mut fixture);
        game.write_bytes(&mut fixture, 8000);
    }
    let numbers = games.iter().map(|game| game.assignment.number).collect();
    fixture.submit(Body::ReportUnreachable(UnreachableReport::Delegations(numbers))).unwrap();
    for _ in 0..7 {
        fixture.run_blocks(5);
        if let Some(node) = fixture.find_feed_source() {
            fixture.engine.handle_ledger_disconnected(node);
        }
    }
    for game in &games {
        assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
    }
}

/// The checkpoints need 18 s of the link. At this round trip, their commits stay valid beyond a
/// revoke's deadline.
fn start_backlog() -> (Fixture, Vec<Match>) {
    let mut fixture = Fixture::new();
    let mut games = start_matches(&mut fixture, 120);
    (fixture.link.bytes_per_s, fixture.link.delay) = (Some(20_000.0), Duration::from_millis(1200));
    fixture.run_blocks(10);
    games.iter_mut().for_each(|game| game.write_bytes(&mut fixture, 3000));
    (fixture, games)
}

/// The silent matches need 2 s of the link.
#[test]
fn returns_silent_delegations_whose_checkpoints_are_queued_in_commits_with_others() {
    let (mut fixture, games) = start_backlog();
    let silent: Vec<_> = games.iter().step_by(10).collect();
    silent.iter().for_each(|game| game.send_ping(&mut fixture));
    let numbers = silent.iter().map(|game| game.assignment.number).collect();
    fixture.submit(Body::ReportUnreachable(UnreachableReport::Delegations(numbers))).unwrap();
    fixture.run_blocks(35);
    for game in silent {
        assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
    }
}

/// The last pings of the 200 silent matches are spread over 1.6 s, and their numbers interleave.
#[test]
fn revokes_many_silent_delegations_for_few_writes_and_keeps_the_served_one() {
    let budget = Budget { writes_per_s: 100, max_delegations_per_write: 1, ..Budget::default() };
    let mut fixture = Fixture::with_budget(budget);
    let mut silent = start_matches(&mut fixture, 199);
    let served = Match::start(&mut fixture, "served");
    silent.push(Match::start(&mut fixture, "last"));
    for phase in 0..5 {
        silent.iter().skip(phase).step_by(5).for_each(|game| game.send_ping(&mut fixture));
        fixture.run_blocks(1);
    }
    let report = UnreachableReport::Lease(served.assignment.lease);
    fixture.submit(Body::ReportUnreachable(report)).unwrap();
    for _ in 0..12 {
        served.send_ping(&mut fixture);
        fixture.run_blocks(1);
    }
    assert!(silent.iter().all(|game| fixture.get_info(game.assignment).revoke_height.is_some()));
    assert_eq!(fixture.get_info(served.assignment).revoke_height, None);
    assert_eq!(fixture.revoke_costs.values().sum::<u32>(), 3);
}

#[test]
fn range_revoke_keeps_a_delegation_whose_grant_is_still_loading() {
    let budget = Budget { max_delegations_per_write: 1, ..Budget::default() };
    let mut fixture = Fixture::with_budget(budget);
    let mut silent = Vec::from_iter((0..5).map(|it| fixture.delegate(&format!("m{it}"), 1)));
    fixture.run_blocks(10);
    // The smaller grant of one block is read first.
    let operations = encode_put(0, &create_value(0, 60_000)).into();
    let requests =
        vec![Delegate { operations, ..create_delegate("large", 1) }, create_delegate("small", 1)];
    fixture.max_grant_read_count = fixture.grant_read_count + 1;
    fixture.submit(Body::DelegateBatch(requests)).unwrap();
    let get_assignment =
        |offset| Assignment { number: DelegationNumber(silent[4].number.0 + offset), ..silent[4] };
    let (loading, small) = (get_assignment(1), get_assignment(2));
    silent.push(small);
    assert_eq!(fixture.engine.count_delegations(), silent.len());
    // Without blocks, the load does not count as stalled.
    fixture.advance_time(WRITER_SILENCE_TIMEOUT);
    let numbers = silent.iter().map(|assignment| assignment.number).collect();
    fixture.submit(Body::ReportUnreachable(UnreachableReport::Delegations(numbers))).unwrap();
    fixture.run_blocks(2);
    assert!(silent.iter().all(|&it| fixture.get_info(it).revoke_height.is_some()));
    assert_eq!(fixture.get_info(loading).revoke_height, None);
    assert_eq!(fixture.revoke_costs.values().sum::<u32>(), 3);
}

#[test]
fn tells_a_client_for_how_long_its_socket_has_had_nothing_to_read() {
    let mut fixture = Fixture::new();
    let connection = fixture.engine.open_connection(fixture.now);
    for (has_input, expected_ms) in [(false, 0), (false, 2400), (false, 3600), (true, 0)] {
        fixture.run_blocks(3);
        fixture.engine.check_unread_input(connection, fixture.now, || has_input);
        let messages = fixture.receive_messages(connection);
        assert!(
            matches!(messages[..], [Response::Heartbeat { idle_ms, .. }] if idle_ms == expected_ms)
        );
    }
}

/// No recovery follows an owner's revoke.
#[test]
fn returns_an_owners_revoked_delegations_ahead_of_other_checkpoints() {
    let (mut fixture, games) = start_backlog();
    fixture.run_blocks(4);
    let revoked = Vec::from_iter(games.iter().step_by(10).map(|game| game.assignment));
    fixture.submit(Body::Revoke(revoked.iter().map(|revoked| revoked.number).collect())).unwrap();
    fixture.run_blocks(20);
    for assignment in revoked {
        assert_eq!(get_end_reason(&fixture, assignment), Some((EndReason::Revoked, false)));
    }
}

/// Bug 572.
#[test]
fn drops_a_report_when_the_last_writer_releases_its_slot() {
    let mut fixture = Fixture::new();
    let game = Match::start(&mut fixture, "m");
    fixture.submit(create_report(game.assignment)).unwrap();
    fixture.run_blocks(1);
    game.send_ping(&mut fixture);
    fixture.send_requests(game.writer.connection, &[ExecutorRequest::Release { channel: 0 }]);
    fixture.run_blocks(25);
    assert_eq!(get_end_reason(&fixture, game.assignment), None);
    fixture.submit(create_report(game.assignment)).unwrap();
    fixture.run_blocks(5);
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
}

/// Bug 438, as in seed 50019646 of the simulator on `e22e18dc`.
#[test]
fn waits_once_for_the_first_ping_of_a_writer_that_has_reopened() {
    for sends_ping in [true, false] {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        game.send_ping(&mut fixture);
        fixture.submit(create_report(game.assignment)).unwrap();
        fixture.run_blocks(8);
        for attempt in 2..5 {
            let claim = create_claim(1, attempt);
            let open = Open { writer: Some(claim), ..create_open(game.assignment) };
            let Ok((writer, _)) = fixture.open_channel(open) else { break };
            game.writer = writer;
            fixture.run_blocks(3);
            if sends_ping {
                game.send_ping(&mut fixture);
            }
        }
        assert_eq!(fixture.get_info(game.assignment).revoke_height.is_none(), sends_ping);
    }
}

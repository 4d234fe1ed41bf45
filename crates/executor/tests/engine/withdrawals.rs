//! An automatic revoke whose writers return before its deadline.

use std::time::Duration;

use leasehold_protocol::wire::ExecutorRequest;
use leasehold_protocol::*;

use crate::checkpoints::get_end_reason;
use crate::client::{Response, encode_put};
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::standby::{PRIMARY, STANDBY, start_match};
use crate::uploads::{MAX_LOCKED_BLOCKS, Match, start_matches};

/// Has the executor revoke `games`, and gives it no credit for their final checkpoints.
fn revoke_matches(fixture: &mut Fixture, games: &mut [Match]) {
    fixture.credit = 0;
    for game in games.iter_mut() {
        game.send_ping(fixture);
        game.write_bytes(fixture, 8);
    }
    let report = UnreachableReport::Lease(games[0].assignment.lease);
    fixture.submit(Body::ReportUnreachable(report)).unwrap();
    fixture.run_blocks(10);
    assert!(games.iter().all(|game| fixture.state.is_revoked(game.assignment.number)));
}

fn start_revoked_match() -> (Fixture, Match) {
    let mut fixture = Fixture::new();
    let mut games = start_matches(&mut fixture, 1);
    revoke_matches(&mut fixture, &mut games);
    (fixture, games.remove(0))
}

fn run_with_pings<'a>(
    fixture: &mut Fixture,
    games: impl IntoIterator<Item = &'a Match> + Clone,
    block_count: u64,
) {
    for _ in 0..block_count {
        games.clone().into_iter().for_each(|game| game.send_ping(fixture));
        let mut revoked = Vec::from_iter(games.clone());
        revoked.retain(|game| fixture.state.is_revoked(game.assignment.number));
        if !revoked.is_empty() {
            fixture.advance_time(Duration::from_millis(200));
        }
        for Match { writer, .. } in revoked {
            for response in fixture.receive_responses(writer.connection) {
                if let Response::EchoRequest(number) = response {
                    fixture.send_requests(writer.connection, &[ExecutorRequest::Echo(number)]);
                }
            }
        }
        fixture.run_blocks(1);
    }
}

#[test]
fn continues_a_delegation_only_once_the_feed_shows_the_withdrawal() {
    let (mut fixture, mut game) = start_revoked_match();
    let number = game.assignment.number;
    fixture.holds_feed = true;
    run_with_pings(&mut fixture, [&game], 1);
    assert!(!fixture.state.is_revoked(number));
    assert_eq!(fixture.apply(&mut game.writer, &[]), Err(Error::Ending(number)));
    fixture.send_requests(game.writer.connection, &[ExecutorRequest::Read { channel: 0 }]);
    assert_eq!(fixture.receive_responses(game.writer.connection), []);

    fixture.holds_feed = false;
    run_with_pings(&mut fixture, [&game], 20);
    let responses = fixture.receive_responses(game.writer.connection);
    assert!(matches!(responses[..], [Response::Snapshot { .. }]), "{responses:?}");
    game.write_bytes(&mut fixture, 8);
    fixture.credit = 400;
    fixture.run_blocks(2);
    assert_eq!(
        (game.count_uncommitted(&fixture), get_end_reason(&fixture, game.assignment)),
        (0, None)
    );
}

#[test]
fn takes_no_input_that_the_network_held_back_for_the_return_of_a_writer() {
    let (mut fixture, game) = start_revoked_match();
    for _ in 0..5 {
        let requests = [ExecutorRequest::Ping, ExecutorRequest::Echo(0)];
        fixture.send_requests(game.writer.connection, &requests);
        fixture.run_blocks(1);
    }
    assert!(fixture.state.is_revoked(game.assignment.number));
}

#[test]
fn revokes_again_without_a_new_report_if_the_writers_return_only_briefly() {
    let (mut fixture, game) = start_revoked_match();
    run_with_pings(&mut fixture, [&game], 1);
    assert!(!fixture.state.is_revoked(game.assignment.number));
    fixture.run_blocks(11);
    assert!(fixture.state.is_revoked(game.assignment.number));
}

#[test]
fn ends_a_delegation_whose_owner_revokes_it_before_the_withdrawal_arrives() {
    let (mut fixture, mut game) = start_revoked_match();
    fixture.drops_relays = true;
    run_with_pings(&mut fixture, [&game], 1);
    fixture.submit(Body::Revoke(vec![game.assignment.number])).unwrap();
    (fixture.drops_relays, fixture.credit) = (false, 400);
    assert_eq!(fixture.apply(&mut game.writer, &[]), Err(Error::Ending(game.assignment.number)));
    run_with_pings(&mut fixture, [&game], 2);
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
}

#[test]
fn sends_the_final_checkpoint_if_every_withdrawal_is_lost() {
    let (mut fixture, game) = start_revoked_match();
    fixture.drops_relays = true;
    run_with_pings(&mut fixture, [&game], 1);
    fixture.credit = 400;
    run_with_pings(&mut fixture, [&game], 2);
    assert_eq!(get_end_reason(&fixture, game.assignment), None);
    run_with_pings(&mut fixture, [&game], 4);
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Revoked, false)));
}

#[test]
fn moves_a_delegation_whose_final_checkpoint_crosses_the_withdrawal() {
    let (mut fixture, mut game) = start_revoked_match();
    (fixture.credit, fixture.holds_commits) = (400, true);
    fixture.run_blocks(1);
    run_with_pings(&mut fixture, [&game], 1);
    assert!(!fixture.state.is_revoked(game.assignment.number));
    assert_eq!(fixture.apply(&mut game.writer, &[]), Err(Error::Ending(game.assignment.number)));
    fixture.holds_commits = false;
    run_with_pings(&mut fixture, [&game], 8);
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Moved, false)));
    assert_eq!(game.count_uncommitted(&fixture), 0);
}

#[test]
fn keeps_a_finish_that_waits_for_credit_beyond_the_deadline() {
    let mut fixture = Fixture::new();
    let mut game = Match::start(&mut fixture, "m");
    fixture.credit = 0;
    game.send_ping(&mut fixture);
    fixture.finish(&mut game.writer, &encode_put(0, b"last")).unwrap();
    fixture
        .submit(Body::ReportUnreachable(UnreachableReport::Lease(game.assignment.lease)))
        .unwrap();
    fixture.run_blocks(11);
    assert!(fixture.state.is_revoked(game.assignment.number));
    run_with_pings(&mut fixture, [&game], 20);
    fixture.credit = 400;
    fixture.run_blocks(2);
    assert_eq!(get_end_reason(&fixture, game.assignment), Some((EndReason::Finished, false)));
}

/// The writers of 198 matches return over 2 s, and their numbers interleave.
#[test]
fn withdraws_many_revokes_for_few_writes_and_keeps_those_of_silent_matches() {
    let budget = Budget { writes_per_s: 100, max_delegations_per_write: 1, ..Budget::default() };
    let mut fixture = Fixture::with_budget(budget);
    let mut games = start_matches(&mut fixture, 200);
    revoke_matches(&mut fixture, &mut games);
    let silent = [games.remove(150), games.remove(50)];
    fixture.revoke_costs.clear();
    for phase in 0..6 {
        let returned = games.iter().enumerate().filter(|(index, _)| index % 5 <= phase);
        run_with_pings(&mut fixture, returned.map(|(_, game)| game), 1);
    }
    assert!(games.iter().all(|game| !fixture.state.is_revoked(game.assignment.number)));
    assert!(silent.iter().all(|game| fixture.state.is_revoked(game.assignment.number)));
    assert_eq!(fixture.revoke_costs.values().sum::<u32>(), 4);
}

#[test]
fn withdraws_the_revokes_of_some_matches_before_the_deadline_on_a_strict_budget() {
    let mut fixture =
        Fixture::with_budget(Budget { max_delegations_per_write: 1, ..Budget::default() });
    let mut games = start_matches(&mut fixture, 40);
    revoke_matches(&mut fixture, &mut games);
    run_with_pings(&mut fixture, games.iter().step_by(2), 20);
    for (index, game) in games.iter().enumerate() {
        assert_eq!(fixture.state.is_active(game.assignment.number), index % 2 == 0, "{index}");
    }
}

#[test]
fn waits_for_no_slow_blocks_before_an_expensive_withdrawal() {
    let mut fixture =
        Fixture::with_budget(Budget { max_delegations_per_write: 1, ..Budget::default() });
    let mut games = start_matches(&mut fixture, 40);
    revoke_matches(&mut fixture, &mut games);
    for _ in 0..3 {
        fixture.advance_time(Duration::from_millis(900));
        run_with_pings(&mut fixture, games.iter().step_by(2), 1);
    }
    assert!(games.iter().step_by(2).all(|game| !fixture.state.is_revoked(game.assignment.number)));
}

/// Returns a match with a standby whose move has no credit, `block_count` blocks after its report.
pub fn report_protected_match(block_count: u64) -> (Cluster, Assignment, crate::client::Writer) {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors.iter_mut().for_each(|executor| executor.credit = 0);
    cluster.executors[PRIMARY].send_requests(writer.connection, &[ExecutorRequest::Ping]);
    cluster.apply_put(PRIMARY, &mut writer, b"applied");
    cluster.submit(Body::ReportUnreachable(UnreachableReport::Lease(assignment.lease)));
    cluster.run_blocks(block_count);
    (cluster, assignment, writer)
}

#[test]
fn cancels_a_move_whose_writers_return_before_it_has_credit() {
    let (mut cluster, assignment, writer) = report_protected_match(11);
    for credit in [0, 400, 400] {
        cluster.executors[PRIMARY].credit = credit;
        cluster.executors[PRIMARY].send_requests(writer.connection, &[ExecutorRequest::Ping]);
        cluster.run_blocks(1);
    }
    assert_eq!(get_end_reason(&cluster.executors[PRIMARY], assignment), None);
    assert_eq!(cluster.read_value().unwrap(), b"applied");
}

/// The cut opens briefly toward the executor, before or during the wait for the move.
#[test]
fn returns_the_records_within_15_s_although_held_back_input_arrives() {
    for block_count in 5..=12 {
        let (mut cluster, assignment, writer) = report_protected_match(block_count);
        let primary = &mut cluster.executors[PRIMARY];
        primary.receive_messages(writer.connection);
        primary.send_requests(writer.connection, &[ExecutorRequest::Ping]);
        cluster.run_blocks(MAX_LOCKED_BLOCKS - 1 - block_count);
        let end = get_end_reason(&cluster.executors[PRIMARY], assignment);
        assert_eq!(end, Some((EndReason::Revoked, true)), "input after {block_count} blocks");
    }
}

/// An expected failure. The promoted standby counts the writers' silence from its promotion.
#[test]
#[should_panic(expected = "bug 61")]
fn returns_the_records_within_15_s_although_a_failover_interrupts_the_silence() {
    let (mut cluster, assignment, _) = report_protected_match(10);
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(2);
    let report = UnreachableReport::Delegations(vec![assignment.number]);
    cluster.submit(Body::ReportUnreachable(report));
    cluster.run_blocks(MAX_LOCKED_BLOCKS - 13);
    let is_locked = cluster.executors[STANDBY].state.is_active(assignment.number);
    cluster.run_blocks(10);
    assert!(!cluster.executors[STANDBY].state.is_active(assignment.number));
    assert!(!is_locked, "bug 61");
}

#[test]
fn cancels_a_move_once_a_returning_writer_has_answered_an_echo() {
    let (mut cluster, assignment, writer) = report_protected_match(10);
    let primary = &mut cluster.executors[PRIMARY];
    primary.receive_messages(writer.connection);
    primary.send_requests(writer.connection, &[ExecutorRequest::Ping]);
    cluster.run_blocks(1);
    let primary = &mut cluster.executors[PRIMARY];
    let [Response::EchoRequest(number)] = primary.receive_responses(writer.connection)[..] else {
        panic!("expected one EchoRequest")
    };
    primary.send_requests(writer.connection, &[ExecutorRequest::Echo(number)]);
    primary.credit = 400;
    cluster.run_blocks(3);
    assert_eq!(get_end_reason(&cluster.executors[PRIMARY], assignment), None);
}

#[test]
fn promoted_standby_withdraws_the_revoke_only_once_a_writer_has_arrived() {
    let (mut cluster, assignment, _) = report_protected_match(15);
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(4);
    assert!(cluster.executors[STANDBY].state.is_revoked(assignment.number));
    let (executor, mut writer, _) = cluster.reopen_writer(assignment);
    assert_eq!(executor, STANDBY);
    for _ in 0..20 {
        cluster.executors[STANDBY].send_requests(writer.connection, &[ExecutorRequest::Ping]);
        cluster.run_blocks(1);
    }
    cluster.apply_put(STANDBY, &mut writer, b"continued");
    cluster.executors[STANDBY].credit = 400;
    cluster.run_blocks(2);
    assert_eq!(cluster.executors[STANDBY].get_info(assignment).committed_sequence, Sequence(2));
}

/// Bug 430. The revoke's ending is in the copy, and its withdrawal in no entry of the stream.
#[test]
fn standby_that_was_copied_during_a_revoke_continues_after_its_withdrawal() {
    let (mut cluster, assignment, _) = report_protected_match(15);
    assert!(cluster.executors[PRIMARY].state.is_revoked(assignment.number));
    cluster.change_group(PRIMARY, assignment, GroupAction::Detach);
    let (_, mut writer, _) = cluster.reopen_writer(assignment);
    cluster.advance_time(Duration::from_millis(100));
    for _ in 0..20 {
        cluster.executors[PRIMARY].send_requests(writer.connection, &[ExecutorRequest::Ping]);
        cluster.run_blocks(1);
    }
    cluster.apply_put(PRIMARY, &mut writer, b"continued");
    cluster.kill_executor(PRIMARY);
    cluster.executors[STANDBY].credit = 400;
    cluster.run_blocks(6);
    assert_eq!(cluster.read_value().unwrap(), b"continued");
}

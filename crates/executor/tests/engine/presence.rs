//! When a slot counts as disconnected, and what its program and the other clients learn.

use std::time::Duration;

use leasehold_executor::engine::ConnectionId;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::lobby::{Lobby, create_sender_options};
use crate::programs::assemble_counter;
use crate::tokens::create_player_open;

const BOTH: u64 = 0b110;
const FIRST: u64 = 0b010;
const SECOND: u64 = 0b100;
/// 4.8 s
const TIMEOUT_BLOCKS: u64 = 12;

/// Clients 0 and 1 hold the slots 1 and 2.
fn start_players(configure: impl FnOnce(Delegate) -> Delegate) -> Lobby {
    let mut lobby = Lobby::start(configure);
    lobby.open_player(1);
    lobby.open_player(2);
    lobby.run_blocks(3);
    assert_eq!(lobby.read_counts(), [BOTH, 2, 0]);
    lobby
}

fn report_unreachable(lobby: &mut Lobby) {
    let event = LeaseEvent::ReportedUnreachable(lobby.assignment.number);
    lobby.cluster.executors[0].added_events.push(event);
}

#[test]
fn disconnects_a_silent_or_closed_connection_within_five_seconds() {
    for is_closed in [false, true] {
        let mut lobby = start_players(|request| request);
        let (owner, spectator) = (lobby.open_owner(), lobby.open_spectator());
        match is_closed {
            true => lobby.close_connection(1),
            false => lobby.clients[1].is_silent = true,
        }
        lobby.run_blocks(TIMEOUT_BLOCKS - 2);
        assert_eq!(lobby.list_views(owner, 0), [BOTH]);
        lobby.run_blocks(2);
        assert_eq!(lobby.list_views(owner, 0), [BOTH, FIRST]);
        lobby.run_blocks(2);
        assert_eq!(lobby.read_counts(), [FIRST, 2, 1]);

        match is_closed {
            true => _ = lobby.open_player(2),
            false => lobby.clients[1].is_silent = false,
        }
        lobby.run_blocks(4);
        assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH, FIRST, BOTH]);
        assert_eq!(lobby.read_counts(), [BOTH, 3, 1]);
        assert_eq!(lobby.list_views(spectator, 0), [0]);
    }
}

/// The executor still hears the client of another match.
fn start_wholly_silent_match() -> Lobby {
    let mut lobby = start_players(|request| request);
    let other = lobby.cluster.delegate("other");
    lobby.open_client(create_open(other));
    lobby.run_blocks(1);
    (0..2).for_each(|client| lobby.clients[client].is_silent = true);
    lobby
}

fn report_stall(lobby: &mut Lobby) {
    let report = LedgerResponse::ReportedStalled(vec![lobby.assignment.number]);
    let fixture = &mut lobby.cluster.executors[0];
    fixture.engine.handle_ledger_response(0, report, fixture.now);
}

#[test]
fn disconnects_a_wholly_silent_match_within_five_seconds_of_its_last_input_or_stall() {
    for has_stall in [false, true] {
        let mut lobby = start_wholly_silent_match();
        if has_stall {
            lobby.run_blocks(7);
            report_stall(&mut lobby);
        }
        lobby.run_blocks(TIMEOUT_BLOCKS - 2);
        assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH]);
        lobby.run_blocks(2);
        assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH, 0]);
    }
}

#[test]
fn ignores_a_stall_while_it_hears_a_player() {
    let mut lobby = start_players(|request| request);
    lobby.clients[1].is_silent = true;
    lobby.run_blocks(7);
    report_stall(&mut lobby);
    lobby.run_blocks(TIMEOUT_BLOCKS - 7);
    assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH, FIRST]);
}

#[test]
fn reports_nothing_for_a_quick_reconnect() {
    let mut lobby = start_players(|request| request);
    lobby.close_connection(1);
    lobby.run_blocks(5);
    lobby.open_player(2);
    lobby.run_blocks(2 * TIMEOUT_BLOCKS);
    assert_eq!((lobby.list_views(0, 0), lobby.read_counts()), (vec![FIRST, BOTH], [BOTH, 2, 0]));
}

#[test]
fn disconnects_at_once_after_a_release_or_the_end_of_a_token() {
    let mut lobby = start_players(|request| request);
    let owner = lobby.open_owner();
    lobby.send_requests(0, &[ExecutorRequest::Release { channel: 0 }]);
    assert_eq!(lobby.list_views(owner, 0), [BOTH, SECOND]);
    lobby.cluster.submit(Body::CloseSlots { delegation: lobby.assignment.number, slots: SECOND });
    lobby.run_blocks(1);
    assert_eq!(lobby.list_views(owner, 0), [BOTH, SECOND, 0]);
    lobby.run_blocks(2);
    assert_eq!(lobby.read_counts(), [0, 2, 2]);
}

#[test]
fn counts_a_reset_as_a_disconnect_also_without_a_channel_or_an_executor() {
    for (has_channel, is_revoked) in [(true, false), (false, false), (false, true)] {
        let mut lobby = start_players(|request| request);
        let delegations = vec![lobby.assignment.number];
        if !has_channel {
            lobby.close_connection(1);
        }
        if is_revoked {
            lobby.cluster.submit(Body::Revoke(delegations.clone()));
            lobby.run_blocks(3);
        }
        lobby.cluster.submit(Body::ResetSlot {
            delegation: delegations[0],
            slot: 2,
            generation: 0,
        });
        if is_revoked {
            lobby.resume_match();
        }
        lobby.run_blocks(1);
        let scope = Scope { slot_generation: 1, ..create_sender_options().to_scope().unwrap() };
        let mut open = create_player_open(lobby.assignment, 2, scope);
        open.writer = open.writer.map(|claim| SlotClaim { holder_id: 0x1_0000_0001, ..claim });
        let fence = FenceCondition { needs_vacancy: false, holder_tag: (!is_revoked).into() };
        lobby.open_with_fence(open, fence);
        lobby.run_blocks(6);
        assert_eq!(lobby.read_counts(), [BOTH, 3, 1], "{has_channel} {is_revoked}");
    }
}

#[test]
fn tells_the_program_of_a_disconnect_whose_slot_is_back_before_the_handler_runs() {
    let mut lobby = start_players(|request| request);
    let open = Box::new(Open { channel: 1, ..lobby.create_open(2, &create_sender_options()) });
    lobby.send_requests(1, &[ExecutorRequest::Release { channel: 0 }, ExecutorRequest::Open(open)]);
    lobby.run_blocks(3);
    assert_eq!(lobby.read_counts(), [BOTH, 3, 1]);
}

#[test]
fn runs_the_connect_handler_before_the_input_of_a_returning_slot() {
    let mut lobby = start_players(|request| request);
    lobby.clients[1].is_silent = true;
    lobby.run_blocks(TIMEOUT_BLOCKS);
    lobby.clients[0].responses.clear();
    lobby.send_requests(
        1,
        &[ExecutorRequest::Apply { channel: 0, number: 1, operations: &[CALL_MARKER, 0] }],
    );
    let origins = lobby.clients[0].responses.iter().filter_map(|response| match response {
        Response::Update { update, .. } => Some(update.cause),
        _ => None,
    });
    let expected = [UpdateCause::Program, UpdateCause::Slot(2)];
    assert_eq!(Vec::from_iter(origins), expected);
}

/// Slot 2 stays silent, and `end_excuse` ends what has excused that.
#[track_caller]
fn assert_timeout_restarts(mut lobby: Lobby, end_excuse: impl FnOnce(&mut Lobby)) {
    end_excuse(&mut lobby);
    lobby.run_blocks(TIMEOUT_BLOCKS - 2);
    assert_eq!((lobby.list_views(0, 0), lobby.read_counts()), (vec![FIRST, BOTH], [BOTH, 2, 0]));
    lobby.run_blocks(5);
    assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH, FIRST]);
}

#[test]
fn counts_no_silence_while_it_hears_no_client() {
    let mut lobby = start_players(|request| request);
    lobby.clients.iter_mut().for_each(|client| client.is_silent = true);
    lobby.run_blocks(50);
    assert_timeout_restarts(lobby, |lobby| lobby.clients[0].is_silent = false);
}

#[test]
fn counts_no_silence_after_all_connections_were_reset_together() {
    let mut lobby = start_players(|request| request);
    (0..2).for_each(|client| lobby.close_connection(client));
    lobby.run_blocks(50);
    assert_eq!(lobby.read_counts(), [BOTH, 2, 0]);
}

#[test]
fn disconnects_the_last_clients_if_they_close_one_by_one() {
    let mut lobby = start_players(|request| request);
    lobby.close_connection(0);
    lobby.run_blocks(3);
    lobby.close_connection(1);
    lobby.run_blocks(TIMEOUT_BLOCKS + 2);
    assert_eq!(lobby.read_counts(), [0, 2, 2]);
}

#[test]
fn counts_no_silence_while_the_delegation_is_reported_unreachable() {
    let mut lobby = start_players(|request| request);
    lobby.clients[1].is_silent = true;
    for _ in 0..5 {
        report_unreachable(&mut lobby);
        lobby.run_blocks(5);
    }
    // The last report has 10 s left.
    assert_timeout_restarts(lobby, |lobby| lobby.run_blocks(26));
}

#[test]
fn counts_no_silence_while_it_is_suspended() {
    let mut lobby = start_players(|request| request);
    for step in 0..40 {
        lobby.clients[1].is_silent = step >= 8;
        lobby.cluster.advance_time(Duration::from_millis(400));
        for client in (0..2).filter(|&client| client == 0 || step < 8) {
            lobby.send_requests(client, &[ExecutorRequest::Ping]);
        }
    }
    assert_timeout_restarts(lobby, |lobby| {
        while lobby.cluster.executors[0]
            .engine
            .get_status(lobby.cluster.executors[0].now)
            .lease_margin
            .is_zero()
        {
            lobby.run_blocks(1);
        }
    });
}

#[test]
fn counts_no_silence_during_its_own_pause() {
    let mut lobby = start_players(|request| request);
    lobby.clients[1].is_silent = true;
    lobby.run_blocks(5);
    lobby.cluster.executors[0].is_paused = true;
    lobby.cluster.advance_time(Duration::from_secs(3));
    assert_timeout_restarts(lobby, |lobby| lobby.cluster.executors[0].is_paused = false);
}

#[test]
fn disconnects_after_a_failover_only_the_slot_that_does_not_return() {
    let mut lobby = start_players(|request| Delegate { has_standby: true, ..request });
    assert!(lobby.get_info().standby.is_some());
    lobby.clients.iter_mut().for_each(|client| client.is_silent = true);
    lobby.cluster.kill_executor(0);
    while lobby.get_info().executor == "executor-1" {
        lobby.run_blocks(1);
    }
    lobby.run_blocks(1);
    let player = lobby.open_player(1);
    lobby.run_blocks(TIMEOUT_BLOCKS - 3);
    assert_eq!((lobby.list_views(player, BOTH), lobby.read_counts()), (vec![BOTH], [BOTH, 2, 0]));
    lobby.run_blocks(6);
    assert_eq!(
        (lobby.list_views(player, BOTH), lobby.read_counts()),
        (vec![BOTH, FIRST], [FIRST, 2, 1])
    );
}

#[test]
fn repeats_on_a_successor_the_handlers_that_a_revert_has_lost() {
    let mut lobby = start_players(|request| request);
    lobby.cluster.executors[0].holds_commits = true;
    lobby.send_requests(1, &[ExecutorRequest::Release { channel: 0 }]);
    assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH, FIRST]);
    lobby.clients.iter_mut().for_each(|client| client.is_silent = true);
    lobby.cluster.kill_executor(0);
    lobby.run_blocks(35);
    lobby.resume_match();
    assert_eq!((lobby.read_committed_view(), lobby.read_counts()), (BOTH, [BOTH, 2, 0]));
    let player = lobby.open_player(1);
    lobby.run_blocks(TIMEOUT_BLOCKS + 6);
    assert_eq!((lobby.read_committed_view(), lobby.read_counts()), (FIRST, [FIRST, 2, 1]));
    assert_eq!(lobby.list_views(player, FIRST), [FIRST]);
}

#[test]
fn commits_the_view_without_a_sequence_if_a_handler_traps_or_changes_nothing() {
    let mut lobby = start_players(|request| Delegate { has_standby: true, ..request });
    let sequence = lobby.get_info().committed_sequence;
    lobby.open_player(3);
    lobby.run_blocks(3);
    assert_eq!(lobby.read_committed_view(), 0b01110);
    // Only the standby's log has this one.
    lobby.cluster.executors[0].holds_commits = true;
    lobby.open_player(4);
    lobby.clients.iter_mut().for_each(|client| client.is_silent = true);
    lobby.cluster.kill_executor(0);
    lobby.run_blocks(8);
    assert_eq!((lobby.read_committed_view(), lobby.read_counts()), (0b11110, [BOTH, 2, 0]));
    assert_eq!(lobby.get_info().committed_sequence, sequence);
}

#[test]
fn gives_a_module_without_handlers_no_view_until_it_is_replaced() {
    let mut lobby = Lobby::start_with_module(&assemble_counter(), |request| request);
    lobby.open_player(1);
    lobby.run_blocks(3);
    let fixture = &lobby.cluster.executors[0];
    assert_eq!(fixture.engine.get_status(fixture.now).counters.program_calls, 0);
    assert_eq!(lobby.read_committed_view(), 0);

    let module = wat::parse_str(include_str!("lobby.wat")).unwrap();
    let (hash, delegations) = (ProgramHash::compute(&module), vec![lobby.assignment.number]);
    lobby.cluster.submit(Body::DeployProgram(module.into()));
    lobby.cluster.submit(Body::ReplaceProgram { delegations, expected_hash: None, hash });
    lobby.run_blocks(6);
    assert_eq!(lobby.read_counts(), [FIRST, 1, 0]);
}

#[test]
fn limits_the_reconnects_of_a_token() {
    let mut lobby = start_players(|request| request);
    let reconnect = |lobby: &mut Lobby| {
        lobby.send_requests(lobby.clients.len() - 1, &[ExecutorRequest::Release { channel: 0 }]);
        let client = lobby.open_player(2);
        lobby.clients[client].responses.first().and_then(find_close_reason)
    };
    let (count, reason) = (0..100).find_map(|count| Some((count, reconnect(&mut lobby)?))).unwrap();
    assert!(matches!(reason, CloseReason::Error(Error::Overloaded { .. })), "{reason:?}");
    assert_eq!(count, 11);
    lobby.run_blocks(1);
    assert_eq!(reconnect(&mut lobby), None);
}

#[test]
fn counts_no_silence_of_all_players_while_no_report_can_arrive() {
    let mut lobby = start_players(|request| request);
    lobby.clients.iter_mut().for_each(|client| client.is_silent = true);
    let owner = lobby.open_owner();
    lobby.run_blocks(6);
    // The executor is not suspended yet.
    for _ in 0..7 {
        lobby.cluster.advance_time(Duration::from_millis(400));
        lobby.send_requests(owner, &[ExecutorRequest::Ping]);
    }
    lobby.run_blocks(TIMEOUT_BLOCKS - 2);
    assert_eq!(lobby.list_views(owner, 0), [BOTH]);
    lobby.run_blocks(3);
    assert_eq!(lobby.list_views(owner, 0), [BOTH, 0]);
}

#[test]
fn hears_a_client_with_unread_responses_only_while_its_input_arrives() {
    let mut lobby = start_players(|request| request);
    let connection = std::mem::replace(&mut lobby.clients[1].connection, ConnectionId::MAX);
    lobby.clients[1].is_silent = true;
    let fixture = &mut lobby.cluster.executors[0];
    let refused = ExecutorRequest::Apply { channel: 0, number: 9, operations: &[] };
    fixture.send_requests(connection, &vec![refused; 200_000]);
    for _ in 0..2 * TIMEOUT_BLOCKS {
        let fixture = &mut lobby.cluster.executors[0];
        fixture.engine.record_unread_input(connection, fixture.now);
        lobby.run_blocks(1);
    }
    assert!(!lobby.cluster.executors[0].engine.is_accepting_input(connection));
    assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH]);
    lobby.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(lobby.list_views(0, 0), [FIRST, BOTH, FIRST]);
}

/// Bug 491. A successor cannot tell the new player from the one whose connect it has.
#[test]
fn admits_a_reset_slots_player_only_once_no_revert_can_undo_the_disconnect() {
    for is_released in [true, false] {
        let mut lobby = start_players(|request| request);
        lobby.cluster.executors[0].credit = 0;
        if is_released {
            lobby.send_requests(0, &[ExecutorRequest::Release { channel: 0 }]);
        }
        let delegation = lobby.assignment.number;
        lobby.cluster.submit(Body::ResetSlot { delegation, slot: 1, generation: 0 });
        let scope = Scope { slot_generation: 1, ..create_sender_options().to_scope().unwrap() };
        let mut open = create_player_open(lobby.assignment, 1, scope);
        open.writer = open.writer.map(|claim| SlotClaim { holder_id: 0x1_0000_0001, ..claim });
        let fence = FenceCondition { needs_vacancy: false, holder_tag: (!is_released).into() };
        let player = lobby.open_with_fence(open, fence);
        let is_open = |lobby: &Lobby| !lobby.list_views(player, 0).is_empty();
        lobby.run_blocks(2);
        assert!(!is_open(&lobby), "is_released {is_released}");
        lobby.cluster.executors[0].credit = 400;
        for _ in 0..10 {
            if !is_open(&lobby) {
                lobby.run_blocks(1);
            }
        }
        assert!(is_open(&lobby), "is_released {is_released}");
        assert_eq!(lobby.read_committed_view(), SECOND, "is_released {is_released}");
    }
}

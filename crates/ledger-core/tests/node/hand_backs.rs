//! What the leader tells an executor about a revoke while a block is slow.

use std::time::Duration;

use leasehold_consensus::Event;
use leasehold_ledger_core::{Command, ConnectionId};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::*;

use crate::fixture::*;
use crate::liveness::start_cluster;
use crate::withdrawals::hand_back;

const NUMBER: DelegationNumber = DelegationNumber(1);

/// Returns a leader that has just sealed a block, with a delegation of `BOB`.
fn start_match() -> (Node, LeaseId) {
    let (mut node, lease) = start_cluster();
    node.submit_body(BOB, create_delegate("match"));
    node.run_block();
    report_demand(&mut node, 0);
    node.seal_block();
    node.take_responses(EXECUTOR);
    (node, lease)
}

fn report_demand(node: &mut Node, revoked_writes: u64) {
    let mut demand = Demand { height: node.get_view().get_height(), ..Demand::default() };
    let backlog = &mut demand.backlogs.large;
    (backlog.urgent_milliwrites, backlog.revoked_milliwrites) =
        (revoked_writes * 1000, revoked_writes * 1000);
    node.send_request(EXECUTOR, LedgerRequest::Demand(demand));
}

/// Runs the leader's timers without publishing its block. Returns what the executor receives.
fn delay_publication(node: &mut Node, duration_ms: u64) -> Vec<LedgerResponse> {
    let end_time = node.now + Duration::from_millis(duration_ms);
    while node.sequencer.get_deadline().is_some_and(|deadline| deadline <= end_time) {
        node.fire_timer();
    }
    node.advance_to(end_time);
    node.take_responses(EXECUTOR)
}

#[test]
fn announces_a_revoke_once_and_only_while_the_block_is_slow() {
    let (_, lease) = start_match();
    let report = Body::ReportUnreachable(UnreachableReport::Lease(lease));
    for (signer, body, expected) in [
        (BOB, Body::Revoke(vec![NUMBER]), LedgerResponse::RevokesPending(vec![NUMBER])),
        (BOB, Body::RevokeLease(lease), LedgerResponse::RevokesPending(vec![NUMBER])),
        (ALICE, Body::Revoke(vec![NUMBER]), LedgerResponse::RevokesPending(vec![NUMBER])),
        (BOB, report, LedgerResponse::ReportedUnreachable(vec![NUMBER])),
    ] {
        let (mut node, _) = start_match();
        node.submit_body(signer, body.clone());
        assert_eq!(delay_publication(&mut node, 350), [], "{body:?}");
        assert_eq!(delay_publication(&mut node, 3000), [expected], "{body:?}");
    }
}

#[test]
fn announces_no_revoke_of_another_principal() {
    let (mut node, lease) = start_match();
    node.submit_body(EXECUTOR, Body::Revoke(vec![NUMBER, DelegationNumber(2)]));
    node.submit_body(ALICE, Body::RevokeLease(lease));
    assert_eq!(delay_publication(&mut node, 3000), []);
}

#[test]
fn advances_at_most_one_block_of_credit() {
    let (mut node, _) = start_match();
    let expected_height = node.get_view().get_height() + 2;
    let write_counts = [60, 60, 60].map(|revoked_writes| {
        report_demand(&mut node, revoked_writes);
        match delay_publication(&mut node, 500)[..] {
            [LedgerResponse::WriteCredit(credit)] if credit.height == expected_height => {
                credit.large_write_count
            }
            [] => 0,
            ref responses => panic!("expected one credit, not {responses:?}"),
        }
    });
    assert_eq!(write_counts, [60, BLOCK_WRITES - 60, 0]);
}

/// Bug 340.
#[test]
fn keeps_a_report_until_there_is_a_leader() {
    let (mut node, lease) = start_match();
    node.commit_log();
    node.deliver_event(Event::Following { leader: None });
    let key = get_key(BOB);
    let (signer, access) = (key.get_public_key(), Access::Owner { lease });
    let token = Token { chain_id: CHAIN_ID, signer, valid_until_height: Height::MAX, access };
    node.send_request(BOB, LedgerRequest::Authenticate(token.sign(&key)));
    let (consistency, query) =
        (Consistency::MinHeight(Height(0)), Query::UnreachableDelegation(NUMBER));
    node.send_request(BOB, LedgerRequest::Query { id: 1, consistency, query });
    node.win_election();
    report_demand(&mut node, 0);
    assert!(
        node.take_responses(EXECUTOR).contains(&LedgerResponse::ReportedUnreachable(vec![NUMBER]))
    );
}

/// Bug 61. A slow uplink makes the executor replace its connection during the block.
#[test]
fn repeats_a_report_on_the_next_connection_of_its_executor() {
    let (mut node, lease) = start_match();
    node.submit_body(BOB, Body::ReportUnreachable(UnreachableReport::Lease(lease)));
    let report = LedgerResponse::ReportedUnreachable(vec![NUMBER]);
    assert_eq!(delay_publication(&mut node, 500), std::slice::from_ref(&report));
    report_demand(&mut node, 0);
    assert_eq!(node.take_responses(EXECUTOR), []);

    let (connection, demand) = (ALICE as ConnectionId, Demand::default());
    node.sequencer.handle_command(node.now, Command::Demand { connection, lease, demand });
    node.dispatch_outputs();
    assert!(node.take_responses(ALICE).contains(&report));
}

/// Bug 61. An advanced credit reserves no room, and a promotion would make the checkpoint stale.
#[test]
fn includes_a_queued_final_checkpoint_first_after_a_slow_block() {
    let (mut node, lease) = start_match();
    node.commit_log();
    node.submit_body(BOB, Body::Revoke(vec![NUMBER]));
    node.seal_block();
    delay_publication(&mut node, 2000);
    for index in 0..2 * BLOCK_WRITES {
        node.submit_body(ALICE, create_write(&format!("key/{index}"), b"value"));
    }
    hand_back(&mut node, lease, NUMBER.0);
    node.commit_log();
    let block = node.run_block();
    assert_eq!(block.transactions[0].kind, TransactionKind::Commit);
    assert!(block.transactions.len() >= BLOCK_WRITES as usize / 2);
    let end = node.get_view().state.find_delegation(NUMBER).unwrap().end.clone();
    assert_eq!(end.map(|end| (end.reason, end.is_reverted)), Some((EndReason::Revoked, false)));
}

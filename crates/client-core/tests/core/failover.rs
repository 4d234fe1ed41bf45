//! Promotions of a standby, and successors that the ledger starts.

use std::time::Duration;

use leasehold_client_core::{CallResult, Event, TransactionBuffer};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{CloseReason, ExecutorRequest, ExecutorResponse, StandbyAddress};
use leasehold_protocol::{
    Body, Continuation, DelegationNumber, Error, GroupEpoch, GroupId, GroupInfo, LeaseId, Sequence,
};

use crate::fixture::Fixture;
use crate::steps::*;

const GROUP: GroupId = GroupId(1);
const STANDBY: LeaseId = LeaseId(2);
const PROMOTED: ExecutorResponse<'_> =
    ExecutorResponse::Promoted { group: GROUP, term: GroupEpoch(3), lease: STANDBY };

/// Opens handles with a standby and three transactions in flight, and lets their lookups end.
fn open_protected_handles(handle_count: u32) -> Fixture {
    let (mut fixture, handles) = open_handles(handle_count.into(), 0, false);
    let (executor, address) = ("standby".to_owned(), "standby:1".to_owned());
    let standby = StandbyAddress {
        public_address: None,
        group: GROUP,
        term: GroupEpoch(1),
        lease: STANDBY,
        executor,
        address,
        report_key: 7,
    };
    for channel in 0..handle_count {
        let standby = Some(Box::new(standby.clone()));
        fixture.send_from_executor(ExecutorResponse::Standby { channel, standby });
    }
    fixture.advance_time(Duration::from_millis(2500));
    assert_eq!(fixture.core.get_standby(handles[0]), Some("standby"));
    assert_eq!(fixture.peers.len(), 1, "a healthy client has no other connection");
    for handle in handles.into_iter().flat_map(|handle| [handle; 3]) {
        fixture.core.submit_transaction(handle, TransactionBuffer::new().add(0, 1), None).unwrap();
    }
    take_slot_numbers(&mut fixture);
    fixture.query_count = 0;
    fixture
}

fn set_group(fixture: &mut Fixture, term: u64, primary: LeaseId) {
    let (epoch, info) = (GroupEpoch(term), fixture.delegations.get_mut(&1).unwrap());
    info.assignment.lease = primary;
    info.group = Some(GroupInfo {
        id: GROUP,
        epoch,
        term: epoch,
        primary,
        standby: None,
        member_count: 1,
        allows_remote_standby: false,
    });
}

fn list_open_leases(fixture: &mut Fixture) -> Vec<LeaseId> {
    take_opens(fixture).iter().map(|open| open.assignment.lease).collect()
}

#[test]
fn learns_of_a_promotion_with_one_request_and_without_the_ledger() {
    let mut fixture = open_protected_handles(100);
    fixture.silent_connections.extend(fixture.executor);
    fixture.advance_time(Duration::from_millis(200));
    let is_await = |request: ExecutorRequest<'_>| {
        (request != ExecutorRequest::Ping)
            .then_some(request == ExecutorRequest::AwaitPromotion { group: GROUP })
    };
    assert_eq!(fixture.take_executor_requests(is_await), [true]);
    fixture.send_from_executor(PROMOTED);
    assert_eq!(grant_opens(&mut fixture, Sequence(2)), 100);
    assert_eq!(take_slot_numbers(&mut fixture), [3; 100]);
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=2"; 100]);
    assert_eq!(fixture.query_count, 0);
}

#[test]
fn reports_a_primary_that_stays_silent_and_answers_a_request_for_a_ping() {
    let mut fixture = open_protected_handles(100);
    let is_ping = |request: ExecutorRequest<'_>| (request == ExecutorRequest::Ping).then_some(());
    fixture.send_from_executor(ExecutorResponse::PingRequest);
    assert_eq!(fixture.take_executor_requests(is_ping).len(), 1);
    fixture.silent_connections.extend(fixture.executor);
    for (duration_ms, expected_count) in [(500, 0), (150, 1), (400, 1)] {
        fixture.advance_time(Duration::from_millis(duration_ms));
        let is_report = |request: ExecutorRequest<'_>| {
            (request == ExecutorRequest::ReportSilence { group: GROUP, report_key: 7 })
                .then_some(())
        };
        assert_eq!(fixture.take_executor_requests(is_report).len(), expected_count);
    }
}

#[test]
fn connects_before_a_switch_and_follows_it_at_once_without_the_ledger() {
    let mut fixture = open_protected_handles(10);
    let primary = fixture.executor;
    let mut send_to_all = |create_response: &dyn Fn(u32) -> ExecutorResponse<'static>| {
        for channel in 0..10 {
            fixture.executor = primary;
            fixture.send_from_executor(create_response(channel));
        }
        fixture.exchange_messages();
        fixture.peers.len()
    };
    assert_eq!(send_to_all(&|channel| ExecutorResponse::SwitchPlanned { channel }), 2);
    let reason = CloseReason::Switched { group: GROUP, term: GroupEpoch(3), lease: STANDBY };
    let close_channel =
        |channel| ExecutorResponse::Closed { channel, reason: reason.clone().into() };
    assert_eq!(send_to_all(&close_channel), 2);
    assert_eq!(list_open_leases(&mut fixture), [STANDBY; 10]);
    assert_eq!(fixture.query_count, 0);
}

#[test]
fn follows_the_lease_that_was_promoted_and_not_the_one_that_it_asked() {
    let mut fixture = open_protected_handles(1);
    fixture.silent_connections.extend(fixture.executor);
    fixture.advance_time(Duration::from_millis(200));
    // The standby's executor has restarted since, and became the standby again.
    let lease = LeaseId(3);
    set_group(&mut fixture, 5, lease);
    fixture.send_from_executor(ExecutorResponse::Promoted {
        group: GROUP,
        term: GroupEpoch(5),
        lease,
    });
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(list_open_leases(&mut fixture), [lease]);
}

#[test]
fn does_not_repeat_the_attempt_of_an_open_that_a_replaced_primary_closed() {
    let mut fixture = open_protected_handles(1);
    let mut close_channel = |channel| {
        let reason = Box::new(CloseReason::Error(Error::StaleDelegation(DelegationNumber(1))));
        fixture.send_from_executor(ExecutorResponse::Closed { channel, reason });
        fixture.advance_time(Duration::from_secs(1));
        let open = take_opens(&mut fixture).pop().unwrap();
        (open.channel, open.writer.unwrap().attempt)
    };
    let (channel, attempt) = close_channel(0);
    assert_eq!(close_channel(channel).1, attempt + 1);
}

#[test]
fn follows_a_promotion_that_only_the_ledger_reports() {
    let mut fixture = open_protected_handles(1);
    set_group(&mut fixture, 3, STANDBY);
    fixture.is_executor_silent = true;
    fixture.advance_time(Duration::from_secs(2));
    fixture.is_executor_silent = false;
    fixture.advance_time(Duration::from_secs(2));
    assert_eq!(list_open_leases(&mut fixture), [STANDBY]);
}

#[test]
fn stays_with_the_new_primary_when_a_ledger_node_is_behind() {
    let mut fixture = open_protected_handles(1);
    set_group(&mut fixture, 1, LeaseId(1));
    fixture.silent_connections.extend(fixture.executor);
    fixture.advance_time(Duration::from_millis(200));
    fixture.send_from_executor(PROMOTED);
    fixture.advance_time(Duration::from_secs(5));
    assert!(fixture.query_count > 0);
    assert_eq!(list_open_leases(&mut fixture), [STANDBY]);
    let starts = fixture.core.drain_events().filter_map(|(_, event)| match event {
        Event::Started(started) => Some(started.executor.clone()),
        _ => None,
    });
    assert_eq!(starts.collect::<Vec<_>>(), ["standby"]);
}

#[test]
fn sends_no_resume_for_a_reserved_delegation_and_follows_its_successor() {
    let (mut fixture, _) = open_handles(1, 1, true);
    fixture.delegations.get_mut(&1).unwrap().is_reserved = true;
    revert_delegations(&mut fixture, Continuation::Resumable);
    fixture.advance_time(3 * BLOCK_TIME);
    let successor = create_delegation(&mut fixture, 2, 2);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.is_reserved = false;
    info.end.as_mut().unwrap().continuation = Continuation::Successor(successor);
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(list_open_leases(&mut fixture), [successor.lease]);
    assert_eq!(take_bodies(&mut fixture), []);
}

#[test]
fn completes_a_revoke_only_after_the_reservation_is_cancelled() {
    let (mut fixture, handles) = open_handles(1, 0, false);
    fixture.delegations.get_mut(&1).unwrap().is_reserved = true;
    revert_delegations(&mut fixture, Continuation::Resumable);
    fixture.core.request_revoke(fixture.now, handles[0]);
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(take_bodies(&mut fixture), [Body::Revoke(vec![DelegationNumber(1)])]);
    assert!(fixture.core.poll_call_result().is_none());
    fixture.delegations.get_mut(&1).unwrap().is_reserved = false;
    fixture.advance_time(2 * BLOCK_TIME);
    assert!(matches!(fixture.core.poll_call_result(), Some((_, CallResult::Revoked(Ok(true))))));
}

fn take_failovers(fixture: &mut Fixture) -> Vec<[String; 2]> {
    let select = |(_, event)| match event {
        Event::FailedOver { previous_executor, executor } => Some([previous_executor, executor]),
        _ => None,
    };
    fixture.core.drain_events().filter_map(select).collect()
}

#[test]
fn reports_a_failover_but_neither_a_reconnect_nor_a_successor() {
    let mut fixture = open_protected_handles(1);
    fixture.silent_connections.extend(fixture.executor);
    fixture.advance_time(Duration::from_millis(200));
    fixture.send_from_executor(PROMOTED);
    assert!(take_failovers(&mut fixture).is_empty(), "the standby has not served the handle");
    assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
    assert_eq!(take_failovers(&mut fixture), [["executor", "standby"]]);

    let (mut fixture, _) = open_handles(1, 1, true);
    fixture.disconnect_executor();
    assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
    assert!(take_failovers(&mut fixture).is_empty());

    let (mut fixture, _) = open_handles(1, 1, true);
    revert_and_resume(&mut fixture);
    assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
    assert!(take_failovers(&mut fixture).is_empty());
}

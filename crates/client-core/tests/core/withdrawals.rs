//! The ledger requests of revokes and resumes whose blocking call has timed out.

use std::time::Duration;

use leasehold_client_core::{CallKind, Error, HandleId};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Body, Continuation, DelegationNumber, Effect};

use crate::fixture::Fixture;
use crate::steps::*;

/// Longer than the validity of a transaction.
const SETTLING_TIME: Duration = Duration::from_secs(12);

/// Returns a handle on which a call of `kind` needs a ledger transaction.
fn open_handle_for(kind: CallKind) -> (Fixture, HandleId) {
    let (mut fixture, handles) = open_handles(1, 0, false);
    fixture.core.set_auto_resume(fixture.now, handles[0], false);
    if kind == CallKind::Resume {
        revert_delegations(&mut fixture, Continuation::Resumable);
        fixture.advance_time(2 * BLOCK_TIME);
    }
    (fixture, handles[0])
}

fn start_call(fixture: &mut Fixture, handle: HandleId, kind: CallKind) {
    match kind {
        CallKind::Revoke => fixture.core.request_revoke(fixture.now, handle),
        CallKind::Resume => fixture.core.request_resume(fixture.now, handle),
    }
}

fn expire_call(fixture: &mut Fixture, handle: HandleId, kind: CallKind) -> Option<Error> {
    fixture.core.cancel_call(fixture.now, handle, kind, 0);
    fixture.core.withdraw_request(handle, kind)
}

#[test]
fn never_sends_a_request_that_found_no_leader_before_the_timeout() {
    let (mut fixture, handle) = open_handle_for(CallKind::Revoke);
    fixture.silent_nodes.extend(0..5);
    fixture.advance_time(SETTLING_TIME);
    start_call(&mut fixture, handle, CallKind::Revoke);
    fixture.advance_time(BLOCK_TIME);
    assert!(expire_call(&mut fixture, handle, CallKind::Revoke).is_none());
    fixture.silent_nodes.clear();
    fixture.advance_time(SETTLING_TIME);
    assert_eq!(take_bodies(&mut fixture), []);
}

#[test]
fn names_an_unanswered_request_and_sends_it_neither_again_nor_with_a_new_signature() {
    for kind in [CallKind::Revoke, CallKind::Resume] {
        let (mut fixture, handle) = open_handle_for(kind);
        start_call(&mut fixture, handle, kind);
        fixture.advance_time(BLOCK_TIME);
        let sent = fixture.submissions.pop_front().unwrap();
        let error = expire_call(&mut fixture, handle, kind);
        assert!(
            matches!(error, Some(Error::OutcomeUnknown { transaction, .. }) if transaction == sent.signed.id),
            "{error:?}"
        );
        fixture.core.handle_disconnect(fixture.now, sent.connection, "reset".to_owned());
        fixture.advance_time(SETTLING_TIME);
        assert_eq!(take_bodies(&mut fixture), []);

        start_call(&mut fixture, handle, kind);
        fixture.advance_time(BLOCK_TIME);
        assert_eq!(take_bodies(&mut fixture), [sent.signed.transaction.body]);
    }
}

#[test]
fn keeps_sending_a_request_that_another_call_or_an_automatic_resume_needs() {
    for kind in [CallKind::Revoke, CallKind::Resume] {
        let (mut fixture, handle) = open_handle_for(kind);
        start_call(&mut fixture, handle, kind);
        match kind {
            CallKind::Revoke => start_call(&mut fixture, handle, kind),
            CallKind::Resume => fixture.core.set_auto_resume(fixture.now, handle, true),
        }
        fixture.advance_time(BLOCK_TIME);
        let sent = fixture.submissions.pop_front().unwrap();
        assert!(expire_call(&mut fixture, handle, kind).is_none());
        fixture.core.handle_disconnect(fixture.now, sent.connection, "reset".to_owned());
        fixture.advance_time(3 * BLOCK_TIME);
        assert_eq!(fixture.submissions.front().map(|it| it.signed.id), Some(sent.signed.id));
    }
}

#[test]
fn names_no_shared_batch_and_repeats_its_other_requests() {
    let (mut fixture, handles) = open_handles(2, 0, false);
    revert_delegations(&mut fixture, Continuation::Resumable);
    let batch = fixture.submissions.pop_front().unwrap();
    fixture.core.set_auto_resume(fixture.now, handles[0], false);
    start_call(&mut fixture, handles[0], CallKind::Resume);
    assert!(expire_call(&mut fixture, handles[0], CallKind::Resume).is_none());
    fixture.core.handle_disconnect(fixture.now, batch.connection, "reset".to_owned());
    fixture.advance_time(SETTLING_TIME);
    let bodies = take_bodies(&mut fixture);
    assert!(
        matches!(&bodies[..], [Body::Resume { delegations, .. }] if *delegations == [DelegationNumber(2)]),
        "{bodies:?}"
    );
}

#[test]
fn resume_waits_for_a_withdrawn_revoke_that_can_still_take_effect() {
    let (mut fixture, handle) = open_handle_for(CallKind::Revoke);
    start_call(&mut fixture, handle, CallKind::Revoke);
    fixture.advance_time(BLOCK_TIME);
    let revoke = fixture.submissions.pop_front().unwrap();
    expire_call(&mut fixture, handle, CallKind::Revoke).unwrap();
    start_call(&mut fixture, handle, CallKind::Resume);
    fixture.advance_time(5 * BLOCK_TIME);
    assert_eq!(count_reads(&mut fixture), 0);

    let error = leasehold_protocol::Error::Invalid("refused".to_owned());
    let effect = Effect::Batch { failures: vec![(DelegationNumber(1), error)] };
    send_receipt(&mut fixture, &revoke, effect);
    fixture.advance_time(BLOCK_TIME);
    assert_eq!(count_reads(&mut fixture), 1);
}

fn count_reads(fixture: &mut Fixture) -> usize {
    use leasehold_protocol::wire::ExecutorRequest::Read;
    fixture.take_executor_requests(|request| matches!(request, Read { .. }).then_some(())).len()
}

/// Returns a replaying handle with one applied transaction, whose revoke is unanswered and withdrawn.
fn open_handle_with_withdrawn_revoke() -> (Fixture, HandleId) {
    let (mut fixture, handles) = open_handles(1, 1, true);
    acknowledge_run(&mut fixture, 0, 1, 1);
    start_call(&mut fixture, handles[0], CallKind::Revoke);
    fixture.advance_time(BLOCK_TIME);
    expire_call(&mut fixture, handles[0], CallKind::Revoke).unwrap();
    fixture.submissions.clear();
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=1"]);
    (fixture, handles[0])
}

#[test]
fn replays_after_a_withdrawn_revoke_only_if_the_delegation_ended_without_it() {
    for (is_reserved, is_revoked) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut fixture, _) = open_handle_with_withdrawn_revoke();
        if is_reserved {
            // The revoke can still cancel the reservation.
            fixture.delegations.get_mut(&1).unwrap().is_reserved = true;
            revert_delegations(&mut fixture, Continuation::Resumable);
            fixture.advance_time(2 * BLOCK_TIME);
        }
        let revoke_height = is_revoked.then(|| fixture.get_height());
        let info = fixture.delegations.get_mut(&1).unwrap();
        (info.is_reserved, info.revoke_height) = (false, revoke_height);
        if !is_reserved {
            revert_delegations(&mut fixture, Continuation::Resumable);
        }
        fixture.advance_time(3 * BLOCK_TIME);
        let has_resumed = matches!(take_bodies(&mut fixture)[..], [Body::Resume { .. }]);
        let has_rolled_back = take_outcomes(&mut fixture) == ["rolled back 1..=1"];
        assert_eq!((has_resumed, has_rolled_back), (!is_revoked, is_revoked), "{is_reserved}");
    }
}

#[test]
fn stops_the_resume_of_a_handle_whose_open_timed_out_and_repeats_the_others() {
    for handle_count in [1, 2] {
        let (mut fixture, handles) = open_handles(handle_count, 0, false);
        revert_delegations(&mut fixture, Continuation::Resumable);
        let sent = fixture.submissions.pop_front().unwrap();
        fixture.core.release_handle(handles[0]);
        assert!(fixture.core.expire_delegate(fixture.now, handles[0]).is_none());
        fixture.core.handle_disconnect(fixture.now, sent.connection, "reset".to_owned());
        fixture.advance_time(SETTLING_TIME);
        let numbers = take_bodies(&mut fixture).into_iter().flat_map(|body| match body {
            Body::Resume { delegations, .. } => delegations,
            body => panic!("expected a resume, received {body:?}"),
        });
        assert_eq!(
            Vec::from_iter(numbers),
            Vec::from_iter((2..=handle_count).map(DelegationNumber))
        );
    }
}

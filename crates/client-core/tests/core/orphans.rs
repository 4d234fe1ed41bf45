//! Delegations whose creator's call was cancelled, or has timed out.

use std::time::Duration;

use leasehold_client_core::{Credential, HandleId, HandleOptions, Target};
use leasehold_protocol::limits::{BLOCK_TIME, RECEIPT_RETENTION_BLOCKS};
use leasehold_protocol::{
    Assignment, Body, Continuation, Delegate, DelegationNumber, Effect, End, EndReason, Height,
    Receipt, Sequence, UnreachableReport,
};

use crate::fixture::Fixture;
use crate::steps::*;

const SECOND: Duration = Duration::from_secs(1);

/// The last step of the call before its cancellation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// The transaction gets no answer, but its receipt exists.
    Lost,
    Submitted,
    Created,
    Opened,
}

fn open_handle(fixture: &mut Fixture, target: Target) -> HandleId {
    let owner = Credential::Owner(fixture.key.clone());
    let handle = fixture.core.open_handle(fixture.now, target, owner, HandleOptions::default());
    fixture.exchange_messages();
    handle
}

fn cancel_delegate(step: Step, is_new: bool) -> Fixture {
    let mut fixture = Fixture::new();
    let handle = open_handle(&mut fixture, Target::New(Delegate::default().into()));
    let submission = fixture.submissions.pop_front().unwrap();
    let effect = Effect::Delegated { assignment: create_delegation(&mut fixture, 1, 1), is_new };
    if matches!(step, Step::Created | Step::Opened) {
        send_receipt(&mut fixture, &submission, effect.clone());
    }
    if step == Step::Opened {
        assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
    }
    fixture.core.disown_handle(handle);
    fixture.core.release_handle(handle);
    fixture.core.expire_delegate(fixture.now, handle);
    if step == Step::Submitted {
        send_receipt(&mut fixture, &submission, effect);
    } else if step == Step::Lost {
        fixture.silent_nodes.extend(0..5);
        fixture.advance_time(31 * SECOND);
        fixture.silent_nodes.clear();
        let height = fixture.get_height();
        fixture.receipt = Some(Receipt { height, index: 0, result: Ok(effect) });
    }
    take_opens(&mut fixture);
    fixture
}

/// Confirms and returns the transactions of the next `duration`.
fn confirm_bodies(fixture: &mut Fixture, duration: Duration) -> Vec<Body> {
    let mut bodies = Vec::new();
    for _ in 0..duration.as_secs() {
        fixture.advance_time(SECOND);
        while let Some(submission) = fixture.submissions.pop_front() {
            send_receipt(fixture, &submission, Effect::Done);
            bodies.push(submission.signed.transaction.body);
        }
    }
    bodies
}

fn create_report(number: u64) -> Body {
    Body::ReportUnreachable(UnreachableReport::Delegations(vec![DelegationNumber(number)]))
}

fn end_delegation(fixture: &mut Fixture, number: u64, reason: EndReason, next: Continuation) {
    let height = fixture.get_height();
    let info = fixture.delegations.get_mut(&number).unwrap();
    info.end = Some(End { height, is_reverted: false, reason, continuation: next });
    info.revoke_height = (reason == EndReason::Revoked).then_some(height);
}

#[test]
fn reports_and_then_closes_a_delegation_whose_handle_no_caller_has() {
    for step in [Step::Lost, Step::Submitted, Step::Created, Step::Opened] {
        let mut fixture = cancel_delegate(step, true);
        assert_eq!(confirm_bodies(&mut fixture, 13 * SECOND), [], "{step:?}");
        assert_eq!(confirm_bodies(&mut fixture, 5 * SECOND), [create_report(1)], "{step:?}");
        let successor = Continuation::Successor(create_delegation(&mut fixture, 2, 2));
        end_delegation(&mut fixture, 1, EndReason::Moved, successor);
        assert_eq!(confirm_bodies(&mut fixture, 3 * SECOND), [create_report(2)], "{step:?}");
        end_delegation(&mut fixture, 2, EndReason::Revoked, Continuation::Resumable);
        let close = Body::Close(vec![DelegationNumber(2)]);
        assert_eq!(confirm_bodies(&mut fixture, 2 * SECOND).first(), Some(&close), "{step:?}");
    }
}

#[test]
fn follows_a_delegation_through_its_recovery() {
    let mut fixture = cancel_delegate(Step::Created, true);
    end_delegation(&mut fixture, 1, EndReason::LeaseExpired, Continuation::Recoverable);
    assert_eq!(confirm_bodies(&mut fixture, 18 * SECOND), []);
    let successor = Continuation::Recovered(create_delegation(&mut fixture, 2, 2));
    end_delegation(&mut fixture, 1, EndReason::LeaseExpired, successor);
    assert_eq!(confirm_bodies(&mut fixture, 3 * SECOND), [create_report(2)]);
}

#[test]
fn leaves_a_delegation_that_the_cancelled_call_did_not_create() {
    for step in [Step::Lost, Step::Submitted, Step::Created, Step::Opened] {
        assert_eq!(confirm_bodies(&mut cancel_delegate(step, false), 30 * SECOND), [], "{step:?}");
    }
}

#[test]
fn leaves_a_delegation_that_another_call_has_opened() {
    for is_released in [false, true] {
        let mut fixture = cancel_delegate(Step::Submitted, true);
        let handle = open_handle(&mut fixture, Target::Latest(DelegationNumber(1)));
        assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
        if is_released {
            fixture.core.release_handle(handle);
        }
        assert_eq!(confirm_bodies(&mut fixture, 30 * SECOND), [], "{is_released}");
    }
}

#[test]
fn stops_reporting_a_delegation_that_its_executor_keeps() {
    let bodies = confirm_bodies(&mut cancel_delegate(Step::Created, true), 120 * SECOND);
    assert_eq!(bodies, vec![create_report(1); 4]);
}

#[test]
fn closes_a_reverted_delegation_that_nobody_resumes() {
    let mut fixture = cancel_delegate(Step::Created, true);
    end_delegation(&mut fixture, 1, EndReason::LeaseExpired, Continuation::Resumable);
    assert_eq!(confirm_bodies(&mut fixture, 28 * SECOND), []);
    let close = Body::Close(vec![DelegationNumber(1)]);
    assert_eq!(confirm_bodies(&mut fixture, 5 * SECOND).first(), Some(&close));
}

#[test]
fn finds_its_delegation_by_name_after_the_receipt_has_expired() {
    for is_created in [true, false] {
        let mut fixture = cancel_delegate(Step::Lost, true);
        fixture.receipt = None;
        if !is_created {
            fixture.delegations.get_mut(&1).unwrap().assignment.start_height = Height(200);
        }
        fixture.now += BLOCK_TIME * RECEIPT_RETENTION_BLOCKS as u32;
        let bodies = confirm_bodies(&mut fixture, 10 * SECOND);
        assert_eq!(bodies.contains(&create_report(1)), is_created, "{bodies:?}");
    }
}

#[test]
fn reports_a_moved_orphan_whose_first_delegation_is_no_longer_retained() {
    for (is_retained, is_created) in [(true, true), (false, true), (false, false)] {
        let mut fixture = cancel_delegate(Step::Lost, true);
        fixture.receipt = None;
        let Assignment { origin, start_height, .. } = fixture.delegations[&1].assignment;
        let start_height = if is_created { start_height } else { Height(200) };
        let successor = Assignment { origin, ..create_delegation(&mut fixture, 2, 2) };
        let info = fixture.delegations.get_mut(&2).unwrap();
        info.assignment = successor;
        info.terms.end_height = start_height + Delegate::default().duration_blocks;
        end_delegation(&mut fixture, 1, EndReason::Moved, Continuation::Successor(successor));
        fixture.delegations.retain(|&number, _| is_retained || number != 1);
        fixture.now += BLOCK_TIME * RECEIPT_RETENTION_BLOCKS as u32;
        let bodies = confirm_bodies(&mut fixture, 10 * SECOND);
        assert_eq!(bodies.contains(&create_report(2)), is_created, "is_retained {is_retained}");
    }
}

#[test]
fn unopened_creator_resumes_only_after_the_recovery() {
    let mut fixture = Fixture::new();
    open_handle(&mut fixture, Target::New(Delegate::default().into()));
    let submission = fixture.submissions.pop_front().unwrap();
    let assignment = create_delegation(&mut fixture, 1, 1);
    send_receipt(&mut fixture, &submission, Effect::Delegated { assignment, is_new: true });
    for continuation in [Continuation::Recoverable, Continuation::Resumable] {
        let is_resumable = continuation == Continuation::Resumable;
        end_delegation(&mut fixture, 1, EndReason::LeaseExpired, continuation);
        assert_eq!(fixture.delegations[&1].is_unstarted(), is_resumable);
        fixture.advance_time(5 * SECOND);
        let is_resume = |body: &Body| matches!(body, Body::Resume { .. });
        assert_eq!(take_bodies(&mut fixture).iter().any(is_resume), is_resumable);
    }
}

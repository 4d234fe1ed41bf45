//! Requests for new delegations while the ledger has a backlog.

use std::collections::BTreeSet;
use std::time::Duration;

use leasehold_client_core::{Credential, HandleId, HandleOptions, Target};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{Budget, Delegate, Effect, Error, KeyList};

use crate::fixture::{Fixture, STEP, Submission};
use crate::steps::*;

/// Each delegation has 50 keys.
fn request_delegations(fixture: &mut Fixture, count: usize) -> Vec<HandleId> {
    let open_handle = |index| {
        let keys = KeyList::new((0..50).map(|record| format!("{index}/{record}"))).unwrap();
        let delegate = Delegate { name: format!("{index}"), keys, ..Delegate::default() };
        let (target, owner) =
            (Target::New(delegate.into()), Credential::Owner(fixture.key.clone()));
        fixture.core.open_handle(fixture.now, target, owner, HandleOptions::default())
    };
    let handles = (0..count).map(open_handle).collect();
    fixture.exchange_messages();
    handles
}

fn take_batch_lengths(fixture: &mut Fixture) -> Vec<usize> {
    take_bodies(fixture).iter().map(|body| body.get_delegates().len()).collect()
}

fn refuse_submission(fixture: &mut Fixture, submission: &Submission) {
    let (id, error) = (submission.id, Error::Invalid("refused".to_owned()));
    fixture.send_from_ledger(submission.connection, LedgerResponse::Refused { id, error });
}

#[test]
fn sends_requests_at_once_until_a_burst_and_its_remainder_within_a_tick() {
    let mut fixture = Fixture::new();
    request_delegations(&mut fixture, 64);
    assert_eq!(take_batch_lengths(&mut fixture), [1; 64]);
    request_delegations(&mut fixture, 12);
    let bodies = fixture.submissions.iter().map(|it| &it.signed.transaction.body);
    assert!(bodies.flat_map(|body| body.get_delegates()).all(|it| it.affinity.is_some()));
    assert_eq!(take_batch_lengths(&mut fixture), [5, 5]);
    fixture.advance_time(Duration::from_millis(50));
    assert_eq!(take_batch_lengths(&mut fixture), [2]);
}

#[test]
fn fills_its_writes_with_19_requests_in_flight_and_stops_after_a_fast_reply() {
    let mut fixture = Fixture::new();
    request_delegations(&mut fixture, 19);
    // Replaces each answered request, and returns the count of those and their writes.
    let mut run_round = |latency| {
        fixture.advance_time(latency);
        let mut totals = [0; 2];
        for submission in std::mem::take(&mut fixture.submissions) {
            let request_count = submission.signed.transaction.body.get_delegates().len();
            // An unexpected effect closes the handles, so that they need no executor.
            send_receipt(&mut fixture, &submission, Effect::Done);
            request_delegations(&mut fixture, request_count);
            totals[0] += request_count as u32;
            totals[1] += Budget::default().count_writes(submission.signed.get_footprint());
        }
        totals
    };
    let totals = [3, 3, 3, 1, 1].map(|block_count| run_round(block_count * BLOCK_TIME));
    assert_eq!(totals, [[19, 19], [15, 12], [15, 12], [15, 12], [19, 19]]);
    assert_eq!(take_batch_lengths(&mut fixture), [1; 19]);
}

#[test]
fn repeats_alone_the_requests_that_failed_in_a_batch_or_whose_batch_was_refused() {
    let mut fixture = Fixture::new();
    let handles = request_delegations(&mut fixture, 74).split_off(64);
    let batches: Vec<_> = fixture.submissions.drain(..).skip(64).collect();
    let results = [1, 2, 3, 4, 5]
        .map(|number| (number != 2).then(|| (create_delegation(&mut fixture, number, 1), true)));
    send_receipt(&mut fixture, &batches[0], Effect::DelegatedBatch(results.into()));
    refuse_submission(&mut fixture, &batches[1]);
    assert_eq!(take_opens(&mut fixture).len(), 4);

    let repeated = fixture.submissions.pop_front().unwrap();
    assert_eq!(repeated.signed.transaction.body.get_delegates()[0].name, "65");
    assert_eq!(take_batch_lengths(&mut fixture), [1; 5]);
    refuse_submission(&mut fixture, &repeated);
    let closed = handles.iter().filter(|&&id| fixture.core.get_close_reason(id).is_some());
    assert_eq!(closed.collect::<Vec<_>>(), [&handles[1]]);
}

#[test]
fn timeout_names_a_transaction_only_if_its_receipt_is_of_one_request() {
    use leasehold_client_core::Error::{OutcomeUnknown, Timeout};
    let mut fixture = Fixture::new();
    let handles = request_delegations(&mut fixture, 69);
    fixture.advance_time(HandleOptions::default().request.timeout + BLOCK_TIME);
    for (index, &id) in handles.iter().enumerate() {
        match (index, fixture.core.get_close_reason(id)) {
            (..64, Some(OutcomeUnknown { .. })) | (64.., Some(Timeout(_))) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn sends_an_expired_request_only_in_a_batch_for_which_another_handle_waits() {
    use leasehold_client_core::Error::OutcomeUnknown;
    let mut fixture = Fixture::new();
    // 64 requests are alone, 10 are in two batches, and 2 wait for a third.
    let handles = request_delegations(&mut fixture, 76);
    let submissions = Vec::from_iter(fixture.submissions.drain(..));
    let expired_indexes = [0, 64, 65, 66, 67, 68, 69, 74];
    let errors = expired_indexes.map(|index| {
        fixture.core.release_handle(handles[index]);
        fixture.core.expire_delegate(fixture.now, handles[index])
    });
    let errors = Vec::from_iter(errors.into_iter().flatten());
    assert!(
        matches!(errors[..], [OutcomeUnknown { transaction, .. }] if transaction == submissions[0].signed.id)
    );

    // A refusal makes the members of a batch repeat their requests alone.
    submissions[64..].iter().for_each(|batch| refuse_submission(&mut fixture, batch));
    // Every unanswered transaction is sent again on the next connection.
    fixture.core.handle_disconnect(fixture.now, submissions[0].connection, "reset".to_owned());
    fixture.advance_time(Duration::from_secs(10));
    let bodies = take_bodies(&mut fixture);
    let delegates = bodies.iter().flat_map(|body| body.get_delegates());
    let sent_indexes: BTreeSet<usize> = delegates.map(|it| it.name.parse().unwrap()).collect();
    assert_eq!(sent_indexes, (0..76).filter(|it| !expired_indexes.contains(it)).collect());
}

#[test]
fn repeats_the_others_of_an_unanswered_batch_with_an_expired_request_once_it_cannot_take_effect() {
    let mut fixture = Fixture::new();
    let handles = request_delegations(&mut fixture, 69);
    let submissions = Vec::from_iter(fixture.submissions.drain(..));
    submissions[..64].iter().for_each(|single| refuse_submission(&mut fixture, single));
    fixture.core.release_handle(handles[64]);
    fixture.core.expire_delegate(fixture.now, handles[64]);
    fixture.core.handle_disconnect(fixture.now, submissions[64].connection, "reset".to_owned());

    while fixture.get_height() < submissions[64].signed.transaction.valid_until_height {
        assert_eq!(take_batch_lengths(&mut fixture), [0; 0]);
        fixture.advance_time(STEP);
    }
    fixture.advance_time(2 * BLOCK_TIME);
    let bodies = take_bodies(&mut fixture);
    let delegates = bodies.iter().flat_map(|body| body.get_delegates());
    assert_eq!(Vec::from_iter(delegates.map(|it| &it.name[..])), ["65", "66", "67", "68"]);
}

#[test]
fn request_that_finds_no_leader_fails_as_unavailable() {
    let mut fixture = Fixture::new();
    let handle = request_delegations(&mut fixture, 1)[0];
    for _ in 0..2 * HandleOptions::default().request.timeout.as_millis() / STEP.as_millis() {
        for Submission { connection, id, .. } in std::mem::take(&mut fixture.submissions) {
            let error = Error::NotLeader { leader: None };
            fixture.send_from_ledger(connection, LedgerResponse::Refused { id, error });
        }
        fixture.advance_time(STEP);
    }
    match fixture.core.get_close_reason(handle) {
        Some(leasehold_client_core::Error::Refused(Error::Unavailable(_))) => {}
        other => panic!("{other:?}"),
    }
}

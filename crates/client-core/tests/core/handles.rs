//! Handles whose connection, slot or delegation is lost while transactions are in flight.

use std::time::Duration;

use leasehold_client_core::{CallResult, ConnectionState, Credential, Target};
use leasehold_client_core::{Event, HandleOptions, TransactionBuffer};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, ExecutorResponse, LedgerResponse, Snapshot,
};
use leasehold_protocol::{
    AbandonCause, Body, Continuation, DelegationNumber, Effect, Error, Outcome, Sequence,
    SlotState, UpdateCause, UpdateEntry, UpdateWriter, check_limit,
};

use crate::fixture::Fixture;
use crate::steps::*;

#[test]
fn resends_only_what_the_executor_did_not_apply_before_a_connection_ended() {
    let (mut fixture, _) = open_handles(1, 5, false);
    fixture.disconnect_executor();
    grant_opens(&mut fixture, Sequence(3));
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=3"]);
    assert_eq!(take_slot_numbers(&mut fixture), [4, 5]);
}

#[test]
fn classifies_unacknowledged_transactions_of_a_holder_that_was_displaced_while_disconnected() {
    let (mut fixture, _) = open_handles(1, 3, false);
    fixture.disconnect_executor();
    let (channel, reason) =
        (take_opens(&mut fixture)[0].channel, Box::new(CloseReason::Error(Error::Displaced)));
    fixture.send_from_executor(ExecutorResponse::Closed { channel, reason });
    grant_opens(&mut fixture, Sequence(2));
    fixture.advance_time(5 * BLOCK_TIME);
    assert_eq!(take_outcomes(&mut fixture), [""; 0]);

    // The new holder is idle, so no checkpoint has its epoch.
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(2);
    info.slots = vec![SlotState { slot: 0, count: 2, epoch_starts: vec![0], rank: RANK }];
    fixture.advance_time(BLOCK_TIME);
    let expected =
        ["applied 1..=2", "committed ..=2", "rejected 3: displaced", "closed: displaced"];
    assert_eq!(take_outcomes(&mut fixture), expected);
}

#[test]
fn counts_no_transaction_of_a_later_holder_as_its_own() {
    let (mut fixture, _) = open_handles(1, 3, false);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(3);
    info.slots = vec![SlotState { slot: 0, count: 3, epoch_starts: vec![0, 1], rank: RANK }];
    revert_delegations(&mut fixture, Continuation::Terminal(Outcome::TimedOut));
    fixture.advance_time(5 * BLOCK_TIME);
    assert_eq!(take_outcomes(&mut fixture)[..2], ["applied 1..=1", "committed ..=1"]);
}

#[test]
fn reports_a_displacement_that_follows_the_detach_of_a_handle() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    fixture.core.detach_handle(fixture.now, handles[0]);
    let reason = Box::new(CloseReason::Error(Error::Displaced));
    fixture.send_from_executor(ExecutorResponse::Closed { channel: 0, reason });
    assert_eq!(take_outcomes(&mut fixture), ["rejected 1: displaced", "closed: displaced"]);
}

#[test]
fn says_why_a_detached_handle_rejects_a_transaction_that_waits_to_be_sent() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    let error = Box::new(Error::Suspended);
    fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number: 1, error });
    fixture.core.detach_handle(fixture.now, handles[0]);
    fixture.advance_time(BLOCK_TIME);
    let events = format!("{:?}", Vec::from_iter(fixture.core.drain_events()));
    let rejection = events.split_once("Rejected").and_then(|(_, rest)| rest.split_once("Closed"));
    assert!(rejection.is_some_and(|(it, _)| it.contains("repeat it on a new handle")), "{events}");
}

#[test]
fn fails_pending_reads_only_if_the_handle_waits_for_a_resume() {
    let (mut fixture, handles) = open_handles(2, 0, false);
    fixture.core.set_auto_resume(fixture.now, handles[0], false);
    for handle in [handles[0], handles[0], handles[1]] {
        fixture.core.request_read(handle).unwrap();
    }
    revert_delegations(&mut fixture, Continuation::Resumable);
    fixture.advance_time(2 * BLOCK_TIME);
    let failures = std::iter::from_fn(|| fixture.core.poll_call_result());
    let failures = failures.map(|(id, it)| {
        (id, matches!(it, CallResult::ReadFailed(leasehold_client_core::Error::Ended(_))))
    });
    assert_eq!(Vec::from_iter(failures), [(handles[0], true); 2]);
}

#[test]
fn reports_no_checkpoint_that_was_read_before_the_end_of_its_delegation() {
    let (mut fixture, _) = open_handles(1, 1, false);
    acknowledge_run(&mut fixture, 0, 1, 1);
    fixture.advance_time(2 * BLOCK_TIME);
    fixture.delays_next_checkpoint = true;
    revert_delegations(&mut fixture, Continuation::Resumable);
    assert!(!fixture.delays_next_checkpoint);
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=1", "rolled back 1..=1"]);
}

#[test]
fn reports_no_state_for_a_rollback_whose_checkpoint_the_ledger_has_dropped() {
    let (mut fixture, handles) = open_handles(1, 4, false);
    acknowledge_run(&mut fixture, 0, 3, 3);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(1);
    info.slots = vec![SlotState { slot: 0, count: 1, epoch_starts: vec![0], rank: RANK }];
    fixture.has_checkpoints = false;
    let outcome = Outcome::Abandoned(AbandonCause::NotResumed);
    revert_delegations(&mut fixture, Continuation::Terminal(outcome));
    let expected = [
        "applied 1..=3",
        "committed ..=1",
        "rejected 2: rolled_back",
        "rejected 3: rolled_back",
        "rejected 4: rolled_back",
        "closed: rolled_back",
    ];
    assert_eq!(take_outcomes(&mut fixture), expected);
    let reason = fixture.core.get_close_reason(handles[0]);
    assert!(matches!(
        reason,
        Some(leasehold_client_core::Error::CheckpointExpired { sequence: Sequence(1), .. })
    ));
    assert!(fixture.core.acknowledge_rollback(handles[0]).is_none());
}

#[test]
fn rejects_nothing_when_the_ledger_has_dropped_the_outcomes() {
    let (mut fixture, _) = open_handles(1, 2, false);
    fixture.delegations.clear();
    fixture.disconnect_executor();
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(take_outcomes(&mut fixture), ["closed: outcome_unknown"]);
}

#[test]
fn replays_after_a_committed_transaction_of_another_slot() {
    let (mut fixture, _) = open_handles(1, 1, true);
    let applied =
        ExecutorResponse::Applied { channel: 0, number: 1, sequence: Sequence(2), run_length: 1 };
    fixture.send_from_executor(applied);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(1);
    info.slots = vec![SlotState { slot: 63, count: 1, epoch_starts: vec![0], rank: RANK }];
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(1));
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=1", "committed ..=0", "replayed 1..=1"]);
}

#[test]
fn counts_only_its_own_transactions_after_releasing_its_slot() {
    let (mut fixture, handles) = open_handles(1, 2, false);
    assert!(fixture.core.release_slot(fixture.now, handles[0]).is_err());
    acknowledge_run(&mut fixture, 0, 2, 2);
    fixture.core.release_slot(fixture.now, handles[0]).unwrap();
    let is_release =
        |request: ExecutorRequest<'_>| Some(request == ExecutorRequest::Release { channel: 0 });
    assert_eq!(fixture.take_executor_requests(is_release), [true]);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(7);
    info.slots = vec![SlotState { slot: 0, count: 7, epoch_starts: vec![0], rank: RANK }];
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=2", "committed ..=2", "closed: invalid"]);
}

#[test]
fn joins_a_successor_whose_origin_the_ledger_has_forgotten() {
    let mut fixture = Fixture::new();
    create_delegation(&mut fixture, 9, 1);
    fixture.delegations.get_mut(&9).unwrap().assignment.origin = DelegationNumber(1);
    for origin in [1, 2] {
        let (target, token) = (Target::Latest(DelegationNumber(origin)), Default::default());
        let options = HandleOptions::default();
        fixture.core.open_handle(fixture.now, target, Credential::Token(token), options);
    }
    fixture.advance_time(2 * BLOCK_TIME);
    let opens = take_opens(&mut fixture);
    assert_eq!(opens.iter().map(|open| open.assignment.number.0).collect::<Vec<_>>(), [9]);
    assert_eq!(take_outcomes(&mut fixture), ["closed: not_found"]);
}

#[test]
fn join_waits_for_a_resume_until_its_timeout() {
    for is_resumed in [true, false] {
        let (mut fixture, handles) = open_handles(1, 0, false);
        fixture.core.set_auto_resume(fixture.now, handles[0], false);
        revert_delegations(&mut fixture, Continuation::Resumable);
        fixture.core.release_handle(handles[0]);
        let (target, options) = (Target::Latest(DelegationNumber(1)), HandleOptions::default());
        let (timeout, token) = (options.request.timeout, Credential::Token(Default::default()));
        let player = fixture.core.open_handle(fixture.now, target, token, options);
        fixture.advance_time(timeout - 3 * BLOCK_TIME);
        assert!(fixture.core.get_close_reason(player).is_none());

        if is_resumed {
            let successor = create_delegation(&mut fixture, 2, 2);
            let end = fixture.delegations.get_mut(&1).unwrap().end.as_mut().unwrap();
            end.continuation = Continuation::Successor(successor);
        }
        fixture.advance_time(2 * BLOCK_TIME);
        assert_eq!(grant_opens(&mut fixture, Sequence(0)), usize::from(is_resumed));
        fixture.advance_time(2 * BLOCK_TIME);
        let code = fixture.core.get_close_reason(player).map(|reason| reason.get_code());
        assert_eq!(code, (!is_resumed).then_some("outcome_unknown"));
    }
}

#[test]
fn fenced_holder_gets_invalid_only_if_its_detach_has_rejected_the_transaction_before() {
    for (is_paused, code) in [(false, "displaced"), (true, "invalid")] {
        let (mut fixture, handles) = open_handles(1, 1, false);
        fixture.core.detach_handle(fixture.now, handles[0]);
        if is_paused {
            let error = Box::new(Error::Suspended);
            fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number: 1, error });
        }
        let reason = Box::new(CloseReason::Error(Error::Displaced));
        fixture.send_from_executor(ExecutorResponse::Closed { channel: 0, reason });
        let expected = [format!("rejected 1: {code}"), format!("closed: {code}")];
        assert_eq!(take_outcomes(&mut fixture), expected);
    }
}

#[test]
fn answers_a_read_only_after_a_paused_replay_is_complete() {
    let (mut fixture, handles) = open_handles(1, 1, true);
    acknowledge_run(&mut fixture, 0, 1, 1);
    fixture.core.request_read(handles[0]).unwrap();
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(0));
    let send_snapshot = |fixture: &mut Fixture, sequence| {
        let snapshot = Box::new(Snapshot {
            sequence,
            keys: Default::default(),
            records: Default::default(),
            versions: Vec::new(),
        });
        fixture.send_from_executor(ExecutorResponse::Snapshot { channel: 0, snapshot });
    };
    let error = Box::new(Error::Suspended);
    fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number: 1, error });
    fixture.advance_time(BLOCK_TIME);
    let is_apply_or_read = |request: ExecutorRequest<'_>| match request {
        ExecutorRequest::Apply { .. } => Some("apply"),
        ExecutorRequest::Read { .. } => Some("read"),
        _ => None,
    };
    assert_eq!(fixture.take_executor_requests(is_apply_or_read), ["apply", "apply"]);
    acknowledge_run(&mut fixture, 0, 1, 1);
    let is_read =
        |request: ExecutorRequest<'_>| Some(request == ExecutorRequest::Read { channel: 0 });
    assert_eq!(fixture.take_executor_requests(is_read), [true]);
    send_snapshot(&mut fixture, Sequence(1));
    let sequences = fixture.core.drain_events().filter_map(|(_, event)| match event {
        Event::Snapshot(state) => Some(state.sequence),
        _ => None,
    });
    assert_eq!(sequences.collect::<Vec<_>>(), [1]);
}

#[test]
fn paces_a_backlog_and_widens_its_window_only_after_acknowledgements() {
    let (mut fixture, _) = open_handles(1, 1000, true);
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(0));
    let first_count = take_slot_numbers(&mut fixture).len() as u64;
    assert!((1..100).contains(&first_count), "{first_count} transactions were sent at once");
    fixture.advance_time(Duration::from_secs(5));
    assert_eq!(take_slot_numbers(&mut fixture), [0; 0], "the executor has answered nothing");
    let (mut sent_count, mut round_count) = (first_count, 0);
    while sent_count < 1000 {
        acknowledge_run(&mut fixture, 0, sent_count, 1);
        fixture.advance_time(Duration::from_millis(200));
        sent_count = *take_slot_numbers(&mut fixture).last().unwrap();
        round_count += 1;
    }
    assert!(round_count <= 6, "the backlog took {round_count} round trips");
}

#[test]
fn resumes_5000_handles_in_full_batches_without_waiting_for_a_timer() {
    let (mut fixture, _) = open_handles(5000, 1, true);
    fixture.query_count = 0;
    assert_eq!(revert_and_resume(&mut fixture), 5000_usize.div_ceil(64));
    assert_eq!(grant_opens(&mut fixture, Sequence(0)), 5000);
    assert_eq!(take_slot_numbers(&mut fixture), [1; 5000]);
    assert!(fixture.query_count < 20, "the handles sent {} queries", fixture.query_count);
}

#[test]
fn completes_a_revoke_only_after_the_successor_of_a_pending_resume_has_ended() {
    let (mut fixture, handles) = open_handles(1, 0, true);
    revert_delegations(&mut fixture, Continuation::Resumable);
    let resume = fixture.submissions.pop_front().unwrap();
    fixture.core.request_revoke(fixture.now, handles[0]);
    fixture.advance_time(3 * BLOCK_TIME);
    assert!(fixture.core.poll_call_result().is_none());

    let successor = create_delegation(&mut fixture, 2, 2);
    send_receipt(&mut fixture, &resume, Effect::Resumed(vec![Ok(successor)]));
    fixture.advance_time(3 * BLOCK_TIME);
    assert_eq!(take_bodies(&mut fixture), [Body::Revoke(vec![successor.number])]);
    assert!(fixture.core.poll_call_result().is_none());

    revert_delegations(&mut fixture, Continuation::Resumable);
    fixture.advance_time(5 * BLOCK_TIME);
    assert!(matches!(fixture.core.poll_call_result(), Some((_, CallResult::Revoked(Ok(true))))));
    assert_eq!(take_bodies(&mut fixture), []);
}

#[test]
fn retries_refused_resumes_together_with_a_growing_delay() {
    let (mut fixture, handles) = open_handles(640, 0, false);
    revert_delegations(&mut fixture, Continuation::Resumable);
    let mut round_count = 0;
    for _ in 0..200 {
        let submissions = std::mem::take(&mut fixture.submissions);
        assert!(matches!(submissions.len(), 0 | 10), "{} batches", submissions.len());
        round_count += submissions.len() / 10;
        for submission in submissions {
            let error = Error::Overloaded { reason: String::new(), retry_after_ms: 400 };
            let refusal = LedgerResponse::Refused { id: submission.id, error };
            fixture.send_from_ledger(submission.connection, refusal);
        }
        fixture.advance_time(Duration::from_millis(50));
    }
    assert!((5..=9).contains(&round_count), "{round_count} rounds in 10 s");
    assert_eq!(fixture.core.get_connection_state(handles[0]), ConnectionState::Reconnecting);
}

#[test]
fn reports_the_outcomes_of_sent_transactions_after_detaching() {
    let (mut fixture, handles) = open_handles(1, 3, false);
    fixture.core.detach_handle(fixture.now, handles[0]);
    assert!(fixture.core.submit_transaction(handles[0], &TransactionBuffer::new(), None).is_err());
    fixture.disconnect_executor();
    grant_opens(&mut fixture, Sequence(2));
    acknowledge_run(&mut fixture, 0, 3, 1);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(3);
    info.slots = vec![SlotState { slot: 0, count: 3, epoch_starts: vec![0], rank: RANK }];
    fixture.advance_time(2 * BLOCK_TIME);
    let expected = ["applied 1..=2", "applied 3..=3", "committed ..=3", "closed: invalid"];
    assert_eq!(take_outcomes(&mut fixture), expected);
}

#[test]
fn names_the_writer_and_the_changed_keys_of_an_update() {
    let (mut fixture, _) = open_handles(1, 0, false);
    let mut delta = Vec::new();
    let mut writer = UpdateWriter::new(&mut delta);
    writer.write_value(0, None, Some(&[1]));
    writer.write_value(0, Some(&[1]), Some(&[2]));
    let update = UpdateEntry { sequence: Sequence(1), cause: UpdateCause::Slot(5), delta: &delta };
    fixture.send_from_executor(ExecutorResponse::Update { channel: 0, update });
    let Some((_, Event::Update(update))) = fixture.core.drain_events().next() else {
        panic!("the first event is not an update");
    };
    assert_eq!((update.writer, update.list_changed_keys()), (Some(5), vec!["count"]));
}

#[test]
fn estimates_the_height_after_a_pause_of_the_process() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.advance_time(Duration::from_secs(15));
    assert_eq!(fixture.core.estimate_height(fixture.now), fixture.get_height());
    fixture.now += Duration::from_secs(20);
    assert_eq!(fixture.core.estimate_height(fixture.now), fixture.get_height());
}

#[test]
fn resends_a_linear_number_of_transactions_when_every_one_is_rejected() {
    const COUNT: usize = 1000;
    let (mut fixture, handles) = open_handles(1, 0, false);
    fixture.advance_time(Duration::from_secs(1));
    for _ in 0..COUNT {
        fixture.core.submit_transaction(handles[0], &TransactionBuffer::new(), None).unwrap();
    }
    let (mut numbers, mut index) = (take_slot_numbers(&mut fixture), 0);
    assert_eq!(numbers.len(), COUNT);
    while let Some(&number) = numbers.get(index) {
        let error = Box::new(Error::Invalid(String::new()));
        fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number, error });
        numbers.extend(take_slot_numbers(&mut fixture));
        index += 1;
    }
    assert_eq!(take_outcomes(&mut fixture).len(), COUNT);
    assert!(numbers.len() < 4 * COUNT, "{} requests", numbers.len());
}

#[test]
fn splits_a_batch_that_exceeds_the_budget_of_the_ledger() {
    let (mut fixture, _) = open_handles(5, 0, false);
    revert_delegations(&mut fixture, Continuation::Resumable);
    let mut resumed = Vec::new();
    for _ in 0..10 {
        for submission in std::mem::take(&mut fixture.submissions) {
            let Body::Resume { delegations, .. } = &submission.signed.transaction.body else {
                panic!("expected a resume");
            };
            if let Err(error) = check_limit("the number of delegations", delegations.len(), 2) {
                let response = LedgerResponse::Refused { id: submission.id, error };
                fixture.send_from_ledger(submission.connection, response);
                continue;
            }
            resumed.extend(delegations.iter().map(|number| number.0));
            let successors =
                delegations.iter().map(|it| Ok(create_delegation(&mut fixture, it.0 + 5, 2)));
            let effect = Effect::Resumed(successors.collect());
            send_receipt(&mut fixture, &submission, effect);
        }
        fixture.advance_time(BLOCK_TIME);
    }
    resumed.sort_unstable();
    assert_eq!(resumed, [1, 2, 3, 4, 5]);
}

#[test]
fn does_not_call_a_granted_delegation_refused_when_its_executor_refuses_the_open() {
    let mut fixture = Fixture::new();
    let (target, credential) =
        (Target::New(Box::default()), Credential::Owner(fixture.key.clone()));
    fixture.core.open_handle(fixture.now, target, credential, HandleOptions::default());
    fixture.exchange_messages();
    let assignment = create_delegation(&mut fixture, 1, 1);
    let submission = fixture.submissions.pop_front().unwrap();
    send_receipt(&mut fixture, &submission, Effect::Delegated { assignment, is_new: true });
    let channel = take_opens(&mut fixture)[0].channel;
    let reason = Box::new(CloseReason::Error(Error::Invalid("injected".to_owned())));
    fixture.send_from_executor(ExecutorResponse::Closed { channel, reason });
    assert_eq!(take_outcomes(&mut fixture), ["closed: outcome_unknown"]);
}

#[test]
fn refuses_transactions_while_the_executor_applies_less_than_is_submitted() {
    let (mut fixture, handles) = open_handles(1, 0, false);
    let submit = |fixture: &mut Fixture| {
        let result = fixture.core.submit_transaction(handles[0], &TransactionBuffer::new(), None);
        fixture.exchange_messages();
        result.map_err(|error| error.get_code())
    };
    let mut last_number = 0;
    for applied_number in 1..=200 {
        for _ in 0..3 {
            last_number = submit(&mut fixture).unwrap_or(last_number);
        }
        fixture.advance_time(Duration::from_millis(300));
        acknowledge_run(&mut fixture, 0, applied_number, 1);
    }
    assert!((201..=210).contains(&last_number), "{last_number}");
    last_number = submit(&mut fixture).unwrap();
    assert_eq!(submit(&mut fixture), Err("overloaded"));
    acknowledge_run(&mut fixture, 0, last_number, last_number as u32 - 200);
    assert_eq!(submit(&mut fixture), Ok(last_number + 1));
}

#[test]
fn includes_a_changed_key_that_follows_the_last_snapshot_in_a_conflict() {
    let (mut fixture, _) = open_handles(1, 0, false);
    let cause = AbandonCause::KeysChanged(vec!["count".to_owned(), "unit/1".to_owned()]);
    revert_delegations(&mut fixture, Continuation::Terminal(Outcome::Abandoned(cause)));
    let conflict = fixture.core.drain_events().find_map(|(_, event)| match event {
        Event::Closed(reason) => Some(*reason),
        _ => None,
    });
    let Some(leasehold_client_core::Error::Conflict(conflict)) = conflict else { panic!() };
    assert_eq!(Vec::from_iter(conflict.records.keys.iter()), ["count", "unit/1"]);
}

#[test]
fn removes_a_key_from_the_table_once_its_release_is_applied() {
    let (mut fixture, handles) = open_handles(1, 0, false);
    let keys = fixture.core.get_privacy(handles[0]).unwrap().table.get_keys().clone();
    let release = leasehold_client_core::Transaction::new().release("count");
    let buffer = release.resolve_for_executor(&keys).unwrap();
    fixture.core.submit_transaction(handles[0], &buffer, None).unwrap();
    let count_keys =
        |fixture: &Fixture| fixture.core.get_privacy(handles[0]).unwrap().table.get_keys().len();
    assert_eq!(count_keys(&fixture), 1);
    acknowledge_run(&mut fixture, 0, 1, 1);
    assert_eq!(count_keys(&fixture), 0);
}

#[test]
fn waits_for_a_vacancy_beyond_the_request_timeout() {
    let mut fixture = Fixture::new();
    let target = Target::Exact(create_delegation(&mut fixture, 1, 1).number);
    let options =
        HandleOptions { vacancy_timeout: Duration::from_secs(40), ..HandleOptions::default() };
    fixture.core.open_handle(fixture.now, target, Credential::Owner(fixture.key.clone()), options);
    fixture.advance_time(Duration::from_secs(69));
    assert_eq!(take_outcomes(&mut fixture), [""; 0]);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(take_outcomes(&mut fixture), ["closed: outcome_unknown"]);
}

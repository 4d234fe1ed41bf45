//! Handles whose connection, slot or delegation is lost while transactions are in flight.

use std::time::Duration;

use leasehold_client_core::{Credential, HandleId, Target};
use leasehold_client_core::{Event, HandleOptions, TransactionBuffer};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, ExecutorResponse, LedgerResponse, Open, Opened, SlotGrant,
    Snapshot, Watermark,
};
use leasehold_protocol::{
    AbandonCause, Assignment, Body, Budget, Continuation, DelegationInfo, DelegationNumber, Effect,
    End, EndReason, Error, Height, HolderRank, KeyList, LeaseId, Outcome, PrincipalId, Receipt,
    Sequence, SlotState, Terms, Version,
};

use crate::fixture::Fixture;

const RANK: HolderRank = HolderRank { delegation: DelegationNumber(1), epoch: 0 };

fn create_delegation(fixture: &mut Fixture, number: u64, lease: u64) -> Assignment {
    let (id, lease) = (DelegationNumber(number), LeaseId(lease));
    let assignment =
        Assignment { number: id, origin: id, lease, start_height: fixture.get_height() };
    let info = DelegationInfo {
        assignment,
        name: String::new(),
        owner: PrincipalId(0),
        executor: "executor".to_owned(),
        terms: Terms {
            end_height: Height(u64::MAX),
            checkpoint_interval_ms: 1000,
            weight: 1,
            closed_slots: 0,
            has_standby: false,
            reassigns: false,
        },
        revoke_height: None,
        committed_sequence: Sequence(0),
        committed_height: Height(0),
        slots: Vec::new(),
        end: None,
        keys: None,
        group: None,
        is_reserved: false,
        standby: None,
    };
    fixture.delegations.insert(number, info);
    assignment
}

fn take_opens(fixture: &mut Fixture) -> Vec<Open> {
    fixture.take_executor_requests(|request| match request {
        ExecutorRequest::Open(open) => Some(*open),
        _ => None,
    })
}

/// Grants the pending opens at `sequence`, which is also the slot's count. Returns their number.
fn grant_opens(fixture: &mut Fixture, sequence: Sequence) -> usize {
    let opens = take_opens(fixture);
    for open in &opens {
        let versions = vec![Version::Ledger { height: Height(0), index: 0 }];
        let opened = Opened {
            keys: leasehold_protocol::KeyTable::new(KeyList::new(["count"]).unwrap()),
            snapshot: Snapshot {
                sequence,
                records: [Some([0; 8])].into_iter().collect(),
                versions,
            },
            watermark: Watermark { sequence: Sequence(0), height: Height(0), count: 0 },
            writer: open.writer.map(|_| SlotGrant {
                epoch: 0,
                rank: RANK,
                count: sequence.0,
                last_sequence: sequence,
            }),
        };
        fixture.send_from_executor(ExecutorResponse::Opened {
            channel: open.channel,
            opened: Box::new(opened),
        });
    }
    opens.len()
}

/// Opens `handle_count` handles, and submits `transaction_count` transactions on each.
fn open_handles(
    handle_count: u64,
    transaction_count: u64,
    replays: bool,
) -> (Fixture, Vec<HandleId>) {
    let mut fixture = Fixture::new();
    let options =
        HandleOptions { replays, resumes_automatically: true, ..HandleOptions::default() };
    let open_handle = |number| {
        let target = Target::Exact(create_delegation(&mut fixture, number, 1).number);
        fixture.core.open_handle(
            fixture.now,
            target,
            Credential::Owner(fixture.key.clone()),
            options.clone(),
        )
    };
    let handles: Vec<_> = (1..=handle_count).map(open_handle).collect();
    grant_opens(&mut fixture, Sequence(0));
    for &handle in &handles {
        for _ in 0..transaction_count {
            fixture
                .core
                .submit_transaction(handle, TransactionBuffer::new().add(0, 1), None)
                .unwrap();
        }
    }
    take_slot_numbers(&mut fixture);
    take_outcomes(&mut fixture);
    (fixture, handles)
}

fn take_slot_numbers(fixture: &mut Fixture) -> Vec<u64> {
    fixture.take_executor_requests(|request| match request {
        ExecutorRequest::Apply { number, .. } => Some(number),
        _ => None,
    })
}

fn take_outcomes(fixture: &mut Fixture) -> Vec<String> {
    let describe_event = |(_, event)| match event {
        Event::Applied { first, count, .. } => {
            Some(format!("applied {first}..={}", first + u64::from(count) - 1))
        }
        Event::Committed { through, .. } => Some(format!("committed ..={through}")),
        Event::Rejected { number, error } => {
            Some(format!("rejected {number}: {}", error.get_code()))
        }
        Event::RolledBack { first, last, .. } => Some(format!("rolled back {first}..={last}")),
        Event::Replayed { first, last, .. } => Some(format!("replayed {first}..={last}")),
        Event::Closed(reason) => Some(format!("closed: {}", reason.get_code())),
        _ => None,
    };
    fixture.core.drain_events().filter_map(describe_event).collect()
}

fn acknowledge_run(fixture: &mut Fixture, channel: u32, number: u64, run_length: u32) {
    fixture.send_from_executor(ExecutorResponse::Applied {
        channel,
        number,
        sequence: Sequence(number),
        run_length,
    });
}

fn revert_delegations(fixture: &mut Fixture, continuation: Continuation) {
    let (height, reason) = (fixture.get_height(), EndReason::LeaseExpired);
    let end = End { height, is_reverted: true, reason, continuation };
    fixture.delegations.values_mut().for_each(|info| info.end = Some(end.clone()));
    fixture.disconnect_executor();
    fixture.disconnect_executor();
}

/// Reverts every delegation, and grants the resumes. Returns the number of resume transactions.
fn revert_and_resume(fixture: &mut Fixture) -> usize {
    let (height, delegation_count) = (fixture.get_height(), fixture.delegations.len() as u64);
    revert_delegations(fixture, Continuation::Resumable);
    let submissions = std::mem::take(&mut fixture.submissions);
    for submission in &submissions {
        let Body::Resume { delegations, .. } = &submission.signed.transaction.body else {
            panic!("expected a resume, received {:?}", submission.signed.transaction.body);
        };
        let successors = delegations
            .iter()
            .map(|number| Ok(create_delegation(fixture, number.0 + delegation_count, 2)));
        let receipt =
            Receipt { height, index: 0, result: Ok(Effect::Resumed(successors.collect())) };
        fixture.send_from_ledger(
            submission.connection,
            LedgerResponse::Receipt { id: submission.id, receipt },
        );
    }
    submissions.len()
}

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
fn rolls_back_the_rest_of_a_replay_that_the_successor_rejects() {
    let (mut fixture, handles) = open_handles(1, 4, true);
    acknowledge_run(&mut fixture, 0, 3, 3);
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(0));
    acknowledge_run(&mut fixture, 0, 1, 1);
    let error = Box::new(Error::Unauthorized(String::new()));
    fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number: 2, error });
    grant_opens(&mut fixture, Sequence(1));
    let expected = ["applied 1..=3", "replayed 1..=3", "applied 1..=1", "rolled back 2..=4"];
    assert_eq!(take_outcomes(&mut fixture), expected);
    assert_eq!(fixture.core.acknowledge_rollback(handles[0]).unwrap().state.sequence, 1);
}

#[test]
fn reports_no_state_for_a_rollback_whose_checkpoint_the_ledger_has_dropped() {
    let (mut fixture, handles) = open_handles(1, 4, false);
    acknowledge_run(&mut fixture, 0, 3, 3);
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(1);
    info.slots = vec![SlotState { slot: 0, count: 1, epoch_starts: vec![0], rank: RANK }];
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
fn answers_a_read_only_after_a_paused_replay_is_complete() {
    let (mut fixture, handles) = open_handles(1, 1, true);
    acknowledge_run(&mut fixture, 0, 1, 1);
    fixture.core.request_read(handles[0]).unwrap();
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(0));
    let send_snapshot = |fixture: &mut Fixture, sequence| {
        let snapshot =
            Box::new(Snapshot { sequence, records: Default::default(), versions: Vec::new() });
        fixture.send_from_executor(ExecutorResponse::Snapshot { channel: 0, snapshot });
    };
    let error = Box::new(Error::Suspended);
    fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number: 1, error });
    send_snapshot(&mut fixture, Sequence(0));
    fixture.advance_time(BLOCK_TIME);
    assert_eq!(take_slot_numbers(&mut fixture), [1, 1]);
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
fn paces_a_backlog_and_widens_its_window_until_all_of_it_is_sent() {
    let (mut fixture, _) = open_handles(1, 1000, true);
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(0));
    let first_count = take_slot_numbers(&mut fixture).len();
    assert!((1..100).contains(&first_count), "{first_count} transactions were sent at once");
    acknowledge_run(&mut fixture, 0, 1, 1);
    assert_eq!(take_slot_numbers(&mut fixture).len(), 1);
    fixture.advance_time(Duration::from_millis(1200));
    assert_eq!(take_slot_numbers(&mut fixture).last(), Some(&1000));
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
fn revokes_only_a_silent_executor_that_renews_while_the_client_is_running() {
    let (mut fixture, _) = open_handles(1, 0, false);
    fixture.now += Duration::from_secs(30);
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(fixture.submissions.len(), 0, "the client was paused");

    (fixture.is_executor_silent, fixture.renewal_height) = (true, Some(fixture.get_height()));
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(fixture.submissions.len(), 0, "the executor is dead");

    fixture.renewal_height = None;
    fixture.advance_time(Duration::from_secs(1));
    let bodies: Vec<_> =
        fixture.submissions.iter().map(|entry| &entry.signed.transaction.body).collect();
    assert_eq!(bodies, [&Body::Revoke(vec![DelegationNumber(1)])]);
}

/// Returns the submissions of `handle_count` handles whose executor renews but is silent.
fn list_automatic_revokes(handle_count: u64, budget: Budget) -> Vec<Body> {
    let (mut fixture, _) = open_handles(handle_count, 0, false);
    (fixture.parameters.budget, fixture.is_executor_silent) = (budget, true);
    fixture.advance_time(Duration::from_millis(3500));
    fixture.submissions.into_iter().map(|entry| entry.signed.transaction.body).collect()
}

#[test]
fn revokes_only_its_own_delegations_under_the_default_budget() {
    let bodies = list_automatic_revokes(5000, Budget::default());
    let list_numbers = |body: &Body| match body {
        Body::Revoke(numbers) => numbers.clone(),
        other => panic!("{other:?} is not a revoke by number"),
    };
    let mut numbers: Vec<_> = bodies.iter().flat_map(list_numbers).collect();
    numbers.sort_unstable();
    assert_eq!(numbers, (1..=5000).map(DelegationNumber).collect::<Vec<_>>());
    assert_eq!(bodies.len(), 5000_usize.div_ceil(64));
}

#[test]
fn revokes_the_whole_lease_only_for_many_handles_under_a_lower_budget() {
    let strict = Budget { max_delegations_per_write: 1, ..Budget::default() };
    for budget in [strict, Budget { writes_per_s: 100, ..Budget::default() }] {
        assert!(matches!(list_automatic_revokes(64, budget)[..], [Body::Revoke(_)]));
        assert!(matches!(list_automatic_revokes(65, budget)[..], [Body::RevokeLease(_)]));
    }
}

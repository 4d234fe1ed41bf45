//! A replay restores what the application saw, and a rollback reports only committed state.

use leasehold_client_core::Event;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{CloseReason, ExecutorRequest, ExecutorResponse, Watermark};
use leasehold_protocol::{Continuation, Error, Sequence, SlotState, UpdateCause};

use crate::fixture::Fixture;
use crate::steps::*;

fn commit_on_ledger(fixture: &mut Fixture, number: u64, sequence: Sequence, count: u64) {
    let info = fixture.delegations.get_mut(&number).unwrap();
    info.committed_sequence = sequence;
    info.slots = vec![SlotState { slot: 0, count, epoch_starts: vec![0], rank: RANK }];
}

#[test]
fn replays_only_after_the_additions_that_the_kept_state_allows() {
    let (replayed, rolled_back) = ("replayed 1..=2", "rolled back 1..=2");
    let cases = [
        ((0, true), 0, replayed),
        ((1, true), 1, replayed),
        ((1, false), 1, rolled_back),
        ((0, true), 1, rolled_back),
        ((1, true), 2, rolled_back),
    ];
    for case @ ((kept_count, allows_replay), successor_count, expected) in cases {
        let (mut fixture, _) = open_handles(1, 2, true);
        acknowledge_run(&mut fixture, 0, 2, 2);
        fixture.checkpoint.addition_count = kept_count;
        (fixture.checkpoint.allows_replay, fixture.addition_count) =
            (allows_replay, successor_count);
        revert_and_resume(&mut fixture);
        for _ in 0..=successor_count.min(1) {
            assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1, "{case:?}");
        }
        assert_eq!(take_outcomes(&mut fixture), ["applied 1..=2", expected], "{case:?}");
        let requests = fixture.take_executor_requests(|request| match request {
            ExecutorRequest::AnnounceReplay { addition_count, last_number, .. } => {
                Some((Some(addition_count), last_number))
            }
            ExecutorRequest::Apply { number, .. } => Some((None, number)),
            _ => None,
        });
        let replay = [(Some(successor_count), 2), (None, 1), (None, 2)];
        assert_eq!(requests, if expected == replayed { &replay[..] } else { &[] }, "{case:?}");
    }
}

#[test]
fn rolls_back_the_rest_of_a_failed_replay_once_its_start_has_an_outcome() {
    for (is_rejected, is_committed) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let (mut fixture, handles) = open_handles(1, 4, true);
        acknowledge_run(&mut fixture, 0, 3, 3);
        revert_and_resume(&mut fixture);
        grant_opens(&mut fixture, Sequence(0));
        acknowledge_run(&mut fixture, 0, 1, 1);
        if is_rejected {
            let error = Box::new(Error::Unauthorized(String::new()));
            fixture.send_from_executor(ExecutorResponse::Rejected { channel: 0, number: 2, error });
        } else {
            fixture.addition_count = 1;
            let reason = Box::new(CloseReason::Requested);
            fixture.send_from_executor(ExecutorResponse::Closed { channel: 0, reason });
            assert_eq!(grant_opens(&mut fixture, Sequence(1)), 1);
        }
        fixture.advance_time(2 * BLOCK_TIME);
        let expected = ["applied 1..=3", "replayed 1..=3", "applied 1..=1"];
        assert_eq!(take_outcomes(&mut fixture), expected);
        let channels = fixture.take_executor_requests(|request| match request {
            ExecutorRequest::Checkpoint { channel } => Some(channel),
            _ => None,
        });

        if is_committed {
            commit_on_ledger(&mut fixture, 2, Sequence(1), 1);
            let watermark =
                Watermark { sequence: Sequence(1), height: fixture.get_height(), count: 1 };
            fixture.send_from_executor(ExecutorResponse::Committed {
                channel: channels[0],
                watermark,
            });
            assert_eq!(take_outcomes(&mut fixture), ["committed ..=1"]);
            fixture.advance_time(BLOCK_TIME);
            assert_eq!(take_outcomes(&mut fixture), ["rolled back 2..=4"]);
            assert_eq!(take_opens(&mut fixture).len(), 1);
        } else {
            revert_delegations(&mut fixture, Continuation::Resumable);
            fixture.advance_time(2 * BLOCK_TIME);
            assert_eq!(take_outcomes(&mut fixture), ["rolled back 1..=4"]);
        }
        let state = &fixture.core.acknowledge_rollback(handles[0]).unwrap().state;
        assert_eq!((state.sequence.0, state.is_committed), (is_committed.into(), true));
    }
}

#[test]
fn reports_no_state_for_a_rollback_whose_private_records_the_ledger_withholds() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    acknowledge_run(&mut fixture, 0, 1, 1);
    fixture.checkpoint.is_redacted = true;
    revert_delegations(&mut fixture, Continuation::Resumable);
    let expected = ["applied 1..=1", "rejected 1: rolled_back", "closed: rolled_back"];
    assert_eq!(take_outcomes(&mut fixture), expected);
    assert!(fixture.core.acknowledge_rollback(handles[0]).is_none());
}

#[test]
fn replays_an_own_update_whose_acknowledgement_was_lost() {
    let (mut fixture, _) = open_handles(1, 2, true);
    (1..=2).for_each(|sequence| send_update(&mut fixture, sequence, UpdateCause::Slot(0)));
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(0));
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=1", "applied 2..=2", "replayed 1..=2"]);
}

#[test]
fn infers_an_exact_sequence_only_if_no_other_writer_can_have_it() {
    for (update_count, other_count) in (0..=2).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let (mut fixture, _) = open_handles(1, 2, false);
        (1..=update_count)
            .for_each(|sequence| send_update(&mut fixture, sequence, UpdateCause::Slot(0)));
        commit_on_ledger(&mut fixture, 1, Sequence(2 + other_count), 2);
        fixture.disconnect_executor();
        fixture.advance_time(2 * BLOCK_TIME);
        let is_exact = fixture.core.drain_events().find_map(|(_, event)| match event {
            Event::Applied { is_sequence_exact, .. } => Some(is_sequence_exact),
            _ => None,
        });
        assert_eq!(is_exact, Some(other_count == 0), "after {update_count} updates");
    }
}

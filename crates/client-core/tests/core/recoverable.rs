//! A handle reports no outcome while the ledger may still recover its reverted delegation.

use std::time::Duration;

use leasehold_client_core::{ConnectionState, Event, HandleId};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Body, Continuation, End, EndReason, Sequence, SlotState};

use crate::fixture::Fixture;
use crate::steps::*;

/// The handle has submitted three transactions, and has the acknowledgements of two.
fn revert_recoverably(replays: bool) -> (Fixture, HandleId) {
    let (mut fixture, handles) = open_handles(1, 3, replays);
    acknowledge_run(&mut fixture, 0, 2, 2);
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=2"]);
    revert_delegations(&mut fixture, Continuation::Recoverable);
    (fixture, handles[0])
}

fn take_has_resume(fixture: &mut Fixture) -> bool {
    take_bodies(fixture).iter().any(|body| matches!(body, Body::Resume { .. }))
}

fn set_continuation(fixture: &mut Fixture, continuation: Continuation) {
    fixture.delegations.get_mut(&1).unwrap().end.as_mut().unwrap().continuation = continuation;
    fixture.advance_time(3 * BLOCK_TIME);
}

#[test]
fn neither_reports_an_outcome_nor_resumes_until_the_ledger_closes_the_recovery() {
    let (mut fixture, _) = revert_recoverably(false);
    let is_recovering =
        |(_, event)| matches!(event, Event::Connection(ConnectionState::Recovering));
    assert!(fixture.core.drain_events().any(is_recovering));
    fixture.advance_time(Duration::from_secs(400));
    assert_eq!(take_outcomes(&mut fixture), [""; 0]);
    assert!(!take_has_resume(&mut fixture));

    set_continuation(&mut fixture, Continuation::Resumable);
    assert_eq!(take_outcomes(&mut fixture), ["rolled back 1..=3"]);
}

#[test]
fn classifies_its_transactions_by_the_slots_of_the_recovery() {
    for (count, expected, expected_resent) in
        [(3, &["applied 3..=3", "committed ..=3"][..], &[][..]), (2, &["committed ..=2"], &[3])]
    {
        let (mut fixture, _) = revert_recoverably(false);
        let [recovery, successor] = [2, 3].map(|number| create_delegation(&mut fixture, number, 2));
        let (height, continuation) = (fixture.get_height(), Continuation::Successor(successor));
        let info = fixture.delegations.get_mut(&2).unwrap();
        info.end = Some(End { height, is_reverted: false, reason: EndReason::Moved, continuation });
        info.committed_sequence = Sequence(count);
        info.slots = vec![SlotState { slot: 0, count, epoch_starts: vec![0], rank: RANK }];
        set_continuation(&mut fixture, Continuation::Recovered(recovery));
        assert_eq!(grant_opens(&mut fixture, Sequence(count)), 1);
        assert_eq!(take_outcomes(&mut fixture), expected);
        assert_eq!(take_slot_numbers(&mut fixture), expected_resent);
    }
}

#[test]
fn replay_that_can_succeed_and_explicit_resume_do_not_wait() {
    for replays in [true, false] {
        let (mut fixture, handle) = revert_recoverably(replays);
        if !replays {
            fixture.core.request_resume(fixture.now, handle);
        }
        fixture.advance_time(3 * BLOCK_TIME);
        assert!(take_has_resume(&mut fixture));
    }
}

#[test]
fn replay_that_the_kept_state_forbids_waits_for_the_recovery() {
    for case @ (addition_count, allows_replay, is_redacted, expects_resume) in [
        (1, false, false, false),
        (1, true, true, false),
        (1, true, false, true),
        (0, true, true, true),
    ] {
        let (mut fixture, _) = open_handles(1, 2, true);
        acknowledge_run(&mut fixture, 0, 2, 2);
        let kept = &mut fixture.checkpoint;
        (kept.addition_count, kept.allows_replay, kept.is_redacted) =
            (addition_count, allows_replay, is_redacted);
        // The first answer precedes the revert, so it must not decide.
        fixture.delays_next_checkpoint = true;
        revert_delegations(&mut fixture, Continuation::Recoverable);
        fixture.advance_time(3 * BLOCK_TIME);
        assert_eq!(take_has_resume(&mut fixture), expects_resume, "{case:?}");
        assert_eq!(take_outcomes(&mut fixture), ["applied 1..=2"], "{case:?}");
        if !expects_resume {
            set_continuation(&mut fixture, Continuation::Resumable);
            assert!(take_has_resume(&mut fixture), "{case:?}");
        }
    }
}

#[test]
fn interrupted_replay_waits_for_the_recovery_if_its_successor_has_a_new_addition() {
    for (addition_count, expects_resume) in [(0, true), (1, false)] {
        let (mut fixture, _) = open_handles(1, 2, true);
        acknowledge_run(&mut fixture, 0, 2, 2);
        revert_and_resume(&mut fixture);
        assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
        assert_eq!(take_outcomes(&mut fixture), ["applied 1..=2", "replayed 1..=2"]);
        fixture.checkpoint.addition_count = addition_count;
        revert_delegations(&mut fixture, Continuation::Recoverable);
        fixture.advance_time(3 * BLOCK_TIME);
        assert_eq!(take_has_resume(&mut fixture), expects_resume, "{addition_count}");
    }
}

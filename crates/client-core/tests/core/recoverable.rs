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
    assert!(!take_bodies(&mut fixture).iter().any(|body| matches!(body, Body::Resume { .. })));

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
        assert!(take_bodies(&mut fixture).iter().any(|body| matches!(body, Body::Resume { .. })));
    }
}

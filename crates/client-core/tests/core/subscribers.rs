//! What a subscriber is told about the updates that it misses.

use leasehold_client_core::{Credential, Event, HandleOptions, Target, TransactionBuffer};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{CloseReason, ExecutorResponse, Opened, encode_value};
use leasehold_protocol::{
    Continuation, End, EndReason, Sequence, SlotState, UpdateCause, UpdateEntry,
};

use crate::fixture::Fixture;
use crate::steps::*;

fn open_subscriber() -> Fixture {
    let mut fixture = Fixture::new();
    let target = Target::Exact(create_delegation(&mut fixture, 1, 1).number);
    let options = HandleOptions { slot: None, is_subscribed: true, ..HandleOptions::default() };
    fixture.core.open_handle(fixture.now, target, Credential::Owner(fixture.key.clone()), options);
    grant_opens(&mut fixture, Sequence(0));
    fixture
}

/// Ends the delegation at `sequence`. Returns whether the subscriber is told of dropped updates.
fn end_subscription(sequence: Sequence, is_connected: bool) -> bool {
    let mut fixture = open_subscriber();
    let (height, continuation) = (fixture.get_height(), Continuation::Resumable);
    let end = End { height, is_reverted: false, reason: EndReason::Revoked, continuation };
    let info = fixture.delegations.get_mut(&1).unwrap();
    (info.committed_sequence, info.end) = (sequence, Some(end.clone()));
    if is_connected {
        let reason = Box::new(CloseReason::Ended(end));
        fixture.send_from_executor(ExecutorResponse::Closed { channel: 0, reason });
    } else {
        fixture.disconnect_executor();
    }
    fixture.advance_time(5 * BLOCK_TIME);
    let events = Vec::from_iter(fixture.core.drain_events().map(|(_, event)| event));
    let end_index = events.iter().position(|event| matches!(event, Event::Ended(_))).unwrap();
    matches!(events.get(end_index + 1), Some(Event::UpdatesDropped))
}

#[test]
fn announces_the_updates_that_a_subscriber_missed_at_the_end() {
    assert!(end_subscription(Sequence(2), false));
    assert!(end_subscription(Sequence(2), true));
    // An addition of keys has no sequence.
    assert!(end_subscription(Sequence(0), false));
    assert!(!end_subscription(Sequence(0), true));
}

/// Returns a subscriber that has received the update at sequence 1.
fn open_updated_subscriber() -> Fixture {
    let mut fixture = open_subscriber();
    send_update(&mut fixture, 1, UpdateCause::Timer { tick: 0 });
    take_state_events(&mut fixture);
    fixture
}

fn take_state_events(fixture: &mut Fixture) -> Vec<&'static str> {
    let get_name = |(_, event)| match event {
        Event::UpdatesDropped => Some("updates_dropped"),
        Event::Update(_) => Some("update"),
        Event::Applied { .. } => Some("applied"),
        Event::Committed { through: 1.., .. } => Some("committed"),
        Event::Opened(_) => Some("opened"),
        Event::Snapshot(_) => Some("snapshot"),
        Event::RolledBack { .. } => Some("rolled_back"),
        _ => None,
    };
    fixture.core.drain_events().filter_map(get_name).collect()
}

#[test]
fn announces_the_updates_that_a_subscriber_missed_before_it_reopened() {
    for (sequence, addition_count, has_gap) in [(1, 0, false), (2, 0, true), (1, 1, true)] {
        for is_moved in [false, true] {
            let mut fixture = open_updated_subscriber();
            if is_moved {
                let continuation = Continuation::Successor(create_delegation(&mut fixture, 2, 2));
                let (height, reason) = (fixture.get_height(), EndReason::Moved);
                let info = fixture.delegations.get_mut(&1).unwrap();
                info.committed_sequence = Sequence(sequence);
                info.end = Some(End { height, is_reverted: false, reason, continuation });
            }
            fixture.disconnect_executor();
            fixture.advance_time(2 * BLOCK_TIME);
            fixture.addition_count = addition_count;
            grant_opens(&mut fixture, Sequence(sequence));
            let expected = &["updates_dropped", "opened"][usize::from(!has_gap)..];
            assert_eq!(take_state_events(&mut fixture), expected, "{sequence}, {is_moved}");
        }
    }
}

#[test]
fn announces_the_committed_updates_that_a_subscriber_missed_before_a_rollback() {
    for committed_sequence in 0..3 {
        let mut fixture = open_updated_subscriber();
        fixture.delegations.get_mut(&1).unwrap().committed_sequence = Sequence(committed_sequence);
        revert_delegations(&mut fixture, Continuation::Resumable);
        fixture.advance_time(2 * BLOCK_TIME);
        let expected = &["updates_dropped", "rolled_back"][usize::from(committed_sequence < 2)..];
        assert_eq!(take_state_events(&mut fixture), expected, "{committed_sequence}");
    }
}

#[test]
fn continues_from_its_position_and_announces_only_what_the_executor_no_longer_has() {
    for (sequence, expected) in
        [(2, &["update", "opened"][..]), (3, &["update", "updates_dropped", "opened"])]
    {
        let mut fixture = open_updated_subscriber();
        fixture.disconnect_executor();
        fixture.advance_time(2 * BLOCK_TIME);
        let open = take_opens(&mut fixture).pop().unwrap();
        assert_eq!(open.subscription.unwrap().position.unwrap().sequence, Sequence(1));
        let update = UpdateEntry { sequence: Sequence(2), cause: UpdateCause::Slot(1), delta: &[] };
        let missed_updates = encode_value(&update).into();
        let opened =
            Box::new(Opened { missed_updates, ..create_opened(&open, Sequence(sequence), 0) });
        fixture.send_from_executor(ExecutorResponse::Opened { channel: open.channel, opened });
        assert_eq!(take_state_events(&mut fixture), expected);
    }
}

/// The ledger has committed a subscriber's transaction, whose update and acknowledgement were lost.
fn lose_acknowledgement(continuation: Option<fn(&mut Fixture) -> Continuation>) -> Fixture {
    let mut fixture = Fixture::new();
    let target = Target::Exact(create_delegation(&mut fixture, 1, 1).number);
    let options = HandleOptions { is_subscribed: true, ..HandleOptions::default() };
    let owner = Credential::Owner(fixture.key.clone());
    let handle = fixture.core.open_handle(fixture.now, target, owner, options);
    grant_opens(&mut fixture, Sequence(0));
    fixture.core.submit_transaction(handle, TransactionBuffer::new().add(0, 1), None).unwrap();
    assert_eq!(take_slot_numbers(&mut fixture), [1]);
    take_state_events(&mut fixture);
    let (height, reason) = (fixture.get_height(), EndReason::Moved);
    let continuation = continuation.map(|create| create(&mut fixture));
    let info = fixture.delegations.get_mut(&1).unwrap();
    info.committed_sequence = Sequence(1);
    info.slots = vec![SlotState { slot: 0, count: 1, epoch_starts: vec![0], rank: RANK }];
    info.end =
        continuation.map(|continuation| End { height, is_reverted: false, reason, continuation });
    fixture.disconnect_executor();
    fixture.advance_time(3 * BLOCK_TIME);
    fixture
}

#[test]
fn reports_an_inferred_acknowledgement_after_the_state_that_includes_it() {
    let create_successor =
        |fixture: &mut _| Continuation::Successor(create_delegation(fixture, 2, 2));
    for mut fixture in [lose_acknowledgement(None), lose_acknowledgement(Some(create_successor))] {
        assert_eq!(take_state_events(&mut fixture), [""; 0]);
        grant_opens(&mut fixture, Sequence(1));
        let expected = ["updates_dropped", "opened", "applied", "committed"];
        assert_eq!(take_state_events(&mut fixture), expected);
    }
}

#[test]
fn reports_an_inferred_acknowledgement_after_the_last_checkpoint_of_a_resumable_delegation() {
    let mut fixture = lose_acknowledgement(Some(|_| Continuation::Resumable));
    let expected = ["updates_dropped", "updates_dropped", "snapshot", "applied", "committed"];
    assert_eq!(take_state_events(&mut fixture), expected);
}

#[test]
fn reports_an_inferred_acknowledgement_if_the_ledger_withholds_the_last_checkpoint() {
    let mut fixture = lose_acknowledgement(Some(|fixture| {
        fixture.has_checkpoints = false;
        Continuation::Resumable
    }));
    assert_eq!(take_state_events(&mut fixture), ["updates_dropped", "applied", "committed"]);
}

#[test]
fn reports_the_last_checkpoint_once_on_request() {
    let mut fixture = open_subscriber();
    let (height, continuation) = (fixture.get_height(), Continuation::Resumable);
    let end = End { height, is_reverted: false, reason: EndReason::Revoked, continuation };
    fixture.delegations.get_mut(&1).unwrap().end = Some(end);
    fixture.disconnect_executor();
    fixture.advance_time(3 * BLOCK_TIME);
    let (handle, _) = fixture.core.drain_events().last().unwrap();
    fixture.core.request_final_state(fixture.now, handle);
    fixture.advance_time(3 * BLOCK_TIME);
    assert_eq!(take_state_events(&mut fixture), ["snapshot"]);
}

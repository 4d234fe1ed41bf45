//! What a subscriber is told at the end of its delegation.

use leasehold_client_core::{Credential, Event, HandleOptions, Target};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{CloseReason, ExecutorResponse};
use leasehold_protocol::{Continuation, End, EndReason, Sequence};

use crate::fixture::Fixture;
use crate::steps::*;

/// Ends the delegation at `sequence`. Returns whether the subscriber is told of dropped updates.
fn end_subscription(sequence: Sequence, is_connected: bool) -> bool {
    let mut fixture = Fixture::new();
    let target = Target::Exact(create_delegation(&mut fixture, 1, 1).number);
    let options = HandleOptions { slot: None, is_subscribed: true, ..HandleOptions::default() };
    fixture.core.open_handle(fixture.now, target, Credential::Owner(fixture.key.clone()), options);
    grant_opens(&mut fixture, Sequence(0));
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

//! Renewals, expiries and lease feeds.

use leasehold_consensus::Event;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{Height, LeaseEvent, LeaseId};

use crate::fixture::*;

fn run_to_height(node: &mut Node, height: u64) {
    while node.get_view().get_height() < height {
        node.run_block();
    }
}

/// Returns the height of the block that expires the lease.
fn run_to_expiry(node: &mut Node, lease: LeaseId) -> u64 {
    while !node.get_view().state.has_lease_ended(lease) {
        assert!(node.run_block().height < 100, "lease {lease} did not expire");
    }
    node.get_view().get_height().0
}

#[test]
fn expires_a_silent_lease_on_time_in_a_full_block_and_charges_nothing_for_its_commits() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    run_to_height(&mut node, 15);
    (0..2 * BLOCK_WRITES).for_each(|_| node.submit_body(ALICE, create_write("a", b"1")));
    assert_eq!(run_to_expiry(&mut node, lease), 16);
    let Some(LedgerResponse::FeedBlock { block, .. }) = node.take_responses(EXECUTOR).pop() else {
        panic!("the feed did not end with a block");
    };
    assert_eq!(block.events, [LeaseEvent::LeaseExpired]);
    node.send_renewal(lease);
    assert_eq!(node.take_kinds(EXECUTOR), ["received", "lease_ended"]);
    assert!(
        node.run_block()
            .transactions
            .iter()
            .all(|transaction| transaction.kind.get_name() == "write")
    );
}

#[test]
fn applies_a_renewal_that_arrives_just_before_the_expiry_in_a_full_block() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    run_to_height(&mut node, 15);
    (0..2 * BLOCK_WRITES).for_each(|_| node.submit_body(ALICE, create_write("a", b"1")));
    node.open_block();
    node.send_renewal(lease);
    assert_eq!(run_to_expiry(&mut node, lease), 30);
}

#[test]
fn a_new_leader_delays_an_expiry_by_its_grace_but_does_not_reset_the_lease() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    for height in [14, 18] {
        run_to_height(&mut node, height);
        node.win_election();
    }
    assert_eq!(run_to_expiry(&mut node, lease), 21);
}

#[test]
fn replays_the_feed_of_an_ended_lease_only_for_its_key() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    run_to_height(&mut node, 20);
    node.follow_lease(BOB, lease, Height(13));
    assert_eq!(node.take_kinds(BOB), ["unauthorized"]);
    node.follow_lease(EXECUTOR, lease, Height(13));
    assert_eq!(node.take_kinds(EXECUTOR), ["feed_block"; 3]);
    node.follow_lease(EXECUTOR, lease, Height(17));
    assert_eq!(node.take_kinds(EXECUTOR), ["lease_ended"]);
}

#[test]
fn forwards_a_renewal_once_and_returns_its_refusal_to_the_executor() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    run_to_height(&mut node, 10);
    node.deliver_event(Event::Following { leader: Some(3) });
    node.take_responses(EXECUTOR);
    node.send_renewal(lease);
    let (to, renewal) = node.forwarded.pop().unwrap();
    assert_eq!(to, 3);

    // The same node plays the receiver, first as a deposed leader and then as the leader.
    node.deliver_event(Event::Forwarded { from: 4, data: renewal.clone() });
    let (to, refusal) = node.forwarded.pop().unwrap();
    assert_eq!(to, 4);
    node.deliver_event(Event::Forwarded { from: 3, data: refusal });
    assert_eq!(node.take_kinds(EXECUTOR), ["received", "not_leader"]);
    node.win_election();
    for expected_count in [1, 0] {
        node.deliver_event(Event::Forwarded { from: 4, data: renewal.clone() });
        assert_eq!(node.run_block().transactions.len(), expected_count);
    }
    assert_eq!(run_to_expiry(&mut node, lease), 25);
}

#[test]
fn feed_sends_an_owners_many_keys_once_and_again_after_each_change() {
    use leasehold_protocol::{Body, PrincipalChange};

    let mut node = Node::start_leading();
    let lease = node.register_lease();
    let keys = Vec::from_iter((10..20).map(|index| get_key(index).get_public_key()));
    let administer = |change: fn(_) -> PrincipalChange| Body::Administer {
        principal: "principal-0".to_owned(),
        changes: keys.iter().copied().map(change).collect(),
    };
    let list_key_counts = |node: &mut Node| {
        let events =
            node.take_responses(EXECUTOR).into_iter().flat_map(|response| match response {
                LedgerResponse::FeedBlock { block, .. } => block.events,
                _ => Vec::new(),
            });
        Vec::from_iter(events.filter_map(|event| match event {
            LeaseEvent::OwnerKeys { keys, .. } => Some(keys.len()),
            _ => None,
        }))
    };
    for body in [
        administer(PrincipalChange::AddKey),
        create_delegate("a"),
        create_delegate("b"),
        administer(PrincipalChange::RemoveKey),
        administer(PrincipalChange::AddKey),
        create_delegate("c"),
    ] {
        node.submit_body(ALICE, body);
        node.send_renewal(lease);
        node.run_block();
    }
    assert_eq!(node.take_kinds(ALICE), ["receipt"; 6]);
    assert_eq!(list_key_counts(&mut node), [11, 1, 11]);
    // A new feed cannot know what an earlier one has sent.
    node.follow_lease(EXECUTOR, lease, node.get_view().get_height() - 1);
    assert_eq!(list_key_counts(&mut node), [11]);
}

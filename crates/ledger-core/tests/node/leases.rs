//! Renewals, expiries and lease feeds.

use std::time::Duration;

use leasehold_consensus::Event;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{Demand, Height, LeaseEvent, LeaseId};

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

/// Runs one block whose commit takes `commit_ms`. Returns whether `lease` is still live.
fn run_slow_block(node: &mut Node, lease: LeaseId, commit_ms: u64) -> bool {
    node.seal_block();
    node.now += Duration::from_millis(commit_ms);
    node.commit_log();
    !node.get_view().state.has_lease_ended(lease)
}

#[test]
fn expires_a_silent_lease_by_time_while_blocks_are_slow() {
    for commit_ms in (0..=1700).step_by(50) {
        let mut node = Node::start_leading();
        let lease = node.register_lease();
        run_to_height(&mut node, 10);
        let send_time = node.now;
        node.send_renewal(lease);
        while run_slow_block(&mut node, lease, commit_ms) {}
        let seal_delay = node.now - send_time - Duration::from_millis(commit_ms);
        assert!(seal_delay > Duration::from_millis(5850), "it precedes the fence: {seal_delay:?}");
        let delay = node.now - send_time;
        assert!(delay <= Duration::from_secs(15), "{delay:?} with commits of {commit_ms} ms");
    }
}

#[test]
fn keeps_a_lease_whose_renewals_are_three_blocks_late_at_any_block_time() {
    for commit_ms in [0, 700, 1100, 1500, 3000, 60_000] {
        let mut node = Node::start_leading();
        let lease = node.register_lease();
        for _ in 0..5 {
            node.send_renewal(lease);
            assert!((0..6).all(|_| run_slow_block(&mut node, lease, commit_ms)), "{commit_ms} ms");
        }
    }
}

#[test]
fn an_outage_leaves_the_time_for_a_renewal() {
    for has_election in [false, true] {
        let mut node = Node::start_leading();
        let lease = node.register_lease();
        run_to_height(&mut node, 5);
        assert!(run_slow_block(&mut node, lease, 600_000));
        if has_election {
            node.win_election();
        }
        assert_eq!(run_to_expiry(&mut node, lease), 16);
    }
}

#[test]
fn applies_a_renewal_that_arrives_just_before_a_timed_expiry() {
    let start_silence = || {
        let mut node = Node::start_leading();
        let lease = node.register_lease();
        (node, lease)
    };
    let (mut node, lease) = start_silence();
    let live_count = (0..).take_while(|_| run_slow_block(&mut node, lease, 1100)).count();
    assert!(live_count < 12, "the lease lasted {live_count} blocks");
    let (mut node, lease) = start_silence();
    (0..live_count).for_each(|_| assert!(run_slow_block(&mut node, lease, 1100)));
    node.open_block();
    node.send_renewal(lease);
    assert!((0..6).all(|_| run_slow_block(&mut node, lease, 1100)));
}

fn send_demand(node: &mut Node) {
    node.send_request(EXECUTOR, LedgerRequest::Demand(Demand::default()));
}

/// Returns a node whose executor has reported its demand after each of several slow blocks.
fn start_reporting_executor(commit_ms: u64) -> (Node, LeaseId) {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    for _ in 0..8 {
        node.send_renewal(lease);
        assert!(run_slow_block(&mut node, lease, commit_ms));
        send_demand(&mut node);
    }
    (node, lease)
}

#[test]
fn expires_a_lease_within_15_s_of_its_last_report_while_blocks_are_very_slow() {
    for commit_ms in (0..=3500).step_by(50) {
        let (mut node, lease) = start_reporting_executor(commit_ms);
        let send_time = node.now;
        node.send_renewal(lease);
        assert!(run_slow_block(&mut node, lease, commit_ms));
        let state = node.get_view().state.clone();
        let expiry_height = state.find_lease(lease).unwrap().info.expiry_height;
        let fence_delay =
            Duration::from_millis(390 * expiry_height.count_since(state.get_height()));
        while run_slow_block(&mut node, lease, commit_ms) {}
        let seal_delay = node.now - send_time - Duration::from_millis(commit_ms);
        assert!(seal_delay > fence_delay, "it precedes the fence: {seal_delay:?}");
        let delay = node.now - send_time;
        assert!(delay <= Duration::from_secs(15), "{delay:?} with commits of {commit_ms} ms");
    }
}

#[test]
fn new_leader_expires_a_lease_that_never_reports_after_one_ttl_of_slow_blocks() {
    for commit_ms in (500..=1500).step_by(50) {
        let (mut node, lease) = start_reporting_executor(commit_ms);
        node.win_election();
        let start_time = node.now;
        while run_slow_block(&mut node, lease, commit_ms) {}
        let (delay, block_time) = (node.now - start_time, Duration::from_millis(commit_ms + 150));
        let ttl = Duration::from_secs(6);
        assert!(delay > ttl, "{delay:?} with commits of {commit_ms} ms");
        assert!(
            delay <= ttl + BLOCK_TIME + 2 * block_time,
            "{delay:?} with commits of {commit_ms} ms"
        );
    }
}

#[test]
fn keeps_a_lease_whose_executor_reports_only_after_every_second_block() {
    for commit_ms in [0, 1100, 2500, 3500, 5000, 60_000] {
        let (mut node, lease) = start_reporting_executor(commit_ms);
        for index in 0..30 {
            if index % 6 == 0 {
                node.send_renewal(lease);
            }
            if index % 2 == 0 {
                send_demand(&mut node);
            }
            assert!(run_slow_block(&mut node, lease, commit_ms), "{commit_ms} ms");
        }
    }
}

#[test]
fn an_outage_counts_as_at_most_1500_ms_of_a_missing_report() {
    for outage_ms in [2000, 3500, 600_000] {
        let (mut node, lease) = start_reporting_executor(0);
        assert!(run_slow_block(&mut node, lease, 0));
        assert!(run_slow_block(&mut node, lease, outage_ms));
        assert!((0..11).all(|_| run_slow_block(&mut node, lease, 0)), "{outage_ms} ms");
    }
}

//! Pacing, publication, changes of leader, and snapshots.

use std::time::Duration;

use leasehold_consensus::{Event, LogPosition};
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{Height, Operation};

use crate::fixture::*;

const FAILING_GUARD: [Operation; 1] = [Operation::ExpectValue { record: 0, value: b"absent" }];

#[test]
fn times_each_block_from_the_previous_seal_or_from_the_election() {
    let mut node = Node::start_leading();
    node.seal_block();
    assert_eq!(node.sequencer.get_deadline(), None, "a second block before the first commits");
    node.now += Duration::from_millis(100);
    node.commit_log();
    assert_eq!(node.run_block().sealed_unix_ms, 800);
    node.now += Duration::from_millis(390);
    node.win_election();
    assert_eq!(node.run_block().sealed_unix_ms, 1590);
}

#[test]
fn withholds_receipts_and_refusals_until_the_block_commits() {
    let mut node = Node::start_leading();
    node.submit_body(ALICE, create_write("a", b"1"));
    node.submit_body(ALICE, create_body("a", &FAILING_GUARD));
    node.seal_block();
    assert_eq!((node.take_kinds(ALICE), node.get_view().get_height()), (vec![], Height(0)));
    node.commit_log();
    assert_eq!(node.take_kinds(ALICE), ["receipt", "operation_failed"]);
    assert_eq!(node.get_view().blocks[0].write_count, 1);
}

#[test]
fn includes_a_duplicate_once_and_answers_every_copy() {
    let mut node = Node::start_leading();
    let transaction = node.sign_body(ALICE, create_write("a", b"1"));
    let request = LedgerRequest::Submit { id: 1, transaction };
    node.send_request(ALICE, request.clone());
    node.seal_block();
    node.send_request(BOB, request.clone());
    node.commit_log();
    node.send_request(EXECUTOR, request);
    let receipts = node.take_responses(ALICE);
    assert_eq!(receipts.len(), 1);
    assert_eq!(
        [node.take_responses(BOB), node.take_responses(EXECUTOR)].concat(),
        [&receipts[..]; 2].concat()
    );
    assert_eq!(node.run_block().write_count, 0);
}

#[test]
fn reports_only_proposed_transactions_as_undecided_and_discards_a_truncated_block() {
    let mut node = Node::start_leading();
    let genesis_hash = node.get_view().state.get_hash();
    node.submit_body(ALICE, create_write("a", b"1"));
    node.submit_body(BOB, create_body("a", &FAILING_GUARD));
    node.seal_block();
    node.submit_body(BOB, create_write("b", b"1"));
    node.deliver_event(Event::Following { leader: Some(1) });
    assert_eq!(node.take_kinds(ALICE), ["undecided"]);
    assert_eq!(node.take_kinds(BOB), ["not_leader"; 2]);
    node.deliver_event(Event::Truncated { first_index: 2 });
    node.last_position = LogPosition { term: 2, index: 1 };
    node.append_entry(Default::default());
    node.commit_log();
    assert_eq!(
        (node.get_view().position.index, node.get_view().state.get_hash()),
        (2, genesis_hash)
    );
}

#[test]
fn a_follower_executes_several_uncommitted_blocks_to_the_leaders_state() {
    let (mut leader, mut follower) = (Node::start_leading(), Node::start_recovering());
    for value in [b"1", b"2", b"3"] {
        leader.submit_body(ALICE, create_write("a", value));
        follower.append_entry(leader.seal_block());
        leader.commit_log();
    }
    assert_eq!(follower.get_view().get_height(), 0);
    follower.commit_log();
    assert_eq!(follower.get_view().state.get_hash(), leader.get_view().state.get_hash());
}

#[test]
fn writes_one_snapshot_at_a_time_when_a_short_log_would_be_slow_to_replay() {
    let mut node = Node::start_leading();
    for (seconds, expected_count) in [(100, 0), (100, 1), (200, 1)] {
        node.sequencer.record_execution_time(std::time::Duration::from_secs(seconds));
        node.run_block();
        assert_eq!(node.snapshots.len(), expected_count);
    }
    node.sequencer.handle_snapshot_written(node.snapshots[0]);
    (0..2 * FEED_RETENTION_BLOCKS).for_each(|_| drop(node.run_block()));
    assert_eq!((node.snapshots.len(), node.restart_points.len()), (2, 1));
}

#[test]
fn writes_a_snapshot_after_400_blocks_with_changes_although_its_store_still_has_none_of_them() {
    let mut node = Node::start_recovering().restart_uncached(0);
    node.win_election();
    for set_count in 1..=800 {
        node.submit_body(ALICE, create_write("a", b"changed"));
        node.run_prefetches();
        node.run_block();
        assert_eq!(node.snapshots.len(), set_count / 400);
        if let Some(&position) = node.snapshots.last() {
            node.sequencer.handle_snapshot_written(position);
        }
        node.run_block();
    }
}

#[test]
fn writes_a_snapshot_after_a_request_only_once_an_entry_follows_the_loaded_state() {
    let mut node = Node::start_leading();
    node.run_block();
    node.sequencer.request_snapshot();
    node.deliver_event(Event::Disputed(false));
    assert_eq!(node.snapshots, []);
    node.run_block();
    assert_eq!(node.snapshots, [node.get_view().position]);
}

#[test]
fn makes_a_snapshot_the_restart_point_only_when_the_feeds_can_be_replayed() {
    let mut node = Node::start_leading();
    node.run_block();
    node.deliver_event(Event::SnapshotDue);
    node.sequencer.handle_snapshot_written(node.snapshots[0]);
    (1..FEED_RETENTION_BLOCKS).for_each(|_| drop(node.run_block()));
    assert_eq!(node.restart_points, []);
    node.run_block();
    assert_eq!(node.restart_points, node.snapshots);
}

#[test]
fn executes_a_relayed_transaction_at_most_once_and_only_in_its_term() {
    let mut node = Node::start_leading();
    node.run_block();
    let guard = Operation::ExpectValue { record: 0, value: b"set" };
    let transaction = node.sign_body(ALICE, create_body("a", &[guard]));

    // A follower relays once it has committed an entry of the leader, which tells it the term.
    let mut follower = Node::start_leading();
    follower.deliver_event(Event::Following { leader: Some(3) });
    follower.send_request(ALICE, LedgerRequest::Relay { id: 7, transaction: transaction.clone() });
    assert_eq!(follower.take_kinds(ALICE), ["not_leader"]);
    follower.append_entry(Default::default());
    follower.commit_log();
    follower.send_request(ALICE, LedgerRequest::Relay { id: 8, transaction });
    let (to, request) = follower.forwarded.pop().unwrap();
    assert_eq!(to, 3);

    node.deliver_event(Event::Forwarded { from: 4, data: request.clone() });
    assert_eq!(node.run_block().transactions.len(), 0);
    let (_, refusal) = node.forwarded.pop().unwrap();
    follower.deliver_event(Event::Forwarded { from: 3, data: refusal.clone() });
    assert!(matches!(follower.take_responses(ALICE)[..], [LedgerResponse::Refused { id: 8, .. }]));

    // The guard would pass now.
    node.submit_body(ALICE, create_write("a", b"set"));
    node.run_block();
    node.deliver_event(Event::Forwarded { from: 4, data: request.clone() });
    assert_eq!(node.forwarded.pop(), Some((4, refusal)));
    node.win_election();
    node.deliver_event(Event::Forwarded { from: 4, data: request });
    assert_eq!(node.run_block().transactions.len(), 0);
}

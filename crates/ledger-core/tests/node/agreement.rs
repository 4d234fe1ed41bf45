//! What a node publishes before, during and after a divergence.

use bytes::Bytes;
use leasehold_consensus::Event;
use leasehold_consensus::SnapshotKind;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::{Agreement, Block, BlockVersion, Height, Operation, StateHash};

use crate::fixture::*;

/// Returns a leader, and a follower that has the same log.
fn start_pair() -> (Node, Node) {
    let mut follower = Node::start_leading();
    follower.deliver_event(Event::Following { leader: Some(1) });
    (Node::start_leading(), follower)
}

fn commit_without_agreement(node: &mut Node) {
    node.deliver_event(Event::Committed { index: node.last_position.index });
}

#[test]
fn neither_publishes_nor_builds_on_a_committed_block_without_three_equal_digests() {
    let mut node = Node::start_leading();
    node.submit_body(ALICE, create_write("a", b"1"));
    node.seal_block();
    commit_without_agreement(&mut node);
    node.deliver_event(Event::SnapshotDue);
    node.deliver_event(Event::Disputed(true));
    assert_eq!((node.take_kinds(ALICE), node.get_view().get_height()), (vec![], Height(0)));
    assert_eq!((node.sequencer.get_deadline(), node.snapshots.len()), (None, 0));
    assert_eq!(node.get_view().agreement, Agreement::Disputed);

    // The next term waits as well.
    node.deliver_event(Event::Following { leader: None });
    node.last_position.term += 1;
    node.append_entry(Bytes::new());
    commit_without_agreement(&mut node);
    node.deliver_event(Event::Leading { term: node.last_position.term });
    assert_eq!((node.sequencer.get_deadline(), node.get_view().leading_term), (None, None));

    node.commit_log();
    let hash = node.get_view().state.get_hash();
    assert_eq!((node.get_view().get_height(), node.snapshots.len()), (Height(1), 1));
    assert_eq!(Block::decode(&node.seal_block()).unwrap().parent_hash, Some(hash));
}

#[test]
fn divergent_leader_releases_no_result_and_its_followers_continue() {
    let (mut leader, mut follower) = start_pair();
    leader.sequencer.inject_divergence("a", b"wrong");
    let guard = Operation::ExpectValue { record: 0, value: b"wrong" };
    leader.submit_body(ALICE, create_body("a", &[guard]));
    leader.submit_body(BOB, create_body("a", &[Operation::ExpectAbsent { record: 0 }]));
    follower.append_entry(leader.seal_block());
    follower.commit_log();
    let block = follower.get_view().blocks[0].clone();
    assert!(block.effects.get_transactions()[0].receipt.result.is_err() && block.write_count == 1);

    commit_without_agreement(&mut leader);
    leader.agree_on(follower.get_view().state.get_hash());
    assert_eq!([leader.take_kinds(ALICE), leader.take_kinds(BOB)], [["undecided"], ["not_leader"]]);
    let view = leader.get_view();
    assert!(
        leader.has_diverged
            && !view.is_recovered
            && view.find_transfer_state(SnapshotKind::AgreedState).is_none()
    );
    assert_eq!((view.agreement, leader.sequencer.get_digest()), (Agreement::Diverged, None));
}

#[test]
fn next_block_exposes_a_divergence_and_a_peers_state_repairs_it_with_every_feed() {
    let (mut leader, mut follower) = start_pair();
    let mut log = Vec::new();
    let last_height = FEED_RETENTION_BLOCKS + 5;
    for height in 1..=last_height {
        if height == last_height - 1 {
            follower.sequencer.inject_divergence("a", b"wrong");
        }
        log.push(leader.seal_block());
        leader.commit_log();
        assert_eq!(follower.get_view().get_height(), height.saturating_sub(2));
        follower.append_entry(log.last().unwrap().clone());
        commit_without_agreement(&mut follower);
    }
    assert!(follower.has_diverged);

    let (position, state) =
        leader.get_view().find_transfer_state(SnapshotKind::AgreedState).unwrap();
    follower.last_position = position;
    follower.sequencer.handle_restore(position, state);
    log[5..].iter().for_each(|block| follower.append_entry(block.clone()));
    assert_eq!(follower.get_view().agreement, Agreement::Diverged);
    follower.commit_log();
    let view = follower.get_view();
    assert_eq!((view.agreement, view.divergence_count), (Agreement::Agreed, 1));
    assert_eq!(view.state.get_hash(), leader.get_view().state.get_hash());
    assert_eq!(view.blocks.len() as u64, FEED_RETENTION_BLOCKS);
}

#[test]
fn serves_the_replay_of_an_old_log_only_if_three_voters_reach_its_hash() {
    for is_forked in [false, true] {
        let mut node = Node::start_recovering();
        for height in (1..=3).map(Height) {
            let (version, transactions) = (BlockVersion::Three, Vec::new());
            let block =
                Block { version, height, sealed_unix_ms: 0, parent_hash: None, transactions };
            node.append_entry(block.encode());
            commit_without_agreement(&mut node);
        }
        node.deliver_event(Event::Recovered);
        node.deliver_event(Event::SnapshotDue);
        let view = node.get_view();
        assert_eq!(
            (view.get_height(), view.is_recovered, node.snapshots.len()),
            (Height(3), false, 0)
        );
        node.agree_on(if is_forked { StateHash([1; 16]) } else { view.state.get_hash() });
        assert_eq!((node.has_diverged, node.get_view().is_recovered), (is_forked, !is_forked));
    }
}

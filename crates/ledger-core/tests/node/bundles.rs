//! The commits of many executors in one transaction.

use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::{
    Block, Body, Commit, Demand, Height, LeaseId, SignedTransaction, decode_bundle,
};

use crate::fixture::*;

fn register_leases(node: &mut Node, count: u32) -> Vec<LeaseId> {
    for index in 0..count {
        let body = Body::Register(leasehold_protocol::Registration {
            executor: format!("executor-{index}"),
            address: format!("localhost:{}", index + 1),
            capacity: 10_000,
            capacity_bytes: u64::MAX,
            predecessor: None,
            region: None,
            zone: None,
            public_address: None,
            utilization_percent: 0,
            versions: leasehold_protocol::VersionRange::SUPPORTED,
            first_lease: None,
            is_draining: false,
        });
        node.submit_body(EXECUTOR, body);
    }
    node.run_block();
    node.run_block();
    node.take_responses(EXECUTOR);
    let leases: Vec<_> = node.get_view().state.iterate_leases().map(|it| it.info.id).collect();
    assert_eq!(leases.len(), count as usize);
    leases
}

#[test]
fn renews_more_leases_than_a_block_has_writes_in_one_transaction_of_a_full_block() {
    let mut node = Node::start_leading();
    let leases = register_leases(&mut node, 2 * BLOCK_WRITES);
    (0..2 * BLOCK_WRITES).for_each(|_| node.submit_body(ALICE, create_write("a", b"1")));
    leases.iter().for_each(|&lease| node.send_renewal(lease));
    let block = node.run_block();

    let bundle = block.iterate_charged().next().unwrap();
    let (encoding, footprint) = (bundle.encode(), bundle.compute_footprint());
    assert_eq!((bundle.get_kind_name(), bundle.get_id()), ("bundle", None));
    assert_eq!([footprint.bytes, footprint.items], [encoding.len() as u32, 200]);
    assert_eq!(bundle.count_writes(), footprint.bytes.div_ceil(4096));
    assert_eq!(block.write_count, BLOCK_WRITES);
    assert_eq!(node.take_kinds(ALICE).len() as u32, BLOCK_WRITES - bundle.count_writes());
    let state = &node.get_view().state;
    assert!(state.iterate_leases().all(|lease| lease.info.renewal_height == block.height));
    for (index, part) in decode_bundle(&encoding).unwrap().into_iter().enumerate() {
        let signed = SignedTransaction::decode(part).unwrap();
        signed.verify_signature().unwrap();
        assert_eq!(state.find_receipt(&signed.id).unwrap().index, index as u32);
    }
}

#[test]
fn leaves_a_failed_part_out_and_charges_the_rest_alike_on_a_follower() {
    let mut node = Node::start_leading();
    let leases = register_leases(&mut node, 3);
    let parent = node.get_view().state.clone();
    node.send_renewal(leases[0]);
    let commit = Commit {
        lease: leases[1],
        reference_height: parent.get_height() + 1,
        is_draining: false,
        intake_limit: 0,
        commit_lag_ms: 0,
        confirms_allowances: false,
        checkpoints: Vec::new(),
        utilization_percent: 0,
    };
    let transaction = node.sign_body(EXECUTOR, Body::Commit(commit));
    node.send_request(EXECUTOR, LedgerRequest::Commit { id: 0, transaction, is_renewal: true });
    node.send_renewal(leases[2]);

    let encoding = node.seal_block();
    let (state, effects) = parent.apply_block(&Block::decode(&encoding).unwrap()).unwrap();
    let heights: Vec<_> = state.iterate_leases().map(|lease| lease.info.renewal_height).collect();
    assert_eq!(heights, [Height(3), Height(1), Height(3)]);
    assert_eq!((effects.get_transactions().len(), effects.get_write_count()), (2, 1));
}

#[test]
fn keeps_one_write_of_a_full_block_for_a_renewal_that_arrives_after_it_opens() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    node.run_block();
    node.run_block();
    node.send_request(EXECUTOR, LedgerRequest::Demand(Demand::default()));
    (0..2 * BLOCK_WRITES).for_each(|_| node.submit_body(ALICE, create_write("a", b"1")));
    node.open_block();
    node.send_renewal(lease);
    let block = node.run_block();
    assert_eq!(block.write_count, BLOCK_WRITES);
    assert_eq!(node.get_view().state.find_lease(lease).unwrap().info.renewal_height, block.height);
}

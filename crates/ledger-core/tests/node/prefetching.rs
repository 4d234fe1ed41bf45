//! A slow record store delays only the clients' transactions that read from it.

use leasehold_consensus::Event;
use leasehold_ledger_state::count_uncached_reads;
use leasehold_protocol::{
    Body, Delegate, KeyList, Operation, Permission, PrincipalChange, QuotaChange, TransactionKind,
};

use crate::fixture::*;

/// Writes the 64 keys of `batch`.
fn create_batch(batch: u32) -> Body {
    let mut operations = Vec::new();
    (0..64).for_each(|record| Operation::Put { record, value: b"1" }.encode(&mut operations));
    let keys = KeyList::new((0..64).map(|index| format!("{batch}/{index}"))).unwrap();
    Body::Write { keys, operations: operations.into() }
}

/// Returns a leader and a follower, which have the records of the batches only in their stores.
fn start_nodes(batch_count: u32) -> [Node; 2] {
    let mut node = Node::start_leading();
    for batch in 0..batch_count {
        node.submit_body(ALICE, create_batch(batch));
        if batch % 50 == 49 || batch + 1 == batch_count {
            node.run_block();
        }
    }
    let mut nodes = [0, 1].map(|index| node.restart_uncached(index));
    nodes[0].win_election();
    nodes[1].last_position.term += 1;
    nodes[1].append_entry(Default::default());
    nodes[1].commit_log();
    nodes.iter_mut().for_each(Node::run_prefetches);
    nodes
}

#[test]
fn transaction_waits_for_its_prefetch_and_delays_no_block() {
    let [mut node, _] = start_nodes(1);
    let (lease, old_count) = (node.register_lease(), count_uncached_reads());
    node.submit_body(ALICE, create_batch(0));
    node.submit_body(ALICE, create_write("later", b"1"));
    node.prefetches.pop().unwrap().run(&node.get_view().state);
    node.submit_body(ALICE, Body::SetQuota(QuotaChange::Default(1 << 30)));
    node.send_renewal(lease);
    let kinds = Vec::from_iter(node.run_block().transactions.iter().map(|included| included.kind));
    assert_eq!(kinds, [TransactionKind::Commit, TransactionKind::SetQuota]);

    node.run_prefetches();
    assert_eq!(node.run_block().transactions.len(), 2);
    assert_eq!(count_uncached_reads(), old_count);
}

#[test]
fn follower_prefetches_what_the_leader_has_queued() {
    let [mut leader, mut follower] = start_nodes(2);
    leader.submit_body(ALICE, create_batch(1));
    leader.open_block();
    leader.previews.drain(..).for_each(|data| follower.deliver_event(Event::Preview(data)));
    follower.run_prefetches();
    let count_reads = |batch| {
        let query =
            leasehold_protocol::Query::Records(KeyList::new([format!("{batch}/7")]).unwrap());
        let old_count = count_uncached_reads();
        follower.get_view().state.answer_query(&query).unwrap();
        count_uncached_reads() - old_count
    };
    assert_eq!([0, 1].map(count_reads), [1, 0]);
}

/// Each key counts 32 times, because its prefetch was lost and the block had to wait for it.
#[test]
fn limits_the_reads_of_a_block_and_serves_other_principals() {
    let [mut node, _] = start_nodes(60);
    (0..60).for_each(|batch| node.submit_body(ALICE, create_batch(batch)));
    let mut total_count = 0;
    for _ in 0..5 {
        node.submit_body(BOB, create_write("b", b"1"));
        node.prefetches.clear();
        node.run_block();
        assert_eq!(node.take_kinds(BOB), ["receipt"]);
        let kinds = node.take_kinds(ALICE);
        let receipt_count = kinds.iter().filter(|&&kind| kind == "receipt").count();
        assert!(receipt_count * 64 <= 1000, "{kinds:?}");
        total_count += receipt_count;
    }
    assert_eq!(total_count, 60);
}

fn create_claim(index: usize, prefix: &str) -> Body {
    let Body::Delegate(request) = create_delegate(&format!("claim-{index}")) else {
        unreachable!()
    };
    Body::Delegate(Delegate { prefixes: KeyList::new([prefix]).unwrap(), ..request })
}

/// Returns a leader that has 6.4 MB under `large/` only in its store.
fn start_with_large_records() -> Node {
    let mut node = Node::start_leading();
    for index in 0..100 {
        node.submit_body(ALICE, create_write(&format!("large/{index:02}"), &[0; 64_000]));
        node.run_block();
    }
    node.register_lease();
    let mut node = node.restart_uncached(0);
    node.win_election();
    node.run_prefetches();
    node
}

#[test]
fn claim_without_permission_reads_nothing() {
    let mut node = start_with_large_records();
    let changes = vec![PrincipalChange::Grant(Permission::Write("claim-".to_owned()))];
    node.submit_body(ALICE, Body::Administer { principal: "principal-2".to_owned(), changes });
    node.run_block();
    node.submit_body(EXECUTOR, create_claim(0, "large/"));
    node.run_block();
    assert_eq!((node.prefetches.len(), node.previews.len()), (0, 0));
    assert!(node.take_kinds(EXECUTOR).contains(&"unauthorized"));
}

#[test]
fn backlog_of_large_claims_is_prefetched_at_its_pace_and_delays_no_other_principal() {
    let mut node = start_with_large_records();
    (0..100).for_each(|index| node.submit_body(ALICE, create_claim(index, "large/")));
    assert!(node.prefetches.len() <= 32, "{}", node.prefetches.len());
    node.run_prefetches();
    // The first scans have filled the flow's window, and none of its transactions has run.
    node.submit_body(BOB, create_claim(100, "other/"));
    node.fire_timer();
    assert!((2..=3).contains(&node.prefetches.len()), "{}", node.prefetches.len());
    node.run_prefetches();
    node.runs_prefetches = true;
    node.run_block();
    assert_eq!(node.take_kinds(BOB), ["receipt"]);

    let mut kinds = node.take_kinds(ALICE);
    assert!(kinds.len() <= 5, "a block has scanned 6.4 MB {} times", kinds.len());
    for _ in 0..40 {
        node.run_block();
        kinds.extend(node.take_kinds(ALICE));
    }
    assert_eq!(kinds, ["too_large"; 100]);
}

#[test]
fn prefetch_caches_no_more_of_a_prefix_than_a_delegation_can_have() {
    let mut node = start_with_large_records();
    node.submit_body(ALICE, create_claim(0, "large/"));
    node.run_prefetches();
    let keys = KeyList::new((0..100).map(|index| format!("large/{index:02}"))).unwrap();
    let old_count = count_uncached_reads();
    node.get_view().state.answer_query(&leasehold_protocol::Query::Records(keys)).unwrap();
    assert_eq!(count_uncached_reads() - old_count, 92);
}

//! The limits on the processor time and the memory that clients' transactions take.

use std::cell::Cell;
use std::time::Duration;

use leasehold_consensus::Event;
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::{
    Body, KeyList, Operation, Permission, PrincipalChange, QuotaChange, Time,
};

use crate::fixture::*;

/// Each reading is 20 ms after the previous one, so that is what every transaction takes.
fn read_slow_clock() -> Time {
    thread_local!(static TIME: Cell<Time> = const { Cell::new(Time::ZERO) });
    TIME.replace(TIME.get() + Duration::from_millis(20))
}

fn count_responses(node: &mut Node, principal: usize, kind: &str) -> usize {
    node.take_kinds(principal).into_iter().filter(|it| *it == kind).count()
}

#[test]
fn limits_the_time_of_successful_and_failing_transactions_and_serves_other_principals() {
    let guard = [Operation::ExpectValue { record: 0, value: b"other" }];
    for (body, kind) in
        [(create_write("a", b"1"), "receipt"), (create_body("a", &guard), "operation_failed")]
    {
        let mut node = Node::start_leading();
        node.sequencer.set_cpu_clock(read_slow_clock);
        node.win_election();
        (0..40).for_each(|_| node.submit_body(ALICE, body.clone()));
        let mut total_count = 0;
        for _ in 0..12 {
            node.submit_body(BOB, create_write("b", b"1"));
            node.run_block();
            assert_eq!(node.take_kinds(BOB), ["receipt"]);
            let count = count_responses(&mut node, ALICE, kind);
            assert!(count <= 5, "one block executed {count} transactions of 20 ms");
            total_count += count;
        }
        assert_eq!(total_count, 40);
    }
}

#[test]
fn limits_the_bytes_that_small_writes_to_large_records_copy() {
    const MAX_STATE_BYTES: u64 = 256 << 20;
    const RECORD_COUNT: usize = 100;
    let mut node = Node::start_leading();
    node.submit_body(ALICE, Body::SetQuota(QuotaChange::Chain(MAX_STATE_BYTES)));
    let keys = Vec::from_iter((0..RECORD_COUNT).map(|index| format!("large/{index}")));
    for key in &keys {
        node.submit_body(ALICE, create_write(key, &[0; MAX_RECORD_BYTES]));
        node.run_block();
    }
    assert_eq!(count_responses(&mut node, ALICE, "receipt"), RECORD_COUNT + 1);
    for keys in keys.chunks(20).cycle().take(200) {
        let mut operations = Vec::new();
        (0..20).for_each(|record| {
            Operation::Add { record, offset: 0, delta: 1 }.encode(&mut operations);
        });
        let keys = KeyList::new(keys).unwrap();
        node.submit_body(ALICE, Body::Write { keys, operations: operations.into() });
    }
    let mut copied_bytes = 0;
    for _ in 0..40 {
        node.submit_body(BOB, create_write("b", b"1"));
        node.run_block();
        assert_eq!(node.take_kinds(BOB), ["receipt"]);
        let record_count = 20 * count_responses(&mut node, ALICE, "receipt");
        assert!(record_count <= 40, "one block copied {record_count} records");
        copied_bytes += (record_count * MAX_RECORD_BYTES) as u64;
    }
    assert!((MAX_STATE_BYTES / 8..MAX_STATE_BYTES / 4).contains(&copied_bytes), "{copied_bytes}");
}

#[test]
fn defers_large_changes_while_the_store_has_not_merged_the_earlier_ones() {
    let mut node = Node::start_leading();
    node.submit_body(ALICE, Body::SetQuota(QuotaChange::Chain(64 << 20)));
    node.run_block();
    let mut node = node.restart_uncached(0);
    node.win_election();
    node.runs_prefetches = true;
    let max_bytes = node.get_view().state.get_copy_quotas().get_max_unmerged_bytes();
    let write_count = (0..1000).position(|index| {
        node.submit_body(ALICE, create_write("large", &[index as u8; MAX_RECORD_BYTES]));
        node.submit_body(BOB, create_write("small", b"1"));
        node.run_block();
        assert_eq!(node.take_kinds(BOB), ["receipt"]);
        node.take_kinds(ALICE).is_empty()
    });
    let written_bytes = (write_count.unwrap() * MAX_RECORD_BYTES) as u64;
    assert!((max_bytes / 10 * 9..max_bytes / 10 * 11).contains(&written_bytes), "{written_bytes}");
    assert!(!node.snapshots.is_empty());
    node.run_block();
    assert_eq!(node.take_kinds(ALICE), [""; 0]);
    node.get_view().state.merge_changes().unwrap();
    node.run_block();
    assert_eq!(node.take_kinds(ALICE), ["receipt"]);
}

#[test]
fn a_new_leader_above_its_limit_of_unmerged_changes_admits_no_burst() {
    let mut node = Node::start_leading();
    let keys = Vec::from_iter((0..200).map(|index| format!("large/{index}")));
    for keys in keys.chunks(5) {
        keys.iter().for_each(|key| node.submit_body(ALICE, create_write(key, &[0; 65_000])));
        node.run_block();
    }
    node.submit_body(ALICE, Body::SetQuota(QuotaChange::Chain(64 << 20)));
    node.run_block();
    let mut node = node.restart_uncached(0);
    node.runs_prefetches = true;
    let mut operations = Vec::new();
    (0..200)
        .for_each(|record| Operation::Add { record, offset: 0, delta: 1 }.encode(&mut operations));
    let write = Body::Write { keys: KeyList::new(keys).unwrap(), operations: operations.into() };
    let max_bytes = node.get_view().state.get_copy_quotas().get_max_unmerged_bytes();
    for _ in 0..max_bytes / (200 * 65_000) + 3 {
        let needs_merge = node.get_view().state.count_unmerged_bytes() > max_bytes;
        node.win_election();
        node.submit_body(ALICE, write.clone());
        node.submit_body(BOB, create_write("small", b"1"));
        node.run_block();
        assert_eq!(node.take_kinds(BOB), ["receipt"]);
        assert_eq!(count_responses(&mut node, ALICE, "receipt"), usize::from(!needs_merge));
        node.deliver_event(Event::Following { leader: None });
    }
    assert!(node.get_view().state.count_unmerged_bytes() > max_bytes);
}

#[test]
fn serves_small_transactions_while_other_principals_owe_the_whole_copy_burst() {
    const SHOPS: [usize; 4] = [3, 4, 5, 6];
    let mut node = Node::start_leading();
    for shop in SHOPS {
        let changes = vec![
            PrincipalChange::AddKey(get_key(shop).get_public_key()),
            PrincipalChange::Grant(Permission::Write(String::new())),
        ];
        node.submit_body(ALICE, Body::Administer { principal: format!("shop-{shop}"), changes });
    }
    let keys = Vec::from_iter((0..1000).map(|index| format!("large/{index}")));
    for keys in keys.chunks(5) {
        keys.iter().for_each(|key| node.submit_body(ALICE, create_write(key, &[0; 65_000])));
        node.run_block();
    }
    node.submit_body(ALICE, Body::SetQuota(QuotaChange::Chain(512 << 20)));
    node.run_block();
    assert_eq!(count_responses(&mut node, ALICE, "receipt"), SHOPS.len() + keys.len() + 1);

    // Each write copies 65 MB. Three exceed the burst by what 18 blocks repay.
    let mut operations = Vec::new();
    (0..1000)
        .for_each(|record| Operation::Add { record, offset: 0, delta: 1 }.encode(&mut operations));
    let write = Body::Write { keys: KeyList::new(keys).unwrap(), operations: operations.into() };
    let mut large_write_indexes = Vec::new();
    for index in 0..30 {
        if let Some(&shop) = SHOPS.get(index) {
            let transaction = node.sign_body(shop, write.clone());
            node.send_request(ALICE, LedgerRequest::Submit { id: shop as u64, transaction });
        }
        node.submit_body(BOB, create_write("b", b"1"));
        node.run_block();
        assert_eq!(node.take_kinds(BOB), ["receipt"], "block {index}");
        large_write_indexes.extend(vec![index; count_responses(&mut node, ALICE, "receipt")]);
    }
    assert!(matches!(large_write_indexes[..], [0, 1, 2, (20..)]), "{large_write_indexes:?}");
}

#[test]
fn a_follower_relays_a_bounded_number_of_writes_per_block_and_principal() {
    let mut node = Node::start_recovering();
    node.deliver_event(Event::Recovered);
    node.deliver_event(Event::Following { leader: Some(3) });
    for _ in 0..2 {
        node.append_entry(Default::default());
        node.commit_log();
        node.forwarded.clear();
        for principal in [ALICE, BOB] {
            for _ in 0..3 * BLOCK_WRITES {
                let transaction = node.sign_body(principal, create_write("a", b"1"));
                node.send_request(principal, LedgerRequest::Relay { id: 1, transaction });
            }
            assert_eq!(count_responses(&mut node, principal, "overloaded"), BLOCK_WRITES as usize);
        }
        assert_eq!(node.forwarded.len(), 4 * BLOCK_WRITES as usize);
    }
}

#[test]
fn a_follower_relays_other_classes_while_direct_writes_exceed_its_limits() {
    let mut node = Node::start_recovering();
    node.deliver_event(Event::Recovered);
    node.deliver_event(Event::Following { leader: Some(3) });
    node.append_entry(Default::default());
    node.commit_log();
    let mut count_refusals = |body: &Body, request_count| {
        for _ in 0..request_count {
            let transaction = node.sign_body(ALICE, body.clone());
            node.send_request(ALICE, LedgerRequest::Relay { id: 1, transaction });
        }
        count_responses(&mut node, ALICE, "overloaded")
    };
    assert_eq!(count_refusals(&create_write("a", b"1"), 3 * BLOCK_WRITES), BLOCK_WRITES as usize);
    assert_eq!(count_refusals(&create_delegate("match"), 1), 0);
}

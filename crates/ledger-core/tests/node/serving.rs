//! Queries and watches.

use std::time::Duration;

use leasehold_ledger_core::Validation;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Access, Answer, Body, Consistency, Delegate, DelegationNumber, Demand, Height, KeyList,
    ModelSlot, Query, QuotaChange, Scope, Token, WatchFilter,
};

use crate::fixture::*;

fn send_query(node: &mut Node, consistency: Consistency) {
    node.send_request(ALICE, LedgerRequest::Query { id: 1, consistency, query: Query::Parameters });
}

#[test]
fn a_recovering_node_answers_only_status() {
    let mut node = Node::start_recovering();
    send_query(&mut node, Consistency::MinHeight(Height(0)));
    node.submit_body(ALICE, create_write("a", b"1"));
    node.send_request(ALICE, LedgerRequest::Status { id: 2 });
    assert_eq!(node.take_kinds(ALICE), ["unavailable", "unavailable", "status"]);
}

#[test]
fn a_read_waits_until_a_read_index_requested_after_it_is_published() {
    let mut node = Node::start_leading();
    node.seal_block();
    send_query(&mut node, Consistency::Linearizable);
    let batch = node.sessions[ALICE].take_read_batch().unwrap();
    send_query(&mut node, Consistency::Linearizable);
    node.sessions[ALICE].handle_read_index(batch, Some(2));
    assert_eq!(node.take_responses(ALICE), []);
    node.commit_log();
    assert_eq!(node.take_kinds(ALICE), ["answer"]);
    let batch = node.sessions[ALICE].take_read_batch().unwrap();
    node.sessions[ALICE].handle_read_index(batch, None);
    assert_eq!(node.take_kinds(ALICE), ["unavailable"]);
}

#[test]
fn a_listing_over_many_absent_keys_yields_to_other_reads_and_keeps_its_height() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    node.submit_body(ALICE, create_write("a", b"1"));
    node.submit_body(ALICE, create_write("z", b"1"));
    for index in 0..72 {
        let Body::Delegate(request) = create_delegate(&index.to_string()) else { unreachable!() };
        let keys = KeyList::new((0..1024).map(|key| format!("m/{index}/{key}"))).unwrap();
        node.submit_body(ALICE, Body::Delegate(Delegate { keys, ..request }));
        if index % 2 == 1 {
            node.send_renewal(lease);
            node.run_block();
        }
    }
    assert_eq!(node.take_kinds(ALICE), ["receipt"; 74]);

    let (height, consistency) = (node.get_view().get_height(), Consistency::MinHeight(Height(0)));
    for id in [2, 3] {
        let query = Query::ListRecords { prefix: String::new(), after: None, limit: 9 };
        node.send_request(ALICE, LedgerRequest::Query { id, consistency, query });
    }
    send_query(&mut node, consistency);
    assert!(matches!(node.take_responses(ALICE)[..], [LedgerResponse::Answer { id: 1, .. }]));
    node.submit_body(BOB, create_write("b", b"1"));
    node.run_block();
    let mut pages = Vec::new();
    while node.sessions[ALICE].get_deadline().is_some_and(|deadline| deadline <= node.now) {
        pages.extend(node.take_responses(ALICE).into_iter().map(|response| match response {
            LedgerResponse::Answer { id, height, answer: Answer::Listing { keys, .. } } => {
                (id, height, String::from_iter(keys.iter()))
            }
            response => panic!("{response:?}"),
        }));
    }
    assert_eq!(pages, [(2, height, "az".to_owned()), (3, height + 1, "abz".to_owned())]);

    let query = Query::ListRecords { prefix: String::new(), after: None, limit: 9 };
    node.send_request(ALICE, LedgerRequest::Query { id: 4, consistency, query });
    assert_eq!(node.take_responses(ALICE), []);
    node.now += Duration::from_secs(5);
    assert_eq!(node.take_kinds(ALICE), ["unavailable"]);
    assert_eq!(node.sessions[ALICE].get_deadline(), None);
}

/// Returns the height and the values of a page of one record, or the code of its refusal.
fn list_page(
    node: &mut Node,
    consistency: Consistency,
    after: &str,
) -> Result<(Height, Vec<u8>), &'static str> {
    let query =
        Query::ListRecords { prefix: String::new(), after: Some(after.to_owned()), limit: 1 };
    node.send_request(BOB, LedgerRequest::Query { id: 1, consistency, query });
    match node.take_responses(BOB).remove(0) {
        LedgerResponse::Answer { height, answer: Answer::Listing { records, .. }, .. } => {
            Ok((height, records.values.get_value(0).unwrap().to_vec()))
        }
        LedgerResponse::Refused { error, .. } => Err(error.get_code()),
        response => panic!("{response:?}"),
    }
}

#[test]
fn a_listing_continues_on_the_state_of_its_first_page_until_it_is_idle() {
    let mut node = Node::start_leading();
    ["a", "b", "c"].iter().for_each(|key| node.submit_body(ALICE, create_write(key, b"old")));
    let (height, latest) = (node.run_block().height, Consistency::MinHeight(Height(0)));
    let expected = Ok((height, b"old".to_vec()));
    assert_eq!(list_page(&mut node, latest, ""), expected);
    node.submit_body(ALICE, create_write("b", b"new"));
    // The pauses outlast the retained blocks. Later, other listings start in every block.
    for (block_count, is_busy) in [(100, false), (90, true), (150, true), (1500, false)] {
        for _ in 0..block_count {
            node.run_block();
            assert!(!is_busy || list_page(&mut node, latest, "").is_ok());
        }
        assert_eq!(list_page(&mut node, Consistency::AtHeight(height), "a"), expected);
    }
    let recent = node.get_view().get_height() - 5;
    assert_eq!(
        list_page(&mut node, Consistency::AtHeight(recent), "a"),
        Ok((recent, b"new".to_vec()))
    );
    assert_eq!(list_page(&mut node, Consistency::AtHeight(height + 1), "a"), Err("gap"));
    (0..1501).for_each(|_| drop(node.run_block()));
    assert_eq!(list_page(&mut node, Consistency::AtHeight(height), "a"), Err("gap"));
}

/// Returns a node whose listings may retain 1 MiB, with the records `a`, `b` and `c`.
fn start_node_with_small_limit() -> Node {
    let mut node = Node::start_leading();
    node.submit_body(ALICE, Body::SetQuota(QuotaChange::Chain(8 << 20)));
    ["a", "b", "c"].iter().for_each(|key| node.submit_body(ALICE, create_write(key, b"old")));
    node.run_block();
    node
}

/// Replaces `record_count` records of 60 kB, one in each block.
fn write_large_records(node: &mut Node, record_count: usize, byte: u8) {
    for index in 0..record_count {
        node.submit_body(ALICE, create_write(&format!("world/{index}"), &[byte; 60_000]));
        node.run_block();
    }
}

fn start_listing(node: &mut Node) -> Height {
    list_page(node, Consistency::MinHeight(Height(0)), "").unwrap().0
}

/// Returns whether each of `heights` can be listed once it has left the retained blocks.
fn probe_heights(node: &mut Node, heights: &[Height]) -> Vec<bool> {
    (0..=FEED_RETENTION_BLOCKS).for_each(|_| drop(node.run_block()));
    heights.iter().map(|&it| list_page(node, Consistency::AtHeight(it), "a").is_ok()).collect()
}

#[test]
fn listings_retain_at_most_an_eighth_of_max_state_bytes() {
    let mut node = start_node_with_small_limit();
    write_large_records(&mut node, 7, 0);
    let heights = [1, 2, 3, 4, 5].map(|round| {
        let height = start_listing(&mut node);
        write_large_records(&mut node, 7, round);
        height
    });
    assert_eq!(probe_heights(&mut node, &heights), [false, false, false, true, true]);
}

#[test]
fn listings_are_charged_for_the_change_sets_that_a_durable_store_has_merged() {
    let mut node = start_node_with_small_limit().restart_uncached(0);
    node.win_election();
    node.runs_prefetches = true;
    // Two listings share each version of the store, and the 420 kB of sets above it.
    let heights = [1, 2, 3].map(|round| {
        write_large_records(&mut node, 7, round);
        let heights = [(); 2].map(|()| (start_listing(&mut node), node.run_block()).0);
        write_large_records(&mut node, 1, round);
        node.get_view().state.merge_changes().unwrap();
        heights
    });
    let expected = [false, false, true, true, true, true];
    assert_eq!(probe_heights(&mut node, heights.as_flattened()), expected);
}

#[test]
fn listings_are_charged_once_for_shared_and_for_repeatedly_changed_records() {
    let mut node = start_node_with_small_limit();
    write_large_records(&mut node, 12, 0);
    let heights = [(); 20].map(|()| {
        node.run_block();
        start_listing(&mut node)
    });
    (1..5).for_each(|round| write_large_records(&mut node, 12, round));
    assert_eq!(probe_heights(&mut node, &heights), [true; 20]);
}

#[test]
fn records_stay_charged_until_the_last_listing_that_shares_them_is_evicted() {
    let mut node = start_node_with_small_limit();
    write_large_records(&mut node, 12, 0);
    let first = start_listing(&mut node);
    node.run_block();
    let second = start_listing(&mut node);
    write_large_records(&mut node, 12, 1);
    // Its second page gives `first` the highest rank.
    assert_eq!(probe_heights(&mut node, &[first]), [true]);
    let third = start_listing(&mut node);
    write_large_records(&mut node, 12, 2);
    assert_eq!(probe_heights(&mut node, &[first, second, third]), [true, false, false]);
}

#[test]
fn a_later_page_retains_its_state_only_if_the_listing_is_long() {
    for (block_count, expected) in [(1, false), (FEED_RETENTION_BLOCKS - 1, true)] {
        let mut node = start_node_with_small_limit();
        let height = node.get_view().get_height();
        (0..block_count).for_each(|_| drop(node.run_block()));
        list_page(&mut node, Consistency::AtHeight(height), "a").unwrap();
        assert_eq!(probe_heights(&mut node, &[height]), [expected]);
    }
}

#[test]
fn a_listing_of_delegations_continues_on_the_state_of_its_first_page() {
    let mut node = Node::start_leading();
    node.register_lease();
    ["a", "b"].iter().for_each(|name| node.submit_body(ALICE, create_delegate(name)));
    let height = node.run_block().height;
    let owner = node.get_view().state.find_principal(&get_key(ALICE).get_public_key()).unwrap();
    let list_numbers = |node: &mut Node, consistency, after: Option<u64>| {
        let query = Query::ListDelegations { owner, after: after.map(DelegationNumber), limit: 1 };
        node.send_request(BOB, LedgerRequest::Query { id: 1, consistency, query });
        match node.take_responses(BOB).remove(0) {
            LedgerResponse::Answer {
                answer: Answer::DelegationPage { delegations, has_more },
                ..
            } => (delegations[0].assignment.number.0, has_more),
            response => panic!("{response:?}"),
        }
    };
    assert_eq!(list_numbers(&mut node, Consistency::MinHeight(height), None), (1, true));
    node.submit_body(ALICE, create_delegate("c"));
    (0..2 * FEED_RETENTION_BLOCKS).for_each(|_| drop(node.run_block()));
    assert_eq!(list_numbers(&mut node, Consistency::MinHeight(height), Some(1)), (2, true));
    assert_eq!(list_numbers(&mut node, Consistency::AtHeight(height), Some(1)), (2, false));
}

#[test]
fn a_long_poll_ends_at_its_height_or_at_its_deadline() {
    let mut node = Node::start_leading();
    send_query(&mut node, Consistency::MinHeight(Height(100)));
    send_query(&mut node, Consistency::MinHeight(Height(1)));
    assert_eq!(node.take_responses(ALICE), []);
    node.run_block();
    assert_eq!(node.take_kinds(ALICE), ["answer"]);
    node.now += Duration::from_secs(5);
    assert_eq!(node.take_kinds(ALICE), ["unavailable"]);
    assert_eq!(node.sessions[ALICE].get_deadline(), None);
}

#[test]
fn a_position_ahead_of_the_node_fails_only_if_a_read_index_shows_that_the_chain_lacks_it() {
    let mut node = Node::start_leading();
    node.seal_block();
    for (id, height) in [(1, 1), (2, 2)] {
        let (filter, after_height) = (WatchFilter::Prefix(String::new()), Some(Height(height)));
        node.send_request(ALICE, LedgerRequest::Watch { id, filter, after_height });
    }
    send_query(&mut node, Consistency::MinHeight(Height(1000)));
    let query = Query::Outcomes { owner: None, after_cursor: Some(1), limit: 1 };
    let consistency = Consistency::MinHeight(Height(0));
    node.send_request(ALICE, LedgerRequest::Query { id: 3, consistency, query });
    let batch = node.sessions[ALICE].take_read_batch().unwrap();
    node.sessions[ALICE].handle_read_index(batch, Some(2));
    assert_eq!(node.take_responses(ALICE), []);
    node.commit_log();
    assert_eq!(node.take_kinds(ALICE), ["height_not_reached"; 3]);
    for _ in 0..2 {
        node.run_block();
        let responses = node.take_responses(ALICE);
        assert!(matches!(responses[..], [LedgerResponse::WatchPart { id: 1, .. }]));
    }
}

#[test]
fn refuses_queries_beyond_the_connections_limit() {
    let mut node = Node::start_leading();
    (0..20_000).for_each(|_| send_query(&mut node, Consistency::MinHeight(Height(1))));
    let refusals = node.take_kinds(ALICE);
    assert!(!refusals.is_empty() && refusals.iter().all(|kind| *kind == "overloaded"));
    node.run_block();
    assert_eq!(node.take_kinds(ALICE).len(), 20_000 - refusals.len());
}

#[test]
fn a_slow_watch_ends_with_a_gap_and_a_fast_one_gets_every_block() {
    let mut node = Node::start_leading();
    for connection in [ALICE, BOB] {
        let filter = WatchFilter::Prefix(String::new());
        node.send_request(connection, LedgerRequest::Watch { id: 1, filter, after_height: None });
    }
    for _ in 0..=FEED_RETENTION_BLOCKS {
        node.run_block();
        assert_eq!(node.take_kinds(ALICE), ["watch_block"]);
    }
    assert_eq!(node.take_kinds(BOB), ["gap"]);
}

#[test]
fn refuses_a_wrong_signature_and_a_truncated_transaction_at_once() {
    let mut node = Node::start_leading();
    let mut forged = node.sign_body(ALICE, create_write("a", b"1")).to_vec();
    *forged.last_mut().unwrap() ^= 1;
    for transaction in [forged.clone().into(), forged[..70].to_vec().into()] {
        node.send_request(ALICE, LedgerRequest::Submit { id: 1, transaction });
    }
    assert_eq!(node.take_kinds(ALICE), ["unauthorized", "malformed"]);
    assert_eq!(node.run_block().write_count, 0);
}

#[test]
fn holds_no_state_and_answers_no_read_during_a_restore() {
    let mut node = Node::start_leading();
    let (consistency, query) = (Consistency::MinHeight(Height(0)), Query::Parameters);
    let request = LedgerRequest::Query { id: 1, consistency, query };
    node.send_request(BOB, request.clone());
    node.submit_body(ALICE, create_write("a", b"1"));
    let block = std::sync::Arc::downgrade(&node.run_block());
    let (position, state) = (node.get_view().position, node.get_view().state.clone());

    node.sequencer.release_state();
    node.dispatch_outputs();
    assert_eq!((block.strong_count(), node.get_view().state.get_key_count()), (0, 0));
    node.send_request(BOB, request.clone());
    assert_eq!(node.take_kinds(BOB), ["unavailable"; 2]);
    node.sequencer.handle_restore(position, state);
    node.commit_log();
    node.send_request(BOB, request);
    assert_eq!(node.take_kinds(BOB), ["answer"]);
}

#[test]
fn queues_a_module_or_a_model_only_through_its_validation() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    let module = include_bytes!("../../../program/examples/race.wasm");
    let invalid_model =
        Body::PublishModel { lease, slot: ModelSlot::First, encoding: vec![1; 100].into() };
    node.submit_body(ALICE, Body::DeployProgram(module[..].into()));
    node.submit_body(ALICE, Body::DeployProgram(module[..100].into()));
    node.submit_body(EXECUTOR, invalid_model.clone());
    let transaction = node.sign_body(EXECUTOR, invalid_model);
    node.send_request(EXECUTOR, LedgerRequest::Commit { id: 99, transaction, is_renewal: false });
    assert_eq!(node.run_block().write_count, 0);

    let mut results = Vec::new();
    for session in &mut node.sessions {
        results.extend(std::iter::from_fn(|| session.poll_validation()).map(Validation::run));
    }
    assert!(matches!(results[..], [Ok(_), Err(_), Err(_), Err(_)]), "{results:?}");
    node.sequencer.handle_command(node.now, results.remove(0).unwrap());
    node.run_block();
    assert_eq!(node.take_kinds(ALICE), ["receipt"]);
}

#[test]
fn passes_only_a_writers_report_of_an_unreachable_executor_on_to_it() {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    node.submit_body(ALICE, create_delegate("m"));
    node.run_block();
    let (origin, chain_id) = (DelegationNumber(1), node.get_view().state.get_chain_id());
    let scope = Scope {
        rules: Vec::new(),
        readable: None,
        may_finish: false,
        may_call: true,
        max_bytes: 1,
        transactions_per_s: 1,
        bytes_per_s: 1,
        may_report: true,
        may_send: false,
        slot_generation: 0,
    };
    let writer = |origin| Access::Writer { origin, slot: 1, scope: scope.clone() };
    let scope = Scope { may_report: false, ..scope.clone() };
    for (signer, access, valid_until_height, is_passed) in [
        (ALICE, writer(origin), Height::MAX, true),
        (ALICE, writer(origin), Height(1), false),
        (ALICE, Access::Writer { origin, slot: 1, scope }, Height::MAX, false),
        (ALICE, writer(DelegationNumber(2)), Height::MAX, false),
        (ALICE, Access::Observer { origin }, Height::MAX, false),
        (ALICE, Access::Reader, Height::MAX, false),
        (ALICE, Access::Owner { lease }, Height::MAX, true),
        (ALICE, Access::Owner { lease }, Height(1), false),
        (
            ALICE,
            Access::Owner { lease: leasehold_protocol::LeaseId(lease.0 + 1) },
            Height::MAX,
            false,
        ),
        (BOB, Access::Owner { lease }, Height::MAX, false),
        (BOB, writer(origin), Height::MAX, false),
    ] {
        let key = get_key(signer);
        let token = Token { chain_id, signer: key.get_public_key(), valid_until_height, access };
        node.send_request(BOB, LedgerRequest::Authenticate(token.sign(&key)));
        let (consistency, query) =
            (Consistency::MinHeight(Height(0)), Query::UnreachableDelegation(origin));
        node.send_request(BOB, LedgerRequest::Query { id: 1, consistency, query });
        assert_eq!(node.take_kinds(BOB), ["answer"]);
        node.send_request(EXECUTOR, LedgerRequest::Demand(Demand::default()));
        let report = LedgerResponse::ReportedUnreachable(vec![origin]);
        assert_eq!(node.take_responses(EXECUTOR).contains(&report), is_passed, "{token:?}");

        node.send_request(BOB, LedgerRequest::Authenticate(token.sign(&key)));
        let query = Query::StalledDelegations(vec![origin, DelegationNumber(99)]);
        node.send_request(BOB, LedgerRequest::Query { id: 2, consistency, query });
        assert_eq!(node.take_kinds(BOB), ["answer"]);
        let report = LedgerResponse::ReportedStalled(vec![origin]);
        assert_eq!(node.take_responses(EXECUTOR).contains(&report), is_passed, "{token:?}");
    }
}

fn send_local_query(node: &mut Node, id: u64, query: Query) {
    let consistency = Consistency::MinHeight(Height(0));
    node.send_request(ALICE, LedgerRequest::Query { id, consistency, query });
}

#[test]
fn query_waits_for_its_answer_limit_and_delays_no_smaller_one() {
    let mut node = Node::start_leading();
    let create_read = |count| Query::Records(KeyList::new(vec!["a"; count]).unwrap());
    let listing = Query::ListRecords { prefix: String::new(), after: None, limit: 1 };
    let numbers = vec![DelegationNumber(1); 256];
    for query in [create_read(1024), listing, Query::Delegations { numbers, with_keys: true }] {
        node.sessions[ALICE].set_answer_limit(64 << 10);
        (1..=2).for_each(|id| send_local_query(&mut node, id, query.clone()));
        send_local_query(&mut node, 3, create_read(1));
        assert!(matches!(node.take_responses(ALICE)[..], [LedgerResponse::Answer { id: 3, .. }]));
        let byte_count = node.sessions[ALICE].find_required_answer_bytes().unwrap();
        assert!(byte_count >= 4 << 20, "{byte_count}");

        let (view, session) = (node.get_view(), &mut node.sessions[ALICE]);
        session.set_answer_limit(byte_count);
        let response = session.poll_response(node.now, &view);
        assert!(matches!(response, Some(LedgerResponse::Answer { id: 1, .. })));
        session.refuse_deferred_queries(&leasehold_protocol::Error::SlowConsumer);
        assert_eq!(node.take_kinds(ALICE), ["slow_consumer"]);
        assert_eq!(node.sessions[ALICE].get_deadline(), None);
    }
}

#[test]
fn refuses_an_overlong_list_before_it_waits() {
    let mut node = Node::start_leading();
    let query =
        Query::Delegations { numbers: vec![DelegationNumber(1); 500_000], with_keys: false };
    let consistency = Consistency::Linearizable;
    node.send_request(ALICE, LedgerRequest::Query { id: 1, consistency, query });
    assert_eq!(node.take_kinds(ALICE), ["too_large"]);
}

#[test]
fn truncates_an_overlong_cursor_without_changing_the_page() {
    let mut node = Node::start_leading();
    let keys = ["a".repeat(256), "b".to_owned()];
    keys.iter().for_each(|key| node.submit_body(BOB, create_write(key, b"1")));
    node.run_block();
    let after = Some(keys[0].clone() + &"é".repeat(500_000));
    let mut query = Query::ListRecords { prefix: String::new(), after, limit: 10 };
    let expected = node.get_view().state.answer_query(&query).unwrap();
    assert!(matches!(&expected, Answer::Listing { keys, .. } if keys.iter().eq(["b"])));
    query.bound_fields().unwrap();
    assert!(matches!(&query, Query::ListRecords { after: Some(it), .. } if it.capacity() == 258));
    assert_eq!(node.get_view().state.answer_query(&query).unwrap(), expected);
}

//! Large watch blocks, which travel in parts.

use leasehold_ledger_state::Viewer;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, decode_value};
use leasehold_protocol::*;

use crate::fixture::*;

/// Submits the locks of 9,000 keys. Returns the node and the height that precedes them.
fn lock_many_keys() -> (Node, Height) {
    let mut node = Node::start_leading();
    node.register_lease();
    let after_height = node.get_view().get_height();
    for group in 0..9 {
        let Body::Delegate(request) = create_delegate(&format!("a/{group}")) else {
            unreachable!()
        };
        let keys = KeyList::new((0..1000).map(|index| format!("a/{index}/{group}"))).unwrap();
        node.submit_body(ALICE, Body::Delegate(Delegate { keys, ..request }));
    }
    (node, after_height)
}

#[test]
fn sends_a_large_block_in_parts_that_add_up_to_it() {
    let ((mut node, after_height), filter) = (lock_many_keys(), WatchFilter::Prefix(String::new()));
    let mut expected = Vec::new();
    while expected.iter().map(|block: &WatchBlock| block.keys.len()).sum::<usize>() < 9000 {
        expected.push(node.run_block().effects.to_watch_block(&filter, Viewer::Anonymous));
    }
    node.take_responses(ALICE);
    // The second watch shares the first part and the keys.
    for id in [1, 2] {
        let (filter, after_height) = (filter.clone(), Some(after_height));
        node.send_request(ALICE, LedgerRequest::Watch { id, filter, after_height });
        let (responses, mut decoder) = (node.take_responses(ALICE), WatchDecoder::default());
        let blocks = responses.iter().filter_map(|response| {
            let LedgerResponse::WatchPart { part, .. } = response else { panic!("{response:?}") };
            decoder.decode_part(decode_value(part).unwrap()).unwrap()
        });
        assert!(blocks.eq(expected.iter().cloned()));
        assert!(responses.len() > expected.len());
    }
}

/// Bug 53.
#[test]
fn keeps_the_blocks_of_a_watch_that_receives_a_large_one_slowly() {
    let ((mut node, mut after_height), filter) =
        (lock_many_keys(), WatchFilter::Prefix(String::new()));
    while node.run_block().effects.list_watch_keys(&filter).count_keys() <= 4096 {
        after_height += 1;
    }
    // The remaining receipts arrive.
    node.run_block();
    node.run_block();
    node.take_responses(ALICE);
    let start_watch = |node: &mut Node, id| {
        let (filter, after_height) = (filter.clone(), Some(after_height));
        node.send_request(ALICE, LedgerRequest::Watch { id, filter, after_height });
    };
    let run_blocks = |node: &mut Node, count| (0..count).for_each(|_| drop(node.run_block()));
    // Each of these attempts gets only the first part.
    for id in 1..5 {
        start_watch(&mut node, id);
        let view = node.get_view();
        let response = node.sessions[ALICE].poll_response(node.now, &view);
        assert!(matches!(response, Some(LedgerResponse::WatchPart { .. })), "{response:?}");
        node.send_request(ALICE, LedgerRequest::Cancel { id });
        run_blocks(&mut node, 25);
    }
    start_watch(&mut node, 5);
    let mut decoder = WatchDecoder::default();
    let heights = node.take_responses(ALICE).into_iter().filter_map(|response| {
        let LedgerResponse::WatchPart { part, .. } = response else { panic!("{response:?}") };
        Some(decoder.decode_part(decode_value(&part).unwrap()).unwrap()?.height)
    });
    assert!(heights.eq((after_height + 1).iterate_through(node.get_view().get_height())));

    node.send_request(ALICE, LedgerRequest::Cancel { id: 5 });
    run_blocks(&mut node, 40);
    start_watch(&mut node, 6);
    assert_eq!(node.take_kinds(ALICE), ["gap"]);
}

#[test]
fn keeps_at_most_five_minutes_of_blocks_for_watches() {
    let mut node = Node::start_leading();
    let (first_height, view) = (node.run_block().height, node.get_view());
    let _pin = view.watch_backlog.pin_block(first_height);
    for block_count in 1..800 {
        node.run_block();
        let is_kept = node.get_view().find_watch_block(first_height).is_ok();
        assert_eq!(is_kept, block_count < 40 + 750, "after {block_count} blocks");
    }
}

//! Large watch blocks, which travel in parts.

use leasehold_ledger_state::Viewer;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, decode_value};
use leasehold_protocol::*;

use crate::fixture::*;

#[test]
fn sends_a_large_block_in_parts_that_add_up_to_it() {
    let mut node = Node::start_leading();
    node.register_lease();
    let (filter, after_height) = (WatchFilter::Prefix(String::new()), node.get_view().get_height());
    for group in 0..9 {
        let Body::Delegate(request) = create_delegate(&format!("a/{group}")) else {
            unreachable!()
        };
        let keys = KeyList::new((0..1000).map(|index| format!("a/{index}/{group}"))).unwrap();
        node.submit_body(ALICE, Body::Delegate(Delegate { keys, ..request }));
    }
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

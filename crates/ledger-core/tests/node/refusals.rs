//! Refusals that depend on the height: of a lagging node, and of an expired token.

use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::*;

use crate::fixture::*;

/// The transaction's validity ends too far ahead for the node's present height.
fn create_early_submission(node: &Node, block_count: u64) -> LedgerRequest {
    let key = get_key(ALICE);
    let transaction = Transaction {
        chain_id: CHAIN_ID,
        signer: key.get_public_key(),
        valid_until_height: node.get_view().get_height()
            + limits::MAX_VALIDITY_BLOCKS
            + 1
            + block_count,
        nonce: 1,
        body: create_write("a", b"1"),
    };
    LedgerRequest::Relay { id: block_count, transaction: transaction.sign(&key).encoding }
}

#[test]
fn refuses_a_transaction_only_on_a_state_that_a_read_index_has_confirmed() {
    let mut node = Node::start_leading();
    let requests = [1, 2, 9].map(|block_count| create_early_submission(&node, block_count));
    requests.iter().for_each(|request| node.send_request(BOB, request.clone()));
    assert_eq!(node.take_responses(BOB), []);
    let batch = node.sessions[BOB].take_read_batch().unwrap();

    node.run_block();
    node.send_request(ALICE, requests[0].clone());
    node.run_block();
    node.sessions[BOB].handle_read_index(batch, Some(node.last_position.index));
    assert_eq!(node.take_kinds(BOB), ["receipt", "not_leader", "invalid"]);

    node.send_request(BOB, requests[2].clone());
    let batch = node.sessions[BOB].take_read_batch().unwrap();
    node.sessions[BOB].handle_read_index(batch, None);
    assert_eq!(node.take_kinds(BOB), ["unavailable"]);
}

#[test]
fn ends_a_watch_when_its_reader_token_expires() {
    let mut node = Node::start_leading();
    let (key, valid_until_height) = (get_key(ALICE), node.get_view().get_height() + 1);
    let (signer, access) = (key.get_public_key(), Access::Reader);
    let token = Token { chain_id: CHAIN_ID, signer, valid_until_height, access };
    node.send_request(BOB, LedgerRequest::Authenticate(token.sign(&key)));
    let filter = WatchFilter::Prefix(String::new());
    node.send_request(BOB, LedgerRequest::Watch { id: 1, filter, after_height: None });
    for expected in [&["watch_block"][..], &["expired"], &[]] {
        node.run_block();
        assert_eq!(node.take_kinds(BOB), expected);
    }
}

#[test]
fn ends_a_watch_when_its_holder_loses_the_right_to_private_records() {
    for (is_private, cause, expected) in [
        (true, "expiry", "expired"),
        (true, "closed slot", "unauthorized"),
        (false, "expiry", "watch_block"),
    ] {
        let mut node = Node::start_leading();
        node.register_lease();
        let Body::Delegate(mut request) = create_delegate("hand") else { unreachable!() };
        if is_private {
            request.private_prefixes = request.keys.clone();
        }
        node.submit_body(ALICE, Body::Delegate(request));
        let after_height = node.run_block().height;
        let (key, origin) = (get_key(ALICE), DelegationNumber(1));
        let token = Token {
            chain_id: CHAIN_ID,
            signer: key.get_public_key(),
            valid_until_height: after_height + if cause == "expiry" { 0 } else { 100 },
            access: Access::Writer {
                origin,
                slot: 1,
                scope: TokenOptions::for_calls().to_scope().unwrap(),
            },
        };
        let start_watch = |node: &mut Node, id, after_height| {
            node.send_request(BOB, LedgerRequest::Authenticate(token.sign(&key)));
            let (filter, after_height) = (WatchFilter::Prefix(String::new()), Some(after_height));
            node.send_request(BOB, LedgerRequest::Watch { id, filter, after_height });
        };
        node.take_responses(BOB);
        start_watch(&mut node, 1, after_height);
        if cause == "closed slot" {
            node.submit_body(ALICE, Body::CloseSlots { delegation: origin, slots: 1 << 1 });
        }
        node.run_block();
        assert_eq!(node.take_kinds(BOB), [expected], "{cause}");
        // A watch that reconnects has the same copy.
        start_watch(&mut node, 2, after_height);
        assert_eq!(node.take_kinds(BOB), [expected], "{cause}");
        // A read after the change was anonymous, so its watch is too.
        start_watch(&mut node, 3, after_height + 1);
        node.run_block();
        assert_eq!(node.take_kinds(BOB).last(), Some(&"watch_block"), "{cause}");
    }
}

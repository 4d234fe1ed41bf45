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

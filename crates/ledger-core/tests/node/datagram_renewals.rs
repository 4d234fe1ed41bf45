//! The renewals that a voter accepts without a connection.

use std::time::Duration;

use bytes::Bytes;
use leasehold_ledger_core::{RenewalOutput, RenewalReceiver};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{
    MAX_DATAGRAM_BYTES, RenewalAnswer, RenewalDatagram, RenewalRequest,
};
use leasehold_protocol::{Body, Height, LeaseId, SignedTransaction};

use crate::fixture::*;
use crate::liveness::{run_delayed_block, run_for, start_cluster};

fn sign_renewal(node: &mut Node, principal: usize, lease: LeaseId, height: Height) -> Bytes {
    let mut body = SignedTransaction::decode(node.sign_commit(lease)).unwrap().transaction.body;
    let Body::Commit(commit) = &mut body else { panic!("expected a commit") };
    commit.reference_height = height;
    node.sign_body(principal, body)
}

fn deliver_request(
    node: &Node,
    receiver: &mut RenewalReceiver,
    transactions: &[Bytes],
) -> Option<RenewalOutput> {
    let datagram = RenewalRequest { token: 7, transactions: transactions.to_vec() }.to_datagram();
    assert!(datagram.len() < MAX_DATAGRAM_BYTES);
    let output = receiver.handle_datagram(node.now, &node.get_view(), &datagram)?;
    assert!(output.answer.len() < datagram.len());
    let answer = RenewalAnswer::from_datagram(&output.answer).unwrap();
    assert_eq!((answer.token, answer.height), (7, node.get_view().get_height()));
    Some(output)
}

/// Returns whether the voter has passed a renewal on.
fn submit_request(node: &mut Node, transactions: &[Bytes]) -> bool {
    let output = deliver_request(node, &mut RenewalReceiver::default(), transactions);
    let command = output.and_then(|output| output.command);
    command.map(|command| node.sequencer.handle_command(node.now, command)).is_some()
}

#[test]
fn applies_the_latest_renewal_whose_block_is_published_and_ignores_its_replay() {
    for (lead_blocks, expected_lead) in [(2, 2), (3, 0)] {
        let (mut node, lease) = start_cluster();
        let height = node.get_view().get_height();
        let renewals =
            [lead_blocks, 0].map(|lead| sign_renewal(&mut node, EXECUTOR, lease, height + lead));
        (0..2).for_each(|_| _ = node.run_block());
        assert!(submit_request(&mut node, &renewals));
        node.run_block();
        let expiry_height = node.get_view().state.find_lease(lease).unwrap().info.expiry_height;
        assert_eq!(expiry_height, height + expected_lead + 15);
        assert!(!submit_request(&mut node, &renewals[1..]));
    }
}

#[test]
fn answers_only_a_renewal_with_the_key_of_a_live_lease() {
    let (mut node, lease) = start_cluster();
    let height = node.get_view().get_height();
    for transactions in [
        vec![],
        vec![Bytes::new()],
        vec![sign_renewal(&mut node, BOB, lease, height)],
        vec![sign_renewal(&mut node, EXECUTOR, LeaseId(9), height)],
        vec![node.sign_body(ALICE, create_write("key", b"value"))],
    ] {
        assert!(deliver_request(&node, &mut RenewalReceiver::default(), &transactions).is_none());
    }
}

#[test]
fn drops_a_wrong_signature_and_verifies_four_per_lease_and_block_time() {
    let (mut node, lease) = start_cluster();
    let (renewal, mut receiver) = (node.sign_commit(lease), RenewalReceiver::default());
    let mut forged = renewal.to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let mut is_accepted = |node: &Node, encoding: &Bytes| {
        let output = deliver_request(node, &mut receiver, std::slice::from_ref(encoding));
        output.unwrap().command.is_some()
    };
    assert!(!is_accepted(&node, &forged.into()));
    assert_eq!([(); 4].map(|()| is_accepted(&node, &renewal)), [true, true, true, false]);
    node.now += BLOCK_TIME;
    assert!(is_accepted(&node, &renewal));
}

/// P4, for an executor that sends but receives nothing.
#[test]
fn counts_no_copy_of_a_queued_renewal_as_a_sign_of_life() {
    let (mut node, lease) = start_cluster();
    let (renewal, start_time) = (node.sign_commit(lease), node.now);
    let repeat_request = |node: &mut Node| {
        for _ in 0..10 {
            submit_request(node, std::slice::from_ref(&renewal));
            run_for(node, 400);
        }
    };
    while run_delayed_block(&mut node, lease, repeat_request) {}
    let duration = node.now - start_time;
    assert!(duration < Duration::from_secs(15), "the lease ended after {duration:?}");
}

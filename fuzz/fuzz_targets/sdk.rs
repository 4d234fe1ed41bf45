//! The SDK's core takes any responses of an executor, a relay and a ledger node, and any parts of a watch.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/client-core/tests/core/fixture.rs"]
mod fixture;
#[path = "../../crates/client-core/tests/core/steps.rs"]
mod steps;

use fixture::{Fixture, STEP};
use leasehold_client_core::{Credential, HandleOptions, Peer, Target};
use leasehold_protocol::wire::{Hello, append_frame, decode_messages};
use leasehold_protocol::*;
use steps::{create_delegation, grant_opens, open_handles};

/// Has a writer with transactions in flight, a subscriber, a spectator on a relay, and a watch.
fn create_fixture() -> Fixture {
    let (mut fixture, _) = open_handles(1, 3, true);
    let (now, chain_id, key) = (fixture.now, fixture.core.get_chain_id(), fixture.key.clone());
    let origin = create_delegation(&mut fixture, 2, 1).number;
    let options = HandleOptions { slot: None, is_subscribed: true, ..HandleOptions::default() };
    let credential = Credential::Owner(key.clone());
    fixture.core.open_handle(now, Target::Exact(origin), credential, options.clone());
    grant_opens(&mut fixture, Sequence(0));

    fixture.core.set_relays(vec!["relay:1".to_owned()]).unwrap();
    let (signer, access) = (key.get_public_key(), Access::Observer { origin });
    let token = Token { chain_id, signer, valid_until_height: Height::MAX, access }.sign(&key);
    fixture.core.open_handle(now, Target::Latest(origin), Credential::Token(token), options);
    fixture.core.start_watch(now, WatchFilter::Delegation(origin), None, fixture.get_height());
    fixture.exchange_messages();
    assert!(send_payload(&mut fixture, 0, &Hello { chain_id, nonce: [0; 16] }.encode()));
    fixture
}

/// Returns whether the core has a connection to the kind of peer that `selector` names.
fn send_payload(fixture: &mut Fixture, selector: u8, payload: &[u8]) -> bool {
    let connection = fixture.peers.iter().find(|(_, peer)| {
        matches!(
            (selector % 3, peer),
            (0, Peer::Relay(_)) | (1, Peer::Executor { .. }) | (2, Peer::Ledger(_))
        )
    });
    let Some((&connection, _)) = connection else { return false };
    let mut frame = Vec::new();
    append_frame(&mut frame, |output| output.extend(payload));
    fixture.core.handle_input(fixture.now, connection, &frame);
    true
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut decoder = WatchDecoder::default();
    decode_messages(input).flatten().for_each(|part| drop(decoder.decode_part(part)));

    let mut fixture = create_fixture();
    for message in input.split(|&byte| byte == b'|').take(32) {
        match message {
            [selector, payload @ ..] => _ = send_payload(&mut fixture, *selector, payload),
            [] => {
                fixture.now += STEP;
                fixture.core.handle_timeout(fixture.now);
            }
        }
        fixture.core.drain_events().for_each(drop);
    }
});

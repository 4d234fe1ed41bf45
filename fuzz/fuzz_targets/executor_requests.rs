//! An executor serves any requests of an owner, a spectator and a stranger, and the ledger accepts its commits.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/executor/tests/engine/client.rs"]
mod client;
#[path = "../../crates/executor/tests/engine/fixture.rs"]
mod fixture;
#[path = "../../crates/executor/tests/engine/link.rs"]
mod link;

use std::time::Duration;

use client::{create_open, sign_token};
use fixture::{Fixture, get_owner_key};
use leasehold_protocol::wire::{ExecutorResponse, Open, decode_messages};
use leasehold_protocol::{Access, Height};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 3);
    let lease = fixture.get_lease();
    let access = Access::Observer { origin: assignment.origin };
    let spectator_open = Open {
        writer: None,
        token: sign_token(&get_owner_key(), access, Height::MAX),
        subscription: Some(Default::default()),
        ..create_open(assignment)
    };
    let connections = [
        fixture.open_writer(assignment).connection,
        fixture.open_channel(spectator_open).unwrap().0.connection,
        fixture.engine.open_connection(fixture.now),
    ];
    for message in input.split(|&byte| byte == b'|').take(32) {
        let [selector, payload @ ..] = message else {
            fixture.run_blocks(1);
            continue;
        };
        let connection = connections[usize::from(*selector) % connections.len()];
        fixture.engine.handle_client_payload(connection, payload, Duration::ZERO, fixture.now);
        for connection in connections {
            let mut output = Vec::new();
            fixture.engine.take_output(connection, fixture.now, &mut output);
            assert!(decode_messages::<ExecutorResponse<'_>>(&output).all(|result| result.is_ok()));
        }
    }
    fixture.run_blocks(4);
    assert_eq!(fixture.get_lease(), lease);
});

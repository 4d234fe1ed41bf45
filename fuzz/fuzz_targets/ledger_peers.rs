//! What other voters forward to a leader or a follower, which includes uploads, and the previews of blocks.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/ledger-core/tests/node/fixture.rs"]
mod fixture;

use bytes::Bytes;
use fixture::Node;
use leasehold_consensus::Event;
use leasehold_ledger_core::{Output, is_relayed_submission};
use leasehold_protocol::limits::{BLOCK_TIME, VOTER_COUNT};
use leasehold_protocol::wire::encode_value;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((selector, messages)) = input.split_first() else { return };
    let mut node = Node::start_leading();
    node.register_lease();
    if selector % 2 == 0 {
        node.deliver_event(Event::Following { leader: Some(1) });
    }
    let state_hash = encode_value(&node.get_view().state.get_hash());
    for message in messages.split(|&byte| byte == b'|') {
        let [selector, data @ ..] = message else { continue };
        let (from, data) = (1 + selector / 4 % (VOTER_COUNT as u8 - 1), Bytes::from(data.to_vec()));
        is_relayed_submission(&data);
        let event = match selector % 4 {
            0 => Event::Preview(data),
            // A preview of transactions is ignored unless it names this state.
            1 => Event::Preview([&[0], &state_hash[..], &data].concat().into()),
            _ => Event::Forwarded { from: from.into(), data },
        };
        node.sequencer.handle_event(node.now, event).unwrap();
        node.now += BLOCK_TIME / 8;
        node.sequencer.handle_timeout(node.now, 0);
        while let Some(output) = node.sequencer.poll_output() {
            if let Output::Prefetch(prefetch) = output {
                prefetch.run(&node.get_view().state);
            }
        }
    }
});

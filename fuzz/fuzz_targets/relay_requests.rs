//! A relay answers any requests of a spectator with whole responses, and passes on only valid tokens.
#![no_main]

use leasehold_protocol::wire::{Hello, RelayRequest, RelayResponse, decode_messages, encode_value};
use leasehold_protocol::{Access, ChainId, DelegationNumber, Height, SigningKey, Time, Token};
use leasehold_relay::{Audience, Command, Request, Shard, Transport};

const CHAIN_ID: ChainId = ChainId([0; 8]);

#[derive(Default)]
struct CheckingTransport {
    has_sent_hello: bool,
}

impl Transport for CheckingTransport {
    fn send_payload(&mut self, payload: &[u8]) {
        if std::mem::replace(&mut self.has_sent_hello, true) {
            assert!(decode_messages::<RelayResponse<'_>>(payload).all(|result| result.is_ok()));
        }
    }

    fn count_unsent_bytes(&self) -> usize {
        0
    }

    fn start_closing(&mut self) {}
}

/// Replaces the empty token of a request with `valid_token`.
fn insert_token(payload: &[u8], valid_token: &[u8]) -> Vec<u8> {
    let Some(Ok(mut request)) = decode_messages(payload).next() else { return payload.to_vec() };
    match &mut request {
        RelayRequest::Observe { token, .. } | RelayRequest::RenewToken(token)
            if token.is_empty() =>
        {
            *token = valid_token.to_vec().into();
            encode_value(&request)
        }
        _ => payload.to_vec(),
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (key, origin) = (SigningKey::from_seed([1; 32]), DelegationNumber(1));
    let (signer, access) = (key.get_public_key(), Access::Observer { origin });
    let valid_token =
        Token { chain_id: CHAIN_ID, signer, valid_until_height: Height::MAX, access }.sign(&key);
    let (mut shard, now) = (Shard::new(0, CHAIN_ID), Time::ZERO);
    let slot = shard.add_connection(now, 1, CheckingTransport::default());
    shard.handle_payload(now, slot, &Hello { chain_id: CHAIN_ID, nonce: [0; 16] }.encode());
    for payload in input.split(|&byte| byte == b'|') {
        shard.handle_payload(now, slot, &insert_token(payload, &valid_token));
        for (spectator, request) in shard.take_requests() {
            let command = match request {
                Request::Observe { token, start } => {
                    assert_eq!(token.encoding, valid_token);
                    let audience = Audience { key: token.key, is_subscribed: start.is_subscribed };
                    Command::Attach { spectator, audience, payloads: Default::default() }
                }
                Request::RenewToken(token) => {
                    assert_eq!(token.encoding, valid_token);
                    Command::AnswerRenewal(spectator, None)
                }
                Request::Read => Command::AnswerRead(spectator, Default::default()),
                Request::Status | Request::Leave => Command::Tick,
            };
            shard.run_commands(now, [command]);
        }
    }
    shard.remove_connection(slot);
});

//! Frames, handshakes and every message of clients, executors, relays and ledger peers.
#![no_main]

use leasehold_protocol::wire::*;
use leasehold_protocol::{Block, ChainId, SignedTransaction, Token};

/// Whatever decodes must encode to bytes that decode to the same message.
macro_rules! check_messages {
    ($type:ty, $payload:expr) => {
        for message in decode_messages::<$type>($payload).flatten() {
            let encoding = encode_value(&message);
            assert_eq!(encode_value(&decode_value::<$type>(&encoding).unwrap()), encoding);
        }
    };
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((selector, mut payload)) = input.split_first() else { return };
    match selector % 14 {
        0 => check_messages!(LedgerRequest, payload),
        1 => check_messages!(LedgerResponse, payload),
        2 => check_messages!(ExecutorRequest, payload),
        3 => check_messages!(ExecutorResponse, payload),
        4 => check_messages!(leasehold_consensus::Message, payload),
        5 => drop(Hello::decode(payload, ChainId([0; 8]))),
        6 => drop(Token::verify(payload, ChainId([0; 8]))),
        7 => drop(
            SignedTransaction::decode(payload.to_vec().into())
                .map(|signed| signed.verify_signature()),
        ),
        8 => {
            if let Ok(block) = Block::decode(&payload.to_vec().into()) {
                assert_eq!(Block::decode(&block.encode()), Ok(block));
            }
        }
        10 => check_messages!(RelayRequest, payload),
        11 => check_messages!(RelayResponse, payload),
        12 => check_messages!(ChunkUpload, payload),
        13 => check_messages!(UploadAcknowledgement, payload),
        _ => {
            while let Ok(Some(frame)) = take_frame(&mut payload, 100) {
                assert!(frame.len() <= 100);
            }
        }
    }
});

//! Checks the WebSocket framing against tungstenite's client.

use std::io::Cursor;

use leasehold_net::websocket::{
    Decoded, MAX_PIECE_BYTES, MessageDecoder, append_close_frame, append_message_header,
    wrap_in_messages,
};
use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use tungstenite::protocol::Role;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::{Message, WebSocket};

fn create_client(input: Vec<u8>) -> WebSocket<Cursor<Vec<u8>>> {
    WebSocket::from_partially_read(Cursor::default(), input, Role::Client, None)
}

fn encode_as_client(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let mut client = create_client(Vec::new());
    messages.into_iter().for_each(|message| client.send(message).unwrap());
    client.get_ref().get_ref().clone()
}

fn create_fragment(kind: Data, payload: &[u8], is_final: bool) -> Message {
    Message::Frame(Frame::message(payload.to_vec(), OpCode::Data(kind), is_final))
}

#[test]
fn decodes_fragments_and_pings_however_the_input_is_split() {
    let payload: Vec<_> = (0..70_001u32).map(|index| (index % 251) as u8).collect();
    let encoding = encode_as_client([
        Message::binary(Vec::new()),
        create_fragment(Data::Binary, &payload[..301], false),
        Message::Ping("ping".into()),
        create_fragment(Data::Continue, &[], false),
        create_fragment(Data::Continue, &payload[301..], true),
        Message::Pong("unsolicited".into()),
        Message::binary("last"),
        Message::Close(None),
    ]);
    let messages = [&[], &payload[..], b"last"].map(|payload| Decoded::Message(payload.to_vec()));
    for chunk_bytes in [1, 2, 3, 5, 13, 4096, encoding.len()] {
        let mut decoder = MessageDecoder::default();
        let (mut buffer, mut output, mut results) = (Vec::new(), Vec::new(), Vec::new());
        for chunk in encoding.chunks(chunk_bytes) {
            buffer.extend(chunk);
            let mut input = &buffer[..];
            loop {
                match decoder.decode_message(&mut input, &mut output).unwrap() {
                    Decoded::Incomplete => break,
                    result => results.push(result),
                }
                assert_eq!(decoder.get_buffered_bytes(), 0);
            }
            assert!(input.len() < 140);
            buffer = input.to_vec();
        }
        assert_eq!(results.pop(), Some(Decoded::Closed));
        assert!(results == messages, "with chunks of {chunk_bytes} bytes");
        assert_eq!(create_client(output).read().unwrap(), Message::Pong("ping".into()));
    }
}

#[test]
fn refuses_invalid_frames_from_their_headers() {
    let limit = vec![0; MAX_REQUEST_FRAME_BYTES];
    let first_fragment = || create_fragment(Data::Binary, &limit, false);
    let cases = [
        (encode_as_client([Message::text("text")]), "binary message"),
        (encode_as_client([create_fragment(Data::Continue, b"a", true)]), "binary message"),
        (encode_as_client([first_fragment(), Message::binary("a")]), "continuation"),
        (
            encode_as_client([first_fragment(), create_fragment(Data::Continue, b"a", true)]),
            "above the limit",
        ),
        ([&[0x82][..], &[0xff; 9], &[0; 4]].concat(), "above the limit"),
        (vec![0x82, 0x00], "no mask"),
        (vec![0xc2, 0x80, 0, 0, 0, 0], "reserved bit"),
        (vec![0x83, 0x80, 0, 0, 0, 0], "opcode"),
        (vec![0x09, 0x80, 0, 0, 0, 0], "control frame"),
        (vec![0x89, 0xfe, 0, 126, 0, 0, 0, 0], "control frame"),
    ];
    for (encoding, cause) in cases {
        let result = MessageDecoder::default().decode_message(&mut &encoding[..], &mut Vec::new());
        let message = result.expect_err(cause).to_string();
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn encodes_each_form_of_the_length() {
    let payloads = [0, 125, 126, 65_535, 65_536].map(|length| vec![7; length]);
    let mut output = Vec::new();
    for payload in &payloads {
        append_message_header(&mut output, payload.len());
        output.extend(payload);
    }
    append_close_frame(&mut output);
    let mut client = create_client(output);
    for payload in payloads {
        assert_eq!(client.read().unwrap(), Message::binary(payload));
    }
    assert_eq!(client.read().unwrap(), Message::Close(None));
}

#[test]
fn carries_the_stream_in_pieces() {
    for length in [1, MAX_PIECE_BYTES, MAX_PIECE_BYTES + 1, 100_000] {
        let stream: Vec<_> = (0..length).map(|index| (index % 251) as u8).collect();
        let mut output = Vec::new();
        append_message_header(&mut output, 0);
        let start = output.len();
        output.extend(&stream);
        wrap_in_messages(&mut output, start);
        let mut client = create_client(output);
        assert_eq!(client.read().unwrap(), Message::binary(Vec::new()));
        for piece in stream.chunks(MAX_PIECE_BYTES) {
            assert_eq!(client.read().unwrap(), Message::binary(piece.to_vec()));
        }
    }
}

//! The server's side of WebSocket framing (RFC 6455), without I/O.
//!
//! tungstenite parses and formats the headers. Its connection type is not used, because it keeps
//! the capacity of the largest message in each direction for as long as the socket is open.
//!
//! Each message of a client is one payload. The server's messages carry the stream of
//! length-prefixed frames that it would write to a plain socket, in pieces: a browser shows no part
//! of a message, and a client on a slow link must see that a large response is arriving.

use std::io::Cursor;

use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use leasehold_protocol::{Error, check_limit};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// The most bytes of the stream in one message of the server. It takes 0.5 s at 128 kbit/s.
pub const MAX_PIECE_BYTES: usize = 8 * 1024;
pub(crate) const MAX_CONTROL_PAYLOAD_BYTES: u64 = 125;

#[derive(Debug, PartialEq, Eq)]
pub enum Decoded {
    Message(Vec<u8>),
    /// The rest of the input is the start of a header or of a control frame: under 140 bytes.
    Incomplete,
    /// The client sent a close frame. The server answers with [`append_close_frame`].
    Closed,
}

/// Assembles a client's binary messages. Between messages it holds no memory.
#[derive(Default)]
pub struct MessageDecoder {
    /// The unmasked payload so far, from the first header of a message until its end.
    message: Option<Vec<u8>>,
    fragment: Option<Fragment>,
}

/// A data frame whose header has been consumed.
struct Fragment {
    missing_bytes: usize,
    /// Rotated, so that its first byte applies to the next byte of the input.
    mask: [u8; 4],
    is_final: bool,
}

impl MessageDecoder {
    pub fn has_partial_message(&self) -> bool {
        self.message.is_some()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.message.as_ref().map_or(0, Vec::capacity)
    }

    /// Consumes `input` up to the end of the next message, and appends pongs to `output`.
    pub fn decode_message(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Decoded, Error> {
        loop {
            if let (Some(fragment), Some(message)) = (&mut self.fragment, &mut self.message) {
                let (masked, rest) = input.split_at(fragment.missing_bytes.min(input.len()));
                append_with_mask(message, masked, fragment.mask);
                fragment.mask.rotate_left(masked.len() % 4);
                fragment.missing_bytes -= masked.len();
                *input = rest;
                if fragment.missing_bytes > 0 {
                    return Ok(Decoded::Incomplete);
                }
                if self.fragment.take().is_some_and(|fragment| fragment.is_final) {
                    return Ok(Decoded::Message(self.message.take().unwrap_or_default()));
                }
            }
            let mut cursor = Cursor::new(*input);
            let Some((header, length)) =
                FrameHeader::parse(&mut cursor).map_err(to_protocol_error)?
            else {
                return Ok(Decoded::Incomplete);
            };
            let rest = &input[cursor.position() as usize..];
            let mask = (header.mask.filter(|_| !(header.rsv1 || header.rsv2 || header.rsv3)))
                .ok_or_else(|| to_protocol_error("a frame has no mask, or sets a reserved bit"))?;
            let control = match header.opcode {
                OpCode::Control(control) => control,
                OpCode::Data(kind) => {
                    let missing_bytes = usize::try_from(length).unwrap_or(usize::MAX);
                    let is_final = header.is_final;
                    self.start_fragment(kind, Fragment { missing_bytes, mask, is_final })?;
                    *input = rest;
                    continue;
                }
            };
            if !header.is_final || length > MAX_CONTROL_PAYLOAD_BYTES {
                return Err(to_protocol_error(
                    "a control frame is fragmented, or exceeds 125 bytes",
                ));
            }
            let Some((masked, rest)) = rest.split_at_checked(length as usize) else {
                return Ok(Decoded::Incomplete);
            };
            *input = rest;
            match control {
                Control::Close => return Ok(Decoded::Closed),
                Control::Ping => {
                    append_header(output, OpCode::Control(Control::Pong), masked.len());
                    append_with_mask(output, masked, mask);
                }
                Control::Pong | Control::Reserved(_) => {}
            }
        }
    }

    fn start_fragment(&mut self, kind: Data, fragment: Fragment) -> Result<(), Error> {
        let received_bytes = match (kind, &self.message) {
            (Data::Binary, None) => 0,
            (Data::Continue, Some(message)) => message.len(),
            (_, None) => return Err(to_protocol_error("expected a binary message")),
            (_, Some(_)) => return Err(to_protocol_error("expected a continuation frame")),
        };
        let size = fragment.missing_bytes.saturating_add(received_bytes);
        check_limit("the message's size in bytes", size, MAX_REQUEST_FRAME_BYTES)?;
        self.message.get_or_insert_default();
        self.fragment = Some(fragment);
        Ok(())
    }
}

/// Appends the header of a binary message with `payload_bytes`.
pub fn append_message_header(output: &mut Vec<u8>, payload_bytes: usize) {
    append_header(output, OpCode::Data(Data::Binary), payload_bytes);
}

/// Replaces the stream's bytes in `output[start..]` with messages that carry them.
pub fn wrap_in_messages(output: &mut Vec<u8>, start: usize) {
    match output.len() - start {
        0 => {}
        piece_bytes @ ..=MAX_PIECE_BYTES => {
            append_message_header(output, piece_bytes);
            let header_bytes = output.len() - start - piece_bytes;
            output[start..].rotate_right(header_bytes);
        }
        _ => {
            for piece in output.split_off(start).chunks(MAX_PIECE_BYTES) {
                append_message_header(output, piece.len());
                output.extend_from_slice(piece);
            }
        }
    }
}

pub fn append_close_frame(output: &mut Vec<u8>) {
    append_header(output, OpCode::Control(Control::Close), 0);
}

fn append_header(output: &mut Vec<u8>, opcode: OpCode, payload_bytes: usize) {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(payload_bytes as u64, output).expect("a vector accepts every write");
}

/// Masking and unmasking are the same operation.
pub(crate) fn append_with_mask(output: &mut Vec<u8>, bytes: &[u8], mask: [u8; 4]) {
    output.extend(bytes.iter().enumerate().map(|(index, byte)| byte ^ mask[index % 4]));
}

/// For a request that is no valid upgrade.
pub fn to_upgrade_error(cause: tungstenite::Error) -> Error {
    Error::Malformed(format!(
        "expected a WebSocket upgrade, for which a proxy must use HTTP/1.1 and forward the headers \
         Upgrade and Connection: {cause}"
    ))
}

pub(crate) fn to_protocol_error(cause: impl std::fmt::Display) -> Error {
    Error::Malformed(format!("WebSocket: {cause}"))
}

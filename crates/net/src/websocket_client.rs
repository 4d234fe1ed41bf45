//! The client's side of a WebSocket. Its user reads and writes the same length-prefixed frames as on
//! a plain socket, and [`crate::websocket`] describes how messages carry them.

use std::io::{self, Cursor};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use leasehold_protocol::wire::FRAME_HEADER_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tungstenite::handshake::client::{Response, generate_key};
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::machine::TryParse;
use tungstenite::http::StatusCode;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use crate::websocket::{MAX_CONTROL_PAYLOAD_BYTES, append_with_mask, to_protocol_error};

const MAX_RESPONSE_HEAD_BYTES: usize = 16 * 1024;
/// One write takes at most this much, which bounds the buffer of masked bytes.
const MAX_WRITE_BYTES: usize = 64 * 1024;
/// Longer frames are fragmented, so that a pong can follow any write, and so that a proxy which
/// forwards only whole WebSocket frames does not hide the progress of an upload.
const MAX_FRAGMENT_BYTES: usize = 16 * 1024;
/// An empty buffer keeps at most this capacity.
const RETAINED_BUFFER_BYTES: usize = 4 * 1024;

#[derive(Debug, Default)]
pub(crate) struct WebSocketClient {
    decoder: StreamDecoder,
    /// The stream's bytes that arrived with the response to the upgrade.
    early_input: Vec<u8>,
    /// The written part of a length prefix.
    prefix: Vec<u8>,
    /// The bytes of the current frame's payload that have not been written.
    missing_bytes: usize,
    is_continuation: bool,
    /// WebSocket frames, which the transport has accepted up to `output_offset`.
    output: Vec<u8>,
    output_offset: usize,
}

/// Extracts the stream of frames from a server's WebSocket messages.
#[derive(Debug, Default)]
pub struct StreamDecoder {
    /// The start of a header, or of a control frame.
    partial_frame: Vec<u8>,
    /// The bytes of the current data frame that have not arrived.
    missing_bytes: u64,
    /// Only the last ping needs a pong.
    ping: Option<Vec<u8>>,
    is_closed: bool,
}

impl WebSocketClient {
    /// Requests the upgrade of `transport`, and waits for the response.
    pub async fn open(
        transport: &mut (impl AsyncRead + AsyncWrite + Unpin),
        authority: &str,
        target: &str,
    ) -> io::Result<Self> {
        let key = generate_key();
        let request = format!(
            "GET {target} HTTP/1.1\r\nHost: {authority}\r\nUser-Agent: leasehold\r\n\
             Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
             Sec-WebSocket-Key: {key}\r\n\r\n"
        );
        transport.write_all(request.as_bytes()).await?;
        transport.flush().await?;
        let mut input = Vec::with_capacity(1024);
        let (length, response) = loop {
            if input.len() > MAX_RESPONSE_HEAD_BYTES || transport.read_buf(&mut input).await? == 0 {
                return Err(io::Error::other("the WebSocket upgrade got no HTTP response"));
            }
            if let Some(parsed) = Response::try_parse(&input).map_err(io::Error::other)? {
                break parsed;
            }
        };
        check_response(&response, &key)?;
        let mut client = Self { early_input: input.split_off(length), ..Self::default() };
        let length = client.decoder.decode_in_place(&mut client.early_input)?;
        client.early_input.truncate(length);
        Ok(client)
    }

    pub fn poll_read(
        &mut self,
        transport: &mut (impl AsyncRead + AsyncWrite + Unpin),
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.early_input.is_empty() {
            let length = self.early_input.len().min(buffer.remaining());
            buffer.put_slice(&self.early_input[..length]);
            self.early_input = self.early_input.split_off(length);
            return Poll::Ready(Ok(()));
        }
        let start = buffer.filled().len();
        while buffer.filled().len() == start && !self.decoder.is_closed {
            ready!(Pin::new(&mut *transport).poll_read(context, buffer))?;
            if buffer.filled().len() == start {
                break;
            }
            let length = self.decoder.decode_in_place(&mut buffer.filled_mut()[start..])?;
            buffer.set_filled(start + length);
            // Otherwise the writer is waiting for the transport, and sends the pong when it continues.
            if self.decoder.ping.is_some() && self.output.is_empty() {
                let _ = self.poll_flush(transport, context)?;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// As with TLS, accepted bytes may stay in a buffer until the next write or flush.
    pub fn poll_write(
        &mut self,
        transport: &mut (impl AsyncWrite + Unpin),
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send_output(transport, context))?;
        let bytes = &bytes[..bytes.len().min(MAX_WRITE_BYTES)];
        self.encode_frames(bytes);
        let _ = self.poll_send_output(transport, context)?;
        Poll::Ready(Ok(bytes.len()))
    }

    pub fn poll_flush(
        &mut self,
        transport: &mut (impl AsyncWrite + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_send_output(transport, context))?;
        Pin::new(transport).poll_flush(context)
    }

    fn poll_send_output(
        &mut self,
        transport: &mut (impl AsyncWrite + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            while self.output_offset < self.output.len() {
                let unsent = &self.output[self.output_offset..];
                match ready!(Pin::new(&mut *transport).poll_write(context, unsent))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    length => self.output_offset += length,
                }
            }
            self.output.clear();
            self.output.shrink_to(RETAINED_BUFFER_BYTES);
            self.output_offset = 0;
            let Some(payload) = self.decoder.ping.take() else { return Poll::Ready(Ok(())) };
            append_masked_frame(&mut self.output, OpCode::Control(Control::Pong), true, &payload);
        }
    }

    /// Turns each frame's payload into one message. `bytes` may begin and end anywhere in a frame.
    fn encode_frames(&mut self, mut bytes: &[u8]) {
        while let Some((&byte, rest)) = bytes.split_first() {
            if self.missing_bytes == 0 {
                self.prefix.push(byte);
                bytes = rest;
                let Some(&prefix) = self.prefix.first_chunk::<FRAME_HEADER_BYTES>() else {
                    continue;
                };
                self.prefix.clear();
                self.missing_bytes = u32::from_le_bytes(prefix) as usize;
                continue;
            }
            let length = self.missing_bytes.min(bytes.len()).min(MAX_FRAGMENT_BYTES);
            self.missing_bytes -= length;
            let kind = if self.is_continuation { Data::Continue } else { Data::Binary };
            self.is_continuation = self.missing_bytes > 0;
            let is_final = !self.is_continuation;
            append_masked_frame(&mut self.output, OpCode::Data(kind), is_final, &bytes[..length]);
            bytes = &bytes[length..];
        }
    }
}

impl StreamDecoder {
    /// Moves the stream's bytes to the start of `input`, and returns their length.
    pub fn decode_in_place(&mut self, input: &mut [u8]) -> io::Result<usize> {
        let (mut offset, mut length) = (0, 0);
        while offset < input.len() && !self.is_closed {
            if self.missing_bytes == 0 {
                self.partial_frame.push(input[offset]);
                offset += 1;
                self.parse_partial_frame().map_err(|error| {
                    io::Error::new(io::ErrorKind::InvalidData, to_protocol_error(error))
                })?;
            } else {
                let byte_count = self.missing_bytes.min((input.len() - offset) as u64) as usize;
                input.copy_within(offset..offset + byte_count, length);
                self.missing_bytes -= byte_count as u64;
                (offset, length) = (offset + byte_count, length + byte_count);
            }
        }
        Ok(length)
    }

    /// Consumes `partial_frame` once it is a whole header or a whole control frame.
    fn parse_partial_frame(&mut self) -> Result<(), &'static str> {
        let mut cursor = Cursor::new(&self.partial_frame);
        let parsed =
            FrameHeader::parse(&mut cursor).map_err(|_| "a frame has a reserved opcode")?;
        let Some((header, length)) = parsed else { return Ok(()) };
        let payload = &self.partial_frame[cursor.position() as usize..];
        if header.mask.is_some() || header.rsv1 || header.rsv2 || header.rsv3 {
            return Err("a frame has a mask, or sets a reserved bit");
        }
        match header.opcode {
            OpCode::Data(Data::Binary | Data::Continue) => self.missing_bytes = length,
            OpCode::Data(_) => return Err("expected a binary message"),
            OpCode::Control(_) if length > MAX_CONTROL_PAYLOAD_BYTES => {
                return Err("a control frame exceeds 125 bytes");
            }
            OpCode::Control(_) if (payload.len() as u64) < length => return Ok(()),
            OpCode::Control(Control::Ping) => self.ping = Some(payload.to_vec()),
            OpCode::Control(control) => self.is_closed = control == Control::Close,
        }
        self.partial_frame.clear();
        Ok(())
    }
}

fn check_response(response: &Response, key: &str) -> io::Result<()> {
    let status = response.status();
    let accept_key = response.headers().get("sec-websocket-accept");
    let cause = match status {
        StatusCode::SWITCHING_PROTOCOLS => {
            if accept_key.is_some_and(|value| *value == derive_accept_key(key.as_bytes())) {
                return Ok(());
            }
            " and a wrong Sec-WebSocket-Accept"
        }
        StatusCode::BAD_REQUEST => {
            ": a proxy must use HTTP/1.1, and forward the headers Upgrade and Connection"
        }
        _ => "",
    };
    Err(io::Error::other(format!("the WebSocket upgrade got status {status}{cause}")))
}

fn append_masked_frame(output: &mut Vec<u8>, opcode: OpCode, is_final: bool, payload: &[u8]) {
    let mask = rand::random();
    let header = FrameHeader { opcode, is_final, mask: Some(mask), ..FrameHeader::default() };
    header.format(payload.len() as u64, output).expect("a vector accepts every write");
    append_with_mask(output, payload, mask);
}

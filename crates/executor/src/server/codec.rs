//! Converts between a client's byte stream and payloads: optional TLS, then frames or WebSocket.

use std::io::{self, BufRead, Read, Write};
use std::sync::Arc;

use leasehold_net::rustls::{ServerConfig, ServerConnection};
use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use leasehold_protocol::wire::{append_frame, take_frame};
use leasehold_protocol::{Error, check_limit};
use tungstenite::Message;
use tungstenite::handshake::machine::TryParse;
use tungstenite::handshake::server::{Request, create_response, write_response};
use tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};

/// As a frame header, these bytes would be a length above the limit.
const HTTP_PREFIX: &[u8; 4] = b"GET ";
const MAX_UPGRADE_BYTES: usize = 16 * 1024;
const BAD_REQUEST: &[u8] = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\n\
    This port serves the Leasehold executor protocol, directly or over WebSocket.\n";
/// The header and the mask of a client's WebSocket control frame.
const CONTROL_HEADER_BYTES: usize = 6;
/// An empty buffer keeps at most this capacity.
const RETAINED_BUFFER_BYTES: usize = 4 * 1024;

enum Framing {
    /// The first bytes have not decided between the other two.
    Unknown,
    LengthPrefixed,
    WebSocket(Box<WebSocketContext>),
}

pub(super) struct Codec {
    tls: Option<Box<ServerConnection>>,
    framing: Framing,
    /// Plaintext of an incomplete frame or upgrade request.
    input: Vec<u8>,
    /// The bytes that WebSocket has consumed since its last complete message.
    websocket_bytes: usize,
}

impl Codec {
    pub fn new(tls: Option<&Arc<ServerConfig>>) -> io::Result<Self> {
        let mut tls = (tls.map(|config| ServerConnection::new(config.clone()).map(Box::new)))
            .transpose()
            .map_err(io::Error::other)?;
        // The caller takes all ciphertext at once, and limits what it writes.
        tls.iter_mut().for_each(|session| session.set_buffer_limit(None));
        Ok(Self { tls, framing: Framing::Unknown, input: Vec::new(), websocket_bytes: 0 })
    }

    pub fn has_partial_payload(&self) -> bool {
        !self.input.is_empty() || self.websocket_bytes > 0
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.input.capacity() + self.websocket_bytes
    }

    /// Passes each payload that `received` completes to `handle_payload`. Appends what TLS and
    /// WebSocket answer by themselves to `output`.
    #[inline]
    pub fn decode_payloads(
        &mut self,
        received: &[u8],
        output: &mut Vec<u8>,
        handle_payload: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut buffer = std::mem::take(&mut self.input);
        match &mut self.tls {
            Some(session) => {
                let result = decrypt_bytes(session, received, &mut buffer);
                flush_tls(session, output);
                result.map_err(|error| Error::Malformed(format!("TLS failed: {error}")))?;
            }
            None if buffer.is_empty() => {
                let remainder = self.split_payloads(received, output, handle_payload)?;
                buffer.extend_from_slice(remainder);
                self.input = buffer;
                return Ok(());
            }
            None => buffer.extend_from_slice(received),
        }
        let remaining_bytes = self.split_payloads(&buffer, output, handle_payload)?.len();
        buffer.drain(..buffer.len() - remaining_bytes);
        if !buffer.is_empty() || buffer.capacity() <= RETAINED_BUFFER_BYTES {
            self.input = buffer;
        }
        Ok(())
    }

    /// Returns the incomplete rest of `plaintext`.
    #[inline]
    fn split_payloads<'a>(
        &mut self,
        mut plaintext: &'a [u8],
        output: &mut Vec<u8>,
        mut handle_payload: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<&'a [u8], Error> {
        if matches!(self.framing, Framing::Unknown) {
            match plaintext.first_chunk() {
                Some(HTTP_PREFIX) => plaintext = self.accept_upgrade(plaintext, output)?,
                Some(_) => self.framing = Framing::LengthPrefixed,
                None => {}
            }
        }
        match &mut self.framing {
            Framing::Unknown => {}
            Framing::LengthPrefixed => {
                while let Some(payload) = take_frame(&mut plaintext, MAX_REQUEST_FRAME_BYTES)? {
                    handle_payload(payload)?;
                }
            }
            Framing::WebSocket(context) => {
                self.websocket_bytes += plaintext.len();
                let mut stream = MemoryStream {
                    input: std::mem::take(&mut plaintext),
                    tls: &mut self.tls,
                    output,
                };
                while let Some(message) = read_message(context, &mut stream)? {
                    // A control frame may arrive between the fragments of an incomplete message.
                    self.websocket_bytes = match &message {
                        Message::Ping(payload) | Message::Pong(payload) => self
                            .websocket_bytes
                            .saturating_sub(CONTROL_HEADER_BYTES + payload.len()),
                        _ => 0,
                    };
                    match message {
                        Message::Binary(payload) => handle_payload(&payload)?,
                        Message::Text(_) => {
                            return Err(Error::Malformed("expected a binary message".to_owned()));
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(plaintext)
    }

    /// Answers the HTTP upgrade request once it is complete. Returns the unconsumed bytes.
    #[cold]
    fn accept_upgrade<'a>(
        &mut self,
        plaintext: &'a [u8],
        output: &mut Vec<u8>,
    ) -> Result<&'a [u8], Error> {
        let mut stream = MemoryStream { input: &[], tls: &mut self.tls, output };
        let mut respond = |request: Option<(usize, Request)>| {
            let Some((length, request)) = request else { return Ok(None) };
            let mut response = Vec::new();
            write_response(&mut response, &create_response(&request)?)?;
            stream.write_all(&response)?;
            Ok(Some(length))
        };
        match Request::try_parse(plaintext).and_then(&mut respond) {
            Ok(None) => {
                check_limit(
                    "the upgrade request's size in bytes",
                    plaintext.len(),
                    MAX_UPGRADE_BYTES,
                )?;
                Ok(plaintext)
            }
            Ok(Some(length)) => {
                let config = WebSocketConfig::default()
                    .read_buffer_size(RETAINED_BUFFER_BYTES)
                    .write_buffer_size(0)
                    .max_frame_size(Some(MAX_REQUEST_FRAME_BYTES))
                    .max_message_size(Some(MAX_REQUEST_FRAME_BYTES));
                let context = WebSocketContext::new(Role::Server, Some(config));
                self.framing = Framing::WebSocket(Box::new(context));
                Ok(&plaintext[length..])
            }
            Err(error) => {
                // The connection is closing whether or not TLS accepts this.
                let _ = stream.write_all(BAD_REQUEST);
                Err(Error::Malformed(format!("the WebSocket upgrade failed: {error}")))
            }
        }
    }

    /// Appends the payload that `write_payload` produces to `output`, unless it is empty.
    #[inline]
    pub fn encode_payload(
        &mut self,
        output: &mut Vec<u8>,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = output.len();
        let mut is_empty = false;
        match &mut self.framing {
            Framing::Unknown => {}
            Framing::LengthPrefixed => {
                append_frame(output, |payload| {
                    let header_end = payload.len();
                    write_payload(payload);
                    is_empty = payload.len() == header_end;
                });
                if is_empty {
                    output.truncate(start);
                } else if let Some(session) = &mut self.tls {
                    // This fails only after the session has failed, which closes the connection.
                    let _ = session.writer().write_all(&output[start..]);
                    output.truncate(start);
                    flush_tls(session, output);
                }
            }
            Framing::WebSocket(context) => {
                let mut payload = Vec::new();
                write_payload(&mut payload);
                if !payload.is_empty() {
                    let mut stream = MemoryStream { input: &[], tls: &mut self.tls, output };
                    // This fails only after the client has closed the WebSocket.
                    let _ = context.write(&mut stream, Message::binary(payload));
                }
            }
        }
    }
}

/// Returns `None` once the input is exhausted.
fn read_message(
    context: &mut WebSocketContext,
    stream: &mut MemoryStream<'_>,
) -> Result<Option<Message>, Error> {
    match context.read(stream) {
        Ok(message) => Ok(Some(message)),
        Err(tungstenite::Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        Err(error) => Err(Error::Malformed(format!("WebSocket: {error}"))),
    }
}

fn decrypt_bytes(
    session: &mut ServerConnection,
    mut ciphertext: &[u8],
    plaintext: &mut Vec<u8>,
) -> io::Result<()> {
    // After the client's close_notify, `read_tls` consumes nothing.
    while !ciphertext.is_empty() && session.read_tls(&mut ciphertext)? > 0 {
        session.process_new_packets().map_err(io::Error::other)?;
        let mut reader = session.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            plaintext.extend_from_slice(chunk);
            let length = chunk.len();
            reader.consume(length);
        }
    }
    Ok(())
}

fn flush_tls(session: &mut ServerConnection, output: &mut Vec<u8>) {
    while session.wants_write() {
        session.write_tls(output).expect("a vector accepts every write");
    }
}

/// Lets the WebSocket library read received plaintext, and write through TLS if it is on.
struct MemoryStream<'a> {
    input: &'a [u8],
    tls: &'a mut Option<Box<ServerConnection>>,
    output: &'a mut Vec<u8>,
}

impl Read for MemoryStream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.input.is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.input.read(buffer)
    }
}

impl Write for MemoryStream<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(session) = self.tls else { return self.output.write(bytes) };
        let length = session.writer().write(bytes)?;
        flush_tls(session, self.output);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPGRADE: &[u8] = b"GET / HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\n\
        upgrade: websocket\r\nsec-websocket-version: 13\r\n\
        sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    const PING: &[u8] = b"\x89\x81\0\0\0\0p";
    const FIRST_FRAGMENT: &[u8] = b"\x02\x82\0\0\0\0ab";
    const LAST_FRAGMENT: &[u8] = b"\x80\x81\0\0\0\0c";

    #[test]
    fn a_ping_does_not_complete_a_fragmented_message() {
        let (mut codec, mut payloads) = (Codec::new(None).unwrap(), Vec::new());
        let steps = [
            (UPGRADE, false),
            (PING, false),
            (FIRST_FRAGMENT, true),
            (PING, true),
            (LAST_FRAGMENT, false),
        ];
        for (index, (input, is_partial)) in steps.into_iter().enumerate() {
            let collect_payload = |payload: &[u8]| {
                payloads.push(payload.to_vec());
                Ok(())
            };
            codec.decode_payloads(input, &mut Vec::new(), collect_payload).unwrap();
            assert_eq!(codec.has_partial_payload(), is_partial, "after input {index}");
        }
        assert_eq!(payloads, [b"abc"]);
    }
}

//! Converts between a socket's byte stream and payloads: optional TLS, then frames or WebSocket.

use std::io::{self, BufRead, Write};
use std::sync::Arc;

use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use leasehold_protocol::wire::{append_frame, take_frame};
use leasehold_protocol::{Error, check_limit};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use tungstenite::handshake::machine::TryParse;
use tungstenite::handshake::server::{Request, create_response, write_response};

use crate::ProxiedConnection;
use crate::websocket::{
    Decoded, MessageDecoder, append_close_frame, to_upgrade_error, wrap_in_messages,
};

/// As a frame header, these bytes would be a length above the limit.
const HTTP_PREFIX: &[u8; 4] = b"GET ";
const MAX_UPGRADE_BYTES: usize = 16 * 1024;
/// An empty buffer keeps at most this capacity.
const RETAINED_BUFFER_BYTES: usize = 4 * 1024;

#[derive(Default)]
enum Framing {
    /// The first bytes have not decided between the other two.
    #[default]
    Unknown,
    LengthPrefixed,
    WebSocket(MessageDecoder),
    /// The WebSocket close frames have been exchanged, so no message may follow.
    Closed,
}

#[derive(Default)]
pub struct Codec {
    tls: Option<Box<Connection>>,
    framing: Framing,
    /// Present until the upgrade request names the client.
    proxied: Option<Box<ProxiedConnection>>,
    /// Plaintext of an incomplete frame or upgrade request.
    input: Vec<u8>,
}

impl Codec {
    pub fn for_server(tls: Option<&Arc<ServerConfig>>) -> io::Result<Self> {
        let session = tls.map(|config| ServerConnection::new(config.clone()).map(Connection::from));
        Ok(Self::new(session.transpose().map_err(io::Error::other)?, Framing::Unknown))
    }

    /// For a connection to another executor, whose certificate must name `server`.
    pub fn for_client(
        tls: Option<&Arc<ClientConfig>>,
        server: ServerName<'static>,
    ) -> io::Result<Self> {
        let session =
            tls.map(|config| ClientConnection::new(config.clone(), server).map(Connection::from));
        Ok(Self::new(session.transpose().map_err(io::Error::other)?, Framing::LengthPrefixed))
    }

    fn new(mut tls: Option<Connection>, framing: Framing) -> Self {
        // The caller takes all ciphertext at once, and limits what it writes.
        tls.iter_mut().for_each(|session| session.set_buffer_limit(None));
        Self { tls: tls.map(Box::new), framing, proxied: None, input: Vec::new() }
    }

    /// Counts a trusted proxy's connection against the client that its upgrade request names.
    pub fn with_permit(self, permit: &crate::ConnectionPermit) -> Self {
        Self { proxied: permit.get_proxied_connection().map(Box::new), ..self }
    }

    /// Checks that the peer's certificate also names `host`, if TLS is on.
    pub fn check_peer_host(&self, host: &ServerName<'_>) -> io::Result<()> {
        let Some(session) = &self.tls else { return Ok(()) };
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        crate::check_certificate_name(certificate.ok_or(io::ErrorKind::InvalidData)?, host)
    }

    pub fn has_partial_payload(&self) -> bool {
        !self.input.is_empty()
            || matches!(&self.framing, Framing::WebSocket(decoder) if decoder.has_partial_message())
    }

    pub fn get_buffered_bytes(&self) -> usize {
        match &self.framing {
            Framing::WebSocket(decoder) => self.input.capacity() + decoder.get_buffered_bytes(),
            _ => self.input.capacity(),
        }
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
        let mut is_closed = false;
        match &mut self.tls {
            Some(session) => {
                let result = decrypt_bytes(session, received, &mut buffer);
                flush_tls(session, output);
                is_closed =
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
        if is_closed {
            return Err(Error::Malformed("the TLS session is closed".to_owned()));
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
            Framing::Unknown | Framing::Closed => {}
            Framing::LengthPrefixed => {
                while let Some(payload) = take_frame(&mut plaintext, MAX_REQUEST_FRAME_BYTES)? {
                    handle_payload(payload)?;
                }
            }
            Framing::WebSocket(decoder) => loop {
                let start = output.len();
                let decoded = decoder.decode_message(&mut plaintext, output);
                if decoded == Ok(Decoded::Closed) {
                    append_close_frame(output);
                }
                encrypt_suffix(&mut self.tls, output, start);
                match decoded? {
                    Decoded::Message(payload) => handle_payload(&payload)?,
                    Decoded::Incomplete => break,
                    Decoded::Closed => {
                        self.framing = Framing::Closed;
                        return Err(Error::Malformed("the WebSocket is closed".to_owned()));
                    }
                }
            },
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
        let start = output.len();
        let result = self.write_upgrade_response(plaintext, output);
        if let Err(error) = &result {
            let is_overloaded = matches!(error, Error::Overloaded { .. });
            let status = if is_overloaded { "429 Too Many Requests" } else { "400 Bad Request" };
            // A browser's probe must be able to read it, to tell it from a proxy's error page.
            let headers = "connection: close\r\naccess-control-allow-origin: *\r\n\
                content-type: text/plain\r\nx-content-type-options: nosniff";
            output.extend(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{error}\n").bytes());
        }
        encrypt_suffix(&mut self.tls, output, start);
        match result {
            Ok(None) => {
                check_limit(
                    "the upgrade request's size in bytes",
                    plaintext.len(),
                    MAX_UPGRADE_BYTES,
                )?;
                Ok(plaintext)
            }
            Ok(Some(length)) => {
                self.framing = Framing::WebSocket(MessageDecoder::default());
                Ok(&plaintext[length..])
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the length of the request, or `None` if it is incomplete.
    fn write_upgrade_response(
        &mut self,
        plaintext: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<usize>, Error> {
        let Some((length, request)) = Request::try_parse(plaintext).map_err(to_upgrade_error)?
        else {
            return Ok(None);
        };
        let response = create_response(&request).map_err(to_upgrade_error)?;
        if let Some(connection) = self.proxied.take() {
            connection.assign_client(request.headers())?;
        }
        write_response(output, &response).map_err(to_upgrade_error)?;
        Ok(Some(length))
    }

    /// Only a standby stream has empty payloads, and it uses no WebSocket.
    pub fn encode_empty_payload(&mut self, output: &mut Vec<u8>) {
        if matches!(self.framing, Framing::LengthPrefixed) {
            let start = output.len();
            append_frame(output, |_| {});
            encrypt_suffix(&mut self.tls, output, start);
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
            Framing::Unknown | Framing::Closed => {}
            Framing::LengthPrefixed | Framing::WebSocket(_) => {
                append_frame(output, |payload| {
                    let header_end = payload.len();
                    write_payload(payload);
                    is_empty = payload.len() == header_end;
                });
                if is_empty {
                    output.truncate(start);
                }
            }
        }
        self.wrap_suffix(output, start);
    }

    /// Appends `part` of a frame, whose header the caller writes too. So a large payload can be encoded
    /// as the socket accepts it. No other payload may come between its parts.
    pub fn encode_frame_part(&mut self, output: &mut Vec<u8>, part: &[u8]) {
        if matches!(self.framing, Framing::LengthPrefixed | Framing::WebSocket(_)) {
            let start = output.len();
            output.extend_from_slice(part);
            self.wrap_suffix(output, start);
        }
    }

    #[inline]
    fn wrap_suffix(&mut self, output: &mut Vec<u8>, start: usize) {
        if matches!(self.framing, Framing::WebSocket(_)) {
            wrap_in_messages(output, start);
        }
        encrypt_suffix(&mut self.tls, output, start);
    }
}

/// Replaces the plaintext `output[start..]` with its TLS records, if TLS is on.
#[inline]
fn encrypt_suffix(tls: &mut Option<Box<Connection>>, output: &mut Vec<u8>, start: usize) {
    if let Some(session) = tls
        && output.len() > start
    {
        // This fails only after the session has failed, which closes the connection.
        let _ = session.writer().write_all(&output[start..]);
        output.truncate(start);
        flush_tls(session, output);
    }
}

/// Returns whether the client has sent close_notify, after which it may wait for the server to close.
fn decrypt_bytes(
    session: &mut Connection,
    mut ciphertext: &[u8],
    plaintext: &mut Vec<u8>,
) -> io::Result<bool> {
    let mut is_closed = false;
    // After the client's close_notify, `read_tls` consumes nothing.
    while !ciphertext.is_empty() && session.read_tls(&mut ciphertext)? > 0 {
        is_closed = session.process_new_packets().map_err(io::Error::other)?.peer_has_closed();
        let mut reader = session.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            plaintext.extend_from_slice(chunk);
            let length = chunk.len();
            reader.consume(length);
        }
    }
    Ok(is_closed)
}

fn flush_tls(session: &mut Connection, output: &mut Vec<u8>) {
    while session.wants_write() {
        session.write_tls(output).expect("a vector accepts every write");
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
        let (mut codec, mut payloads) = (Codec::for_server(None).unwrap(), Vec::new());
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

//! One spectator's socket, with its TLS and its framing.

use std::cell::RefCell;
use std::io::{self, Read};
use std::net::Shutdown;

use leasehold_net::{Codec, ConnectionPermit, configure_socket, write_bytes};
use mio::net::TcpStream;

use crate::{MAX_BACKLOG_BYTES, Transport};

/// Enough for a WebSocket's upgrade request. A spectator's requests have under 200 bytes.
const MAX_INPUT_BYTES: usize = 32 * 1024;

thread_local! {
    /// Shared by all sockets of a thread, so that one without a backlog holds no buffer.
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Socket {
    pub stream: TcpStream,
    codec: Codec,
    unsent: Vec<u8>,
    is_closing: bool,
    _permit: ConnectionPermit,
}

impl Socket {
    pub fn new(stream: TcpStream, codec: Codec, permit: ConnectionPermit) -> io::Result<Self> {
        configure_socket(&stream)?;
        // The kernel would otherwise buffer megabytes, which are minutes of a match.
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, MAX_BACKLOG_BYTES)?;
        Ok(Self { stream, codec, unsent: Vec::new(), is_closing: false, _permit: permit })
    }

    pub fn flush_output(&mut self) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let length = write_bytes(&self.stream, &self.unsent)?;
            self.unsent.drain(..length);
            if !self.unsent.is_empty() {
                return Ok(());
            }
            self.unsent = Vec::new();
        }
        // The input is still read, because closing with unread input could destroy the last response.
        if std::mem::take(&mut self.is_closing) {
            self.stream.shutdown(Shutdown::Write)?;
        }
        Ok(())
    }

    /// Reads once. Returns the completed payloads, or `None` if there is no input.
    pub fn read_payloads(&mut self, buffer: &mut [u8]) -> io::Result<Option<Vec<Vec<u8>>>> {
        let length = match self.stream.read(buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            result => result?,
        };
        let mut payloads = Vec::new();
        let result = self.codec.decode_payloads(&buffer[..length], &mut self.unsent, |payload| {
            payloads.push(payload.to_vec());
            Ok(())
        });
        // After an error, this is a TLS alert, an HTTP response or a WebSocket's close frame.
        self.flush_output()?;
        result.map_err(io::Error::other)?;
        if self.codec.get_buffered_bytes() > MAX_INPUT_BYTES {
            return Err(io::Error::other(format!("a request exceeds {MAX_INPUT_BYTES} bytes")));
        }
        Ok(Some(payloads))
    }
}

impl Transport for Socket {
    #[inline]
    fn send_payload(&mut self, payload: &[u8]) {
        let write_payload = |output: &mut Vec<u8>| output.extend_from_slice(payload);
        if !self.unsent.is_empty() {
            return self.codec.encode_payload(&mut self.unsent, write_payload);
        }
        WRITE_BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            self.codec.encode_payload(buffer, write_payload);
            // A failed socket has an event, at which `flush_output` reports the error.
            let length = write_bytes(&self.stream, buffer).unwrap_or(0);
            self.unsent.extend_from_slice(&buffer[length..]);
        });
    }

    #[inline]
    fn count_unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    fn start_closing(&mut self) {
        self.is_closing = true;
        // As in `send_payload`.
        drop(self.flush_output());
    }
}

//! One spectator's socket, with its TLS and its framing.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Read};
use std::net::Shutdown;

use bytes::Bytes;
use leasehold_net::{Codec, ConnectionPermit, configure_socket, write_bytes};
use leasehold_protocol::wire::append_frame;
use mio::net::TcpStream;

use crate::{MAX_BACKLOG_BYTES, Transport};

/// Enough for a WebSocket's upgrade request. A spectator's requests have under 200 bytes.
const MAX_INPUT_BYTES: usize = 32 * 1024;
/// A shared payload is encoded in parts of this size, each once the previous one is sent.
const PART_BYTES: usize = 16 * 1024;

thread_local! {
    /// Shared by all sockets of a thread, so that one without a backlog holds no buffer.
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Socket {
    pub stream: TcpStream,
    codec: Codec,
    unsent: Vec<u8>,
    /// The plaintext that follows `unsent`, with the shared payloads by reference, and its total size.
    unencoded: VecDeque<Bytes>,
    unencoded_bytes: usize,
    /// The frames that follow `unencoded`. It is empty if that is.
    later_frames: Vec<u8>,
    is_closing: bool,
    _permit: ConnectionPermit,
}

impl Socket {
    pub fn new(stream: TcpStream, codec: Codec, permit: ConnectionPermit) -> io::Result<Self> {
        configure_socket(&stream)?;
        // The kernel would otherwise buffer megabytes, which are minutes of a match.
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, MAX_BACKLOG_BYTES)?;
        Ok(Self {
            stream,
            codec,
            unsent: Vec::new(),
            unencoded: VecDeque::new(),
            unencoded_bytes: 0,
            later_frames: Vec::new(),
            is_closing: false,
            _permit: permit,
        })
    }

    pub fn flush_output(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() || self.encode_next_part() {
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

    /// Returns false if nothing is left.
    fn encode_next_part(&mut self) -> bool {
        while self.unsent.len() < PART_BYTES
            && let Some(next) = self.unencoded.front_mut()
        {
            let part = next.split_to(next.len().min(PART_BYTES));
            self.unencoded.pop_front_if(|next| next.is_empty());
            self.unencoded_bytes -= part.len();
            self.codec.encode_frame_part(&mut self.unsent, &part);
            if self.unencoded.is_empty() {
                self.queue_later_frames();
            }
        }
        !self.unsent.is_empty()
    }

    fn queue_later_frames(&mut self) {
        let frames = std::mem::take(&mut self.later_frames);
        self.unencoded_bytes += frames.len();
        self.unencoded.extend((!frames.is_empty()).then(|| frames.into()));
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
        if !self.unencoded.is_empty() && !payload.is_empty() {
            return append_frame(&mut self.later_frames, write_payload);
        }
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
    fn send_shared_payload(&mut self, payload: &Bytes) {
        if payload.len() <= 2 * PART_BYTES {
            return self.send_payload(payload);
        }
        self.later_frames.extend((payload.len() as u32).to_le_bytes());
        self.queue_later_frames();
        self.unencoded_bytes += payload.len();
        self.unencoded.push_back(payload.clone());
        // As in `send_payload`.
        drop(self.flush_output());
    }

    #[inline]
    fn count_unsent_bytes(&self) -> usize {
        self.unsent.len() + self.unencoded_bytes + self.later_frames.len()
    }

    fn start_closing(&mut self) {
        self.is_closing = true;
        // As in `send_payload`.
        drop(self.flush_output());
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use leasehold_net::{ConnectionLimiter, ListenerLimits};
    use leasehold_protocol::wire::take_frame;

    use super::*;

    #[test]
    fn keeps_a_shared_payload_by_reference_and_all_payloads_in_order() -> io::Result<()> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let mut client = std::net::TcpStream::connect(listener.local_addr()?)?;
        let (stream, address) = listener.accept()?;
        stream.set_nonblocking(true)?;
        let limiter = ConnectionLimiter::new(ListenerLimits::default());
        let permit = limiter.acquire_permit(address.ip()).unwrap();
        let mut socket =
            Socket::new(TcpStream::from_std(stream), Codec::for_server(None)?, permit)?;
        client.write_all(&[1, 0, 0, 0, 0])?;
        while socket.read_payloads(&mut [0; 16])?.is_none_or(|payloads| payloads.is_empty()) {}

        let snapshot = Bytes::from_iter((0..8_000_000_u32).map(|index| (index % 251) as u8));
        let expected = [&snapshot, &"first".into(), &snapshot, &"second".into()];
        expected.iter().for_each(|payload| socket.send_shared_payload(payload));
        assert!(socket.count_unsent_bytes() > snapshot.len());
        assert!(socket.unsent.capacity() + socket.later_frames.capacity() <= MAX_BACKLOG_BYTES);

        socket.start_closing();
        let reader = std::thread::spawn(move || {
            let mut received = Vec::new();
            client.read_to_end(&mut received).map(|_| received)
        });
        while socket.count_unsent_bytes() > 0 {
            socket.flush_output()?;
        }
        let received = reader.join().unwrap()?;
        let mut rest = &received[..];
        let payloads = std::iter::from_fn(|| take_frame(&mut rest, usize::MAX).unwrap());
        assert!(payloads.eq(expected.map(|payload| &payload[..])));
        Ok(())
    }
}

//! One client's socket: its handshake, its reads and writes, and its timeouts.

use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use leasehold_net::{
    Codec, ConnectionPermit, FRAME_TIMEOUT, HANDSHAKE_TIMEOUT, MIN_FRAME_BYTES_PER_S,
    compute_frame_extension, write_bytes,
};
use leasehold_os::read_clock;
use leasehold_protocol::prefetch::prefetch_address;
use leasehold_protocol::wire::{ExecutorResponse, Hello, append_value};
use leasehold_protocol::{ChainId, Error, Time};
use mio::net::TcpStream;

use super::busy_notices::StreamOutput;
use super::congestion::CongestionMeter;
use super::write_thread::{MAX_WRITE_BYTES, WriteThread};
use crate::engine::{ConnectionId, Engine};

/// How long a disconnected client may take to read its last messages.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);
/// Above this much unsent output, nothing is read. Otherwise pings could grow it without bound.
const MAX_UNSENT_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The client's `Hello` has not arrived.
    Handshake,
    Open(ConnectionId),
    /// The rest of the output is sent and input is discarded until the client closes its side.
    /// Closing a socket with unread input would reset it, and could destroy the reason.
    Closing,
}

/// At most one thread writes to a socket at a time, which keeps its bytes in order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writer {
    EventLoop,
    /// With `is_awaited`, the loop has more to write afterwards.
    WriteThread {
        is_awaited: bool,
    },
}

/// What a client's methods share with those of all others.
pub(super) struct Context {
    pub engine: Engine,
    pub chain_id: ChainId,
    /// Its length limits what one client receives in one turn.
    pub read_buffer: Box<[u8]>,
    pub write_buffer: Vec<u8>,
    /// The last reading of the clock.
    pub now: Time,
    /// The time in the engine since the last report of busy time.
    pub engine_time: Duration,
}

pub(super) struct Client {
    socket: Arc<TcpStream>,
    writer: Writer,
    codec: Codec,
    phase: Phase,
    /// Output that the socket did not accept, from `unsent_offset` on.
    unsent: Vec<u8>,
    unsent_offset: usize,
    /// The socket may have input for which no event will come.
    pub is_readable: bool,
    /// The client has closed its side, so a short read does not mean that the input is exhausted.
    pub is_read_closed: bool,
    pub is_queued: bool,
    /// When the handshake, the incomplete frame or the closing times out.
    deadline: Time,
    congestion: CongestionMeter,
    /// The share of this client in the event loop's total.
    pub accounted_bytes: usize,
    pub permit: ConnectionPermit,
}

impl Client {
    pub fn new(socket: TcpStream, codec: Codec, permit: ConnectionPermit, now: Time) -> Self {
        Self {
            socket: Arc::new(socket),
            writer: Writer::EventLoop,
            codec,
            phase: Phase::Handshake,
            unsent: Vec::new(),
            unsent_offset: 0,
            is_readable: false,
            is_read_closed: false,
            is_queued: false,
            deadline: now + HANDSHAKE_TIMEOUT,
            congestion: CongestionMeter::default(),
            accounted_bytes: 0,
            permit,
        }
    }

    pub fn get_connection(&self) -> Option<ConnectionId> {
        match self.phase {
            Phase::Open(id) => Some(id),
            Phase::Handshake | Phase::Closing => None,
        }
    }

    pub fn can_read(&self, engine: &Engine) -> bool {
        self.is_readable && !self.is_paused(engine)
    }

    fn is_paused(&self, engine: &Engine) -> bool {
        self.unsent.len() > MAX_UNSENT_BYTES
            || self.get_connection().is_some_and(|id| !engine.is_accepting_input(id))
    }

    pub fn has_unsent_output(&self) -> bool {
        !self.unsent.is_empty() || self.writer != Writer::EventLoop
    }

    /// Returns `None` while earlier output is unsent.
    pub fn lend_output(&mut self, index: usize) -> Option<StreamOutput> {
        (!self.has_unsent_output())
            .then(|| StreamOutput::take_from(index, &self.socket, &mut self.codec))
    }

    pub fn restore_output(&mut self, output: StreamOutput) {
        (self.codec, self.unsent) = (output.codec, output.unsent);
    }

    pub fn borrow_socket(&self) -> std::os::fd::BorrowedFd<'_> {
        std::os::fd::AsFd::as_fd(&*self.socket)
    }

    pub fn prefetch_socket(&self) {
        prefetch_address(Arc::as_ptr(&self.socket).cast());
    }

    pub fn get_buffered_bytes(&self, engine: &Engine) -> usize {
        let engine_bytes = self.get_connection().map_or(0, |id| engine.get_buffered_bytes(id));
        self.unsent.capacity() + self.codec.get_buffered_bytes() + engine_bytes
    }

    /// Reads once, and handles the payloads. An error means that the connection is over.
    pub fn read_input(&mut self, context: &mut Context) -> io::Result<()> {
        let length = match read_bytes(&self.socket, &mut context.read_buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(length) => length,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // The self-fence needs a reading from after the input was received.
        context.now = read_clock();
        let is_full = length == context.read_buffer.len();
        self.is_readable = is_full || (length > 0 && self.is_read_closed);
        let queue_delay = if is_full {
            let count_unread_bytes = || Ok(rustix::io::ioctl_fionread(&self.socket)?);
            self.congestion.record_full_read(length as u64, context.now, count_unread_bytes)?
        } else {
            self.congestion.record_short_read();
            Duration::ZERO
        };
        if self.phase != Phase::Closing
            && let Err(error) = self.handle_input(context, length, queue_delay)
        {
            self.refuse_client(context, error);
        }
        context.engine_time += read_clock() - context.now;
        if let Some(id) = self.get_connection().filter(|_| length > 0) {
            context.engine.record_input(id, length, context.now);
        }
        Ok(())
    }

    fn handle_input(
        &mut self,
        context: &mut Context,
        length: usize,
        queue_delay: Duration,
    ) -> Result<(), Error> {
        let Context { engine, chain_id, read_buffer, now, .. } = context;
        let (previous_phase, mut has_progress) = (self.phase, false);
        let result =
            self.codec.decode_payloads(&read_buffer[..length], &mut self.unsent, |payload| {
                has_progress = true;
                match self.phase {
                    Phase::Open(id) => engine.handle_client_payload(id, payload, queue_delay, *now),
                    _ => {
                        Hello::decode(payload, *chain_id)?;
                        let id = engine.open_connection(*now);
                        engine.set_connection_host(id, self.permit.find_client_host().to_bits());
                        self.phase = Phase::Open(id);
                    }
                }
                Ok(())
            });
        if previous_phase == Phase::Handshake && (has_progress || result.is_err()) {
            let hello = Hello { chain_id: *chain_id, nonce: rand::random() }.encode();
            self.codec.encode_payload(&mut self.unsent, |payload| payload.extend(hello));
        }
        if self.phase != Phase::Handshake {
            if !self.codec.has_partial_payload() {
                self.deadline = Time::MAX;
            } else if has_progress || self.deadline == Time::MAX {
                self.deadline = *now + FRAME_TIMEOUT;
            } else {
                let extension = compute_frame_extension(length);
                self.deadline = (self.deadline + extension).min(*now + FRAME_TIMEOUT);
            }
        }
        result
    }

    /// Ends the output with `Disconnect`, and starts closing.
    fn refuse_client(&mut self, context: &mut Context, error: Error) {
        match self.phase {
            Phase::Open(id) => context.engine.disconnect_client(id, error),
            Phase::Handshake => {
                let message = ExecutorResponse::Disconnect(Box::new(error));
                self.codec
                    .encode_payload(&mut self.unsent, |output| append_value(output, &message));
                (self.phase, self.deadline) = (Phase::Closing, context.now + HANDSHAKE_TIMEOUT);
            }
            Phase::Closing => {}
        }
    }

    /// Sends what the socket accepts, or passes it to `thread` with this client's index. An error
    /// means that the connection is over.
    pub fn write_output(
        &mut self,
        context: &mut Context,
        thread: Option<(&mut WriteThread, usize)>,
    ) -> io::Result<()> {
        if let Writer::WriteThread { is_awaited } = &mut self.writer {
            *is_awaited = true;
            return Ok(());
        }
        let Context { engine, write_buffer, now, .. } = context;
        if let Phase::Open(id) = self.phase
            && engine.is_disconnecting(id)
        {
            self.codec
                .encode_payload(&mut self.unsent, |output| engine.take_output(id, *now, output));
            engine.close_connection(id);
            (self.phase, self.deadline) = (Phase::Closing, *now + LINGER_TIMEOUT);
        }
        if !self.unsent.is_empty() {
            self.unsent_offset += write_bytes(&self.socket, &self.unsent[self.unsent_offset..])?;
            if self.unsent_offset < self.unsent.len() {
                return Ok(());
            }
            (self.unsent, self.unsent_offset) = (Vec::new(), 0);
        }
        match self.phase {
            Phase::Open(id) => {
                let has_input = || rustix::io::ioctl_fionread(&self.socket) != Ok(0);
                engine.check_unread_input(id, *now, has_input);
                write_buffer.clear();
                self.codec
                    .encode_payload(write_buffer, |output| engine.take_output(id, *now, output));
                if let Some((thread, index)) = thread
                    && (1..=MAX_WRITE_BYTES).contains(&write_buffer.len())
                {
                    thread.add_write(self.socket.clone(), index, write_buffer);
                    self.writer = Writer::WriteThread { is_awaited: false };
                    return Ok(());
                }
                let length = write_bytes(&self.socket, write_buffer)?;
                self.unsent.extend_from_slice(&write_buffer[length..]);
                Ok(())
            }
            Phase::Closing => self.socket.shutdown(Shutdown::Write),
            Phase::Handshake => Ok(()),
        }
    }

    /// Takes the result of a write on the other thread. Returns whether `write_output` must follow.
    pub fn finish_write(&mut self, socket: &Arc<TcpStream>, remainder: &[u8]) -> bool {
        if !Arc::ptr_eq(socket, &self.socket) {
            return false;
        }
        // A pong, for example, may have been queued meanwhile.
        self.unsent.splice(..0, remainder.iter().copied());
        let writer = std::mem::replace(&mut self.writer, Writer::EventLoop);
        writer == Writer::WriteThread { is_awaited: true } || self.has_unsent_output()
    }

    /// Returns whether the connection must be dropped.
    pub fn check_timeout(&mut self, context: &mut Context) -> bool {
        if context.now < self.deadline || self.get_connection().is_none() {
            return context.now >= self.deadline;
        }
        if self.is_readable {
            // The rest of the frame may be waiting for the executor.
            self.deadline = context.now + FRAME_TIMEOUT;
        } else {
            let reason = format!(
                "a frame was not complete after {FRAME_TIMEOUT:?}, plus 1 s for each {MIN_FRAME_BYTES_PER_S} bytes"
            );
            self.refuse_client(context, Error::Malformed(reason));
        }
        false
    }
}

/// Makes the system call directly, as `write_bytes` does.
fn read_bytes(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
    Ok(rustix::net::recv(socket, buffer, rustix::net::RecvFlags::empty())?.0)
}

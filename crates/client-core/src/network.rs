//! The connections' handshake, framing and buffers.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::limits::MAX_RESPONSE_FRAME_BYTES;
use leasehold_protocol::wire::{FRAME_HEADER_BYTES, Hello, append_frame, append_value, take_frame};
use leasehold_protocol::{ChainId, Error, LeaseId, NodeIndex, Time};
use serde::Serialize;
use slotmap::SlotMap;

/// Messages share a frame up to this size, so that a server can start on a burst early.
const FRAME_TARGET_BYTES: usize = 16 * 1024;
/// A buffer that a burst enlarged beyond this size is freed.
const RETAINED_BUFFER_BYTES: usize = 1024 * 1024;
const MAX_HELLO_BYTES: usize = 1024;
/// An incomplete frame of this size is a download. A smaller one may be a heartbeat in two parts.
const MIN_DOWNLOAD_BYTES: u32 = 1024;
/// A download counts once it has lasted this long, so that those of a fast link never do.
const MIN_DOWNLOAD_TIME: Duration = Duration::from_millis(40);
/// A transfer makes no progress after a gap of twice its duration so far, within these bounds. The
/// upper one is the time of a TLS record at 4 KiB/s, and a margin.
const MIN_TRANSFER_GAP: Duration = Duration::from_millis(500);
const MAX_TRANSFER_GAP: Duration = Duration::from_secs(5);

slotmap::new_key_type! {
    /// Identifies one byte stream. It is never reused.
    pub struct ConnectionId;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    Ledger(NodeIndex),
    Executor {
        lease: LeaseId,
        address: String,
    },
    /// Its address.
    Relay(String),
    /// The address of one that a ledger node has named. Other archives are `Ledger`s.
    Archive(String),
}

/// How a client reaches the cluster, which decides the address that it uses for an executor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressScope {
    /// It is a node, and ignores public addresses.
    Peer,
    /// It lists the ledger nodes, and ignores the public addresses that are paths.
    Direct,
    /// Each of its connections to the ledger may reach any node, through one URL.
    Proxy,
}

/// What the core needs from its driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a stream. The driver reports a failure with `Core::handle_disconnect`.
    Connect(ConnectionId, Peer),
    /// The connection's output became non-empty. The driver calls `Core::take_output` when it can
    /// write, and may delay that to coalesce messages.
    Transmit(ConnectionId),
    Disconnect(ConnectionId),
}

impl AddressScope {
    pub(crate) fn choose_address<'a>(
        self,
        address: &'a str,
        public: &'a Option<String>,
    ) -> &'a str {
        match (self, public) {
            (Self::Proxy, Some(public)) => public,
            (Self::Direct, Some(public)) if public.as_bytes().first() != Some(&b'/') => public,
            _ => address,
        }
    }
}

pub(crate) enum Frame<'a> {
    /// The peer's first frame. An error means that it has another chain or protocol version.
    Hello(Result<(), Error>),
    Messages(&'a [u8]),
}

#[derive(Clone, Copy)]
struct Transfer {
    start_time: Time,
    progress_time: Time,
}

impl Transfer {
    fn record_progress(previous: Option<Self>, now: Time) -> Self {
        Self { start_time: previous.map_or(now, |it| it.start_time), progress_time: now }
    }

    fn get_duration(self) -> Duration {
        self.progress_time - self.start_time
    }

    fn is_progressing(self, now: Time) -> bool {
        now - self.progress_time
            < (2 * self.get_duration()).clamp(MIN_TRANSFER_GAP, MAX_TRANSFER_GAP)
    }
}

struct Connection {
    /// `None` for an executor or a relay.
    node: Option<NodeIndex>,
    has_hello: bool,
    output: Vec<u8>,
    /// The driver gets no output meanwhile.
    is_held: bool,
    /// The offset of the frame in `output` that can take more messages.
    open_frame: Option<usize>,
    /// An incomplete frame.
    input: Vec<u8>,
    /// A period in which every input ended inside a large frame.
    download: Option<Transfer>,
    /// A period in which a ledger node reported the arrival of incomplete frames.
    upload: Option<Transfer>,
}

pub(crate) struct Network {
    pub chain_id: ChainId,
    pub scope: AddressScope,
    connections: SlotMap<ConnectionId, Connection>,
    pub actions: VecDeque<Action>,
}

impl Network {
    pub fn new(chain_id: ChainId) -> Self {
        let scope = AddressScope::Direct;
        Self { chain_id, scope, connections: SlotMap::default(), actions: VecDeque::new() }
    }

    pub fn connect(&mut self, peer: Peer) -> ConnectionId {
        self.connect_node(peer, None)
    }

    /// `node` is the index of a ledger node or of an archive.
    pub fn connect_node(&mut self, peer: Peer, node: Option<NodeIndex>) -> ConnectionId {
        // Only a server's nonce is a challenge, so a client's needs no randomness.
        let hello = Hello { chain_id: self.chain_id, nonce: [0; 16] };
        let mut output = Vec::new();
        append_frame(&mut output, |payload| payload.extend(hello.encode()));
        let id = self.connections.insert(Connection {
            node,
            has_hello: false,
            output,
            is_held: false,
            open_frame: None,
            input: Vec::new(),
            download: None,
            upload: None,
        });
        self.actions.extend([Action::Connect(id, peer), Action::Transmit(id)]);
        id
    }

    pub fn disconnect(&mut self, id: ConnectionId) {
        if self.connections.remove(id).is_some() {
            self.actions.push_back(Action::Disconnect(id));
        }
    }

    pub fn get_node(&self, id: ConnectionId) -> Option<NodeIndex> {
        self.connections.get(id)?.node
    }

    pub fn is_established(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|connection| connection.has_hello)
    }

    /// Returns whether large frames are arriving slowly but steadily. Responses wait behind them,
    /// so that time counts toward no timeout.
    pub fn is_downloading(&self, id: ConnectionId, now: Time) -> bool {
        let download = self.connections.get(id).and_then(|connection| connection.download);
        download.is_some_and(|it| it.get_duration() >= MIN_DOWNLOAD_TIME && it.is_progressing(now))
    }

    /// Returns how much of an incomplete frame has arrived.
    pub fn count_input_bytes(&self, id: ConnectionId) -> usize {
        self.connections.get(id).map_or(0, |connection| connection.input.len())
    }

    /// Returns whether large frames are reaching the peer slowly but steadily.
    pub fn is_uploading(&self, id: ConnectionId, now: Time) -> bool {
        let upload = self.connections.get(id).and_then(|connection| connection.upload);
        upload.is_some_and(|upload| upload.is_progressing(now))
    }

    pub fn record_upload(&mut self, id: ConnectionId, now: Time) {
        if let Some(Connection { upload, .. }) = self.connections.get_mut(id) {
            let previous = upload.filter(|it| now - it.progress_time < MAX_TRANSFER_GAP);
            *upload = Some(Transfer::record_progress(previous, now));
        }
    }

    #[inline]
    pub fn send(&mut self, id: ConnectionId, message: &impl Serialize) {
        self.append_message(id, |output| append_value(output, message));
    }

    pub fn send_encoded(&mut self, id: ConnectionId, message: &[u8]) {
        self.append_message(id, |output| output.extend_from_slice(message));
    }

    #[inline]
    fn append_message(&mut self, id: ConnectionId, encode: impl FnOnce(&mut Vec<u8>)) {
        let Some(Connection { output, open_frame, is_held, .. }) = self.connections.get_mut(id)
        else {
            return;
        };
        if output.is_empty() && !*is_held {
            self.actions.push_back(Action::Transmit(id));
        }
        let frame_start = open_frame.unwrap_or_else(|| {
            output.extend([0; FRAME_HEADER_BYTES]);
            output.len() - FRAME_HEADER_BYTES
        });
        let message_start = output.len();
        encode(output);
        let payload_start = frame_start + FRAME_HEADER_BYTES;
        if message_start > payload_start && output.len() - message_start > FRAME_TARGET_BYTES {
            // A message of the maximum size fits the frame limit only by itself.
            let length = (output.len() - message_start) as u32;
            output.splice(message_start..message_start, length.to_le_bytes());
            *open_frame = None;
            return;
        }
        let length = output.len() - payload_start;
        output[frame_start..payload_start].copy_from_slice(&(length as u32).to_le_bytes());
        *open_frame = (length < FRAME_TARGET_BYTES).then_some(frame_start);
    }

    /// Returns whether that changes anything.
    pub fn set_held(&mut self, id: ConnectionId, is_held: bool) -> bool {
        let Some(connection) = self.connections.get_mut(id).filter(|it| it.is_held != is_held)
        else {
            return false;
        };
        connection.is_held = is_held;
        if self.has_output(id) {
            self.actions.push_back(Action::Transmit(id));
        }
        true
    }

    pub fn has_output(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|it| !it.is_held && !it.output.is_empty())
    }

    pub fn take_output(&mut self, id: ConnectionId, buffer: &mut Vec<u8>) {
        clear_buffer(buffer);
        if let Some(connection) = self.connections.get_mut(id).filter(|it| !it.is_held) {
            std::mem::swap(buffer, &mut connection.output);
            connection.open_frame = None;
        }
    }

    /// Removes the connection's incomplete frame, so that the caller can borrow messages from it.
    pub fn take_input(&mut self, id: ConnectionId) -> Option<Vec<u8>> {
        self.connections.get_mut(id).map(|connection| std::mem::take(&mut connection.input))
    }

    /// Stores the incomplete frame that remains after an input at `now`. Returns whether that
    /// input continued a slow download.
    pub fn restore_input(&mut self, id: ConnectionId, mut input: Vec<u8>, now: Time) -> bool {
        let Some(connection) = self.connections.get_mut(id) else { return false };
        let frame_bytes = input.first_chunk().map_or(0, |header| u32::from_le_bytes(*header));
        let download = Transfer::record_progress(connection.download, now);
        connection.download = (frame_bytes >= MIN_DOWNLOAD_BYTES).then_some(download);
        if input.is_empty() {
            clear_buffer(&mut input);
        }
        connection.input = input;
        download.get_duration() >= MIN_DOWNLOAD_TIME
    }

    /// Removes the next complete frame from `input`.
    pub fn take_frame<'a>(
        &mut self,
        id: ConnectionId,
        input: &mut &'a [u8],
    ) -> Result<Option<Frame<'a>>, Error> {
        let Some(connection) = self.connections.get_mut(id) else { return Ok(None) };
        if connection.has_hello {
            return Ok(take_frame(input, MAX_RESPONSE_FRAME_BYTES)?.map(Frame::Messages));
        }
        Ok(take_frame(input, MAX_HELLO_BYTES)?.map(|payload| {
            let result = Hello::decode(payload, self.chain_id).map(drop);
            connection.has_hello = result.is_ok();
            Frame::Hello(result)
        }))
    }
}

fn clear_buffer(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > RETAINED_BUFFER_BYTES {
        *buffer = Vec::new();
    }
}

//! Connections between ledger nodes.
//!
//! A voter sends to another voter on connections that it opens. A replica opens connections to the
//! voters, which answer on them, so voters need no list of replicas. A message without a
//! connection, or beyond a full queue, is dropped.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::Message;
use leasehold_net::{Connector, FrameReader, Listener, Stream, write_frame};
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::{append_value, decode_messages, decode_value, encode_value};
use leasehold_protocol::{ChainId, NodeIndex};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, ReadHalf, WriteHalf};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::files::lock;
use crate::raft_thread::InputSender;
use crate::snapshot::SnapshotStore;

const PEER_MAGIC: [u8; 4] = *b"LSHP";
const PEER_VERSION: u16 = 1;
const MAX_HELLO_BYTES: usize = 256;
const MAX_FRAME_BYTES: usize = 256 << 20;
/// Queued messages join one frame until it has this size.
const FRAME_BATCH_BYTES: usize = 64 << 10;
const QUEUE_LENGTH: usize = 1024;
/// An append is dropped behind this many messages, because Raft repeats it anyway.
const APPEND_QUEUE_LENGTH: usize = 64;
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Lane {
    Control,
    Bulk,
    Snapshot,
}

impl Lane {
    /// A silent connection is replaced, because TCP's backoff would outlast a healed partition.
    pub(crate) fn get_timeout(self) -> Duration {
        Duration::from_secs(match self {
            Self::Control => 2,
            Self::Bulk => 5,
            Self::Snapshot => 10,
        })
    }
}

/// Each side's first frame, after `PEER_MAGIC` and `PEER_VERSION`.
#[derive(Serialize, Deserialize)]
struct Hello {
    chain_id: ChainId,
    node: NodeIndex,
    lane: Lane,
}

pub(crate) struct Connection {
    pub(crate) reader: FrameReader<ReadHalf<Stream>>,
    pub(crate) writer: WriteHalf<Stream>,
}

impl Connection {
    fn new(stream: Stream) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self { reader: FrameReader::new(reader, MAX_HELLO_BYTES), writer }
    }
}

pub(crate) async fn read_frame(
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    lane: Lane,
) -> io::Result<Bytes> {
    let frame = timeout(lane.get_timeout(), reader.read_frame()).await??;
    frame.ok_or_else(|| io::Error::other("the peer closed the connection"))
}

pub(crate) struct Transport {
    pub(crate) node: NodeIndex,
    pub(crate) chain_id: ChainId,
    pub(crate) voter_addresses: Vec<String>,
    pub(crate) connector: Connector,
    pub(crate) inputs: InputSender,
    pub(crate) snapshots: SnapshotStore,
    pub(crate) bulk_runtime: Handle,
    pub(crate) queues: Mutex<HashMap<(NodeIndex, Lane), mpsc::Sender<Message>>>,
}

impl Transport {
    pub(crate) fn send(&self, to: NodeIndex, message: Message) {
        let lane = if message.is_bulk() { Lane::Bulk } else { Lane::Control };
        if let Some(queue) = lock(&self.queues).get(&(to, lane))
            && (!message.is_append() || QUEUE_LENGTH - queue.capacity() < APPEND_QUEUE_LENGTH)
        {
            drop(queue.try_send(message));
        }
    }

    pub(crate) fn spawn_tasks(self: &Arc<Self>, control_runtime: &Handle, listener: Listener) {
        control_runtime.spawn(self.clone().accept_peers(listener));
        for voter in (0..VOTER_COUNT as NodeIndex).filter(|voter| *voter != self.node) {
            control_runtime.spawn(self.clone().maintain_connection(voter, Lane::Control));
            self.bulk_runtime.spawn(self.clone().maintain_connection(voter, Lane::Bulk));
        }
    }

    async fn maintain_connection(self: Arc<Self>, voter: NodeIndex, lane: Lane) {
        let mut logged_error = String::new();
        loop {
            let error = match self.connect(voter, lane).await {
                Ok(connection) => {
                    logged_error.clear();
                    self.exchange_messages(connection, voter, lane, true).await
                }
                Err(error) => error,
            };
            if lane == Lane::Control && logged_error != error.to_string() {
                tracing::warn!(peer = voter, %error, "no connection to a voter");
                logged_error = error.to_string();
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    pub(crate) async fn connect(&self, voter: NodeIndex, lane: Lane) -> io::Result<Connection> {
        let address = (self.voter_addresses.get(usize::from(voter)))
            .ok_or_else(|| io::Error::other(format!("node {voter} is not a voter")))?;
        let mut connection = Connection::new(self.connector.connect(address).await?);
        write_frame(&mut connection.writer, &self.encode_hello(lane)).await?;
        let hello = self.decode_hello(&read_frame(&mut connection.reader, Lane::Control).await?)?;
        if hello.node != voter {
            return Err(io::Error::other(format!(
                "the node at {address} has index {}, not {voter}",
                hello.node
            )));
        }
        connection.reader.set_max_frame_bytes(MAX_FRAME_BYTES);
        Ok(connection)
    }

    async fn accept_peers(self: Arc<Self>, mut listener: Listener) {
        loop {
            let (stream, address) = listener.accept().await;
            let transport = self.clone();
            tokio::spawn(async move {
                if let Err(error) = transport.serve_peer(stream).await {
                    tracing::debug!(%address, %error, "a peer connection ended");
                }
            });
        }
    }

    async fn serve_peer(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let mut connection = Connection::new(stream);
        let frame = read_frame(&mut connection.reader, Lane::Control).await?;
        // The answer precedes the check, so that the peer can report a mismatch.
        write_frame(&mut connection.writer, &self.encode_hello(Lane::Control)).await?;
        let Hello { node, lane, .. } = self.decode_hello(&frame)?;
        connection.reader.set_max_frame_bytes(MAX_FRAME_BYTES);
        if lane == Lane::Snapshot {
            let runtime = self.bulk_runtime.clone();
            return runtime.spawn_blocking(move || self.send_snapshot(connection)).await?;
        }
        let is_replica = usize::from(node) >= VOTER_COUNT;
        let runtime =
            if lane == Lane::Control { Handle::current() } else { self.bulk_runtime.clone() };
        let exchange =
            async move { self.exchange_messages(connection, node, lane, is_replica).await };
        Err(runtime.spawn(exchange).await?)
    }

    fn encode_hello(&self, lane: Lane) -> Vec<u8> {
        let hello = Hello { chain_id: self.chain_id, node: self.node, lane };
        encode_value(&(PEER_MAGIC, PEER_VERSION.to_le_bytes(), hello))
    }

    fn decode_hello(&self, frame: &[u8]) -> io::Result<Hello> {
        let (version, fields) = (frame.strip_prefix(&PEER_MAGIC))
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| io::Error::other("the first frame is not a peer handshake"))?;
        let version = u16::from_le_bytes(*version);
        if version != PEER_VERSION {
            return Err(io::Error::other(format!(
                "the peer has protocol version {version}, and this program has {PEER_VERSION}"
            )));
        }
        let hello: Hello = decode_value(fields).map_err(io::Error::other)?;
        if hello.chain_id != self.chain_id {
            let message = format!("the peer is on chain {}, not {}", hello.chain_id, self.chain_id);
            return Err(io::Error::other(message));
        }
        Ok(hello)
    }

    /// Returns why the connection ended. Unless `is_outgoing`, it sends only keepalives.
    async fn exchange_messages(
        &self,
        Connection { mut reader, mut writer }: Connection,
        peer: NodeIndex,
        lane: Lane,
        is_outgoing: bool,
    ) -> io::Error {
        let (sender, mut queue) = mpsc::channel(QUEUE_LENGTH);
        if is_outgoing {
            lock(&self.queues).insert((peer, lane), sender.clone());
        }
        let Err(error) = tokio::select! {
            result = self.receive_messages(&mut reader, peer, lane) => result,
            result = send_messages(&mut writer, &mut queue) => result,
        };
        lock(&self.queues).retain(|_, registered| !registered.same_channel(&sender));
        error
    }

    async fn receive_messages(
        &self,
        reader: &mut FrameReader<ReadHalf<Stream>>,
        peer: NodeIndex,
        lane: Lane,
    ) -> io::Result<std::convert::Infallible> {
        loop {
            let frame = read_frame(reader, lane).await?;
            for message in decode_messages(&frame) {
                self.inputs.send_message(peer, message.map_err(io::Error::other)?);
            }
        }
    }
}

/// An empty frame is a keepalive.
async fn send_messages(
    writer: &mut WriteHalf<Stream>,
    queue: &mut mpsc::Receiver<Message>,
) -> io::Result<std::convert::Infallible> {
    let mut frame = Vec::new();
    loop {
        frame.clear();
        let mut next = timeout(KEEPALIVE_INTERVAL, queue.recv()).await.ok().flatten();
        while let Some(message) = next {
            append_value(&mut frame, &message);
            next = (frame.len() < FRAME_BATCH_BYTES).then(|| queue.try_recv().ok()).flatten();
        }
        write_frame(writer, &frame).await?;
    }
}

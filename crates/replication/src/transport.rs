//! Connections between ledger nodes.
//!
//! A voter sends to another voter on connections that it opens. A replica opens connections to the
//! voters, which answer on them, so voters need no list of replicas. A message without a
//! connection, or beyond a full queue, is dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use leasehold_consensus::{Message, Routes, SnapshotKind};
use leasehold_net::{Connector, FrameReader, Listener, NodeIdentity, Stream, write_frame};
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::decode_messages;
use leasehold_protocol::{ChainId, NodeIndex, StateHash, VersionRange};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, ReadHalf, WriteHalf};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::files::lock;
use crate::handshake::{Hello, Mismatch};
use crate::raft_thread::{Input, InputSender};
use crate::send_queue::{Queue, create_queue};
use crate::snapshot::SnapshotStore;
use crate::snapshot_stream::OutgoingStream;
use crate::snapshot_transfer::PartialFetch;
use crate::versions::Versions;
use crate::{StateReceiver, StateSource};

const MAX_HELLO_BYTES: usize = 256;
const MAX_FRAME_BYTES: usize = 256 << 20;
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    Control,
    Bulk,
    Snapshot(SnapshotKind),
}

impl Lane {
    /// A silent connection is replaced, because TCP's backoff would outlast a healed partition.
    fn get_timeout(self) -> Duration {
        Duration::from_secs(match self {
            Self::Control => 2,
            Self::Bulk => 5,
            Self::Snapshot(_) => 10,
        })
    }
}

pub(crate) struct Connection {
    pub(crate) reader: FrameReader<ReadHalf<Stream>>,
    pub(crate) writer: WriteHalf<Stream>,
    limits_segments: Arc<AtomicBool>,
}

impl Connection {
    fn new(mut stream: Stream) -> Self {
        let limits_segments = Arc::<AtomicBool>::default();
        stream.set_segment_limit(limits_segments.clone());
        let (reader, writer) = tokio::io::split(stream);
        Self { reader: FrameReader::new(reader, MAX_HELLO_BYTES), writer, limits_segments }
    }

    async fn read_hello(&mut self) -> io::Result<Bytes> {
        timeout(Lane::Control.get_timeout(), read_frame(&mut self.reader, || {})).await?
    }

    /// From now on only silence times out: a large frame on a slow link can take any time.
    fn complete_handshake(&mut self, lane: Lane) {
        self.reader.set_max_frame_bytes(MAX_FRAME_BYTES);
        self.reader.set_idle_timeout(lane.get_timeout());
    }
}

pub(crate) async fn read_frame(
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    report_progress: impl FnMut(),
) -> io::Result<Bytes> {
    let frame = reader.read_frame_with_progress(report_progress).await?;
    frame.ok_or_else(|| io::Error::other("the peer closed the connection"))
}

pub(crate) struct Transport {
    pub(crate) node: NodeIndex,
    pub(crate) chain_id: ChainId,
    pub(crate) first_state_hash: Option<StateHash>,
    /// The voters to which the last attempt to connect failed with `Mismatch`.
    pub(crate) mismatched_voters: Mutex<BTreeSet<NodeIndex>>,
    pub(crate) versions: Arc<Versions>,
    pub(crate) voter_addresses: Vec<String>,
    pub(crate) connector: Connector,
    pub(crate) inputs: InputSender,
    pub(crate) snapshots: SnapshotStore,
    /// The interrupted transfer, until the next fetch or restart point.
    pub(crate) partial_fetch: Mutex<Option<PartialFetch>>,
    pub(crate) bulk_runtime: Handle,
    /// The latest state that each peer has requested, while its transfer can continue.
    pub(crate) outgoing_streams: Mutex<BTreeMap<NodeIndex, Weak<OutgoingStream>>>,
    pub(crate) state_source: StateSource,
    pub(crate) state_receiver: StateReceiver,
    pub(crate) routes: Mutex<Routes<(NodeIndex, Lane), Queue>>,
}

impl Transport {
    pub(crate) fn send(&self, to: NodeIndex, message: Message) {
        let lane = if message.is_bulk() { Lane::Bulk } else { Lane::Control };
        if let Some(queue) = lock(&self.routes).find_connection(&(to, lane)) {
            queue.push_message(message);
        }
    }

    /// Returns the callback for the parts of one transfer. A short transfer is never reported.
    pub(crate) fn create_progress_reporter(&self, peer: NodeIndex) -> impl FnMut() {
        let mut last_time = None;
        move || {
            let now = Instant::now();
            if now - *last_time.get_or_insert(now) >= PROGRESS_INTERVAL {
                last_time = Some(now);
                self.inputs.send(Input::Receiving(peer));
            }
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
            let result = self.connect(voter, lane).await;
            if lane == Lane::Control {
                self.record_mismatch(voter, result.as_ref().err());
            }
            let error = match result {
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

    /// Stops this node once a majority of the voters has another genesis or version.
    fn record_mismatch(&self, voter: NodeIndex, error: Option<&io::Error>) {
        let mismatch = error.and_then(|error| error.get_ref()?.downcast_ref::<Mismatch>());
        let mut voters = lock(&self.mismatched_voters);
        let Some(mismatch) = mismatch else {
            voters.remove(&voter);
            return;
        };
        if voters.insert(voter) && voters.len() > VOTER_COUNT / 2 {
            self.inputs.send(Input::Failure(io::Error::other(mismatch.describe_failure(&voters))));
        }
    }

    pub(crate) async fn connect(&self, voter: NodeIndex, lane: Lane) -> io::Result<Connection> {
        let address = (self.voter_addresses.get(usize::from(voter)))
            .ok_or_else(|| io::Error::other(format!("node {voter} is not a voter")))?;
        let hello = self.create_hello(lane);
        let stream = self.connector.connect_to_node(address, NodeIdentity::Ledger(voter)).await?;
        let mut connection = Connection::new(stream);
        write_frame(&mut connection.writer, &hello.encode()).await?;
        let peer = Hello::decode(&connection.read_hello().await?)?;
        if peer.node != voter {
            return Err(io::Error::other(format!(
                "the node at {address} has index {}, not {voter}",
                peer.node
            )));
        }
        hello.check_peer(&peer)?;
        connection.complete_handshake(lane);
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

    async fn serve_peer(self: Arc<Self>, mut stream: Stream) -> io::Result<()> {
        let (certificate, permit) = (stream.get_peer_certificate(), stream.take_permit());
        let mut connection = Connection::new(stream);
        let frame = connection.read_hello().await?;
        let hello = self.create_hello(Lane::Control);
        // The answer precedes the checks, so that the peer can report a mismatch.
        write_frame(&mut connection.writer, &hello.encode()).await?;
        let peer @ Hello { node, lane, .. } = Hello::decode(&frame)?;
        // With TLS, the listener admits no connection without a certificate.
        if let Some(certificate) = &certificate {
            NodeIdentity::Ledger(node).check_certificate(certificate)?;
        }
        hello.check_peer(&peer)?;
        // Otherwise replicas could fill the listener, or their host's share, and lock voters out.
        drop(permit);
        connection.complete_handshake(lane);
        // Every other node opens a control connection to a voter.
        let _announcement =
            (lane == Lane::Control).then(|| self.versions.announce_peer(node, peer.versions));
        if let Lane::Snapshot(kind) = lane {
            let runtime = self.bulk_runtime.clone();
            return runtime
                .spawn_blocking(move || self.send_snapshot(connection, node, kind))
                .await?;
        }
        let is_replica = usize::from(node) >= VOTER_COUNT;
        let runtime =
            if lane == Lane::Control { Handle::current() } else { self.bulk_runtime.clone() };
        let exchange =
            async move { self.exchange_messages(connection, node, lane, is_replica).await };
        Err(runtime.spawn(exchange).await?)
    }

    fn create_hello(&self, lane: Lane) -> Hello {
        let Self { chain_id, node, first_state_hash, .. } = *self;
        let active_version = self.versions.active_version.load(Ordering::Relaxed);
        let versions = VersionRange::SUPPORTED;
        Hello { chain_id, node, lane, first_state_hash, versions, active_version }
    }

    /// Returns why the connection ended. Unless `is_outgoing`, it sends only keepalives.
    async fn exchange_messages(
        &self,
        Connection { mut reader, mut writer, limits_segments }: Connection,
        peer: NodeIndex,
        lane: Lane,
        is_outgoing: bool,
    ) -> io::Error {
        let (sender, receiver) = create_queue();
        if is_outgoing {
            lock(&self.routes).add_connection((peer, lane), sender.clone());
        }
        let Err(error) = tokio::select! {
            result = self.receive_messages(&mut reader, peer, lane, &sender) => result,
            result = receiver.send_messages(&mut writer, &limits_segments) => result,
        };
        lock(&self.routes).remove_connection(&(peer, lane), &sender);
        error
    }

    async fn receive_messages(
        &self,
        reader: &mut FrameReader<ReadHalf<Stream>>,
        peer: NodeIndex,
        lane: Lane,
        queue: &Queue,
    ) -> io::Result<std::convert::Infallible> {
        loop {
            let frame = read_frame(reader, self.create_progress_reporter(peer)).await?;
            lock(&self.routes).record_frame(&(peer, lane), queue);
            for message in decode_messages(&frame) {
                self.inputs.send_message(peer, message.map_err(io::Error::other)?);
            }
        }
    }
}

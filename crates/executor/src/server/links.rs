//! Connections to the voters. The engine decides when to open one and what to send.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use leasehold_config::ExecutorConfig;
use leasehold_net::{ClientConnection, Connector, NodeIdentity, find_protocol_error, write_frame};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, decode_messages, encode_value};
use leasehold_protocol::{ChainId, Error, NodeIndex, Time};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::mismatches::Mismatches;
use super::{Event, EventSender};
use crate::engine::TCP_PROBE_TIMEOUT;

/// Far above the requests of the blocks in which a commit is valid.
const REQUEST_QUEUE_LENGTH: usize = 4096;

pub(super) enum LinkEvent {
    Connected { nonce: [u8; 16], peer_address: SocketAddr },
    Response(LedgerResponse),
    Disconnected,
}

struct Link {
    generation: u64,
    requests: mpsc::Sender<LedgerRequest>,
    task: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(super) struct Links {
    addresses: Vec<String>,
    links: Vec<Option<Link>>,
    chain_id: ChainId,
    connector: Connector,
    runtime: Handle,
    sender: EventSender,
    mismatches: Mismatches,
    last_generation: u64,
    limits_segments: Arc<AtomicBool>,
}

impl Links {
    pub fn new(
        config: &ExecutorConfig,
        connector: Connector,
        runtime: Handle,
        sender: EventSender,
        mismatches: Mismatches,
    ) -> Self {
        Self {
            addresses: config.voters.clone(),
            links: config.voters.iter().map(|_| None).collect(),
            chain_id: config.chain_id,
            connector,
            runtime,
            sender,
            mismatches,
            last_generation: 0,
            limits_segments: Arc::default(),
        }
    }

    /// Applies to the bytes that any link writes from now on.
    pub fn set_segment_limit(&self, is_enabled: bool) {
        self.limits_segments.store(is_enabled, Ordering::Relaxed);
    }

    /// Events of a replaced connection must not reach the engine.
    pub fn is_current(&self, node: NodeIndex, generation: u64) -> bool {
        self.links[usize::from(node)].as_ref().is_some_and(|link| link.generation == generation)
    }

    /// The engine treats an attempt that is skipped as one that timed out.
    pub fn connect_voter(&mut self, node: NodeIndex) {
        if self.mismatches.is_backing_off(node) {
            return;
        }
        self.last_generation += 1;
        let (requests, receiver) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let task = LinkTask {
            node,
            generation: self.last_generation,
            address: self.addresses[usize::from(node)].clone(),
            chain_id: self.chain_id,
            connector: self.connector.clone(),
            sender: self.sender.clone(),
            mismatches: self.mismatches.clone(),
            limits_segments: self.limits_segments.clone(),
        };
        let task = self.runtime.spawn(task.run_link(receiver)).abort_handle();
        self.links[usize::from(node)] =
            Some(Link { generation: self.last_generation, requests, task });
    }

    pub fn send_tcp_probe(&self, node: NodeIndex, address: SocketAddr, send_time: Time) {
        let sender = self.sender.clone();
        self.runtime.spawn(async move {
            match tokio::time::timeout(TCP_PROBE_TIMEOUT, TcpStream::connect(address)).await? {
                // A reset takes one packet, and leaves no socket in TIME_WAIT.
                Ok(socket) => socket.set_zero_linger()?,
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {}
                Err(error) => return Err(error),
            }
            sender.send_event(Event::TcpAnswer { node, send_time }).await
        });
    }

    /// Returns false if the connection was dropped because its queue is full.
    pub fn send_request(&mut self, node: NodeIndex, request: LedgerRequest) -> bool {
        let is_full = |link: &mut Link| {
            matches!(link.requests.try_send(request), Err(mpsc::error::TrySendError::Full(_)))
        };
        self.links[usize::from(node)].take_if(is_full).is_none()
    }
}

struct LinkTask {
    node: NodeIndex,
    generation: u64,
    address: String,
    chain_id: ChainId,
    connector: Connector,
    sender: EventSender,
    mismatches: Mismatches,
    limits_segments: Arc<AtomicBool>,
}

impl LinkTask {
    async fn run_link(self, requests: mpsc::Receiver<LedgerRequest>) {
        let address = &self.address;
        match self.exchange_messages(requests).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(address, %error, "cannot use a voter");
            }
            Err(error) => tracing::debug!(address, %error, "the link to a voter failed"),
            Ok(()) => {}
        }
        // This fails only if the event loop has ended.
        let _ = self.send_event(LinkEvent::Disconnected).await;
    }

    async fn exchange_messages(
        &self,
        mut requests: mpsc::Receiver<LedgerRequest>,
    ) -> io::Result<()> {
        let to_io_error = |error: Error| io::Error::new(io::ErrorKind::InvalidData, error);
        let identity = NodeIdentity::Ledger(self.node);
        let mut stream = self.connector.connect_to_node(&self.address, identity).await?;
        // The backlog of a replaced connection would share a slow link with its successor.
        stream.reset_on_close()?;
        stream.set_segment_limit(self.limits_segments.clone());
        let peer_address = stream.get_peer_address()?;
        let connection = ClientConnection::open(stream, self.chain_id).await;
        if let Some(error) = connection.as_ref().err().and_then(find_protocol_error) {
            self.mismatches.record_handshake(self.node, Some(error));
            return Ok(());
        }
        let ClientConnection { mut reader, mut writer, nonce } = connection?;
        self.mismatches.record_handshake(self.node, None);
        self.send_event(LinkEvent::Connected { nonce, peer_address }).await?;

        let write_requests = async {
            while let Some(request) = requests.recv().await {
                write_frame(&mut writer, &encode_value(&request)).await?;
            }
            Ok(())
        };
        let read_responses = async {
            while let Some(payload) = reader.read_frame().await? {
                for response in decode_messages(&payload) {
                    self.send_event(LinkEvent::Response(response.map_err(to_io_error)?)).await?;
                }
            }
            Ok(())
        };
        tokio::select! {
            result = write_requests => result,
            result = read_responses => result,
        }
    }

    async fn send_event(&self, event: LinkEvent) -> io::Result<()> {
        let &Self { node, generation, .. } = self;
        self.sender.send_event(Event::Link { node, generation, event }).await
    }
}

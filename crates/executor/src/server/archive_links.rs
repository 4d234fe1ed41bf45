//! Connections to the archives, which take the engine's recordings.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use leasehold_config::{ExecutorConfig, ReplicaAddress};
use leasehold_net::{ClientConnection, Connector, NodeIdentity, write_frame};
use leasehold_protocol::wire::{
    LedgerRequest, LedgerResponse, NodeOperation, UploadAcknowledgement, decode_value, encode_value,
};
use leasehold_protocol::{ChainId, SigningKey, Time};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};

use super::{Event, EventSender};
use crate::engine::Engine;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// An archive acknowledges every second.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Bounds the work of one step of the event loop. The acknowledgements start the next.
const PAYLOADS_PER_STEP: usize = 4;

pub(super) enum ArchiveEvent {
    /// The archive has the next index.
    Added,
    /// The engine's window bounds this queue.
    Connected(mpsc::UnboundedSender<Vec<u8>>),
    Acknowledged(UploadAcknowledgement),
    Disconnected,
}

pub(super) struct ArchiveLinks {
    /// That of each archive's connection.
    queues: Vec<Option<mpsc::UnboundedSender<Vec<u8>>>>,
    pub context: Arc<LinkContext>,
}

impl ArchiveLinks {
    pub fn start(
        config: &ExecutorConfig,
        connector: &Connector,
        runtime: &Handle,
        sender: &EventSender,
    ) -> io::Result<Self> {
        let (chain_id, key) = (config.chain_id, config.load_key()?);
        let (connector, sender) = (connector.clone(), sender.clone());
        let context =
            Arc::new(LinkContext { chain_id, key, connector, sender, outage: Notify::new() });
        for (archive_index, archive) in config.archives.iter().cloned().enumerate() {
            runtime.spawn(context.clone().run_link(archive_index, archive));
        }
        Ok(Self { queues: vec![None; config.archives.len()], context })
    }

    pub fn handle_event(
        &mut self,
        index: usize,
        event: ArchiveEvent,
        engine: &mut Engine,
        now: Time,
    ) {
        self.queues[index] = match event {
            ArchiveEvent::Added => {
                self.queues.push(None);
                return engine.add_archive();
            }
            ArchiveEvent::Acknowledged(acknowledgement) => {
                return engine.handle_archive_acknowledgement(index, acknowledgement, now);
            }
            ArchiveEvent::Connected(queue) => Some(queue),
            ArchiveEvent::Disconnected => None,
        };
        engine.set_archive_connected(index, self.queues[index].is_some());
    }

    /// Precedes the ledger's actions, so that the links' thread writes each chunk before the commit
    /// of its entries.
    pub fn send_recordings(&self, engine: &mut Engine, now: Time) {
        engine.collect_recordings(now);
        if engine.has_unarchived_chunks() && self.queues.iter().all(Option::is_none) {
            self.context.outage.notify_one();
        }
        for (index, queue) in self.queues.iter().enumerate() {
            let Some(queue) = queue else { continue };
            let payloads = std::iter::from_fn(|| engine.take_archive_payload(index, now));
            // A failure is followed by `Disconnected`.
            payloads.take(PAYLOADS_PER_STEP).for_each(|payload| _ = queue.send(payload));
        }
    }
}

pub(super) struct LinkContext {
    pub chain_id: ChainId,
    key: SigningKey,
    pub connector: Connector,
    sender: EventSender,
    /// Is notified while chunks wait and no archive is connected.
    pub outage: Notify,
}

pub(super) async fn read_response(connection: &mut ClientConnection) -> io::Result<LedgerResponse> {
    let payload = connection.reader.read_frame().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
    match decode_value(&payload).map_err(io::Error::other)? {
        LedgerResponse::Disconnect(error) => Err(io::Error::other(error)),
        response => Ok(response),
    }
}

impl LinkContext {
    /// Ends with the event loop.
    pub async fn run_link(
        self: Arc<Self>,
        index: usize,
        archive: ReplicaAddress,
    ) -> io::Result<()> {
        let (address, mut is_reported) = (&archive.address, false);
        loop {
            let opening = tokio::time::timeout(CONNECT_TIMEOUT, self.open_upload(&archive)).await;
            match opening.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(connection) => {
                    let result = self.exchange_messages(index, connection).await;
                    tracing::info!(address, ?result, "the link to an archive has closed");
                    self.send_event(index, ArchiveEvent::Disconnected).await?;
                    is_reported = false;
                }
                Err(error) if !is_reported && error.kind() != io::ErrorKind::ConnectionRefused => {
                    tracing::warn!(address, %error, "cannot use an archive");
                    is_reported = true;
                }
                Err(_) => {}
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    async fn open_upload(&self, archive: &ReplicaAddress) -> io::Result<ClientConnection> {
        match self.request_upload(&archive.address, NodeIdentity::Ledger(archive.index)).await? {
            (connection, LedgerResponse::Received { .. }) => Ok(connection),
            (_, response) => Err(io::Error::other(format!("unexpected response {response:?}"))),
        }
    }

    pub async fn request_upload(
        &self,
        address: &str,
        identity: NodeIdentity,
    ) -> io::Result<(ClientConnection, LedgerResponse)> {
        let stream = self.connector.connect_to_node(address, identity).await?;
        let mut connection = ClientConnection::open(stream, self.chain_id).await?;
        let request = LedgerRequest::sign_operation(
            &self.key,
            &connection.nonce,
            NodeOperation::UploadRecordings,
        );
        write_frame(&mut connection.writer, &encode_value(&request)).await?;
        read_response(&mut connection).await.map(|response| (connection, response))
    }

    async fn exchange_messages(
        &self,
        index: usize,
        connection: ClientConnection,
    ) -> io::Result<()> {
        let ClientConnection { mut reader, mut writer, .. } = connection;
        reader.set_idle_timeout(IDLE_TIMEOUT);
        let (queue, mut payloads) = mpsc::unbounded_channel();
        self.send_event(index, ArchiveEvent::Connected(queue)).await?;
        let write_payloads = async {
            while let Some(payload) = payloads.recv().await {
                write_frame(&mut writer, &payload).await?;
            }
            Ok(())
        };
        let read_acknowledgements = async {
            while let Some(payload) = reader.read_frame().await? {
                let acknowledgement = decode_value(&payload).map_err(io::Error::other)?;
                self.send_event(index, ArchiveEvent::Acknowledged(acknowledgement)).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = write_payloads => result,
            result = read_acknowledgements => result,
        }
    }

    pub async fn send_event(&self, index: usize, event: ArchiveEvent) -> io::Result<()> {
        self.sender.send_event(Event::Archive { index, event }).await
    }
}

//! Connections to the archives, which take the engine's recordings.

use std::io;
use std::time::Duration;

use leasehold_config::{ExecutorConfig, ReplicaAddress};
use leasehold_net::{ClientConnection, Connector, NodeIdentity, write_frame};
use leasehold_protocol::wire::{
    LedgerRequest, LedgerResponse, NodeOperation, UploadAcknowledgement, decode_value, encode_value,
};
use leasehold_protocol::{ChainId, SigningKey, Time};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::{Event, EventSender};
use crate::engine::Engine;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// An archive acknowledges every second.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Bounds the work of one step of the event loop. The acknowledgements start the next.
const PAYLOADS_PER_STEP: usize = 4;

pub(super) enum ArchiveEvent {
    /// The engine's window bounds this queue.
    Connected(mpsc::UnboundedSender<Vec<u8>>),
    Acknowledged(UploadAcknowledgement),
    Disconnected,
}

/// The queue of each archive's connection.
pub(super) struct ArchiveLinks(Vec<Option<mpsc::UnboundedSender<Vec<u8>>>>);

impl ArchiveLinks {
    pub fn start(
        config: &ExecutorConfig,
        connector: &Connector,
        runtime: &Handle,
        sender: &EventSender,
    ) -> io::Result<Self> {
        for (archive_index, archive) in config.archives.iter().cloned().enumerate() {
            let (chain_id, key) = (config.chain_id, config.load_key()?);
            let (connector, sender) = (connector.clone(), sender.clone());
            let task = LinkTask { archive_index, archive, chain_id, key, connector, sender };
            runtime.spawn(task.run_link());
        }
        Ok(Self(vec![None; config.archives.len()]))
    }

    pub fn handle_event(
        &mut self,
        index: usize,
        event: ArchiveEvent,
        engine: &mut Engine,
        now: Time,
    ) {
        self.0[index] = match event {
            ArchiveEvent::Acknowledged(acknowledgement) => {
                return engine.handle_archive_acknowledgement(index, acknowledgement, now);
            }
            ArchiveEvent::Connected(queue) => Some(queue),
            ArchiveEvent::Disconnected => None,
        };
        engine.set_archive_connected(index, self.0[index].is_some());
    }

    /// Precedes the ledger's actions, so that the links' thread writes each chunk before the commit
    /// of its entries.
    pub fn send_recordings(&self, engine: &mut Engine, now: Time) {
        engine.collect_recordings(now);
        for (index, queue) in self.0.iter().enumerate() {
            let Some(queue) = queue else { continue };
            let payloads = std::iter::from_fn(|| engine.take_archive_payload(index, now));
            // A failure is followed by `Disconnected`.
            payloads.take(PAYLOADS_PER_STEP).for_each(|payload| _ = queue.send(payload));
        }
    }
}

struct LinkTask {
    archive_index: usize,
    archive: ReplicaAddress,
    chain_id: ChainId,
    key: SigningKey,
    connector: Connector,
    sender: EventSender,
}

impl LinkTask {
    /// Ends with the event loop.
    async fn run_link(self) -> io::Result<()> {
        let (address, mut is_reported) = (&self.archive.address, false);
        loop {
            let opening = tokio::time::timeout(CONNECT_TIMEOUT, self.open_upload()).await;
            match opening.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(connection) => {
                    let result = self.exchange_messages(connection).await;
                    tracing::info!(address, ?result, "the link to an archive has closed");
                    self.send_event(ArchiveEvent::Disconnected).await?;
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

    async fn open_upload(&self) -> io::Result<ClientConnection> {
        let identity = NodeIdentity::Ledger(self.archive.index);
        let stream = self.connector.connect_to_node(&self.archive.address, identity).await?;
        let mut connection = ClientConnection::open(stream, self.chain_id).await?;
        let request = LedgerRequest::sign_operation(
            &self.key,
            &connection.nonce,
            NodeOperation::UploadRecordings,
        );
        write_frame(&mut connection.writer, &encode_value(&request)).await?;
        let payload = connection.reader.read_frame().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        match decode_value(&payload).map_err(io::Error::other)? {
            LedgerResponse::Received { .. } => Ok(connection),
            LedgerResponse::Disconnect(error) => Err(io::Error::other(error)),
            response => Err(io::Error::other(format!("unexpected response {response:?}"))),
        }
    }

    async fn exchange_messages(&self, connection: ClientConnection) -> io::Result<()> {
        let ClientConnection { mut reader, mut writer, .. } = connection;
        reader.set_idle_timeout(IDLE_TIMEOUT);
        let (queue, mut payloads) = mpsc::unbounded_channel();
        self.send_event(ArchiveEvent::Connected(queue)).await?;
        let write_payloads = async {
            while let Some(payload) = payloads.recv().await {
                write_frame(&mut writer, &payload).await?;
            }
            Ok(())
        };
        let read_acknowledgements = async {
            while let Some(payload) = reader.read_frame().await? {
                let acknowledgement = decode_value(&payload).map_err(io::Error::other)?;
                self.send_event(ArchiveEvent::Acknowledged(acknowledgement)).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = write_payloads => result,
            result = read_acknowledgements => result,
        }
    }

    async fn send_event(&self, event: ArchiveEvent) -> io::Result<()> {
        self.sender.send_event(Event::Archive { index: self.archive_index, event }).await
    }
}

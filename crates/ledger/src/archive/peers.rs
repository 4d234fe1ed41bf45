//! Requests to an archive or a voter, on its client address. Only recordings need a key.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use leasehold_archive::recordings::{CopyAnswer, CopyRequest, RecordingPeer};
use leasehold_archive::{FetchLedgerHeight, Peer};
use leasehold_config::{LedgerConfig, ReplicaAddress};
use leasehold_net::{Connector, NodeIdentity};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, decode_value, encode_value};
use leasehold_protocol::{
    Answer, ArchiveStatus, ChainId, ChangePage, Consistency, Error, Height, HistoryQuery,
    NodeIndex, Query,
};
use leasehold_rpc::{NodeConnection, limit_duration};
use tokio::runtime::Handle;

use super::copy_access::CopyAccess;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits silence only, because a page can take any time on a slow link.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ArchiveClient {
    archive: ReplicaAddress,
    chain_id: ChainId,
    connector: Connector,
    connection: Option<NodeConnection>,
}

/// For the archiver's thread.
struct BlockingClient(ArchiveClient, Handle);

/// For the thread that copies recordings.
struct CopyingClient(ArchiveClient, Arc<CopyAccess>, Handle);

/// Returns a client for each archive but this node.
pub(super) fn create_clients(
    config: &LedgerConfig,
    chain_id: ChainId,
) -> io::Result<Vec<ArchiveClient>> {
    let others = config.archives.iter().filter(|archive| archive.index != config.index).cloned();
    create_clients_for(config, chain_id, others)
}

fn create_clients_for(
    config: &LedgerConfig,
    chain_id: ChainId,
    nodes: impl Iterator<Item = ReplicaAddress>,
) -> io::Result<Vec<ArchiveClient>> {
    let connector = config.create_peer_connector()?;
    let create_client = |archive| ArchiveClient {
        archive,
        chain_id,
        connector: connector.clone(),
        connection: None,
    };
    Ok(nodes.map(create_client).collect())
}

pub(super) fn create_peers(
    config: &LedgerConfig,
    chain_id: ChainId,
    runtime: Handle,
) -> io::Result<Vec<Box<dyn Peer>>> {
    let clients = create_clients(config, chain_id)?.into_iter();
    Ok(clients.map(|client| Box::new(BlockingClient(client, runtime.clone())) as _).collect())
}

pub(super) fn create_recording_peers(
    config: &LedgerConfig,
    chain_id: ChainId,
    access: &Arc<CopyAccess>,
    runtime: Handle,
) -> io::Result<Vec<Box<dyn RecordingPeer>>> {
    let clients = create_clients(config, chain_id)?.into_iter();
    Ok(clients
        .map(|client| Box::new(CopyingClient(client, access.clone(), runtime.clone())) as _)
        .collect())
}

pub(super) fn create_voter_clients(
    config: &LedgerConfig,
    chain_id: ChainId,
) -> io::Result<Vec<ArchiveClient>> {
    let voters = (0..).zip(config.voters.clone());
    create_clients_for(
        config,
        chain_id,
        voters.map(|(index, address)| ReplicaAddress { index, address }),
    )
}

/// Asks the voters, because this node's own reads would wait for the archiver.
pub(super) fn create_height_fetcher(
    config: &LedgerConfig,
    chain_id: ChainId,
    runtime: Handle,
) -> io::Result<FetchLedgerHeight> {
    let mut clients = create_voter_clients(config, chain_id)?;
    Ok(Box::new(move || {
        let mut result = Err(anyhow::anyhow!("the configuration has no voters"));
        for client in &mut clients {
            result = runtime.block_on(client.fetch_height());
            client.connection = None;
            if result.is_ok() {
                break;
            }
        }
        result.map_err(convert_error)
    }))
}

impl ArchiveClient {
    async fn open_connection(&self) -> anyhow::Result<NodeConnection> {
        let connect = async {
            let identity = NodeIdentity::Ledger(self.archive.index);
            let stream = self.connector.connect_to_node(&self.archive.address, identity).await?;
            NodeConnection::from_stream(stream, self.chain_id).await
        };
        let mut connection = limit_duration(CONNECT_TIMEOUT, connect).await?;
        connection.set_idle_timeout(IDLE_TIMEOUT);
        Ok(connection)
    }

    async fn open_copy_connection(
        &self,
        access: &CopyAccess,
        with_certificate: bool,
    ) -> anyhow::Result<NodeConnection> {
        let mut connection = self.open_connection().await?;
        connection.send_request(&access.sign_request(&connection.nonce, with_certificate)?).await?;
        Ok(connection)
    }

    /// As `send_request`, on a connection for copying.
    async fn copy_recordings(
        &mut self,
        access: &CopyAccess,
        request: &CopyRequest,
    ) -> anyhow::Result<CopyAnswer> {
        let is_refusal =
            |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Unauthorized(_)));
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => match self.open_copy_connection(access, true).await {
                Err(error) if access.has_certificate() && is_refusal(&error) => {
                    self.open_copy_connection(access, false).await?
                }
                result => result?,
            },
        };
        let payload = connection.exchange_payload(&encode_value(request)).await?;
        let answer: Result<CopyAnswer, Error> = decode_value(&payload)?;
        self.connection = Some(connection);
        Ok(answer?)
    }

    /// Any failure closes the connection, and the next request opens another.
    async fn send_request(&mut self, request: LedgerRequest) -> anyhow::Result<LedgerResponse> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.open_connection().await?,
        };
        let response = connection.send_request(&request).await?;
        self.connection = Some(connection);
        Ok(response)
    }

    pub async fn fetch_status(&mut self) -> anyhow::Result<ArchiveStatus> {
        match self.send_request(LedgerRequest::Status { id: 0 }).await? {
            LedgerResponse::Status { status, .. } if status.index == self.archive.index => {
                status.archive.context("the node is no archive")
            }
            response => bail!("expected the status of node {}: {response:?}", self.archive.index),
        }
    }

    async fn fetch_height(&mut self) -> anyhow::Result<Height> {
        let (consistency, query) = (Consistency::Linearizable, Query::Parameters);
        match self.send_request(LedgerRequest::Query { id: 0, consistency, query }).await? {
            LedgerResponse::Answer { height, .. } => Ok(height),
            response => bail!("expected the height of node {}: {response:?}", self.archive.index),
        }
    }

    pub async fn fetch_start_height(&mut self) -> Result<Height, Error> {
        let query = HistoryQuery::Records {
            prefix: String::new(),
            height: None,
            after_key: None,
            limit: 1,
        };
        let page = self.fetch_page(leasehold_protocol::START_HEIGHT_CONSISTENCY, query).await;
        page.map(|page| page.oldest_height).map_err(convert_error)
    }

    async fn fetch_page(
        &mut self,
        consistency: Consistency,
        query: HistoryQuery,
    ) -> anyhow::Result<ChangePage> {
        let query = Query::History(query);
        match self.send_request(LedgerRequest::Query { id: 0, consistency, query }).await? {
            LedgerResponse::Answer { answer: Answer::History(page), .. } => Ok(page),
            response => bail!("expected a page of changes, received {response:?}"),
        }
    }
}

fn convert_error(error: anyhow::Error) -> Error {
    error.downcast().unwrap_or_else(|error| Error::Unavailable(format!("{error:#}")))
}

impl Peer for BlockingClient {
    fn get_index(&self) -> NodeIndex {
        self.0.archive.index
    }

    fn fetch_status(&mut self) -> Result<ArchiveStatus, Error> {
        self.1.block_on(self.0.fetch_status()).map_err(convert_error)
    }

    fn fetch_page(&mut self, query: HistoryQuery) -> Result<ChangePage, Error> {
        self.1
            .block_on(self.0.fetch_page(Consistency::MinHeight(Height::ZERO), query))
            .map_err(convert_error)
    }
}

impl RecordingPeer for CopyingClient {
    fn get_index(&self) -> NodeIndex {
        self.0.archive.index
    }

    fn send_request(&mut self, request: &CopyRequest) -> Result<CopyAnswer, Error> {
        self.2.block_on(self.0.copy_recordings(&self.1, request)).map_err(convert_error)
    }
}

//! A connection to one chosen ledger node or relay, with one request at a time and no retries.

mod safety;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use leasehold_net::{ClientConnection, Connector, FrameReader, NodeIdentity, Stream, write_frame};
use leasehold_protocol::wire::{
    LedgerRequest, LedgerResponse, PublicAddresses, RelayRequest, RelayResponse, RelayStatus,
    decode_messages, decode_value, encode_value,
};
use leasehold_protocol::{Answer, ChainId, Consistency, NodeStatus, Query};
use tokio::io::{ReadHalf, WriteHalf};

pub use self::safety::*;

pub struct NodeConnection {
    reader: FrameReader<ReadHalf<Stream>>,
    writer: WriteHalf<Stream>,
    /// The nonce of the node's `Hello`.
    pub nonce: [u8; 16],
    received: std::vec::IntoIter<LedgerResponse>,
}

impl NodeConnection {
    pub async fn open(connector: &Connector, address: &str, chain_id: ChainId) -> Result<Self> {
        Self::from_stream(connector.connect(address).await?, chain_id).await
    }

    pub async fn from_stream(stream: Stream, chain_id: ChainId) -> Result<Self> {
        let ClientConnection { reader, writer, nonce } =
            ClientConnection::open(stream, chain_id).await?;
        Ok(Self { reader, writer, nonce, received: Default::default() })
    }

    /// Makes a response fail once no byte has arrived for `timeout`, however long it takes in all.
    pub fn set_idle_timeout(&mut self, timeout: Duration) {
        self.reader.set_idle_timeout(timeout);
    }

    /// A refusal is an error that downcasts to `leasehold_protocol::Error`.
    pub async fn send_request(&mut self, request: &LedgerRequest) -> Result<LedgerResponse> {
        self.write_request(request).await?;
        self.receive_response().await
    }

    /// Does not wait for a response.
    pub async fn write_request(&mut self, request: &LedgerRequest) -> Result<()> {
        Ok(write_frame(&mut self.writer, &encode_value(request)).await?)
    }

    pub async fn receive_response(&mut self) -> Result<LedgerResponse> {
        loop {
            match self.received.next() {
                Some(LedgerResponse::Refused { error, .. } | LedgerResponse::Disconnect(error)) => {
                    return Err(error.into());
                }
                Some(response) => return Ok(response),
                None => {}
            }
            let payload =
                self.reader.read_frame().await?.context("the node closed the connection")?;
            self.received = decode_messages(&payload).collect::<Result<Vec<_>, _>>()?.into_iter();
        }
    }

    /// For an operation that has replaced the protocol of the connection.
    pub async fn exchange_payload(&mut self, payload: &[u8]) -> Result<Vec<u8>> {
        write_frame(&mut self.writer, payload).await?;
        Ok(self.reader.read_frame().await?.context("the node closed the connection")?.into())
    }

    pub async fn get_status(&mut self) -> Result<NodeStatus> {
        match self.send_request(&LedgerRequest::Status { id: 0 }).await? {
            LedgerResponse::Status { status, .. } => Ok(status),
            response => bail!("expected a status, received {response:?}"),
        }
    }

    pub async fn get_public_addresses(&mut self) -> Result<PublicAddresses> {
        match self.send_request(&LedgerRequest::PublicAddresses).await? {
            LedgerResponse::PublicAddresses(addresses) => Ok(addresses),
            response => bail!("expected addresses, received {response:?}"),
        }
    }

    pub async fn run_query(&mut self, query: Query) -> Result<Answer> {
        let consistency = Consistency::Linearizable;
        match self.send_request(&LedgerRequest::Query { id: 0, consistency, query }).await? {
            LedgerResponse::Answer { answer, .. } => Ok(answer),
            response => bail!("expected an answer, received {response:?}"),
        }
    }
}

pub async fn get_relay_status(
    connector: &Connector,
    address: &str,
    chain_id: ChainId,
) -> Result<RelayStatus> {
    let stream = connector.connect_to_node(address, NodeIdentity::Relay).await?;
    request_relay_status(stream, chain_id).await
}

pub async fn request_relay_status(stream: Stream, chain_id: ChainId) -> Result<RelayStatus> {
    let mut connection = ClientConnection::open(stream, chain_id).await?;
    write_frame(&mut connection.writer, &encode_value(&RelayRequest::Status)).await?;
    let frame = connection.reader.read_frame().await?;
    match decode_value(&frame.context("the relay closed the connection")?)? {
        RelayResponse::Status(status) => Ok(*status),
        response => bail!("expected a status, received {response:?}"),
    }
}

/// Fails if `future` takes longer than `timeout`.
pub async fn limit_duration<T>(
    timeout: Duration,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = tokio::time::timeout(timeout, future).await.ok();
    result.with_context(|| format!("no answer within {timeout:?}"))?
}

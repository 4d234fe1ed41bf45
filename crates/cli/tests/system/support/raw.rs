//! Connections without the SDK, which send exactly what a test says.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use leasehold_cluster::NodeId;
use leasehold_net::{FrameReader, Stream, write_frame};
use leasehold_protocol::limits::{MAX_RESPONSE_FRAME_BYTES, MAX_VALIDITY_BLOCKS};
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, ExecutorResponse, Hello, LedgerRequest, LedgerResponse, Open,
    encode_value,
};
use leasehold_protocol::{
    Access, Assignment, Body, Error, Height, LeaseId, Operation, SignaturePurpose,
    SignedTransaction, SigningKey, Token, Transaction, wire::SlotClaim,
};
use leasehold_rpc::NodeConnection;
use tokio::time::timeout;

use super::{System, TIMEOUT};

pub fn encode_put(record: u16, value: &[u8]) -> Bytes {
    let mut operations = Vec::new();
    Operation::Put { record, value }.encode(&mut operations);
    operations.into()
}

impl System {
    pub fn load_key(&self, principal: &str) -> Result<SigningKey> {
        self.get_principal_profile(principal)?.load_key()?.context("the profile has no key")
    }

    /// Returns an unsigned transaction that stays valid for almost as long as is allowed.
    pub async fn prepare_transaction(&self, key: &SigningKey, body: Body) -> Result<Transaction> {
        Ok(Transaction {
            chain_id: self.get_profile().chain_id,
            signer: key.get_public_key(),
            valid_until_height: self.client.get_height().await? + MAX_VALIDITY_BLOCKS - 5,
            nonce: rand::random(),
            body,
        })
    }

    pub async fn sign_body(&self, principal: &str, body: Body) -> Result<SignedTransaction> {
        let key = self.load_key(principal)?;
        Ok(self.prepare_transaction(&key, body).await?.sign(&key))
    }

    pub async fn connect_to_leader(&self) -> Result<NodeConnection> {
        let (profile, leader) = (self.get_profile(), self.find_leader(TIMEOUT)?);
        let address = &self.get_node(leader).address;
        NodeConnection::open(&profile.create_connector()?, address, profile.chain_id).await
    }

    /// Opens a connection on which the key of `principal` may send the commits of `lease`.
    pub async fn follow_lease(&self, principal: &str, lease: LeaseId) -> Result<NodeConnection> {
        let mut connection = self.connect_to_leader().await?;
        let digest = SignaturePurpose::Connection.compute_digest(&connection.nonce);
        let proof = Bytes::copy_from_slice(&self.load_key(principal)?.sign_digest(&digest));
        let after_height = self.client.get_height().await?;
        connection
            .send_request(&LedgerRequest::FollowLease { id: 0, lease, after_height, proof })
            .await?;
        Ok(connection)
    }

    /// Connects to a ledger node or an executor, and exchanges the handshake.
    pub async fn open_frames(&self, node: NodeId) -> Result<FrameReader<Stream>> {
        let profile = self.get_profile();
        let mut stream = profile.create_connector()?.connect(&self.get_node(node).address).await?;
        write_frame(&mut stream, &Hello { chain_id: profile.chain_id, nonce: [0; 16] }.encode())
            .await?;
        let mut reader = FrameReader::new(stream, MAX_RESPONSE_FRAME_BYTES);
        Hello::decode(&reader.read_frame().await?.context("no handshake")?, profile.chain_id)?;
        Ok(reader)
    }
}

/// Sends a commit that must be refused, and returns the reason.
pub async fn send_refused_commit(connection: &mut NodeConnection, commit: Bytes) -> Result<Error> {
    let request = LedgerRequest::Commit { id: 1, transaction: commit, is_renewal: false };
    let receive_refusal = async {
        let mut response = connection.send_request(&request).await;
        while let Ok(
            LedgerResponse::FeedBlock { .. }
            | LedgerResponse::WriteCredit(_)
            | LedgerResponse::Received { .. }
            | LedgerResponse::Uploaded { .. },
        ) = response
        {
            response = connection.receive_response().await;
        }
        response.err().context("the commit got an answer")?.downcast()
    };
    timeout(TIMEOUT, receive_refusal).await.context("the commit was not refused")?
}

/// One channel to an executor, which reads only when the test asks it to.
pub struct RawChannel {
    reader: FrameReader<Stream>,
    unread: Bytes,
}

impl RawChannel {
    /// Opens `slot` as the owner, or subscribes as an observer. A refusal downcasts to `Error`.
    pub async fn open(
        system: &System,
        executor: NodeId,
        assignment: Assignment,
        slot: Option<u8>,
    ) -> Result<Self> {
        let key = system.load_key("client")?;
        let token = Token {
            chain_id: system.get_profile().chain_id,
            signer: key.get_public_key(),
            valid_until_height: Height::MAX,
            access: Access::Owner { lease: assignment.lease },
        };
        let writer =
            slot.map(|slot| SlotClaim { slot, holder_id: rand::random(), attempt: 1, rank: None });
        let subscription = slot.is_none().then(Default::default);
        let open = Open {
            channel: 0,
            assignment,
            token: token.sign(&key),
            writer,
            subscription,
            replays: false,
        };
        let mut channel = Self::new(system.open_frames(executor).await?);
        channel.send_request(&ExecutorRequest::Open(Box::new(open))).await?;
        channel
            .receive_until(|response| matches!(response, ExecutorResponse::Opened { .. }))
            .await?;
        Ok(channel)
    }

    pub fn new(reader: FrameReader<Stream>) -> Self {
        Self { reader, unread: Bytes::new() }
    }

    /// Sends the slot's transaction `number`, which sets record 0.
    pub async fn send_put(&mut self, number: u64, value: &[u8]) -> Result<()> {
        let operations = &encode_put(0, value);
        self.send_request(&ExecutorRequest::Apply { channel: 0, number, operations }).await
    }

    pub async fn receive_applied(&mut self) -> Result<()> {
        self.receive_until(|response| matches!(response, ExecutorResponse::Applied { .. })).await
    }

    /// Reads until `is_expected` holds. A refusal or the channel's end is an error.
    pub async fn receive_until(
        &mut self,
        mut is_expected: impl FnMut(&ExecutorResponse) -> bool,
    ) -> Result<()> {
        loop {
            if self.unread.is_empty() {
                let frame = timeout(TIMEOUT, self.reader.read_frame()).await??;
                self.unread =
                    frame.context("the executor closed the connection without a reason")?;
            }
            let payload = self.unread.clone();
            let (response, rest) = postcard::take_from_bytes::<ExecutorResponse>(&payload)?;
            self.unread = payload.slice(payload.len() - rest.len()..);
            match response {
                response if is_expected(&response) => return Ok(()),
                ExecutorResponse::Rejected { error, .. } | ExecutorResponse::Disconnect(error) => {
                    return Err((*error).into());
                }
                ExecutorResponse::Closed { reason, .. } => match *reason {
                    CloseReason::Error(error) => return Err(error.into()),
                    reason => bail!("the channel was closed: {reason:?}"),
                },
                _ => {}
            }
        }
    }

    async fn send_request(&mut self, request: &ExecutorRequest<'_>) -> Result<()> {
        Ok(write_frame(self.reader.get_mut(), &encode_value(request)).await?)
    }
}

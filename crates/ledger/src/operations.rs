//! Serves an administrator's operations on this node. One occupies its connection until it ends.

use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::{LedgerResponse, NodeOperation, RequestId, encode_value};
use leasehold_protocol::{
    Answer, Consistency, Error, NodeIndex, Permission, PublicKey, Query, SignaturePurpose,
};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::NodeHandle;
use crate::transport::{Closed, Transport};

const CHUNK_BYTES: usize = 256 * 1024;
const CHUNK_QUEUE_LENGTH: usize = 8;
/// A backup cannot be resumed, so it outlasts TCP's backoff after a burst of lost packets.
const BACKUP_WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than an election timeout, after which a leader abandons a transfer.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct OperationRequest {
    pub id: RequestId,
    pub key: PublicKey,
    pub proof: Bytes,
    pub operation: NodeOperation,
}

/// `nonce` is that of this node's `Hello`. A refusal closes the connection, so that every attempt
/// costs its sender a handshake.
pub(crate) async fn run_operation(
    node: &NodeHandle,
    nonce: &[u8; 16],
    request: OperationRequest,
    transport: &mut impl Transport,
) -> Result<(), Closed> {
    let OperationRequest { id, key, proof, operation } = request;
    let refuse = |error| Closed(Some(error));
    check_administrator(node, nonce, key, &proof).await.map_err(refuse)?;
    tracing::info!(%key, ?operation, "an administrator started an operation");
    // At least as new as the linearizable read of that check.
    let view = node.get_view();
    view.check_recovered().map_err(refuse)?;
    let state = view.state.clone();
    drop(view);
    let done = LedgerResponse::Operated { id, state_hash: state.get_hash() };
    match operation {
        NodeOperation::TransferLeadership(target) => {
            transfer_leadership(node, target).await.map_err(refuse)?;
        }
        NodeOperation::BackupAtHeight(_) => {
            return Err(refuse(leasehold_protocol::create_no_archive_error(&[])));
        }
        NodeOperation::Backup => {
            transport.set_write_timeout(BACKUP_WRITE_TIMEOUT);
            let mut chunks = serialize_state(state);
            while let Some(bytes) = chunks.recv().await {
                send_response(transport, &LedgerResponse::BackupChunk { id, bytes }).await?;
            }
        }
    }
    send_response(transport, &done).await
}

async fn check_administrator(
    node: &NodeHandle,
    nonce: &[u8; 16],
    key: PublicKey,
    proof: &[u8],
) -> Result<(), Error> {
    let (_, answer) =
        node.query(Consistency::Linearizable, Query::Principals(Some(key)), None).await?;
    let is_administrator = matches!(answer, Answer::Principals(infos)
        if infos.iter().any(|info| info.principal.permissions.contains(&Permission::Administer)));
    if !is_administrator {
        return Err(Error::Unauthorized(format!("key {key} is not an administrator's")));
    }
    key.verify_digest(&SignaturePurpose::Connection.compute_digest(nonce), proof)
}

async fn transfer_leadership(node: &NodeHandle, target: Option<NodeIndex>) -> Result<(), Error> {
    let status = node.get_consensus_status();
    let Some(term) = node.get_view().leading_term else {
        return Err(Error::NotLeader { leader: status.leader });
    };
    let has_successor = status.peers.iter().any(|peer| {
        let is_voter = usize::from(peer.node) < VOTER_COUNT;
        is_voter && peer.is_current && target.is_none_or(|target| target == peer.node)
    });
    if !has_successor {
        return Err(Error::Unavailable("the next leader must be a current voter".to_owned()));
    }
    node.0.replication.transfer_leadership(target);
    let transfer = node.wait_for_view(|view| view.leading_term != Some(term));
    timeout(TRANSFER_TIMEOUT, transfer).await.map_err(|_| {
        Error::Unavailable(format!("this node still leads after {TRANSFER_TIMEOUT:?}"))
    })
}

/// The thread ends when it has written the state, or when the receiver is dropped.
fn serialize_state(state: State) -> mpsc::Receiver<Bytes> {
    let (sender, receiver) = mpsc::channel(CHUNK_QUEUE_LENGTH);
    thread::spawn(move || {
        leasehold_os::mark_background();
        if let Err(error) = state.write_snapshot(ChunkWriter(sender)) {
            tracing::warn!(%error, "a backup ended early");
        }
    });
    receiver
}

struct ChunkWriter(mpsc::Sender<Bytes>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.0.blocking_send(Bytes::copy_from_slice(chunk)).map_err(io::Error::other)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

async fn send_response(
    transport: &mut impl Transport,
    response: &LedgerResponse,
) -> Result<(), Closed> {
    transport.write_payload(encode_value(response).into()).await
}

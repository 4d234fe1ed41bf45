//! Serves an administrator's operations on this node. One occupies its connection until it ends.

use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::{LedgerResponse, NodeOperation, RequestId, encode_value};
use leasehold_protocol::{
    Answer, Consistency, Counter, Error, NodeIndex, Permission, PublicKey, Query, SignaturePurpose,
};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::NodeHandle;
use crate::transport::{Closed, Transport};

const CHUNK_BYTES: usize = 256 * 1024;
const CHUNK_QUEUE_LENGTH: usize = 8;
/// A backup cannot be resumed, so it outlasts TCP's backoff after a burst of lost packets.
const BACKUP_WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than an election timeout, after which a leader abandons a transfer.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for which a backup waits until the archive has stored a published block.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(2);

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
    if let NodeOperation::UploadRecordings | NodeOperation::CopyRecordings = request.operation {
        return node.transfer_recordings(nonce, request, transport).await;
    }
    let OperationRequest { id, key, proof, operation } = request;
    let refuse = |error| Closed(Some(error));
    check_administrator(node, nonce, key, &proof).await.map_err(refuse)?;
    tracing::info!(%key, ?operation, "an administrator started an operation");
    // At least as new as the linearizable read of that check.
    let view = node.get_view();
    view.check_recovered().map_err(refuse)?;
    let state = view.state.clone();
    drop(view);
    let mut state_hash = state.get_hash();
    match operation {
        NodeOperation::TransferLeadership(target) => {
            transfer_leadership(node, target).await.map_err(refuse)?;
        }
        NodeOperation::BackupAtHeight(height) => {
            let archive = node.get_archive().map_err(refuse)?.archive.clone();
            state.check_position(Counter::Height, height.0).map_err(refuse)?;
            drop(state);
            let mut progress = archive.subscribe_progress();
            let arrival = progress.wait_for(|progress| progress.block_height >= Some(height));
            drop(timeout(ARCHIVE_TIMEOUT, arrival).await);
            let stream = archive.open_recovery_stream(height).map_err(refuse)?;
            let result = send_chunks(transport, id, |output| stream.write_stream(output)).await?;
            state_hash = result.map_err(|error| refuse(archive.report_read_error(&error)))?;
        }
        NodeOperation::UploadRecordings | NodeOperation::CopyRecordings => {
            unreachable!("they need no administrator")
        }
        NodeOperation::Backup => {
            let result =
                send_chunks(transport, id, move |output| state.write_snapshot(output)).await?;
            result.unwrap_or_else(|error| tracing::warn!(%error, "a backup ended early"));
        }
    }
    send_response(transport, &LedgerResponse::Operated { id, state_hash }).await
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

/// Runs `write` on its own thread, whose output fails once the connection has.
async fn send_chunks<T: Send + 'static>(
    transport: &mut impl Transport,
    id: RequestId,
    write: impl FnOnce(ChunkWriter) -> io::Result<T> + Send + 'static,
) -> Result<io::Result<T>, Closed> {
    let (sender, mut chunks) = mpsc::channel(CHUNK_QUEUE_LENGTH);
    let (result_sender, result) = oneshot::channel();
    thread::spawn(move || {
        leasehold_os::mark_background();
        drop(result_sender.send(write(ChunkWriter(sender))));
    });
    transport.set_write_timeout(BACKUP_WRITE_TIMEOUT);
    while let Some(bytes) = chunks.recv().await {
        send_response(transport, &LedgerResponse::BackupChunk { id, bytes }).await?;
    }
    Ok(result.await.unwrap_or_else(|error| Err(io::Error::other(error))))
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

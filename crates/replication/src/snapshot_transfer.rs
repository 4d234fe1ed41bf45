//! Copies a peer's state over a connection of its own. The receiver sends the `Cursor` of its
//! interrupted transfer, if any. The sender answers with the `Cursor` at which it starts, a frame
//! per chunk, and an empty frame. Both sides run on blocking threads of the bulk runtime.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use leasehold_consensus::{LogPosition, SnapshotKind};
use leasehold_net::{compute_frame_extension, write_frame};
use leasehold_protocol::NodeIndex;
use leasehold_protocol::wire::{decode_value, encode_value};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::files::lock;
use crate::raft_thread::Input;
use crate::snapshot::{CHUNK_BYTES, SnapshotReader, WrittenSnapshot};
use crate::snapshot_stream::{IncomingStream, OutgoingStream};
use crate::transport::{Connection, Lane, Transport, read_frame};

/// A frame's write may take this long, plus a chunk's time at the minimum rate. The socket hides
/// the progress of megabytes, and the receiver is the one that detects silence and starts again.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// An interrupted transfer can continue for this long. Until then it keeps its state's files.
const RESUME_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// Two streams of one state can differ in their bytes.
    stream_id: u64,
    position: LogPosition,
    /// The number of chunks before the next one.
    chunk_count: u64,
}

/// What has arrived of a peer's state.
pub(crate) struct PartialFetch {
    from: NodeIndex,
    cursor: Cursor,
    stream: IncomingStream,
}

impl Transport {
    pub(crate) fn send_snapshot(
        &self,
        mut connection: Connection,
        to: NodeIndex,
        kind: SnapshotKind,
    ) -> io::Result<()> {
        let runtime = &self.bulk_runtime;
        let request = runtime.block_on(read_frame(&mut connection.reader, || {}))?;
        let (stream, first_number) =
            self.open_stream(to, kind, decode_value(&request).map_err(io::Error::other)?)?;
        let mut send_frame = |frame: &[u8]| {
            let write = write_frame(&mut connection.writer, frame);
            let duration = WRITE_TIMEOUT + compute_frame_extension(CHUNK_BYTES);
            runtime.block_on(async { timeout(duration, write).await? })
        };
        let mut send_frames = || {
            let (stream_id, position) = (stream.id, stream.position);
            send_frame(&encode_value(&Cursor { stream_id, position, chunk_count: first_number }))?;
            for number in first_number.. {
                let chunk = stream.read_chunk(number)?;
                send_frame(&chunk)?;
                if chunk.is_empty() {
                    break;
                }
            }
            Ok(())
        };
        // Even after a success the last frames may be lost.
        let result = send_frames();
        runtime.spawn(async move {
            sleep(RESUME_TIMEOUT).await;
            drop(stream);
        });
        result
    }

    /// Also returns the number of the first chunk to send.
    fn open_stream(
        &self,
        to: NodeIndex,
        kind: SnapshotKind,
        requested: Option<Cursor>,
    ) -> io::Result<(Arc<OutgoingStream>, u64)> {
        let previous = lock(&self.outgoing_streams).get(&to).and_then(Weak::upgrade);
        match (previous, requested) {
            (Some(stream), Some(cursor))
                if stream.id == cursor.stream_id && stream.can_resume(cursor.chunk_count) =>
            {
                return Ok((stream, cursor.chunk_count));
            }
            (Some(stream), _) => stream.close(),
            (None, _) => {}
        }
        let state = (self.state_source)(kind)
            .ok_or_else(|| io::Error::other("this node has no state to send"))?;
        let stream = Arc::new(OutgoingStream::start(state)?);
        lock(&self.outgoing_streams).insert(to, Arc::downgrade(&stream));
        Ok((stream, 0))
    }

    pub(crate) fn spawn_snapshot_fetch(self: &Arc<Self>, from: NodeIndex, kind: SnapshotKind) {
        let transport = self.clone();
        self.bulk_runtime.spawn_blocking(move || {
            tracing::info!(peer = from, ?kind, "fetching a snapshot");
            transport.inputs.send(match transport.fetch_snapshot(from, Lane::Snapshot(kind)) {
                Ok(snapshot) => Input::SnapshotFetched(Some(Box::new(snapshot))),
                Err(error) if is_disk_failure(&error) => Input::Failure(error),
                Err(error) => {
                    tracing::warn!(peer = from, %error, "cannot fetch a snapshot");
                    Input::SnapshotFetched(None)
                }
            });
        });
    }

    fn fetch_snapshot(
        &self,
        from: NodeIndex,
        lane: Lane,
    ) -> io::Result<(WrittenSnapshot, SnapshotReader)> {
        let runtime = &self.bulk_runtime;
        let mut connection = runtime.block_on(self.connect(from, lane))?;
        let requested = (lock(&self.partial_fetch).as_ref())
            .and_then(|partial| (partial.from == from).then_some(partial.cursor));
        runtime.block_on(write_frame(&mut connection.writer, &encode_value(&requested)))?;
        let mut report_progress = self.create_progress_reporter(from);
        let mut receive_frame =
            || runtime.block_on(read_frame(&mut connection.reader, &mut report_progress));
        let cursor: Cursor = decode_value(&receive_frame()?).map_err(io::Error::other)?;
        let previous = lock(&self.partial_fetch).take();
        let mut partial = match previous
            .filter(|partial| (partial.from, partial.cursor) == (from, cursor))
        {
            Some(partial) => partial,
            None if cursor.chunk_count > 0 => {
                return Err(io::Error::other("the snapshot's first chunks have been discarded"));
            }
            None => {
                let (snapshots, receiver) = (self.snapshots.clone(), self.state_receiver.clone());
                let stream = IncomingStream::start(snapshots, cursor.position, receiver)?;
                PartialFetch { from, cursor, stream }
            }
        };
        loop {
            match receive_frame() {
                Ok(chunk) if partial.stream.append_chunk(chunk.clone()) => {
                    partial.cursor.chunk_count += 1
                }
                Ok(_) => break,
                Err(error) => {
                    *lock(&self.partial_fetch) = Some(partial);
                    return Err(error);
                }
            }
        }
        let snapshot = partial.stream.finish()?;
        let reader = self.snapshots.open_file(&snapshot.path)?;
        Ok((snapshot, reader))
    }
}

/// Another attempt would fail in the same way.
fn is_disk_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem)
}

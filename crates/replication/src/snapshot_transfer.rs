//! Copies a peer's snapshot over a connection of its own. The receiver sends the `Cursor` of its
//! interrupted transfer, if any. The sender answers with the `Cursor` at which it starts, a frame
//! per chunk, and an empty frame. Both sides run on blocking threads of the bulk runtime.

use std::io::{self, BufRead, Write};
use std::sync::Arc;
use std::time::Duration;

use leasehold_consensus::{SnapshotKind, SnapshotMetadata};
use leasehold_net::{compute_frame_extension, write_frame};
use leasehold_protocol::NodeIndex;
use leasehold_protocol::wire::{decode_value, encode_value};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::AgreedState;
use crate::files::{is_corruption, lock};
use crate::raft_thread::Input;
use crate::snapshot::{CHUNK_BYTES, PendingSnapshot, SnapshotReader, WrittenSnapshot};
use crate::transport::{Connection, Lane, Transport, read_frame};

/// A frame's write may take this long, plus a chunk's time at the minimum rate. The socket hides
/// the progress of megabytes, and the receiver is the one that detects silence and starts again.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// Identifies the sender's file. An agreed state has none, and so no `byte_count`.
    metadata: SnapshotMetadata,
    /// The number of chunks before the next one.
    chunk_count: u32,
}

/// What has arrived of a peer's snapshot.
pub(crate) struct PartialFetch {
    from: NodeIndex,
    cursor: Cursor,
    file: PendingSnapshot,
}

/// Sends the bytes of each write as one frame.
struct FrameWriter<'a> {
    runtime: &'a Handle,
    connection: Connection,
}

impl FrameWriter<'_> {
    fn send_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let write = write_frame(&mut self.connection.writer, frame);
        let duration = WRITE_TIMEOUT + compute_frame_extension(CHUNK_BYTES);
        self.runtime.block_on(async { timeout(duration, write).await? })
    }
}

impl Write for FrameWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        // An empty frame would end the snapshot.
        if !chunk.is_empty() {
            self.send_frame(chunk)?;
        }
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Transport {
    pub(crate) fn send_snapshot(
        &self,
        mut connection: Connection,
        kind: SnapshotKind,
    ) -> io::Result<()> {
        let request = self.bulk_runtime.block_on(read_frame(&mut connection.reader, || {}))?;
        let requested = decode_value(&request).map_err(io::Error::other)?;
        let mut output = FrameWriter { runtime: &self.bulk_runtime, connection };
        match kind {
            SnapshotKind::RestartPoint => self.send_restart_point(&mut output, requested)?,
            SnapshotKind::AgreedState => {
                let AgreedState { position, write_state } = (self.state_source)()
                    .ok_or_else(|| io::Error::other("this node has no agreed state"))?;
                let metadata = SnapshotMetadata { position, byte_count: 0 };
                output.send_frame(&encode_value(&Cursor { metadata, chunk_count: 0 }))?;
                write_state(&mut output)?;
            }
        }
        output.send_frame(&[])
    }

    fn send_restart_point(
        &self,
        output: &mut FrameWriter,
        requested: Option<Cursor>,
    ) -> io::Result<()> {
        // A node whose own restart point is corrupt stops, so that another one leads.
        let report_failure = |error: io::Error| {
            if is_corruption(&error) {
                self.inputs.send(Input::Failure(io::Error::new(error.kind(), error.to_string())));
            }
            error
        };
        let mut snapshot = (self.snapshots.open_restart_point().map_err(report_failure)?)
            .ok_or_else(|| io::Error::other("this node has no snapshot"))?;
        let metadata = snapshot.get_metadata();
        let cursor = (requested.filter(|cursor| cursor.metadata == metadata))
            .unwrap_or(Cursor { metadata, chunk_count: 0 });
        snapshot.skip_chunks(cursor.chunk_count).map_err(report_failure)?;
        output.send_frame(&encode_value(&cursor))?;
        while let chunk @ [_, ..] = snapshot.fill_buf().map_err(report_failure)? {
            let byte_count = output.write(chunk)?;
            snapshot.consume(byte_count);
        }
        Ok(())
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
        let mut partial = match previous.filter(|it| (it.from, it.cursor) == (from, cursor)) {
            Some(partial) => partial,
            None if cursor.chunk_count > 0 => {
                return Err(io::Error::other("the snapshot's first chunks have been discarded"));
            }
            None => {
                let file = self.snapshots.create_file(cursor.metadata.position)?;
                PartialFetch { from, cursor, file }
            }
        };
        loop {
            match receive_frame() {
                Ok(chunk) if chunk.is_empty() => break,
                Ok(chunk) => partial.file.append_bytes(&chunk)?,
                Err(error) => {
                    *lock(&self.partial_fetch) =
                        Some(partial).filter(|_| cursor.metadata.byte_count > 0);
                    return Err(error);
                }
            }
            partial.cursor.chunk_count += 1;
        }
        let snapshot = partial.file.finish()?;
        let reader = self.snapshots.open_file(&snapshot.path)?;
        Ok((snapshot, reader))
    }
}

/// Another attempt would fail in the same way.
fn is_disk_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem)
}

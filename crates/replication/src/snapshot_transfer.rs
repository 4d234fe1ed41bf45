//! Copies a peer's snapshot over a connection of its own: a frame with the position, a frame
//! per chunk, and an empty frame. Both sides run on blocking threads of the bulk runtime.

use std::io::{self, BufRead, Write};
use std::sync::Arc;
use std::time::Duration;

use leasehold_consensus::{LogPosition, SnapshotKind};
use leasehold_net::{compute_frame_extension, write_frame};
use leasehold_protocol::NodeIndex;
use leasehold_protocol::wire::{decode_value, encode_value};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::AgreedState;
use crate::files::is_corruption;
use crate::raft_thread::Input;
use crate::snapshot::{CHUNK_BYTES, SnapshotReader, WrittenSnapshot};
use crate::transport::{Connection, Lane, Transport, read_frame};

/// A frame's write may take this long, plus a chunk's time at the minimum rate. The socket hides
/// the progress of megabytes, and the receiver is the one that detects silence and starts again.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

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
        connection: Connection,
        kind: SnapshotKind,
    ) -> io::Result<()> {
        let mut output = FrameWriter { runtime: &self.bulk_runtime, connection };
        match kind {
            SnapshotKind::RestartPoint => self.send_restart_point(&mut output)?,
            SnapshotKind::AgreedState => {
                let AgreedState { position, write_state } = (self.state_source)()
                    .ok_or_else(|| io::Error::other("this node has no agreed state"))?;
                output.send_frame(&encode_value(&position))?;
                write_state(&mut output)?;
            }
        }
        output.send_frame(&[])
    }

    fn send_restart_point(&self, output: &mut FrameWriter) -> io::Result<()> {
        // A node whose own restart point is corrupt stops, so that another one leads.
        let report_failure = |error: io::Error| {
            if is_corruption(&error) {
                self.inputs.send(Input::Failure(io::Error::new(error.kind(), error.to_string())));
            }
            error
        };
        let mut snapshot = (self.snapshots.open_restart_point().map_err(report_failure)?)
            .ok_or_else(|| io::Error::other("this node has no snapshot"))?;
        output.send_frame(&encode_value(&snapshot.get_position()))?;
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
        let mut report_progress = self.create_progress_reporter(from);
        let mut receive_frame =
            || runtime.block_on(read_frame(&mut connection.reader, &mut report_progress));
        let position: LogPosition = decode_value(&receive_frame()?).map_err(io::Error::other)?;
        let snapshot = self.snapshots.write(position, |output| {
            loop {
                let chunk = receive_frame()?;
                if chunk.is_empty() {
                    return Ok(());
                }
                output.write_all(&chunk)?;
            }
        })?;
        let reader = self.snapshots.open_file(&snapshot.path)?;
        Ok((snapshot, reader))
    }
}

/// Another attempt would fail in the same way.
fn is_disk_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem)
}

//! Copies a peer's restart point over a connection of its own: a frame with the position, a frame
//! per chunk, and an empty frame. Both sides run on blocking threads of the bulk runtime.

use std::io::{self, BufRead};
use std::sync::Arc;

use leasehold_consensus::LogPosition;
use leasehold_net::write_frame;
use leasehold_protocol::NodeIndex;
use leasehold_protocol::wire::{decode_value, encode_value};
use tokio::time::timeout;

use crate::files::is_corruption;
use crate::raft_thread::Input;
use crate::snapshot::{SnapshotReader, WrittenSnapshot};
use crate::transport::{Connection, Lane, Transport, read_frame};

impl Transport {
    pub(crate) fn send_snapshot(&self, mut connection: Connection) -> io::Result<()> {
        let mut send_frame = |frame: &[u8]| {
            let write = write_frame(&mut connection.writer, frame);
            self.bulk_runtime
                .block_on(async { timeout(Lane::Snapshot.get_timeout(), write).await? })
        };
        // A node whose own restart point is corrupt stops, so that another one leads.
        let report_failure = |error: io::Error| {
            if is_corruption(&error) {
                self.inputs.send(Input::Failure(io::Error::new(error.kind(), error.to_string())));
            }
            error
        };
        let mut snapshot = (self.snapshots.open_restart_point().map_err(report_failure)?)
            .ok_or_else(|| io::Error::other("this node has no snapshot"))?;
        send_frame(&encode_value(&snapshot.get_position()))?;
        loop {
            let chunk = snapshot.fill_buf().map_err(report_failure)?;
            let byte_count = chunk.len();
            send_frame(chunk)?;
            if byte_count == 0 {
                return Ok(());
            }
            snapshot.consume(byte_count);
        }
    }

    pub(crate) fn spawn_snapshot_fetch(self: &Arc<Self>, from: NodeIndex) {
        let transport = self.clone();
        self.bulk_runtime.spawn_blocking(move || {
            tracing::info!(peer = from, "fetching a snapshot");
            transport.inputs.send(match transport.fetch_snapshot(from) {
                Ok(snapshot) => Input::SnapshotFetched(Some(Box::new(snapshot))),
                Err(error) if is_disk_failure(&error) => Input::Failure(error),
                Err(error) => {
                    tracing::warn!(peer = from, %error, "cannot fetch a snapshot");
                    Input::SnapshotFetched(None)
                }
            });
        });
    }

    fn fetch_snapshot(&self, from: NodeIndex) -> io::Result<(WrittenSnapshot, SnapshotReader)> {
        let runtime = &self.bulk_runtime;
        let mut connection = runtime.block_on(self.connect(from, Lane::Snapshot))?;
        let mut receive_frame =
            || runtime.block_on(read_frame(&mut connection.reader, Lane::Snapshot));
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

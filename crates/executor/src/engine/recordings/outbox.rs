//! The chunks that some archive lacks, and their transfer to each.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::wire::{ChunkUpload, UploadAcknowledgement, append_frame, append_value};

use crate::engine::ledger::flow_window::FlowWindow;

/// What the transfers may add to the delay of a link that they share with players and renewals.
const TARGET_DELAY: Duration = Duration::from_millis(25);
const MAX_PAYLOAD_BYTES: usize = 256 * 1024;

/// Counts the chunks that have entered the outbox.
type ChunkId = u64;

struct Connection {
    window: FlowWindow,
    next_id: ChunkId,
    /// The frames of the last chunks, of which `sent_length` bytes are in payloads.
    frames: Vec<u8>,
    sent_length: usize,
    sent_bytes: u64,
    /// The chunks that are framed and not stored, which follow `stored_count` others.
    unstored_ids: VecDeque<ChunkId>,
    stored_count: u64,
}

#[derive(Default)]
struct Archive {
    /// It needs no earlier chunk.
    min_id: ChunkId,
    connection: Option<Connection>,
}

#[derive(Default)]
pub(super) struct Outbox {
    archives: Vec<Archive>,
    max_bytes: usize,
    /// Each with the time at which its `clock_ms` was read.
    uploads: VecDeque<(ChunkUpload, Time)>,
    first_id: ChunkId,
    /// No archive has this chunk or a later one.
    unstored_id: ChunkId,
    byte_count: usize,
    unstored_bytes: usize,
}

impl Outbox {
    pub fn new(archive_count: usize, max_bytes: usize) -> Self {
        let archives = std::iter::repeat_with(Archive::default).take(archive_count).collect();
        Self { archives, max_bytes, ..Self::default() }
    }

    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    pub fn count_connections(&self) -> usize {
        self.archives.iter().filter(|archive| archive.connection.is_some()).count()
    }

    pub fn push_upload(&mut self, upload: ChunkUpload, now: Time) {
        self.byte_count += upload.chunk.count_bytes();
        self.unstored_bytes += upload.chunk.count_bytes();
        self.uploads.push_back((upload, now));
    }

    /// Removes the oldest chunks beyond the byte limit, up to the first that no archive has, which
    /// it returns. An archive copies the others from its peer.
    pub fn pop_lost_upload(&mut self) -> Option<ChunkUpload> {
        while self.byte_count > self.max_bytes {
            let upload = self.pop_upload();
            if self.unstored_id < self.first_id {
                self.unstored_id = self.first_id;
                self.unstored_bytes -= upload.chunk.count_bytes();
                return Some(upload);
            }
        }
        None
    }

    fn pop_upload(&mut self) -> ChunkUpload {
        let (upload, _) = self.uploads.pop_front().expect("the caller has found a chunk");
        self.first_id += 1;
        self.byte_count -= upload.chunk.count_bytes();
        upload
    }

    pub fn set_connected(&mut self, archive_index: usize, is_connected: bool) {
        let archive = &mut self.archives[archive_index];
        archive.connection = is_connected.then(|| Connection {
            window: FlowWindow::new(TARGET_DELAY),
            next_id: archive.min_id,
            frames: Vec::new(),
            sent_length: 0,
            sent_bytes: 0,
            unstored_ids: VecDeque::new(),
            stored_count: 0,
        });
    }

    /// Returns the next payload that the archive's window allows.
    pub fn take_payload(&mut self, archive_index: usize, now: Time) -> Option<Vec<u8>> {
        let connection = self.archives[archive_index].connection.as_mut()?;
        let max_length = connection.window.get_transfer_bytes()?.min(MAX_PAYLOAD_BYTES);
        connection.next_id = connection.next_id.max(self.first_id);
        while connection.frames.len() - connection.sent_length < max_length
            && let Some((upload, time)) =
                self.uploads.get((connection.next_id - self.first_id) as usize)
        {
            connection.frames.drain(..std::mem::take(&mut connection.sent_length));
            let clock_ms = upload.clock_ms + (now - *time).as_millis() as u64;
            let fields = (upload.source, clock_ms, &upload.chunk);
            append_frame(&mut connection.frames, |output| append_value(output, &fields));
            connection.unstored_ids.push_back(connection.next_id);
            connection.next_id += 1;
        }
        let unsent = &connection.frames[connection.sent_length..];
        let payload = Some(unsent[..unsent.len().min(max_length)].to_vec())
            .filter(|payload| !payload.is_empty())?;
        connection.sent_length += payload.len();
        connection.sent_bytes += payload.len() as u64;
        connection.window.record_transfer(connection.sent_bytes, payload.len(), now);
        Some(payload)
    }

    /// Passes each chunk that no archive had before to `visit_stored`.
    pub fn handle_acknowledgement(
        &mut self,
        archive_index: usize,
        UploadAcknowledgement { received_bytes, stored_count }: UploadAcknowledgement,
        now: Time,
        mut visit_stored: impl FnMut(&ChunkUpload),
    ) {
        let Archive { min_id, connection: Some(connection) } = &mut self.archives[archive_index]
        else {
            return;
        };
        connection.window.record_answer(received_bytes, now);
        while connection.stored_count < stored_count
            && let Some(id) = connection.unstored_ids.pop_front()
        {
            (*min_id, connection.stored_count) = (id + 1, connection.stored_count + 1);
        }
        while self.unstored_id < *min_id {
            let (upload, _) = &self.uploads[(self.unstored_id - self.first_id) as usize];
            self.unstored_id += 1;
            self.unstored_bytes -= upload.chunk.count_bytes();
            visit_stored(upload);
        }
        while self.archives.iter().all(|archive| archive.min_id > self.first_id) {
            self.pop_upload();
        }
    }
}

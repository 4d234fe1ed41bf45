//! The chunks that some archive lacks, and their transfer to each.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_protocol::wire::{ChunkUpload, UploadAcknowledgement, append_frame, append_value};
use leasehold_protocol::{PrincipalId, Time};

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

/// One owner's chunks that no archive has.
#[derive(Default)]
struct OwnerQueue {
    ids: VecDeque<ChunkId>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct Outbox {
    archives: Vec<Archive>,
    max_bytes: usize,
    /// Each with the time at which its `clock_ms` was read.
    uploads: BTreeMap<ChunkId, (ChunkUpload, Time)>,
    next_id: ChunkId,
    owners: BTreeMap<PrincipalId, OwnerQueue>,
    /// No archive has this chunk or a later one.
    unstored_id: ChunkId,
    byte_count: usize,
    unstored_bytes: usize,
}

impl OwnerQueue {
    fn pop_chunk(&mut self, upload: &ChunkUpload) {
        self.ids.pop_front();
        self.byte_count -= upload.chunk.count_bytes();
    }
}

impl Outbox {
    pub fn new(archive_count: usize, max_bytes: usize) -> Self {
        let archives = std::iter::repeat_with(Archive::default).take(archive_count).collect();
        Self { archives, max_bytes, ..Self::default() }
    }

    pub fn add_archive(&mut self) {
        self.archives.push(Archive::default());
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
        let queue = self.owners.entry(upload.source.owner).or_default();
        queue.ids.push_back(self.next_id);
        queue.byte_count += upload.chunk.count_bytes();
        self.uploads.insert(self.next_id, (upload, now));
        self.next_id += 1;
    }

    /// Removes chunks beyond the byte limit: first those that an archive can copy from its peer, and
    /// then the oldest of the owner that has the most, which it returns.
    pub fn pop_lost_upload(&mut self) -> Option<ChunkUpload> {
        while self.byte_count > self.max_bytes && self.remove_oldest(self.unstored_id) {}
        if self.byte_count <= self.max_bytes {
            return None;
        }
        let queue = self.owners.values_mut().max_by_key(|queue| queue.byte_count)?;
        let (upload, _) = self.uploads.remove(queue.ids.front()?)?;
        queue.pop_chunk(&upload);
        self.byte_count -= upload.chunk.count_bytes();
        self.unstored_bytes -= upload.chunk.count_bytes();
        Some(upload)
    }

    /// Returns false unless there was a chunk before `end_id`.
    fn remove_oldest(&mut self, end_id: ChunkId) -> bool {
        let Some(entry) = self.uploads.first_entry().filter(|entry| *entry.key() < end_id) else {
            return false;
        };
        self.byte_count -= entry.remove().0.chunk.count_bytes();
        true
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
        let mut uploads = self.uploads.range(connection.next_id..);
        while connection.frames.len() - connection.sent_length < max_length
            && let Some((&id, (upload, time))) = uploads.next()
        {
            connection.frames.drain(..std::mem::take(&mut connection.sent_length));
            let clock_ms = upload.clock_ms + (now - *time).as_millis() as u64;
            let fields = (upload.source, clock_ms, &upload.chunk);
            append_frame(&mut connection.frames, |output| append_value(output, &fields));
            connection.unstored_ids.push_back(id);
            connection.next_id = id + 1;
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
        let end_id = self.unstored_id.max(*min_id);
        for (_, (upload, _)) in self.uploads.range(self.unstored_id..end_id) {
            self.owners.entry(upload.source.owner).or_default().pop_chunk(upload);
            self.unstored_bytes -= upload.chunk.count_bytes();
            visit_stored(upload);
        }
        self.unstored_id = end_id;
        let needed_id = self.archives.iter().map(|archive| archive.min_id).min().unwrap_or(0);
        while self.remove_oldest(needed_id) {}
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::wire::{ChunkContents, ChunkSource, RecordingChunk};
    use leasehold_protocol::{DelegationNumber, GroupEpoch};

    use super::*;

    fn create_upload(owner: u32, start_index: u64) -> ChunkUpload {
        let (number, slot_generations) = (DelegationNumber(owner.into()), Default::default());
        let source = ChunkSource { owner: PrincipalId(owner), origin: number, delegation: number };
        let contents = ChunkContents::Entries { count: 1, encodings: vec![0; 100].into() };
        let chunk = RecordingChunk { term: GroupEpoch(0), slot_generations, start_index, contents };
        ChunkUpload { source, clock_ms: 0, chunk }
    }

    #[test]
    fn only_the_largest_owner_loses_chunks_and_an_added_archive_gets_the_rest() {
        let mut outbox = Outbox::new(0, 5 * create_upload(0, 0).chunk.count_bytes());
        for (index, owner) in (0..).zip([1, 2, 2, 2, 1, 2, 2, 2]) {
            outbox.push_upload(create_upload(owner, index), Time::ZERO);
        }
        let lost = std::iter::from_fn(|| outbox.pop_lost_upload());
        assert_eq!(Vec::from_iter(lost.map(|upload| upload.chunk.start_index)), [1, 2, 3]);
        outbox.add_archive();
        outbox.set_connected(0, true);
        let received_bytes = outbox.take_payload(0, Time::ZERO).unwrap().len() as u64;
        let (acknowledgement, mut stored) =
            (UploadAcknowledgement { received_bytes, stored_count: 5 }, Vec::new());
        let visit_stored = |upload: &ChunkUpload| stored.push(upload.chunk.start_index);
        outbox.handle_acknowledgement(0, acknowledgement, Time::ZERO, visit_stored);
        assert_eq!(stored, [0, 4, 5, 6, 7]);
        assert_eq!((outbox.get_byte_count(), outbox.get_unstored_bytes()), (0, 0));
    }
}

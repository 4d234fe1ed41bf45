//! The transfer of recordings from an executor to an archive, and between archives.
//!
//! Both use an archive's client port, and begin with a `LedgerRequest::Operate`, which the archive
//! accepts with `LedgerResponse::Received`. After `NodeOperation::UploadRecordings`, the sender's
//! payloads concatenate to one frame per [`ChunkUpload`], and each of the archive's is one
//! [`UploadAcknowledgement`]. After `NodeOperation::CopyRecordings`, each payload is one request of
//! the archive crate's, or its answer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DelegationNumber, EntryIndex, GroupEpoch, PrincipalId, SlotGenerations};

/// Above any state, and any chunk of entries that ends with the largest possible one.
pub const MAX_CHUNK_BYTES: usize = 8 * 1024 * 1024;

/// A part of one delegation's recording. Like any output, it leaves an executor only once the standby
/// has its entries, so one delegation never has two different entries with the same index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordingChunk {
    /// That of the sender as the group's primary, or 0.
    pub term: GroupEpoch,
    /// No holder of an earlier generation has written or seen an entry after `start_index`.
    pub slot_generations: SlotGenerations,
    /// That of the state, or of the state that precedes the entries.
    pub start_index: EntryIndex,
    pub contents: ChunkContents,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkContents {
    /// The encoding of a [`super::Snapshot`].
    State { time_ms: u64, snapshot: Bytes },
    /// `count` encodings of [`crate::RecordedEntry`].
    Entries { count: u32, encodings: Bytes },
}

impl RecordingChunk {
    /// Returns the index of its last state.
    pub fn get_end_index(&self) -> EntryIndex {
        match self.contents {
            ChunkContents::State { .. } => self.start_index,
            ChunkContents::Entries { count, .. } => self.start_index.saturating_add(count.into()),
        }
    }

    /// Estimates the memory that it takes in a queue.
    pub fn count_bytes(&self) -> usize {
        let (ChunkContents::State { snapshot: bytes, .. }
        | ChunkContents::Entries { encodings: bytes, .. }) = &self.contents;
        size_of::<ChunkUpload>() + bytes.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSource {
    pub owner: PrincipalId,
    pub origin: DelegationNumber,
    /// After a recovery, this is still the reverted delegation.
    pub delegation: DelegationNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkUpload {
    pub source: ChunkSource,
    /// The time that an entry of the delegation would have had when this was sent.
    pub clock_ms: u64,
    pub chunk: RecordingChunk,
}

/// Both count from the start of the connection. An idle archive repeats the last one every second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadAcknowledgement {
    /// The sum of the lengths of the payloads.
    pub received_bytes: u64,
    /// The chunks that it has synced.
    pub stored_count: u64,
}

//! Recordings: every committed transaction of a lineage, which archives store and serve.
//!
//! Each transaction and each addition of keys is one *entry*, so the sum of a state's sequence and
//! addition count is the *index* of the entry that led to it. Committed indexes are consecutive
//! across a lineage. Every query is stateless, so its next page may come from any archive.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::wire::Snapshot;
use crate::{DelegationNumber, KeyTable, Sequence, UpdateEntry};

pub type EntryIndex = u64;

/// Returns the index of the state that has `sequence` and `keys`.
#[inline]
pub fn compute_entry_index(sequence: Sequence, keys: &KeyTable) -> EntryIndex {
    sequence.0.saturating_add(keys.get_addition_count().into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedEntry<'a> {
    /// Since the start of its delegation, on the executors' monotonic clocks.
    pub time_ms: u64,
    /// Present if a writer called the delegation's program.
    #[serde(with = "serde_bytes")]
    pub input: Option<&'a [u8]>,
    #[serde(borrow)]
    pub update: UpdateEntry<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordingSubject {
    /// The latest lineage with this name of the reader's principal. A token of one lineage reads
    /// that one, whose name must be this unless this is empty.
    Name(String),
    Origin(DelegationNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordingStart {
    /// The first state that the reader may see.
    Beginning,
    /// The last state that the reader may see.
    Latest,
    /// The reader has the state with this index.
    After(EntryIndex),
}

/// It needs the token of a preceding `LedgerRequest::Authenticate`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordingQuery {
    pub subject: RecordingSubject,
    pub start: RecordingStart,
    /// An empty page is delayed until the reader may see an entry, for up to half a second.
    pub waits: bool,
}

/// Consecutive committed entries of one delegation, under the reader's filter and delay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordingPage {
    pub origin: DelegationNumber,
    pub delegation: DelegationNumber,
    /// Replaces the reader's state, and precedes `entries`.
    pub state: Option<RecordedState>,
    /// Encodings of [`RecordedEntry`].
    pub entries: Bytes,
    pub progress: RecordingProgress,
}

impl RecordingPage {
    /// Returns about the size of its contents, which is 0 only without any.
    pub fn count_bytes(&self) -> usize {
        let count_state_bytes = |state: &RecordedState| {
            let Snapshot { keys, records, .. } = &*state.snapshot;
            size_of::<Snapshot>() + keys.get_keys().get_text_bytes() + records.get_value_bytes()
        };
        self.entries.len() + self.state.as_ref().map_or(0, count_state_bytes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedState {
    /// The sum of the times of the earlier delegations' last committed entries.
    pub base_time_ms: u64,
    pub time_ms: u64,
    /// No archive has the entries between the query's start and this state, or the reader may not
    /// see them.
    pub follows_hole: bool,
    pub snapshot: Box<Snapshot>,
}

/// What follows a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordingProgress {
    /// The reader may see more.
    Partial,
    /// The reader has all that it may see yet.
    Current,
    /// The lineage has an outcome, and the reader has its last entry.
    Complete,
    /// The lineage has an outcome at this sequence, and no archive has its last entries.
    Truncated(Sequence),
}

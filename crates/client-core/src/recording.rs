//! Turns the archives' pages of a recording into its states.

use std::sync::Arc;

use bytes::Buf;
use leasehold_protocol::wire::take_value;
use leasehold_protocol::{
    Answer, Consistency, Height, Query, RecordedEntry, RecordingPage, RecordingProgress,
    RecordingQuery, RecordingStart, RecordingSubject, Sequence, compute_entry_index,
};

use crate::{Error, ReadOptions, Reply, Result, State, Update};

/// The first state of a read, or the state after one committed transaction or addition of keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordingFrame {
    pub sequence: Sequence,
    /// The next frame copies it unless this one has been dropped.
    pub state: Arc<State>,
    /// `None` for the first frame, and after a hole.
    pub update: Option<Update>,
    /// Since the start of the match, without the pauses between delegations.
    pub time_ms: u64,
    /// Present if a writer called the program, and the reader may see that slot's inputs.
    pub input: Option<Vec<u8>>,
    /// The transactions since the previous frame that no archive has, or that precede the first one of
    /// a reset slot's reader. `state` includes them.
    pub missed_count: u64,
}

impl RecordingFrame {
    /// Without an update, every key may have changed.
    pub fn list_changed_keys(&self) -> Vec<&str> {
        match &self.update {
            Some(update) => update.list_changed_keys(),
            None => self.state.keys.iter().collect(),
        }
    }
}

/// A reader's position. Its query names all of it, so any archive can answer.
pub struct RecordingCursor {
    query: RecordingQuery,
    /// That of the first answer, which was linearizable.
    min_height: Option<Height>,
    state: Option<Arc<State>>,
    /// What remains of the last page.
    page: Option<RecordingPage>,
    /// That of the last frame, and that of the last frame of an earlier delegation.
    time_ms: u64,
    base_time_ms: u64,
}

impl RecordingCursor {
    /// Begins with the first state that the reader may see, or with the last one if `skips_past`.
    /// Unless it `follows`, it ends once it has all that the reader may see.
    pub fn new(subject: RecordingSubject, skips_past: bool, follows: bool) -> Self {
        let start = if skips_past { RecordingStart::Latest } else { RecordingStart::Beginning };
        let query = RecordingQuery { subject, start, waits: follows };
        Self { query, min_height: None, state: None, page: None, time_ms: 0, base_time_ms: 0 }
    }

    /// Follows the recording after `state`, which is one of its committed states.
    pub fn from_state(subject: RecordingSubject, state: Arc<State>) -> Self {
        Self { state: Some(state), ..Self::new(subject, false, true) }
    }

    /// Returns the query whose reply [`add_reply`](Self::add_reply) expects. It needs a credential.
    pub fn create_query(&self) -> (Query, ReadOptions) {
        let mut query = self.query.clone();
        if let Some(state) = &self.state {
            query.start =
                RecordingStart::After(compute_entry_index(state.sequence, &state.key_table));
        }
        let consistency = self.min_height.map_or(Consistency::Linearizable, Consistency::MinHeight);
        (Query::Recording(query), ReadOptions { consistency, ..ReadOptions::default() })
    }

    /// [`take_frame`](Self::take_frame) must have returned `None` since the previous reply.
    pub fn add_reply(&mut self, reply: Reply) -> Result<()> {
        let Reply::Answer(height, Answer::Recording(page)) = reply else {
            return Err(Error::unexpected_response());
        };
        self.min_height.get_or_insert(height);
        self.query.subject = RecordingSubject::Origin(page.origin);
        self.page = Some(page);
        Ok(())
    }

    /// Whether no page follows the last one.
    pub fn is_finished(&self) -> bool {
        self.page.as_ref().is_some_and(|page| match page.progress {
            RecordingProgress::Partial => false,
            RecordingProgress::Current => !self.query.waits,
            RecordingProgress::Complete | RecordingProgress::Truncated(_) => true,
        })
    }

    /// Returns `None` if the next frame needs another page, or if [`is_finished`](Self::is_finished).
    pub fn take_frame(&mut self) -> Result<Option<RecordingFrame>> {
        let Some(page) = &mut self.page else { return Ok(None) };
        let (previous_delegation, previous_sequence) = match &self.state {
            Some(state) => (state.delegation, state.sequence),
            None => (page.delegation, Sequence::ZERO),
        };
        let (mut update, mut input, mut missed_count) = (None, None, 0);
        let (state, time_ms) = match (page.state.take(), &mut self.state) {
            (Some(recorded), slot) => {
                self.base_time_ms = self.base_time_ms.max(recorded.base_time_ms);
                if recorded.follows_hole {
                    missed_count = recorded.snapshot.sequence.count_since(previous_sequence);
                }
                let state = State::from_snapshot(page.delegation, *recorded.snapshot, true);
                (slot.insert(Arc::new(state)), recorded.time_ms)
            }
            (None, Some(shared)) if !page.entries.is_empty() => {
                let (entry, rest) = take_value::<RecordedEntry<'_>>(&page.entries)?;
                let state = Arc::make_mut(shared);
                let original_keys = state.key_table.get_original_keys();
                let next = update.insert(Update::from_entry(&entry.update, original_keys));
                state.delegation = page.delegation;
                state.apply_update(next)?;
                state.is_committed = true;
                let time_ms = entry.time_ms;
                input = entry.input.map(<[u8]>::to_vec);
                page.entries.advance(page.entries.len() - rest.len());
                (shared, time_ms)
            }
            _ => {
                return match page.progress {
                    RecordingProgress::Truncated(sequence) => {
                        Err(Error::RecordingTruncated { sequence })
                    }
                    _ => Ok(None),
                };
            }
        };
        if page.delegation != previous_delegation {
            self.base_time_ms = self.base_time_ms.max(self.time_ms);
        }
        self.time_ms = self.time_ms.max(self.base_time_ms.saturating_add(time_ms));
        let (sequence, state, time_ms) = (state.sequence, state.clone(), self.time_ms);
        Ok(Some(RecordingFrame { sequence, state, update, time_ms, input, missed_count }))
    }
}

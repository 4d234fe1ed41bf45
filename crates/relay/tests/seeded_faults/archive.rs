//! The model's recording, which has the committed history.

use std::time::Duration;

use leasehold_protocol::wire::append_value;
use leasehold_protocol::*;

use crate::backend::{Backend, ORIGIN};

const LONG_POLL_MS: u64 = 500;

impl Backend {
    /// Returns `None` while the query waits for an entry.
    pub fn read_recording(&self, start: RecordingStart, delay: Duration) -> Option<RecordingPage> {
        let latest = self.delegations.last().unwrap();
        let committed = &latest.history[..=latest.info.committed_sequence.0 as usize];
        let visible_count = committed.partition_point(|&time| time + delay <= self.now) as u64;
        let first = match start {
            RecordingStart::After(index) => index + 1,
            _ => visible_count.saturating_sub(1),
        };
        let (mut delegation, mut state, mut entries, mut end) = (ORIGIN, None, Vec::new(), first);
        if first < visible_count {
            let mut infos = self.delegations.iter().map(|delegation| &delegation.info);
            let info = infos.find(|info| info.committed_sequence.0 >= first).unwrap();
            delegation = info.assignment.number;
            end = visible_count.min(info.committed_sequence.0 + 1);
            if start == RecordingStart::Latest {
                let snapshot = Box::new(latest.create_snapshot(Sequence(first)));
                state = Some(RecordedState {
                    base_time_ms: 0,
                    time_ms: 0,
                    follows_hole: false,
                    snapshot,
                });
            }
            for sequence in (first..end).map(Sequence).filter(|_| state.is_none()) {
                let delta = latest.encode_delta(sequence);
                let update = UpdateEntry { sequence, cause: UpdateCause::Slot(0), delta: &delta };
                append_value(&mut entries, &RecordedEntry { time_ms: 0, input: None, update });
            }
        }
        let continuation = latest.info.end.as_ref().map(|end| &end.continuation);
        let progress = match continuation {
            _ if end < visible_count => RecordingProgress::Partial,
            Some(Continuation::Terminal(_)) if end == committed.len() as u64 => {
                RecordingProgress::Complete
            }
            _ => RecordingProgress::Current,
        };
        let is_due = first < end || (self.now.as_nanos() / 1_000_000).is_multiple_of(LONG_POLL_MS);
        let entries = entries.into();
        is_due.then_some(RecordingPage { origin: ORIGIN, delegation, state, entries, progress })
    }
}

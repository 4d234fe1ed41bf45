//! P9: the archives get every committed entry of a recorded delegation, and those replay to its
//! checkpoints. One delegation never has two different entries with the same index.
//!
//! An entry is lost only with a process that still held it, and not if a standby that was attached
//! at its time has continued the delegation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leasehold_protocol::wire::{
    ChunkContents, ChunkUpload, Snapshot, decode_messages, decode_value, encode_value,
};
use leasehold_protocol::{
    Answer, Continuation, DelegationInfo, DelegationNumber, EntryIndex, GroupEpoch, LeaseId, Query,
    RecordedEntry, Time, UpdateCause, apply_update_delta,
};

use super::Checker;
use crate::context::Counters;

/// Covers the drift of the clocks from which an entry's true time is estimated.
const TIME_MARGIN: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Entry {
    encoding: Vec<u8>,
    is_stored: bool,
    /// For each process that ended with it: its term, and the true time of the entry.
    losses: Vec<(GroupEpoch, Time)>,
}

#[derive(Default)]
struct Segment {
    entries: BTreeMap<EntryIndex, Entry>,
    states: BTreeMap<EntryIndex, Snapshot>,
    uploaders: BTreeSet<(GroupEpoch, LeaseId)>,
    standby: Option<LeaseId>,
    /// When the ledger last showed each as a new standby.
    attach_times: BTreeMap<LeaseId, Time>,
}

#[derive(Default)]
pub struct RecordingHistory(BTreeMap<DelegationNumber, Segment>);

impl RecordingHistory {
    /// `loss_time` is the true time of `upload.clock_ms`, if the chunk has ended with its process.
    pub fn record_upload(
        &mut self,
        upload: &ChunkUpload,
        lease: Option<LeaseId>,
        loss_time: Option<Time>,
    ) {
        let ChunkUpload { source, clock_ms, chunk } = upload;
        let segment = self.0.entry(source.delegation).or_default();
        segment.uploaders.extend(lease.map(|lease| (chunk.term, lease)));
        let encodings = match &chunk.contents {
            ChunkContents::Entries { encodings, .. } => encodings,
            ChunkContents::State { snapshot, .. } => {
                return drop(
                    segment.states.insert(chunk.start_index, decode_value(snapshot).unwrap()),
                );
            }
        };
        for (index, entry) in (chunk.start_index + 1..).zip(decode_messages(encodings)) {
            let entry: RecordedEntry<'_> = entry.unwrap();
            let encoding = encode_value(&entry);
            let known = (segment.entries.entry(index))
                .or_insert_with(|| Entry { encoding: encoding.clone(), ..Entry::default() });
            let number = source.delegation;
            assert!(known.encoding == encoding, "P9: delegation {number} has two entries {index}");
            let age_ms =
                clock_ms.checked_sub(entry.time_ms).expect("P9: an entry is in the future");
            known
                .losses
                .extend(loss_time.map(|time| (chunk.term, time - Duration::from_millis(age_ms))));
            known.is_stored |= loss_time.is_none();
        }
    }

    /// Follows each block.
    pub fn record_standbys(&mut self, infos: &[DelegationInfo], now: Time) {
        for info in infos.iter().filter(|info| info.terms.is_recorded) {
            let segment = self.0.entry(info.assignment.number).or_default();
            let standby = info.group.and_then(|group| group.standby);
            if std::mem::replace(&mut segment.standby, standby) != standby {
                segment.attach_times.extend(standby.map(|lease| (lease, now)));
            }
        }
    }
}

impl Segment {
    fn is_loss_excused(&self, (term, time): (GroupEpoch, Time)) -> bool {
        self.uploaders.iter().filter(|uploader| uploader.0 > term).all(|(_, lease)| {
            self.attach_times.get(lease).is_none_or(|&attach_time| attach_time + TIME_MARGIN > time)
        })
    }

    /// Advances `state`, which has the index `start`. Also uses the entries that were lost.
    fn replay_entries(
        &self,
        state: &mut Snapshot,
        (start, end): (EntryIndex, EntryIndex),
        number: DelegationNumber,
        counters: &mut Counters,
    ) {
        for index in start + 1..=end {
            let is_kept = |entry: &&Entry| {
                entry.is_stored || entry.losses.iter().any(|&loss| self.is_loss_excused(loss))
            };
            let Some(entry) = self.entries.get(&index).filter(is_kept) else {
                let losses = self.entries.get(&index).map(|entry| &entry.losses);
                panic!(
                    "P9: the recording of delegation {number} lacks the committed entry {index}: losses {losses:?}, uploaders {:?}, attach times {:?}",
                    self.uploaders, self.attach_times
                );
            };
            let name = match (entry.is_stored, entry.losses.is_empty()) {
                (true, true) => "recording.entry",
                (true, false) => "recording.entry_outlived_a_holder",
                (false, _) => "recording.entry_lost",
            };
            *counters.entry(name).or_default() += 1;
            let RecordedEntry { update, .. } = decode_value(&entry.encoding).unwrap();
            let Snapshot { sequence, keys, records, .. } = state;
            apply_update_delta(keys, records, (&mut Vec::new(), ()), update.delta).unwrap_or_else(
                |error| panic!("P9: entry {index} of delegation {number}: {error}"),
            );
            if let UpdateCause::Addition(id) = update.cause {
                *keys = keys.clone().with_addition_count(id.number);
            }
            *sequence = update.sequence;
            if let Some(stored) = self.states.get(&index) {
                let is_equal = (&stored.keys, &stored.records) == (&state.keys, &state.records);
                assert!(
                    is_equal,
                    "P9: the entries of delegation {number} differ from its state {index}"
                );
            }
        }
    }
}

impl Checker {
    /// Replays each lineage from its start. Follows the end of every executor.
    pub fn check_recordings(&self, counters: &mut Counters) {
        let (mut lineages, mut recovered) = (BTreeMap::new(), BTreeMap::new());
        for block in &self.blocks {
            for recorded in block.effects.list_recorded() {
                let DelegationInfo { assignment, committed_sequence, end, .. } = recorded.info;
                if let Some(Continuation::Recovered(next)) = end.map(|end| end.continuation) {
                    recovered.insert(next.number, assignment.number);
                }
                let number =
                    recovered.get(&assignment.number).copied().unwrap_or(assignment.number);
                let index = committed_sequence.0 + u64::from(recorded.addition_count.unwrap());
                let (last_index, state) = lineages.entry(assignment.origin).or_insert((0, None));
                if index <= *last_index {
                    continue;
                }
                let start = std::mem::replace(last_index, index);
                let segment = self.recordings.0.get(&number);
                let own_start = segment.and_then(|segment| segment.states.get(&start));
                *state = state.take().or_else(|| own_start.cloned());
                let Some((segment, state)) = segment.zip(state.as_mut()) else {
                    panic!("P9: the recording of delegation {number} lacks its start");
                };
                let is_continued = own_start
                    .is_none_or(|own| (&own.keys, &own.records) == (&state.keys, &state.records));
                assert!(
                    is_continued,
                    "P9: delegation {number} does not start where its predecessor ended"
                );
                segment.replay_entries(state, (start, index), number, counters);
                let answer =
                    block.effects.get_state().answer_query(&Query::Checkpoint(assignment.number));
                let is_equal = match answer {
                    Ok(Answer::Checkpoint(Some(checkpoint))) => {
                        (&checkpoint.keys, &*checkpoint.records) == (&state.keys, &state.records)
                    }
                    _ => true,
                };
                assert!(
                    is_equal && state.sequence == committed_sequence,
                    "P9: the recording of delegation {number} differs from its checkpoint at {committed_sequence}"
                );
            }
        }
    }
}

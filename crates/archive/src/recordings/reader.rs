//! Builds the pages of a recording, under a reader's filter and delay.

use std::io;
use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::wire::{ChunkContents, Snapshot, append_value};
use leasehold_protocol::{
    DelegationNumber, EntryIndex, ReadFilter, RecordedEntry, RecordedState, RecordingPage,
    RecordingProgress, RecordingStart, UpdateCause, UpdateEntry, Version, apply_update_delta,
    compute_entry_index,
};

use super::access::Rights;
use super::catalog::{Recording, Segment};
use super::chunks::iterate_entries;
use super::store::{ChunkKind, View};
use crate::files::{create_corruption_error, decode_stored};

/// A page ends with the entry that brings it to this size, before any filter.
const MAX_PAGE_BYTES: usize = 256 * 1024;

pub enum Reading {
    /// With the time after which the reader's delay allows the next entry, if that is why it ends.
    Page(RecordingPage, Option<Duration>),
    /// An executor or a peer may still have the next entry.
    Missing,
}

/// Why a scan of entries has ended.
#[derive(Clone, Copy, PartialEq)]
enum Stop {
    Reached,
    Missing,
    /// The next entry is younger than the reader's delay, by this much.
    Young(Duration),
}

/// A committed state, and the segment on whose clock it has `time_ms`.
struct FoundState<'a> {
    segment: &'a Segment,
    time_ms: u64,
    snapshot: Snapshot,
}

impl FoundState<'_> {
    fn get_index(&self) -> EntryIndex {
        compute_entry_index(self.snapshot.sequence, &self.snapshot.keys)
    }

    fn apply_entry(&mut self, entry: &RecordedEntry<'_>) -> io::Result<()> {
        let (Snapshot { sequence, keys, records, versions }, update) =
            (&mut self.snapshot, entry.update);
        let version = match update.cause {
            UpdateCause::Addition(id) => id.version,
            _ => Version::Executor { delegation: self.segment.number, sequence: update.sequence },
        };
        apply_update_delta(keys, records, (versions, version), update.delta)
            .map_err(create_corruption_error)?;
        if let UpdateCause::Addition(id) = update.cause {
            *keys = keys.clone().with_addition_count(id.number);
        }
        (*sequence, self.time_ms) = (update.sequence, entry.time_ms);
        Ok(())
    }
}

pub struct Reader<'a> {
    view: &'a View<'a>,
    origin: DelegationNumber,
    recording: &'a Recording,
    spans: Vec<(&'a Segment, Range<EntryIndex>)>,
    rights: &'a Rights<'a>,
    /// The peers have just been asked for the recording's gaps.
    has_asked_peers: bool,
}

impl<'a> Reader<'a> {
    pub fn new(
        view: &'a View<'a>,
        (origin, recording): (DelegationNumber, &'a Recording),
        rights: &'a Rights<'a>,
        has_asked_peers: bool,
    ) -> Self {
        Self { view, origin, recording, spans: recording.list_spans(), rights, has_asked_peers }
    }

    pub fn read_page(&self, start: RecordingStart) -> io::Result<Reading> {
        if let Some((slot, generation)) = self.rights.find_reset() {
            return self.read_after_reset(self.recording.find_reset_index(slot, generation), start);
        }
        match start {
            RecordingStart::After(index) => self.read_entries(index),
            RecordingStart::Latest => match self.find_state(EntryIndex::MAX)? {
                Some((state, stop)) => self.create_state_page(state, false, stop),
                None => self.read_state(0, false),
            },
            RecordingStart::Beginning => self.read_state(0, false),
        }
    }

    /// The states that follow a slot's reset may still have the previous player's records. So whatever
    /// `start` names, its holder gets nothing before a state that it could read elsewhere: that before
    /// its first transaction, or else the last committed one.
    fn read_after_reset(
        &self,
        reset_index: Option<EntryIndex>,
        start: RecordingStart,
    ) -> io::Result<Reading> {
        // The chunk that shows a reset first may be in a gap.
        if reset_index != Some(0) && !self.are_holes(0, reset_index.unwrap_or(EntryIndex::MAX)) {
            return Ok(Reading::Missing);
        }
        let Some(reset_index) = reset_index else {
            return Ok(self.create_page(self.origin, EntryIndex::MAX, Stop::Reached));
        };
        match start {
            // A follower polls here, which needs no search.
            RecordingStart::After(index) if self.spans.iter().all(|span| span.1.end <= index) => {
                return self.read_entries(index);
            }
            RecordingStart::Latest => {
                // A state that precedes a gap is not the last committed one.
                if let Some((state, Stop::Reached)) = self.find_state(EntryIndex::MAX)? {
                    return self.create_state_page(state, false, Stop::Reached);
                }
            }
            _ => {}
        }
        let first_index = self.find_holder_start(reset_index)?;
        match start {
            RecordingStart::After(index) if index >= first_index => self.read_entries(index),
            _ if !self.are_holes(reset_index, first_index) => Ok(Reading::Missing),
            _ => self.read_state(first_index, matches!(start, RecordingStart::After(_))),
        }
    }

    /// Returns the index of the state before the first stored transaction of the reader's slot after
    /// `reset_index`, or else the last committed index.
    fn find_holder_start(&self, reset_index: EntryIndex) -> io::Result<EntryIndex> {
        let mut index = reset_index;
        for (segment, span) in &self.spans {
            for stored in &segment.ranges {
                let range = stored.start.max(index).max(span.start)..stored.end.min(span.end);
                let mut is_own = false;
                if !range.is_empty() {
                    (index, _) = self.scan_entries(segment, range, |entry, _| {
                        is_own = self.rights.is_own_slot(entry.update.cause);
                        Ok(!is_own)
                    })?;
                }
                if is_own {
                    return Ok(index - 1);
                }
            }
            index = index.max(span.end);
        }
        Ok(index)
    }

    /// Whether nobody will fill the gaps between these states.
    fn are_holes(&self, first_index: EntryIndex, last_index: EntryIndex) -> bool {
        let mut gaps = self.recording.list_gaps().into_iter();
        gaps.all(|gap| {
            gap.range.end < first_index
                || gap.range.start >= last_index.max(1)
                || (self.has_asked_peers && self.recording.is_overdue(&gap, self.view.clock_ms))
        })
    }

    /// Returns the time until the reader may see what `segment` had at `time_ms`.
    fn find_remaining_delay(&self, segment: &Segment, time_ms: u64) -> Option<Duration> {
        let delay_ms =
            Some(self.rights.delay.as_millis() as u64).filter(|&delay_ms| delay_ms > 0)?;
        // Both times are rounded down.
        let due_ms = time_ms.saturating_add(delay_ms + 1);
        let remaining_ms = due_ms.saturating_sub(segment.read_clock_ms(self.view.clock_ms));
        (remaining_ms > 0).then(|| Duration::from_millis(remaining_ms))
    }

    /// Yields the stored states of one segment, in ascending order.
    fn iterate_states(
        &self,
        (segment, span): &(&'a Segment, Range<EntryIndex>),
        (first_index, last_index): (EntryIndex, EntryIndex),
    ) -> impl DoubleEndedIterator<Item = io::Result<(u64, bytes::Bytes)>> + use<> {
        let id = ((self.origin, segment.number), ChunkKind::State);
        self.view.iterate_chunks(id, first_index..=last_index.min(span.end)).map(|chunk| {
            match chunk?.0.contents {
                ChunkContents::State { time_ms, snapshot } => Ok((time_ms, snapshot)),
                ChunkContents::Entries { .. } => {
                    Err(create_corruption_error("a state has entries"))
                }
            }
        })
    }

    /// Returns the last state up to `max_index` that the reader may see, as far as the entries after
    /// a stored state lead.
    fn find_state(&self, max_index: EntryIndex) -> io::Result<Option<(FoundState<'a>, Stop)>> {
        for span @ &(segment, _) in self.spans.iter().rev() {
            for stored in self.iterate_states(span, (0, max_index)).rev() {
                let (time_ms, snapshot) = stored?;
                if self.find_remaining_delay(segment, time_ms).is_some() {
                    continue;
                }
                let mut state =
                    FoundState { segment, time_ms, snapshot: decode_stored(&snapshot)? };
                let mut stop = Stop::Reached;
                for &(segment, ref span) in &self.spans {
                    let range = state.get_index()..span.end.min(max_index);
                    if stop == Stop::Reached && !range.is_empty() {
                        (_, stop) = self.scan_entries(segment, range, |entry, _| {
                            state.segment = segment;
                            state.apply_entry(entry).map(|()| true)
                        })?;
                    }
                }
                return Ok(Some((state, stop)));
            }
        }
        Ok(None)
    }

    /// Passes each entry of `range` with its encoding to `visit`, while that returns true. Returns
    /// the index of the last one.
    fn scan_entries(
        &self,
        segment: &Segment,
        range: Range<EntryIndex>,
        mut visit: impl FnMut(&RecordedEntry<'_>, &[u8]) -> io::Result<bool>,
    ) -> io::Result<(EntryIndex, Stop)> {
        let (mut index, id) = (range.start, ((self.origin, segment.number), ChunkKind::Entries));
        for chunk in self.view.iterate_chunks(id, index + 1..=EntryIndex::MAX) {
            let (chunk, _) = chunk?;
            let (Some(skipped_count), ChunkContents::Entries { encodings, .. }) =
                (index.checked_sub(chunk.start_index), &chunk.contents)
            else {
                break;
            };
            for entry in iterate_entries(encodings).skip(skipped_count as usize) {
                let (entry, encoding) = entry.map_err(create_corruption_error)?;
                if let Some(delay) = self.find_remaining_delay(segment, entry.time_ms) {
                    return Ok((index, Stop::Young(delay)));
                }
                index += 1;
                if !visit(&entry, encoding)? || index == range.end {
                    return Ok((index, Stop::Reached));
                }
            }
        }
        Ok((index, Stop::Missing))
    }

    /// Returns the state `index`, or else the first one after the hole that has it.
    fn read_state(&self, index: EntryIndex, follows_hole: bool) -> io::Result<Reading> {
        match self.find_state(index)? {
            Some((state, _)) if state.get_index() == index => {
                return self.create_state_page(state, follows_hole, Stop::Reached);
            }
            Some((state, stop @ Stop::Young(_))) => {
                return Ok(self.create_page(state.segment.number, 0, stop));
            }
            _ => {}
        }
        // Only the delay can have hidden a stored state from which the entries lead to `index`.
        let mut spans = self.spans.iter().rev();
        let previous = spans
            .find_map(|span| Some((span.0, self.iterate_states(span, (0, index)).next_back()?)));
        if let Some((segment, stored)) = previous
            && let Some(delay) = self.find_remaining_delay(segment, stored?.0)
        {
            return Ok(self.create_page(segment.number, 0, Stop::Young(delay)));
        }
        let mut spans = self.spans.iter();
        let next = spans.find_map(|span| {
            Some((span.0, self.iterate_states(span, (index, EntryIndex::MAX)).next()?))
        });
        let Some((segment, stored)) = next else {
            let committed = self.recording.end_height.and(self.recording.find_committed());
            return Ok(match committed.filter(|_| self.are_holes(index, EntryIndex::MAX)) {
                Some(committed) => {
                    let progress = RecordingProgress::Truncated(committed.sequence);
                    Reading::Page(self.create_empty_page(self.origin, progress), None)
                }
                None => Reading::Missing,
            });
        };
        let (time_ms, snapshot) = stored?;
        let state = FoundState { segment, time_ms, snapshot: decode_stored(&snapshot)? };
        Ok(match self.find_remaining_delay(segment, time_ms) {
            _ if !self.are_holes(index, state.get_index()) => Reading::Missing,
            Some(delay) => self.create_page(segment.number, 0, Stop::Young(delay)),
            None => self.create_state_page(state, true, Stop::Reached)?,
        })
    }

    fn read_entries(&self, index: EntryIndex) -> io::Result<Reading> {
        let Some((segment, span)) = self.spans.iter().find(|(_, span)| span.end > index) else {
            let last = self.spans.last().map_or(self.origin, |(segment, _)| segment.number);
            return Ok(self.create_page(last, index, Stop::Reached));
        };
        // A filter needs only the original keys, which every state has.
        let mut states =
            self.spans.iter().flat_map(|span| self.iterate_states(span, (0, EntryIndex::MAX)));
        let filter = match self.rights.get_readable().map(|readable| (readable, states.next())) {
            Some((_, None)) => return self.read_state(index + 1, true),
            Some((readable, Some(stored))) => {
                let Snapshot { keys, .. } = decode_stored(&stored?.1)?;
                Some((ReadFilter::new(readable, keys.get_original_keys()), keys))
            }
            None => None,
        };
        let (mut entries, mut delta, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let (last_index, stop) =
            self.scan_entries(segment, index..span.end, |entry, encoding| {
                if let Some((filter, keys)) = &filter {
                    (filter.filter_delta(keys, entry.update.delta, &mut delta))
                        .map_err(create_corruption_error)?;
                    let input = entry.input.filter(|_| self.rights.is_own_slot(entry.update.cause));
                    let update = UpdateEntry { delta: &delta, ..entry.update };
                    append_value(&mut entries, &RecordedEntry { input, update, ..*entry });
                } else {
                    entries.extend_from_slice(encoding);
                }
                byte_count += encoding.len();
                Ok(byte_count < MAX_PAGE_BYTES)
            })?;
        if (last_index, stop) == (index, Stop::Missing) {
            return match self.are_holes(index + 1, index + 1) {
                true => self.read_state(index + 1, true),
                false => Ok(Reading::Missing),
            };
        }
        let (progress, delay) = self.describe_progress(last_index, stop);
        let page = self.create_empty_page(segment.number, progress);
        Ok(Reading::Page(RecordingPage { entries: entries.into(), ..page }, delay))
    }

    fn create_state_page(
        &self,
        state: FoundState<'_>,
        follows_hole: bool,
        stop: Stop,
    ) -> io::Result<Reading> {
        let (progress, delay) = self.describe_progress(state.get_index(), stop);
        let FoundState { segment, time_ms, mut snapshot } = state;
        if let Some(readable) = self.rights.get_readable() {
            snapshot = ReadFilter::new(readable, snapshot.keys.get_original_keys())
                .filter_snapshot(&snapshot);
        }
        let mut base_time_ms: u64 = 0;
        for (earlier, span) in &self.spans {
            if earlier.number < segment.number && !span.is_empty() {
                base_time_ms = base_time_ms.saturating_add(self.find_last_time_ms(earlier, span)?);
            }
        }
        let snapshot = Box::new(snapshot);
        let state = Some(RecordedState { base_time_ms, time_ms, follows_hole, snapshot });
        let page = RecordingPage { state, ..self.create_empty_page(segment.number, progress) };
        Ok(Reading::Page(page, delay))
    }

    /// Returns the time of the last entry of `span`. If that is missing, a reader has seen at most
    /// the last stored entry or state.
    fn find_last_time_ms(&self, segment: &'a Segment, span: &Range<EntryIndex>) -> io::Result<u64> {
        let (mut time_ms, mut ranges) = (0, segment.ranges.iter());
        let last_range = ranges.rfind(|range| range.start < span.end);
        let last_index = last_range.map_or(0, |range| range.end.min(span.end));
        if last_index > span.start {
            self.scan_entries(segment, last_index - 1..last_index, |entry, _| {
                time_ms = entry.time_ms;
                Ok(false)
            })?;
        }
        let indexes = (last_index.max(span.start) + 1, span.end);
        let state =
            self.iterate_states(&(segment, span.clone()), indexes).next_back().transpose()?;
        Ok(state.map_or(time_ms, |(state_time_ms, _)| state_time_ms))
    }

    /// Returns a page without contents, for a reader at `index`.
    fn create_page(&self, delegation: DelegationNumber, index: EntryIndex, stop: Stop) -> Reading {
        let (progress, delay) = self.describe_progress(index, stop);
        Reading::Page(self.create_empty_page(delegation, progress), delay)
    }

    fn create_empty_page(
        &self,
        delegation: DelegationNumber,
        progress: RecordingProgress,
    ) -> RecordingPage {
        let (origin, entries) = (self.origin, Default::default());
        RecordingPage { origin, delegation, state: None, entries, progress }
    }

    fn describe_progress(
        &self,
        index: EntryIndex,
        stop: Stop,
    ) -> (RecordingProgress, Option<Duration>) {
        let progress = match (stop, self.recording.find_committed()) {
            (Stop::Young(delay), _) => return (RecordingProgress::Current, Some(delay)),
            (_, Some(committed)) if index < committed.index => RecordingProgress::Partial,
            (_, Some(committed)) if self.recording.end_height.is_some() => {
                match committed.is_exact || index == EntryIndex::MAX {
                    true => RecordingProgress::Complete,
                    false => RecordingProgress::Truncated(committed.sequence),
                }
            }
            _ => RecordingProgress::Current,
        };
        (progress, None)
    }
}

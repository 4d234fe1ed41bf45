//! What an archive knows of one recording: the ledger's positions, and which entries it has.
//!
//! Each delegation is a *segment*, which has the entries from its predecessor's committed index up
//! to its own. What the ledger says only grows, so blocks and peers can be merged in any order.

use std::ops::Range;
use std::time::Duration;

use leasehold_ledger_state::{RecordedDelegation, State};
use leasehold_protocol::wire::{ChunkUpload, RecordingChunk};
use leasehold_protocol::{
    Continuation, DelegationNumber, End, EntryIndex, GroupEpoch, Height, PrincipalId, Sequence,
    SlotGeneration, SlotIndex, Terms,
};
use serde::{Deserialize, Serialize};

/// An executor reconnects, and its standby uploads, well within this time.
const HOLE_TIMEOUT: Duration = Duration::from_secs(10);
/// An executor that has handed its delegation back is probably alive, and still has the entries.
const RETURNED_HOLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    pub owner: PrincipalId,
    /// `None` while only an executor has reported it.
    pub description: Option<Description>,
    /// This archive's height when it learned of the recording.
    pub first_height: Height,
    /// That at which the lineage was found to have an outcome.
    pub end_height: Option<Height>,
    /// By ascending number.
    pub segments: Vec<Segment>,
    /// It has the state with index 0.
    pub has_start: bool,
    /// The byte limit has removed everything before the state with this index.
    pub min_index: EntryIndex,
    pub byte_count: u64,
    /// Ascending. For the gaps from each index on that may become holes, the archive's clock when
    /// they or earlier ones last changed.
    pub gap_times_ms: Vec<(EntryIndex, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub name: String,
    /// Those of the latest delegation at `height`.
    pub terms: Terms,
    pub height: Height,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub number: DelegationNumber,
    /// `None` while only an executor has reported it.
    pub committed: Option<Committed>,
    pub phase: Phase,
    /// Disjoint and ascending. Each has the entries that lead from the state `start` to `end`.
    pub ranges: Vec<Range<EntryIndex>>,
    /// No chunk ends later.
    pub max_index: EntryIndex,
    /// What to add to the archive's clock for a lower bound of the delegation's, and the term that
    /// has reported it.
    pub clock: Option<(i64, GroupEpoch)>,
    /// The last generation of each slot that was reset, with the first index that is known to have it.
    pub resets: Vec<(SlotIndex, SlotGeneration, EntryIndex)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Committed {
    pub sequence: Sequence,
    pub index: EntryIndex,
    /// If false, `index` is a lower bound, because the ledger had dropped the addition count.
    pub is_exact: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Active,
    Recoverable,
    /// Its entries have committed up to the position of this successor.
    Recovered(DelegationNumber),
    Reverted,
    Returned,
}

/// Committed entries that the archive lacks. An empty range stands for the state with index 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub delegation: DelegationNumber,
    pub range: Range<EntryIndex>,
    /// After which it is a hole. `None` while its executor has yet to send anything later.
    pub timeout: Option<Duration>,
}

impl Segment {
    fn new(number: DelegationNumber) -> Self {
        let (ranges, resets) = Default::default();
        let phase = Phase::Active;
        Self { number, committed: None, phase, ranges, max_index: 0, clock: None, resets }
    }

    /// Returns the index after which no entry can commit any more.
    pub fn find_final_index(&self) -> Option<EntryIndex> {
        let committed = self.committed.filter(|committed| committed.is_exact)?;
        (self.phase >= Phase::Reverted).then_some(committed.index)
    }

    /// Returns the parts of `span` that it lacks.
    pub fn list_missing(&self, span: Range<EntryIndex>) -> Vec<Range<EntryIndex>> {
        let (mut missing, mut start) = (Vec::new(), span.start);
        for range in self.ranges.iter().chain([&(EntryIndex::MAX..EntryIndex::MAX)]) {
            missing.extend(Some(start..range.start.min(span.end)).filter(|part| !part.is_empty()));
            start = start.max(range.end);
        }
        missing
    }

    /// `range` is one that it lacks.
    pub fn insert_range(&mut self, range: Range<EntryIndex>) {
        self.ranges.insert(self.ranges.partition_point(|other| other.start < range.start), range);
        self.ranges.dedup_by(|next, previous| {
            let is_adjacent = previous.end == next.start;
            previous.end = if is_adjacent { next.end } else { previous.end };
            is_adjacent
        });
    }

    pub fn retain_span(&mut self, span: Range<EntryIndex>) {
        self.ranges.retain_mut(|range| {
            *range = range.start.max(span.start)..range.end.min(span.end);
            !range.is_empty()
        });
        self.max_index = self.max_index.min(span.end);
    }

    /// Returns a lower bound of the delegation's clock.
    pub fn read_clock_ms(&self, archive_clock_ms: u64) -> u64 {
        self.clock.map_or(0, |(offset_ms, _)| archive_clock_ms.saturating_add_signed(offset_ms))
    }

    /// Notes what `upload` says besides its contents. The latest reading of a clock replaces the
    /// others, so that drift does not accumulate. A standby's clock lags behind its primary's, so the
    /// reading of an earlier term, or of a peer, can only make the entries younger.
    pub fn record_upload(&mut self, upload: &ChunkUpload, is_copy: bool, archive_clock_ms: u64) {
        let (offset_ms, term) =
            (upload.clock_ms.wrapping_sub(archive_clock_ms) as i64, upload.chunk.term);
        self.clock = Some(match self.clock {
            Some((old_ms, old_term)) if is_copy || term < old_term => {
                (old_ms.min(offset_ms), old_term.max(term))
            }
            _ => (offset_ms, term),
        });
        self.record_resets(&upload.chunk);
    }

    pub fn record_resets(&mut self, chunk: &RecordingChunk) {
        let (index, generations) =
            (chunk.start_index, chunk.slot_generations.iterate_generations());
        for (slot, generation) in generations.filter(|&(_, generation)| generation > 0) {
            match self.resets.iter_mut().find(|reset| reset.0 == slot) {
                Some(reset) if reset.1 == generation => reset.2 = reset.2.min(index),
                Some(reset) if reset.1 > generation => {}
                Some(reset) => *reset = (slot, generation, index),
                None => self.resets.push((slot, generation, index)),
            }
        }
    }
}

impl Recording {
    pub fn new(owner: PrincipalId, first_height: Height) -> Self {
        Self {
            owner,
            description: None,
            first_height,
            end_height: None,
            segments: Vec::new(),
            has_start: false,
            min_index: 0,
            byte_count: 0,
            gap_times_ms: Vec::new(),
        }
    }

    pub fn borrow_segment(&mut self, number: DelegationNumber) -> &mut Segment {
        let position = self.segments.partition_point(|segment| segment.number < number);
        if self.segments.get(position).is_none_or(|segment| segment.number != number) {
            self.segments.insert(position, Segment::new(number));
        }
        &mut self.segments[position]
    }

    /// Adds one of its delegations as the ledger has it at `height`.
    pub fn merge_delegation(&mut self, delegation: RecordedDelegation, height: Height) {
        // Release 0.2.0 can have evicted all of a live recording, and a restore revives ended ones.
        if self.end_height.is_none() && self.min_index == EntryIndex::MAX {
            (self.min_index, self.has_start) = (0, false);
        }
        let RecordedDelegation { info, addition_count } = delegation;
        let (number, sequence) = (info.assignment.number, info.committed_sequence);
        let earlier = self.segments.iter().take_while(|segment| segment.number <= number);
        let counts = earlier.filter_map(|segment| segment.committed);
        let min_count = counts.map(|committed| committed.index - committed.sequence.0).max();
        let index = sequence.0 + addition_count.map(u64::from).or(min_count).unwrap_or(0);
        let phase = match &info.end {
            None => Phase::Active,
            Some(End { continuation: Continuation::Recoverable, .. }) => Phase::Recoverable,
            Some(End { continuation: Continuation::Recovered(successor), .. }) => {
                Phase::Recovered(successor.number)
            }
            Some(End { is_reverted: true, .. }) => Phase::Reverted,
            Some(_) => Phase::Returned,
        };
        let committed = Committed { sequence, index, is_exact: addition_count.is_some() };
        self.merge_segment(number, Some(committed), phase);
        let continuation = info.end.map(|end| end.continuation);
        if let Some(Continuation::Terminal(_)) = continuation {
            self.end_height.get_or_insert(height);
        }
        // The terms of a delegation with a successor are outdated.
        let has_successor = continuation.and_then(|next| next.get_successor()).is_some();
        let height = if has_successor { Height::ZERO } else { height };
        self.merge_description(Description { name: info.name, terms: info.terms, height });
    }

    /// Adds all that `state` retains of the lineage.
    pub fn merge_lineage(&mut self, origin: DelegationNumber, state: &State) {
        let numbers = Vec::from_iter(self.segments.iter().map(|segment| segment.number));
        let mut last_number = None;
        for number in [origin].into_iter().chain(numbers) {
            if Some(number) > last_number {
                for delegation in state.iterate_recorded_successors(number) {
                    last_number = Some(delegation.info.assignment.number);
                    self.merge_delegation(delegation, state.get_height());
                }
            }
        }
        // The ledger has forgotten the lineage, so it has ended at an unknown position.
        if self.end_height.is_none()
            && let Some(last) = self.segments.iter_mut().rfind(|last| last.committed.is_some())
            && last.number <= state.get_last_delegation_number()
            && Some(last.number) > last_number
        {
            last.committed.iter_mut().for_each(|committed| committed.is_exact = false);
            last.phase = last.phase.max(Phase::Reverted);
            self.end_height = Some(state.get_height());
        }
    }

    /// Adds what another archive has learned from the ledger.
    pub fn merge_peer(&mut self, other: Self) {
        for Segment { number, committed, phase, .. } in other.segments {
            self.merge_segment(number, committed, phase);
        }
        self.end_height = other.end_height.into_iter().chain(self.end_height).min();
        other.description.into_iter().for_each(|description| self.merge_description(description));
        if self.byte_count == 0 && (other.min_index < EntryIndex::MAX || other.end_height.is_some())
        {
            self.min_index = self.min_index.max(other.min_index);
        }
    }

    fn merge_description(&mut self, description: Description) {
        if self.description.as_ref().is_none_or(|old| old.height <= description.height) {
            self.description = Some(description);
        }
    }

    fn merge_segment(
        &mut self,
        number: DelegationNumber,
        committed: Option<Committed>,
        phase: Phase,
    ) {
        let segment = self.borrow_segment(number);
        // An active delegation's position says nothing about the additions that followed it.
        if segment.phase == Phase::Active && phase > Phase::Active {
            segment.committed.iter_mut().for_each(|old| old.is_exact = false);
        }
        let is_final = segment.phase == Phase::Active || phase > Phase::Active;
        let committed =
            committed.map(|new| Committed { is_exact: new.is_exact && is_final, ..new });
        (segment.committed, segment.phase) =
            (segment.committed.max(committed), segment.phase.max(phase));
        for position in 1..self.segments.len() {
            let Segment { number, committed, .. } = self.segments[position];
            let previous = &mut self.segments[position - 1];
            if previous.phase == Phase::Recovered(number) && committed.is_some() {
                (previous.committed, previous.phase) = (committed, Phase::Returned);
            }
        }
    }

    /// Returns the segments that the ledger has confirmed, each with its committed entries.
    pub fn list_spans(&self) -> Vec<(&Segment, Range<EntryIndex>)> {
        let mut start = 0;
        let spans = self.segments.iter().filter_map(|segment| {
            let end = segment.committed?.index.max(start);
            Some((segment, std::mem::replace(&mut start, end)..end))
        });
        spans.collect()
    }

    pub fn find_committed(&self) -> Option<Committed> {
        self.segments.iter().rev().find_map(|segment| segment.committed)
    }

    pub fn list_gaps(&self) -> Vec<Gap> {
        let mut gaps = Vec::new();
        for (segment, span) in self.list_spans() {
            let lacks_start = span.start == 0 && !self.has_start && self.min_index == 0;
            let missing = segment.list_missing(span.start.max(self.min_index)..span.end);
            gaps.extend(lacks_start.then_some(0..0).into_iter().chain(missing).map(|range| {
                let timeout = match segment.phase {
                    _ if segment.max_index >= range.end.max(1) => Some(HOLE_TIMEOUT),
                    Phase::Reverted => Some(HOLE_TIMEOUT),
                    Phase::Returned => Some(RETURNED_HOLE_TIMEOUT),
                    Phase::Active | Phase::Recoverable | Phase::Recovered(_) => None,
                };
                Gap { delegation: segment.number, range, timeout }
            }));
        }
        gaps
    }

    /// Counts the entries and states in `gaps`, which are its own. The first state of a live
    /// recording is not due before its first commit.
    pub fn count_missing(&self, gaps: &[Gap]) -> u64 {
        let is_due = self.end_height.is_some() || self.is_started();
        gaps.iter().filter(|_| is_due).map(|gap| (gap.range.end - gap.range.start).max(1)).sum()
    }

    /// A delegation that ended before it was loaded has no start.
    pub fn is_started(&self) -> bool {
        self.find_committed().is_some_and(|committed| committed.index > 0)
    }

    /// Whether no executor is expected to fill `gap` any more.
    pub fn is_overdue(&self, gap: &Gap, archive_clock_ms: u64) -> bool {
        let count = self.gap_times_ms.partition_point(|time| time.0 <= gap.range.start);
        let time_ms = self.gap_times_ms[..count].last().map_or(0, |time| time.1);
        let age = Duration::from_millis(archive_clock_ms.saturating_sub(time_ms));
        gap.timeout.is_some_and(|timeout| age >= timeout)
    }

    /// Returns the first committed index from which `slot` has had `generation`.
    pub fn find_reset_index(
        &self,
        slot: SlotIndex,
        generation: SlotGeneration,
    ) -> Option<EntryIndex> {
        let spans = self.list_spans();
        let end_index = spans.last()?.1.end;
        spans.into_iter().find_map(|(segment, span)| {
            let mut resets = segment.resets.iter();
            let &(.., index) = resets.find(|reset| reset.0 == slot && reset.1 >= generation)?;
            // A restore may have lost a reset that no committed entry follows. If it has not, the
            // next delegation shows the reset at the same index.
            (index < span.end || (index, span.end) == (end_index, end_index)).then_some(index)
        })
    }

    /// Returns the height from which its retention counts, which is `Height::MAX` while it is live.
    pub fn get_retention_height(&self) -> Height {
        self.end_height.unwrap_or(match self.description {
            Some(_) => Height::MAX,
            None => self.first_height,
        })
    }
}

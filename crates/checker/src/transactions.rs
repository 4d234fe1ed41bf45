//! The transactions of one lineage, from their submission to their outcome (P1).

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::Range;

use smallvec::SmallVec;

use crate::program::{Input, States, run_program};
use crate::violation::CheckFailure;
use crate::{ClientShape, Nanos, ObservationKind, Tick, TickOutcome, TickSource, Values};

/// Receives a tick's scheduled time and what happened to it.
pub(crate) type TickObserver<'a> = &'a mut dyn FnMut(Nanos, ObservationKind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Submitted,
    Applied,
    Committed,
    /// Rolled back or rejected.
    Dropped,
}

/// Consecutive transactions of one writer and one tick that have the same status.
#[derive(Clone, Copy, Debug)]
struct Run {
    first_number: u64,
    /// With one writer this is predicted at submission. With several it comes from the ack.
    first_sequence: Option<NonZeroU64>,
    /// Counts the lineage's ticks, pruned ones included.
    tick_index: u32,
    /// The position of the first transaction among the tick's transactions of this writer.
    first_position: u16,
    count: u16,
    status: Status,
    was_acknowledged: bool,
    /// It committed without an ack, so `first_sequence` is only an upper bound.
    is_ack_lost: bool,
}

impl Run {
    fn get_end_number(&self) -> u64 {
        self.first_number + u64::from(self.count)
    }

    fn get_sequences(&self) -> Option<Range<u64>> {
        self.first_sequence.map(|first| first.get()..first.get() + u64::from(self.count))
    }

    fn set_first_sequence(&mut self, sequence: u64) {
        self.first_sequence = sequence.try_into().ok();
    }

    fn is_resolved(&self) -> bool {
        matches!(self.status, Status::Committed | Status::Dropped)
    }
}

#[derive(Clone, Copy, Debug)]
struct TickState {
    scheduled_at: Nanos,
    /// Valid once `unacknowledged_count` is 0, which an incomplete tick never reaches.
    applied_at: Nanos,
    /// Its transactions have greater sequences.
    preceding_sequence: u64,
    number: Option<u32>,
    unacknowledged_count: u16,
    unresolved_count: u16,
    reverted_at: Option<Nanos>,
    is_lost: bool,
}

impl TickState {
    fn get_outcome(&self) -> TickOutcome {
        let Self { applied_at, is_lost, .. } = *self;
        match *self {
            Self { unacknowledged_count: 1.., .. } => TickOutcome::NeverAcknowledged,
            Self { unresolved_count: 1.., .. } => TickOutcome::NeverResolved,
            Self { reverted_at: Some(reverted_at), .. } => {
                TickOutcome::Reverted { applied_at, reverted_at, is_lost }
            }
            _ => TickOutcome::Committed { applied_at },
        }
    }

    fn report_observation(&self, kind: ObservationKind, observer: TickObserver) {
        if self.number.is_some() {
            observer(self.scheduled_at, kind);
        }
    }
}

#[derive(Default)]
struct Writer {
    runs: VecDeque<Run>,
    next_number: u64,
}

impl Writer {
    /// Returns the index of the run that starts at `number`, splitting a run if necessary.
    /// Acks concern the latest runs, so the search starts at the back.
    fn split_at(&mut self, number: u64) -> Option<usize> {
        if number >= self.next_number {
            return (number == self.next_number).then_some(self.runs.len());
        }
        let index = self.runs.iter().rposition(|run| run.first_number <= number)?;
        let run = &mut self.runs[index];
        let kept_count = (number - run.first_number) as u16;
        if kept_count == 0 {
            return Some(index);
        }
        let rest = Run {
            first_number: number,
            first_sequence: run.first_sequence.map(|first| first.saturating_add(kept_count.into())),
            first_position: run.first_position + kept_count,
            count: run.count - kept_count,
            ..*run
        };
        run.count = kept_count;
        self.runs.insert(index + 1, rest);
        Some(index + 1)
    }
}

/// What the client reported for a range of one writer's transactions.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Notice {
    /// Sequences above `kept_sequence` belong to a delegation that is known to have ended below.
    Applied {
        first_sequence: Option<u64>,
        kept_sequence: u64,
    },
    Committed {
        sequence: u64,
    },
    RolledBack {
        sequence: u64,
    },
    Replayed,
    Rejected,
}

pub(crate) struct TransactionLog {
    source: TickSource,
    writers: SmallVec<[Writer; 1]>,
    ticks: VecDeque<TickState>,
    first_tick_index: u32,
    /// The transactions that were submitted and not dropped.
    live_count: u64,
    pub committed_count: u64,
    pub unresolved_count: u64,
    /// A transaction committed whose sequence the client never learned.
    has_lost_acks: bool,
    /// A sequence that the latest delegation is known to have reached.
    acknowledged_sequence: u64,
}

impl TransactionLog {
    pub fn new(source: TickSource) -> Self {
        Self {
            writers: (0..source.client.get_writer_count()).map(|_| Writer::default()).collect(),
            source,
            ticks: VecDeque::new(),
            first_tick_index: 0,
            live_count: 0,
            committed_count: 0,
            unresolved_count: 0,
            has_lost_acks: false,
            acknowledged_sequence: 0,
        }
    }

    /// A program's timer is a writer too.
    fn has_one_writer(&self) -> bool {
        self.writers.len() == 1 && !self.has_program()
    }

    pub fn has_program(&self) -> bool {
        self.source.client.has_program()
    }

    fn get_tick(&self, run: &Run) -> &TickState {
        &self.ticks[(run.tick_index - self.first_tick_index) as usize]
    }

    pub fn submit(
        &mut self,
        number: Option<u32>,
        scheduled_at: Nanos,
        counts: &[u16],
        is_complete: bool,
    ) {
        let tick_index = self.first_tick_index + self.ticks.len() as u32;
        let predicted = self.has_one_writer().then_some(self.live_count + 1);
        let mut total = 0;
        for (writer, &count) in self.writers.iter_mut().zip(counts).filter(|(_, n)| **n > 0) {
            writer.runs.push_back(Run {
                first_number: writer.next_number,
                first_sequence: predicted.and_then(|sequence| sequence.try_into().ok()),
                tick_index,
                first_position: 0,
                count,
                status: Status::Submitted,
                was_acknowledged: false,
                is_ack_lost: false,
            });
            writer.next_number += u64::from(count);
            total += count;
        }
        self.live_count += u64::from(total);
        self.unresolved_count += u64::from(total);
        self.ticks.push_back(TickState {
            scheduled_at,
            applied_at: 0,
            preceding_sequence: self.acknowledged_sequence,
            number,
            unacknowledged_count: total + u16::from(!is_complete),
            unresolved_count: total,
            reverted_at: None,
            is_lost: false,
        });
    }

    /// Returns the latest scheduled time among the transactions, or what is wrong with the notice.
    pub fn handle_notice(
        &mut self,
        writer_index: usize,
        numbers: Range<u64>,
        notice: Notice,
        at: Nanos,
        observer: TickObserver,
    ) -> Result<Nanos, String> {
        let has_one_writer = self.has_one_writer();
        let writer = self.writers.get_mut(writer_index).ok_or("the match has no such writer")?;
        let is_watermark = matches!(notice, Notice::Committed { .. });
        let oldest = writer.runs.front().map_or(writer.next_number, |run| run.first_number);
        let start = if is_watermark { Some(0) } else { writer.split_at(numbers.start) };
        let end = if is_watermark && numbers.end <= oldest {
            Some(0)
        } else {
            writer.split_at(numbers.end)
        };
        let (Some(start), Some(end)) = (start, end) else {
            return Err("they were never submitted, or had their outcome long ago".to_owned());
        };
        let (mut result, mut latest_scheduled_at) = (Ok(()), 0);
        for run in writer.runs.range_mut(start..end) {
            if run.is_resolved() {
                let is_gap =
                    run.status == Status::Dropped && !matches!(notice, Notice::Applied { .. });
                if !is_watermark && !is_gap {
                    result = Err(format!("{} was already {:?}", run.first_number, run.status));
                }
                continue;
            }
            let tick = &mut self.ticks[(run.tick_index - self.first_tick_index) as usize];
            latest_scheduled_at = tick.scheduled_at;
            self.has_lost_acks |=
                run.first_sequence.is_none() && matches!(notice, Notice::Committed { .. });
            result = result.and(update_run(run, numbers.start, notice, has_one_writer));
            if matches!(notice, Notice::Applied { .. })
                && let Some(sequences) = run.get_sequences()
            {
                self.acknowledged_sequence = self.acknowledged_sequence.max(sequences.end - 1);
            }
            let is_applied = matches!(run.status, Status::Applied | Status::Committed);
            if is_applied && !std::mem::replace(&mut run.was_acknowledged, true) {
                tick.unacknowledged_count -= run.count;
                if tick.unacknowledged_count == 0 {
                    tick.applied_at = at;
                    tick.report_observation(
                        self.source.describe_ack(tick.number.unwrap_or(0)),
                        observer,
                    );
                }
            }
            if !is_applied && run.was_acknowledged {
                tick.reverted_at.get_or_insert(at);
            }
            if run.is_resolved() {
                let count = u64::from(run.count);
                self.unresolved_count -= count;
                self.committed_count += if is_applied { count } else { 0 };
                self.live_count -= if is_applied { 0 } else { count };
                tick.is_lost |= !is_applied;
                tick.unresolved_count -= run.count;
                if tick.unresolved_count == 0 {
                    tick.report_observation(
                        ObservationKind::Resolved(tick.get_outcome()),
                        observer,
                    );
                }
            }
        }
        if has_one_writer && matches!(notice, Notice::RolledBack { .. } | Notice::Rejected) {
            self.predict_sequences(end);
        }
        result.map(|()| latest_scheduled_at)
    }

    /// Gives the runs from `start` on the sequences that dropped transactions left free.
    fn predict_sequences(&mut self, start: usize) {
        let mut next_sequence = self.live_count + 1;
        let runs = self.writers[0].runs.range_mut(start..).rev();
        for run in runs.filter(|run| run.status != Status::Dropped) {
            next_sequence -= u64::from(run.count);
            run.set_first_sequence(next_sequence);
        }
    }

    /// Forgets the order of several writers' transactions above the checkpoint that was kept,
    /// because a successor gives those sequences to others.
    pub fn discard_sequences_above(&mut self, sequence: u64) {
        if self.has_one_writer() {
            return;
        }
        self.acknowledged_sequence = self.acknowledged_sequence.min(sequence);
        for tick in &mut self.ticks {
            tick.preceding_sequence = tick.preceding_sequence.min(sequence);
        }
        for run in self.writers.iter_mut().flat_map(|writer| &mut writer.runs) {
            run.first_sequence.take_if(|first| first.get() > sequence);
        }
    }

    /// Applies the transactions in `(base, target]` to `states`. Returns whether the history says
    /// which ones those are, so that later states can be computed from the result.
    pub fn apply_range(
        &self,
        base: u64,
        target: u64,
        states: &mut States,
        tick: &mut Tick,
    ) -> Result<bool, CheckFailure> {
        if !self.has_program() {
            let is_complete = self.apply_updates(base, target, &mut states[0], tick);
            return is_complete
                .then_some(true)
                .ok_or_else(|| self.explain_missing_sequence(target));
        }
        let inputs =
            self.list_inputs(base, target).ok_or_else(|| self.explain_missing_sequence(target))?;
        let is_base = inputs.iter().all(|input| *input.sequences.end() <= target);
        run_program(&self.source, inputs, (base, target), states, tick).map(|()| is_base)
    }

    /// Whether the history says which of a program's inputs are among the first `sequence`.
    pub fn is_prefix_known(&self, sequence: u64) -> bool {
        self.list_inputs(sequence, sequence).is_some_and(|inputs| inputs.is_empty())
    }

    /// Returns false if the history does not name exactly `target - base` transactions. Writers
    /// update disjoint records, so their order is irrelevant.
    fn apply_updates(&self, base: u64, target: u64, state: &mut Values, tick: &mut Tick) -> bool {
        let (mut applied_count, mut editor) = (0, self.source.edit_state(state));
        for (player, writer) in self.writers.iter().enumerate() {
            for run in &writer.runs {
                let Some(sequences) = run.get_sequences() else { continue };
                let (start, end) = (sequences.start.max(base + 1), sequences.end.min(target + 1));
                if start >= end {
                    continue;
                }
                applied_count += end - start;
                let Some(number) = self.get_tick(run).number else { continue };
                self.source.generate_tick(number, tick);
                let first = usize::from(run.first_position) + (start - sequences.start) as usize;
                let positions = first..first + (end - start) as usize;
                editor.apply_tick(tick, |position, update_player| match self.source.client {
                    ClientShape::PerPlayer => update_player == player,
                    ClientShape::SingleUpdate => positions.contains(&position),
                    _ => true,
                });
            }
        }
        editor.finish();
        applied_count == target - base
    }

    /// Returns the inputs that may be in `(base, target]`, or `None` while one of them has neither
    /// an ack nor an outcome.
    fn list_inputs(&self, base: u64, target: u64) -> Option<Vec<Input>> {
        let mut inputs = Vec::new();
        for (slot, writer) in (0..).zip(&self.writers) {
            let (first_index, mut previous_sequence) = (inputs.len(), 0);
            for run in writer.runs.iter().filter(|run| run.status != Status::Dropped) {
                let &TickState { number, preceding_sequence, .. } = self.get_tick(run);
                let sequences = match run.first_sequence.map(NonZeroU64::get) {
                    None if preceding_sequence < target => return None,
                    None => continue,
                    Some(last) if run.is_ack_lost => {
                        preceding_sequence.max(previous_sequence) + 1..=last
                    }
                    Some(sequence) => sequence..=sequence,
                };
                previous_sequence = *sequences.start();
                inputs.push(Input { sequences, slot, number });
            }
            // A writer's inputs are applied in order, which lowers the bound of a lost ack.
            let mut limit = u64::MAX;
            for Input { sequences, .. } in inputs[first_index..].iter_mut().rev() {
                let (first, last) = (*sequences.start(), *sequences.end());
                *sequences = first..=if first == last { last } else { last.min(limit) };
                limit = sequences.end().saturating_sub(1);
            }
        }
        inputs.retain(|input| *input.sequences.end() > base && *input.sequences.start() <= target);
        Some(inputs)
    }

    /// Says why the history does not name the transactions up to `sequence`.
    fn explain_missing_sequence(&self, sequence: u64) -> CheckFailure {
        if self.has_lost_acks && sequence <= self.live_count && !self.has_program() {
            return CheckFailure::Undetermined;
        }
        CheckFailure::Mismatch(format!("the client knows no {sequence} applied transactions"))
    }

    /// Returns the known sequences of ticks in `(base, target]`, ascending, each with its tick's
    /// scheduled time.
    pub fn list_scheduled_times(&self, base: u64, target: u64) -> Vec<(u64, Nanos)> {
        let mut times = Vec::new();
        for run in self.writers.iter().flat_map(|writer| &writer.runs) {
            let (Some(sequences), tick) = (run.get_sequences(), self.get_tick(run)) else {
                continue;
            };
            if !run.is_ack_lost && tick.number.is_some() {
                let sequences = sequences.start.max(base + 1)..sequences.end.min(target + 1);
                times.extend(sequences.map(|sequence| (sequence, tick.scheduled_at)));
            }
        }
        times.sort_unstable();
        times
    }

    /// Returns the ack time of the oldest acknowledged tick that the checkpoint lacks, among
    /// those that may still commit.
    pub fn find_oldest_missing_ack(&self, sequence: u64) -> Option<Nanos> {
        let is_missing = |run: &&Run| match run.get_sequences() {
            Some(sequences) => sequences.end > sequence + 1,
            None => run.status != Status::Dropped,
        };
        let missing_runs = self.writers.iter().filter_map(|w| w.runs.iter().find(is_missing));
        let missing_ticks = missing_runs.map(|run| self.get_tick(run));
        missing_ticks
            .filter(|tick| tick.unacknowledged_count == 0)
            .map(|tick| tick.applied_at)
            .min()
    }

    /// Forgets the resolved transactions up to `sequence`, whose state the caller keeps.
    pub fn prune_through(&mut self, sequence: u64) {
        let is_obsolete = |run: &mut Run| {
            run.is_resolved() && run.get_sequences().is_none_or(|range| range.end <= sequence + 1)
        };
        let mut needed_index = self.first_tick_index + self.ticks.len() as u32;
        for writer in &mut self.writers {
            while writer.runs.pop_front_if(is_obsolete).is_some() {}
            needed_index =
                writer.runs.front().map_or(needed_index, |run| run.tick_index.min(needed_index));
        }
        self.ticks.drain(..(needed_index - self.first_tick_index) as usize);
        self.first_tick_index = needed_index;
    }

    /// Reports the ticks that never got an outcome. No notice may follow.
    pub fn abandon(&mut self, observer: TickObserver) {
        for tick in self.ticks.iter().filter(|tick| tick.unresolved_count > 0) {
            tick.report_observation(ObservationKind::Resolved(tick.get_outcome()), observer);
        }
        let runs = self.writers.iter_mut().flat_map(|writer| &mut writer.runs);
        runs.filter(|run| !run.is_resolved()).for_each(|run| run.status = Status::Dropped);
    }
}

/// Applies `notice`, which concerns the transactions from `first_number` on, to an unresolved run.
fn update_run(
    run: &mut Run,
    first_number: u64,
    notice: Notice,
    has_one_writer: bool,
) -> Result<(), String> {
    let (previous_status, sequences) = (run.status, run.get_sequences());
    let is_consistent = match notice {
        Notice::Applied { first_sequence, kept_sequence } => {
            let sequence = first_sequence.map(|first| first + (run.first_number - first_number));
            run.status = Status::Applied;
            if let Some(sequence) = sequence.filter(|&s| !has_one_writer && s <= kept_sequence) {
                run.set_first_sequence(sequence);
            }
            let predicted = sequences.as_ref().map(|range| range.start);
            previous_status == Status::Submitted
                && predicted.zip(sequence).is_none_or(|(predicted, actual)| predicted == actual)
        }
        Notice::Committed { sequence } => {
            run.status = Status::Committed;
            if sequences.is_none() {
                // The ack was lost. This is the first checkpoint known to hold the transaction.
                run.set_first_sequence(sequence);
                run.is_ack_lost = true;
            }
            sequences.as_ref().is_none_or(|range| range.end <= sequence + 1)
        }
        Notice::RolledBack { sequence } => {
            (run.status, run.first_sequence) = (Status::Dropped, None);
            sequences.as_ref().is_none_or(|range| range.start > sequence)
        }
        Notice::Replayed => {
            run.status = Status::Submitted;
            true
        }
        Notice::Rejected => {
            (run.status, run.first_sequence) = (Status::Dropped, None);
            previous_status == Status::Submitted
        }
    };
    if is_consistent {
        return Ok(());
    }
    let numbers = run.first_number..run.get_end_number();
    Err(format!("{numbers:?} were {previous_status:?} with the sequences {sequences:?}"))
}

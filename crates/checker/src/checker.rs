//! Applies events to the model, and compares results with it.
//!
//! Answers arrive on different connections, so a result can precede the event that explains it: a
//! read may show a delegation before its grant arrives. Such a result is checked again later, and
//! is a violation if nothing has explained it by the end of the run. No timeout can decide that
//! earlier, because a starved client receives the explanation arbitrarily late.
//!
//! A mismatch that outlasts `EXPLANATION_TIMEOUT` is overdue. It never passes: it becomes a
//! violation, or is counted in `late_explanation_count` or `unjudged_count`.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::audience::{Audience, CopyCounts, MAX_COPY_DELAY};
use crate::check::Check;
use crate::heights::HeightLog;
use crate::holdings::{Holdings, Position, Source};
use crate::lineage::{End, Lineage};
use crate::program::{MAX_STATE_COUNT, States, deduplicate};
use crate::transactions::{Notice, TickObserver};
use crate::violation::CheckFailure;
use crate::{
    Contents, Event, Grant, LineageId, Nanos, Observation, ObservationKind, Read, RecordId, Tick,
    Transactions, Values, ViolationKind, Violations,
};

/// Longer than a ledger outage of a minute and the recovery after it.
const EXPLANATION_TIMEOUT: Nanos = 120_000_000_000;
/// Bounds the memory when every read is wrong.
const MAX_DEFERRED_CHECKS: usize = 500_000;
/// Bounds the records whose history is kept until the end of the run.
pub(crate) const MAX_OVERDUE_CHECKS: usize = 10_000;
/// Each watermark prunes this share of the lineages, which spreads the work over time.
const PRUNE_SLICE_COUNT: u64 = 8;

/// What an attempt does with a check that the model does not explain.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    /// Defers it.
    Early,
    /// Makes a mismatch overdue.
    AtTimeout,
    /// Reports it.
    Final,
}

/// The lineages that one read covers, each with its sequence.
type Sequences = SmallVec<[(LineageId, u64); 4]>;

pub struct Checker {
    contents: Contents,
    lineages: FxHashMap<LineageId, Lineage>,
    holdings: Holdings,
    heights: HeightLog,
    /// With the time of each result.
    deferred_checks: VecDeque<(Nanos, Check)>,
    /// These do not hold the watermark, or one violation would stop all pruning.
    overdue_checks: Vec<(Nanos, Check)>,
    /// The records of the overdue checks. Their holdings and lineages are not pruned.
    pinned_records: FxHashSet<RecordId>,
    /// A delegation without a grant in the history may hold these.
    undecided_records: FxHashSet<RecordId>,
    closed_lineages: VecDeque<(Nanos, LineageId)>,
    /// No unchecked request began earlier.
    watermark: Nanos,
    watermark_count: u64,
    /// How far the watermark stays behind the present. It is 0 until there is an audience.
    copy_delay: Nanos,
    tick: Tick,
    value: Vec<u8>,
    /// The caller drains these.
    pub observations: Vec<Observation>,
    pub violations: Violations,
    pub verified_read_count: u64,
    pub copy_counts: CopyCounts,
    /// Results at a sequence whose transactions the history does not determine.
    pub undetermined_count: u64,
    /// Overdue results that a later event explained. Any makes the run invalid.
    pub late_explanation_count: u64,
    /// Overdue results that were undetermined or beyond the limit, mismatches on the records of
    /// an undecided delegation, and the programs' matches whose state stayed unknown. Any makes the run invalid.
    pub unjudged_count: u64,
}

impl Checker {
    pub fn new(contents: Contents) -> Self {
        Self {
            contents,
            lineages: FxHashMap::default(),
            holdings: Holdings::default(),
            heights: HeightLog::default(),
            deferred_checks: VecDeque::new(),
            overdue_checks: Vec::new(),
            pinned_records: FxHashSet::default(),
            undecided_records: FxHashSet::default(),
            closed_lineages: VecDeque::new(),
            watermark: 0,
            watermark_count: 0,
            copy_delay: 0,
            tick: Tick::default(),
            value: Vec::new(),
            observations: Vec::new(),
            violations: Violations::default(),
            verified_read_count: 0,
            copy_counts: CopyCounts::default(),
            undetermined_count: 0,
            late_explanation_count: 0,
            unjudged_count: 0,
        }
    }

    /// `at` is when the client received the answer, and never decreases.
    pub fn handle_event(&mut self, at: Nanos, event: Event) {
        match event {
            Event::Delegated(grant) => self.handle_grant(at, grant),
            Event::Resumed { lineage, delegation, height } => {
                self.handle_successor(at, lineage, delegation, height);
            }
            Event::Ended {
                lineage,
                delegation,
                height,
                sequence,
                reserved_block_count,
                is_recovered,
            } => {
                self.heights.observe_height(height, at);
                let observed_at = self.heights.get_observation_time(height).unwrap_or(at);
                let reserved_until = height.saturating_add(reserved_block_count);
                let end = End { height, sequence, reserved_until, observed_at, is_recovered };
                self.update_lineage(at, lineage, |l, _| l.end_delegation(delegation, end, at));
            }
            Event::Closed { lineage } => self.close_lineage(at, lineage),
            Event::Submitted { lineage, tick, scheduled_at, transaction_counts, is_complete } => {
                self.update_lineage(at, lineage, |lineage, _| {
                    lineage.log.submit(tick, scheduled_at, &transaction_counts, is_complete);
                    Ok(())
                });
            }
            Event::Applied { transactions, delegation, first_sequence } => {
                self.update_lineage(at, transactions.lineage, |lineage, observer| {
                    lineage.handle_ack(&transactions, (delegation, first_sequence), at, observer)
                });
            }
            Event::Committed { transactions, sequence, height } => {
                self.heights.observe_height(height, at);
                self.handle_notice(at, &transactions, Notice::Committed { sequence });
            }
            Event::RolledBack { transactions, sequence } => {
                self.handle_notice(at, &transactions, Notice::RolledBack { sequence });
            }
            Event::Replayed { transactions } => {
                self.handle_notice(at, &transactions, Notice::Replayed);
            }
            Event::Rejected { transactions } => {
                self.handle_notice(at, &transactions, Notice::Rejected);
            }
            Event::Snapshot { lineage, sequence, values } => {
                self.start_check(at, Check::Snapshot { lineage, sequence, values });
            }
            Event::Copied { lineage, copy } => match self.get_audience_mut(lineage) {
                Some(audience) => audience.add_copy(at, copy),
                None => self.copy_counts.unchecked += 1,
            },
            Event::Broadcast { lineage } => {
                if let Some(audience) = self.get_audience_mut(lineage) {
                    audience.is_broadcast = true;
                }
            }
            Event::Read(read) => self.handle_read(at, read),
            Event::Written { record, write_id, height, index } => {
                self.heights.observe_height(height, at);
                let (position, source) = (Position { height, index }, Source::Write { write_id });
                self.insert_holding(record, position, source, at);
                self.start_check(at, Check::Write { record, position });
            }
            Event::WriteUndecided { record, write_id } => {
                self.holdings.add_undecided_write(record, write_id);
            }
            Event::DelegationUndecided { records } => self.undecided_records.extend(records),
            Event::Refused { record }
                if self.holdings.iterate_lineages(record).next().is_some() => {}
            Event::Refused { record } => {
                let message = format!("record {record} was refused as delegated at {at} ns");
                self.violations.add(ViolationKind::WrongRefusal, message);
            }
            Event::Watermark { oldest_request_at } => self.advance_time(at, oldest_request_at),
        }
    }

    /// Ends the history: whatever is unexplained or has no outcome now is a violation.
    pub fn finish(&mut self, at: Nanos) {
        let open = self.lineages.iter().filter(|(_, lineage)| !lineage.is_closed);
        let mut open: Vec<_> = open.map(|(&id, _)| id).collect();
        open.sort_unstable();
        open.into_iter().for_each(|id| self.close_lineage(at, id));
        Vec::from_iter(self.lineages.keys().copied())
            .into_iter()
            .for_each(|id| self.end_audience(id));
        for (at, check) in std::mem::take(&mut self.deferred_checks) {
            self.attempt_check(at, check, Attempt::Final);
        }
        for (at, check) in std::mem::take(&mut self.overdue_checks) {
            match self.compare_with_model(at, &check) {
                Ok(()) => self.late_explanation_count += 1,
                Err((_, CheckFailure::Undetermined | CheckFailure::TooManyStates)) => {
                    self.unjudged_count += 1
                }
                Err((_, CheckFailure::Definite(kind, problem))) => {
                    self.report_violation(at, &check, kind, &problem)
                }
                Err((kind, CheckFailure::Mismatch(problem))) => {
                    self.report_mismatch(at, &check, kind, &problem)
                }
            }
        }
        for lineage in self.lineages.values_mut().filter(|lineage| lineage.log.has_program()) {
            self.unjudged_count += u64::from(lineage.has_unknown_state(&mut self.tick));
        }
    }

    fn get_audience_mut(&mut self, id: LineageId) -> Option<&mut Audience> {
        self.copy_delay = MAX_COPY_DELAY;
        Some(self.lineages.get_mut(&id)?.audience.get_or_insert_default())
    }

    /// Checks the copies whose sequences were seen to be committed before `time`.
    fn check_copies(&mut self, id: LineageId, time: Nanos) -> Option<()> {
        let lineage = self.lineages.get_mut(&id)?;
        let through = lineage.find_committed_sequence(time)?;
        let mut audience = lineage.audience.take()?;
        let observe = |scheduled_at, at, kind| {
            self.observations.push(Observation { lineage: id, scheduled_at, at, kind });
        };
        let buffers = (&mut self.tick, &mut self.copy_counts);
        for (at, copy) in audience.check_copies(lineage, through, buffers, observe) {
            let message = format!("lineage {id} at {at} ns: {copy:?} differs from the model");
            self.violations.add(ViolationKind::WrongCopy, message);
        }
        lineage.audience = Some(audience);
        Some(())
    }

    fn end_audience(&mut self, id: LineageId) {
        self.check_copies(id, Nanos::MAX);
        let audience = self.lineages.get_mut(&id).and_then(|lineage| lineage.audience.take());
        self.copy_counts.unchecked +=
            audience.map_or(0, |audience| audience.count_pending_copies());
    }

    fn insert_holding(&mut self, record: RecordId, position: Position, source: Source, at: Nanos) {
        // A lineage that may still report a successor needs every change that followed it.
        let is_open = |id| self.lineages.get(&id).is_some_and(|lineage| !lineage.is_closed);
        let is_kept = self.pinned_records.contains(&record)
            || self.holdings.iterate_lineages(record).any(is_open);
        let watermark = if is_kept { 0 } else { self.watermark };
        self.holdings.insert(record, position, source, at, watermark);
    }

    fn update_lineage(
        &mut self,
        at: Nanos,
        id: LineageId,
        update: impl FnOnce(&mut Lineage, TickObserver) -> Result<(), (ViolationKind, String)>,
    ) {
        let mut observer = |scheduled_at, kind| {
            self.observations.push(Observation { lineage: id, scheduled_at, at, kind });
        };
        let result = match self.lineages.get_mut(&id) {
            Some(lineage) if !lineage.is_closed => update(lineage, &mut observer),
            _ => Err((ViolationKind::WrongOutcome, "an event followed its end".to_owned())),
        };
        if let Err((kind, problem)) = result {
            self.violations.add(kind, format!("lineage {id} at {at} ns: {problem}"));
        }
    }

    fn handle_notice(&mut self, at: Nanos, transactions: &Transactions, notice: Notice) {
        self.update_lineage(at, transactions.lineage, |lineage, observer| {
            lineage.handle_notice(transactions, notice, at, observer).map(drop)
        });
    }

    fn close_lineage(&mut self, at: Nanos, id: LineageId) {
        self.update_lineage(at, id, |lineage, observer| {
            lineage.close(observer).map_err(|problem| (ViolationKind::WrongOutcome, problem))
        });
        self.closed_lineages.push_back((at, id));
    }

    fn handle_grant(&mut self, at: Nanos, grant: Box<Grant>) {
        self.heights.observe_height(grant.height, at);
        let source = self.contents.create_tick_source(grant.group, grant.match_id, &grant.records);
        let position = Position::at_delegation_start(grant.height);
        let states = match grant.sequence {
            0 => [grant.values.clone()].into(),
            _ => self.compute_values(&grant.records, position).unwrap_or_default(),
        };
        self.lineages.insert(grant.lineage, Lineage::new(&grant, source, states));
        for (record_index, &record) in (0..).zip(&grant.records) {
            let source = Source::Lineage { lineage: grant.lineage, record_index };
            self.insert_holding(record, position, source, at);
        }
        self.start_check(at, Check::Grant(grant));
    }

    /// A change to a record rules out every later successor. One that arrived first, but lies after
    /// the resume, was checked against the predecessor's end, so it must also follow the successor's.
    fn handle_successor(&mut self, at: Nanos, id: LineageId, delegation: u64, height: u64) {
        self.heights.observe_height(height, at);
        let records = self.lineages.get(&id).map_or(&[][..], |lineage| &lineage.records);
        let (earlier, later): (Vec<_>, Vec<_>) = (records.iter())
            .filter_map(|&record| Some((record, self.holdings.find_change_after(record, id)?)))
            .partition(|&(_, position)| position < Position::at_delegation_start(height));
        self.update_lineage(at, id, |lineage, _| {
            let result = lineage.start_successor(delegation, height).and_then(|()| {
                earlier.first().map_or(Ok(()), |(record, _)| {
                    Err(format!("delegation {delegation} resumed after record {record} changed"))
                })
            });
            result.map_err(|problem| (ViolationKind::SecondWriter, problem))
        });
        for (record, position) in later {
            self.start_check(at, Check::Write { record, position });
        }
    }

    fn handle_read(&mut self, at: Nanos, read: Box<Read>) {
        let Read { started_at, height, node, .. } = *read;
        let newer_observed_at = self.heights.get_observation_time(height + 1);
        self.heights.observe_height(height, at);
        if let Some(observed_at) = newer_observed_at.filter(|&time| time < started_at) {
            let message = format!(
                "a read from node {node}, begun at {started_at} ns, has height {height}, but a \
                 greater one was observed at {observed_at} ns"
            );
            return self.violations.add(ViolationKind::StaleRead, message);
        }
        if !self.heights.check_pace(height, started_at, at) {
            let message = format!("height {height} at {at} ns needs blocks less than 400 ms apart");
            self.violations.add(ViolationKind::BlockSpacing, message);
        }
        self.start_check(at, Check::Read(read));
    }

    fn start_check(&mut self, at: Nanos, check: Check) {
        let is_full = self.deferred_checks.len() >= MAX_DEFERRED_CHECKS;
        self.attempt_check(at, check, if is_full { Attempt::AtTimeout } else { Attempt::Early });
    }

    fn repeat_deferred_checks(&mut self, now: Nanos) {
        for (at, check) in std::mem::take(&mut self.deferred_checks) {
            let is_due = now.saturating_sub(at) >= EXPLANATION_TIMEOUT;
            self.attempt_check(at, check, if is_due { Attempt::AtTimeout } else { Attempt::Early });
        }
    }

    fn attempt_check(&mut self, at: Nanos, check: Check, attempt: Attempt) {
        let Err((kind, failure)) = self.compare_with_model(at, &check) else { return };
        match (failure, attempt) {
            (CheckFailure::Definite(kind, problem), _) => {
                self.report_violation(at, &check, kind, &problem)
            }
            (CheckFailure::TooManyStates, _) => self.undetermined_count += 1,
            (_, Attempt::Early) => self.deferred_checks.push_back((at, check)),
            (CheckFailure::Undetermined, _) => self.undetermined_count += 1,
            (CheckFailure::Mismatch(_), Attempt::AtTimeout) => self.keep_overdue_check(at, check),
            (CheckFailure::Mismatch(problem), Attempt::Final) => {
                self.report_mismatch(at, &check, kind, &problem);
            }
        }
    }

    fn keep_overdue_check(&mut self, at: Nanos, check: Check) {
        if self.overdue_checks.len() >= MAX_OVERDUE_CHECKS {
            return self.unjudged_count += 1;
        }
        self.pinned_records.extend(get_records(&check, &self.lineages));
        self.overdue_checks.push((at, check));
    }

    fn report_mismatch(&mut self, at: Nanos, check: &Check, kind: ViolationKind, problem: &str) {
        if get_records(check, &self.lineages).iter().any(|id| self.undecided_records.contains(id)) {
            return self.unjudged_count += 1;
        }
        self.report_violation(at, check, kind, problem);
    }

    fn report_violation(&mut self, at: Nanos, check: &Check, kind: ViolationKind, problem: &str) {
        self.violations.add(kind, format!("{}, at {at} ns: {problem}", check.describe()));
    }

    /// An error has the kind of violation that a mismatch would be.
    fn compare_with_model(
        &mut self,
        at: Nanos,
        check: &Check,
    ) -> Result<(), (ViolationKind, CheckFailure)> {
        let mut kind = check.get_violation_kind();
        let result = match check {
            Check::Read(read) => self.check_read(at, read),
            Check::Grant(grant) => {
                let position = Position::at_delegation_start(grant.height);
                (grant.records.iter().try_for_each(|&record| self.check_free(record, position)))
                    .inspect_err(|_| kind = ViolationKind::SecondWriter)
                    .and_then(|()| self.check_grant_values(at, grant, position))
            }
            Check::Write { record, position } => self.check_free(*record, *position),
            Check::Snapshot { lineage, sequence, values } => {
                self.check_snapshot(*lineage, *sequence, values)
            }
        };
        result.map_err(|failure| (kind, failure))
    }

    /// P2: the last delegation of the record's previous lineage must have ended.
    fn check_free(&self, record: RecordId, position: Position) -> Result<(), CheckFailure> {
        let Some(Source::Lineage { lineage, .. }) =
            self.holdings.find_source_before(record, position)
        else {
            return Ok(());
        };
        match self.lineages.get(lineage).and_then(Lineage::get_end) {
            Some(end) if end.height <= position.height => Ok(()),
            end => Err(CheckFailure::Mismatch(format!(
                "record {record} belongs to lineage {lineage}, whose end is {end:?}"
            ))),
        }
    }

    fn check_grant_values(
        &mut self,
        at: Nanos,
        grant: &Grant,
        position: Position,
    ) -> Result<(), CheckFailure> {
        if grant.sequence > 0 {
            return self.check_snapshot(grant.lineage, grant.sequence, &grant.values);
        }
        let locks = vec![None; grant.records.len()];
        self.check_values(position, (0, at), &grant.records, &grant.values, &locks).map(drop)
    }

    /// Returns the possible values of free records, or `None` if one of them is not determined.
    fn compute_values(&mut self, records: &[RecordId], position: Position) -> Option<States> {
        let mut members: FxHashMap<LineageId, Vec<(usize, u16)>> = FxHashMap::default();
        let mut free_values = vec![None; records.len()];
        for (index, &record) in records.iter().enumerate() {
            if let Some(&Source::Lineage { lineage, record_index }) =
                self.holdings.find_source_before(record, position)
            {
                members.entry(lineage).or_default().push((index, record_index));
                continue;
            }
            let value =
                self.holdings.compute_free_value(&self.contents, record, position, &mut self.value);
            free_values[index] = value.map(<[u8]>::to_vec);
        }
        let mut candidates = vec![free_values];
        for (id, members) in members {
            let (lineage, mut uncached) = (self.lineages.get_mut(&id)?, States::new());
            let sequence = lineage.get_end()?.sequence;
            let states = lineage.compute_states(sequence, &mut self.tick, &mut uncached).ok()?;
            if candidates.len() * states.len() > MAX_STATE_COUNT {
                return None;
            }
            let pairs = candidates.iter().flat_map(|it| states.iter().map(move |s| (it, s)));
            candidates = deduplicate(pairs.map(|(values, state)| {
                let mut values = values.clone();
                for &(index, record_index) in &members {
                    values[index] = state.get(record_index.into()).map(<[u8]>::to_vec);
                }
                values
            }));
        }
        Some(candidates.iter().map(|it| Values::new(it.iter().map(Option::as_deref))).collect())
    }

    fn check_snapshot(
        &mut self,
        id: LineageId,
        sequence: u64,
        values: &Values,
    ) -> Result<(), CheckFailure> {
        let lineage = self.lineages.get_mut(&id).ok_or(CheckFailure::Undetermined)?;
        lineage.check_state(sequence, &mut self.tick, |state| {
            let problem = || CheckFailure::Mismatch("the values differ from the model".to_owned());
            (state == values).then_some(()).ok_or_else(problem)
        })
    }

    fn check_read(&mut self, at: Nanos, read: &Read) -> Result<(), CheckFailure> {
        let position = Position::after_block(read.height);
        let sequences = self.check_values(
            position,
            (read.started_at, at),
            &read.records,
            &read.values,
            &read.locks,
        )?;
        let mut oldest_missing: Option<(Nanos, LineageId)> = None;
        for (id, sequence) in sequences {
            let Some(lineage) = self.lineages.get_mut(&id) else { continue };
            lineage.observe_checkpoint(sequence, at);
            let missing = (lineage.log.find_oldest_missing_ack(sequence).unwrap_or(at), id);
            oldest_missing = Some(oldest_missing.map_or(missing, |oldest| oldest.min(missing)));
        }
        if !read.is_final {
            self.verified_read_count += 1;
            let (applied_at, lineage) = oldest_missing.unwrap_or((at, LineageId::MAX));
            let kind = ObservationKind::Staleness { age: at.saturating_sub(applied_at) };
            self.observations.push(Observation {
                lineage,
                scheduled_at: read.started_at,
                at,
                kind,
            });
        }
        Ok(())
    }

    /// Compares values and locks with the model just before `position`.
    fn check_values(
        &mut self,
        position: Position,
        (started_at, at): (Nanos, Nanos),
        records: &[RecordId],
        values: &Values,
        locks: &[Option<crate::Lock>],
    ) -> Result<Sequences, CheckFailure> {
        if values.count() != records.len() || locks.len() != records.len() {
            let problem = format!("{} keys have {} values", records.len(), values.count());
            return Err(CheckFailure::Mismatch(problem));
        }
        let mut members: SmallVec<[(LineageId, usize, u16); 64]> = SmallVec::new();
        for (index, &record) in records.iter().enumerate() {
            if let Some(&Source::Lineage { lineage, record_index }) =
                self.holdings.find_source_before(record, position)
            {
                members.push((lineage, index, record_index));
                continue;
            }
            let expected =
                self.holdings.compute_free_value(&self.contents, record, position, &mut self.value);
            if let Some(lock) = locks[index] {
                return Err(CheckFailure::Mismatch(format!(
                    "free record {record} has lock {lock:?}"
                )));
            }
            if values.get(index) != expected {
                check_undecided(
                    &self.contents,
                    &self.holdings,
                    record,
                    values.get(index),
                    expected,
                )?;
            }
        }
        members.sort_by_key(|&(lineage, ..)| lineage);
        let mut sequences = Sequences::new();
        for group in members.chunk_by(|left, right| left.0 == right.0) {
            let (id, lock) = (group[0].0, locks[group[0].1]);
            if group.iter().any(|&(_, index, _)| locks[index] != lock) {
                return Err(CheckFailure::Mismatch(format!("lineage {id} has different locks")));
            }
            let lineage = self.lineages.get_mut(&id).ok_or(CheckFailure::Undetermined)?;
            let sequence = lineage.resolve_lock(position.height, lock)?;
            lineage.check_freshness(sequence, started_at)?;
            let result = lineage.check_state(sequence, &mut self.tick, |state| {
                group.iter().try_for_each(|&(_, index, record_index)| {
                    let (actual, expected) = (values.get(index), state.get(record_index.into()));
                    if actual == expected {
                        return Ok(());
                    }
                    check_undecided(
                        &self.contents,
                        &self.holdings,
                        records[index],
                        actual,
                        expected,
                    )
                })
            });
            if matches!(result, Err(CheckFailure::TooManyStates)) {
                let mut indexes: Vec<_> = group.iter().map(|it| (it.2, it.1)).collect();
                indexes.sort_unstable();
                indexes.dedup_by_key(|&mut (record_index, _)| record_index);
                if indexes.len() == lineage.records.len() {
                    let state = Values::new(indexes.iter().map(|&(_, index)| values.get(index)));
                    lineage.adopt_state(sequence, state, at);
                }
            }
            result?;
            sequences.push((id, sequence));
        }
        Ok(sequences)
    }

    fn advance_time(&mut self, at: Nanos, oldest_request_at: Nanos) {
        self.repeat_deferred_checks(at);
        let starts = self.deferred_checks.iter().map(|(at, check)| match check {
            Check::Read(read) => read.started_at,
            // These hold the watermark where it was, because their start is not known.
            _ => self.watermark.min(*at),
        });
        let oldest_request_at = oldest_request_at.min(at.saturating_sub(self.copy_delay));
        self.watermark = starts.fold(oldest_request_at, Nanos::min).max(self.watermark);
        self.watermark_count += 1;
        let slice = self.watermark_count % PRUNE_SLICE_COUNT;
        if self.copy_delay > 0 {
            let ids = self.lineages.keys().copied().filter(|id| id % PRUNE_SLICE_COUNT == slice);
            for id in Vec::from_iter(ids) {
                self.check_copies(id, self.watermark);
            }
        }
        for (id, lineage) in &mut self.lineages {
            if id % PRUNE_SLICE_COUNT == slice && !is_pinned(&self.pinned_records, lineage) {
                lineage.prune_history(self.watermark, &mut self.tick);
            }
        }
        while let Some((_, id)) = self.closed_lineages.pop_front_if(|(at, _)| *at < self.watermark)
        {
            self.end_audience(id);
            self.forget_lineage(id);
        }
    }

    /// Keeps only the final values. A lineage that is pinned or has no known final state stays.
    fn forget_lineage(&mut self, id: LineageId) -> Option<()> {
        let lineage = self.lineages.get_mut(&id).filter(|l| !is_pinned(&self.pinned_records, l))?;
        let (sequence, records) = (lineage.get_end()?.sequence, lineage.records.clone());
        let mut uncached = States::new();
        let states = lineage.compute_states(sequence, &mut self.tick, &mut uncached).ok()?;
        let [state] = &states[..] else { return None };
        for (record_index, record) in (0..).zip(records) {
            let source = Source::Lineage { lineage: id, record_index };
            let value = state.get(record_index.into());
            self.holdings.store_value(record, &source, value);
        }
        self.lineages.remove(&id).map(drop)
    }
}

fn get_records<'a>(
    check: &'a Check,
    lineages: &'a FxHashMap<LineageId, Lineage>,
) -> &'a [RecordId] {
    match check {
        Check::Read(read) => &read.records,
        Check::Grant(grant) => &grant.records,
        Check::Write { record, .. } => std::slice::from_ref(record),
        Check::Snapshot { lineage, .. } => lineages.get(lineage).map_or(&[], |l| &l.records),
    }
}

fn is_pinned(pinned_records: &FxHashSet<RecordId>, lineage: &Lineage) -> bool {
    !pinned_records.is_empty() && lineage.records.iter().any(|id| pinned_records.contains(id))
}

/// Accepts a value that differs from `expected` only if a write without an outcome has it.
fn check_undecided(
    contents: &Contents,
    holdings: &Holdings,
    record: RecordId,
    actual: Option<&[u8]>,
    expected: Option<&[u8]>,
) -> Result<(), CheckFailure> {
    let mut value = Vec::new();
    for &write_id in holdings.get_undecided_writes(record) {
        contents.fill_written_value(record, write_id, &mut value);
        if actual == Some(&value) {
            return Ok(());
        }
    }
    let abbreviate = |value: &[u8]| hex::encode(&value[..value.len().min(128)]);
    let (actual, expected) = (actual.map(abbreviate), expected.map(abbreviate));
    Err(CheckFailure::Mismatch(format!("record {record} is {actual:?}, expected {expected:?}")))
}

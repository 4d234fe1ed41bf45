//! Applies events to the model, and compares results with it.
//!
//! Answers arrive on different connections, so a result can precede the event that explains it: a
//! read may show a delegation before its grant arrives. Such a result is checked again later, and
//! is a violation if nothing has explained it by the end of the run. No timeout can decide that
//! earlier, because a starved client receives the explanation arbitrarily late.
//!
//! A mismatch that outlasts `EXPLANATION_TIMEOUT` is overdue. It never passes: it becomes a
//! violation, or is counted in `late_explanation_count` or `unjudged_count`.

mod comparison;

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::audience::{Audience, CopyCounts, MAX_COPY_DELAY};
use crate::check::Check;
use crate::heights::HeightLog;
use crate::holdings::{Holdings, Position, Source};
use crate::lineage::{End, Lineage};
use crate::program::States;
use crate::transactions::{Notice, TickObserver};
use crate::violation::CheckFailure;
use crate::{
    Contents, Event, Grant, LineageId, Nanos, Observation, Read, RecordId, Tick, Transactions,
    ViolationKind, Violations,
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

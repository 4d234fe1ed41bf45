//! Compares one result with the model.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Checker;
use crate::check::Check;
use crate::holdings::{Holdings, Position, Source};
use crate::lineage::Lineage;
use crate::program::{MAX_STATE_COUNT, States, deduplicate};
use crate::violation::CheckFailure;
use crate::{
    Contents, Grant, LineageId, Nanos, Observation, ObservationKind, Read, RecordId, Values,
    ViolationKind,
};

/// The lineages that one read covers, each with its sequence.
type Sequences = SmallVec<[(LineageId, u64); 4]>;

impl Checker {
    /// An error has the kind of violation that a mismatch would be.
    pub(super) fn compare_with_model(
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
    pub(super) fn compute_values(
        &mut self,
        records: &[RecordId],
        position: Position,
    ) -> Option<States> {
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

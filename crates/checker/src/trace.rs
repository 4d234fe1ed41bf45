//! Recorded matches, which matches play in place of random updates.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Change;
use crate::random::Generator;
use crate::ticks::Target;

/// One tick of a recording: the new value of each changed key, or `None` for a deleted one.
pub type RecordedTick = BTreeMap<String, Option<Vec<u8>>>;

/// At least one recorded match, each with at least one tick and one record.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Vec<Arc<RecordedMatch>>")]
pub struct Trace(Vec<Arc<RecordedMatch>>);

/// A record's index is the rank of its key among all keys that the match ever has.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecordedMatch {
    /// The first has a put or a delete for every record, in order.
    ticks: Vec<Box<[Target]>>,
    #[serde(with = "hex::serde")]
    bytes: Vec<u8>,
}

impl RecordedMatch {
    pub fn new(ticks: &[RecordedTick]) -> Self {
        let mut indexes: BTreeMap<_, u16> =
            ticks.iter().flat_map(|tick| tick.keys()).map(|key| (key, 0)).collect();
        indexes.values_mut().zip(0..=u16::MAX).for_each(|(index, rank)| *index = rank);
        let mut first_tick: RecordedTick = indexes.keys().map(|&key| (key.clone(), None)).collect();
        first_tick.extend(ticks.first().cloned().unwrap_or_default());
        let mut bytes = Vec::new();
        let mut to_target = |(key, value): (&String, &Option<Vec<u8>>)| {
            let start = bytes.len() as u32;
            bytes.extend(value.iter().flatten());
            let change = if value.is_some() { Change::Put } else { Change::Delete };
            Target { record_index: indexes[key], change, start, length: bytes.len() as u32 - start }
        };
        let ticks = std::iter::once(&first_tick).chain(ticks.iter().skip(1));
        let ticks = ticks.map(|tick| tick.iter().map(&mut to_target).collect()).collect();
        Self { ticks, bytes }
    }

    pub fn count_records(&self) -> usize {
        self.ticks.first().map_or(0, |targets| targets.len())
    }

    /// Returns the mean size of the values that it puts.
    pub fn compute_mean_value_bytes(&self) -> usize {
        let puts = self.ticks.iter().flatten().filter(|target| target.change == Change::Put);
        self.bytes.len() / puts.count().max(1)
    }

    /// Returns the mean number of records that a tick changes.
    pub fn compute_mean_update_count(&self) -> f64 {
        self.ticks.iter().flatten().count() as f64 / self.ticks.len() as f64
    }

    fn is_consistent(&self) -> bool {
        let is_valid = |target: &Target| {
            matches!(target.change, Change::Put | Change::Delete)
                && usize::from(target.record_index) < self.count_records()
                && target.start as usize + target.length as usize <= self.bytes.len()
        };
        self.count_records() > 0 && self.ticks.iter().flatten().all(is_valid)
    }
}

impl TryFrom<Vec<Arc<RecordedMatch>>> for Trace {
    type Error = &'static str;

    fn try_from(matches: Vec<Arc<RecordedMatch>>) -> Result<Self, Self::Error> {
        match !matches.is_empty() && matches.iter().all(|recorded| recorded.is_consistent()) {
            true => Ok(Self(matches)),
            false => Err("the trace has no match, or a match without records or with invalid ones"),
        }
    }
}

impl Trace {
    pub fn iterate_matches(&self) -> impl Iterator<Item = &RecordedMatch> {
        self.0.iter().map(Arc::as_ref)
    }

    pub(crate) fn draw_cursor(&self, generator: &mut Generator) -> TraceCursor {
        let recorded = self.0[generator.draw_up_to(self.0.len() as u32 - 1) as usize].clone();
        let start_index = generator.draw_up_to(recorded.ticks.len() as u32 - 1) as usize;
        TraceCursor { recorded, start_index }
    }
}

/// Tick 0 is the whole recorded state at `start_index`. Later ones follow it, and wrap around.
#[derive(Clone, Debug)]
pub(crate) struct TraceCursor {
    recorded: Arc<RecordedMatch>,
    start_index: usize,
}

impl TraceCursor {
    pub fn count_records(&self) -> u16 {
        self.recorded.count_records() as u16
    }

    pub fn count_updates(&self, number: u32) -> u16 {
        if number == 0 { self.count_records() } else { self.get_targets(number).len() as u16 }
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.recorded.bytes
    }

    /// `targets` must be empty.
    pub fn list_targets(&self, number: u32, targets: &mut Vec<Target>) {
        if number > 0 {
            return targets.extend_from_slice(self.get_targets(number));
        }
        targets.extend_from_slice(&self.recorded.ticks[0]);
        for target in self.recorded.ticks[..=self.start_index].iter().flatten() {
            targets[usize::from(target.record_index)] = *target;
        }
    }

    fn get_targets(&self, number: u32) -> &[Target] {
        let ticks = &self.recorded.ticks;
        &ticks[(self.start_index + number as usize) % ticks.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contents, RecordId, Tick, TickPattern, Values};

    #[test]
    fn starts_with_the_whole_state_of_any_tick_and_wraps_around() {
        let to_tick = |changes: &[(&str, Option<&str>)]| -> RecordedTick {
            changes.iter().map(|&(key, value)| (key.into(), value.map(Into::into))).collect()
        };
        let recorded = RecordedMatch::new(&[
            to_tick(&[("b", Some("b0"))]),
            to_tick(&[("a", Some("a1"))]),
            to_tick(&[("b", None)]),
        ]);
        let states = [[None, Some("b0")], [Some("a1"), Some("b0")], [Some("a1"), None]]
            .map(|values| Values::new(values.into_iter().map(|value| value.map(str::as_bytes))));
        let trace = Some(Trace::try_from(vec![Arc::new(recorded)]).unwrap());
        let patterns = vec![TickPattern { trace, ..TickPattern::default() }];
        let contents = Contents { seed: 1, record_bytes: vec![[1, 1]], patterns };
        let records = [0, 1].map(|index| RecordId { pool: 0, index });
        let mut has_started_at = [false; 3];
        for match_id in 0..30 {
            let source = contents.create_tick_source(0, match_id, &records);
            let (mut state, mut tick) =
                (Values::new([Some(&b"x"[..]); 2].into_iter()), Tick::default());
            let mut apply_tick = |number| {
                source.generate_tick(number, &mut tick);
                let mut editor = source.edit_state(&mut state);
                editor.apply_tick(&tick, |_, _| true);
                editor.finish();
                states.iter().position(|expected| *expected == state).unwrap()
            };
            let start_index = apply_tick(0);
            has_started_at[start_index] = true;
            (1..7).for_each(|n| assert_eq!(apply_tick(n), (start_index + n as usize) % 3));
        }
        assert_eq!(has_started_at, [true; 3]);
    }
}

//! The feed of outcomes, which retains each for `OUTCOME_RETENTION_BLOCKS`.

use leasehold_protocol::limits::OUTCOME_RETENTION_BLOCKS;
use leasehold_protocol::{Answer, Counter, Error, Outcome, OutcomeEntry, PrincipalId, UsageKind};

use super::tasks::Task;
use crate::State;
use crate::delegation::Delegation;
use crate::state::encode_owner;
use crate::store::{ByteMap, define_map_set, encode_tuple};
use crate::usage::{ChargedMap, count_retained_bytes};

define_map_set! {
    struct Outcomes {
        /// `(cursor)` to `OutcomeEntry`. Each has a `Task::ForgetOutcome`.
        outcomes: ByteMap,
        /// The set of `(owner, cursor)`.
        owner_outcomes: ByteMap,
        /// `encode_owner` to the cursor of the owner's latest outcome that is no longer retained.
        dropped_outcomes: ByteMap,
    }
}

const OUTCOMES: ChargedMap = ChargedMap {
    kind: UsageKind::Outcomes,
    select: |maps| &mut maps.outcomes.outcomes,
    measure: |key, value| {
        let entry: OutcomeEntry = ByteMap::decode_stored(value);
        (Some(entry.owner), count_retained_bytes(key, value))
    },
};
pub const CHARGED_MAPS: &[ChargedMap] = &[OUTCOMES];

impl State {
    /// `row` is the last delegation with its name.
    pub(crate) fn append_outcome(&mut self, row: &Delegation, outcome: &Outcome) {
        self.header.last_outcome_cursor += 1;
        let (cursor, height) = (self.header.last_outcome_cursor, self.get_height());
        let entry = OutcomeEntry {
            cursor,
            height,
            owner: row.lineage.owner,
            name: row.lineage.name.clone(),
            number: row.get_number(),
            committed_sequence: row.sequence,
            outcome: outcome.clone(),
        };
        let key = encode_tuple(&[cursor]);
        self.insert_charged(&OUTCOMES, &key, &entry);
        self.maps.outcomes.owner_outcomes.insert_tuple(&[entry.owner.0.into(), cursor]);
        self.maps.tasks.schedule_task(Task::ForgetOutcome, height + OUTCOME_RETENTION_BLOCKS, &key);
    }

    /// `subject` is that of the task.
    pub(crate) fn forget_outcome(&mut self, subject: &[u8]) {
        let table = &mut self.maps.outcomes;
        let OutcomeEntry { owner, cursor, .. } =
            table.outcomes.get_decoded(subject).expect("the outcome is retained");
        table.owner_outcomes.remove_tuple(&[owner.0.into(), cursor]);
        self.remove_charged(&OUTCOMES, subject);
        self.header.last_dropped_cursor = cursor;
        if self.get_rules().attributes_dropped_outcomes {
            self.maps.outcomes.dropped_outcomes.insert_encoded(&encode_owner(owner), &cursor);
        } else {
            self.header.last_unattributed_cursor = cursor;
        }
    }

    pub(crate) fn list_outcomes(
        &self,
        owner: Option<PrincipalId>,
        after_cursor: Option<u64>,
        limit: usize,
    ) -> Result<Answer, Error> {
        let (outcomes, last) = (&self.maps.outcomes.outcomes, self.header.last_outcome_cursor);
        let oldest = self.get_oldest_outcome_cursor();
        let after_cursor = after_cursor.unwrap_or(oldest - 1);
        self.check_position(Counter::OutcomeCursor, after_cursor)?;
        if after_cursor < self.get_last_dropped_cursor(owner) {
            return Err(Error::Gap { oldest });
        }
        let cursors: Vec<u64> = match owner {
            Some(owner) => self
                .maps
                .outcomes
                .owner_outcomes
                .iterate_second_fields(owner.0.into(), after_cursor + 1)
                .take(limit)
                .collect(),
            None => outcomes.iterate_tuples(&[after_cursor + 1]).take(limit).map(|[c]| c).collect(),
        };
        let entries = cursors.iter().map(|&cursor| {
            outcomes.get_decoded(&encode_tuple(&[cursor])).expect("a listed outcome exists")
        });
        let next_cursor = cursors.get(limit - 1).copied().unwrap_or(last);
        Ok(Answer::Outcomes { entries: entries.collect(), next_cursor })
    }

    /// Returns the cursor of the next outcome if none is retained.
    pub(crate) fn get_oldest_outcome_cursor(&self) -> u64 {
        let first = self.maps.outcomes.outcomes.iterate_tuples(&[]).next();
        first.map_or(self.header.last_outcome_cursor + 1, |[cursor]| cursor)
    }

    /// A reader of `owner`, or of all owners, has missed an outcome if its cursor is below this.
    fn get_last_dropped_cursor(&self, owner: Option<PrincipalId>) -> u64 {
        let Some(owner) = owner else { return self.header.last_dropped_cursor };
        let cursor = self.maps.outcomes.dropped_outcomes.get_decoded(&encode_owner(owner));
        cursor.unwrap_or(self.header.last_unattributed_cursor)
    }
}

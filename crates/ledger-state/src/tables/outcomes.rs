//! The feed of outcomes, which retains each for `OUTCOME_RETENTION_BLOCKS`.

use leasehold_protocol::limits::OUTCOME_RETENTION_BLOCKS;
use leasehold_protocol::{Answer, Counter, Error, Outcome, OutcomeEntry, PrincipalId, UsageKind};

use super::tasks::Task;
use crate::State;
use crate::delegation::Delegation;
use crate::store::{ByteMap, StoredTable, define_map_set, encode_tuple};
use crate::usage::{ChargedTable, count_retained_bytes, encode_owner};

define_map_set! {
    struct Outcomes {
        /// `encode_owner` to the cursor of the owner's latest outcome that is no longer retained.
        dropped_outcomes: ByteMap,
    }
}

/// `(cursor)` to `OutcomeEntry`. Each has a `Task::ForgetOutcome`, and its `(owner, cursor)` in the
/// set `StoredTable::OwnerOutcomes`.
pub const OUTCOMES: ChargedTable = ChargedTable {
    kind: UsageKind::Outcomes,
    table: StoredTable::Outcomes,
    measure: |key, value| {
        let entry: OutcomeEntry = ByteMap::decode_stored(value);
        (Some(entry.owner), count_retained_bytes(key, value))
    },
};

/// Returns the last field of a tuple.
fn decode_cursor(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("the key is a tuple"))
}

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
        self.insert_stored(&OUTCOMES, &key, &entry);
        self.index_outcome(entry.owner, cursor, true);
        self.schedule_stored_task(Task::ForgetOutcome, height + OUTCOME_RETENTION_BLOCKS, &key);
    }

    fn index_outcome(&mut self, owner: PrincipalId, cursor: u64, is_retained: bool) {
        let (key, value) =
            (encode_tuple(&[owner.0.into(), cursor]), is_retained.then_some(&[][..]));
        self.maps.records.get_tables_mut().set_entry(
            StoredTable::OwnerOutcomes,
            &key,
            value,
            |_| {},
        );
    }

    /// `subject` is that of the task.
    pub(crate) fn forget_outcome(&mut self, subject: &[u8]) {
        let OutcomeEntry { owner, cursor, .. } =
            self.find_stored(&OUTCOMES, subject).expect("the outcome is retained");
        self.index_outcome(owner, cursor, false);
        self.remove_stored(&OUTCOMES, subject);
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
        let last = self.header.last_outcome_cursor;
        let after_cursor = after_cursor.unwrap_or_else(|| self.get_oldest_outcome_cursor() - 1);
        self.check_position(Counter::OutcomeCursor, after_cursor)?;
        if after_cursor < self.get_last_dropped_cursor(owner) {
            return Err(Error::Gap { oldest: self.get_oldest_outcome_cursor() });
        }
        let (tables, start) = (self.maps.records.get_tables(), after_cursor + 1);
        let entries: Vec<OutcomeEntry> = match owner.map(|owner| u64::from(owner.0)) {
            // A reader that is up to date causes no scan of the change sets.
            _ if after_cursor == last => Vec::new(),
            Some(owner) => {
                let (prefix, start) = (encode_tuple(&[owner]), encode_tuple(&[owner, start]));
                let keys = tables.iterate_entries(StoredTable::OwnerOutcomes, &prefix, &start);
                let entries = keys.take(limit).map(|(key, _)| {
                    self.find_stored(&OUTCOMES, &key[prefix.len()..])
                        .expect("a listed outcome exists")
                });
                entries.collect()
            }
            None => (tables.iterate_entries(StoredTable::Outcomes, &[], &encode_tuple(&[start])))
                .take(limit)
                .map(|(_, entry)| ByteMap::decode_stored(entry.get_value()))
                .collect(),
        };
        let next_cursor = entries.get(limit - 1).map_or(last, |entry| entry.cursor);
        Ok(Answer::Outcomes { entries, next_cursor })
    }

    /// Returns the cursor of the next outcome if none is retained.
    pub(crate) fn get_oldest_outcome_cursor(&self) -> u64 {
        let start = encode_tuple(&[self.header.last_dropped_cursor + 1]);
        let tables = self.maps.records.get_tables();
        let first = tables.iterate_entries(StoredTable::Outcomes, &[], &start).next();
        first.map_or(self.header.last_outcome_cursor + 1, |(key, _)| decode_cursor(&key))
    }

    /// A reader of `owner`, or of all owners, has missed an outcome if its cursor is below this.
    fn get_last_dropped_cursor(&self, owner: Option<PrincipalId>) -> u64 {
        let Some(owner) = owner else { return self.header.last_dropped_cursor };
        let cursor = self.maps.outcomes.dropped_outcomes.get_decoded(&encode_owner(owner));
        cursor.unwrap_or(self.header.last_unattributed_cursor)
    }
}

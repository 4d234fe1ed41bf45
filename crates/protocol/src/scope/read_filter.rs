//! Removes the records that a token may not read from snapshots, updates and errors.
//!
//! A filtered update applies to a filtered snapshot. An unreadable original key stays in the table,
//! without a value, because the IDs are positions. Any other unreadable key is left out.

use smallvec::SmallVec;

use super::resolved::Members;
use crate::wire::Snapshot;
use crate::{
    CommittedState, Error, FIRST_NAMED_ID, Height, KeyIdentity, KeyList, KeyPreamble, KeySet,
    KeyTable, OperationFailure, RecordId, RecordIndex, RecordSet, Records, UpdateWriter, Version,
    visit_changes,
};

const NO_VERSION: Version = Version::Ledger { height: Height(0), index: 0 };

#[derive(Clone, Debug)]
pub struct ReadFilter(pub(super) Members);

impl ReadFilter {
    pub fn new(readable: &KeySet, original_keys: &KeyList) -> Self {
        Self(Members::new(readable, original_keys))
    }

    pub fn is_readable(&self, key: &str) -> bool {
        self.0.contains(KeyIdentity::Named(key))
    }

    pub fn filter_snapshot(&self, snapshot: &Snapshot) -> Snapshot {
        let (keys, sources, records) = self.filter_table(&snapshot.keys, &snapshot.records);
        let get_version = |(value, index): (Option<&[u8]>, RecordIndex)| {
            value.map_or(NO_VERSION, |_| snapshot.versions[usize::from(index)])
        };
        let versions = records.iter().zip(sources).map(get_version).collect();
        Snapshot { sequence: snapshot.sequence, keys, records, versions }
    }

    pub fn filter_checkpoint(&self, checkpoint: &CommittedState) -> CommittedState {
        let (keys, _, records) = self.filter_table(&checkpoint.keys, &checkpoint.records);
        CommittedState { keys, records: records.into(), ..*checkpoint }
    }

    /// Makes the unreadable records of `keys` look absent.
    pub fn filter_records(&self, keys: &KeyList, records: &Records) -> Records {
        let mut filtered = Records::default();
        for ((key, value), metadata) in
            keys.iter().zip(records.values.iter()).zip(&records.metadata)
        {
            let is_readable = self.is_readable(key);
            filtered.values.push_value(value.filter(|_| is_readable));
            filtered.metadata.push(if is_readable { *metadata } else { Default::default() });
        }
        filtered
    }

    /// Removes the balance or the length of an unreadable record from `error`.
    pub fn filter_error(&self, error: &mut Error) {
        match error {
            Error::OperationFailed { key, cause, .. } if !self.is_readable(key) => {
                *cause = OperationFailure::Hidden;
            }
            // A total includes the unreadable records.
            Error::TooLarge { subject, size, limit } => {
                subject.insert_str(0, "a lower bound of ");
                *size = limit.saturating_add(1);
            }
            _ => {}
        }
    }

    /// Returns the remaining keys, the index of each in `table`, and their values.
    fn filter_table(
        &self,
        table: &KeyTable,
        records: &RecordSet,
    ) -> (KeyTable, Vec<RecordIndex>, RecordSet) {
        let is_readable = |index: RecordIndex| self.0.contains(table.get_identity(index));
        let is_omitted = |&index: &RecordIndex| {
            matches!(table.get_identity(index), KeyIdentity::Named(_)) && !is_readable(index)
        };
        let omitted: Vec<_> = (0..records.len() as RecordIndex).filter(is_omitted).collect();
        // `expect` would add the `Debug` of every error to the browser bundle.
        let Ok((keys, sources)) = table.change_keys(&omitted, &[]) else {
            unreachable!("a subset of keys is valid")
        };
        let mut values = RecordSet::default();
        for &index in &sources {
            values.push_value(records.get_value(index).filter(|_| is_readable(index)));
        }
        (keys, sources, values)
    }

    /// Replaces `output` with the readable part of an update's `delta` of `table`'s delegation.
    pub fn filter_delta(
        &self,
        table: &KeyTable,
        delta: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let (preamble, tokens) = KeyPreamble::split(delta)?;
        let mut filtered = KeyPreamble::default();
        // For each name: its ID in `filtered`, and whether it is readable.
        let mut names = SmallVec::<[Option<(RecordId, bool)>; 8]>::new();
        for &name in &preamble.names {
            let is_readable = self.0.contains(KeyIdentity::Named(name));
            let is_kept =
                is_readable || matches!(table.identify_key(name), KeyIdentity::Original(_));
            names.push(if is_kept { Some((filtered.push_name(name)?, is_readable)) } else { None });
        }
        let translate_id = |id: RecordId| match id.checked_sub(FIRST_NAMED_ID) {
            Some(position) => *names.get(usize::from(position))?,
            None => Some((id, self.0.contains(KeyIdentity::Original(id)))),
        };
        filtered.releases =
            preamble.releases.iter().filter_map(|&id| Some(translate_id(id)?.0)).collect();
        output.clear();
        filtered.encode(output);
        let mut writer = UpdateWriter::new(output);
        visit_changes(tokens, &mut |id, change| {
            if let Some((id, true)) = translate_id(id) {
                writer.write_change(id, change);
            }
            Ok(())
        })
    }
}

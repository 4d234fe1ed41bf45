//! Removes the records that a token may not read from snapshots and updates.
//!
//! A filtered update applies to a filtered snapshot. An unreadable original key stays in the table,
//! without a value, because the IDs are positions. Any other unreadable key is left out.

use smallvec::SmallVec;

use super::resolved::Members;
use crate::wire::Snapshot;
use crate::{
    Error, FIRST_NAMED_ID, Height, KeyIdentity, KeyPreamble, KeyTable, Operation, RecordId,
    RecordIndex, RecordSet, Version, decode_operations,
};

const NO_VERSION: Version = Version::Ledger { height: Height(0), index: 0 };

#[derive(Clone, Debug)]
pub struct ReadFilter(pub(super) Members);

impl ReadFilter {
    pub fn filter_snapshot(&self, snapshot: &Snapshot) -> Snapshot {
        let table = &snapshot.keys;
        let is_readable = |index: RecordIndex| self.0.contains(table.get_identity(index));
        let is_omitted = |&index: &RecordIndex| {
            matches!(table.get_identity(index), KeyIdentity::Named(_)) && !is_readable(index)
        };
        let omitted: Vec<_> =
            (0..snapshot.records.len() as RecordIndex).filter(is_omitted).collect();
        let (keys, sources) = table.change_keys(&omitted, &[]).expect("a subset of keys is valid");
        let (mut records, mut versions) = (RecordSet::default(), Vec::new());
        for index in sources {
            let value = snapshot.records.get_value(index).filter(|_| is_readable(index));
            records.push_value(value);
            versions.push(value.map_or(NO_VERSION, |_| snapshot.versions[usize::from(index)]));
        }
        Snapshot { sequence: snapshot.sequence, keys, records, versions }
    }

    /// Returns the readable part of a write set of `table`'s delegation.
    pub fn filter_writes(&self, table: &KeyTable, writes: &[u8]) -> Result<Vec<u8>, Error> {
        let (preamble, operations) = KeyPreamble::split(writes)?;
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
        let mut output = Vec::new();
        filtered.encode(&mut output);
        for operation in decode_operations(operations) {
            let mut operation = operation?;
            if let Operation::Patch { record, .. }
            | Operation::Put { record, .. }
            | Operation::Delete { record } = &mut operation
                && let Some((id, true)) = translate_id(*record)
            {
                *record = id;
                operation.encode(&mut output);
            }
        }
        Ok(output)
    }
}

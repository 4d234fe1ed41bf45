//! The watch block of a delegation that has only a checkpoint, as a delta from its previous one.

use std::sync::Arc;

use leasehold_protocol::{
    DelegationInfo, DelegationNumber, UpdateWriter, Version, WatchCheckpoint, WatchSnapshot,
};

use crate::delegation::Delegation;
use crate::logged_changes::ChangedRecords;
use crate::packed_version::unpack_version;
use crate::records::RecordReader;
use crate::{BlockEffects, State, Viewer};

/// What a changed record costs in a whole block, besides its key and its value.
const METADATA_BYTES: usize = 14;

pub struct CheckpointChange {
    pub checkpoint: WatchCheckpoint,
    /// As of the block.
    pub info: DelegationInfo,
    pub base_sequence: leasehold_protocol::Sequence,
    /// Estimates the sizes of the whole block, and of the snapshot.
    pub block_bytes: usize,
    pub snapshot_bytes: usize,
}

impl BlockEffects {
    /// Returns `None` unless the checkpoint and a snapshot give exactly what
    /// [`to_watch_block`](Self::to_watch_block) does for the delegation `first`.
    pub fn find_watch_checkpoint(
        &self,
        first: DelegationNumber,
        viewer: Viewer<'_>,
    ) -> Option<CheckpointChange> {
        let (index, [parent, state]) = (self.get_watch_index(), self.get_states());
        let origin = state.find_origin(first);
        let [position] = index.by_origin.get(&origin)?[..] else { return None };
        let change = &self.log.delegation_changes[position];
        let (ChangedRecords::Values(indexes), number) = (&change.records, change.assignment.number)
        else {
            return None;
        };
        let (base, row) = (parent.find_delegation(number)?, state.find_delegation(number)?);
        let is_plain = number >= first
            && row.is_active()
            && row.committed_height == state.get_height()
            && Arc::ptr_eq(&base.lineage, &row.lineage)
            && !self.get_held_keys().contains_key(&origin);
        if !is_plain {
            return None;
        }
        let keys = row.lineage.table.get_keys();
        let mut changed = Vec::from_iter(indexes.iter().map(|&index| (keys.get_key(index), index)));
        changed.sort_unstable();
        let (mut delta, mut block_bytes, mut version) = (Vec::new(), 0, None);
        let (mut writer, mut reader) = (UpdateWriter::new(&mut delta), RecordReader::new(state));
        for (key, index) in changed {
            let view = reader.read_record(key);
            let value = view.get_value();
            if view.get_held_amount() > 0
                || state.hides_record(key, &view, viewer)
                || (value.is_some() && *version.get_or_insert(view.version) != view.version)
            {
                return None;
            }
            writer.write_value(index, base.contents.get_value(index), value);
            block_bytes += key.len() + value.map_or(0, <[u8]>::len) + METADATA_BYTES;
        }
        let (height, mut info) = (state.get_height(), state.find_info(number, false)?);
        let version_index = match version.as_ref().map(unpack_version) {
            Some(Version::Ledger { height: own_height, index }) if own_height == height => index,
            Some(_) => return None,
            None => 0,
        };
        state.filter_info(&mut info, viewer);
        let slot_counts = info.slots.iter().map(|slot| slot.count).collect();
        let (sequence, delta) = (row.sequence, delta.into());
        Some(CheckpointChange {
            checkpoint: WatchCheckpoint { height, version_index, sequence, slot_counts, delta },
            info,
            base_sequence: base.sequence,
            block_bytes,
            snapshot_bytes: keys.get_text_bytes() + base.contents.get_value_bytes() as usize,
        })
    }

    /// Returns whether the delegation was active and still is, with the same keys and values.
    pub fn keeps_checkpoint(&self, number: DelegationNumber) -> bool {
        let [base, row] = self.get_states().map(|state| state.find_delegation(number));
        base.zip(row).is_some_and(|(base, row)| {
            row.is_active()
                && row.sequence == base.sequence
                && Arc::ptr_eq(&base.lineage, &row.lineage)
        })
    }

    /// Returns the base of the checkpoint with `info`, unless `viewer` may not read all of it.
    pub fn to_watch_snapshot(
        &self,
        info: &DelegationInfo,
        viewer: Viewer<'_>,
    ) -> Option<WatchSnapshot> {
        let [parent, _] = self.get_states();
        let base = parent.find_delegation(info.assignment.number)?;
        let keys = base.lineage.table.get_keys().clone();
        let values = (0..keys.len()).map(|index| base.contents.get_value(index as _)).collect();
        let is_shown = !viewer.has_unopened_slot(base) && parent.shows_all_records(base, viewer);
        is_shown.then(|| WatchSnapshot { info: info.clone(), keys, values })
    }
}

impl State {
    fn shows_all_records(&self, row: &Delegation, viewer: Viewer<'_>) -> bool {
        let mut reader = RecordReader::new(self);
        let is_shown = |key| !self.hides_record(key, &reader.read_record(key), viewer);
        !self.has_private_records() || row.lineage.table.get_keys().iter().all(is_shown)
    }
}

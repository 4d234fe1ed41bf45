//! The reference model of what a driver stores, for tests and simulation.

use std::collections::BTreeMap;

use crate::{
    Entry, EntryMetadata, HardState, LogIndex, LogPosition, LogWrite, SnapshotMetadata, StoredState,
};

/// The synced contents of one node's disk, apart from the snapshot's bytes.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    hard_state: HardState,
    restart_point: SnapshotMetadata,
    /// The position before the first entry.
    base: LogPosition,
    entries: BTreeMap<LogIndex, Entry>,
    pub is_corrupt: bool,
}

impl MemoryDisk {
    pub fn apply_write(&mut self, write: &LogWrite) {
        self.apply_torn_write(write, write.entries.len());
        self.hard_state = write.hard_state;
    }

    /// Applies a write that a crash ended after `entry_count` entries.
    pub fn apply_torn_write(&mut self, write: &LogWrite, entry_count: usize) {
        self.is_corrupt |= write.has_lost_data;
        if let Some(position) = write.restart_point {
            self.restart_point = SnapshotMetadata { position, byte_count: 0 };
        }
        if write.clear_log {
            self.entries.clear();
            self.base = self.restart_point.position;
        }
        if let Some(index) = write.compact_through {
            let kept_entries = self.entries.split_off(&(index + 1));
            self.base = self.entries.values().next_back().map_or(self.base, |entry| entry.position);
            self.entries = kept_entries;
        }
        self.is_corrupt &= !write.is_recovered;
        for entry in write.entries.iter().take(entry_count) {
            self.entries.split_off(&entry.position.index);
            self.entries.insert(entry.position.index, entry.clone());
        }
    }

    pub fn read_entries(&self, first: LogIndex, last: LogIndex) -> Vec<Entry> {
        self.entries.range(first..=last).map(|(_, entry)| entry.clone()).collect()
    }

    pub fn get_entry(&self, index: LogIndex) -> Option<&Entry> {
        self.entries.get(&index)
    }

    pub fn get_restart_index(&self) -> LogIndex {
        self.restart_point.position.index
    }

    pub fn get_stored_state(&self) -> StoredState {
        let entries = self.entries.values().map(|entry| {
            let Entry { position: LogPosition { term, index }, ref data } = *entry;
            (index, EntryMetadata { term, byte_count: data.len() as u32 })
        });
        let (retained, entries) =
            StoredState::split_log(self.base, self.restart_point.position, entries);
        StoredState {
            hard_state: self.hard_state,
            restart_point: self.restart_point,
            retained,
            entries,
            is_corrupt: self.is_corrupt,
        }
    }
}

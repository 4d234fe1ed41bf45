//! What a block's log of effects keeps of a write, and of a delegation's change.

use std::sync::Arc;

use leasehold_protocol::{Assignment, ChangeCause, KeyList, PrincipalId, RecordIndex};

use crate::delegation::Delegation;
use crate::lineage::Lineage;

/// A change of records or of their held credits that no delegation's row has.
pub(crate) struct LoggedWrite {
    pub keys: KeyList,
    /// Those of the changed keys.
    pub indexes: Vec<RecordIndex>,
    pub cause: ChangeCause,
    pub principal: PrincipalId,
}

pub(crate) struct DelegationChange {
    pub assignment: Assignment,
    pub lineage: Arc<Lineage>,
    pub records: ChangedRecords,
    pub has_private_keys: bool,
}

pub(crate) enum ChangedRecords {
    None,
    Values(Vec<RecordIndex>),
    /// The delegation started or ended, which changed the lock of every key.
    Locks,
    /// Keys that entered or left the delegation.
    Keys(Vec<String>),
}

impl LoggedWrite {
    pub fn iterate_keys(&self) -> impl Iterator<Item = &str> {
        self.indexes.iter().map(|&index| self.keys.get_key(index))
    }
}

impl DelegationChange {
    pub fn new(row: &Delegation, records: ChangedRecords) -> Self {
        let (lineage, has_private_keys) = (row.lineage.clone(), row.has_private_keys());
        Self { assignment: row.assignment, lineage, records, has_private_keys }
    }

    /// Counts the keys that a watch may have to report: all of them, unless the change names some.
    pub fn count_keys(&self) -> usize {
        match &self.records {
            ChangedRecords::None | ChangedRecords::Locks => self.lineage.count_keys(),
            ChangedRecords::Values(indexes) => indexes.len(),
            ChangedRecords::Keys(keys) => keys.len(),
        }
    }

    /// `index` is below `count_keys`.
    pub fn get_key(&self, index: usize) -> &str {
        match &self.records {
            ChangedRecords::None | ChangedRecords::Locks => self.lineage.get_key(index),
            ChangedRecords::Values(indexes) => {
                self.lineage.table.get_keys().get_key(indexes[index])
            }
            ChangedRecords::Keys(keys) => &keys[index],
        }
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = &str> {
        (0..self.count_keys()).map(|index| self.get_key(index))
    }
}

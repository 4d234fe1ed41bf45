//! What an archive must know of the delegations with `Terms::is_recorded`.

use std::collections::BTreeMap;

use leasehold_protocol::{DelegationInfo, DelegationNumber};

use crate::{BlockEffects, State};

pub struct RecordedDelegation {
    /// Without its keys.
    pub info: DelegationInfo,
    /// That of its last checkpoint. The summary of an ended delegation lacks it.
    pub addition_count: Option<u32>,
}

impl State {
    pub fn get_last_delegation_number(&self) -> DelegationNumber {
        DelegationNumber(self.header.last_delegation_number)
    }

    pub fn find_recorded(&self, number: DelegationNumber) -> Option<RecordedDelegation> {
        let row = self.find_delegation(number);
        let info = match row {
            Some(row) => row.terms.is_recorded.then(|| row.to_info(false))?,
            None => self.find_archived_info(number).filter(|info| info.terms.is_recorded)?,
        };
        let addition_count = row.map(|row| row.lineage.table.get_addition_count());
        Some(RecordedDelegation { info, addition_count })
    }

    /// Yields delegation `number` and its successors, as far as this state retains them.
    pub fn iterate_recorded_successors(
        &self,
        number: DelegationNumber,
    ) -> impl Iterator<Item = RecordedDelegation> {
        std::iter::successors(self.find_recorded(number), |previous| {
            self.find_recorded(previous.info.end.as_ref()?.continuation.get_successor()?.number)
        })
    }

    /// Yields those that still have their rows, which include all that have not ended for good.
    pub fn iterate_recorded(&self) -> impl Iterator<Item = RecordedDelegation> {
        self.delegations.iterate_rows().filter_map(|row| self.find_recorded(row.get_number()))
    }
}

impl BlockEffects {
    /// Returns those that the block has changed, by ascending number.
    pub fn list_recorded(&self) -> Vec<RecordedDelegation> {
        let changes = self.log.delegation_changes.iter();
        let lineages =
            BTreeMap::from_iter(changes.map(|change| (change.assignment.number, &change.lineage)));
        let recorded = lineages.into_iter().filter_map(|(number, lineage)| {
            let addition_count = Some(lineage.table.get_addition_count());
            Some(RecordedDelegation { addition_count, ..self.get_state().find_recorded(number)? })
        });
        recorded.collect()
    }
}

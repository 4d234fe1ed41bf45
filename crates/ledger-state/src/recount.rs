//! Counts usage from all charged entries, instead of from their changes.

use leasehold_protocol::{PrincipalId, Usage, UsageKind};

use crate::State;
use crate::tables::{CHARGED_MAPS, CHARGED_TABLES};
use crate::usage::{Account, ChargedTable, RowCharge};

impl State {
    /// Returns this state with its usage counted anew, in time proportional to its size. Only a
    /// state that was not built by executing blocks differs from the result.
    #[must_use]
    pub fn recount_usage(&self) -> Self {
        let (mut state, mut source) = (self.clone(), self.clone());
        state.header.usage = Usage::default();
        for [id] in
            self.maps.accounts.accounts.iterate_tuples(&[]).take_while(|&[id]| id != u64::MAX)
        {
            state.update_account(PrincipalId(id as u32), |account| {
                *account = Account { quota_bytes: account.quota_bytes, ..Account::default() };
            });
        }
        state.add_charges(UsageKind::Records, self.maps.records.iterate_charges(), 1);
        for map in CHARGED_MAPS.iter().copied().flatten() {
            let entries = (map.select)(&mut source).iterate_from(&[]);
            let charges = entries.map(|(key, value)| (map.measure)(key, value));
            state.add_charges(self.get_memory_kind(map.kind), charges, 1);
        }
        for ChargedTable { kind, table, measure } in CHARGED_TABLES {
            let entries = self.maps.records.get_tables().iterate_entries(*table, &[], &[]);
            state.add_charges(
                *kind,
                entries.map(|(key, entry)| measure(&key, entry.get_value())),
                1,
            );
        }
        for row in self.delegations.iterate_rows() {
            state.charge_row(row.lineage.owner, RowCharge::default(), row.into());
        }
        state
    }

    /// Moves the charges of the maps in memory to the kinds of `get_memory_kind`.
    pub(crate) fn recharge_memory_maps(&mut self) {
        for map in CHARGED_MAPS.iter().copied().flatten() {
            let entries = (map.select)(self).clone();
            let measure_entries =
                || entries.iterate_from(&[]).map(|(key, value)| (map.measure)(key, value));
            self.add_charges(map.kind, measure_entries(), -1);
            self.add_charges(self.get_memory_kind(map.kind), measure_entries(), 1);
        }
    }
}

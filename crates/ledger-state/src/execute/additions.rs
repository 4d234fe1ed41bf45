//! The `AddKeys` transaction.

use leasehold_protocol::limits::MAX_RECORDS;
use leasehold_protocol::{
    AddKeys, Effect, Error, KeyAddition, LeaseEvent, PrincipalId, RecordSet, check_limit,
};

use super::change::{Change, check_permission, join_keys};
use super::cleanup::count_record_work;
use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::delegation::Delegation;
use crate::effects::ChangedRecords;

impl PendingBlock {
    pub(super) fn apply_add_keys(
        &mut self,
        owner: PrincipalId,
        request: &AddKeys,
    ) -> Result<Effect, Error> {
        let number = self.state.find_latest_number(self.state.find_origin(request.delegation));
        let row = self.find_active_row(owner, number)?;
        if row.revoke_height.is_some() || row.terms.end_height <= self.get_height() {
            return Err(Error::Ending(number));
        }
        let (row, keys) = (self.get_row(number), &request.keys);
        let principal = self.state.get_principal(owner);
        check_permission(principal, keys.iter().find(|key| !principal.may_write(key)))?;
        let all_keys = join_keys(keys, &request.unlocked_keys)?;
        let change = Change::new(&self.state, owner, (&all_keys, keys.len()), &request.operations)?;
        let origin = row.assignment.origin;
        let refunds = self.state.check_refunds(owner, Some(origin), keys, &request.refunds)?;
        let (height, index) = (self.get_height(), self.get_next_index());
        let (evaluation, addition) = self.take_records(
            &change,
            |state, views| {
                let evaluation = change.run_operations(state, views)?;
                let addition = KeyAddition {
                    keys: keys.clone(),
                    records: RecordSet::copy_values(evaluation.values.iter().take(keys.len())),
                    version: (height, index),
                    refund_sources: refunds.iter().map(|refund| refund.source.clone()).collect(),
                };
                check_room(state, &row, &addition).map(|()| (evaluation, addition))
            },
            |_, prepared| Ok(prepared),
        )?;

        let value_bytes = addition.records.get_value_bytes() as u64;
        self.created_work += count_record_work(keys.len(), value_bytes);
        self.state.store_named_locks(keys.iter(), origin);
        let additions = [&row.lineage.additions[..], &[addition.into()]].concat();
        let lineage = row.lineage.with_keys(row.lineage.table.clone(), additions);
        let changed = ChangedRecords::Keys(keys.iter().map(str::to_owned).collect());
        let row = self.update_delegation(number, changed, |row| row.lineage = lineage);
        let (lease, additions) = (row.assignment.lease, row.to_addition_notice());
        self.update_lease(lease, |info| info.byte_count += value_bytes);
        self.log.push_event(lease, LeaseEvent::KeysAdded { number, additions });
        if !change.written.is_empty() {
            self.record_name_writes(owner, &row.lineage.name);
        }
        self.declare_refunds(owner, origin, refunds);
        self.store_change(&change, &evaluation);
        Ok(Effect::KeysAdded { delegation: number, addition_count: additions.count })
    }
}

/// Checks the committed size. The executor declines an addition that its applied state has no
/// room for.
fn check_room(state: &State, row: &Delegation, addition: &KeyAddition) -> Result<(), Error> {
    let (lineage, key) = (&row.lineage, addition.keys.get_key(0));
    let key_count = lineage.count_keys() + addition.keys.len();
    check_limit(&format!("the delegation's number of keys with {key:?}"), key_count, MAX_RECORDS)?;
    let additions = lineage.additions.iter().map(|it| &**it).chain([addition]);
    let byte_count = row.contents.get_value_bytes() as usize
        + lineage.table.get_named_bytes()
        + additions.map(|addition| addition.count_bytes(&lineage.table)).sum::<usize>();
    let max_bytes = state.get_parameters().budget.get_max_delegation_bytes();
    check_limit(&format!("the delegation's size in bytes with {key:?}"), byte_count, max_bytes)?;
    let info = &state.get_live_lease(row.assignment.lease)?.info;
    if info.byte_count + addition.records.get_value_bytes() as u64 > info.capacity_bytes {
        let executor = &info.executor;
        return Err(create_overload_error(format!(
            "executor {executor:?} has no room for {key:?}"
        )));
    }
    Ok(())
}

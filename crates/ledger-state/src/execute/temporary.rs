//! The records that are deleted with their delegation's outcome.
//!
//! The deletion only sets `Delegation::has_deleted_temporary`, after which reads show the records as
//! absent, so it costs the same for any number. Archiving the row removes their locks.

use std::collections::BTreeMap;

use leasehold_protocol::{
    Delegate, Error, KeyList, KeyTable, Operation, Remainder, TemporaryRecords, decode_balance,
    decode_operations, iterate_credits,
};

use super::PendingBlock;
use crate::State;
use crate::delegation::Delegation;
use crate::effects::ChangedRecords;
use crate::payments::Payment;

/// The keys whose balances take as long to sum as one payment.
const KEYS_PER_PAYMENT: usize = 64;

/// Checks the payments of `request` to its own temporary records. Its operations index `keys`.
pub(super) fn check_own_payments(request: &Delegate, keys: &KeyList) -> Result<(), Error> {
    let temporary = &request.temporary;
    let mut operations = decode_operations(&request.operations).flatten();
    operations.try_for_each(|operation| match operation {
        Operation::Transfer { target, target_offset, .. } if usize::from(target) < keys.len() => {
            temporary.check_payment(keys.get_key(target), target_offset)
        }
        Operation::Credit { target, .. } => temporary.check_payment(target, 0),
        _ => Ok(()),
    })
}

impl State {
    /// Returns the temporary records of the delegation that owns a prefix of `key`.
    pub(super) fn find_temporary_records(&self, key: &str) -> Option<&TemporaryRecords> {
        Some(&self.find_prefix_owner(key)?.lineage.temporary)
    }

    /// Checks the credits among `operations` against the temporary records of all delegations.
    pub(super) fn check_credit_targets(&self, operations: &[u8]) -> Result<(), Error> {
        iterate_credits(operations).try_for_each(|credit| {
            let temporary = self.find_temporary_records(credit.target);
            temporary.map_or(Ok(()), |it| it.check_payment(credit.target, 0))
        })
    }

    /// `table` is the first of a delegation. A record that existed before must not be deleted.
    pub(super) fn check_temporary_absent(
        &self,
        temporary: &TemporaryRecords,
        table: &KeyTable,
    ) -> Result<(), Error> {
        for key in table.get_keys().iter() {
            if let Some(prefix) = temporary.find_prefix(key)
                && self.read_views([key].into_iter())[0].value.is_some()
            {
                return Err(Error::Invalid(format!(
                    "the prefix {prefix:?} cannot be temporary, because the record {key:?} exists"
                )));
            }
        }
        Ok(())
    }
}

impl PendingBlock {
    /// Deletes the temporary records of `row`, which has its outcome. Removes those of `refunds`
    /// that they fund, and returns the credits that those and their remainders amount to.
    pub(super) fn delete_temporary_records(
        &mut self,
        row: &Delegation,
        refunds: &mut Vec<Payment>,
    ) -> Vec<(String, u128)> {
        if !row.has_temporary_records() {
            return Vec::new();
        }
        let temporary = &row.lineage.temporary;
        self.update_delegation(row.get_number(), ChangedRecords::Locks, |row| {
            row.has_deleted_temporary = true;
        });
        let funded: Vec<_> =
            refunds.extract_if(.., |it| temporary.find_prefix(&it.source).is_some()).collect();
        if funded.is_empty() && temporary.remainders.is_empty() {
            return Vec::new();
        }
        let mut balances: BTreeMap<_, _> = funded.iter().map(|it| (&*it.source, 0)).collect();
        for (key, value, _) in row.iterate_records() {
            if temporary.find_remainder(key).is_some() || balances.contains_key(key) {
                balances.insert(key, decode_balance(value).unwrap_or(0));
            }
        }
        let to_credit = |it: &Remainder| (it.target.clone(), 0);
        let mut credits: Vec<_> = temporary.remainders.iter().map(to_credit).collect();
        for Payment { source, target, amount } in &funded {
            let balance = balances.get_mut(&**source).expect("each source has a balance");
            let amount = *amount.min(balance);
            *balance -= amount;
            credits.push((target.clone(), amount.into()));
        }
        for (key, balance) in balances {
            if let Some(position) = temporary.find_remainder(key) {
                credits[position].1 += u128::from(balance);
            }
        }
        let payment_count = credits.len() + row.lineage.count_keys() / KEYS_PER_PAYMENT;
        self.payment_quota = self.payment_quota.saturating_sub(payment_count);
        credits
    }
}

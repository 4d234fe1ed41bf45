//! The records that are deleted with their delegation's outcome.
//!
//! The deletion only sets `Delegation::has_deleted_temporary`, after which reads show the records as
//! absent, so it costs the same for any number. Archiving the row removes their locks.

use std::collections::BTreeMap;

use leasehold_protocol::{
    Delegate, DelegationNumber, Error, KeyList, KeyTable, Operation, Remainder, TemporaryRecords,
    decode_balance, decode_operations, iterate_credits,
};

use super::PendingBlock;
use super::change::check_permission;
use crate::State;
use crate::delegation::Delegation;
use crate::logged_changes::ChangedRecords;
use crate::payments::{DebitedRefund, HeldCredit, Payment};
use crate::records::RecordReader;

/// The keys whose balances take as long to sum as one payment.
const KEYS_PER_PAYMENT: usize = 64;
/// The remainders that a credit follows at once. They can form a cycle.
const MAX_REMAINDER_DEPTH: usize = 8;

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
    /// A remainder has no declared amount, so each payment needs the permission for its target.
    fn may_pay_remainder(&self, row: &Delegation, remainder: &Remainder) -> bool {
        !self.get_rules().checks_remainder_permission
            || self.get_principal(row.lineage.owner).may_write(&remainder.target)
    }

    /// Returns the target of the remainder of `row` that has `key`, if its owner may still pay it.
    pub(super) fn find_remainder_target<'r>(
        &self,
        row: &'r Delegation,
        key: &str,
    ) -> Option<&'r str> {
        let temporary = &row.lineage.temporary;
        let remainder = &temporary.remainders[temporary.find_remainder(key)?];
        self.may_pay_remainder(row, remainder).then_some(&remainder.target)
    }

    /// Returns the record that a credit to `key` reaches through the remainders of all delegations.
    pub(super) fn resolve_credit_target<'a>(&'a self, key: &'a str) -> &'a str {
        let depth = if self.get_rules().follows_remainder_chains { MAX_REMAINDER_DEPTH } else { 1 };
        let find_next = |key: &&str| self.find_remainder_target(self.find_prefix_owner(key)?, key);
        std::iter::successors(Some(key), find_next).take(1 + depth).last().unwrap_or(key)
    }

    /// Checks the credits among `operations` against the temporary records of all delegations.
    pub(super) fn check_credit_targets(&self, operations: &[u8]) -> Result<(), Error> {
        iterate_credits(operations).try_for_each(|credit| {
            let Some(row) = self.find_prefix_owner(credit.target) else { return Ok(()) };
            let temporary = &row.lineage.temporary;
            let remainder =
                temporary.find_remainder(credit.target).map(|it| &temporary.remainders[it]);
            let forbidden = remainder.filter(|it| !self.may_pay_remainder(row, it));
            check_permission(
                self.get_principal(row.lineage.owner),
                forbidden.map(|it| &*it.target),
            )?;
            temporary.check_payment(credit.target, 0)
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
    /// Continues a credit that stopped at `MAX_REMAINDER_DEPTH` on `key`, a temporary record of the
    /// name `origin`, which has its outcome.
    pub(super) fn forward_held_credit(&mut self, origin: DelegationNumber, key: &str) {
        let state = &self.state;
        if state.get_rules().follows_remainder_chains
            && let Some(row) = state.find_delegation(state.find_latest_number(origin))
            && let Some(target) = state.find_remainder_target(row, key).map(str::to_owned)
            && let Some(HeldCredit { payer, amount }) = state.find_held_credit(key)
            && let holder = RecordReader::new(state).read_record(key).holder
            && holder.is_none_or(|it| it.assignment.origin == origin)
        {
            self.state.store_held_credit(key, &HeldCredit { payer, amount: 0 }, None);
            self.log.push_payment(key, payer);
            self.pay_credit(payer, &target, amount);
        }
    }

    /// Deletes the temporary records of `row`, which has its outcome. Removes those of `refunds`
    /// that they fund, and returns them after the credits that the remainders amount to.
    pub(super) fn delete_temporary_records(
        &mut self,
        row: &Delegation,
        refunds: &mut Vec<Payment>,
    ) -> (Vec<(String, u128)>, Vec<DebitedRefund>) {
        if !row.has_temporary_records() {
            return Default::default();
        }
        let temporary = &row.lineage.temporary;
        self.state.maps.private.unmark_deletion(row.assignment.origin);
        self.update_delegation(row.get_number(), ChangedRecords::Locks, |row| {
            row.has_deleted_temporary = true;
        });
        let funded: Vec<_> =
            refunds.extract_if(.., |it| temporary.find_prefix(&it.source).is_some()).collect();
        if funded.is_empty() && temporary.remainders.is_empty() {
            return Default::default();
        }
        let mut balances: BTreeMap<_, _> = funded.iter().map(|it| (&*it.source, 0)).collect();
        for (key, value, _) in row.iterate_records() {
            if temporary.find_remainder(key).is_some() || balances.contains_key(key) {
                balances.insert(key, decode_balance(value).unwrap_or(0));
            }
        }
        let to_credit = |it: &Remainder| (it.target.clone(), 0);
        let mut credits: Vec<_> = temporary.remainders.iter().map(to_credit).collect();
        let debit = |refund: &Payment| {
            let balance = balances.get_mut(&*refund.source).expect("each source has a balance");
            let amount = refund.amount.min(*balance);
            *balance -= amount;
            DebitedRefund::new(refund.clone(), amount)
        };
        let debited = Vec::from_iter(funded.iter().map(debit));
        let may_pay = |remainder| self.state.may_pay_remainder(row, remainder);
        let permissions = Vec::from_iter(temporary.remainders.iter().map(may_pay));
        for (key, balance) in balances {
            match temporary.find_remainder(key) {
                Some(position) if permissions[position] => {
                    credits[position].1 += u128::from(balance)
                }
                Some(_) => credits.push((key.to_owned(), balance.into())),
                None => {}
            }
        }
        let payment_count =
            credits.len() + debited.len() + row.lineage.count_keys() / KEYS_PER_PAYMENT;
        self.payment_quota = self.payment_quota.saturating_sub(payment_count);
        (credits, debited)
    }
}

//! Credits to records.
//!
//! A credit is applied at once unless its target is locked, belongs to a resumable delegation, is
//! withheld from its payer, or has no integer that can take it. The rest is held, and is tried again
//! by whatever changes the target or its lock. [`super::settlement`] does that for the keys of a
//! delegation that has ended.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::{
    DelegationNumber, Error, PrincipalId, RecordCredit, decode_balance, encode_balance,
    iterate_credits,
};

use super::PendingBlock;
use super::settlement::PAYMENT_PAGE_BYTES;
use crate::State;
use crate::delegation::Delegation;
use crate::payments::HeldCredit;
use crate::records::{RecordReader, RecordView, RecordWrite};
use crate::tables::tasks::Task;

impl State {
    /// Returns the delegation for which a credit to the record must wait.
    fn find_awaited_origin(&self, view: &RecordView<'_>) -> Option<DelegationNumber> {
        let holder =
            view.holder.filter(|row| row.get_outcome().is_none() || self.has_due_refunds(row));
        holder.map(|row| row.assignment.origin)
    }

    /// Refuses the credits and deposits among `operations` if a target's held amount could exceed the
    /// 64 bits in which reads report it.
    pub(super) fn check_held_amounts(
        &self,
        signer: PrincipalId,
        operations: &[u8],
    ) -> Result<(), Error> {
        if !self.get_rules().checks_final_credits {
            return Ok(());
        }
        let mut totals = BTreeMap::new();
        for RecordCredit { target, amount, .. } in iterate_credits(operations) {
            // A credit follows remainders, and a deposit does not.
            for key in BTreeSet::from([target, self.resolve_credit_target(target)]) {
                let read_total = || {
                    let view = RecordReader::new(self).read_record(key);
                    // A refusal would reveal the held amount of a private record.
                    let is_private =
                        self.withholds_record(key, &view, self.get_principal_viewer(signer));
                    if is_private { 0 } else { view.get_held_amount() }
                };
                let total = totals.entry(key).or_insert_with(read_total);
                *total = total.checked_add(amount).ok_or_else(|| {
                    Error::Invalid(format!(
                        "with a payment of {amount}, the held credit of key {key:?} would overflow 64 bits"
                    ))
                })?;
            }
        }
        Ok(())
    }
}

impl PendingBlock {
    /// Pays the credits of the final checkpoint of `row`, whose sources it has debited. One whose
    /// target the owner may no longer write returns to its source.
    pub(super) fn pay_final_credits(&mut self, row: &Delegation, credits: &[u8]) {
        let (owner, old_bytes) = (row.lineage.owner, self.state.header.usage.get_total_bytes());
        for RecordCredit { source, target, amount } in iterate_credits(credits) {
            let is_allowed = self.state.get_principal(owner).may_write(target);
            let key =
                if is_allowed { target } else { row.lineage.table.get_keys().get_key(source) };
            let key = self.state.find_remainder_target(row, key).unwrap_or(key);
            if !self.queue_final_credit(row, key, amount) {
                self.pay_credit(owner, key, amount);
            }
        }
        let growth = self.state.header.usage.get_total_bytes().saturating_sub(old_bytes);
        if growth > 0 && self.state.get_rules().limits_quota_reserve {
            self.state.use_credit_reserves(owner, growth);
        }
    }

    /// Leaves a credit to a large record to a later block, if this one has used its payment quota.
    /// Returns whether it did.
    fn queue_final_credit(&mut self, row: &Delegation, key: &str, amount: u64) -> bool {
        if self.payment_quota > 0 || amount == 0 || !self.state.get_rules().queues_final_credits {
            return false;
        }
        let key = &self.state.resolve_credit_target(key).to_owned();
        let view = RecordReader::new(&self.state).read_record(key);
        let is_large = view.get_value().is_some_and(|value| value.len() >= PAYMENT_PAGE_BYTES);
        if !is_large || self.state.find_awaited_origin(&view).is_some() {
            return false;
        }
        let (origin, held) =
            (row.assignment.origin, self.add_credit(row.lineage.owner, key, amount.into()));
        self.state.store_held_credit(key, &held, Some(origin));
        self.schedule_settlement(Task::Settle, origin);
        self.log.push_payment(key, row.lineage.owner);
        self.created_work += 1;
        true
    }

    /// Returns the held credit of `key` with `amount` more, and does not store it.
    fn add_credit(&self, payer: PrincipalId, key: &str, amount: u128) -> HeldCredit {
        let held = self.state.find_held_credit(key).unwrap_or(HeldCredit { payer, amount: 0 });
        HeldCredit { amount: held.amount + amount, ..held }
    }

    /// Follows the unlocking of `key` by a checkpoint of `row`.
    pub(super) fn apply_released_credit(&mut self, row: &Delegation, key: &str) {
        if let Some(held) = self.state.find_held_credit(key) {
            self.state.remove_waiting_key(row.assignment.origin, key);
            self.apply_or_defer_credit(key, held);
        }
    }

    /// Applies the held credits of `keys`, as far as their values and locks now permit.
    pub(super) fn retry_credits<'k>(&mut self, keys: impl IntoIterator<Item = &'k str>) {
        if !self.state.has_held_credits() {
            return;
        }
        for key in keys {
            if let Some(held) = self.state.find_held_credit(key) {
                self.apply_or_defer_credit(key, held);
            }
        }
    }

    /// `payer` is charged for the bytes that the credit adds to the state. A match never sees a
    /// credit to its records, so one to a temporary record goes to that record's remainder at once.
    pub(super) fn pay_credit(&mut self, payer: PrincipalId, key: &str, amount: impl Into<u128>) {
        let amount = amount.into();
        if amount > 0 {
            let key = &self.state.resolve_credit_target(key).to_owned();
            self.apply_or_defer_credit(key, self.add_credit(payer, key, amount));
            self.log.push_payment(key, payer);
            self.created_work += 1;
        }
    }

    /// Subtracts `max_amount`, or the whole balance if that is less, from an unlocked record.
    /// Returns the subtracted amount.
    pub(super) fn debit_record(&mut self, payer: PrincipalId, key: &str, max_amount: u64) -> u64 {
        let view = RecordReader::new(&self.state).read_record(key);
        let balance = decode_balance(view.get_value()).unwrap_or(0);
        let amount = balance.min(max_amount);
        if amount > 0 {
            self.store_balance(payer, key, balance - amount);
        }
        amount
    }

    /// A credit to a record that is withheld from its payer stays held. Otherwise the payer's usage
    /// would show whether the record is present.
    fn apply_or_defer_credit(&mut self, key: &str, held: HeldCredit) {
        let origins = self.state.list_withholding_origins(key, held.payer);
        if origins.is_empty() {
            return self.apply_credit_unless_locked(key, held);
        }
        self.state.store_held_credit(key, &held, None);
        origins.into_iter().for_each(|origin| self.state.maps.private.withhold_key(key, origin));
    }

    /// Queues the held credits of `keys`, which `origin` no longer withholds.
    pub(super) fn queue_withheld_credits(&mut self, origin: DelegationNumber, keys: &[String]) {
        for key in keys {
            if let Some(held) = self.state.find_held_credit(key) {
                self.state.store_held_credit(key, &held, Some(origin));
            }
        }
        // Due refunds come first, and then start on the waiting list themselves.
        if self.state.iterate_waiting_keys(origin).next().is_some()
            && !self.state.has_due_refunds(self.state.get_latest_row(origin))
        {
            self.apply_waiting_credits(origin);
        }
    }

    /// Precedes a write or a lock of `key` by `signer`. If neither it nor the payer may read the record,
    /// the credit follows the write. Otherwise the result would show whether the record was too short.
    pub(super) fn apply_credit_before_change(&mut self, signer: PrincipalId, key: &str) {
        let Some(held) = self.state.find_held_credit(key) else { return };
        match self.state.list_withholding_origins(key, signer).is_empty() {
            true => self.apply_credit_unless_locked(key, held),
            false => self.apply_or_defer_credit(key, held),
        }
    }

    fn apply_credit_unless_locked(&mut self, key: &str, mut held: HeldCredit) {
        let view = RecordReader::new(&self.state).read_record(key);
        let awaited = self.state.find_awaited_origin(&view);
        if awaited.is_none()
            && let Some(balance) = decode_balance(view.get_value()).filter(|&it| it < u64::MAX)
        {
            let amount = held.amount.min((u64::MAX - balance).into());
            held.amount -= amount;
            self.store_balance(held.payer, key, balance + amount as u64);
        }
        self.state.store_held_credit(key, &held, awaited);
    }

    /// Sets the integer at offset 0 of an unlocked record that is absent or has one.
    fn store_balance(&mut self, payer: PrincipalId, key: &str, balance: u64) {
        self.log.push_payment(key, payer);
        let view = RecordReader::new(&self.state).read_record(key);
        let payer = if view.value.is_some() { view.payer } else { Some(payer) };
        let (value, version) = (encode_balance(view.get_value(), balance), self.get_version());
        let withholders = self.state.list_private_holders(key, &view).into_iter();
        let origins = Vec::from_iter(withholders.map(|row| row.assignment.origin));
        self.rewritten_page_count += value.len() / PAYMENT_PAGE_BYTES;
        self.state.store_records(&[RecordWrite { key, value: Some(&value), version, payer }]);
        origins.into_iter().for_each(|origin| self.state.maps.private.withhold_key(key, origin));
    }
}

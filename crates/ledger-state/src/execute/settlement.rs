//! The payments that follow a delegation's outcome: its refunds, and the credits held for its keys.
//!
//! The transaction that ends a delegation is not charged for them, so a block makes at most
//! `BLOCK_PAYMENTS`, and queues the rest. Meanwhile every amount stays in its source or is held, so
//! reads keep their total. A transaction that writes or locks a record first makes the queued
//! payments that would change it. Those have a quota of their own, so no burst of outcomes delays it.

use std::collections::BTreeSet;

use leasehold_protocol::limits::{MAX_RECORDS, MAX_REFUNDS, RESUMABLE_BLOCKS};
use leasehold_protocol::{
    CreditHold, DelegationNumber, Error, KeyList, Operation, Outcome, Principal, PrincipalId,
    TemporaryRecords, check_credits, check_limit, decode_operations,
};

use super::change::{Change, Prerequisites, check_permission};
use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::delegation::Delegation;
use crate::payments::{DebitedRefund, LineageKey, Payment, fund_chained_refunds};
use crate::records::{RecordReader, RecordView, RecordWrite};
use crate::tables::tasks::Task;

/// A payment takes 2 to 5 µs.
const BLOCK_PAYMENTS: usize = 8192;
/// While long waiting lists are queued, they get at least this fraction of a block's payments.
const WAITING_LIST_DIVISOR: usize = 8;
/// A payment rewrites its whole record, so it counts once more for each of these.
pub(super) const PAYMENT_PAGE_BYTES: usize = crate::copy_quotas::PAGE_BYTES;
/// The refunds that one transaction may run before its own operations. It covers the refunds and
/// the deposits of two delegations, and bounds the work of a transaction that is then refused.
const TRANSACTION_PAYMENTS: usize = 4 * MAX_REFUNDS;
/// The cleanup work of a refund: it logs its debit, its credit and the change of its target.
const WRITES_PER_REFUND: usize = 3;

/// The parts of a block's payment quota that only the queues of earlier blocks may start on.
#[derive(Clone, Copy, Default)]
pub(super) struct ReservedPayments {
    settlement_count: usize,
    waiting_list_count: usize,
}

/// Decodes refunds whose sources are among `keys`.
pub(super) fn decode_refunds(
    state: &State,
    owner: &Principal,
    (keys, temporary): (&KeyList, &TemporaryRecords),
    encoding: &[u8],
) -> Result<Vec<Payment>, Error> {
    let refund_count = check_credits(encoding, |key| owner.may_write(key))?;
    check_limit("the number of refunds", refund_count, MAX_REFUNDS)?;
    let to_refund = |operation| match operation? {
        Operation::Credit { record, target, amount } if usize::from(record) < keys.len() => {
            temporary.check_payment(target, 0)?;
            let resolved = temporary.resolve_target(target);
            let target = if state.get_rules().resolves_refund_targets_late {
                check_permission(owner, Some(resolved).filter(|key| !owner.may_write(key)))?;
                // It may fund the refunds of a temporary target, so `pay_refunds` resolves it.
                target
            } else {
                resolved
            };
            Ok(Payment { source: keys.get_key(record).into(), target: target.into(), amount })
        }
        _ => Err(Error::Invalid("a refund must be a credit from a locked key".to_owned())),
    };
    decode_operations(encoding).map(to_refund).collect()
}

impl State {
    /// Returns the payments that the next block may make without a charge.
    pub(super) fn get_payment_quota(&self) -> usize {
        if self.get_rules().meters_payments { BLOCK_PAYMENTS } else { usize::MAX }
    }

    /// Whether abandoning the delegation would change any record.
    pub(super) fn has_pending_payments(&self, row: &Delegation) -> bool {
        self.has_refunds(row.into())
            || row.has_temporary_records()
            || self.iterate_waiting_keys(row.assignment.origin).next().is_some()
    }

    /// Whether a queued payment may change the record.
    pub(super) fn is_unsettled(&self, view: &RecordView<'_>) -> bool {
        view.holder.is_some_and(|row| self.has_due_refunds(row))
            || (view.held_credit > 0 && self.find_hold_reason(view) == CreditHold::Queued)
    }
}

impl PendingBlock {
    pub(super) fn declare_refunds(&mut self, lineage: LineageKey, refunds: Vec<Payment>) {
        self.created_work += WRITES_PER_REFUND * refunds.len();
        self.state.append_refunds(lineage, refunds);
    }

    /// Runs `step`, and deducts the large records that its payments rewrite from the block's quota.
    /// It is for the work that the leader cannot meter, because no client's transaction does it.
    pub(super) fn meter_payments<T>(&mut self, step: impl FnOnce(&mut Self) -> T) -> T {
        let old_page_count = self.rewritten_page_count;
        let result = step(self);
        if self.state.get_rules().meters_rewritten_pages {
            let page_count = self.rewritten_page_count - old_page_count;
            self.payment_quota = self.payment_quota.saturating_sub(page_count);
        }
        result
    }

    /// Follows the outcome of `row`.
    pub(super) fn start_settlement(&mut self, row: &Delegation, outcome: &Outcome) {
        let has_current_rules = self.state.get_rules().meters_payments;
        if matches!(outcome, Outcome::Finished { .. }) {
            // A finish refunds only the additions that its executor never applied.
            let pending = row.lineage.additions.iter().filter(|_| has_current_rules);
            let added: BTreeSet<_> = pending.flat_map(|addition| addition.keys.iter()).collect();
            self.state.take_refunds(row.into(), |refund| !added.contains(&*refund.source));
        }
        if has_current_rules
            && row.lineage.count_additions() > 0
            && self.state.close_addition_history(row)
        {
            let due_height = self.get_height() + RESUMABLE_BLOCKS;
            self.schedule_task(Task::ForgetAdditions, due_height, &LineageKey::from(row).encode());
        }
        if self.state.has_pending_payments(row) {
            let is_free =
                row.lineage.temporary.remainders.is_empty() && !self.state.has_refunds(row.into());
            match self.payment_quota > 0 || is_free {
                true => self.run_refunds(row),
                false => {
                    if row.has_secret_records() && self.state.get_rules().hides_queued_deletions {
                        self.state.maps.private.mark_deletion(row.assignment.origin);
                    }
                    self.schedule_settlement(Task::Settle, row.assignment.origin);
                }
            }
        }
    }

    /// Precedes the block's transactions. While payments are queued, new ones queue behind them.
    pub(super) fn reserve_payments(&mut self) {
        if !self.state.get_rules().pays_queued_payments_first {
            return;
        }
        let is_queued = |task| self.state.maps.tasks.has_due_task(task, self.state.header.height);
        if is_queued(Task::ApplyCredits) {
            self.reserved_payments.waiting_list_count = self.payment_quota / WAITING_LIST_DIVISOR;
            self.payment_quota -= self.reserved_payments.waiting_list_count;
        }
        if is_queued(Task::Settle) {
            self.reserved_payments.settlement_count = std::mem::take(&mut self.payment_quota);
        }
    }

    /// Makes queued payments until the block's quota is used up. One delegation's long waiting list
    /// comes last, so that it delays no other delegation beyond its reserved part.
    pub(super) fn continue_settlements(&mut self) {
        let ReservedPayments { settlement_count, waiting_list_count } = self.reserved_payments;
        for (task, reserved_count) in
            [(Task::Settle, settlement_count), (Task::ApplyCredits, waiting_list_count)]
        {
            self.payment_quota += reserved_count;
            while self.payment_quota > 0
                && let Some(subject) = self.take_due_task(task)
            {
                let origin = DelegationNumber(u64::from_be_bytes(
                    subject.try_into().expect("the subject is a u64"),
                ));
                let row = self.state.delegations.get_row(self.state.find_latest_number(origin).0);
                self.payment_quota -= 1;
                let row = row.filter(|row| self.state.has_due_refunds(row)).cloned();
                self.meter_payments(|block| match row {
                    Some(row) => block.run_refunds(&row),
                    None => block.apply_waiting_credits(origin),
                });
            }
        }
    }

    /// Abandons the conflicting delegations, and makes the payments to the keys that `change` takes.
    /// An error means that some are still queued.
    pub(super) fn meet_prerequisites(
        &mut self,
        prerequisites: &Prerequisites,
        change: &Change<'_>,
    ) -> Result<(), Error> {
        if !self.state.get_rules().meters_payments {
            self.abandon_conflicts(change.signer, prerequisites.conflicts.clone());
            return Ok(());
        }
        let allowance = self.prerequisite_quota.min(TRANSACTION_PAYMENTS);
        let outcome_quota = std::mem::replace(&mut self.payment_quota, allowance);
        self.abandon_conflicts(change.signer, prerequisites.conflicts.clone());
        let keys =
            prerequisites.unsettled_keys.iter().map(String::as_str).chain(change.list_taken_keys());
        let views = self.state.read_views(keys.clone());
        let holders = views.iter().filter_map(|view| view.holder.map(Delegation::get_number));
        let numbers: BTreeSet<_> = holders.chain(prerequisites.conflicts.keys().copied()).collect();
        let result = numbers.into_iter().try_for_each(|number| self.require_refunds(number));
        self.prerequisite_quota -= allowance - self.payment_quota;
        self.payment_quota = outcome_quota;
        result?;
        keys.for_each(|key| self.settle_record(change.signer, key));
        Ok(())
    }

    fn require_refunds(&mut self, number: DelegationNumber) -> Result<(), Error> {
        let row = self.get_row(number);
        if self.state.has_due_refunds(&row) {
            if self.payment_quota == 0 {
                let reason = format!("the refunds of delegation {number} have yet to run");
                return Err(create_overload_error(reason));
            }
            self.run_refunds(&row);
        }
        Ok(())
    }

    /// The record's holder, if it has one, has no due refunds.
    fn settle_record(&mut self, signer: PrincipalId, key: &str) {
        let view = RecordReader::new(&self.state).read_record(key);
        if self.state.is_unsettled(&view) {
            self.apply_credit_before_change(signer, key);
        } else if view.value.is_none() && view.holder.is_some_and(|it| it.get_outcome().is_some()) {
            let version = view.version;
            self.state.store_records(&[RecordWrite { key, value: None, version, payer: None }]);
        }
    }

    /// Runs all refunds of `row`, which has its outcome, deletes its temporary records, and starts on
    /// its waiting list.
    fn run_refunds(&mut self, row: &Delegation) {
        let lineage = LineageKey::from(row);
        let mut refunds = self.state.take_refunds(lineage, |_| true);
        let pending = self.state.take_pending_payments(lineage, u32::MAX);
        let deposits = pending.into_iter().flat_map(|payments| payments.deposits).collect();
        let (mut credits, funded) = self.delete_temporary_records(row, &mut refunds);
        // An absent source under a prefix has been free since the outcome.
        let has_current_rules = self.state.get_rules().skips_freed_refund_sources;
        let views = self.state.read_views(refunds.iter().map(|refund| &*refund.source));
        let are_held = Vec::from_iter(views.iter().map(|view| {
            !has_current_rules || view.holder.is_some_and(|it| it.get_number() == row.get_number())
        }));
        let debit = |(refund, is_held)| self.debit_refund(lineage.owner, refund, is_held);
        let mut refunds = Vec::from_iter(refunds.into_iter().zip(are_held).map(debit));
        if has_current_rules {
            refunds.extend(funded);
        } else {
            let to_credit = |it: DebitedRefund| (it.payment.target, it.payment.amount.into());
            credits.extend(funded.into_iter().map(to_credit));
        }
        self.pay_refunds(row, refunds, deposits, |block| {
            credits
                .iter()
                .for_each(|(target, amount)| block.pay_credit(lineage.owner, target, *amount));
            block.apply_waiting_credits(lineage.origin);
        });
    }

    /// Takes `refund` from its unlocked source, or nothing unless `may_debit`.
    pub(super) fn debit_refund(
        &mut self,
        payer: PrincipalId,
        refund: Payment,
        may_debit: bool,
    ) -> DebitedRefund {
        self.payment_quota = self.payment_quota.saturating_sub(1);
        let max_amount = if may_debit { refund.amount } else { 0 };
        let amount = self.debit_record(payer, &refund.source, max_amount);
        DebitedRefund::new(refund, amount)
    }

    /// Pays `refunds` of `row`, and returns `deposits`. `apply_credits` runs after their debits, so
    /// that no other payment funds a refund.
    pub(super) fn pay_refunds(
        &mut self,
        row: &Delegation,
        refunds: Vec<DebitedRefund>,
        deposits: Vec<Payment>,
        apply_credits: impl FnOnce(&mut Self),
    ) {
        let owner = row.lineage.owner;
        self.payment_quota = self.payment_quota.saturating_sub(deposits.len());
        apply_credits(self);
        if self.state.get_rules().funds_chained_refunds {
            deposits.iter().for_each(|deposit| self.log.push_payment(&deposit.target, owner));
            for (key, amount) in fund_chained_refunds(&refunds, &deposits) {
                self.pay_credit(owner, row.lineage.temporary.resolve_target(key), amount);
            }
            return;
        }
        for DebitedRefund { payment, .. } in refunds {
            self.pay_credit(owner, &payment.target, payment.amount);
        }
        for Payment { source, target, amount } in deposits {
            self.log.push_payment(&target, owner);
            self.pay_credit(owner, &source, amount);
        }
    }

    pub(super) fn apply_waiting_credits(&mut self, origin: DelegationNumber) {
        self.log.settled_origins.push(origin);
        // Only a prefix makes a list longer than `MAX_RECORDS`.
        let max_count = match self.state.get_rules().meters_payments {
            true => self.payment_quota.min(MAX_RECORDS),
            false => usize::MAX,
        };
        let mut waiting = self.state.iterate_waiting_keys(origin);
        let keys: Vec<_> = waiting.by_ref().take(max_count).map(str::to_owned).collect();
        let has_more = waiting.next().is_some();
        drop(waiting);
        if has_more {
            let task = if keys.len() < MAX_RECORDS { Task::Settle } else { Task::ApplyCredits };
            self.schedule_settlement(task, origin);
        }
        self.payment_quota -= keys.len();
        for key in keys {
            self.state.remove_waiting_key(origin, &key);
            self.forward_held_credit(origin, &key);
            self.retry_credits([key.as_str()]);
        }
    }

    pub(super) fn schedule_settlement(&mut self, task: Task, origin: DelegationNumber) {
        self.schedule_task(task, self.get_height(), &origin.0.to_be_bytes());
    }
}

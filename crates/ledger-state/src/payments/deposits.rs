//! The payments of an addition that involve a record which its delegation held already.
//!
//! Only the executor can change such a record. So the ledger keeps the amount, and reports it as
//! held, until a checkpoint either includes it or declines the addition. `Maps::deposit_totals` is
//! the sum of these deposits by target.

use leasehold_protocol::DelegationNumber;
use serde::{Deserialize, Serialize};

use super::{DEPOSIT_TOTALS, HeldCredit, LineageKey, PENDING_PAYMENTS, Payment};
use crate::State;
use crate::prefixes::encode_prefix;
use crate::store::encode_tuple;

#[derive(Serialize, Deserialize)]
pub(crate) struct PendingPayments {
    /// The number of an addition that no checkpoint covers.
    pub addition: u32,
    /// Their sources are debited.
    pub deposits: Vec<Payment>,
    /// They are declared only if the executor applies the addition.
    pub refunds: Vec<Payment>,
}

/// In an entry of the index of deposits by target, the origin and the addition follow.
fn encode_index_prefix(target: &[u8]) -> Vec<u8> {
    [encode_tuple(&[0]).to_vec(), encode_prefix(target)].concat()
}

impl State {
    /// Returns a delegation that has a pending deposit for `target`, which it may have released.
    pub(crate) fn find_depositor(&self, target: &[u8]) -> Option<DelegationNumber> {
        let prefix = encode_index_prefix(target);
        let (entry, _) = self.maps.payments.waiting_credits.iterate_from(&prefix).next()?;
        let origin = u64::from_be_bytes(*entry.strip_prefix(&prefix[..])?.first_chunk()?);
        Some(self.find_latest_number(DelegationNumber(origin)))
    }

    /// By ascending addition.
    pub(crate) fn list_pending_payments(&self, lineage: LineageKey) -> Vec<PendingPayments> {
        self.maps.payments.pending_payments.get_decoded(&lineage.encode()).unwrap_or_default()
    }

    pub(crate) fn append_pending_payments(&mut self, lineage: LineageKey, new: PendingPayments) {
        if new.deposits.is_empty() && new.refunds.is_empty() {
            return;
        }
        self.update_deposit_totals(lineage, &new, 1);
        let mut all = self.list_pending_payments(lineage);
        all.push(new);
        self.insert_charged(&PENDING_PAYMENTS, &lineage.encode(), &all);
    }

    /// Removes and returns those of the additions up to `last_addition`. The caller accounts for
    /// the amounts of their deposits.
    pub(crate) fn take_pending_payments(
        &mut self,
        lineage: LineageKey,
        last_addition: u32,
    ) -> Vec<PendingPayments> {
        let mut taken = self.list_pending_payments(lineage);
        let kept = taken.split_off(taken.partition_point(|it| it.addition <= last_addition));
        match (taken.is_empty(), kept.is_empty()) {
            (true, _) => {}
            (false, true) => self.remove_charged(&PENDING_PAYMENTS, &lineage.encode()),
            (false, false) => {
                self.insert_charged(&PENDING_PAYMENTS, &lineage.encode(), &kept);
            }
        }
        taken.iter().for_each(|payments| self.update_deposit_totals(lineage, payments, -1));
        taken
    }

    fn update_deposit_totals(
        &mut self,
        lineage: LineageKey,
        payments: &PendingPayments,
        sign: i128,
    ) {
        for Payment { target, amount, .. } in &payments.deposits {
            let (key, map) = (target.as_bytes(), &DEPOSIT_TOTALS);
            if self.get_rules().indexes_deposits {
                let addition = encode_tuple(&[lineage.origin.0, payments.addition.into()]);
                let entry = [encode_index_prefix(key), addition.to_vec()].concat();
                match sign > 0 {
                    true => self.maps.payments.waiting_credits.insert(&entry, &[]),
                    false => self.maps.payments.waiting_credits.remove(&entry),
                }
            }
            let old = self
                .maps
                .payments
                .deposit_totals
                .get_decoded(key)
                .map_or(0, |it: HeldCredit| it.amount);
            match old.strict_add_signed(sign * i128::from(*amount)) {
                0 => self.remove_charged(map, key),
                amount => {
                    self.insert_charged(map, key, &HeldCredit { payer: lineage.owner, amount })
                }
            }
        }
    }
}

//! Credits to records, and the refunds that a delegation declares.
//!
//! A credit lands at once unless its target is locked, belongs to a resumable delegation, or is no
//! integer with room for it. The rest is in `Maps::held_credits`, and is tried again by whatever
//! changes the target or its lock. So between transactions, no held credit could land.

use leasehold_protocol::limits::MAX_REFUNDS;
use leasehold_protocol::{
    DelegationNumber, Error, KeyList, Operation, Outcome, PrincipalId, RecordCredit, check_credits,
    check_limit, decode_operations, iterate_credits,
};

use super::PendingBlock;
use crate::State;
use crate::delegation::Delegation;
use crate::records::{RecordReader, RecordWrite};
use crate::state::{HeldCredit, Refund, encode_owner};
use crate::store::encode_tuple;
use crate::usage::ChargedMap;

/// The cleanup work of a refund: it logs its debit, its credit and the landing.
const WRITES_PER_REFUND: usize = 3;

fn encode_refund_key(owner: PrincipalId, origin: DelegationNumber) -> Vec<u8> {
    [&encode_owner(owner)[..], &origin.0.to_be_bytes()].concat()
}

/// Returns the integer at offset 0, if the record has one.
fn decode_balance(value: Option<&[u8]>) -> Option<u64> {
    value.map_or(Some(0), |value| value.first_chunk().copied().map(u64::from_le_bytes))
}

impl State {
    /// Decodes refunds whose sources are among `keys`, and that follow those of `origin`.
    pub(super) fn check_refunds(
        &self,
        owner: PrincipalId,
        origin: Option<DelegationNumber>,
        keys: &KeyList,
        encoding: &[u8],
    ) -> Result<Vec<Refund>, Error> {
        let principal = self.get_principal(owner);
        let refund_count = check_credits(encoding, |key| principal.may_write(key))?;
        let earlier_count = origin.map_or(0, |origin| self.list_refunds(owner, origin).len());
        check_limit("the number of refunds", earlier_count + refund_count, MAX_REFUNDS)?;
        let to_refund = |operation| match operation? {
            Operation::Credit { record, target, amount } if usize::from(record) < keys.len() => {
                Ok(Refund { source: keys.get_key(record).into(), target: target.into(), amount })
            }
            _ => Err(Error::Invalid("a refund must be a credit from a locked key".to_owned())),
        };
        decode_operations(encoding).map(to_refund).collect()
    }

    pub(crate) fn list_refunds(&self, owner: PrincipalId, origin: DelegationNumber) -> Vec<Refund> {
        self.maps.refunds.get_decoded(&encode_refund_key(owner, origin)).unwrap_or_default()
    }

    /// Whether abandoning the delegation would change any record.
    pub(super) fn has_pending_payments(&self, row: &Delegation) -> bool {
        let origin = row.assignment.origin;
        self.maps.refunds.get_value(&encode_refund_key(row.lineage.owner, origin)).is_some()
            || self.iterate_waiting_keys(origin).next().is_some()
    }

    fn iterate_waiting_keys(&self, origin: DelegationNumber) -> impl Iterator<Item = &[u8]> {
        let prefix = encode_tuple(&[origin.0]);
        let entries = self.maps.waiting_credits.iterate_from(&prefix);
        entries.map_while(move |(entry, _)| entry.strip_prefix(&prefix[..]))
    }
}

impl PendingBlock {
    /// Appends to the refunds of the delegation `origin` and of its successors.
    pub(super) fn declare_refunds(
        &mut self,
        owner: PrincipalId,
        origin: DelegationNumber,
        refunds: Vec<Refund>,
    ) {
        if !refunds.is_empty() {
            self.created_work += WRITES_PER_REFUND * refunds.len();
            let mut all = self.state.list_refunds(owner, origin);
            all.extend(refunds);
            let key = encode_refund_key(owner, origin);
            self.state.insert_charged(&ChargedMap::REFUNDS, &key, &all);
        }
    }

    /// Pays the credits of the final checkpoint of `row`, whose sources it has debited. One whose
    /// target the owner may no longer write returns to its source.
    pub(super) fn pay_final_credits(&mut self, row: &Delegation, credits: &[u8]) {
        let owner = row.lineage.owner;
        for RecordCredit { source, target, amount } in iterate_credits(credits) {
            let is_allowed = self.state.get_principal(owner).may_write(target);
            let key =
                if is_allowed { target } else { row.lineage.table.get_keys().get_key(source) };
            self.pay_credit(owner, key, amount);
        }
    }

    /// Follows the terminal end of `row`: runs its refunds, and lands what waited for its keys.
    pub(super) fn settle_delegation(&mut self, row: &Delegation, outcome: &Outcome) {
        let (owner, origin) = (row.lineage.owner, row.assignment.origin);
        let mut refunds = self.state.list_refunds(owner, origin);
        if !refunds.is_empty() {
            self.state.remove_charged(&ChargedMap::REFUNDS, &encode_refund_key(owner, origin));
        }
        if matches!(outcome, Outcome::Finished { .. }) {
            refunds.clear();
        }
        // All debits come first, so that only committed balances fund a refund.
        for Refund { source, amount, .. } in &mut refunds {
            let view = RecordReader::new(&self.state).read_record(source);
            let balance = decode_balance(view.value).unwrap_or(0);
            *amount = balance.min(*amount);
            if *amount > 0 {
                self.store_balance(owner, source, balance - *amount);
            }
        }
        let waiting: Vec<_> = self.state.iterate_waiting_keys(origin).map(<[u8]>::to_vec).collect();
        for key in waiting {
            self.state.maps.waiting_credits.remove(&[&origin.0.to_be_bytes(), &key[..]].concat());
            self.retry_credits([str::from_utf8(&key).expect("a key is text")]);
        }
        for Refund { target, amount, .. } in refunds {
            self.pay_credit(owner, &target, amount);
        }
    }

    /// Follows the unlocking of `key` by a checkpoint of `row`. Only a declined addition takes a
    /// refund's source along, which then keeps its balance.
    pub(super) fn settle_released_key(&mut self, row: &Delegation, key: &str) {
        let (owner, origin) = (row.lineage.owner, row.assignment.origin);
        let mut refunds = self.state.list_refunds(owner, origin);
        if refunds.extract_if(.., |refund| refund.source == key).count() > 0 {
            self.state.remove_charged(&ChargedMap::REFUNDS, &encode_refund_key(owner, origin));
            self.declare_refunds(owner, origin, refunds);
        }
        if self.state.maps.held_credits.get_value(key.as_bytes()).is_some() {
            self.state
                .maps
                .waiting_credits
                .remove(&[&origin.0.to_be_bytes(), key.as_bytes()].concat());
            self.retry_credits([key]);
        }
    }

    /// Must follow every change of the value or the lock of `keys` outside a checkpoint.
    pub(super) fn retry_credits<'k>(&mut self, keys: impl IntoIterator<Item = &'k str>) {
        if self.state.maps.held_credits.len() == 0 {
            return;
        }
        for key in keys {
            if let Some(held) = self.state.maps.held_credits.get_decoded(key.as_bytes()) {
                self.land_or_hold(key, held);
            }
        }
    }

    /// `payer` is charged for the bytes that the credit adds to the state.
    pub(super) fn pay_credit(&mut self, payer: PrincipalId, key: &str, amount: u64) {
        if amount > 0 {
            let held = self.state.maps.held_credits.get_decoded(key.as_bytes());
            let mut held = held.unwrap_or(HeldCredit { payer, amount: 0 });
            held.amount += u128::from(amount);
            self.land_or_hold(key, held);
            self.log.push_write(key);
            self.created_work += 1;
        }
    }

    fn land_or_hold(&mut self, key: &str, mut held: HeldCredit) {
        let view = RecordReader::new(&self.state).read_record(key);
        let was_held = view.held_credit > 0;
        if let Some(holder) = view.holder.filter(|row| row.is_active() || row.is_resumable()) {
            let entry = [&holder.assignment.origin.0.to_be_bytes(), key.as_bytes()].concat();
            self.state.maps.waiting_credits.insert(&entry, &[]);
        } else if let Some(balance) = decode_balance(view.value).filter(|&it| it < u64::MAX) {
            let amount = held.amount.min((u64::MAX - balance).into());
            held.amount -= amount;
            self.store_balance(held.payer, key, balance + amount as u64);
        }
        if held.amount > 0 {
            self.state.insert_charged(&ChargedMap::HELD_CREDITS, key.as_bytes(), &held);
        } else if was_held {
            self.state.remove_charged(&ChargedMap::HELD_CREDITS, key.as_bytes());
        }
    }

    /// Sets the integer at offset 0 of an unlocked record that is absent or has one.
    fn store_balance(&mut self, payer: PrincipalId, key: &str, balance: u64) {
        let view = RecordReader::new(&self.state).read_record(key);
        let payer = if view.value.is_some() { view.payer } else { Some(payer) };
        let rest = view.value.map_or(&[][..], |value| &value[size_of::<u64>()..]);
        let value = [&balance.to_le_bytes(), rest].concat();
        let version = self.get_version();
        self.state.store_records(&[RecordWrite { key, value: Some(&value), version, payer }]);
        self.log.push_write(key);
    }
}

//! The tables of money that is on its way to a record, and of the requests that paid it.
//!
//! Every amount is in exactly one place: a record, a held credit, or a pending deposit. A refund
//! is only a claim on its source. `execute::credits` and `execute::settlement` move the amounts.

mod additions;
mod chained_refunds;
mod deposits;
mod held_credits;
mod hold_reasons;
mod refunds;

use leasehold_protocol::{DelegationNumber, PrincipalId, UsageKind};
use serde::{Deserialize, Serialize};

pub(crate) use self::additions::AdditionRequest;
pub(crate) use self::chained_refunds::{DebitedRefund, fund_chained_refunds};
pub(crate) use self::deposits::PendingPayments;
pub(crate) use self::held_credits::{HeldAmounts, HeldCredit};
use crate::delegation::Delegation;
use crate::store::{ByteMap, define_map_set};
use crate::usage::{
    Charge, ChargedMap, count_retained_bytes, encode_owner, measure_owned, measure_unindexed,
};

define_map_set! {
    struct Payments {
        /// Key to [`HeldCredit`].
        held_credits: ByteMap,
        /// The set of `(origin)` followed by a key of that name's delegations that has a held credit.
        /// Under the unused origin 0, it indexes the pending deposits: see [`deposits`].
        waiting_credits: ByteMap,
        /// [`LineageKey`] to the list of refunds, until they run.
        refunds: ByteMap,
        /// [`LineageKey`] to the list of [`PendingPayments`].
        pending_payments: ByteMap,
        /// Key to the sum of its pending deposits, as a [`HeldCredit`].
        deposit_totals: ByteMap,
        /// See [`additions`].
        addition_history: ByteMap,
    }
}

const HELD_CREDITS: ChargedMap = ChargedMap {
    kind: UsageKind::Records,
    select: |state| &mut state.maps.payments.held_credits,
    measure: measure_held_credit,
};
const DEPOSIT_TOTALS: ChargedMap = ChargedMap {
    kind: UsageKind::Records,
    select: |state| &mut state.maps.payments.deposit_totals,
    measure: measure_held_credit,
};
const PENDING_PAYMENTS: ChargedMap = ChargedMap {
    kind: UsageKind::Names,
    select: |state| &mut state.maps.payments.pending_payments,
    measure: measure_owned,
};
const REFUNDS: ChargedMap = ChargedMap {
    kind: UsageKind::Names,
    select: |state| &mut state.maps.payments.refunds,
    measure: measure_owned,
};
const ADDITION_HISTORY: ChargedMap = ChargedMap {
    kind: UsageKind::Names,
    select: |state| &mut state.maps.payments.addition_history,
    measure: measure_unindexed,
};
pub(crate) const CHARGED_MAPS: &[ChargedMap] =
    &[HELD_CREDITS, DEPOSIT_TOTALS, PENDING_PAYMENTS, REFUNDS, ADDITION_HISTORY];

/// The key is also in a waiting list.
fn measure_held_credit(key: &[u8], value: &[u8]) -> Charge {
    let held: HeldCredit = ByteMap::decode_stored(value);
    (Some(held.payer), key.len() as u64 + count_retained_bytes(key, value))
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Payment {
    pub source: String,
    pub target: String,
    pub amount: u64,
}

/// Identifies a delegation and its successors in the tables that are charged to their owner.
#[derive(Clone, Copy)]
pub(crate) struct LineageKey {
    pub owner: PrincipalId,
    pub origin: DelegationNumber,
}

impl LineageKey {
    pub fn encode(self) -> Vec<u8> {
        [&encode_owner(self.owner)[..], &self.origin.0.to_be_bytes()].concat()
    }
}

impl From<&Delegation> for LineageKey {
    fn from(row: &Delegation) -> Self {
        Self { owner: row.lineage.owner, origin: row.assignment.origin }
    }
}

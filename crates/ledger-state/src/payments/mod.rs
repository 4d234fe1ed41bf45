//! The tables of money that is on its way to a record, and of the requests that paid it.
//!
//! Every amount is in exactly one place: a record, a held credit, or a pending deposit. A refund
//! is only a claim on its source. `execute::credits` and `execute::settlement` move the amounts.

mod additions;
mod deposits;
mod held_credits;
mod refunds;

use leasehold_protocol::{DelegationNumber, PrincipalId};
use serde::{Deserialize, Serialize};

pub(crate) use self::additions::AdditionRequest;
pub(crate) use self::deposits::PendingPayments;
pub(crate) use self::held_credits::{HeldAmounts, HeldCredit};
use crate::delegation::Delegation;
use crate::state::encode_owner;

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

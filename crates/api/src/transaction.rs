//! Receipts of ledger transactions.

use leasehold_protocol::{self as protocol, Error, TransactionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ErrorDetail;

/// The result of a transaction that is in a committed block. It has `effect` or `error`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub id: String,
    pub height: u64,
    /// The transaction's position in its block.
    pub index: u32,
    pub effect: Option<Effect>,
    pub error: Option<ErrorDetail>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptResponse {
    pub height: u64,
    /// Null if the transaction has not taken effect up to `height`. For 5 minutes from its
    /// `valid_until_height`, null proves that it never took effect.
    pub receipt: Option<Receipt>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Effect {
    Done,
    Delegated {
        assignment: Assignment,
        /// False if the name existed. Then nothing changed, and this is its latest delegation.
        is_new: bool,
    },
    DelegatedBatch {
        /// One per request, or null if that one failed.
        assignments: Vec<Option<Assignment>>,
    },
    Resumed {
        /// One per delegation of the request.
        results: Vec<Resumption>,
    },
    /// The effect of `extend`, `revoke` and `close`.
    Batch {
        failures: Vec<BatchFailure>,
    },
    Registered {
        lease: u64,
        expiry_height: u64,
    },
    KeysAdded {
        delegation: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Assignment {
    pub number: u64,
    pub origin: u64,
    pub lease: u64,
    pub start_height: u64,
}

/// Has `successor` or `error`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Resumption {
    pub successor: Option<Assignment>,
    pub error: Option<ErrorDetail>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchFailure {
    pub number: u64,
    pub error: ErrorDetail,
}

/// Converts `result` into two fields of which one is set.
fn split_result<'a, T, U: From<&'a T>>(
    result: &'a Result<T, Error>,
) -> (Option<U>, Option<ErrorDetail>) {
    (result.as_ref().ok().map(U::from), result.as_ref().err().map(ErrorDetail::from))
}

impl Receipt {
    pub fn new(id: TransactionId, receipt: &protocol::Receipt) -> Self {
        let (effect, error) = split_result(&receipt.result);
        Self { id: id.to_string(), height: receipt.height.0, index: receipt.index, effect, error }
    }
}

impl From<&protocol::Assignment> for Assignment {
    fn from(assignment: &protocol::Assignment) -> Self {
        Self {
            number: assignment.number.0,
            origin: assignment.origin.0,
            lease: assignment.lease.0,
            start_height: assignment.start_height.0,
        }
    }
}

impl From<&protocol::Effect> for Effect {
    fn from(effect: &protocol::Effect) -> Self {
        match effect {
            protocol::Effect::Done => Self::Done,
            protocol::Effect::KeysAdded { delegation, .. }
            | protocol::Effect::KeysAddedBefore { delegation, .. } => {
                Self::KeysAdded { delegation: delegation.0 }
            }
            protocol::Effect::Delegated { assignment, is_new } => {
                Self::Delegated { assignment: assignment.into(), is_new: *is_new }
            }
            protocol::Effect::DelegatedBatch(results) => Self::DelegatedBatch {
                assignments: (results.iter())
                    .map(|result| result.as_ref().map(|(assignment, _)| assignment.into()))
                    .collect(),
            },
            protocol::Effect::Resumed(results) => Self::Resumed {
                results: (results.iter().map(split_result))
                    .map(|(successor, error)| Resumption { successor, error })
                    .collect(),
            },
            protocol::Effect::Batch { failures } => Self::Batch {
                failures: (failures.iter())
                    .map(|(number, error)| BatchFailure { number: number.0, error: error.into() })
                    .collect(),
            },
            protocol::Effect::Registered { lease, expiry_height } => {
                Self::Registered { lease: lease.0, expiry_height: expiry_height.0 }
            }
        }
    }
}

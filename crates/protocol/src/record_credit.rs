//! Credits to records, which never wait for a lock.
//!
//! A list of credits, such as those of a final checkpoint or a declared refund, has the encoding
//! of operations.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_CREDITS;
use crate::{
    DelegationNumber, Error, Height, Operation, RecordIndex, check_key, check_limit,
    decode_operations,
};

/// Why the ledger holds a record's credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CreditHold {
    /// Until the delegation releases the record or ends. `until` is its `end_height`.
    Locked { delegation: DelegationNumber, until: Height },
    /// Until the delegation is abandoned, which happens at `until` unless it is resumed.
    Resumable { delegation: DelegationNumber, until: Height },
    /// A late joiner has paid it, and the delegation's next checkpoint includes it or returns it.
    Joining { delegation: DelegationNumber },
    /// The record is shorter than 8 bytes.
    TooShort,
    /// The record's balance is `u64::MAX`.
    Overflow,
    /// The record is free. A later block applies the credit, or the next write or lock does.
    Queued,
}

impl CreditHold {
    /// Returns the stable name that the SDKs and the HTTP API report.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Locked { .. } => "locked",
            Self::Resumable { .. } => "resumable",
            Self::Joining { .. } => "joining",
            Self::TooShort => "too_short",
            Self::Overflow => "overflow",
            Self::Queued => "queued",
        }
    }

    pub fn get_delegation(self) -> Option<DelegationNumber> {
        match self {
            Self::Locked { delegation, .. }
            | Self::Resumable { delegation, .. }
            | Self::Joining { delegation } => Some(delegation),
            Self::TooShort | Self::Overflow | Self::Queued => None,
        }
    }

    pub fn get_deadline(self) -> Option<Height> {
        match self {
            Self::Locked { until, .. } | Self::Resumable { until, .. } => Some(until),
            _ => None,
        }
    }
}

/// The fields of an [`Operation::Credit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordCredit<'a> {
    pub source: RecordIndex,
    pub target: &'a str,
    pub amount: u64,
}

impl RecordCredit<'_> {
    /// Bounds the encoding: the target, and the varints of the kind, source, amount and length.
    pub fn count_max_bytes(self) -> usize {
        self.target.len() + 1 + 3 + 10 + 2
    }
}

/// Yields the credits among `operations`, up to the first operation that does not decode.
pub fn iterate_credits(operations: &[u8]) -> impl Iterator<Item = RecordCredit<'_>> {
    decode_operations(operations).filter_map(|operation| match operation {
        Ok(Operation::Credit { record, target, amount }) => {
            Some(RecordCredit { source: record, target, amount })
        }
        _ => None,
    })
}

/// Checks the number and the targets of the credits among `operations`, and returns their number.
pub fn check_credits(operations: &[u8], may_write: impl Fn(&str) -> bool) -> Result<usize, Error> {
    let mut credit_count = 0;
    for RecordCredit { target, .. } in iterate_credits(operations) {
        check_key(target)?;
        if !may_write(target) {
            let message =
                format!("the principal may not write key {target:?}, and so not credit it");
            return Err(Error::Unauthorized(message));
        }
        credit_count += 1;
    }
    check_limit("the number of credits", credit_count, MAX_CREDITS).map(|()| credit_count)
}

/// Returns the integer at offset 0, which is 0 for an absent record and `None` for a short one.
pub fn decode_balance(value: Option<&[u8]>) -> Option<u64> {
    value.map_or(Some(0), |value| value.first_chunk().copied().map(u64::from_le_bytes))
}

/// Returns `value` with `balance` at offset 0. Panics if `decode_balance` has no result for it.
pub fn encode_balance(value: Option<&[u8]>, balance: u64) -> Vec<u8> {
    [&balance.to_le_bytes()[..], value.map_or(&[][..], |value| &value[size_of::<u64>()..])].concat()
}

/// Returns `None` if `value` has no balance, or if the sum overflows.
pub fn add_to_balance(value: Option<&[u8]>, amount: u64) -> Option<Vec<u8>> {
    Some(encode_balance(value, decode_balance(value)?.checked_add(amount)?))
}

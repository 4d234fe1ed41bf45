//! Errors. Each has a `type`, which selects a language's class, a `code` and a `message`.

use leasehold_client::Error;
use leasehold_client::protocol::{self, OperationFailure};

use crate::value::{ToValue, Value, create_variant};

impl ToValue for Error {
    fn to_value(&self) -> Value {
        let details = match self {
            Self::Refused(refusal) => map! { type: "refused", refusal },
            Self::OutcomeUnknown { transaction, valid_until_height } => {
                let transaction_id = transaction.to_string();
                map! { type: "outcome_unknown", transaction_id, valid_until_height }
            }
            Self::RolledBack(rollback) => map! { type: "rolled_back", state: rollback.state },
            Self::CheckpointExpired { delegation, sequence } => {
                map! { type: "checkpoint_expired", delegation_number: delegation, sequence }
            }
            Self::Ended(delegation) => map! { type: "ended", delegation },
            Self::Conflict(conflict) => {
                map! { type: "conflict", changed_keys: conflict.changed_keys, records: conflict.records }
            }
            Self::BufferFull { .. } => {
                let retry_after_ms = protocol::limits::BLOCK_TIME.as_millis() as u32;
                let refusal =
                    protocol::Error::Overloaded { reason: self.to_string(), retry_after_ms };
                map! { type: "refused", refusal }
            }
            Self::Configuration(message) => {
                map! { type: "refused", refusal: protocol::Error::Invalid(message.clone()) }
            }
            _ => map! { type: "other" },
        };
        details.with_fields(map! { code: self.get_code(), message: self.to_string() })
    }
}

impl ToValue for protocol::Error {
    fn to_value(&self) -> Value {
        let value = match self {
            Self::Malformed(text)
            | Self::Invalid(text)
            | Self::Unauthorized(text)
            | Self::NotFound(text)
            | Self::ProgramRejected(text)
            | Self::ProgramTrapped(text)
            | Self::Unavailable(text) => text.to_value(),
            Self::TooLarge { subject, size, limit } => map! { subject, size, limit },
            Self::Delegated { key, delegation } => map! { key, delegation },
            Self::StaleDelegation(delegation) => delegation.to_value(),
            Self::Ending(delegation) => return create_variant("ending", delegation),
            Self::OperationFailed { operation_index, key, cause } => {
                map! { operation_index, key, cause }
            }
            Self::Overloaded { reason, retry_after_ms } => map! { reason, retry_after_ms },
            Self::NotLeader { leader } => return create_variant("not_leader", leader),
            Self::Expired { valid_until_height, height } => map! { valid_until_height, height },
            Self::LeaseEnded(lease) => lease.to_value(),
            Self::NameConflict { name, delegation } => map! { name, delegation },
            Self::ResumeConflict { delegation, keys } => map! { delegation, keys },
            Self::NotResumable { delegation, reason } => map! { delegation, reason },
            Self::Gap { oldest } => map! { oldest },
            Self::OutOfOrder { expected } => map! { expected },
            Self::QuotaExceeded { subject, size, limit } => map! { subject, size, limit },
            Self::ChainMismatch(text) => text.to_value(),
            Self::BeyondEnd { position, end, .. } => map! { position, end },
            Self::NameUsed { name, reason } => map! { name, reason },
            Self::JoinRefunded { delegation, .. } => map! { delegation },
            Self::AlreadyAdded { delegation, key } => map! { delegation, key },
            Self::Other { code, .. } => map! { code },
            _ => Value::Null,
        };
        create_variant(self.get_code(), &value)
    }
}

impl ToValue for OperationFailure {
    fn to_value(&self) -> Value {
        let describe_amounts = |balance, amount| map! { balance: Value::Amount(balance), amount: Value::Amount(amount) };
        let (name, value) = match *self {
            Self::Absent => ("absent", Value::Null),
            Self::Present => ("present", Value::Null),
            Self::ValueMismatch => ("value_mismatch", Value::Null),
            Self::VersionMismatch => ("version_mismatch", Value::Null),
            Self::OutOfRange { end, length } => ("out_of_range", map! { end, length }),
            Self::InsufficientBalance { balance, amount } => {
                ("insufficient_balance", describe_amounts(balance, amount))
            }
            Self::Overflow { balance, amount } => ("overflow", describe_amounts(balance, amount)),
            Self::Hidden => ("hidden", Value::Null),
            Self::UnguardedOverwrite => ("unguarded_overwrite", Value::Null),
            Self::Overlap { offset, target_offset } => ("overlap", map! { offset, target_offset }),
        };
        create_variant(name, &value)
    }
}

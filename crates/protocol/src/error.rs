//! The errors that ledger nodes and executors report.

use serde::{Deserialize, Serialize};

use crate::{DelegationNumber, Height, LeaseId, NodeIndex};

/// A refused request. The request that it answers changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("malformed input: {0}")]
    Malformed(String),
    #[error("{0}")]
    Invalid(String),
    #[error("{subject} is {size}, above the limit of {limit}")]
    TooLarge { subject: String, size: u64, limit: u64 },
    #[error("unauthorized: {0}")]
    Unauthorized(String),
    #[error("{0} does not exist")]
    NotFound(String),
    #[error("key {key:?} is locked by delegation {delegation}")]
    Delegated { key: String, delegation: DelegationNumber },
    #[error("delegation {0} is no longer active on this lease")]
    StaleDelegation(DelegationNumber),
    #[error("operation {operation_index} on key {key:?} failed: {cause}")]
    OperationFailed { operation_index: u32, key: String, cause: OperationFailure },
    #[error("overloaded: {reason}; retry in {retry_after_ms} ms")]
    Overloaded { reason: String, retry_after_ms: u32 },
    #[error("unavailable: {0}")]
    Unavailable(String),
    #[error("this node is not the ledger's leader")]
    NotLeader { leader: Option<NodeIndex> },
    #[error(
        "the transaction was valid until height {valid_until_height}, and the ledger is at {height}"
    )]
    Expired { valid_until_height: Height, height: Height },
    #[error("lease {0} has ended")]
    LeaseEnded(LeaseId),
    #[error(
        "the name {name:?} belongs to delegation {delegation}, whose request had other keys or terms"
    )]
    NameConflict { name: String, delegation: DelegationNumber },
    #[error("delegation {delegation} cannot be resumed, because these keys changed: {keys:?}")]
    ResumeConflict { delegation: DelegationNumber, keys: Vec<String> },
    #[error("delegation {delegation} cannot be resumed: {reason}")]
    NotResumable { delegation: DelegationNumber, reason: String },
    #[error("the requested position is no longer retained; the oldest is {oldest}")]
    Gap { oldest: u64 },
    #[error("the executor's lease is not confirmed, so it applies nothing for now")]
    Suspended,
    #[error("delegation {0} is ending and accepts no more transactions")]
    Ending(DelegationNumber),
    #[error("another holder opened this writer slot")]
    Displaced,
    #[error("the writer slot expects transaction number {expected}")]
    OutOfOrder { expected: u64 },
    #[error("the client did not read its messages, and its buffer is full")]
    SlowConsumer,
    #[error("{subject} would take {size} bytes, above its quota of {limit}")]
    QuotaExceeded { subject: String, size: u64, limit: u64 },
    #[error("chain mismatch: {0}")]
    ChainMismatch(String),
    #[error("{counter} {position} is beyond the chain's last {counter}, {end}")]
    BeyondEnd { counter: Counter, position: u64, end: u64 },
    #[error("the name {name:?} cannot be used again, because {reason}; choose another name")]
    NameUsed { name: String, reason: String },
    #[error("the program rejected the call: {0}")]
    ProgramRejected(String),
    #[error("the program trapped: {0}")]
    ProgramTrapped(String),
    #[error(
        "the keys did not join delegation {delegation}, because {cause}; they are unlocked, and the \
         request's fees are refunded"
    )]
    JoinRefunded { delegation: DelegationNumber, cause: crate::ReturnCause },
    #[error(
        "this request has added its keys to delegation {delegation} before, and {key:?} has left \
         since; nothing was charged again, so set a new request_id to join and pay again"
    )]
    AlreadyAdded { delegation: DelegationNumber, key: String },
    /// The form of each error that is introduced after wire version 5, so that every SDK reports it.
    #[error("{code}: {message}")]
    Other { code: String, message: String },
}

/// A kind of position from which a client continues to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Counter {
    #[error("height")]
    Height,
    #[error("outcome cursor")]
    OutcomeCursor,
}

/// Why an operation or a guard refused its transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OperationFailure {
    #[error("the record is absent")]
    Absent,
    #[error("the record exists")]
    Present,
    #[error("the value differs from the expected one")]
    ValueMismatch,
    #[error("the version differs from the expected one")]
    VersionMismatch,
    #[error("the bytes up to offset {end} are outside the record's {length} bytes")]
    OutOfRange { end: u64, length: u32 },
    #[error("the balance {balance} is less than {amount}")]
    InsufficientBalance { balance: u64, amount: u64 },
    #[error("{balance} + {amount} overflows 64 bits")]
    Overflow { balance: u64, amount: u64 },
    #[error("the transfer's integers at offsets {offset} and {target_offset} overlap")]
    Overlap { offset: u32, target_offset: u32 },
    #[error("the cause is withheld, because the caller may not read the record")]
    Hidden,
    #[error(
        "the record has taken a late fee, so overwriting its balance needs a guard on its version or value"
    )]
    UnguardedOverwrite,
}

impl Error {
    pub fn unknown_key(key: &str) -> Self {
        Self::Invalid(format!("key {key:?} is not one of the delegation's keys"))
    }

    pub fn program_replay() -> Self {
        Self::Invalid(
            "a delegation with a program cannot replay, since its calls would have other results: use \
             auto_resume, or a standby".to_owned(),
        )
    }

    /// Returns the stable name that the command line and the HTTP API report.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Malformed(_) => "malformed",
            Self::Invalid(_) => "invalid",
            Self::TooLarge { .. } => "too_large",
            Self::Unauthorized(_) => "unauthorized",
            Self::NotFound(_) => "not_found",
            Self::Delegated { .. } => "delegated",
            Self::StaleDelegation(_) | Self::Ending(_) => "stale_delegation",
            Self::OperationFailed { .. } => "operation_failed",
            Self::Overloaded { .. } => "overloaded",
            Self::Unavailable(_) | Self::NotLeader { .. } => "unavailable",
            Self::Expired { .. } => "expired",
            Self::LeaseEnded(_) => "lease_ended",
            Self::NameConflict { .. } => "name_conflict",
            Self::ResumeConflict { .. } => "resume_conflict",
            Self::NotResumable { .. } => "not_resumable",
            Self::Gap { .. } => "gap",
            Self::Suspended => "suspended",
            Self::Displaced => "displaced",
            Self::OutOfOrder { .. } => "out_of_order",
            Self::SlowConsumer => "slow_consumer",
            Self::QuotaExceeded { .. } => "quota_exceeded",
            Self::ChainMismatch(_) => "chain_mismatch",
            Self::BeyondEnd { .. } => "height_not_reached",
            Self::NameUsed { .. } => "name_used",
            Self::ProgramRejected(_) => "program_rejected",
            Self::ProgramTrapped(_) => "program_trapped",
            Self::JoinRefunded { .. } => "join_refunded",
            Self::AlreadyAdded { .. } => "already_added",
            Self::Other { .. } => "other",
        }
    }

    /// Adds to `TooLarge` how to get below the limit. Leaves any other error unchanged.
    pub fn add_remedy(mut self, remedy: &str) -> Self {
        if let Self::TooLarge { subject, .. } = &mut self {
            *subject = format!("{subject} (to reduce it, {remedy})");
        }
        self
    }
}

/// Returns `TooLarge` if `size` exceeds `limit`. `subject` names the quantity and its unit.
#[inline]
pub fn check_limit(subject: &str, size: usize, limit: usize) -> Result<(), Error> {
    if size <= limit {
        return Ok(());
    }
    Err(Error::TooLarge { subject: subject.to_owned(), size: size as u64, limit: limit as u64 })
}

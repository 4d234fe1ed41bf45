//! The SDK's errors.

use std::sync::Arc;

use leasehold_protocol::{
    self as protocol, DelegationInfo, DelegationNumber, Height, Sequence, TransactionId,
};

use crate::{Conflict, Rollback};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// After `OutcomeUnknown`, `Incomplete`, `Interrupted` and `Timeout` the request may have taken effect.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The ledger, an executor or the SDK's own validation refused the request.
    #[error(transparent)]
    Refused(#[from] protocol::Error),
    /// [`Client::resolve_transaction`](crate::Client::resolve_transaction) determines the outcome.
    #[error(
        "transaction {transaction} got no answer before the timeout, and may take effect until \
         height {valid_until_height}"
    )]
    OutcomeUnknown { transaction: TransactionId, valid_until_height: Height },
    /// The records are locked, and the delegation's transaction has run. Delegating again with the
    /// same name repeats neither.
    #[error(
        "the ledger locked records for delegation {delegation}, but the call did not complete: {cause}"
    )]
    Incomplete { delegation: DelegationNumber, cause: protocol::Error },
    /// The ledger has another chain or protocol version now, or a revoke or a resume could not
    /// continue after its request was sent.
    #[error("the outcome cannot be determined: {0}")]
    Interrupted(protocol::Error),
    #[error("timed out: {0}")]
    Timeout(String),
    #[error("delegation {} was rolled back to sequence {}", .0.delegation, .0.state.sequence)]
    RolledBack(Arc<Rollback>),
    /// A rollback that the handle learned of after the ledger had dropped the checkpoint, 10 minutes
    /// after the revert, or whose private records its credential may no longer read. The handle
    /// closes. The ledger's records may have changed since.
    #[error(
        "delegation {delegation} was rolled back to sequence {sequence}, and the ledger no longer \
         retains that state, or withholds it from a token or key that is no longer valid"
    )]
    CheckpointExpired { delegation: DelegationNumber, sequence: Sequence },
    /// The delegation ended, and the handle has no successor to continue on.
    #[error("delegation {} is no longer active{}", .0.assignment.number, describe_program_error(.0))]
    Ended(Arc<DelegationInfo>),
    #[error("delegation {} cannot be resumed, because these keys changed: {:?}", .0.delegation, .0.changed_keys)]
    Conflict(Arc<Conflict>),
    /// The handle accepts transactions again once earlier ones leave its buffer.
    #[error(
        "the handle's buffer of {buffered_bytes} bytes is 2 s behind, or at buffer_bytes ({limit})"
    )]
    BufferFull { buffered_bytes: usize, limit: usize },
    #[error("{0}")]
    Configuration(String),
    #[error("no archive has the rest of the recording, whose last sequence is {sequence}")]
    RecordingTruncated { sequence: Sequence },
}

fn describe_program_error(info: &DelegationInfo) -> String {
    info.program_error.as_ref().map(|error| format!(": {error}")).unwrap_or_default()
}

impl Error {
    /// Returns the stable name that the command line and the HTTP API report.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Refused(error) => error.get_code(),
            Self::OutcomeUnknown { .. }
            | Self::Incomplete { .. }
            | Self::Interrupted(_)
            | Self::Timeout(_) => "outcome_unknown",
            Self::RolledBack(_) | Self::CheckpointExpired { .. } => "rolled_back",
            Self::Ended(_) => "stale_delegation",
            Self::Conflict(_) => "resume_conflict",
            Self::BufferFull { .. } => "overloaded",
            Self::Configuration(_) => "invalid",
            Self::RecordingTruncated { .. } => "gap",
        }
    }

    /// Keeps a failure that follows the grant of `delegation` from reading as a refusal.
    pub fn into_incomplete(self, delegation: DelegationNumber) -> Self {
        match self {
            Self::Refused(cause) => Self::Incomplete { delegation, cause },
            error => error,
        }
    }

    /// Keeps a failure that follows a request which may have taken effect from reading as a refusal.
    pub fn into_interrupted(self) -> Self {
        match self {
            Self::Refused(cause) => Self::Interrupted(cause),
            error if error.get_code() == "outcome_unknown" => error,
            error => Self::Interrupted(protocol::Error::Unavailable(error.to_string())),
        }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        protocol::Error::Invalid(message.into()).into()
    }

    pub fn unknown_key(key: &str) -> Self {
        protocol::Error::unknown_key(key).into()
    }

    pub fn not_found(subject: impl Into<String>) -> Self {
        protocol::Error::NotFound(subject.into()).into()
    }

    pub fn unexpected_response() -> Self {
        protocol::Error::Malformed("the response does not match the request".to_owned()).into()
    }
}

//! The calls on a handle that have a result of their own.

use std::sync::Arc;

use crate::{Error, Result, State};

/// The result of a call on a handle that no [`Event`](crate::Event) reports.
#[derive(Clone, Debug)]
pub enum CallResult {
    /// The oldest pending [read](crate::Core::request_read) gets no snapshot.
    ReadFailed(Error),
    /// `Ok` once the records are writable after [`crate::Core::request_revoke`]. It holds false if the call
    /// changed nothing on the ledger.
    Revoked(Result<bool>),
    /// The applied state after [`crate::Core::request_resume`].
    Resumed(Result<Arc<State>>),
    /// After an error of [`crate::Core::renew_token`], the handle has its previous token.
    TokenRenewed(Result<()>),
    /// The result of the oldest pending [message](crate::Core::send_message).
    MessageSent(Result<()>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    Revoke,
    Resume,
}

impl CallKind {
    pub(crate) fn to_failure(self, error: Error) -> CallResult {
        match self {
            Self::Revoke => CallResult::Revoked(Err(error)),
            Self::Resume => CallResult::Resumed(Err(error)),
        }
    }
}

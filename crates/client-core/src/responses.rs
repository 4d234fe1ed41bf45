//! The shares of a batch's reply that go to its handles.

use leasehold_protocol::{Answer, Assignment, DelegationInfo, DelegationNumber, Effect, Height};

use crate::{Error, HandleId, Result};

/// A handle, and the delegation that it followed when it made the request.
pub(crate) type Member = (HandleId, DelegationNumber);

/// One handle's share of a reply.
#[allow(clippy::large_enum_variant, reason = "a response is handled at once and never stored")]
pub(crate) enum Response {
    Delegated(Result<Effect>),
    /// `None` if the query failed.
    Fetched(Option<(Height, Answer)>),
    /// `None` if the query failed.
    Polled(Option<(Height, Option<DelegationInfo>)>),
    Resumed(Result<Assignment>),
    RevokeFailed(Error),
    /// The report named too many delegations for the budget. The next is shorter.
    ReportTooLarge,
}

//! How the records of an executor that keeps its lease, but that no writer can reach, come back.
//!
//! 1. An owner that the executor does not serve submits an [`UnreachableReport`]. It changes no
//!    state, and only reaches the lease's feed. A player has no key, and sends
//!    [`crate::Query::UnreachableDelegation`] with its token, which the leader passes on outside any block.
//!    So does an owner while blocks are slow.
//! 2. The executor alone knows whether other writers still reach it. Once none has for
//!    [`WRITER_SILENCE_TIMEOUT`], it submits an [`UnreachableRevoke`] or a [`crate::Body::RevokeRange`].
//! 3. As after any revoke, it sends the final checkpoints, and the ledger reverts what is not back
//!    after one lease TTL. If a writer returns first, it submits a [`RevokeWithdrawal`] instead.
//!    If slow blocks leave no time for that TTL, it submits a [`crate::Body::RevertUnreachable`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DelegationNumber, Height, LeaseId, PrincipalId};

/// A client repeats its report at this interval while the executor stays unreachable.
pub const UNREACHABLE_REPORT_INTERVAL: Duration = Duration::from_secs(8);
/// A report with a token costs no write, and a change of the leader loses it.
pub const PLAYER_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A writer sends [`crate::Query::StalledDelegations`] this often, until it can report its executor.
/// So two of them precede the executor's timeout for presence, and an election may lose one.
pub const STALL_REPORT_INTERVAL: Duration = Duration::from_millis(1500);
/// An executor acts on a report for this long after its feed delivered it.
pub const UNREACHABLE_REPORT_LIFETIME: Duration = Duration::from_secs(12);
/// An idle writer pings within 1.5 s, so this allows for a delay of 2.5 s.
pub const WRITER_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

/// Names delegations of the signer. Those that have ended or are revoked are ignored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnreachableReport {
    Delegations(Vec<DelegationNumber>),
    /// All on this lease, for one write.
    Lease(LeaseId),
}

/// Revokes delegations of `owner` on `lease`. It is signed with the key that registered the lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreachableRevoke {
    pub lease: LeaseId,
    pub owner: PrincipalId,
    /// The last block that the executor has processed. Later delegations are not revoked, and
    /// `None` also omits those that were promoted later.
    pub height: Height,
    /// `None` names all, for one write.
    pub numbers: Option<Vec<DelegationNumber>>,
}

/// Withdraws automatic revokes of the delegations of `owner` on `lease`, and ignores final ones. It is
/// signed with the key that registered the lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokeWithdrawal {
    pub lease: LeaseId,
    pub owner: PrincipalId,
    /// The last block that the executor has processed. It names the revokes up to that block, and
    /// none of a delegation that was promoted later.
    pub height: Height,
    pub selection: NumberSelection,
}

/// It is charged for the numbers that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NumberSelection {
    List(Vec<DelegationNumber>),
    Range(NumberRange),
}

/// The delegations from `first` to `last` inclusive, except `kept`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberRange {
    pub first: DelegationNumber,
    pub last: DelegationNumber,
    /// In ascending order, between `first` and `last`.
    pub kept: Vec<DelegationNumber>,
}

impl NumberSelection {
    pub fn count_named(&self) -> usize {
        match self {
            Self::List(numbers) => numbers.len(),
            Self::Range(range) => range.kept.len() + 2,
        }
    }
}

impl NumberRange {
    pub fn contains(&self, number: DelegationNumber) -> bool {
        (self.first..=self.last).contains(&number) && self.kept.binary_search(&number).is_err()
    }
}

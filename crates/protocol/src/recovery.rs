//! Recovery: a reverted delegation's last executor commits what it had applied, under a new number.
//!
//! 1. A lease's expiry, or the deadline of an executor's own revoke, unlocks the records, and leaves
//!    the delegation [`Recoverable`](crate::Continuation::Recoverable) by its *holder*: the process
//!    that was its last primary on the ledger.
//! 2. The feed of the holder's live lease announces a [`RecoveryOffer`].
//! 3. The holder sends one final checkpoint under the offered number, or declines.
//! 4. That checkpoint starts and ends the successor, unless anything has closed the recovery.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::STANDBY_RECOVERY_TIMEOUT;
use crate::{DelegationNumber, GrantNotice, GroupEpoch, GroupId, Terms};

/// Identifies the primary that served a delegation. It is `None` without a group.
pub type PrimaryTerm = Option<(GroupId, GroupEpoch)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOffer {
    /// Only a state with this number and this `term` has every transaction that a client saw.
    pub reverted_number: DelegationNumber,
    pub term: PrimaryTerm,
    /// Has the reserved number, under which the executor reads the base of its checkpoint as it
    /// reads a grant. It counts toward the lease's intake limit.
    pub notice: GrantNotice,
}

impl Terms {
    /// Returns how long a reverted delegation stays recoverable while its holder has no live lease.
    pub fn get_recovery_timeout(&self) -> Duration {
        let default = if self.has_standby { STANDBY_RECOVERY_TIMEOUT } else { Duration::ZERO };
        self.recovery_timeout_ms.map_or(default, |ms| Duration::from_millis(ms.into()))
    }
}

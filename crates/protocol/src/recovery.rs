//! Recovery: a reverted delegation's last executor commits what it had applied, under a new number.
//!
//! 1. A lease's expiry, or the deadline of a revoke, unlocks the records, and leaves
//!    the delegation [`Recoverable`](crate::Continuation::Recoverable) by its *holder*: the process
//!    that was its last primary on the ledger, the last that can have served, or its group's next.
//! 2. The feed of the holder's live lease announces a [`RecoveryOffer`].
//! 3. The holder sends one final checkpoint under the offered number, or declines.
//! 4. That checkpoint starts and ends the successor, unless anything has closed the recovery.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{RENEWAL_BLOCKS, STANDBY_RECOVERY_TIMEOUT};
use crate::{DelegationNumber, GrantNotice, GroupEpoch, GroupId, Height, Terms};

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

/// Whether a standby that the block at `height` promotes, and whose lease has `expiry_height`, has
/// probably failed with its primary. Such an executor serves nothing until a later commit of its lease
/// is included. Until then the old primary has every transaction too, and may recover them.
///
/// Leases that fail together expire up to `RENEWAL_BLOCKS` apart, and a standby that outlives its
/// primary by more than as many again requests its promotion.
pub fn is_promotion_provisional(height: Height, expiry_height: Height) -> bool {
    expiry_height <= height + 2 * RENEWAL_BLOCKS
}

impl Terms {
    /// Returns how long a reverted delegation stays recoverable while its holder has no live lease.
    pub fn get_recovery_timeout(&self) -> Duration {
        let default = if self.has_standby { STANDBY_RECOVERY_TIMEOUT } else { Duration::ZERO };
        self.recovery_timeout_ms.map_or(default, |ms| Duration::from_millis(ms.into()))
    }
}

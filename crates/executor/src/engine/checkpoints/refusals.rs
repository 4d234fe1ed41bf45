//! Bounds the retries of a checkpoint that the ledger refuses: its delegation commits or ends.
//!
//! A single refusal can result from a race, such as a promotion. Consecutive ones mean that the
//! executor's base differs from the ledger's. To adopt the ledger's base could overwrite committed
//! transactions, so the executor revokes the delegation, and the revoke's deadline reverts it.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::limits::MAX_LEASE_TTL_BLOCKS;
use leasehold_protocol::{DelegationNumber, Error};

/// From this many consecutive refusals on, each is followed by a revoke.
const REVOKE_THRESHOLD: u64 = 3;
/// A delegation gets at most one refusal per block, so a revoke has had twice its longest deadline.
const MAX_REFUSAL_COUNT: u64 = REVOKE_THRESHOLD + 2 * MAX_LEASE_TTL_BLOCKS;

/// Whether `error` concerns the content of a commit, and not the voter, the load or the time.
pub(super) fn is_content_error(error: &Error) -> bool {
    matches!(
        error,
        Error::Invalid(_)
            | Error::Malformed(_)
            | Error::TooLarge { .. }
            | Error::StaleDelegation(_)
    )
}

#[derive(Default)]
pub(in crate::engine) struct RefusalMonitor {
    /// The refusals since each delegation's last committed checkpoint.
    refusal_counts: BTreeMap<DelegationNumber, u64>,
    due_revokes: BTreeSet<DelegationNumber>,
}

impl RefusalMonitor {
    pub fn record_refusal(&mut self, number: DelegationNumber) {
        let refusal_count = self.refusal_counts.entry(number).or_default();
        *refusal_count += 1;
        self.due_revokes.extend((*refusal_count >= REVOKE_THRESHOLD).then_some(number));
    }

    /// The delegation has committed a checkpoint, or has left.
    pub fn clear_refusals(&mut self, number: DelegationNumber) {
        self.refusal_counts.remove(&number);
        self.due_revokes.remove(&number);
    }

    pub fn has_refusal(&self, number: DelegationNumber) -> bool {
        self.refusal_counts.contains_key(&number)
    }

    pub fn has_reached_threshold(&self, number: DelegationNumber) -> bool {
        self.refusal_counts.get(&number) >= Some(&REVOKE_THRESHOLD)
    }

    pub fn take_due_revokes(&mut self) -> BTreeSet<DelegationNumber> {
        std::mem::take(&mut self.due_revokes)
    }

    /// Whether revokes have failed to end a delegation, so that only the lease's expiry can.
    pub fn is_limit_exceeded(&self) -> bool {
        self.refusal_counts.values().any(|&refusal_count| refusal_count > MAX_REFUSAL_COUNT)
    }
}

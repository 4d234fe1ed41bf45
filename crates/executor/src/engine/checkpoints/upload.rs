//! Detects that a delegation's checkpoints no longer reach the ledger although renewals do.
//!
//! Its standby may have a better link, and a handover loses nothing. A revoke needs the same link
//! for its final checkpoint, so it usually reverts, and is the last resort.

use std::collections::BTreeMap;

use leasehold_protocol::DelegationNumber;
use leasehold_protocol::limits::{MAX_LEASE_TTL_BLOCKS, MAX_UPLOAD_STALL_BLOCKS};

use crate::engine::ledger::timers::{HANDOVER_STALL_BLOCKS, REVOKE_RETRY_BLOCKS};

/// A revoke has had twice its longest deadline.
const ABANDON_STALL_BLOCKS: u64 = MAX_UPLOAD_STALL_BLOCKS + 2 * MAX_LEASE_TTL_BLOCKS;
/// An expiry during the upload shows that the validity was too short. One after it is more often a
/// loss, whose first retry should be as quick.
const INCOMPLETE_EXPIRY_WEIGHT: u32 = 3;
const MAX_VALIDITY_DOUBLINGS: u32 = 6;

/// What has happened since the ledger last answered a delegation's checkpoint.
#[derive(Default)]
struct Losses {
    /// The blocks that its commits have missed since `max_offset` last rose. The wait for a credit
    /// does not count, because that is the ledger's overload.
    stalled_blocks: u64,
    /// The most bytes that were confirmed of any one of its commits.
    max_offset: u32,
    expiry_weight: u32,
}

#[derive(Clone, Copy)]
pub(in crate::engine) enum StallAction {
    Handover { stalled_blocks: u64 },
    Revoke,
}

#[derive(Default)]
pub(in crate::engine) struct UploadMonitor {
    /// Empty unless commits are late.
    losses: BTreeMap<DelegationNumber, Losses>,
    due_actions: BTreeMap<DelegationNumber, StallAction>,
}

impl UploadMonitor {
    /// The ledger included or refused a checkpoint, so it received one. Or the delegation has left.
    pub fn record_answer(&mut self, number: DelegationNumber) {
        self.losses.remove(&number);
        self.due_actions.remove(&number);
    }

    fn borrow_losses(&mut self, number: DelegationNumber) -> &mut Losses {
        self.losses.entry(number).or_default()
    }

    /// The leader has all of the delegation's commit.
    pub fn record_arrival(&mut self, number: DelegationNumber) {
        self.losses.entry(number).and_modify(|losses| losses.stalled_blocks = 0);
    }

    /// The delegation's commit has missed a block on a link that works, with `offset` bytes
    /// confirmed. To repeat the bytes of an earlier attempt is neither a stall nor progress.
    pub fn record_offset(&mut self, number: DelegationNumber, offset: u32) {
        let losses = self.borrow_losses(number);
        // Without a confirmed byte, it has only waited for other commits.
        if offset > losses.max_offset || losses.max_offset == 0 {
            (losses.stalled_blocks, losses.max_offset) = (0, offset);
        }
    }

    /// The delegation's checkpoint in flight has missed another block.
    pub fn record_stall(&mut self, number: DelegationNumber) {
        let losses = self.borrow_losses(number);
        losses.stalled_blocks += 1;
        let stalled_blocks = losses.stalled_blocks;
        let (threshold, action) = match stalled_blocks {
            MAX_UPLOAD_STALL_BLOCKS.. => (MAX_UPLOAD_STALL_BLOCKS, StallAction::Revoke),
            HANDOVER_STALL_BLOCKS.. => {
                (HANDOVER_STALL_BLOCKS, StallAction::Handover { stalled_blocks })
            }
            _ => return,
        };
        if (stalled_blocks - threshold).is_multiple_of(REVOKE_RETRY_BLOCKS) {
            self.due_actions.insert(number, action);
        }
    }

    pub fn record_expiry(&mut self, number: DelegationNumber, is_incomplete: bool) {
        self.borrow_losses(number).expiry_weight +=
            if is_incomplete { INCOMPLETE_EXPIRY_WEIGHT } else { 1 };
    }

    /// Whether the delegation's last commit expired without an answer.
    pub fn has_expired(&self, number: DelegationNumber) -> bool {
        self.losses.get(&number).is_some_and(|losses| losses.expiry_weight > 0)
    }

    /// Returns the factor for the validity of the delegation's next commit.
    pub fn get_validity_factor(&self, number: DelegationNumber) -> u64 {
        let weight = self.losses.get(&number).map_or(0, |losses| losses.expiry_weight);
        1 << weight.saturating_sub(1).min(MAX_VALIDITY_DOUBLINGS)
    }

    pub fn take_due_actions(&mut self) -> BTreeMap<DelegationNumber, StallAction> {
        std::mem::take(&mut self.due_actions)
    }

    /// Whether revokes have failed to end a delegation, so that only the lease's expiry can.
    pub fn is_limit_exceeded(&self) -> bool {
        self.losses.values().any(|losses| losses.stalled_blocks > ABANDON_STALL_BLOCKS)
    }
}

//! Detects that a delegation's checkpoints no longer reach the ledger although other commits do.
//!
//! The executor would hold those records and commit nothing, for as long as the fault lasts. So it
//! sends only their checkpoints, and its lease expires unless one gets through.

use std::collections::BTreeMap;

use leasehold_protocol::{DelegationNumber, Height};

/// Three attempts in a row. With the lease's 15 blocks, the records are writable within 15 s.
const STALL_BLOCKS: u64 = 12;
/// An attempt ends within this many blocks of the previous one, unless the executor waits for a
/// credit. That wait is the ledger's overload, which must not cost a lease.
const RETRY_BLOCKS: u64 = 7;

/// The heights from the first sending to the last expiry, in a run of unanswered checkpoints.
struct Losses {
    first_height: Height,
    last_height: Height,
}

impl Losses {
    fn is_stall(&self) -> bool {
        self.last_height - self.first_height >= STALL_BLOCKS
    }
}

#[derive(Default)]
pub(in crate::engine) struct UploadMonitor {
    /// Empty unless commits are being lost.
    losses: BTreeMap<DelegationNumber, Losses>,
    stalled_count: usize,
}

impl UploadMonitor {
    /// The ledger included or refused a checkpoint, so it received one.
    pub fn record_answer(&mut self, number: DelegationNumber) {
        let was_stalled = self.losses.remove(&number).is_some_and(|losses| losses.is_stall());
        self.stalled_count -= usize::from(was_stalled);
    }

    /// A checkpoint, sent at `send_height`, expired at `height` without an answer.
    pub fn record_loss(&mut self, number: DelegationNumber, send_height: Height, height: Height) {
        // A commit for a slow link is valid for longer, and is still only one attempt.
        let first_height = send_height.max(height.saturating_sub(RETRY_BLOCKS));
        let new = Losses { first_height, last_height: height };
        self.losses.entry(number).or_insert(new).last_height = height;
    }

    /// Follows the losses of the block at `height`.
    pub fn complete_block(&mut self, height: Height) {
        self.losses.retain(|_, losses| height < losses.last_height + RETRY_BLOCKS);
        self.stalled_count = self.losses.values().filter(|losses| losses.is_stall()).count();
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_count > 0
    }

    /// During a stall, the checkpoint of any other delegation would renew the lease.
    pub fn permits_checkpoint(&self, number: DelegationNumber) -> bool {
        !self.is_stalled() || self.losses.get(&number).is_some_and(Losses::is_stall)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: DelegationNumber = DelegationNumber(1);
    const SMALL: DelegationNumber = DelegationNumber(2);

    /// Loses a checkpoint of `LARGE` from each of `send_heights`, while those of `SMALL` commit.
    fn run_blocks(send_heights: &[Height], last_height: Height) -> UploadMonitor {
        let mut monitor = UploadMonitor::default();
        for height in Height(4).iterate_through(last_height) {
            monitor.record_answer(SMALL);
            if send_heights.contains(&(height - 4)) {
                monitor.record_loss(LARGE, height - 4, height);
            }
            monitor.complete_block(height);
        }
        monitor
    }

    #[test]
    fn stalls_only_during_an_unbroken_run_of_losses() {
        let send_heights = [0, 20, 40, 44, 48].map(Height);
        for height in 4..70 {
            let is_expected = (52..52 + RETRY_BLOCKS).contains(&height);
            assert_eq!(
                run_blocks(&send_heights, Height(height)).is_stalled(),
                is_expected,
                "{height}"
            );
        }
        let mut monitor = run_blocks(&send_heights, Height(52));
        assert!(monitor.permits_checkpoint(LARGE) && !monitor.permits_checkpoint(SMALL));
        monitor.record_answer(LARGE);
        assert!(!monitor.is_stalled() && monitor.permits_checkpoint(SMALL));
    }
}

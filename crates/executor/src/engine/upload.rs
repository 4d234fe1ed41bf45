//! Detects that checkpoints no longer reach the ledger although empty renewals do.
//!
//! Such an executor would hold its records and commit nothing, for as long as the fault lasts. So
//! it stops sending empty renewals, and its lease expires unless a checkpoint gets through.

use leasehold_protocol::Height;

/// Three attempts in a row. With the lease's 15 blocks, the records are writable within 15 s.
const STALL_BLOCKS: u64 = 12;
/// An attempt ends within this many blocks of the previous one, unless the executor waits for a
/// credit. That wait is the ledger's overload, which must not cost a lease.
const RETRY_BLOCKS: u64 = 7;

#[derive(Default)]
pub(super) struct UploadMonitor {
    /// The heights from the first sending to the last expiry, in a run of unanswered commits.
    losses: Option<(Height, Height)>,
}

impl UploadMonitor {
    /// The ledger included or refused a commit with checkpoints, so it received one.
    pub fn record_answer(&mut self) {
        self.losses = None;
    }

    /// A commit with checkpoints, sent at `send_height`, expired at `height` without an answer.
    pub fn record_loss(&mut self, send_height: Height, height: Height) {
        let first_height = self.get_run_start(height).unwrap_or(send_height);
        self.losses = Some((first_height, height));
    }

    pub fn is_stalled(&self, height: Height) -> bool {
        let (Some(first), Some((_, last))) = (self.get_run_start(height), self.losses) else {
            return false;
        };
        last - first >= STALL_BLOCKS
    }

    fn get_run_start(&self, height: Height) -> Option<Height> {
        self.losses.filter(|(_, last)| height <= last + RETRY_BLOCKS).map(|(first, _)| first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_only_during_an_unbroken_run_of_losses() {
        let mut monitor = UploadMonitor::default();
        for send_height in [0, 20, 40, 44] {
            monitor.record_loss(send_height, send_height + 4);
            assert!(!monitor.is_stalled(send_height + 4));
        }
        monitor.record_loss(48, 52);
        assert!(monitor.is_stalled(52 + RETRY_BLOCKS) && !monitor.is_stalled(53 + RETRY_BLOCKS));
        monitor.record_answer();
        assert!(!monitor.is_stalled(52));
    }
}

//! Finds the leases whose TTL has passed in time, although slow blocks have not reached its height.
//!
//! Invariant: a reported lease's last renewal was published at least a TTL ago on this node's clock,
//! so its executor's self-fence has passed. See `journal/bug-61-slow-disks-delay-revert.md`.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_ledger_state::State;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Height, LeaseInfo, Time};

/// A longer gap between two blocks may be an outage, in which no executor could renew.
const MAX_COUNTED_GAP: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct SilenceTimer {
    last_sample_time: Option<Time>,
    /// The sum of the counted gaps.
    counted_time: Duration,
    /// The published heights of the last TTL, each with the `counted_time` at its sample.
    samples: VecDeque<(Height, Duration)>,
    /// The greatest height that has been published for a TTL.
    elapsed_height: Option<Height>,
}

impl SilenceTimer {
    /// `state` was published before `now`.
    pub fn record_sample(&mut self, now: Time, state: &State) {
        let gap = self.last_sample_time.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.counted_time += gap.min(MAX_COUNTED_GAP);
        self.samples.push_back((state.get_height(), self.counted_time));
        let ttl = BLOCK_TIME * state.get_parameters().lease_ttl_blocks as u32;
        let has_elapsed = |(_, time): &mut (Height, Duration)| *time + ttl <= self.counted_time;
        while let Some((height, _)) = self.samples.pop_front_if(has_elapsed) {
            self.elapsed_height = Some(height);
        }
    }

    /// An executor renews by height, so the TTL counts from the block after which that was due.
    pub fn is_silent(&self, state: &State, info: &LeaseInfo) -> bool {
        self.elapsed_height >= Some(state.compute_due_height(info))
    }
}

//! Finds the leases whose TTL has passed in time, although slow blocks have not reached its height.
//!
//! Invariant: a reported lease's last renewal was published at least a TTL ago on this node's clock,
//! so its executor's self-fence has passed. See `journal/bugs/bug-61-slow-disks-delay-revert.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_ledger_state::State;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Height, LeaseId, LeaseInfo, Time};

/// A longer gap between two blocks may be an outage, in which no executor could renew.
const MAX_COUNTED_GAP: Duration = Duration::from_millis(1500);
/// Up to this length, a gap that repeats is a slow block. Beyond it no expiry could meet P4.
const MAX_SLOW_BLOCK_GAP: Duration = Duration::from_secs(4);

/// A clock that counts only a part of each gap between two blocks.
#[derive(Default)]
struct BlockClock {
    counted_time: Duration,
    /// The published heights of the last TTL, each with the `counted_time` at its sample.
    samples: VecDeque<(Height, Duration)>,
    /// The greatest height that has been published for a TTL.
    elapsed_height: Option<Height>,
}

impl BlockClock {
    fn add_sample(&mut self, height: Height, counted_gap: Duration, ttl: Duration) {
        self.counted_time += counted_gap;
        self.samples.push_back((height, self.counted_time));
        let has_elapsed = |(_, time): &mut (Height, Duration)| *time + ttl <= self.counted_time;
        while let Some((height, _)) = self.samples.pop_front_if(has_elapsed) {
            self.elapsed_height = Some(height);
        }
    }
}

pub(super) struct SilenceTimer {
    last_sample_time: Option<Time>,
    last_gap: Duration,
    renewal_clock: BlockClock,
    report_clock: BlockClock,
    /// The block after which each executor's next report of its demand is due. A lease that was
    /// registered in this term has none before its first report.
    report_heights: BTreeMap<LeaseId, Height>,
}

impl SilenceTimer {
    /// `state` is the published one at the start of the term.
    pub fn new(state: &State) -> Self {
        let leases = state.iterate_leases();
        Self {
            last_sample_time: None,
            last_gap: Duration::ZERO,
            renewal_clock: BlockClock::default(),
            report_clock: BlockClock::default(),
            report_heights: leases.map(|lease| (lease.info.id, state.get_height())).collect(),
        }
    }

    /// `state` was published before `now`.
    pub fn record_sample(&mut self, now: Time, state: &State) {
        let gap = self.last_sample_time.replace(now).map_or(Duration::ZERO, |last| now - last);
        let ttl = BLOCK_TIME * state.get_parameters().lease_ttl_blocks as u32;
        let last_gap = std::mem::replace(&mut self.last_gap, gap);
        let short_gap = gap.min(MAX_COUNTED_GAP);
        // An executor always gets a second block to answer.
        let report_gap = match gap.max(last_gap) <= MAX_SLOW_BLOCK_GAP {
            true => short_gap.max(gap.min(last_gap).min(ttl / 2)),
            false => short_gap,
        };
        self.renewal_clock.add_sample(state.get_height(), short_gap, ttl);
        self.report_clock.add_sample(state.get_height(), report_gap, ttl);
        self.report_heights.retain(|&lease, _| !state.has_lease_ended(lease));
    }

    /// `height` is the published one. An executor reports its demand after each block.
    pub fn record_report(&mut self, lease: LeaseId, height: Height) {
        self.report_heights.insert(lease, height + 1);
    }

    /// On a slow link, an upload can delay the reports behind it.
    pub fn record_upload(&mut self, lease: LeaseId, height: Height) {
        self.report_heights.entry(lease).and_modify(|due_height| *due_height = height + 1);
    }

    /// An executor renews by height, so the TTL counts from the block after which that was due.
    pub fn has_missed_renewal(&self, state: &State, info: &LeaseInfo) -> bool {
        self.renewal_clock.elapsed_height >= Some(state.compute_due_height(info))
    }

    /// Whether nothing has arrived from the executor for a TTL since its report was due.
    pub fn has_missed_reports(&self, info: &LeaseInfo) -> bool {
        self.report_heights.get(&info.id).is_some_and(|&due_height| {
            self.report_clock.elapsed_height >= Some(due_height.max(info.renewal_height))
        })
    }
}

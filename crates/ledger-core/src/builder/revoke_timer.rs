//! Times revokes from their arrival at the leader, so that slow blocks add only two of them to the deadline.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_ledger_state::State;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Height, LeaseId};

/// Lives for one term of leadership. Its times are readings of the connected clock.
#[derive(Default)]
pub(super) struct RevokeTimer {
    /// That of the first revoke since the last seal.
    arrival_time: Option<Duration>,
    /// The sealed blocks that followed such an arrival, in ascending order.
    arrivals: VecDeque<(Height, Duration)>,
    /// The last block that each executor has reported as processed.
    processed_heights: BTreeMap<LeaseId, Height>,
}

impl RevokeTimer {
    pub fn record_revoke(&mut self, clock: Duration) {
        self.arrival_time.get_or_insert(clock);
    }

    pub fn record_demand(&mut self, lease: LeaseId, height: Height) {
        let processed_height = self.processed_heights.entry(lease).or_default();
        *processed_height = height.max(*processed_height);
    }

    /// `state` is that of the block that is being sealed.
    pub fn record_seal(&mut self, state: &State, clock: Duration) {
        self.processed_heights.retain(|&lease, _| !state.has_lease_ended(lease));
        while self.arrivals.get(1).is_some_and(|&(_, time)| is_due(state, clock - time)) {
            self.arrivals.pop_front();
        }
        let ttl = state.get_parameters().get_lease_ttl();
        // However long the previous block took, the executor gets some blocks after this one.
        let min_time = clock.saturating_sub(ttl * 3 / 4);
        let arrival = self.arrival_time.take().map(|time| (state.get_height(), time.max(min_time)));
        self.arrivals.extend(arrival);
    }

    /// Returns the greatest height whose revokes have had their time.
    pub fn find_due_height(&self, state: &State, clock: Duration) -> Height {
        let due = self.arrivals.iter().take_while(|&&(_, time)| is_due(state, clock - time));
        due.last().map_or(Height::ZERO, |&(height, _)| height)
    }

    /// The executor of `lease` applies nothing to a delegation that was revoked up to the result.
    pub fn get_processed_height(&self, lease: LeaseId) -> Height {
        self.processed_heights.get(&lease).copied().unwrap_or_default()
    }
}

/// A revoke waits up to a block time for its seal, so at the normal rate the deadline by height comes first.
fn is_due(state: &State, age: Duration) -> bool {
    age >= state.get_parameters().get_lease_ttl() + BLOCK_TIME
}

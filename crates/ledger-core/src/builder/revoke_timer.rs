//! Times revokes from their arrival at the leader, so that slow blocks add only two of them to the deadline.
//!
//! An arrival follows the seal of every earlier block. An executor moves its self-fence only after
//! all events of a block, so one that has not seen a revoke has stopped a TTL after the arrival.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::revoke_budget::MAX_BLOCK_TIME;
use leasehold_protocol::{Height, Time};

/// A reading of the leader's monotonic clock, on which P2 depends, and of the connected clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Instant {
    pub time: Time,
    pub clock: Duration,
}

impl Instant {
    fn compute_age(self, now: Self) -> Duration {
        (now.time - self.time).min(now.clock.saturating_sub(self.clock))
    }
}

/// Lives for one term of leadership.
#[derive(Default)]
pub(super) struct RevokeTimer {
    /// That of the first revoke since the last seal.
    arrival: Option<Instant>,
    /// The sealed blocks that followed such an arrival, in ascending order.
    arrivals: VecDeque<(Height, Instant)>,
}

impl RevokeTimer {
    pub fn record_revoke(&mut self, now: Instant) {
        self.arrival.get_or_insert(now);
    }

    pub fn record_seal(&mut self, height: Height, ttl: Duration, now: Instant) {
        let max_age = ttl + 2 * MAX_BLOCK_TIME;
        while self.arrivals.get(1).is_some_and(|(_, arrival)| arrival.compute_age(now) >= max_age) {
            self.arrivals.pop_front();
        }
        // However long the previous block took, the executor gets some time after this one.
        let min_clock = now.clock.saturating_sub(ttl * 3 / 4);
        self.arrivals.extend(
            (self.arrival.take()).map(|arrival| {
                (height, Instant { clock: arrival.clock.max(min_clock), ..arrival })
            }),
        );
    }

    /// Returns the greatest sealed height whose revokes are at least `min_age` old.
    pub fn find_height(&self, min_age: Duration, now: Instant) -> Height {
        let old = self.arrivals.iter().take_while(|entry| entry.1.compute_age(now) >= min_age);
        old.last().map_or(Height::ZERO, |&(height, _)| height)
    }

    /// Returns the age of the first revoke since the last seal.
    pub fn find_unsealed_age(&self, now: Instant) -> Option<Duration> {
        Some(self.arrival?.compute_age(now))
    }
}

//! Exponential backoff with jitter.

use std::time::Duration;

use leasehold_protocol::Time;
use rand::Rng;

use crate::environment::Environment;

/// The delay starts at `initial` and doubles up to `max`. Jitter then adds up to half of it.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub initial: Duration,
    pub max: Duration,
}

/// Spaces the attempts at one operation, for all of the client's requests that need it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    delay_count: u32,
    until: Time,
}

impl Backoff {
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.until
    }

    pub fn get_due_time(&self) -> Time {
        self.until
    }

    /// Starts the next delay, which is at least the `retry_after_ms` that a server asked for.
    pub fn start_delay(
        &mut self,
        environment: &mut Environment,
        schedule: Schedule,
        retry_after_ms: u32,
    ) {
        let delay = schedule.initial.saturating_mul(1 << self.delay_count.min(16));
        let delay = delay.min(schedule.max).max(Duration::from_millis(retry_after_ms.into()));
        self.delay_count = self.delay_count.saturating_add(1);
        self.until = add_jitter(environment, delay);
    }
}

/// Returns a random time between `delay` and 1.5 times `delay` from now.
pub(crate) fn add_jitter(environment: &mut Environment, delay: Duration) -> Time {
    let jitter_ms = environment.random.random_range(0..=delay.as_millis() as u64 / 2);
    environment.now + delay + Duration::from_millis(jitter_ms)
}

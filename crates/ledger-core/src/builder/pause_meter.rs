//! Measures the time in which the leader's process did not run, so that no executor could reach it.

use std::time::Duration;

use leasehold_protocol::Time;

use super::CpuClock;

/// The longest time that a driver waits between two calls of `Sequencer::record_turn`.
pub const MAX_TURN_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter delay is that of a busy host.
const MIN_PAUSE: Duration = Duration::from_millis(400);

pub(super) struct PauseMeter {
    read_cpu_clock: CpuClock,
    /// The monotonic clock and the processor clock at the last turn.
    last_turn: Option<(Time, Time)>,
    pub total_pause: Duration,
}

impl PauseMeter {
    pub fn new(read_cpu_clock: CpuClock) -> Self {
        Self { read_cpu_clock, last_turn: None, total_pause: Duration::ZERO }
    }

    pub fn record_turn(&mut self, now: Time) {
        if self.last_turn.is_some_and(|(time, _)| now - time < MAX_TURN_INTERVAL / 2) {
            return;
        }
        let cpu_time = (self.read_cpu_clock)();
        let Some((time, last_cpu_time)) = self.last_turn.replace((now, cpu_time)) else { return };
        // A long execution is a slow block, during which the sessions still accept renewals.
        let idle_time = (now - time).saturating_sub(cpu_time - last_cpu_time);
        if idle_time >= MIN_PAUSE {
            self.total_pause += idle_time;
        }
    }
}

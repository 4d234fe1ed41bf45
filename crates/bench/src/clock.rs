//! Time since the start of the run.

use std::time::{Duration, Instant, SystemTime};

use leasehold_checker::Nanos;

pub const SECOND: Nanos = 1_000_000_000;
/// Lets the generators create their initial matches before the warm-up begins.
const START_DELAY: Duration = Duration::from_millis(200);

/// Saturates, so an infinite time is `Nanos::MAX`.
pub fn to_nanos(seconds: f64) -> Nanos {
    (seconds * SECOND as f64) as Nanos
}

/// `Nanos::MAX` is an infinite time.
pub fn to_seconds(nanos: Nanos) -> f64 {
    if nanos == Nanos::MAX { f64::INFINITY } else { nanos as f64 / SECOND as f64 }
}

pub fn read_unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    pub start_unix_s: f64,
}

impl Clock {
    /// Returns `None` if that time has passed.
    pub fn start_at(start_unix_s: f64) -> Option<Self> {
        let delay = Duration::try_from_secs_f64(start_unix_s - read_unix_seconds()).ok()?;
        Some(Self { start: Instant::now() + delay, start_unix_s })
    }

    pub fn start_soon() -> Self {
        let start_unix_s = read_unix_seconds() + START_DELAY.as_secs_f64();
        Self { start: Instant::now() + START_DELAY, start_unix_s }
    }

    /// Returns 0 before the start.
    pub fn read(&self) -> Nanos {
        self.start.elapsed().as_nanos() as Nanos
    }

    pub fn get_time_until(&self, time: Nanos) -> Duration {
        (self.start + Duration::from_nanos(time)).saturating_duration_since(Instant::now())
    }
}

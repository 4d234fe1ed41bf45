//! The monotonic clock.

use leasehold_protocol::Time;
use rustix::time::{ClockId, clock_gettime};

/// Leases depend on a clock that also counts the time for which the machine was suspended.
#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// Only drivers call this. Protocol logic receives the time as an argument.
#[inline]
pub fn read_clock() -> Time {
    let reading = clock_gettime(CLOCK);
    Time::from_nanos(reading.tv_sec as u64 * 1_000_000_000 + reading.tv_nsec as u64)
}

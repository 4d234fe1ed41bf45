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
    read_time(CLOCK)
}

/// Returns the CPU time of the calling thread. Unlike `read_clock`, this is a system call.
pub fn read_thread_clock() -> Time {
    read_time(ClockId::ThreadCPUTime)
}

#[inline]
fn read_time(clock: ClockId) -> Time {
    let reading = clock_gettime(clock);
    Time::from_nanos(reading.tv_sec as u64 * 1_000_000_000 + reading.tv_nsec as u64)
}

//! What calls need from the machine: random seeds, and a measure of their time.

use std::time::Duration;

use leasehold_os::{read_clock, read_thread_clock};
use leasehold_protocol::Time;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

/// The thread's clock takes a system call, so it is read only this often, and after a longer call.
/// A call that was preempted is thus charged at most this much more than it ran.
const THREAD_CLOCK_PERIOD: Duration = Duration::from_micros(250);
const SIMULATED_CALL_NANOS: u64 = 1000;

pub(in crate::engine) struct ProgramHost {
    random: StdRng,
    /// `None` in a simulation.
    reading: Option<Reading>,
}

/// The thread's CPU time, and when it was read.
#[derive(Clone, Copy)]
struct Reading {
    time: Time,
    thread_time: Time,
}

impl Reading {
    fn take_reading(time: Time) -> Self {
        Self { time, thread_time: read_thread_clock() }
    }
}

impl ProgramHost {
    /// Nobody can predict its seeds. All calls must run on the calling thread.
    pub fn create_real() -> Self {
        Self { random: StdRng::from_os_rng(), reading: Some(Reading::take_reading(read_clock())) }
    }

    /// Is deterministic: a call takes a nanosecond per unit of fuel.
    pub fn create_simulated(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), reading: None }
    }

    #[inline]
    pub(super) fn draw_seed(&mut self) -> u64 {
        self.random.next_u64()
    }

    /// Returns the argument of `measure_call`.
    #[inline]
    pub(super) fn start_call(&mut self) -> Time {
        let Some(reading) = &mut self.reading else { return Time::ZERO };
        let start = read_clock();
        if start - reading.time > THREAD_CLOCK_PERIOD {
            *reading = Reading::take_reading(start);
        }
        start
    }

    /// Returns when the last call ended, if that was long. On a busy host it took more than `cost`.
    #[inline]
    pub(super) fn get_call_end(&self, cost: Duration, now: Time) -> Time {
        self.reading.map_or(now + cost, |reading| reading.time)
    }

    /// Returns the time since `start`, without that for which the thread did not run.
    #[inline]
    pub(super) fn measure_call(&mut self, start: Time, fuel: u64) -> Duration {
        let Some(reading) = &mut self.reading else {
            return Duration::from_nanos(SIMULATED_CALL_NANOS + fuel);
        };
        let end = read_clock();
        if end - start <= THREAD_CLOCK_PERIOD {
            return end - start;
        }
        let previous = std::mem::replace(reading, Reading::take_reading(end));
        (end - start).min(reading.thread_time - previous.thread_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn charges_all_the_time_that_a_call_runs_and_none_that_it_is_preempted() {
        let (mut host, duration) = (ProgramHost::create_real(), Duration::from_millis(30));
        let start = host.start_call();
        let end = read_thread_clock() + duration;
        while read_thread_clock() < end {}
        assert!(host.measure_call(start, 1) >= duration);

        let start = host.start_call();
        std::thread::sleep(10 * duration);
        assert!(host.measure_call(start, 1) < duration);
    }
}

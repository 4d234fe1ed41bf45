//! The busy share of the event loop, by which the ledger places and rebalances delegations.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::Time;

use super::Counters;

const WINDOW: Duration = Duration::from_secs(2);
const SAMPLE_PERIOD: Duration = Duration::from_millis(200);
/// A loop that handles its input in batches can be nearly always busy and keep up. So it reports
/// 100 only if it is this busy, and also misses or refuses one in `LATE_DIVISOR` transactions.
const MIN_SATURATED_SHARE: f64 = 0.9;
const LATE_DIVISOR: u64 = 500;
/// A busier loop passes more messages per socket call, and covers more transactions per checkpoint.
/// So the time for those two counts only by this factor.
const BATCHED_WEIGHT: f64 = 0.3;

/// Totals since the start.
#[derive(Clone, Copy)]
struct Sample {
    time: Time,
    busy_time: Duration,
    unbatched_time: Duration,
    applied_count: u64,
    late_count: u64,
}

#[derive(Default)]
pub(super) struct UtilizationMeter {
    pub busy_time: Duration,
    pub engine_time: Duration,
    /// A part of `engine_time`.
    pub checkpoint_time: Duration,
    /// The driver's clock, which only measures `checkpoint_time`.
    pub clock: Option<fn() -> Time>,
    samples: VecDeque<Sample>,
    percent: u8,
}

impl UtilizationMeter {
    /// Returns 0 only for a driver that reports no busy time.
    pub fn get_percent(&self) -> u8 {
        self.percent.max((!self.busy_time.is_zero()).into())
    }

    pub fn read_clock(&self) -> Time {
        self.clock.map_or(Time::ZERO, |read_clock| read_clock())
    }

    pub fn update_percent(&mut self, counters: &Counters, now: Time) {
        if self.samples.back().is_some_and(|last| now < last.time + SAMPLE_PERIOD) {
            return;
        }
        let last = Sample {
            time: now,
            busy_time: self.busy_time,
            unbatched_time: self.engine_time.saturating_sub(self.checkpoint_time),
            applied_count: counters.applied_transactions,
            late_count: counters.missed_ticks + counters.overloaded_transactions,
        };
        self.samples.push_back(last);
        while self.samples.get(1).is_some_and(|second| second.time + WINDOW <= now) {
            self.samples.pop_front();
        }
        let first = self.samples[0];
        let to_share =
            |duration: Duration| duration.div_duration_f64((now - first.time).max(WINDOW));
        let busy_share = to_share(last.busy_time - first.busy_time);
        let batched_share =
            busy_share - to_share(last.unbatched_time.saturating_sub(first.unbatched_time));
        let percent =
            (100.0 * (busy_share - (1.0 - BATCHED_WEIGHT) * batched_share)).min(99.0) as u8;
        let is_late = (last.late_count - first.late_count) * LATE_DIVISOR
            > last.applied_count - first.applied_count;
        self.percent = if is_late && busy_share >= MIN_SATURATED_SHARE { 100 } else { percent };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_window_and_reaches_100_only_while_busy_and_late() {
        let (mut meter, mut counters, mut now) =
            (UtilizationMeter::default(), Counters::default(), Time::ZERO);
        for (busy_ms, missed_count, expected) in
            [(25, 0, 25), (50, 9, 50), (100, 0, 99), (100, 9, 100), (0, 0, 1)]
        {
            for _ in 0..25 {
                now += Duration::from_millis(100);
                meter.busy_time += Duration::from_millis(busy_ms);
                meter.engine_time = meter.busy_time;
                counters.applied_transactions += 1000;
                counters.missed_ticks += missed_count;
                meter.update_percent(&counters, now);
            }
            assert_eq!(meter.get_percent(), expected);
        }
    }

    #[test]
    fn discounts_the_time_in_socket_calls_and_checkpoints() {
        for (checkpoint_time, expected) in [(Duration::ZERO, 57), (WINDOW / 5, 43)] {
            let (mut meter, counters) = (UtilizationMeter::default(), Counters::default());
            meter.update_percent(&counters, Time::ZERO);
            (meter.busy_time, meter.engine_time) = (WINDOW * 3 / 4, WINDOW / 2);
            meter.checkpoint_time = checkpoint_time;
            meter.update_percent(&counters, Time::ZERO + WINDOW);
            assert_eq!(meter.get_percent(), expected);
        }
    }
}

//! Limits a handle's backlog while the executor applies less than the application submits.
//!
//! Otherwise the latency grows for as long as a congestion lasts, a refused transaction waits behind
//! that whole queue again, and the queue outlasts the congestion. Only acknowledgements set a limit,
//! so transactions still wait through a failover or an outage, and through the recovery from it.

use std::time::Duration;

use leasehold_protocol::Time;

const MIN_INTERVAL: Duration = Duration::from_secs(2);

/// Measures intervals that start and end with an acknowledgement.
#[derive(Default)]
pub(super) struct BacklogMeter {
    interval_end: Time,
    /// The unapplied transactions at the interval's start, and those applied since.
    start_count: usize,
    applied_count: usize,
    /// The most unapplied transactions, or 0 for no limit.
    limit: usize,
}

impl BacklogMeter {
    /// Records an acknowledgement of `applied_count` of the `backlog_count` unapplied transactions.
    #[inline]
    pub fn record_applied(&mut self, now: Time, applied_count: usize, backlog_count: usize) {
        if now >= self.interval_end {
            let is_behind = match self.limit {
                // A transaction has waited for the whole interval, and the backlog has grown. An
                // application that limits its own pipeline is thus not refused.
                0 => {
                    self.applied_count + applied_count < self.start_count
                        && self.start_count + applied_count < backlog_count
                }
                limit => 2 * backlog_count > limit,
            };
            // One more than an interval's transactions, so that the limit grows with the throughput.
            let limit = if is_behind { self.applied_count + 1 } else { 0 };
            let interval_end = now + MIN_INTERVAL;
            *self = Self { interval_end, start_count: backlog_count, applied_count: 0, limit };
        }
        self.applied_count += applied_count;
    }

    /// Returns whether the backlog is full. An empty one shows that the congestion has ended.
    #[inline]
    pub fn check_limit(&mut self, backlog_count: usize) -> bool {
        if backlog_count == 0 {
            *self = Self::default();
        }
        self.limit > 0 && backlog_count >= self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In each step of 100 ms, submits `submit_count` transactions up to a backlog of `window`, and
    /// applies up to that step's capacity. Returns the refusals and the backlog of each step.
    fn run_steps(submit_count: usize, window: usize, capacities: &[usize]) -> Vec<(usize, usize)> {
        let (mut meter, mut now, mut backlog_count) = (BacklogMeter::default(), Time::ZERO, 0);
        let run_step = |&capacity: &usize| {
            now += Duration::from_millis(100);
            let mut refusal_count = 0;
            for _ in 0..submit_count.min(window - backlog_count) {
                match meter.check_limit(backlog_count) {
                    true => refusal_count += 1,
                    false => backlog_count += 1,
                }
            }
            let applied_count = capacity.min(backlog_count);
            if applied_count > 0 {
                meter.record_applied(now, applied_count, backlog_count);
            }
            backlog_count -= applied_count;
            (refusal_count, backlog_count)
        };
        capacities.iter().map(run_step).collect()
    }

    #[test]
    fn limits_the_backlog_to_an_interval_of_throughput_until_the_congestion_ends() {
        let steps = run_steps(10, usize::MAX, &[&[3; 600][..], &[20; 100]].concat());
        assert!(steps[300..600].iter().all(|step| (30..=70).contains(&step.1)), "{steps:?}");
        assert!(steps[610..].iter().all(|&step| step == (0, 0)), "{steps:?}");
    }

    #[test]
    fn refuses_nothing_in_an_outage_or_while_its_backlog_shrinks() {
        let steps = run_steps(10, usize::MAX, &[&[10; 45][..], &[0; 300], &[12; 2000]].concat());
        assert!(steps.iter().all(|step| step.0 == 0));
    }

    #[test]
    fn accepts_a_burst_once_the_backlog_has_emptied() {
        let mut meter = BacklogMeter::default();
        for step in 1..=2 {
            meter.record_applied(Time::ZERO + MIN_INTERVAL * step, 1, 10 * step as usize);
        }
        assert!(meter.check_limit(19));
        assert!(!(0..50).any(|backlog_count| meter.check_limit(backlog_count)));
    }

    #[test]
    fn refuses_nothing_from_a_pipeline_of_constant_length() {
        assert!(run_steps(1000, 1000, &[3; 600]).iter().all(|step| step.0 == 0));
    }
}

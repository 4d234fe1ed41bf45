//! Spaces the writes to an executor by a fraction of the round trip.
//!
//! A packet costs both machines more than a transaction does, so a busy connection that writes each
//! transaction at once can saturate them. See `journal/separate-machines.md`.

use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::wire::ChannelId;

/// Below this round trip, the resolution of a timer would be a large part of the latency.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(3);
const ROUND_TRIP_DIVISOR: u32 = 3;
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(3);
/// A sampled transaction gets no answer if its channel closes first.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Coalescer {
    /// The channel of the last transaction that has not been written.
    pub unwritten_channel: Option<ChannelId>,
    /// The channel whose next answer measures the round trip, and the time of its write.
    sample: Option<(ChannelId, Time)>,
    round_trip: Duration,
}

impl Coalescer {
    /// Returns how long the output that follows this write should wait.
    pub fn record_write(&mut self, now: Time) -> Option<Duration> {
        if let Some(channel) = self.unwritten_channel.take()
            && self.sample.is_none_or(|(_, time)| now - time > SAMPLE_TIMEOUT)
        {
            self.sample = Some((channel, now));
        }
        (self.round_trip >= MIN_ROUND_TRIP)
            .then(|| (self.round_trip / ROUND_TRIP_DIVISOR).min(MAX_WRITE_INTERVAL))
    }

    /// The answer may be to an earlier transaction of `channel`, which only shortens the interval.
    #[inline]
    pub fn record_answer(&mut self, now: Time, channel: ChannelId) {
        if let Some((_, time)) = self.sample.take_if(|sample| sample.0 == channel) {
            // The limit keeps one stall of a fast connection from delaying its next writes.
            let sample = (now - time).min(MAX_WRITE_INTERVAL * ROUND_TRIP_DIVISOR);
            self.round_trip = (self.round_trip * 7 + sample) / 8;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval after transactions with these round trips.
    fn measure_interval(round_trips_us: impl IntoIterator<Item = u64>) -> Option<Duration> {
        let (mut coalescer, mut now) = (Coalescer::default(), Time::ZERO);
        for round_trip_us in round_trips_us {
            coalescer.unwritten_channel = Some(1);
            coalescer.record_write(now);
            coalescer.record_answer(now, 2);
            now += Duration::from_micros(round_trip_us);
            coalescer.record_answer(now, 1);
        }
        coalescer.record_write(now)
    }

    #[test]
    fn spaces_writes_only_on_a_slow_connection() {
        assert_eq!(measure_interval([500; 100]), None);
        assert_eq!(measure_interval([500, 500, 900_000]), None);
        assert_eq!(measure_interval([6_003; 100]).unwrap().as_millis(), 2);
        assert!(measure_interval([80_000; 100]).unwrap() <= MAX_WRITE_INTERVAL);
    }
}

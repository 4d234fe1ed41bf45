//! Spaces the writes of a stream by a fraction of its round trip, while one is unacknowledged.
//!
//! Each write costs six socket calls on the two executors, whatever its size. Where packets are
//! the limit, the round trip grows, and with it the transactions that share a write.

use std::time::Duration;

use leasehold_protocol::Time;

const ROUND_TRIP_DIVISOR: u32 = 2;
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Coalescer {
    write_time: Time,
    written_position: u64,
    /// The position whose acknowledgement measures the round trip, and the time of its write.
    sample: Option<(u64, Time)>,
    round_trip: Duration,
}

impl Coalescer {
    /// Returns when the next write may happen, unless that is now. The payloads of one moment
    /// leave together.
    pub fn find_write_time(&self, acknowledged: u64, now: Time) -> Option<Time> {
        let time = self.write_time + (self.round_trip / ROUND_TRIP_DIVISOR).min(MAX_WRITE_INTERVAL);
        (acknowledged < self.written_position && self.write_time < now && now < time)
            .then_some(time)
    }

    pub fn record_write(&mut self, byte_count: usize, now: Time) {
        (self.write_time, self.written_position) = (now, self.written_position + byte_count as u64);
        self.sample.get_or_insert((self.written_position, now));
    }

    pub fn record_acknowledgement(&mut self, acknowledged: u64, now: Time) {
        if let Some((_, time)) = self.sample.take_if(|sample| sample.0 <= acknowledged) {
            self.round_trip = (self.round_trip * 7 + (now - time)) / 8;
        }
    }
}

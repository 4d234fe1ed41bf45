//! Spaces the writes of a stream by the size of its group, and by a fraction of its round trip.
//!
//! Each write costs six socket calls on the two executors, whatever its size. Where packets are
//! the limit, the round trip grows, and with it the transactions that share a write.

use std::time::Duration;

use leasehold_protocol::Time;

/// A large group has many independent writers, and a small one may have a single writer that waits
/// for each acknowledgement.
const INTERVAL_PER_MEMBER: Duration = Duration::from_nanos(500);
const MAX_GROUP_INTERVAL: Duration = Duration::from_micros(750);
const ROUND_TRIP_DIVISOR: u32 = 2;
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Coalescer {
    write_time: Time,
    written_position: u64,
    /// The position whose acknowledgement measures the round trip, and the time of its write.
    sample: Option<(u64, Time)>,
    round_trip: Duration,
    pub member_count: usize,
}

impl Coalescer {
    /// Returns when the next write may happen, unless that is now. The payloads of one moment
    /// leave together.
    pub fn find_write_time(&self, acknowledged: u64, now: Time) -> Option<Time> {
        let mut interval = (INTERVAL_PER_MEMBER * self.member_count as u32).min(MAX_GROUP_INTERVAL);
        if acknowledged < self.written_position {
            interval = (self.round_trip / ROUND_TRIP_DIVISOR).clamp(interval, MAX_WRITE_INTERVAL);
        }
        Some(self.write_time + interval).filter(|&time| self.write_time < now && now < time)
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

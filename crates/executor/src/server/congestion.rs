//! Measures the queue delay of a connection that keeps sending faster than it is served.

use std::io;
use std::time::Duration;

use leasehold_protocol::Time;

/// A queue that is served within this time is a client's pipelining, not congestion.
const SHORT_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// A shorter congestion, as after a stall, ends soonest if nothing is refused: clients retry.
const MIN_CONGESTION_TIME: Duration = Duration::from_secs(1);

/// Samples the socket's queue, and times how long it takes to read the sampled bytes.
#[derive(Default)]
pub(super) struct CongestionMeter(Option<Sample>);

struct Sample {
    congestion_start: Time,
    time: Time,
    unread_bytes: u64,
}

impl CongestionMeter {
    /// Records a read that emptied the socket.
    pub fn record_short_read(&mut self) {
        self.0 = None;
    }

    /// Records a read that left input in the socket, and returns a lower bound of how long its
    /// bytes waited there. That is zero until the congestion has lasted `MIN_CONGESTION_TIME`.
    pub fn record_full_read(
        &mut self,
        length: u64,
        now: Time,
        count_unread_bytes: impl FnOnce() -> io::Result<u64>,
    ) -> io::Result<Duration> {
        let congestion_start = match &mut self.0 {
            Some(sample) if sample.unread_bytes > length => {
                sample.unread_bytes -= length;
                let is_sustained = now - sample.congestion_start >= MIN_CONGESTION_TIME;
                return Ok(if is_sustained { now - sample.time } else { Duration::ZERO });
            }
            Some(sample) if now - sample.time > SHORT_QUEUE_DELAY => sample.congestion_start,
            _ => now,
        };
        self.0 = Some(Sample { congestion_start, time: now, unread_bytes: count_unread_bytes()? });
        Ok(Duration::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads 100 bytes per millisecond from a socket that always holds `queue_bytes`.
    fn find_max_delay(queue_bytes: u64, duration_ms: u64) -> Duration {
        let mut meter = CongestionMeter::default();
        let read = |step| {
            let now = Time::ZERO + Duration::from_millis(step);
            meter.record_full_read(100, now, || Ok(queue_bytes)).unwrap()
        };
        (0..duration_ms).map(read).max().unwrap()
    }

    #[test]
    fn reports_only_a_long_queue_that_persists() {
        assert_eq!(find_max_delay(30_000, 2000), Duration::from_millis(299));
        assert_eq!(find_max_delay(30_000, 900), Duration::ZERO);
        assert_eq!(find_max_delay(1000, 2000), Duration::ZERO);
    }
}

//! Bounds the delay that bulk data adds to the other messages of a connection.
//!
//! TCP sends bytes in order, and its buffers hold many seconds of a slow link. So the sender keeps
//! only as many bytes unanswered as the link has recently carried within a target delay.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::wire::RequestId;

use super::timers::{BACKLOG_TIMEOUT, MAX_PATH_DELAY, SMALL_BACKLOG_TIMEOUT};

/// Takes 0.25 s at 64 kbit/s, which is well within the feed's timeout. A backlog of half of it
/// measures the round trip and not the bandwidth.
pub(in crate::engine) const MIN_WINDOW_BYTES: usize = 2 * 1024;
const INITIAL_WINDOW_BYTES: usize = 32 * 1024;
/// Holds the commits of a whole block.
const MAX_WINDOW_BYTES: usize = 4 * 1024 * 1024;
/// The growth per round trip. A token bucket passes a short burst far faster than its rate.
const MAX_GROWTH_FACTOR: usize = 4;
/// A new connection would have to send a smaller backlog again: a few renewals.
const MIN_DISCARDED_BYTES: usize = 8 * 1024;
/// Every IPv4 path carries a TCP segment of 536 bytes.
const MAX_UNFRAGMENTED_BYTES: usize = 512;
/// A longer measurement is usually a retransmission or a pause.
const MAX_ROUND_TRIP: Duration = MAX_PATH_DELAY;

struct Transfer {
    id: RequestId,
    /// Its bytes in the request's whole content.
    range: Range<usize>,
    /// The unanswered bytes just after this transfer was sent.
    backlog_bytes: usize,
    send_time: Time,
}

/// The flow control of one direction of one connection, whose peer answers in order.
pub(in crate::engine) struct FlowWindow {
    target_delay: Duration,
    window_bytes: usize,
    transfers: VecDeque<Transfer>,
    backlog_bytes: usize,
    answer_time: Time,
    /// The round trip without a backlog.
    base_delay: Duration,
    /// The last `base_delay`, also of an earlier connection.
    round_trip: Duration,
    limiting_bytes_per_s: Option<f64>,
}

impl FlowWindow {
    pub fn new(target_delay: Duration) -> Self {
        Self {
            target_delay,
            window_bytes: INITIAL_WINDOW_BYTES,
            transfers: VecDeque::new(),
            backlog_bytes: 0,
            answer_time: Time::ZERO,
            base_delay: Duration::MAX,
            round_trip: Duration::ZERO,
            limiting_bytes_per_s: None,
        }
    }

    /// Forgets the transfers of the previous connection. The new one probably has the same
    /// bottleneck, so a small window and a measured bandwidth stay.
    pub fn reset(&mut self, now: Time) {
        // The feed's timeout has no allowance for the round trip, and the same backlog would stall
        // the feed on each new connection.
        let is_late = self.is_late(if self.has_backlog() { now + self.round_trip } else { now });
        let max_bytes = if is_late { MIN_WINDOW_BYTES } else { INITIAL_WINDOW_BYTES };
        *self = Self {
            window_bytes: self.window_bytes.min(max_bytes),
            round_trip: self.round_trip,
            limiting_bytes_per_s: self.limiting_bytes_per_s,
            ..Self::new(self.target_delay)
        };
    }

    pub fn shrink_to_minimum(&mut self) {
        self.window_bytes = MIN_WINDOW_BYTES;
    }

    /// Whether enough is unanswered to make replacing the connection worthwhile.
    pub fn has_backlog(&self) -> bool {
        self.backlog_bytes > MIN_DISCARDED_BYTES
    }

    /// Whether a transfer has been unanswered for far longer than the target delay.
    pub fn is_late(&self, now: Time) -> bool {
        self.is_delayed_by(BACKLOG_TIMEOUT / 2, now)
    }

    /// Whether a transfer has been unanswered for a round trip and `delay`.
    pub fn is_delayed_by(&self, delay: Duration, now: Time) -> bool {
        let timeout = self.round_trip + delay;
        self.transfers.front().is_some_and(|oldest| now >= oldest.send_time + timeout)
    }

    /// Whether a later message could be stuck behind a packet that the path drops for its size.
    pub fn has_large_transfer(&self) -> bool {
        self.find_large_end_offset().is_some()
    }

    /// Returns the end offset of the oldest such transfer.
    pub fn find_large_end_offset(&self) -> Option<usize> {
        let mut ranges = self.transfers.iter().map(|transfer| &transfer.range);
        ranges.find(|range| range.len() > MAX_UNFRAGMENTED_BYTES).map(|range| range.end)
    }

    pub fn find_oldest_id(&self) -> Option<RequestId> {
        self.transfers.front().map(|transfer| transfer.id)
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Applies until the next answer, which may be the first on a path that long.
    pub fn raise_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = self.round_trip.max(round_trip);
    }

    pub fn is_unanswered(&self, id: RequestId) -> bool {
        self.transfers.iter().any(|transfer| transfer.id == id)
    }

    pub fn get_window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// Returns the most bytes that the next transfer may have, or `None` if it must wait. Two
    /// transfers share the window, so that the link is busy while an answer is on its way.
    pub fn get_transfer_bytes(&self) -> Option<usize> {
        let transfer_bytes = self.window_bytes / 2;
        // A renewal beside one transfer must not hold back the other, or the window could not grow.
        let slack_bytes = (transfer_bytes / 4).min(MAX_UNFRAGMENTED_BYTES * 2);
        (self.backlog_bytes <= transfer_bytes + slack_bytes).then_some(transfer_bytes)
    }

    /// Returns the link's bandwidth, if that limited the last large transfer.
    pub fn get_limiting_bytes_per_s(&self) -> Option<f64> {
        self.limiting_bytes_per_s
    }

    /// Returns when the connection should be replaced, which is the only way past its backlog.
    pub fn get_deadline(&self) -> Time {
        let timeout = match self.has_backlog() {
            true => BACKLOG_TIMEOUT,
            false if self.has_large_transfer() => SMALL_BACKLOG_TIMEOUT,
            false => return Time::MAX,
        };
        let start = self.transfers.front().map(|oldest| oldest.send_time.max(self.answer_time));
        start.map_or(Time::MAX, |time| time + self.round_trip + timeout)
    }

    pub fn record_transfer(&mut self, id: RequestId, byte_count: usize, now: Time) {
        self.record_part(id, 0..byte_count, now);
    }

    pub fn record_part(&mut self, id: RequestId, range: Range<usize>, now: Time) {
        self.backlog_bytes += range.len();
        let backlog_bytes = self.backlog_bytes;
        self.transfers.push_back(Transfer { id, range, backlog_bytes, send_time: now });
    }

    /// Ends the oldest transfer with this `id`, and all earlier ones. Returns its range.
    pub fn record_answer(&mut self, id: RequestId, now: Time) -> Option<Range<usize>> {
        let position = self.transfers.iter().position(|transfer| transfer.id == id)?;
        let ended = self.transfers.drain(..=position);
        let transfer =
            ended.inspect(|transfer| self.backlog_bytes -= transfer.range.len()).last()?;
        self.answer_time = now;
        self.adjust_window(transfer.backlog_bytes, now - transfer.send_time);
        Some(transfer.range)
    }

    fn adjust_window(&mut self, backlog_bytes: usize, delay: Duration) {
        // The base also rises, or a busy peer would look like a link without any bandwidth.
        let is_small = backlog_bytes <= MIN_WINDOW_BYTES / 2;
        self.base_delay = if is_small { delay } else { self.base_delay.min(delay) };
        self.round_trip = self.base_delay.min(MAX_ROUND_TRIP);
        let bytes_per_s = backlog_bytes as f64 / delay.as_secs_f64().max(1e-6);
        let safe_bytes =
            (bytes_per_s * (self.base_delay + self.target_delay).as_secs_f64()) as usize;
        let window_bytes = if safe_bytes < backlog_bytes {
            self.window_bytes.min(safe_bytes)
        } else {
            self.window_bytes.max(safe_bytes.min(backlog_bytes * MAX_GROWTH_FACTOR))
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        if !is_small {
            // A transfer that starts on an idle link is quick, so it takes more to end the limit.
            let divisor = if self.limiting_bytes_per_s.is_some() { 8 } else { 2 };
            let is_limiting = delay > self.base_delay + self.target_delay / divisor;
            self.limiting_bytes_per_s = is_limiting.then_some(bytes_per_s);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET_DELAY: Duration = Duration::from_millis(100);

    /// Keeps a link full for 20 s. Returns the bandwidth used, and the last queueing delay.
    fn saturate_link(window: &mut FlowWindow, bytes_per_s: f64, round_trip_ms: u64) -> (f64, f64) {
        let (mut now, mut idle_time, mut total_bytes) = (Time::ZERO, Time::ZERO, 0);
        let mut answer_times = VecDeque::new();
        window.transfers.clear();
        window.backlog_bytes = 0;
        loop {
            while let Some(byte_count) = window.get_transfer_bytes() {
                window.record_transfer(0, byte_count, now);
                let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
                idle_time = idle_time.max(now) + duration;
                answer_times.push_back(idle_time + Duration::from_millis(round_trip_ms));
            }
            if now - Time::ZERO >= Duration::from_secs(20) {
                let used_bytes_per_s = total_bytes as f64 / (now - Time::ZERO).as_secs_f64();
                return (used_bytes_per_s, (idle_time - now).as_secs_f64());
            }
            now = answer_times.pop_front().unwrap();
            total_bytes += window.record_answer(0, now).unwrap().len();
        }
    }

    #[test]
    fn fills_a_link_and_keeps_its_queue_short() {
        for (bytes_per_s, round_trip_ms) in
            [(8e3, 1), (5e4, 1), (1e6, 40), (1.25e7, 1), (1.25e7, 100)]
        {
            let window = &mut FlowWindow::new(TARGET_DELAY);
            let (used_bytes_per_s, delay_s) = saturate_link(window, bytes_per_s, round_trip_ms);
            assert!(used_bytes_per_s > 0.85 * bytes_per_s, "{used_bytes_per_s} of {bytes_per_s}");
            assert!(delay_s < 0.35, "a delay of {delay_s} s at {bytes_per_s} B/s");
        }
    }

    #[test]
    fn recovers_when_the_round_trip_grows_beyond_the_target_delay() {
        let window = &mut FlowWindow::new(TARGET_DELAY);
        saturate_link(window, 1e6, 1);
        let (used_bytes_per_s, _) = saturate_link(window, 1e6, 250);
        assert!(used_bytes_per_s > 4e5, "{used_bytes_per_s}");
    }

    #[test]
    fn shrinks_after_a_backlog_that_stalled_the_feed_whatever_the_round_trip() {
        let mut window = FlowWindow::new(TARGET_DELAY);
        window.record_transfer(1, 100, Time::ZERO);
        let start_time = Time::ZERO + Duration::from_millis(300);
        window.record_answer(1, start_time);
        window.record_transfer(2, INITIAL_WINDOW_BYTES, start_time);
        window.reset(start_time + Duration::from_millis(900));
        assert_eq!(window.get_window_bytes(), MIN_WINDOW_BYTES);
    }
}

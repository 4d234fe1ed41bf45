//! When the connection to the feed's source is replaced.
//!
//! A delay of the whole path makes every connection time out, and a new one needs several round
//! trips, which no lease survives. So while the feed is late, a timeout applies at once only if
//! another connection has *overtaken* the source's, by answering a later request.
//!
//! After a sudden delay, TCP sends nothing new for a round trip. Datagrams show that delay, and renew
//! the lease meanwhile, so their round trip lengthens each of these timeouts.

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{NodeIndex, Time};

use super::Voters;
use crate::engine::ledger::timers::{
    BACKLOG_TIMEOUT, DELAYED_FEED_TIMEOUT, FEED_TIMEOUT, MAX_PATH_DELAY,
};

impl Voters {
    /// Returns the source's `LeaseFeed::hold_until`.
    pub(super) fn get_hold_time(&self) -> Time {
        let feed = self.feed.as_ref().filter(|feed| feed.source.is_some());
        feed.map_or(Time::ZERO, |feed| feed.hold_until)
    }

    /// Returns when a transfer or an echo times out.
    pub(super) fn get_backlog_timeout(&self) -> Time {
        let timeout =
            self.transfers.get_deadline(self.datagram_round_trip).min(self.get_echo_deadline());
        self.find_source()
            .map_or(Time::MAX, |_| timeout.max(self.links.grace_until).max(self.get_hold_time()))
    }

    /// Returns when a transfer or an echo that has timed out costs the connection.
    pub(super) fn get_backlog_deadline(&self) -> Time {
        let timeout = self.get_backlog_timeout();
        let Some(feed) = self.feed.as_ref().filter(|_| timeout < Time::MAX) else { return timeout };
        let request_time = timeout - BACKLOG_TIMEOUT;
        if !feed.is_delayed_between(request_time, timeout) || self.is_source_overtaken(request_time)
        {
            return timeout;
        }
        let deadline = request_time + 2 * MAX_PATH_DELAY + BLOCK_TIME;
        (deadline.min(feed.progress_time + DELAYED_FEED_TIMEOUT) + self.suspected_round_trip)
            .max(timeout)
    }

    /// Whether the link to `node` stays although its status request has timed out.
    pub(super) fn awaits_delayed_feed(&self, node: NodeIndex, now: Time) -> bool {
        let Some(feed) = self.feed.as_ref().filter(|_| self.find_source() == Some(node)) else {
            return false;
        };
        if now < feed.hold_until {
            return true;
        }
        now < feed.progress_time + DELAYED_FEED_TIMEOUT + self.suspected_round_trip
            && (self.links[node].status_request)
                .is_some_and(|(request_time, _)| !self.is_source_overtaken(request_time))
    }

    /// Whether a delay has just begun, and may have stalled the source's connection more than others.
    pub(super) fn awaits_stalled_source(&self, now: Time) -> bool {
        self.suspected_round_trip > self.datagram_round_trip + FEED_TIMEOUT
            && self.find_source().is_some_and(|source| self.awaits_delayed_feed(source, now))
    }

    /// Whether a renewal may need most of the lease to arrive, counted from its block's publication.
    pub fn is_path_delayed(&self, now: Time) -> bool {
        self.transfers.uplink.get_round_trip() >= MAX_PATH_DELAY
            || (self.feed.as_ref()).is_some_and(|feed| feed.is_delayed_between(now, now))
    }

    fn is_source_overtaken(&self, request_time: Time) -> bool {
        (0..self.links.count_voters()).any(|node| {
            Some(node) != self.find_source()
                && self.links[node].answered_time >= request_time + self.suspected_round_trip
        })
    }
}

//! The bulk data on the connection to the feed's source: commits that leave, and grants that arrive.

use std::time::Duration;

use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Height, Time};

use crate::engine::ledger::loader::Loader;
use crate::engine::ledger::timers::SMALL_PACKET_TIME;
use crate::engine::ledger::uplink::Uplink;

pub(in crate::engine) struct Transfers {
    pub loader: Loader,
    pub uplink: Uplink,
    small_packets_until: Time,
}

impl Transfers {
    pub(super) fn new() -> Self {
        Self { loader: Loader::default(), uplink: Uplink::new(), small_packets_until: Time::ZERO }
    }

    /// Follows the end of the lease.
    pub(super) fn clear(&mut self) {
        *self = Self { small_packets_until: self.small_packets_until, ..Self::new() };
    }

    /// Follows a change of the feed's source.
    pub(super) fn reset_connection(&mut self, now: Time) {
        if self.loader.reset(now) {
            self.start_small_packets(now);
        }
        self.uplink.reset(now);
    }

    /// Returns when the connection should be replaced. Downloads are too rare to measure a path that
    /// has become longer, so they also get `round_trip`.
    pub(super) fn get_deadline(&self, round_trip: Duration) -> Time {
        (self.loader.get_deadline() + round_trip).min(self.uplink.get_deadline())
    }

    /// Whether a slow or lossy link can delay a request or its answer for long.
    pub(super) fn has_bulk_data(&self) -> bool {
        self.uplink.has_bulk_data() || self.loader.has_backlog()
    }

    /// Whether the connection must be closed when another voter becomes the source. A `Cancel` would
    /// wait behind the backlog, which would slow the new source and the bypassing renewals down.
    pub(super) fn has_backlog(&self, now: Time) -> bool {
        self.loader.has_backlog()
            || self.uplink.has_backlog()
            || self.uplink.has_late_bulk_data(now)
    }

    /// The next `Voters::continue_transfers` asks the feed's source for them too.
    pub fn start_small_packets(&mut self, now: Time) {
        self.small_packets_until = now + SMALL_PACKET_TIME;
    }

    pub fn needs_small_packets(&self, now: Time) -> bool {
        now < self.small_packets_until
    }

    /// Returns the next request that the windows allow. `min_height` is that of the feed.
    pub(super) fn poll_request(
        &mut self,
        last_request_id: &mut RequestId,
        min_height: Height,
        now: Time,
    ) -> Option<LedgerRequest> {
        let id = *last_request_id + 1;
        let Some(ranges) = self.loader.poll_request(id, self.uplink.get_round_trip(), now) else {
            return self.uplink.poll_request(now);
        };
        *last_request_id = id;
        Some(LedgerRequest::ReadGrants { id, min_height, ranges })
    }
}

//! Sends the standby monitor's large echo, and leaves a connection that it has blocked.
//!
//! On a path that drops large packets, the echo or its answer blocks all later messages of its
//! direction. So it has the timeouts of an upload, and also starts small packets.

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, ECHO_BYTES};
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Consistency, Height, NodeIndex, Query, Time};

use super::Voters;
use crate::engine::ledger::timers::{BACKLOG_TIMEOUT, SMALL_BACKLOG_TIMEOUT};

/// The echoes that one connection has not answered.
#[derive(Clone, Copy)]
pub(super) struct PendingEcho {
    last_id: RequestId,
    /// The first one's transmission, or the last answer to a request on this connection.
    wait_start: Time,
}

impl Voters {
    /// As `send_urgent`, for an echo of full-size packets.
    pub fn send_path_echo(&mut self, now: Time) {
        let create_request = |id| LedgerRequest::Query {
            id,
            consistency: Consistency::MinHeight(Height::ZERO),
            query: Query::Echo(Bytes::from_static(&[0; ECHO_BYTES])),
        };
        // A copy for each repetition would block the connections that renewals need.
        if self.find_pending_echo().is_none() {
            self.bypass_bulk_data(create_request);
        }
        let Some(node) = self.find_route() else { return };
        let last_id = self.allocate_request_id();
        let wait_start = self.links[node].echo.map_or(now, |echo| echo.wait_start);
        self.links[node].echo = Some(PendingEcho { last_id, wait_start });
        self.send_request(node, create_request(last_id));
    }

    /// Takes any answer that shows that the connection to `node` is not blocked up to request `id`.
    pub fn record_answer(&mut self, node: NodeIndex, id: RequestId, now: Time) {
        let echo = &mut self.links[node].echo;
        if echo.take_if(|echo| echo.last_id == id).is_some() {
            self.has_lost_echo = false;
        }
        echo.iter_mut().for_each(|echo| echo.wait_start = now);
    }

    /// Returns that of the feed's source.
    pub(super) fn find_pending_echo(&self) -> Option<PendingEcho> {
        self.links[self.find_source()?].echo
    }

    fn find_echo_due_time(&self) -> Option<Time> {
        Some(self.find_pending_echo()?.wait_start + self.transfers.uplink.get_round_trip())
    }

    /// Returns when the connection to the feed's source should be replaced.
    pub(super) fn get_echo_deadline(&self) -> Time {
        self.find_echo_due_time().map_or(Time::MAX, |time| time + SMALL_BACKLOG_TIMEOUT)
    }

    /// Precedes a change of the source. Returns whether its echo is late.
    pub(super) fn record_late_echo(&mut self, now: Time) -> bool {
        let Some(delay) = self.find_echo_due_time().map(|time| now - time) else { return false };
        // A lost answer stops the feed too, as the voter's failure would. Only a repetition differs.
        let is_lost = match self.find_live_source(now) {
            Some(_) => delay >= BACKLOG_TIMEOUT / 2,
            None => delay >= BLOCK_TIME && std::mem::replace(&mut self.has_lost_echo, true),
        };
        if is_lost {
            self.transfers.start_small_packets(now);
        }
        is_lost
    }
}

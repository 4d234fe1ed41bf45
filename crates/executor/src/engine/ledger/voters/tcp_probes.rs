//! Detects, without UDP, that a voter's host has stopped dropping packets.
//!
//! TCP repeats a lost segment only after a backoff, which can miss every interval in which the
//! voters run. A *TCP probe* is a connection that is closed as soon as the host answers. A queue or
//! a busy voter delays all of them alike, so only an answer after a lost one replaces a link.

use std::time::Duration;

use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{NodeIndex, Time};

use super::Voters;
use crate::engine::LedgerAction;
use crate::engine::ledger::timers::{CONNECT_ROUND_TRIPS, TCP_PROBE_PERIOD};

#[derive(Default)]
pub(super) struct TcpProbes {
    probe_at: Time,
    next_node: NodeIndex,
    /// For each voter, when the first probe since its last answer was sent.
    unanswered_since: [Option<Time>; VOTER_COUNT],
}

impl Voters {
    pub(super) fn get_tcp_probe_deadline(&self) -> Time {
        if self.is_renewal_late { self.tcp_probes.probe_at } else { Time::MAX }
    }

    /// The voters take turns, which bounds the load on each of them and on a slow link.
    pub(super) fn send_tcp_probe(&mut self, now: Time) {
        if now < self.get_tcp_probe_deadline() {
            return;
        }
        let node = self.tcp_probes.next_node;
        self.tcp_probes.next_node = (node + 1) % self.links.count_voters();
        self.tcp_probes.probe_at = now + TCP_PROBE_PERIOD;
        let is_due = self.is_link_overdue(node, self.transfers.uplink.get_round_trip(), now);
        let unanswered_since = &mut self.tcp_probes.unanswered_since[usize::from(node)];
        if is_due {
            unanswered_since.get_or_insert(now);
            self.actions.push_back(LedgerAction::SendTcpProbe { node, send_time: now });
        }
    }

    pub fn handle_tcp_answer(&mut self, node: NodeIndex, send_time: Time, now: Time) {
        let unanswered_since = self.tcp_probes.unanswered_since[usize::from(node)].take();
        if unanswered_since.is_some_and(|time| time < send_time)
            && self.is_link_overdue(node, now - send_time, now)
        {
            self.handle_resumed_voter(node, now);
        }
    }

    /// Whether a request or a connection attempt has had the time that `round_trip` explains.
    fn is_link_overdue(&self, node: NodeIndex, round_trip: Duration, now: Time) -> bool {
        let timeout = TCP_PROBE_PERIOD.max(round_trip * CONNECT_ROUND_TRIPS);
        self.links[node].find_request_time().is_some_and(|time| now >= time + timeout)
    }
}

//! Decides when an executor may ask the ledger to continue a group without its peer.
//!
//! An executor that receives nothing cannot tell whose fault that is. If the faulty one won the
//! compare-and-swap, the group would lose its healthy executor and then revert. So an executor asks
//! only after a quorum of the ledger has answered a ping that it sent after the silence began, and
//! a voter has echoed full-size packets. The more peers it has lost, the longer it lets them ask first.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Consistency, Location, Query, Separation, Time};

use super::StandbyContext;

/// A standby that lags this far counts as failed, although it makes progress.
pub(super) const MAX_LAG_PERIODS: u32 = 80;

/// After this many periods without its peer, an executor may ask.
const TIMEOUT_PERIODS: u32 = 10;
/// After delays that ended, the timeout is twice the longest, up to this much. A congested network
/// delays all peers alike, and a failover would only add a copy to it.
const MAX_TIMEOUT_PERIODS: u32 = 40;
/// TCP can stall for a whole round trip, so a stream with a longer one has longer timeouts.
const MAX_NEAR_ROUND_TRIP_PERIODS: u32 = MAX_TIMEOUT_PERIODS / 2;
/// A remembered delay shrinks by one period in this many.
const DELAY_DECAY_PERIODS: u32 = 16;
/// The ping leaves this much earlier, so that its round trip does not lengthen the pause.
const PING_LEAD_PERIODS: u32 = 4;
/// The timeouts of two executors that lose each other differ by up to two periods.
const TIE_PERIODS: u32 = 3;
const BLOCK_PERIODS: u32 = 16;
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// An echo takes 0.2 s in each direction of the slowest supported link.
const ECHO_INTERVAL: Duration = Duration::from_millis(500);

/// Whether this executor still reaches the ledger in both directions.
#[derive(Default)]
pub(super) struct LedgerPing {
    /// Request IDs increase, so they order pings and suspicions.
    required_id: RequestId,
    answered_id: RequestId,
    send_at: Time,
    /// A path that drops large packets passes a ping, but no stream and no checkpoint.
    echoed_id: RequestId,
    echo_at: Time,
    /// Whether `poll_answer` was called since the last `send_due_ping`.
    is_awaited: bool,
}

impl LedgerPing {
    /// Returns whether a ping and an echo were answered that left after the call that set `min_id`.
    pub fn poll_answer(
        &mut self,
        context: &mut StandbyContext<'_>,
        min_id: &mut Option<RequestId>,
    ) -> bool {
        let min_id = *min_id.get_or_insert_with(|| {
            self.required_id = context.voters.allocate_request_id();
            (self.send_at, self.echo_at) = (Time::ZERO, Time::ZERO);
            self.required_id
        });
        self.is_awaited = true;
        self.answered_id.min(self.echoed_id) >= min_id
    }

    /// The ping is a linearizable read, because a voter on the same host could answer any other.
    pub fn send_due_ping(&mut self, context: &mut StandbyContext<'_>) {
        // On a path that drops large packets, an echo blocks the connection of the feed for seconds.
        if !std::mem::take(&mut self.is_awaited) {
            return;
        }
        if self.answered_id < self.required_id && context.now >= self.send_at {
            self.send_at = context.now + PING_INTERVAL;
            let query = Query::Leases(Some(vec![context.lease]));
            context.voters.send_urgent(|id| LedgerRequest::Query {
                id,
                consistency: Consistency::Linearizable,
                query: query.clone(),
            });
        }
        if self.echoed_id < self.required_id && context.now >= self.echo_at {
            self.echo_at = context.now + ECHO_INTERVAL;
            context.voters.send_path_echo(context.now);
        }
    }

    /// The last echo may have been sent on another route.
    pub fn request_echo(&mut self) {
        self.echo_at = Time::ZERO;
    }

    pub fn record_echo(&mut self, id: RequestId) {
        self.echoed_id = self.echoed_id.max(id);
    }

    pub fn record_answer(&mut self, id: RequestId) {
        self.answered_id = self.answered_id.max(id);
    }
}

/// How many of its peers this executor has lost at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Isolation {
    /// It still receives from as many failure domains as it has lost.
    Unlikely,
    /// It has lost its only one.
    Possible,
    /// It has lost several, and the majority.
    Likely,
}

impl Isolation {
    /// The failure domains are the largest that separate this executor from any of its peers.
    pub fn from_peers<'a>(
        own: Location<'a>,
        peers: impl Iterator<Item = (Location<'a>, &'a PeerMonitor)> + Clone,
    ) -> Self {
        if !peers.clone().any(|(_, monitor)| monitor.is_suspecting()) {
            return Self::Unlikely;
        }
        let separations = peers.clone().map(|(peer, _)| own.get_separation(peer));
        let size = separations.max().unwrap_or(Separation::Process);
        let mut domains = BTreeMap::new();
        for (peer, monitor) in peers.filter(|&(peer, _)| own.get_separation(peer) == size) {
            *domains.entry(peer.get_domain(size)).or_insert(true) &= monitor.is_suspecting();
        }
        match domains.values().filter(|&&is_lost| is_lost).count() {
            1 if domains.len() == 1 => Self::Possible,
            lost_count if lost_count * 2 > domains.len() => Self::Likely,
            _ => Self::Unlikely,
        }
    }
}

/// The silence of the other end of one stream.
#[derive(Default)]
pub(super) struct PeerMonitor {
    silent_periods: u32,
    /// What remains of the stream's first round trip, in which no input is expected.
    uncounted_periods: u32,
    /// Two of the stream's round trips, or 0 up to `MAX_NEAR_ROUND_TRIP_PERIODS`.
    stall_periods: u32,
    /// The longest recent delay, times `DELAY_DECAY_PERIODS`.
    scaled_delay: u32,
    /// The peer uses this one, and the rules for yielding need both to time out together.
    peer_timeout_periods: u32,
    /// The stream has ended, so no later input counts.
    has_failed: bool,
    /// Set once the silence is suspicious.
    min_ping_id: Option<RequestId>,
    /// `silent_periods` when the ledger had answered that ping.
    answer_periods: Option<u32>,
}

impl PeerMonitor {
    /// For a live stream that starts now.
    pub fn from_round_trip(round_trip_periods: u32) -> Self {
        let uncounted_periods = round_trip_periods.min(MAX_LAG_PERIODS);
        let is_distant = round_trip_periods > MAX_NEAR_ROUND_TRIP_PERIODS;
        let stall_periods = if is_distant { 2 * uncounted_periods } else { 0 };
        let mut monitor = Self { uncounted_periods, stall_periods, ..Self::default() };
        monitor.record_delay(round_trip_periods);
        monitor
    }

    pub fn get_silent_periods(&self) -> u32 {
        self.silent_periods
    }

    pub fn is_suspecting(&self) -> bool {
        self.silent_periods + PING_LEAD_PERIODS >= self.get_timeout_periods()
    }

    pub fn get_timeout_periods(&self) -> u32 {
        let own_periods = 2 * self.scaled_delay / DELAY_DECAY_PERIODS;
        let stall_periods =
            self.stall_periods.max(self.peer_timeout_periods).min(2 * MAX_LAG_PERIODS);
        own_periods.clamp(TIMEOUT_PERIODS, MAX_TIMEOUT_PERIODS).max(stall_periods)
    }

    /// Returns the lag at which the peer counts as failed.
    pub fn get_max_lag_periods(&self) -> u32 {
        MAX_LAG_PERIODS + self.stall_periods
    }

    pub fn record_delay(&mut self, period_count: u32) {
        let period_count = period_count.min(MAX_TIMEOUT_PERIODS / 2);
        self.scaled_delay = self.scaled_delay.max(period_count * DELAY_DECAY_PERIODS);
    }

    pub fn count_period(&mut self) {
        match self.uncounted_periods.checked_sub(1).filter(|_| !self.has_failed) {
            Some(period_count) => self.uncounted_periods = period_count,
            None => self.silent_periods += 1,
        }
        self.scaled_delay = self.scaled_delay.saturating_sub(1);
    }

    /// `peer_silent_periods` is how long the peer itself had received nothing. A peer that sends
    /// but does not receive is as silent as one that does neither.
    pub fn record_input(&mut self, peer_silent_periods: u32, peer_timeout_periods: u32) {
        if !self.has_failed {
            self.record_delay(self.silent_periods.saturating_sub(peer_silent_periods));
            self.peer_timeout_periods = peer_timeout_periods;
            self.silent_periods = self.silent_periods.min(peer_silent_periods);
            self.min_ping_id = self.min_ping_id.filter(|_| self.is_suspecting());
            self.answer_periods = (self.min_ping_id.and(self.answer_periods))
                .map(|period_count| period_count.min(self.silent_periods));
        }
    }

    pub fn record_failure(&mut self) {
        (self.has_failed, self.scaled_delay, self.peer_timeout_periods) = (true, 0, 0);
        self.stall_periods = 0;
        self.silent_periods = self.silent_periods.max(TIMEOUT_PERIODS);
    }

    /// Returns whether this executor may now ask to continue without the peer.
    /// `has_client_contact` says that a client of the group has just reported to this standby.
    pub fn poll_timeout(
        &mut self,
        context: &mut StandbyContext<'_>,
        ping: &mut LedgerPing,
        isolation: Isolation,
        has_client_contact: bool,
    ) -> bool {
        if !self.is_suspecting() || !ping.poll_answer(context, &mut self.min_ping_id) {
            return false;
        }
        // The delay starts only now, because without the ledger the peer could not ask either.
        let answer_periods = *self.answer_periods.get_or_insert(self.silent_periods);
        let delay_periods = match isolation {
            Isolation::Likely => BLOCK_PERIODS,
            // A reset arrived over the network, so it is no sign of isolation.
            Isolation::Possible if self.has_failed => 0,
            Isolation::Possible if has_client_contact => TIE_PERIODS,
            Isolation::Possible => 2 * TIE_PERIODS,
            Isolation::Unlikely => 0,
        };
        self.silent_periods >= self.get_timeout_periods().max(answer_periods) + delay_periods
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Parses `ADDRESS` or `ZONE/ADDRESS`.
    fn parse_location(text: &str) -> Location<'_> {
        let (zone, address) = text.split_once('/').unzip();
        Location { region: None, zone, address: address.unwrap_or(text) }
    }

    /// Each peer is its location and whether it is silent. This executor is on host `a` in zone `x`.
    fn classify_peers(peers: &[(&str, bool)]) -> Isolation {
        let create_monitor = |is_silent| PeerMonitor {
            silent_periods: u32::from(is_silent) * TIMEOUT_PERIODS,
            ..PeerMonitor::default()
        };
        let monitors: Vec<_> = peers.iter().map(|peer| create_monitor(peer.1)).collect();
        let locations = peers.iter().map(|peer| parse_location(peer.0));
        Isolation::from_peers(parse_location("x/a:0"), locations.zip(&monitors))
    }

    #[test]
    fn counts_another_host_once_and_executors_only_on_a_single_host() {
        use Isolation::*;
        let cases: [(&[_], _); 9] = [
            (&[("y/b:1", true), ("y/c:1", true), ("z/d:1", false)], Unlikely),
            (&[("y/b:1", true), ("z/c:1", true), ("x/d:1", false), ("x/e:1", false)], Likely),
            (&[("b:1", true), ("b:2", true), ("c:1", false)], Unlikely),
            (&[("b:1", true), ("b:2", false)], Unlikely),
            (&[("b:1", true), ("b:2", true)], Possible),
            (&[("b:1", true), ("c:1", true), ("a:1", false), ("a:2", false)], Likely),
            (&[("a:1", true), ("a:1", true)], Possible),
            (&[("a:1", true), ("a:2", true)], Likely),
            (&[("a:1", true), ("a:2", true), ("a:3", false), ("a:4", false)], Unlikely),
        ];
        for (peers, expected) in cases {
            assert_eq!(classify_peers(peers), expected, "{peers:?}");
        }
    }
}

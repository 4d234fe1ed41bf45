//! The state of the connection to each voter, and when it is probed or replaced.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Height, NodeIndex, NodeRole, NodeStatus, Time};

use super::path_echo::PendingEcho;
use crate::engine::ledger::timers::{
    CONNECT_ROUND_TRIPS, FEED_TIMEOUT, LINK_TIMEOUT, MAX_CONNECT_DOUBLINGS, MAX_RUN_INTERVAL,
    MAX_TIMEOUT_DOUBLINGS, PROBE_PERIOD, RETAINED_LINK_DOUBLINGS,
};

/// A voter lags if it is more than this far behind a height that another had reported earlier.
const MAX_LAG_BLOCKS: u64 = 2;
/// The links that get a longer timeout after a backlog has timed out.
const RETAINED_LINK_COUNT: usize = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    /// The nonce of the voter's `Hello`, while the link is established.
    pub nonce: Option<[u8; 16]>,
    /// The start of the connection attempt or of the status request that is unanswered.
    pending_since: Option<Time>,
    /// When the unanswered status request left, and the greatest height that was known then.
    pub status_request: Option<(Time, Height)>,
    /// When the last answered status request left.
    pub answered_time: Time,
    timeout_count: u32,
    /// The connection attempts that have timed out since the last one that succeeded.
    connect_timeout_count: u32,
    pub is_lagging: bool,
    /// The link was slow or silent while the feed worked.
    pub avoid_until: Time,
    /// An upload timed out, so other voters are preferred until this time. A status cannot show that
    /// the path has recovered, because it may drop only large packets.
    pub upload_retry_at: Time,
    /// The voter is a follower that knows a leader.
    pub can_relay: bool,
    pub round_trip: Option<Duration>,
    /// The voter refused the feed, and is not asked again before this time.
    pub feed_retry_at: Time,
    /// When the voter last became the feed's source.
    pub follow_time: Option<Time>,
    /// That of the last `SetSegmentLimit` on this connection.
    pub has_segment_limit: bool,
    pub echo: Option<PendingEcho>,
}

impl Link {
    pub fn is_unanswered(&self) -> bool {
        self.pending_since.is_some() || self.nonce.is_none()
    }

    /// Returns when the unanswered status request or connection attempt began.
    pub fn find_request_time(&self) -> Option<Time> {
        self.status_request.map(|(time, _)| time).or(self.pending_since)
    }

    /// Whether the voter lags, or has yet to answer a request that long preceded `request_time`.
    pub fn is_faulty(&self, request_time: Time) -> bool {
        self.is_lagging
            || self.status_request.is_some_and(|(time, _)| time + FEED_TIMEOUT <= request_time)
    }
}

/// What a link needs when the voters are probed.
pub(super) enum ProbeStep {
    Wait,
    RequestStatus,
    Connect,
    ReplaceAfterTimeout,
}

pub(super) struct Links {
    links: Vec<Link>,
    /// The greatest height in a status.
    pub known_height: Height,
    /// The shortest among the established links, at the last status.
    min_round_trip: Option<Duration>,
    /// The last result of `select_next`.
    last_selected: NodeIndex,
    run_time: Time,
    /// No link times out before this time.
    pub grace_until: Time,
}

impl Index<NodeIndex> for Links {
    type Output = Link;

    fn index(&self, node: NodeIndex) -> &Link {
        &self.links[usize::from(node)]
    }
}

impl IndexMut<NodeIndex> for Links {
    fn index_mut(&mut self, node: NodeIndex) -> &mut Link {
        &mut self.links[usize::from(node)]
    }
}

impl Links {
    pub fn new(voter_count: usize) -> Self {
        Self {
            links: vec![Link::default(); voter_count],
            known_height: Height::ZERO,
            min_round_trip: None,
            last_selected: 0,
            run_time: Time::ZERO,
            grace_until: Time::ZERO,
        }
    }

    pub fn count_voters(&self) -> NodeIndex {
        self.links.len() as NodeIndex
    }

    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.links.iter()
    }

    /// The usable voters take turns, because an idle link may have failed silently.
    pub fn select_next(
        &mut self,
        is_usable: impl Fn(NodeIndex, &Link) -> bool,
    ) -> Option<NodeIndex> {
        let voter_count = self.count_voters();
        let mut nodes = (1..=voter_count).map(|offset| (self.last_selected + offset) % voter_count);
        self.last_selected = nodes.find(|&node| is_usable(node, &self[node]))?;
        Some(self.last_selected)
    }

    /// Precedes each run of the timers.
    pub fn detect_pause(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.run_time, now) > MAX_RUN_INTERVAL {
            self.grace_until = now + PROBE_PERIOD;
        }
    }

    /// All links may be waiting behind a backlog, and a new one would take two more round trips.
    /// The others keep their short timeouts, in case the established ones are dead.
    pub fn retain_established(&mut self, source: Option<NodeIndex>) {
        let established = ((0..).zip(&mut self.links))
            .filter(|(node, link)| link.nonce.is_some() && Some(*node) != source);
        for (_, link) in established.take(RETAINED_LINK_COUNT) {
            link.timeout_count = link.timeout_count.max(RETAINED_LINK_DOUBLINGS);
        }
    }

    /// `last_round_trip` is that of the transfers. A link's own is a minimum, which misses a path
    /// that has become longer. `datagram_round_trip` is known without any connection.
    pub fn poll_probe(
        &mut self,
        node: NodeIndex,
        (last_round_trip, datagram_round_trip): (Duration, Duration),
        now: Time,
    ) -> ProbeStep {
        let link = &mut self.links[usize::from(node)];
        let Some(pending_since) = link.pending_since else {
            return if link.nonce.is_some() {
                ProbeStep::RequestStatus
            } else {
                ProbeStep::Connect
            };
        };
        let timeout = match (link.nonce, self.min_round_trip) {
            (Some(_), _) => LINK_TIMEOUT * (1 << link.timeout_count) + last_round_trip,
            (None, None) => LINK_TIMEOUT * (1 << link.connect_timeout_count),
            (None, Some(round_trip)) => (round_trip.max(last_round_trip) * CONNECT_ROUND_TRIPS)
                .clamp(LINK_TIMEOUT, LINK_TIMEOUT * (1 << MAX_CONNECT_DOUBLINGS) + round_trip),
        };
        // An answer may wait for one round trip behind a retransmission.
        let round_trip_count = if link.nonce.is_some() { 2 } else { CONNECT_ROUND_TRIPS };
        let timeout = timeout.max(datagram_round_trip * round_trip_count);
        if now < self.grace_until.max(pending_since + timeout) {
            return ProbeStep::Wait;
        }
        let (count, max_count) = match link.nonce {
            Some(_) => (&mut link.timeout_count, MAX_TIMEOUT_DOUBLINGS),
            None => (&mut link.connect_timeout_count, MAX_CONNECT_DOUBLINGS),
        };
        *count = max_count.min(*count + 1);
        ProbeStep::ReplaceAfterTimeout
    }

    pub fn record_connect_attempt(&mut self, node: NodeIndex, now: Time) {
        self[node].pending_since = Some(now);
    }

    pub fn record_connection(&mut self, node: NodeIndex, nonce: [u8; 16]) {
        (self[node].nonce, self[node].connect_timeout_count) = (Some(nonce), 0);
    }

    pub fn record_disconnection(&mut self, node: NodeIndex) {
        let link = &mut self[node];
        *link = Link {
            timeout_count: link.timeout_count,
            connect_timeout_count: link.connect_timeout_count,
            avoid_until: link.avoid_until,
            upload_retry_at: link.upload_retry_at,
            ..Link::default()
        };
    }

    pub fn record_status_request(&mut self, node: NodeIndex, now: Time) {
        let link = &mut self.links[usize::from(node)];
        (link.pending_since, link.status_request) = (Some(now), Some((now, self.known_height)));
    }

    /// Returns when the status was requested, and whether it took far longer than a round trip.
    pub fn record_status(
        &mut self,
        node: NodeIndex,
        status: &NodeStatus,
        now: Time,
    ) -> (Time, bool) {
        self.known_height = self.known_height.max(status.height);
        let link = &mut self[node];
        link.can_relay = status.role == NodeRole::Follower && status.leader.is_some();
        link.pending_since = None;
        let Some((request_time, known_height)) = link.status_request.take() else {
            return (now, false);
        };
        link.answered_time = request_time;
        // `known_height` precedes the request, so no delay of the link can look like a lag.
        link.is_lagging = status.height + MAX_LAG_BLOCKS < known_height;
        let round_trip = link.round_trip.unwrap_or(Duration::MAX).min(now - request_time);
        link.round_trip = Some(round_trip);
        self.min_round_trip = self.links.iter().filter_map(|link| link.round_trip).min();
        (request_time, now - request_time > round_trip + BLOCK_TIME)
    }

    /// `source` has delivered a block of the feed.
    pub fn record_block(&mut self, source: NodeIndex, now: Time) {
        // A link that has answered since would otherwise keep the timeout of a past outage.
        let is_answered = |link: &&mut Link| link.nonce.is_some() && link.pending_since.is_none();
        self.links.iter_mut().filter(is_answered).for_each(|link| link.timeout_count = 0);
        let link = &mut self[source];
        link.timeout_count = 0;
        // The link works, so a status request that waits behind blocks gets more time.
        link.pending_since = link.pending_since.map(|_| now);
    }
}

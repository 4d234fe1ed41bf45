//! The links to the voters: finding the leader, and keeping the feed running on some voter.
//!
//! In steady state the feed comes from the leader, and nothing else is sent. Otherwise all voters
//! are asked for their status every `PROBE_PERIOD`, and the follower that supplies the feed
//! forwards demand and commits. Grants and commits cross the link to the feed's source, and a
//! link to one other voter stays open so that renewals can bypass them. While the lease's renewal
//! is late, each one goes through every voter, because any single path may be the faulty one.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{
    Consistency, Error, Height, LeaseId, NodeIndex, NodeRole, NodeStatus, Query, SignaturePurpose,
    SigningKey, Time,
};

use super::loader::Loader;
use super::uplink::{Uplink, UploadClass, UploadPriority};
use crate::engine::LedgerAction;

const PROBE_PERIOD: Duration = Duration::from_millis(200);
/// Applies at the normal block rate. Slower blocks lengthen the feed's timeout by their excess.
const FEED_TIMEOUT: Duration = BLOCK_TIME.saturating_mul(2);
const MAX_FEED_TIMEOUT: Duration = Duration::from_secs(6);
/// Replaces `PROBE_PERIOD` while the feed delivers blocks, because probes load a slow link.
const LIVE_PROBE_PERIOD: Duration = FEED_TIMEOUT;
/// A voter lags if it is more than this far behind a height that another had reported earlier.
const MAX_LAG_BLOCKS: u64 = 2;
/// A working follower stays the route until the leader's link has been prompt for this long.
const AVOIDANCE_TIME: Duration = Duration::from_secs(10);
/// After a transfer timed out, all links use small packets for this long, because the path may drop
/// larger ones silently.
const SMALL_PACKET_TIME: Duration = Duration::from_secs(60);
/// A voter whose upload timed out is not refused as the source once the feed has been silent this long.
const MAX_REROUTE_TIME: Duration = Duration::from_secs(2);
/// Lets another voter supply the blocks that this one no longer has.
const FEED_RETRY_DELAY: Duration = Duration::from_millis(300);
/// A silent link is replaced, because TCP's own retransmissions back off beyond a lease. An
/// established one also gets the last round trip.
const LINK_TIMEOUT: Duration = Duration::from_millis(1200);
/// Any message on a very slow link looks like silence, so the timeout of an established link doubles
/// up to this many times until it delivers something.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// After a backlog has timed out, this many links get a timeout of 4.8 s.
const RETAINED_LINK_COUNT: usize = 2;
const RETAINED_LINK_DOUBLINGS: u32 = 2;
/// A longer time between two runs of the timers is a pause of this process. The links then get
/// `PROBE_PERIOD` to deliver the answers that arrived meanwhile.
const MAX_RUN_INTERVAL: Duration = Duration::from_secs(1);
/// A connection attempt takes those of TCP, TLS and `Hello`, and may need a name lookup.
const CONNECT_ROUND_TRIPS: u32 = 5;
/// Until a round trip has been measured, the timeout of an attempt doubles up to this many times.
const MAX_CONNECT_DOUBLINGS: u32 = 2;
/// A follower may hear the leader and not reach it. While a renewal is overdue, each follower gets
/// this long to forward one.
const FORWARD_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Default)]
struct Link {
    /// The nonce of the voter's `Hello`, while the link is established.
    nonce: Option<[u8; 16]>,
    /// The start of the connection attempt or of the status request that is unanswered.
    pending_since: Option<Time>,
    /// When the unanswered status request left, and the greatest height that was known then.
    status_request: Option<(Time, Height)>,
    timeout_count: u32,
    /// The connection attempts that have timed out since the last one that succeeded.
    connect_timeout_count: u32,
    is_lagging: bool,
    /// The link was slow or silent while the feed worked.
    avoid_until: Time,
    /// An upload timed out, so other voters are preferred until this time. A status cannot show that
    /// the path has recovered, because it may drop only large packets.
    upload_retry_at: Time,
    /// The voter is a follower that knows a leader.
    can_relay: bool,
    round_trip: Option<Duration>,
    /// The voter refused the feed, and is not asked again before this time.
    feed_retry_at: Time,
    /// When the voter last became the feed's source.
    follow_time: Option<Time>,
    /// That of the last `SetSegmentLimit` on this connection.
    has_segment_limit: bool,
}

struct LeaseFeed {
    lease: LeaseId,
    /// The last block that was received.
    height: Height,
    /// The voter and the request that deliver it.
    source: Option<(NodeIndex, RequestId)>,
    /// The last block's arrival, or the last change of the source.
    progress_time: Time,
    /// The request that asks whether the lease is live, after a voter refused the feed.
    query_id: Option<RequestId>,
    /// The last block's arrival, and the times between the last arrivals.
    block_time: Time,
    block_gaps: [Duration; 3],
}

impl LeaseFeed {
    /// Returns when the source counts as silent. The median ignores one outage or one delayed block.
    fn get_deadline(&self) -> Time {
        let mut gaps = self.block_gaps;
        gaps.sort_unstable();
        self.progress_time + (gaps[1] + BLOCK_TIME).clamp(FEED_TIMEOUT, MAX_FEED_TIMEOUT)
    }
}

pub(in crate::engine) struct Voters {
    links: Vec<Link>,
    key: SigningKey,
    /// If there is a feed, the leader is its source, which entitles the link to commit.
    leader: Option<NodeIndex>,
    /// The greatest term in which a voter has claimed to lead.
    term: u64,
    feed: Option<LeaseFeed>,
    is_renewal_overdue: bool,
    is_renewal_late: bool,
    /// The greatest height in a status.
    known_height: Height,
    /// `known_height` when the feed last resumed on a new source after missing several blocks.
    route_height: Height,
    /// The shortest among the established links, at the last status.
    min_round_trip: Option<Duration>,
    last_bypass: NodeIndex,
    probe_at: Time,
    run_time: Time,
    /// No link times out before this time.
    grace_until: Time,
    last_request_id: RequestId,
    actions: VecDeque<LedgerAction>,
    pub small_packets_until: Time,
    pub loader: Loader,
    pub uplink: Uplink,
}

impl Voters {
    pub fn new(voter_count: usize, key: SigningKey) -> Self {
        Self {
            links: vec![Link::default(); voter_count],
            key,
            leader: None,
            term: 0,
            feed: None,
            is_renewal_overdue: false,
            is_renewal_late: false,
            known_height: Height::ZERO,
            route_height: Height::ZERO,
            min_round_trip: None,
            last_bypass: 0,
            probe_at: Time::ZERO,
            run_time: Time::ZERO,
            grace_until: Time::ZERO,
            last_request_id: 0,
            actions: VecDeque::new(),
            small_packets_until: Time::ZERO,
            loader: Loader::default(),
            uplink: Uplink::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<LedgerAction> {
        self.actions.pop_front()
    }

    pub fn allocate_request_id(&mut self) -> RequestId {
        self.last_request_id += 1;
        self.last_request_id
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Returns the leader, or else the follower that can forward to it.
    fn find_route(&self) -> Option<NodeIndex> {
        self.leader.or_else(|| self.find_source())
    }

    fn find_source(&self) -> Option<NodeIndex> {
        Some(self.feed.as_ref()?.source?.0)
    }

    /// Whether the block at `height` precedes the route, so that no upload on it could meet the block.
    pub fn is_before_route(&self, height: Height) -> bool {
        height <= self.route_height
    }

    pub fn get_leader_round_trip(&self) -> Duration {
        let round_trip =
            self.find_route().and_then(|node| self.links[usize::from(node)].round_trip);
        // A follower's own round trip to the leader is assumed to be as long.
        round_trip.unwrap_or_default() * if self.has_leader() { 1 } else { 2 }
    }

    /// Drops the request if there is no route. Its sender repeats it when one is found.
    pub fn send_to_leader(&mut self, request: LedgerRequest) {
        if let Some(node) = self.find_route() {
            self.send_request(node, request);
        }
    }

    /// Whether `send_to_any` has a route.
    pub fn has_relay(&self) -> bool {
        self.has_leader() || self.links.iter().any(|link| link.can_relay)
    }

    /// As `send_to_leader`, also without a feed. The followers then take turns.
    pub fn send_to_any(&mut self, request: LedgerRequest) {
        if let Some(node) = self.leader.or_else(|| self.find_next_voter(|_, link| link.can_relay)) {
            self.last_bypass = node;
            self.send_request(node, request);
        }
    }

    /// Drops the commit if there is no route, as `send_to_leader` does.
    pub fn send_commit(&mut self, id: RequestId, encoding: Bytes, class: UploadClass, now: Time) {
        let is_renewal = class.priority == UploadPriority::Renewal;
        if is_renewal {
            let copy_count = if self.is_renewal_late { self.count_bypasses() } else { 1 };
            for _ in 0..copy_count {
                let transaction = encoding.clone();
                self.bypass_bulk_data(|id| LedgerRequest::Commit { id, transaction, is_renewal });
            }
        }
        let Some(node) = self.find_source() else { return };
        match self.uplink.push_commit(id, encoding, class, now) {
            Some(request) => self.send_request(node, request),
            None => self.continue_transfers(now),
        }
    }

    /// As `send_to_leader`, for a small request that any voter can answer, and that may be repeated.
    pub fn send_urgent(&mut self, create_request: impl Fn(RequestId) -> LedgerRequest) {
        self.bypass_bulk_data(&create_request);
        let request = create_request(self.allocate_request_id());
        self.send_to_leader(request);
    }

    /// Sends a request on every established link but the feed's, which has the backlog.
    pub fn send_to_bypasses(&mut self, create_request: impl Fn(RequestId) -> LedgerRequest) {
        for _ in 0..self.count_bypasses() {
            self.bypass_bulk_data(&create_request);
        }
    }

    /// Sends a copy of a request through another voter if bulk data is ahead of the original, or the
    /// renewal is late. The link may have become much slower, and TCP cannot overtake earlier data.
    fn bypass_bulk_data(&mut self, create_request: impl FnOnce(RequestId) -> LedgerRequest) {
        // The voters take turns, because an idle link may have failed silently.
        if (self.is_renewal_late || self.uplink.has_bulk_data() || self.loader.has_backlog())
            && let Some(node) = self.find_bypass()
        {
            self.last_bypass = node;
            let request = create_request(self.allocate_request_id());
            self.send_request(node, request);
        }
    }

    /// Returns the next voter with an established link, other than the feed's source.
    fn find_bypass(&self) -> Option<NodeIndex> {
        self.find_next_voter(|node, link| link.nonce.is_some() && Some(node) != self.find_source())
    }

    fn count_bypasses(&self) -> usize {
        let link_count = self.links.iter().filter(|link| link.nonce.is_some()).count();
        link_count - usize::from(self.find_source().is_some())
    }

    fn find_next_voter(&self, is_usable: impl Fn(NodeIndex, &Link) -> bool) -> Option<NodeIndex> {
        let voter_count = self.links.len() as NodeIndex;
        let mut nodes = (1..=voter_count).map(|offset| (self.last_bypass + offset) % voter_count);
        nodes.find(|&node| is_usable(node, &self.links[usize::from(node)]))
    }

    /// Returns the feed's source, if that has recently delivered a block or was just chosen.
    fn find_live_source(&self, now: Time) -> Option<NodeIndex> {
        let feed = self.feed.as_ref().filter(|feed| now < feed.get_deadline())?;
        Some(feed.source?.0)
    }

    /// Sends and requests as much bulk data as the windows allow.
    pub fn continue_transfers(&mut self, now: Time) {
        let Some(&LeaseFeed { source: Some((node, _)), height, .. }) = self.feed.as_ref() else {
            return;
        };
        let is_enabled = now < self.small_packets_until;
        let link = &mut self.links[usize::from(node)];
        if std::mem::replace(&mut link.has_segment_limit, is_enabled) != is_enabled {
            self.send_request(node, LedgerRequest::SetSegmentLimit { is_enabled });
        }
        let round_trip = self.uplink.get_round_trip();
        while let Some(ranges) = self.loader.poll_request(self.last_request_id + 1, round_trip, now)
        {
            let id = self.allocate_request_id();
            self.send_request(node, LedgerRequest::ReadGrants { id, min_height: height, ranges });
        }
        while let Some(request) = self.uplink.poll_request(now) {
            self.send_request(node, request);
        }
    }

    /// Returns whether the whole commit has now arrived.
    pub fn handle_received(&mut self, node: NodeIndex, id: RequestId, now: Time) -> bool {
        if self.find_source() != Some(node) {
            return false;
        }
        let is_complete = self.uplink.handle_received(id, now);
        self.continue_transfers(now);
        is_complete
    }

    pub fn send_request(&mut self, node: NodeIndex, request: LedgerRequest) {
        self.actions.push_back(LedgerAction::Send(node, request));
    }

    pub fn forget_leader(&mut self, node: NodeIndex) {
        self.leader.take_if(|leader| *leader == node);
    }

    pub fn get_deadline(&self) -> Time {
        self.get_probe_deadline().min(self.get_backlog_deadline())
    }

    fn get_backlog_deadline(&self) -> Time {
        let deadline = self.loader.get_deadline().min(self.uplink.get_deadline());
        self.find_source().map_or(Time::MAX, |_| deadline.max(self.grace_until))
    }

    fn get_probe_deadline(&self) -> Time {
        let Some(feed @ &LeaseFeed { source: Some((source, _)), .. }) = self.feed.as_ref() else {
            return self.probe_at;
        };
        let is_steady = self.has_leader()
            && !self.is_renewal_late
            && self.links[usize::from(source)].status_request.is_none();
        let live_at = match self.find_bypass() {
            None => Time::ZERO,
            Some(_) if is_steady => Time::MAX,
            Some(_) => self.probe_at + (LIVE_PROBE_PERIOD - PROBE_PERIOD),
        };
        self.probe_at.max(live_at.min(feed.get_deadline()))
    }

    pub fn run_timers(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.run_time, now) > MAX_RUN_INTERVAL {
            self.grace_until = now + PROBE_PERIOD;
        }
        if let Some(node) = self.find_source().filter(|_| now >= self.get_backlog_deadline()) {
            self.record_late_upload(now);
            self.replace_link(node, now);
            // All links may be waiting behind that backlog, and a new one would take two more round
            // trips. The others keep their short timeouts, in case the established ones are dead.
            let established = self.links.iter_mut().filter(|link| link.nonce.is_some());
            for link in established.take(RETAINED_LINK_COUNT) {
                link.timeout_count = link.timeout_count.max(RETAINED_LINK_DOUBLINGS);
            }
        }
        if now < self.get_probe_deadline() {
            return;
        }
        self.probe_at = now + PROBE_PERIOD;
        for node in 0..self.links.len() as NodeIndex {
            let link = self.links[usize::from(node)];
            match link.pending_since {
                Some(since) if now < self.grace_until.max(since + self.get_timeout(&link)) => {}
                Some(_) => {
                    self.avoid_voter(node, now);
                    let link = &mut self.links[usize::from(node)];
                    let (count, max_count) = match link.nonce {
                        Some(_) => (&mut link.timeout_count, MAX_TIMEOUT_DOUBLINGS),
                        None => (&mut link.connect_timeout_count, MAX_CONNECT_DOUBLINGS),
                    };
                    *count = max_count.min(*count + 1);
                    self.replace_link(node, now);
                }
                None if link.nonce.is_some() => self.request_status(node, now),
                None => self.replace_link(node, now),
            }
        }
    }

    fn get_timeout(&self, link: &Link) -> Duration {
        // A link's own `round_trip` is a minimum, which misses a path that has become longer.
        let last_round_trip = self.uplink.get_round_trip();
        match (link.nonce, self.min_round_trip) {
            (Some(_), _) => LINK_TIMEOUT * (1 << link.timeout_count) + last_round_trip,
            (None, None) => LINK_TIMEOUT * (1 << link.connect_timeout_count),
            (None, Some(round_trip)) => (round_trip.max(last_round_trip) * CONNECT_ROUND_TRIPS)
                .clamp(LINK_TIMEOUT, LINK_TIMEOUT * (1 << MAX_CONNECT_DOUBLINGS) + round_trip),
        }
    }

    /// Without a working feed, the fault may be this executor's or the whole ledger's.
    fn avoid_voter(&mut self, node: NodeIndex, now: Time) {
        if self.find_live_source(now).is_some() {
            self.links[usize::from(node)].avoid_until = now + AVOIDANCE_TIME;
        }
    }

    /// Precedes a change of the source. Without a working feed, the fault is not the upload's.
    fn record_late_upload(&mut self, now: Time) {
        if let Some(source) =
            self.find_live_source(now).filter(|_| self.uplink.has_late_bulk_data(now))
        {
            self.links[usize::from(source)].upload_retry_at = now + AVOIDANCE_TIME;
            self.start_small_packets(now);
        }
    }

    /// The next `continue_transfers` asks the feed's source for them too.
    pub fn start_small_packets(&mut self, now: Time) {
        self.small_packets_until = now + SMALL_PACKET_TIME;
    }

    /// Whether an upload to `node` has timed out more recently than any to some current follower.
    fn has_better_upload_route(&self, node: NodeIndex, now: Time) -> bool {
        let retry_at = self.links[usize::from(node)].upload_retry_at;
        let is_better = |it: &Link| it.can_relay && !it.is_lagging && it.upload_retry_at < retry_at;
        now < retry_at
            && !self.is_renewal_overdue
            && self.feed.as_ref().is_some_and(|feed| now < feed.progress_time + MAX_REROUTE_TIME)
            && self.links.iter().any(is_better)
    }

    fn replace_link(&mut self, node: NodeIndex, now: Time) {
        self.handle_disconnected(node);
        self.links[usize::from(node)].pending_since = Some(now);
        self.actions.push_back(LedgerAction::Connect(node));
    }

    fn request_status(&mut self, node: NodeIndex, now: Time) {
        let link = &mut self.links[usize::from(node)];
        (link.pending_since, link.status_request) = (Some(now), Some((now, self.known_height)));
        let id = self.allocate_request_id();
        self.send_request(node, LedgerRequest::Status { id });
    }

    pub fn handle_connected(&mut self, node: NodeIndex, nonce: [u8; 16], now: Time) {
        let link = &mut self.links[usize::from(node)];
        (link.nonce, link.connect_timeout_count) = (Some(nonce), 0);
        self.request_status(node, now);
    }

    pub fn handle_disconnected(&mut self, node: NodeIndex) {
        let link = &mut self.links[usize::from(node)];
        *link = Link {
            timeout_count: link.timeout_count,
            connect_timeout_count: link.connect_timeout_count,
            avoid_until: link.avoid_until,
            upload_retry_at: link.upload_retry_at,
            ..Link::default()
        };
        self.forget_leader(node);
        if let Some(feed) = &mut self.feed {
            feed.source.take_if(|source| source.0 == node);
        }
    }

    /// Returns whether the node is a new route, which has not received the requests in flight.
    pub fn handle_status(&mut self, node: NodeIndex, status: &NodeStatus, now: Time) -> bool {
        let request_time = self.record_status(node, status, now);
        if self.find_source() != Some(node) && self.has_better_upload_route(node, now) {
            return false;
        }
        let link = self.links[usize::from(node)];
        let can_serve = self.feed.is_none() || now >= link.feed_retry_at;
        if status.role == NodeRole::Leader && status.term >= self.term && can_serve {
            // Each return to a lossy link would stall the feed and the commits again.
            let has_working_follower = self.find_live_source(now).is_some_and(|source| {
                source != node && !self.is_faulty(source, request_time) && !self.is_renewal_overdue
            });
            let prefers_follower = now < link.avoid_until || self.uplink.has_slow_upload();
            if status.term == self.term && prefers_follower && has_working_follower {
                return false;
            }
            let is_new = self.leader != Some(node) || status.term > self.term;
            (self.leader, self.term) = (Some(node), status.term);
            self.follow_voter(node, now);
            return is_new;
        }
        self.forget_leader(node);
        if can_serve && self.is_better_follower(node, status, request_time, now) {
            self.leader = None;
            let is_new = self.find_route() != Some(node);
            self.follow_voter(node, now);
            return is_new;
        }
        false
    }

    /// Returns when the status was requested.
    fn record_status(&mut self, node: NodeIndex, status: &NodeStatus, now: Time) -> Time {
        self.known_height = self.known_height.max(status.height);
        let link = &mut self.links[usize::from(node)];
        link.can_relay = status.role == NodeRole::Follower && status.leader.is_some();
        link.pending_since = None;
        let Some((request_time, known_height)) = link.status_request.take() else { return now };
        // `known_height` precedes the request, so no delay of the link can look like a lag.
        link.is_lagging = status.height + MAX_LAG_BLOCKS < known_height;
        let round_trip = link.round_trip.unwrap_or(Duration::MAX).min(now - request_time);
        link.round_trip = Some(round_trip);
        self.min_round_trip = self.links.iter().filter_map(|link| link.round_trip).min();
        if now - request_time > round_trip + BLOCK_TIME {
            self.avoid_voter(node, now);
        }
        request_time
    }

    /// Whether `source` lags, or has yet to answer a request that long preceded `request_time`.
    fn is_faulty(&self, source: NodeIndex, request_time: Time) -> bool {
        let link = &self.links[usize::from(source)];
        link.is_lagging
            || link.status_request.is_some_and(|(time, _)| time + FEED_TIMEOUT <= request_time)
    }

    /// Whether `node` should replace a source that supplies no current blocks, receives no requests
    /// or forwards no renewal.
    fn is_better_follower(
        &self,
        node: NodeIndex,
        status: &NodeStatus,
        request_time: Time,
        now: Time,
    ) -> bool {
        let Some(feed) = &self.feed else { return false };
        let is_current = !self.links[usize::from(node)].is_lagging && status.height >= feed.height;
        let Some(source) = self.find_live_source(now) else {
            let is_rerouting =
                feed.source.is_none() && self.links.iter().any(|link| now < link.upload_retry_at);
            return status.height > feed.height
                || (is_rerouting && is_current && status.leader.is_some());
        };
        if !is_current || status.leader.is_none() {
            return false;
        }
        let is_followed_within = |node: NodeIndex, duration| {
            self.links[usize::from(node)].follow_time.is_some_and(|time| now < time + duration)
        };
        self.is_faulty(source, request_time)
            || (self.is_renewal_overdue
                && !self.has_leader()
                && !is_followed_within(source, FORWARD_TIMEOUT)
                && !is_followed_within(node, FORWARD_TIMEOUT * (self.links.len() as u32 - 1)))
    }

    /// Whether bulk data is unconfirmed and the feed has stopped, as when the link has just become slow.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.uplink.has_bulk_data() && self.find_live_source(now).is_none()
    }

    pub fn set_renewal_late(&mut self, is_late: bool) {
        self.is_renewal_late = is_late;
    }

    pub fn set_renewal_overdue(&mut self, is_overdue: bool) {
        self.is_renewal_overdue = is_overdue;
    }

    pub fn start_feed(&mut self, lease: LeaseId, height: Height, now: Time) {
        self.feed = Some(LeaseFeed {
            lease,
            height,
            source: None,
            progress_time: now,
            query_id: None,
            block_gaps: [BLOCK_TIME; 3],
            block_time: now,
        });
        if let Some(leader) = self.leader {
            self.follow_voter(leader, now);
        }
    }

    pub fn stop_feed(&mut self) {
        (self.loader, self.uplink) = (Loader::default(), Uplink::new());
        if let Some((node, id)) = self.feed.take().and_then(|feed| feed.source) {
            self.send_request(node, LedgerRequest::Cancel { id });
        }
    }

    /// Makes `node` the feed's source.
    fn follow_voter(&mut self, node: NodeIndex, now: Time) {
        if self.find_source() != Some(node) {
            self.record_late_upload(now);
            // One block passes during a prompt change too.
            if self.feed.as_ref().is_some_and(|feed| self.known_height > feed.height + 1) {
                self.route_height = self.known_height;
            }
        }
        // A `Cancel` would wait behind the backlog, which would also slow the new source down.
        // A late upload would also block the renewals that bypass the new source.
        let has_backlog = self.loader.has_backlog()
            || self.uplink.has_backlog()
            || self.uplink.has_late_bulk_data(now);
        if let Some(source) = self.find_source().filter(|source| *source != node && has_backlog) {
            self.replace_link(source, now);
        }
        let id = self.allocate_request_id();
        let (Some(feed), Some(nonce)) = (&mut self.feed, self.links[usize::from(node)].nonce)
        else {
            return;
        };
        match feed.source {
            Some((source, _)) if source == node => return,
            Some((source, id)) => {
                self.actions.push_back(LedgerAction::Send(source, LedgerRequest::Cancel { id }));
            }
            None => {}
        }
        (feed.source, feed.progress_time) = (Some((node, id)), now);
        self.links[usize::from(node)].follow_time = Some(now);
        let digest = SignaturePurpose::Connection.compute_digest(&nonce);
        let proof = Bytes::copy_from_slice(&self.key.sign_digest(&digest));
        let request =
            LedgerRequest::FollowLease { id, lease: feed.lease, after_height: feed.height, proof };
        self.send_request(node, request);
        if self.loader.reset(now) {
            self.start_small_packets(now);
        }
        self.uplink.reset(now);
        self.continue_transfers(now);
    }

    /// Returns whether the block is the feed's next.
    pub fn accept_block(
        &mut self,
        node: NodeIndex,
        id: RequestId,
        height: Height,
        leader_hint: Option<NodeIndex>,
        now: Time,
    ) -> bool {
        let Some(feed) = &mut self.feed else { return false };
        if feed.source != Some((node, id)) || height != feed.height + 1 {
            return false;
        }
        (feed.height, feed.progress_time) = (height, now);
        feed.block_gaps[height.0 as usize % 3] = now - std::mem::replace(&mut feed.block_time, now);
        // A link that has answered since would otherwise keep the timeout of a past outage.
        let answered = self.links.iter_mut().filter(|it| it.nonce.is_some());
        answered.filter(|it| it.pending_since.is_none()).for_each(|it| it.timeout_count = 0);
        let link = &mut self.links[usize::from(node)];
        link.timeout_count = 0;
        // The link works, so a status request that waits behind blocks gets more time.
        link.pending_since = link.pending_since.map(|_| now);
        if leader_hint != Some(node) {
            self.forget_leader(node);
        }
        true
    }

    pub fn handle_refusal(&mut self, node: NodeIndex, id: RequestId, error: &Error, now: Time) {
        if matches!(error, Error::NotLeader { .. }) {
            self.forget_leader(node);
        }
        let query_id = self.allocate_request_id();
        let Some(feed) = self.feed.as_mut().filter(|feed| feed.source == Some((node, id))) else {
            return;
        };
        tracing::warn!(node, %error, "a voter refused the lease's feed");
        self.links[usize::from(node)].feed_retry_at = now + FEED_RETRY_DELAY;
        // The feed of a lease that ended long ago is gone, and with it the event that says so.
        feed.source = None;
        let query = LedgerRequest::Query {
            id: *feed.query_id.get_or_insert(query_id),
            consistency: Consistency::Linearizable,
            query: Query::Leases(Some(vec![feed.lease])),
        };
        self.send_request(node, query);
        self.forget_leader(node);
    }

    pub fn is_lease_query(&self, id: RequestId) -> bool {
        self.feed.as_ref().is_some_and(|feed| feed.query_id == Some(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn feed_timeout_follows_the_median_gap_between_blocks() {
        for (gaps_ms, expected_ms) in [
            ([400, 400, 400], 800),
            ([1400, 1400, 1400], 1800),
            ([2500, 400, 1100], 1500),
            ([400, 30_000, 400], 800),
            ([0, 0, 0], 800),
            ([9000, 9000, 9000], 6000),
        ] {
            let progress_time = Time::ZERO + Duration::from_secs(60);
            let feed = LeaseFeed {
                lease: LeaseId(1),
                height: Height::ZERO,
                source: None,
                progress_time,
                query_id: None,
                block_time: progress_time,
                block_gaps: gaps_ms.map(Duration::from_millis),
            };
            let timeout = feed.get_deadline() - progress_time;
            assert_eq!(timeout, Duration::from_millis(expected_ms), "gaps of {gaps_ms:?} ms");
        }
    }
}

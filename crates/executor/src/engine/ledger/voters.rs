//! The links to the voters: finding the leader, and keeping the feed running on some voter.
//!
//! In steady state the feed comes from the leader, and nothing else is sent. Otherwise all voters
//! are asked for their status every `PROBE_PERIOD`, and the follower that supplies the feed
//! forwards demand and commits. Grants and commits cross the link to the feed's source, and a
//! link to one other voter stays open so that renewals can bypass them.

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
use super::uplink::Uplink;
use crate::engine::LedgerAction;

const PROBE_PERIOD: Duration = Duration::from_millis(200);
const FEED_TIMEOUT: Duration = BLOCK_TIME.saturating_mul(2);
/// Lets another voter supply the blocks that this one no longer has.
const FEED_RETRY_DELAY: Duration = Duration::from_millis(300);
/// A silent link is replaced, because TCP's own retransmissions back off beyond a lease.
const LINK_TIMEOUT: Duration = Duration::from_millis(1200);
/// Any message on a very slow link looks like silence, so the timeout of an established link doubles
/// up to this many times until it delivers something.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// A follower may hear the leader and not reach it. While a renewal is overdue, each follower gets
/// this long to forward one.
const FORWARD_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Default)]
struct Link {
    /// The nonce of the voter's `Hello`, while the link is established.
    nonce: Option<[u8; 16]>,
    /// The start of the connection attempt or of the status request that is unanswered.
    pending_since: Option<Time>,
    timeout_count: u32,
    round_trip: Option<Duration>,
    /// The voter refused the feed, and is not asked again before this time.
    feed_retry_at: Time,
    /// When the voter last became the feed's source.
    follow_time: Option<Time>,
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
    last_bypass: NodeIndex,
    probe_at: Time,
    last_request_id: RequestId,
    actions: VecDeque<LedgerAction>,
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
            last_bypass: 0,
            probe_at: Time::ZERO,
            last_request_id: 0,
            actions: VecDeque::new(),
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

    /// Drops the commit if there is no route, as `send_to_leader` does.
    pub fn send_commit(&mut self, id: RequestId, encoding: Bytes, is_renewal: bool, now: Time) {
        let Some(node) = self.find_source() else { return };
        if is_renewal {
            let transaction = encoding.clone();
            self.bypass_bulk_data(|id| LedgerRequest::Commit { id, transaction, is_renewal });
        }
        match self.uplink.push_commit(id, encoding, is_renewal, now) {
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

    /// Sends a copy of a request through another voter if bulk data is ahead of the original. The
    /// link may have become much slower since that data was sized, and TCP cannot overtake it.
    fn bypass_bulk_data(&mut self, create_request: impl FnOnce(RequestId) -> LedgerRequest) {
        // The voters take turns, because an idle link may have failed silently.
        if (self.uplink.has_bulk_data() || self.loader.has_backlog())
            && let Some(node) = self.find_bypass()
        {
            self.last_bypass = node;
            let request = create_request(self.allocate_request_id());
            self.send_request(node, request);
        }
    }

    /// Returns the next voter with an established link, other than the feed's source.
    fn find_bypass(&self) -> Option<NodeIndex> {
        let voter_count = self.links.len() as NodeIndex;
        (1..=voter_count).map(|offset| (self.last_bypass + offset) % voter_count).find(|&node| {
            self.links[usize::from(node)].nonce.is_some() && Some(node) != self.find_source()
        })
    }

    /// Sends and requests as much bulk data as the windows allow.
    pub fn continue_transfers(&mut self, now: Time) {
        let Some(&LeaseFeed { source: Some((node, _)), height, .. }) = self.feed.as_ref() else {
            return;
        };
        while let Some(ranges) = self.loader.poll_request(self.last_request_id + 1, now) {
            let id = self.allocate_request_id();
            self.send_request(node, LedgerRequest::ReadGrants { id, min_height: height, ranges });
        }
        while let Some(request) = self.uplink.poll_request(now) {
            self.send_request(node, request);
        }
    }

    pub fn handle_received(&mut self, node: NodeIndex, id: RequestId, now: Time) {
        if self.find_source() == Some(node) {
            self.uplink.handle_received(id, now);
            self.continue_transfers(now);
        }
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
        self.find_source().map_or(Time::MAX, |_| deadline)
    }

    fn get_probe_deadline(&self) -> Time {
        match &self.feed {
            Some(feed) if self.has_leader() && self.find_bypass().is_some() => {
                self.probe_at.max(feed.progress_time + FEED_TIMEOUT)
            }
            _ => self.probe_at,
        }
    }

    pub fn run_timers(&mut self, now: Time) {
        if let Some(node) = self.find_source().filter(|_| now >= self.get_backlog_deadline()) {
            self.replace_link(node, now);
        }
        if now < self.get_probe_deadline() {
            return;
        }
        self.probe_at = now + PROBE_PERIOD;
        for node in 0..self.links.len() as NodeIndex {
            let link = &mut self.links[usize::from(node)];
            let doublings = if link.nonce.is_some() { link.timeout_count } else { 0 };
            match link.pending_since {
                Some(since) if now < since + LINK_TIMEOUT * (1 << doublings) => {}
                None if link.nonce.is_some() => self.request_status(node, now),
                _ => {
                    let timeout_count = link.timeout_count + u32::from(link.nonce.is_some());
                    link.timeout_count = timeout_count.min(MAX_TIMEOUT_DOUBLINGS);
                    self.replace_link(node, now);
                }
            }
        }
    }

    fn replace_link(&mut self, node: NodeIndex, now: Time) {
        self.handle_disconnected(node);
        self.links[usize::from(node)].pending_since = Some(now);
        self.actions.push_back(LedgerAction::Connect(node));
    }

    fn request_status(&mut self, node: NodeIndex, now: Time) {
        self.links[usize::from(node)].pending_since = Some(now);
        let id = self.allocate_request_id();
        self.send_request(node, LedgerRequest::Status { id });
    }

    pub fn handle_connected(&mut self, node: NodeIndex, nonce: [u8; 16], now: Time) {
        self.links[usize::from(node)].nonce = Some(nonce);
        self.request_status(node, now);
    }

    pub fn handle_disconnected(&mut self, node: NodeIndex) {
        let link = &mut self.links[usize::from(node)];
        *link = Link { timeout_count: link.timeout_count, ..Link::default() };
        self.forget_leader(node);
        if let Some(feed) = &mut self.feed {
            feed.source.take_if(|source| source.0 == node);
        }
    }

    /// Returns whether the node is a new route, which has not received the requests in flight.
    pub fn handle_status(&mut self, node: NodeIndex, status: &NodeStatus, now: Time) -> bool {
        let link = &mut self.links[usize::from(node)];
        if let Some(since) = link.pending_since.take() {
            link.round_trip = Some(link.round_trip.unwrap_or(Duration::MAX).min(now - since));
        }
        let can_serve = self.feed.is_none() || now >= link.feed_retry_at;
        if status.role == NodeRole::Leader && status.term >= self.term && can_serve {
            let is_new = self.leader != Some(node) || status.term > self.term;
            (self.leader, self.term) = (Some(node), status.term);
            self.follow_voter(node, now);
            return is_new;
        }
        self.forget_leader(node);
        if can_serve && self.is_better_follower(node, status, now) {
            self.leader = None;
            let is_new = self.find_route() != Some(node);
            self.follow_voter(node, now);
            return is_new;
        }
        false
    }

    /// Whether `node` should replace a source that supplies no blocks or forwards no renewal.
    fn is_better_follower(&self, node: NodeIndex, status: &NodeStatus, now: Time) -> bool {
        let Some(feed) = &self.feed else { return false };
        let Some((source, _)) = feed.source.filter(|_| now < feed.progress_time + FEED_TIMEOUT)
        else {
            return status.height > feed.height;
        };
        let is_followed_within = |node: NodeIndex, duration| {
            self.links[usize::from(node)].follow_time.is_some_and(|time| now < time + duration)
        };
        self.is_renewal_overdue
            && !self.has_leader()
            && status.leader.is_some()
            && status.height >= feed.height
            && !is_followed_within(source, FORWARD_TIMEOUT)
            && !is_followed_within(node, FORWARD_TIMEOUT * (self.links.len() as u32 - 1))
    }

    pub fn set_renewal_overdue(&mut self, is_overdue: bool) {
        self.is_renewal_overdue = is_overdue;
    }

    pub fn start_feed(&mut self, lease: LeaseId, height: Height, now: Time) {
        let feed = LeaseFeed { lease, height, source: None, progress_time: now, query_id: None };
        self.feed = Some(feed);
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
        // A `Cancel` would wait behind the backlog, which would also slow the new source down.
        let has_backlog = self.loader.has_backlog() || self.uplink.has_backlog();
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
        self.loader.reset(now);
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

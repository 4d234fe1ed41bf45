//! The links to the voters: sending requests on them, and running their timers.
//!
//! In steady state the feed comes from the leader, and nothing else is sent. Otherwise all voters
//! are asked for their status every `PROBE_PERIOD`, and `routing` chooses among them. Grants and
//! commits cross the link to the feed's source, and a link to one other voter stays open so that
//! renewals can bypass them. While the lease's renewal is late, each one goes through every voter,
//! because any single path may be the faulty one.

mod lease_feed;
mod links;
mod path_echo;
mod routing;
mod source_timeouts;
mod tcp_probes;
mod transfers;

use std::collections::VecDeque;
use std::time::Duration;

use lease_feed::LeaseFeed;
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Consistency, Error, Height, LeaseId, NodeIndex, Query, SigningKey, Time};
use links::{Links, ProbeStep};
use tcp_probes::TcpProbes;
use transfers::Transfers;

use super::timers::{FEED_RETRY_DELAY, FEED_TIMEOUT, LIVE_PROBE_PERIOD, PROBE_PERIOD};
use super::uplink::{Arrival, EncodedCommit, UploadClass, UploadPriority};
use crate::engine::LedgerAction;

pub(in crate::engine) struct Voters {
    links: Links,
    feed: Option<LeaseFeed>,
    pub transfers: Transfers,
    key: SigningKey,
    /// If there is a feed, the leader is its source, which entitles the link to commit.
    leader: Option<NodeIndex>,
    /// The greatest term in which a voter has claimed to lead.
    term: u64,
    is_renewal_overdue: bool,
    is_renewal_late: bool,
    /// Since the last answered echo, the feed has stopped on a connection with an unanswered one.
    has_lost_echo: bool,
    /// The greatest known height when the feed last resumed on a new source after missing several blocks.
    route_height: Height,
    /// The round trip that datagrams have measured, and the one that their silence suggests.
    datagram_round_trip: Duration,
    suspected_round_trip: Duration,
    probe_at: Time,
    tcp_probes: TcpProbes,
    last_request_id: RequestId,
    actions: VecDeque<LedgerAction>,
}

impl Voters {
    pub fn new(voter_count: usize, key: SigningKey) -> Self {
        Self {
            links: Links::new(voter_count),
            feed: None,
            transfers: Transfers::new(),
            key,
            leader: None,
            term: 0,
            is_renewal_overdue: false,
            is_renewal_late: false,
            has_lost_echo: false,
            route_height: Height::ZERO,
            datagram_round_trip: Duration::ZERO,
            suspected_round_trip: Duration::ZERO,
            probe_at: Time::ZERO,
            tcp_probes: TcpProbes::default(),
            last_request_id: 0,
            actions: VecDeque::new(),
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
    pub fn find_route(&self) -> Option<NodeIndex> {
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
        let round_trip = self.find_route().and_then(|node| self.links[node].round_trip);
        // A follower's own round trip to the leader is assumed to be as long.
        round_trip.unwrap_or_default() * if self.has_leader() { 1 } else { 2 }
    }

    pub fn send_request(&mut self, node: NodeIndex, request: LedgerRequest) {
        self.actions.push_back(LedgerAction::Send(node, request));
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
        if let Some(node) = self.leader.or_else(|| self.links.select_next(|_, link| link.can_relay))
        {
            self.send_request(node, request);
        }
    }

    /// Drops the commit if there is no route, as `send_to_leader` does.
    pub fn send_commit(
        &mut self,
        id: RequestId,
        commit: EncodedCommit,
        class: UploadClass,
        now: Time,
    ) {
        let is_renewal = class.priority == UploadPriority::Renewal;
        if is_renewal {
            let copy_count = if self.is_renewal_late { self.count_bypasses() } else { 1 };
            for _ in 0..copy_count {
                let transaction = commit.encoding.clone();
                self.bypass_bulk_data(|id| LedgerRequest::Commit { id, transaction, is_renewal });
            }
        }
        let Some(node) = self.find_source() else { return };
        match self.transfers.uplink.push_commit(id, commit, class, now) {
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
        let source = self.find_source();
        let has_bulk_data = self.transfers.has_bulk_data() || self.find_pending_echo().is_some();
        if (self.is_renewal_late || has_bulk_data)
            && let Some(node) =
                self.links.select_next(|node, link| link.nonce.is_some() && Some(node) != source)
        {
            let request = create_request(self.allocate_request_id());
            self.send_request(node, request);
        }
    }

    /// Counts the established links, other than that to the feed's source.
    fn count_bypasses(&self) -> usize {
        let link_count = self.links.iter().filter(|link| link.nonce.is_some()).count();
        link_count - usize::from(self.find_source().is_some())
    }

    /// Sends and requests as much bulk data as the windows allow.
    pub fn continue_transfers(&mut self, now: Time) {
        let Some(&LeaseFeed { source: Some((node, _)), height, .. }) = self.feed.as_ref() else {
            return;
        };
        let is_enabled = self.transfers.needs_small_packets(now);
        if std::mem::replace(&mut self.links[node].has_segment_limit, is_enabled) != is_enabled {
            self.send_request(node, LedgerRequest::SetSegmentLimit { is_enabled });
        }
        while let Some(request) =
            self.transfers.poll_request(&mut self.last_request_id, height, now)
        {
            self.send_request(node, request);
        }
    }

    /// As `Uplink::handle_answer`.
    pub fn handle_upload_answer(
        &mut self,
        node: NodeIndex,
        id: RequestId,
        upload: Option<(u32, bool)>,
        now: Time,
    ) -> Arrival {
        if self.find_source() != Some(node) {
            return Arrival::Incomplete;
        }
        self.record_answer(node, id, now);
        let arrival = self.transfers.uplink.handle_answer(id, upload, now);
        self.continue_transfers(now);
        arrival
    }

    pub fn forget_leader(&mut self, node: NodeIndex) {
        self.leader.take_if(|leader| *leader == node);
    }

    pub fn get_deadline(&self) -> Time {
        self.get_probe_deadline()
            .min(self.get_backlog_deadline())
            .min(self.get_tcp_probe_deadline())
    }

    fn get_probe_deadline(&self) -> Time {
        let Some(feed @ &LeaseFeed { source: Some((source, _)), .. }) = self.feed.as_ref() else {
            return self.probe_at;
        };
        let is_steady = self.has_leader()
            && !self.is_renewal_late
            && self.links[source].status_request.is_none();
        let live_at = match self.count_bypasses() {
            0 => Time::ZERO,
            _ if is_steady => Time::MAX,
            _ => self.probe_at + (LIVE_PROBE_PERIOD - PROBE_PERIOD),
        };
        self.probe_at.max(live_at.min(feed.get_deadline()).min(self.get_backlog_timeout()))
    }

    pub fn run_timers(&mut self, now: Time) {
        self.links.detect_pause(now);
        self.send_tcp_probe(now);
        let has_timed_out = now >= self.get_backlog_timeout();
        if let Some(node) = self.find_source().filter(|_| now >= self.get_backlog_deadline()) {
            self.record_late_upload(now);
            self.record_late_echo(now);
            self.replace_link(node, now);
        }
        if has_timed_out {
            self.links.retain_established(self.find_source());
        }
        if now < self.get_probe_deadline() {
            return;
        }
        self.probe_at = now + PROBE_PERIOD;
        for node in 0..self.links.count_voters() {
            if self.awaits_delayed_feed(node, now) {
                continue;
            }
            let round_trips = (self.transfers.uplink.get_round_trip(), self.datagram_round_trip);
            match self.links.poll_probe(node, round_trips, now) {
                ProbeStep::Wait => {}
                ProbeStep::RequestStatus => self.request_status(node, now),
                ProbeStep::Connect => self.replace_link(node, now),
                ProbeStep::ReplaceAfterTimeout => {
                    self.avoid_voter(node, now);
                    if self.find_source() == Some(node) {
                        self.record_late_echo(now);
                    }
                    self.replace_link(node, now);
                }
            }
        }
    }

    /// The voter's host may have dropped packets during its pause, and TCP repeats them only after a
    /// backoff that can outlast the time for which the voter runs. A transfer has its own timeout.
    pub fn handle_resumed_voter(&mut self, node: NodeIndex, now: Time) {
        let is_kept = self.find_source() == Some(node)
            && (self.transfers.has_bulk_data() || now < self.get_hold_time());
        if self.links[node].is_unanswered() && !is_kept {
            self.replace_link(node, now);
        }
    }

    fn replace_link(&mut self, node: NodeIndex, now: Time) {
        self.handle_disconnected(node);
        self.links.record_connect_attempt(node, now);
        self.actions.push_back(LedgerAction::Connect(node));
    }

    fn request_status(&mut self, node: NodeIndex, now: Time) {
        self.links.record_status_request(node, now);
        let id = self.allocate_request_id();
        self.send_request(node, LedgerRequest::Status { id });
    }

    /// Returns whether the node is a new route. On a long path, a feed without a source cannot wait
    /// for the status.
    pub fn handle_connected(&mut self, node: NodeIndex, nonce: [u8; 16], now: Time) -> bool {
        self.links.record_connection(node, nonce);
        self.request_status(node, now);
        let is_route = self.datagram_round_trip > FEED_TIMEOUT
            && self.feed.as_ref().is_some_and(|feed| feed.source.is_none());
        if is_route {
            self.follow_voter(node, now);
        }
        is_route
    }

    pub fn handle_disconnected(&mut self, node: NodeIndex) {
        self.links.record_disconnection(node);
        self.forget_leader(node);
        if let Some(feed) = &mut self.feed {
            feed.source.take_if(|source| source.0 == node);
        }
    }

    /// Whether bulk data is unconfirmed and the feed has stopped, as when the link has just become slow.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.transfers.uplink.has_bulk_data() && self.find_live_source(now).is_none()
    }

    pub fn set_renewal_late(&mut self, is_late: bool) {
        self.is_renewal_late = is_late;
    }

    pub fn set_datagram_round_trips(&mut self, measured: Duration, suspected: Duration) {
        (self.datagram_round_trip, self.suspected_round_trip) = (measured, suspected);
    }

    pub fn set_renewal_overdue(&mut self, is_overdue: bool) {
        self.is_renewal_overdue = is_overdue;
    }

    pub fn start_feed(&mut self, lease: LeaseId, height: Height, now: Time) {
        self.feed = Some(LeaseFeed::new(lease, height, self.last_request_id + 1, now));
        if let Some(leader) = self.leader {
            self.follow_voter(leader, now);
        }
    }

    pub fn stop_feed(&mut self) {
        self.transfers.clear();
        if let Some((node, id)) = self.feed.take().and_then(|feed| feed.source) {
            self.send_request(node, LedgerRequest::Cancel { id });
        }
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
        if !self.feed.as_mut().is_some_and(|feed| feed.accept_block((node, id), height, now)) {
            return false;
        }
        self.links.record_block(node, now);
        if leader_hint != Some(node) {
            self.forget_leader(node);
        }
        true
    }

    pub fn handle_refusal(&mut self, node: NodeIndex, id: RequestId, error: &Error, now: Time) {
        self.record_answer(node, id, now);
        if matches!(error, Error::NotLeader { .. }) {
            self.forget_leader(node);
        }
        let query_id = self.allocate_request_id();
        let Some(feed) = self.feed.as_mut().filter(|feed| feed.source == Some((node, id))) else {
            return;
        };
        tracing::warn!(node, %error, "a voter refused the lease's feed");
        self.links[node].feed_retry_at = now + FEED_RETRY_DELAY;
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

//! Chooses the voter that supplies the feed, and so carries the transfers.
//!
//! That is the leader, unless its link is faulty. A follower then forwards demand and commits.

use bytes::Bytes;
use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::{NodeIndex, NodeRole, NodeStatus, SignaturePurpose, Time};

use super::Voters;
use super::links::Link;
use crate::engine::LedgerAction;
use crate::engine::ledger::timers::{AVOIDANCE_TIME, FORWARD_TIMEOUT, MAX_REROUTE_TIME};

impl Voters {
    /// Returns whether the node is a new route, which has not received the requests in flight.
    pub fn handle_status(&mut self, node: NodeIndex, status: &NodeStatus, now: Time) -> bool {
        let (request_time, is_slow) = self.links.record_status(node, status, now);
        if is_slow {
            self.avoid_voter(node, now);
        }
        if self.find_source() != Some(node)
            && (now < self.get_hold_time() || self.has_better_upload_route(node, now))
        {
            return false;
        }
        let link = self.links[node];
        let can_serve = self.feed.is_none() || now >= link.feed_retry_at;
        if status.role == NodeRole::Leader && status.term >= self.term && can_serve {
            // Each return to a lossy link would stall the feed and the commits again.
            let has_working_follower = self.find_live_source(now).is_some_and(|source| {
                source != node
                    && !self.links[source].is_faulty(request_time)
                    && !self.is_renewal_overdue
            });
            if status.term == self.term && now < link.avoid_until && has_working_follower {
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
        let is_current = !self.links[node].is_lagging && status.height >= feed.height;
        let Some(source) = self.find_live_source(now) else {
            let is_rerouting =
                feed.source.is_none() && self.links.iter().any(|link| now < link.upload_retry_at);
            return (status.height > feed.height && !self.awaits_stalled_source(now))
                || (is_rerouting && is_current && status.leader.is_some());
        };
        if !is_current || status.leader.is_none() {
            return false;
        }
        let is_followed_within = |node: NodeIndex, duration| {
            self.links[node].follow_time.is_some_and(|time| now < time + duration)
        };
        self.links[source].is_faulty(request_time)
            || (self.is_renewal_overdue
                && !self.has_leader()
                && !is_followed_within(source, FORWARD_TIMEOUT)
                && !is_followed_within(
                    node,
                    FORWARD_TIMEOUT * (u32::from(self.links.count_voters()) - 1),
                ))
    }

    /// Whether an upload to `node` has timed out more recently than any to some current follower.
    fn has_better_upload_route(&self, node: NodeIndex, now: Time) -> bool {
        let retry_at = self.links[node].upload_retry_at;
        let is_better =
            |link: &Link| link.can_relay && !link.is_lagging && link.upload_retry_at < retry_at;
        now < retry_at
            && !self.is_renewal_overdue
            && self.feed.as_ref().is_some_and(|feed| now < feed.progress_time + MAX_REROUTE_TIME)
            && self.links.iter().any(is_better)
    }

    /// Makes `node` the feed's source.
    pub(super) fn follow_voter(&mut self, node: NodeIndex, now: Time) {
        let mut has_lost_echo = false;
        if self.find_source() != Some(node) {
            self.record_late_upload(now);
            has_lost_echo = self.record_late_echo(now);
            // One block passes during a prompt change too.
            if self.feed.as_ref().is_some_and(|feed| self.links.known_height > feed.height + 1) {
                self.route_height = self.links.known_height;
            }
        }
        let has_backlog = has_lost_echo || self.transfers.has_backlog(now);
        if let Some(source) = self.find_source().filter(|source| *source != node && has_backlog) {
            self.replace_link(source, now);
        }
        let id = self.allocate_request_id();
        let (Some(feed), Some(nonce)) = (&mut self.feed, self.links[node].nonce) else {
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
        // Only datagrams keep the lease for that long.
        let can_wait = !self.datagram_round_trip.is_zero();
        feed.record_source_change(self.links.known_height, can_wait, now);
        self.links[node].follow_time = Some(now);
        let digest = SignaturePurpose::Connection.compute_digest(&nonce);
        let proof = Bytes::copy_from_slice(&self.key.sign_digest(&digest));
        let request =
            LedgerRequest::FollowLease { id, lease: feed.lease, after_height: feed.height, proof };
        self.send_request(node, request);
        self.transfers.reset_connection(now);
        self.continue_transfers(now);
    }

    /// Returns the feed's source, if that has recently delivered a block or was just chosen.
    pub(super) fn find_live_source(&self, now: Time) -> Option<NodeIndex> {
        let feed = self.feed.as_ref().filter(|feed| now < feed.get_deadline())?;
        Some(feed.source?.0)
    }

    /// Without a working feed, the fault may be this executor's or the whole ledger's.
    pub(super) fn avoid_voter(&mut self, node: NodeIndex, now: Time) {
        if self.find_live_source(now).is_some() {
            self.links[node].avoid_until = now + AVOIDANCE_TIME;
        }
    }

    /// Precedes a change of the source. Without a working feed, the fault is not the upload's.
    pub(super) fn record_late_upload(&mut self, now: Time) {
        if let Some(source) =
            self.find_live_source(now).filter(|_| self.transfers.uplink.has_late_bulk_data(now))
        {
            self.links[source].upload_retry_at = now + AVOIDANCE_TIME;
            self.transfers.start_small_packets(now);
            self.transfers.uplink.record_timeout(now);
        }
    }
}

//! A model of the path from an executor to the voters, which all its connections share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use leasehold_protocol::wire::{LedgerRequest, encode_value};
use leasehold_protocol::{NodeIndex, Time};

#[derive(Default)]
pub struct Link {
    pub bytes_per_s: Option<f64>,
    /// Responses arrive at once, so this is the round trip.
    pub delay: Duration,
    /// A larger request is lost, and blocks its connection as in TCP.
    pub max_request_bytes: Option<usize>,
    /// A commit or a part that ends beyond this offset is lost, and blocks its connection.
    pub max_upload_offset: Option<usize>,
    /// `max_request_bytes` does not apply while the engine asks for small packets.
    pub carries_small_packets: bool,
    /// `max_request_bytes` does not apply to the paths to these voters.
    pub intact_voters: Vec<NodeIndex>,
    /// The length of the bottleneck's queue. Closing a connection discards only what is behind it.
    pub queue_time: Option<Duration>,
    /// A larger response is lost, and blocks its connection as in TCP.
    pub max_response_bytes: Option<usize>,
    /// With `carries_small_packets`, `max_response_bytes` does not apply to these voters.
    pub segment_limits: BTreeMap<NodeIndex, bool>,
    /// As under congestion, a connection stalls after this many responses above 1,000 bytes, and at
    /// one above 1,500.
    pub max_bulk_response_count: Option<usize>,
    /// A request that a partition drops blocks its connection, as if every retransmission were lost.
    pub loses_retransmissions: bool,
    /// A connection is closed at the request that exceeds this many bytes.
    pub max_connection_bytes: Option<usize>,
    /// The voters whose connection has been closed so, until the fixture reports that.
    pub closed_voters: Vec<NodeIndex>,
    request_bytes: BTreeMap<NodeIndex, usize>,
    bulk_response_counts: BTreeMap<NodeIndex, usize>,
    blocked_responders: BTreeSet<NodeIndex>,
    blocked_voters: BTreeSet<NodeIndex>,
    idle_time: Time,
    requests: VecDeque<(Time, NodeIndex, LedgerRequest)>,
}

impl Link {
    pub fn send_request(
        &mut self,
        node: NodeIndex,
        request: LedgerRequest,
        has_small_packets: bool,
        now: Time,
    ) {
        let byte_count = encode_value(&request).len();
        if self.max_request_bytes.is_some_and(|max_bytes| byte_count > max_bytes)
            && !self.intact_voters.contains(&node)
            && !(has_small_packets && self.carries_small_packets)
        {
            self.blocked_voters.insert(node);
        }
        let end_offset = match &request {
            LedgerRequest::Commit { transaction, .. } => transaction.len(),
            LedgerRequest::Upload { part, .. } => part.get_end_offset() as usize,
            _ => 0,
        };
        if self.max_upload_offset.is_some_and(|max_offset| end_offset > max_offset) {
            self.blocked_voters.insert(node);
        }
        let request_bytes = self.request_bytes.entry(node).or_default();
        *request_bytes += byte_count;
        if self.max_connection_bytes.is_some_and(|max_bytes| *request_bytes > max_bytes)
            && self.blocked_voters.insert(node)
        {
            self.closed_voters.push(node);
        }
        if !self.blocked_voters.contains(&node) {
            let seconds = self.bytes_per_s.map_or(0.0, |rate| byte_count as f64 / rate);
            self.idle_time = self.idle_time.max(now) + Duration::from_secs_f64(seconds);
            self.requests.push_back((self.idle_time + self.delay, node, request));
        }
    }

    pub fn lose_request(&mut self, node: NodeIndex) {
        self.blocked_voters.extend(self.loses_retransmissions.then_some(node));
    }

    /// Returns whether a response of `byte_count` bytes arrives.
    pub fn send_response(&mut self, node: NodeIndex, byte_count: usize) -> bool {
        if self.max_response_bytes.is_some_and(|max_bytes| byte_count > max_bytes)
            && !(self.carries_small_packets && self.segment_limits.get(&node) == Some(&true))
        {
            self.blocked_responders.insert(node);
        }
        if let Some(max_count) = self.max_bulk_response_count.filter(|_| byte_count > 1000) {
            let count = self.bulk_response_counts.entry(node).or_default();
            *count += 1;
            if *count > max_count || byte_count > 1500 {
                self.blocked_responders.insert(node);
            }
        }
        !self.blocked_responders.contains(&node)
    }

    pub fn reset_connection(&mut self, node: NodeIndex, now: Time) {
        self.blocked_responders.remove(&node);
        self.request_bytes.remove(&node);
        self.bulk_response_counts.remove(&node);
        self.segment_limits.remove(&node);
        self.blocked_voters.remove(&node);
        let request_count = self.requests.len();
        self.requests.retain(|(_, other, _)| *other != node);
        match self.queue_time {
            None => self.idle_time = self.requests.back().map_or(now, |it| it.0 - self.delay),
            Some(queue_time) if self.requests.len() < request_count => {
                self.idle_time = self.idle_time.min(now + queue_time);
                self.requests
                    .iter_mut()
                    .for_each(|it| it.0 = it.0.min(self.idle_time + self.delay));
            }
            Some(_) => {}
        }
    }

    pub fn get_deadline(&self) -> Time {
        self.requests.front().map_or(Time::MAX, |(time, ..)| *time)
    }

    pub fn poll_request(&mut self, now: Time) -> Option<(NodeIndex, LedgerRequest)> {
        let (_, node, request) = self.requests.pop_front_if(|(time, ..)| *time <= now)?;
        Some((node, request))
    }
}

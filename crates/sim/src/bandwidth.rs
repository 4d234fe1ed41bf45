//! Links with limited bandwidth.
//!
//! The connections that share a link take turns of one segment each, as TCP flows roughly do.
//! Within a connection, a payload waits for all earlier ones, in a send buffer without a limit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::wire::{append_frame, append_value};

use crate::cluster::{EXECUTORS, ProcessIndex, VOTERS};
use crate::context::{Context, Input};
use crate::network::{ConnectionId, Payload, Side};

const MIN_SEGMENT_BYTES: usize = 1460;
/// A fast link sends larger segments, which keeps the number of events low.
const SEGMENT_DURATION: Duration = Duration::from_millis(5);

/// Identifies one direction of a limited link.
pub type LinkId = usize;
/// A connection, and the side that sends.
type Flow = (ConnectionId, Side);

struct Link {
    senders: Range<ProcessIndex>,
    receivers: Range<ProcessIndex>,
    /// `None` once the limit has been lifted.
    bytes_per_s: Option<u64>,
    /// The flows with queued payloads. The first one is sending a segment.
    flows: VecDeque<Flow>,
}

struct QueuedPayload {
    payload: Payload,
    /// The part of the payload's frame that has not been sent.
    unsent_bytes: VecDeque<u8>,
}

#[derive(Default)]
pub struct Bandwidth {
    links: Vec<Link>,
    /// No queue is empty.
    queues: BTreeMap<Flow, VecDeque<QueuedPayload>>,
}

fn encode_frame(payload: &Payload) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, |output| match payload {
        Payload::Request(request) => append_value(output, request),
        Payload::Response(response) => append_value(output, response),
        Payload::Frame(bytes) => output.extend(bytes),
        Payload::Connect | Payload::Accept(_) | Payload::Segment(_) | Payload::Close => {}
    });
    frame
}

impl Link {
    fn get_segment_bytes(&self) -> usize {
        let count_bytes = |rate| (rate as f64 * SEGMENT_DURATION.as_secs_f64()) as usize;
        self.bytes_per_s.map_or(usize::MAX, count_bytes).max(MIN_SEGMENT_BYTES)
    }
}

impl Context {
    /// Limits each direction between `process` and all of `peers` together. If several limits
    /// cover a payload, the earliest applies.
    pub fn limit_bandwidth(
        &mut self,
        process: ProcessIndex,
        peers: Range<ProcessIndex>,
        bytes_per_s: u64,
    ) -> [LinkId; 2] {
        let (links, own) = (&mut self.network.bandwidth.links, process..process + 1);
        [(own.clone(), peers.clone()), (peers, own)].map(|(senders, receivers)| {
            let bytes_per_s = Some(bytes_per_s);
            links.push(Link { senders, receivers, bytes_per_s, flows: VecDeque::new() });
            links.len() - 1
        })
    }

    pub fn lift_bandwidth_limit(&mut self, links: [LinkId; 2]) {
        links.into_iter().for_each(|id| self.network.bandwidth.links[id].bytes_per_s = None);
    }

    /// Whether some executor's link to the voters is limited.
    pub fn has_slow_executor(&self) -> bool {
        let mut links = self.network.bandwidth.links.iter();
        links.any(|link| link.bytes_per_s.is_some() && link.senders == VOTERS)
    }

    /// Whether what `executor` sends to the voters is limited.
    pub fn has_slow_uplink(&self, executor: ProcessIndex) -> bool {
        let mut links = self.network.bandwidth.links.iter();
        links.any(|link| link.bytes_per_s.is_some() && link.senders == (executor..executor + 1))
    }

    /// Whether bytes wait on a limited link between `executor` and the voters.
    pub fn has_ledger_backlog(&self, executor: ProcessIndex) -> bool {
        let own = executor..executor + 1;
        self.network
            .bandwidth
            .links
            .iter()
            .any(|link| !link.flows.is_empty() && (link.senders == own || link.receivers == own))
    }

    /// Queues the payload on the link between the two processes, or transmits it at once.
    pub(crate) fn queue_payload(
        &mut self,
        flow: Flow,
        [sender, receiver]: [ProcessIndex; 2],
        payload: Payload,
    ) {
        let Bandwidth { links, queues } = &mut self.network.bandwidth;
        let link_id = links.iter().position(|link| {
            link.bytes_per_s.is_some()
                && link.senders.contains(&sender)
                && link.receivers.contains(&receiver)
        });
        if link_id.is_none() && !queues.contains_key(&flow) {
            return self.transmit_payload(flow.0, flow.1, payload);
        }
        let queue = queues.entry(flow).or_default();
        queue.push_back(QueuedPayload { unsent_bytes: encode_frame(&payload).into(), payload });
        if let Some(id) = link_id.filter(|_| queue.len() == 1) {
            links[id].flows.push_back(flow);
            if links[id].flows.len() == 1 {
                self.start_segment(id);
            }
        }
    }

    fn start_segment(&mut self, id: LinkId) {
        let Bandwidth { links, queues } = &self.network.bandwidth;
        let link = &links[id];
        let Some(flow) = link.flows.front() else { return };
        let byte_count = queues[flow][0].unsent_bytes.len().min(link.get_segment_bytes());
        let seconds = link.bytes_per_s.map_or(0.0, |rate| byte_count as f64 / rate as f64);
        let (time, sender) = (self.now + Duration::from_secs_f64(seconds), link.senders.start);
        self.schedule_input(time, sender, Input::SegmentSent { link: id, byte_count });
    }

    pub(crate) fn finish_segment(&mut self, id: LinkId, byte_count: usize) {
        let flow = self.network.bandwidth.links[id].flows.pop_front().expect("a flow was sending");
        let is_receiving = self.network.is_open(flow.0, flow.1.get_opposite());
        let is_closed = flow.1 == Side::Client && !self.network.is_open(flow.0, flow.1);
        let Bandwidth { links, queues } = &mut self.network.bandwidth;
        let queue = queues.get_mut(&flow).expect("a sending flow has a queue");
        // An executor's driver resets the connections that it closes, which drops the unsent bytes.
        if is_closed && EXECUTORS.contains(&links[id].senders.start) {
            *queue =
                [QueuedPayload { payload: Payload::Close, unsent_bytes: VecDeque::new() }].into();
        }
        let payload = if byte_count < queue[0].unsent_bytes.len() {
            Payload::Segment(queue[0].unsent_bytes.drain(..byte_count).collect())
        } else {
            queue.pop_front().expect("no queue is empty").payload
        };
        if queue.is_empty() || !is_receiving {
            queues.remove(&flow);
        } else {
            links[id].flows.push_back(flow);
        }
        self.increment_counter("network.limited_segment");
        self.transmit_payload(flow.0, flow.1, payload);
        self.start_segment(id);
    }
}

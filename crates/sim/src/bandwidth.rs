//! Links with limited bandwidth.
//!
//! The connections that share a link take turns of one segment each, as TCP flows roughly do.
//! Within a connection, a message waits for all earlier ones. If the link's queue is bounded, a
//! connection that finds it full loses its segment, and waits for a retransmission timeout.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::Time;
use rand::Rng;

use crate::cluster::{EXECUTORS, ProcessIndex, VOTERS};
use crate::context::{Context, Input};
use crate::flows::{Flow, FlowMessage};
use crate::network::{Payload, Side};

const MIN_SEGMENT_BYTES: usize = 1460;
/// A fast link sends larger segments, which keeps the number of events low.
const SEGMENT_DURATION: Duration = Duration::from_millis(5);
/// Linux's least one. It doubles with each consecutive loss.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The share of a bounded queue that one connection takes at most, which is TCP's least window.
const WINDOW_BYTES: usize = 2 * MIN_SEGMENT_BYTES;
/// A ledger node's driver reports the arrival of a large message this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Identifies one direction of a limited link.
pub type LinkId = usize;

struct Link {
    senders: Range<ProcessIndex>,
    receivers: Range<ProcessIndex>,
    /// `None` once the limit has been lifted.
    bytes_per_s: Option<u64>,
    max_queue_bytes: Option<usize>,
    /// The flows with a segment in the link's queue. The first one is sending it.
    flows: VecDeque<Flow>,
}

struct QueuedMessage {
    message: FlowMessage,
    /// The part of the message's frame that has not been sent.
    unsent_bytes: VecDeque<u8>,
}

#[derive(Default)]
struct SendBuffer {
    messages: VecDeque<QueuedMessage>,
    /// The consecutive losses of the next segment.
    loss_count: u32,
    progress_time: Time,
}

#[derive(Default)]
pub struct Bandwidth {
    links: Vec<Link>,
    /// No buffer is empty.
    buffers: BTreeMap<Flow, SendBuffer>,
}

impl SendBuffer {
    /// Returns the bytes that the next segments can carry, up to `max_bytes`. A ledger node's driver
    /// joins its queued messages into one frame.
    fn count_ready_bytes(&self, flow: &Flow, max_bytes: usize) -> usize {
        let count = if matches!(flow, Flow::Peer { .. }) { self.messages.len() } else { 1 };
        let sizes = self.messages.iter().take(count).map(|queued| queued.unsent_bytes.len());
        sizes.sum::<usize>().min(max_bytes)
    }
}

impl Link {
    fn get_segment_bytes(&self) -> usize {
        let count_bytes = |rate| (rate as f64 * SEGMENT_DURATION.as_secs_f64()) as usize;
        self.bytes_per_s.map_or(usize::MAX, count_bytes).max(MIN_SEGMENT_BYTES)
    }
}

impl Bandwidth {
    /// Limits what all of `senders` together send to `receivers`. If several limits cover a
    /// message, the earliest applies.
    pub fn add_link(
        &mut self,
        [senders, receivers]: [Range<ProcessIndex>; 2],
        bytes_per_s: u64,
        max_queue_bytes: Option<usize>,
    ) -> LinkId {
        let (bytes_per_s, flows) = (Some(bytes_per_s), VecDeque::new());
        self.links.push(Link { senders, receivers, bytes_per_s, max_queue_bytes, flows });
        self.links.len() - 1
    }

    pub fn lift_limit(&mut self, id: LinkId) {
        (self.links[id].bytes_per_s, self.links[id].max_queue_bytes) = (None, None);
    }

    /// Whether the link's queue has no space for the next segment of `flow`.
    fn is_full(&self, id: LinkId, flow: &Flow) -> bool {
        let count_bytes = |flow| self.buffers[flow].count_ready_bytes(flow, WINDOW_BYTES);
        let Link { max_queue_bytes, flows, .. } = &self.links[id];
        max_queue_bytes.is_some_and(|max_bytes| {
            flows.iter().chain([flow]).map(count_bytes).sum::<usize>() > max_bytes
        })
    }
}

impl Context {
    /// Limits each direction between `process` and all of `peers` together.
    pub fn limit_bandwidth(
        &mut self,
        process: ProcessIndex,
        peers: Range<ProcessIndex>,
        bytes_per_s: u64,
    ) -> [LinkId; 2] {
        let own = process..process + 1;
        [[own.clone(), peers.clone()], [peers, own]]
            .map(|ends| self.network.bandwidth.add_link(ends, bytes_per_s, None))
    }

    pub fn lift_bandwidth_limit(&mut self, links: [LinkId; 2]) {
        links.into_iter().for_each(|id| self.network.bandwidth.lift_limit(id));
    }

    fn iterate_uplinks(&self, executor: ProcessIndex) -> impl Iterator<Item = &Link> {
        (self.network.bandwidth.links.iter()).filter(move |link| {
            link.senders.contains(&executor)
                && VOTERS.contains(&link.receivers.start)
                && link.receivers.end <= VOTERS.end
        })
    }

    /// Whether some executor's link to the voters is limited.
    pub fn has_slow_executor(&self) -> bool {
        self.cluster.executors.clone().any(|executor| self.has_slow_uplink(executor))
    }

    /// Whether a limit applies to `process` alone, toward any receivers.
    pub fn has_slow_link(&self, process: ProcessIndex) -> bool {
        let mut links = self.network.bandwidth.links.iter();
        links.any(|link| link.bytes_per_s.is_some() && link.senders == (process..process + 1))
    }

    /// Whether what `executor` sends to a voter is limited.
    pub fn has_slow_uplink(&self, executor: ProcessIndex) -> bool {
        self.iterate_uplinks(executor).any(|link| link.bytes_per_s.is_some())
    }

    /// Whether bytes wait on a limited link between `executor` and the voters.
    pub fn has_ledger_backlog(&self, executor: ProcessIndex) -> bool {
        let links = self.network.bandwidth.links.iter();
        let downlinks = links.filter(|link| link.receivers == (executor..executor + 1));
        self.iterate_uplinks(executor).chain(downlinks).any(|link| !link.flows.is_empty())
    }

    /// Queues the message on the link between the two processes, or transmits it at once.
    pub(crate) fn queue_message(
        &mut self,
        flow: Flow,
        [sender, receiver]: [ProcessIndex; 2],
        message: FlowMessage,
    ) {
        let Bandwidth { links, buffers } = &mut self.network.bandwidth;
        let link_id = links.iter().position(|link| {
            link.bytes_per_s.is_some()
                && link.senders.contains(&sender)
                && link.receivers.contains(&receiver)
        });
        if link_id.is_none() && !buffers.contains_key(&flow) {
            return self.transmit_message(flow, message);
        }
        let messages = &mut buffers.entry(flow).or_default().messages;
        if message.exceeds_send_queue(messages.iter().map(|queued| &queued.message)) {
            return self.increment_counter("network.send_queue_full");
        }
        messages.push_back(QueuedMessage { unsent_bytes: message.encode_frame().into(), message });
        if let Some(id) = link_id.filter(|_| messages.len() == 1) {
            self.offer_segment(id, flow);
        }
    }

    /// Adds the next segment of `flow` to the link's queue, unless it is lost.
    pub(crate) fn offer_segment(&mut self, id: LinkId, flow: Flow) {
        // Whether a segment meets a full queue depends on its timing.
        let is_lost = self.network.bandwidth.is_full(id, &flow) && self.rng.random_ratio(2, 3);
        let Bandwidth { links, buffers } = &mut self.network.bandwidth;
        let loss_count = &mut buffers.get_mut(&flow).expect("the flow has a message").loss_count;
        if is_lost {
            let time = self.now + RETRANSMISSION_TIMEOUT * (1 << (*loss_count).min(6));
            *loss_count += 1;
            let sender = links[id].senders.start;
            self.increment_counter("network.queue_overflow");
            return self.schedule_input(time, sender, Input::Retransmission { link: id, flow });
        }
        *loss_count = 0;
        links[id].flows.push_back(flow);
        if links[id].flows.len() == 1 {
            self.start_segment(id);
        }
    }

    fn start_segment(&mut self, id: LinkId) {
        let Bandwidth { links, buffers } = &self.network.bandwidth;
        let link = &links[id];
        let Some(flow) = link.flows.front() else { return };
        let byte_count = buffers[flow].count_ready_bytes(flow, link.get_segment_bytes());
        let seconds = link.bytes_per_s.map_or(0.0, |rate| byte_count as f64 / rate as f64);
        let (time, sender) = (self.now + Duration::from_secs_f64(seconds), link.senders.start);
        self.schedule_input(time, sender, Input::SegmentSent { link: id, byte_count });
    }

    pub(crate) fn finish_segment(&mut self, id: LinkId, mut byte_count: usize) {
        let flow = self.network.bandwidth.links[id].flows.pop_front().expect("a flow was sending");
        let (is_receiving, is_aborted) = match flow {
            Flow::Stream { connection, side, sender } => (
                self.network.is_open(connection, side.get_opposite()),
                // An executor's driver resets the connections that it closes, which drops the unsent bytes.
                side == Side::Client
                    && EXECUTORS.contains(&sender)
                    && !self.network.is_open(connection, side),
            ),
            Flow::Peer { .. } => (true, false),
        };
        let buffers = &mut self.network.bandwidth.buffers;
        let SendBuffer { messages, progress_time, .. } =
            buffers.get_mut(&flow).expect("a sending flow has a buffer");
        if is_aborted {
            let message = FlowMessage::Stream(Payload::Close);
            *messages = [QueuedMessage { message, unsent_bytes: VecDeque::new() }].into();
        }
        let mut arrived = Vec::new();
        while let Some(queued) =
            messages.pop_front_if(|queued| queued.unsent_bytes.len() <= byte_count)
        {
            byte_count -= queued.unsent_bytes.len();
            arrived.push(queued.message);
        }
        if let Some(queued) = messages.front_mut().filter(|_| byte_count > 0) {
            let bytes = queued.unsent_bytes.drain(..byte_count).collect();
            if matches!(flow, Flow::Stream { .. }) || self.now >= *progress_time + PROGRESS_INTERVAL
            {
                *progress_time = self.now;
                arrived.push(FlowMessage::Stream(Payload::Segment(bytes)));
            }
        }
        let has_more = !messages.is_empty() && is_receiving;
        if !has_more {
            buffers.remove(&flow);
        }
        self.increment_counter("network.limited_segment");
        arrived.into_iter().for_each(|message| self.transmit_message(flow, message));
        self.start_segment(id);
        if has_more {
            self.offer_segment(id, flow);
        }
    }
}

//! Paths that drop large packets silently, as after a wrong MTU.
//!
//! TCP retransmits such a packet, so it blocks its connection until the fault or the connection ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::Time;

use crate::cluster::{PROCESS_COUNT, ProcessIndex, VOTERS};
use crate::context::Context;
use crate::flows::{Flow, FlowMessage};
use crate::network::Payload;

/// The payload of a packet of 1,400 bytes.
const MAX_FRAME_BYTES: usize = 1348;
/// A ledger node's driver replaces a control or a bulk connection that is silent for this long.
const PEER_TIMEOUTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(5)];

/// The senders and the receivers of the affected packets.
pub type Path = [Range<ProcessIndex>; 2];

struct BlockedFlow {
    ends: [ProcessIndex; 2],
    start_time: Time,
    messages: Vec<FlowMessage>,
}

pub struct PacketFilter {
    pub paths: Vec<Path>,
    /// Whether each executor's driver limits the size of its packets to the voters.
    pub has_segment_limit: [bool; PROCESS_COUNT],
    blocked_flows: BTreeMap<Flow, BlockedFlow>,
}

impl PacketFilter {
    pub fn new() -> Self {
        Self {
            paths: Vec::new(),
            has_segment_limit: [false; PROCESS_COUNT],
            blocked_flows: BTreeMap::new(),
        }
    }

    /// Whether a large packet from `sender` is dropped on its way to some process.
    pub fn affects_sender(&self, sender: ProcessIndex) -> bool {
        self.paths.iter().any(|[senders, _]| senders.contains(&sender))
    }

    /// Whether the large packets from the other voters to `voter` are dropped.
    pub fn affects_appends(&self, voter: ProcessIndex) -> bool {
        let is_affected =
            |[senders, receivers]: &Path| senders.start < VOTERS.end && receivers.contains(&voter);
        self.paths.iter().any(is_affected)
    }

    /// Whether a dropped packet blocks a connection of `executor`, or one that may forward for it.
    pub fn is_delaying(&self, executor: ProcessIndex) -> bool {
        self.blocked_flows.keys().any(|flow| match *flow {
            Flow::Stream { sender, .. } => sender == executor,
            Flow::Peer { .. } => true,
        })
    }

    fn drops_message(&self, [sender, receiver]: [ProcessIndex; 2], message: &FlowMessage) -> bool {
        let is_affected = |[senders, receivers]: &Path| {
            senders.contains(&sender) && receivers.contains(&receiver)
        };
        self.paths.iter().any(is_affected)
            && !self.has_segment_limit[sender]
            && !matches!(message, FlowMessage::Peer(message) if message.needs_small_packets())
            && message.encode_frame().len() > MAX_FRAME_BYTES
    }
}

impl Context {
    /// Takes everything that a process sends on a connection. `ends` are its sender and its receiver.
    pub(crate) fn send_message(
        &mut self,
        flow: Flow,
        ends: [ProcessIndex; 2],
        message: FlowMessage,
    ) {
        let filter = &mut self.network.packet_filter;
        if let Some(blocked) = filter.blocked_flows.get_mut(&flow) {
            let has_ended = match flow {
                Flow::Stream { .. } => matches!(message, FlowMessage::Stream(Payload::Close)),
                Flow::Peer { is_bulk, .. } => {
                    self.now >= blocked.start_time + PEER_TIMEOUTS[usize::from(is_bulk)]
                }
            };
            if !has_ended {
                return blocked.messages.push(message);
            }
            filter.blocked_flows.remove(&flow);
        }
        if !filter.drops_message(ends, &message) {
            return self.queue_message(flow, ends, message);
        }
        let blocked = BlockedFlow { ends, start_time: self.now, messages: vec![message] };
        filter.blocked_flows.insert(flow, blocked);
        self.increment_counter("network.large_packet_dropped");
    }

    pub fn remove_packet_filter(&mut self, path: &Path) {
        let filter = &mut self.network.packet_filter;
        let index = filter.paths.iter().position(|other| other == path);
        filter.paths.remove(index.expect("the path has a filter"));
        for (flow, blocked) in std::mem::take(&mut filter.blocked_flows) {
            for message in blocked.messages {
                self.send_message(flow, blocked.ends, message);
            }
        }
    }
}

//! One direction of a TCP connection, as the faults of `bandwidth` and `packet_filter` see it.

use leasehold_consensus::{Body, Message};
use leasehold_protocol::wire::{append_frame, append_value};

use crate::cluster::ProcessIndex;
use crate::context::{Context, Input};
use crate::network::{ConnectionId, Payload, Side};

/// The limits of the send queue of a ledger node's driver, in messages.
const PEER_QUEUE_LENGTH: usize = 2048;
const FORWARDED_QUEUE_LENGTH: usize = 1024;
const APPEND_QUEUE_LENGTH: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    Stream {
        connection: ConnectionId,
        side: Side,
        sender: ProcessIndex,
    },
    /// One of the two connections from a ledger node to another.
    Peer {
        from: ProcessIndex,
        to: ProcessIndex,
        is_bulk: bool,
    },
}

pub enum FlowMessage {
    /// On a `Flow::Peer`, only a `Payload::Segment`.
    Stream(Payload),
    Peer(Message),
}

impl FlowMessage {
    pub fn encode_frame(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        append_frame(&mut frame, |output| match self {
            Self::Peer(message) => append_value(output, message),
            Self::Stream(Payload::Request(request)) => append_value(output, request),
            Self::Stream(Payload::Response(response)) => append_value(output, response),
            Self::Stream(Payload::Frame(bytes)) => output.extend(bytes),
            Self::Stream(_) => {}
        });
        frame
    }

    /// Returns the term and the first index of an append with entries.
    fn find_append_key(&self) -> Option<(u64, u64)> {
        let Self::Peer(Message { body: Body::Raft(message), .. }) = self else { return None };
        Some((message.term, message.entries.first()?.position.index))
    }

    /// Whether a ledger node's driver drops this message behind the `queued` ones.
    pub fn exceeds_send_queue<'a>(
        &self,
        mut queued: impl ExactSizeIterator<Item = &'a Self>,
    ) -> bool {
        let Self::Peer(message) = self else { return false };
        let max_length = match message {
            _ if message.is_append() => APPEND_QUEUE_LENGTH,
            _ if message.is_forwarded() => FORWARDED_QUEUE_LENGTH,
            _ => PEER_QUEUE_LENGTH,
        };
        let key = self.find_append_key();
        queued.len() >= max_length
            || (key.is_some() && queued.any(|other| other.find_append_key() == key))
    }
}

impl Context {
    /// Delivers a message that has crossed all limited links.
    pub(crate) fn transmit_message(&mut self, flow: Flow, message: FlowMessage) {
        match (flow, message) {
            (Flow::Stream { connection, side, .. }, FlowMessage::Stream(payload)) => {
                self.transmit_payload(connection, side, payload);
            }
            (Flow::Peer { from, to, .. }, FlowMessage::Peer(message)) => {
                self.transmit_datagram(from, to, message);
            }
            (Flow::Peer { from, to, .. }, FlowMessage::Stream(_)) => {
                if !self.network.is_blocked(from, to) {
                    self.schedule_input(self.now, to, Input::Receiving { from });
                }
            }
            (Flow::Stream { .. }, FlowMessage::Peer(_)) => {
                unreachable!("a peer message is only sent on a peer flow")
            }
        }
    }
}

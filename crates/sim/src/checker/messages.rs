//! A message reaches only its recipients, at most once, and at one position among the updates.
//! The output commit follows from the check of P6, which counts a program's message as its sequence.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_client_core::HandleId;
use leasehold_protocol::{DelegationNumber, Recipients, Sequence, SlotIndex};

use super::Checker;
use crate::cluster::ProcessIndex;

type Handle = (ProcessIndex, HandleId);
type Position = (DelegationNumber, Sequence);

/// A client's message has this suffix after its ID. A program's is only its call's sequence.
const CLIENT_SUFFIX: &[u8] = b"client";

pub struct SentMessage {
    pub origin: DelegationNumber,
    pub writer: Option<SlotIndex>,
    pub recipients: Recipients,
    pub is_allowed: bool,
}

struct MessageRecord {
    sent: SentMessage,
    is_refused: bool,
    receivers: BTreeSet<Handle>,
    /// The last update before it, once a subscriber has got it.
    position: Option<Position>,
}

pub struct Receiver {
    pub handle: Handle,
    pub origin: DelegationNumber,
    pub delegation: DelegationNumber,
    pub slot: Option<SlotIndex>,
    /// That of a subscriber's state.
    pub sequence: Option<Sequence>,
}

#[derive(Default)]
pub struct MessageHistory {
    sent: Vec<MessageRecord>,
    /// The call of the last message that each handle has got from a program.
    last_calls: BTreeMap<Handle, Position>,
}

impl MessageHistory {
    /// Returns the message's ID and its payload.
    pub fn add_message(&mut self, sent: SentMessage) -> (usize, Vec<u8>) {
        let id = self.sent.len();
        self.sent.push(MessageRecord {
            sent,
            is_refused: false,
            receivers: BTreeSet::new(),
            position: None,
        });
        (id, [&id.to_le_bytes(), CLIENT_SUFFIX].concat())
    }

    pub fn check_refusal(&mut self, id: usize) {
        self.sent[id].is_refused = true;
        assert!(self.sent[id].receivers.is_empty(), "messages: refused message {id} was delivered");
    }

    /// A restarted client reuses its handle IDs.
    pub(super) fn remove_client(&mut self, client: ProcessIndex) {
        self.last_calls.retain(|handle, _| handle.0 != client);
    }
}

impl Checker {
    /// Returns the name of a counter.
    pub fn check_message(
        &mut self,
        receiver: &Receiver,
        writer: Option<SlotIndex>,
        payload: &[u8],
    ) -> &'static str {
        let (number, suffix) =
            payload.split_first_chunk().expect("messages: a payload is truncated");
        let number = u64::from_le_bytes(*number);
        if suffix == CLIENT_SUFFIX {
            self.messages.sent[number as usize].check_delivery(number, receiver, writer);
            return "client.message_from_client";
        }
        assert!(suffix.is_empty() && writer.is_none(), "messages: a program's message is altered");
        let call = (receiver.delegation, Sequence(number));
        assert!(
            receiver.sequence.is_none_or(|sequence| sequence == call.1),
            "messages: that of call {call:?} follows update {:?}",
            receiver.sequence
        );
        let previous = self.messages.last_calls.insert(receiver.handle, call);
        assert!(
            previous < Some(call),
            "messages: that of call {call:?} follows that of {previous:?}"
        );
        self.raise_position(receiver.handle, call);
        "client.message_from_program"
    }
}

impl MessageRecord {
    fn check_delivery(&mut self, id: u64, receiver: &Receiver, writer: Option<SlotIndex>) {
        let SentMessage { origin, recipients, is_allowed, .. } = self.sent;
        assert!(is_allowed && !self.is_refused, "messages: message {id} should have been refused");
        assert_eq!(writer, self.sent.writer, "messages: message {id} has another writer");
        let is_recipient = receiver
            .slot
            .map_or(recipients.has_observers, |slot| recipients.slots >> slot & 1 == 1);
        assert!(
            is_recipient && origin == receiver.origin,
            "messages: message {id} for {recipients:?} reaches slot {:?}",
            receiver.slot
        );
        assert!(self.receivers.insert(receiver.handle), "messages: message {id} arrives twice");
        if let Some(position) = receiver.sequence.map(|sequence| (receiver.delegation, sequence)) {
            let first = *self.position.get_or_insert(position);
            assert_eq!(
                first, position,
                "messages: message {id} has two positions among the updates"
            );
        }
    }
}

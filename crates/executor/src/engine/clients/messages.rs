//! Passes a message to its recipients' channels, on the path of updates: in their order, behind
//! the group's gate, and within each channel's window.

use leasehold_protocol::wire::get_update_cost;
use leasehold_protocol::{Recipients, SlotIndex, Time};

use super::channels::Channels;
use super::connection::ChannelAddress;
use super::message_kind::{MessageKind, Priority, select_priority};
use crate::engine::state::delegation::Delegation;

/// What examining a channel counts toward a turn.
const CHANNEL_WORK_BYTES: usize = 16;

pub(in crate::engine) struct Message<'a> {
    pub writer: Option<SlotIndex>,
    pub recipients: Recipients,
    pub payload: &'a [u8],
    /// The present time, if a slow recipient need not get the message.
    pub optional_time: Option<Time>,
}

impl Channels {
    /// Returns the work in bytes. `close_slow_consumers` must follow.
    pub fn publish_message(
        &mut self,
        delegation: &Delegation,
        Message { writer, recipients, payload, optional_time }: Message<'_>,
        is_from_tick: bool,
    ) -> usize {
        let priority = select_priority(delegation, is_from_tick);
        self.prefetch_receivers(&delegation.channels, payload.len());
        let mut encoding = std::mem::take(&mut self.message_encoding);
        encoding.set_message(writer, payload);
        let mut work_bytes = CHANNEL_WORK_BYTES * delegation.channels.len();
        for &address in &delegation.channels {
            let channel = self.connections.get_channel(address);
            let is_recipient = match channel.slot {
                Some(position) => recipients.slots >> delegation.get_slot_index(position) & 1 == 1,
                None => recipients.has_observers && !channel.authorization.is_player(),
            };
            // Only a subscriber gets the tick that the message would accompany.
            let priority = match priority {
                Priority::BeforeTick if !channel.is_subscribed => Priority::Response,
                priority => priority,
            };
            let (gate, priority) =
                (channel.gate, priority.demote_for_observer(channel.slot.is_none()));
            let (cost, is_optional) = (get_update_cost(payload), optional_time.is_some());
            let kind = MessageKind::Update { cost, priority, is_optional };
            if is_recipient
                && optional_time.is_none_or(|now| self.admit_optional_message(address, now))
                && self.admit_update(address, payload, &mut work_bytes)
            {
                let append = |output: &mut _| encoding.append_for_channel(address.channel, output);
                self.send_encoding(gate, address, kind, append);
            }
        }
        self.message_encoding = encoding;
        work_bytes
    }

    fn admit_optional_message(&mut self, address: ChannelAddress, now: Time) -> bool {
        let connection = &mut self.connections[address.connection];
        // A client that is far behind reports no consumption for seconds.
        let has_released = connection.release_window(address.channel, 0, now);
        let is_admitted = connection.accepts_optional_messages(now);
        if has_released {
            self.connections.queue_output(address.connection, Priority::Response);
        }
        is_admitted
    }
}

//! Channels, which bind connections to delegations: sending on them, and closing them.
//!
//! A delegation lists a channel exactly while its connection has it. Every message that reveals
//! a delegation's state leaves through [`Channels::send_through_gate`].

use leasehold_protocol::wire::{
    CloseReason, ExecutorResponse, MAX_AWAITED_GROUPS, MessageEncoding, OpenStream, StreamRecord,
    append_value, get_update_cost,
};
use leasehold_protocol::{
    ChainId, DelegationNumber, Error, GroupId, GroupInfo, Height, LogEntry, PrincipalId, PublicKey,
    Time,
};

use super::connection::{
    Channel, ChannelAddress, Connection, ConnectionId, EchoState, Overflow, prefetch_subscribers,
};
use super::connections::Connections;
use super::gate::{Gate, GateIndex, GateMember, Gates};
use super::message_kind::{MessageKind, Priority};
use super::presence_monitor::PresenceMonitor;
use super::tokens::Tokens;
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::{DelegationIndex, Delegations};
use crate::engine::state::recorder::Recorder;

const MAX_PREFETCHED_SUBSCRIBERS: usize = 16;
/// Bounds the memory and the time that the copies of one update take, since nothing interrupts
/// them. Every observer of a delegation can get a record of the maximum size.
const MAX_FAN_OUT_BYTES: usize = 96 * 1024 * 1024;

pub(in crate::engine) struct Channels {
    pub connections: Connections,
    pub tokens: Tokens,
    pub presence: PresenceMonitor,
    /// A reused buffer.
    pub(super) message_encoding: MessageEncoding,
    pub(super) update_buffers: UpdateBuffers,
    /// One per group whose primary this executor is.
    pub gates: Gates,
    /// The `OpenStream` requests of the last turn.
    pub stream_requests: Vec<(ConnectionId, Box<OpenStream>)>,
    /// The groups whose primary the last turn reported as silent, with the key of a repeated report.
    pub silence_reports: Vec<(GroupId, Option<u64>)>,
    /// The recorded delegations that have filled a chunk.
    pub due_recordings: Vec<DelegationNumber>,
    /// Those of the replicas whose delegation has ended.
    pub ended_recorders: Vec<Recorder>,
    /// Connections that may hold more output than their limits allow.
    overflowing: Vec<ConnectionId>,
    slow_consumer_count: u64,
}

impl Channels {
    pub fn new(chain_id: ChainId) -> Self {
        Self {
            connections: Connections::default(),
            tokens: Tokens::new(chain_id),
            presence: PresenceMonitor::default(),
            message_encoding: MessageEncoding::default(),
            update_buffers: Default::default(),
            gates: Gates::new(),
            stream_requests: Vec::new(),
            silence_reports: Vec::new(),
            due_recordings: Vec::new(),
            ended_recorders: Vec::new(),
            overflowing: Vec::new(),
            slow_consumer_count: 0,
        }
    }

    pub fn count_slow_consumers(&self) -> u64 {
        self.slow_consumer_count
    }

    /// Returns when bytes last arrived from a writer of `delegation` that hears the executor.
    pub fn get_writer_contact_time(&self, delegation: &Delegation) -> Time {
        self.iterate_writers(delegation)
            .filter_map(|connection| connection.estimate_contact_time())
            .fold(delegation.former_writer_contact, Time::max)
    }

    /// Yields the connection of each channel of `delegation` that has a slot.
    pub fn iterate_writers(&self, delegation: &Delegation) -> impl Iterator<Item = &Connection> {
        (delegation.channels.iter())
            .filter(|&&address| self.connections.get_channel(address).slot.is_some())
            .map(|address| &self.connections[address.connection])
    }

    /// Counts only the writers that have a channel or wait for one, and that hear this executor.
    /// Asks the others for an echo.
    pub fn poll_confirmed_contact(&mut self, delegation: &Delegation) -> Option<Time> {
        let is_awaited = !delegation.waiting_slots.is_empty();
        let mut contact_time = is_awaited.then_some(delegation.former_writer_contact);
        for &address in &delegation.channels {
            let is_writer = self.connections.get_channel(address).slot.is_some();
            let connection = &mut self.connections[address.connection];
            match connection.echo {
                EchoState::Unneeded if is_writer => {
                    contact_time = contact_time.max(connection.contact_time)
                }
                EchoState::Needed if is_writer => {
                    let number = connection.received_bytes;
                    connection.echo = EchoState::Requested(number);
                    self.connections
                        .send_response(address.connection, &ExecutorResponse::EchoRequest(number));
                }
                _ => {}
            }
        }
        contact_time
    }

    pub fn bind_channel(
        &mut self,
        delegation: &mut Delegation,
        address: ChannelAddress,
        channel: Channel,
    ) {
        self.connections[address.connection].insert_channel(address.channel, channel);
        delegation.channels.push(address);
    }

    /// Sends a message on an open channel. `close_slow_consumers` must follow.
    #[inline(always)]
    pub fn send_message(&mut self, address: ChannelAddress, message: &ExecutorResponse<'_>) {
        self.send_through_gate(self.connections.get_channel(address).gate, address, message);
    }

    /// The same for a channel that need not be open. `gate` is that of its delegation.
    #[inline(always)]
    pub fn send_through_gate(
        &mut self,
        gate: Option<GateIndex>,
        address: ChannelAddress,
        message: &ExecutorResponse<'_>,
    ) {
        self.send_as_kind(gate, address, message, MessageKind::from_message(message));
    }

    #[inline(always)]
    fn send_as_kind(
        &mut self,
        gate: Option<GateIndex>,
        address: ChannelAddress,
        message: &ExecutorResponse<'_>,
        kind: MessageKind,
    ) {
        self.send_encoding(gate, address, kind, |output| append_value(output, message));
    }

    #[inline(always)]
    pub(super) fn send_encoding(
        &mut self,
        gate: Option<GateIndex>,
        address: ChannelAddress,
        kind: MessageKind,
        append_encoding: impl FnOnce(&mut Vec<u8>),
    ) {
        let connection = &mut self.connections[address.connection];
        let gate = gate.map(|gate| &mut self.gates[gate.into()]).filter(|gate| gate.is_holding());
        let is_held = gate.is_some();
        match gate {
            Some(gate) => {
                connection.held_bytes +=
                    gate.hold_message((address, connection.serial), kind, append_encoding);
            }
            None => connection.append_on_channel(address.channel, kind, append_encoding),
        }
        if connection.find_overflow().is_some() {
            self.overflowing.push(address.connection);
        }
        if connection.is_output_full() {
            // The driver counts a connection's buffers toward their total when it serves it.
            self.connections.queue_output(address.connection, Priority::Response);
        } else if !is_held {
            self.connections.queue_output(address.connection, kind.into());
        }
    }

    /// Passes an entry of the delegation's log to its standby. It must precede the entry's outputs.
    #[inline(always)]
    pub fn replicate_entry(&mut self, delegation: &Delegation, entry: LogEntry<'_>) {
        if let Some(GateMember { gate, member }) = delegation.gate_member {
            self.gates[gate.into()].append_record(member, &StreamRecord::Entry { member, entry });
        }
    }

    /// Passes the position of the delegation's timer to its standby.
    #[inline]
    pub fn replicate_timer(&mut self, delegation: &Delegation, now: Time) {
        if let Some((GateMember { gate, member }, timer)) =
            delegation.gate_member.zip(delegation.timer)
        {
            self.gates[gate.into()].append_record(
                member,
                &StreamRecord::Timer { member, position: timer.to_position(now) },
            );
        }
    }

    /// Has the delegation's standby compile the programs of its terms.
    pub fn replicate_programs(&mut self, delegation: &Delegation) {
        if let Some(GateMember { gate, member }) = delegation.gate_member {
            let gate = &mut self.gates[gate.into()];
            let encoding = &leasehold_protocol::wire::encode_value(&delegation.list_programs());
            gate.append_record(member, &StreamRecord::Programs { member, encoding });
            if delegation.terms.upgrade.previous.is_some() {
                gate.await_compilation();
            }
        }
    }

    /// Whether the delegation's standby receives less than its group writes.
    #[inline(always)]
    pub fn is_congested(&self, delegation: &Delegation) -> bool {
        delegation.get_gate().is_some_and(|gate| self.gates[gate.into()].is_congested)
    }

    /// Sends the messages that a gate no longer holds.
    pub fn release_messages(&mut self, delegations: &mut Delegations, gate: GateIndex) {
        while let Some((held, encoding)) = self.gates[gate.into()].pop_released() {
            let ChannelAddress { connection: id, channel } = held.address;
            let Some(connection) = self.connections.find_serial(id, held.connection_serial) else {
                continue;
            };
            connection.held_bytes -= encoding.len();
            connection
                .append_on_channel(channel, held.kind, |output| output.extend_from_slice(encoding));
            if connection.find_overflow().is_some() {
                self.overflowing.push(id);
            }
            self.connections.queue_output(id, held.kind.into());
        }
        self.close_slow_consumers(delegations);
    }

    /// Adds the gate of a group whose primary this executor has become.
    pub fn insert_gate(&mut self, info: GroupInfo) -> GateIndex {
        let GroupInfo { id: group, term, primary: lease, .. } = info;
        for id in self.connections.take_awaiting(group) {
            self.connections.send_response(id, &ExecutorResponse::Promoted { group, term, lease });
        }
        self.gates.insert(Gate::new(info)).try_into().expect("a lease has few groups")
    }

    /// Discards what the gate holds, because the standby may lack the entries behind it. The
    /// clients learn only that their channels are closed.
    pub fn remove_gate(&mut self, gate: GateIndex) {
        let mut gate = self.gates.remove(gate.into());
        while let Some((held, encoding)) = gate.pop_held() {
            let ChannelAddress { connection: id, channel } = held.address;
            let Some(connection) = self.connections.find_serial(id, held.connection_serial) else {
                continue;
            };
            connection.held_bytes -= encoding.len();
            if let MessageKind::Closed { is_departure } = held.kind {
                let error = Error::Suspended;
                let closed = ExecutorResponse::Closed {
                    channel,
                    reason: Box::new(CloseReason::Error(error)),
                };
                connection.append_on_channel(channel, held.kind, |output| match is_departure {
                    true => output.extend_from_slice(encoding),
                    false => append_value(output, &closed),
                });
            }
            self.connections.queue_output(id, Priority::Response);
        }
    }

    pub fn await_promotion(&mut self, id: ConnectionId, group: GroupId) {
        let mut gates = self.gates.iter().map(|(_, gate)| gate).filter(|gate| gate.group == group);
        if let Some((term, lease)) = gates.find_map(|gate| Some((gate.term, gate.primary?))) {
            return self
                .connections
                .send_response(id, &ExecutorResponse::Promoted { group, term, lease });
        }
        let awaited = &mut self.connections[id].awaited_groups;
        awaited.retain(|&other| other != group);
        awaited.drain(..awaited.len().saturating_sub(MAX_AWAITED_GROUPS - 1));
        awaited.push(group);
        self.silence_reports.push((group, None));
    }

    #[inline(always)]
    pub(super) fn prefetch_receivers(&self, addresses: &[ChannelAddress], byte_count: usize) {
        let addresses = addresses.iter().take(MAX_PREFETCHED_SUBSCRIBERS);
        prefetch_subscribers(
            addresses.map(|address| &self.connections[address.connection]),
            byte_count,
        );
    }

    /// Adds one copy of `writes` to `work_bytes`. If it returns false, the subscriber must not get
    /// the copy, and `close_slow_consumers` closes its channel.
    #[inline(always)]
    pub(super) fn admit_update(
        &mut self,
        address: ChannelAddress,
        writes: &[u8],
        work_bytes: &mut usize,
    ) -> bool {
        *work_bytes += get_update_cost(writes) as usize;
        let connection = &mut self.connections[address.connection];
        let is_admitted = *work_bytes <= MAX_FAN_OUT_BYTES && !connection.exceeds_output_limit();
        if !is_admitted {
            connection.skip_channel(address.channel);
            self.overflowing.push(address.connection);
        }
        is_admitted
    }

    pub fn announce_watermark(&mut self, delegations: &mut Delegations, index: DelegationIndex) {
        let Delegation { channels, committed, .. } = &delegations[index];
        for &address in channels {
            let watermark = committed.get_watermark(self.connections.get_channel(address).slot);
            let channel = address.channel;
            self.send_message(address, &ExecutorResponse::Committed { channel, watermark });
        }
        self.close_slow_consumers(delegations);
    }

    #[inline]
    pub fn close_slow_consumers(&mut self, delegations: &mut Delegations) {
        while let Some(connection) = self.overflowing.pop() {
            while let Some(overflow) =
                self.connections.get(connection).and_then(|c| c.find_overflow())
            {
                self.slow_consumer_count += 1;
                match overflow {
                    Overflow::Channel(channel) => {
                        let reason = CloseReason::Error(Error::SlowConsumer);
                        self.close_channel(
                            delegations,
                            ChannelAddress { connection, channel },
                            reason,
                        );
                    }
                    Overflow::Connection => {
                        self.disconnect_client(delegations, connection, Error::SlowConsumer);
                    }
                }
            }
        }
    }

    /// Does nothing if the channel is not open.
    pub fn close_channel(
        &mut self,
        delegations: &mut Delegations,
        address: ChannelAddress,
        reason: CloseReason,
    ) {
        let connection = &mut self.connections[address.connection];
        if let Some(channel) = connection.remove_channel(address.channel, &reason) {
            let times =
                (connection.estimate_contact_time(), self.presence.get_loss_time(connection));
            self.unlist_channel(delegations, &channel, address, times);
            // Its token has ended, so the holder cannot return.
            if let (Some(position), CloseReason::Error(Error::Unauthorized(_))) =
                (channel.slot, &reason)
            {
                let delegation = &mut delegations[channel.delegation];
                let slot = delegation.get_slot_index(position);
                self.disconnect_slots((channel.delegation, delegation), 1 << slot);
            }
            let closed =
                ExecutorResponse::Closed { channel: address.channel, reason: Box::new(reason) };
            self.send_through_gate(channel.gate, address, &closed);
            self.connections.queue_output(address.connection, Priority::Notice);
        }
    }

    pub fn close_delegation(
        &mut self,
        delegations: &mut Delegations,
        index: DelegationIndex,
        reason: &CloseReason,
    ) {
        delegations[index].subscribers.clear();
        for address in std::mem::take(&mut delegations[index].channels) {
            self.close_channel(delegations, address, reason.clone());
        }
    }

    pub fn disconnect_client(
        &mut self,
        delegations: &mut Delegations,
        id: ConnectionId,
        error: Error,
    ) {
        if !std::mem::replace(&mut self.connections[id].is_disconnecting, true) {
            tracing::debug!(%error, "disconnecting a client");
            self.unbind_connection(delegations, id);
            self.connections.send_response(id, &ExecutorResponse::Disconnect(Box::new(error)));
        }
    }

    pub fn close_connection(&mut self, delegations: &mut Delegations, id: ConnectionId) {
        self.unbind_connection(delegations, id);
        self.connections.remove(id);
    }

    fn unbind_connection(&mut self, delegations: &mut Delegations, connection: ConnectionId) {
        let closing = &self.connections[connection];
        let times = (closing.estimate_contact_time(), self.presence.get_loss_time(closing));
        self.presence.record_connection_loss(closing);
        for (id, channel) in self.connections[connection].take_channels() {
            let address = ChannelAddress { connection, channel: id };
            self.unlist_channel(delegations, &channel, address, times);
        }
    }

    fn unlist_channel(
        &mut self,
        delegations: &mut Delegations,
        channel: &Channel,
        address: ChannelAddress,
        (contact_time, loss_time): (Option<Time>, Time),
    ) {
        let delegation = &mut delegations[channel.delegation];
        let writer_contact = channel.slot.and(contact_time).unwrap_or_default();
        delegation.former_writer_contact = delegation.former_writer_contact.max(writer_contact);
        delegation.channels.retain(|other| *other != address);
        delegation.subscribers.retain(|other| *other != address);
        self.presence.record_channel_loss(delegation, channel, loss_time);
    }

    /// Closes the delegation's channels whose tokens are not valid at `height`.
    pub fn recheck_tokens(
        &mut self,
        delegations: &mut Delegations,
        index: DelegationIndex,
        height: Height,
    ) {
        for address in delegations[index].channels.clone() {
            let authorization = &self.connections.get_channel(address).authorization;
            if let Err(error) =
                self.tokens.check_validity(authorization, &delegations[index], height)
            {
                self.close_channel(delegations, address, CloseReason::Error(error));
            }
        }
    }

    /// Tells the owner's handles which generations to put into new tokens.
    pub fn announce_slot_reset(&mut self, delegations: &mut Delegations, index: DelegationIndex) {
        let Delegation { channels, terms, .. } = &delegations[index];
        for &address @ ChannelAddress { channel, .. } in channels {
            if self.connections.get_channel(address).authorization.is_owner() {
                let generations = terms.slot_generations.clone();
                self.send_message(address, &ExecutorResponse::SlotsReset { channel, generations });
            }
        }
        self.close_slow_consumers(delegations);
    }

    pub fn set_owner_keys(
        &mut self,
        delegations: &mut Delegations,
        owner: PrincipalId,
        keys: Vec<PublicKey>,
        height: Height,
    ) {
        for index in self.tokens.set_owner_keys(&self.connections, owner, keys) {
            self.recheck_tokens(delegations, index, height);
        }
    }

    /// Follows the events of the block at `height`.
    pub fn complete_block(&mut self, delegations: &mut Delegations, height: Height) {
        for index in self.tokens.find_expired(&self.connections, height) {
            self.recheck_tokens(delegations, index, height);
        }
        self.connections.retry_deferred_opens();
    }

    /// Follows the closing of all delegations of a lease that has ended.
    pub fn forget_lease(&mut self) {
        self.tokens.clear_owner_keys();
        self.connections.retry_deferred_opens();
        self.connections.force_heartbeats();
    }
}

/// Reused buffers.
#[derive(Default)]
pub(super) struct UpdateBuffers {
    pub(super) delta: Vec<u8>,
    pub(super) filtered_delta: Vec<u8>,
    /// The encodings of the present update for the read filters so far.
    pub(super) filtered: Vec<u8>,
}

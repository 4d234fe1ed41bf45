//! Reads of the applied state, which include every transaction that was acknowledged before.
//!
//! A read waits while a successor may have acknowledged transactions. Either the lease is renewed,
//! or the delegation's end closes the channel, and the client repeats the read on the successor.

use leasehold_protocol::Error;
use leasehold_protocol::wire::{
    ChannelId, CloseReason, ExecutorRequest, ExecutorResponse, encode_value,
};

use super::turn::Turn;
use crate::engine::clients::channels::Channels;
use crate::engine::clients::connection::ChannelAddress;
use crate::engine::clients::connections::Connections;
use crate::engine::state::delegations::Delegations;

impl Turn<'_> {
    /// Returns the work in bytes.
    pub fn send_snapshot(&mut self, channel: ChannelId) -> usize {
        let Channels { connections, tokens, .. } = self.channels;
        let Some(state) = connections[self.connection].get_channel(channel) else { return 0 };
        if self.refusal == Some(Error::Suspended)
            || self.delegations.may_have_successor(state.delegation)
        {
            self.defer_read(channel);
            return 0;
        }
        let delegation = &self.delegations[state.delegation];
        let byte_count = delegation.count_snapshot_bytes();
        // A read has no refusal of its own. The client opens again later, and repeats it.
        if let Err(error) =
            state.authorization.admit_read(&mut tokens.limiter, byte_count, self.now)
        {
            self.close_channel(channel, CloseReason::Error(error));
            return 0;
        }
        let snapshot =
            Box::new(state.authorization.filter_snapshot(delegation.machine.take_snapshot()));
        let response = ExecutorResponse::Snapshot { channel, snapshot };
        self.channels.send_message(self.get_address(channel), &response);
        byte_count
    }

    fn defer_read(&mut self, channel: ChannelId) {
        match self.channels.connections[self.connection].get_channel_mut(channel) {
            Some(state) if state.deferred_read_count < u8::MAX => state.deferred_read_count += 1,
            _ => self.close_channel(channel, CloseReason::Error(Error::Suspended)),
        }
    }
}

/// Handles the deferred reads again, after a suspension has ended.
pub(in crate::engine) fn retry_deferred_reads(
    connections: &mut Connections,
    delegations: &Delegations,
) {
    for index in delegations.list_indexes() {
        for &ChannelAddress { connection, channel } in &delegations[index].channels {
            if let Some(state) = connections[connection].get_channel_mut(channel)
                && state.deferred_read_count > 0
            {
                let read_count = std::mem::take(&mut state.deferred_read_count);
                let requests =
                    encode_value(&ExecutorRequest::Read { channel }).repeat(read_count.into());
                connections.append_backlog(connection, &requests);
            }
        }
    }
}

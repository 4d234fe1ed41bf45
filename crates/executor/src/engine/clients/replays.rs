//! Keeps an addition from running before a replayed transaction, which originally preceded it.

use leasehold_protocol::wire::CloseReason;

use super::channels::Channels;
use super::connection::ChannelAddress;
use crate::engine::state::delegations::{DelegationIndex, Delegations};

impl Channels {
    /// Handles `ExecutorRequest::AnnounceReplay`.
    pub fn start_replay(
        &mut self,
        delegations: &mut Delegations,
        address: ChannelAddress,
        addition_count: u32,
        last_number: u64,
    ) {
        let connection = &mut self.connections[address.connection];
        let Some(channel) = connection.get_channel_mut(address.channel) else { return };
        channel.last_replayed_number = last_number;
        if delegations[channel.delegation].machine.get_keys().get_addition_count() != addition_count
        {
            self.close_channel(delegations, address, CloseReason::Requested);
        }
    }

    /// Closes the channels whose replay is incomplete at an addition.
    pub fn interrupt_replays(&mut self, delegations: &mut Delegations, index: DelegationIndex) {
        let delegation = &delegations[index];
        let is_replaying = |&address: &ChannelAddress| {
            let channel = self.connections.get_channel(address);
            let slot = channel.slot.map(|slot| &delegation.machine.get_slots()[usize::from(slot)]);
            slot.is_some_and(|slot| slot.get_count() < channel.last_replayed_number)
        };
        for address in Vec::from_iter(delegation.channels.iter().copied().filter(is_replaying)) {
            self.close_channel(delegations, address, CloseReason::Requested);
        }
    }
}

//! How the engine's parts refer to each other's rows.

use leasehold_protocol::wire::{ChannelId, MemberIndex};

/// Reused after `Engine::close_connection`.
pub type ConnectionId = usize;
/// A delegation's position in the engine's tables. Reused after the delegation ends.
pub(in crate::engine) type DelegationIndex = usize;
/// A group's position in `Gates`. Reused after the group has left this executor.
pub(in crate::engine) type GateIndex = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::engine) struct ChannelAddress {
    pub connection: ConnectionId,
    pub channel: ChannelId,
}

/// Where a delegation's log goes.
#[derive(Clone, Copy)]
pub(in crate::engine) struct GateMember {
    pub gate: GateIndex,
    pub member: MemberIndex,
}

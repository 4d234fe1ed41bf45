//! Messages between a relay and a spectator.
//!
//! A connection follows one lineage, so no message names a channel, and all spectators of a lineage
//! get the same bytes. A response may repeat what another relay has said, and the client ignores that.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Snapshot;
use crate::{
    Assignment, DelegationInfo, DelegationNumber, Error, Height, KeyList, Records, Sequence,
    SlotIndex, UpdateEntry, UpdatePosition, VersionRange,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayRequest {
    /// The first request, and the answer to `Interrupted`. Its responses lead to an `Opened`.
    Observe { token: Bytes, start: ObserverStart },
    /// The next `Snapshot` or `Opened` answers all reads so far.
    Read,
    /// Answered with `TokenRenewed`, before which the client sends no other.
    RenewToken(Bytes),
    /// Instead of `Observe`. The relay closes the connection after `Status`.
    #[cfg(not(target_family = "wasm"))]
    Status,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObserverStart {
    /// That of the client's last state.
    pub position: Option<UpdatePosition>,
    /// The client knows that all earlier ones have ended, although this relay may not.
    pub min_delegation: DelegationNumber,
    /// Only a subscriber gets updates.
    pub is_subscribed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayResponse<'a> {
    Update(#[serde(borrow)] UpdateEntry<'a>),
    Committed {
        sequence: Sequence,
        height: Height,
    },
    /// Follows each `RELAY_HEARTBEAT_INTERVAL` without another response.
    Heartbeat,
    Message {
        writer: Option<SlotIndex>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// The following responses are about this delegation.
    Started {
        assignment: Assignment,
        executor: String,
    },
    /// Also follows each time that the relay's own channel opens again.
    Opened {
        snapshot: Box<Snapshot>,
        is_committed: bool,
    },
    Snapshot {
        snapshot: Box<Snapshot>,
        is_committed: bool,
    },
    /// Of the relay's own handle.
    Condition {
        state: ConnectionState,
        standby: Option<String>,
    },
    Ended {
        info: Box<DelegationInfo>,
        /// A subscriber may lack its last updates, and no state follows at once.
        has_dropped_updates: bool,
    },
    /// The kept state of a delegation that has reverted. It has no versions.
    RolledBack {
        delegation: DelegationNumber,
        snapshot: Box<Snapshot>,
    },
    /// The client reads too slowly, so the relay sends nothing more before its next `Observe`.
    Interrupted,
    /// With an error, the connection keeps its token.
    TokenRenewed(Option<Box<Error>>),
    /// This and the following responses are the connection's last. After `Unavailable` and
    /// `Overloaded`, the client takes another relay.
    Refused(Box<Error>),
    /// The lineage has its outcome.
    Finished(Box<DelegationInfo>),
    /// The lineage was abandoned, because the ledger changed `changed_keys`.
    Conflict {
        delegation: DelegationNumber,
        changed_keys: Vec<String>,
        height: Height,
        keys: KeyList,
        records: Records,
    },
    /// The client's delegation was rolled back to `sequence`, and the ledger has dropped that state.
    CheckpointExpired {
        delegation: DelegationNumber,
        sequence: Sequence,
    },
    #[cfg(not(target_family = "wasm"))]
    Status(Box<RelayStatus>),
}

pub const RELAY_HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(400);

/// Whether a handle's transactions are being applied, or wait in the handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConnectionState {
    Connected,
    /// The connection ended or is stalled, or the delegation waits for a successor.
    Reconnecting,
    /// The executor is connected, but applies nothing until the ledger confirms its lease.
    Suspended,
    /// The delegation has reverted, and its executor may still commit the applied transactions.
    Recovering,
    /// The handle has left its slot, or waits for the application to resume the delegation.
    Disconnected,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    pub name: String,
    pub height: Height,
    /// It has had a block within the lease TTL. Otherwise it admits no spectator.
    pub is_current: bool,
    pub spectator_count: u32,
    pub max_spectators: u32,
    /// The lineages that it follows.
    pub delegation_count: u32,
    pub versions: VersionRange,
}

//! Groups: the delegations that share a primary and a standby, and fail over together.

use serde::{Deserialize, Serialize};

use crate::{
    GrantNotice, GroupEpoch, GroupId, Height, LeaseId, LeaseInfo, PublicKey, Sequence, SlotIndex,
};

/// A group's row on the ledger. A group starts without a standby, and never merges with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    pub id: GroupId,
    /// Increases by 1 with each change of the primary or the standby, and with each `Detach`.
    pub epoch: GroupEpoch,
    /// The epoch that installed the primary.
    pub term: GroupEpoch,
    pub primary: LeaseId,
    pub standby: Option<LeaseId>,
    /// Counts its active delegations.
    pub member_count: u32,
    /// That of the `Placement` of every member.
    pub allows_remote_standby: bool,
}

/// A compare-and-swap on a group. It takes effect only if `epoch` is the group's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupChange {
    pub group: GroupId,
    pub epoch: GroupEpoch,
    pub action: GroupAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupAction {
    /// By the primary. The candidate's lease must be live, and it replaces any standby. Naming the
    /// present standby only increments the epoch, which cancels another `Attach`.
    Attach(LeaseId),
    /// By the primary. Without a standby it still increments the epoch, which cancels an `Attach`.
    Detach,
    /// By the standby. It becomes the primary, without a standby.
    Promote,
    /// By the standby, after the primary has asked. The two exchange their roles.
    Switch,
}

/// What a promoted standby is told about one active delegation. If it lacks the committed
/// checkpoint, which is the base of the next delta, it reads that as it reads a grant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromotedMember {
    /// Counts toward the lease's intake limit, as that of a `Granted` does.
    pub notice: GrantNotice,
    pub committed_sequence: Sequence,
    pub committed_height: Height,
    /// Each slot's count in that checkpoint, so that the standby can serve before it has read it.
    pub committed_counts: Vec<(SlotIndex, u64)>,
    pub is_revoked: bool,
}

/// What the executors of a group ask the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub info: GroupInfo,
    pub primary: Box<LeaseInfo>,
    /// The key that registered the primary's lease, with which it proves a stream.
    pub primary_key: PublicKey,
    /// A few leases that could be the standby, the best first.
    pub candidates: Vec<LeaseInfo>,
}

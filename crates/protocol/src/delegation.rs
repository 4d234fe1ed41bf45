//! Delegations, writer slots and leases, as the ledger reports them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DelegationNumber, GroupInfo, Height, KeyList, LeaseId, PrincipalId, Sequence, SlotIndex,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DelegationInfo {
    pub assignment: Assignment,
    pub name: String,
    pub owner: PrincipalId,
    pub executor: String,
    pub terms: Terms,
    pub revoke_height: Option<Height>,
    pub committed_sequence: Sequence,
    /// The block of the last checkpoint, or `start_height` before the first.
    pub committed_height: Height,
    pub slots: Vec<SlotState>,
    /// `None` while the delegation is active.
    pub end: Option<End>,
    /// `None` if they were not requested, or are no longer retained.
    pub keys: Option<KeyList>,
    /// The prefixes that it owns. Present exactly if `keys` is.
    pub prefixes: Option<KeyList>,
    /// Present exactly if `keys` is.
    pub temporary: Option<crate::TemporaryRecords>,
    /// Its records under these are private until the outcome, and `keys` may then omit them.
    pub private_prefixes: KeyList,
    /// Its other records are private too.
    pub public: crate::PublicKeys,
    /// Present while a delegation with `Terms::has_standby` is active.
    pub group: Option<GroupInfo>,
    /// The name of the group's standby, while one is attached.
    pub standby: Option<String>,
    /// The delegation is resumable, but its records stay locked while the ledger reassigns it.
    pub is_reserved: bool,
    /// Why its program has failed, or why its ticks were not applied as of the last checkpoint.
    pub program_error: Option<String>,
    /// Why the last replacement of its program has failed.
    pub upgrade_error: Option<String>,
    /// The region that it was requested in, or else that of its first executor.
    pub region: Option<String>,
}

crate::define_layout!(DelegationInfo {
    released: [assignment, name, owner, executor, terms, revoke_height, committed_sequence,
        committed_height, slots, end, keys, prefixes, temporary, private_prefixes, group, standby,
        is_reserved, program_error] region [],
    added: [
        public,
        upgrade_error,
    ],
});

impl DelegationInfo {
    pub fn has_program_failed(&self) -> bool {
        self.end.as_ref().is_some_and(|end| end.reason == EndReason::ProgramFailed)
    }
}

/// What a client needs to find a delegation on its executor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub number: DelegationNumber,
    /// The number of the first delegation with this name. Tokens name it.
    pub origin: DelegationNumber,
    /// Changes when a standby is promoted.
    pub lease: LeaseId,
    pub start_height: Height,
}

/// The owner's settings. A successor inherits them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    pub end_height: Height,
    pub checkpoint_interval_ms: u32,
    pub weight: u8,
    /// Bit `slot` is set if the owner closed that slot, which invalidates its tokens.
    pub closed_slots: u64,
    /// A second executor follows the delegation, and continues it if the first one fails.
    pub has_standby: bool,
    /// If the lease expires, the ledger itself starts a successor.
    pub reassigns: bool,
    pub program: Option<crate::ProgramTerms>,
    pub upgrade: crate::ProgramUpgrade,
    /// `None` selects the default of [`Self::get_recovery_timeout`].
    pub recovery_timeout_ms: Option<u32>,
    pub slot_generations: crate::SlotGenerations,
    /// The archives store every committed transaction.
    pub is_recorded: bool,
}

crate::define_layout!(Terms {
    released: [end_height, checkpoint_interval_ms, weight, closed_slots, has_standby, reassigns]
        program [],
    added: [
        upgrade,
        recovery_timeout_ms,
        slot_generations,
        is_recorded,
    ],
});

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub height: Height,
    /// True if no final checkpoint arrived. Only a recovery can then commit the remaining transactions.
    pub is_reverted: bool,
    pub reason: EndReason,
    pub continuation: Continuation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum EndReason {
    Finished,
    TimedOut,
    Moved,
    Revoked,
    LeaseExpired,
    ProgramFailed,
}

/// What follows an ended delegation. Only `Resumable` and `Recoverable` can still change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Continuation {
    Resumable,
    Successor(Assignment),
    Terminal(Outcome),
    /// Resumable, and its uncommitted transactions have no outcome yet: see [`crate::RecoveryOffer`].
    Recoverable,
    /// This successor consists of one final checkpoint with all of the delegation's transactions.
    /// It has inherited the slots' counts and epochs.
    Recovered(Assignment),
}

impl Continuation {
    pub fn is_resumable(&self) -> bool {
        matches!(self, Self::Resumable | Self::Recoverable)
    }

    pub fn get_successor(&self) -> Option<Assignment> {
        match *self {
            Self::Successor(successor) | Self::Recovered(successor) => Some(successor),
            _ => None,
        }
    }
}

/// How a name ended. Each name has exactly one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Finished { result: Bytes },
    TimedOut,
    Abandoned(AbandonCause),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbandonCause {
    Closed,
    NotResumed,
    /// A transaction changed or delegated these keys while the delegation was resumable.
    KeysChanged(Vec<String>),
    /// An administrator revoked or closed it.
    Reclaimed,
    /// Its program could not be compiled, or kept trapping with this message, and it was not resumed.
    ProgramFailed(String),
}

/// An entry of the outcome feed. Cursors start at 1 and increase by 1 across all owners.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeEntry {
    pub cursor: u64,
    pub height: Height,
    pub owner: PrincipalId,
    pub name: String,
    /// The last delegation with this name.
    pub number: DelegationNumber,
    pub committed_sequence: Sequence,
    pub outcome: Outcome,
}

/// Orders the holders of one slot across successors: where each one opened it explicitly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HolderRank {
    pub delegation: DelegationNumber,
    pub epoch: u32,
}

/// One writer slot of one delegation. Its transactions are numbered from 1 across its epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotState {
    pub slot: SlotIndex,
    /// The number of the last applied transaction.
    pub count: u64,
    /// `count` at the start of each epoch, indexed by epoch. Empty in a successor until it opens.
    pub epoch_starts: Vec<u64>,
    /// The latest holder. A successor inherits it.
    pub rank: HolderRank,
}

impl SlotState {
    /// Returns the number up to which this state includes the transactions of `epoch`, or `None`
    /// if it predates `epoch` and so includes none of them.
    pub fn get_epoch_end(&self, epoch: u32) -> Option<u64> {
        let later_starts = self.epoch_starts.get(epoch as usize + 1..)?;
        Some(later_starts.first().copied().unwrap_or(self.count))
    }
}

/// A live lease.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaseInfo {
    pub id: LeaseId,
    pub executor: String,
    /// The `host:port` on which the executor serves other nodes, and by default clients.
    pub address: String,
    pub capacity: u32,
    pub delegation_count: u32,
    pub capacity_bytes: u64,
    /// The committed values of the active delegations.
    pub byte_count: u64,
    /// The block of the last commit or of the registration.
    pub renewal_height: Height,
    pub expiry_height: Height,
    pub is_draining: bool,
    pub is_cordoned: bool,
    pub region: Option<String>,
    /// That of the last commit.
    pub utilization_percent: u8,
    pub versions: crate::VersionRange,
    /// A failure domain above the host.
    pub zone: Option<String>,
    /// Replaces `address` for clients: a `host:port`, a URL, or a path under a client's one URL.
    pub public_address: Option<String>,
}

crate::define_layout!(LeaseInfo {
    released: [id, executor, address, capacity, delegation_count, capacity_bytes, byte_count,
        renewal_height, expiry_height, is_draining, is_cordoned] region [utilization_percent],
    added: [
        versions,
        zone,
        public_address,
    ],
});

impl LeaseInfo {
    pub fn get_host(&self) -> &str {
        crate::parse_address_host(&self.address)
    }

    pub fn get_location(&self) -> crate::Location<'_> {
        let (region, zone) = (self.region.as_deref(), self.zone.as_deref());
        crate::Location { region, zone, address: &self.address }
    }
}

/// Chooses the lease of a new delegation. Without a usable named executor, the ledger does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placement {
    pub executor: Option<String>,
    /// Refuse the request instead of using an executor other than the named one.
    pub is_required: bool,
    /// Leases that the client cannot reach. They are used only if no other is usable.
    pub avoid: Vec<LeaseId>,
    /// The delegation and its successors stay there while an executor of it has capacity. Without
    /// one, they stay in the region of the first executor.
    pub region: Option<String>,
    /// Allows a standby in another region while the primary's has none. Every acknowledgement then
    /// crosses the two. Successors inherit it.
    pub allows_remote_standby: bool,
}

impl DelegationInfo {
    /// Whether it is resumable, was not revoked, and its name has committed no transaction. A
    /// recovery may still commit some.
    pub fn is_unstarted(&self) -> bool {
        self.end.as_ref().is_some_and(|end| end.continuation == Continuation::Resumable)
            && self.revoke_height.is_none()
            && self.committed_sequence == Sequence(0)
    }
}

//! What the ledger tells an executor about one lease: its feed and its grants.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Assignment, DelegationNumber, End, Error, GroupId, GroupInfo, Height, KeyList, KeyTable,
    LeaseInfo, ModelSlot, Permission, Principal, PrincipalId, PromotedMember, PublicKey, RecordSet,
    Sequence, SlotState, Terms, TransactionId, Version,
};

/// The events of one lease in one committed block, in order. Every height has one, even if empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedBlock {
    pub height: Height,
    pub events: Vec<LeaseEvent>,
    /// The grants that other leases can take from this one now, as counted by `count_grant_bytes`.
    /// A draining executor keeps serving the rest of its delegations.
    pub move_bytes: u64,
    /// The ledger copies a delegation's values for each checkpoint, and has memory for this many
    /// bytes per block. A checkpoint spends at least its share of them as a share of the credits.
    pub copy_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseEvent {
    /// Precedes an owner's grants in each block, and goes to every lease when they change. A feed
    /// may omit one that equals the owner's previous one.
    OwnerKeys {
        owner: PrincipalId,
        keys: Vec<PublicKey>,
        /// Those of the keys that the owner may write, and so credit.
        write_prefixes: Vec<String>,
    },
    /// The executor reads the delegation's state with `LedgerRequest::ReadGrants`.
    Granted(GrantNotice),
    /// A commit was included. All its checkpoints committed, except those in `failures`.
    Committed {
        id: TransactionId,
        expiry_height: Height,
        failures: Vec<(DelegationNumber, Error)>,
    },
    TermsChanged {
        number: DelegationNumber,
        terms: Terms,
    },
    /// The executor reads the added records with `LedgerRequest::ReadGrants`.
    KeysAdded {
        number: DelegationNumber,
        additions: AdditionNotice,
    },
    /// A final revoke. It keeps the deadline of an automatic one that it follows.
    Revoked(DelegationNumber),
    /// Follows the `Committed` of its final checkpoint, if it has one.
    Ended {
        number: DelegationNumber,
        end: End,
    },
    /// Goes to the primary and to the old and the new standby, and precedes a new group's grants.
    /// A primary that finds another lease in its role has lost the members, which get no `Ended`.
    GroupChanged(GroupInfo),
    /// This lease has become the primary. After a switch, the old one is the group's standby. Follows
    /// the `OwnerKeys` of all members.
    Promoted {
        group: GroupInfo,
        members: Vec<PromotedMember>,
    },
    /// The group has no members left.
    GroupEnded(GroupId),
    /// The lease's checkpoints may name this model from the next block on.
    ModelStored {
        slot: ModelSlot,
        encoding: Bytes,
    },
    /// The lease and all its delegations ended. This is the feed's last event.
    LeaseExpired,
    /// The owner cannot reach the executor: see [`UnreachableReport`](crate::UnreachableReport).
    ReportedUnreachable(DelegationNumber),
    /// The last event of a block that has others, unless the lease has no delegation.
    Allowances(Allowances),
    /// Asks the group's primary to switch with `target`, after making it the standby if it is not.
    /// The primary drops a request that fails.
    GroupMoveRequested {
        group: GroupId,
        target: Box<LeaseInfo>,
    },
    /// Asks for moves of at most `max_count` delegations without a standby, which together cause
    /// this share of the executor's load.
    MovesRequested {
        load_permille: u32,
        max_count: u32,
    },
    /// Asks the group's primary to make `target` the standby. It drops a request that fails.
    StandbyMoveRequested {
        group: GroupId,
        target: Box<LeaseInfo>,
    },
    /// Replaces a `ModelStored` of more than `MODEL_PART_BYTES`, which would stall a slow link's
    /// feed. The executor reads the model with `LedgerRequest::ReadModel`.
    ModelAnnounced {
        slot: ModelSlot,
        byte_count: u32,
    },
    /// An executor's own revoke in the block at `height`, which it may withdraw. It is repeated
    /// before a `Promoted` with that delegation.
    RevokedAutomatically {
        number: DelegationNumber,
        height: Height,
    },
    RevokeWithdrawn(DelegationNumber),
    RecoveryOffered(Box<crate::RecoveryOffer>),
    /// The offer with this reserved number is void. One that commits gets `Ended` instead.
    RecoveryClosed(DelegationNumber),
}

/// The bytes by which a lease's delegations may exceed their committed values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowances {
    /// The limit that its own quota sets for each owner on the lease.
    pub owners: Vec<(PrincipalId, u64)>,
    /// The limit that the chain's quota sets for all owners together.
    pub shared_bytes: u64,
    /// What each owner may use even if others have used `shared_bytes`.
    pub reserved_bytes: u64,
    /// For each of `owners`, the bytes by which the credits of finishes may exceed those limits.
    pub credit_bytes: Vec<u64>,
}

/// What the feed says about a new delegation. Its size does not depend on the delegation's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantNotice {
    pub number: DelegationNumber,
    pub terms: Terms,
    pub group: Option<GroupId>,
    /// The result of `count_grant_bytes`.
    pub byte_count: u32,
    pub additions: AdditionNotice,
}

/// The additions of a name are numbered from 1. One can be read until a checkpoint covers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdditionNotice {
    pub count: u32,
    /// The greatest result of `count_grant_bytes` among those that can be read.
    pub byte_count: u32,
}

/// The records that one `AddKeys` locked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAddition {
    pub keys: KeyList,
    pub records: RecordSet,
    /// The height and the index of that transaction, which are the version of every record.
    pub version: (Height, u32),
    /// As in `Grant`.
    pub refund_sources: Vec<String>,
}

/// What an executor reads of an addition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdditionGrant {
    pub addition: Arc<KeyAddition>,
    /// The amounts to add to the balances of keys that the delegation holds already.
    pub deposits: Vec<(String, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdditionStatus {
    /// No checkpoint covers it yet.
    Pending,
    Applied,
    /// Its keys are unlocked, its refunds have run, and its deposits are returned.
    Returned(ReturnCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReturnCause {
    #[error(
        "the delegation reached a limit, or a record that the request pays cannot take the amount"
    )]
    Declined,
    #[error("the delegation ended first")]
    Ended,
}

impl KeyAddition {
    /// Returns what the addition adds to the size of a delegation with `table`.
    pub fn count_bytes(&self, table: &KeyTable) -> usize {
        let key_bytes = self.keys.iter().map(|key| table.identify_key(key).count_bytes());
        self.records.get_value_bytes() + key_bytes.sum::<usize>()
    }
}

/// A range of the bytes of an encoded `Grant` or `AdditionGrant`. It may extend beyond the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantRange {
    pub number: DelegationNumber,
    /// The number of an addition, or 0 for the grant.
    pub addition: u32,
    pub start: u32,
    pub end: u32,
}

impl GrantRange {
    pub const END: u32 = u32::MAX;
}

/// Estimates the size of a `Grant` in constant time. Placement is paced by this estimate, and its
/// fixed part thereby bounds the number of notices in a feed.
pub fn count_grant_bytes(keys: &KeyList, value_bytes: usize) -> u32 {
    const FIXED_BYTES: usize = 512;
    /// A version, and the lengths of a key and a value.
    const RECORD_BYTES: usize = 8;
    (FIXED_BYTES + keys.len() * RECORD_BYTES + keys.get_text_bytes() + value_bytes) as u32
}

/// A new delegation with the ledger's values. Only a checkpoint changes any of its fields, so
/// every node has the same encoding until the executor has read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub assignment: Assignment,
    pub owner: PrincipalId,
    pub sequence: Sequence,
    /// The number of its program's last committed tick, or 0.
    pub last_tick: u64,
    /// That of the last checkpoint's `ProgramStatus`.
    pub next_tick_ms: Option<u64>,
    /// Its program's committed view of presence.
    pub connected_slots: u64,
    /// Those of the predecessor have their ranks, but no counts or epochs.
    pub slots: Vec<SlotState>,
    pub keys: KeyTable,
    /// The keys from which a declared refund is paid. They cannot be released.
    pub refund_sources: Vec<String>,
    /// The records into which a committed addition has paid.
    pub deposit_targets: Vec<crate::RecordIndex>,
    pub temporary: crate::TemporaryRecords,
    pub records: Arc<RecordSet>,
    /// One per record. That of an absent record has no meaning.
    pub versions: Vec<Version>,
}

impl LeaseEvent {
    pub fn describe_owner(owner: PrincipalId, principal: &Principal) -> Self {
        let prefixes = principal.permissions.iter().filter_map(|permission| match permission {
            Permission::Write(prefix) => Some(prefix.clone()),
            _ => None,
        });
        Self::OwnerKeys { owner, keys: principal.keys.clone(), write_prefixes: prefixes.collect() }
    }
}

//! Reads and watches of the ledger.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{ECHO_BYTES, MAX_BATCH_DELEGATIONS, MAX_KEY_BYTES, MAX_NAME_BYTES};
use crate::{
    DelegationInfo, DelegationNumber, Error, GroupId, GroupInfo, GroupReport, Height, KeyList,
    KeyTable, LeaseId, LeaseInfo, NodeIndex, OutcomeEntry, Parameters, PrincipalId, PrincipalInfo,
    PublicKey, QuotaReport, Receipt, RecordSet, RecordingSubject, Sequence, StateHash,
    TransactionId, Version, check_limit,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// Reflects every block that had committed when the request began.
    #[default]
    Linearizable,
    /// Served from the node's own state once it has this height. A height in the next minute is
    /// a long poll, and a later one is `Error::BeyondEnd`.
    MinHeight(Height),
    /// Continues a `Query::ListRecords` or `ListDelegations` on the state of its first page, which
    /// had this height. The answer is `Error::Gap` if no reachable node has that state.
    AtHeight(Height),
}

/// A history query with this consistency asks where the latest history started. The answer is at
/// height 0, and has that as its `oldest_height`. Release 0.2.0 refuses it as invalid, so the request
/// needs no new `WIRE_VERSION`.
pub const START_HEIGHT_CONSISTENCY: Consistency = Consistency::AtHeight(Height::MAX);

/// Each variant is answered by the `Answer` variant that its comment names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// `Records`, in the order of the keys.
    Records(KeyList),
    /// `Listing`: the records that are present or have a held credit, in key order.
    /// A page may be shorter than `limit`.
    ListRecords { prefix: String, after: Option<String>, limit: u32 },
    /// `Delegations`, in the order of the numbers.
    Delegations { numbers: Vec<DelegationNumber>, with_keys: bool },
    /// `Delegations` with one element: the latest with this name, with its keys.
    DelegationByName { owner: PrincipalId, name: String },
    /// `DelegationPage`: an owner's active and resumable delegations by number, without keys.
    ListDelegations { owner: PrincipalId, after: Option<DelegationNumber>, limit: u32 },
    /// `Checkpoint`: the last committed values of an active or recently ended delegation.
    Checkpoint(DelegationNumber),
    /// `Outcomes` after a cursor, or `Error::Gap` if one of them is no longer retained. Cursor 0
    /// precedes the chain's first outcome, and `None` the oldest that is retained.
    Outcomes { owner: Option<PrincipalId>, after_cursor: Option<u64>, limit: u32 },
    /// `Leases`: those of the named leases that are live, or all live leases.
    Leases(Option<Vec<LeaseId>>),
    /// `Receipt`. At or after `valid_until_height`, and while a receipt would be retained, `None`
    /// proves that the transaction never took effect.
    Receipt(TransactionId),
    /// `Principals`: the one with this key, or all.
    Principals(Option<PublicKey>),
    /// `Parameters`.
    Parameters,
    /// `Delegations` with one element: the latest with this origin, without its keys. A token
    /// names the origin, which the ledger forgets 24 hours after its end.
    DelegationByOrigin(DelegationNumber),
    /// `Quotas`.
    Quotas,
    /// `Group`, which is `None` unless the group exists.
    Group(GroupId),
    /// `Groups`: all of them.
    Groups,
    /// `Programs`: those that a principal has deployed.
    Programs(PrincipalId),
    /// `ModulePart`: at most `length` bytes from `offset`, up to the next multiple of
    /// `MODULE_PART_BYTES`. Any shorter answer ends the module.
    ModulePart { owner: PrincipalId, hash: crate::ProgramHash, offset: u32, length: u32 },
    /// `Addition`, or `Error::NotFound` from `RESUMABLE_BLOCKS` after the name's end on. The fields
    /// are those of an `Effect::KeysAdded`.
    Addition { delegation: DelegationNumber, addition: u32 },
    /// `Echo` with the same bytes, at most `ECHO_BYTES`. It tests a path with full-size packets.
    Echo(bytes::Bytes),
    /// `Delegations` with one element, without its keys. With a valid token of its owner or of
    /// one of its writers, this also reports the delegation's executor as unreachable.
    UnreachableDelegation(DelegationNumber),
    /// `Delegations` with one element, without its keys: the one that locks this key, or that a
    /// write of it would abandon. The latter is withheld with a private record.
    DelegationByKey(String),
    /// `History`, from an archive. It shows no private record, whoever reads it.
    History(crate::HistoryQuery),
    /// `Recording`, from an archive.
    Recording(crate::RecordingQuery),
    /// `Delegations` without an element. With a token as for `UnreachableDelegation`, this tells their
    /// executor that a writer is alive but is not served. Only presence depends on that.
    StalledDelegations(Vec<DelegationNumber>),
}

impl Query {
    /// Bounds every field of variable size. A node calls it before it queues the query.
    ///
    /// No record or delegation has an overlong key or name, so such a string keeps only its first
    /// excess character, which gives the same answer.
    pub fn bound_fields(&mut self) -> Result<(), Error> {
        let truncate = |text: &mut String, max_bytes: usize| {
            if text.len() > max_bytes {
                *text = text[..text.ceil_char_boundary(max_bytes + 1)].to_owned();
            }
        };
        match self {
            Self::ListRecords { prefix, after, .. } => {
                after.iter_mut().chain([prefix]).for_each(|key| truncate(key, MAX_KEY_BYTES));
            }
            Self::DelegationByName { name, .. } => truncate(name, MAX_NAME_BYTES),
            Self::DelegationByKey(key) => truncate(key, MAX_KEY_BYTES),
            _ => {}
        }
        self.check_fields()
    }

    /// The part of [`bound_fields`](Self::bound_fields) that can refuse the query.
    pub fn check_fields(&self) -> Result<(), Error> {
        match self {
            Self::Delegations { numbers, .. } | Self::StalledDelegations(numbers) => {
                check_limit("the number of delegations", numbers.len(), MAX_BATCH_DELEGATIONS)
            }
            Self::Leases(Some(ids)) => {
                check_limit("the number of leases", ids.len(), MAX_BATCH_DELEGATIONS)
            }
            Self::Echo(bytes) => check_limit("the echo's size in bytes", bytes.len(), ECHO_BYTES),
            Self::History(query) => query.check_fields(),
            Self::Recording(query) => match &query.subject {
                RecordingSubject::Name(name) => {
                    check_limit("the name's size in bytes", name.len(), MAX_NAME_BYTES)
                }
                RecordingSubject::Origin(_) => Ok(()),
            },
            // `bound_fields` truncates these.
            Self::ListRecords { .. } | Self::DelegationByName { .. } | Self::DelegationByKey(_) => {
                Ok(())
            }
            // A `KeyList` is valid by construction.
            Self::Records(_)
            | Self::ListDelegations { .. }
            | Self::Checkpoint(_)
            | Self::Outcomes { .. }
            | Self::Leases(None)
            | Self::Receipt(_)
            | Self::Principals(_)
            | Self::Parameters
            | Self::DelegationByOrigin(_)
            | Self::Quotas
            | Self::Group(_)
            | Self::Groups
            | Self::Programs(_)
            | Self::ModulePart { .. }
            | Self::Addition { .. }
            | Self::UnreachableDelegation(_) => Ok(()),
        }
    }

    /// Whether the answer can depend on who reads it.
    pub fn may_be_private(&self) -> bool {
        matches!(
            self,
            Self::Records(_)
                | Self::ListRecords { .. }
                | Self::Checkpoint(_)
                | Self::Delegations { .. }
                | Self::DelegationByName { .. }
                | Self::DelegationByKey(_)
                | Self::ListDelegations { .. }
                | Self::UnreachableDelegation(_)
                | Self::StalledDelegations(_)
                | Self::Recording(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Records(Records),
    Listing {
        keys: KeyList,
        records: Records,
        has_more: bool,
    },
    Delegations(Vec<Option<DelegationInfo>>),
    DelegationPage {
        delegations: Vec<DelegationInfo>,
        has_more: bool,
    },
    Checkpoint(Option<CommittedState>),
    /// `next_cursor` is the `after_cursor` of the next request, also if `entries` is empty.
    Outcomes {
        entries: Vec<OutcomeEntry>,
        next_cursor: u64,
    },
    Leases(Vec<LeaseInfo>),
    Receipt(Option<Receipt>),
    Principals(Vec<PrincipalInfo>),
    Parameters(Parameters),
    #[cfg_attr(target_family = "wasm", serde(deserialize_with = "crate::wire::refuse_value"))]
    Quotas(QuotaReport),
    #[cfg_attr(target_family = "wasm", serde(deserialize_with = "crate::wire::refuse_value"))]
    Group(Option<GroupReport>),
    #[cfg_attr(target_family = "wasm", serde(deserialize_with = "crate::wire::refuse_value"))]
    Groups(Vec<GroupInfo>),
    Programs(Vec<crate::ProgramInfo>),
    ModulePart(bytes::Bytes),
    Addition(crate::AdditionStatus),
    Echo(bytes::Bytes),
    /// Up to `MODEL_PART_BYTES`. It is empty if the node cannot supply the part yet.
    ModelPart(bytes::Bytes),
    #[cfg_attr(target_family = "wasm", serde(deserialize_with = "crate::wire::refuse_value"))]
    Versions(crate::VersionReport),
    History(crate::ChangePage),
    Recording(crate::RecordingPage),
}

/// Records at one height. Both fields have one element per key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    pub values: RecordSet,
    pub metadata: Vec<RecordMetadata>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordMetadata {
    /// `None` if the record is absent.
    pub version: Option<Version>,
    /// The active or reserved delegation that locks the key, and its committed sequence.
    pub delegation: Option<(DelegationNumber, Sequence)>,
    /// The sum of the credits that have yet to be added to the record, up to `u64::MAX`.
    pub held_credit: u64,
    /// The part of that sum beyond `u64::MAX`.
    pub held_credit_excess: u128,
    /// Present if `held_credit` is not 0.
    pub hold_reason: Option<crate::CreditHold>,
    /// The record is withheld from this reader, and may be present or absent.
    pub is_private: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedState {
    pub sequence: Sequence,
    pub keys: KeyTable,
    pub records: Arc<RecordSet>,
    /// Includes the additions that the checkpoint does not cover, which a successor applies first.
    pub addition_count: u32,
    /// Each of those additions is accepted and pays no held record, so a replay may follow them
    /// although its transactions preceded them.
    pub allows_replay: bool,
    /// The delegation has private records, and the reader has neither its owner's rights nor a valid
    /// token for it.
    pub is_redacted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WatchFilter {
    /// Records with this prefix whose value, lock or held credit changed. One that is deleted under
    /// an owned prefix has no lock, and one that becomes private is reported as such once.
    Prefix(String),
    /// The records and the state of this delegation and of its successors.
    Delegation(DelegationNumber),
}

/// What one block changed within a filter, as of the end of that block. Every height has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchBlock {
    pub height: Height,
    /// The keys of `records`.
    pub keys: Vec<String>,
    pub records: Records,
    /// Without their keys. Empty for a prefix filter.
    pub delegations: Vec<DelegationInfo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "openapi", schema(as = Role))]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Leader,
    Follower,
    Replica,
    Recovering,
}

/// How a ledger node's state compares with those of the voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Agreement {
    /// Three voters have computed its state.
    Agreed,
    /// It has loaded a state, and has yet to compare it.
    Unconfirmed,
    /// Three voters have computed another state. It serves nothing until it has loaded theirs.
    Diverged,
    /// As the leader, it has found no three voters with the same state. The chain waits.
    Disputed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub index: NodeIndex,
    pub role: NodeRole,
    pub leader: Option<NodeIndex>,
    pub term: u64,
    pub height: Height,
    pub state_hash: StateHash,
    pub agreement: Agreement,
    /// How often the node has diverged since its process started.
    pub divergence_count: u32,
    /// The voters whose synced logs this node knows to be behind. Their heights can be current
    /// nevertheless. A leader knows this of all voters, and a follower of itself.
    pub lagging_voters: Vec<NodeIndex>,
    /// Only an archive has it.
    pub archive: Option<crate::ArchiveStatus>,
    /// The node has been told to stop, and serves until that is safe.
    pub is_stopping: bool,
}

//! Delegations, their outcomes, and leases.

use leasehold_protocol::{
    self as protocol, AbandonCause, Continuation, DelegationInfo, EndReason, GroupInfo, LeaseInfo,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Base64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Delegation {
    pub number: u64,
    pub name: String,
    /// The ID of the principal that delegated the records.
    pub owner: u32,
    /// The name of the executor that serves it. After a failover, that is the former standby.
    pub executor: String,
    pub lease: u64,
    /// The region that it was requested in, or else that of its first executor.
    pub region: Option<String>,
    /// The name of the attached standby. While it is null, a failure of the executor rolls back.
    pub standby: Option<String>,
    /// Whether the owner asked for a standby.
    pub standby_requested: bool,
    /// Whether the ledger itself starts a successor when the executor's lease expires.
    pub reassign: bool,
    /// How long it stays `recoverable` while its executor has no lease.
    pub recovery_timeout_ms: u64,
    /// Whether the archives store its transactions.
    pub record: bool,
    pub state: DelegationState,
    /// Null while the delegation is active.
    pub reason: Option<EndReason>,
    pub resumable: bool,
    /// The delegation has reverted, and its records stay locked while the ledger reassigns it.
    pub reserved: bool,
    /// It has reverted, and its executor may still commit the applied transactions.
    pub recoverable: bool,
    /// It has reverted, and `successor` has committed all of its applied transactions.
    pub recovered: bool,
    /// The number of transactions in the last checkpoint, those of predecessors included.
    pub committed_sequence: u64,
    pub committed_height: u64,
    /// Null in listings and watches, and once the keys are no longer retained.
    pub keys: Option<Vec<String>>,
    /// The prefixes that it owns. Null exactly if `keys` is.
    pub prefixes: Option<Vec<String>>,
    /// The prefixes whose records are deleted with the outcome. Null exactly if `keys` is.
    pub temporary: Option<Vec<String>>,
    /// Maps each prefix of temporary records that hold money to the key that gets what is left of
    /// it. Null exactly if `keys` is.
    pub remainders: Option<std::collections::BTreeMap<String, String>>,
    /// Its records under these are private until the outcome, and `keys` omits those that the
    /// caller may not read.
    pub private_prefixes: Vec<String>,
    pub public: PublicKeys,
    /// The number of the delegation that continues this one.
    pub successor: Option<u64>,
    /// The number of the first delegation with this name.
    pub origin: u64,
    pub start_height: u64,
    /// The height at which the executor is asked to hand the records back.
    pub end_height: u64,
    pub revoke_height: Option<u64>,
    /// The height at which the delegation ended.
    pub ended_height: Option<u64>,
    pub checkpoint_interval_ms: u32,
    pub weight: u8,
    /// The hash of its program.
    pub program: Option<String>,
    /// It may have a fraction.
    #[schema(value_type = Option<f64>)]
    pub tick_period_ms: Option<serde_json::Number>,
    /// The public seed of its program's random numbers, in decimal. Without one, they are secret.
    pub random_seed: Option<String>,
    /// The fuel of each of the program's calls.
    pub fuel: Option<u32>,
    /// Why the program has failed, or why its ticks were not applied as of the last checkpoint.
    pub program_error: Option<String>,
    /// The program that `program` replaces, until a checkpoint has the switch.
    pub previous_program: Option<String>,
    /// Why the last replacement of the program has failed.
    pub upgrade_error: Option<String>,
    /// Set if the name ended with this delegation.
    pub outcome: Option<Outcome>,
}

/// The records of a delegation that are public, unless they are under a private prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicKeys {
    /// `all`; `initial`, for the keys and prefixes with which it started; or `listed`.
    pub kind: String,
    /// Empty unless `kind` is `listed`, as is `prefixes`.
    pub keys: Vec<String>,
    pub prefixes: Vec<String>,
}

impl From<&protocol::PublicKeys> for PublicKeys {
    fn from(public: &protocol::PublicKeys) -> Self {
        let protocol::KeySet { keys, prefixes } = public.get_list().cloned().unwrap_or_default();
        Self { kind: public.get_name().to_owned(), keys, prefixes }
    }
}

/// `returned` follows a final checkpoint. `reverted` ended at the last committed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DelegationState {
    Active,
    Returned,
    Reverted,
}

/// How a name ended. Each name has exactly one outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Outcome {
    Finished {
        result: Base64,
    },
    TimedOut,
    Abandoned {
        cause: Abandonment,
        /// With `keys_changed`: the keys that were changed or delegated again.
        changed_keys: Vec<String>,
        /// With `program_failed`: the message of the last trap.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        message: Option<String>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Abandonment {
    Closed,
    NotResumed,
    KeysChanged,
    Reclaimed,
    ProgramFailed,
}

/// A delegation at one height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DelegationResponse {
    pub height: u64,
    #[serde(flatten)]
    pub delegation: Delegation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DelegationPage {
    pub height: u64,
    pub delegations: Vec<Delegation>,
    /// If true, the last number is the `after` of the next page.
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutcomeEntry {
    /// Starts at 1 and increases by 1 across all owners.
    pub cursor: u64,
    pub height: u64,
    pub owner: u32,
    pub name: String,
    /// The last delegation with this name.
    pub number: u64,
    pub committed_sequence: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutcomePage {
    pub height: u64,
    pub outcomes: Vec<OutcomeEntry>,
    /// The `after` of the next request, also if `outcomes` is empty.
    pub next_cursor: u64,
}

/// The live lease of one executor process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Lease {
    pub id: u64,
    pub executor: String,
    pub address: String,
    /// Replaces `address` for clients.
    pub public_address: Option<String>,
    pub capacity: u32,
    pub delegation_count: u32,
    pub capacity_bytes: u64,
    /// The size of its delegations' committed values.
    pub byte_count: u64,
    pub renewal_height: u64,
    pub expiry_height: u64,
    pub is_draining: bool,
    pub is_cordoned: bool,
    pub region: Option<String>,
    pub zone: Option<String>,
    /// The recent busy share of its event loop, from 0 to 1. It is 1 only while that falls behind.
    pub utilization: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LeasesResponse {
    pub height: u64,
    pub leases: Vec<Lease>,
}

/// The delegations that share a primary and a standby, and fail over together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Group {
    pub id: u64,
    /// Increases with each change of the primary or the standby.
    pub epoch: u64,
    pub primary_lease: u64,
    /// Null while the group is unprotected.
    pub standby_lease: Option<u64>,
    pub delegation_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupsResponse {
    pub height: u64,
    pub groups: Vec<Group>,
}

impl From<&GroupInfo> for Group {
    fn from(group: &GroupInfo) -> Self {
        Self {
            id: group.id.0,
            epoch: group.epoch.0,
            primary_lease: group.primary.0,
            standby_lease: group.standby.map(|lease| lease.0),
            delegation_count: group.member_count,
        }
    }
}

impl From<&DelegationInfo> for Delegation {
    fn from(info: &DelegationInfo) -> Self {
        let end = info.end.as_ref();
        let continuation = end.map(|end| &end.continuation);
        Self {
            number: info.assignment.number.0,
            name: info.name.clone(),
            owner: info.owner.0,
            executor: info.executor.clone(),
            lease: info.assignment.lease.0,
            region: info.region.clone(),
            standby: info.standby.clone(),
            standby_requested: info.terms.has_standby,
            reassign: info.terms.reassigns,
            recovery_timeout_ms: info.terms.get_recovery_timeout().as_millis() as u64,
            record: info.terms.is_recorded,
            state: match end {
                None => DelegationState::Active,
                Some(end) if end.is_reverted => DelegationState::Reverted,
                Some(_) => DelegationState::Returned,
            },
            reason: end.map(|end| end.reason),
            resumable: continuation.is_some_and(Continuation::is_resumable),
            reserved: info.is_reserved,
            recoverable: continuation == Some(&Continuation::Recoverable),
            recovered: matches!(continuation, Some(Continuation::Recovered(_))),
            committed_sequence: info.committed_sequence.0,
            committed_height: info.committed_height.0,
            keys: info.keys.as_ref().map(|keys| keys.iter().map(str::to_owned).collect()),
            temporary: info.temporary.as_ref().map(|it| it.prefixes.clone()),
            remainders: info.temporary.as_ref().map(|it| {
                it.remainders.iter().map(|it| (it.prefix.clone(), it.target.clone())).collect()
            }),
            private_prefixes: info.private_prefixes.iter().map(str::to_owned).collect(),
            public: (&info.public).into(),
            prefixes: info.prefixes.as_ref().map(|all| all.iter().map(str::to_owned).collect()),
            successor: continuation
                .and_then(Continuation::get_successor)
                .map(|successor| successor.number.0),
            origin: info.assignment.origin.0,
            start_height: info.assignment.start_height.0,
            end_height: info.terms.end_height.0,
            revoke_height: info.revoke_height.map(|height| height.0),
            ended_height: end.map(|end| end.height.0),
            checkpoint_interval_ms: info.terms.checkpoint_interval_ms,
            weight: info.terms.weight,
            program: info.terms.program.map(|program| program.hash.to_string()),
            tick_period_ms: info
                .terms
                .program
                .and_then(|program| to_milliseconds(program.tick_period_ns?)),
            random_seed: info
                .terms
                .program
                .and_then(|program| Some(program.random_seed?.to_string())),
            fuel: info.terms.program.map(|program| program.fuel_limit),
            program_error: info.program_error.clone(),
            previous_program: info.terms.upgrade.previous.map(|hash| hash.to_string()),
            upgrade_error: info.upgrade_error.clone(),
            outcome: match continuation {
                Some(Continuation::Terminal(outcome)) => Some(outcome.into()),
                _ => None,
            },
        }
    }
}

impl From<&protocol::Outcome> for Outcome {
    fn from(outcome: &protocol::Outcome) -> Self {
        match outcome {
            protocol::Outcome::Finished { result } => {
                Self::Finished { result: Base64(result.clone()) }
            }
            protocol::Outcome::TimedOut => Self::TimedOut,
            protocol::Outcome::Abandoned(cause) => {
                let mut message = None;
                let (cause, changed_keys) = match cause {
                    AbandonCause::ProgramFailed(text) => {
                        message = Some(text.clone());
                        (Abandonment::ProgramFailed, Vec::new())
                    }
                    AbandonCause::Closed => (Abandonment::Closed, Vec::new()),
                    AbandonCause::Reclaimed => (Abandonment::Reclaimed, Vec::new()),
                    AbandonCause::NotResumed => (Abandonment::NotResumed, Vec::new()),
                    AbandonCause::KeysChanged(keys) => (Abandonment::KeysChanged, keys.clone()),
                };
                Self::Abandoned { cause, changed_keys, message }
            }
        }
    }
}

impl From<&protocol::OutcomeEntry> for OutcomeEntry {
    fn from(entry: &protocol::OutcomeEntry) -> Self {
        Self {
            cursor: entry.cursor,
            height: entry.height.0,
            owner: entry.owner.0,
            name: entry.name.clone(),
            number: entry.number.0,
            committed_sequence: entry.committed_sequence.0,
            outcome: (&entry.outcome).into(),
        }
    }
}

impl From<&LeaseInfo> for Lease {
    fn from(lease: &LeaseInfo) -> Self {
        Self {
            id: lease.id.0,
            executor: lease.executor.clone(),
            address: lease.address.clone(),
            public_address: lease.public_address.clone(),
            capacity: lease.capacity,
            delegation_count: lease.delegation_count,
            capacity_bytes: lease.capacity_bytes,
            byte_count: lease.byte_count,
            renewal_height: lease.renewal_height.0,
            expiry_height: lease.expiry_height.0,
            is_draining: lease.is_draining,
            is_cordoned: lease.is_cordoned,
            region: lease.region.clone(),
            zone: lease.zone.clone(),
            utilization: f64::from(lease.utilization_percent) / 100.0,
        }
    }
}

/// A whole number stays an integer in JSON.
fn to_milliseconds(nanoseconds: u64) -> Option<serde_json::Number> {
    match nanoseconds % 1_000_000 {
        0 => Some((nanoseconds / 1_000_000).into()),
        _ => serde_json::Number::from_f64(nanoseconds as f64 / 1e6),
    }
}

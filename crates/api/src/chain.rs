//! Nodes, blocks, parameters and principals.

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{
    self as protocol, Agreement, ChainId, NodeRole, NodeStatus, Permission, PrincipalInfo,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ArchiveStatus, Base64};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub name: String,
    /// The node's position in the deployment: the voters first, then the read replicas.
    pub index: u16,
    pub role: NodeRole,
    /// The index of the leader, if this node knows one.
    pub leader: Option<u16>,
    pub term: u64,
    pub height: u64,
    /// The hash of the ledger's state at `height`, in hexadecimal.
    pub state_hash: String,
    pub agreement: Agreement,
    /// How often the node has diverged since its process started.
    pub divergence_count: u32,
    /// From the node's configuration. Only `/v1/status` has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Only an archive has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VotersResponse {
    /// By index.
    pub voters: Vec<Voter>,
    /// The read replicas in this node's configuration, by index.
    pub replicas: Vec<Voter>,
    /// The archives in this node's configuration, by index.
    pub archives: Vec<Voter>,
    /// The relays in this node's configuration.
    pub relays: Vec<Relay>,
}

/// What one relay told the node that was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Relay {
    /// Its address for clients.
    pub address: String,
    /// Null if it did not answer.
    pub status: Option<RelayStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelayStatus {
    pub name: String,
    pub height: u64,
    /// It has had a block within the lease TTL. Otherwise it admits no spectator.
    pub is_current: bool,
    pub spectator_count: u32,
    pub max_spectators: u32,
    /// The delegations that it follows.
    pub delegation_count: u32,
}

impl From<protocol::wire::RelayStatus> for RelayStatus {
    fn from(status: protocol::wire::RelayStatus) -> Self {
        Self {
            name: status.name,
            height: status.height.0,
            is_current: status.is_current,
            spectator_count: status.spectator_count,
            max_spectators: status.max_spectators,
            delegation_count: status.delegation_count,
        }
    }
}

/// What one voter told the node that was asked, at most a second ago.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Voter {
    /// As in its status.
    pub index: u16,
    /// Its address for clients.
    pub address: String,
    /// Null if it did not answer.
    pub status: Option<Status>,
    /// Why it did not answer.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Block {
    pub height: u64,
    /// The leader's wall clock when it sealed the block.
    pub sealed_unix_ms: u64,
    pub write_count: u32,
    pub transactions: Vec<BlockTransaction>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockTransaction {
    /// Null for a `bundle`, whose parts have their own IDs.
    pub id: Option<String>,
    #[schema(example = "commit")]
    pub kind: String,
    /// The length of `raw`.
    pub bytes: u32,
    /// The distinct record keys and delegation numbers that the transaction names.
    pub items: u32,
    pub delegations: u32,
    pub write_count: u32,
    /// The whole encoding, signature included. That of a `bundle` has the commits of several
    /// executors, each after its length as a varint.
    pub raw: Option<Base64>,
    /// It involves private records that the caller may not read, so `id` and `raw` are null.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
}

/// The settings that are fixed for the life of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Parameters {
    pub chain_id: String,
    pub block_time_ms: u32,
    pub writes_per_block: u32,
    pub max_write_bytes: u32,
    pub max_delegations_per_write: u32,
    /// The limit on the sum of one delegation's value lengths.
    pub max_delegation_bytes: u32,
    pub lease_ttl_blocks: u64,
    pub max_leases: u32,
    pub max_checkpoint_interval_s: u32,
    /// The most fuel per call that a delegation's program may have.
    pub max_call_fuel: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Principal {
    pub id: u32,
    pub name: String,
    /// ed25519 public keys in hexadecimal.
    pub keys: Vec<String>,
    pub may_administer: bool,
    pub may_execute: bool,
    /// The key prefixes under which the principal may write and delegate.
    pub write_prefixes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrincipalsResponse {
    pub height: u64,
    pub principals: Vec<Principal>,
}

/// A deployed WebAssembly module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Program {
    /// The ID of the principal that deployed it.
    pub owner: u32,
    pub hash: String,
    pub byte_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProgramsResponse {
    pub height: u64,
    pub programs: Vec<Program>,
}

impl From<&NodeStatus> for Status {
    fn from(status: &NodeStatus) -> Self {
        Self {
            name: status.name.clone(),
            index: status.index,
            role: status.role,
            leader: status.leader,
            term: status.term,
            height: status.height.0,
            state_hash: status.state_hash.to_string(),
            agreement: status.agreement,
            zone: None,
            archive: status.archive.map(ArchiveStatus::from),
            divergence_count: status.divergence_count,
        }
    }
}

impl Parameters {
    pub fn new(chain_id: ChainId, parameters: &protocol::Parameters) -> Self {
        let budget = parameters.budget;
        Self {
            chain_id: chain_id.to_string(),
            block_time_ms: BLOCK_TIME.as_millis() as u32,
            writes_per_block: budget.get_block_writes(),
            max_write_bytes: budget.max_write_bytes,
            max_delegations_per_write: budget.max_delegations_per_write,
            max_delegation_bytes: budget.get_max_delegation_bytes() as u32,
            lease_ttl_blocks: parameters.lease_ttl_blocks,
            max_leases: parameters.max_leases,
            max_checkpoint_interval_s: parameters.max_checkpoint_interval_s,
            max_call_fuel: parameters.max_call_fuel,
        }
    }
}

impl From<&PrincipalInfo> for Principal {
    fn from(PrincipalInfo { id, principal }: &PrincipalInfo) -> Self {
        let permissions = &principal.permissions;
        let write_prefixes = permissions.iter().filter_map(|permission| match permission {
            Permission::Write(prefix) => Some(prefix.clone()),
            _ => None,
        });
        Self {
            id: id.0,
            name: principal.name.clone(),
            keys: principal.keys.iter().map(ToString::to_string).collect(),
            may_administer: permissions.contains(&Permission::Administer),
            may_execute: permissions.contains(&Permission::Execute),
            write_prefixes: write_prefixes.collect(),
        }
    }
}

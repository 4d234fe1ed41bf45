//! Summaries of recent blocks.

use leasehold_protocol::EndReason;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What one node has seen since it started. The lists are in ascending order of height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecentActivity {
    pub blocks: Vec<BlockSummary>,
    pub reverts: Vec<Revert>,
    pub failovers: Vec<Failover>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockSummary {
    pub height: u64,
    pub sealed_unix_ms: u64,
    pub write_count: u32,
    /// `write_count` by scheduling class.
    pub classes: Vec<ClassWrites>,
    pub transaction_count: u32,
    pub bytes: u32,
    pub checkpoint_count: u32,
    /// The longest time from applied to committed that an executor reported in this block. It was
    /// measured on a checkpoint of an earlier block. Null if there is no report.
    pub commit_lag_ms: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClassWrites {
    pub name: String,
    pub write_count: u32,
}

/// The delegations of one executor that one block reverted for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Revert {
    pub height: u64,
    pub sealed_unix_ms: u64,
    pub executor: String,
    pub reason: EndReason,
    pub delegation_count: u32,
    /// The numbers of the first 100.
    pub delegations: Vec<u64>,
}

/// The delegations that one block moved to one standby, with nothing rolled back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failover {
    pub height: u64,
    pub sealed_unix_ms: u64,
    /// The former standby. Null if its lease ended in the same block.
    pub executor: Option<String>,
    pub delegation_count: u32,
    /// The numbers of the first 100.
    pub delegations: Vec<u64>,
}

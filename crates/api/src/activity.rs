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
    pub lost_executors: Vec<LostExecutor>,
    /// Those that have ended come first.
    pub unprotected_periods: Vec<UnprotectedPeriod>,
    pub stalls: Vec<Stall>,
    /// `stalls` has all those after this height.
    pub stalls_start_height: u64,
    /// The node's clock when it answered.
    #[serde(default)]
    pub now_unix_ms: u64,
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

/// The delegations that one block moved to one standby, with nothing rolled back. A planned switch
/// is no failover.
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

/// An executor whose lease ended without a drain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostExecutor {
    pub height: u64,
    pub sealed_unix_ms: u64,
    pub executor: String,
}

/// The delegations of one group that each lacked the standby that they asked for, for over 3 seconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnprotectedPeriod {
    pub group: u64,
    /// That of its first block, as is `sealed_unix_ms`.
    pub height: u64,
    pub sealed_unix_ms: u64,
    /// The longest time that one of them had no standby.
    pub duration_ms: u64,
    /// The shortest such time.
    #[serde(default)]
    pub min_duration_ms: u64,
    pub has_ended: bool,
    /// Includes those that have ended.
    pub delegation_count: u32,
    /// The numbers of the first 100.
    pub delegations: Vec<u64>,
}

/// A block that was sealed over a second later than the block time implies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stall {
    pub height: u64,
    pub delay_ms: u64,
}

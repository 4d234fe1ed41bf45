//! The size of the ledger's state, and its limits.

use std::collections::BTreeMap;

use leasehold_protocol::{self as protocol, Height, QuotaReport, UsageKind};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    pub used_bytes: u64,
    /// Growth beyond this is refused with `quota_exceeded`.
    pub limit_bytes: u64,
    /// The part of `used_bytes` that is in memory: `delegations` and `receipts`.
    pub memory_bytes: u64,
    /// The same limit for that part. It is at most `limit_bytes`.
    pub memory_limit_bytes: u64,
    /// `used_bytes` by kind: `records`, `delegations`, `names`, `outcomes` and `receipts`.
    pub usage: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuotasResponse {
    pub height: u64,
    /// The whole state, with the imported records, for which no principal is charged.
    pub chain: Quota,
    /// The limit of a principal that has none of its own.
    pub default_quota_bytes: u64,
    /// The same for the memory.
    pub default_memory_bytes: u64,
    /// By name.
    pub principals: BTreeMap<String, Quota>,
}

impl From<protocol::Quota> for Quota {
    fn from(protocol::Quota { usage, limit_bytes, memory_limit_bytes }: protocol::Quota) -> Self {
        let by_kind = UsageKind::ALL.map(|kind| (kind.get_name().to_owned(), usage[kind]));
        Self {
            used_bytes: usage.get_total_bytes(),
            limit_bytes,
            memory_bytes: usage.get_memory_bytes(),
            memory_limit_bytes,
            usage: by_kind.into(),
        }
    }
}

impl QuotasResponse {
    pub fn new(height: Height, report: QuotaReport) -> Self {
        let QuotaReport { chain, default_quota_bytes, default_memory_bytes, principals } = report;
        let principals = principals.into_iter().map(|(name, quota)| (name, quota.into())).collect();
        Self {
            height: height.0,
            chain: chain.into(),
            default_quota_bytes,
            default_memory_bytes,
            principals,
        }
    }
}

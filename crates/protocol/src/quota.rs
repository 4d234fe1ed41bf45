//! The size of the ledger's state, and its limits.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

/// What a charged byte of state holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UsageKind {
    /// Records outside delegations.
    Records,
    /// Active and recently ended delegations with their records, payments and programs.
    Delegations,
    /// Names, and the archive of ended delegations.
    Names,
    Outcomes,
    Receipts,
}

impl UsageKind {
    pub const ALL: [Self; 5] =
        [Self::Records, Self::Delegations, Self::Names, Self::Outcomes, Self::Receipts];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Records => "records",
            Self::Delegations => "delegations",
            Self::Names => "names",
            Self::Outcomes => "outcomes",
            Self::Receipts => "receipts",
        }
    }
}

/// Bytes by kind. They exceed the size in a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage([u64; UsageKind::ALL.len()]);

impl Usage {
    pub fn get_total_bytes(&self) -> u64 {
        self.0.iter().sum()
    }

    /// The other kinds are only on disk.
    pub fn get_memory_bytes(&self) -> u64 {
        self[UsageKind::Delegations] + self[UsageKind::Receipts]
    }
}

impl Index<UsageKind> for Usage {
    type Output = u64;

    fn index(&self, kind: UsageKind) -> &u64 {
        &self.0[kind as usize]
    }
}

impl IndexMut<UsageKind> for Usage {
    fn index_mut(&mut self, kind: UsageKind) -> &mut u64 {
        &mut self.0[kind as usize]
    }
}

/// The usage of the chain or of a principal, and the limits beyond which its growth is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub usage: Usage,
    pub limit_bytes: u64,
    /// Bounds [`Usage::get_memory_bytes`], and is at most `limit_bytes`.
    pub memory_limit_bytes: u64,
}

impl Quota {
    /// Returns what delegations may add, which counts toward both limits.
    pub fn get_free_bytes(&self) -> u64 {
        let free_bytes = self.limit_bytes.saturating_sub(self.usage.get_total_bytes());
        free_bytes.min(self.memory_limit_bytes.saturating_sub(self.usage.get_memory_bytes()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaReport {
    /// Includes what no principal is charged for, such as imported records.
    pub chain: Quota,
    pub default_quota_bytes: u64,
    pub default_memory_bytes: u64,
    /// Every principal, by name, in the order of their IDs.
    pub principals: Vec<(String, Quota)>,
}

/// An administrator's change of a limit. A limit below the usage removes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaChange {
    /// Replaces `max_state_bytes`.
    Chain(u64),
    /// Replaces `default_quota_bytes`.
    Default(u64),
    /// `None` returns the principal to the default.
    Principal {
        name: String,
        limit_bytes: Option<u64>,
    },
    /// These three are the same for the part of the state that is in memory.
    ChainMemory(u64),
    DefaultMemory(u64),
    PrincipalMemory {
        name: String,
        limit_bytes: Option<u64>,
    },
}

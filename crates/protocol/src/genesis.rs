//! What a chain starts from.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{
    BLOCK_TIME, DEFAULT_FUEL, DEFAULT_LEASE_TTL_BLOCKS, LEADER_GRACE_BLOCKS, MAX_FUEL,
    MAX_LEASE_TTL_BLOCKS, RENEWAL_BLOCKS,
};
use crate::{Budget, ChainId, Error, FileHash, Principal};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub chain_id: ChainId,
    #[serde(default)]
    pub parameters: Parameters,
    /// Their IDs are their positions, starting at 0. At least one is an administrator.
    pub principals: Vec<Principal>,
    /// The hash of the record file (see [`crate::import`]) that the chain starts with, if any.
    #[serde(default)]
    pub import_hash: Option<FileHash>,
}

/// The settings that are fixed for the life of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    pub budget: Budget,
    pub lease_ttl_blocks: u64,
    pub max_leases: u32,
    /// New delegations are refused when one round of checkpoints would take longer.
    pub max_checkpoint_interval_s: u32,
    /// The initial limit on the whole state. The first block raises its default, as it does the next.
    pub max_state_bytes: u64,
    /// The initial quota of each principal. An administrator can change it.
    pub default_quota_bytes: u64,
    /// The most fuel per call that an owner may ask for.
    pub max_call_fuel: u32,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            budget: Budget::default(),
            lease_ttl_blocks: DEFAULT_LEASE_TTL_BLOCKS,
            max_leases: 1200,
            max_checkpoint_interval_s: 120,
            max_state_bytes: 16 << 30,
            default_quota_bytes: 8 << 30,
            max_call_fuel: 10 * DEFAULT_FUEL,
        }
    }
}

impl Parameters {
    /// Every self-fence passes within this time of the commit that moved it, on any clock.
    pub fn get_lease_ttl(&self) -> Duration {
        BLOCK_TIME * self.lease_ttl_blocks as u32
    }

    pub fn validate(&self) -> Result<(), Error> {
        let budget = &self.budget;
        let ttl_range = RENEWAL_BLOCKS + LEADER_GRACE_BLOCKS..=MAX_LEASE_TTL_BLOCKS;
        let problem = if !ttl_range.contains(&self.lease_ttl_blocks) {
            format!("lease_ttl_blocks is {}, outside {ttl_range:?}", self.lease_ttl_blocks)
        } else if !(DEFAULT_FUEL..=MAX_FUEL).contains(&self.max_call_fuel) {
            format!("max_call_fuel is {}, outside {DEFAULT_FUEL}..={MAX_FUEL}", self.max_call_fuel)
        } else if budget.max_delegations_per_write == 0 {
            "max_delegations_per_write is 0".to_owned()
        } else if budget.max_write_bytes < 256 {
            format!("max_write_bytes is {}, but a renewal needs 256", budget.max_write_bytes)
        } else if budget.get_max_delegation_bytes() == 0 {
            format!(
                "a block of {} writes of {} bytes cannot hold a checkpoint",
                budget.get_block_writes(),
                budget.max_write_bytes
            )
        } else {
            return Ok(());
        };
        Err(Error::Invalid(problem))
    }
}

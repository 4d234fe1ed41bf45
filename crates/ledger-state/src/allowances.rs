//! Divides the free bytes of each quota among the executors, which apply growth without asking.
//!
//! Over all leases, the allowances sum to at most the free bytes of each quota.

use leasehold_protocol::limits::MAX_DELEGATION_BYTES;
use leasehold_protocol::{Allowances, LeaseId, PrincipalId, Quota};

use crate::State;

/// Uncommitted growth is not charged yet, so the allowances of one quota are what can exceed it.
/// Their pool is limited to this fraction of it, or to `MIN_POOL_BYTES`.
const POOL_DIVISOR: u64 = 8;
const MIN_POOL_BYTES: u64 = 64 << 20;

/// One lease's part of a quota's free bytes.
struct LeaseShare {
    pool_bytes: u64,
    /// From the free bytes beyond the pool. They only ensure that one delegation can reach its limit.
    spare_bytes: u64,
}

impl State {
    /// Returns `None` if `lease` has no delegation.
    pub(crate) fn compute_allowances(&self, lease: LeaseId) -> Option<Allowances> {
        let counts = self.maps.indexes.count_active_by_owner(lease);
        counts.first_key_value()?;
        let max_bytes = MAX_DELEGATION_BYTES as u64;
        let allow_growth = |(&owner, &count): (&PrincipalId, &usize)| {
            let total_count = self.get_account(owner).active_delegation_count;
            let share = self.divide_quota(self.get_quota(owner), count, total_count);
            (owner, share.pool_bytes + share.spare_bytes.min(max_bytes))
        };
        let owners: Vec<_> = counts.iter().map(allow_growth).collect();
        let total_count = self.get_active_delegation_count() as u64;
        let share = self.divide_quota(self.get_chain_quota(), counts.values().sum(), total_count);
        let reserved_bytes = (share.spare_bytes / owners.len() as u64).min(max_bytes);
        Some(Allowances { owners, shared_bytes: share.pool_bytes, reserved_bytes })
    }

    /// The lease has `count` of the quota's `total_count` delegations. Half of the pool is divided
    /// by delegations and half by leases, so that those of a nearly idle lease can grow at once.
    fn divide_quota(&self, quota: Quota, count: usize, total_count: u64) -> LeaseShare {
        let free_bytes = quota.get_free_bytes();
        let pool_bytes = free_bytes.min((quota.limit_bytes / POOL_DIVISOR).max(MIN_POOL_BYTES));
        let (half, lease_count) = (pool_bytes / 2, total_count.min(self.leases.len() as u64));
        let by_delegations = u128::from(half) * count as u128 / u128::from(total_count);
        LeaseShare {
            pool_bytes: by_delegations as u64 + half / lease_count,
            spare_bytes: (free_bytes - pool_bytes) / lease_count,
        }
    }
}

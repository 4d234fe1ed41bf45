//! Divides the free bytes of each quota among the executors, which apply growth without asking.
//!
//! The shares of one division sum to at most the free bytes of each quota. [`outstanding`] accounts
//! for the earlier divisions that executors may still be using.
//!
//! An executor cannot know whether a finish's credits create records, and finishes must continue at a
//! limit. So their credits also have a reserve beyond it, which only their real growth uses up.

mod outstanding;

use leasehold_protocol::limits::MAX_DELEGATION_BYTES;
use leasehold_protocol::{Allowances, LeaseId, PrincipalId, Quota};

#[cfg(test)]
pub(crate) use self::outstanding::Claim;
pub(crate) use self::outstanding::{AllowanceChanges, OutstandingAllowances};
use crate::State;
use crate::limits::Resource;
use crate::store::encode_tuple;

/// Uncommitted growth is not charged yet, so the allowances of one quota are what can exceed it.
/// Their pool is limited to this fraction of it, or to `MIN_POOL_BYTES`.
const POOL_DIVISOR: u64 = 8;
const MIN_POOL_BYTES: u64 = 64 << 20;

/// Allowances claim only this fraction of the free bytes beyond the pool, so that the claims which
/// failovers count a second time still leave room.
const SPARE_DIVISOR: u64 = 4;

/// The reserve for credits is this fraction of the greatest pool. The rest covers the allowances
/// that are outstanding when a quota becomes full.
const CREDIT_RESERVE_DIVISOR: u64 = 2;

/// One lease's part of a quota's free bytes.
struct LeaseShare {
    pool_bytes: u64,
    /// From the free bytes beyond the pool. They only ensure that one delegation can reach its limit.
    spare_bytes: u64,
    credit_bytes: u64,
}

fn compute_max_pool_bytes(limit_bytes: u64) -> u64 {
    (limit_bytes / POOL_DIVISOR).max(MIN_POOL_BYTES)
}

/// The key in `Accounts` of the used part of a principal's reserve, or with `None` of the chain's.
fn encode_reserve_key(owner: Option<PrincipalId>) -> Vec<u8> {
    encode_tuple(&[u64::MAX, owner.map_or(u64::MAX, |id| id.0.into())]).to_vec()
}

impl State {
    /// Returns `None` if `lease` has no delegation.
    pub(crate) fn compute_allowances(&self, lease: LeaseId) -> Option<Allowances> {
        let active_count = self.find_lease(lease)?.info.delegation_count as usize;
        let counts = self.maps.indexes.count_active_by_owner(lease, active_count);
        counts.first_key_value()?;
        let max_bytes = MAX_DELEGATION_BYTES as u64;
        let divide_own_quota = |(&owner, &count): (&PrincipalId, &usize)| {
            let total_count = self.get_account(owner).active_delegation_count;
            (owner, self.divide_quota(Some(owner), count, total_count))
        };
        let shares = Vec::from_iter(counts.iter().map(divide_own_quota));
        let total_count = self.get_active_delegation_count() as u64;
        let chain = self.divide_quota(None, counts.values().sum(), total_count);
        let owner_count = shares.len() as u64;
        Some(Allowances {
            owners: (shares.iter())
                .map(|(owner, it)| (*owner, it.pool_bytes + it.spare_bytes.min(max_bytes)))
                .collect(),
            shared_bytes: chain.pool_bytes,
            reserved_bytes: (chain.spare_bytes / owner_count).min(max_bytes),
            credit_bytes: (shares.iter())
                .map(|(_, it)| it.credit_bytes.min(chain.credit_bytes / owner_count))
                .collect(),
        })
    }

    /// Follows the credits of a finish of `owner`, which have grown the state by `byte_count`.
    pub(crate) fn use_credit_reserves(&mut self, owner: PrincipalId, byte_count: u64) {
        for owner in [Some(owner), None] {
            let limits = Resource::iterate_usage(self.select_quota(owner));
            let excesses = limits.map(|(used_bytes, limit)| used_bytes.saturating_sub(limit));
            let excess = excesses.fold(0, u64::max).min(byte_count);
            if excess > 0 {
                let used_bytes = self.get_used_reserve(owner) + excess;
                self.maps.accounts.accounts.insert_encoded(&encode_reserve_key(owner), &used_bytes);
            }
        }
    }

    /// Follows a new delegation of `owner`, which shows that both of its quotas have room again.
    pub(crate) fn restore_credit_reserves(&mut self, owner: PrincipalId) {
        for owner in [Some(owner), None] {
            if self.get_used_reserve(owner) > 0 {
                self.maps.accounts.accounts.remove(&encode_reserve_key(owner));
            }
        }
    }

    fn get_used_reserve(&self, owner: Option<PrincipalId>) -> u64 {
        self.maps.accounts.accounts.get_decoded(&encode_reserve_key(owner)).unwrap_or(0)
    }

    pub(crate) fn select_quota(&self, owner: Option<PrincipalId>) -> Quota {
        owner.map_or_else(|| self.get_chain_quota(), |id| self.get_quota(id))
    }

    /// The lease has `count` of the quota's `total_count` delegations. Half of the pool is divided
    /// by delegations and half by leases, so that those of a nearly idle lease can grow at once.
    fn divide_quota(
        &self,
        owner: Option<PrincipalId>,
        count: usize,
        total_count: u64,
    ) -> LeaseShare {
        let quota = self.select_quota(owner);
        let (free_bytes, lease_count) =
            (quota.get_free_bytes(), total_count.min(self.leases.len() as u64));
        let divide_bytes = |byte_count: u64| {
            let half = byte_count / 2;
            (u128::from(half) * count as u128 / u128::from(total_count)) as u64 + half / lease_count
        };
        let max_pool_bytes = compute_max_pool_bytes(quota.memory_limit_bytes);
        let pool_bytes = free_bytes.min(max_pool_bytes);
        let reserve_bytes = max_pool_bytes / CREDIT_RESERVE_DIVISOR;
        let spare_divisor = if self.get_rules().inherits_claims_once { SPARE_DIVISOR } else { 1 };
        LeaseShare {
            pool_bytes: divide_bytes(pool_bytes),
            spare_bytes: (free_bytes - pool_bytes) / spare_divisor / lease_count,
            credit_bytes: divide_bytes(reserve_bytes.saturating_sub(self.get_used_reserve(owner))),
        }
    }
}

//! Bounds the growth that executors may have applied under this or an earlier allowance.
//!
//! Each lease has a *claim* on each quota that it draws on. A claim falls only once the executor has
//! confirmed that it is within a lower allowance. New allowances and direct growth keep a quota's
//! usage plus its claims within its *ceiling*, so no delay of checkpoints takes the usage beyond that.
//!
//! A promotion moves uncommitted growth to another lease. The old primary's claims are then counted
//! once more, until every new primary has confirmed that it is within its own allowances.

use std::collections::BTreeMap;

use leasehold_protocol::{Allowances, Height, LeaseId, PrincipalId};
use serde::{Deserialize, Serialize};

use super::compute_max_pool_bytes;
use crate::State;
use crate::limits::Resource;
use crate::store::{ByteMap, define_map_set, encode_tuple};

/// A claim ignores a decrease of less than this fraction, so that few blocks change it.
const HYSTERESIS_DIVISOR: u64 = 8;
/// No lease has this ID.
const INHERITED_TAG: u64 = u64::MAX;

/// A principal's quota, or with `None` the chain's.
type QuotaId = Option<PrincipalId>;
type LeaseClaims = BTreeMap<QuotaId, Claim>;

define_map_set! {
    struct OutstandingAllowances {
        /// `(lease)` to [`LeaseClaims`], and `(INHERITED_TAG, height, source)` to [`InheritedClaims`].
        lease_claims: ByteMap,
        /// `encode_quota_id` to the sum of `Claim::byte_count` over all entries of the former.
        claim_totals: ByteMap,
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// At least the executor's uncommitted growth, and every allowance that it may still use.
    byte_count: u64,
    /// At least every allowance from the block at `target_height` on.
    target_bytes: u64,
    target_height: Height,
}

impl Claim {
    fn record_allowance(&mut self, allowance: u64, height: Height) {
        let is_much_lower = allowance < self.target_bytes - self.target_bytes / HYSTERESIS_DIVISOR;
        // A pending decrease keeps its height, or a falling allowance would never be confirmed.
        if is_much_lower && self.byte_count == self.target_bytes {
            (self.target_bytes, self.target_height) = (allowance, height);
        }
        self.target_bytes = self.target_bytes.max(allowance);
        self.byte_count = self.byte_count.max(allowance);
    }
}

/// The claims of an old primary in the block of its promotions.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct InheritedClaims {
    claims: LeaseClaims,
    /// The leases that may have some of that growth, each with the height from which it does.
    targets: BTreeMap<LeaseId, Height>,
}

/// What one block's transactions mean for the claims.
#[derive(Default)]
pub(crate) struct AllowanceChanges {
    /// The greatest `reference_height` of each lease's commits that confirm its allowances.
    pub confirmations: BTreeMap<LeaseId, Height>,
    /// The old and the new primary of each promotion or switch, which moves uncommitted growth.
    pub promotions: Vec<(LeaseId, LeaseId)>,
}

fn encode_quota_id(id: QuotaId) -> Vec<u8> {
    encode_tuple(&[id.map_or(u64::MAX, |owner| owner.0.into())]).to_vec()
}

impl OutstandingAllowances {
    fn load_claims(&self, lease: LeaseId) -> LeaseClaims {
        self.lease_claims.get_decoded(&encode_tuple(&[lease.0])).unwrap_or_default()
    }

    fn get_total(&self, id: QuotaId) -> u64 {
        self.claim_totals.get_decoded(&encode_quota_id(id)).unwrap_or(0)
    }

    fn replace_claims(&mut self, lease: LeaseId, old: &LeaseClaims, new: &LeaseClaims) {
        if old == new {
            return;
        }
        match new.is_empty() {
            true => self.lease_claims.remove_tuple(&[lease.0]),
            false => self.lease_claims.insert_encoded(&encode_tuple(&[lease.0]), new),
        }
        self.update_totals(old, new);
    }

    fn update_totals(&mut self, old: &LeaseClaims, new: &LeaseClaims) {
        for &id in old.keys().chain(new.keys().filter(|id| !old.contains_key(id))) {
            let [old_bytes, new_bytes] =
                [old, new].map(|claims| claims.get(&id).map_or(0, |claim| claim.byte_count));
            if old_bytes != new_bytes {
                match self.get_total(id).saturating_sub(old_bytes).saturating_add(new_bytes) {
                    0 => self.claim_totals.remove(&encode_quota_id(id)),
                    total => self.claim_totals.insert_encoded(&encode_quota_id(id), &total),
                }
            }
        }
    }

    /// Changes each [`InheritedClaims`], and removes those that are left without a target.
    fn update_inherited(&mut self, mut update: impl FnMut(&mut InheritedClaims)) {
        let entries = self.lease_claims.iterate_from(&encode_tuple(&[INHERITED_TAG]));
        let decode = |(key, value): (&[u8], _)| (key.to_vec(), ByteMap::decode_stored(value));
        for (key, old) in entries.map(decode).collect::<Vec<(_, InheritedClaims)>>() {
            let mut new = old.clone();
            update(&mut new);
            if new.targets.is_empty() {
                self.lease_claims.remove(&key);
                self.update_totals(&old.claims, &LeaseClaims::new());
            } else if new != old {
                self.lease_claims.insert_encoded(&key, &new);
                self.update_totals(&old.claims, &new.claims);
            }
        }
    }

    /// The source of each promotion keeps its own claims, since it may have other groups.
    fn inherit_claims(&mut self, promotions: &[(LeaseId, LeaseId)], height: Height) {
        let mut sources = BTreeMap::<_, BTreeMap<_, _>>::new();
        for &(source, target) in promotions {
            sources.entry(source).or_default().insert(target, height);
        }
        for (source, targets) in sources {
            let inherited = InheritedClaims { claims: self.load_claims(source), targets };
            self.update_totals(&LeaseClaims::new(), &inherited.claims);
            let key = encode_tuple(&[INHERITED_TAG, height.0, source.0]);
            self.lease_claims.insert_encoded(&key, &inherited);
        }
        // A target passes on what it has inherited.
        self.update_inherited(|inherited| {
            for (source, target) in promotions {
                if inherited.targets.contains_key(source) {
                    inherited.targets.insert(*target, height);
                }
            }
        });
    }

    /// `is_released` gets each target with the height of its promotion.
    fn release_inherited(&mut self, is_released: impl Fn(LeaseId, Height) -> bool) {
        self.update_inherited(|it| it.targets.retain(|&id, &mut height| !is_released(id, height)));
    }

    /// Without `Rules::inherits_claims_once`, each target got all claims of its source.
    fn copy_claims(&mut self, source: LeaseId, target: LeaseId, height: Height) {
        let old = self.load_claims(target);
        let mut new = old.clone();
        for (id, inherited) in self.load_claims(source) {
            let claim = new.entry(id).or_default();
            claim.byte_count = claim.byte_count.saturating_add(inherited.byte_count);
            claim.target_height = height;
        }
        self.replace_claims(target, &old, &new);
    }
}

impl State {
    /// Returns the usage up to which a quota may grow without an allowance. It is below the limit
    /// only while executors hold the allowances of several divisions.
    pub(crate) fn get_growth_limit(&self, id: QuotaId, resource: Resource) -> u64 {
        let limit_bytes = resource.get_limit(&self.select_quota(id));
        let claimed_bytes = self.maps.allowances.get_total(id);
        limit_bytes.min(compute_ceiling(limit_bytes).saturating_sub(claimed_bytes))
    }

    /// Follows a change of limits from those of `earlier`. A lowered limit drops its claims, which
    /// would otherwise stop all growth: its bound does not cover the allowances of the higher one.
    pub(crate) fn drop_lowered_claims(&mut self, earlier: &State) {
        let mut allowances = self.maps.allowances.clone();
        let is_kept = |&id: &QuotaId, _: &mut Claim| {
            let (new, old) = (self.select_quota(id), earlier.select_quota(id));
            new.limit_bytes >= old.limit_bytes && new.memory_limit_bytes >= old.memory_limit_bytes
        };
        for lease in earlier.iterate_leases().map(|lease| lease.info.id) {
            let old = allowances.load_claims(lease);
            let mut new = old.clone();
            new.retain(is_kept);
            allowances.replace_claims(lease, &old, &new);
        }
        allowances.update_inherited(|inherited| inherited.claims.retain(is_kept));
        self.maps.allowances = allowances;
    }

    /// Ends a block. Returns the allowances of those of `leases` that have a delegation.
    pub(crate) fn grant_allowances(
        &mut self,
        leases: impl Iterator<Item = LeaseId>,
        changes: &AllowanceChanges,
    ) -> BTreeMap<LeaseId, Allowances> {
        let height = self.get_height();
        if self.get_rules().inherits_claims_once {
            let (allowances, live_leases) = (&mut self.maps.allowances, &self.leases);
            allowances.inherit_claims(&changes.promotions, height);
            allowances.release_inherited(|lease, start_height| {
                live_leases.get_row(lease.0).is_none()
                    || changes.confirmations.get(&lease) >= Some(&start_height)
            });
        } else {
            for &(source, target) in &changes.promotions {
                self.maps.allowances.copy_claims(source, target, height);
            }
        }
        let grant = |lease| {
            let confirmed_height = changes.confirmations.get(&lease).copied();
            Some((lease, self.update_claims(lease, confirmed_height)?))
        };
        leases.filter_map(grant).collect()
    }

    fn update_claims(
        &mut self,
        lease: LeaseId,
        confirmed_height: Option<Height>,
    ) -> Option<Allowances> {
        let (old, mut new) = (self.maps.allowances.load_claims(lease), LeaseClaims::new());
        let mut claim_bytes = |id: QuotaId, share_bytes: u64| {
            let (quota, mut claim) =
                (self.select_quota(id), old.get(&id).copied().unwrap_or_default());
            let other_bytes = self.maps.allowances.get_total(id).saturating_sub(claim.byte_count);
            let free_bytes = Resource::iterate_usage(quota).map(|(used_bytes, limit_bytes)| {
                compute_ceiling(limit_bytes).saturating_sub(used_bytes.saturating_add(other_bytes))
            });
            let allowance = free_bytes.fold(share_bytes, u64::min);
            if confirmed_height >= Some(claim.target_height) {
                claim.byte_count = claim.target_bytes;
            }
            claim.record_allowance(allowance, self.get_height());
            new.insert(id, claim);
            allowance
        };
        // An owner without a delegation on the lease has no growth there, so its claim ends.
        let mut allowances = self.compute_allowances(lease);
        if let Some(Allowances { owners, shared_bytes, reserved_bytes, .. }) = &mut allowances {
            for (owner, allowance) in owners.iter_mut() {
                *allowance = claim_bytes(Some(*owner), *allowance);
            }
            let owner_count = owners.len() as u64;
            let chain_bytes = claim_bytes(None, *shared_bytes + *reserved_bytes * owner_count);
            *reserved_bytes = (*reserved_bytes).min(chain_bytes / owner_count);
            *shared_bytes = chain_bytes - *reserved_bytes * owner_count;
        }
        self.maps.allowances.replace_claims(lease, &old, &new);
        allowances
    }
}

/// Returns a limit plus the greatest pool that it can have.
fn compute_ceiling(limit_bytes: u64) -> u64 {
    limit_bytes.saturating_add(compute_max_pool_bytes(limit_bytes).min(limit_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inherited_claim_counts_once_until_its_last_target_is_released() {
        let (mut allowances, [a, b, c, d]) =
            (OutstandingAllowances::default(), [1, 2, 3, 4].map(LeaseId));
        let claims = LeaseClaims::from([(None, Claim { byte_count: 100, ..Claim::default() })]);
        allowances.replace_claims(a, &LeaseClaims::new(), &claims);
        allowances.inherit_claims(&[(a, b), (a, c)], Height(10));
        assert_eq!(allowances.get_total(None), 200);
        allowances.replace_claims(a, &claims, &LeaseClaims::new());
        allowances.inherit_claims(&[(c, d)], Height(11));
        allowances.release_inherited(|lease, height| lease != d || height <= Height(10));
        assert_eq!(allowances.get_total(None), 100);
        allowances.release_inherited(|_, _| true);
        assert_eq!((allowances.lease_claims.len(), allowances.claim_totals.len()), (0, 0));
    }
}

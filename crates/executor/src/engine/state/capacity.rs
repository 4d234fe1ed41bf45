//! Limits the growth of records: per executor by its capacity, and per owner by the ledger's
//! allowance. Applied state must be committable, so growth is refused before it is applied.

use leasehold_machine::DelegationSize;
use leasehold_protocol::{Allowances, Error, PrincipalId, iterate_credits};
use rustc_hash::{FxHashMap, FxHashSet};

/// A delegation can grow this far beyond its grant on a full executor. So one that another owner
/// has filled still accepts a match's ordinary changes and its last transaction.
const RESERVED_GROWTH_BYTES: usize = 4096;
/// The most that the ledger charges for a credit's target besides twice its key: a held credit.
const CREDIT_TARGET_BYTES: usize = 112;

/// Returns the allowance that the credits among a finish's `operations` use. The executor cannot
/// know that a target exists.
pub(super) fn count_credit_charge(operations: &[u8]) -> usize {
    let targets = FxHashSet::from_iter(iterate_credits(operations).map(|credit| credit.target));
    targets.iter().map(|key| 2 * key.len() + CREDIT_TARGET_BYTES).sum()
}

/// The sizes of one delegation.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(in crate::engine) struct Usage {
    /// Counts toward the executor's capacity.
    applied_bytes: usize,
    /// The ledger's charges for the applied and for the committed state.
    charged_bytes: usize,
    committed_bytes: usize,
}

impl Usage {
    #[inline]
    pub fn new(size: DelegationSize, credit_bytes: usize, committed_bytes: usize) -> Self {
        let charged_bytes = size.charged_bytes + credit_bytes;
        Self { applied_bytes: size.byte_count, charged_bytes, committed_bytes }
    }

    /// Is 0 for a delegation that shrank, since another's growth may commit first.
    pub fn get_uncommitted_growth(self) -> u64 {
        self.charged_bytes.saturating_sub(self.committed_bytes) as u64
    }
}

#[derive(Clone, Copy, Default)]
struct OwnerGrowth {
    /// The sum over the owner's delegations.
    uncommitted_bytes: u64,
    /// The limit on that sum. `None` is unlimited.
    allowance: Option<u64>,
    /// What the credits of finishes may add to every limit.
    credit_bytes: u64,
}

#[derive(Default)]
pub(in crate::engine) struct Capacity {
    max_bytes: u64,
    /// May exceed `max_bytes`: a grant is never refused.
    used_bytes: u64,
    /// What the promoted delegations occupied as replicas. It extends `max_bytes`, so that a
    /// failover leaves the executor as much room for growth as it had.
    pub promoted_bytes: u64,
    owners: FxHashMap<PrincipalId, OwnerGrowth>,
    /// The sum over all owners.
    uncommitted_bytes: u64,
    /// As in [`Allowances`].
    shared_bytes: u64,
    reserved_bytes: u64,
}

impl Capacity {
    pub fn new(max_bytes: u64) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn set_allowances(&mut self, allowances: &Allowances) {
        (self.shared_bytes, self.reserved_bytes) =
            (allowances.shared_bytes, allowances.reserved_bytes);
        for (&(owner, allowance), &credit_bytes) in
            allowances.owners.iter().zip(&allowances.credit_bytes)
        {
            let growth = self.owners.entry(owner).or_default();
            (growth.allowance, growth.credit_bytes) = (Some(allowance), credit_bytes);
        }
    }

    /// Yields the owners whose uncommitted growth exceeds an allowance that has shrunk since.
    pub fn iterate_overdrawn_owners(&self) -> impl Iterator<Item = PrincipalId> {
        let is_chain_overdrawn = self.uncommitted_bytes > self.shared_bytes;
        let is_overdrawn =
            move |&OwnerGrowth { uncommitted_bytes, allowance, .. }: &OwnerGrowth| {
                allowance.is_some_and(|allowance| {
                    uncommitted_bytes > allowance
                        || (is_chain_overdrawn && uncommitted_bytes > self.reserved_bytes)
                })
            };
        self.owners.iter().filter(move |(_, growth)| is_overdrawn(growth)).map(|(&owner, _)| owner)
    }

    pub fn is_overdrawn(&self) -> bool {
        self.iterate_overdrawn_owners().next().is_some()
    }

    /// To be called when no delegation is left.
    pub fn clear_owners(&mut self) {
        self.owners.clear();
    }

    /// Checks that a delegation that started with `granted_bytes` may grow from `usage` to `grown`.
    pub fn check_growth(
        &self,
        owner: PrincipalId,
        granted_bytes: usize,
        usage: Usage,
        grown: Usage,
    ) -> Result<(), Error> {
        let used_bytes = self.used_bytes + grown.applied_bytes as u64 - usage.applied_bytes as u64;
        // Replicas have a limit of `max_bytes` too.
        let max_bytes = self.max_bytes.saturating_add(self.promoted_bytes.min(self.max_bytes));
        if used_bytes > max_bytes
            && grown.applied_bytes > usage.applied_bytes.max(granted_bytes + RESERVED_GROWTH_BYTES)
        {
            let subject = "all records on the executor";
            return create_error(subject, used_bytes, max_bytes);
        }
        self.check_allowances(owner, usage, grown, false)
    }

    /// Checks the growth from `usage` to `grown` against the ledger's limits. With `has_credits`, it
    /// includes the credits of a finish.
    pub fn check_allowances(
        &self,
        owner: PrincipalId,
        usage: Usage,
        grown: Usage,
        has_credits: bool,
    ) -> Result<(), Error> {
        let added_bytes =
            grown.get_uncommitted_growth().saturating_sub(usage.get_uncommitted_growth());
        let Some(&OwnerGrowth { uncommitted_bytes, allowance: Some(allowance), credit_bytes }) =
            self.owners.get(&owner).filter(|_| added_bytes > 0)
        else {
            return Ok(());
        };
        let (own_bytes, total_bytes) =
            (uncommitted_bytes + added_bytes, self.uncommitted_bytes + added_bytes);
        let extra_bytes = if has_credits { credit_bytes } else { 0 };
        let allowance = allowance.saturating_add(extra_bytes);
        if own_bytes > allowance {
            create_error("the owner's uncommitted growth on the executor", own_bytes, allowance)
        } else if own_bytes > self.reserved_bytes + extra_bytes && total_bytes > self.shared_bytes {
            create_error(
                "the chain's uncommitted growth on the executor",
                total_bytes,
                self.shared_bytes,
            )
        } else {
            Ok(())
        }
    }

    /// Replaces one delegation's usage. That of an absent delegation is the default.
    #[inline]
    pub fn update_usage(&mut self, owner: PrincipalId, old: Usage, new: Usage) {
        if old != new {
            self.used_bytes = self.used_bytes + new.applied_bytes as u64 - old.applied_bytes as u64;
            let own_growth = &mut self.owners.entry(owner).or_default().uncommitted_bytes;
            for growth in [own_growth, &mut self.uncommitted_bytes] {
                *growth = *growth + new.get_uncommitted_growth() - old.get_uncommitted_growth();
            }
        }
    }
}

fn create_error(subject: &str, size: u64, limit: u64) -> Result<(), Error> {
    Err(Error::QuotaExceeded { subject: subject.to_owned(), size, limit })
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: PrincipalId = PrincipalId(1);

    fn create_usage(applied_bytes: usize, committed_bytes: usize) -> Usage {
        Usage { applied_bytes, charged_bytes: applied_bytes, committed_bytes }
    }

    fn create_allowances(owner_bytes: u64) -> Allowances {
        Allowances {
            owners: vec![(OWNER, owner_bytes)],
            shared_bytes: 1000,
            reserved_bytes: 50,
            credit_bytes: vec![300],
        }
    }

    #[test]
    fn owner_keeps_its_reserved_growth_when_another_has_used_the_shared_bytes() {
        let mut capacity = Capacity::new(u64::MAX);
        capacity.set_allowances(&create_allowances(2000));
        let can_grow = |capacity: &Capacity, bytes| {
            capacity.check_growth(OWNER, 0, Usage::default(), create_usage(bytes, 0)).is_ok()
        };
        assert_eq!([1000, 1001].map(|bytes| can_grow(&capacity, bytes)), [true, false]);
        capacity.update_usage(PrincipalId(2), Usage::default(), create_usage(1000, 0));
        assert_eq!([50, 51].map(|bytes| can_grow(&capacity, bytes)), [true, false]);
    }

    #[test]
    fn limits_the_credits_of_all_uncommitted_finishes_to_the_reserve() {
        let mut capacity = Capacity::new(u64::MAX);
        capacity.set_allowances(&create_allowances(0));
        capacity.update_usage(OWNER, Usage::default(), create_usage(200, 0));
        let can_grow = |(bytes, has_credits)| {
            let grown = create_usage(bytes, 0);
            capacity.check_allowances(OWNER, Usage::default(), grown, has_credits).is_ok()
        };
        assert_eq!([(100, true), (101, true), (1, false)].map(can_grow), [true, false, false]);
    }

    #[test]
    fn limits_an_owners_uncommitted_growth_to_its_allowance() {
        let mut capacity = Capacity::new(u64::MAX);
        capacity.set_allowances(&create_allowances(100));
        let (grown, shrunk) = (create_usage(70, 10), create_usage(0, 500));
        capacity.update_usage(OWNER, Usage::default(), grown);
        capacity.update_usage(OWNER, Usage::default(), shrunk);
        assert!(capacity.check_growth(OWNER, 10, grown, create_usage(110, 10)).is_ok());
        assert!(capacity.check_growth(OWNER, 10, grown, create_usage(111, 10)).is_err());
        assert!(capacity.check_growth(PrincipalId(2), 10, grown, create_usage(111, 10)).is_ok());

        capacity.set_allowances(&create_allowances(0));
        assert!(capacity.check_growth(OWNER, 500, shrunk, create_usage(500, 500)).is_ok());
        capacity.set_allowances(&create_allowances(100));
        capacity.update_usage(OWNER, grown, create_usage(70, 70));
        assert!(
            capacity.check_growth(OWNER, 10, create_usage(70, 70), create_usage(170, 70)).is_ok()
        );
    }
}

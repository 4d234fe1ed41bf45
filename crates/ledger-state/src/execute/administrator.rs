//! How an administrator takes records back: one delegation at a time, or by a withdrawal.

use leasehold_protocol::{
    AbandonCause, BlockVersion, Continuation, DelegationNumber, Error, Outcome, Permission,
    PrincipalId,
};

use super::PendingBlock;
use crate::State;
use crate::store::encode_tuple;

/// The work per block of checking delegations after withdrawals, in comparisons of a key with a
/// prefix. It covers 40,000 delegations of 50 keys in about 12 blocks.
const WITHDRAWAL_QUOTA: usize = 1 << 20;
/// Finding a delegation and revoking it, in the same unit.
const REVOCATION_WORK: usize = 256;

impl State {
    /// Whether `signer` acts on this delegation as an administrator, and not as its owner.
    pub(super) fn is_administering(&self, signer: PrincipalId, number: DelegationNumber) -> bool {
        self.uses_rules_of(BlockVersion::Three)
            && self.get_principal(signer).permissions.contains(&Permission::Administer)
            && self.find_info(number, false).is_some_and(|info| info.owner != signer)
    }
}

impl PendingBlock {
    /// Revokes the latest delegation with this one's name, and prevents any successor. Otherwise
    /// its owner could keep the records by resuming.
    pub(super) fn reclaim_delegation(&mut self, number: DelegationNumber) -> Result<(), Error> {
        let latest = self.state.find_latest_number(self.state.find_origin(number));
        let info = self.state.find_info(latest, false).ok_or(Error::StaleDelegation(number))?;
        match info.end.map(|end| end.continuation) {
            None => {
                self.state.maps.reclaimed.insert_tuple(&[latest.0]);
                self.start_revocation(latest);
            }
            Some(Continuation::Resumable) => {
                self.abandon_delegation(latest, AbandonCause::Reclaimed);
            }
            Some(Continuation::Terminal(Outcome::Abandoned(AbandonCause::Reclaimed))) => {}
            Some(_) => return Err(Error::StaleDelegation(latest)),
        }
        Ok(())
    }

    /// Returns what follows a delegation that ends now: `continuation`, unless it was reclaimed.
    pub(super) fn resolve_continuation(
        &mut self,
        number: DelegationNumber,
        continuation: Continuation,
    ) -> Continuation {
        let key = encode_tuple(&[number.0]);
        if self.state.maps.reclaimed.get_value(&key).is_none() {
            return continuation;
        }
        self.state.maps.reclaimed.remove(&key);
        match continuation {
            Continuation::Terminal(_) => continuation,
            Continuation::Resumable => {
                Continuation::Terminal(Outcome::Abandoned(AbandonCause::Reclaimed))
            }
            Continuation::Successor(_) => unreachable!("a revoked delegation does not move"),
        }
    }

    /// Starts checking all of `owner`'s delegations against its present keys and permissions.
    pub(super) fn start_withdrawal(&mut self, owner: PrincipalId) {
        self.state.maps.withdrawals.insert_encoded(&encode_tuple(&[owner.0.into()]), &0u64);
    }

    /// Revokes the delegations that their owners could no longer create, within a block's quota.
    /// A delegation that moves meanwhile gets a greater number, so the scan still reaches it.
    pub(super) fn continue_withdrawals(&mut self) {
        let mut quota = WITHDRAWAL_QUOTA;
        while quota > 0 {
            let maps = &mut self.state.maps;
            let Some([owner]) = maps.withdrawals.iterate_tuples(&[0]).next() else { return };
            let key = encode_tuple(&[owner]);
            let cursor: u64 = maps.withdrawals.get_decoded(&key).expect("it was listed");
            let next_entry = maps.owner_delegations.iterate_tuples(&[owner, cursor]).next();
            let mut work = REVOCATION_WORK;
            match next_entry.filter(|&[entry_owner, _]| entry_owner == owner) {
                Some([_, number]) => {
                    maps.withdrawals.insert_encoded(&key, &(number + 1));
                    work += self.revoke_if_forbidden(DelegationNumber(number));
                }
                None => maps.withdrawals.remove(&key),
            }
            quota = quota.saturating_sub(work);
        }
    }

    /// Returns an upper bound of the comparisons.
    fn revoke_if_forbidden(&mut self, number: DelegationNumber) -> usize {
        let row = self.get_row(number);
        let principal = self.state.get_principal(row.lineage.owner);
        let comparison_count = row.lineage.count_keys() * principal.permissions.len();
        if row.is_active()
            && (principal.keys.is_empty() || row.lineage.find_forbidden_key(principal).is_some())
        {
            self.start_revocation(number);
        }
        comparison_count
    }
}

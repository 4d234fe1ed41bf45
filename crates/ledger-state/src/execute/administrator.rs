//! How an administrator takes records back: one delegation at a time, or by a withdrawal.

use leasehold_protocol::{
    AbandonCause, Continuation, DelegationNumber, Error, Outcome, Permission, PrincipalId,
};

use super::PendingBlock;
use super::revocation::RevokeAuthor;
use crate::State;

/// The work per block of checking delegations after withdrawals, in comparisons of a key with a
/// prefix. It covers 40,000 delegations of 50 keys in about 12 blocks.
const WITHDRAWAL_QUOTA: usize = 1 << 20;
/// Finding a delegation and revoking it, in the same unit.
const REVOCATION_WORK: usize = 256;

impl State {
    /// Counts the active delegations that an administrator is taking back, also by a withdrawal.
    pub fn count_pending_reclaims(&self) -> usize {
        self.maps.indexes.count_reclaimed_and_withdrawn()
    }

    /// Whether `signer` acts on this delegation as an administrator, and not as its owner.
    pub(super) fn is_administering(&self, signer: PrincipalId, number: DelegationNumber) -> bool {
        self.get_rules().administrators_reclaim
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
                self.state.maps.indexes.insert_reclaimed(latest);
                self.state.maps.indexes.remove_withdrawn(latest);
                self.start_revocation(latest, RevokeAuthor::Principal);
            }
            Some(Continuation::Resumable | Continuation::Recoverable) => {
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
        self.state.maps.indexes.remove_withdrawn(number);
        self.state.maps.indexes.take_automatic(number);
        self.state.maps.indexes.remove_extended(number);
        if !self.state.maps.indexes.take_reclaimed(number) {
            return continuation;
        }
        match continuation {
            Continuation::Terminal(_) => continuation,
            Continuation::Resumable => {
                Continuation::Terminal(Outcome::Abandoned(AbandonCause::Reclaimed))
            }
            _ => unreachable!("a reclaimed delegation neither moves nor is recoverable"),
        }
    }

    /// Revokes the delegations that their owners could no longer create, within a block's quota.
    pub(super) fn continue_withdrawals(&mut self) {
        let mut quota = WITHDRAWAL_QUOTA;
        while quota > 0 && self.state.maps.indexes.has_withdrawal() {
            let number = self.state.maps.indexes.advance_withdrawal();
            let work = number.map_or(0, |number| self.revoke_if_forbidden(number));
            quota = quota.saturating_sub(REVOCATION_WORK + work);
        }
    }

    /// Returns an upper bound of the comparisons.
    fn revoke_if_forbidden(&mut self, number: DelegationNumber) -> usize {
        let row = self.get_row(number);
        let principal = self.state.get_principal(row.lineage.owner);
        let comparison_count = row.lineage.count_keys() * principal.permissions.len();
        if row.is_permitted_for(principal) {
            return comparison_count;
        }
        self.close_recovery(number);
        if row.is_active() {
            if row.revoke_height.is_none() && self.state.get_rules().indexes_withdrawn_delegations {
                self.state.maps.indexes.insert_withdrawn(number);
            }
            self.start_revocation(number, RevokeAuthor::Principal);
        }
        comparison_count
    }
}

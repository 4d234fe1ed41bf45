//! The promises of `reassign`: no other writer comes between, and no record stays locked for long.

use leasehold_protocol::limits::MAX_LEASE_TTL_BLOCKS;
use leasehold_protocol::{AbandonCause, Continuation, DelegationNumber, Outcome};

use super::Checker;
use crate::context::Counters;

impl Checker {
    /// Checks a delegation that has just reverted, or that was reserved after the previous block.
    /// Returns whether it is reserved now.
    pub(super) fn check_reservation(
        &self,
        number: DelegationNumber,
        counters: &mut Counters,
    ) -> bool {
        let info = self.find_delegation(number).expect("an ended delegation is retained");
        let end = info.end.as_ref().expect("a reverted delegation has an end");
        let spare_blocks =
            MAX_LEASE_TTL_BLOCKS - self.get_state().get_parameters().lease_ttl_blocks;
        let is_new = end.height == self.get_height();
        let has_successor = matches!(end.continuation, Continuation::Successor(_));
        // No client has seen the revert in time to resume in the same block.
        if info.is_reserved || (is_new && has_successor) {
            assert!(
                info.terms.reassigns && info.revoke_height.is_none(),
                "reassign: delegation {number} is reassigned, but did not ask or was revoked"
            );
        }
        if info.is_reserved {
            assert!(
                self.get_height() < end.height + spare_blocks,
                "P4: delegation {number} is reserved since height {}",
                end.height
            );
        }
        assert!(
            is_new
                || info.revoke_height.is_some()
                || !matches!(
                    end.continuation,
                    Continuation::Terminal(Outcome::Abandoned(AbandonCause::KeysChanged(_)))
                ),
            "reassign: another transaction took a record of reserved delegation {number}"
        );
        let counter = match (info.is_reserved, has_successor) {
            (true, _) if is_new => "delegation.reserved",
            (false, true) if info.terms.reassigns => "delegation.reassigned",
            (false, false) if !is_new => "delegation.reservation_ended",
            _ => return info.is_reserved,
        };
        *counters.entry(counter).or_default() += 1;
        info.is_reserved
    }
}

//! The recoverable delegations, and the leases of their holders. `execute::recovery` has the rules.
//!
//! A holder is a process, and is identified by its first lease. So its recoveries survive further
//! expiries, and a registration whose receipt it never got.

use leasehold_protocol::{
    Assignment, DelegationNumber, GroupEpoch, GroupId, GroupInfo, Height, LeaseId, PrimaryTerm,
    PrincipalId,
};
use serde::{Deserialize, Serialize};

use crate::store::{ByteMap, define_map_set, encode_tuple};

/// No delegation has this number.
const PROMOTION_TAG: u64 = u64::MAX;

/// A holder, and the term in which it was the primary.
pub type HolderTerm = (LeaseId, PrimaryTerm);

define_map_set! {
    struct Recoveries {
        /// `(number)` to [`Recovery`], for exactly the rows with `Continuation::Recoverable`, and
        /// `(number, 0)` to its `alternate`. It also has the set of provisional promotions:
        /// `(PROMOTION_TAG, lease, group, term, previous holder, previous term)`.
        recoveries: ByteMap,
        /// The set of `(deadline, number)`.
        recovery_deadlines: ByteMap,
        /// The set of `(holder, timeout_height, number)` of those that wait for an offer.
        waiting_recoveries: ByteMap,
        /// The set of `(lease, reserved number, number)` of the others.
        recovery_offers: ByteMap,
        /// The set of `(holder, lease, principal)`. It has each live lease that is not its holder's
        /// first, and the ended leases of a holder that has a waiting recovery or may get one.
        holder_leases: ByteMap,
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Recovery {
    pub holder: LeaseId,
    pub term: PrimaryTerm,
    /// The block that closes it in any phase.
    pub deadline: Height,
    pub phase: RecoveryPhase,
    /// Another process with every transaction: one of the two was promoted, and never served it.
    #[serde(skip)]
    pub alternate: Option<HolderTerm>,
}

impl Recovery {
    pub fn iterate_holders(&self) -> impl Iterator<Item = HolderTerm> + use<> {
        [(self.holder, self.term)].into_iter().chain(self.alternate)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum RecoveryPhase {
    /// The block at `timeout_height` closes it, unless the holder has a live lease.
    Waiting { timeout_height: Height },
    /// `start_height` is that of the offer.
    Offered(Assignment),
}

impl Recoveries {
    pub fn find_recovery(&self, number: DelegationNumber) -> Option<Recovery> {
        let recovery = self.recoveries.get_decoded(&encode_tuple(&[number.0]))?;
        let alternate = self.recoveries.get_decoded(&encode_tuple(&[number.0, 0]));
        Some(Recovery { alternate, ..recovery })
    }

    pub fn insert_recovery(&mut self, number: DelegationNumber, recovery: &Recovery) {
        self.recoveries.insert_encoded(&encode_tuple(&[number.0]), recovery);
        if let Some(alternate) = &recovery.alternate {
            self.recoveries.insert_encoded(&encode_tuple(&[number.0, 0]), alternate);
        }
        self.update_indexes(number, recovery, ByteMap::insert_tuple);
    }

    pub fn remove_recovery(&mut self, number: DelegationNumber) -> Option<Recovery> {
        let recovery = self.find_recovery(number)?;
        self.recoveries.remove_tuple(&[number.0]);
        if recovery.alternate.is_some() {
            self.recoveries.remove_tuple(&[number.0, 0]);
        }
        self.update_indexes(number, &recovery, ByteMap::remove_tuple);
        Some(recovery)
    }

    /// Offers the recovery, which must exist, to one of its holders. Returns that one's term.
    pub fn set_offer(
        &mut self,
        number: DelegationNumber,
        holder: LeaseId,
        offer: Assignment,
    ) -> PrimaryTerm {
        let mut recovery = self.remove_recovery(number).expect("an indexed recovery exists");
        if let Some(alternate) = recovery.alternate.as_mut().filter(|it| it.0 == holder) {
            (recovery.holder, recovery.term) =
                std::mem::replace(alternate, (recovery.holder, recovery.term));
        }
        self.insert_recovery(
            number,
            &Recovery { phase: RecoveryPhase::Offered(offer), ..recovery },
        );
        recovery.term
    }

    /// The expiry of a lease of `holder`, which was the primary in `term`, has resulted in `group`.
    pub fn insert_promotion(&mut self, group: &GroupInfo, holder: LeaseId, term: GroupEpoch) {
        let entry = [PROMOTION_TAG, group.primary.0, group.id.0, group.term.0, holder.0, term.0];
        self.recoveries.insert_tuple(&entry);
    }

    /// Returns the previous primary of `group`, if the present one cannot have served.
    pub fn find_previous_primary(&self, group: &GroupInfo) -> Option<HolderTerm> {
        let prefix = [PROMOTION_TAG, group.primary.0, group.id.0, group.term.0];
        let [_, _, id, _, holder, term] = self.recoveries.iterate_range(prefix).next()?;
        Some((LeaseId(holder), Some((GroupId(id), GroupEpoch(term)))))
    }

    /// Yields the promoted lease and the previous holder of each provisional promotion, and its entry.
    fn iterate_promotions(&self) -> impl Iterator<Item = (LeaseId, LeaseId, [u64; 6])> {
        let entries = self.recoveries.iterate_range([PROMOTION_TAG]);
        entries.map(|entry @ [_, lease, _, _, holder, _]| (LeaseId(lease), LeaseId(holder), entry))
    }

    /// `is_removed` gets the promoted lease and the previous holder.
    pub fn remove_promotions(&mut self, is_removed: impl Fn(LeaseId, LeaseId) -> bool) {
        let removed =
            self.iterate_promotions().filter(|&(lease, holder, _)| is_removed(lease, holder));
        Vec::from_iter(removed).iter().for_each(|(.., entry)| self.recoveries.remove_tuple(entry));
    }

    fn update_indexes(
        &mut self,
        number: DelegationNumber,
        recovery: &Recovery,
        update: fn(&mut ByteMap, &[u64]),
    ) {
        update(&mut self.recovery_deadlines, &[recovery.deadline.0, number.0]);
        match recovery.phase {
            RecoveryPhase::Waiting { timeout_height } => {
                for (holder, _) in recovery.iterate_holders() {
                    update(&mut self.waiting_recoveries, &[holder.0, timeout_height.0, number.0]);
                }
            }
            RecoveryPhase::Offered(offer) => {
                update(&mut self.recovery_offers, &[offer.lease.0, offer.number.0, number.0])
            }
        }
    }

    /// Returns the delegation whose recovery is offered to `lease` under `reserved_number`.
    pub fn find_offer(
        &self,
        lease: LeaseId,
        reserved_number: DelegationNumber,
    ) -> Option<(DelegationNumber, Assignment)> {
        let [_, _, number] =
            self.recovery_offers.iterate_range([lease.0, reserved_number.0]).next()?;
        match self.find_recovery(DelegationNumber(number))?.phase {
            RecoveryPhase::Offered(offer) => Some((DelegationNumber(number), offer)),
            RecoveryPhase::Waiting { .. } => None,
        }
    }

    pub fn iterate_offered(&self, lease: LeaseId) -> impl Iterator<Item = DelegationNumber> {
        self.recovery_offers.iterate_range([lease.0]).map(|[_, _, number]| DelegationNumber(number))
    }

    /// Yields each `timeout_height` with its delegation, the earliest first.
    pub fn iterate_waiting(
        &self,
        holder: LeaseId,
    ) -> impl Iterator<Item = (Height, DelegationNumber)> {
        let entries = self.waiting_recoveries.iterate_range([holder.0]);
        entries.map(|[_, height, number]| (Height(height), DelegationNumber(number)))
    }

    pub fn list_waiting_holders(&self) -> Vec<LeaseId> {
        let find_holder = |start| self.waiting_recoveries.iterate_tuples::<1>(&[start]).next();
        let holders = std::iter::successors(find_holder(0), |[holder]| find_holder(holder + 1));
        holders.map(|[holder]| LeaseId(holder)).collect()
    }

    /// Yields the delegations whose deadline is at most `height`.
    pub fn iterate_overdue(&self, height: Height) -> impl Iterator<Item = DelegationNumber> {
        self.recovery_deadlines.iterate_tuples(&[]).map_while(move |[deadline, number]| {
            (deadline <= height.0).then_some(DelegationNumber(number))
        })
    }

    pub fn insert_lease(&mut self, holder: LeaseId, lease: LeaseId, principal: PrincipalId) {
        self.holder_leases.insert_tuple(&[holder.0, lease.0, principal.0.into()]);
    }

    /// Yields ascending leases, which may have ended.
    pub fn iterate_leases(&self, holder: LeaseId) -> impl Iterator<Item = (LeaseId, PrincipalId)> {
        let entries = self.holder_leases.iterate_range([holder.0]);
        entries.map(|[_, lease, principal]| (LeaseId(lease), PrincipalId(principal as u32)))
    }

    /// Takes time in proportion to the number of leases.
    pub fn find_holder(&self, lease: LeaseId) -> LeaseId {
        let mut entries = self.holder_leases.iterate_tuples(&[]);
        entries.find(|&[_, id]| id == lease.0).map_or(lease, |[holder, _]| LeaseId(holder))
    }

    /// Forgets the leases that are not live, unless their holder has a waiting recovery or may get one.
    pub fn remove_unused_leases(&mut self, is_live: impl Fn(LeaseId) -> bool) {
        let unused = self.holder_leases.iterate_tuples(&[]).filter(|&[holder, lease, _]| {
            !is_live(LeaseId(lease))
                && self.iterate_waiting(LeaseId(holder)).next().is_none()
                && self.iterate_promotions().all(|(_, previous, _)| previous.0 != holder)
        });
        for entry in Vec::from_iter(unused) {
            self.holder_leases.remove_tuple(&entry);
        }
    }
}

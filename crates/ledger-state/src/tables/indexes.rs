//! The indexes of delegations: by lease, by owner and by deadline.

use std::collections::BTreeMap;

use leasehold_protocol::{DelegationNumber, Height, LeaseId, PrincipalId};

use crate::delegation::Delegation;
use crate::store::{ByteMap, define_map_set, encode_tuple};

const WITHDRAWN_TAG: u64 = 1;
const EXTENDED_TAG: u64 = 1;

define_map_set! {
    /// An active delegation is in exactly one of the first two maps. So a transaction that names a
    /// whole lease does not visit the delegations that an earlier one has revoked.
    struct DelegationIndexes {
        /// The set of `(lease, owner, number)` of active delegations that are not revoked.
        lease_delegations: ByteMap,
        /// The set of `(lease, owner, revoke_height, number)` of the other active ones.
        revocations: ByteMap,
        /// The set of `(number)` of active delegations that an administrator has revoked, and of
        /// `(number, WITHDRAWN_TAG)` of those that only a withdrawal has.
        reclaimed: ByteMap,
        /// The set of `(number)` of active delegations that only their executor has revoked, and of
        /// `(number, EXTENDED_TAG)` of those whose revoke has the standby's extension.
        automatic_revokes: ByteMap,
        /// The set of `(owner, number)` of active and resumable delegations.
        owner_delegations: ByteMap,
        /// `(owner)` to the least delegation number that is yet to be checked after a withdrawal.
        withdrawals: ByteMap,
        /// The set of `(reserved_until, number)`.
        reservations: ByteMap,
    }
}

impl DelegationIndexes {
    pub fn count_active(&self) -> usize {
        self.lease_delegations.len() + self.revocations.len()
    }

    pub fn insert_active(&mut self, row: &Delegation) {
        self.update_active(row, ByteMap::insert_tuple);
    }

    /// `row` has the lease and the `revoke_height` with which it was inserted.
    pub fn remove_active(&mut self, row: &Delegation) {
        self.update_active(row, ByteMap::remove_tuple);
    }

    fn update_active(&mut self, row: &Delegation, update: fn(&mut ByteMap, &[u64])) {
        let (lease, owner) = (row.assignment.lease.0, row.lineage.owner.0.into());
        let number = row.get_number().0;
        match row.revoke_height {
            None => update(&mut self.lease_delegations, &[lease, owner, number]),
            Some(height) => update(&mut self.revocations, &[lease, owner, height.0, number]),
        }
    }

    /// Migrates format version 2, in which a revoked delegation is in both maps.
    pub fn separate_revoked(&mut self) {
        for [lease, owner, _, number] in self.revocations.iterate_tuples(&[]) {
            self.lease_delegations.remove_tuple(&[lease, owner, number]);
        }
    }

    fn iterate_active(
        &self,
        lease: LeaseId,
    ) -> impl Iterator<Item = (PrincipalId, DelegationNumber)> {
        let revoked = self.revocations.iterate_range([lease.0]);
        self.lease_delegations
            .iterate_range([lease.0])
            .chain(revoked.map(|[lease, owner, _, number]| [lease, owner, number]))
            .map(|[_, owner, number]| (PrincipalId(owner as u32), DelegationNumber(number)))
    }

    /// Returns the active delegations of `lease`, by owner and then by number.
    pub fn list_active(&self, lease: LeaseId) -> Vec<DelegationNumber> {
        let mut entries: Vec<_> = self.iterate_active(lease).collect();
        entries.sort();
        entries.into_iter().map(|(_, number)| number).collect()
    }

    /// `active_count` is that of all owners. A lease with one owner needs no scan.
    pub fn count_active_by_owner(
        &self,
        lease: LeaseId,
        active_count: usize,
    ) -> BTreeMap<PrincipalId, usize> {
        if let Some((owner, _)) = self.iterate_active(lease).next()
            && [&self.lease_delegations, &self.revocations].into_iter().all(|set| {
                let first = u64::from(owner.0);
                set.iterate_second_fields(lease.0, 0).next().is_none_or(|other| other == first)
                    && set.iterate_second_fields(lease.0, first + 1).next().is_none()
            })
        {
            return BTreeMap::from([(owner, active_count)]);
        }
        let mut counts = BTreeMap::new();
        self.iterate_active(lease).for_each(|(owner, _)| *counts.entry(owner).or_default() += 1);
        counts
    }

    /// Yields ascending numbers, and so ascending start heights.
    pub fn iterate_unrevoked(
        &self,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> impl Iterator<Item = DelegationNumber> {
        self.lease_delegations
            .iterate_range([lease.0, owner.0.into()])
            .map(|[_, _, number]| DelegationNumber(number))
    }

    /// Yields each `revoke_height` with its delegation, the earliest first.
    pub fn iterate_revoked(
        &self,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> impl Iterator<Item = (Height, DelegationNumber)> {
        self.revocations
            .iterate_range([lease.0, owner.0.into()])
            .map(|[_, _, height, number]| (Height(height), DelegationNumber(number)))
    }

    /// Yields the earliest `revoke_height` of each lease and owner, and visits no other.
    pub fn iterate_first_revocations(
        &self,
    ) -> impl Iterator<Item = (LeaseId, PrincipalId, Height)> {
        let find_first = |start: &[u64]| self.revocations.iterate_tuples::<3>(start).next();
        std::iter::successors(find_first(&[]), move |&[lease, owner, _]| {
            find_first(&[lease, owner + 1])
        })
        .map(|[lease, owner, height]| (LeaseId(lease), PrincipalId(owner as u32), Height(height)))
    }

    pub fn insert_automatic(&mut self, number: DelegationNumber) {
        self.automatic_revokes.insert_tuple(&[number.0]);
    }

    pub fn is_automatic(&self, number: DelegationNumber) -> bool {
        self.automatic_revokes.get_value(&encode_tuple(&[number.0])).is_some()
    }

    /// Returns whether the delegation had an automatic revoke.
    pub fn take_automatic(&mut self, number: DelegationNumber) -> bool {
        let is_automatic = self.is_automatic(number);
        if is_automatic {
            self.automatic_revokes.remove_tuple(&[number.0]);
        }
        is_automatic
    }

    /// Yields each `revoke_height` of an automatic revoke with its delegation, the earliest first.
    pub fn iterate_automatic(
        &self,
        lease: LeaseId,
        owner: PrincipalId,
    ) -> impl Iterator<Item = (Height, DelegationNumber)> {
        self.iterate_revoked(lease, owner).filter(|&(_, number)| self.is_automatic(number))
    }

    pub fn insert_extended(&mut self, number: DelegationNumber) {
        self.automatic_revokes.insert_tuple(&[number.0, EXTENDED_TAG]);
    }

    pub fn is_extended(&self, number: DelegationNumber) -> bool {
        self.automatic_revokes.get_value(&encode_tuple(&[number.0, EXTENDED_TAG])).is_some()
    }

    pub fn remove_extended(&mut self, number: DelegationNumber) {
        if self.is_extended(number) {
            self.automatic_revokes.remove_tuple(&[number.0, EXTENDED_TAG]);
        }
    }

    pub fn insert_reclaimed(&mut self, number: DelegationNumber) {
        self.reclaimed.insert_tuple(&[number.0]);
    }

    pub fn is_reclaimed(&self, number: DelegationNumber) -> bool {
        self.reclaimed.get_value(&encode_tuple(&[number.0])).is_some()
    }

    /// Returns whether the delegation was reclaimed.
    pub fn take_reclaimed(&mut self, number: DelegationNumber) -> bool {
        let is_reclaimed = self.is_reclaimed(number);
        if is_reclaimed {
            self.reclaimed.remove_tuple(&[number.0]);
        }
        is_reclaimed
    }

    pub fn insert_withdrawn(&mut self, number: DelegationNumber) {
        self.reclaimed.insert_tuple(&[number.0, WITHDRAWN_TAG]);
    }

    pub fn is_withdrawn(&self, number: DelegationNumber) -> bool {
        self.reclaimed.get_value(&encode_tuple(&[number.0, WITHDRAWN_TAG])).is_some()
    }

    pub fn remove_withdrawn(&mut self, number: DelegationNumber) {
        if self.is_withdrawn(number) {
            self.reclaimed.remove_tuple(&[number.0, WITHDRAWN_TAG]);
        }
    }

    pub fn count_reclaimed_and_withdrawn(&self) -> usize {
        self.reclaimed.len()
    }

    pub fn insert_owned(&mut self, row: &Delegation) {
        self.owner_delegations.insert_tuple(&[row.lineage.owner.0.into(), row.get_number().0]);
    }

    pub fn remove_owned(&mut self, row: &Delegation) {
        self.owner_delegations.remove_tuple(&[row.lineage.owner.0.into(), row.get_number().0]);
    }

    /// Yields the active and resumable delegations of `owner` from `start` on.
    pub fn iterate_owned(
        &self,
        owner: PrincipalId,
        start: DelegationNumber,
    ) -> impl Iterator<Item = DelegationNumber> {
        self.owner_delegations.iterate_second_fields(owner.0.into(), start.0).map(DelegationNumber)
    }

    /// Starts, or restarts, a scan of all of `owner`'s delegations.
    pub fn start_withdrawal(&mut self, owner: PrincipalId) {
        self.withdrawals.insert_encoded(&encode_tuple(&[owner.0.into()]), &0u64);
    }

    pub fn has_withdrawal(&self) -> bool {
        self.withdrawals.len() > 0
    }

    /// Advances the first scan, and returns the delegation that it reaches unless it ends. A
    /// delegation that moves meanwhile gets a greater number, so the scan still reaches it.
    pub fn advance_withdrawal(&mut self) -> Option<DelegationNumber> {
        let [owner] = self.withdrawals.iterate_tuples(&[]).next()?;
        let key = encode_tuple(&[owner]);
        let start = self.withdrawals.get_decoded(&key)?;
        let next = self.owner_delegations.iterate_second_fields(owner, start).next();
        match next {
            Some(number) => self.withdrawals.insert_encoded(&key, &(number + 1)),
            None => self.withdrawals.remove(&key),
        }
        next.map(DelegationNumber)
    }

    pub fn insert_reservation(&mut self, reserved_until: Height, number: DelegationNumber) {
        self.reservations.insert_tuple(&[reserved_until.0, number.0]);
    }

    pub fn remove_reservation(&mut self, reserved_until: Height, number: DelegationNumber) {
        self.reservations.remove_tuple(&[reserved_until.0, number.0]);
    }

    /// Yields each `reserved_until` with its delegation, the earliest first.
    pub fn iterate_reservations(&self) -> impl Iterator<Item = (Height, DelegationNumber)> {
        let entries = self.reservations.iterate_tuples(&[]);
        entries.map(|[height, number]| (Height(height), DelegationNumber(number)))
    }
}

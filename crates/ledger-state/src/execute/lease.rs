//! The registration, cordoning and expiry of leases.

use leasehold_protocol::{
    Body, Effect, End, EndReason, Error, Expiry, Height, LeaseEvent, LeaseId, LeaseInfo,
    PrincipalId, PublicKey, Registration, SignedTransaction, Transaction,
};

use super::{PendingBlock, create_overload_error};
use crate::load::RecentReports;
use crate::store::{Row, SharedRow};
use crate::{Lease, State};

/// The signer of expiries.
pub(super) const BUILDER_KEY: PublicKey = PublicKey([0; 32]);

impl State {
    /// Returns what [`PendingBlock::list_due_expiries`] would for an empty next block.
    pub fn list_due_expiries(&self, grace_blocks: u64) -> Vec<SignedTransaction> {
        self.list_expiries_at(self.get_height() + 1, grace_blocks)
    }

    /// Returns the expiries that a block at `height` can apply to this state, earliest first.
    pub fn list_expiries_at(&self, height: Height, grace_blocks: u64) -> Vec<SignedTransaction> {
        let is_overdue = |info: &LeaseInfo| info.expiry_height + grace_blocks <= height;
        let infos = self.iterate_leases().map(|lease| &lease.info).filter(|info| is_overdue(info));
        let mut due: Vec<_> =
            infos.map(|info| (info.expiry_height, Expiry::Lease(info.id))).collect();
        for (lease, owner, revoke_height) in self.maps.indexes.iterate_first_revocations() {
            let deadline = revoke_height + self.get_parameters().lease_ttl_blocks;
            if deadline <= height
                && self.find_lease(lease).is_some_and(|l| !is_overdue(&l.info))
                && self.iterate_overdue_revokes(height, lease, owner).next().is_some()
            {
                due.push((deadline, Expiry::Revoked { lease, owner }));
            }
        }
        due.sort_by_key(|&(deadline, _)| deadline);
        due.into_iter().map(|(_, expiry)| self.create_expiry(height, expiry)).collect()
    }

    pub fn create_expiry(&self, height: Height, expiry: Expiry) -> SignedTransaction {
        let (chain_id, body) = (self.get_chain_id(), Body::Expire(expiry));
        Transaction { chain_id, signer: BUILDER_KEY, valid_until_height: height, nonce: 0, body }
            .leave_unsigned()
    }
}

impl PendingBlock {
    /// Returns the expiries that this block can apply now, earliest first. Each costs one write.
    /// A lease is listed once it is `grace_blocks` past its expiry height.
    pub fn list_due_expiries(&self, grace_blocks: u64) -> Vec<SignedTransaction> {
        self.state.list_expiries_at(self.get_height(), grace_blocks)
    }

    pub(super) fn apply_register(
        &mut self,
        (principal, key): (PrincipalId, PublicKey),
        registration: &Registration,
    ) -> Result<Effect, Error> {
        let Registration { capacity, capacity_bytes, predecessor, utilization_percent, .. } =
            *registration;
        let Registration { executor, address, .. } = registration;
        let region = registration.region.as_deref();
        self.state.check_executor_versions(registration.versions)?;
        let parameters = self.state.header.parameters;
        // Any other lease is ignored, because a refusal would leave the executor without one.
        let dead_holder = (predecessor.map(|id| self.state.maps.recoveries.find_holder(id)))
            .filter(|&holder| self.state.find_holder_principal(holder) == Some(principal));
        let has_dead_lease =
            dead_holder.is_some_and(|id| self.state.find_holder_lease(id).is_some());
        if !has_dead_lease && self.state.leases.len() >= parameters.max_leases as usize {
            let reason = format!("the ledger has max_leases = {} leases", parameters.max_leases);
            return Err(create_overload_error(reason));
        }
        region.map_or(Ok(()), |name| self.state.maps.executors.check_region_count(name))?;
        let id = LeaseId(self.state.header.last_lease_id + 1);
        if self.state.get_rules().claims_executor_names {
            self.state.claim_executor_name(executor, principal, id)?;
        }
        if let Some(holder) = dead_holder {
            self.end_dead_holder(holder);
        }
        if let Some(holder) = registration.first_lease {
            self.join_holder(holder, id, principal);
        }
        if let Some(name) = region {
            self.state.maps.executors.insert_region(name);
        }
        self.state.header.last_lease_id = id.0;
        let expiry_height = self.get_height() + parameters.lease_ttl_blocks;
        let info = LeaseInfo {
            id,
            executor: executor.to_owned(),
            address: address.to_owned(),
            capacity,
            delegation_count: 0,
            capacity_bytes,
            byte_count: 0,
            renewal_height: self.get_height(),
            expiry_height,
            is_draining: registration.is_draining,
            is_cordoned: self.state.maps.executors.is_cordoned(executor),
            region: region.map(str::to_owned),
            zone: registration.zone.clone().filter(|_| self.state.get_rules().records_zones),
            public_address: (registration.public_address.clone())
                .filter(|_| self.state.get_rules().records_public_addresses),
            utilization_percent,
            versions: registration.versions,
        };
        let lease = Lease {
            info,
            key,
            principal,
            granted_bytes: 0,
            intake_limit: 0,
            min_usable_expiry_height: Height::ZERO,
            recent_reports: RecentReports::default(),
            requested_switches: Vec::new(),
            protected_count: 0,
        };
        if let Some(ranking) = &mut self.ranking {
            ranking.insert_lease(&lease);
        }
        self.state.leases.insert_row(lease.into_shared());
        self.inherit_model(id);
        Ok(Effect::Registered { lease: id, expiry_height })
    }

    pub(super) fn apply_cordon(&mut self, executor: &str, is_cordoned: bool) -> Effect {
        self.state.maps.executors.set_cordon(executor, is_cordoned);
        let named = self.state.iterate_leases().filter(|lease| lease.info.executor == executor);
        for id in named.map(|lease| lease.info.id).collect::<Vec<_>>() {
            self.update_lease(id, |info| info.is_cordoned = is_cordoned);
        }
        Effect::Done
    }

    pub(super) fn apply_expiry(&mut self, expiry: &Expiry) -> Result<Effect, Error> {
        match *expiry {
            Expiry::Lease(lease) => {
                let info = &self.state.get_live_lease(lease)?.info;
                // Only the leader knows whether the TTL has passed in time.
                let expiry_height = match self.state.get_rules() {
                    rules if rules.expires_leases_by_clock => {
                        info.expiry_height.min(info.renewal_height + 1)
                    }
                    rules if rules.expires_silent_leases => {
                        info.expiry_height.min(info.renewal_height + 3)
                    }
                    _ => info.expiry_height,
                };
                if self.get_height() < expiry_height {
                    let message = format!("lease {lease} is valid until height {expiry_height}");
                    return Err(Error::Invalid(message));
                }
                self.end_lease(lease, false);
            }
            Expiry::Revoked { lease, owner } => self.revert_revoked(lease, owner)?,
            Expiry::TimedRevokes { lease, owner, heights } => {
                let timed = self.state.iterate_timed_revokes(lease, owner, heights);
                self.revert_overdue(lease, owner, timed.map(|(_, number)| number).collect())?;
            }
            Expiry::TimedReservations(height) => self.expired_reservation_height = height,
            Expiry::Reassign(ref numbers) => return self.apply_reassignment(numbers),
        }
        Ok(Effect::Done)
    }

    /// `is_final` says that the lease's process can recover nothing.
    pub(super) fn end_lease(&mut self, id: LeaseId, is_final: bool) {
        self.fail_over_groups(id, is_final);
        let lease = self.state.leases.remove_row(id.0).expect("the caller found the lease");
        self.state.maps.models.remove_lease(id);
        if let Some(ranking) = &mut self.ranking {
            ranking.remove_lease(&self.state, &lease);
        }
        let holder = self.withdraw_offers(&lease, is_final);
        let numbers = self.state.maps.indexes.list_active(id);
        self.log.push_revert(&lease.info, EndReason::LeaseExpired, numbers.len());
        for number in numbers {
            let continuation = self.open_recovery(number, holder);
            let end = End {
                height: self.get_height(),
                is_reverted: true,
                reason: EndReason::LeaseExpired,
                continuation: self.resolve_continuation(number, continuation),
            };
            self.end_delegation(number, end);
            self.leave_group(&self.get_row(number));
            self.reserve_delegation(number, &lease.info);
        }
        self.end_groups(id);
        self.state.maps.recoveries.remove_promotions(|promoted, _| promoted == id);
        self.log.push_event(id, LeaseEvent::LeaseExpired);
    }

    /// Returns the changed lease.
    pub(super) fn update_lease(
        &mut self,
        id: LeaseId,
        update: impl FnOnce(&mut LeaseInfo),
    ) -> SharedRow<Lease> {
        self.update_lease_row(id, |lease| update(&mut lease.info))
    }

    pub(super) fn update_lease_row(
        &mut self,
        id: LeaseId,
        update: impl FnOnce(&mut Lease),
    ) -> SharedRow<Lease> {
        self.state.leases.update_row(id.0, |lease| match &mut self.ranking {
            Some(ranking) => ranking.update_lease(lease, update),
            None => update(lease),
        })
    }
}

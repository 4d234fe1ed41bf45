//! The transitions of a delegation. Each keeps the indexes, the feeds and the cleanup tasks in step.

use std::sync::Arc;

use leasehold_protocol::limits::{BLOCK_TIME, FEED_RETENTION_BLOCKS, RESUMABLE_BLOCKS};
use leasehold_protocol::{
    AbandonCause, Assignment, ChangeCause, Continuation, DelegationNumber, End, EndReason,
    LeaseEvent, LeaseId, Outcome, Placement, PrincipalId, ProgramChange, ProgramStatus, SlotState,
};

use super::PendingBlock;
use super::cleanup::DELEGATION_WORK;
use crate::State;
use crate::delegation::{Delegation, Locality};
use crate::logged_changes::{ChangedRecords, DelegationChange};
use crate::store::{Row, SharedRow};
use crate::tables::tasks::Task;
use crate::usage::RowCharge;

impl State {
    pub(super) fn create_successor_row(
        &self,
        predecessor: &Delegation,
        (assignment, executor): (Assignment, Arc<str>),
        change: ProgramChange,
        placement: &Placement,
    ) -> Delegation {
        let mut terms = self.change_program(predecessor.terms.clone(), change);
        let is_move = terms.upgrade == predecessor.terms.upgrade
            && predecessor.end.as_ref().is_none_or(|end| end.reason == EndReason::Moved);
        terms.upgrade.stops_previous |= terms.upgrade.previous.is_some() && !is_move;
        let inherit_slot = |old: &SlotState| SlotState { count: 0, epoch_starts: vec![], ..*old };
        let skipped_ms = match self.get_rules().postpones_ticks_after_restore {
            true => {
                self.count_skipped_blocks(predecessor.committed_height)
                    * BLOCK_TIME.as_millis() as u64
            }
            false => 0,
        };
        Delegation {
            lineage: predecessor.lineage.clone(),
            assignment,
            executor,
            terms: terms.clone(),
            upgrade_error: predecessor
                .upgrade_error
                .clone()
                .filter(|_| terms.upgrade == predecessor.terms.upgrade),
            revoke_height: None,
            sequence: predecessor.sequence,
            last_tick: predecessor.last_tick,
            connected_slots: predecessor.connected_slots,
            unopened_slots: predecessor.unopened_slots,
            program_status: (predecessor.get_next_tick_ms())
                .map(|time| time.saturating_add(skipped_ms))
                .map(|time| {
                    Box::new(ProgramStatus { next_tick_ms: Some(time), ..Default::default() })
                }),
            committed_height: assignment.start_height,
            slots: predecessor.slots.iter().map(inherit_slot).collect(),
            contents: predecessor.contents.clone(),
            end: None,
            affinity: predecessor.affinity,
            public: predecessor.public.clone(),
            membership: None,
            reserved_until: None,
            reassignment_count: 0,
            has_deleted_temporary: false,
            locality: Locality {
                failed_leases: predecessor
                    .list_failed_leases(!self.get_rules().avoids_only_host_failures),
                ..predecessor.locality.with_placement(placement)
            },
        }
    }
}

impl PendingBlock {
    /// Takes the next number. Returns it with the name of the lease's executor.
    pub(super) fn assign_lease(
        &mut self,
        lease: LeaseId,
        origin: Option<DelegationNumber>,
    ) -> (Assignment, Arc<str>) {
        let updated = self.update_lease(lease, |info| info.delegation_count += 1);
        (self.create_assignment(lease, origin), updated.info.executor.as_str().into())
    }

    /// Takes the next number, and does not count it for the lease.
    pub(super) fn create_assignment(
        &mut self,
        lease: LeaseId,
        origin: Option<DelegationNumber>,
    ) -> Assignment {
        self.state.header.last_delegation_number += 1;
        let number = DelegationNumber(self.state.header.last_delegation_number);
        Assignment {
            number,
            origin: origin.unwrap_or(number),
            lease,
            start_height: self.get_height(),
        }
    }

    pub(super) fn start_delegation(&mut self, mut row: Delegation) {
        let (lease, owner) = (row.assignment.lease, row.lineage.owner);
        if row.locality.region.is_none() {
            let region = self.state.find_lease(lease).and_then(|it| it.info.region.as_deref());
            row.locality.region = region.map(Arc::from);
        }
        row.membership = row.terms.has_standby.then(|| self.join_group(&row));
        self.announce_owner(lease, owner);
        let is_paced = self.state.get_rules().paces_grants;
        let granted_bytes = if is_paced { row.count_grant_bytes().into() } else { 0 };
        self.log.push_event(lease, LeaseEvent::Granted(row.to_notice()));
        self.insert_active_row(row.into_shared(), granted_bytes);
    }

    /// Stores a new row, which its lease's `delegation_count` includes already.
    pub(super) fn insert_active_row(&mut self, row: SharedRow<Delegation>, granted_bytes: u64) {
        self.update_lease_row(row.assignment.lease, |lease| {
            lease.info.byte_count += row.get_value_bytes();
            lease.protected_count += u32::from(row.is_protected());
            lease.granted_bytes += granted_bytes;
        });
        self.log.delegation_changes.push(DelegationChange::new(&row, ChangedRecords::Locks));
        self.state.maps.indexes.insert_active(&row);
        self.state.maps.indexes.insert_owned(&row);
        self.state.maps.programs.insert_user(&row);
        self.state.charge_row(row.lineage.owner, RowCharge::default(), (&row.row).into());
        self.state.delegations.insert_row(row);
        self.created_work += DELEGATION_WORK;
    }

    pub(super) fn announce_owner(&mut self, lease: LeaseId, owner: PrincipalId) {
        if self.announced_owners.insert((lease, owner)) {
            let event = LeaseEvent::describe_owner(owner, self.state.get_principal(owner));
            self.log.push_event(lease, event);
        }
    }

    /// The caller records the successor in the predecessor's `End`.
    pub(super) fn start_successor(
        &mut self,
        number: DelegationNumber,
        lease: LeaseId,
        change: ProgramChange,
        placement: &Placement,
    ) -> Assignment {
        let predecessor = self.get_row(number);
        let origin = predecessor.assignment.origin;
        let (assignment, executor) = self.assign_lease(lease, Some(origin));
        let row = self.state.create_successor_row(
            &predecessor,
            (assignment, executor),
            change,
            placement,
        );
        self.start_delegation(row);
        self.state.maps.archive.record_successor(assignment);
        if self.state.get_rules().records_recoveries
            && predecessor.end.as_ref().is_some_and(|end| end.is_reverted)
        {
            self.state.maps.archive.record_recovery(assignment);
        }
        assignment
    }

    /// Starts a successor on another lease, if one is usable.
    pub(super) fn move_delegation(&mut self, number: DelegationNumber) -> Continuation {
        let target = self.choose_other_lease(number);
        self.continue_on_lease(number, target)
    }

    /// Starts a successor on another lease of the same region, or else on its own. The executors
    /// that a round of rebalancing counted on may have left since.
    pub(super) fn rebalance_delegation(&mut self, number: DelegationNumber) -> Continuation {
        let (lease, other) =
            (self.get_row(number).assignment.lease, self.choose_other_lease(number));
        let get_info = |id| &self.state.find_lease(id).expect("the lease is live").info;
        let own = get_info(lease);
        let target = match own.is_draining {
            true => other,
            false => other.filter(|&it| get_info(it).region == own.region).or(Some(lease)),
        };
        self.continue_on_lease(number, target)
    }

    fn continue_on_lease(
        &mut self,
        number: DelegationNumber,
        target: Option<LeaseId>,
    ) -> Continuation {
        match target {
            Some(target) => Continuation::Successor(self.start_successor(
                number,
                target,
                Default::default(),
                &Placement::default(),
            )),
            None => Continuation::Resumable,
        }
    }

    pub(super) fn end_on_live_lease(
        &mut self,
        number: DelegationNumber,
        is_reverted: bool,
        reason: EndReason,
        continuation: Continuation,
    ) {
        let continuation = self.resolve_continuation(number, continuation);
        let end = End { height: self.get_height(), is_reverted, reason, continuation };
        let lease = self.end_delegation(number, end.clone());
        let row = self.get_row(number);
        self.update_lease_row(lease, |lease| {
            lease.info.delegation_count -= 1;
            lease.info.byte_count -= row.get_value_bytes();
            lease.protected_count -= u32::from(row.is_protected());
        });
        self.log.push_event(lease, LeaseEvent::Ended { number, end });
        self.leave_group(&row);
    }

    /// Makes the records writable without touching their locks. Returns the delegation's lease.
    pub(super) fn end_delegation(&mut self, number: DelegationNumber, end: End) -> LeaseId {
        // A client may still need the values to which it was rolled back. Those can be a finished
        // successor's, if it ends while the client is replaying on it.
        let row = self.state.find_delegation(number).expect("the caller found the row");
        let (task, due_height) = match end.continuation {
            Continuation::Terminal(_) if row.assignment.origin == number && !end.is_reverted => {
                // Recent states hold large values this long anyway, and a new delegation of their
                // keys meanwhile shares them instead of copying.
                let is_kept = row.contents.is_split() && self.state.get_rules().retains_split_rows;
                (Task::Archive, end.height + if is_kept { FEED_RETENTION_BLOCKS } else { 0 })
            }
            Continuation::Successor(_) if !end.is_reverted && !self.keeps_moved_row(row) => {
                (Task::Archive, end.height)
            }
            Continuation::Terminal(_) | Continuation::Successor(_) | Continuation::Recovered(_) => {
                (Task::Archive, end.height + RESUMABLE_BLOCKS)
            }
            Continuation::Resumable | Continuation::Recoverable => {
                (Task::Abandon, end.height + RESUMABLE_BLOCKS)
            }
        };
        self.schedule_task(task, due_height, &number.0.to_be_bytes());
        let row = self.update_delegation(number, ChangedRecords::Locks, |row| row.end = Some(end));
        self.state.maps.indexes.remove_active(&row);
        self.record_continuation(&row);
        row.assignment.lease
    }

    /// Whether `row` outlasts its move. Only a client that still recovers from an earlier revert can
    /// be rolled back to it. No quota can refuse a move, so one that is full keeps no such row.
    fn keeps_moved_row(&self, row: &Delegation) -> bool {
        let recovery_height = self.state.maps.archive.find_recovery_height(row.assignment.origin);
        let quotas = [self.state.get_quota(row.lineage.owner), self.state.get_chain_quota()];
        !self.state.get_rules().limits_retention_after_recovery
            || (recovery_height.is_some_and(|it| self.get_height() <= it + RESUMABLE_BLOCKS)
                && quotas.iter().all(|quota| quota.get_free_bytes() > 0))
    }

    /// Replaces the continuation of a resumable delegation.
    pub(super) fn set_continuation(
        &mut self,
        number: DelegationNumber,
        continuation: Continuation,
    ) {
        self.cancel_reservation(number);
        self.cancel_recovery(number);
        let row = self.update_delegation(number, ChangedRecords::None, |row| {
            assert!(row.is_resumable(), "delegation {number} already has its continuation");
            row.end.as_mut().expect("a resumable delegation has ended").continuation = continuation;
        });
        self.record_continuation(&row);
    }

    pub(super) fn abandon_delegation(&mut self, number: DelegationNumber, cause: AbandonCause) {
        self.set_continuation(number, Continuation::Terminal(Outcome::Abandoned(cause)));
    }

    /// Panics if the delegation has no row.
    pub(super) fn get_row(&self, number: DelegationNumber) -> SharedRow<Delegation> {
        self.state.delegations.get_row(number.0).expect("the caller found the row").clone()
    }

    pub(super) fn update_delegation(
        &mut self,
        number: DelegationNumber,
        records: ChangedRecords,
        update: impl FnOnce(&mut Delegation),
    ) -> SharedRow<Delegation> {
        let row = self.state.update_charged_row(number, update);
        self.log.delegation_changes.push(DelegationChange::new(&row, records));
        row
    }

    /// A row's continuation becomes final once, and only a name's last row becomes terminal. So
    /// each name gets exactly one outcome.
    fn record_continuation(&mut self, row: &Delegation) {
        if row.is_resumable() {
            return;
        }
        self.state.maps.indexes.remove_owned(row);
        self.state.maps.programs.remove_user(row);
        let Some(End { continuation: Continuation::Terminal(outcome), .. }) = &row.end else {
            return;
        };
        self.state.append_outcome(row, outcome);
        match outcome {
            Outcome::TimedOut => self.log.expiries.timed_out_count += 1,
            Outcome::Abandoned(AbandonCause::NotResumed) => {
                self.log.expiries.not_resumed_count += 1
            }
            _ => {}
        }
        self.state.remove_prefixes(&row.lineage.table);
        if row.has_private_keys() && !self.state.maps.private.is_withheld(row.assignment.origin) {
            self.publish_records(row);
        }
        self.start_settlement(row, outcome);
    }

    /// Publishes the records that have stayed private after the outcome of delegation `number`.
    pub(super) fn end_withholding(&mut self, number: DelegationNumber) {
        if let Some(row) = self.state.delegations.get_row(number.0).cloned()
            && row.get_outcome().is_some()
            && self.state.maps.private.is_withheld(row.assignment.origin)
        {
            let keys = self.state.maps.private.end_withholding(row.assignment.origin);
            keys.iter()
                .for_each(|key| self.log.push_write(key, ChangeCause::Public, row.lineage.owner));
            self.publish_records(&row);
            self.queue_withheld_credits(row.assignment.origin, &keys);
        }
    }

    fn publish_records(&mut self, row: &Delegation) {
        self.state.maps.private.count_declaration(row, -1);
        // Watches have omitted these records so far.
        self.log.delegation_changes.push(DelegationChange::new(row, ChangedRecords::Locks));
    }
}

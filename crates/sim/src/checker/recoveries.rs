//! A recovery commits everything that a client saw, and never follows a write. A rollback
//! waits no longer than its timeout, and has a cause.
//!
//! The model's balances, fees and timers cover what the recovered checkpoint pays and contains.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::limits::count_blocks;
use leasehold_protocol::{
    Assignment, Body, Checkpoint, Continuation, DelegationInfo, DelegationNumber, Effect,
    EndReason, Height, LeaseEvent, LeaseId, Query,
};

use super::Checker;
use super::keys::list_held_keys;
use super::model::read_records;
use crate::cluster::parse_executor_name;
use crate::context::Counters;

/// An executor declines an offer whose base has not arrived for this many blocks.
const MIN_STALL_BLOCKS: u64 = 36;
/// An executor whose lease has expired registers within this many blocks without a fault.
const REGISTRATION_BLOCKS: u64 = 12;

struct OpenRecovery {
    /// The first leases of the processes that may recover it.
    holders: Vec<LeaseId>,
    /// The block of the revert, or the last in which a holder had a live lease.
    live_height: Height,
    /// A holder that was promoted after the revert. It lacks the state if it was attached after that.
    later_holder: Option<LeaseId>,
}

#[derive(Default)]
pub struct RecoveryHistory {
    /// The first lease of each lease's process.
    holders: BTreeMap<LeaseId, LeaseId>,
    /// The holders that a registration has named as dead, each with that registration's lease.
    dead_holders: BTreeMap<LeaseId, LeaseId>,
    /// The delegations that their owners have revoked.
    revoked: BTreeSet<DelegationNumber>,
    /// The reverted delegations that only a write, a resume or a close may roll back.
    pub(super) required: BTreeSet<DelegationNumber>,
    /// The reverted delegation of each reserved number.
    offers: BTreeMap<DelegationNumber, DelegationNumber>,
    open: BTreeMap<DelegationNumber, OpenRecovery>,
}

impl RecoveryHistory {
    /// Returns the delegation for whose recovery `number` was reserved.
    pub(super) fn find_reverted(&self, number: DelegationNumber) -> Option<DelegationNumber> {
        self.offers.get(&number).copied()
    }

    fn get_holder(&self, lease: LeaseId) -> LeaseId {
        self.holders.get(&lease).copied().unwrap_or(lease)
    }

    /// Returns the delegations that the transactions decline.
    fn follow_transactions(&mut self, transactions: &[(Body, Effect)]) -> Vec<DelegationNumber> {
        let mut declined = Vec::new();
        for transaction in transactions {
            match transaction {
                (Body::Register(registration), Effect::Registered { lease, .. }) => {
                    self.holders.insert(*lease, registration.first_lease.unwrap_or(*lease));
                    let dead_holder =
                        registration.predecessor.map(|named| (self.get_holder(named), *lease));
                    self.dead_holders.extend(dead_holder);
                }
                (Body::Revoke(numbers), Effect::Batch { failures }) => {
                    let has_succeeded = |number: &&DelegationNumber| {
                        failures.iter().all(|failure| failure.0 != **number)
                    };
                    self.revoked.extend(numbers.iter().filter(has_succeeded));
                }
                (Body::DeclineRecoveries { numbers, .. }, _) => {
                    declined.extend(numbers.iter().filter_map(|number| self.offers.get(number)));
                }
                _ => {}
            }
        }
        declined
    }
}

fn get_continuation(info: &DelegationInfo) -> Option<&Continuation> {
    info.end.as_ref().map(|end| &end.continuation)
}

/// Counts what a recovered checkpoint has beyond transactions.
pub(super) fn count_contents(checkpoint: &Checkpoint, counters: &mut Counters) {
    let contents = [
        ("recovery.with_key_changes", checkpoint.key_changes.is_some()),
        ("recovery.with_credits", !checkpoint.get_credits().is_empty()),
        ("recovery.with_ticks", checkpoint.last_tick > 0),
        ("recovery.with_new_epochs", checkpoint.slots.iter().any(|slot| slot.new_epochs.is_some())),
        ("recovery.with_several_writers", checkpoint.slots.len() > 1),
    ];
    for (name, is_present) in contents {
        *counters.entry(name).or_default() += u64::from(is_present);
    }
}

impl Checker {
    /// `infos` are the delegations that were active before the latest block, as of that block.
    pub(super) fn check_recoveries(
        &mut self,
        infos: &[DelegationInfo],
        transactions: &[(Body, Effect)],
        counters: &mut Counters,
    ) {
        let height = self.get_height();
        let declined = self.recoveries.follow_transactions(transactions);
        let leases = Vec::from_iter(self.get_state().iterate_leases().map(|lease| lease.info.id));
        for &lease in &leases {
            for event in self.get_block(height).effects.to_feed_block(lease).events {
                if let LeaseEvent::RecoveryOffered(offer) = event {
                    self.recoveries.offers.insert(offer.notice.number, offer.reverted_number);
                }
            }
        }
        // A revert that is final at once needs a cause too.
        let is_reverted =
            |info: &&DelegationInfo| info.end.as_ref().is_some_and(|end| end.is_reverted);
        for info in infos.iter().filter(is_reverted) {
            let number = info.assignment.number;
            let mut holders = vec![self.recoveries.get_holder(info.assignment.lease)];
            // `check_recovered` checks that an earlier primary has everything that a client saw.
            let listed = Vec::from_iter(self.get_state().iterate_holders(number));
            holders
                .extend(listed.iter().filter(|&holder| *holder != holders[0]).collect::<Vec<_>>());
            let recovery = OpenRecovery { holders, live_height: height, later_holder: None };
            self.recoveries.open.insert(number, recovery);
        }
        let [previous_holders, live_holders] = [height - 1, height].map(|height| {
            let leases = self.get_state_at(height).iterate_leases();
            BTreeSet::from_iter(leases.map(|lease| self.recoveries.get_holder(lease.info.id)))
        });
        for (number, mut recovery) in std::mem::take(&mut self.recoveries.open) {
            let info = self.find_delegation(number).expect("a reverted delegation is retained");
            let listed = Vec::from_iter(self.get_state().iterate_holders(number));
            // A promotion adds one, which `check_recovered` checks as any other.
            for &holder in &listed {
                if info.terms.has_standby && !recovery.holders.contains(&holder) {
                    recovery.holders.push(holder);
                    recovery.later_holder = Some(holder);
                }
            }
            let has_holder = |recovery: &OpenRecovery, live: &BTreeSet<LeaseId>| {
                recovery.holders.iter().any(|holder| live.contains(holder))
            };
            if has_holder(&recovery, &live_holders) || has_holder(&recovery, &previous_holders) {
                recovery.live_height = height;
            }
            // The registration of a dead process can follow that of its successor.
            let is_dead = |holder: &LeaseId| {
                (self.recoveries.dead_holders.get(holder)).is_some_and(|&successor_lease| {
                    info.assignment.lease < successor_lease || recovery.holders.len() > 1
                })
            };
            let is_all_dead = recovery.holders.iter().all(is_dead);
            if (1..recovery.holders.len()).contains(&listed.len()) {
                assert!(
                    declined.contains(&number) || recovery.holders.iter().any(is_dead),
                    "recovery: that of delegation {number} loses a holder without a cause"
                );
                recovery.holders.retain(|holder| listed.contains(holder));
            }
            let is_live = has_holder(&recovery, &live_holders);
            let timeout_blocks = count_blocks(info.terms.get_recovery_timeout());
            let is_timed_out = !is_live && height >= recovery.live_height + timeout_blocks;
            let is_revoked = self.recoveries.revoked.contains(&number)
                && !self.get_state().get_rules().recovers_revoked_delegations;
            let is_final = is_revoked || is_all_dead;
            let first_holder = self.recoveries.get_holder(info.assignment.lease);
            let is_state_lost = self.recoveries.dead_holders.contains_key(&first_holder)
                && recovery.holders.iter().eq(&recovery.later_holder);
            let counter = match get_continuation(&info).expect("it has reverted") {
                Continuation::Recoverable => {
                    assert!(
                        !is_final,
                        "recovery: delegation {number} is recoverable after a final end"
                    );
                    assert!(!is_timed_out, "recovery: delegation {number} outlasts its timeout");
                    self.recoveries.open.insert(number, recovery);
                    continue;
                }
                &Continuation::Recovered(successor) => {
                    assert!(
                        !is_final
                            && recovery
                                .holders
                                .contains(&self.recoveries.get_holder(successor.lease)),
                        "recovery: delegation {number} is recovered after a final end, or by another process"
                    );
                    self.check_recovered(&info, successor, transactions)
                }
                Continuation::Resumable if is_final => "recovery.closed_as_final",
                Continuation::Resumable if declined.contains(&number) && is_state_lost => {
                    "recovery.declined_by_later_holder"
                }
                Continuation::Resumable if declined.contains(&number) => self.check_decline(&info),
                Continuation::Resumable => {
                    assert!(
                        is_timed_out,
                        "recovery: that of delegation {number} closes without a cause"
                    );
                    self.check_timeout(&info, timeout_blocks);
                    "recovery.timed_out"
                }
                Continuation::Successor(_) => "recovery.closed_by_successor",
                Continuation::Terminal(_) => "recovery.closed_by_abandonment",
            };
            *counters.entry(counter).or_default() += 1;
            if get_continuation(&info) == Some(&Continuation::Resumable)
                && self.get_revealed_sequence(number) > info.committed_sequence
            {
                assert!(
                    !self.recoveries.required.contains(&number),
                    "P6: revoked delegation {number} is not recovered, although nobody used it"
                );
            }
        }
    }

    /// Returns the name of the counter for this kind of recovery.
    fn check_recovered(
        &mut self,
        reverted: &DelegationInfo,
        successor: Assignment,
        transactions: &[(Body, Effect)],
    ) -> &'static str {
        let (number, height) = (reverted.assignment.number, self.get_height());
        let revert = reverted.end.as_ref().expect("it has reverted");
        let query = Query::Records(list_held_keys(self.get_state_at(revert.height), number));
        let [at_revert, at_recovery] = [revert.height, height - 1].map(|height| {
            let records = read_records(self.get_state_at(height), &query);
            (records.values, Vec::from_iter(records.metadata.iter().map(|record| record.version)))
        });
        assert!(
            at_revert == at_recovery,
            "recovery: that of delegation {number} overwrites a write"
        );

        let info = self.find_delegation(successor.number).expect("a successor is retained");
        let end = info.end.as_ref().filter(|end| !end.is_reverted && end.height == height);
        let end = end.expect("recovery: a successor outlasts the block that starts it");
        // Its owner may resume it later in the same block.
        let is_resumed = |next: Assignment| {
            transactions.iter().any(|(_, effect)| matches!(effect, Effect::Resumed(results) if results.contains(&Ok(next))))
        };
        assert!(
            reverted.revoke_height.is_none()
                || end.continuation.get_successor().is_none_or(is_resumed),
            "recovery: revoked delegation {number} locks its records again"
        );
        for slot in &reverted.slots {
            let inherited = info.slots.iter().find(|inherited| inherited.slot == slot.slot);
            assert!(
                inherited.is_some_and(|inherited| inherited.count >= slot.count
                    && inherited.epoch_starts.starts_with(&slot.epoch_starts)),
                "recovery: the successor of delegation {number} lacks {slot:?}"
            );
        }
        self.check_end_cause(&info);
        self.check_final_sequence(number);
        self.record_recovered_successor(number, successor.number);
        match revert.reason {
            EndReason::Revoked => "recovery.after_revoke",
            _ if end.reason == EndReason::Finished => "recovery.of_finish",
            _ => "recovery.after_expiry",
        }
    }

    /// A holder that can reach the ledger again in time loses nothing that a client saw.
    fn check_timeout(&self, info: &DelegationInfo, timeout_blocks: u64) {
        let (number, lease) = (info.assignment.number, info.assignment.lease);
        let start_height = self.get_height().saturating_sub(REGISTRATION_BLOCKS);
        assert!(
            timeout_blocks < REGISTRATION_BLOCKS
                || self.get_revealed_sequence(number) <= info.committed_sequence
                || !self.revokes.is_holder_healthy(lease, start_height),
            "recovery: that of delegation {number} times out although {} is healthy",
            info.executor
        );
    }

    /// A holder has every transaction that a client saw, unless the ledger refuses its state or its
    /// link fails again.
    fn check_decline(&self, info: &DelegationInfo) -> &'static str {
        let number = info.assignment.number;
        let end_height = info.end.as_ref().expect("it has reverted").height;
        let is_suspect = |number| self.refusals.has_refusal_since(number, Height::ZERO);
        let mut offers = self.recoveries.offers.iter().filter(|offer| *offer.1 == number);
        if self.get_revealed_sequence(number) <= info.committed_sequence {
            "recovery.declined_without_loss"
        } else if is_suspect(number) || offers.any(|(&reserved, _)| is_suspect(reserved)) {
            "recovery.declined_after_refusals"
        } else {
            let executor = parse_executor_name(&info.executor);
            assert!(
                self.get_height() > end_height + MIN_STALL_BLOCKS
                    && self.revokes.has_delay_since(executor, self.get_height() - MIN_STALL_BLOCKS),
                "recovery: healthy {} declines delegation {number}, whose state it had",
                info.executor
            );
            "recovery.declined_after_stall"
        }
    }
}

//! Keeps the state of reverted delegations, and commits it when the ledger offers their recovery.
//!
//! A retained state is frozen: no channel, timer or stream refers to it. An offer makes it a row of
//! the table again, under the reserved number, which no client can open. That row gets its base as
//! a promoted one does, and its one checkpoint is final. A delegation that reverted before this
//! executor had loaded it has no state besides that base, and is recovered from it.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_protocol::limits::{FEED_RETENTION_BLOCKS, ITEMS_PER_WRITE};
use leasehold_protocol::wire::CloseReason;
use leasehold_protocol::{
    Body, DelegationNumber, Ending, Error, GroupId, Height, PrimaryTerm, PromotedMember,
    RecoveryOffer, Sequence, Time,
};
use rustc_hash::FxHashMap;

use super::Engine;
use super::ledger::timers::REVOKE_RETRY_BLOCKS;
use super::standby::ReplicaMember;
use super::state::delegation::MemberState;
use super::state::delegations::DelegationIndex;
use super::state::schedule::Urgency;
use super::state::timer::Timer;

/// A lease that this process has given up, or has never learned of, expires within fewer blocks, and
/// its delegations are then offered to the present one.
const MAX_BLOCKS_WITHOUT_OFFER: u64 = FEED_RETENTION_BLOCKS;
/// Each takes a signature and one write.
const MAX_DECLINES_PER_BLOCK: usize = 32;

struct RetainedState {
    term: PrimaryTerm,
    state: MemberState,
    timer: Option<Timer>,
    /// That of a program's failure. The log has a finish, and the ledger knows every other ending.
    failure: Option<Ending>,
    program_error: Option<Box<str>>,
    blocks_without_offer: u64,
}

impl RetainedState {
    fn from_replica(term: PrimaryTerm, ReplicaMember { state, timer, .. }: ReplicaMember) -> Self {
        Self { term, state, timer, failure: None, program_error: None, blocks_without_offer: 0 }
    }
}

#[derive(Default)]
pub(super) struct Recoveries {
    /// By the number of the reverted delegation.
    retained: FxHashMap<DelegationNumber, RetainedState>,
    /// The recoverable ends in the present block. A promotion is preceded by those of its group.
    reverted_numbers: BTreeSet<DelegationNumber>,
    /// The present block has an offer, so the ledger may have more.
    has_new_offer: bool,
    /// The reserved numbers that the feed has yet to close, with the height of their next decline.
    declined: BTreeMap<DelegationNumber, Height>,
    /// This process has neither served a delegation with a greater number, nor failed to load one.
    max_attempted_number: Option<DelegationNumber>,
    /// The offers for the greater numbers while their bases load, by the reserved number.
    loading: BTreeMap<DelegationNumber, Box<RecoveryOffer>>,
}

impl Recoveries {
    pub fn count_retained(&self) -> usize {
        self.retained.len()
    }

    /// Whether no state awaits an offer, and the ledger has included every decline.
    pub fn is_settled(&self) -> bool {
        self.retained.is_empty() && self.declined.is_empty()
    }

    /// The feed shows another primary of `group`, and has delivered every earlier revert. The first
    /// block without an offer then discards the members' states, which would otherwise delay a drain.
    pub fn confirm_handover(&mut self, group: GroupId) {
        for retained in self.retained.values_mut() {
            if retained.term.is_some_and(|(id, _)| id == group) {
                retained.blocks_without_offer = MAX_BLOCKS_WITHOUT_OFFER;
            }
        }
    }

    /// The ledger has ended the offer with the reserved `number`, if that is one.
    pub fn remove_offer(&mut self, number: DelegationNumber) {
        self.declined.remove(&number);
        self.loading.remove(&number);
    }

    pub fn record_revert(&mut self, number: DelegationNumber) {
        self.reverted_numbers.insert(number);
    }

    /// Takes a member that ended before the promotion to `term`. Keeps it if it is recoverable.
    pub fn retain_member(&mut self, term: PrimaryTerm, member: ReplicaMember) {
        let number = member.state.assignment.number;
        if self.reverted_numbers.contains(&number) {
            self.retained.insert(number, RetainedState::from_replica(term, member));
        }
    }

    pub fn record_attempt(&mut self, number: DelegationNumber) {
        self.max_attempted_number = self.max_attempted_number.max(Some(number));
    }

    /// Whether no client can have seen a transaction. In a group, another executor may have served one.
    fn is_unserved(&self, offer: &RecoveryOffer) -> bool {
        offer.term.is_none() && Some(offer.reverted_number) > self.max_attempted_number
    }
}

impl Engine {
    /// Removes a delegation that has reverted or may have, and keeps its state for an offer.
    pub(super) fn retain_delegation(
        &mut self,
        number: DelegationNumber,
        reason: &CloseReason,
        now: Time,
    ) {
        let gate = self
            .delegations
            .find_index(number)
            .and_then(|index| self.delegations[index].get_gate());
        let term = gate
            .and_then(|gate| self.standby.groups.find_term(self.channels.gates[gate.into()].group));
        // A state that the ledger keeps refusing could overwrite committed transactions.
        let is_suspect = self.checkpointer.commits.refusals.has_reached_threshold(number);
        let Some(mut delegation) = self.remove_delegation(number, reason).filter(|_| !is_suspect)
        else {
            return;
        };
        let (number, term) = delegation
            .offer
            .as_ref()
            .map_or((number, term), |offer| (offer.reverted_number, offer.term));
        let ending = delegation.machine.get_ending();
        let retained = RetainedState {
            term,
            timer: delegation.timer,
            failure: ending.filter(|ending| matches!(ending, Ending::ProgramFailed(_))).cloned(),
            program_error: delegation.program_error.take(),
            state: delegation.into_member_state(now),
            blocks_without_offer: 0,
        };
        self.recoveries.retained.insert(number, retained);
    }

    /// Follows the end of the lease, in whose last blocks this executor may have been promoted.
    pub(super) fn retain_replicas(&mut self) {
        self.recoveries.declined.clear();
        self.recoveries.loading.clear();
        for (term, members) in self.standby.replicas.take_members() {
            for (number, member) in members {
                self.recoveries.retained.insert(number, RetainedState::from_replica(term, member));
            }
        }
    }

    /// Handles an offer in the block at `height`.
    pub(super) fn answer_offer(&mut self, height: Height, offer: Box<RecoveryOffer>, now: Time) {
        let (notice, recoveries) = (offer.notice.clone(), &mut self.recoveries);
        recoveries.has_new_offer = true;
        let retained = recoveries.retained.remove(&offer.reverted_number);
        if retained.is_none() && recoveries.is_unserved(&offer) {
            recoveries.loading.insert(notice.number, offer);
            return self.voters.transfers.loader.add_grant(height, notice);
        }
        let retained = retained.filter(|retained| retained.term == offer.term);
        let Some((mut retained, lease)) = retained.zip(self.lease.get_id()) else {
            self.voters.transfers.loader.skip_grant(&notice);
            return self.queue_decline(notice.number);
        };
        self.voters.transfers.loader.add_grant(height, notice.clone());
        retained.state.assignment.number = notice.number;
        retained.state.machine.set_number(notice.number);
        // No client asks for a watermark, so nothing of the base is needed before it has arrived.
        let member = PromotedMember {
            notice,
            committed_sequence: Sequence::ZERO,
            committed_height: height,
            committed_counts: Vec::new(),
            is_revoked: false,
        };
        let state = (retained.state, retained.timer);
        let index = self.delegations.insert_promoted(state, &member, (lease, height), now);
        let delegation = &mut self.delegations[index];
        (delegation.offer, delegation.program_error) = (Some(offer), retained.program_error);
        // Unlike `Moved`, this continues here if no other executor has registered again yet.
        let ending = retained.failure.unwrap_or(Ending::Rebalanced);
        self.delegations.end_delegation(index, ending, Urgency::Final);
        self.finish_recording(member.notice.number, now);
    }

    /// Ends a row that was just loaded, if it is that of an offer. Returns whether it is.
    pub(super) fn accept_loaded_offer(&mut self, index: DelegationIndex) -> bool {
        let number = self.delegations[index].assignment.number;
        let Some(offer) = self.recoveries.loading.remove(&number) else { return false };
        self.delegations[index].offer = Some(offer);
        self.delegations.end_delegation(index, Ending::Rebalanced, Urgency::Final);
        true
    }

    /// As `decline_offers`, for `numbers` that have no row yet.
    pub(super) fn decline_loading_offers(&mut self, numbers: &mut Vec<DelegationNumber>) {
        let offered = numbers.extract_if(.., |number| self.recoveries.loading.contains_key(number));
        for number in Vec::from_iter(offered) {
            self.remove_offered(number);
            self.queue_decline(number);
        }
    }

    /// Declines the offers among `indexes`, which no revoke can end. Returns the other delegations.
    pub(super) fn decline_offers(
        &mut self,
        mut indexes: Vec<DelegationIndex>,
    ) -> Vec<DelegationIndex> {
        let offered = indexes.extract_if(.., |index| self.delegations[*index].offer.is_some());
        let numbers =
            Vec::from_iter(offered.map(|index| self.delegations[index].assignment.number));
        for number in numbers {
            self.remove_offered(number);
            self.queue_decline(number);
        }
        indexes
    }

    pub(super) fn remove_offered(&mut self, number: DelegationNumber) {
        self.recoveries.remove_offer(number);
        self.remove_delegation(number, &CloseReason::Error(Error::StaleDelegation(number)));
    }

    fn queue_decline(&mut self, number: DelegationNumber) {
        self.counters.declined_recoveries += 1;
        self.recoveries.declined.insert(number, Height::ZERO);
    }

    /// Follows each block.
    pub(super) fn discard_unoffered(&mut self) {
        self.recoveries.reverted_numbers.clear();
        if !std::mem::take(&mut self.recoveries.has_new_offer) {
            self.recoveries.retained.retain(|_, retained| {
                retained.blocks_without_offer += 1;
                retained.blocks_without_offer <= MAX_BLOCKS_WITHOUT_OFFER
            });
            self.recoveries.retained.shrink_to_fit();
        }
    }

    /// Follows the block at `height`, unless the feed has a later one.
    pub(super) fn send_declines(&mut self, height: Height) {
        let Some(lease) = self.lease.get_id() else { return };
        let max_length =
            self.delegations.get_budget().max_delegations_per_write.min(ITEMS_PER_WRITE) as usize;
        let mut due_numbers = Vec::new();
        let due = self
            .recoveries
            .declined
            .iter_mut()
            .filter(|(_, retry_height)| **retry_height <= height);
        for (&number, retry_height) in due.take(MAX_DECLINES_PER_BLOCK * max_length) {
            *retry_height = height + REVOKE_RETRY_BLOCKS;
            due_numbers.push(number);
        }
        for numbers in due_numbers.chunks(max_length) {
            tracing::warn!(?numbers, "cannot recover these delegations; declining their offers");
            self.relay_transaction(
                Body::DeclineRecoveries { lease, numbers: numbers.into() },
                height,
            );
        }
    }
}

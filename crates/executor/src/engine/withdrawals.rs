//! Withdraws an automatic revoke whose writers return before its deadline.
//!
//! A revoked delegation applies nothing until the feed shows the withdrawal, so the deadline stays
//! safe. It stops as for a move: the ledger ends a revoked delegation whatever its final checkpoint
//! says, and moves one whose withdrawal came first.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::limits::{BLOCK_TIME, DEFAULT_LEASE_TTL_BLOCKS};
use leasehold_protocol::{
    Body, Budget, DelegationNumber, Ending, Height, NumberSelection, PrincipalId, RevokeWithdrawal,
    Time, WRITER_SILENCE_TIMEOUT,
};

use super::Engine;
use super::ledger::timers::REVOKE_RETRY_BLOCKS;
use super::requests::reads::retry_deferred_reads;
use super::revoke_ranges::{count_list_writes, get_max_list_length, split_into_ranges};
use super::state::delegations::DelegationIndex;
use super::state::schedule::Urgency;

/// A writer has returned if it was heard more recently. Any revoke follows a longer silence.
pub(super) const MAX_CONTACT_AGE: Duration = WRITER_SILENCE_TIMEOUT.checked_div(2).unwrap();
/// A withdrawal that the feed has not shown after this many blocks is repeated.
const RETRY_BLOCKS: u64 = 2;
/// Below the default budget, a more expensive withdrawal waits for the other writers of its owner,
/// because it has to name either the returned or the silent ones.
const MAX_PROMPT_WRITES: usize = 4;
/// It waits until this many blocks after the revoke, which leaves time for two repetitions.
/// It waits no longer if blocks are slow, because the deadline does not either.
const MAX_DELAY_BLOCKS: u64 = DEFAULT_LEASE_TTL_BLOCKS - 3 * RETRY_BLOCKS;

struct AutomaticRevoke {
    height: Height,
    arrival_time: Time,
    /// The heights of the first and of the last request to withdraw it.
    requests: Option<(Height, Height)>,
}

/// The pending ones of this lease's delegations, whether those are served or not.
#[derive(Default)]
pub(super) struct AutomaticRevokes {
    revokes: BTreeMap<DelegationNumber, AutomaticRevoke>,
    /// A delegation has continued since the last check.
    has_deferred_reads: bool,
}

impl AutomaticRevokes {
    pub fn insert_revoke(&mut self, number: DelegationNumber, height: Height, now: Time) {
        self.revokes.insert(number, AutomaticRevoke { height, arrival_time: now, requests: None });
    }

    pub fn remove_revoke(&mut self, number: DelegationNumber) {
        self.revokes.remove(&number);
    }
}

/// One owner's revokes.
#[derive(Default)]
struct Batch {
    /// Whether to withdraw each. It lacks those whose withdrawal is on its way.
    selection: BTreeMap<DelegationNumber, bool>,
    /// A selected revoke is too near its deadline to wait.
    is_urgent: bool,
}

impl Batch {
    /// Returns nothing while a later withdrawal may be much cheaper.
    fn list_due_selections(&self, budget: &Budget) -> Vec<NumberSelection> {
        let (ranges, singles) = split_into_ranges(&self.selection, budget);
        let lists = singles.chunks(get_max_list_length(budget));
        let selections: Vec<_> = (ranges.into_iter().map(NumberSelection::Range))
            .chain(lists.map(|list| NumberSelection::List(list.into())))
            .collect();
        let counts = selections.iter().map(NumberSelection::count_named);
        let is_delayed = budget.has_slow_lists()
            && counts.map(|count| count_list_writes(budget, count)).sum::<usize>()
                > MAX_PROMPT_WRITES
            && !self.is_urgent;
        if is_delayed { Vec::new() } else { selections }
    }
}

impl Engine {
    /// Handles a revoke in the block at `height`, which is automatic if `automatic_revokes` has it.
    pub(super) fn start_revocation(&mut self, number: DelegationNumber, height: Height) {
        let is_automatic = self.automatic_revokes.revokes.contains_key(&number);
        self.hand_backs.insert_revoke(number, height, is_automatic);
        let has_additions = self.voters.transfers.loader.mark_revoked(number);
        self.standby.groups.lost.record_revoke(number);
        self.unreachable.remove_report(number);
        if let Some(index) = self.delegations.find_index(number) {
            self.stop_revoked(index);
            if !has_additions {
                self.delegations[index].require_revoke();
            }
        }
    }

    pub(super) fn stop_revoked(&mut self, index: DelegationIndex) {
        match self.automatic_revokes.revokes.get(&self.delegations[index].assignment.number) {
            Some(_) => self.delegations.suspend_delegation(index),
            None => self.delegations.end_delegation(index, Ending::Revoked, Urgency::Revoked),
        }
    }

    /// Handles a withdrawal in the block at `height`. It may be one that this executor no longer wants.
    pub(super) fn complete_withdrawal(&mut self, height: Height, number: DelegationNumber) {
        self.automatic_revokes.remove_revoke(number);
        self.hand_backs.remove_revoke(number);
        self.voters.transfers.loader.clear_revoked(number);
        self.standby.groups.lost.record_withdrawal(number, height);
        if let Some(index) = self.delegations.find_index(number) {
            self.delegations.continue_delegation(index);
            // The ledger has ignored its reports since the revoke, and the next may be seconds away.
            self.unreachable.add_report(number);
            self.automatic_revokes.has_deferred_reads = true;
            self.counters.withdrawn_revokes += 1;
        }
    }

    pub(super) fn withdraw_revokes(&mut self, now: Time) {
        if std::mem::take(&mut self.automatic_revokes.has_deferred_reads) {
            retry_deferred_reads(&mut self.channels.connections, &self.delegations);
        }
        let (Some(lease), height) = (self.lease.get_id(), self.feed.get_height()) else { return };
        let budget = self.delegations.get_budget();
        for (owner, batch) in self.select_withdrawals(height, now) {
            let selections = batch.list_due_selections(&budget);
            if selections.is_empty() {
                continue;
            }
            let mut count = 0;
            for (number, _) in batch.selection.iter().filter(|(_, is_selected)| **is_selected) {
                self.automatic_revokes.revokes.entry(*number).and_modify(|revoke| {
                    revoke.requests.get_or_insert((height, height)).1 = height;
                });
                count += 1;
            }
            tracing::info!(%owner, count, "writers have returned; withdrawing their revokes");
            for selection in selections {
                let withdrawal = RevokeWithdrawal { lease, owner, height, selection };
                self.relay_transaction(Body::WithdrawRevokes(withdrawal), height);
            }
        }
    }

    /// Also postpones the final checkpoint of each delegation whose writers have returned, unless its
    /// withdrawal is overdue.
    fn select_withdrawals(&mut self, height: Height, now: Time) -> BTreeMap<PrincipalId, Batch> {
        let Self { automatic_revokes, delegations, channels, voters, standby, .. } = self;
        let (mut batches, mut unserved) = (BTreeMap::<PrincipalId, Batch>::new(), Vec::new());
        automatic_revokes.revokes.retain(|&number, revoke| {
            let Some(index) = delegations.find_index(number) else {
                // The feed may have reported the revoke after the delegation had left.
                let is_present = voters.transfers.loader.is_loading(number)
                    || standby.groups.lost.contains(number);
                unserved.extend(is_present.then_some(number));
                return is_present;
            };
            let delegation = &delegations[index];
            let (owner, contact) = (delegation.owner, channels.poll_confirmed_contact(delegation));
            let has_returned = !delegation.is_revoke_required
                && contact.is_some_and(|time| now - time < MAX_CONTACT_AGE);
            let is_overdue =
                revoke.requests.is_some_and(|(first, _)| height >= first + REVOKE_RETRY_BLOCKS);
            delegations.schedule.set_held(index, has_returned && !is_overdue);
            if revoke.requests.is_none_or(|(_, last)| height >= last + RETRY_BLOCKS) {
                let batch = batches.entry(owner).or_default();
                batch.selection.insert(number, has_returned);
                batch.is_urgent |= has_returned
                    && (height >= revoke.height + MAX_DELAY_BLOCKS
                        || now - revoke.arrival_time >= BLOCK_TIME * MAX_DELAY_BLOCKS as u32);
            }
            true
        });
        // The owner of a delegation that is not served is unknown.
        for batch in batches.values_mut() {
            batch.selection.extend(unserved.iter().map(|&number| (number, false)));
        }
        batches
    }
}

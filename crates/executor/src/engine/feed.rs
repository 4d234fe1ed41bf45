//! Applies the lease's events, in order and in slices.

use std::collections::VecDeque;

use leasehold_protocol::wire::CloseReason;
use leasehold_protocol::{
    DelegationNumber, Ending, FeedBlock, Grant, Height, LeaseEvent, PrincipalId, PublicKey, Terms,
    Time,
};

use super::Engine;
use super::delegation::{Delegation, DelegationIndex};
use super::packer::count_milliwrites;
use super::schedule::Urgency;

/// The work of one call, in bytes of granted records.
const SLICE_BYTES: usize = 192 * 1024;
/// What an event and a committed checkpoint count toward a slice.
const EVENT_BYTES: usize = 512;
const CHECKPOINT_BYTES: usize = 2048;

#[derive(Default)]
pub(super) struct Feed {
    /// The last block whose events have all been applied.
    pub height: Height,
    /// Received blocks, from `height + 1` on, with their remaining events.
    blocks: VecDeque<(Height, std::vec::IntoIter<LeaseEvent>)>,
}

impl Feed {
    pub fn new(height: Height) -> Self {
        Self { height, blocks: VecDeque::new() }
    }

    pub fn push_block(&mut self, block: FeedBlock) {
        self.blocks.push_back((block.height, block.events.into_iter()));
    }

    pub fn has_pending_blocks(&self) -> bool {
        !self.blocks.is_empty()
    }
}

impl Engine {
    pub(super) fn process_feed(&mut self, now: Time) {
        let mut work_bytes = 0;
        while work_bytes < SLICE_BYTES
            && let Some((height, events)) = self.feed.blocks.front_mut()
        {
            let height = *height;
            match events.next() {
                Some(event) => work_bytes += EVENT_BYTES + self.apply_event(height, event),
                None => {
                    self.feed.blocks.pop_front();
                    self.complete_block(height, now);
                }
            }
        }
    }

    /// Returns the work in bytes.
    fn apply_event(&mut self, height: Height, event: LeaseEvent) -> usize {
        match event {
            LeaseEvent::Granted(grant) => return self.add_delegation(grant),
            LeaseEvent::Committed { id, expiry_height, failures } => {
                return CHECKPOINT_BYTES
                    * self.confirm_commit(id, height, expiry_height, &failures);
            }
            LeaseEvent::OwnerKeys { owner, keys } => self.set_owner_keys(owner, keys),
            LeaseEvent::TermsChanged { number, terms } => self.set_terms(number, terms),
            LeaseEvent::Revoked(number) => {
                if let Some(&index) = self.delegation_indexes.get(&number) {
                    self.end_delegation(index, Ending::Revoked, Urgency::Revoked);
                }
            }
            LeaseEvent::Ended { number, end } => {
                if let Some(&index) = self.delegation_indexes.get(&number) {
                    self.counters.reverted_delegations += u64::from(end.is_reverted);
                    self.remove_delegation(index, &CloseReason::Ended(end));
                }
            }
            LeaseEvent::LeaseExpired => self.abandon_lease(),
            LeaseEvent::Allowances(_) => {}
        }
        0
    }

    fn complete_block(&mut self, height: Height, now: Time) {
        self.feed.height = height;
        self.release_expired_commits();
        while let Some(&(end_height, index)) = self.end_heights.first()
            && end_height <= height
        {
            self.end_heights.pop_first();
            self.end_delegation(index, Ending::TimedOut, Urgency::Final);
        }
        if self.min_token_height < height {
            self.recheck_all_tokens(|token| token.get_last_height() < height);
        }
        self.retry_deferred_opens();
        // While the feed catches up, a renewal would name a height that is already old.
        if !self.feed.has_pending_blocks() {
            self.resend_commits(false);
            let has_demand = self.report_demand(now);
            self.schedule_renewal(has_demand, now);
            self.maintain_lease(now);
        }
    }

    /// Returns the size of the delegation's values.
    fn add_delegation(&mut self, grant: Grant) -> usize {
        let (number, terms) = (grant.assignment.number, grant.terms);
        let value_bytes = grant.records.get_value_bytes();
        let index = self.delegations.insert(Delegation::new(grant));
        self.delegation_indexes.insert(number, index);
        self.end_heights.insert((terms.end_height, index));
        // Until its first checkpoint, a delegation is expected to rewrite every byte.
        let milliwrites = count_milliwrites(&self.parameters.budget, value_bytes as u32, 1);
        self.schedule.insert(index, &terms, milliwrites);
        if self.is_draining {
            self.request_move(index);
        }
        value_bytes
    }

    pub(super) fn remove_delegation(&mut self, index: DelegationIndex, reason: &CloseReason) {
        for address in std::mem::take(&mut self.delegations[index].channels) {
            self.close_channel(address, reason.clone());
        }
        let delegation = self.delegations.remove(index);
        self.delegation_indexes.remove(&delegation.assignment.number);
        self.end_heights.remove(&(delegation.terms.end_height, index));
        self.schedule.remove(index);
    }

    fn set_owner_keys(&mut self, owner: PrincipalId, keys: Vec<PublicKey>) {
        let mut withdrawn = self.owner_keys.insert(owner, keys).unwrap_or_default();
        withdrawn.retain(|key| !self.owner_keys[&owner].contains(key));
        if !withdrawn.is_empty() {
            self.recheck_all_tokens(|token| withdrawn.contains(token.get_signer()));
        }
    }

    fn set_terms(&mut self, number: DelegationNumber, terms: Terms) {
        let Some(&index) = self.delegation_indexes.get(&number) else { return };
        let previous = std::mem::replace(&mut self.delegations[index].terms, terms);
        if self.end_heights.remove(&(previous.end_height, index)) {
            self.end_heights.insert((terms.end_height, index));
        }
        self.schedule.set_terms(index, &terms);
        self.recheck_tokens(index);
    }
}

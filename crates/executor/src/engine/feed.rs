//! Applies the lease's events, in order and in slices.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::wire::CloseReason;
use leasehold_protocol::{
    DelegationNumber, Ending, FeedBlock, Height, LeaseEvent, PrincipalId, PublicKey, Terms, Time,
    count_grant_bytes,
};

use super::Engine;
use super::delegation::{Delegation, DelegationIndex};
use super::loader::Loaded;
use super::packer::count_milliwrites;
use super::schedule::Urgency;

/// The work of one call, in bytes of granted records.
const SLICE_BYTES: usize = 192 * 1024;
/// What an event and a committed checkpoint count toward a slice.
const EVENT_BYTES: usize = 512;
const CHECKPOINT_BYTES: usize = 2048;

/// A drain ends within the 30 s that service managers commonly allow. After these 20 s its
/// remaining delegations move at once, and wait on their new executors until they are loaded.
const MAX_PACED_DRAIN_BLOCKS: u64 = 50;
/// Each retry handles all deferred opens, so it is not repeated for every loaded delegation.
const OPEN_RETRY_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Feed {
    /// The last block whose events have all been applied.
    pub height: Height,
    /// Received blocks, from `height + 1` on, with their remaining events.
    blocks: VecDeque<(Height, std::vec::IntoIter<LeaseEvent>)>,
    /// That of the last received block.
    move_bytes: u64,
    drain_height: Option<Height>,
    retry_opens_at: Time,
}

impl Feed {
    pub fn new(height: Height) -> Self {
        Self { height, ..Self::default() }
    }

    pub fn push_block(&mut self, block: FeedBlock) {
        self.move_bytes = block.move_bytes;
        self.blocks.push_back((block.height, block.events.into_iter()));
    }

    pub fn start_drain(&mut self) {
        self.drain_height.get_or_insert(self.height);
    }

    /// Returns the bytes of grants that may be on their way from this executor to others.
    pub fn get_move_bytes(&self) -> u64 {
        let is_paced = |start| self.height < start + MAX_PACED_DRAIN_BLOCKS;
        if self.drain_height.is_some_and(is_paced) { self.move_bytes } else { u64::MAX }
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
            LeaseEvent::Granted(notice) => self.voters.loader.add_grant(height, notice),
            LeaseEvent::Committed { id, expiry_height, failures } => {
                return CHECKPOINT_BYTES
                    * self.confirm_commit(id, height, expiry_height, &failures);
            }
            LeaseEvent::OwnerKeys { owner, keys } => self.set_owner_keys(owner, keys),
            LeaseEvent::TermsChanged { number, terms } => self.set_terms(number, terms),
            LeaseEvent::Revoked(number) => {
                self.voters.loader.mark_revoked(number);
                if let Some(&index) = self.delegation_indexes.get(&number) {
                    self.end_delegation(index, Ending::Revoked, Urgency::Revoked);
                }
            }
            LeaseEvent::Ended { number, end } => {
                self.voters.loader.cancel_load(number);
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
        self.release_expired_commits(now);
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
        self.voters.loader.retry_failed_loads();
        self.voters.continue_transfers(now);
        // While the feed catches up, a renewal would name a height that is already old.
        if !self.feed.has_pending_blocks() {
            self.request_moves();
            self.resend_commits(false, now);
            let has_demand = self.report_demand(now);
            self.schedule_renewal(has_demand, now);
            self.maintain_lease(now);
        }
    }

    pub(super) fn add_loaded_delegations(&mut self, now: Time) {
        if !self.voters.loader.has_completed_loads() {
            return;
        }
        let mut work_bytes = 0;
        while work_bytes < SLICE_BYTES
            && let Some(loaded) = self.voters.loader.poll_loaded()
        {
            work_bytes += EVENT_BYTES + self.add_delegation(loaded);
        }
        self.voters.continue_transfers(now);
        if self.voters.loader.count_loads() == 0 || now >= self.feed.retry_opens_at {
            self.feed.retry_opens_at = now + OPEN_RETRY_PERIOD;
            self.retry_deferred_opens();
        }
    }

    /// Starts as many moves as the other executors can load. The rest keep serving meanwhile.
    pub(super) fn request_moves(&mut self) {
        if !self.is_draining {
            return;
        }
        let (ending, serving): (Vec<_>, Vec<_>) = (self.delegations.iter())
            .map(|(index, it)| (index, count_grant_bytes(&it.keys, it.get_value_bytes())))
            .partition(|(index, _)| self.schedule.is_ending(*index));
        let mut moving_bytes: u64 = ending.iter().map(|(_, bytes)| u64::from(*bytes)).sum();
        for (index, byte_count) in serving {
            if moving_bytes < self.feed.get_move_bytes() {
                moving_bytes += u64::from(byte_count);
                self.request_move(index);
            }
        }
    }

    /// Returns the size of the delegation's values.
    fn add_delegation(&mut self, Loaded { grant, terms, is_revoked }: Loaded) -> usize {
        let number = grant.assignment.number;
        let value_bytes = grant.records.get_value_bytes();
        let index = self.delegations.insert(Delegation::new(grant, terms));
        self.delegation_indexes.insert(number, index);
        self.end_heights.insert((terms.end_height, index));
        // Until its first checkpoint, a delegation is expected to rewrite every byte.
        let milliwrites = count_milliwrites(&self.parameters.budget, value_bytes as u32, 1);
        self.schedule.insert(index, &terms, milliwrites);
        if is_revoked {
            self.end_delegation(index, Ending::Revoked, Urgency::Revoked);
        } else if terms.end_height <= self.feed.height {
            self.end_delegation(index, Ending::TimedOut, Urgency::Final);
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
        self.voters.loader.set_terms(number, terms);
        let Some(&index) = self.delegation_indexes.get(&number) else { return };
        let previous = std::mem::replace(&mut self.delegations[index].terms, terms);
        if self.end_heights.remove(&(previous.end_height, index)) {
            self.end_heights.insert((terms.end_height, index));
        }
        self.schedule.set_terms(index, &terms);
        self.recheck_tokens(index);
    }
}

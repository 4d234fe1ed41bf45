//! A handle's claim on its writer slot, across connections and successors.

use leasehold_protocol::wire::{FenceCondition, SlotClaim, SlotGrant};
use leasehold_protocol::{DelegationInfo, HolderRank, SlotIndex, Time};

pub(super) struct SlotHolder {
    /// `None` for an observer.
    slot: Option<SlotIndex>,
    holder_id: u64,
    attempt: u32,
    rank: Option<HolderRank>,
    /// The slot epoch on the current delegation, once it is granted.
    epoch: Option<u32>,
    /// Until then, the first open fences no holder that is connected.
    vacancy_deadline: Time,
    /// That of the holder whom the first open fences.
    pub previous_holder_tag: u32,
}

/// How a grant relates to the handle's earlier channels on the same delegation.
pub(super) enum EpochRelation {
    First,
    Continued,
    /// Another holder had the slot in between.
    Interrupted,
}

/// The handle's transactions in a committed checkpoint.
#[derive(Clone, Copy, Default)]
pub(super) struct CommittedCount {
    pub slot_count: u64,
    /// A later epoch has begun, so no further transaction of the handle can commit.
    pub is_final: bool,
}

impl SlotHolder {
    pub fn new(slot: Option<SlotIndex>, holder_id: u64, vacancy_deadline: Time) -> Self {
        Self {
            slot,
            holder_id,
            attempt: 0,
            rank: None,
            epoch: None,
            vacancy_deadline,
            previous_holder_tag: 0,
        }
    }

    pub fn is_writer(&self) -> bool {
        self.slot.is_some()
    }

    pub fn get_index(&self) -> Option<SlotIndex> {
        self.slot
    }

    pub fn get_fence_condition(&self, now: Time) -> FenceCondition {
        let (needs_vacancy, holder_tag) = (now < self.vacancy_deadline, self.previous_holder_tag);
        self.rank.map_or(FenceCondition { needs_vacancy, holder_tag }, |_| Default::default())
    }

    pub fn start_attempt(&mut self) -> Option<SlotClaim> {
        self.attempt += 1;
        let Self { holder_id, attempt, rank, .. } = *self;
        self.slot.map(|slot| SlotClaim { slot, holder_id, attempt, rank })
    }

    /// The executor has no record of a refused open.
    pub fn cancel_attempt(&mut self) {
        self.attempt -= 1;
    }

    pub fn accept_grant(&mut self, grant: &SlotGrant) -> EpochRelation {
        match self.epoch {
            None => {
                (self.epoch, self.rank) = (Some(grant.epoch), Some(grant.rank));
                EpochRelation::First
            }
            Some(epoch) if epoch == grant.epoch => EpochRelation::Continued,
            Some(_) => EpochRelation::Interrupted,
        }
    }

    /// The rank stays, because it orders holders across successors.
    pub fn leave_delegation(&mut self) {
        (self.epoch, self.attempt) = (None, 0);
    }

    pub fn get_committed_count(&self, info: &DelegationInfo) -> CommittedCount {
        let state = info.slots.iter().find(|state| Some(state.slot) == self.slot);
        state.zip(self.epoch).map_or_else(CommittedCount::default, |(state, epoch)| {
            CommittedCount {
                slot_count: state.get_epoch_end(epoch).unwrap_or(0),
                is_final: state.epoch_starts.len() > epoch as usize + 1,
            }
        })
    }
}

//! A delegation's writer slots: who holds each, and how many of its transactions were applied.

use leasehold_protocol::limits::{MAX_SLOT_EPOCHS, MAX_SLOTS};
use leasehold_protocol::wire::{SlotClaim, SlotGrant};
use leasehold_protocol::{
    Assignment, DelegationNumber, Error, HolderRank, Origin, Sequence, SlotIndex, SlotState,
    SlotUpdate, check_limit,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The last slot epochs of a delegation, of which a token's slot gets `MIN_EPOCHS_PER_SLOT` at most.
const RESERVED_EPOCHS: usize = 256;
const MIN_EPOCHS_PER_SLOT: usize = 2;

/// A slot's position among those that its delegation has used. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotPosition(u8);

impl From<SlotPosition> for usize {
    #[inline]
    fn from(position: SlotPosition) -> Self {
        position.0.into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    count: u64,
    last_sequence: Sequence,
    index: SlotIndex,
    rank: HolderRank,
    epochs: Vec<Epoch>,
    /// The greatest `SlotClaim::attempt` of the last epoch's holder.
    attempt: u32,
    /// No client needs to know where the last epoch ends, so the next explicit open continues it.
    is_released: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Epoch {
    start_count: u64,
    holder_id: u64,
}

/// How much of a slot's history a checkpoint includes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotProgress {
    pub count: u64,
    pub epoch_count: usize,
    /// That of the latest holder, which can commit before its epoch.
    pub rank: Option<HolderRank>,
}

impl Slot {
    fn new(index: SlotIndex, rank: HolderRank, last_sequence: Sequence) -> Self {
        let epochs = Vec::new();
        Self { count: 0, last_sequence, index, rank, epochs, attempt: 0, is_released: false }
    }

    pub fn get_index(&self) -> SlotIndex {
        self.index
    }

    /// Returns the number of the slot's last applied transaction.
    #[inline]
    pub fn get_count(&self) -> u64 {
        self.count
    }

    pub fn is_held_by(&self, holder_id: u64) -> bool {
        self.epochs.last().is_some_and(|epoch| epoch.holder_id == holder_id)
    }

    /// Returns what identifies the holder to the open that fences it, without revealing its ID.
    /// Returns `None` if the slot has had no holder in this delegation.
    pub fn get_holder_tag(&self) -> Option<u32> {
        let holder_id = self.epochs.last()?.holder_id;
        (holder_id != 0).then(|| (holder_id as u32).max(1))
    }

    /// Whether `claim` needs no new epoch.
    pub fn is_continued_by(&self, claim: &SlotClaim) -> bool {
        self.is_held_by(claim.holder_id) || (self.is_released && claim.rank.is_none())
    }

    /// Whether a successor of the checkpoint with `committed` could admit a holder that the present
    /// one has fenced. Only the first holder in a lineage's first delegation fences nobody: the
    /// holder of a reverted predecessor may be in no checkpoint.
    pub fn has_uncommitted_fence(&self, committed: SlotProgress, assignment: &Assignment) -> bool {
        self.rank.delegation == assignment.number
            && self.rank != HolderRank { delegation: assignment.origin, epoch: 0 }
            && committed.rank < Some(self.rank)
    }

    pub fn get_progress(&self) -> SlotProgress {
        SlotProgress { count: self.count, epoch_count: self.epochs.len(), rank: Some(self.rank) }
    }

    /// Returns what a checkpoint must say about this slot, if it changed since `base`.
    pub fn compute_update(&self, base: SlotProgress) -> Option<SlotUpdate> {
        let new_epochs = &self.epochs[base.epoch_count..];
        (self.count != base.count || !new_epochs.is_empty()).then(|| SlotUpdate {
            slot: self.index,
            count: self.count,
            new_epochs: (!new_epochs.is_empty())
                .then(|| (new_epochs.iter().map(|epoch| epoch.start_count).collect(), self.rank)),
        })
    }
}

/// In the order of their first use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slots(SmallVec<[Slot; 1]>);

impl Slots {
    /// `committed` are the ledger's slots at `sequence`. It does not know their holders.
    pub fn new(committed: &[SlotState], sequence: Sequence) -> Self {
        let create_epoch = |&start_count: &u64| Epoch { start_count, holder_id: 0 };
        let create_slot = |state: &SlotState| Slot {
            count: state.count,
            epochs: state.epoch_starts.iter().map(create_epoch).collect(),
            ..Slot::new(state.slot, state.rank, sequence)
        };
        Self(committed.iter().map(create_slot).collect())
    }

    #[inline]
    pub fn as_slice(&self) -> &[Slot] {
        &self.0
    }

    pub fn find_position(&self, index: SlotIndex) -> Option<SlotPosition> {
        let position = self.0.iter().position(|slot| slot.index == index)?;
        Some(SlotPosition(position as u8))
    }

    /// Counts the slot's next transaction, and returns its origin.
    #[inline]
    pub fn count_transaction(&mut self, position: SlotPosition, sequence: Sequence) -> Origin {
        let slot = &mut self.0[usize::from(position)];
        slot.count += 1;
        slot.last_sequence = sequence;
        Origin::Slot { slot: slot.index, number: slot.count }
    }

    pub fn claim_slot(
        &mut self,
        claim: &SlotClaim,
        delegation: DelegationNumber,
        sequence: Sequence,
    ) -> Result<(SlotPosition, SlotGrant), Error> {
        check_limit("the slot index", claim.slot.into(), MAX_SLOTS - 1)?;
        let existing = self.find_position(claim.slot).map(usize::from);
        let epochs = existing.map_or(&[][..], |position| &self.0[position].epochs);
        let held_epoch = epochs.iter().rposition(|epoch| epoch.holder_id == claim.holder_id);
        let position = match existing.zip(held_epoch) {
            Some((_, epoch)) if epoch + 1 < epochs.len() => return Err(Error::Displaced),
            Some((position, _)) if claim.attempt <= self.0[position].attempt => {
                return Err(Error::Invalid(format!(
                    "open attempt {} is not after attempt {}",
                    claim.attempt, self.0[position].attempt
                )));
            }
            Some((position, _)) => position,
            None => match existing.filter(|&position| self.0[position].is_released) {
                Some(position) if claim.rank.is_none() => position,
                _ => self.start_epoch(existing, claim, delegation, sequence)?,
            },
        };
        let slot = &mut self.0[position];
        (slot.attempt, slot.is_released) = (claim.attempt, false);
        slot.epochs.last_mut().expect("the slot has an epoch").holder_id = claim.holder_id;
        let grant = SlotGrant {
            epoch: slot.epochs.len() as u32 - 1,
            rank: slot.rank,
            count: slot.count,
            last_sequence: slot.last_sequence,
        };
        Ok((SlotPosition(position as u8), grant))
    }

    /// Only a holder's first open is released. An earlier one could still arrive, and would look
    /// like a new holder's. The next holder inherits the rank, so that must be of this delegation.
    pub fn release_slot(&mut self, position: SlotPosition, delegation: DelegationNumber) {
        let slot = &mut self.0[usize::from(position)];
        slot.is_released = slot.attempt == 1 && slot.rank.delegation == delegation;
    }

    pub fn check_epoch_reserve(
        &self,
        claim: &SlotClaim,
        earlier_count: usize,
    ) -> Result<(), Error> {
        let Some(slot) = self.0.iter().find(|slot| slot.index == claim.slot) else {
            return Ok(());
        };
        // A holder that was displaced must still be told so.
        let is_displaced = claim.rank.is_some_and(|rank| rank < slot.rank);
        let has_reserve = slot.epochs.len() < earlier_count + MIN_EPOCHS_PER_SLOT;
        if slot.is_continued_by(claim) || is_displaced || has_reserve {
            return Ok(());
        }
        let limit = MAX_SLOT_EPOCHS - RESERVED_EPOCHS;
        check_limit("the number of slot epochs for a token", self.count_epochs() + 1, limit)
    }

    fn count_epochs(&self) -> usize {
        self.0.iter().map(|slot| slot.epochs.len()).sum()
    }

    fn start_epoch(
        &mut self,
        existing: Option<usize>,
        claim: &SlotClaim,
        delegation: DelegationNumber,
        sequence: Sequence,
    ) -> Result<usize, Error> {
        let slot = existing.map(|position| &self.0[position]);
        let epoch = slot.map_or(0, |slot| slot.epochs.len() as u32);
        let explicit_rank = HolderRank { delegation, epoch };
        let rank = match claim.rank {
            None => explicit_rank,
            Some(rank) if rank >= explicit_rank => {
                return Err(Error::Invalid(format!("no holder was given {rank:?}")));
            }
            Some(rank) if slot.is_some_and(|slot| slot.rank > rank) => {
                return Err(Error::Displaced);
            }
            Some(rank) => rank,
        };
        check_limit("the number of slot epochs", self.count_epochs() + 1, MAX_SLOT_EPOCHS)?;
        let position = existing.unwrap_or_else(|| {
            self.0.push(Slot::new(claim.slot, rank, sequence));
            self.0.len() - 1
        });
        let slot = &mut self.0[position];
        slot.rank = rank;
        slot.epochs.push(Epoch { start_count: slot.count, holder_id: claim.holder_id });
        Ok(position)
    }
}

//! One delegation: its applied state, its writer slots and its committed state.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::limits::{MAX_SLOT_EPOCHS, MAX_SLOTS};
use leasehold_protocol::wire::{ChannelId, SlotClaim, SlotGrant, Snapshot, Watermark};
use leasehold_protocol::{
    Assignment, Checkpoint, Constraints, DeltaEncoder, Ending, Error, Grant, Height, HolderRank,
    KeyList, PrefetchCursor, PrincipalId, RecordIndex, RecordSet, Sequence, SlotIndex, SlotUpdate,
    Terms, Transition, apply_delta_in_place, apply_overwrites, check_limit, prefetch_address,
    prefetch_memory, truncate_checksum,
};
use smallvec::SmallVec;

use super::connection::ConnectionId;
use super::version::CompactVersion;

/// A delegation's position in the engine's tables. Reused after the delegation ends.
pub(super) type DelegationIndex = usize;

/// A short patch takes about 16 bytes of a request and touches one cache line, so a buffer of up to
/// this many bytes per request byte has about half of its lines touched.
const PREFETCH_RATIO: usize = 8;
/// The last slot epochs of a delegation, of which a token's slot gets `MIN_EPOCHS_PER_SLOT` at most.
const RESERVED_EPOCHS: usize = 256;
const MIN_EPOCHS_PER_SLOT: usize = 2;
/// The hardware's prefetcher keeps up with a scan of a larger buffer.
const MAX_PREFETCH_BYTES: usize = 16 * 1024;
const MAX_PREFETCH_SLOTS: usize = 8;
/// The cost of a snapshot without records, in bytes of other work.
const SNAPSHOT_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ChannelAddress {
    pub connection: ConnectionId,
    pub channel: ChannelId,
}

pub(super) struct Slot {
    pub count: u64,
    last_sequence: Sequence,
    slot: SlotIndex,
    rank: HolderRank,
    epochs: Vec<Epoch>,
    /// The greatest `SlotClaim::attempt` of the last epoch's holder.
    attempt: u32,
    /// No client needs to know where the last epoch ends, so the next explicit open continues it.
    is_released: bool,
    committed: SlotProgress,
}

struct Epoch {
    start_count: u64,
    holder_id: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct SlotProgress {
    count: u64,
    epoch_count: usize,
}

impl Slot {
    fn new(slot: SlotIndex, rank: HolderRank, last_sequence: Sequence) -> Self {
        Self {
            count: 0,
            last_sequence,
            slot,
            rank,
            epochs: Vec::new(),
            attempt: 0,
            is_released: false,
            committed: SlotProgress::default(),
        }
    }

    pub fn is_held_by(&self, holder_id: u64) -> bool {
        self.epochs.last().is_some_and(|epoch| epoch.holder_id == holder_id)
    }

    fn get_progress(&self) -> SlotProgress {
        SlotProgress { count: self.count, epoch_count: self.epochs.len() }
    }

    fn get_update(&self) -> Option<SlotUpdate> {
        let new_epochs = &self.epochs[self.committed.epoch_count..];
        (self.get_progress() != self.committed).then(|| SlotUpdate {
            slot: self.slot,
            count: self.count,
            new_epochs: (!new_epochs.is_empty())
                .then(|| (new_epochs.iter().map(|epoch| epoch.start_count).collect(), self.rank)),
        })
    }
}

/// What becomes the committed state if a checkpoint commits.
pub(super) struct PendingState {
    /// Smaller than a copy of the records, and lets the committed ones stay where they are.
    delta: Bytes,
    sequence: Sequence,
    /// Parallel to the slots that existed at the snapshot.
    slots: SmallVec<[SlotProgress; 1]>,
}

pub(super) struct Delegation {
    records: RecordSet,
    versions: Box<[CompactVersion]>,
    pub sequence: Sequence,
    /// Only grows, so that an index into it stays valid.
    pub slots: SmallVec<[Slot; 1]>,
    /// Once set, no transaction applies, and the next checkpoint is the last.
    pub ending: Option<Ending>,
    /// Whether the schedule knows of transactions after the last snapshot.
    pub is_dirty: bool,
    /// A subset of `channels`.
    pub subscribers: Vec<ChannelAddress>,
    pub channels: SmallVec<[ChannelAddress; 1]>,
    pub assignment: Assignment,
    pub owner: PrincipalId,
    pub terms: Terms,
    pub keys: KeyList,
    committed_records: RecordSet,
    committed_sequence: Sequence,
    committed_height: Height,
}

impl Delegation {
    pub fn new(grant: Grant, terms: Terms) -> Self {
        let Grant { assignment, owner, sequence, slots, keys, records, versions } = grant;
        Self {
            records: records.to_compact(),
            versions: (records.iter().zip(versions))
                .map(|(value, version)| {
                    value.map_or(CompactVersion::ABSENT, |_| CompactVersion::from_grant(version))
                })
                .collect(),
            sequence,
            slots: slots.iter().map(|state| Slot::new(state.slot, state.rank, sequence)).collect(),
            ending: None,
            is_dirty: false,
            subscribers: Vec::new(),
            channels: SmallVec::new(),
            assignment,
            owner,
            terms,
            keys,
            committed_records: Arc::unwrap_or_clone(records),
            committed_sequence: sequence,
            committed_height: assignment.start_height,
        }
    }

    pub fn get_records(&self) -> &RecordSet {
        &self.records
    }

    pub fn get_value_bytes(&self) -> usize {
        self.records.get_value_bytes()
    }

    /// Prefetches each buffer that `request_bytes` of transactions are likely to touch much of.
    /// The values are left to the returned cursor.
    pub fn prefetch_buffers(&self, request_bytes: usize) -> PrefetchCursor {
        let max_bytes = request_bytes * PREFETCH_RATIO;
        if size_of_val(&*self.versions) <= max_bytes {
            prefetch_memory(&*self.versions);
        }
        self.records.start_prefetch(max_bytes)
    }

    /// Starts translating the addresses that a transaction writes.
    #[inline(always)]
    pub fn prefetch_pages(&self) {
        prefetch_address(self.versions.as_ptr().cast());
        self.records.prefetch_pages();
    }

    /// The same, and the slots of several writers, which are not inline.
    pub fn prefetch_slots_and_pages(&self) {
        prefetch_memory(&self.slots[..self.slots.len().min(MAX_PREFETCH_SLOTS)]);
        self.prefetch_pages();
    }

    /// The same for `encode_checkpoint`.
    pub fn prefetch_checkpoint_pages(&self) {
        prefetch_memory(self);
        self.records.prefetch_pages();
        self.prefetch_committed_pages();
    }

    /// The same for `commit_state`.
    pub fn prefetch_committed_pages(&self) {
        self.committed_records.prefetch_pages();
    }

    /// Applies the slot's next transaction, and returns the number of its record updates.
    /// Each update advances `cursor`.
    #[inline(always)]
    pub fn apply_transaction(
        &mut self,
        transition: &mut Transition,
        cursor: &mut PrefetchCursor,
        slot_index: u8,
        operations: &[u8],
        max_value_bytes: usize,
    ) -> Result<usize, Error> {
        let (sequence, versions) = (self.sequence + 1, &mut *self.versions);
        let report_write = move |record| {
            versions[usize::from(record)] = CompactVersion::from_sequence(sequence);
            cursor.prefetch_line();
        };
        let update_count = match apply_overwrites(&mut self.records, operations, report_write) {
            Some(update_count) => update_count,
            None => self.apply_operations(transition, operations, max_value_bytes)?,
        };
        self.sequence = sequence;
        let slot = &mut self.slots[usize::from(slot_index)];
        slot.count += 1;
        slot.last_sequence = sequence;
        Ok(update_count)
    }

    #[inline(never)]
    fn apply_operations(
        &mut self,
        transition: &mut Transition,
        operations: &[u8],
        max_value_bytes: usize,
    ) -> Result<usize, Error> {
        let has_version = |record: RecordIndex, version| {
            let current = self.versions[usize::from(record)];
            current != CompactVersion::ABSENT
                && current.to_version(self.assignment.number) == version
        };
        let constraints = Constraints {
            keys: &self.keys,
            allows_overlapping_transfers: false,
            max_value_bytes,
            has_version,
        };
        let changed = transition.apply_operations(&mut self.records, operations, &constraints)?;
        for &record in changed {
            self.versions[usize::from(record)] = match self.records.get_value(record) {
                Some(_) => CompactVersion::from_sequence(self.sequence + 1),
                None => CompactVersion::ABSENT,
            };
        }
        Ok(changed.len())
    }

    /// Returns the index of `slot` in `slots`.
    pub fn find_slot(&self, slot: SlotIndex) -> Option<u8> {
        self.slots.iter().position(|candidate| candidate.slot == slot).map(|index| index as u8)
    }

    /// Makes the claimant the slot's holder. Returns the slot's index and its state. The caller
    /// closes the channel of the previous holder.
    pub fn claim_slot(&mut self, claim: &SlotClaim) -> Result<(u8, SlotGrant), Error> {
        check_limit("the slot index", claim.slot.into(), MAX_SLOTS - 1)?;
        let position = self.find_slot(claim.slot).map(usize::from);
        let epochs = position.map_or(&[][..], |index| &self.slots[index].epochs);
        let held_epoch = epochs.iter().rposition(|epoch| epoch.holder_id == claim.holder_id);
        let index = match position.zip(held_epoch) {
            Some((_, epoch)) if epoch + 1 < epochs.len() => return Err(Error::Displaced),
            Some((index, _)) if claim.attempt <= self.slots[index].attempt => {
                return Err(Error::Invalid(format!(
                    "open attempt {} is not after attempt {}",
                    claim.attempt, self.slots[index].attempt
                )));
            }
            Some((index, _)) => index,
            None => match position.filter(|&index| self.slots[index].is_released) {
                Some(index) if claim.rank.is_none() => index,
                _ => self.start_epoch(position, claim)?,
            },
        };
        let slot = &mut self.slots[index];
        (slot.attempt, slot.is_released) = (claim.attempt, false);
        slot.epochs.last_mut().expect("the slot has an epoch").holder_id = claim.holder_id;
        let grant = SlotGrant {
            epoch: slot.epochs.len() as u32 - 1,
            rank: slot.rank,
            count: slot.count,
            last_sequence: slot.last_sequence,
        };
        Ok((index as u8, grant))
    }

    /// Only a holder's first open is released. An earlier one could still arrive, and would look
    /// like a new holder's. The next holder inherits the rank, so that must be of this delegation.
    pub fn release_slot(&mut self, slot_index: u8) {
        let slot = &mut self.slots[usize::from(slot_index)];
        slot.is_released = slot.attempt == 1 && slot.rank.delegation == self.assignment.number;
    }

    /// Keeps one token's holder from using the epochs that the owner and other slots need.
    pub fn check_epoch_reserve(&self, claim: &SlotClaim) -> Result<(), Error> {
        let Some(slot) = self.find_slot(claim.slot).map(|index| &self.slots[usize::from(index)])
        else {
            return Ok(());
        };
        let is_continuing =
            slot.is_held_by(claim.holder_id) || (slot.is_released && claim.rank.is_none());
        // A holder that was displaced must still be told so.
        let is_displaced = claim.rank.is_some_and(|rank| rank < slot.rank);
        if is_continuing || is_displaced || slot.epochs.len() < MIN_EPOCHS_PER_SLOT {
            return Ok(());
        }
        let limit = MAX_SLOT_EPOCHS - RESERVED_EPOCHS;
        check_limit("the number of slot epochs for a token", self.count_epochs() + 1, limit)
    }

    fn count_epochs(&self) -> usize {
        self.slots.iter().map(|slot| slot.epochs.len()).sum()
    }

    fn start_epoch(&mut self, position: Option<usize>, claim: &SlotClaim) -> Result<usize, Error> {
        let slot = position.map(|index| &self.slots[index]);
        let epoch = slot.map_or(0, |slot| slot.epochs.len() as u32);
        let explicit_rank = HolderRank { delegation: self.assignment.number, epoch };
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
        let index = position.unwrap_or_else(|| {
            self.slots.push(Slot::new(claim.slot, rank, self.sequence));
            self.slots.len() - 1
        });
        let slot = &mut self.slots[index];
        slot.rank = rank;
        slot.epochs.push(Epoch { start_count: slot.count, holder_id: claim.holder_id });
        Ok(index)
    }

    /// Estimates the work of sending a snapshot, in bytes.
    pub fn count_snapshot_bytes(&self) -> usize {
        SNAPSHOT_BYTES + self.records.get_value_bytes() + size_of_val(&*self.versions)
    }

    pub fn take_snapshot(&self) -> Snapshot {
        let versions = self
            .versions
            .iter()
            .map(|version| version.to_version(self.assignment.number))
            .collect();
        Snapshot { sequence: self.sequence, records: self.records.clone(), versions }
    }

    pub fn get_watermark(&self, slot_index: Option<u8>) -> Watermark {
        Watermark {
            sequence: self.committed_sequence,
            height: self.committed_height,
            count: slot_index.map_or(0, |index| self.slots[usize::from(index)].committed.count),
        }
    }

    /// Encodes the change since the committed state. `buffer` is scratch space.
    pub fn encode_checkpoint(
        &self,
        encoder: &mut DeltaEncoder,
        buffer: &mut Vec<u8>,
    ) -> (Checkpoint, PendingState) {
        buffer.clear();
        self.committed_records.start_prefetch(MAX_PREFETCH_BYTES).prefetch_rest();
        self.records.start_prefetch(MAX_PREFETCH_BYTES).prefetch_rest();
        encoder.encode_delta(&self.committed_records, &self.records, buffer);
        let mut slots: Vec<_> = self.slots.iter().filter_map(Slot::get_update).collect();
        slots.sort_unstable_by_key(|update| update.slot);
        let checkpoint = Checkpoint {
            delegation: self.assignment.number,
            base_sequence: self.committed_sequence,
            transaction_count: self.sequence - self.committed_sequence,
            slots,
            checksum: truncate_checksum(self.records.compute_checksum()),
            ending: self.ending.clone(),
            delta: buffer.clone().into(),
        };
        let slots = self.slots.iter().map(Slot::get_progress).collect();
        let state =
            PendingState { delta: checkpoint.delta.clone(), sequence: self.sequence, slots };
        (checkpoint, state)
    }

    pub fn commit_state(&mut self, state: PendingState, height: Height) {
        self.committed_records.start_prefetch(state.delta.len() * PREFETCH_RATIO).prefetch_rest();
        apply_delta_in_place(&mut self.committed_records, &state.delta)
            .expect("the ledger applied this delta to the same records");
        self.committed_sequence = state.sequence;
        self.committed_height = height;
        for (slot, progress) in self.slots.iter_mut().zip(state.slots) {
            slot.committed = progress;
        }
    }
}

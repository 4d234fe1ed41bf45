//! A delegation's last committed checkpoint, which is the base of the next.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use leasehold_machine::{DelegationMachine, Slot, SlotPosition, SlotProgress, count_key_charge};
use leasehold_model::Change;
use leasehold_protocol::wire::Watermark;
use leasehold_protocol::{
    Assignment, Checkpoint, Grant, Height, KeyTable, ModelSlot, PromotedMember, RecordIndex,
    RecordSet, Sequence, SlotUpdate, apply_delta_in_place, truncate_checksum,
};
use smallvec::SmallVec;

use super::prefetch::{PREFETCH_RATIO, prefetch_record_pages, prefetch_records};

/// The hardware's prefetcher keeps up with a scan of a larger buffer.
const MAX_PREFETCH_BYTES: usize = 16 * 1024;

/// By `SlotPosition`. A slot beyond the end has no progress.
type SlotProgresses = SmallVec<[SlotProgress; 1]>;

pub(in crate::engine) struct CommittedState {
    /// Both are empty from a promotion until the ledger has supplied them.
    keys: KeyTable,
    records: RecordSet,
    /// The ledger's charge for both, or meanwhile an estimate.
    charged_bytes: u32,
    /// The charge for the additions that were applied since. The ledger has charged them already.
    added_bytes: u32,
    sequence: Sequence,
    height: Height,
    slots: SlotProgresses,
    /// The slots that a successor's program could see as connected, also by a checkpoint in flight.
    pub connected_slots: u64,
}

/// What becomes the committed state if a checkpoint commits.
pub(in crate::engine) struct PendingState {
    records: PendingRecords,
    /// The new keys if they differ, and the index that each has in the committed ones.
    keys: Option<Box<(KeyTable, Vec<RecordIndex>)>>,
    /// The part of `CommittedState::added_bytes` that the checkpoint covers.
    added_bytes: u32,
    sequence: Sequence,
    slots: SlotProgresses,
    connected_slots: u64,
}

enum PendingRecords {
    /// A plain delta is smaller than a copy, and lets the committed records stay where they are.
    Delta(Bytes),
    /// Copying takes less time than decoding a modeled delta.
    Copy(Box<RecordSet>),
    Unchanged,
}

impl CommittedState {
    pub fn new(grant: Grant, machine: &DelegationMachine) -> Self {
        let get_progress = |slot: &Slot| {
            let state = grant.slots.iter().find(|state| state.slot == slot.get_index())?;
            let epoch_count = state.epoch_starts.len();
            Some(SlotProgress { count: state.count, epoch_count, rank: Some(state.rank) })
        };
        Self {
            slots: machine
                .get_slots()
                .iter()
                .map(|slot| get_progress(slot).unwrap_or_default())
                .collect(),
            charged_bytes: (grant.records.get_value_bytes()
                + count_key_charge(grant.keys.get_keys())) as u32,
            added_bytes: 0,
            keys: grant.keys,
            records: Arc::unwrap_or_clone(grant.records),
            sequence: grant.sequence,
            height: grant.assignment.start_height,
            connected_slots: grant.connected_slots,
        }
    }

    pub fn get_sequence(&self) -> Sequence {
        self.sequence
    }

    /// Suffices for watermarks, but not for a checkpoint: `install_base` must precede that.
    pub fn from_promotion(member: &PromotedMember, machine: &DelegationMachine) -> Self {
        let get_progress = |slot: &Slot| {
            let count = member.committed_counts.iter().find(|count| count.0 == slot.get_index());
            SlotProgress { count: count.map_or(0, |count| count.1), epoch_count: 0, rank: None }
        };
        Self {
            keys: KeyTable::default(),
            records: RecordSet::default(),
            charged_bytes: machine.get_size().charged_bytes as u32,
            added_bytes: 0,
            sequence: member.committed_sequence,
            height: member.committed_height,
            connected_slots: u64::MAX,
            slots: machine.get_slots().iter().map(get_progress).collect(),
        }
    }

    pub fn install_base(&mut self, grant: Grant, machine: &DelegationMachine) {
        *self = Self { height: self.height, ..Self::new(grant, machine) };
    }

    pub fn get_value_bytes(&self) -> usize {
        self.records.get_value_bytes()
    }

    pub fn get_charged_bytes(&self) -> usize {
        (self.charged_bytes + self.added_bytes) as usize
    }

    pub fn record_addition(&mut self, charged_bytes: usize) {
        self.added_bytes += charged_bytes as u32;
    }

    pub fn get_slot_progress(&self, position: usize) -> SlotProgress {
        self.slots.get(position).copied().unwrap_or_default()
    }

    pub fn get_watermark(&self, slot: Option<SlotPosition>) -> Watermark {
        let count = slot.map_or(0, |position| self.get_slot_progress(position.into()).count);
        Watermark { sequence: self.sequence, height: self.height, count }
    }

    pub fn prefetch_pages(&self) {
        prefetch_record_pages(&self.records);
    }

    /// Encodes the change from this state to that of `machine`.
    pub fn encode_checkpoint(
        &self,
        machine: &DelegationMachine,
        encode_delta: impl FnOnce(Change<'_>) -> (Bytes, Option<ModelSlot>),
    ) -> (Checkpoint, PendingState) {
        let (records, sequence) = (machine.get_records(), machine.get_sequence());
        prefetch_records(&self.records, MAX_PREFETCH_BYTES);
        prefetch_records(records, MAX_PREFETCH_BYTES);
        let transaction_count = sequence - self.sequence;
        let (key_changes, sources) = machine.compare_keys(&self.keys, self.sequence).unzip();
        let mut base = Cow::Borrowed(&self.records);
        sources.iter().for_each(|sources| base.to_mut().select_records(sources));
        let change = Change { base: &base, current: records, transaction_count };
        let (delta, model) = encode_delta(change);
        let mut slots: Vec<_> = (machine.get_slots().iter().enumerate())
            .filter_map(|(position, slot)| slot.compute_update(self.get_slot_progress(position)))
            .collect();
        slots.sort_unstable_by_key(|update| update.slot);
        let checkpoint = Checkpoint {
            delegation: machine.get_number(),
            base_sequence: self.sequence,
            transaction_count,
            last_tick: machine.get_last_tick(),
            program_status: None,
            slots,
            checksum: truncate_checksum(records.compute_checksum()),
            ending: machine.get_ending().cloned(),
            key_changes,
            model,
            delta,
        };
        let slots = machine.get_slots().iter().map(Slot::get_progress).collect();
        let records = match model {
            None => PendingRecords::Delta(checkpoint.delta.clone()),
            Some(_) => PendingRecords::Copy(Box::new(records.to_compact())),
        };
        let keys = sources.map(|sources| Box::new((machine.get_keys().clone(), sources)));
        let (added_bytes, connected_slots) = (self.added_bytes, machine.get_connected_slots());
        let state = PendingState { added_bytes, records, keys, sequence, slots, connected_slots };
        (checkpoint, state)
    }

    /// Encodes only the ranks of the holders whose fence is uncommitted, if there are any.
    pub fn encode_fence(
        &self,
        machine: &DelegationMachine,
        assignment: &Assignment,
    ) -> Option<(Checkpoint, PendingState)> {
        let (mut updates, mut slots) = (Vec::new(), SlotProgresses::new());
        for (position, slot) in machine.get_slots().iter().enumerate() {
            let mut progress = self.get_slot_progress(position);
            if slot.has_uncommitted_fence(progress, assignment) {
                progress.rank = slot.get_progress().rank;
                let new_epochs = progress.rank.map(|rank| (Vec::new(), rank));
                updates.push(SlotUpdate {
                    slot: slot.get_index(),
                    count: progress.count,
                    new_epochs,
                });
            }
            slots.push(progress);
        }
        updates.first()?;
        updates.sort_unstable_by_key(|update| update.slot);
        let (records, sequence) = (PendingRecords::Unchanged, self.sequence);
        let state = PendingState {
            records,
            keys: None,
            added_bytes: 0,
            sequence,
            slots,
            connected_slots: self.connected_slots,
        };
        Some((Checkpoint::create_fence(machine.get_number(), sequence, updates), state))
    }

    pub fn commit_state(&mut self, state: PendingState, height: Height) {
        if let Some((keys, sources)) = state.keys.map(|keys| *keys) {
            self.records.select_records(&sources);
            self.keys = keys;
        }
        match state.records {
            PendingRecords::Delta(delta) => {
                prefetch_records(&self.records, delta.len() * PREFETCH_RATIO);
                apply_delta_in_place(&mut self.records, &delta)
                    .expect("the ledger applied this delta to the same records");
            }
            PendingRecords::Copy(records) => self.records = *records,
            PendingRecords::Unchanged => {}
        }
        self.charged_bytes =
            (self.records.get_value_bytes() + count_key_charge(self.keys.get_keys())) as u32;
        self.added_bytes = self.added_bytes.saturating_sub(state.added_bytes);
        (self.sequence, self.slots, self.height) = (state.sequence, state.slots, height);
        self.connected_slots = state.connected_slots;
    }
}

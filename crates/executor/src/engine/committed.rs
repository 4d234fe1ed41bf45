//! A delegation's last committed checkpoint, which is the base of the next.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_machine::{DelegationMachine, Slot, SlotPosition, SlotProgress};
use leasehold_protocol::wire::Watermark;
use leasehold_protocol::{
    Checkpoint, DeltaEncoder, Grant, Height, RecordSet, Sequence, apply_delta_in_place,
    truncate_checksum,
};
use smallvec::SmallVec;

use super::lookahead::{PREFETCH_RATIO, prefetch_record_pages, prefetch_records};

/// The hardware's prefetcher keeps up with a scan of a larger buffer.
const MAX_PREFETCH_BYTES: usize = 16 * 1024;

/// By `SlotPosition`. A slot beyond the end has no progress.
type SlotProgresses = SmallVec<[SlotProgress; 1]>;

pub(super) struct CommittedState {
    records: RecordSet,
    sequence: Sequence,
    height: Height,
    slots: SlotProgresses,
}

/// What becomes the committed state if a checkpoint commits.
pub(super) struct PendingState {
    /// Smaller than a copy of the records, and lets the committed ones stay where they are.
    delta: Bytes,
    sequence: Sequence,
    slots: SlotProgresses,
}

impl CommittedState {
    pub fn new(grant: Grant) -> Self {
        Self {
            records: Arc::unwrap_or_clone(grant.records),
            sequence: grant.sequence,
            height: grant.assignment.start_height,
            slots: SmallVec::new(),
        }
    }

    pub fn get_value_bytes(&self) -> usize {
        self.records.get_value_bytes()
    }

    fn get_slot_progress(&self, position: usize) -> SlotProgress {
        self.slots.get(position).copied().unwrap_or_default()
    }

    pub fn get_watermark(&self, slot: Option<SlotPosition>) -> Watermark {
        let count = slot.map_or(0, |position| self.get_slot_progress(position.into()).count);
        Watermark { sequence: self.sequence, height: self.height, count }
    }

    pub fn prefetch_pages(&self) {
        prefetch_record_pages(&self.records);
    }

    /// Encodes the change from this state to that of `machine`. `buffer` is scratch space.
    pub fn encode_checkpoint(
        &self,
        machine: &DelegationMachine,
        encoder: &mut DeltaEncoder,
        buffer: &mut Vec<u8>,
    ) -> (Checkpoint, PendingState) {
        let (records, sequence) = (machine.get_records(), machine.get_sequence());
        prefetch_records(&self.records, MAX_PREFETCH_BYTES);
        prefetch_records(records, MAX_PREFETCH_BYTES);
        buffer.clear();
        encoder.encode_delta(&self.records, records, buffer);
        let mut slots: Vec<_> = (machine.get_slots().iter().enumerate())
            .filter_map(|(position, slot)| slot.compute_update(self.get_slot_progress(position)))
            .collect();
        slots.sort_unstable_by_key(|update| update.slot);
        let checkpoint = Checkpoint {
            delegation: machine.get_number(),
            base_sequence: self.sequence,
            transaction_count: sequence - self.sequence,
            slots,
            checksum: truncate_checksum(records.compute_checksum()),
            ending: machine.get_ending().cloned(),
            delta: buffer.clone().into(),
        };
        let slots = machine.get_slots().iter().map(Slot::get_progress).collect();
        let state = PendingState { delta: checkpoint.delta.clone(), sequence, slots };
        (checkpoint, state)
    }

    pub fn commit_state(&mut self, state: PendingState, height: Height) {
        prefetch_records(&self.records, state.delta.len() * PREFETCH_RATIO);
        apply_delta_in_place(&mut self.records, &state.delta)
            .expect("the ledger applied this delta to the same records");
        (self.sequence, self.slots, self.height) = (state.sequence, state.slots, height);
    }
}

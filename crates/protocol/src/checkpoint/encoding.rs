//! The serialized form of a checkpoint, which omits what one writer's checkpoints have in common.
//!
//! Under overload every byte of a checkpoint lengthens the commit lag: see `journal/commit-lag.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Ending, KeyChanges, ModelSlot, SlotUpdate};
use crate::{DelegationNumber, ProgramStatus, Sequence, SlotIndex};

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedCheckpoint {
    delegation: DelegationNumber,
    base_sequence: Sequence,
    transaction_count: u64,
    progress: Progress,
    checksum: [u8; 4],
    delta: Bytes,
}

/// The slots, the ending and the model. Only the general forms have new epochs or an ending.
#[derive(Serialize, Deserialize)]
enum Progress {
    /// Slot 0 has sent every transaction, so its count is the new sequence.
    SoleWriter,
    OneSlot {
        slot: SlotIndex,
        count: u64,
    },
    General {
        slots: Vec<SlotUpdate>,
        ending: Option<Ending>,
    },
    SoleWriterWithFirstModel,
    SoleWriterWithSecondModel,
    OneSlotWithModel {
        slot: SlotIndex,
        count: u64,
        model: ModelSlot,
    },
    GeneralWithModel {
        slots: Vec<SlotUpdate>,
        ending: Option<Ending>,
        model: ModelSlot,
    },
    Complete {
        slots: Vec<SlotUpdate>,
        ending: Option<Ending>,
        model: Option<ModelSlot>,
        key_changes: Option<Box<KeyChanges>>,
        last_tick: u64,
    },
    CompleteWithStatus {
        slots: Vec<SlotUpdate>,
        ending: Option<Ending>,
        model: Option<ModelSlot>,
        key_changes: Option<Box<KeyChanges>>,
        last_tick: u64,
        status: Box<ProgramStatus>,
    },
}

impl Progress {
    fn add_model(self, model: Option<ModelSlot>) -> Self {
        match (self, model) {
            (Self::SoleWriter, Some(ModelSlot::First)) => Self::SoleWriterWithFirstModel,
            (Self::SoleWriter, Some(ModelSlot::Second)) => Self::SoleWriterWithSecondModel,
            (Self::OneSlot { slot, count }, Some(model)) => {
                Self::OneSlotWithModel { slot, count, model }
            }
            (Self::General { slots, ending }, Some(model)) => {
                Self::GeneralWithModel { slots, ending, model }
            }
            (progress, _) => progress,
        }
    }

    fn get_model(&self) -> Option<ModelSlot> {
        match *self {
            Self::SoleWriterWithFirstModel => Some(ModelSlot::First),
            Self::SoleWriterWithSecondModel => Some(ModelSlot::Second),
            Self::OneSlotWithModel { model, .. } | Self::GeneralWithModel { model, .. } => {
                Some(model)
            }
            Self::Complete { model, .. } | Self::CompleteWithStatus { model, .. } => model,
            Self::SoleWriter | Self::OneSlot { .. } | Self::General { .. } => None,
        }
    }
}

impl From<Checkpoint> for EncodedCheckpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        let sequence = checkpoint.get_sequence();
        let Checkpoint { delegation, base_sequence, transaction_count, checksum, delta, .. } =
            checkpoint;
        let progress = match (&checkpoint.slots[..], &checkpoint.ending) {
            _ if checkpoint.key_changes.is_some()
                || checkpoint.last_tick > 0
                || checkpoint.program_status.is_some() =>
            {
                let Checkpoint { slots, ending, model, key_changes, last_tick, .. } = checkpoint;
                match checkpoint.program_status {
                    None => Progress::Complete { slots, ending, model, key_changes, last_tick },
                    Some(status) => Progress::CompleteWithStatus {
                        slots,
                        ending,
                        model,
                        key_changes,
                        last_tick,
                        status,
                    },
                }
            }
            (&[SlotUpdate { slot: 0, count, new_epochs: None }], None) if sequence == count => {
                Progress::SoleWriter
            }
            (&[SlotUpdate { slot, count, new_epochs: None }], None) => {
                Progress::OneSlot { slot, count }
            }
            _ => Progress::General { slots: checkpoint.slots, ending: checkpoint.ending },
        };
        let progress = progress.add_model(checkpoint.model);
        Self { delegation, base_sequence, transaction_count, progress, checksum, delta }
    }
}

impl From<EncodedCheckpoint> for Checkpoint {
    fn from(encoded: EncodedCheckpoint) -> Self {
        let EncodedCheckpoint {
            delegation, base_sequence, transaction_count, checksum, delta, ..
        } = encoded;
        let update_slot = |slot, count| (vec![SlotUpdate { slot, count, new_epochs: None }], None);
        let model = encoded.progress.get_model();
        let (mut key_changes, mut last_tick, mut program_status) = (None, 0, None);
        let (slots, ending) = match encoded.progress {
            Progress::SoleWriter
            | Progress::SoleWriterWithFirstModel
            | Progress::SoleWriterWithSecondModel => {
                update_slot(0, base_sequence.saturating_add(transaction_count).0)
            }
            Progress::OneSlot { slot, count } | Progress::OneSlotWithModel { slot, count, .. } => {
                update_slot(slot, count)
            }
            Progress::General { slots, ending }
            | Progress::GeneralWithModel { slots, ending, .. } => (slots, ending),
            Progress::Complete { slots, ending, key_changes: changes, last_tick: tick, .. } => {
                (key_changes, last_tick) = (changes, tick);
                (slots, ending)
            }
            Progress::CompleteWithStatus {
                slots,
                ending,
                key_changes: changes,
                last_tick: tick,
                status,
                ..
            } => {
                (key_changes, last_tick, program_status) = (changes, tick, Some(status));
                (slots, ending)
            }
        };
        Self {
            delegation,
            base_sequence,
            transaction_count,
            last_tick,
            program_status,
            slots,
            checksum,
            ending,
            key_changes,
            model,
            delta,
        }
    }
}

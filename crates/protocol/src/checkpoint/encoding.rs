//! The serialized form of a checkpoint, which omits what one writer's checkpoints have in common.
//!
//! Under overload every byte of a checkpoint lengthens the commit lag: see `journal/commit-lag.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Ending, SlotUpdate};
use crate::{DelegationNumber, Sequence, SlotIndex};

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedCheckpoint {
    delegation: DelegationNumber,
    base_sequence: Sequence,
    transaction_count: u64,
    progress: Progress,
    checksum: [u8; 4],
    delta: Bytes,
}

/// The slots and the ending. Only `General` has new epochs or an ending.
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
}

impl From<Checkpoint> for EncodedCheckpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        let sequence = checkpoint.get_sequence();
        let Checkpoint { delegation, base_sequence, transaction_count, checksum, delta, .. } =
            checkpoint;
        let progress = match (&checkpoint.slots[..], &checkpoint.ending) {
            (&[SlotUpdate { slot: 0, count, new_epochs: None }], None) if sequence == count => {
                Progress::SoleWriter
            }
            (&[SlotUpdate { slot, count, new_epochs: None }], None) => {
                Progress::OneSlot { slot, count }
            }
            _ => Progress::General { slots: checkpoint.slots, ending: checkpoint.ending },
        };
        Self { delegation, base_sequence, transaction_count, progress, checksum, delta }
    }
}

impl From<EncodedCheckpoint> for Checkpoint {
    fn from(encoded: EncodedCheckpoint) -> Self {
        let EncodedCheckpoint {
            delegation, base_sequence, transaction_count, checksum, delta, ..
        } = encoded;
        let update_slot = |slot, count| (vec![SlotUpdate { slot, count, new_epochs: None }], None);
        let (slots, ending) = match encoded.progress {
            Progress::SoleWriter => {
                update_slot(0, base_sequence.saturating_add(transaction_count).0)
            }
            Progress::OneSlot { slot, count } => update_slot(slot, count),
            Progress::General { slots, ending } => (slots, ending),
        };
        Self { delegation, base_sequence, transaction_count, slots, checksum, ending, delta }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode_value, encode_value};

    #[test]
    fn round_trips_each_form_at_its_length() {
        let cases =
            [(0, 7, None, 9), (0, 6, None, 11), (3, 7, None, 11), (0, 7, Some(Ending::Moved), 15)];
        for (slot, count, ending, expected_length) in cases {
            let checkpoint = Checkpoint {
                delegation: DelegationNumber(1),
                base_sequence: Sequence(5),
                transaction_count: 2,
                slots: vec![SlotUpdate { slot, count, new_epochs: None }],
                checksum: [1; 4],
                ending,
                delta: Bytes::new(),
            };
            let encoding = encode_value(&checkpoint);
            assert_eq!([encoding.len(), checkpoint.get_encoded_length()], [expected_length; 2]);
            assert_eq!(decode_value(&encoding), Ok(checkpoint));
        }
    }
}

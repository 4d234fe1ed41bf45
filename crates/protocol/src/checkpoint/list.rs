//! The serialized form of a commit's checkpoints: one byte string, in which each is
//!
//! - `GENERAL_FORM` and the serialized [`Checkpoint`], or
//! - for a sole writer's periodic checkpoint, its transaction count and model in one number, and
//!   then its delegation, base sequence, checksum and delta.
//!
//! That short form has its base sequence only after an odd number of `BASE_TOGGLE`s in the list.
//! Blocks before version 5 have none: see [`Checkpoint::fold_base`].
//!
//! A delegation is written as the difference from the previous one, so ascending order is shortest.
//! The usual header then has 9 bytes instead of 13: see `journal/checkpoint-bytes.md`.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer, de};

use super::{Checkpoint, ModelSlot, SlotUpdate};
use crate::varint::{DecodeError, Reader, get_varint_length, write_bytes, write_varint};
use crate::wire::append_value;
use crate::{DelegationNumber, Sequence};

const GENERAL_FORM: u64 = 0;
/// The start of a general form whose `program_status` has an invalid tag. No shorter encoding is
/// impossible in an earlier block, which can also hold invalid checkpoints.
const BASE_TOGGLE: [u8; 6] = [GENERAL_FORM as u8, 0, 0, 0, 0, 2];
const MODELS: [Option<ModelSlot>; 3] = [None, Some(ModelSlot::First), Some(ModelSlot::Second)];
/// The `base_sequence` of a checkpoint whose base is in its checksum. No delegation reaches it.
const FOLDED_BASE: Sequence = Sequence(u64::MAX);

impl Checkpoint {
    /// Moves the base sequence of a sole writer's periodic checkpoint into its checksum, by XOR.
    /// Any other checkpoint stays as it is. Only blocks before version 5 have this form, because a
    /// 32-bit checksum detects a wrong base only with high probability.
    pub fn fold_base(&mut self) {
        if self.is_periodic_of_sole_writer() && !self.is_folded() {
            self.replace_base(FOLDED_BASE, self.base_sequence);
        }
    }

    /// Reverses [`Self::fold_base`], assuming that the base was `committed_sequence`.
    pub fn unfold_base(&self, committed_sequence: Sequence) -> Cow<'_, Self> {
        let mut checkpoint = Cow::Borrowed(self);
        if self.is_folded() {
            checkpoint.to_mut().replace_base(committed_sequence, committed_sequence);
        }
        checkpoint
    }

    fn replace_base(&mut self, base_sequence: Sequence, checksum_mask: Sequence) {
        self.checksum = (u32::from_le_bytes(self.checksum) ^ checksum_mask.0 as u32).to_le_bytes();
        self.base_sequence = base_sequence;
        self.slots[0].count = self.get_sequence().0;
    }

    fn is_periodic_of_sole_writer(&self) -> bool {
        let sole_writer = SlotUpdate { slot: 0, count: self.get_sequence().0, new_epochs: None };
        matches!(
            self,
            Self { last_tick: 0, program_status: None, ending: None, key_changes: None, .. }
        ) && u32::try_from(self.transaction_count).is_ok()
            && self.slots == [sole_writer]
    }

    fn is_folded(&self) -> bool {
        self.base_sequence == FOLDED_BASE && self.is_periodic_of_sole_writer()
    }

    fn compute_form(&self) -> u64 {
        if !self.is_periodic_of_sole_writer() {
            return GENERAL_FORM;
        }
        1 + self.transaction_count * MODELS.len() as u64 + self.model.map_or(0, |it| 1 + it as u64)
    }

    /// Returns this checkpoint's length in a commit, less the varint that names its delegation.
    pub fn count_listed_bytes(&self) -> usize {
        match self.compute_form() {
            GENERAL_FORM => {
                let length =
                    postcard::serialized_size(self).expect("its fields have known lengths");
                1 + length - get_varint_length(self.delegation.0)
            }
            form => {
                let varints = [form, self.delta.len() as u64];
                varints.map(get_varint_length).iter().sum::<usize>()
                    + if self.is_folded() { 0 } else { get_varint_length(self.base_sequence.0) }
                    + self.checksum.len()
                    + self.delta.len()
            }
        }
    }
}

pub(crate) fn serialize<S: Serializer>(
    checkpoints: &[Checkpoint],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut output = Vec::with_capacity(checkpoints.iter().map(|it| it.delta.len() + 16).sum());
    let (mut previous_number, mut has_bases) = (0, false);
    for checkpoint in checkpoints {
        let number = checkpoint.delegation.0;
        let difference = number.wrapping_sub(std::mem::replace(&mut previous_number, number));
        let form = checkpoint.compute_form();
        if form != GENERAL_FORM && has_bases == checkpoint.is_folded() {
            output.extend(BASE_TOGGLE);
            has_bases = !has_bases;
        }
        write_varint(&mut output, form);
        if form == GENERAL_FORM {
            let delegation = DelegationNumber(difference);
            append_value(&mut output, &Checkpoint { delegation, ..checkpoint.clone() });
        } else {
            write_varint(&mut output, difference);
            if has_bases {
                write_varint(&mut output, checkpoint.base_sequence.0);
            }
            output.extend_from_slice(&checkpoint.checksum);
            write_bytes(&mut output, &checkpoint.delta);
        }
    }
    serializer.serialize_bytes(&output)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Checkpoint>, D::Error> {
    let encoding = Bytes::deserialize(deserializer)?;
    let (mut reader, mut checkpoints, mut number) = (Reader(&encoding), Vec::new(), 0u64);
    let mut has_bases = false;
    while !reader.0.is_empty() {
        if let Some(rest) = reader.0.strip_prefix(&BASE_TOGGLE) {
            (reader.0, has_bases) = (rest, !has_bases);
        }
        let checkpoint = read_checkpoint(&mut reader, &encoding, has_bases)
            .map_err(|_| de::Error::custom("a checkpoint is malformed"))?;
        number = number.wrapping_add(checkpoint.delegation.0);
        checkpoints.push(Checkpoint { delegation: DelegationNumber(number), ..checkpoint });
    }
    Ok(checkpoints)
}

/// The result's `delegation` is the difference. `reader` is over a part of `encoding`.
fn read_checkpoint(
    reader: &mut Reader<'_>,
    encoding: &Bytes,
    has_base: bool,
) -> Result<Checkpoint, DecodeError> {
    let Some(form) = reader.read_varint::<u64>()?.checked_sub(GENERAL_FORM + 1) else {
        let (checkpoint, rest) = postcard::take_from_bytes(reader.0).map_err(|_| DecodeError)?;
        reader.0 = rest;
        return Ok(checkpoint);
    };
    let transaction_count = form / MODELS.len() as u64;
    let delegation = DelegationNumber(reader.read_varint()?);
    let base_sequence = if has_base { Sequence(reader.read_varint()?) } else { FOLDED_BASE };
    let count = base_sequence.0.saturating_add(transaction_count);
    Ok(Checkpoint {
        delegation,
        base_sequence,
        transaction_count,
        last_tick: 0,
        program_status: None,
        slots: vec![SlotUpdate { slot: 0, count, new_epochs: None }],
        checksum: reader.read_slice(4)?.try_into().expect("the slice has that length"),
        ending: None,
        key_changes: None,
        model: MODELS[(form % MODELS.len() as u64) as usize],
        delta: encoding.slice_ref(reader.read_bytes()?),
    })
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::*;
    use crate::Ending;
    use crate::wire::{decode_value, encode_value};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct List(#[serde(with = "super")] Vec<Checkpoint>);

    #[test]
    fn keeps_the_base_sequence_of_a_short_form_beside_folded_ones() {
        let folded: List = decode_value(&[7, 13, 5, 1, 2, 3, 4, 0]).unwrap();
        let explicit = folded.0[0].unfold_base(Sequence(2000)).into_owned();
        assert_eq!(explicit.count_listed_bytes(), folded.0[0].count_listed_bytes() + 2);
        let list = List(vec![explicit.clone(), explicit.clone(), folded.0[0].clone(), explicit]);
        assert_eq!(decode_value::<List>(&encode_value(&list)).unwrap(), list);
    }

    #[test]
    fn decodes_a_version_4_short_form_without_a_transaction() {
        let List(checkpoints) = decode_value(&[7, 1, 5, 1, 2, 3, 4, 0]).unwrap();
        let checkpoint = checkpoints[0].unfold_base(Sequence(9));
        let fields =
            (checkpoint.delegation, checkpoint.base_sequence, checkpoint.transaction_count);
        assert_eq!(fields, (DelegationNumber(5), Sequence(9), 0));
    }

    #[test]
    fn round_trips_each_form_at_its_length() {
        let cases = [
            (0, 2004, None, [6, 6]),
            (0, 6, None, [12, 13]),
            (3, 2004, None, [13, 14]),
            (0, 2004, Some(Ending::Moved), [17, 18]),
        ];
        for (slot, count, ending, lengths) in cases {
            for model in MODELS {
                let create = |number| Checkpoint {
                    delegation: DelegationNumber(number),
                    base_sequence: Sequence(2000),
                    transaction_count: 4,
                    last_tick: 0,
                    program_status: None,
                    slots: vec![SlotUpdate { slot, count, new_epochs: None }],
                    checksum: [1; 4],
                    ending: ending.clone(),
                    key_changes: None,
                    model,
                    delta: Bytes::new(),
                };
                let create = |number| {
                    let mut checkpoint = create(number);
                    checkpoint.fold_base();
                    assert_eq!(*checkpoint.unfold_base(Sequence(2000)), create(number));
                    checkpoint
                };
                let length = lengths[usize::from(model.is_some())];
                assert_eq!(create(100_000).count_listed_bytes(), length);
                // The differences take 3, 1 and 10 bytes.
                let list = List([100_000, 100_100, 7].map(create).into());
                let encoding = encode_value(&list);
                assert_eq!(encoding.len(), 1 + 3 * length + 14);
                assert_eq!(decode_value(&encoding), Ok(list));
                let truncated = Bytes::copy_from_slice(&encoding[1..encoding.len() - 1]);
                assert!(decode_value::<List>(&encode_value(&truncated)).is_err());
            }
        }
    }
}

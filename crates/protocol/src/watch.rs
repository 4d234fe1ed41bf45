//! How a node sends a [`WatchBlock`]: in parts if it is large, and as a delta if it is a checkpoint.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DelegationInfo, Error, Height, KeyList, RecordIndex, RecordMetadata, RecordSet, Records,
    Sequence, Version, WatchBlock, apply_change, visit_changes,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WatchPart {
    /// The records of a block follow each other in its parts. Only the last has its delegations.
    Records {
        block: WatchBlock,
        is_last: bool,
    },
    /// The base of the checkpoints that follow, until a block changes its records in another way.
    Snapshot(Box<WatchSnapshot>),
    Checkpoint(WatchCheckpoint),
    /// Replaces that of the snapshot, whose values stay valid.
    Info(Box<DelegationInfo>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchSnapshot {
    /// Each checkpoint replaces its sequence, its height and the counts of its slots.
    pub info: DelegationInfo,
    pub keys: KeyList,
    pub values: RecordSet,
}

/// A block in which the watched delegation has one checkpoint, and nothing else happens to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchCheckpoint {
    pub height: Height,
    /// That of the changed records.
    pub version_index: u32,
    pub sequence: Sequence,
    pub slot_counts: Vec<u64>,
    /// The tokens of an update's delta, whose IDs are indexes of the snapshot's keys.
    pub delta: Bytes,
}

/// Assembles the blocks of one watch on one connection.
#[derive(Default)]
pub struct WatchDecoder {
    partial: Option<WatchBlock>,
    snapshot: Option<Box<WatchSnapshot>>,
}

fn create_order_error() -> Error {
    Error::Malformed("the part of a watch does not follow the previous one".to_owned())
}

impl WatchDecoder {
    /// Returns the block that `part` completes.
    pub fn decode_part(&mut self, part: WatchPart) -> Result<Option<WatchBlock>, Error> {
        match part {
            WatchPart::Records { mut block, is_last } => {
                if let Some(mut partial) = self.partial.take() {
                    partial.keys.append(&mut block.keys);
                    partial.records.metadata.append(&mut block.records.metadata);
                    block
                        .records
                        .values
                        .iter()
                        .for_each(|value| partial.records.values.push_value(value));
                    (block.keys, block.records) = (partial.keys, partial.records);
                }
                self.partial = Some(block);
                Ok(self.partial.take_if(|_| is_last))
            }
            WatchPart::Snapshot(snapshot) if snapshot.keys.len() == snapshot.values.len() => {
                self.snapshot = Some(snapshot);
                Ok(None)
            }
            WatchPart::Snapshot(_) => Err(create_order_error()),
            WatchPart::Info(info) => {
                self.snapshot.as_mut().ok_or_else(create_order_error)?.info = *info;
                Ok(None)
            }
            WatchPart::Checkpoint(checkpoint) => self
                .snapshot
                .as_mut()
                .ok_or_else(create_order_error)?
                .apply_checkpoint(&checkpoint)
                .map(Some),
        }
    }
}

impl WatchSnapshot {
    fn apply_checkpoint(&mut self, checkpoint: &WatchCheckpoint) -> Result<WatchBlock, Error> {
        let &WatchCheckpoint { height, version_index, sequence, .. } = checkpoint;
        let Self { info, keys, values } = self;
        (info.committed_sequence, info.committed_height) = (sequence, height);
        std::iter::zip(&mut info.slots, &checkpoint.slot_counts)
            .for_each(|(slot, &count)| slot.count = count);
        let mut block = WatchBlock {
            height,
            keys: Vec::new(),
            records: Records::default(),
            delegations: vec![info.clone()],
        };
        // The changes are in the order of their keys.
        visit_changes(&checkpoint.delta, &mut |index: RecordIndex, change| {
            let is_applied =
                usize::from(index) < values.len() && apply_change(values, index, change).is_some();
            is_applied.then_some(()).ok_or_else(create_order_error)?;
            let value = values.get_value(index);
            block.keys.push(keys.get_key(index).to_owned());
            block.records.values.push_value(value);
            block.records.metadata.push(RecordMetadata {
                version: value.map(|_| Version::Ledger { height, index: version_index }),
                delegation: Some((info.assignment.number, sequence)),
                ..RecordMetadata::default()
            });
            Ok(())
        })?;
        Ok(block)
    }
}

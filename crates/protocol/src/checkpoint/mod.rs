//! Checkpoints: the change of one delegation since its last committed state.

mod delta;
mod encoding;
mod key_changes;
pub(crate) mod list;
pub(crate) mod selection;
mod table;

use bytes::Bytes;
pub use delta::{DeltaEncoder, apply_delta, apply_delta_in_place};
pub use key_changes::{EncodedKey, KeyChanges};
use serde::{Deserialize, Serialize};

use crate::{DelegationNumber, Error, HolderRank, RecordIndex, RecordSet, Sequence, SlotIndex};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "encoding::EncodedCheckpoint", into = "encoding::EncodedCheckpoint")]
pub struct Checkpoint {
    pub delegation: DelegationNumber,
    /// Must equal the ledger's committed sequence, after [`Self::unfold_base`].
    pub base_sequence: Sequence,
    /// The new sequence less the base, which is shorter. Only a final checkpoint, and one that
    /// covers an addition or reports a program's error, upgrade or presence, may have 0.
    pub transaction_count: u64,
    /// The number of the last applied tick, or 0 if there was none.
    pub last_tick: u64,
    pub program_status: Option<Box<crate::ProgramStatus>>,
    /// The slots that changed since the base, in ascending order.
    pub slots: Vec<SlotUpdate>,
    /// `truncate_checksum` of the resulting records' checksum.
    pub checksum: [u8; 4],
    pub ending: Option<Ending>,
    pub key_changes: Option<Box<KeyChanges>>,
    /// The model of the lease that `delta` is encoded with.
    pub model: Option<ModelSlot>,
    /// Without a model, the output of [`DeltaEncoder`].
    pub delta: Bytes,
}

/// A lease has two checkpoint models, so that it can replace one while commits name the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModelSlot {
    First,
    Second,
}

impl ModelSlot {
    pub fn get_other(self) -> Self {
        if self == Self::First { Self::Second } else { Self::First }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotUpdate {
    pub slot: SlotIndex,
    pub count: u64,
    /// The `epoch_starts` that were appended since the base, with the latest holder's rank.
    pub new_epochs: Option<(Vec<u64>, HolderRank)>,
}

/// Why a checkpoint is the delegation's last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Finished {
        result: Bytes,
    },
    TimedOut,
    Moved,
    Revoked,
    /// The checkpoint has debited the sources of `credits`, which are encoded operations.
    FinishedWithCredits {
        result: Bytes,
        credits: Bytes,
    },
    /// Leaves the name resumable. The message has at most `MAX_RESULT_BYTES`.
    ProgramFailed(String),
    /// As `Moved`, from an executor that is only busy. It keeps the successor if no other takes it.
    Rebalanced,
}

impl Ending {
    pub fn new_finish(result: &[u8], credits: &[u8]) -> Self {
        let result = Bytes::copy_from_slice(result);
        match credits {
            [] => Self::Finished { result },
            _ => Self::FinishedWithCredits { result, credits: Bytes::copy_from_slice(credits) },
        }
    }
}

/// The records after a checkpoint.
#[derive(Debug)]
pub struct CheckpointResult {
    pub records: RecordSet,
    /// The records whose value differs from the base, in ascending order.
    pub changed: Vec<RecordIndex>,
    /// `records.compute_checksum()`.
    pub checksum: u64,
}

pub fn truncate_checksum(checksum: u64) -> [u8; 4] {
    (checksum as u32).to_le_bytes()
}

impl Checkpoint {
    /// Returns a checkpoint that changes only the ranks of `slots`, which have no new epoch starts.
    pub fn create_fence(
        delegation: DelegationNumber,
        base_sequence: Sequence,
        slots: Vec<SlotUpdate>,
    ) -> Self {
        Self {
            delegation,
            base_sequence,
            transaction_count: 0,
            last_tick: 0,
            program_status: None,
            slots,
            checksum: [0; 4],
            ending: None,
            key_changes: None,
            model: None,
            delta: Bytes::new(),
        }
    }

    /// Whether this has the form of [`Self::create_fence`].
    pub fn is_fence(&self) -> bool {
        let has_only_rank =
            |update: &SlotUpdate| update.new_epochs.as_ref().is_some_and(|it| it.0.is_empty());
        self.transaction_count == 0
            && !self.slots.is_empty()
            && self.slots.iter().all(has_only_rank)
            && *self == Self::create_fence(self.delegation, self.base_sequence, self.slots.clone())
    }

    pub fn get_sequence(&self) -> Sequence {
        self.base_sequence.saturating_add(self.transaction_count)
    }

    /// Returns the encoded credits that commit with this checkpoint.
    pub fn get_credits(&self) -> &[u8] {
        match &self.ending {
            Some(Ending::FinishedWithCredits { credits, .. }) => credits,
            _ => &[],
        }
    }

    pub fn get_program_error(&self) -> Option<&str> {
        self.program_status.as_ref()?.error.as_deref()
    }

    pub fn get_upgrade_result(&self) -> Option<&crate::UpgradeResult> {
        self.program_status.as_ref()?.upgrade.as_ref()
    }

    pub fn get_connected_slots(&self) -> Option<u64> {
        self.program_status.as_ref()?.connected_slots
    }

    /// Counts its delegation and the target of each credit.
    pub fn count_items(&self) -> usize {
        1 + crate::iterate_credits(self.get_credits()).count()
    }

    /// Applies a delta without a model to `base`, and verifies the checksum of the result.
    pub fn apply_to(&self, base: &RecordSet) -> Result<CheckpointResult, Error> {
        let (records, changed) = apply_delta(base, &self.delta)?;
        self.verify_result(records, changed)
    }

    /// Checks the records that the delta yielded against the checksum.
    pub fn verify_result(
        &self,
        records: RecordSet,
        changed: Vec<RecordIndex>,
    ) -> Result<CheckpointResult, Error> {
        let checksum = records.compute_checksum();
        if truncate_checksum(checksum) != self.checksum {
            return Err(Error::Invalid(format!(
                "the checkpoint of delegation {} at sequence {} does not match its checksum",
                self.delegation,
                self.get_sequence()
            )));
        }
        Ok(CheckpointResult { records, changed, checksum })
    }
}

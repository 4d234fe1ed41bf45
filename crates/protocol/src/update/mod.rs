//! The one encoding in which receivers follow a delegation: a snapshot, and then updates.
//!
//! An update's *delta* is a [`KeyPreamble`] and then tokens, which name each written record by its ID
//! and give its changed bytes. The changed ranges of a record are its *shape*. Reading a delta needs
//! no values, so it can be filtered and stored without them. See `journal/update-encoding.md`.
//!
//! | Token | Meaning |
//! |---|---|
//! | `1 L gggg nn` | A range of `n + 1` bytes, `g` after the previous one. `L` ends the shape, and its bytes follow. |
//! | `000 L nnnn` | The same with `n` bytes, or a varint of them if `n` is 0. A varint of the gap follows. |
//! | `001 nnnnn` | The next `n + 1` records have the previous shape. Their bytes follow. |
//! | `010 sssss` | From now on, each ID is the previous one plus `s`. The stride starts as 1, and the IDs at 0. |
//! | `0x60` to `0x64` | The next ID; a record with an empty shape; a put; a delete; a splice |

mod reader;
mod writer;

use std::ops::Range;

pub use reader::{apply_change, apply_update_delta, visit_changes};
use serde::{Deserialize, Serialize};
pub use writer::UpdateWriter;

use crate::{AdditionId, DelegationNumber, Origin, Sequence, SlotIndex};

const SHORT_RANGE: u8 = 0x80;
const SHORT_RANGE_IS_LAST: u8 = 0x40;
const LONG_RANGE_IS_LAST: u8 = 0x10;
const REPEAT: u8 = 0x20;
const STRIDE: u8 = 0x40;
/// The operand of `REPEAT` and `STRIDE`.
const OPERAND_MASK: u8 = 0x1f;
const NEXT_ID: u8 = 0x60;
const UNCHANGED: u8 = 0x61;
const PUT: u8 = 0x62;
const DELETE: u8 = 0x63;
const SPLICE: u8 = 0x64;

/// One transaction, or one addition of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateEntry<'a> {
    /// For an addition, that of the preceding transaction.
    pub sequence: Sequence,
    pub cause: UpdateCause,
    #[serde(with = "serde_bytes")]
    pub delta: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpdateCause {
    Slot(SlotIndex),
    Timer {
        tick: u64,
    },
    /// Its migration, or its handler of a connect or a disconnect.
    Program,
    Addition(AdditionId),
}

impl From<Origin> for UpdateCause {
    #[inline]
    fn from(origin: Origin) -> Self {
        match origin {
            Origin::Slot { slot, .. } => Self::Slot(slot),
            Origin::Timer { tick } => Self::Timer { tick },
            Origin::Upgrade { .. } | Origin::Presence { .. } => Self::Program,
        }
    }
}

/// Identifies one state of a lineage. Sequences repeat after a rollback, but not in one delegation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdatePosition {
    pub delegation: DelegationNumber,
    pub sequence: Sequence,
    /// An addition of keys has no sequence of its own.
    pub addition_count: u32,
}

impl UpdatePosition {
    #[inline]
    pub fn advance_past(&mut self, update: &UpdateEntry<'_>) {
        self.sequence = update.sequence;
        if let UpdateCause::Addition(id) = update.cause {
            self.addition_count = id.number;
        }
    }
}

/// What a delta does to one record. A record may have several changes, which apply in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordChange<'a> {
    /// `bytes` has the new contents of the ascending `ranges`. With none, only the version changes.
    Patch {
        ranges: &'a [Range<usize>],
        bytes: &'a [u8],
    },
    Put(&'a [u8]),
    Delete,
    /// Replaces what lies between the value's first `head_length` and last `tail_length` bytes.
    Splice {
        head_length: usize,
        tail_length: usize,
        bytes: &'a [u8],
    },
}

//! A result that the checker compares with the model, at once or later.

use crate::holdings::Position;
use crate::{Grant, LineageId, Read, RecordId, Values, ViolationKind};

pub(crate) enum Check {
    Read(Box<Read>),
    /// The records were free before the grant, and had the values of its snapshot.
    Grant(Box<Grant>),
    /// The record was free.
    Write {
        record: RecordId,
        position: Position,
    },
    Snapshot {
        lineage: LineageId,
        sequence: u64,
        values: Box<Values>,
    },
}

impl Check {
    pub fn get_violation_kind(&self) -> ViolationKind {
        match self {
            Self::Read(read) if read.is_final => ViolationKind::FinalState,
            Self::Read(_) => ViolationKind::WrongRead,
            Self::Grant(_) | Self::Snapshot { .. } => ViolationKind::WrongSnapshot,
            Self::Write { .. } => ViolationKind::SecondWriter,
        }
    }

    pub fn describe(&self) -> String {
        match self {
            Self::Read(read) => format!(
                "the read from node {} at height {}, begun at {} ns",
                read.node, read.height, read.started_at
            ),
            Self::Grant(grant) => format!("the snapshot of delegation {}", grant.delegation),
            Self::Write { position, .. } => format!("the write at {position:?}"),
            Self::Snapshot { lineage, sequence, .. } => {
                format!("the snapshot of lineage {lineage} at sequence {sequence}")
            }
        }
    }
}

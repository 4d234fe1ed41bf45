//! The client history: what one load generator sent and received, in real-time order.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{PLAYER_COUNT, RecordId};

/// Nanoseconds since the start of the run.
pub type Nanos = u64;
/// Identifies a delegation name: the first delegation and all its successors.
pub type LineageId = u64;

/// A delegation number and a committed sequence.
pub type Lock = (u64, u64);

/// Each writer numbers its transactions from 0, across successors and replays.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Delegated(Box<Grant>),
    /// A successor started in block `height`.
    Resumed {
        lineage: LineageId,
        delegation: u64,
        height: u64,
    },
    /// The delegation ended in block `height`, with the checkpoint at `sequence`.
    Ended {
        lineage: LineageId,
        delegation: u64,
        height: u64,
        sequence: u64,
        /// The records may stay locked for at most this many blocks, to await a reassignment.
        #[serde(default)]
        reserved_block_count: u64,
        /// The delegation was reverted, and its successor commits all that it had applied.
        #[serde(default)]
        is_recovered: bool,
    },
    /// No successor follows, and the client has reported every outcome.
    Closed {
        lineage: LineageId,
    },
    Submitted {
        lineage: LineageId,
        /// `None` for a transaction without operations.
        tick: Option<u32>,
        scheduled_at: Nanos,
        /// By writer.
        transaction_counts: [u16; PLAYER_COUNT],
        /// False if the client did not accept all of the tick's transactions.
        is_complete: bool,
    },
    /// `first_sequence` is `None` if the acks were lost, so that the client could not learn it.
    Applied {
        transactions: Transactions,
        delegation: u64,
        first_sequence: Option<u64>,
    },
    /// A watermark: the range may include transactions that already have an outcome.
    Committed {
        transactions: Transactions,
        sequence: u64,
        height: u64,
    },
    /// `sequence` is the checkpoint that was kept.
    RolledBack {
        transactions: Transactions,
        sequence: u64,
    },
    Replayed {
        transactions: Transactions,
    },
    /// The transactions were refused, and so never applied.
    Rejected {
        transactions: Transactions,
    },
    /// The state that a rollback or a successor gave to the application.
    Snapshot {
        lineage: LineageId,
        sequence: u64,
        values: Box<Values>,
    },
    Copied {
        lineage: LineageId,
        copy: HeldCopy,
    },
    /// The lineage has spectators, whose copies are compared with its `ObservationKind::State`s.
    Broadcast {
        lineage: LineageId,
    },
    Read(Box<Read>),
    Written {
        record: RecordId,
        write_id: u64,
        height: u64,
        index: u32,
    },
    /// The write may or may not have taken effect.
    WriteUndecided {
        record: RecordId,
        write_id: u64,
    },
    /// A request for these records gave no snapshot, but may have locked them.
    DelegationUndecided {
        records: Vec<RecordId>,
    },
    /// A write or a delegation was refused because `record` is delegated.
    Refused {
        record: RecordId,
    },
    /// Every ledger request that is still in flight began at or after `oldest_request_at`.
    Watermark {
        oldest_request_at: Nanos,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub lineage: LineageId,
    pub group: u32,
    pub match_id: u64,
    pub records: Vec<RecordId>,
    pub delegation: u64,
    pub height: u64,
    /// The snapshot with which the handle started.
    pub values: Values,
    /// Of that snapshot. Only a program's timer can have raised it above 0.
    #[serde(default)]
    pub sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transactions {
    pub lineage: LineageId,
    pub writer: u8,
    pub numbers: Range<u64>,
}

/// The records that a subscribed player or a watcher has computed from a snapshot and its deltas.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeldCopy {
    pub delegation: u64,
    pub sequence: u64,
    /// From `compute_digest`.
    pub digest: u64,
    /// `None` for a watcher.
    pub player: Option<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub started_at: Nanos,
    pub node: u16,
    pub height: u64,
    pub records: Vec<RecordId>,
    pub values: Values,
    pub locks: Vec<Option<Lock>>,
    /// Part of the comparison of a node's final state with the model.
    pub is_final: bool,
}

/// A list of values, each of which may be absent. Serialized as hexadecimal strings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Values {
    bytes: Vec<u8>,
    /// Each value's end in `bytes`, and whether it is present.
    ends: Vec<(u32, bool)>,
}

impl Values {
    pub fn new<'a>(values: impl Iterator<Item = Option<&'a [u8]>> + Clone) -> Self {
        let mut bytes = Vec::with_capacity(values.clone().flatten().map(<[u8]>::len).sum());
        let append = |value: Option<&[u8]>| {
            bytes.extend_from_slice(value.unwrap_or_default());
            (bytes.len() as u32, value.is_some())
        };
        let ends = values.map(append).collect();
        Self { bytes, ends }
    }

    pub fn count(&self) -> usize {
        self.ends.len()
    }

    fn get_range(&self, index: usize) -> Option<Range<usize>> {
        let &(end, is_present) = self.ends.get(index)?;
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous].0);
        is_present.then_some(start as usize..end as usize)
    }

    pub fn get(&self, index: usize) -> Option<&[u8]> {
        self.get_range(index).map(|range| &self.bytes[range])
    }

    /// Does nothing if the bytes are outside the value, which only a wrong snapshot can cause.
    #[inline]
    pub(crate) fn patch(&mut self, index: usize, offset: usize, bytes: &[u8]) {
        let value = self.get_range(index).map(|range| &mut self.bytes[range]);
        if let Some(target) = value.and_then(|value| value.get_mut(offset..offset + bytes.len())) {
            target.copy_from_slice(bytes);
        }
    }

    pub(crate) fn iterate_present_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        let (mut rest, mut start) = (&mut self.bytes[..], 0);
        self.ends.iter().filter_map(move |&(end, is_present)| {
            let length = (end - std::mem::replace(&mut start, end)) as usize;
            rest.split_off_mut(..length).filter(|_| is_present)
        })
    }

    /// Changes the integer at offset 0. Does nothing if the value is too short, like `patch`.
    pub(crate) fn add_integer(&mut self, index: usize, delta: i64) {
        if let Some(&bytes) = self.get(index).and_then(<[u8]>::first_chunk) {
            let sum = u64::from_le_bytes(bytes).wrapping_add_signed(delta);
            self.patch(index, 0, &sum.to_le_bytes());
        }
    }
}

impl Serialize for Values {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq((0..self.count()).map(|index| self.get(index).map(hex::encode)))
    }
}

impl<'de> Deserialize<'de> for Values {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let texts = Vec::<Option<String>>::deserialize(deserializer)?;
        let values = texts.into_iter().map(|text| text.map(hex::decode).transpose());
        let values: Vec<_> = values.collect::<Result<_, _>>().map_err(serde::de::Error::custom)?;
        Ok(Self::new(values.iter().map(Option::as_deref)))
    }
}

/// A measurement that follows from the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Observation {
    pub lineage: LineageId,
    /// Of the tick, or the start of the read.
    pub scheduled_at: Nanos,
    pub at: Nanos,
    pub kind: ObservationKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObservationKind {
    /// Every transaction of the tick has had its first ack.
    Acknowledged { update_count: u16 },
    /// The same for an input to a program, which is timed like a tick and does not count as one.
    InputAcknowledged,
    /// The tick got its outcome, or the run ended. Each submitted tick has exactly one.
    Resolved(TickOutcome),
    /// The age of the oldest acknowledged tick that a read lacks, or 0.
    Staleness { age: Nanos },
    /// The last subscribed player got a committed transaction at `at`, which is `Nanos::MAX` if
    /// one never did.
    Delivered,
    /// A committed state of a broadcast lineage. `scheduled_at` is valid if `is_timed`.
    State { delegation: u64, sequence: u64, digest: u64, is_timed: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TickOutcome {
    Committed {
        applied_at: Nanos,
    },
    /// Acknowledged, and first rolled back or replayed at `reverted_at`. `is_lost` if it is not in
    /// the final state.
    Reverted {
        applied_at: Nanos,
        reverted_at: Nanos,
        is_lost: bool,
    },
    NeverAcknowledged,
    /// Acknowledged, and still without an outcome at the end of the run.
    NeverResolved,
}

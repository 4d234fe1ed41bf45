//! Messages between the primary of a group and its standby.
//!
//! The primary connects to the standby's client port, and sends `ExecutorRequest::OpenStream`.
//! Once that is accepted, its payloads concatenate to the stream: one frame per [`StreamRecord`].
//! A position is an offset into those bytes. An empty payload, in either direction, is a busy notice:
//! its sender is alive, and in a long call of a program.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::encode_value;
use crate::{ChainId, GroupEpoch, GroupId, Height, LeaseId, LogEntry, SignaturePurpose};

/// Names a member in one stream. The primary reuses it after `StreamRecord::Remove`.
pub type MemberIndex = u32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenStream {
    pub group: GroupId,
    /// The epoch in which the receiver would be the standby. No two streams of a group share it.
    pub number: GroupEpoch,
    /// The signature of [`OpenStream::compute_digest`] by the key of the primary's lease. Before a
    /// switch, that is the receiver's own.
    pub proof: Bytes,
}

impl OpenStream {
    /// A receiver accepts each number once, so the proof needs no challenge.
    pub fn compute_digest(&self, chain_id: ChainId, receiver: LeaseId) -> [u8; 32] {
        let message = encode_value(&(chain_id, self.group, self.number, receiver));
        SignaturePurpose::Stream.compute_digest(&message)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamRecord<'a> {
    Entry {
        member: MemberIndex,
        #[serde(borrow)]
        entry: LogEntry<'a>,
    },
    /// A member's whole applied state, which its later entries follow.
    Insert {
        member: MemberIndex,
        #[serde(with = "serde_bytes")]
        state: &'a [u8],
    },
    Remove {
        member: MemberIndex,
    },
    /// Follows each tick of the member's program, whether that was applied or not.
    Timer {
        member: MemberIndex,
        position: TimerPosition,
    },
    Heartbeat(StreamHeartbeat),
    /// Only asks for an acknowledgement.
    Empty,
    /// The primary asks for a switch. The standby first opens a stream to it with these fields.
    SwitchRequest {
        number: GroupEpoch,
        #[serde(with = "serde_bytes")]
        proof: &'a [u8],
    },
    /// The marker after a switch. The old primary keeps the state up to here as its replica.
    End,
    /// Replaces the programs that the standby keeps compiled for the member.
    Programs {
        member: MemberIndex,
        #[serde(with = "serde_bytes")]
        encoding: &'a [u8],
    },
    /// Whether the standby keeps the member's recent updates, for subscribers that fail over.
    KeepUpdates {
        member: MemberIndex,
        is_enabled: bool,
    },
    /// Precedes each transaction and addition of a recorded member, with the fields of its
    /// [`crate::RecordedEntry`] that the log lacks.
    Annotation {
        member: MemberIndex,
        time_ms: u64,
        #[serde(with = "serde_bytes")]
        input: Option<&'a [u8]>,
    },
    /// An archive has stored the member's recording up to here.
    Archived {
        member: MemberIndex,
        index: crate::EntryIndex,
    },
    /// The member has ended in this term, so the standby uploads what no archive has stored.
    EndRecording {
        member: MemberIndex,
    },
    /// The [`crate::SlotGenerations`] of a recorded member, after a slot's reset.
    SlotGenerations {
        member: MemberIndex,
        #[serde(with = "serde_bytes")]
        encoding: &'a [u8],
    },
    /// A token with a read filter has subscribed, as the first of this generation of a reset slot.
    SlotSubscribed {
        member: MemberIndex,
        slot: crate::SlotIndex,
        generation: crate::SlotGeneration,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHeartbeat {
    /// If the ledger reaches this height before a later heartbeat, the standby takes over. The
    /// primary has then failed to renew its lease, or none of the group's writers reaches it.
    pub handover_height: Height,
    /// For how many periods of 25 ms the primary has received no acknowledgement.
    pub silent_periods: u32,
    /// The silence after which it will give up on the standby.
    pub timeout_periods: u32,
    /// What a client's `ReportSilence` must have, once the group has a standby.
    pub report_key: Option<u64>,
}

impl Default for StreamHeartbeat {
    fn default() -> Self {
        Self {
            handover_height: Height::MAX,
            silent_periods: 0,
            timeout_periods: 0,
            report_key: None,
        }
    }
}

/// A program's timer, relative to the moment at which the record was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerPosition {
    pub period_ns: u64,
    pub next_number: u64,
    pub due_in_ns: i64,
    /// Whether any tick has run in this delegation.
    pub has_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamAcknowledgement {
    /// The standby has applied the stream up to here.
    pub position: u64,
    /// It is draining or full, and continues only until it is replaced or detached.
    pub requests_detach: bool,
    /// A candidate is not attached until it could serve every member.
    pub is_ready: bool,
    /// No program of a member is still being compiled. Unlike `is_ready`, it has no timeout.
    pub has_programs: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamStatus {
    Acknowledged(StreamAcknowledgement),
    /// The ledger has made the standby the primary.
    Promoted,
    /// The ledger has exchanged the roles, and the standby waits for `StreamRecord::End`.
    Switched,
    /// Relays a client's `AwaitPromotion`, or with `is_repeated` its `ReportSilence`.
    ClientReport {
        is_repeated: bool,
    },
}

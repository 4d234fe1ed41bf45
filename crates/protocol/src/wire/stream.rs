//! Messages between the primary of a group and its standby.
//!
//! The primary connects to the standby's client port, and sends `ExecutorRequest::OpenStream`.
//! Once that is accepted, its payloads concatenate to the stream: one frame per [`StreamRecord`].
//! A position is an offset into those bytes.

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
    /// The signature of [`OpenStream::compute_digest`] by the key of the primary's lease.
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
    /// If the ledger reaches `handover_height` before a later heartbeat, the primary has failed
    /// to renew its lease, and the standby takes over before that expires.
    Heartbeat {
        handover_height: Height,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamStatus {
    /// The standby has applied the stream up to `position`. With `requests_detach`, it is
    /// draining or full, and continues only until the ledger has detached it.
    Acknowledged { position: u64, requests_detach: bool },
    /// The ledger has made the standby the primary.
    Promoted,
}

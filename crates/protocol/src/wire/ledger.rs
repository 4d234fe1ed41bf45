//! Messages between a ledger node and its clients, executors included.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Consistency, Demand, Error, FeedBlock, GrantRange, Height, LeaseId, NodeIndex,
    NodeStatus, PublicKey, Query, Receipt, SignaturePurpose, SignedTransaction, SigningKey,
    StateHash, TransactionId, WatchFilter, WriteCredit,
};

/// Chosen by the client. Responses repeat it, and may arrive in any order.
pub type RequestId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerRequest {
    /// Answered with `Receipt` once its block has committed, or with `Refused`, or with
    /// `Undecided`. A node that does not lead refuses with `NotLeader`.
    Submit {
        id: RequestId,
        transaction: Bytes,
    },
    Query {
        id: RequestId,
        consistency: Consistency,
        query: Query,
    },
    /// Starts after `after_height`, or after the node's current height. `Refused` ends it.
    Watch {
        id: RequestId,
        filter: WatchFilter,
        after_height: Option<Height>,
    },
    /// Ends a watch or a lease feed.
    Cancel {
        id: RequestId,
    },
    Status {
        id: RequestId,
    },
    /// Starts the lease's feed after `after_height`, and entitles this connection to `Demand` and
    /// `Commit`. `proof` signs the node's `Hello` nonce with the key that registered the lease.
    /// A node that is behind `after_height` waits. `Refused` ends the feed.
    FollowLease {
        id: RequestId,
        lease: LeaseId,
        after_height: Height,
        proof: Bytes,
    },
    /// Has no answer other than credits. A follower forwards this request and the next.
    Demand(Demand),
    /// Only the feed resolves a commit. A `Refused` says that this copy of it was dropped.
    /// `is_renewal` marks the commit of one write that renews the lease without credit.
    /// A `Body::Reconfigure` is sent as a renewal is. Both may use a connection without the feed.
    /// Answered with `Received`.
    Commit {
        id: RequestId,
        transaction: Bytes,
        is_renewal: bool,
    },
    /// `proof` signs the node's `Hello` nonce with an administrator's `key`. Answered with
    /// `Operated` or `Disconnect`. The node handles no other request of the connection meanwhile.
    Operate {
        id: RequestId,
        key: PublicKey,
        proof: Bytes,
        operation: NodeOperation,
    },
    /// A part of a commit of the lease that this connection follows. The one that ends at the
    /// commit's end acts as its `Commit`, and may be empty. Answered with `Uploaded`.
    Upload {
        id: RequestId,
        part: UploadPart,
        is_renewal: bool,
        /// The upload may outlast this route, so the other voters should have it too.
        needs_copies: bool,
    },
    /// Reads grants of the lease that this connection follows, from a state at `min_height` or
    /// later. Answered with `GrantParts`, in the order of the requests.
    ReadGrants {
        id: RequestId,
        min_height: Height,
        ranges: Vec<GrantRange>,
    },
    /// Like `Submit`, but a node that does not lead passes it on to the leader. The answers mean the
    /// same.
    Relay {
        id: RequestId,
        transaction: Bytes,
    },
    /// The next request, if it is a `Query` or a `Watch`, reads as the holder of this token.
    Authenticate(Bytes),
    /// Reads a model of the lease that this connection follows, from a state at `min_height` or
    /// later. Answered with `Answer::ModelPart`. It is no `Query`, because a model can reveal
    /// private records.
    ReadModel {
        id: RequestId,
        min_height: Height,
        slot: crate::ModelSlot,
        offset: u32,
    },
    /// Sets whether the node sends on this connection in packets that every path carries. Has no
    /// answer, and no effect unless the connection follows a lease.
    SetSegmentLimit {
        is_enabled: bool,
    },
    /// Makes this connection's `Status` requests count as signs of life of `lease`, and lets the
    /// voter accept the echoes after `echo_number`. `proof` is as for `FollowLease`. Has no answer.
    IdentifyLease {
        lease: LeaseId,
        proof: Bytes,
        probe_key: super::ProbeKey,
        echo_number: u64,
    },
    /// Answered with `Answer::Versions`, from the node's own state and connections.
    Versions {
        id: RequestId,
    },
    /// Answered with `PublicAddresses`, from the node's configuration.
    PublicAddresses,
}

impl LedgerRequest {
    /// `nonce` is that of the node's `Hello`.
    pub fn sign_operation(key: &SigningKey, nonce: &[u8; 16], operation: NodeOperation) -> Self {
        let proof = key.sign_digest(&SignaturePurpose::Connection.compute_digest(nonce));
        Self::Operate { id: 0, key: key.get_public_key(), proof: proof.to_vec().into(), operation }
    }
}

/// Identifies the encoding of a transaction that travels in parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadHeader {
    pub id: TransactionId,
    pub byte_count: u32,
    pub valid_until_height: Height,
}

impl From<&SignedTransaction> for UploadHeader {
    fn from(signed: &SignedTransaction) -> Self {
        let valid_until_height = signed.transaction.valid_until_height;
        Self { id: signed.id, byte_count: signed.encoding.len() as u32, valid_until_height }
    }
}

/// The unit of an upload, from an executor to a voter and from there to other voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadPart {
    pub header: UploadHeader,
    pub offset: u32,
    pub bytes: Bytes,
}

impl UploadPart {
    pub fn get_end_offset(&self) -> u32 {
        self.offset.saturating_add(self.bytes.len() as u32)
    }

    pub fn is_last(&self) -> bool {
        self.get_end_offset() == self.header.byte_count
    }
}

/// What an administrator asks of one node, outside the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeOperation {
    /// To this voter, or to the most current one.
    TransferLeadership(Option<NodeIndex>),
    /// Sends the serialized state in `BackupChunk`s. It has every block that had committed.
    Backup,
    /// An archive sends a snapshot and the blocks up to this height in `BackupChunk`s, and then the
    /// hash of that state.
    BackupAtHeight(Height),
    /// From an executor's key, to an archive. See [`super::ChunkUpload`] for what follows.
    UploadRecordings,
    /// From the key in another archive's `ArchiveStatus`, to an archive.
    CopyRecordings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerResponse {
    Receipt {
        id: RequestId,
        receipt: Receipt,
    },
    /// This copy of the request had no effect, and never will.
    Refused {
        id: RequestId,
        error: Error,
    },
    /// The node lost the leadership after it proposed the transaction, which may still commit.
    /// Submitting the same bytes again is safe.
    Undecided {
        id: RequestId,
        leader: Option<NodeIndex>,
    },
    Answer {
        id: RequestId,
        height: Height,
        answer: Answer,
    },
    WatchPart {
        id: RequestId,
        /// The encoding of a [`crate::WatchPart`], which watches share.
        part: Bytes,
    },
    Status {
        id: RequestId,
        status: NodeStatus,
    },
    FeedBlock {
        id: RequestId,
        #[cfg_attr(target_family = "wasm", serde(deserialize_with = "crate::wire::refuse_value"))]
        block: FeedBlock,
        leader: Option<NodeIndex>,
    },
    WriteCredit(WriteCredit),
    /// The node closes the connection after this message.
    Disconnect(Error),
    BackupChunk {
        id: RequestId,
        bytes: Bytes,
    },
    /// `state_hash` is that of the state in which the operation began.
    Operated {
        id: RequestId,
        state_hash: StateHash,
    },
    /// Only says that a `Commit` has reached the leader, or a node without one. With ID 0, it says that
    /// more bytes of a client's incomplete frame have.
    Received {
        id: RequestId,
    },
    /// One part per range. It is `None` or missing if the node cannot supply it now.
    GrantParts {
        id: RequestId,
        parts: Vec<Option<Bytes>>,
    },
    /// For an executor: the delegations that their players have reported as unreachable.
    ReportedUnreachable(Vec<crate::DelegationNumber>),
    /// As `Received`, for an `Upload`. The next part should start at `offset`.
    Uploaded {
        id: RequestId,
        offset: u32,
        /// The part was ignored, because the node lacks earlier bytes.
        has_gap: bool,
    },
    PublicAddresses(PublicAddresses),
    /// For a primary, while a block is slow: the leader has received revokes of these delegations.
    RevokesPending(Vec<crate::DelegationNumber>),
    /// For both executors of these groups: their primary is late with a revoked member's final checkpoint.
    HandoverRequested(Vec<(crate::GroupId, crate::GroupEpoch)>),
    /// For an executor: those of a `Query::StalledDelegations`.
    ReportedStalled(Vec<crate::DelegationNumber>),
}

/// Where a client with one URL reaches the other servers. Each address is a `host:port`, a URL, or a
/// path under that one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicAddresses {
    pub archives: Vec<String>,
    pub relays: Vec<String>,
}

//! Messages between ledger nodes. They have their own encoding, which keeps network input away
//! from the protobuf parser of raft-rs.

use bytes::Bytes;
use leasehold_protocol::NodeIndex;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::{AgreedDigest, Entry, Execution, LogIndex, LogPosition, ProcessId, ReadId, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub sender_process: ProcessId,
    /// The receiver's process from which the sender last heard. What the sender knows about that
    /// process, such as the length of its log, may be false for a later one.
    pub receiver_process: Option<ProcessId>,
    pub body: Body,
}

/// Holds a commit of one write.
const MAX_CONTROL_BYTES: usize = 8 * 1024;

impl Message {
    /// Whether it carries a part of the log, which may be dropped for a peer that is behind.
    pub fn is_append(&self) -> bool {
        matches!(
            &self.body,
            Body::Raft(RaftMessage { kind: RaftKind::Append, .. }) | Body::Preview(_)
        )
    }

    /// Whether it is the application's, which repeats what is lost.
    pub fn is_forwarded(&self) -> bool {
        matches!(&self.body, Body::Forwarded { .. })
    }

    pub fn needs_small_packets(&self) -> bool {
        matches!(&self.body, Body::Forwarded { mode: ForwardMode::SmallPackets, .. })
    }

    /// Appends, empty ones too, share one connection so that they stay in order. A small forwarded
    /// message may be a lease's renewal or credit, which must not wait behind them.
    pub fn is_bulk(&self) -> bool {
        self.is_append()
            || matches!(&self.body, Body::Forwarded { data, mode } if *mode != ForwardMode::Unordered || data.len() > MAX_CONTROL_BYTES)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForwardMode {
    Unordered,
    /// The message overtakes only earlier ones that are `Unordered`.
    Ordered,
    /// As `Ordered`, in packets that every path carries.
    SmallPackets,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Raft(RaftMessage),
    /// From a restarted voter, or from a replica that subscribes to the leader.
    Poll {
        round: u64,
        needs_minimum: bool,
    },
    PollAnswer {
        round: u64,
        term: Term,
        last_position: LogPosition,
        leads: bool,
        /// False also while the sender's disk has stalled, because it can then elect nobody.
        is_recovered: bool,
        has_chain_started: bool,
    },
    /// From the leader: a voter's stored barrier, or for a replica the last committed entry.
    Minimum(LogPosition),
    ReadRequest {
        id: ReadId,
    },
    ReadResponse {
        id: ReadId,
        committed: LogPosition,
    },
    ConfirmRequest {
        term: Term,
        round: u64,
    },
    ConfirmResponse {
        term: Term,
        round: u64,
    },
    /// To the leader: the application's last entry, the last digest that the sender has synced, and
    /// the position of the last `Agreed` received.
    Executed {
        execution: Execution,
        recorded: Option<AgreedDigest>,
        agreed: LogPosition,
    },
    /// Replaces `PollAnswer` while the sender knows that it has lost data.
    CorruptPollAnswer {
        round: u64,
        term: Term,
        last_position: LogPosition,
        has_chain_started: bool,
    },
    /// Between the applications of two nodes.
    Forwarded {
        data: Bytes,
        mode: ForwardMode,
    },
    /// From the leader: three voters have computed this digest, and each that has should sync it.
    Matched(AgreedDigest),
    /// From the leader: three voters have synced this digest.
    Agreed(AgreedDigest),
    /// From the leader's application, about the entry that it will propose next.
    Preview(Bytes),
    /// To the leader or candidate of `term`: a sync is running, or a part of a large message or of
    /// a snapshot has arrived. Like `Campaigning`, it only postpones timeouts.
    Progress {
        term: Term,
        is_receiving: bool,
    },
    /// From a candidate that waits for its own sync, or for that of a voter.
    Campaigning {
        term: Term,
    },
    /// Between the applications of two voters. The driver delivers it at once, and not through
    /// `Consensus`, where it would wait for the execution of entries.
    Gossip(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    /// Names the leader's restart point in `log_term` and `index`, and the index before its first
    /// entry in `commit_index`. A follower that has not committed the latter fetches the snapshot.
    SnapshotOffer,
    TimeoutNow,
}

const KINDS: [(RaftKind, MessageType); 10] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::SnapshotOffer, MessageType::MsgSnapshot),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// The fields of `eraftpb::Message` that this crate's use of raft-rs needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftKind,
    /// Increases with each message of the sender's process.
    pub sequence: u64,
    pub term: Term,
    pub log_term: Term,
    pub index: LogIndex,
    pub commit_index: LogIndex,
    pub commit_term: Term,
    pub is_rejection: bool,
    pub rejection_hint: LogIndex,
    pub is_transfer: bool,
    pub entries: Vec<Entry>,
}

impl RaftMessage {
    pub(crate) fn get_position(&self) -> LogPosition {
        LogPosition { term: self.log_term, index: self.index }
    }

    pub(crate) fn from_raft(mut message: eraftpb::Message, sequence: u64) -> Self {
        let (kind, _) = *KINDS
            .iter()
            .find(|(_, message_type)| *message_type == message.msg_type)
            .expect("proposals, reads and transfers are never forwarded through raft-rs");
        if kind == RaftKind::SnapshotOffer {
            let metadata = message.take_snapshot().take_metadata();
            (message.log_term, message.index) = (metadata.term, metadata.index);
        }
        Self {
            kind,
            sequence,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit_index: message.commit,
            commit_term: message.commit_term,
            is_rejection: message.reject,
            rejection_hint: message.reject_hint,
            is_transfer: message.context == raft::CAMPAIGN_TRANSFER,
            entries: message.take_entries().into_iter().map(Entry::from_raft).collect(),
        }
    }

    pub(crate) fn into_raft(self, from: NodeIndex, to: NodeIndex) -> eraftpb::Message {
        let mut message = eraftpb::Message {
            msg_type: KINDS[self.kind as usize].1,
            from: to_raft_id(from),
            to: to_raft_id(to),
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit_index,
            commit_term: self.commit_term,
            reject: self.is_rejection,
            reject_hint: self.rejection_hint,
            ..Default::default()
        };
        if self.is_transfer {
            message.context = raft::CAMPAIGN_TRANSFER.into();
        }
        if self.kind == RaftKind::SnapshotOffer {
            message.set_snapshot(crate::log::build_snapshot(self.get_position(), to));
        }
        message.entries = self.entries.into_iter().map(Entry::into_raft).collect();
        message
    }
}

impl Entry {
    pub(crate) fn from_raft(entry: eraftpb::Entry) -> Self {
        Self { position: LogPosition { term: entry.term, index: entry.index }, data: entry.data }
    }

    pub(crate) fn into_raft(self) -> eraftpb::Entry {
        let LogPosition { term, index } = self.position;
        eraftpb::Entry { term, index, data: self.data, ..Default::default() }
    }
}

/// raft-rs reserves ID 0.
pub(crate) fn to_raft_id(node: NodeIndex) -> u64 {
    u64::from(node) + 1
}

pub(crate) fn from_raft_id(id: u64) -> Option<NodeIndex> {
    id.checked_sub(1).map(|node| node as NodeIndex)
}

//! Messages between an executor and its clients.
//!
//! The executor answers a channel's requests in order. Operations are borrowed from the frame.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{OpenStream, StreamStatus, append_value};
use crate::varint::{Reader, write_varint};
use crate::{
    Assignment, End, Error, GroupEpoch, GroupId, Height, HolderRank, KeyTable, LeaseId, Presence,
    Recipients, RecordSet, Sequence, SlotIndex, Version,
};

/// Chosen by the client, and unique among the connection's open channels. The executor indexes a
/// table with it, so it is below `MAX_CHANNELS`, and a client reuses it after `Closed`.
pub type ChannelId = u32;
pub const MAX_CHANNELS: u32 = 1 << 17;
pub const MAX_AWAITED_GROUPS: usize = 64;
/// While updates of this cost are unconsumed, a channel's next update waits on the executor, with
/// all later messages of that channel. It bounds how long one channel can delay the others.
pub const UPDATE_WINDOW: u32 = 128 * 1024;

/// Above the interval between a client's pings.
pub const MIN_REPORTED_IDLE_TIME: Duration = Duration::from_secs(2);

/// Returns an update's share of [`UPDATE_WINDOW`]: its bytes, and a fixed part for handling it.
#[inline]
pub fn get_update_cost(delta: &[u8]) -> u32 {
    128 + delta.len() as u32
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExecutorRequest<'a> {
    /// Answered with `Applied` or `Rejected`. `number` must be the slot's count plus 1.
    Apply {
        channel: ChannelId,
        number: u64,
        #[serde(with = "serde_bytes")]
        operations: &'a [u8],
    },
    /// Like `Apply`, but the transaction is the last, and `result` becomes the outcome.
    Finish {
        channel: ChannelId,
        number: u64,
        #[serde(with = "serde_bytes")]
        operations: &'a [u8],
        #[serde(with = "serde_bytes")]
        result: &'a [u8],
    },
    /// Answered with `Opened` or `Closed`. The client sends nothing else on the channel before.
    Open(Box<Open>),
    /// Requests a checkpoint ahead of the interval. It is rate limited, and has no answer.
    Checkpoint { channel: ChannelId },
    /// Answered with `Snapshot`.
    Read { channel: ChannelId },
    /// Answered with `Closed`, unless the executor has closed the channel already.
    Close { channel: ChannelId },
    /// Like `Close`, and the slot's next holder may continue the epoch. So the sender must never
    /// open the slot again, nor consult the ledger about a transaction that was not answered.
    Release { channel: ChannelId },
    /// Like `Open`, but refused with `Unavailable` while another holder has a channel on the slot.
    OpenIfVacant(Box<Open>),
    /// The client has consumed updates whose [`get_update_cost`] sums to `cost`. It sends this at
    /// the latest when that sum reaches half of [`UPDATE_WINDOW`]. It has no answer.
    Consumed { channel: ChannelId, cost: u32 },
    /// Shows that the client hears the executor on this connection. It has no answer.
    Ping,
    /// From another executor, as the connection's only request. Answered with `Replicated` or
    /// `Disconnect`. All later payloads are parts of the group's stream.
    OpenStream(Box<OpenStream>),
    /// Answered with `Promoted` as soon as the executor is the group's primary. It needs no token.
    /// A connection waits for the last `MAX_AWAITED_GROUPS` groups that it named. A client sends it
    /// again whenever the primary becomes silent, which makes the primary ask for pings.
    AwaitPromotion { group: GroupId },
    /// To the group's standby: the primary has stayed silent since the last `AwaitPromotion`. The
    /// primary hands the group over if no writer has pinged meanwhile. It has no answer, and is
    /// ignored without the [`StandbyAddress::report_key`].
    ReportSilence { group: GroupId, report_key: u64 },
    /// The slot's transactions up to `last_number` are a replay, which no addition after the first
    /// `addition_count` may precede. If one would, the executor closes the channel with `Requested`.
    /// It has no other answer.
    AnnounceReplay { channel: ChannelId, addition_count: u32, last_number: u64 },
    /// Repeats an `Open` or an `OpenIfVacant` that got [`CloseReason::SlotHeld`].
    OpenWithFence { open: Box<Open>, fence: FenceCondition },
    /// Answers `EchoRequest`. Unlike a `Ping`, it cannot have been sent before that.
    Echo(u64),
    /// Replaces the channel's token. Answered with `TokenRenewed`.
    RenewToken { channel: ChannelId, token: Bytes },
    /// Answered with `MessageAnswered`. A client never repeats it.
    SendMessage {
        channel: ChannelId,
        recipients: Recipients,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
}

/// Limits whom a new holder's open may fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceCondition {
    /// As in `OpenIfVacant`.
    pub needs_vacancy: bool,
    /// That of the last [`CloseReason::SlotHeld`], or 0. An open that the network has delayed
    /// therefore fences no holder that opened after it was sent, such as its own repetition.
    pub holder_tag: u32,
}

impl<'a> ExecutorRequest<'a> {
    pub fn from_open(open: Box<Open>, fence: FenceCondition) -> Self {
        match fence {
            FenceCondition { needs_vacancy: false, holder_tag: 0 } => Self::Open(open),
            FenceCondition { needs_vacancy: true, holder_tag: 0 } => Self::OpenIfVacant(open),
            _ => Self::OpenWithFence { open, fence },
        }
    }

    /// Decodes the first request of `input`, and returns it with the remaining input.
    #[inline(always)]
    pub fn decode(input: &'a [u8]) -> Result<(Self, &'a [u8]), Error> {
        match Self::decode_apply(input) {
            Some(decoded) => Ok(decoded),
            None => postcard::take_from_bytes(input)
                .map_err(|error| Error::Malformed(error.to_string())),
        }
    }

    /// Decodes an `Apply` as postcard does, but inline, which is several times faster.
    #[inline(always)]
    pub fn decode_apply(input: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let mut reader = Reader(input.strip_prefix(&[0])?);
        let (channel, number) = (reader.read_varint().ok()?, reader.read_varint().ok()?);
        Some((Self::Apply { channel, number, operations: reader.read_bytes().ok()? }, reader.0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    pub channel: ChannelId,
    /// The executor defers its answer until its feed has reached `start_height`.
    pub assignment: Assignment,
    pub token: Bytes,
    /// `None` opens the channel as an observer.
    pub writer: Option<SlotClaim>,
    /// Requests an `Update` for each later transaction, from any slot.
    pub subscription: Option<Subscription>,
    /// The writer would submit its transactions again after a revert. A program's match refuses it.
    pub replays: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// That of the subscriber's state, if it has one. It then gets [`Opened::missed_updates`].
    pub position: Option<crate::UpdatePosition>,
    /// The longest time for which the executor may hold updates, to send them with other output.
    pub update_interval_ms: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotClaim {
    pub slot: SlotIndex,
    /// Random per handle. The slot's present holder continues its epoch instead of starting one.
    pub holder_id: u64,
    /// Counts this holder's opens of this delegation, except refused ones, so that a delayed one
    /// is recognized.
    pub attempt: u32,
    /// `None` in an explicit open, which displaces any holder. An automatic open passes the rank
    /// that it was given, and is refused if the slot has a greater one.
    pub rank: Option<HolderRank>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExecutorResponse<'a> {
    /// The `run_length` transactions that end with `number` were applied, at the consecutive
    /// sequences that end with `sequence`.
    Applied {
        channel: ChannelId,
        number: u64,
        sequence: Sequence,
        run_length: u32,
    },
    Committed {
        channel: ChannelId,
        watermark: Watermark,
    },
    /// The number is not used, so the rest of the pipeline is rejected with `OutOfOrder`.
    Rejected {
        channel: ChannelId,
        number: u64,
        error: Box<Error>,
    },
    /// For a subscribed channel.
    Update {
        channel: ChannelId,
        #[serde(borrow)]
        update: crate::UpdateEntry<'a>,
    },
    Opened {
        channel: ChannelId,
        opened: Box<Opened>,
    },
    Snapshot {
        channel: ChannelId,
        snapshot: Box<Snapshot>,
    },
    /// The channel's last message. The executor ignores requests on a closed channel.
    Closed {
        channel: ChannelId,
        reason: Box<CloseReason>,
    },
    /// `lease` is `None` while the executor has none.
    Heartbeat {
        lease: Option<LeaseId>,
        height: Height,
        is_suspended: bool,
        /// The bytes that the executor has read from this socket, incomplete frames included.
        received_bytes: u64,
        /// For how long the socket has had nothing to read, or 0 below `MIN_REPORTED_IDLE_TIME`.
        idle_ms: u32,
    },
    /// The executor closes the connection after this message.
    Disconnect(Box<Error>),
    /// The channel's delegation gained or lost its standby.
    Standby {
        channel: ChannelId,
        standby: Option<Box<StandbyAddress>>,
    },
    /// For the sender of `OpenStream`.
    Replicated(StreamStatus),
    /// The executor answers opens for the members of `group`. It names its `lease`, because the
    /// client may have asked an earlier lease at the same address.
    Promoted {
        group: GroupId,
        term: GroupEpoch,
        lease: LeaseId,
    },
    /// What the program replied to the call `number`. It precedes the call's `Applied`.
    Replied {
        channel: ChannelId,
        number: u64,
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    /// The client answers with `Ping` at once.
    PingRequest,
    /// The channel will soon be closed with `Switched`, so the client should connect to the standby.
    SwitchPlanned {
        channel: ChannelId,
    },
    /// The client answers with `Echo` and the same number at once.
    EchoRequest(u64),
    /// With an `error`, the channel keeps its token.
    TokenRenewed {
        channel: ChannelId,
        error: Option<Box<Error>>,
    },
    /// For an owner's channel, once the executor refuses the tokens of earlier generations.
    SlotsReset {
        channel: ChannelId,
        generations: crate::SlotGenerations,
    },
    /// Replaces the channel's previous one. An observer's token gets none.
    Presence {
        channel: ChannelId,
        presence: Presence,
    },
    /// It counts toward the channel's window as an update with the same bytes does.
    Message {
        channel: ChannelId,
        /// `None` for a program, and for an owner without a slot.
        writer: Option<SlotIndex>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Without an error, the executor has passed the channel's oldest unanswered message on.
    MessageAnswered {
        channel: ChannelId,
        error: Option<Box<Error>>,
    },
}

/// Appends what precedes the encoding of `update` in an [`ExecutorResponse::Update`].
#[inline]
pub fn append_update_header(output: &mut Vec<u8>, channel: ChannelId) {
    const UPDATE_VARIANT: u8 = 3;
    output.push(UPDATE_VARIANT);
    write_varint(output, channel.into());
}

/// The encoding of an [`ExecutorResponse::Message`], for any number of channels.
#[derive(Default)]
pub struct MessageEncoding(Vec<u8>);

impl MessageEncoding {
    pub fn set_message(&mut self, writer: Option<SlotIndex>, payload: &[u8]) {
        self.0.clear();
        append_value(&mut self.0, &ExecutorResponse::Message { channel: 0, writer, payload });
    }

    #[inline]
    pub fn append_for_channel(&self, channel: ChannelId, output: &mut Vec<u8>) {
        // The variant and channel 0 take one byte each.
        output.push(self.0[0]);
        write_varint(output, channel.into());
        output.extend_from_slice(&self.0[2..]);
    }
}

/// The delegation's last committed checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub sequence: Sequence,
    pub height: Height,
    /// The count of the channel's slot in that checkpoint. 0 for an observer.
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    pub snapshot: Snapshot,
    pub watermark: Watermark,
    pub writer: Option<SlotGrant>,
    pub standby: Option<StandbyAddress>,
    pub slot_generations: crate::SlotGenerations,
    /// Encodings of the consecutive [`crate::UpdateEntry`] that follow the subscription's position.
    /// They end at `snapshot` if the executor still has them all.
    pub missed_updates: Bytes,
    /// Empty for an observer's token.
    pub presence: Presence,
}

/// An attached standby, which continues the delegation if its executor fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyAddress {
    pub group: GroupId,
    /// That of the present primary.
    pub term: GroupEpoch,
    pub lease: LeaseId,
    pub executor: String,
    pub address: String,
    pub public_address: Option<String>,
    /// Only a client that has opened a member of the group in this term knows it.
    pub report_key: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotGrant {
    pub epoch: u32,
    pub rank: HolderRank,
    pub count: u64,
    /// The sequence of the slot's transaction `count`, for a holder that lost acknowledgements.
    pub last_sequence: Sequence,
}

/// Applied state, which may not be committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub sequence: Sequence,
    pub keys: KeyTable,
    pub records: RecordSet,
    /// One per record. That of an absent record has no meaning.
    pub versions: Vec<Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    Requested,
    /// The ledger ended the delegation, and the channel's last `Committed` is its final state.
    Ended(End),
    /// The open was refused, or the channel may not continue. The ledger's slot states tell what
    /// became of its transactions.
    Error(Error),
    /// The delegation continues on `lease`, which was its standby, and is now the primary of `term`.
    Switched {
        group: GroupId,
        term: GroupEpoch,
        lease: LeaseId,
    },
    /// The slot's holder may not open it again. Whatever it has applied is at or below `last_sequence`.
    HolderRefused {
        error: Error,
        last_sequence: Sequence,
    },
    /// The open would fence a holder that its [`FenceCondition`] does not name. It had no effect.
    SlotHeld {
        holder_tag: u32,
    },
}

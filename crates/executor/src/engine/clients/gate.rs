//! Output commit: a group's log on its way to the standby, and the outputs that wait for it.
//!
//! While a gate holds, whatever reveals a member's state leaves only after the standby has
//! acknowledged a part of the stream that was sent after that output was produced. So the standby
//! has every entry behind it, and had not begun to take over.

use leasehold_protocol::wire::{
    MemberIndex, StandbyAddress, StreamHeartbeat, StreamRecord, append_frame, append_value,
};
use leasehold_protocol::{GroupEpoch, GroupId, GroupInfo, LeaseId, LogEntry};
use slab::Slab;

use super::connection::{ChannelAddress, MessageKind};
use super::message_queue::MessageQueue;

/// The most stream bytes in one payload.
const PAYLOAD_BYTES: usize = 256 * 1024;

/// A group's position in [`Gates`]. Reused after the group has left this executor.
pub(in crate::engine) type GateIndex = u16;
pub(in crate::engine) type Gates = Slab<Gate>;

/// Where a delegation's log goes.
#[derive(Clone, Copy)]
pub(in crate::engine) struct Membership {
    pub gate: GateIndex,
    pub member: MemberIndex,
}

/// A stream position that a commit waits for.
#[derive(Clone, Copy)]
pub(in crate::engine) struct Barrier {
    pub group: GroupId,
    position: u64,
}

impl Barrier {
    /// The ledger refuses the checkpoints of a group that has left, so they need not wait.
    pub fn is_passed(&self, gates: &Gates) -> bool {
        let mut gates = gates.iter().map(|(_, gate)| gate);
        gates
            .find(|gate| gate.group == self.group)
            .is_none_or(|gate| gate.is_released(self.position))
    }
}

pub(in crate::engine) struct HeldMessage {
    position: u64,
    pub address: ChannelAddress,
    /// Tells the connection from a later one with the same ID.
    pub connection_serial: u32,
    pub kind: MessageKind,
}

pub(in crate::engine) struct Gate {
    pub group: GroupId,
    pub term: GroupEpoch,
    pub primary: LeaseId,
    /// Set while the ledger names a standby.
    pub standby: Option<StandbyAddress>,
    /// The standby has missed an acknowledgement, so a commit should not wait for it.
    pub is_stalled: bool,
    pub heartbeat: StreamHeartbeat,
    /// The end of the log, in bytes. It continues across streams.
    position: u64,
    acknowledged: u64,
    /// `Some` while there is a stream: its bytes, of which those before `taken_length` were sent.
    output: Option<Vec<u8>>,
    taken_length: usize,
    /// The stream has the state of the members below this index, so it needs their entries.
    pub copied_count: MemberIndex,
    is_holding: bool,
    held: MessageQueue<HeldMessage>,
}

impl Gate {
    pub fn new(GroupInfo { id: group, term, primary, .. }: GroupInfo) -> Self {
        Self {
            group,
            term,
            primary,
            standby: None,
            is_stalled: false,
            heartbeat: StreamHeartbeat::default(),
            position: 0,
            acknowledged: 0,
            output: None,
            taken_length: 0,
            copied_count: 0,
            is_holding: false,
            held: MessageQueue::default(),
        }
    }

    pub fn get_position(&self) -> u64 {
        self.position
    }

    pub fn get_acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// Starts a stream at the present position, without any member.
    pub fn start_stream(&mut self) {
        (self.output, self.taken_length) = (Some(Vec::new()), 0);
        (self.acknowledged, self.copied_count) = (self.position, 0);
    }

    /// A holding gate then releases nothing more until `stop_holding`.
    pub fn end_stream(&mut self) {
        (self.output, self.taken_length) = (None, 0);
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.output.as_ref().map_or(0, Vec::len) - self.taken_length
    }

    /// Appends the next payload of the stream to `payload`.
    pub fn take_output(&mut self, payload: &mut Vec<u8>) {
        let length = self.count_unsent_bytes().min(PAYLOAD_BYTES);
        let Some(output) = &mut self.output else { return };
        payload.extend_from_slice(&output[self.taken_length..][..length]);
        self.taken_length += length;
        if self.taken_length > output.len() / 2 {
            output.drain(..std::mem::take(&mut self.taken_length));
            output.shrink_to(PAYLOAD_BYTES.max(2 * output.len()));
        }
    }

    #[inline]
    pub fn append_record(&mut self, record: &StreamRecord<'_>) {
        self.position += match &mut self.output {
            Some(output) => {
                let start = output.len();
                append_frame(output, |payload| append_value(payload, record));
                (output.len() - start) as u64
            }
            None => 1,
        };
    }

    #[inline]
    pub fn append_entry(&mut self, member: MemberIndex, entry: LogEntry<'_>) {
        if member < self.copied_count {
            self.append_record(&StreamRecord::Entry { member, entry });
        }
    }

    pub fn append_heartbeat(&mut self) {
        self.append_record(&StreamRecord::Heartbeat(self.heartbeat));
    }

    pub fn acknowledge_position(&mut self, position: u64) {
        self.acknowledged = self.acknowledged.max(position.min(self.position));
    }

    #[inline]
    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// Every member must have been copied.
    pub fn start_holding(&mut self) {
        self.is_holding = true;
    }

    /// Safe only once the ledger cannot promote the stream's receiver. The caller releases the
    /// held messages before it sends another.
    pub fn stop_holding(&mut self) {
        (self.is_holding, self.is_stalled, self.copied_count) = (false, false, 0);
    }

    fn is_released(&self, position: u64) -> bool {
        !self.is_holding || position <= self.acknowledged
    }

    /// Returns what a checkpoint of a member's present state must wait for.
    pub fn find_barrier(&self) -> Option<Barrier> {
        let barrier = Barrier { group: self.group, position: self.position };
        (!self.is_released(self.position)).then_some(barrier)
    }

    /// Keeps a message of a holding gate. Returns the length of its encoding.
    #[inline]
    pub fn hold_message(
        &mut self,
        (address, connection_serial): (ChannelAddress, u32),
        kind: MessageKind,
        append_encoding: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        if self.count_unsent_bytes() == 0 {
            self.append_heartbeat();
        }
        let header = HeldMessage { position: self.position, address, connection_serial, kind };
        self.held.push_message(header, append_encoding)
    }

    #[inline]
    pub fn pop_released(&mut self) -> Option<(HeldMessage, &[u8])> {
        let released = if self.is_holding { self.acknowledged } else { u64::MAX };
        self.held.pop_if(|message| message.position <= released)
    }
}

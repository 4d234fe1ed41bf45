//! Output commit: a group's log on its way to the standby, and the outputs that wait for it.
//!
//! While a gate holds, whatever reveals a member's state leaves only after every executor that the
//! ledger could promote has acknowledged its batch. That is the standby, and a candidate that may
//! be replacing it.

use leasehold_protocol::wire::{MemberIndex, StandbyAddress, StreamRecord};
use leasehold_protocol::{GroupEpoch, GroupId, GroupInfo, LeaseId};
use slab::Slab;
use smallvec::SmallVec;

use super::connection::ChannelAddress;
use super::message_kind::MessageKind;
use super::message_queue::MessageQueue;
use super::stream_buffer::{Batch, StreamBuffer, StreamId};
pub(in crate::engine) use crate::engine::state::ids::{GateIndex, GateMember};

pub(in crate::engine) type Gates = Slab<Gate>;

/// A batch that a commit waits for.
#[derive(Clone, Copy)]
pub(in crate::engine) struct Barrier {
    pub group: GroupId,
    term: GroupEpoch,
    batch: Batch,
}

impl Barrier {
    /// The ledger refuses the checkpoints of a term that has ended, so they need not wait.
    pub fn is_passed(&self, gates: &Gates) -> bool {
        let mut gates = gates.iter().map(|(_, gate)| gate);
        gates
            .find(|gate| (gate.group, gate.term) == (self.group, self.term))
            .is_none_or(|gate| gate.has_released(*self))
    }
}

pub(in crate::engine) struct HeldMessage {
    batch: Batch,
    pub address: ChannelAddress,
    /// Tells the connection from a later one with the same ID.
    pub connection_serial: u32,
    pub kind: MessageKind,
}

pub(in crate::engine) struct Gate {
    pub group: GroupId,
    pub term: GroupEpoch,
    /// `None` after a switch, while the last outputs of the term wait.
    pub primary: Option<LeaseId>,
    /// Set while the ledger names a standby.
    pub standby: Option<StandbyAddress>,
    /// The standby is silent or far behind, so a commit should not wait for it.
    pub is_stalled: bool,
    /// The stream carries less than the members write, so they must slow down.
    pub is_congested: bool,
    /// What the last sealed chunks of the members' recordings wait for.
    pub recording_barrier: Option<Barrier>,
    is_holding: bool,
    /// The last batch that has ended, and the last that has an entry or an output.
    ended_batch: Batch,
    used_batch: Batch,
    streams: SmallVec<[StreamBuffer; 1]>,
    held: MessageQueue<HeldMessage>,
}

impl Gate {
    pub fn new(GroupInfo { id: group, term, primary, .. }: GroupInfo) -> Self {
        Self {
            group,
            term,
            primary: Some(primary),
            standby: None,
            is_stalled: false,
            is_congested: false,
            recording_barrier: None,
            is_holding: false,
            ended_batch: 0,
            used_batch: 0,
            streams: SmallVec::new(),
            held: MessageQueue::default(),
        }
    }

    /// Starts a stream without any member. No output waits for it yet.
    pub fn insert_stream(&mut self, id: StreamId) {
        self.streams.push(StreamBuffer::new(id));
    }

    pub fn find_stream(&mut self, id: StreamId) -> Option<&mut StreamBuffer> {
        self.streams.iter_mut().find(|stream| stream.id == id)
    }

    /// Makes the outputs from now on wait for the stream, which must have every member.
    pub fn require_stream(&mut self, id: StreamId) {
        let batch = self.ended_batch;
        self.find_stream(id).expect("the stream was inserted").require_after(batch);
        self.is_holding = true;
    }

    /// Safe only once the ledger cannot promote the stream's receiver. The caller releases the
    /// held messages before it sends another.
    pub fn remove_stream(&mut self, id: StreamId) {
        self.streams.retain(|stream| stream.id != id);
        self.is_holding = self.streams.iter().any(|stream| stream.get_confirmed_batch().is_some());
    }

    /// Must precede each write to a stream.
    pub fn end_batch(&mut self) {
        if self.used_batch > self.ended_batch {
            self.ended_batch = self.used_batch;
            self.streams.iter_mut().for_each(|stream| stream.end_batch(self.ended_batch));
        }
    }

    /// Passes a record about `member` to the streams that have copied it.
    #[inline]
    pub fn append_record(&mut self, member: MemberIndex, record: &StreamRecord<'_>) {
        self.used_batch = self.ended_batch + 1;
        for stream in self.streams.iter_mut().filter(|stream| member < stream.copied_count) {
            stream.append_record(record);
        }
    }

    /// Follows a record with a new program.
    pub fn await_compilation(&mut self) {
        self.streams
            .iter_mut()
            .for_each(|stream| stream.compiling_position = Some(stream.get_position()));
    }

    /// Whether an executor that the ledger could promote may lack a program.
    pub fn is_compiling(&self) -> bool {
        let mut required =
            self.streams.iter().filter(|stream| stream.get_confirmed_batch().is_some());
        required.any(|stream| stream.compiling_position.is_some())
    }

    pub fn is_copied(&self, member: MemberIndex) -> bool {
        self.streams.iter().any(|stream| member < stream.copied_count)
    }

    #[inline]
    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    #[inline]
    fn get_released_batch(&self) -> Batch {
        self.streams
            .iter()
            .filter_map(StreamBuffer::get_confirmed_batch)
            .min()
            .unwrap_or(Batch::MAX)
    }

    pub fn has_released(&self, barrier: Barrier) -> bool {
        barrier.batch <= self.get_released_batch()
    }

    /// Returns what a checkpoint of a member's present state must wait for.
    pub fn find_barrier(&self) -> Option<Barrier> {
        let barrier = Barrier { group: self.group, term: self.term, batch: self.used_batch };
        (barrier.batch > self.get_released_batch()).then_some(barrier)
    }

    /// Keeps a message of a holding gate. Returns the length of its encoding.
    #[inline]
    pub fn hold_message(
        &mut self,
        (address, connection_serial): (ChannelAddress, u32),
        kind: MessageKind,
        append_encoding: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        self.used_batch = self.ended_batch + 1;
        let header = HeldMessage { batch: self.used_batch, address, connection_serial, kind };
        self.held.push_message(header, append_encoding)
    }

    #[inline]
    pub fn pop_released(&mut self) -> Option<(HeldMessage, &[u8])> {
        let released = self.get_released_batch();
        self.held.pop_if(|message| message.batch <= released)
    }

    /// For a gate that is being removed.
    pub fn pop_held(&mut self) -> Option<(HeldMessage, &[u8])> {
        self.held.pop_if(|_| true)
    }
}

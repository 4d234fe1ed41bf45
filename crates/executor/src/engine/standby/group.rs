//! The primary's state machine for one group.

use leasehold_protocol::wire::{
    ExecutorRequest, ExecutorResponse, MemberIndex, OpenStream, RequestId, StandbyAddress,
    StreamRecord, encode_value,
};
use leasehold_protocol::{GroupAction, GroupChange, GroupEpoch, GroupInfo, LeaseInfo};
use slab::Slab;

use super::{SETUP_TIMEOUT_TICKS, StandbyContext, StreamId, TIMEOUT_TICKS};
use crate::engine::clients::channels::Channels;
use crate::engine::clients::gate::{Gate, GateIndex, Membership};
use crate::engine::state::delegation::{Delegation, MemberState};
use crate::engine::state::delegations::DelegationIndex;

/// Copying waits while this much of the stream is unacknowledged. It fills 1 Gbit/s at a round
/// trip of 4 ms, and delays the live entries by 40 ms at 100 Mbit/s.
const COPY_WINDOW_BYTES: u64 = 512 * 1024;
/// The state that one call copies, which takes about 0.1 ms.
const COPY_SLICE_BYTES: u64 = 96 * 1024;
/// A stream with more unsent bytes is closed.
const MAX_UNSENT_BYTES: usize = 64 * 1024 * 1024;
/// A standby that lags this far holds no checkpoint up.
const STALL_TICKS: u32 = 3;
/// A candidate that lags this far is not attached yet, or it would soon be detached again.
const MAX_ATTACH_LAG_TICKS: u32 = TIMEOUT_TICKS / 2;
/// Separates the queries of a group that has no usable candidate.
const QUERY_PERIOD_TICKS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Without a stream. The ledger is asked for candidates once `wait_ticks` is 0.
    Solo {
        query: Option<RequestId>,
        wait_ticks: u32,
    },
    Connecting,
    /// `OpenStream` was sent, so this epoch's one attempt is used.
    Opening,
    Copying,
    /// The gate holds from here on. `position` includes every output that it released before.
    Synchronizing {
        position: u64,
    },
    /// The ledger may attach the candidate at any time, and then promote it.
    Attaching,
    Attached,
    /// The gate keeps holding if `Attach` was ever submitted for the stream.
    Detaching,
}

const NEW_SOLO: Phase = Phase::Solo { query: None, wait_ticks: 0 };

struct Stream {
    id: StreamId,
    receiver: LeaseInfo,
    /// The request that is still to be sent.
    request: Vec<u8>,
    /// The gate's position at the stream's offset 0.
    start: u64,
    /// The position that the receiver must reach next, and the ticks since it was the end.
    probe_position: u64,
    probe_ticks: u32,
    ticks_since_progress: u32,
    is_closed: bool,
}

pub(super) struct Group {
    info: GroupInfo,
    pub gate: GateIndex,
    members: Slab<DelegationIndex>,
    phase: Phase,
    /// Stays until the epoch changes, also after its connection has closed.
    stream: Option<Stream>,
}

impl Group {
    pub fn new(info: GroupInfo, gate: GateIndex) -> Self {
        Self { info, gate, members: Slab::new(), phase: NEW_SOLO, stream: None }
    }

    fn get_gate<'a>(&self, channels: &'a mut Channels) -> &'a mut Gate {
        &mut channels.gates[self.gate.into()]
    }

    pub fn get_stream(&self) -> Option<(StreamId, &LeaseInfo)> {
        self.stream.as_ref().map(|stream| (stream.id, &stream.receiver))
    }

    pub fn list_members(&self) -> Vec<DelegationIndex> {
        self.members.iter().map(|(_, &index)| index).collect()
    }

    /// Returns the number of members, and whether they are protected.
    pub fn count_members(&self) -> (usize, bool) {
        (self.members.len(), self.phase == Phase::Attached)
    }

    pub fn get_change(&self) -> Option<GroupChange> {
        let action = match self.phase {
            Phase::Attaching => GroupAction::Attach(self.stream.as_ref()?.receiver.id),
            Phase::Detaching => GroupAction::Detach,
            _ => return None,
        };
        Some(GroupChange { group: self.info.id, epoch: self.info.epoch, action })
    }

    pub fn add_member(&mut self, context: &mut StandbyContext<'_>, index: DelegationIndex) {
        let member = self.members.insert(index) as MemberIndex;
        context.delegations[index].membership = Some(Membership { gate: self.gate, member });
        if member < self.get_gate(context.channels).copied_count {
            self.copy_member(context, member);
        }
    }

    pub fn remove_member(&mut self, channels: &mut Channels, member: MemberIndex) {
        self.members.remove(member as usize);
        let gate = self.get_gate(channels);
        if member < gate.copied_count {
            gate.append_record(&StreamRecord::Remove { member });
        }
    }

    fn copy_member(&self, context: &mut StandbyContext<'_>, member: MemberIndex) {
        if let Some(&index) = self.members.get(member as usize) {
            let Delegation { ref machine, assignment, owner, terms, .. } =
                context.delegations[index];
            let state = &encode_value(&MemberState::new(machine, assignment, owner, &terms));
            self.get_gate(context.channels).append_record(&StreamRecord::Insert { member, state });
        }
    }

    pub fn can_copy(&self, channels: &Channels) -> bool {
        let gate = &channels.gates[self.gate.into()];
        self.phase == Phase::Copying
            && gate.copied_count < MemberIndex::MAX
            && gate.get_position() - gate.get_acknowledged() < COPY_WINDOW_BYTES
    }

    /// Copies the next members. Those that join later are copied at once.
    pub fn copy_members(&mut self, context: &mut StandbyContext<'_>) {
        let end = self.get_gate(context.channels).get_position() + COPY_SLICE_BYTES;
        while self.can_copy(context.channels)
            && self.get_gate(context.channels).get_position() < end
        {
            let member = self.get_gate(context.channels).copied_count;
            self.copy_member(context, member);
            let is_last = member as usize >= self.members.capacity();
            self.get_gate(context.channels).copied_count =
                if is_last { MemberIndex::MAX } else { member + 1 };
        }
    }

    pub fn is_awaiting_answer(&self, id: RequestId) -> bool {
        matches!(self.phase, Phase::Solo { query, .. } if query == Some(id))
    }

    pub fn postpone_query(&mut self) {
        self.phase = Phase::Solo { query: None, wait_ticks: QUERY_PERIOD_TICKS };
    }

    pub fn start_stream(&mut self, id: StreamId, receiver: LeaseInfo) {
        self.phase = Phase::Connecting;
        self.stream = Some(Stream {
            id,
            receiver,
            request: Vec::new(),
            start: 0,
            probe_position: 0,
            probe_ticks: 0,
            ticks_since_progress: 0,
            is_closed: false,
        });
    }

    pub fn handle_connected(&mut self, context: &StandbyContext<'_>) {
        let (Phase::Connecting, Some(stream)) = (self.phase, &mut self.stream) else { return };
        let number = GroupEpoch(self.info.epoch.0 + 1);
        let mut open = OpenStream { group: self.info.id, number, proof: Default::default() };
        let digest = open.compute_digest(context.config.chain_id, stream.receiver.id);
        open.proof = context.config.key.sign_digest(&digest).to_vec().into();
        stream.request = encode_value(&ExecutorRequest::OpenStream(Box::new(open)));
        self.phase = Phase::Opening;
    }

    pub fn take_output(&mut self, channels: &mut Channels, payload: &mut Vec<u8>) {
        match &mut self.stream {
            Some(stream) if !stream.request.is_empty() => payload.append(&mut stream.request),
            _ => self.get_gate(channels).take_output(payload),
        }
    }

    pub fn handle_acknowledgement(&mut self, context: &mut StandbyContext<'_>, position: u64) {
        let gate = self.get_gate(context.channels);
        let Some(stream) = self.stream.as_mut().filter(|stream| !stream.is_closed) else { return };
        if self.phase == Phase::Opening {
            gate.start_stream();
            (self.phase, stream.start) = (Phase::Copying, gate.get_position());
        }
        let previous = gate.get_acknowledged();
        gate.acknowledge_position(stream.start.saturating_add(position));
        let acknowledged = gate.get_acknowledged();
        if acknowledged > previous {
            stream.ticks_since_progress = 0;
        }
        let has_caught_up = acknowledged >= stream.probe_position;
        gate.is_stalled &= !has_caught_up;
        match self.phase {
            Phase::Copying
                if has_caught_up
                    && gate.copied_count == MemberIndex::MAX
                    && stream.probe_ticks < MAX_ATTACH_LAG_TICKS =>
            {
                gate.start_holding();
                gate.append_heartbeat();
                self.phase = Phase::Synchronizing { position: gate.get_position() };
            }
            Phase::Synchronizing { position } if acknowledged >= position => {
                self.phase = Phase::Attaching;
            }
            _ => {}
        }
        context.channels.release_messages(context.delegations, self.gate);
    }

    /// Returns whether the stream's receiver has timed out.
    pub fn run_tick(&mut self, context: &mut StandbyContext<'_>) -> bool {
        if let Phase::Solo { query, wait_ticks } = &mut self.phase {
            *wait_ticks = wait_ticks.saturating_sub(1);
            if *wait_ticks == 0 && !context.is_draining {
                (*query, *wait_ticks) =
                    (Some(context.query_group(self.info.id)), QUERY_PERIOD_TICKS);
            }
        }
        let gate = self.get_gate(context.channels);
        let Some(stream) = self.stream.as_mut().filter(|stream| !stream.is_closed) else {
            return false;
        };
        gate.handover_height = context.handover_height;
        gate.append_heartbeat();
        if gate.get_acknowledged() >= stream.probe_position {
            (stream.probe_position, stream.probe_ticks) = (gate.get_position(), 0);
        } else {
            stream.probe_ticks += 1;
        }
        stream.ticks_since_progress += 1;
        gate.is_stalled = gate.is_holding() && stream.probe_ticks >= STALL_TICKS;
        let is_overflowing = gate.count_unsent_bytes() > MAX_UNSENT_BYTES;
        let is_late = match gate.is_holding() {
            true => stream.probe_ticks >= TIMEOUT_TICKS,
            false => stream.ticks_since_progress >= SETUP_TIMEOUT_TICKS,
        };
        if is_overflowing {
            self.close_stream(context.channels);
        }
        is_overflowing || (is_late && self.phase != Phase::Detaching)
    }

    /// The stream's connection is gone, so nothing more will be acknowledged.
    pub fn close_stream(&mut self, channels: &mut Channels) {
        let gate = self.get_gate(channels);
        gate.end_stream();
        gate.is_stalled = gate.is_holding();
        self.stream.iter_mut().for_each(|stream| stream.is_closed = true);
    }

    /// Gives up on the stream's receiver. A stream that is still open keeps releasing outputs.
    pub fn start_detach(&mut self, context: &mut StandbyContext<'_>) {
        match self.phase {
            Phase::Solo { .. } | Phase::Detaching => {}
            Phase::Connecting => self.become_solo(context),
            Phase::Opening | Phase::Copying | Phase::Synchronizing { .. } => {
                self.stop_streaming(context);
                self.phase = Phase::Detaching;
            }
            Phase::Attaching | Phase::Attached => {
                tracing::warn!(group = %self.info.id, "detaching the standby");
                context.counters.standby_detachments += 1;
                self.phase = Phase::Detaching;
            }
        }
    }

    /// Safe only if the ledger cannot promote the stream's receiver.
    fn stop_streaming(&mut self, context: &mut StandbyContext<'_>) {
        self.close_stream(context.channels);
        self.get_gate(context.channels).stop_holding();
        context.channels.release_messages(context.delegations, self.gate);
    }

    /// Has the condition of `stop_streaming`.
    pub fn become_solo(&mut self, context: &mut StandbyContext<'_>) {
        self.stop_streaming(context);
        (self.phase, self.stream) = (NEW_SOLO, None);
    }

    /// Follows the ledger to an epoch in which this executor is still the primary.
    pub fn handle_change(&mut self, context: &mut StandbyContext<'_>, info: GroupInfo) {
        self.info = info;
        let standby = info.standby.map(|lease| {
            let receiver = &self.stream.as_ref().expect("only the primary attaches").receiver;
            let (executor, address) = (receiver.executor.clone(), receiver.address.clone());
            StandbyAddress { group: info.id, term: info.term, lease, executor, address }
        });
        match self.phase {
            _ if standby.is_none() => self.become_solo(context),
            Phase::Attaching => self.phase = Phase::Attached,
            // The `Attach` won against a `Detach`, which is now submitted for the new epoch.
            _ => {}
        }
        if std::mem::replace(&mut self.get_gate(context.channels).standby, standby.clone())
            == standby
        {
            return;
        }
        for (_, &index) in &self.members {
            for &address in &context.delegations[index].channels {
                let standby = standby.clone().map(Box::new);
                let notice = ExecutorResponse::Standby { channel: address.channel, standby };
                context.channels.send_message(address, &notice);
            }
        }
        context.channels.close_slow_consumers(context.delegations);
    }
}

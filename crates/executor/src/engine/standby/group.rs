//! The primary's state machine for one group.

use leasehold_protocol::wire::{
    ExecutorRequest, ExecutorResponse, MemberIndex, OpenStream, RequestId, StandbyAddress,
    StreamHeartbeat, StreamRecord, encode_value,
};
use leasehold_protocol::{GroupAction, GroupChange, GroupEpoch, GroupInfo, Height, LeaseInfo};
use slab::Slab;

use super::monitor::{Isolation, LedgerPing, PeerMonitor, TIMEOUT_PERIODS};
use super::writer_probe::WriterProbe;
use super::{SETUP_TIMEOUT_PERIODS, StandbyContext, StreamId};
use crate::engine::clients::channels::Channels;
use crate::engine::clients::gate::{Gate, GateIndex, Membership};
use crate::engine::state::delegations::DelegationIndex;

/// Copying waits while this much of the stream is unacknowledged. It fills 1 Gbit/s at a round
/// trip of 4 ms, and delays the live entries by 40 ms at 100 Mbit/s.
const COPY_WINDOW_BYTES: u64 = 512 * 1024;
/// The state that one call copies, which takes about 0.1 ms.
const COPY_SLICE_BYTES: u64 = 96 * 1024;
/// A stream with more unsent bytes is closed.
const MAX_UNSENT_BYTES: usize = 64 * 1024 * 1024;
/// A standby that lags this far holds no checkpoint up.
const STALL_PERIODS: u32 = 3;
/// A standby that lags this far counts as failed, although it makes progress.
const MAX_LAG_PERIODS: u32 = 80;
/// A candidate that lags this far is not attached yet, or it would soon be detached again.
const MAX_ATTACH_LAG_PERIODS: u32 = TIMEOUT_PERIODS / 2;
/// Separates the queries of a group that has no usable candidate.
const QUERY_INTERVAL_PERIODS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Without a stream. The ledger is asked for candidates once `wait_periods` is 0.
    Unreplicated {
        query: Option<RequestId>,
        wait_periods: u32,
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

const NEW_UNREPLICATED: Phase = Phase::Unreplicated { query: None, wait_periods: 0 };

struct Stream {
    id: StreamId,
    receiver: LeaseInfo,
    /// The request that is still to be sent.
    request: Vec<u8>,
    /// The gate's position at the stream's offset 0.
    start: u64,
    /// The position that the receiver must reach next, and the periods since it was the end.
    lag_position: u64,
    lag_periods: u32,
    monitor: PeerMonitor,
    is_closed: bool,
    requests_detach: bool,
    /// For that request, because a primary that has lost the ledger must keep its standby.
    min_ping_id: Option<RequestId>,
}

pub(super) struct Group {
    info: GroupInfo,
    pub gate: GateIndex,
    members: Slab<DelegationIndex>,
    phase: Phase,
    /// Stays until the epoch changes, also after its connection has closed.
    stream: Option<Stream>,
    writer_probe: Option<WriterProbe>,
    /// No writer reaches this executor, so the present standby is asked to take over.
    is_handing_over: bool,
}

impl Group {
    pub fn new(info: GroupInfo, gate: GateIndex) -> Self {
        Self {
            info,
            gate,
            members: Slab::new(),
            phase: NEW_UNREPLICATED,
            stream: None,
            writer_probe: None,
            is_handing_over: false,
        }
    }

    fn get_gate<'a>(&self, channels: &'a mut Channels) -> &'a mut Gate {
        &mut channels.gates[self.gate.into()]
    }

    pub fn get_stream(&self) -> Option<(StreamId, &LeaseInfo)> {
        self.stream.as_ref().map(|stream| (stream.id, &stream.receiver))
    }

    /// Returns the standby's address, if the ledger may promote it.
    pub fn get_peer(&self) -> Option<(&str, &PeerMonitor)> {
        let stream = self.stream.as_ref()?;
        matches!(self.phase, Phase::Attaching | Phase::Attached | Phase::Detaching)
            .then_some((stream.receiver.address.as_str(), &stream.monitor))
            .filter(|_| self.phase != Phase::Detaching || self.info.standby.is_some())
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
            let state = &encode_value(&context.delegations[index].to_member_state(context.now));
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
        matches!(self.phase, Phase::Unreplicated { query, .. } if query == Some(id))
    }

    pub fn postpone_query(&mut self) {
        self.phase = Phase::Unreplicated { query: None, wait_periods: QUERY_INTERVAL_PERIODS };
    }

    pub fn start_stream(&mut self, id: StreamId, receiver: LeaseInfo) {
        self.phase = Phase::Connecting;
        self.stream = Some(Stream {
            id,
            receiver,
            request: Vec::new(),
            start: 0,
            lag_position: 0,
            lag_periods: 0,
            monitor: PeerMonitor::default(),
            is_closed: false,
            requests_detach: false,
            min_ping_id: None,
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

    pub fn handle_acknowledgement(
        &mut self,
        context: &mut StandbyContext<'_>,
        position: u64,
        requests_detach: bool,
        is_ready: bool,
    ) {
        let gate = self.get_gate(context.channels);
        let Some(stream) = self.stream.as_mut().filter(|stream| !stream.is_closed) else { return };
        if self.phase == Phase::Opening {
            gate.start_stream();
            (self.phase, stream.start) = (Phase::Copying, gate.get_position());
        }
        stream.requests_detach |= requests_detach;
        // A standby acknowledges only in reaction to input, so any acknowledgement is progress.
        stream.monitor.record_input(0);
        gate.heartbeat.silent_periods = 0;
        gate.acknowledge_position(stream.start.saturating_add(position));
        let acknowledged = gate.get_acknowledged();
        let has_caught_up = acknowledged >= stream.lag_position;
        gate.is_stalled &= !has_caught_up;
        match self.phase {
            Phase::Copying
                if has_caught_up
                    && is_ready
                    && gate.copied_count == MemberIndex::MAX
                    && stream.lag_periods < MAX_ATTACH_LAG_PERIODS =>
            {
                gate.start_holding();
                gate.append_heartbeat();
                self.phase = Phase::Synchronizing { position: gate.get_position() };
            }
            // Only this acknowledgement is certain to cover the programs of all members.
            Phase::Synchronizing { position } if acknowledged >= position && is_ready => {
                self.phase = Phase::Attaching;
            }
            _ => {}
        }
        context.channels.release_messages(context.delegations, self.gate);
    }

    /// Returns whether the group should be handed over, because no writer reaches this executor.
    pub fn handle_client_report(
        &mut self,
        context: &mut StandbyContext<'_>,
        is_repeated: bool,
    ) -> bool {
        self.probe_writers(context).has_timed_out() && is_repeated
    }

    pub fn start_handover(&mut self) {
        tracing::warn!(group = %self.info.id, "no writer reaches the group; handing it over");
        self.is_handing_over = true;
    }

    fn probe_writers(&mut self, context: &mut StandbyContext<'_>) -> &WriterProbe {
        let members = self.members.iter().map(|(_, &index)| index);
        self.writer_probe.get_or_insert_with(|| WriterProbe::start(context, members))
    }

    pub fn run_period(&mut self, context: &mut StandbyContext<'_>) {
        let members = self.members.iter().map(|(_, &index)| index);
        self.writer_probe.take_if(|probe| !probe.run_period(context, members));
        if let Phase::Unreplicated { query, wait_periods } = &mut self.phase {
            *wait_periods = wait_periods.saturating_sub(1);
            if *wait_periods == 0 && !context.is_draining {
                (*query, *wait_periods) =
                    (Some(context.query_group(self.info.id)), QUERY_INTERVAL_PERIODS);
            }
        }
        let gate = self.get_gate(context.channels);
        let Some(stream) = &mut self.stream else { return };
        stream.monitor.count_period();
        if stream.is_closed {
            return;
        }
        gate.heartbeat = StreamHeartbeat {
            handover_height: if self.is_handing_over {
                Height::ZERO
            } else {
                context.handover_height
            },
            silent_periods: stream.monitor.get_silent_periods(),
        };
        gate.append_heartbeat();
        if gate.get_acknowledged() >= stream.lag_position {
            (stream.lag_position, stream.lag_periods) = (gate.get_position(), 0);
        } else {
            stream.lag_periods += 1;
        }
        gate.is_stalled = gate.is_holding() && stream.lag_periods >= STALL_PERIODS;
        if gate.is_holding() && stream.lag_periods >= MAX_LAG_PERIODS {
            stream.monitor.record_failure();
        }
        if gate.count_unsent_bytes() > MAX_UNSENT_BYTES {
            self.close_stream(context.channels);
        }
    }

    /// Returns whether the stream's receiver must be given up now.
    pub fn poll_timeout(
        &mut self,
        context: &mut StandbyContext<'_>,
        ping: &mut LedgerPing,
        isolation: Isolation,
    ) -> bool {
        let has_client_contact =
            isolation == Isolation::Possible && self.probe_writers(context).is_answered();
        let Some(Stream { monitor, is_closed, requests_detach, min_ping_id, .. }) =
            &mut self.stream
        else {
            return false;
        };
        match self.phase {
            Phase::Attaching | Phase::Attached => {
                monitor.poll_timeout(context, ping, isolation, has_client_contact)
                    || (*requests_detach && ping.poll_answer(context, min_ping_id))
            }
            Phase::Detaching => false,
            // Giving up a candidate removes no protection.
            _ if *requests_detach => true,
            Phase::Synchronizing { .. } => monitor.get_silent_periods() >= TIMEOUT_PERIODS,
            _ => *is_closed || monitor.get_silent_periods() >= SETUP_TIMEOUT_PERIODS,
        }
    }

    /// The stream's connection is gone, so nothing more will be acknowledged.
    pub fn close_stream(&mut self, channels: &mut Channels) {
        let gate = self.get_gate(channels);
        gate.end_stream();
        gate.is_stalled = gate.is_holding();
        if let Some(stream) = &mut self.stream {
            stream.is_closed = true;
            stream.monitor.record_failure();
        }
    }

    /// Gives up on the stream's receiver. A stream that is still open keeps releasing outputs.
    pub fn start_detach(&mut self, context: &mut StandbyContext<'_>) {
        match self.phase {
            Phase::Unreplicated { .. } | Phase::Detaching => {}
            Phase::Connecting => self.drop_stream(context),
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

    /// Safe only if the ledger cannot promote the stream's receiver.
    pub fn drop_stream(&mut self, context: &mut StandbyContext<'_>) {
        self.stop_streaming(context);
        (self.phase, self.stream, self.is_handing_over) = (NEW_UNREPLICATED, None, false);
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
            _ if standby.is_none() => self.drop_stream(context),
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

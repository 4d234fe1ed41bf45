//! The primary's state machine for one group.

use leasehold_protocol::wire::{
    ChannelId, ExecutorResponse, MemberIndex, RequestId, StandbyAddress, StreamRecord, encode_value,
};
use leasehold_protocol::{GroupAction, GroupChange, GroupEpoch, GroupInfo, Height, LeaseInfo};
use slab::Slab;

use super::StandbyContext;
use super::candidates::Candidates;
use super::monitor::{Isolation, LedgerPing};
use super::stream::{Phase, Stream, StreamConnections};
use super::writer_probe::WriterProbe;
use crate::engine::clients::channels::Channels;
use crate::engine::clients::gate::{Gate, GateIndex, GateMember};
use crate::engine::state::delegations::DelegationIndex;

/// A request can just miss a seal.
const PROMOTION_BLOCKS: u64 = 2;
/// A promotion replaces a handover's switch that these blocks have not included.
const HANDOVER_SWITCH_BLOCKS: u64 = PROMOTION_BLOCKS + 1;
/// The state that one call copies, which takes about 0.1 ms.
const COPY_SLICE_BYTES: usize = 96 * 1024;
/// Separates the queries of a group that has no usable candidate.
const QUERY_INTERVAL_PERIODS: u32 = 20;
/// Separates the queries for a standby in a better location: 4 s, doubling after each attempt up to
/// 64 s, because the better executor may lack room for the copy.
const RELOCATION_INTERVAL_PERIODS: u32 = 160;
const MAX_RELOCATION_DOUBLINGS: u32 = 4;
/// A standby that asks to leave is detached after these 15 s, also if it has no replacement yet.
const MAX_LEAVING_PERIODS: u32 = 600;

/// What the primary has asked of the ledger in the present epoch, other than to attach.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Request {
    None,
    /// Ends the epoch, and with it the candidate's attempt.
    CancelAttempt,
    Detach,
}

pub(super) struct Group {
    pub info: GroupInfo,
    pub gate: GateIndex,
    pub members: Slab<DelegationIndex>,
    /// The stream to the standby that the ledger names. It stays after its connection has closed.
    pub standby: Option<Stream>,
    /// This epoch's one attempt to attach a standby, or to replace it.
    pub candidate: Option<Stream>,
    request: Request,
    /// The ledger is asked for candidates once `query_wait_periods` is 0.
    query: Option<RequestId>,
    query_wait_periods: u32,
    /// The same for a better location of the present standby, and the attempts to reach one.
    relocation_wait_periods: u32,
    relocation_count: u32,
    /// The last query found no candidate, or one failed during a drain. A drain then moves the members.
    pub lacks_candidate: bool,
    pub plan: SwitchPlan,
    writer_probe: Option<WriterProbe>,
    /// This executor cannot serve or commit the group, so the present standby is asked to take over.
    is_handing_over: bool,
    /// No writer reaches this executor, and it has asked for a switch. The promotion is due from here on.
    switch_timeout_height: Option<Height>,
    /// From this height on, the standby takes over to meet the deadline of a member's revoke.
    pub revoke_handover_height: Height,
    /// The feed's height when the standby fell silent.
    silence_height: Option<Height>,
}

impl Group {
    pub fn new(info: GroupInfo, gate: GateIndex) -> Self {
        Self {
            info,
            gate,
            members: Slab::new(),
            standby: None,
            candidate: None,
            request: Request::None,
            query: None,
            query_wait_periods: 0,
            relocation_wait_periods: RELOCATION_INTERVAL_PERIODS,
            relocation_count: 0,
            lacks_candidate: false,
            plan: SwitchPlan::default(),
            writer_probe: None,
            is_handing_over: false,
            switch_timeout_height: None,
            revoke_handover_height: Height::MAX,
            silence_height: None,
        }
    }

    pub fn get_gate<'a>(&self, channels: &'a mut Channels) -> &'a mut Gate {
        &mut channels.gates[self.gate.into()]
    }

    pub fn iterate_streams(&self) -> impl Iterator<Item = &Stream> {
        self.standby.iter().chain(&self.candidate)
    }

    pub fn iterate_streams_mut(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.standby.iter_mut().chain(&mut self.candidate)
    }

    pub fn is_protected(&self) -> bool {
        self.standby.is_some() && self.request != Request::Detach
    }

    /// Whether no change of the group is requested or being prepared.
    pub fn is_settled(&self) -> bool {
        self.request == Request::None && self.candidate.is_none()
    }

    pub fn get_change(&self) -> Option<GroupChange> {
        let action = match (self.request, &self.standby, &self.candidate) {
            (Request::CancelAttempt, Some(standby), _) => GroupAction::Attach(standby.receiver.id),
            (Request::CancelAttempt | Request::Detach, ..) => GroupAction::Detach,
            (_, _, Some(candidate)) if candidate.phase == Phase::Synchronized => {
                GroupAction::Attach(candidate.receiver.id)
            }
            _ => return None,
        };
        Some(GroupChange { group: self.info.id, epoch: self.info.epoch, action })
    }

    pub fn add_member(&mut self, context: &mut StandbyContext<'_>, index: DelegationIndex) {
        let member = self.members.insert(index) as MemberIndex;
        context.delegations[index].gate_member = Some(GateMember { gate: self.gate, member });
        let gate = self.get_gate(context.channels);
        if gate.is_copied(member) {
            let state = &encode_value(&context.delegations[index].to_member_state(context.now));
            gate.append_record(member, &StreamRecord::Insert { member, state });
        }
    }

    pub fn remove_member(&mut self, channels: &mut Channels, member: MemberIndex) {
        self.members.remove(member as usize);
        self.get_gate(channels).append_record(member, &StreamRecord::Remove { member });
    }

    /// Copies the next members to the candidate. Those that join later are copied at once.
    /// Returns whether its window allows more. If it `must_yield`, it copies one member at a time.
    pub fn copy_members(&mut self, context: &mut StandbyContext<'_>, must_yield: bool) -> bool {
        let gate = self.get_gate(context.channels);
        let Some(stream) = self.candidate.as_mut().filter(|it| !it.is_closed) else { return false };
        let Some(buffer) = gate.find_stream(stream.id) else { return false };
        let acknowledged = buffer.get_acknowledged();
        let end = acknowledged + stream.meter.get_copy_window(acknowledged);
        let mut work_bytes = 0;
        while buffer.copied_count < MemberIndex::MAX
            && buffer.get_position() < end
            && (!must_yield || stream.copy_position <= acknowledged)
        {
            if work_bytes >= COPY_SLICE_BYTES {
                return true;
            }
            let member = buffer.copied_count;
            if let Some(&index) = self.members.get(member as usize) {
                let state = &encode_value(&context.delegations[index].to_member_state(context.now));
                buffer.append_record(&StreamRecord::Insert { member, state });
                // The candidate could commit the earlier entries, and has none of them.
                context.delegations.flush_recording(index);
                stream.copy_position = buffer.get_position();
                work_bytes += state.len();
            }
            let is_last = member as usize >= self.members.capacity();
            buffer.copied_count = if is_last { MemberIndex::MAX } else { member + 1 };
        }
        false
    }

    fn needs_candidate(&self, is_draining: bool) -> bool {
        // A drain that finds no standby attaches one, because a switch does not pause the members.
        let is_useful = !is_draining || !(self.members.is_empty() || self.lacks_candidate);
        self.is_settled()
            && self.standby.as_ref().map_or(is_useful, |it| it.leaving_periods.is_some())
    }

    /// Returns the rank of the standby's location, if a better one should be sought.
    fn find_improvable_rank(&self, context: &StandbyContext<'_>) -> Option<usize> {
        let standby = self
            .standby
            .as_ref()
            .filter(|_| self.is_settled() && self.plan.target.is_none() && !context.is_draining)?;
        Some(context.rank_location(&standby.receiver)).filter(|&rank| rank > 0)
    }

    /// Ignores the answer to any query but its own.
    pub fn handle_answer(
        &mut self,
        context: &StandbyContext<'_>,
        (id, leases): (RequestId, &[LeaseInfo]),
        candidates: &Candidates,
        connections: &mut StreamConnections,
    ) {
        if self.query.take_if(|query| *query == id).is_none() {
            return;
        }
        let others = leases.iter().filter(|lease| Some(lease.id) != self.info.standby);
        if !self.needs_candidate(false) {
            let rank = self.find_improvable_rank(context).unwrap_or(0);
            let better = others.filter(|lease| context.rank_location(lease) < rank);
            if let Some(receiver) = candidates.choose_candidate(better, context.now) {
                self.relocation_count = MAX_RELOCATION_DOUBLINGS.min(self.relocation_count + 1);
                self.start_attempt(context, receiver.clone(), candidates, connections);
            }
            return;
        }
        match (candidates.choose_candidate(others, context.now), &mut self.standby) {
            (Some(receiver), _) => {
                self.start_attempt(context, receiver.clone(), candidates, connections)
            }
            (None, Some(leaving)) => leaving.leaving_periods = Some(MAX_LEAVING_PERIODS),
            (None, None) => self.lacks_candidate = true,
        }
    }

    pub fn start_attempt(
        &mut self,
        context: &StandbyContext<'_>,
        receiver: LeaseInfo,
        candidates: &Candidates,
        connections: &mut StreamConnections,
    ) {
        let open = context.sign_open(self.info.id, self.get_next_epoch(), receiver.id);
        let timeout_periods = candidates.get_setup_timeout_periods(receiver.id);
        self.candidate = Some(connections.connect_stream(receiver, open, timeout_periods));
    }

    pub fn get_next_epoch(&self) -> GroupEpoch {
        GroupEpoch(self.info.epoch.0 + 1)
    }

    /// Returns whether the group should be handed over, because no writer reaches this executor.
    pub fn handle_client_report(
        &mut self,
        context: &mut StandbyContext<'_>,
        is_repeated: bool,
    ) -> bool {
        self.probe_writers(context).has_timed_out() && is_repeated
    }

    pub fn start_handover(&mut self, cause: &str) {
        tracing::warn!(group = %self.info.id, cause, "handing the group over to its standby");
        self.is_handing_over = true;
    }

    /// Follows the request of a handover's switch, which the standby or the ledger may refuse.
    pub fn await_switch(&mut self, height: Height) {
        self.switch_timeout_height = Some(height + HANDOVER_SWITCH_BLOCKS);
    }

    fn probe_writers(&mut self, context: &mut StandbyContext<'_>) -> &WriterProbe {
        let members = self.members.iter().map(|(_, &index)| index);
        self.writer_probe.get_or_insert_with(|| WriterProbe::start(context, members))
    }

    pub fn run_period(&mut self, context: &mut StandbyContext<'_>) {
        let members = self.members.iter().map(|(_, &index)| index);
        self.writer_probe.take_if(|probe| !probe.run_period(context, members));
        self.query_wait_periods = self.query_wait_periods.saturating_sub(1);
        if self.query_wait_periods == 0 && self.needs_candidate(context.is_draining) {
            self.query = Some(context.query_group(self.info.id));
            self.query_wait_periods = QUERY_INTERVAL_PERIODS;
        }
        self.relocation_wait_periods = self.relocation_wait_periods.saturating_sub(1);
        if self.relocation_wait_periods == 0 && self.find_improvable_rank(context).is_some() {
            self.query = Some(context.query_group(self.info.id));
            self.relocation_wait_periods = RELOCATION_INTERVAL_PERIODS << self.relocation_count;
        }
        if self.switch_timeout_height.take_if(|height| context.height >= *height).is_some() {
            self.start_handover("no writer reaches it, and its switch has failed");
        }
        let height = match self.is_handing_over {
            true => Height::ZERO,
            false => context.handover_height.min(self.revoke_handover_height),
        };
        let gate = self.get_gate(context.channels);
        self.iterate_streams_mut().for_each(|stream| stream.run_period(gate, height));
    }

    /// Gives up on the receivers that have failed, and tells the gate the state of the others.
    pub fn check_streams(
        &mut self,
        context: &mut StandbyContext<'_>,
        (ping, isolation): (&mut LedgerPing, Isolation),
        candidates: &mut Candidates,
    ) {
        if self.request == Request::None
            && let Some(candidate) = self.candidate.as_ref().filter(|it| it.has_candidate_failed())
        {
            candidates.record_failure(candidate.receiver.id, context.now);
            self.lacks_candidate |= context.is_draining;
            self.cancel_attempt(context);
        }
        // Writers reach both executors of a broken link. The primary then keeps the group, because
        // an exchange would make each executor's matches depend on the other's survival.
        let is_yielding = self.is_handing_over || context.height >= self.revoke_handover_height;
        let isolation = match isolation {
            _ if is_yielding => Isolation::Likely,
            Isolation::Possible if self.probe_writers(context).is_answered() => Isolation::Unlikely,
            _ => isolation,
        };
        if let Some(standby) = self.standby.as_mut().filter(|_| self.request != Request::Detach) {
            self.silence_height = (standby.monitor.is_suspecting())
                .then(|| self.silence_height.unwrap_or(context.height));
            // A standby that takes over falls silent, and its request must precede a detachment.
            // Time alone does not ensure that, because an outage of the ledger loses the request.
            let may_be_promoted = is_yielding
                && self
                    .silence_height
                    .is_some_and(|height| context.height < height + PROMOTION_BLOCKS);
            let has_failed =
                standby.monitor.poll_timeout(context, ping, isolation, false) && !may_be_promoted;
            // One that is leaving takes over too, which a detachment would prevent.
            let is_overdue = !is_yielding && standby.leaving_periods >= Some(MAX_LEAVING_PERIODS);
            // A stream that is still open keeps releasing outputs until the ledger has decided.
            if has_failed || (is_overdue && ping.poll_answer(context, &mut standby.min_ping_id)) {
                tracing::warn!(group = %self.info.id, has_failed, "detaching the standby");
                candidates.record_failure(standby.receiver.id, context.now);
                context.counters.standby_detachments += 1;
                self.request = Request::Detach;
            }
        }
        let gate = self.get_gate(context.channels);
        gate.is_stalled = self.iterate_streams().any(Stream::is_stalled);
        gate.is_congested = self.iterate_streams().any(Stream::is_congested);
    }

    fn cancel_attempt(&mut self, context: &mut StandbyContext<'_>) {
        self.plan.target = None;
        let Some(phase) = self.candidate.as_ref().map(|candidate| candidate.phase) else { return };
        if phase > Phase::Connecting {
            self.request = Request::CancelAttempt;
        }
        // Once `Attach` is submitted, only the next epoch shows whether the ledger names it.
        if phase < Phase::Synchronized {
            let candidate = self.candidate.take();
            self.drop_streams(context, [candidate, None]);
        }
        self.query_wait_periods = 0;
    }

    /// Safe only if the ledger cannot promote the streams' receivers.
    pub fn drop_streams(&self, context: &mut StandbyContext<'_>, streams: [Option<Stream>; 2]) {
        let gate = self.get_gate(context.channels);
        streams.iter().flatten().for_each(|stream| gate.remove_stream(stream.id));
        context.channels.release_messages(context.delegations, self.gate);
    }

    /// Follows the ledger to an epoch in which this executor is still the primary.
    pub fn handle_change(&mut self, context: &mut StandbyContext<'_>, info: GroupInfo) {
        let mut streams = [self.standby.take(), self.candidate.take()];
        let is_named = |stream: &mut Stream| Some(stream.receiver.id) == info.standby;
        self.standby = streams.iter_mut().find_map(|stream| stream.take_if(is_named));
        assert_eq!(self.standby.is_some(), info.standby.is_some(), "only the primary attaches");
        self.drop_streams(context, streams);
        (self.info, self.request, self.query, self.query_wait_periods) =
            (info, Request::None, None, 0);
        self.is_handing_over &= self.standby.is_some();
        self.switch_timeout_height.take_if(|_| self.standby.is_none());
        self.lacks_candidate &= self.standby.is_none();
        if self.standby.as_ref().is_none_or(|it| context.rank_location(&it.receiver) == 0) {
            self.relocation_count = 0;
        }
        let standby = self.standby.as_ref().map(|Stream { receiver, .. }| StandbyAddress {
            group: info.id,
            term: info.term,
            lease: receiver.id,
            executor: receiver.executor.clone(),
            address: receiver.address.clone(),
            public_address: receiver.public_address.clone(),
            report_key: context.derive_report_key(info.id, info.term),
        });
        let previous =
            std::mem::replace(&mut self.get_gate(context.channels).standby, standby.clone());
        if previous != standby {
            let standby = standby.map(Box::new);
            self.notify_channels(context, |channel| ExecutorResponse::Standby {
                channel,
                standby: standby.clone(),
            });
        }
    }

    pub fn notify_channels(
        &self,
        context: &mut StandbyContext<'_>,
        create_notice: impl Fn(ChannelId) -> ExecutorResponse<'static>,
    ) {
        for (_, &index) in &self.members {
            for &address in &context.delegations[index].channels {
                context.channels.send_message(address, &create_notice(address.channel));
            }
        }
        context.channels.close_slow_consumers(context.delegations);
    }
}

/// A primary's intent to give one group away, or to replace its standby.
#[derive(Default)]
pub(super) struct SwitchPlan {
    /// The executor to which the ledger has asked to move one of the group's roles.
    pub target: Option<(LeaseInfo, Role)>,
    pub request_count: u32,
    /// No writer reaches the primary, so the group leaves in the next period.
    pub is_urgent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::engine) enum Role {
    Primary,
    Standby,
}

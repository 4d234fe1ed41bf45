//! The planned switch, in which a primary and its standby exchange their roles.
//!
//! 1. The primary asks in its stream, and passes the standby the proof for a stream in return.
//! 2. The standby opens that stream, and then submits `Switch`. Both continue as before.
//! 3. When the primary learns of the switch, it ends its stream with a marker, keeps its members
//!    as the replica, and tells their clients where to continue.
//! 4. The standby's feed waits at the switch for that marker. The two then have the same state, so
//!    the new stream needs no copy. Without the marker, the new primary releases nothing until it
//!    has detached the old one.

use std::time::Duration;

use leasehold_protocol::wire::{ExecutorResponse, MemberIndex, OpenStream, StreamRecord};
use leasehold_protocol::{
    DelegationNumber, GroupEpoch, GroupId, GroupInfo, Height, LeaseInfo, Time,
};
use rustc_hash::FxHashMap;

use super::group::{Group, Role, SwitchPlan};
use super::groups::Groups;
use super::pending_switches::PreparedSwitch;
use super::stream::{Phase, Stream};
use super::{MAX_SETUP_TIMEOUT_PERIODS, Standby, StandbyContext};
use crate::engine::clients::gate::GateIndex;
use crate::engine::state::delegations::DelegationIndex;

/// One group switches at a time, so that its clients' opens wait for no others. The next one starts
/// after this long at the latest.
const SWITCH_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_REQUESTS: u32 = 3;
/// A stream with a longer queue would delay its marker.
const MAX_QUEUE_PERIODS: u32 = 3;
/// After these 16 s, a drain moves the delegations that have not been switched.
const MAX_DRAIN_BLOCKS: u64 = 40;

impl Standby {
    /// Starts the next step of each planned switch, in both roles.
    pub(super) fn advance_switches(&mut self, context: &mut StandbyContext<'_>) {
        let Groups { groups, switches, connections, candidates, .. } = &mut self.groups;
        if context.is_draining {
            switches.drain_height.get_or_insert(context.height);
        }
        switches.retired.iter_mut().for_each(|(stream, ..)| stream.monitor.count_period());
        switches.prepared.retain(|&id, PreparedSwitch { stream, epoch, .. }| {
            stream.monitor.count_period();
            let is_late = stream.phase < Phase::Accepted
                && stream.monitor.get_silent_periods() >= MAX_SETUP_TIMEOUT_PERIODS;
            !is_late && !stream.is_closed && self.replicas.is_standby(id, *epoch)
        });
        while let Some((primary, open)) = self.replicas.poll_switch_request(context) {
            let epoch = GroupEpoch(open.number.0 - 1);
            (switches.prepared.entry(open.group)).or_insert_with(|| PreparedSwitch {
                stream: connections.connect_stream(primary, open, MAX_SETUP_TIMEOUT_PERIODS),
                epoch,
                is_ready: false,
            });
        }
        for group in groups.values_mut().filter(|group| group.plan.is_urgent) {
            group.plan = SwitchPlan::default();
            // After a switch the old primary still has the state, if its successor fails at once.
            if group.can_switch() {
                tracing::warn!(group = %group.info.id, "no writer reaches the group; switching it");
                let (standby, open) = group.request_switch(context);
                self.replicas.reserve_receiver(context, standby, open);
                group.await_switch(context.height);
            } else if group.is_protected() {
                group.start_handover("no writer reaches it");
            }
        }
        for group in groups.values_mut().filter(|group| group.is_settled()) {
            match &group.plan.target {
                Some((target, _)) if Some(target.id) != group.info.standby => {
                    group.start_attempt(context, target.clone(), candidates, connections);
                }
                Some((_, Role::Standby)) => group.plan.target = None,
                _ => {}
            }
        }
        if context.now >= switches.request_at
            && let Some(group) = (groups.values_mut())
                .filter(|group| group.is_due_to_switch(switches.is_drain_planned))
                .min_by_key(|group| group.plan.request_count)
        {
            switches.request_at = context.now + SWITCH_TIMEOUT;
            let (standby, open) = group.request_switch(context);
            self.replicas.reserve_receiver(context, standby, open);
        }
    }
}

impl Group {
    fn is_due_to_switch(&self, is_draining: bool) -> bool {
        (self.plan.target.is_some() || (is_draining && !self.members.is_empty()))
            && self.plan.request_count < MAX_REQUESTS
            && self.can_switch()
    }

    fn can_switch(&self) -> bool {
        let is_ready = |standby: &Stream| {
            !standby.has_candidate_failed()
                && standby.meter.get_queue_periods() <= MAX_QUEUE_PERIODS
        };
        self.is_settled() && self.standby.as_ref().is_some_and(is_ready)
    }

    /// Returns the standby, and the request with which it will open the stream in return.
    fn request_switch(&mut self, context: &mut StandbyContext<'_>) -> (LeaseInfo, OpenStream) {
        self.plan.request_count += 1;
        let open = context.sign_open(self.info.id, self.get_next_epoch(), context.lease);
        let standby = self.standby.as_ref().expect("a group without a standby is not due");
        let buffer = self.get_gate(context.channels).find_stream(standby.id);
        buffer.expect("a standby has a buffer").append_record(&StreamRecord::SwitchRequest {
            number: open.number,
            proof: &open.proof,
        });
        self.notify_channels(context, |channel| ExecutorResponse::SwitchPlanned { channel });
        (standby.receiver.clone(), open)
    }
}

impl Groups {
    /// Handles the ledger's request that `target` get `role` in the group.
    pub fn plan_move(&mut self, id: GroupId, target: LeaseInfo, role: Role) {
        if let Some(group) = self.groups.get_mut(&id).filter(|it| it.info.primary != target.id) {
            group.plan =
                SwitchPlan { target: Some((target, role)), request_count: 0, ..group.plan };
        }
    }

    /// Follows the block that includes the drain. Groups without a target then switch as they are.
    pub fn confirm_drain(&mut self) {
        self.switches.is_drain_planned = true;
    }

    /// Returns the gates of the groups whose members a drain need not move, because they will switch.
    pub fn list_switching_gates(&self, height: Height) -> Vec<GateIndex> {
        let drain_height = self.switches.drain_height;
        let will_switch = |group: &&Group| {
            drain_height.is_none_or(|start| height < start + MAX_DRAIN_BLOCKS)
                && (group.iterate_streams().next().is_some()
                    || !(group.lacks_candidate || self.lost.has_members(group.info.id)))
                && group.plan.request_count < MAX_REQUESTS
        };
        self.groups.values().filter(will_switch).map(|group| group.gate).collect()
    }

    /// Ends the stream to the new primary with its marker. Returns that executor, and the group's
    /// new row. The caller removes the members, and then calls `retire_group`.
    pub fn end_term(
        &mut self,
        context: &mut StandbyContext<'_>,
        id: GroupId,
    ) -> Option<(LeaseInfo, GroupInfo)> {
        let group = self.groups.get_mut(&id)?;
        let candidate = group.candidate.take();
        group.drop_streams(context, [candidate, None]);
        let standby = group.standby.as_ref()?;
        let buffer = group.get_gate(context.channels).find_stream(standby.id)?;
        buffer.append_record(&StreamRecord::End);
        buffer.copied_count = 0;
        let (epoch, primary) = (group.get_next_epoch(), standby.receiver.id);
        let info =
            GroupInfo { epoch, term: epoch, primary, standby: Some(context.lease), ..group.info };
        Some((standby.receiver.clone(), info))
    }

    /// Returns the round trip to the new primary, in periods.
    pub fn retire_group(&mut self, context: &mut StandbyContext<'_>, id: GroupId) -> u32 {
        let Some(Group { standby: Some(stream), gate, .. }) = self.groups.remove(&id) else {
            return 0;
        };
        let round_trip_periods = stream.get_round_trip_periods();
        context.channels.gates[gate.into()].primary = None;
        self.switches.retired.push((stream, id, gate));
        self.switches.request_at = Time::ZERO;
        round_trip_periods
    }

    /// Makes the old primary the standby of a group that was just inserted. It has kept `members`,
    /// and has the same state as this executor if `has_marker`.
    pub fn continue_term(
        &mut self,
        context: &mut StandbyContext<'_>,
        info: GroupInfo,
        (old_primary, has_marker): (LeaseInfo, bool),
        members: FxHashMap<DelegationNumber, MemberIndex>,
    ) {
        let prepared = self.switches.prepared.remove(&info.id).map(|it| it.stream);
        let mut stream = (prepared.filter(|stream| has_marker && stream.phase == Phase::Accepted))
            .unwrap_or_else(|| self.connections.create_closed_stream(old_primary));
        let group = self.groups.get_mut(&info.id).expect("the caller inserted the group");
        stream.start_synchronized(group.get_gate(context.channels));
        group.standby = Some(stream);
        group.handle_change(context, info);
        group.members =
            members.values().map(|&member| (member as usize, DelegationIndex::MAX)).collect();
        self.switches.inherited = members;
    }

    /// Follows the start of the group's members. The others ended before the switch.
    pub fn remove_unadopted(&mut self, context: &mut StandbyContext<'_>, id: GroupId) {
        if let Some(group) = self.groups.get_mut(&id) {
            for member in std::mem::take(&mut self.switches.inherited).into_values() {
                group.remove_member(context.channels, member);
            }
        }
    }
}

//! The groups whose primary this executor is, and the routing of their streams' input.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::wire::{ExecutorResponse, RequestId, StreamStatus, decode_messages};
use leasehold_protocol::{
    Error, GroupChange, GroupEpoch, GroupId, GroupInfo, GroupReport, Height, LeaseId, Location,
    PrimaryTerm, Time,
};

use super::candidates::Candidates;
use super::group::Group;
use super::lost_members::LostMembers;
use super::monitor::{Isolation, LedgerPing, PeerMonitor};
use super::pending_switches::Switches;
use super::stream::{Phase, Stream, StreamAction, StreamConnections};
use super::{StandbyContext, StreamId};
use crate::engine::clients::channels::Channels;
use crate::engine::clients::gate::{GateIndex, GateMember};
use crate::engine::state::delegations::DelegationIndex;

/// Limits how often a group moves between two executors that both seem unreachable to its writers.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(10);

/// How the ledger has made a group's standby its primary.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::engine) enum Succession {
    Promotion,
    Switch,
}

#[derive(Default)]
pub(in crate::engine) struct Groups {
    pub(super) groups: BTreeMap<GroupId, Group>,
    pub(super) switches: Switches,
    pub(super) connections: StreamConnections,
    pub(super) candidates: Candidates,
    pub lost: LostMembers,
    /// When each group was last handed over because no writer reached it.
    handover_times: BTreeMap<GroupId, Time>,
    /// A copy's window may have room.
    has_copy_work: bool,
    /// Copies wait for the first acknowledgement after this time.
    pub copy_at: Time,
    /// When the driver must ask again for the output that a stream is coalescing.
    pub(super) write_at: Option<Time>,
}

impl Groups {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.switches.is_empty()
    }

    pub fn contains(&self, id: GroupId) -> bool {
        self.groups.contains_key(&id)
    }

    pub fn find_term(&self, id: GroupId) -> PrimaryTerm {
        self.groups.get(&id).map(|group| (id, group.info.term))
    }

    pub fn list_ids(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    /// Counts the members of the groups with, or without, an attached standby.
    pub fn count_members(&self, is_protected: bool) -> usize {
        let groups = self.groups.values().filter(|group| group.is_protected() == is_protected);
        groups.map(|group| group.members.len()).sum()
    }

    pub fn poll_action(&mut self) -> Option<StreamAction> {
        self.connections.actions.pop_front()
    }

    pub(super) fn iterate_changes(&self) -> impl Iterator<Item = GroupChange> {
        self.groups.values().filter_map(Group::get_change).chain(self.switches.iterate_changes())
    }

    /// Also returns the stream's group, and its gate if it has one.
    fn find_stream(&mut self, id: StreamId) -> Option<(&mut Stream, GroupId, Option<GateIndex>)> {
        let streams = self.groups.iter_mut().flat_map(|(&group_id, group)| {
            let gate = Some(group.gate);
            group.iterate_streams_mut().map(move |stream| (stream, group_id, gate))
        });
        streams.chain(self.switches.iterate_streams_mut()).find(|found| found.0.id == id)
    }

    /// Adds a group that the ledger has created here, or in which it has promoted this executor.
    pub fn insert_group(&mut self, channels: &mut Channels, info: GroupInfo) {
        self.groups.insert(info.id, Group::new(info, channels.insert_gate(info)));
    }

    /// The ledger lists a failed primary as a candidate until its lease expires.
    pub fn avoid_candidate(&mut self, lease: LeaseId, now: Time) {
        self.candidates.record_failure(lease, now);
    }

    /// Follows the ledger to an epoch in which this executor is still the primary.
    pub fn handle_change(&mut self, context: &mut StandbyContext<'_>, info: GroupInfo) {
        if let Some(group) = self.groups.get_mut(&info.id) {
            group.handle_change(context, info);
        }
    }

    pub fn list_members(&self, id: GroupId) -> Vec<DelegationIndex> {
        let members = self.groups.get(&id).into_iter().flat_map(|group| &group.members);
        members.map(|(_, &index)| index).collect()
    }

    /// Removes a group without members. Its held outputs leave only if nobody was promoted in it.
    pub fn remove_group(
        &mut self,
        context: &mut StandbyContext<'_>,
        id: GroupId,
        is_deposed: bool,
    ) {
        // Only an expiring lease's group ends with members. `LeaseExpired` follows, and removes both.
        if !is_deposed && self.groups.get(&id).is_some_and(|group| !group.members.is_empty()) {
            return;
        }
        self.lost.remove_group(id);
        let Some(mut group) = self.groups.remove(&id) else { return };
        if !is_deposed {
            let streams = [group.standby.take(), group.candidate.take()];
            group.drop_streams(context, streams);
        }
        context.channels.remove_gate(group.gate);
    }

    pub fn add_member(
        &mut self,
        context: &mut StandbyContext<'_>,
        id: GroupId,
        index: DelegationIndex,
    ) {
        if let Some(group) = self.groups.get_mut(&id)
            && !self.switches.adopt_member(context, group, index)
        {
            group.add_member(context, index);
        }
    }

    pub fn remove_member(
        &mut self,
        channels: &mut Channels,
        GateMember { gate, member }: GateMember,
    ) {
        if let Some(group) = self.groups.get_mut(&channels.gates[gate.into()].group) {
            group.remove_member(channels, member);
        }
    }

    pub(super) fn has_copy_work(&self) -> bool {
        self.has_copy_work
    }

    pub(super) fn copy_members(&mut self, context: &mut StandbyContext<'_>) {
        let must_yield =
            self.groups.values().flat_map(Group::iterate_streams).any(Stream::is_congested);
        self.has_copy_work = context.now >= self.copy_at
            && self.groups.values_mut().any(|group| group.copy_members(context, must_yield));
    }

    pub(super) fn run_period(&mut self, context: &mut StandbyContext<'_>) {
        self.groups.values_mut().for_each(|group| group.run_period(context));
        self.handover_times.retain(|_, time| context.now < *time + HANDOVER_INTERVAL);
    }

    /// Returns the address of each attached standby.
    pub(super) fn iterate_peers(
        &self,
    ) -> impl Iterator<Item = (Location<'_>, &PeerMonitor)> + Clone {
        let standbys = self.groups.values().filter_map(|group| group.standby.as_ref());
        standbys.map(|stream| (stream.receiver.get_location(), &stream.monitor))
    }

    /// Follows every input and task.
    pub(super) fn check_streams(
        &mut self,
        context: &mut StandbyContext<'_>,
        ping: &mut LedgerPing,
        isolation: Isolation,
    ) {
        for group in self.groups.values_mut() {
            group.check_streams(context, (ping, isolation), &mut self.candidates);
        }
        self.switches.check_streams(context, ping);
        self.connections.close_unused(|id| {
            let streams = self.groups.values().flat_map(Group::iterate_streams);
            streams.chain(self.switches.iterate_streams()).any(|stream| stream.id == id)
        });
    }

    pub fn handle_answer(
        &mut self,
        context: &StandbyContext<'_>,
        id: RequestId,
        report: Option<&GroupReport>,
    ) {
        if let Some(report) = report
            && let Some(group) = self.groups.get_mut(&report.info.id)
            && !self.lost.has_members(report.info.id)
        {
            let answer = (id, &report.candidates[..]);
            group.handle_answer(context, answer, &self.candidates, &mut self.connections);
        }
    }

    pub fn handle_connected(&mut self, id: StreamId) {
        if let Some((stream, ..)) = self.find_stream(id) {
            stream.handle_connected();
        }
    }

    pub fn take_output(
        &mut self,
        channels: &mut Channels,
        id: StreamId,
        now: Time,
        payload: &mut Vec<u8>,
    ) {
        if let Some((stream, _, gate)) = self.find_stream(id) {
            let time =
                stream.take_output(gate.map(|gate| &mut channels.gates[gate.into()]), now, payload);
            self.write_at = self.write_at.into_iter().chain(time).min();
        }
    }

    /// Returns the stream's group if its standby reports that it has become the primary.
    pub fn handle_payload(
        &mut self,
        context: &mut StandbyContext<'_>,
        id: StreamId,
        payload: &[u8],
    ) -> Option<(GroupId, Succession)> {
        if payload.is_empty() {
            self.find_stream(id)?.0.handle_busy_notice();
        }
        let mut succession = None;
        for response in decode_messages(payload) {
            let (stream, group, gate) = self.find_stream(id)?;
            match response {
                Ok(ExecutorResponse::Replicated(StreamStatus::Acknowledged(acknowledgement))) => {
                    let gates = &mut context.channels.gates;
                    stream.handle_acknowledgement(
                        gate.map(|gate| &mut gates[gate.into()]),
                        acknowledgement,
                        context.now,
                    );
                    self.has_copy_work |= stream.phase == Phase::Copying;
                    if let Some(gate) = gate {
                        context.channels.release_messages(context.delegations, gate);
                    }
                }
                Ok(ExecutorResponse::Replicated(StreamStatus::Promoted)) => {
                    succession = Some((group, Succession::Promotion));
                }
                Ok(ExecutorResponse::Replicated(StreamStatus::Switched)) => {
                    succession = Some((group, Succession::Switch));
                }
                Ok(ExecutorResponse::Replicated(StreamStatus::ClientReport { is_repeated })) => {
                    self.handle_client_report(context, group, is_repeated);
                }
                Ok(ExecutorResponse::Disconnect(error)) => self.fail_stream(context, id, &error),
                Ok(_) => {}
                Err(error) => self.fail_stream(context, id, &error),
            }
        }
        // A stream of an earlier term says nothing about the present one.
        succession.filter(|(group, _)| {
            self.groups
                .get(group)
                .is_some_and(|it| it.iterate_streams().any(|stream| stream.id == id))
        })
    }

    fn fail_stream(&mut self, context: &mut StandbyContext<'_>, id: StreamId, error: &Error) {
        if let Some((stream, group, Some(gate))) = self.find_stream(id)
            && context.channels.gates[gate.into()].primary.is_some()
        {
            tracing::info!(%group, receiver = stream.receiver.executor, %error, "a stream has ended");
        }
        self.handle_closed(context.channels, id);
    }

    pub fn handle_closed(&mut self, channels: &mut Channels, id: StreamId) {
        if let Some((stream, _, gate)) = self.find_stream(id) {
            stream.close_stream(gate.map(|gate| &mut channels.gates[gate.into()]));
        }
    }

    /// Asks the group's standby to take over. Returns false if it has none, or was asked recently.
    pub fn request_handover(&mut self, id: GroupId, now: Time) -> bool {
        let Some(group) = self.groups.get_mut(&id).filter(|it| it.is_protected()) else {
            return false;
        };
        let time = *self.handover_times.entry(id).or_insert_with(|| {
            group.start_handover("its checkpoints do not reach the ledger in time");
            now
        });
        time == now
    }

    /// The leader has asked the standbys of `groups` to take over, each in the given epoch.
    pub fn confirm_handovers(&mut self, groups: &[(GroupId, GroupEpoch)], now: Time) {
        for &(id, epoch) in groups {
            if self.groups.get(&id).is_some_and(|group| group.info.epoch == epoch) {
                self.request_handover(id, now);
            }
        }
    }

    /// Replaces all heights of the previous call.
    pub fn set_revoke_handovers(&mut self, heights: &BTreeMap<GroupId, Height>) {
        for (id, group) in &mut self.groups {
            group.revoke_handover_height = heights.get(id).copied().unwrap_or(Height::MAX);
        }
    }

    fn handle_client_report(
        &mut self,
        context: &mut StandbyContext<'_>,
        id: GroupId,
        is_repeated: bool,
    ) {
        if let Some(group) = self.groups.get_mut(&id)
            && !self.handover_times.contains_key(&id)
            && group.handle_client_report(context, is_repeated)
        {
            self.handover_times.insert(id, context.now);
            group.plan.is_urgent = true;
        }
    }
}

//! The groups whose primary this executor is, and the connections of their streams.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_protocol::wire::{ExecutorResponse, RequestId, StreamStatus, decode_messages};
use leasehold_protocol::{GroupChange, GroupId, GroupInfo, GroupReport, Time};

use super::StandbyContext;
use super::candidates::Candidates;
use super::group::Group;
use super::monitor::{Isolation, LedgerPing, PeerMonitor};
use crate::engine::clients::channels::Channels;
use crate::engine::clients::gate::Membership;
use crate::engine::state::delegations::DelegationIndex;

/// Limits how often a group moves between two executors that both seem unreachable to its writers.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(10);

/// Never reused by one engine.
pub type StreamId = u64;

/// What the driver must do about the connection of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamAction {
    /// Connects to another executor's client port, and exchanges `Hello`s.
    Connect { id: StreamId, address: String },
    /// Drops the connection or the attempt, if it still exists.
    Close(StreamId),
}

#[derive(Default)]
pub(in crate::engine) struct Groups {
    groups: BTreeMap<GroupId, Group>,
    candidates: Candidates,
    /// When each group was last handed over because no writer reached it.
    handover_times: BTreeMap<GroupId, Time>,
    actions: VecDeque<StreamAction>,
    last_stream_id: StreamId,
}

impl Groups {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn contains(&self, id: GroupId) -> bool {
        self.groups.contains_key(&id)
    }

    pub fn list_ids(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    /// Counts the members of the groups with, or without, an attached standby.
    pub fn count_members(&self, is_protected: bool) -> usize {
        let counts = self.groups.values().map(Group::count_members);
        counts.filter(|count| count.1 == is_protected).map(|count| count.0).sum()
    }

    pub fn poll_action(&mut self) -> Option<StreamAction> {
        self.actions.pop_front()
    }

    pub(super) fn iterate_changes(&self) -> impl Iterator<Item = GroupChange> {
        self.groups.values().filter_map(Group::get_change)
    }

    /// Runs `update` on a group, and closes a stream that it drops.
    fn update_group(&mut self, id: GroupId, update: impl FnOnce(&mut Group)) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        let previous = group.get_stream().map(|(stream, _)| stream);
        update(group);
        self.actions
            .extend(previous.filter(|_| group.get_stream().is_none()).map(StreamAction::Close));
    }

    fn find_by_stream(&self, id: StreamId) -> Option<GroupId> {
        let has_stream = |group: &Group| group.get_stream().is_some_and(|stream| stream.0 == id);
        self.groups.iter().find(|(_, group)| has_stream(group)).map(|(&group, _)| group)
    }

    /// Adds a group that the ledger has created here, or in which it has promoted this executor.
    pub fn insert_group(&mut self, channels: &mut Channels, info: GroupInfo) {
        self.groups.insert(info.id, Group::new(info, channels.insert_gate(info)));
    }

    /// Follows the ledger to an epoch in which this executor is still the primary.
    pub fn handle_change(&mut self, context: &mut StandbyContext<'_>, info: GroupInfo) {
        self.update_group(info.id, |group| group.handle_change(context, info));
    }

    pub fn list_members(&self, id: GroupId) -> Vec<DelegationIndex> {
        self.groups.get(&id).map(Group::list_members).unwrap_or_default()
    }

    /// Removes a group without members. Its held outputs leave only if nobody was promoted in it.
    pub fn remove_group(
        &mut self,
        context: &mut StandbyContext<'_>,
        id: GroupId,
        is_deposed: bool,
    ) {
        if !is_deposed {
            // Only an expiring lease's group ends with members. `LeaseExpired` follows, and removes both.
            if self.groups.get(&id).is_some_and(|group| group.count_members().0 > 0) {
                return;
            }
            self.update_group(id, |group| group.drop_stream(context));
        }
        if let Some(group) = self.groups.remove(&id) {
            self.actions.extend(group.get_stream().map(|(stream, _)| StreamAction::Close(stream)));
            context.channels.remove_gate(group.gate);
        }
    }

    pub fn add_member(
        &mut self,
        context: &mut StandbyContext<'_>,
        id: GroupId,
        index: DelegationIndex,
    ) {
        self.update_group(id, |group| group.add_member(context, index));
    }

    pub fn remove_member(
        &mut self,
        channels: &mut Channels,
        Membership { gate, member }: Membership,
    ) {
        let id = channels.gates[gate.into()].group;
        self.update_group(id, |group| group.remove_member(channels, member));
    }

    pub(super) fn can_copy(&self, channels: &Channels) -> bool {
        self.groups.values().any(|group| group.can_copy(channels))
    }

    pub(super) fn copy_members(&mut self, context: &mut StandbyContext<'_>) {
        if let Some(group) = self.groups.values_mut().find(|group| group.can_copy(context.channels))
        {
            group.copy_members(context);
        }
    }

    pub(super) fn run_period(&mut self, context: &mut StandbyContext<'_>) {
        self.groups.values_mut().for_each(|group| group.run_period(context));
        self.handover_times.retain(|_, time| context.now < *time + HANDOVER_INTERVAL);
    }

    pub(super) fn iterate_peers(&self) -> impl Iterator<Item = (&str, &PeerMonitor)> + Clone {
        self.groups.values().filter_map(Group::get_peer)
    }

    pub(super) fn check_standbys(
        &mut self,
        context: &mut StandbyContext<'_>,
        ping: &mut LedgerPing,
        isolation: Isolation,
    ) {
        let failed: Vec<_> = (self.groups.iter_mut())
            .filter_map(|(&id, group)| group.poll_timeout(context, ping, isolation).then_some(id))
            .collect();
        failed.into_iter().for_each(|id| self.start_detach(context, id));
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
            group.start_handover();
        }
    }

    fn start_detach(&mut self, context: &mut StandbyContext<'_>, id: GroupId) {
        if let Some((_, receiver)) = self.groups.get(&id).and_then(Group::get_stream) {
            self.candidates.record_failure(receiver.id, context.now);
        }
        self.update_group(id, |group| group.start_detach(context));
    }

    pub fn handle_answer(
        &mut self,
        context: &StandbyContext<'_>,
        id: RequestId,
        report: Option<&GroupReport>,
    ) {
        let Some(group) = self.groups.values_mut().find(|group| group.is_awaiting_answer(id))
        else {
            return;
        };
        let candidates = report.map(|report| report.candidates.clone()).unwrap_or_default();
        let Some(receiver) = self.candidates.choose_candidate(candidates, context.now) else {
            return group.postpone_query();
        };
        self.last_stream_id += 1;
        let (id, address) = (self.last_stream_id, receiver.address.clone());
        self.actions.push_back(StreamAction::Connect { id, address });
        group.start_stream(id, receiver);
    }

    pub fn handle_connected(&mut self, context: &StandbyContext<'_>, stream: StreamId) {
        if let Some(id) = self.find_by_stream(stream) {
            self.update_group(id, |group| group.handle_connected(context));
        }
    }

    pub fn take_output(
        &mut self,
        channels: &mut Channels,
        stream: StreamId,
        payload: &mut Vec<u8>,
    ) {
        if let Some(id) = self.find_by_stream(stream) {
            self.update_group(id, |group| group.take_output(channels, payload));
        }
    }

    /// Returns the stream's group if its standby reports that the ledger has promoted it.
    pub fn handle_payload(
        &mut self,
        context: &mut StandbyContext<'_>,
        stream: StreamId,
        payload: &[u8],
    ) -> Option<GroupId> {
        let id = self.find_by_stream(stream)?;
        for response in decode_messages(payload) {
            let error = match response {
                Ok(ExecutorResponse::Replicated(StreamStatus::Promoted)) => return Some(id),
                Ok(ExecutorResponse::Replicated(StreamStatus::Acknowledged {
                    position,
                    requests_detach,
                    is_ready,
                })) => {
                    self.update_group(id, |group| {
                        group.handle_acknowledgement(context, position, requests_detach, is_ready)
                    });
                    continue;
                }
                Ok(ExecutorResponse::Replicated(StreamStatus::ClientReport { is_repeated })) => {
                    self.handle_client_report(context, id, is_repeated);
                    continue;
                }
                Ok(ExecutorResponse::Disconnect(error)) => *error,
                Ok(_) => continue,
                Err(error) => error,
            };
            tracing::warn!(group = %id, %error, "the stream to a standby failed");
            self.handle_closed(context, stream);
        }
        None
    }

    pub fn handle_closed(&mut self, context: &mut StandbyContext<'_>, stream: StreamId) {
        if let Some(id) = self.find_by_stream(stream) {
            self.update_group(id, |group| group.close_stream(context.channels));
        }
    }
}

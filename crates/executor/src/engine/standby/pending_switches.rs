//! The streams and gates that a switch of roles keeps outside any group.

use std::collections::BTreeMap;

use leasehold_protocol::wire::MemberIndex;
use leasehold_protocol::{
    DelegationNumber, GroupAction, GroupChange, GroupEpoch, GroupId, Height, Time,
};
use rustc_hash::FxHashMap;

use super::StandbyContext;
use super::group::Group;
use super::monitor::LedgerPing;
use super::stream::{Phase, Stream};
use crate::engine::clients::gate::{GateIndex, GateMember};
use crate::engine::state::delegations::DelegationIndex;

/// A standby's part of a switch, until its feed shows that.
pub(super) struct PreparedSwitch {
    /// The stream in return.
    pub(super) stream: Stream,
    /// The epoch that the switch would end.
    pub(super) epoch: GroupEpoch,
    /// The stream was accepted, and the ledger has answered a ping since.
    pub(super) is_ready: bool,
}

/// The switches in which this executor has no `Group` at present.
#[derive(Default)]
pub(super) struct Switches {
    pub(super) prepared: BTreeMap<GroupId, PreparedSwitch>,
    /// As the old primary: the stream whose marker the last outputs wait for.
    pub(super) retired: Vec<(Stream, GroupId, GateIndex)>,
    /// While a switched group is being started: the members that the old primary has kept.
    pub(super) inherited: FxHashMap<DelegationNumber, MemberIndex>,
    pub(super) request_at: Time,
    pub(super) drain_height: Option<Height>,
    /// The ledger has seen the drain, and named a target for each group whose standby is too busy.
    pub(super) is_drain_planned: bool,
}

impl Switches {
    pub fn is_empty(&self) -> bool {
        self.prepared.is_empty() && self.retired.is_empty()
    }

    pub fn iterate_streams(&self) -> impl Iterator<Item = &Stream> {
        self.prepared.values().map(|it| &it.stream).chain(self.retired.iter().map(|it| &it.0))
    }

    pub fn iterate_streams_mut(
        &mut self,
    ) -> impl Iterator<Item = (&mut Stream, GroupId, Option<GateIndex>)> {
        let prepared = self.prepared.iter_mut().map(|(&id, it)| (&mut it.stream, id, None));
        prepared.chain(self.retired.iter_mut().map(|(stream, id, gate)| (stream, *id, Some(*gate))))
    }

    pub fn iterate_changes(&self) -> impl Iterator<Item = GroupChange> {
        let ready = self.prepared.iter().filter(|(_, it)| it.is_ready);
        ready.map(|(&group, it)| GroupChange {
            group,
            epoch: it.epoch,
            action: GroupAction::Switch,
        })
    }

    /// Follows every input and task.
    pub fn check_streams(&mut self, context: &mut StandbyContext<'_>, ping: &mut LedgerPing) {
        for PreparedSwitch { stream, is_ready, .. } in self.prepared.values_mut() {
            *is_ready = stream.phase == Phase::Accepted
                && ping.poll_answer(context, &mut stream.min_ping_id);
        }
        // A retired gate ends when its outputs have left, or its marker will not be acknowledged.
        self.retired.retain(|(stream, _, index)| {
            let is_waiting = context.channels.gates[(*index).into()].find_barrier().is_some()
                && !stream.has_candidate_failed();
            if !is_waiting {
                context.channels.remove_gate(*index);
            }
            is_waiting
        });
    }

    /// Gives a delegation its index in the old primary's replica. Returns false if it has none.
    pub fn adopt_member(
        &mut self,
        context: &mut StandbyContext<'_>,
        group: &mut Group,
        index: DelegationIndex,
    ) -> bool {
        let delegation = &mut context.delegations[index];
        let Some(member) = self.inherited.remove(&delegation.assignment.number) else {
            return false;
        };
        group.members[member as usize] = index;
        delegation.gate_member = Some(GateMember { gate: group.gate, member });
        true
    }
}

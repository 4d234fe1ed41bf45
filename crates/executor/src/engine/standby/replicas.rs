//! The groups that this executor stands by for: accepting their streams, and taking them over.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use leasehold_protocol::wire::{OpenStream, RequestId, StreamStatus};
use leasehold_protocol::{
    DelegationNumber, Error, GroupAction, GroupChange, GroupEpoch, GroupId, GroupInfo, GroupReport,
    Height, LeaseInfo, Location, PrimaryTerm, Time,
};
use rustc_hash::FxHashMap;

use super::groups::Groups;
use super::monitor::{Isolation, LedgerPing, PeerMonitor};
use super::receiver::{Phase, Receiver};
use super::replica::{Replica, ReplicaMember};
use super::{MAX_SETUP_TIMEOUT_PERIODS, StandbyContext};
use crate::engine::ConnectionId;
use crate::engine::state::recorder::Recorder;

/// Anyone can send `OpenStream`, and each one costs the ledger a query. Further ones wait their
/// turn, so that a refusal does not keep out a real primary.
const MAX_PENDING_STREAMS: usize = 256;
const PROOF_BYTES: usize = 64;

/// An `OpenStream` whose proof waits for the primary's key.
struct PendingStream {
    /// With its serial. The entry outlasts it, since its query still counts toward the limit.
    connection: (ConnectionId, u32),
    open: Box<OpenStream>,
    period_count: u32,
}

impl PendingStream {
    fn find_connection(&self, context: &mut StandbyContext<'_>) -> Option<ConnectionId> {
        let (id, serial) = self.connection;
        context.channels.connections.find_serial(id, serial).map(|_| id)
    }

    fn refuse_stream(&self, context: &mut StandbyContext<'_>, error: Error) {
        if let Some(connection) = self.find_connection(context) {
            context.channels.disconnect_client(context.delegations, connection, error);
        }
    }

    /// Returns false if it has timed out.
    fn run_period(&mut self, context: &mut StandbyContext<'_>) -> bool {
        self.period_count += 1;
        let is_late = self.period_count > MAX_SETUP_TIMEOUT_PERIODS;
        if is_late {
            let error = Error::Unavailable("the ledger did not confirm the stream".to_owned());
            self.refuse_stream(context, error);
        }
        !is_late
    }
}

#[derive(Default)]
pub(in crate::engine) struct Replicas {
    receivers: BTreeMap<GroupId, Receiver>,
    pending: BTreeMap<RequestId, PendingStream>,
    /// Those that wait for room in `pending`, which is full.
    queued: VecDeque<PendingStream>,
    /// A stream has closed since the last `check_primaries`.
    has_new_failure: bool,
}

impl Replicas {
    pub fn is_empty(&self) -> bool {
        self.receivers.is_empty() && self.pending.is_empty()
    }

    pub fn count_members(&self) -> usize {
        self.receivers.values().map(|receiver| receiver.replica.member_count).sum()
    }

    pub fn count_value_bytes(&self) -> u64 {
        self.receivers.values().map(|receiver| receiver.replica.value_bytes).sum()
    }

    /// Whether an exit would make some primary hold its outputs, or lose a promotion. A candidate
    /// counts until it is superseded, because its `Attach` may be on its way to the ledger. An empty
    /// group counts too, also while the lease is suspended: it may get a member before a promotion.
    pub fn is_needed(&self) -> bool {
        let may_be_promoted = |it: &Receiver| !matches!(it.phase, Phase::Reserved { .. });
        self.count_members() > 0 || self.receivers.values().any(may_be_promoted)
    }

    fn is_unavailable(&self, context: &StandbyContext<'_>) -> bool {
        context.is_draining || self.count_value_bytes() > context.config.capacity_bytes
    }

    /// Returns the groups without which the other replicas fit into `capacity_bytes`. Candidates
    /// yield first, and then the largest replicas.
    fn list_excess_groups(&self, context: &StandbyContext<'_>) -> Vec<GroupId> {
        let mut excess_bytes =
            self.count_value_bytes().saturating_sub(context.config.capacity_bytes);
        if excess_bytes == 0 {
            return Vec::new();
        }
        let mut receivers: Vec<_> =
            self.receivers.iter().filter(|(_, it)| it.replica.value_bytes > 0).collect();
        receivers.sort_by_key(|(_, it)| (it.is_attached, Reverse(it.replica.value_bytes)));
        let excess = receivers.into_iter().take_while(|(_, receiver)| {
            let remaining_bytes = excess_bytes.saturating_sub(receiver.replica.value_bytes);
            std::mem::replace(&mut excess_bytes, remaining_bytes) > 0
        });
        excess.map(|(&group, _)| group).collect()
    }

    pub(super) fn iterate_changes(&self) -> impl Iterator<Item = GroupChange> {
        let attached = self.receivers.iter().filter(|(_, receiver)| receiver.is_attached);
        attached.filter_map(|(&group, receiver)| {
            let action = match receiver.phase {
                Phase::Stopped => GroupAction::Promote,
                // The primary's expiry would otherwise promote it, and prevent a recovery.
                Phase::Corrupt => GroupAction::Detach,
                Phase::Reserved { .. } | Phase::Acknowledging => return None,
            };
            Some(GroupChange { group, epoch: receiver.number, action })
        })
    }

    pub fn handle_open(
        &mut self,
        context: &mut StandbyContext<'_>,
        connection: ConnectionId,
        open: Box<OpenStream>,
    ) {
        if let Some(receiver) = self.receivers.get_mut(&open.group)
            && matches!(&receiver.phase, Phase::Reserved { proof } if *proof == open.proof)
        {
            receiver.close_stream(context);
            receiver.connection = Some(connection);
            return receiver.acknowledge_input(context, false);
        }
        if open.proof.len() != PROOF_BYTES {
            let error = Error::Unauthorized(format!("a stream's proof has {PROOF_BYTES} bytes"));
            return context.channels.disconnect_client(context.delegations, connection, error);
        }
        let connection = (connection, context.channels.connections[connection].serial);
        self.queued.push_back(PendingStream { connection, open, period_count: 0 });
        self.send_queries(context);
    }

    fn send_queries(&mut self, context: &mut StandbyContext<'_>) {
        while self.pending.len() < MAX_PENDING_STREAMS
            && let Some(stream) = self.queued.pop_front()
        {
            if stream.find_connection(context).is_some() {
                self.pending.insert(context.query_group(stream.open.group), stream);
            }
        }
    }

    /// The ledger answered query `id` at `height`.
    pub fn handle_answer(
        &mut self,
        context: &mut StandbyContext<'_>,
        groups: &Groups,
        (id, height): (RequestId, Height),
        report: Option<&GroupReport>,
    ) {
        if let Some(receiver) = self.receivers.values_mut().find(|it| it.query == Some(id))
            && report.is_none_or(|report| report.info.epoch >= receiver.number)
        {
            receiver.superseded_height = height;
        }
        let Some(pending) = self.pending.remove(&id) else { return };
        self.send_queries(context);
        let (Some(connection), open) = (pending.find_connection(context), pending.open) else {
            return;
        };
        let primary = match self.check_stream(context, groups, &open, report) {
            Ok(primary) => primary,
            Err(error) => {
                return context.channels.disconnect_client(context.delegations, connection, error);
            }
        };
        self.discard_replica(context, open.group);
        let mut receiver =
            Receiver::new(open.group, open.number, primary, Phase::Acknowledging, context.now);
        receiver.connection = Some(connection);
        receiver.acknowledge_input(context, false);
        self.receivers.insert(open.group, receiver);
    }

    /// Returns the stream's sender.
    fn check_stream(
        &self,
        context: &StandbyContext<'_>,
        groups: &Groups,
        open: &OpenStream,
        report: Option<&GroupReport>,
    ) -> Result<LeaseInfo, Error> {
        let &OpenStream { group, number, .. } = open;
        let GroupReport { info, primary, primary_key, .. } =
            report.ok_or_else(|| Error::NotFound(format!("group {group}")))?;
        let digest = open.compute_digest(context.config.chain_id, context.lease);
        primary_key.verify_digest(&digest, &open.proof)?;
        let is_next = info.epoch.0 + 1 == number.0 && info.standby != Some(context.lease);
        // The feed may still show a switch, for which the present replica is needed.
        let is_new =
            self.receivers.get(&group).is_none_or(|it| it.number < number && !it.is_switching);
        if !is_next || !is_new {
            Err(Error::Invalid(format!("stream {number} is not the next of group {group}")))
        } else if info.primary == context.lease || groups.contains(group) {
            Err(Error::Unavailable(format!("the executor is the primary of group {group}")))
        } else if self.is_unavailable(context) {
            let (byte_count, limit) = (self.count_value_bytes(), context.config.capacity_bytes);
            Err(Error::Unavailable(format!(
                "the executor is draining, or its replicas' {byte_count} bytes exceed capacity_bytes {limit}"
            )))
        } else {
            Ok(LeaseInfo::clone(primary))
        }
    }

    pub fn handle_payload(
        &mut self,
        context: &mut StandbyContext<'_>,
        connection: ConnectionId,
        payload: &[u8],
    ) {
        let excess_groups = self.list_excess_groups(context);
        let result = match self.receivers.iter_mut().find(|it| it.1.connection == Some(connection))
        {
            None if payload.is_empty() => Ok(()),
            None => Err(Error::Invalid("the stream has not been accepted".to_owned())),
            Some((group, receiver)) => {
                let is_unavailable = context.is_draining || excess_groups.contains(group);
                receiver.handle_payload(context, payload, is_unavailable)
            }
        };
        if let Err(error) = result {
            context.channels.disconnect_client(context.delegations, connection, error);
        }
    }

    pub fn iterate_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.receivers.values().filter_map(|receiver| receiver.connection)
    }

    pub fn handle_closed(&mut self, connection: ConnectionId) {
        for receiver in self.receivers.values_mut() {
            if receiver.connection.take_if(|id| *id == connection).is_some() {
                receiver.monitor.record_failure();
                self.has_new_failure = true;
            }
        }
    }

    pub(super) fn has_new_failure(&self) -> bool {
        self.has_new_failure
    }

    pub fn record_client_report(&mut self, group: GroupId, report_key: Option<u64>, now: Time) {
        if let Some(receiver) = self.receivers.get_mut(&group) {
            receiver.record_client_report(report_key, now);
        }
    }

    pub(super) fn iterate_peers(
        &self,
    ) -> impl Iterator<Item = (Location<'_>, &PeerMonitor)> + Clone {
        let attached = self.receivers.values().filter(|receiver| receiver.is_attached);
        attached.map(|receiver| (receiver.primary.get_location(), &receiver.monitor))
    }

    pub(super) fn check_primaries(
        &mut self,
        context: &mut StandbyContext<'_>,
        ping: &mut LedgerPing,
        isolation: Isolation,
    ) {
        self.has_new_failure = false;
        self.receivers.values_mut().for_each(|it| it.check_primary(context, ping, isolation));
    }

    pub(super) fn run_period(&mut self, context: &mut StandbyContext<'_>) {
        self.pending.retain(|_, pending| pending.run_period(context));
        self.queued.retain_mut(|queued| queued.run_period(context));
        self.send_queries(context);
        let excess_groups = self.list_excess_groups(context);
        for (group, receiver) in &mut self.receivers {
            receiver.run_period(context, context.is_draining || excess_groups.contains(group));
        }
    }

    /// Follows the events of a block.
    pub fn complete_block(&mut self, context: &mut StandbyContext<'_>) {
        self.receivers.retain(|_, receiver| {
            let is_superseded =
                !receiver.is_attached && receiver.superseded_height <= context.height;
            if is_superseded {
                receiver.close_stream(context);
            }
            !is_superseded
        });
    }

    /// Takes over those of `groups` whose standby this executor is in the given epoch.
    pub fn request_promotions(&mut self, groups: &[(GroupId, GroupEpoch)]) {
        for (group, epoch) in groups {
            if let Some(receiver) = self.receivers.get_mut(group)
                && receiver.is_attached
                && receiver.number == *epoch
                && !receiver.replica.has_marker
            {
                receiver.stop_acknowledging("the primary is late with a revoked delegation");
            }
        }
    }

    /// Handles a `GroupChanged`. An epoch below the stream's number predates the stream.
    pub fn handle_change(&mut self, context: &mut StandbyContext<'_>, info: GroupInfo) {
        match self.receivers.get_mut(&info.id).filter(|receiver| info.epoch >= receiver.number) {
            // A standby also stays through the epoch that cancels an attempt to replace it.
            Some(receiver)
                if info.standby == Some(context.lease)
                    && (info.epoch == receiver.number || receiver.is_attached) =>
            {
                (receiver.is_attached, receiver.is_switching, receiver.number) =
                    (true, false, info.epoch);
            }
            Some(_) => self.discard_replica(context, info.id),
            None => {}
        }
    }

    /// Removes the replica of a group in which the ledger has made this executor the primary.
    /// Returns it with the old primary, unless it is unusable.
    pub fn take_promoted(
        &mut self,
        context: &mut StandbyContext<'_>,
        info: GroupInfo,
    ) -> Option<(Replica, LeaseInfo)> {
        let mut receiver = self.receivers.remove(&info.id)?;
        if info.standby.is_none() {
            // A primary that has lost the ledger learns of its successor only from here.
            receiver.send_status(context, StreamStatus::Promoted);
        } else if receiver.replica.has_marker {
            receiver.acknowledge_input(context, false);
        }
        receiver.close_stream(context);
        let is_usable = receiver.phase != Phase::Corrupt && receiver.number.0 + 1 == info.epoch.0;
        is_usable.then_some((receiver.replica, receiver.primary))
    }

    /// Precedes `discard_replica` for a group that has ended, whose last records may not have arrived.
    pub fn end_recordings(&mut self, context: &mut StandbyContext<'_>, group: GroupId) {
        if let Some(receiver) = self.receivers.get_mut(&group).filter(|found| found.is_attached) {
            context.channels.ended_recorders.extend(receiver.replica.take_recorders());
        }
    }

    pub fn iterate_recorders(&mut self) -> impl Iterator<Item = &mut Recorder> {
        self.receivers.values_mut().flat_map(|receiver| receiver.replica.iterate_recorders())
    }

    pub fn discard_replica(&mut self, context: &mut StandbyContext<'_>, group: GroupId) {
        if let Some(receiver) = self.receivers.remove(&group) {
            receiver.close_stream(context);
        }
    }

    /// Empties the usable replicas. Yields their members, with the term that a promotion would install.
    pub fn take_members(
        &mut self,
    ) -> impl Iterator<Item = (PrimaryTerm, FxHashMap<DelegationNumber, ReplicaMember>)> {
        let usable =
            self.receivers.iter_mut().filter(|(_, receiver)| receiver.phase != Phase::Corrupt);
        usable.map(|(&group, receiver)| {
            let replica = std::mem::replace(&mut receiver.replica, Replica::new());
            (Some((group, GroupEpoch(receiver.number.0 + 1))), replica.into_members())
        })
    }

    /// To be called when this executor's lease has ended.
    pub fn discard_all(&mut self, context: &mut StandbyContext<'_>) {
        std::mem::take(&mut self.receivers).values().for_each(|it| it.close_stream(context));
        let pending = std::mem::take(&mut self.pending).into_values();
        for stream in pending.chain(self.queued.drain(..)) {
            stream.refuse_stream(context, Error::LeaseEnded(context.lease));
        }
    }
}

/// The steps of a planned switch, which `switch.rs` describes.
impl Replicas {
    /// Returns a primary that has asked for a switch, and the request that opens a stream to it.
    pub(super) fn poll_switch_request(
        &mut self,
        context: &StandbyContext<'_>,
    ) -> Option<(LeaseInfo, OpenStream)> {
        let mut ready = self.receivers.iter_mut().filter(|(_, receiver)| {
            receiver.is_attached && receiver.phase == Phase::Acknowledging && !context.is_draining
        });
        ready.find_map(|(&group, receiver)| {
            let (number, proof) =
                receiver.replica.switch_request.take_if(|it| it.0.0 <= receiver.number.0 + 1)?;
            receiver.is_switching = true;
            Some((receiver.primary.clone(), OpenStream { group, number, proof }))
        })
    }

    /// Whether this executor acknowledges the group's stream as the standby of `epoch`.
    pub(super) fn is_standby(&self, group: GroupId, epoch: GroupEpoch) -> bool {
        self.receivers
            .get(&group)
            .is_some_and(|it| it.number == epoch && it.phase == Phase::Acknowledging)
    }

    /// Lets `standby` open its stream before the switch.
    pub(super) fn reserve_receiver(
        &mut self,
        context: &StandbyContext<'_>,
        standby: LeaseInfo,
        open: OpenStream,
    ) {
        let OpenStream { group, number, proof } = open;
        let create_receiver =
            || Receiver::new(group, number, standby, Phase::Reserved { proof }, context.now);
        self.receivers.entry(group).or_insert_with(create_receiver);
    }

    /// Makes this executor the standby of `info`, with the state that it had as the primary.
    pub fn keep_replica(
        &mut self,
        context: &StandbyContext<'_>,
        info: GroupInfo,
        (primary, round_trip_periods): (LeaseInfo, u32),
        replica: Replica,
    ) {
        let mut receiver =
            Receiver::new(info.id, info.epoch, primary, Phase::Acknowledging, context.now);
        receiver.replica = replica;
        receiver.monitor = PeerMonitor::from_round_trip(round_trip_periods);
        receiver.connection =
            self.receivers.remove(&info.id).and_then(|reserved| reserved.connection);
        self.receivers.insert(info.id, receiver);
    }

    /// The feed's next event is the switch of `group`. Returns whether it must wait.
    pub fn request_marker(&mut self, context: &mut StandbyContext<'_>, group: GroupId) -> bool {
        self.receivers.get_mut(&group).is_some_and(|receiver| {
            receiver.request_marker(context);
            receiver.is_awaiting_marker()
        })
    }

    pub fn is_awaiting_marker(&self) -> bool {
        self.receivers.values().any(Receiver::is_awaiting_marker)
    }
}

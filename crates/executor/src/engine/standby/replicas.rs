//! The standby's side of streams: accepting them, acknowledging them, and taking over.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::wire::{ExecutorResponse, OpenStream, RequestId, StreamStatus};
use leasehold_protocol::{
    DelegationNumber, Error, GroupAction, GroupChange, GroupEpoch, GroupId, GroupInfo, GroupReport,
    Height, LeaseInfo, Time,
};
use rustc_hash::FxHashMap;

use super::groups::Groups;
use super::monitor::{Isolation, LedgerPing, PeerMonitor};
use super::replica::{Replica, ReplicaMember};
use super::{SETUP_TIMEOUT_PERIODS, StandbyContext};
use crate::engine::ConnectionId;
use crate::engine::programs::Readiness;

/// Anyone can send `OpenStream`, and each one costs the ledger a query.
const MAX_PENDING_STREAMS: usize = 256;
/// A client repeats its report of a silent primary within this time.
const CLIENT_REPORT_LIFETIME: Duration = Duration::from_millis(500);
/// Bounds the time for which one owner's slow compilations leave a whole group unprotected.
const COMPILATION_TIMEOUT: Duration = Duration::from_secs(20);

/// An `OpenStream` whose proof waits for the primary's key.
struct PendingStream {
    /// `None` once it has closed. The entry still counts toward the limit.
    connection: Option<ConnectionId>,
    open: Box<OpenStream>,
    period_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Acknowledging,
    /// For good, because the primary must release nothing more once `Promote` is submitted.
    Stopped,
    /// A record could not be applied, so the replica must never serve.
    Corrupt,
}

struct Receiver {
    replica: Replica,
    number: GroupEpoch,
    primary: LeaseInfo,
    connection: Option<ConnectionId>,
    phase: Phase,
    /// The feed has shown this executor as the standby of epoch `number`.
    is_attached: bool,
    /// From then on, a candidate is attached without waiting for its compilations.
    ready_at: Time,
    monitor: PeerMonitor,
    /// The bytes that the connection had received, and the replica's position, a period ago.
    previous_progress: (u64, u64),
    client_report_time: Time,
    /// The report that is still to be relayed, and whether it is a repeated one.
    client_report: Option<bool>,
    query: Option<RequestId>,
    /// At this height the ledger was past the epoch in which the primary could attach this stream.
    superseded_height: Height,
}

impl Receiver {
    fn acknowledge_input(&mut self, context: &mut StandbyContext<'_>, requests_detach: bool) {
        let Some(connection) = self.connection else { return };
        self.monitor.record_input(self.replica.heartbeat.silent_periods);
        let readiness = self.replica.pending_modules.poll_readiness();
        let (position, requests_detach) =
            (self.replica.position, requests_detach || readiness == Readiness::Unavailable);
        let is_ready = readiness == Readiness::Ready || context.now >= self.ready_at;
        send_status(
            context,
            connection,
            StreamStatus::Acknowledged { position, requests_detach, is_ready },
        );
    }

    /// An executor that is not renewing its own lease either would gain nothing by taking over.
    fn check_handover(&mut self, context: &StandbyContext<'_>, group: GroupId) {
        let heights = self.replica.heartbeat.handover_height..context.handover_height;
        if self.is_attached && heights.contains(&context.height) {
            self.stop_acknowledging(group, "the primary has lost the ledger or its writers");
        }
    }

    fn stop_acknowledging(&mut self, group: GroupId, reason: &str) {
        if self.phase == Phase::Acknowledging {
            self.phase = Phase::Stopped;
            if self.is_attached && self.replica.member_count > 0 {
                tracing::warn!(%group, reason, "requesting promotion");
            }
        }
    }
}

#[derive(Default)]
pub(in crate::engine) struct Replicas {
    receivers: BTreeMap<GroupId, Receiver>,
    pending: BTreeMap<RequestId, PendingStream>,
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
    /// counts until it is superseded, because its `Attach` may be on its way to the ledger.
    pub fn is_needed(&self) -> bool {
        self.count_members() > 0
    }

    fn is_unavailable(&self, context: &StandbyContext<'_>) -> bool {
        context.is_draining || self.count_value_bytes() > context.config.capacity_bytes
    }

    pub(super) fn iterate_changes(&self) -> impl Iterator<Item = GroupChange> {
        let stopped = (self.receivers.iter())
            .filter(|(_, receiver)| receiver.is_attached && receiver.phase == Phase::Stopped);
        stopped.map(|(&group, receiver)| GroupChange {
            group,
            epoch: receiver.number,
            action: GroupAction::Promote,
        })
    }

    pub fn handle_open(
        &mut self,
        context: &mut StandbyContext<'_>,
        connection: ConnectionId,
        open: Box<OpenStream>,
    ) {
        if self.pending.len() >= MAX_PENDING_STREAMS {
            let error = Error::Unavailable("too many streams wait for the ledger".to_owned());
            return context.channels.disconnect_client(context.delegations, connection, error);
        }
        let id = context.query_group(open.group);
        self.pending
            .insert(id, PendingStream { connection: Some(connection), open, period_count: 0 });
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
        let Some(PendingStream { connection: Some(connection), open, .. }) =
            self.pending.remove(&id)
        else {
            return;
        };
        let primary = match self.check_stream(context, groups, &open, report) {
            Ok(primary) => primary,
            Err(error) => {
                return context.channels.disconnect_client(context.delegations, connection, error);
            }
        };
        self.discard_replica(context, open.group);
        let mut receiver = Receiver {
            replica: Replica::new(),
            number: open.number,
            primary,
            connection: Some(connection),
            phase: Phase::Acknowledging,
            is_attached: false,
            ready_at: context.now + COMPILATION_TIMEOUT,
            monitor: PeerMonitor::default(),
            previous_progress: (0, 0),
            client_report_time: Time::ZERO,
            client_report: None,
            query: None,
            superseded_height: Height::MAX,
        };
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
        let is_next = info.epoch.0 + 1 == number.0 && info.standby.is_none();
        let is_new = self.receivers.get(&group).is_none_or(|receiver| receiver.number < number);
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
        let requests_detach = self.is_unavailable(context);
        let result = match self.receivers.iter_mut().find(|it| it.1.connection == Some(connection))
        {
            None => Err(Error::Invalid("the stream has not been accepted".to_owned())),
            Some((_, receiver)) if receiver.phase != Phase::Acknowledging => return,
            Some((group, receiver)) => {
                let modules = &mut context.programs.modules;
                let result = receiver.replica.apply_bytes(payload, modules, context.now);
                result
                    .inspect(|()| receiver.acknowledge_input(context, requests_detach))
                    .inspect_err(|error| {
                        tracing::error!(%group, %error, "cannot apply a primary's stream");
                        receiver.phase = Phase::Corrupt;
                    })
            }
        };
        if let Err(error) = result {
            context.channels.disconnect_client(context.delegations, connection, error);
        }
    }

    pub fn handle_closed(&mut self, connection: ConnectionId) {
        for pending in self.pending.values_mut() {
            pending.connection.take_if(|id| *id == connection);
        }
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

    /// The next period relays the report, so that thousands of clients cost the primary one message.
    pub fn record_client_report(&mut self, group: GroupId, is_repeated: bool, now: Time) {
        if let Some(receiver) = self.receivers.get_mut(&group) {
            receiver.client_report_time = now;
            receiver.client_report = receiver.client_report.max(Some(is_repeated));
        }
    }

    pub(super) fn iterate_peers(&self) -> impl Iterator<Item = (&str, &PeerMonitor)> + Clone {
        let attached = self.receivers.values().filter(|receiver| receiver.is_attached);
        attached.map(|receiver| (receiver.primary.address.as_str(), &receiver.monitor))
    }

    pub(super) fn check_primaries(
        &mut self,
        context: &mut StandbyContext<'_>,
        ping: &mut LedgerPing,
        isolation: Isolation,
    ) {
        self.has_new_failure = false;
        for (&group, receiver) in self.receivers.iter_mut().filter(|it| it.1.is_attached) {
            let has_client_contact =
                context.now - receiver.client_report_time < CLIENT_REPORT_LIFETIME;
            if receiver.monitor.poll_timeout(context, ping, isolation, has_client_contact) {
                receiver
                    .stop_acknowledging(group, "the primary is silent, or its stream has closed");
            }
        }
    }

    pub(super) fn run_period(&mut self, context: &mut StandbyContext<'_>) {
        self.pending.retain(|_, pending| {
            pending.period_count += 1;
            let is_late = pending.period_count > SETUP_TIMEOUT_PERIODS;
            if let Some(connection) = pending.connection.filter(|_| is_late) {
                let error = Error::Unavailable("the ledger did not confirm the stream".to_owned());
                context.channels.disconnect_client(context.delegations, connection, error);
            }
            !is_late
        });
        let requests_detach = self.is_unavailable(context);
        for (&group, receiver) in &mut self.receivers {
            if let Some(connection) = receiver.connection
                && receiver.phase == Phase::Acknowledging
            {
                // On a slow link, one payload can take longer than the timeout.
                let progress = (
                    context.channels.connections[connection].received_bytes,
                    receiver.replica.position,
                );
                let previous = std::mem::replace(&mut receiver.previous_progress, progress);
                if progress.0 > previous.0 && progress.1 == previous.1 {
                    receiver.acknowledge_input(context, requests_detach);
                }
                if let Some(is_repeated) = receiver.client_report.take() {
                    send_status(context, connection, StreamStatus::ClientReport { is_repeated });
                }
            }
            receiver.monitor.count_period();
            receiver.check_handover(context, group);
            // The feed tells a candidate nothing unless it is attached.
            if !receiver.is_attached
                && receiver.monitor.get_silent_periods().is_multiple_of(SETUP_TIMEOUT_PERIODS)
            {
                receiver.query = Some(context.query_group(group));
            }
        }
    }

    /// Follows the events of a block.
    pub fn complete_block(&mut self, context: &mut StandbyContext<'_>) {
        let mut superseded = Vec::new();
        for (&group, receiver) in &mut self.receivers {
            if !receiver.is_attached {
                superseded.extend((receiver.superseded_height <= context.height).then_some(group));
            }
            receiver.check_handover(context, group);
        }
        superseded.into_iter().for_each(|group| self.discard_replica(context, group));
    }

    /// Handles a `GroupChanged`. An epoch below the stream's number predates the stream.
    pub fn handle_change(&mut self, context: &mut StandbyContext<'_>, info: GroupInfo) {
        match self.receivers.get_mut(&info.id) {
            Some(receiver)
                if info.epoch == receiver.number && info.standby == Some(context.lease) =>
            {
                receiver.is_attached = true;
            }
            Some(receiver) if info.epoch >= receiver.number => {
                self.discard_replica(context, info.id)
            }
            _ => {}
        }
    }

    /// Removes the replica of a group in which the ledger has promoted this executor. Returns
    /// `None` if it has no usable one.
    pub fn take_promoted(
        &mut self,
        context: &mut StandbyContext<'_>,
        info: GroupInfo,
    ) -> Option<FxHashMap<DelegationNumber, ReplicaMember>> {
        let receiver = self.receivers.remove(&info.id)?;
        if let Some(connection) = receiver.connection {
            // A primary that has lost the ledger learns of its successor only from here.
            send_status(context, connection, StreamStatus::Promoted);
            close_stream(context, connection, info.id);
        }
        let is_usable = receiver.phase != Phase::Corrupt && receiver.number.0 + 1 == info.epoch.0;
        is_usable.then(|| receiver.replica.into_members())
    }

    pub fn discard_replica(&mut self, context: &mut StandbyContext<'_>, group: GroupId) {
        if let Some(Receiver { connection: Some(connection), .. }) = self.receivers.remove(&group) {
            close_stream(context, connection, group);
        }
    }

    /// To be called when this executor's lease has ended.
    pub fn discard_all(&mut self, context: &mut StandbyContext<'_>) {
        while let Some(&group) = self.receivers.keys().next() {
            self.discard_replica(context, group);
        }
        for PendingStream { connection, open, .. } in
            std::mem::take(&mut self.pending).into_values()
        {
            connection.inspect(|&connection| close_stream(context, connection, open.group));
        }
    }
}

fn send_status(context: &mut StandbyContext<'_>, connection: ConnectionId, status: StreamStatus) {
    context.channels.connections.send_response(connection, &ExecutorResponse::Replicated(status));
}

fn close_stream(context: &mut StandbyContext<'_>, connection: ConnectionId, group: GroupId) {
    let error = Error::Unavailable(format!("the executor no longer stands by for group {group}"));
    context.channels.disconnect_client(context.delegations, connection, error);
}

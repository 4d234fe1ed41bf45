//! The standby's end of one stream.

use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::wire::{ExecutorResponse, RequestId, StreamAcknowledgement, StreamStatus};
use leasehold_protocol::{Error, GroupEpoch, GroupId, Height, LeaseInfo, Time};

use super::monitor::{Isolation, LedgerPing, PeerMonitor};
use super::replica::Replica;
use super::{SETUP_TIMEOUT_PERIODS, StandbyContext};
use crate::engine::ConnectionId;
use crate::engine::programs::Readiness;

/// A client repeats its report of a silent primary within this time.
const CLIENT_REPORT_LIFETIME: Duration = Duration::from_millis(500);
/// Bounds the time for which one owner's slow compilations leave a whole group unprotected.
const COMPILATION_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Phase {
    /// This executor is still the primary, and has asked for a switch. The standby will open the
    /// stream with `proof`.
    Reserved {
        proof: Bytes,
    },
    Acknowledging,
    /// For good, because the primary must release nothing more once `Promote` is submitted.
    Stopped,
    /// A record could not be applied, so the replica must never serve.
    Corrupt,
}

pub(super) struct Receiver {
    group: GroupId,
    pub replica: Replica,
    /// The epoch in which this executor is, or would be, the standby.
    pub number: GroupEpoch,
    pub primary: LeaseInfo,
    pub connection: Option<ConnectionId>,
    pub phase: Phase,
    /// The feed has shown this executor as the standby of epoch `number`.
    pub is_attached: bool,
    /// This executor may have submitted `Switch`.
    pub is_switching: bool,
    /// Counts from when the feed reached the switch.
    marker_wait_periods: Option<u32>,
    /// From then on, a candidate is attached without waiting for its compilations.
    ready_at: Time,
    pub monitor: PeerMonitor,
    /// Set while the primary asks this executor to take over.
    handover_ping_id: Option<RequestId>,
    /// The bytes that the connection had received, and the replica's position, a period ago.
    previous_progress: (u64, u64),
    client_report_time: Time,
    /// The report that is still to be relayed, and whether it is a repeated one.
    client_report: Option<bool>,
    pub query: Option<RequestId>,
    /// At this height the ledger was past the epoch in which the primary could attach this stream.
    pub superseded_height: Height,
}

impl Receiver {
    pub fn new(
        group: GroupId,
        number: GroupEpoch,
        primary: LeaseInfo,
        phase: Phase,
        now: Time,
    ) -> Self {
        Self {
            group,
            replica: Replica::new(),
            number,
            primary,
            connection: None,
            phase,
            is_attached: false,
            is_switching: false,
            marker_wait_periods: None,
            ready_at: now + COMPILATION_TIMEOUT,
            monitor: PeerMonitor::default(),
            handover_ping_id: None,
            previous_progress: (0, 0),
            client_report_time: Time::ZERO,
            client_report: None,
            query: None,
            superseded_height: Height::MAX,
        }
    }

    /// An empty `payload` is a busy notice, and counts as input.
    pub fn handle_payload(
        &mut self,
        context: &mut StandbyContext<'_>,
        payload: &[u8],
        is_unavailable: bool,
    ) -> Result<(), Error> {
        match self.phase {
            Phase::Reserved { .. } if payload.is_empty() => return Ok(()),
            Phase::Reserved { .. } => {
                return Err(Error::Invalid("the stream precedes its switch".to_owned()));
            }
            Phase::Stopped | Phase::Corrupt => return Ok(()),
            Phase::Acknowledging => {}
        }
        if let Err(error) =
            self.replica.apply_bytes(payload, &mut context.programs.modules, context.now)
        {
            tracing::error!(group = %self.group, %error, "cannot apply a primary's stream");
            self.phase = Phase::Corrupt;
            return Err(error);
        }
        context.channels.ended_recorders.append(&mut self.replica.ended_recorders);
        // The marker's acknowledgement sends the clients here, so it waits until they are served.
        if !self.replica.has_marker {
            self.acknowledge_input(context, is_unavailable);
        }
        Ok(())
    }

    pub fn acknowledge_input(&mut self, context: &mut StandbyContext<'_>, is_unavailable: bool) {
        let heartbeat = self.replica.heartbeat;
        self.monitor.record_input(heartbeat.silent_periods, heartbeat.timeout_periods);
        let readiness = self.replica.pending_modules.poll_readiness();
        let acknowledgement = StreamAcknowledgement {
            position: self.replica.position,
            requests_detach: is_unavailable || readiness == Readiness::Unavailable,
            is_ready: readiness == Readiness::Ready || context.now >= self.ready_at,
            has_programs: readiness != Readiness::Compiling,
        };
        self.send_status(context, StreamStatus::Acknowledged(acknowledgement));
    }

    pub fn send_status(&self, context: &mut StandbyContext<'_>, status: StreamStatus) {
        if let Some(connection) = self.connection {
            context
                .channels
                .connections
                .send_response(connection, &ExecutorResponse::Replicated(status));
        }
    }

    /// The next period relays the report, so that thousands of clients cost the primary one message.
    /// Only a repeated report has a `report_key`, because only that can cause a failover.
    pub fn record_client_report(&mut self, report_key: Option<u64>, now: Time) {
        let is_repeated = report_key.is_some();
        if is_repeated && report_key != self.replica.heartbeat.report_key {
            return;
        }
        self.client_report_time = now;
        self.client_report = self.client_report.max(Some(is_repeated));
    }

    pub fn run_period(&mut self, context: &mut StandbyContext<'_>, is_unavailable: bool) {
        if matches!(self.phase, Phase::Reserved { .. }) {
            return;
        }
        if let Some(connection) = self.connection.filter(|_| self.phase == Phase::Acknowledging) {
            // On a slow link, one payload can take longer than the timeout.
            let progress =
                (context.channels.connections[connection].received_bytes, self.replica.position);
            let previous = std::mem::replace(&mut self.previous_progress, progress);
            if progress.0 > previous.0 && progress.1 == previous.1 && !self.replica.has_marker {
                self.acknowledge_input(context, is_unavailable);
            }
            if let Some(is_repeated) = self.client_report.take() {
                self.send_status(context, StreamStatus::ClientReport { is_repeated });
            }
        }
        self.monitor.count_period();
        self.marker_wait_periods = self.marker_wait_periods.map(|count| count + 1);
        // The feed tells a candidate nothing unless it is attached.
        if !self.is_attached
            && self.monitor.get_silent_periods().is_multiple_of(SETUP_TIMEOUT_PERIODS)
        {
            self.query = Some(context.query_group(self.group));
        }
    }

    pub fn check_primary(
        &mut self,
        context: &mut StandbyContext<'_>,
        ping: &mut LedgerPing,
        isolation: Isolation,
    ) {
        // After the marker, the ledger has decided already.
        if !self.is_attached || self.replica.has_marker {
            return;
        }
        let has_client_contact = context.now - self.client_report_time < CLIENT_REPORT_LIFETIME;
        if self.monitor.poll_timeout(context, ping, isolation, has_client_contact) {
            self.stop_acknowledging("the primary is silent, or its stream has closed");
        }
        // An executor that is not renewing its own lease either would gain nothing by taking over.
        let heights = self.replica.heartbeat.handover_height..context.handover_height;
        if !heights.contains(&context.height) {
            self.handover_ping_id = None;
        } else if ping.poll_answer(context, &mut self.handover_ping_id) {
            self.stop_acknowledging("the primary cannot renew, commit or reach its writers");
        }
    }

    pub fn stop_acknowledging(&mut self, reason: &str) {
        if self.phase == Phase::Acknowledging {
            self.phase = Phase::Stopped;
            if self.replica.member_count > 0 {
                tracing::warn!(group = %self.group, reason, "requesting promotion");
            }
        }
    }

    /// The feed has reached this group's switch. The old primary's own feed may be later.
    pub fn request_marker(&mut self, context: &mut StandbyContext<'_>) {
        if self.marker_wait_periods.is_none() {
            self.marker_wait_periods = Some(0);
            self.send_status(context, StreamStatus::Switched);
        }
    }

    pub fn is_awaiting_marker(&self) -> bool {
        self.marker_wait_periods.is_some_and(|count| count < self.monitor.get_timeout_periods())
            && self.phase == Phase::Acknowledging
            && self.connection.is_some()
            && !self.replica.has_marker
    }

    pub fn close_stream(&self, context: &mut StandbyContext<'_>) {
        if let Some(connection) = self.connection {
            let error = Error::Unavailable(format!(
                "the executor no longer stands by for group {}",
                self.group
            ));
            context.channels.disconnect_client(context.delegations, connection, error);
        }
    }
}

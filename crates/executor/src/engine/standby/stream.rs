//! The primary's end of one stream, from its connection attempt until its receiver is attached.

use std::collections::VecDeque;

use leasehold_protocol::wire::{
    ExecutorRequest, MemberIndex, OpenStream, RequestId, StreamAcknowledgement, StreamHeartbeat,
    StreamRecord, encode_value,
};
use leasehold_protocol::{Height, LeaseInfo, Time};

use super::SETUP_TIMEOUT_PERIODS;
use super::coalescer::Coalescer;
use super::flow_meter::FlowMeter;
use super::monitor::{MAX_LAG_PERIODS, PeerMonitor};
use crate::engine::clients::gate::{Barrier, Gate};
use crate::engine::clients::stream_buffer::StreamId;

/// A stream with more unsent bytes is closed.
const MAX_UNSENT_BYTES: usize = 64 * 1024 * 1024;
/// The time between two busy notices.
const BUSY_NOTICE_PERIODS: u32 = 4;
/// A candidate that lags this far is not attached yet, because every output would wait as long.
const MAX_ATTACH_LAG_PERIODS: u32 = 16;
/// A commit does not wait for a receiver that is silent or lags for this long.
const STALL_SILENT_PERIODS: u32 = 4;
const STALL_LAG_PERIODS: u32 = 32;

/// What the driver must do about the connection of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamAction {
    /// Connects to another executor's client port, and exchanges `Hello`s.
    Connect { id: StreamId, address: String },
    /// Drops the connection or the attempt, if it still exists.
    Close(StreamId),
}

/// The connections that the driver has been asked to keep.
#[derive(Default)]
pub(super) struct StreamConnections {
    pub actions: VecDeque<StreamAction>,
    open_ids: Vec<StreamId>,
    last_id: StreamId,
}

impl StreamConnections {
    pub fn connect_stream(
        &mut self,
        receiver: LeaseInfo,
        open: OpenStream,
        setup_timeout_periods: u32,
    ) -> Stream {
        self.last_id += 1;
        let (id, address) = (self.last_id, receiver.address.clone());
        self.open_ids.push(id);
        self.actions.push_back(StreamAction::Connect { id, address });
        let request = encode_value(&ExecutorRequest::OpenStream(Box::new(open)));
        Stream { setup_timeout_periods, ..Stream::new(id, receiver, request) }
    }

    /// Returns a stream to `receiver` that will never be acknowledged.
    pub fn create_closed_stream(&mut self, receiver: LeaseInfo) -> Stream {
        self.last_id += 1;
        Stream { is_closed: true, ..Stream::new(self.last_id, receiver, Vec::new()) }
    }

    /// Closes the connections of the streams that have been dropped.
    pub fn close_unused(&mut self, is_used: impl Fn(StreamId) -> bool) {
        let unused = self.open_ids.extract_if(.., |id| !is_used(*id));
        self.actions.extend(unused.map(StreamAction::Close));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Connecting,
    /// `OpenStream` was sent, so this epoch's one attempt is used.
    Opening,
    Accepted,
    Copying,
    /// Outputs wait for the stream from here on. `position` covers all that did not.
    Synchronizing {
        position: u64,
    },
    /// The ledger may name the receiver as the standby at any time, and then promote it.
    Synchronized,
}

pub(super) struct Stream {
    pub id: StreamId,
    pub receiver: LeaseInfo,
    pub phase: Phase,
    /// The `OpenStream` that is still to be sent.
    request: Vec<u8>,
    /// The longest silence until the end of the copy.
    setup_timeout_periods: u32,
    /// The time from `OpenStream` to its acknowledgement.
    opening_periods: u32,
    pub monitor: PeerMonitor,
    /// The part of the lag for which the receiver was in a long call.
    busy_periods: u32,
    pub meter: FlowMeter,
    coalescer: Coalescer,
    /// The end of the last member that was copied.
    pub copy_position: u64,
    /// What the recorded entries that precede the copy wait for.
    recording_barrier: Option<Barrier>,
    pub is_closed: bool,
    /// Counts from the receiver's first request to be detached.
    pub leaving_periods: Option<u32>,
    /// For that request or for a switch, which an executor that has lost the ledger must not submit.
    pub min_ping_id: Option<RequestId>,
}

impl Stream {
    fn new(id: StreamId, receiver: LeaseInfo, request: Vec<u8>) -> Self {
        Self {
            id,
            receiver,
            phase: Phase::Connecting,
            request,
            setup_timeout_periods: SETUP_TIMEOUT_PERIODS,
            opening_periods: 0,
            monitor: PeerMonitor::default(),
            busy_periods: 0,
            meter: FlowMeter::new(),
            coalescer: Coalescer::default(),
            copy_position: 0,
            recording_barrier: None,
            is_closed: false,
            leaving_periods: None,
            min_ping_id: None,
        }
    }

    pub fn handle_connected(&mut self) {
        if self.phase == Phase::Connecting && !self.is_closed {
            // The handshake is progress, so `OpenStream` gets a timeout of its own.
            (self.phase, self.monitor) = (Phase::Opening, PeerMonitor::default());
        }
    }

    /// Returns the time until which it keeps output back. A stream has no `gate` before the switch
    /// that it was opened for.
    pub fn take_output(
        &mut self,
        gate: Option<&mut Gate>,
        now: Time,
        payload: &mut Vec<u8>,
    ) -> Option<Time> {
        if self.phase == Phase::Opening {
            payload.append(&mut self.request);
        }
        let gate = gate?;
        gate.end_batch();
        let buffer = gate.find_stream(self.id).filter(|buffer| buffer.count_unsent_bytes() > 0)?;
        let write_time = self.coalescer.find_write_time(buffer.get_acknowledged(), now);
        if write_time.is_none() {
            self.coalescer.record_write(buffer.take_output(payload), now);
        }
        write_time
    }

    /// The caller releases the gate's messages.
    pub fn handle_acknowledgement(
        &mut self,
        gate: Option<&mut Gate>,
        StreamAcknowledgement { position, requests_detach, is_ready, has_programs }: StreamAcknowledgement,
        now: Time,
    ) {
        if self.is_closed {
            return;
        }
        if self.phase == Phase::Opening {
            self.opening_periods = self.monitor.get_silent_periods();
        }
        // A receiver acknowledges only in reaction to input, so any acknowledgement is progress.
        self.monitor.record_input(0, 0);
        if self.phase <= Phase::Copying {
            // The delays of a handshake or of a copy say nothing about the live stream.
            self.monitor = PeerMonitor::default();
        }
        self.leaving_periods = self.leaving_periods.or(requests_detach.then_some(0));
        self.phase = self.phase.max(Phase::Accepted);
        let Some(gate) = gate else { return };
        if self.phase == Phase::Accepted {
            gate.insert_stream(self.id);
            self.phase = Phase::Copying;
        }
        let Some(buffer) = gate.find_stream(self.id) else { return };
        buffer.acknowledge_position(position);
        buffer.compiling_position.take_if(|end| has_programs && *end <= position);
        self.meter.record_acknowledgement(buffer.get_acknowledged());
        self.coalescer.record_acknowledgement(buffer.get_acknowledged(), now);
        match self.phase {
            Phase::Copying
                if is_ready
                    && buffer.get_acknowledged() > 0
                    && buffer.copied_count == MemberIndex::MAX
                    && self.meter.get_queue_periods() < MAX_ATTACH_LAG_PERIODS =>
            {
                buffer.append_record(&StreamRecord::Empty);
                self.phase = Phase::Synchronizing { position: buffer.get_position() };
                self.monitor = PeerMonitor::from_round_trip(self.get_round_trip_periods());
                gate.require_stream(self.id);
            }
            // Only this acknowledgement is certain to cover the programs of all members.
            Phase::Synchronizing { position }
                if buffer.get_acknowledged() >= position && is_ready =>
            {
                // The receiver could commit those entries, so they must first enter the outbox.
                self.recording_barrier = self.recording_barrier.or(gate.recording_barrier);
                if self.recording_barrier.is_none_or(|barrier| gate.has_released(barrier)) {
                    self.phase = Phase::Synchronized;
                }
            }
            _ => {}
        }
    }

    /// The receiver runs a long call, which its time limit bounds.
    pub fn handle_busy_notice(&mut self) {
        if self.phase > Phase::Opening {
            self.monitor.record_input(0, 0);
            self.busy_periods = MAX_LAG_PERIODS.min(self.busy_periods + BUSY_NOTICE_PERIODS);
        }
    }

    /// Rounds down, since a period may end during the shortest round trip.
    pub fn get_round_trip_periods(&self) -> u32 {
        self.opening_periods.saturating_sub(1).min(self.meter.get_base_periods())
    }

    /// Continues the log for a receiver that has kept every member from its own term.
    pub fn start_synchronized(&mut self, gate: &mut Gate) {
        gate.insert_stream(self.id);
        gate.require_stream(self.id);
        gate.find_stream(self.id).expect("it was just inserted").copied_count = MemberIndex::MAX;
        (self.phase, self.min_ping_id) = (Phase::Synchronized, None);
        self.monitor = PeerMonitor::from_round_trip(self.get_round_trip_periods());
        if self.is_closed {
            self.close_stream(Some(gate));
        }
    }

    pub fn run_period(&mut self, gate: &mut Gate, handover_height: Height) {
        self.monitor.count_period();
        self.leaving_periods = self.leaving_periods.map(|count| count + 1);
        let is_silent = self.is_silent();
        let report_key = gate.standby.as_ref().map(|standby| standby.report_key);
        let Some(buffer) = gate.find_stream(self.id).filter(|_| !self.is_closed) else { return };
        buffer.append_record(&StreamRecord::Heartbeat(StreamHeartbeat {
            handover_height,
            silent_periods: self.monitor.get_silent_periods(),
            timeout_periods: self.monitor.get_timeout_periods(),
            report_key,
        }));
        self.meter.count_period(buffer.get_position(), buffer.get_acknowledged(), is_silent);
        self.busy_periods = self.busy_periods.min(self.meter.get_lag_periods());
        let lag_periods = self.meter.get_lag_periods() - self.busy_periods;
        if !is_silent && self.phase == Phase::Synchronized {
            self.monitor.record_delay(lag_periods);
        }
        if self.phase > Phase::Copying && lag_periods >= self.monitor.get_max_lag_periods() {
            self.monitor.record_failure();
        }
        if buffer.count_unsent_bytes() > MAX_UNSENT_BYTES {
            self.close_stream(Some(gate));
        }
    }

    fn is_silent(&self) -> bool {
        self.monitor.get_silent_periods() >= STALL_SILENT_PERIODS
    }

    /// Whether outputs wait for this stream, and will for long.
    pub fn is_stalled(&self) -> bool {
        self.phase > Phase::Copying
            && (self.is_silent() || self.meter.get_queue_periods() >= STALL_LAG_PERIODS)
    }

    pub fn is_congested(&self) -> bool {
        self.phase > Phase::Copying && !self.is_closed && self.meter.is_congested()
    }

    /// For a receiver that the ledger does not name. Giving it up removes no protection.
    pub fn has_candidate_failed(&self) -> bool {
        let timeout_periods = match self.phase {
            phase if phase > Phase::Copying => self.monitor.get_timeout_periods(),
            _ => self.setup_timeout_periods,
        };
        self.is_closed
            || self.leaving_periods.is_some()
            || self.monitor.get_silent_periods() >= timeout_periods
    }

    /// The connection is gone, so nothing more will be acknowledged.
    pub fn close_stream(&mut self, gate: Option<&mut Gate>) {
        self.is_closed = true;
        self.monitor.record_failure();
        if let Some(buffer) = gate.and_then(|gate| gate.find_stream(self.id)) {
            buffer.close_stream();
        }
    }
}

//! Finds out whether any writer of a group still reaches its primary in both directions.
//!
//! A client that its primary does not answer tells the standby, which relays that. It speaks only
//! for itself, so its report starts a probe, and the primary decides from the writers' answers.

use std::collections::BTreeSet;
use std::time::Duration;

use leasehold_protocol::wire::ExecutorResponse;
use leasehold_protocol::{Time, WRITER_SILENCE_TIMEOUT};

use super::{PERIOD, StandbyContext};
use crate::engine::ConnectionId;
use crate::engine::state::delegations::DelegationIndex;

/// One answer suffices, so a probe starts with this many connections.
const SAMPLE_SIZE: usize = 8;
/// After this many periods without an answer, all the others are asked.
const SAMPLE_PERIODS: u32 = 6;
/// Leaves them a round trip of 200 ms, and ends before a client repeats its report.
const TIMEOUT_PERIODS: u32 = 14;
/// A distant writer gets this many of its round trips more, which cover a retransmission.
const TIMEOUT_ROUND_TRIPS: u32 = 3;
/// Keeps the handover ahead of `WRITER_SILENCE_TIMEOUT`.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(650);
/// A report that arrives this long after the timeout starts a new probe.
const RESULT_PERIODS: u32 = 26;

pub(super) struct WriterProbe {
    start_time: Time,
    period_count: u32,
    timeout_periods: u32,
    /// The connections that were asked, each with its serial.
    connections: BTreeSet<(ConnectionId, u32)>,
    /// Also counts writers whose connections have just closed.
    has_writers: bool,
    is_answered: bool,
}

impl WriterProbe {
    pub fn start(
        context: &mut StandbyContext<'_>,
        members: impl Iterator<Item = DelegationIndex>,
    ) -> Self {
        let mut probe = Self {
            start_time: context.now,
            period_count: 0,
            timeout_periods: TIMEOUT_PERIODS,
            connections: BTreeSet::new(),
            has_writers: false,
            is_answered: false,
        };
        probe.request_pings(context, members, SAMPLE_SIZE);
        probe
    }

    fn request_pings(
        &mut self,
        context: &mut StandbyContext<'_>,
        members: impl Iterator<Item = DelegationIndex>,
        max_count: usize,
    ) {
        let connections = &mut context.channels.connections;
        for delegation in members.map(|index| &context.delegations[index]) {
            let contact_time = delegation.former_writer_contact;
            self.has_writers |=
                contact_time > Time::ZERO && context.now - contact_time < WRITER_SILENCE_TIMEOUT;
            for &address in &delegation.channels {
                let id = address.connection;
                if connections.get_channel(address).slot.is_some()
                    && self.connections.insert((id, connections[id].serial))
                {
                    self.has_writers = true;
                    let delay =
                        connections[id].round_trip.min(MAX_ROUND_TRIP) * TIMEOUT_ROUND_TRIPS;
                    let period_count = TIMEOUT_PERIODS + delay.div_duration_f32(PERIOD) as u32;
                    self.timeout_periods = self.timeout_periods.max(period_count);
                    // The heartbeat ends the reports of a client whose upload is only slow.
                    connections[id].timing.heartbeat_time = None;
                    connections.send_response(id, &ExecutorResponse::PingRequest);
                }
            }
            if self.connections.len() >= max_count {
                return;
            }
        }
    }

    /// Returns false once the result is too old to use.
    pub fn run_period(
        &mut self,
        context: &mut StandbyContext<'_>,
        members: impl Iterator<Item = DelegationIndex>,
    ) -> bool {
        self.period_count += 1;
        self.is_answered = self.is_answered
            || self.connections.iter().any(|&(id, serial)| {
                // The answer of a connection with a backlog is not being read.
                (context.channels.connections.find_serial(id, serial))
                    .is_some_and(|it| it.ping_time >= self.start_time || !it.backlog.is_empty())
            });
        if !self.is_answered && self.period_count == SAMPLE_PERIODS {
            self.request_pings(context, members, usize::MAX);
        }
        let lifetime_periods = self.timeout_periods + RESULT_PERIODS;
        self.period_count < if self.is_answered { TIMEOUT_PERIODS } else { lifetime_periods }
    }

    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    /// Whether the group has writers, and none has answered in time.
    pub fn has_timed_out(&self) -> bool {
        self.has_writers && !self.is_answered && self.period_count >= self.timeout_periods
    }
}

//! Whether one executor connection makes progress, in each direction.
//!
//! Any arriving bytes show that the executor reaches the client. An answer, or a heartbeat whose
//! `received_bytes` has grown, shows that the client reaches the executor. Neither needs a whole
//! message to arrive, so a slow connection is never mistaken for a dead one.

use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::limits::HEARTBEAT_INTERVAL;

use crate::core::TICK_INTERVAL;

/// Two heartbeats are missing.
pub(super) const STALL_DELAY: Duration = Duration::from_millis(1250);
/// An answer or a heartbeat is late after this much more than it should take. A standby takes longer to decide.
const LATENESS: Duration = Duration::from_millis(150);
/// A client that has sent nothing for this long answers the next input with a ping.
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// Updated on each tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Healthy,
    /// The executor's lease is not confirmed, so it applies nothing.
    Suspended,
    /// One direction has made no progress for `STALL_DELAY`.
    Stalled,
}

/// What the last heartbeat said about the connection's lease.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LeaseState {
    Held,
    Suspended,
    NotHeld,
}

/// The timers that each transaction touches count ticks, which need no clock reading.
pub(super) struct Health {
    /// The last input from an executor that holds the lease, or the start of the connection.
    input_time: Time,
    /// The ticks since the oldest request after the last sign that requests arrive.
    unconfirmed_ticks: Option<u32>,
    /// The ticks since the oldest transaction or read after the last answer.
    unanswered_ticks: Option<u32>,
    /// The ticks since the last request.
    idle_ticks: u32,
    /// A handshake or a first heartbeat does not show that requests arrive.
    has_confirmation: bool,
    /// The last heartbeat's state and `received_bytes`.
    heartbeat: Option<(LeaseState, u64)>,
}

impl Health {
    pub fn new(now: Time) -> Self {
        Self {
            input_time: now,
            unconfirmed_ticks: None,
            unanswered_ticks: None,
            idle_ticks: 0,
            has_confirmation: false,
            heartbeat: None,
        }
    }

    #[inline]
    pub fn observe_request(&mut self, has_prompt_answer: bool) {
        if has_prompt_answer {
            self.unanswered_ticks.get_or_insert(0);
        }
        self.unconfirmed_ticks.get_or_insert(0);
        self.idle_ticks = 0;
    }

    #[inline]
    pub fn observe_answer(&mut self) {
        self.unanswered_ticks = None;
        self.observe_confirmation();
    }

    #[inline]
    pub fn observe_confirmation(&mut self) {
        (self.unconfirmed_ticks, self.has_confirmation) = (None, true);
    }

    pub fn observe_input(&mut self, now: Time) {
        if self.get_lease_state() != Some(LeaseState::NotHeld) {
            self.input_time = now;
        }
    }

    /// Returns whether the heartbeat follows another, and shows no progress since.
    pub fn observe_heartbeat(&mut self, state: LeaseState, received_bytes: u64) -> bool {
        match self.heartbeat.replace((state, received_bytes)) {
            // The first count may include the requests, so their confirmation starts from it.
            None => self.unconfirmed_ticks = self.unconfirmed_ticks.map(|_| 0),
            Some((_, previous)) if received_bytes > previous => self.observe_confirmation(),
            Some(_) => return true,
        }
        false
    }

    /// Discounts time for which this process did not run, and so could not read.
    pub fn restart_timers(&mut self, now: Time) {
        self.input_time = now;
    }

    pub fn count_tick(&mut self) {
        self.unconfirmed_ticks = self.unconfirmed_ticks.map(|ticks| ticks + 1);
        self.unanswered_ticks = self.unanswered_ticks.map(|ticks| ticks.saturating_add(1));
        self.idle_ticks = self.idle_ticks.saturating_add(1);
    }

    pub fn is_ping_due(&self) -> bool {
        TICK_INTERVAL * self.idle_ticks >= PING_INTERVAL
    }

    pub fn get_lease_state(&self) -> Option<LeaseState> {
        self.heartbeat.map(|(state, _)| state)
    }

    /// Returns for how long the worse direction has made no progress.
    pub fn get_delay(&self, now: Time) -> Duration {
        (now - self.input_time).max(self.get_confirmation_delay())
    }

    pub fn is_late(&self, now: Time) -> bool {
        TICK_INTERVAL * self.unanswered_ticks.unwrap_or(0) >= LATENESS
            || now - self.input_time >= HEARTBEAT_INTERVAL + LATENESS
    }

    /// Unlike `is_late`, this is false while the executor confirms requests that it has not answered.
    pub fn is_silent(&self, now: Time) -> bool {
        let expects_answer = self.unanswered_ticks.is_some() || self.heartbeat.is_none();
        (expects_answer && self.get_confirmation_delay() >= LATENESS)
            || now - self.input_time >= HEARTBEAT_INTERVAL + LATENESS
    }

    pub fn get_condition(&self, now: Time) -> Condition {
        match self.get_lease_state() {
            _ if self.get_delay(now) >= STALL_DELAY => Condition::Stalled,
            Some(LeaseState::Suspended | LeaseState::NotHeld) => Condition::Suspended,
            Some(LeaseState::Held) | None => Condition::Healthy,
        }
    }

    /// Returns when the executor last showed that it serves this connection.
    pub fn get_service_time(&self) -> Option<Time> {
        let is_confirming = self.has_confirmation && self.get_confirmation_delay() < STALL_DELAY;
        let is_suspended = self.get_lease_state() == Some(LeaseState::Suspended);
        (is_confirming || is_suspended).then_some(self.input_time)
    }

    fn get_confirmation_delay(&self) -> Duration {
        TICK_INTERVAL * self.unconfirmed_ticks.unwrap_or(0)
    }
}

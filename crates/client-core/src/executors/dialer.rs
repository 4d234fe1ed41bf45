//! When the client opens connections to one executor.
//!
//! A stalled connection is not closed on a timeout, because under congestion the next one would
//! stall too, and each would repeat its snapshots and transactions. The client opens one probe
//! connection beside it, and replaces the stalled one only if the probe works first.

use std::time::Duration;

use leasehold_protocol::Time;

use crate::backoff::{Backoff, Schedule};
use crate::environment::Environment;
use crate::network::ConnectionId;

const RECONNECT_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_millis(50), max: Duration::from_millis(800) };
/// The delay is also the time that a probe gets.
const PROBE_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_millis(800), max: Duration::from_millis(3200) };
/// A connection that ends earlier counts as a failed attempt.
const STABLE_CONNECTION_TIME: Duration = Duration::from_secs(2);
/// Both backoffs start again after this long without an attempt.
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(5);
/// An executor that continues after a pause answers all connections within this time.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
enum Probe {
    Connecting(ConnectionId),
    /// Its first heartbeat arrived at this time.
    Working(ConnectionId, Time),
}

/// What to do about a lease's stalled connections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProbeStep {
    Wait,
    Start,
    Close(ConnectionId),
    /// Close the stalled connections. The probe becomes the next connection that a handle needs.
    Replace,
}

#[derive(Default)]
pub(super) struct Dialer {
    /// The latest attempt failed, so one connection at a time is tried, for all handles.
    is_failing: bool,
    reconnect: Backoff,
    probe: Option<Probe>,
    probe_backoff: Backoff,
    /// Connections that no handle has used.
    spares: Vec<ConnectionId>,
    /// The latest reason that a connection failed, for error messages.
    last_failure: Option<String>,
}

impl Dialer {
    pub fn get_last_failure(&self) -> Option<&str> {
        self.last_failure.as_deref()
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    pub fn take_spare(&mut self) -> Option<ConnectionId> {
        self.spares.pop()
    }

    pub fn add_spare(&mut self, connection: ConnectionId) {
        self.spares.push(connection);
    }

    /// Returns whether a connection may be opened now, and counts the attempt.
    pub fn start_attempt(&mut self, environment: &mut Environment) -> bool {
        let is_allowed = !self.is_failing || self.reconnect.is_due(environment.now);
        if is_allowed && self.is_failing {
            self.reconnect.start_delay(environment, RECONNECT_SCHEDULE, 0);
        }
        is_allowed
    }

    pub fn start_probe(&mut self, environment: &mut Environment, connection: ConnectionId) {
        self.probe = Some(Probe::Connecting(connection));
        self.probe_backoff.start_delay(environment, PROBE_SCHEDULE, 0);
    }

    /// Handles a heartbeat from the holder of the lease.
    pub fn observe_heartbeat(&mut self, now: Time, connection: ConnectionId) {
        (self.is_failing, self.last_failure) = (false, None);
        if matches!(self.probe, Some(Probe::Connecting(probe)) if probe == connection) {
            self.probe = Some(Probe::Working(connection, now));
        }
    }

    pub fn observe_failure(&mut self, lifetime: Duration, reason: String) {
        self.is_failing |= lifetime < STABLE_CONNECTION_TIME;
        self.last_failure = Some(reason);
    }

    pub fn forget_connection(&mut self, connection: ConnectionId) {
        self.probe.take_if(|probe| probe.get_connection() == connection);
        self.spares.retain(|spare| *spare != connection);
    }

    /// Runs on each tick. `is_stalled` says whether a connection with handles is stalled.
    pub fn choose_step(&mut self, now: Time, is_stalled: bool) -> ProbeStep {
        for backoff in [&mut self.reconnect, &mut self.probe_backoff] {
            if now - backoff.get_due_time() >= BACKOFF_RESET_TIME {
                *backoff = Backoff::default();
            }
        }
        // The executor waits only `WRITER_SILENCE_TIMEOUT`, so each stall gets its probe at once.
        if !is_stalled {
            self.probe_backoff = Backoff::default();
        }
        let is_due = self.probe_backoff.is_due(now);
        match self.probe {
            None if is_stalled && is_due => ProbeStep::Start,
            Some(probe) if !is_stalled => ProbeStep::Close(probe.get_connection()),
            Some(Probe::Connecting(connection)) if is_due => ProbeStep::Close(connection),
            Some(Probe::Working(connection, time)) if now - time >= REPLACEMENT_DELAY => {
                self.probe = None;
                self.add_spare(connection);
                self.probe_backoff = Backoff::default();
                ProbeStep::Replace
            }
            _ => ProbeStep::Wait,
        }
    }
}

impl Probe {
    fn get_connection(self) -> ConnectionId {
        let (Self::Connecting(connection) | Self::Working(connection, _)) = self;
        connection
    }
}

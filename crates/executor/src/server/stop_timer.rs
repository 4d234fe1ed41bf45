//! Fits a drain into `stop_timeout`, after which a container's runtime would kill the process.

use std::io;
use std::time::Duration;

use leasehold_protocol::Time;

use crate::engine::{Engine, EngineStatus};

pub(super) struct StopTimer {
    timeout: Option<Duration>,
    start_time: Option<Time>,
    is_expedited: bool,
}

impl StopTimer {
    pub fn new(timeout: Option<Duration>) -> Self {
        Self { timeout, start_time: None, is_expedited: false }
    }

    pub fn start_timer(&mut self, now: Time) {
        self.start_time.get_or_insert(now);
    }

    pub fn find_deadline(&self) -> Option<Time> {
        Some(self.start_time? + self.timeout?)
    }

    /// Leaves two thirds of the timeout to the final checkpoints, and fails once it has passed.
    pub fn check_drain(&mut self, engine: &mut Engine, now: Time) -> io::Result<()> {
        let Some((timeout, start_time)) = self.timeout.zip(self.start_time) else { return Ok(()) };
        if now - start_time >= timeout / 3 && !std::mem::replace(&mut self.is_expedited, true) {
            engine.expedite_drain();
        }
        if now - start_time < timeout {
            return Ok(());
        }
        let EngineStatus { delegation_count, protected_count, retained_count, .. } =
            engine.get_status(now);
        Err(io::Error::other(format!(
            "the drain exceeded stop_timeout ({timeout:?}); {} delegations without a standby revert \
             to their last checkpoints",
            delegation_count.saturating_sub(protected_count) + retained_count
        )))
    }
}

//! Whether one executor connection makes progress, in each direction.
//!
//! Any arriving bytes show that the executor reaches the client. An answer, or a heartbeat whose
//! `received_bytes` has grown, shows that the client reaches the executor. Neither needs a whole
//! message to arrive, so a slow connection is never mistaken for a dead one.
//!
//! Nothing here counts ticks, because a browser runs a hidden page's timers as rarely as once a minute.

use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::limits::HEARTBEAT_INTERVAL;

use crate::environment::TICK_INTERVAL;

/// Two heartbeats are missing.
pub(super) const STALL_DELAY: Duration = Duration::from_millis(1250);
/// An answer or a heartbeat is late after this much more than it should take. A standby takes longer to decide.
const LATENESS: Duration = Duration::from_millis(150);
/// A client that has sent nothing for this long answers the next input with a ping.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A tick that finds a longer wait discounts no pause, because the next tick may be as far away.
const MAX_DISCOUNTED_WAIT: Duration = Duration::from_secs(10);
/// A path that drops only large packets passes each new connection's open and its first ping. So after a
/// stall, an unanswered transaction counts as served only once this many heartbeats report new bytes.
const MIN_PROGRESS_COUNT: u8 = 3;

/// Requests are lost if the executor has received nothing for this much more than the client's longest
/// recent interval between two requests, which is at least `PING_INTERVAL`.
const MAX_EXCESS_IDLE_TIME: Duration = Duration::from_millis(1500);
/// No heartbeat waits longer behind a download, so an older interval explains none.
const INTERVAL_RETENTION: Duration = Duration::from_secs(30);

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

/// The time for which the client has expected something from the executor.
#[derive(Clone, Copy)]
struct Wait {
    start_time: Time,
    /// The first late tick during the wait. The process may have been paused until then, with the
    /// expected bytes unread. It has read its sockets before any later tick.
    resume_time: Option<Time>,
}

impl Wait {
    /// A transaction reads no clock, so the next tick supplies the start.
    const UNTIMED: Self = Self::new(Time::MAX);

    const fn new(start_time: Time) -> Self {
        Self { start_time, resume_time: None }
    }

    fn handle_tick(&mut self, now: Time, is_late: bool) {
        self.start_time = self.start_time.min(now - TICK_INTERVAL);
        if is_late {
            self.resume_time.get_or_insert(now);
        }
    }

    fn get_discounted_start(self) -> Time {
        self.resume_time.unwrap_or(self.start_time)
    }
}

pub(super) struct Health {
    /// From the last input from an executor that holds the lease, or the start of the connection.
    input: Wait,
    /// From the oldest request after the last sign that requests arrive.
    confirmation: Option<Wait>,
    /// From the oldest transaction or read after the last answer.
    answer: Option<Wait>,
    /// The input that caused or followed the last request, or `None` until that input.
    idle_since: Option<Time>,
    /// A handshake or a first heartbeat does not show that requests arrive.
    has_confirmation: bool,
    /// Counts up to `MIN_PROGRESS_COUNT`, which an answer to a transaction or a read reaches at once.
    progress_count: u8,
    /// A download counts as progress again from this time on.
    download_at: Time,
    /// The first input after the last request.
    request_time: Time,
    /// The longest recent time without a request, and when it ended.
    longest_interval: (Duration, Time),
    /// The last heartbeat has shown that, so no download explains the missing confirmations.
    has_lost_requests: bool,
    /// The last heartbeat's state and `received_bytes`.
    heartbeat: Option<(LeaseState, u64)>,
}

impl Health {
    pub fn new(now: Time) -> Self {
        Self {
            input: Wait::new(now),
            confirmation: None,
            answer: None,
            idle_since: None,
            has_confirmation: false,
            progress_count: MIN_PROGRESS_COUNT,
            download_at: Time::ZERO,
            request_time: now,
            longest_interval: (PING_INTERVAL, now),
            has_lost_requests: false,
            heartbeat: None,
        }
    }

    #[inline]
    pub fn observe_request(&mut self, has_prompt_answer: bool) {
        if has_prompt_answer {
            self.answer.get_or_insert(Wait::UNTIMED);
        }
        self.confirmation.get_or_insert(Wait::UNTIMED);
        self.idle_since = None;
    }

    #[inline]
    pub fn observe_answer(&mut self) {
        self.progress_count = MIN_PROGRESS_COUNT;
        self.observe_opened();
    }

    #[inline]
    pub fn observe_opened(&mut self) {
        self.answer = None;
        self.observe_confirmation();
    }

    #[inline]
    pub fn observe_confirmation(&mut self) {
        (self.confirmation, self.has_confirmation) = (None, true);
    }

    /// The connection replaces one that stalled or failed, and may share its fault.
    pub fn require_progress(&mut self) {
        self.progress_count = 0;
    }

    /// Large frames arrive slowly, and the confirmations wait behind them.
    pub fn observe_download(&mut self, now: Time) {
        if self.has_lost_requests {
            return;
        }
        // One snapshot that arrives in two pieces shows nothing about the other direction.
        if now >= self.download_at {
            self.download_at = now + HEARTBEAT_INTERVAL;
            self.progress_count = MIN_PROGRESS_COUNT.min(self.progress_count + 1);
        }
        self.observe_confirmation();
    }

    pub fn observe_input(&mut self, now: Time) {
        self.record_interval(now);
        if self.idle_since.is_none() {
            (self.idle_since, self.request_time) = (Some(now), now);
        }
        if self.get_lease_state() != Some(LeaseState::NotHeld) {
            self.input = Wait::new(now);
        }
    }

    fn record_interval(&mut self, now: Time) {
        let interval = PING_INTERVAL.max(now - self.request_time);
        let (longest, end_time) = self.longest_interval;
        if interval >= longest || now - end_time > INTERVAL_RETENTION {
            self.longest_interval = (interval, now);
        }
    }

    /// Takes the time for which a heartbeat says that the executor has had nothing to read. The
    /// heartbeat may be old, and describe a time in which this client sent nothing.
    pub fn observe_idle_time(&mut self, now: Time, idle_time: Duration) {
        self.record_interval(now);
        let had_lost_requests = self.has_lost_requests;
        self.has_lost_requests = idle_time >= self.longest_interval.0 + MAX_EXCESS_IDLE_TIME;
        if self.has_lost_requests && !had_lost_requests {
            self.confirmation =
                Some(Wait::new(now - measure_wait(self.confirmation, now).max(STALL_DELAY)));
        }
    }

    /// Returns whether the heartbeat follows another, and shows no progress since.
    pub fn observe_heartbeat(&mut self, state: LeaseState, received_bytes: u64) -> bool {
        match self.heartbeat.replace((state, received_bytes)) {
            // The first count may include the requests, so their confirmation starts from it.
            None => self.confirmation = self.confirmation.and(Some(Wait::UNTIMED)),
            Some((_, previous)) if received_bytes > previous => {
                self.progress_count = MIN_PROGRESS_COUNT.min(self.progress_count + 1);
                self.observe_confirmation();
            }
            Some(_) => return true,
        }
        false
    }

    /// `is_late` says that the process was paused, or that its host delays its timers.
    pub fn handle_tick(&mut self, now: Time, is_late: bool) {
        let waits = [Some(&mut self.input), self.confirmation.as_mut(), self.answer.as_mut()];
        waits.into_iter().flatten().for_each(|wait| wait.handle_tick(now, is_late));
    }

    pub fn is_ping_due(&self, now: Time) -> bool {
        self.idle_since.is_some_and(|time| now - time >= PING_INTERVAL)
    }

    pub fn get_lease_state(&self) -> Option<LeaseState> {
        self.heartbeat.map(|(state, _)| state)
    }

    /// Returns for how long the worse direction has made no progress.
    pub fn get_delay(&self, now: Time) -> Duration {
        measure_wait(Some(self.input), now).max(measure_wait(self.confirmation, now))
    }

    pub fn is_input_stalled(&self, now: Time) -> bool {
        measure_wait(Some(self.input), now) >= STALL_DELAY
    }

    pub fn is_late(&self, now: Time) -> bool {
        measure_wait(self.answer, now) >= LATENESS
            || measure_wait(Some(self.input), now) >= HEARTBEAT_INTERVAL + LATENESS
    }

    /// Unlike `is_late`, this is false while the executor confirms requests that it has not answered.
    pub fn is_silent(&self, now: Time) -> bool {
        let expects_answer = self.answer.is_some() || self.heartbeat.is_none();
        (expects_answer && measure_wait(self.confirmation, now) >= LATENESS)
            || measure_wait(Some(self.input), now) >= HEARTBEAT_INTERVAL + LATENESS
    }

    pub fn get_condition(&self, now: Time) -> Condition {
        match self.get_lease_state() {
            _ if self.get_delay(now) >= STALL_DELAY => Condition::Stalled,
            _ if now - self.input.start_time >= MAX_DISCOUNTED_WAIT => Condition::Stalled,
            Some(LeaseState::Suspended | LeaseState::NotHeld) => Condition::Suspended,
            Some(LeaseState::Held) | None => Condition::Healthy,
        }
    }

    /// Whether the connection's first transactions have yet to show that they arrive.
    pub fn is_unproven(&self) -> bool {
        self.answer.is_some() && self.progress_count < MIN_PROGRESS_COUNT
    }

    /// Returns when the executor last showed that it serves this connection.
    pub fn get_service_time(&self, now: Time) -> Option<Time> {
        // A handle sends its transactions again within a tick of `Opened`.
        let is_idle =
            self.answer.is_none() && self.idle_since.is_some_and(|it| now - it >= LATENESS);
        let is_confirming = self.has_confirmation
            && measure_wait(self.confirmation, now) < STALL_DELAY
            && (is_idle || self.progress_count == MIN_PROGRESS_COUNT);
        let is_suspended = self.get_lease_state() == Some(LeaseState::Suspended);
        (is_confirming || is_suspended).then_some(self.input.get_discounted_start())
    }
}

fn measure_wait(wait: Option<Wait>, now: Time) -> Duration {
    wait.map_or(Duration::ZERO, |wait| now - wait.get_discounted_start())
}

//! One connection to an executor, and its table of channels.

use std::time::Duration;

use leasehold_protocol::wire::{ChannelId, ExecutorRequest, MAX_CHANNELS};
use leasehold_protocol::{LeaseId, Time};

use super::coalescing::Coalescer;
use super::health::{Condition, Health, LeaseState};
use crate::HandleId;
use crate::environment::Environment;
use crate::network::{ConnectionId, Network};

/// A connection without handles is kept this long.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A stalled connection is normally replaced once a new one works. This limit frees the rest.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ChannelUse {
    Free,
    Bound(HandleId),
    /// The handle left before `Opened`, until which no `Close` may be sent.
    Abandoned,
    Closing,
}

pub(crate) struct Link {
    connection: ConnectionId,
    pub lease: LeaseId,
    pub(super) is_dedicated: bool,
    channels: Vec<ChannelUse>,
    free_channels: Vec<ChannelId>,
    bound_count: usize,
    pub(super) start_time: Time,
    /// The last time at which a handle used the link, or awaited a promotion on it.
    pub(super) use_time: Time,
    has_pinged: bool,
    /// Set while the lease is unreachable. A ping on each new connection that then stalls would make
    /// the executor keep the delegations, so the first one waits until the link is served.
    pub(super) withholds_ping: bool,
    pub(super) health: Health,
    condition: Condition,
    coalescer: Coalescer,
}

impl Link {
    pub(super) fn new(now: Time, connection: ConnectionId, lease: LeaseId) -> Self {
        Self {
            connection,
            lease,
            is_dedicated: false,
            channels: Vec::new(),
            free_channels: Vec::new(),
            bound_count: 0,
            start_time: now,
            use_time: now,
            has_pinged: false,
            withholds_ping: false,
            health: Health::new(now),
            condition: Condition::Healthy,
            coalescer: Coalescer::default(),
        }
    }

    pub fn get_condition(&self) -> Condition {
        self.condition
    }

    #[inline]
    pub fn get_handle(&self, channel: ChannelId) -> Option<HandleId> {
        match self.channels.get(channel as usize)? {
            ChannelUse::Bound(handle) => Some(*handle),
            _ => None,
        }
    }

    pub fn iter_handles(&self) -> impl Iterator<Item = HandleId> {
        (0..self.channels.len() as ChannelId).filter_map(|channel| self.get_handle(channel))
    }

    #[inline]
    pub fn send_request(&mut self, network: &mut Network, request: &ExecutorRequest<'_>) {
        network.send(self.connection, request);
        self.health.observe_request(matches!(
            request,
            ExecutorRequest::Apply { .. }
                | ExecutorRequest::Finish { .. }
                | ExecutorRequest::Read { .. }
                | ExecutorRequest::SendMessage { .. }
        ));
        if let ExecutorRequest::Apply { channel, .. } = *request {
            self.coalescer.unwritten_channel = Some(channel);
        }
    }

    /// An executor defers a read while the delegation may be leaving for lack of writers, so a withheld
    /// ping cannot wait for the answer. It arrives only if the earlier transactions do.
    pub fn send_read(&mut self, network: &mut Network, channel: ChannelId) {
        self.send_request(network, &ExecutorRequest::Read { channel });
        if !self.has_pinged {
            self.send_ping(network);
        }
    }

    pub fn record_write(&mut self, now: Time) -> Option<Duration> {
        self.coalescer.record_write(now)
    }

    /// `is_download` says that large frames arrive slowly, and the confirmations wait behind them.
    pub fn observe_input(&mut self, environment: &mut Environment, is_download: bool) {
        if is_download {
            self.health.observe_download(environment.now);
        }
        let was_held = environment.network.set_held(self.connection, false);
        // An unused link counts as served too, so it must keep showing that requests arrive.
        let needs_pings = self.bound_count > 0 || self.has_pinged;
        if needs_pings && (was_held || self.health.is_ping_due(environment.now)) {
            self.send_ping(&mut environment.network);
        }
        self.health.observe_input(environment.now);
    }

    #[inline]
    pub fn observe_answer(&mut self, now: Time, channel: ChannelId) {
        self.health.observe_answer();
        self.coalescer.record_answer(now, channel);
    }

    /// Handles `Opened`. The first ping tells the executor that its responses arrive, so it precedes
    /// any transaction, whose upload may take long.
    pub fn observe_opened(&mut self, network: &mut Network, channel: ChannelId) {
        self.health.observe_opened();
        if !self.has_pinged && !self.withholds_ping {
            self.send_ping(network);
        }
        self.close_abandoned(network, channel);
    }

    pub(super) fn observe_heartbeat(
        &mut self,
        network: &mut Network,
        lease: Option<LeaseId>,
        is_suspended: bool,
        received_bytes: u64,
    ) -> LeaseState {
        let state = match is_suspended {
            _ if lease != Some(self.lease) => LeaseState::NotHeld,
            true => LeaseState::Suspended,
            false => LeaseState::Held,
        };
        // A deferred open has no answer, so only a further request can show that requests arrive.
        if self.health.observe_heartbeat(state, received_bytes)
            && !self.has_pinged
            && (self.bound_count > 0 || !self.withholds_ping)
        {
            self.send_ping(network);
        }
        state
    }

    /// Returns `None` if every channel is in use.
    pub(super) fn bind_channel(&mut self, handle: HandleId) -> Option<ChannelId> {
        let channel = self.free_channels.pop().or_else(|| {
            let channel = Some(self.channels.len() as ChannelId).filter(|&id| id < MAX_CHANNELS)?;
            self.channels.push(ChannelUse::Free);
            Some(channel)
        })?;
        self.channels[channel as usize] = ChannelUse::Bound(handle);
        self.bound_count += 1;
        Some(channel)
    }

    /// `needs_close` is false if the channel has not opened, or if the executor has closed it.
    pub(super) fn unbind_channel(
        &mut self,
        network: &mut Network,
        channel: ChannelId,
        needs_close: bool,
    ) {
        self.bound_count -= 1;
        self.channels[channel as usize] = ChannelUse::Abandoned;
        if needs_close {
            self.close_abandoned(network, channel);
        }
    }

    /// Ends an open channel with `Release`. A dedicated connection stays until `Closed` arrives.
    pub fn release_channel(&mut self, network: &mut Network, channel: ChannelId) {
        self.bound_count -= 1;
        self.channels[channel as usize] = ChannelUse::Closing;
        self.send_request(network, &ExecutorRequest::Release { channel });
    }

    /// Handles `Closed`, after the channel's handle has detached.
    pub fn free_channel(&mut self, channel: ChannelId) {
        if let Some(entry @ (ChannelUse::Abandoned | ChannelUse::Closing)) =
            self.channels.get_mut(channel as usize)
        {
            *entry = ChannelUse::Free;
            self.free_channels.push(channel);
        }
    }

    /// Makes the link's handles ready if its condition changes. Returns false if it should close.
    pub(super) fn handle_tick(&mut self, environment: &mut Environment, is_late: bool) -> bool {
        let now = environment.now;
        if self.bound_count > 0 {
            self.use_time = now;
        }
        self.health.handle_tick(now, is_late);
        // Another link may have made the lease reachable since this one withheld its ping.
        if !self.has_pinged && self.health.get_service_time(now).is_some() {
            self.send_ping(&mut environment.network);
        }
        // After a ping, the executor takes any byte for a sign that this client hears it.
        if self.has_pinged && self.health.is_input_stalled(now) {
            environment.network.set_held(self.connection, true);
        }
        let condition = self.health.get_condition(now);
        if std::mem::replace(&mut self.condition, condition) != condition {
            environment.ready.extend(self.iter_handles());
        }
        let is_finished = self.is_dedicated && !self.free_channels.is_empty();
        !is_finished
            && now - self.use_time < IDLE_TIMEOUT
            && self.health.get_delay(now) < STALL_TIMEOUT
    }

    pub(super) fn is_stalled_in_use(&self) -> bool {
        self.condition == Condition::Stalled && self.bound_count > 0
    }

    pub(super) fn is_silent_in_use(&self, now: Time) -> bool {
        self.bound_count > 0 && self.health.is_silent(now)
    }

    pub(super) fn is_late_in_use(&self, now: Time) -> bool {
        self.bound_count > 0 && self.health.is_late(now)
    }

    pub fn send_ping(&mut self, network: &mut Network) {
        self.has_pinged = true;
        self.send_request(network, &ExecutorRequest::Ping);
    }

    fn close_abandoned(&mut self, network: &mut Network, channel: ChannelId) {
        if let Some(entry @ ChannelUse::Abandoned) = self.channels.get_mut(channel as usize) {
            *entry = ChannelUse::Closing;
            self.send_request(network, &ExecutorRequest::Close { channel });
        }
    }
}

//! One client connection: its channels and its buffers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_machine::SlotPosition;
use leasehold_protocol::prefetch::{prefetch_address, prefetch_memory, prefetch_range};
use leasehold_protocol::wire::{
    ChannelId, CloseReason, ExecutorResponse, MIN_REPORTED_IDLE_TIME, append_value,
};
use leasehold_protocol::{Error, GroupId, Time, WRITER_SILENCE_TIMEOUT};

use super::authorization::{Authorization, VerifiedToken};
use super::channel_output::{BlockedChannels, Window};
use super::channel_table::ChannelTable;
use super::message_kind::MessageKind;
pub(in crate::engine) use crate::engine::state::ids::ChannelAddress;
pub use crate::engine::state::ids::ConnectionId;
use crate::engine::state::ids::{DelegationIndex, GateIndex};

/// Above this much unsent output, a connection's requests wait.
const PAUSE_OUTPUT_BYTES: usize = 256 * 1024;
/// The same for output that waits for standbys. One stalled group's acknowledgements stay far
/// below it, so they do not pause the connection's other groups.
const PAUSE_HELD_BYTES: usize = 4 * 1024 * 1024;
/// Above this much in the queues of a connection's blocked channels, the longest is closed.
const MAX_BLOCKED_BYTES: usize = 8 * 1024 * 1024;
/// Notices cannot wait, so above this much unsent output the connection is closed.
const MAX_OUTPUT_BYTES: usize = 2 * MAX_BLOCKED_BYTES;
/// An empty buffer keeps at most this capacity.
const RETAINED_BUFFER_BYTES: usize = 32 * 1024;
const MAX_PREFETCH_BYTES: usize = 1024;
/// Input that follows a longer gap may have been sent at its start, and held back by a cut. So it
/// counts as contact at this time after that start.
const MAX_INPUT_GAP: Duration = Duration::from_secs(2);
/// Leaves a writer that has returned the time for its next ping.
const MAX_CONTACT_DISCOUNT: Duration = Duration::from_millis(2300);
/// A client that hears nothing holds its output after this long, so later input was not held back.
const HELD_INPUT_DURATION: Duration = Duration::from_millis(1250);

pub(in crate::engine) struct Channel {
    pub delegation: DelegationIndex,
    /// `None` for an observer.
    pub slot: Option<SlotPosition>,
    pub authorization: Authorization,
    pub window: Window,
    /// That of the delegation's group, if it has one.
    pub gate: Option<GateIndex>,
    /// The reads that wait because the delegation may have continued on another executor.
    pub deferred_read_count: u8,
    /// The `last_number` of its `AnnounceReplay`, or 0.
    pub last_replayed_number: u64,
    pub is_subscribed: bool,
    /// That of its subscription, or 0.
    pub update_interval_ms: u16,
}

/// Input after a long silence may be from its start, so only an echo shows that the client hears
/// this executor again.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(in crate::engine) enum EchoState {
    #[default]
    Unneeded,
    Needed,
    Requested(u64),
}

/// What must be closed because the client does not read.
pub(in crate::engine) enum Overflow {
    Channel(ChannelId),
    Connection,
}

/// The greatest right that a connection has shown with a valid token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClientClass {
    #[default]
    Anonymous,
    Observer,
    Player,
    /// Also a primary's stream.
    Owner,
}

#[derive(Default)]
pub(in crate::engine) struct Connection {
    channels: ChannelTable<Channel>,
    pub class: ClientClass,
    /// Equal for the connections of one client host.
    pub host_id: u128,
    output: Vec<u8>,
    blocked: BlockedChannels,
    /// Those that have missed an update. They get no further state, and are about to be closed.
    skipped_channels: Vec<ChannelId>,
    /// The work of the earlier frames of the current read, which share one turn.
    pub read_work_bytes: usize,
    /// Whole requests that were received but not handled yet.
    pub backlog: Bytes,
    /// Encoded `Open` requests for delegations that the feed has not reached.
    pub deferred_opens: Vec<u8>,
    /// The last valid token, so that its signature is verified once.
    pub verified_token: Option<Arc<VerifiedToken>>,
    /// The groups of its `AwaitPromotion` requests that are not answered.
    pub awaited_groups: Vec<GroupId>,
    /// The size of its messages that wait in gates.
    pub held_bytes: usize,
    /// Differs from that of the previous connection with the same ID.
    pub serial: u32,
    /// It has sent `OpenStream`.
    pub is_stream: bool,
    pub is_disconnecting: bool,
    /// As of the last scan for presence.
    pub is_silent: bool,
    pub received_bytes: u64,
    /// The last input. `None` before the first `Ping`, which shows that the client hears us.
    pub contact_time: Option<Time>,
    /// The start and the end of the last long gap in the input, unless an echo has followed it.
    input_gap: (Time, Time),
    pub ping_time: Time,
    /// When its first channel opened, until the `Ping` that answers that.
    pub open_time: Option<Time>,
    /// From `open_time` to that `Ping`, or 0.
    pub round_trip: Duration,
    pub input_time: Time,
    /// When the socket last got input that has to wait.
    pub unread_input_time: Time,
    pub echo: EchoState,
    pub timing: OutputTiming,
}

/// Belongs to `Connections`, which decides when each connection is served.
#[derive(Default)]
pub(in crate::engine) struct OutputTiming {
    pub heartbeat_time: Option<Time>,
    pub output_time: Time,
    /// The output has a `Committed` for which the connection is in no queue.
    pub has_delayed_output: bool,
    /// The earliest `Priority::Deadline` of the output.
    pub output_deadline: Option<Time>,
    pub is_in_response_queue: bool,
    pub is_in_notice_queue: bool,
    pub is_in_tick_queue: bool,
    pub is_in_backlog_queue: bool,
}

impl Connection {
    pub fn new(serial: u32, now: Time) -> Self {
        Self { serial, input_time: now, ..Self::default() }
    }

    pub fn has_had_channels(&self) -> bool {
        self.channels.has_had_channels() || !self.deferred_opens.is_empty()
    }

    pub fn has_channels(&self) -> bool {
        self.count_channels() > 0
    }

    pub fn count_channels(&self) -> usize {
        self.channels.count_channels()
    }

    /// Returns the time since the last input, if that is long and no request waits.
    #[inline]
    pub fn find_idle_time(&self, now: Time) -> Option<Duration> {
        Some(now - self.input_time)
            .filter(|&time| time >= MIN_REPORTED_IDLE_TIME && self.backlog.is_empty())
    }

    #[inline]
    pub fn record_input_time(&mut self, now: Time) {
        let last_time = std::mem::replace(&mut self.input_time, now);
        if now - last_time > MAX_INPUT_GAP {
            // An idle client pings only in response to output.
            if self.timing.output_time > last_time + HELD_INPUT_DURATION {
                self.input_gap = (last_time, now);
            }
            if now - last_time >= WRITER_SILENCE_TIMEOUT {
                self.echo = EchoState::Needed;
            }
        }
    }

    /// Returns `contact_time`, less the time for which the network may have held that input back.
    pub fn estimate_contact_time(&self) -> Option<Time> {
        let ((start, end), time) = (self.input_gap, self.contact_time?);
        let is_held_back = time < end + HELD_INPUT_DURATION;
        let discount = (end - (start + MAX_INPUT_GAP)).min(MAX_CONTACT_DISCOUNT);
        Some(if is_held_back { time - discount } else { time })
    }

    pub fn record_open(&mut self, now: Time) {
        if self.contact_time.is_none() {
            self.open_time.get_or_insert(now);
        }
    }

    pub fn handle_ping(&mut self, now: Time) {
        (self.contact_time, self.ping_time) = (Some(now), now);
        self.round_trip = self.open_time.take().map_or(self.round_trip, |time| now - time);
    }

    pub fn handle_echo(&mut self, number: u64) {
        if self.echo == EchoState::Requested(number) {
            (self.echo, self.input_gap) = (EchoState::Unneeded, Default::default());
        }
    }

    #[inline]
    pub fn record_input(&mut self, byte_count: usize, now: Time) {
        self.received_bytes += byte_count as u64;
        self.read_work_bytes = 0;
        self.record_input_time(now);
        self.contact_time = self.contact_time.map(|_| now);
    }

    #[inline]
    pub fn get_channel(&self, channel: ChannelId) -> Option<&Channel> {
        self.channels.get_channel(channel)
    }

    /// Returns the channel of a connection that has no other, as a player's.
    pub fn get_only_channel(&self) -> Option<&Channel> {
        self.channels.get_only_channel()
    }

    pub fn iterate_channels(&self) -> impl Iterator<Item = (ChannelId, &Channel)> {
        self.channels.iterate_channels()
    }

    pub fn get_channel_mut(&mut self, id: ChannelId) -> Option<&mut Channel> {
        self.channels.get_channel_mut(id)
    }

    pub fn insert_channel(&mut self, id: ChannelId, channel: Channel) {
        self.class = self.class.max(match &channel.authorization {
            authorization if authorization.is_owner() => ClientClass::Owner,
            authorization if authorization.is_player() => ClientClass::Player,
            _ => ClientClass::Observer,
        });
        self.channels.insert_channel(id, channel);
    }

    /// Removes the channel, and passes its queue to the output. The caller sends `Closed`.
    pub fn remove_channel(&mut self, channel: ChannelId, reason: &CloseReason) -> Option<Channel> {
        let removed = self.channels.remove_channel(channel)?;
        self.skipped_channels.retain(|&other| other != channel);
        let keeps_updates =
            !matches!(reason, CloseReason::Requested | CloseReason::Error(Error::SlowConsumer));
        self.blocked.flush_channel(channel, keeps_updates, &mut self.output);
        Some(removed)
    }

    /// Removes all channels without a `Closed`, and all requests that wait.
    pub fn take_channels(&mut self) -> impl Iterator<Item = (ChannelId, Channel)> + use<> {
        let channels = std::mem::take(&mut self.channels);
        self.skipped_channels.clear();
        for (id, _) in channels.iterate_channels() {
            self.blocked.flush_channel(id, false, &mut self.output);
        }
        (self.backlog, self.deferred_opens) = (Bytes::new(), Vec::new());
        channels.into_channels()
    }

    /// For a message that belongs to no open channel.
    pub fn append_message(&mut self, message: &ExecutorResponse<'_>) {
        append_value(&mut self.output, message);
    }

    /// Sends a message under the channel's flow control. A gate may release messages after their
    /// channel has closed. Updates and snapshots are then dropped.
    #[inline(always)]
    pub fn append_on_channel(
        &mut self,
        id: ChannelId,
        kind: MessageKind,
        append_encoding: impl FnOnce(&mut Vec<u8>),
    ) {
        if kind.reveals_state() && self.skipped_channels.contains(&id) {
            return;
        }
        if let Some(Channel { window, .. }) = self.channels.get_channel_mut(id) {
            self.blocked.send_message((id, window), kind, append_encoding, &mut self.output);
        } else if !kind.reveals_state() && !self.is_disconnecting {
            append_encoding(&mut self.output);
        }
    }

    /// Returns whether the output has grown.
    pub fn release_window(&mut self, id: ChannelId, cost: u32, now: Time) -> bool {
        let length = self.output.len();
        if let Some(Channel { window, .. }) = self.channels.get_channel_mut(id) {
            self.blocked.release_window((id, window), cost, now, &mut self.output);
        }
        self.output.len() > length
    }

    pub fn accepts_optional_messages(&self, now: Time) -> bool {
        now >= self.blocked.optional_resume_time
    }

    /// Returns when the client was last known to be there.
    pub fn get_heard_time(&self, now: Time) -> Time {
        // The socket is not read meanwhile. Unless the client has to read first, that is not its fault.
        match !self.backlog.is_empty() && self.output.len() < PAUSE_OUTPUT_BYTES {
            true => now,
            false => self.input_time.max(self.unread_input_time),
        }
    }

    /// Whether the client must read before more of its requests are handled.
    #[inline]
    pub fn is_output_full(&self) -> bool {
        self.output.len() >= PAUSE_OUTPUT_BYTES || self.held_bytes >= PAUSE_HELD_BYTES
    }

    /// Makes `find_overflow` report a channel that does not get an update.
    #[cold]
    pub fn skip_channel(&mut self, id: ChannelId) {
        if !self.skipped_channels.contains(&id) {
            self.skipped_channels.push(id);
        }
    }

    #[inline]
    pub fn exceeds_output_limit(&self) -> bool {
        self.output.len() + self.held_bytes > MAX_OUTPUT_BYTES
    }

    #[inline]
    pub fn find_overflow(&self) -> Option<Overflow> {
        if self.exceeds_output_limit() && !self.is_disconnecting {
            Some(Overflow::Connection)
        } else if self.blocked.count_bytes() > MAX_BLOCKED_BYTES {
            self.blocked.find_longest().map(Overflow::Channel)
        } else {
            self.skipped_channels.last().copied().map(Overflow::Channel)
        }
    }

    pub fn move_output(&mut self, output: &mut Vec<u8>) {
        output.append(&mut self.output);
        if self.output.capacity() > RETAINED_BUFFER_BYTES {
            self.output = Vec::new();
        }
    }

    /// Prefetches the first channel, and the position of the next output.
    pub fn prefetch_buffers(&self) {
        self.channels.get_first_entry().inspect(|channel| prefetch_memory(*channel));
        prefetch_address(self.output.as_ptr().wrapping_add(self.output.len()));
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.output.capacity()
            + self.blocked.count_bytes()
            + self.held_bytes
            + self.backlog.len()
            + self.deferred_opens.capacity()
    }
}

/// Prefetches what an update of `byte_count` bytes touches. Each loop's loads are independent, so
/// its misses overlap.
#[inline]
pub(super) fn prefetch_subscribers<'a>(
    connections: impl Iterator<Item = &'a Connection> + Clone,
    byte_count: usize,
) {
    connections.clone().for_each(prefetch_memory);
    connections.clone().for_each(Connection::prefetch_buffers);
    for connection @ Connection { output, .. } in connections {
        connection
            .get_only_channel()
            .inspect(|channel| channel.authorization.prefetch_restriction());
        let spare_bytes = output.capacity() - output.len();
        prefetch_range(
            output.as_ptr_range().end,
            byte_count.min(spare_bytes).min(MAX_PREFETCH_BYTES),
        );
    }
}

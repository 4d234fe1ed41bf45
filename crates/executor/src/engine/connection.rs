//! One client connection: its channels and its buffers.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_machine::SlotPosition;
use leasehold_protocol::Error;
use leasehold_protocol::Time;
use leasehold_protocol::prefetch::{prefetch_address, prefetch_memory};
use leasehold_protocol::wire::{ChannelId, CloseReason, ExecutorResponse, append_value};

use super::authorization::{Authorization, VerifiedToken};
use super::channel_output::{BlockedChannels, Window};
use super::delegations::DelegationIndex;

/// Reused after `Engine::close_connection`.
pub type ConnectionId = usize;

/// Above this much unsent output, a connection's requests wait.
const PAUSE_OUTPUT_BYTES: usize = 256 * 1024;
/// Above this much in the queues of a connection's blocked channels, the longest is closed.
const MAX_BLOCKED_BYTES: usize = 8 * 1024 * 1024;
/// Notices cannot wait, so above this much unsent output the connection is closed.
const MAX_OUTPUT_BYTES: usize = 2 * MAX_BLOCKED_BYTES;
/// An empty buffer keeps at most this capacity.
const RETAINED_BUFFER_BYTES: usize = 32 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ChannelAddress {
    pub connection: ConnectionId,
    pub channel: ChannelId,
}

pub(super) struct Channel {
    pub delegation: DelegationIndex,
    /// `None` for an observer.
    pub slot: Option<SlotPosition>,
    pub authorization: Authorization,
    pub window: Window,
}

/// What must be closed because the client does not read.
pub(super) enum Overflow {
    Channel(ChannelId),
    Connection,
}

#[derive(Default)]
pub(super) struct Connection {
    channels: Vec<Option<Channel>>,
    output: Vec<u8>,
    blocked: BlockedChannels,
    /// Whole requests that were received but not handled yet.
    pub backlog: Bytes,
    /// Encoded `Open` requests for delegations that the feed has not reached.
    pub deferred_opens: Vec<u8>,
    /// The last valid token, so that its signature is verified once.
    pub verified_token: Option<Arc<VerifiedToken>>,
    pub is_disconnecting: bool,
    pub received_bytes: u64,
    /// The last input. `None` before the first `Ping`, which shows that the client hears us.
    pub contact_time: Option<Time>,
    pub timing: OutputTiming,
}

/// Belongs to `Connections`, which decides when each connection is served.
#[derive(Default)]
pub(super) struct OutputTiming {
    pub heartbeat_time: Option<Time>,
    pub output_time: Time,
    /// The output has a `Committed` for which the connection is in no queue.
    pub has_delayed_output: bool,
    pub is_in_response_queue: bool,
    pub is_in_notice_queue: bool,
    pub is_in_backlog_queue: bool,
}

impl Connection {
    #[inline]
    pub fn record_input(&mut self, byte_count: usize, now: Time) {
        self.received_bytes += byte_count as u64;
        self.contact_time = self.contact_time.map(|_| now);
    }

    #[inline]
    pub fn get_channel(&self, channel: ChannelId) -> Option<&Channel> {
        self.channels.get(channel as usize)?.as_ref()
    }

    /// Returns the channel of a connection that has never had another, as a player's.
    pub fn get_only_channel(&self) -> Option<&Channel> {
        self.get_channel(0).filter(|_| self.channels.len() == 1)
    }

    pub fn iterate_channels(&self) -> impl Iterator<Item = (ChannelId, &Channel)> {
        (0..).zip(&self.channels).filter_map(|(id, channel)| Some((id, channel.as_ref()?)))
    }

    pub fn insert_channel(&mut self, id: ChannelId, channel: Channel) {
        self.channels.resize_with(self.channels.len().max(id as usize + 1), || None);
        self.channels[id as usize] = Some(channel);
    }

    /// Removes the channel, and ends its messages with `Closed`.
    pub fn close_channel(&mut self, channel: ChannelId, reason: CloseReason) -> Option<Channel> {
        let removed = self.channels.get_mut(channel as usize)?.take()?;
        let keeps_updates =
            !matches!(reason, CloseReason::Requested | CloseReason::Error(Error::SlowConsumer));
        self.blocked.flush_channel(channel, keeps_updates, &mut self.output);
        self.append_message(&ExecutorResponse::Closed { channel, reason: Box::new(reason) });
        Some(removed)
    }

    /// Removes all channels without a `Closed`, and all requests that wait.
    pub fn take_channels(&mut self) -> impl Iterator<Item = (ChannelId, Channel)> + use<> {
        let channels = std::mem::take(&mut self.channels);
        for id in 0..channels.len() as ChannelId {
            self.blocked.flush_channel(id, false, &mut self.output);
        }
        (self.backlog, self.deferred_opens) = (Bytes::new(), Vec::new());
        (0..).zip(channels).filter_map(|(id, channel)| Some((id, channel?)))
    }

    /// For a message that belongs to no open channel.
    pub fn append_message(&mut self, message: &ExecutorResponse<'_>) {
        append_value(&mut self.output, message);
    }

    /// Sends a message under the channel's flow control. Drops it if the channel is closed.
    #[inline(always)]
    pub fn append_on_channel(
        &mut self,
        id: ChannelId,
        cost: u32,
        append_encoding: impl FnOnce(&mut Vec<u8>),
    ) {
        if let Some(Some(Channel { window, .. })) = self.channels.get_mut(id as usize) {
            self.blocked.send_message((id, window), cost, append_encoding, &mut self.output);
        }
    }

    pub fn release_window(&mut self, id: ChannelId, cost: u32) {
        if let Some(Some(Channel { window, .. })) = self.channels.get_mut(id as usize) {
            self.blocked.release_window((id, window), cost, &mut self.output);
        }
    }

    /// Whether the client must read before more of its requests are handled.
    #[inline]
    pub fn is_output_full(&self) -> bool {
        self.output.len() >= PAUSE_OUTPUT_BYTES
    }

    #[inline]
    pub fn find_overflow(&self) -> Option<Overflow> {
        if self.output.len() > MAX_OUTPUT_BYTES && !self.is_disconnecting {
            Some(Overflow::Connection)
        } else if self.blocked.count_bytes() > MAX_BLOCKED_BYTES {
            self.blocked.find_longest().map(Overflow::Channel)
        } else {
            None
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
        self.channels.first().inspect(|channel| prefetch_memory(*channel));
        prefetch_address(self.output.as_ptr().wrapping_add(self.output.len()));
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.output.capacity()
            + self.blocked.count_bytes()
            + self.backlog.len()
            + self.deferred_opens.capacity()
            + self.channels.capacity() * size_of::<Option<Channel>>()
    }
}

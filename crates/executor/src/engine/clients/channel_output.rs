//! Flow control per channel, so that one match's updates cannot delay another's on a connection.
//!
//! Socket buffers hold seconds of updates, so only the client can tell what it has consumed. A
//! channel whose window is exhausted queues its messages here, and the others pass them.

use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::wire::{ChannelId, UPDATE_WINDOW};
use rustc_hash::FxHashMap;

use super::message_kind::MessageKind;
use super::message_queue::MessageQueue;

/// A channel that stays blocked for longer loses its optional messages, which delay its other output.
const MAX_OPTIONAL_DELAY: Duration = Duration::from_secs(1);
/// Its connection then gets none for this long, since each attempt delays it by a whole window.
const OPTIONAL_PAUSE: Duration = Duration::from_secs(60);

/// The cost of the updates that were sent on a channel and not reported as consumed.
#[derive(Clone, Copy, Default)]
pub(in crate::engine) struct Window(u32);

impl Window {
    /// Counts a message, unless it is an update and must wait. One may exceed the window.
    #[inline]
    fn admit_message(&mut self, cost: u32) -> bool {
        let is_admitted = cost == 0 || self.0 < UPDATE_WINDOW;
        self.0 += if is_admitted { cost } else { 0 };
        is_admitted
    }
}

#[derive(Default)]
struct BlockedChannel {
    messages: MessageQueue<MessageKind>,
    has_optional: bool,
    /// That of the first `release_window` after which it had an optional message.
    optional_time: Option<Time>,
}

impl BlockedChannel {
    /// Returns whether it has removed the optional messages, because they have waited too long.
    fn remove_late_optional(&mut self, now: Time) -> bool {
        let is_late =
            self.has_optional && now - *self.optional_time.get_or_insert(now) > MAX_OPTIONAL_DELAY;
        if is_late {
            let mut messages = std::mem::take(self).messages;
            while let Some((kind, encoding)) = messages.pop_if(|_| true) {
                if !kind.is_optional() {
                    self.messages.push_message(kind, |output| output.extend_from_slice(encoding));
                }
            }
        }
        is_late
    }
}

/// The queues of one connection's blocked channels.
#[derive(Default)]
pub(in crate::engine) struct BlockedChannels {
    queues: FxHashMap<ChannelId, BlockedChannel>,
    byte_count: usize,
    pub optional_resume_time: Time,
}

impl BlockedChannels {
    #[inline]
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn find_longest(&self) -> Option<ChannelId> {
        let sizes =
            self.queues.iter().map(|(&channel, queue)| (queue.messages.count_bytes(), channel));
        Some(sizes.max()?.1)
    }

    /// Appends a message to `output`, or to the channel's queue.
    #[inline(always)]
    pub fn send_message(
        &mut self,
        (channel, window): (ChannelId, &mut Window),
        kind: MessageKind,
        append_encoding: impl FnOnce(&mut Vec<u8>),
        output: &mut Vec<u8>,
    ) {
        let is_blocked = self.byte_count > 0 && self.queues.contains_key(&channel);
        if !is_blocked && window.admit_message(kind.get_cost()) {
            return append_encoding(output);
        }
        self.queue_message(channel, kind, append_encoding);
    }

    #[cold]
    fn queue_message(
        &mut self,
        channel: ChannelId,
        kind: MessageKind,
        append: impl FnOnce(&mut Vec<u8>),
    ) {
        let BlockedChannel { messages: queue, has_optional, .. } =
            self.queues.entry(channel).or_default();
        *has_optional |= kind.is_optional();
        self.byte_count -= queue.count_bytes();
        queue.push_message(kind, append);
        self.byte_count += queue.count_bytes();
    }

    /// Frees `cost` of the window, and appends to `output` what then fits.
    pub fn release_window(
        &mut self,
        (channel, window): (ChannelId, &mut Window),
        cost: u32,
        now: Time,
        output: &mut Vec<u8>,
    ) {
        window.0 = window.0.saturating_sub(cost);
        let Some(blocked) = self.queues.get_mut(&channel) else { return };
        self.byte_count -= blocked.messages.count_bytes();
        if blocked.remove_late_optional(now) {
            self.optional_resume_time = now + OPTIONAL_PAUSE;
        }
        let queue = &mut blocked.messages;
        while let Some((_, encoding)) = queue.pop_if(|kind| window.admit_message(kind.get_cost())) {
            output.extend_from_slice(encoding);
        }
        self.byte_count += queue.count_bytes();
        if queue.is_empty() {
            self.queues.remove(&channel);
        }
    }

    /// Appends the whole queue of a channel that is closing to `output`.
    pub fn flush_channel(&mut self, channel: ChannelId, keeps_updates: bool, output: &mut Vec<u8>) {
        let Some(BlockedChannel { messages: mut queue, .. }) = self.queues.remove(&channel) else {
            return;
        };
        self.byte_count -= queue.count_bytes();
        while let Some((kind, encoding)) = queue.pop_if(|_| true) {
            if keeps_updates || !kind.reveals_state() {
                output.extend_from_slice(encoding);
            }
        }
    }
}

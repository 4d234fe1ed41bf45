//! Flow control per channel, so that one match's updates cannot delay another's on a connection.
//!
//! Socket buffers hold seconds of updates, so only the client can tell what it has consumed. A
//! channel whose window is exhausted queues its messages here, and the others pass them.

use leasehold_protocol::wire::{ChannelId, UPDATE_WINDOW};
use rustc_hash::FxHashMap;

use super::connection::MessageKind;
use super::message_queue::MessageQueue;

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

/// The queues of one connection's blocked channels.
#[derive(Default)]
pub(in crate::engine) struct BlockedChannels {
    queues: FxHashMap<ChannelId, MessageQueue<MessageKind>>,
    byte_count: usize,
}

impl BlockedChannels {
    #[inline]
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn find_longest(&self) -> Option<ChannelId> {
        let sizes = self.queues.iter().map(|(&channel, queue)| (queue.count_bytes(), channel));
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
        let queue = self.queues.entry(channel).or_default();
        self.byte_count -= queue.count_bytes();
        queue.push_message(kind, append);
        self.byte_count += queue.count_bytes();
    }

    /// Frees `cost` of the window, and appends to `output` what then fits.
    pub fn release_window(
        &mut self,
        (channel, window): (ChannelId, &mut Window),
        cost: u32,
        output: &mut Vec<u8>,
    ) {
        window.0 = window.0.saturating_sub(cost);
        let Some(queue) = self.queues.get_mut(&channel) else { return };
        self.byte_count -= queue.count_bytes();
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
        let Some(mut queue) = self.queues.remove(&channel) else { return };
        self.byte_count -= queue.count_bytes();
        while let Some((kind, encoding)) = queue.pop_if(|_| true) {
            if keeps_updates || !kind.reveals_state() {
                output.extend_from_slice(encoding);
            }
        }
    }
}

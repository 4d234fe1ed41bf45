//! What one spectator has yet to be sent.
//!
//! A burst arrives faster than any link carries it, so its size says nothing about the spectator. What
//! does not fit the transport's backlog waits by reference, and only a long wait shows a slow reader.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::Time;

/// The limit on a transport's own copy of unsent bytes, beside its snapshots.
pub const MAX_BACKLOG_BYTES: usize = 64 * 1024;
/// The limits on the queue, whose payloads all members of an audience share.
const MAX_QUEUED_BYTES: usize = 4 * 1024 * 1024;
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);
/// A payload counts as at least this, which bounds the queue's length.
const MIN_ENTRY_BYTES: usize = 2048;

/// The sending side of one connection.
pub trait Transport {
    /// Sends what the connection accepts now, and keeps the rest.
    fn send_payload(&mut self, payload: &[u8]);
    fn count_unsent_bytes(&self) -> usize;
    /// Ends the output after the unsent bytes.
    fn start_closing(&mut self);
}

struct Entry {
    time: Time,
    payload: Bytes,
    is_snapshot: bool,
}

pub(crate) struct Outbox<T> {
    pub transport: T,
    /// The part of the transport's backlog that may consist of snapshots.
    snapshot_bytes: usize,
    queue: VecDeque<Entry>,
    queued_bytes: usize,
}

impl<T: Transport> Outbox<T> {
    pub fn new(transport: T) -> Self {
        Self { transport, snapshot_bytes: 0, queue: VecDeque::new(), queued_bytes: 0 }
    }

    #[inline]
    pub fn has_room(&mut self) -> bool {
        let unsent_bytes = self.transport.count_unsent_bytes();
        self.snapshot_bytes = self.snapshot_bytes.min(unsent_bytes);
        unsent_bytes <= self.snapshot_bytes + MAX_BACKLOG_BYTES
    }

    pub fn send_snapshot(&mut self, time: Time, payload: Bytes) {
        let entry = Entry { time, payload, is_snapshot: true };
        if self.queue.is_empty() { self.send_entry(entry) } else { self.push_entry(entry) }
    }

    /// Returns false if the spectator reads too slowly for `payload`.
    #[inline]
    pub fn send_broadcast(&mut self, time: Time, payload: &Bytes) -> bool {
        if self.queue.is_empty() && self.has_room() {
            self.transport.send_payload(payload);
            return true;
        }
        self.push_entry(Entry { time, payload: payload.clone(), is_snapshot: false });
        self.queued_bytes <= MAX_QUEUED_BYTES && time - self.queue[0].time <= MAX_QUEUE_DELAY
    }

    /// Afterwards the queue is empty, or the transport has unsent bytes.
    pub fn send_queued(&mut self) {
        while self.has_room()
            && let Some(entry) = self.queue.pop_front()
        {
            self.queued_bytes -= entry.payload.len().max(MIN_ENTRY_BYTES);
            self.send_entry(entry);
        }
        if self.queue.is_empty() {
            self.discard_queued();
        }
    }

    /// Also frees the queue's memory.
    pub fn discard_queued(&mut self) {
        (self.queue, self.queued_bytes) = (VecDeque::new(), 0);
    }

    fn push_entry(&mut self, entry: Entry) {
        self.queued_bytes += entry.payload.len().max(MIN_ENTRY_BYTES);
        self.queue.push_back(entry);
    }

    fn send_entry(&mut self, Entry { payload, is_snapshot, .. }: Entry) {
        self.transport.send_payload(&payload);
        if is_snapshot {
            self.snapshot_bytes =
                (self.snapshot_bytes + payload.len()).min(self.transport.count_unsent_bytes());
        }
    }
}

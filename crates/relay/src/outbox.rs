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
/// A spectator that has not read a snapshot in this time is too slow, since it retains an old state.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);
/// A spectator whose queue is this old gets no optional message for `OPTIONAL_PAUSE`.
const MAX_OPTIONAL_DELAY: Duration = Duration::from_secs(1);
const OPTIONAL_PAUSE: Duration = Duration::from_secs(60);

/// The sending side of one connection.
pub trait Transport {
    /// Sends what the connection accepts now, and keeps the rest.
    fn send_payload(&mut self, payload: &[u8]);
    /// The same for a payload that other connections get too, so that the rest need not be copied.
    fn send_shared_payload(&mut self, payload: &Bytes) {
        self.send_payload(payload);
    }
    fn count_unsent_bytes(&self) -> usize;
    /// Ends the output after the unsent bytes.
    fn start_closing(&mut self);
}

#[derive(Clone, Copy, PartialEq)]
enum EntryKind {
    Snapshot,
    Broadcast,
    OptionalMessage,
}

struct Entry {
    time: Time,
    payload: Bytes,
    kind: EntryKind,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        self.payload.len().max(MIN_ENTRY_BYTES)
    }
}

pub(crate) struct Outbox<T> {
    pub transport: T,
    /// The part of the transport's backlog that may consist of snapshots, and when it stops doing so.
    snapshot_bytes: usize,
    snapshot_deadline: Time,
    queue: VecDeque<Entry>,
    queued_bytes: usize,
    optional_resume_time: Time,
}

impl<T: Transport> Outbox<T> {
    pub fn new(transport: T) -> Self {
        Self {
            transport,
            snapshot_bytes: 0,
            snapshot_deadline: Time::ZERO,
            queue: VecDeque::new(),
            queued_bytes: 0,
            optional_resume_time: Time::ZERO,
        }
    }

    #[inline]
    pub fn has_room(&mut self) -> bool {
        let unsent_bytes = self.transport.count_unsent_bytes();
        self.snapshot_bytes = self.snapshot_bytes.min(unsent_bytes);
        unsent_bytes <= self.snapshot_bytes + MAX_BACKLOG_BYTES
    }

    pub fn send_snapshot(&mut self, time: Time, payload: Bytes) {
        let entry = Entry { time, payload, kind: EntryKind::Snapshot };
        if self.queue.is_empty() { self.send_entry(entry) } else { self.push_entry(entry) }
    }

    /// Returns false if the spectator reads too slowly for `payload`.
    #[inline]
    pub fn send_broadcast(&mut self, time: Time, payload: &Bytes) -> bool {
        self.send_or_queue(time, payload, EntryKind::Broadcast)
    }

    /// As `send_broadcast`, but a spectator that has recently been behind does not get `payload`.
    pub fn send_optional_message(&mut self, time: Time, payload: &Bytes) -> bool {
        if self.queue.front().is_some_and(|oldest| time - oldest.time >= MAX_OPTIONAL_DELAY) {
            self.optional_resume_time = time + OPTIONAL_PAUSE;
            self.queue.retain(|entry| entry.kind != EntryKind::OptionalMessage);
            self.queued_bytes = self.queue.iter().map(Entry::count_bytes).sum();
        }
        time < self.optional_resume_time
            || self.send_or_queue(time, payload, EntryKind::OptionalMessage)
    }

    #[inline]
    fn send_or_queue(&mut self, time: Time, payload: &Bytes, kind: EntryKind) -> bool {
        if time > self.snapshot_deadline {
            self.snapshot_bytes = 0;
        }
        if self.queue.is_empty() && self.has_room() {
            self.transport.send_shared_payload(payload);
            return true;
        }
        self.push_entry(Entry { time, payload: payload.clone(), kind });
        self.queued_bytes <= MAX_QUEUED_BYTES && time - self.queue[0].time <= MAX_QUEUE_DELAY
    }

    /// Afterwards the queue is empty, or the transport has unsent bytes.
    pub fn send_queued(&mut self) {
        while self.has_room()
            && let Some(entry) = self.queue.pop_front()
        {
            self.queued_bytes -= entry.count_bytes();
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
        self.queued_bytes += entry.count_bytes();
        self.queue.push_back(entry);
    }

    fn send_entry(&mut self, Entry { time, payload, kind }: Entry) {
        self.transport.send_shared_payload(&payload);
        if kind == EntryKind::Snapshot {
            self.snapshot_bytes =
                (self.snapshot_bytes + payload.len()).min(self.transport.count_unsent_bytes());
            self.snapshot_deadline = time + SNAPSHOT_TIMEOUT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps every payload until the test clears it.
    impl Transport for Vec<u8> {
        fn send_payload(&mut self, payload: &[u8]) {
            self.extend(payload);
        }

        fn count_unsent_bytes(&self) -> usize {
            self.len()
        }

        fn start_closing(&mut self) {}
    }

    fn get_time(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn spectator_that_does_not_read_its_snapshot_is_too_slow() {
        let (mut outbox, heartbeat) = (Outbox::new(Vec::new()), Bytes::from("h"));
        outbox.send_snapshot(Time::ZERO, vec![0; 4 * MAX_BACKLOG_BYTES].into());
        let slow_time = (0..100).find(|&it| !outbox.send_broadcast(get_time(it), &heartbeat));
        assert_eq!(slow_time, Some(65));
    }

    #[test]
    fn spectator_that_was_a_second_behind_gets_no_optional_message_for_a_minute() {
        let (mut outbox, [message, update]) =
            (Outbox::new(Vec::new()), ["m", "u"].map(Bytes::from));
        outbox.send_broadcast(Time::ZERO, &vec![0; MAX_BACKLOG_BYTES + 1].into());
        assert!(outbox.send_optional_message(Time::ZERO, &message));
        assert!(outbox.send_broadcast(Time::ZERO, &update));
        assert!(outbox.send_optional_message(get_time(1), &message));
        outbox.transport.clear();
        outbox.send_queued();
        for seconds in [60, 61] {
            assert!(outbox.send_optional_message(get_time(seconds), &message));
        }
        assert_eq!(outbox.transport, b"um");
    }
}

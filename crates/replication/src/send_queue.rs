//! The messages to send on one connection.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use leasehold_consensus::{Body, LogIndex, Message, Term};
use leasehold_net::write_frame;
use leasehold_protocol::wire::append_value;
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::files::lock;

/// Queued messages join one frame until it has this size.
const FRAME_BATCH_BYTES: usize = 64 << 10;
const QUEUE_LENGTH: usize = 2048;
/// Clients determine the number of forwarded messages, so those leave room for the others.
const FORWARDED_QUEUE_LENGTH: usize = QUEUE_LENGTH / 2;
/// An append is dropped behind this many messages, because Raft repeats it anyway. For one with
/// entries only its own kind counts, because its loss makes the peer reject all later ones.
const APPEND_QUEUE_LENGTH: usize = 64;
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);

/// The leader's term, and the index of an append's first entry.
type AppendKey = (Term, LogIndex);

fn find_append_key(message: &Message) -> Option<AppendKey> {
    let Body::Raft(message) = &message.body else { return None };
    Some((message.term, message.entries.first()?.position.index))
}

#[derive(Clone)]
pub(crate) struct Queue {
    sender: mpsc::Sender<Message>,
    /// The appends that are queued or being written.
    unsent_appends: Arc<Mutex<BTreeSet<AppendKey>>>,
}

pub(crate) struct QueueReceiver {
    receiver: mpsc::Receiver<Message>,
    unsent_appends: Arc<Mutex<BTreeSet<AppendKey>>>,
}

pub(crate) fn create_queue() -> (Queue, QueueReceiver) {
    let ((sender, receiver), unsent_appends) = (mpsc::channel(QUEUE_LENGTH), Arc::default());
    (
        Queue { sender, unsent_appends: Arc::clone(&unsent_appends) },
        QueueReceiver { receiver, unsent_appends },
    )
}

impl PartialEq for Queue {
    fn eq(&self, other: &Self) -> bool {
        self.sender.same_channel(&other.sender)
    }
}

impl Queue {
    /// Drops the repetition of an unsent append. On a slow link, such copies would accumulate
    /// faster than they leave, and delay the next entries without limit.
    pub(crate) fn push_message(&self, message: Message) {
        let append_key = find_append_key(&message);
        let queued_count = match append_key {
            Some(_) => lock(&self.unsent_appends).len(),
            None => QUEUE_LENGTH - self.sender.capacity(),
        };
        if (!message.is_append() || queued_count < APPEND_QUEUE_LENGTH)
            && (!message.is_forwarded() || queued_count < FORWARDED_QUEUE_LENGTH)
            && let Ok(permit) = self.sender.try_reserve()
            && append_key.is_none_or(|key| lock(&self.unsent_appends).insert(key))
        {
            permit.send(message);
        }
    }
}

impl QueueReceiver {
    /// An empty frame is a keepalive. `limits_segments` is the flag of `Stream::set_segment_limit`.
    pub(crate) async fn send_messages(
        mut self,
        writer: &mut (impl AsyncWrite + Unpin),
        limits_segments: &AtomicBool,
    ) -> io::Result<Infallible> {
        let (mut frame, mut append_keys) = (Vec::new(), Vec::new());
        loop {
            frame.clear();
            let mut needs_small_packets = false;
            let mut next = timeout(KEEPALIVE_INTERVAL, self.receiver.recv()).await.ok().flatten();
            while let Some(message) = next {
                append_value(&mut frame, &message);
                needs_small_packets |= message.needs_small_packets();
                append_keys.extend(find_append_key(&message));
                next = (frame.len() < FRAME_BATCH_BYTES)
                    .then(|| self.receiver.try_recv().ok())
                    .flatten();
            }
            limits_segments.store(needs_small_packets, Ordering::Relaxed);
            write_frame(writer, &frame).await?;
            for key in append_keys.drain(..) {
                lock(&self.unsent_appends).remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use leasehold_consensus::{Entry, LogPosition, RaftKind, RaftMessage};
    use leasehold_net::FrameReader;
    use leasehold_protocol::wire::decode_value;

    use super::*;

    fn create_append(index: LogIndex) -> Message {
        let entry = Entry {
            position: LogPosition { term: 1, index },
            data: vec![0; FRAME_BATCH_BYTES].into(),
        };
        let body = Body::Raft(RaftMessage {
            kind: RaftKind::Append,
            sequence: 0,
            term: 1,
            log_term: 1,
            index: index - 1,
            commit_index: 0,
            commit_term: 0,
            is_rejection: false,
            rejection_hint: 0,
            is_transfer: false,
            entries: vec![entry],
        });
        Message { sender_process: 1, receiver_process: None, body }
    }

    #[tokio::test]
    async fn repeats_an_append_only_after_it_has_been_written() {
        let ((queue, receiver), (mut output, input)) = (create_queue(), tokio::io::duplex(1024));
        tokio::spawn(
            async move { receiver.send_messages(&mut output, &AtomicBool::default()).await },
        );
        let mut reader = FrameReader::new(input, 2 * FRAME_BATCH_BYTES);
        for (indexes, expected_indexes) in [([1, 1, 2], [1, 2]), ([1, 1, 3], [1, 3])] {
            indexes.into_iter().for_each(|index| queue.push_message(create_append(index)));
            for expected_index in expected_indexes {
                let frame = reader.read_frame().await.unwrap().unwrap();
                assert_eq!(
                    find_append_key(&decode_value(&frame).unwrap()),
                    Some((1, expected_index))
                );
            }
        }
    }
}

//! Delivers a follower's forwarded commits to the leader once and in order (go-back-N).
//!
//! An executor relies on its connection to lose nothing, but a reset between two nodes loses
//! messages silently. The follower therefore keeps each payload until the leader acknowledges it.
//! It repeats payloads only after the leader has reported a gap, so a slow link carries no copies.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::{NodeIndex, Time};
use serde::{Deserialize, Serialize};

use crate::Requester;

/// Many probes fit into the 1.6 s for which an executor awaits a confirmation.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without an acknowledged payload, the executors have chosen other routes.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// These and one retransmission fit into the transport's queue of forwarded messages.
const MAX_IN_FLIGHT_COUNT: usize = 512;
/// The executors' flow control normally keeps far less pending.
const MAX_PENDING_BYTES: usize = 64 * 1024 * 1024;

#[derive(Serialize, Deserialize)]
pub(crate) struct Segment {
    stream_id: u64,
    /// The number of retransmissions so far.
    round: u64,
    /// The sender no longer has the payloads before this one.
    first_sequence: u64,
    sequence: u64,
    /// `None` is a probe, which reveals the loss of the last segments or of their acknowledgement.
    payload: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Acknowledgement {
    stream_id: u64,
    next_sequence: u64,
    /// The `round` of a segment that arrived after a gap.
    gap_round: Option<u64>,
}

struct PendingPayload {
    payload: Bytes,
    /// The request that the acknowledgement confirms.
    requester: Option<Requester>,
}

impl PendingPayload {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.payload.len()
    }
}

/// The follower's side. The stream continues with each new leader.
#[derive(Default)]
pub(crate) struct StreamSender {
    /// The time of the first payload, which differs after a restart.
    stream_id: Option<u64>,
    round: u64,
    /// That of the first element of `pending`.
    first_sequence: u64,
    pending: VecDeque<PendingPayload>,
    pending_bytes: usize,
    /// The elements of `pending` that have been sent in this round.
    sent_count: usize,
    progress_time: Time,
    probe_at: Time,
}

impl StreamSender {
    /// Drops `payload` beyond `MAX_PENDING_BYTES`. The executor repeats its commit.
    pub fn push_payload(&mut self, now: Time, payload: Bytes, requester: Option<Requester>) {
        self.stream_id.get_or_insert(now.as_nanos());
        if self.pending.is_empty() {
            self.record_progress(now);
        }
        if self.pending_bytes < MAX_PENDING_BYTES {
            let pending = PendingPayload { payload, requester };
            self.pending_bytes += pending.count_bytes();
            self.pending.push_back(pending);
        }
    }

    pub fn poll_segment(&mut self) -> Option<Segment> {
        let next = self.pending.get(self.sent_count);
        let payload = next.filter(|_| self.sent_count < MAX_IN_FLIGHT_COUNT)?.payload.clone();
        let segment = self.create_segment(Some(payload));
        self.sent_count += 1;
        segment
    }

    /// Returns the requests that the leader has now received, in order.
    pub fn handle_acknowledgement(
        &mut self,
        now: Time,
        Acknowledgement { stream_id, next_sequence, gap_round }: Acknowledgement,
    ) -> Vec<Requester> {
        if self.stream_id != Some(stream_id) {
            return Vec::new();
        }
        // Each segment behind a gap reports it, and only the first report starts a round.
        if gap_round == Some(self.round) {
            (self.round, self.sent_count) = (self.round + 1, 0);
        }
        let count = next_sequence.saturating_sub(self.first_sequence) as usize;
        if count > 0 {
            self.record_progress(now);
        }
        self.remove_payloads(count.min(self.pending.len()))
    }

    pub fn get_deadline(&self) -> Option<Time> {
        (!self.pending.is_empty()).then_some(self.probe_at)
    }

    /// Returns a probe, if one is due.
    pub fn handle_timeout(&mut self, now: Time) -> Option<Segment> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        if now >= self.progress_time + STALL_TIMEOUT {
            self.remove_payloads(self.pending.len());
            return None;
        }
        self.probe_at = now + PROBE_INTERVAL;
        self.create_segment(None)
    }

    fn record_progress(&mut self, now: Time) {
        (self.progress_time, self.probe_at) = (now, now + PROBE_INTERVAL);
    }

    fn remove_payloads(&mut self, count: usize) -> Vec<Requester> {
        self.first_sequence += count as u64;
        self.sent_count = self.sent_count.saturating_sub(count);
        (self.pending.drain(..count))
            .inspect(|pending| self.pending_bytes -= pending.count_bytes())
            .filter_map(|pending| pending.requester)
            .collect()
    }

    fn create_segment(&self, payload: Option<Bytes>) -> Option<Segment> {
        let &Self { round, first_sequence, .. } = self;
        let sequence = first_sequence + self.sent_count as u64;
        Some(Segment { stream_id: self.stream_id?, round, first_sequence, sequence, payload })
    }
}

/// The leader's side.
#[derive(Default)]
pub(crate) struct StreamReceiver {
    /// Each follower's `stream_id`, and the sequence number that is expected next.
    positions: BTreeMap<NodeIndex, (u64, u64)>,
}

impl StreamReceiver {
    /// Returns the answer, and the segment's payload if it is the next one.
    pub fn receive_segment(
        &mut self,
        from: NodeIndex,
        Segment { stream_id, round, first_sequence, sequence, payload }: Segment,
    ) -> (Acknowledgement, Option<Bytes>) {
        let position = self.positions.get(&from).filter(|position| position.0 == stream_id);
        let expected_sequence = position.map_or(0, |position| position.1).max(first_sequence);
        let payload = payload.filter(|_| sequence == expected_sequence);
        let next_sequence = expected_sequence.saturating_add(u64::from(payload.is_some()));
        self.positions.insert(from, (stream_id, next_sequence));
        let gap_round = (sequence > expected_sequence).then_some(round);
        (Acknowledgement { stream_id, next_sequence, gap_round }, payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_TIME: Time = Time::from_nanos(1);

    fn push_payloads(sender: &mut StreamSender, now: Time, requests: std::ops::Range<u64>) {
        for request in requests {
            let requester = Some(Requester { connection: 0, request });
            sender.push_payload(now, request.to_le_bytes().to_vec().into(), requester);
        }
    }

    /// Delivers all segments and their answers. Returns the requests that arrived.
    fn deliver_segments(sender: &mut StreamSender, receiver: &mut StreamReceiver) -> Vec<u64> {
        let mut requests = Vec::new();
        while let Some(segment) = sender.poll_segment() {
            let (acknowledgement, payload) = receiver.receive_segment(1, segment);
            requests.extend(payload.map(|it| u64::from_le_bytes(it[..].try_into().unwrap())));
            sender.handle_acknowledgement(START_TIME, acknowledgement);
        }
        requests
    }

    #[test]
    fn limits_the_segments_in_flight_and_repeats_them_once_per_gap() {
        let (mut sender, mut receiver) = (StreamSender::default(), StreamReceiver::default());
        push_payloads(&mut sender, START_TIME, 0..2000);
        let segments: Vec<_> = std::iter::from_fn(|| sender.poll_segment()).collect();
        assert_eq!(segments.len(), MAX_IN_FLIGHT_COUNT);
        let mut repeated = Vec::new();
        for segment in segments.into_iter().skip(1) {
            sender.handle_acknowledgement(START_TIME, receiver.receive_segment(1, segment).0);
            repeated.extend(std::iter::from_fn(|| sender.poll_segment()));
        }
        assert_eq!(repeated.len(), MAX_IN_FLIGHT_COUNT);
        for segment in repeated {
            sender.handle_acknowledgement(START_TIME, receiver.receive_segment(1, segment).0);
        }
        let expected = Vec::from_iter(MAX_IN_FLIGHT_COUNT as u64..2000);
        assert_eq!(deliver_segments(&mut sender, &mut receiver), expected);
        assert_eq!((sender.get_deadline(), sender.pending_bytes), (None, 0));
    }

    #[test]
    fn continues_after_a_restart_of_either_side() {
        let (mut sender, mut receiver) = (StreamSender::default(), StreamReceiver::default());
        push_payloads(&mut sender, START_TIME, 0..3);
        assert_eq!(deliver_segments(&mut sender, &mut receiver), [0, 1, 2]);
        receiver = StreamReceiver::default();
        push_payloads(&mut sender, START_TIME, 3..5);
        assert_eq!(deliver_segments(&mut sender, &mut receiver), [3, 4]);
        let stale = receiver.receive_segment(1, sender.create_segment(None).unwrap()).0;
        sender = StreamSender::default();
        push_payloads(&mut sender, START_TIME + PROBE_INTERVAL, 5..7);
        assert_eq!(sender.handle_acknowledgement(START_TIME, stale), []);
        assert_eq!(deliver_segments(&mut sender, &mut receiver), [5, 6]);
    }

    #[test]
    fn bounds_what_it_keeps_for_an_unreachable_leader() {
        let (mut sender, mut receiver) = (StreamSender::default(), StreamReceiver::default());
        let payload = Bytes::from(vec![0; MAX_PENDING_BYTES / 64]);
        (0..100).for_each(|_| sender.push_payload(START_TIME, payload.clone(), None));
        assert_eq!(std::iter::from_fn(|| sender.poll_segment()).count(), 64);
        let mut now = START_TIME;
        while let Some(deadline) = sender.get_deadline() {
            now = deadline;
            sender.handle_timeout(now);
        }
        assert_eq!(now, START_TIME + STALL_TIMEOUT);
        push_payloads(&mut sender, now, 0..2);
        assert_eq!(deliver_segments(&mut sender, &mut receiver), [0, 1]);
    }
}

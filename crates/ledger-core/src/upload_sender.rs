//! Sends uploads to one other voter, within a window, and continues each at the offset that it answers.
//!
//! A reset between two nodes loses messages silently, and the others arrive in order. So an answer
//! also shows that all earlier unanswered transfers are lost, and a slow link carries no copies.
//! What the window holds back can still be dropped when its executor chooses another route.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::wire::{LedgerResponse, RequestId, UploadHeader, UploadPart};
use leasehold_protocol::{LeaseId, Time, TransactionId};
use serde::{Deserialize, Serialize};

use crate::upload_store::UploadStore;
use crate::{ConnectionId, Output};

/// Many probes fit into the 1.6 s for which an executor awaits a confirmation.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without an answer, the path may be dropping large packets.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The uploads are discarded once no part has been answered for this long. Their executors have
/// chosen other routes by then, and a whole part passes in this time at 20 kbit/s.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(15);
const SMALL_PACKET_TIME: Duration = Duration::from_secs(60);
const MAX_PART_BYTES: u32 = 32 * 1024;
/// The window is this, plus `WINDOW_BYTES_PER_S` for one round trip. It is what a link that
/// suddenly slows must carry before anything newer.
const MIN_WINDOW_BYTES: usize = 2 * MAX_PART_BYTES as usize;
/// Three times the ledger's default budget, because a block's commits arrive in a burst.
const WINDOW_BYTES_PER_S: f64 = 24e6;
/// These and one repetition fit into the transport's queue of forwarded messages.
const MAX_IN_FLIGHT_COUNT: usize = 512;
/// Per connection. An executor's flow control keeps at most half of the bytes pending.
const MAX_QUEUED_BYTES: usize = 8 * 1024 * 1024;
const MAX_QUEUED_COUNT: usize = 4096;

/// The sender has verified the whole upload, and the receiver should submit it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CommitRequest {
    pub request: RequestId,
    pub is_renewal: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub sequence: u64,
    /// `None` is a probe, which reveals the loss of the last transfers or of their answers.
    pub content: Option<(LeaseId, UploadPart, Option<CommitRequest>)>,
}

/// Sequences repeat after a restart, so an answer also says what it confirms. One to an earlier
/// process then matches only a part of the same transaction, for which it is still true.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartTag {
    id_prefix: [u8; 8],
    has_commit: bool,
}

impl PartTag {
    pub fn new(id: TransactionId, has_commit: bool) -> Self {
        Self { id_prefix: *id.0.first_chunk().expect("an ID has 32 bytes"), has_commit }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TransferAnswer {
    pub sequence: u64,
    /// `None` answers a probe.
    pub tag: Option<PartTag>,
    /// The number of bytes of the part's upload that have arrived.
    pub offset: u32,
}

struct Upload {
    header: UploadHeader,
    /// The receiver is assumed to have the bytes before the range's start.
    unconfirmed: Range<u32>,
    next_offset: u32,
    commit: Option<(CommitRequest, Bytes)>,
    is_commit_sent: bool,
    /// Earlier transfers precede the last rewind, so their answers are ignored.
    min_sequence: u64,
}

impl Upload {
    fn has_unsent_part(&self) -> bool {
        self.next_offset < self.unconfirmed.end || (self.commit.is_some() && !self.is_commit_sent)
    }

    fn rewind(&mut self, min_sequence: u64) {
        (self.next_offset, self.is_commit_sent) = (self.unconfirmed.start, false);
        self.min_sequence = min_sequence;
    }
}

/// A response that waits until the receiver has what preceded it.
struct Confirmation {
    response: LedgerResponse,
    /// The upload that was last extended, and its end at that time.
    awaited: Option<(TransactionId, u32)>,
}

/// What one executor's connection has pending.
struct Queue {
    lease: LeaseId,
    uploads: VecDeque<Upload>,
    confirmations: VecDeque<Confirmation>,
    last_extended: Option<(TransactionId, u32)>,
}

impl Queue {
    fn find_index(&self, id: TransactionId) -> Option<usize> {
        self.uploads.iter().position(|upload| upload.header.id == id)
    }

    fn is_confirmed(&self, (id, end_offset): (TransactionId, u32)) -> bool {
        // A whole upload ends only with the answer to its `CommitRequest`.
        self.find_index(id).map(|index| &self.uploads[index]).is_none_or(|upload| {
            end_offset <= upload.unconfirmed.start && end_offset < upload.header.byte_count
        })
    }
}

struct SentPart {
    sequence: u64,
    connection: ConnectionId,
    id: TransactionId,
    range: Range<u32>,
    has_commit: bool,
    send_time: Time,
}

#[derive(Default)]
pub(crate) struct UploadSender {
    queues: BTreeMap<ConnectionId, Queue>,
    /// The connections take turns of one part.
    last_connection: ConnectionId,
    next_sequence: u64,
    in_flight: VecDeque<SentPart>,
    in_flight_bytes: usize,
    /// The last probe that left with nothing in flight. Only its delay may raise `round_trip`.
    idle_probe: Option<(u64, Time)>,
    round_trip: Duration,
    probe_at: Time,
    answer_time: Time,
    small_packets_until: Time,
    /// Set while uploads wait for an answer.
    discard_at: Option<Time>,
}

impl UploadSender {
    /// Sends `range`, and whatever the receiver lacks before it. The bytes are those of `commit`, or
    /// else those in the store. Beyond the limits the upload is dropped, and its executor repeats it.
    pub fn push_upload(
        &mut self,
        (connection, lease): (ConnectionId, LeaseId),
        header: UploadHeader,
        range: Range<u32>,
        commit: Option<(CommitRequest, Bytes)>,
    ) {
        self.discard_at = self.get_discard_deadline();
        let queue = self.queues.entry(connection).or_insert_with(|| Queue {
            lease,
            uploads: VecDeque::new(),
            confirmations: VecDeque::new(),
            last_extended: None,
        });
        let count_bytes = |upload: &Upload| upload.header.byte_count as usize;
        if let Some(index) = queue.find_index(header.id) {
            let upload = &mut queue.uploads[index];
            upload.unconfirmed.end = upload.unconfirmed.end.max(range.end);
            upload.commit = upload.commit.take().or(commit);
        } else if queue.uploads.len() < MAX_QUEUED_COUNT
            && queue.uploads.iter().map(count_bytes).sum::<usize>() < MAX_QUEUED_BYTES
            && (!range.is_empty() || commit.is_some())
        {
            queue.uploads.push_back(Upload {
                header,
                unconfirmed: range.clone(),
                next_offset: range.start,
                commit,
                is_commit_sent: false,
                min_sequence: self.next_sequence,
            });
        }
        queue.last_extended = Some((header.id, range.end));
    }

    /// Emits `response` once the receiver has what `connection` has pushed, in the order of the calls.
    pub fn push_confirmation(
        &mut self,
        connection: ConnectionId,
        response: LedgerResponse,
        outputs: &mut VecDeque<Output>,
    ) {
        let Some(queue) = self.queues.get_mut(&connection) else {
            return outputs.push_back(Output::Respond { connection, response });
        };
        if queue.confirmations.len() < MAX_QUEUED_COUNT {
            queue.confirmations.push_back(Confirmation { response, awaited: queue.last_extended });
        }
        self.emit_confirmations(connection, outputs);
    }

    fn emit_confirmations(&mut self, connection: ConnectionId, outputs: &mut VecDeque<Output>) {
        let Some(queue) = self.queues.get_mut(&connection) else { return };
        while let Some(first) = queue.confirmations.front()
            && first.awaited.is_none_or(|awaited| queue.is_confirmed(awaited))
            && let Some(Confirmation { response, .. }) = queue.confirmations.pop_front()
        {
            outputs.push_back(Output::Respond { connection, response });
        }
        if queue.uploads.is_empty() {
            self.queues.remove(&connection);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.queues.remove(&connection);
    }

    /// Emits the confirmations that waited for the removed uploads.
    pub fn remove_uploads(
        &mut self,
        outputs: &mut VecDeque<Output>,
        is_removed: impl Fn(LeaseId, &UploadHeader) -> bool,
    ) {
        for Queue { lease, uploads, .. } in self.queues.values_mut() {
            uploads.retain(|upload| !is_removed(*lease, &upload.header));
        }
        for connection in Vec::from_iter(self.queues.keys().copied()) {
            self.emit_confirmations(connection, outputs);
        }
    }

    /// Without a receiver, the executors' transfers are complete on this node. The uploads remain.
    pub fn release_confirmations(&mut self, outputs: &mut VecDeque<Output>) {
        for (&connection, queue) in &mut self.queues {
            let responses = queue.confirmations.drain(..).map(|waiting| waiting.response);
            outputs.extend(responses.map(|response| Output::Respond { connection, response }));
        }
    }

    /// Continues the uploads with another receiver.
    pub fn reset_receiver(&mut self) {
        let (mut queues, next_sequence) = (std::mem::take(&mut self.queues), self.next_sequence);
        let uploads = queues.values_mut().flat_map(|queue| &mut queue.uploads);
        uploads.for_each(|upload| upload.rewind(next_sequence));
        *self = Self { queues, next_sequence, discard_at: self.discard_at, ..Self::default() };
    }

    /// Follows each push. Drops the confirmations too, because their uploads have not arrived.
    pub fn discard_expired(&mut self, now: Time) {
        if now >= *self.discard_at.get_or_insert(now + DISCARD_TIMEOUT) {
            self.queues.clear();
        }
        self.discard_at.take_if(|_| self.queues.is_empty());
    }

    pub fn get_discard_deadline(&self) -> Option<Time> {
        self.discard_at.filter(|_| !self.queues.is_empty())
    }

    pub fn start_small_packets(&mut self, now: Time) {
        self.small_packets_until = now + SMALL_PACKET_TIME;
    }

    pub fn needs_small_packets(&self, now: Time) -> bool {
        now < self.small_packets_until
    }

    /// Returns when `poll_transfer` has a probe.
    pub fn get_deadline(&self) -> Option<Time> {
        (!self.queues.is_empty()).then_some(self.probe_at)
    }

    pub fn poll_transfer(
        &mut self,
        now: Time,
        store: &UploadStore,
        outputs: &mut VecDeque<Output>,
    ) -> Option<Transfer> {
        let sequence = self.next_sequence;
        let content = if self.get_deadline()? <= now {
            self.record_probe(now);
            None
        } else {
            Some(self.take_part(now, store, outputs)?)
        };
        self.next_sequence += 1;
        Some(Transfer { sequence, content })
    }

    fn record_probe(&mut self, now: Time) {
        self.probe_at = now + PROBE_INTERVAL;
        match self.in_flight.front() {
            None => self.idle_probe = Some((self.next_sequence, now)),
            Some(oldest) if now >= oldest.send_time.max(self.answer_time) + ANSWER_TIMEOUT => {
                self.start_small_packets(now);
            }
            Some(_) => {}
        }
    }

    fn take_part(
        &mut self,
        now: Time,
        store: &UploadStore,
        outputs: &mut VecDeque<Output>,
    ) -> Option<(LeaseId, UploadPart, Option<CommitRequest>)> {
        let window_bytes =
            MIN_WINDOW_BYTES + (self.round_trip.as_secs_f64() * WINDOW_BYTES_PER_S) as usize;
        while self.in_flight_bytes < window_bytes && self.in_flight.len() < MAX_IN_FLIGHT_COUNT {
            let first_connection = self.last_connection + 1;
            let (connection, index) = (self.queues.range(first_connection..))
                .chain(self.queues.range(..first_connection))
                .find_map(|(&connection, queue)| {
                    Some((connection, queue.uploads.iter().position(Upload::has_unsent_part)?))
                })?;
            self.last_connection = connection;
            let Queue { lease, uploads, .. } = self.queues.get_mut(&connection)?;
            let (lease, upload) = (*lease, &mut uploads[index]);
            let (header, offset) = (upload.header, upload.next_offset);
            let range = offset..upload.unconfirmed.end.min(offset + MAX_PART_BYTES);
            let bytes = match &upload.commit {
                Some((_, encoding)) => Some(encoding.slice(offset as usize..range.end as usize)),
                None => store.read_bytes(lease, &header, range.clone()),
            };
            // The executor's next part finds the gap of an evicted upload.
            let Some(bytes) = bytes else {
                uploads.remove(index);
                self.emit_confirmations(connection, outputs);
                continue;
            };
            let part = UploadPart { header, offset, bytes };
            let commit = upload.commit.as_ref().filter(|_| part.is_last()).map(|commit| commit.0);
            (upload.next_offset, upload.is_commit_sent) = (range.end, commit.is_some());
            self.in_flight_bytes += range.len();
            self.in_flight.push_back(SentPart {
                sequence: self.next_sequence,
                connection,
                id: header.id,
                range,
                has_commit: commit.is_some(),
                send_time: now,
            });
            return Some((lease, part, commit));
        }
        None
    }

    pub fn handle_answer(
        &mut self,
        now: Time,
        TransferAnswer { sequence, tag, offset }: TransferAnswer,
        outputs: &mut VecDeque<Output>,
    ) {
        let count = self.in_flight.partition_point(|part| part.sequence <= sequence);
        let answered = self.in_flight.range(..count).next_back();
        let expected_tag = (answered.filter(|part| part.sequence == sequence))
            .map(|part| PartTag::new(part.id, part.has_commit));
        // It is a duplicate, or answers an earlier process.
        if sequence >= self.next_sequence || tag != expected_tag {
            return;
        }
        self.discard_at.take_if(|_| tag.is_some());
        (self.answer_time, self.probe_at) = (now, now + PROBE_INTERVAL);
        if let Some((_, send_time)) = self.idle_probe.take_if(|probe| probe.0 == sequence) {
            self.round_trip = now - send_time;
        }
        // The answered part goes first, because its offset may cover the unanswered ones.
        for part in Vec::from_iter(self.in_flight.drain(..count)).into_iter().rev() {
            self.in_flight_bytes -= part.range.len();
            let is_answered = part.sequence == sequence;
            if is_answered {
                self.round_trip = self.round_trip.min(now - part.send_time);
            }
            self.resolve_part(&part, is_answered.then_some(offset));
            self.emit_confirmations(part.connection, outputs);
        }
    }

    /// `received_offset` is `None` if the part or its answer was lost.
    fn resolve_part(&mut self, part: &SentPart, received_offset: Option<u32>) {
        let Some(queue) = self.queues.get_mut(&part.connection) else { return };
        let index = queue.find_index(part.id);
        let Some(index) = index.filter(|&index| part.sequence >= queue.uploads[index].min_sequence)
        else {
            return;
        };
        let upload = &mut queue.uploads[index];
        if let Some(offset) = received_offset {
            upload.unconfirmed.start = offset.min(upload.unconfirmed.end);
            upload.next_offset = upload.next_offset.max(upload.unconfirmed.start);
        }
        if upload.unconfirmed.start < part.range.end
            || (part.has_commit && received_offset.is_none())
        {
            upload.rewind(self.next_sequence);
        } else if part.has_commit || (upload.commit.is_none() && upload.unconfirmed.is_empty()) {
            queue.uploads.remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::Height;

    use super::*;

    const CONNECTION: ConnectionId = 1;

    /// Pushes a whole commit of `byte_count` bytes and its confirmation for each of `requests`.
    fn push_commits(sender: &mut UploadSender, requests: Range<RequestId>, byte_count: usize) {
        let (encoding, byte_count) = (Bytes::from(vec![0; byte_count]), byte_count as u32);
        for request in requests {
            let mut id = TransactionId([0; 32]);
            id.0[..8].copy_from_slice(&request.to_le_bytes());
            let header = UploadHeader { id, byte_count, valid_until_height: Height(100) };
            let commit = Some((CommitRequest { request, is_renewal: false }, encoding.clone()));
            sender.push_upload((CONNECTION, LeaseId(1)), header, 0..byte_count, commit);
            let response = LedgerResponse::Received { id: request };
            sender.push_confirmation(CONNECTION, response, &mut VecDeque::new());
        }
    }

    /// Leaves out probes.
    fn poll_parts(sender: &mut UploadSender, now: Time) -> Vec<Transfer> {
        let store = UploadStore::default();
        let transfers =
            std::iter::from_fn(|| sender.poll_transfer(now, &store, &mut VecDeque::new()));
        transfers.filter(|transfer| transfer.content.is_some()).collect()
    }

    /// Answers as a receiver that has all bytes up to the part's end. Returns the completed request.
    fn answer_part(sender: &mut UploadSender, now: Time, transfer: &Transfer) -> Option<RequestId> {
        let (_, part, commit) = transfer.content.as_ref().unwrap();
        let tag = Some(PartTag::new(part.header.id, commit.is_some()));
        let answer =
            TransferAnswer { sequence: transfer.sequence, tag, offset: part.get_end_offset() };
        sender.handle_answer(now, answer, &mut VecDeque::new());
        commit.map(|commit| commit.request)
    }

    /// Answers `transfers` and all that follow. Returns the completed requests.
    fn deliver_parts(
        sender: &mut UploadSender,
        now: Time,
        transfers: Vec<Transfer>,
    ) -> Vec<RequestId> {
        let (mut transfers, mut requests) = (VecDeque::from(transfers), Vec::new());
        while let Some(transfer) = transfers.pop_front() {
            requests.extend(answer_part(sender, now, &transfer));
            transfers.extend(poll_parts(sender, now));
            assert!(transfers.len() <= MAX_IN_FLIGHT_COUNT, "{} in flight", transfers.len());
        }
        requests
    }

    #[test]
    fn limits_the_parts_in_flight_and_repeats_only_the_lost_one() {
        let (mut sender, now) = (UploadSender::default(), Time::ZERO);
        push_commits(&mut sender, 0..2000, 8);
        let mut transfers = poll_parts(&mut sender, now);
        assert_eq!(transfers.len(), MAX_IN_FLIGHT_COUNT);
        transfers.remove(0);
        let in_flight_count = MAX_IN_FLIGHT_COUNT as RequestId;
        let expected = Vec::from_iter((1..in_flight_count).chain([0]).chain(in_flight_count..2000));
        assert_eq!(deliver_parts(&mut sender, now, transfers), expected);
        assert_eq!((sender.get_deadline(), sender.in_flight_bytes), (None, 0));
    }

    #[test]
    fn bounds_what_it_keeps_for_an_unreachable_leader() {
        for (byte_count, max_count) in [(MAX_QUEUED_BYTES / 64, 64), (8, MAX_QUEUED_COUNT)] {
            let (mut sender, mut now) = (UploadSender::default(), Time::ZERO);
            push_commits(&mut sender, 0..MAX_QUEUED_COUNT as RequestId + 100, byte_count);
            let transfers = poll_parts(&mut sender, now);
            assert_eq!(
                transfers.len(),
                MAX_IN_FLIGHT_COUNT
                    .min(MIN_WINDOW_BYTES.div_ceil(byte_count.min(MAX_PART_BYTES as usize)))
            );
            for _ in 0..600 {
                now = sender.get_deadline().unwrap();
                assert_eq!(poll_parts(&mut sender, now).len(), 0);
            }
            let queue = &sender.queues[&CONNECTION];
            assert_eq!(
                (queue.uploads.len(), queue.confirmations.len(), sender.in_flight.len()),
                (max_count, MAX_QUEUED_COUNT, transfers.len())
            );
            sender.remove_connection(CONNECTION);
            assert_eq!((sender.queues.len(), sender.get_deadline()), (0, None));

            deliver_parts(&mut sender, now, transfers);
            push_commits(&mut sender, 0..2, 8);
            let transfers = poll_parts(&mut sender, now);
            assert_eq!(deliver_parts(&mut sender, now, transfers), [0, 1]);
        }
    }
}

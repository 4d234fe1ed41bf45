//! The bytes of one stream on their way to a standby or a candidate.

use std::collections::VecDeque;

use leasehold_protocol::wire::{MemberIndex, StreamRecord, append_frame, append_value};

/// Never reused by one engine.
pub type StreamId = u64;

/// The most stream bytes in one payload. Only whole payloads are acknowledged, so larger ones would
/// make a slow link look fast for a moment.
const PAYLOAD_BYTES: usize = 32 * 1024;
/// An empty buffer keeps this capacity.
const RETAINED_BYTES: usize = 256 * 1024;

pub(in crate::engine) struct StreamBuffer {
    pub id: StreamId,
    /// The receiver has the state of the members below this index, so it needs their entries.
    pub copied_count: MemberIndex,
    /// The end of the last record with a new program, until the receiver has compiled all.
    pub compiling_position: Option<u64>,
    /// Once false, the stream takes no record, so it confirms no further batch.
    is_open: bool,
    /// The bytes before `taken_length` were sent.
    output: Vec<u8>,
    taken_length: usize,
    /// The end of the stream, in bytes.
    position: u64,
    acknowledged: u64,
    /// `Some` while outputs wait for this stream: the last batch that the receiver has.
    confirmed_batch: Option<Batch>,
    /// The later batches, each with the position at which it ends.
    batch_ends: VecDeque<(Batch, u64)>,
}

impl StreamBuffer {
    pub(super) fn new(id: StreamId) -> Self {
        Self {
            id,
            copied_count: 0,
            compiling_position: None,
            is_open: true,
            output: Vec::new(),
            taken_length: 0,
            position: 0,
            acknowledged: 0,
            confirmed_batch: None,
            batch_ends: VecDeque::new(),
        }
    }

    pub fn get_position(&self) -> u64 {
        self.position
    }

    pub fn get_acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.output.len() - self.taken_length
    }

    #[inline]
    pub fn append_record(&mut self, record: &StreamRecord<'_>) {
        if self.is_open {
            let start = self.output.len();
            append_frame(&mut self.output, |payload| append_value(payload, record));
            self.position += (self.output.len() - start) as u64;
        }
    }

    /// Appends the next payload to `payload`, and returns its length.
    pub fn take_output(&mut self, payload: &mut Vec<u8>) -> usize {
        let length = self.count_unsent_bytes().min(PAYLOAD_BYTES);
        payload.extend_from_slice(&self.output[self.taken_length..][..length]);
        self.taken_length += length;
        if self.taken_length > self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.taken_length));
            self.output.shrink_to(RETAINED_BYTES.max(2 * self.output.len()));
        }
        length
    }

    /// Drops the unsent bytes, because the connection is gone.
    pub fn close_stream(&mut self) {
        (self.is_open, self.output, self.taken_length) = (false, Vec::new(), 0);
    }

    pub(super) fn get_confirmed_batch(&self) -> Option<Batch> {
        self.confirmed_batch
    }

    /// Makes the outputs of the batches after `batch` wait for this stream.
    pub(super) fn require_after(&mut self, batch: Batch) {
        self.confirmed_batch = Some(batch);
    }

    /// The batch ends with bytes that are sent after its outputs were produced. Their
    /// acknowledgement thus shows that the receiver had not begun to take over by then.
    pub(super) fn end_batch(&mut self, batch: Batch) {
        if self.is_open && self.confirmed_batch.is_some() {
            if self.count_unsent_bytes() == 0 {
                self.append_record(&StreamRecord::Empty);
            }
            self.batch_ends.push_back((batch, self.position));
        }
    }

    pub fn acknowledge_position(&mut self, position: u64) {
        self.acknowledged = self.acknowledged.max(position.min(self.position));
        while let Some((batch, _)) = self.batch_ends.pop_front_if(|end| end.1 <= self.acknowledged)
        {
            self.confirmed_batch = Some(batch);
        }
    }
}

/// Numbers the entries and outputs between two writes to a group's streams.
pub(super) type Batch = u64;

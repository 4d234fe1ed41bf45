//! The part of one delegation's recording that has yet to enter the executor's outbox.
//!
//! A primary holds chunks here until its standby has their entries. A standby holds its own copy
//! until the primary reports that an archive has it.

use std::collections::VecDeque;

use bytes::Bytes;
use leasehold_machine::DelegationMachine;
use leasehold_protocol::wire::{
    ChunkContents, ChunkSource, RecordingChunk, append_value, encode_value,
};
use leasehold_protocol::{EntryIndex, GroupEpoch, SlotGenerations, Time, compute_entry_index};

/// Entries are sealed at this size, also between checkpoints.
const CHUNK_BYTES: usize = 16 * 1024;
/// A state follows entries of this many times its size, so a reader that seeks applies no more.
const STATE_INTERVAL_FACTOR: usize = 8;
const MIN_STATE_INTERVAL_BYTES: usize = 32 * 1024;

pub(in crate::engine) struct Recorder {
    pub source: ChunkSource,
    /// The last one in which this executor was the primary.
    pub term: GroupEpoch,
    /// A reading of the delegation's clock, and this executor's time at that moment.
    clock: (u64, Time),
    slot_generations: SlotGenerations,
    sealed: VecDeque<RecordingChunk>,
    sealed_bytes: usize,
    /// The entries after `sealed`. The annotation of the next entry may follow `entry_bytes`.
    encodings: Vec<u8>,
    entry_bytes: usize,
    entry_count: u32,
    end_index: EntryIndex,
    /// The index of the last state, and the size of the entries since.
    state_index: EntryIndex,
    bytes_since_state: usize,
    /// A chunk that no later state makes up for has been dropped.
    pub needs_state: bool,
}

impl Recorder {
    /// Begins with the state of `machine`, at `time_ms` of the delegation's clock.
    pub fn new(
        source: ChunkSource,
        machine: &DelegationMachine,
        slot_generations: SlotGenerations,
        (time_ms, now): (u64, Time),
    ) -> Box<Self> {
        let end_index = compute_entry_index(machine.get_sequence(), machine.get_keys());
        let mut recorder = Box::new(Self {
            source,
            term: GroupEpoch(0),
            clock: (time_ms, now),
            slot_generations,
            sealed: VecDeque::new(),
            sealed_bytes: 0,
            encodings: Vec::new(),
            entry_bytes: 0,
            entry_count: 0,
            end_index,
            state_index: end_index,
            bytes_since_state: 0,
            needs_state: false,
        });
        recorder.append_state(machine, now);
        recorder
    }

    #[inline]
    pub fn read_clock_ms(&self, now: Time) -> u64 {
        self.clock.0 + (now - self.clock.1).as_millis() as u64
    }

    /// A standby's clock follows its primary's, and so is never ahead of it.
    pub fn set_clock(&mut self, time_ms: u64, now: Time) {
        self.clock = (time_ms, now);
    }

    pub fn get_end_index(&self) -> EntryIndex {
        self.end_index
    }

    pub fn count_bytes(&self) -> usize {
        self.sealed_bytes + self.entry_bytes
    }

    /// Writes the fields of a `RecordedEntry` that precede its update.
    #[inline]
    pub fn annotate_entry(&mut self, time_ms: u64, input: Option<&[u8]>) {
        self.encodings.truncate(self.entry_bytes);
        append_value(&mut self.encodings, &(time_ms, input.map(serde_bytes::Bytes::new)));
    }

    /// Completes the annotated entry with the encoding of its `UpdateEntry`.
    #[inline]
    pub fn append_update(&mut self, encoding: &[u8]) {
        self.encodings.extend_from_slice(encoding);
        self.entry_bytes = self.encodings.len();
        self.entry_count += 1;
        self.end_index += 1;
        if self.entry_bytes >= CHUNK_BYTES {
            self.seal_entries();
        }
    }

    /// Whether the last entry has filled a chunk.
    #[inline]
    pub fn has_just_sealed(&self) -> bool {
        self.entry_count == 0
    }

    pub fn seal_entries(&mut self) {
        let (count, length) = (self.entry_count, self.entry_bytes);
        if count > 0 {
            let encodings = Bytes::copy_from_slice(&self.encodings[..length]);
            self.push_chunk(count, ChunkContents::Entries { count, encodings });
            self.bytes_since_state += length;
            self.clear_entries();
        }
    }

    fn clear_entries(&mut self) {
        self.encodings.drain(..self.entry_bytes);
        self.encodings.shrink_to(2 * CHUNK_BYTES);
        (self.entry_bytes, self.entry_count) = (0, 0);
    }

    fn push_chunk(&mut self, entry_count: u32, contents: ChunkContents) {
        let (term, slot_generations) = (self.term, self.slot_generations.clone());
        let start_index = self.end_index - u64::from(entry_count);
        let chunk = RecordingChunk { term, slot_generations, start_index, contents };
        self.sealed_bytes += chunk.count_bytes();
        self.sealed.push_back(chunk);
    }

    /// `state_bytes` estimates the size of the delegation's state.
    pub fn is_state_due(&self, state_bytes: usize) -> bool {
        self.bytes_since_state >= MIN_STATE_INTERVAL_BYTES.max(STATE_INTERVAL_FACTOR * state_bytes)
    }

    /// `machine` has applied exactly the entries so far.
    pub fn append_state(&mut self, machine: &DelegationMachine, now: Time) {
        self.seal_entries();
        let snapshot = encode_value(&machine.take_snapshot()).into_boxed_slice().into();
        self.push_chunk(0, ChunkContents::State { time_ms: self.read_clock_ms(now), snapshot });
        (self.state_index, self.bytes_since_state, self.needs_state) = (self.end_index, 0, false);
    }

    pub fn set_slot_generations(&mut self, slot_generations: &SlotGenerations) {
        if self.slot_generations != *slot_generations {
            self.seal_entries();
            self.slot_generations.clone_from(slot_generations);
        }
    }

    /// Removes the oldest sealed chunk, unless it ends after `max_index`.
    pub fn pop_chunk(&mut self, max_index: EntryIndex) -> Option<RecordingChunk> {
        let chunk = self.sealed.pop_front_if(|chunk| chunk.get_end_index() <= max_index)?;
        self.sealed_bytes -= chunk.count_bytes();
        Some(RecordingChunk { term: self.term, ..chunk })
    }

    /// For a standby, once an archive has the recording up to `index`.
    pub fn remove_archived(&mut self, index: EntryIndex) {
        while self.pop_chunk(index).is_some() {}
        if self.end_index <= index {
            self.clear_entries();
            self.needs_state = false;
        }
    }

    /// Drops the oldest chunks until at most `max_bytes` remain, or none. Returns their size.
    pub fn drop_oldest(&mut self, max_bytes: usize) -> usize {
        let old_bytes = self.sealed_bytes;
        while self.count_bytes() > max_bytes
            && let Some(chunk) = self.pop_chunk(EntryIndex::MAX)
        {
            self.record_loss(&chunk);
        }
        old_bytes - self.sealed_bytes
    }

    /// Notes that no archive will get `chunk` from this executor.
    pub fn record_loss(&mut self, chunk: &RecordingChunk) {
        self.needs_state |= chunk.start_index >= self.state_index;
    }
}

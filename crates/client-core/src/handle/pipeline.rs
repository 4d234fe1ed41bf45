//! One handle's transactions that have no outcome yet.
//!
//! A transaction has two numbers. Its `TransactionNumber` is the application's and never changes.
//! Its slot number is its position in the writer slot, and is assigned on each transmission.

use std::ops::Range;

use leasehold_protocol::KeyPreamble;
use smallvec::SmallVec;

use crate::{Error, HandleOptions, Result, TransactionBuffer, TransactionNumber};

/// The transaction number, the length of the operations, and the length of the result.
const HEADER_BYTES: usize = 16;
/// The result length of a transaction that is not a finish.
const NO_RESULT: u32 = u32::MAX;
const INITIAL_CAPACITY: usize = 1024;
const RETAINED_CAPACITY: usize = 256 * 1024;

#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub number: TransactionNumber,
    pub operations: &'a [u8],
    /// Present in a finish.
    pub result: Option<&'a [u8]>,
}

impl<'a> Entry<'a> {
    #[inline]
    fn decode(log: &'a [u8]) -> Self {
        let (header, body) = log.split_first_chunk::<HEADER_BYTES>().expect("an entry starts here");
        let header = u128::from_le_bytes(*header);
        let (operations, rest) = body.split_at((header >> 64) as u32 as usize);
        let result_length = (header >> 96) as u32;
        let result = (result_length != NO_RESULT).then(|| &rest[..result_length as usize]);
        Self { number: header as u64, operations, result }
    }

    #[inline]
    fn encode(&self, log: &mut Vec<u8>) {
        let result_length = self.result.map_or(NO_RESULT, |result| result.len() as u32);
        let header = u128::from(self.number)
            | (self.operations.len() as u128) << 64
            | u128::from(result_length) << 96;
        log.reserve(self.get_length());
        log.extend_from_slice(&header.to_le_bytes());
        log.extend_from_slice(self.operations);
        if let Some(result) = self.result {
            log.extend_from_slice(result);
        }
    }

    #[inline]
    fn get_length(&self) -> usize {
        HEADER_BYTES + self.operations.len() + self.result.map_or(0, <[u8]>::len)
    }
}

/// `log` holds, in order: garbage up to `head`; the applied transactions, if they are retained for
/// replay, up to `unapplied`; those in flight up to `unsent`; and those that wait.
pub(super) struct Pipeline {
    log: Vec<u8>,
    head: usize,
    unapplied: usize,
    unsent: usize,
    retains_applied: bool,
    in_flight_count: u32,
    /// Limits `in_flight_count`. A rejection resends the rest, so it halves the window, which keeps
    /// the work linear when every transaction is rejected.
    window: u32,
    /// The last transaction is a finish that has not been rejected or rolled back.
    has_finish: bool,
    has_version_guards: bool,
    is_checkpoint_requested: bool,
    /// The last transaction for which a checkpoint was requested.
    last_requested: TransactionNumber,
    /// The limit of `get_buffered_bytes`, and what that adds for each entry of `log`.
    limit_bytes: usize,
    overhead_bytes: usize,
    unapplied_count: usize,
    /// The slot number of the last applied transaction.
    slot_count: u64,
    /// The applied transactions that are not committed. Rejections split the ranges.
    applied: SmallVec<[Range<TransactionNumber>; 1]>,
    applied_count: u64,
    last_number: TransactionNumber,
    /// The last transaction that was reported as applied, on any delegation.
    last_applied: TransactionNumber,
    last_committed: TransactionNumber,
    /// The preambles of the applied transactions that release keys, until the handle takes them.
    pub releases: Vec<u8>,
}

fn record_releases(output: &mut Vec<u8>, transaction: &[u8]) {
    let (preamble, operations) = KeyPreamble::split(transaction).unwrap_or_default();
    if !preamble.releases.is_empty() {
        output.extend_from_slice(&transaction[..transaction.len() - operations.len()]);
    }
}

impl Pipeline {
    pub fn new(options: &HandleOptions) -> Self {
        Self {
            log: Vec::new(),
            head: 0,
            unapplied: 0,
            unsent: 0,
            retains_applied: options.replays || options.transaction_overhead_bytes > 0,
            in_flight_count: 0,
            window: u32::MAX,
            has_finish: false,
            has_version_guards: false,
            is_checkpoint_requested: false,
            last_requested: 0,
            limit_bytes: options.buffer_bytes,
            overhead_bytes: options.transaction_overhead_bytes,
            unapplied_count: 0,
            slot_count: 0,
            applied: SmallVec::new(),
            applied_count: 0,
            last_number: 0,
            last_applied: 0,
            last_committed: 0,
            releases: Vec::new(),
        }
    }

    #[inline]
    fn get_buffered_bytes(&self) -> usize {
        let entry_count = self.unapplied_count + self.applied_count as usize;
        self.log.len() - self.head + entry_count * self.overhead_bytes
    }

    /// Returns whether a transaction of `byte_count` bytes needs no call of `reserve_room`.
    #[inline]
    pub fn has_capacity(&self, byte_count: usize) -> bool {
        let cost = byte_count + self.overhead_bytes;
        !self.has_finish && self.get_buffered_bytes() + cost <= self.limit_bytes / 2
    }

    pub fn reserve_room(&mut self, byte_count: usize, is_backlog_full: bool) -> Result<()> {
        let (buffered_bytes, limit) = (self.get_buffered_bytes(), self.limit_bytes);
        let byte_count = byte_count + self.overhead_bytes;
        // An empty buffer takes any transaction, so that a small limit cannot block a handle forever.
        let is_full =
            is_backlog_full || (buffered_bytes > 0 && buffered_bytes + byte_count > limit);
        let last_number = self.last_number + u64::from(!is_full);
        // Only a checkpoint frees the applied transactions.
        if self.retains_applied
            && buffered_bytes + byte_count > limit / 2
            && self.last_requested < last_number
        {
            (self.is_checkpoint_requested, self.last_requested) = (true, last_number);
        }
        if is_full { Err(Error::BufferFull { buffered_bytes, limit }) } else { Ok(()) }
    }

    pub fn request_checkpoint(&mut self) {
        (self.is_checkpoint_requested, self.last_requested) = (true, self.last_number);
    }

    /// Returns whether to send a requested checkpoint, which follows the queued transactions.
    #[inline]
    pub fn take_checkpoint_request(&mut self) -> bool {
        !self.has_unsent() && std::mem::take(&mut self.is_checkpoint_requested)
    }

    pub fn has_finish(&self) -> bool {
        self.has_finish
    }

    pub fn has_version_guards(&self) -> bool {
        self.has_version_guards
    }

    pub fn get_slot_count(&self) -> u64 {
        self.slot_count
    }

    pub fn get_in_flight_count(&self) -> u32 {
        self.in_flight_count
    }

    pub fn get_uncommitted_count(&self) -> u64 {
        self.applied_count
    }

    pub fn get_unapplied_count(&self) -> usize {
        self.unapplied_count
    }

    pub fn get_last_number(&self) -> TransactionNumber {
        self.last_number
    }

    pub fn get_last_committed(&self) -> TransactionNumber {
        self.last_committed
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent < self.log.len()
    }

    /// Returns the transactions that were reported as applied and await their replay.
    pub fn get_replay_range(&self) -> Option<(TransactionNumber, TransactionNumber)> {
        let first = self.get_first_unapplied().filter(|&first| first <= self.last_applied)?;
        Some((first, self.last_applied))
    }

    pub fn get_first_unapplied(&self) -> Option<TransactionNumber> {
        (self.unapplied < self.log.len()).then(|| Entry::decode(&self.log[self.unapplied..]).number)
    }

    #[inline]
    pub fn push(
        &mut self,
        transaction: &TransactionBuffer,
        result: Option<&[u8]>,
    ) -> TransactionNumber {
        let operations = transaction.as_bytes();
        self.has_version_guards |= transaction.has_version_guard();
        self.has_finish = result.is_some();
        self.unapplied_count += 1;
        self.last_number += 1;
        if self.log.capacity() == 0 {
            self.log = Vec::with_capacity(INITIAL_CAPACITY);
        }
        Entry { number: self.last_number, operations, result }.encode(&mut self.log);
        self.last_number
    }

    /// Returns the next transaction to send and its slot number, if the window allows one.
    /// `window_bytes` limits the bytes in flight, which one transaction may exceed.
    #[inline]
    pub fn take_unsent(&mut self, window_bytes: usize) -> Option<(u64, Entry<'_>)> {
        if !self.has_unsent()
            || self.in_flight_count >= self.window
            || self.unsent - self.unapplied >= window_bytes
        {
            return None;
        }
        let entry = Entry::decode(&self.log[self.unsent..]);
        self.unsent += entry.get_length();
        self.in_flight_count += 1;
        Some((self.slot_count + u64::from(self.in_flight_count), entry))
    }

    /// Marks up to `max_count` in-flight transactions as applied, as long as their numbers are
    /// consecutive, and returns those numbers.
    #[inline]
    pub fn mark_applied(&mut self, max_count: u32) -> Range<TransactionNumber> {
        let first = Entry::decode(&self.log[self.unapplied..]).number;
        let mut count = 0;
        while count < max_count {
            let entry = Entry::decode(&self.log[self.unapplied..]);
            if entry.number != first + u64::from(count) {
                break;
            }
            if KeyPreamble::is_present(entry.operations) {
                record_releases(&mut self.releases, entry.operations);
            }
            self.unapplied += entry.get_length();
            count += 1;
        }
        let numbers = first..first + u64::from(count);
        match self.applied.last_mut() {
            Some(last) if last.end == first => last.end = numbers.end,
            _ => self.applied.push(numbers.clone()),
        }
        self.in_flight_count -= count;
        self.unapplied_count -= count as usize;
        self.window = self.window.saturating_add(count);
        self.slot_count += u64::from(count);
        self.applied_count += u64::from(count);
        self.last_applied = self.last_applied.max(numbers.end - 1);
        if !self.retains_applied {
            self.release_log(self.unapplied);
        }
        numbers
    }

    /// Marks the applied transactions up to slot number `slot_count` as committed. Returns whether
    /// there were any.
    pub fn mark_committed(&mut self, slot_count: u64) -> bool {
        let count = self.applied_count.saturating_sub(self.slot_count.saturating_sub(slot_count));
        self.applied_count -= count;
        let (mut remaining, mut empty_count) = (count, 0);
        while remaining > 0 {
            let range = &mut self.applied[empty_count];
            let length = remaining.min(range.end - range.start);
            range.start += length;
            remaining -= length;
            self.last_committed = range.start - 1;
            empty_count += usize::from(range.is_empty());
        }
        self.applied.drain(..empty_count);
        if self.retains_applied {
            let skip_entry = |offset, _| offset + Entry::decode(&self.log[offset..]).get_length();
            self.release_log((0..count).fold(self.head, skip_entry));
        }
        count > 0
    }

    /// Makes the in-flight transactions unsent again. None of them may have been applied.
    pub fn rewind(&mut self) {
        (self.unsent, self.in_flight_count) = (self.unapplied, 0);
        // The request for a checkpoint may be lost with them, or have preceded their repetition.
        self.is_checkpoint_requested |=
            self.get_first_uncommitted().is_some_and(|first| first <= self.last_requested);
    }

    fn get_first_uncommitted(&self) -> Option<TransactionNumber> {
        self.applied.first().map(|range| range.start).or(self.get_first_unapplied())
    }

    pub fn shrink_window(&mut self) {
        self.window = (self.in_flight_count / 2).max(1);
    }

    /// Starts a slot epoch after `slot_count`.
    pub fn start_epoch(&mut self, slot_count: u64) {
        assert_eq!(self.applied_count, 0, "the previous epoch was classified");
        self.rewind();
        (self.slot_count, self.window) = (slot_count, u32::MAX);
    }

    /// Removes the first unapplied transaction, and rewinds the rest. Returns its number.
    pub fn remove_first_unapplied(&mut self) -> Option<TransactionNumber> {
        let length = self
            .get_first_unapplied()
            .map(|_| Entry::decode(&self.log[self.unapplied..]).get_length())?;
        // The entry swaps positions with the retained ones, so the cost does not grow with the queue.
        self.log[self.head..self.unapplied + length].rotate_right(length);
        self.head += length;
        self.unapplied += length;
        self.rewind();
        self.unapplied_count -= 1;
        let entry = Entry::decode(&self.log[self.head - length..]);
        let number = entry.number;
        self.has_finish &= entry.result.is_none();
        self.release_log(self.head);
        Some(number)
    }

    /// Removes the waiting transactions up to `last`, except those of a replay. Returns their numbers.
    pub fn remove_unsent(&mut self, last: TransactionNumber) -> Vec<TransactionNumber> {
        let (mut start, mut end, mut numbers) = (self.unsent, self.unsent, Vec::new());
        while end < self.log.len()
            && let entry = Entry::decode(&self.log[end..])
            && entry.number <= last
        {
            end += entry.get_length();
            if entry.number <= self.last_applied {
                start = end;
            } else {
                self.has_finish &= entry.result.is_none();
                numbers.push(entry.number);
            }
        }
        self.log.drain(start..end);
        self.unapplied_count -= numbers.len();
        numbers
    }

    /// Makes the applied transactions unsent again, for a replay.
    pub fn rewind_applied(&mut self) {
        assert!(self.retains_applied, "a replay needs the applied transactions");
        self.unapplied = self.head;
        self.applied.clear();
        self.unapplied_count += std::mem::take(&mut self.applied_count) as usize;
        self.rewind();
    }

    /// Removes and returns the numbers of the applied transactions that are not committed.
    pub fn take_uncommitted(&mut self) -> SmallVec<[Range<TransactionNumber>; 1]> {
        self.applied_count = 0;
        self.release_log(self.unapplied);
        std::mem::take(&mut self.applied)
    }

    /// Drops the uncommitted transactions. Returns the first and the last of their numbers.
    pub fn roll_back(&mut self) -> (TransactionNumber, TransactionNumber) {
        let first = self.get_first_uncommitted().unwrap_or(self.last_number + 1);
        // A finish is the last transaction, so it is lost if any is.
        self.has_finish &= first > self.last_number;
        self.log.truncate(self.unapplied);
        self.unapplied_count = 0;
        self.take_uncommitted();
        self.rewind();
        (first, self.last_number)
    }

    /// Replaces the operations of each transaction that awaits its replay. Nothing is in flight.
    pub fn rewrite_replayed(&mut self, mut rewrite: impl FnMut(&[u8]) -> Vec<u8>) {
        let unapplied = self.log.split_off(self.unapplied);
        let mut rest = &unapplied[..];
        while !rest.is_empty() {
            let entry = Entry::decode(rest);
            rest = &rest[entry.get_length()..];
            if entry.number <= self.last_applied {
                Entry { operations: &rewrite(entry.operations), ..entry }.encode(&mut self.log);
            } else {
                entry.encode(&mut self.log);
            }
        }
    }

    /// Frees the log up to `head`. It moves the rest only when that is the smaller part.
    #[inline]
    fn release_log(&mut self, head: usize) {
        self.head = head;
        if head < self.log.len() - head {
            return;
        }
        self.log.drain(..head);
        (self.head, self.unapplied, self.unsent) = (0, self.unapplied - head, self.unsent - head);
        if self.log.is_empty() {
            // The allocator passes the memory to the next handle while it is still in the cache.
            self.log = Vec::new();
        } else if self.log.capacity() > RETAINED_CAPACITY.max(8 * self.log.len()) {
            self.log.shrink_to(RETAINED_CAPACITY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frees_rejected_transactions() {
        for replays in [false, true] {
            let mut pipeline =
                Pipeline::new(&HandleOptions { replays, ..HandleOptions::default() });
            let mut transaction = TransactionBuffer::new();
            transaction.put(0, &[0; 100]);
            pipeline.push(&transaction, None);
            pipeline.take_unsent(usize::MAX);
            pipeline.mark_applied(1);
            for number in 2..10_000 {
                pipeline.push(&transaction, None);
                assert_eq!(pipeline.remove_first_unapplied(), Some(number));
            }
            assert!(pipeline.log.capacity() <= INITIAL_CAPACITY, "{}", pipeline.log.capacity());
            assert!(pipeline.mark_committed(1));
        }
    }
}

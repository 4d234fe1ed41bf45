//! The queries of one connection that wait for a read index or for a height.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_consensus::LogIndex;
use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use leasehold_protocol::wire::{LedgerResponse, RequestId};
use leasehold_protocol::{Consistency, Error, Height, Query, Time};

use super::refuse_overload;
use crate::View;

/// Longer than an election, after which a client should try another node.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Each read is charged its encoding and `size_of::<Read>()`.
const MAX_PENDING_BYTES: usize = 2 * MAX_REQUEST_FRAME_BYTES;

/// Increases with each batch of one session.
pub type ReadBatchId = u64;

struct Read {
    id: RequestId,
    query: Query,
    byte_count: usize,
    deadline: Time,
}

#[derive(Default)]
pub(super) struct Reads {
    /// Linearizable reads in arrival order, each with its batch.
    unconfirmed: VecDeque<(ReadBatchId, Read)>,
    /// Linearizable reads in arrival order, each with its read index or `None` after a failure.
    confirmed: VecDeque<(Option<LogIndex>, Read)>,
    /// Local reads by their least height and a serial number.
    polls: BTreeMap<(Height, u64), Read>,
    /// The keys of `polls` by serial number, which is also the order of their deadlines.
    poll_heights: BTreeMap<u64, Height>,
    poll_count: u64,
    open_batch: ReadBatchId,
    pending_bytes: usize,
}

impl Reads {
    pub fn add_read(
        &mut self,
        now: Time,
        view: &View,
        id: RequestId,
        consistency: Consistency,
        query: Query,
        byte_count: usize,
    ) -> Result<(), Error> {
        let byte_count = byte_count + size_of::<Read>();
        if self.pending_bytes + byte_count > MAX_PENDING_BYTES {
            return Err(refuse_overload("bytes of queries", MAX_PENDING_BYTES));
        }
        self.pending_bytes += byte_count;
        let read = Read { id, query, byte_count, deadline: now + READ_TIMEOUT };
        match consistency {
            Consistency::Linearizable => self.unconfirmed.push_back((self.open_batch, read)),
            Consistency::MinHeight(height) => {
                let height = height.max(view.get_height());
                self.poll_count += 1;
                self.polls.insert((height, self.poll_count), read);
                self.poll_heights.insert(self.poll_count, height);
            }
        }
        Ok(())
    }

    pub fn take_batch(&mut self) -> Option<ReadBatchId> {
        let batch = self.unconfirmed.back()?.0;
        (batch == self.open_batch).then(|| self.open_batch += 1).map(|()| batch)
    }

    pub fn handle_read_index(&mut self, batch: ReadBatchId, index: Option<LogIndex>) {
        let count = self.unconfirmed.partition_point(|(read_batch, _)| *read_batch <= batch);
        self.confirmed.extend(self.unconfirmed.drain(..count).map(|(_, read)| (index, read)));
    }

    pub fn needs_view(&self) -> bool {
        !self.confirmed.is_empty() || !self.polls.is_empty()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        let poll = self.find_oldest_poll().map(|key| &self.polls[&key]);
        let linearizable = (self.confirmed.front().map(|(_, read)| read))
            .or_else(|| self.unconfirmed.front().map(|(_, read)| read));
        poll.into_iter().chain(linearizable).map(|read| read.deadline).min()
    }

    pub fn poll_response(&mut self, now: Time, view: &View) -> Option<LedgerResponse> {
        let (read, readiness) =
            self.pop_linearizable(now, view).or_else(|| self.pop_poll(now, view))?;
        self.pending_bytes -= read.byte_count;
        let id = read.id;
        // A restore can have released the state since the read arrived.
        let readiness = readiness.and_then(|()| view.check_recovered());
        Some(match readiness.and_then(|()| view.state.answer_query(&read.query)) {
            Ok(answer) => LedgerResponse::Answer { id, height: view.get_height(), answer },
            Err(error) => LedgerResponse::Refused { id, error },
        })
    }

    fn pop_linearizable(&mut self, now: Time, view: &View) -> Option<(Read, Result<(), Error>)> {
        let (is_current, read) = match self.confirmed.front() {
            Some((Some(index), _)) if *index <= view.position.index => {
                (true, self.confirmed.pop_front()?.1)
            }
            Some((index, read)) if index.is_none() || read.deadline <= now => {
                (false, self.confirmed.pop_front()?.1)
            }
            Some(_) => return None,
            None => (false, self.unconfirmed.pop_front_if(|(_, read)| read.deadline <= now)?.1),
        };
        let to_error = || {
            Error::Unavailable(format!("node {} could not confirm that it is current", view.name))
        };
        Some((read, is_current.then_some(()).ok_or_else(to_error)))
    }

    fn pop_poll(&mut self, now: Time, view: &View) -> Option<(Read, Result<(), Error>)> {
        let lowest = *self.polls.first_key_value()?.0;
        let (key, readiness) = if lowest.0 <= view.get_height() {
            (lowest, Ok(()))
        } else {
            let key = self.find_oldest_poll().filter(|key| self.polls[key].deadline <= now)?;
            let (name, height) = (&view.name, view.get_height());
            let message = format!("node {name} is at height {height}, below min_height {}", key.0);
            (key, Err(Error::Unavailable(message)))
        };
        self.poll_heights.remove(&key.1);
        Some((self.polls.remove(&key)?, readiness))
    }

    fn find_oldest_poll(&self) -> Option<(Height, u64)> {
        self.poll_heights.first_key_value().map(|(serial, height)| (*height, *serial))
    }
}

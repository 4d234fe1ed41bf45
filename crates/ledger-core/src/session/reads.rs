//! The queries of one connection that wait for a read index or for a height.
//!
//! A position that is ahead of this node's state may be one that another node has served, or one
//! that the chain never had. Only a read index tells the two apart.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::LogIndex;
use leasehold_protocol::limits::{MAX_REQUEST_FRAME_BYTES, MAX_VALIDITY_BLOCKS};
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{Consistency, Counter, Error, Height, Query, Time};

use super::answers::{AnswerResult, Answers};
use super::{Tokens, refuse_overload};
use crate::View;

/// Longer than an election, after which a client should try another node.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Each read is charged its encoding and `size_of::<Read>()`.
const MAX_PENDING_BYTES: usize = 2 * MAX_REQUEST_FRAME_BYTES;
/// How far ahead of the chain a long poll may be: enough to await a transaction's last block.
const MAX_POLL_BLOCKS: u64 = MAX_VALIDITY_BLOCKS + 1;

/// Increases with each batch of one session.
pub type ReadBatchId = u64;

pub(super) struct Read {
    id: RequestId,
    /// `None` only checks that the chain has reached `min_height`, after which a watch starts.
    pub query: Option<Query>,
    pub token: Option<Bytes>,
    /// Instead of a query: a transaction that this node would refuse, if its state is current.
    transaction: Option<Bytes>,
    min_height: Height,
    /// The height of the state that answers, if that is not the latest.
    pub exact_height: Option<Height>,
    byte_count: usize,
    pub deadline: Time,
}

impl Read {
    pub fn estimate_answer_bytes(&self) -> usize {
        self.query.as_ref().map_or(0, leasehold_ledger_state::estimate_max_answer_bytes)
    }

    /// A restore can have released the state since the read arrived.
    pub fn check_view(&self, view: &View) -> Result<(), Error> {
        view.check_recovered()?;
        view.state.check_position(Counter::Height, self.min_height.0)
    }
}

pub(super) enum ReadResult {
    Query(RequestId, AnswerResult),
    WatchFailure(RequestId, Error),
    /// The transaction of `confirm_refusal`, if the view is current.
    Submission(RequestId, Result<Bytes, Error>),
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
    pub answers: Answers,
    pending_bytes: usize,
}

impl Reads {
    pub fn add_read(
        &mut self,
        now: Time,
        view: &View,
        id: RequestId,
        consistency: Consistency,
        (query, token): (Query, Option<Bytes>),
        byte_count: usize,
    ) -> Result<(), Error> {
        let (min_height, is_local) = match consistency {
            Consistency::Linearizable => (Height::ZERO, false),
            Consistency::MinHeight(height) | Consistency::AtHeight(height) => {
                (height, !is_ahead(view, height, &query))
            }
        };
        let exact_height = matches!(consistency, Consistency::AtHeight(_)).then_some(min_height);
        if exact_height.is_some()
            && !matches!(query, Query::ListRecords { .. } | Query::ListDelegations { .. })
        {
            return Err(Error::Invalid("only a listing continues at a height".to_owned()));
        }
        let byte_count = byte_count + token.as_ref().map_or(0, Bytes::len);
        let read = self.admit_read(now, id, Some(query), min_height, byte_count)?;
        let read = Read { token, exact_height, ..read };
        match is_local {
            true => self.add_poll(view, read),
            false => self.unconfirmed.push_back((self.open_batch, read)),
        }
        Ok(())
    }

    /// Makes `poll_result` fail the watch `id` later, unless the chain has `after_height`.
    pub fn check_watch(
        &mut self,
        now: Time,
        view: &View,
        id: RequestId,
        after_height: Height,
    ) -> Result<(), Error> {
        if after_height <= view.get_height() {
            return view.state.check_position(Counter::Height, after_height.0);
        }
        let read = self.admit_read(now, id, None, after_height, 0)?;
        self.unconfirmed.push_back((self.open_batch, read));
        Ok(())
    }

    /// Makes `poll_result` return `transaction` once the view has every block committed so far.
    pub fn confirm_refusal(
        &mut self,
        now: Time,
        id: RequestId,
        transaction: Bytes,
    ) -> Result<(), Error> {
        let read = self.admit_read(now, id, None, Height::ZERO, transaction.len())?;
        self.unconfirmed
            .push_back((self.open_batch, Read { transaction: Some(transaction), ..read }));
        Ok(())
    }

    fn admit_read(
        &mut self,
        now: Time,
        id: RequestId,
        query: Option<Query>,
        min_height: Height,
        byte_count: usize,
    ) -> Result<Read, Error> {
        let byte_count = byte_count + size_of::<Read>();
        if self.pending_bytes + byte_count > MAX_PENDING_BYTES {
            return Err(refuse_overload("bytes of queries", MAX_PENDING_BYTES));
        }
        self.pending_bytes += byte_count;
        let deadline = now + READ_TIMEOUT;
        Ok(Read {
            id,
            query,
            token: None,
            transaction: None,
            min_height,
            exact_height: None,
            byte_count,
            deadline,
        })
    }

    fn add_poll(&mut self, view: &View, read: Read) {
        let height = read.min_height.max(view.get_height());
        self.poll_count += 1;
        self.polls.insert((height, self.poll_count), read);
        self.poll_heights.insert(self.poll_count, height);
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
        if self.answers.has_work() {
            return Some(Time::ZERO);
        }
        let poll = self.find_oldest_poll().map(|key| &self.polls[&key]);
        let linearizable = (self.confirmed.front().map(|(_, read)| read))
            .or_else(|| self.unconfirmed.front().map(|(_, read)| read));
        poll.into_iter().chain(linearizable).map(|read| read.deadline).min()
    }

    /// Returns the answer to a query, or the failure of a query or of a watch.
    pub fn poll_result(
        &mut self,
        now: Time,
        view: &View,
        tokens: &mut Tokens,
    ) -> Option<ReadResult> {
        while let Some((read, readiness)) =
            self.pop_linearizable(now, view).or_else(|| self.pop_poll(now, view))
        {
            let block_count = read.min_height.count_since(view.get_height());
            match (&read.query, readiness) {
                (Some(_), Ok(())) if (1..=MAX_POLL_BLOCKS).contains(&block_count) => {
                    self.add_poll(view, Read { deadline: now + READ_TIMEOUT, ..read });
                }
                (Some(_), Ok(())) => {
                    if let Some((read, result)) = self.answers.start_read(view, read, tokens) {
                        return Some(self.complete_query(&read, result));
                    }
                }
                (Some(_), Err(error)) => return Some(self.complete_query(&read, Err(error))),
                (None, readiness) => {
                    self.pending_bytes -= read.byte_count;
                    let readiness = readiness.and_then(|()| read.check_view(view));
                    if let Some(transaction) = read.transaction {
                        return Some(ReadResult::Submission(
                            read.id,
                            readiness.map(|()| transaction),
                        ));
                    }
                    if let Err(error) = readiness
                        && block_count > 0
                    {
                        return Some(ReadResult::WatchFailure(read.id, error));
                    }
                }
            }
        }
        let (read, result) = self.answers.poll_queued(now, view, tokens)?;
        Some(self.complete_query(&read, result))
    }

    /// Removes the queries that wait for a higher answer limit.
    pub fn take_deferred(&mut self) -> Vec<RequestId> {
        let reads = self.answers.take_deferred();
        self.pending_bytes -= reads.iter().map(|read| read.byte_count).sum::<usize>();
        reads.iter().map(|read| read.id).collect()
    }

    fn complete_query(&mut self, read: &Read, result: AnswerResult) -> ReadResult {
        self.pending_bytes -= read.byte_count;
        ReadResult::Query(read.id, result)
    }

    fn pop_linearizable(&mut self, now: Time, view: &View) -> Option<(Read, Result<(), Error>)> {
        let (is_current, read) = match self.confirmed.front() {
            Some((Some(index), _)) if *index <= view.position.index => {
                (true, self.confirmed.pop_front()?.1)
            }
            Some((index, read))
                if index.is_none() || read.deadline <= now || !view.is_recovered =>
            {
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

/// Whether `view` alone cannot show that the chain has the positions of a local read.
fn is_ahead(view: &View, min_height: Height, query: &Query) -> bool {
    let last_cursor = Some(view.state.get_last_outcome_cursor());
    min_height.count_since(view.get_height()) > MAX_POLL_BLOCKS
        || matches!(query, Query::Outcomes { after_cursor, .. } if *after_cursor > last_cursor)
}

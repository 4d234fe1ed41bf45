//! Client requests: the path of every transaction.

use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::MAX_RESULT_BYTES;
use leasehold_protocol::wire::{ChannelId, CloseReason, ExecutorRequest, ExecutorResponse};
use leasehold_protocol::{Ending, Error, PrefetchCursor, Sequence, Time, check_limit};

use super::authorization::Proposal;
use super::connection::PAUSE_OUTPUT_BYTES;
use super::delegation::{ChannelAddress, DelegationIndex};
use super::lookahead::Lookahead;
use super::schedule::Urgency;
use super::{ConnectionId, Engine};

/// A transaction that waited longer than this before it was read is refused as overload.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The work of one turn of one connection, in bytes of requests. The rest waits for its next turn.
const TURN_BYTES: usize = 128 * 1024;
/// What a signature verification counts toward `TURN_BYTES`.
pub(super) const VERIFICATION_BYTES: usize = 32 * 1024;

/// One turn of one connection.
struct Turn {
    connection: ConnectionId,
    now: Time,
    /// Why every transaction of this turn is refused.
    refusal: Option<Error>,
    max_value_bytes: usize,
    /// Consecutive acknowledgements that have not been written yet.
    run: Option<Run>,
    /// The values of the delegation after the current one.
    cursor: PrefetchCursor,
}

struct Run {
    channel: ChannelId,
    number: u64,
    sequence: Sequence,
    length: u32,
}

struct Submission<'a> {
    channel: ChannelId,
    number: u64,
    operations: &'a [u8],
    /// Present in a `Finish`.
    result: Option<&'a [u8]>,
}

impl Engine {
    /// Handles the requests of one frame. `now` must have been read after the frame was received:
    /// the self-fence depends on it. `queue_delay` is how long the frame waited to be read.
    pub fn handle_client_payload(
        &mut self,
        id: ConnectionId,
        payload: &[u8],
        queue_delay: Duration,
        now: Time,
    ) {
        let remainder = if self.is_accepting_input(id) {
            self.run_turn(id, payload, queue_delay, now)
        } else {
            payload
        };
        self.append_backlog(id, remainder);
    }

    pub(super) fn append_backlog(&mut self, id: ConnectionId, requests: &[u8]) {
        let connection = &mut self.connections[id];
        if !requests.is_empty() && !connection.is_disconnecting {
            let mut backlog = Vec::from(std::mem::take(&mut connection.backlog));
            backlog.extend_from_slice(requests);
            connection.backlog = backlog.into();
            self.connections.queue_backlog(id);
        }
    }

    pub(super) fn resume_backlog(&mut self, now: Time) {
        let Some(id) = self.connections.poll_backlog() else { return };
        let backlog = std::mem::take(&mut self.connections[id].backlog);
        let remainder = self.run_turn(id, &backlog, Duration::ZERO, now);
        self.connections[id].backlog = backlog.slice_ref(remainder);
        self.connections.queue_backlog(id);
        self.connections.queue_response(id);
    }

    /// Returns the requests that must wait for a later turn.
    fn run_turn<'a>(
        &mut self,
        id: ConnectionId,
        mut requests: &'a [u8],
        queue_delay: Duration,
        now: Time,
    ) -> &'a [u8] {
        let mut turn = Turn {
            connection: id,
            now,
            refusal: self.find_refusal(queue_delay, now),
            max_value_bytes: self.parameters.budget.get_max_delegation_bytes(),
            run: None,
            cursor: PrefetchCursor::default(),
        };
        let mut work_bytes = 0;
        // A refusal touches no record, and must be cheaper than the work that it sheds.
        let mut lookahead = Lookahead::new(if turn.refusal.is_none() { requests } else { &[] });
        while !requests.is_empty() && work_bytes < TURN_BYTES {
            let connection = &self.connections[id];
            if connection.is_disconnecting || connection.get_output_bytes() >= PAUSE_OUTPUT_BYTES {
                break;
            }
            lookahead.prefetch_ahead(self, id, requests.len(), &mut turn.cursor);
            match ExecutorRequest::decode(requests) {
                Ok((request, rest)) => {
                    work_bytes += requests.len() - rest.len();
                    requests = rest;
                    work_bytes += self.handle_request(&mut turn, request);
                }
                Err(error) => {
                    self.flush_run(&mut turn);
                    self.disconnect_client(id, error);
                }
            }
        }
        self.flush_run(&mut turn);
        if self.connections[id].is_disconnecting { &[] } else { requests }
    }

    fn find_refusal(&self, queue_delay: Duration, now: Time) -> Option<Error> {
        if self.is_suspended(now) {
            return Some(Error::Suspended);
        }
        (queue_delay > MAX_QUEUE_DELAY).then(|| Error::Overloaded {
            reason: format!("the request waited {} ms for the executor", queue_delay.as_millis()),
            retry_after_ms: MAX_QUEUE_DELAY.as_millis() as u32,
        })
    }

    /// Returns the work that the request caused beyond its own size, in bytes.
    #[inline(always)]
    fn handle_request(&mut self, turn: &mut Turn, request: ExecutorRequest<'_>) -> usize {
        let connection = turn.connection;
        if !matches!(request, ExecutorRequest::Apply { .. }) {
            self.flush_run(turn);
        }
        let submission = match request {
            ExecutorRequest::Apply { channel, number, operations } => {
                Submission { channel, number, operations, result: None }
            }
            ExecutorRequest::Finish { channel, number, operations, result } => {
                Submission { channel, number, operations, result: Some(result) }
            }
            ExecutorRequest::Open(open) => {
                return self.open_channel(connection, open, false, turn.now);
            }
            ExecutorRequest::OpenIfVacant(open) => {
                return self.open_channel(connection, open, true, turn.now);
            }
            ExecutorRequest::Read { channel } => {
                return self.send_snapshot(connection, channel, turn.now);
            }
            ExecutorRequest::Checkpoint { channel } => {
                self.request_checkpoint(connection, channel, turn.now);
                return 0;
            }
            ExecutorRequest::Close { channel } => {
                self.close_channel(ChannelAddress { connection, channel }, CloseReason::Requested);
                return 0;
            }
            ExecutorRequest::Release { channel } => {
                self.release_channel(ChannelAddress { connection, channel });
                return 0;
            }
        };
        self.apply_submission(turn, &submission).unwrap_or_else(|error| {
            self.reject_submission(turn, &submission, error);
            0
        })
    }

    #[inline(always)]
    fn apply_submission(
        &mut self,
        turn: &mut Turn,
        &Submission { channel: channel_id, number, operations, result }: &Submission<'_>,
    ) -> Result<usize, Error> {
        let Some(channel) = self.connections[turn.connection].get_channel(channel_id) else {
            return Ok(0);
        };
        let Some(slot_index) = channel.slot_index else {
            return Err(Error::Unauthorized("the channel is an observer".to_owned()));
        };
        let index = channel.delegation;
        let delegation = &mut self.delegations[index];
        let expected = delegation.slots[usize::from(slot_index)].count + 1;
        if number != expected {
            return Err(Error::OutOfOrder { expected });
        } else if delegation.ending.is_some() {
            return Err(Error::Ending(delegation.assignment.number));
        } else if let Some(refusal) = &turn.refusal {
            return Err(refusal.clone());
        }
        if let Some(result) = result {
            check_limit("the result's size in bytes", result.len(), MAX_RESULT_BYTES)?;
        }
        let proposal = Proposal {
            operations,
            is_finish: result.is_some(),
            records: delegation.get_records(),
            keys: &delegation.keys,
            max_value_bytes: turn.max_value_bytes,
        };
        channel.authorization.admit_transaction(&mut self.rate_limiter, &proposal, turn.now)?;
        let update_count = delegation.apply_transaction(
            &mut self.transition,
            &mut turn.cursor,
            slot_index,
            operations,
            turn.max_value_bytes,
        )?;
        self.counters.applied_transactions += 1;
        self.counters.applied_updates += update_count as u64;
        if !delegation.is_dirty {
            delegation.is_dirty = true;
            self.schedule.mark_changed(index, turn.now);
        }
        let (sequence, subscriber_count) = (delegation.sequence, delegation.subscribers.len());
        if subscriber_count > 0 {
            self.flush_run(turn);
            self.publish_update(index, sequence, operations);
        }
        if let Some(result) = result {
            let ending = Ending::Finished { result: Bytes::copy_from_slice(result) };
            self.end_delegation(index, ending, Urgency::Final);
        }
        self.acknowledge_transaction(
            turn,
            Run { channel: channel_id, number, sequence, length: 1 },
        );
        Ok(subscriber_count * operations.len())
    }

    #[inline(always)]
    fn acknowledge_transaction(&mut self, turn: &mut Turn, next: Run) {
        match &mut turn.run {
            // Nothing else applies during a turn, so one channel's sequences are consecutive.
            Some(run) if run.channel == next.channel => {
                *run = Run { length: run.length + 1, ..next }
            }
            _ => {
                self.flush_run(turn);
                turn.run = Some(next);
            }
        }
    }

    #[inline]
    fn flush_run(&mut self, turn: &mut Turn) {
        if let Some(Run { channel, number, sequence, length }) = turn.run.take()
            && !self.connections[turn.connection].is_disconnecting
        {
            let applied =
                ExecutorResponse::Applied { channel, number, sequence, run_length: length };
            self.connections.send_response(turn.connection, &applied);
        }
    }

    #[cold]
    fn reject_submission(&mut self, turn: &mut Turn, submission: &Submission<'_>, error: Error) {
        self.flush_run(turn);
        self.counters.rejected_transactions += 1;
        self.counters.overloaded_transactions +=
            u64::from(matches!(error, Error::Overloaded { .. }));
        let &Submission { channel, number, .. } = submission;
        let rejected = ExecutorResponse::Rejected { channel, number, error: Box::new(error) };
        self.connections.send_response(turn.connection, &rejected);
    }

    fn publish_update(&mut self, index: DelegationIndex, sequence: Sequence, operations: &[u8]) {
        for &ChannelAddress { connection, channel } in &self.delegations[index].subscribers {
            let update = ExecutorResponse::Update { channel, sequence, operations };
            self.connections.send_response(connection, &update);
        }
        self.disconnect_slow_consumers(index);
    }

    fn send_snapshot(&mut self, id: ConnectionId, channel: ChannelId, now: Time) -> usize {
        let Some(state) = self.connections[id].get_channel(channel) else { return 0 };
        let delegation = &self.delegations[state.delegation];
        let byte_count = delegation.count_snapshot_bytes();
        // A read has no refusal of its own. The client opens again later, and repeats it.
        if let Err(error) = state.authorization.admit_read(&mut self.rate_limiter, byte_count, now)
        {
            self.close_channel(
                ChannelAddress { connection: id, channel },
                CloseReason::Error(error),
            );
            return 0;
        }
        let snapshot = Box::new(delegation.take_snapshot());
        self.connections.send_response(id, &ExecutorResponse::Snapshot { channel, snapshot });
        byte_count
    }

    fn request_checkpoint(&mut self, id: ConnectionId, channel: ChannelId, now: Time) {
        if let Some(channel) = self.connections[id].get_channel(channel)
            && channel.authorization.may_request_checkpoint()
            && self.schedule.request_explicit(channel.delegation, now)
        {
            self.checkpointer.request_demand_report();
        }
    }
}

//! One turn of one connection: the path of every request.

use std::time::Duration;

use leasehold_machine::{Applied, Submission, Transition};
use leasehold_protocol::wire::{ChannelId, CloseReason, ExecutorRequest, ExecutorResponse, Open};
use leasehold_protocol::{Error, Height, LeaseId, Sequence, Time};

use super::Counters;
use super::authorization::Proposal;
use super::channels::Channels;
use super::connection::{Channel, ChannelAddress, ConnectionId};
use super::connections::Priority;
use super::delegations::Delegations;
use super::loader::Loader;
use super::lookahead::Lookahead;
use super::opening::Opening;

/// A transaction that waited longer than this before it was read is refused as overload.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The work of one turn, in bytes of requests. The rest waits for the connection's next turn.
const TURN_BYTES: usize = 128 * 1024;

pub(super) struct Turn<'a> {
    pub connection: ConnectionId,
    pub now: Time,
    pub lease: Option<LeaseId>,
    pub height: Height,
    /// Why every transaction of this turn is refused.
    pub refusal: Option<Error>,
    pub loader: &'a Loader,
    pub channels: &'a mut Channels,
    pub delegations: &'a mut Delegations,
    pub transition: &'a mut Transition,
    pub counters: &'a mut Counters,
}

/// Consecutive acknowledgements that have not been sent yet. Nothing else applies during a turn,
/// so one channel's sequences are consecutive.
struct Run {
    channel: ChannelId,
    number: u64,
    sequence: Sequence,
    length: u32,
}

pub(super) fn find_refusal(is_suspended: bool, queue_delay: Duration) -> Option<Error> {
    if is_suspended {
        return Some(Error::Suspended);
    }
    (queue_delay > MAX_QUEUE_DELAY).then(|| Error::Overloaded {
        reason: format!("the request waited {} ms for the executor", queue_delay.as_millis()),
        retry_after_ms: MAX_QUEUE_DELAY.as_millis() as u32,
    })
}

impl Turn<'_> {
    /// Returns the requests that must wait for a later turn.
    pub fn handle_requests(mut self, mut requests: &[u8]) -> &[u8] {
        let (mut work_bytes, mut run) = (0, None);
        // A refusal touches no record, and must be cheaper than the work that it sheds.
        let mut lookahead = Lookahead::new(if self.refusal.is_none() { requests } else { &[] });
        while !requests.is_empty() && work_bytes < TURN_BYTES {
            let connection = &self.channels.connections[self.connection];
            if connection.is_disconnecting || connection.is_output_full() {
                break;
            }
            lookahead.prefetch_ahead(connection, self.delegations, requests.len());
            match ExecutorRequest::decode(requests) {
                Ok((request, rest)) => {
                    work_bytes += requests.len() - rest.len();
                    requests = rest;
                    work_bytes += self.handle_request(request, &mut run);
                }
                Err(error) => {
                    self.flush_run(&mut run);
                    self.channels.disconnect_client(self.delegations, self.connection, error);
                }
            }
        }
        self.flush_run(&mut run);
        self.channels.close_slow_consumers(self.delegations);
        if self.channels.connections[self.connection].is_disconnecting { &[] } else { requests }
    }

    /// Returns the work that the request caused beyond its own size, in bytes.
    #[inline(always)]
    fn handle_request(&mut self, request: ExecutorRequest<'_>, run: &mut Option<Run>) -> usize {
        let (channel, submission) = match request {
            ExecutorRequest::Apply { channel, number, operations } => {
                (channel, Submission { number, operations, result: None })
            }
            ExecutorRequest::Finish { channel, number, operations, result } => {
                (channel, Submission { number, operations, result: Some(result) })
            }
            request => {
                self.flush_run(run);
                return self.handle_control_request(request);
            }
        };
        self.apply_submission(channel, &submission, run).unwrap_or_else(|error| {
            self.flush_run(run);
            self.reject_submission(channel, submission.number, error);
            0
        })
    }

    #[inline(never)]
    fn handle_control_request(&mut self, request: ExecutorRequest<'_>) -> usize {
        match request {
            ExecutorRequest::Open(open) => return self.open_channel(open, false),
            ExecutorRequest::OpenIfVacant(open) => return self.open_channel(open, true),
            ExecutorRequest::Read { channel } => return self.send_snapshot(channel),
            ExecutorRequest::Checkpoint { channel } => self.request_checkpoint(channel),
            ExecutorRequest::Close { channel } => {
                self.close_channel(channel, CloseReason::Requested)
            }
            ExecutorRequest::Release { channel } => self.release_channel(channel),
            ExecutorRequest::Consumed { channel, cost } => {
                self.channels.connections[self.connection].release_window(channel, cost);
                self.channels.connections.queue_output(self.connection, Priority::Response);
            }
            ExecutorRequest::Ping => {
                self.channels.connections[self.connection].contact_time = Some(self.now);
            }
            ExecutorRequest::Apply { .. } | ExecutorRequest::Finish { .. } => {
                unreachable!("`handle_request` handles transactions")
            }
        }
        0
    }

    fn get_channel(&self, channel: ChannelId) -> Option<&Channel> {
        self.channels.connections[self.connection].get_channel(channel)
    }

    #[inline(always)]
    fn apply_submission(
        &mut self,
        id: ChannelId,
        submission: &Submission<'_>,
        run: &mut Option<Run>,
    ) -> Result<usize, Error> {
        let Channels { connections, tokens, .. } = self.channels;
        let Some(channel) = connections[self.connection].get_channel(id) else { return Ok(0) };
        let (index, Some(slot)) = (channel.delegation, channel.slot) else {
            return Err(Error::Unauthorized("the channel is an observer".to_owned()));
        };
        if self.refusal.is_some() || !channel.authorization.is_owner() {
            // A client resends its pipeline after `OutOfOrder`, so that takes precedence.
            let machine = &self.delegations[index].machine;
            machine.check_order(slot, submission.number)?;
            self.refusal.clone().map_or(Ok(()), Err)?;
            let proposal = Proposal {
                operations: submission.operations,
                is_finish: submission.result.is_some(),
                records: machine.get_records(),
                keys: machine.get_keys().get_keys(),
                max_value_bytes: self.delegations.get_budget().get_max_delegation_bytes(),
            };
            channel.authorization.admit_transaction(&mut tokens.limiter, &proposal, self.now)?;
        }
        let Applied { entry, write_count } = self.delegations.apply_transaction(
            self.transition,
            (index, slot),
            submission,
            self.now,
        )?;
        self.counters.applied_transactions += 1;
        self.counters.applied_updates += write_count as u64;

        let delegation = &self.delegations[index];
        let (sequence, work_bytes) =
            (entry.sequence, delegation.subscribers.len() * entry.writes.len());
        // A subscribed writer gets each transaction's update before its acknowledgement.
        let has_subscribers = !delegation.subscribers.is_empty();
        let previous = run.take_if(|run| run.channel != id || has_subscribers);
        send_acknowledgements(self.channels, self.connection, previous);
        if has_subscribers {
            self.channels.publish_update(delegation, &entry);
        }
        let length = run.as_ref().map_or(0, |run| run.length) + 1;
        *run = Some(Run { channel: id, number: submission.number, sequence, length });
        Ok(work_bytes)
    }

    fn flush_run(&mut self, run: &mut Option<Run>) {
        send_acknowledgements(self.channels, self.connection, run.take());
    }

    #[cold]
    fn reject_submission(&mut self, channel: ChannelId, number: u64, error: Error) {
        self.counters.rejected_transactions += 1;
        self.counters.overloaded_transactions +=
            u64::from(matches!(error, Error::Overloaded { .. }));
        let rejected = ExecutorResponse::Rejected { channel, number, error: Box::new(error) };
        self.channels.send_message(self.get_address(channel), &rejected);
    }

    fn get_address(&self, channel: ChannelId) -> ChannelAddress {
        ChannelAddress { connection: self.connection, channel }
    }

    fn open_channel(&mut self, open: Box<Open>, needs_vacancy: bool) -> usize {
        let &mut Self { connection, now, lease, height, loader, .. } = self;
        let (channels, delegations) = (&mut *self.channels, &mut *self.delegations);
        Opening {
            connection,
            open,
            needs_vacancy,
            now,
            lease,
            height,
            loader,
            channels,
            delegations,
        }
        .open_channel()
    }

    fn close_channel(&mut self, channel: ChannelId, reason: CloseReason) {
        self.channels.close_channel(self.delegations, self.get_address(channel), reason);
    }

    /// Closes the channel, and offers its slot epoch to the next holder.
    fn release_channel(&mut self, channel: ChannelId) {
        if let Some(&Channel { delegation, slot: Some(slot), .. }) = self.get_channel(channel) {
            self.delegations[delegation].machine.release_slot(slot);
        }
        self.close_channel(channel, CloseReason::Requested);
    }

    fn send_snapshot(&mut self, channel: ChannelId) -> usize {
        let Channels { connections, tokens, .. } = self.channels;
        let Some(state) = connections[self.connection].get_channel(channel) else { return 0 };
        let delegation = &self.delegations[state.delegation];
        let byte_count = delegation.count_snapshot_bytes();
        // A read has no refusal of its own. The client opens again later, and repeats it.
        if let Err(error) =
            state.authorization.admit_read(&mut tokens.limiter, byte_count, self.now)
        {
            self.close_channel(channel, CloseReason::Error(error));
            return 0;
        }
        let snapshot = Box::new(delegation.machine.take_snapshot());
        let response = ExecutorResponse::Snapshot { channel, snapshot };
        self.channels.send_message(self.get_address(channel), &response);
        byte_count
    }

    fn request_checkpoint(&mut self, channel: ChannelId) {
        if let Some(&Channel { delegation, ref authorization, .. }) = self.get_channel(channel)
            && authorization.may_request_checkpoint()
        {
            self.delegations.schedule.request_explicit(delegation, self.now);
        }
    }
}

#[inline]
fn send_acknowledgements(channels: &mut Channels, connection: ConnectionId, run: Option<Run>) {
    if let Some(Run { channel, number, sequence, length }) = run {
        let applied = ExecutorResponse::Applied { channel, number, sequence, run_length: length };
        channels.send_message(ChannelAddress { connection, channel }, &applied);
    }
}

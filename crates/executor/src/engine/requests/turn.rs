//! One turn of one connection: the path of every request.

use std::time::Duration;

use leasehold_machine::{Applied, Submission, Transition};
use leasehold_protocol::wire::{
    ChannelId, CloseReason, ExecutorRequest, ExecutorResponse, FenceCondition, Open, OpenStream,
};
use leasehold_protocol::{Error, Height, KeyPreamble, LeaseId, LogEntry, Time, parse_call};

use super::lookahead::Lookahead;
use super::opening::Opening;
use crate::engine::Counters;
use crate::engine::clients::authorization::Proposal;
use crate::engine::clients::channels::Channels;
use crate::engine::clients::connection::{Channel, ChannelAddress, ConnectionId};
use crate::engine::clients::message_kind::Priority;
use crate::engine::ledger::loader::Loader;
use crate::engine::programs::Programs;
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::{DelegationWriter, Delegations};

/// A transaction that waited longer than this before it was read is refused as overload.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The work of one turn, in bytes of requests. The rest waits for the connection's next turn.
const TURN_BYTES: usize = 128 * 1024;
/// A transaction whose size times its subscribers reaches this runs from the backlog.
pub(super) const LARGE_FAN_OUT_BYTES: usize = 1024 * 1024;
/// A transaction that creates or deletes a key copies all keys of its delegation.
const COPIED_BYTES_PER_WORK_BYTE: usize = 16;

pub(in crate::engine) struct Turn<'a> {
    pub connection: ConnectionId,
    pub now: Time,
    pub lease: Option<LeaseId>,
    pub height: Height,
    /// Why every transaction of this turn is refused.
    pub refusal: Option<Error>,
    /// The requests come from the backlog, which gets one turn between two polls of the sockets.
    pub is_backlog: bool,
    pub loader: &'a Loader,
    pub channels: &'a mut Channels,
    pub delegations: &'a mut Delegations,
    pub transition: &'a mut Transition,
    pub programs: &'a mut Programs,
    pub counters: &'a mut Counters,
}

pub(in crate::engine) fn find_refusal(is_suspended: bool, queue_delay: Duration) -> Option<Error> {
    if is_suspended {
        return Some(Error::Suspended);
    }
    (queue_delay > MAX_QUEUE_DELAY).then(|| Error::Overloaded {
        reason: format!("the request waited {} ms for the executor", queue_delay.as_millis()),
        retry_after_ms: MAX_QUEUE_DELAY.as_millis() as u32,
    })
}

#[inline(always)]
fn has_large_fan_out(delegation: &Delegation, operations: &[u8]) -> bool {
    delegation.subscribers.len() * operations.len() >= LARGE_FAN_OUT_BYTES
}

impl Turn<'_> {
    /// Returns the requests that must wait for a later turn.
    pub fn handle_requests(mut self, mut requests: &[u8]) -> &[u8] {
        let earlier_bytes = self.channels.connections[self.connection].read_work_bytes;
        let mut work_bytes = if self.is_backlog { 0 } else { earlier_bytes };
        // A refusal touches no record, and must be cheaper than the work that it sheds.
        let mut lookahead = Lookahead::new(if self.refusal.is_none() { requests } else { &[] });
        while !requests.is_empty() && work_bytes < TURN_BYTES {
            let connection = &self.channels.connections[self.connection];
            if connection.is_disconnecting || connection.is_output_full() {
                break;
            }
            lookahead.prefetch_ahead(
                connection,
                (self.delegations, self.programs),
                self.transition,
                requests.len(),
            );
            match ExecutorRequest::decode(requests) {
                Ok((ExecutorRequest::Apply { channel, operations, .. }, _))
                    if parse_call(operations).is_some() && self.must_defer_call(channel) =>
                {
                    break;
                }
                Ok((
                    ExecutorRequest::Apply { channel, operations, .. }
                    | ExecutorRequest::Finish { channel, operations, .. },
                    _,
                )) if self.must_defer_fan_out(channel, operations) => break,
                Ok((ExecutorRequest::SendMessage { channel, payload, .. }, _))
                    if self.must_defer_message(channel, payload) =>
                {
                    break;
                }
                // Thousands of spectators may arrive at once, and each costs a signature and a snapshot.
                Ok((ExecutorRequest::Open(open), _))
                    if open.writer.is_none() && self.must_defer_observer() =>
                {
                    break;
                }
                Ok((request, rest)) => {
                    work_bytes += requests.len() - rest.len();
                    requests = self.handle_request(request, rest, &mut work_bytes);
                }
                Err(error) => {
                    self.channels.disconnect_client(self.delegations, self.connection, error);
                }
            }
        }
        self.channels.close_slow_consumers(self.delegations);
        let connection = &mut self.channels.connections[self.connection];
        connection.read_work_bytes = if self.is_backlog { 0 } else { work_bytes };
        if connection.is_disconnecting { &[] } else { requests }
    }

    /// A connection that has other channels would delay their requests too.
    fn must_defer_observer(&self) -> bool {
        let connections = &self.channels.connections;
        !self.is_backlog && !connections.is_eager() && !connections[self.connection].has_channels()
    }

    /// As `must_defer_call`, for a transaction whose updates take long.
    #[inline]
    fn must_defer_fan_out(&self, id: ChannelId, operations: &[u8]) -> bool {
        !self.is_backlog
            && self.refusal.is_none()
            && (self.get_channel(id))
                .is_some_and(|it| has_large_fan_out(&self.delegations[it.delegation], operations))
    }

    /// Returns the requests of `rest` that it did not handle too. Adds to `work_bytes` the work
    /// beyond the size of `request`.
    #[inline(always)]
    fn handle_request<'a>(
        &mut self,
        request: ExecutorRequest<'a>,
        rest: &'a [u8],
        work_bytes: &mut usize,
    ) -> &'a [u8] {
        let (channel, submission) = match request {
            ExecutorRequest::Apply { channel, number, operations } => {
                if let Some(input) = parse_call(operations) {
                    let submission = Submission { number, operations, result: None };
                    self.handle_call(channel, &submission, input, work_bytes);
                    return rest;
                }
                (channel, Submission { number, operations, result: None })
            }
            ExecutorRequest::Finish { channel, number, operations, result } => {
                (channel, Submission { number, operations, result: Some(result) })
            }
            request => {
                *work_bytes += self.handle_control_request(request);
                return rest;
            }
        };
        self.apply_burst(channel, submission, rest, work_bytes)
    }

    #[inline(never)]
    fn handle_control_request(&mut self, request: ExecutorRequest<'_>) -> usize {
        match request {
            ExecutorRequest::Open(open) => {
                return self.open_channel(open, FenceCondition::default());
            }
            ExecutorRequest::OpenIfVacant(open) => {
                return self
                    .open_channel(open, FenceCondition { needs_vacancy: true, holder_tag: 0 });
            }
            ExecutorRequest::OpenWithFence { open, fence } => {
                return self.open_channel(open, fence);
            }
            ExecutorRequest::SendMessage { channel, recipients, payload } => {
                return self.handle_message(channel, recipients, payload);
            }
            ExecutorRequest::Read { channel } => return self.send_snapshot(channel),
            ExecutorRequest::RenewToken { channel, token } => {
                return self.renew_token(channel, &token);
            }
            ExecutorRequest::Checkpoint { channel } => self.request_checkpoint(channel),
            ExecutorRequest::Close { channel } => {
                self.close_channel(channel, CloseReason::Requested)
            }
            ExecutorRequest::Release { channel } => self.release_channel(channel),
            ExecutorRequest::Consumed { channel, cost } => {
                self.channels.connections[self.connection].release_window(channel, cost, self.now);
                self.channels.connections.queue_output(self.connection, Priority::Response);
            }
            ExecutorRequest::OpenStream(open) => self.open_stream(open),
            ExecutorRequest::AwaitPromotion { group } => {
                self.channels.await_promotion(self.connection, group)
            }
            ExecutorRequest::ReportSilence { group, report_key } => {
                self.channels.silence_reports.push((group, Some(report_key)));
            }
            ExecutorRequest::AnnounceReplay { channel, addition_count, last_number } => {
                let address = self.get_address(channel);
                self.channels.start_replay(self.delegations, address, addition_count, last_number);
            }
            ExecutorRequest::Echo(number) => {
                self.channels.connections[self.connection].handle_echo(number)
            }
            ExecutorRequest::Ping => {
                self.channels.connections[self.connection].handle_ping(self.now)
            }
            ExecutorRequest::Apply { .. } | ExecutorRequest::Finish { .. } => {
                unreachable!("`handle_request` handles transactions")
            }
        }
        0
    }

    pub fn get_channel(&self, channel: ChannelId) -> Option<&Channel> {
        self.channels.connections[self.connection].get_channel(channel)
    }

    /// Applies `submission`, and the transactions on the same channel with which `rest` starts,
    /// until one fails. They share their lookups and one acknowledgement.
    #[inline(always)]
    fn apply_burst<'a>(
        &mut self,
        id: ChannelId,
        Submission { mut number, mut operations, mut result }: Submission<'a>,
        mut rest: &'a [u8],
        work_bytes: &mut usize,
    ) -> &'a [u8] {
        let Some(channel) = self.get_channel(id) else { return rest };
        let (index, Some(slot)) = (channel.delegation, channel.slot) else {
            let error = Error::Unauthorized("the channel is an observer".to_owned());
            self.reject_submission(id, number, error);
            return rest;
        };
        let needs_admission = self.refusal.is_some() || !channel.authorization.is_owner();
        let (address, first_number) = (self.get_address(id), number);
        let mut writer = self.delegations.borrow_for_writing(index);
        let needs_admission = needs_admission || self.channels.is_congested(writer.delegation);
        let (mut run_length, mut update_count) = (0, 0);
        let failure = loop {
            if KeyPreamble::is_present(operations) {
                let keys = writer.delegation.machine.get_keys().get_keys();
                *work_bytes += keys.len() + keys.get_text_bytes() / COPIED_BYTES_PER_WORK_BYTE;
            }
            if needs_admission
                && let Err(error) = admit_submission(
                    self.channels,
                    address,
                    &writer,
                    &Submission { number, operations, result },
                    &self.refusal,
                    self.now,
                    work_bytes,
                )
            {
                break Some(error);
            }
            // A value of its own, which stays in registers because its address does not escape.
            let submission = Submission { number, operations, result };
            let Applied { entry, write_count } =
                match writer.apply_transaction(self.transition, slot, &submission, self.now) {
                    Ok(applied) => applied,
                    Err(error) => break Some(error),
                };
            (run_length, update_count) = (run_length + 1, update_count + write_count as u64);
            self.channels.annotate_entry(writer.delegation, None, self.now);
            self.channels.replicate_entry(writer.delegation, LogEntry::Transaction(entry));
            *work_bytes += self.channels.publish_update(
                writer.delegation,
                LogEntry::Transaction(entry),
                self.now,
            );
            match ExecutorRequest::decode_apply(rest) {
                Some((
                    ExecutorRequest::Apply {
                        channel,
                        number: next_number,
                        operations: next_operations,
                    },
                    next,
                )) if channel == id
                    && *work_bytes < TURN_BYTES
                    && !has_large_fan_out(writer.delegation, next_operations)
                    && parse_call(next_operations).is_none() =>
                {
                    *work_bytes += rest.len() - next.len();
                    (number, operations, result, rest) = (next_number, next_operations, None, next);
                }
                _ => break None,
            }
        };
        if run_length > 0 {
            self.counters.applied_transactions += u64::from(run_length);
            self.counters.applied_updates += update_count;
            let number = first_number + u64::from(run_length - 1);
            let sequence = writer.delegation.machine.get_sequence();
            let applied = ExecutorResponse::Applied { channel: id, number, sequence, run_length };
            self.channels.send_message(address, &applied);
        }
        if let Some(error) = failure {
            self.reject_submission(id, number, error);
        }
        rest
    }

    #[cold]
    pub fn reject_submission(&mut self, channel: ChannelId, number: u64, mut error: Error) {
        if let Some(filter) =
            self.get_channel(channel).and_then(|it| it.authorization.get_read_filter())
        {
            filter.filter_error(&mut error);
        }
        self.counters.rejected_transactions += 1;
        self.counters.overloaded_transactions +=
            u64::from(matches!(error, Error::Overloaded { .. }));
        let rejected = ExecutorResponse::Rejected { channel, number, error: Box::new(error) };
        self.channels.send_message(self.get_address(channel), &rejected);
    }

    pub fn get_address(&self, channel: ChannelId) -> ChannelAddress {
        ChannelAddress { connection: self.connection, channel }
    }

    fn open_channel(&mut self, open: Box<Open>, fence: FenceCondition) -> usize {
        let &mut Self { connection, now, lease, height, loader, .. } = self;
        let (channels, delegations) = (&mut *self.channels, &mut *self.delegations);
        Opening { connection, open, fence, now, lease, height, loader, channels, delegations }
            .open_channel()
    }

    fn open_stream(&mut self, open: Box<OpenStream>) {
        let connection = &mut self.channels.connections[self.connection];
        if connection.has_had_channels() || std::mem::replace(&mut connection.is_stream, true) {
            let error = Error::Invalid("OpenStream must be a connection's only request".to_owned());
            return self.channels.disconnect_client(self.delegations, self.connection, error);
        }
        self.channels.stream_requests.push((self.connection, open));
    }

    pub fn close_channel(&mut self, channel: ChannelId, reason: CloseReason) {
        self.channels.close_channel(self.delegations, self.get_address(channel), reason);
    }

    /// Closes the channel, and offers its slot epoch to the next holder.
    fn release_channel(&mut self, channel: ChannelId) {
        if let Some(&Channel { delegation, slot: Some(slot), .. }) = self.get_channel(channel) {
            let entry = self.delegations[delegation].machine.release_slot(slot);
            self.delegations[delegation].release_time = self.now;
            self.channels.replicate_entry(&self.delegations[delegation], entry);
            self.close_channel(channel, CloseReason::Requested);
            let slots = 1 << self.delegations[delegation].get_slot_index(slot);
            self.channels.disconnect_slots((delegation, &mut self.delegations[delegation]), slots);
        } else {
            self.close_channel(channel, CloseReason::Requested);
        }
    }

    fn request_checkpoint(&mut self, channel: ChannelId) {
        if let Some(&Channel { delegation, ref authorization, .. }) = self.get_channel(channel)
            && authorization.may_request_checkpoint()
        {
            self.delegations.schedule.request_explicit(delegation, self.now);
        }
    }
}

/// Applies the turn's `refusal`, and the limits of the group's stream and of the channel's token.
#[inline(never)]
pub(in crate::engine) fn admit_submission(
    channels: &mut Channels,
    address: ChannelAddress,
    writer: &DelegationWriter<'_>,
    submission: &Submission<'_>,
    refusal: &Option<Error>,
    now: Time,
    work_bytes: &mut usize,
) -> Result<(), Error> {
    let is_congested = channels.is_congested(writer.delegation);
    let Channels { connections, tokens, .. } = channels;
    let (channel, machine) = (connections.get_channel(address), &writer.delegation.machine);
    // A client resends its pipeline after `OutOfOrder`, so that takes precedence.
    channel.slot.map_or(Ok(()), |slot| machine.check_order(slot, submission.number))?;
    refusal.clone().map_or(Ok(()), Err)?;
    if is_congested {
        let reason = "the link to the standby carries less than its delegations write".to_owned();
        return Err(Error::Overloaded {
            reason,
            retry_after_ms: MAX_QUEUE_DELAY.as_millis() as u32,
        });
    }
    let proposal = Proposal {
        operations: submission.operations,
        is_finish: submission.result.is_some(),
        records: machine.get_records(),
        keys: machine.get_keys(),
        max_value_bytes: writer.budget.get_max_delegation_bytes(),
    };
    channel.authorization.admit_transaction(&mut tokens.limiter, &proposal, now, work_bytes)
}

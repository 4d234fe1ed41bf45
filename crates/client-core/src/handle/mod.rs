//! The state machine of one handle.
//!
//! ```text
//! Delegating ──▶ Locating ──▶ Active(channel) ◀──▶ Ended      any phase ──▶ Closed
//! ```
//!
//! This file handles the application's calls and the executor's messages. `lifecycle` handles the
//! timers, and with `ledger_responses` makes every change of [`Phase`]. Each other file is one
//! mechanism.

mod backlog;
mod channel;
mod group;
mod ledger_responses;
mod lifecycle;
mod outcomes;
mod ownership;
mod pipeline;
mod reads;
mod requests;
mod slot;
mod status;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use channel::{Channel, OpenChannel};
use group::Membership;
use leasehold_protocol::limits::{MAX_OPERATION_BYTES, MAX_RESULT_BYTES};
use leasehold_protocol::wire::{
    CloseReason, ExecutorResponse, Opened, Snapshot, StandbyAddress, get_update_cost,
};
use leasehold_protocol::{
    self as protocol, AdditionId, Assignment, Delegate, DelegationInfo, DelegationNumber, GroupId,
    KeyList, KeyTable, Origin, Sequence, SigningKey, Time, check_limit,
};
use outcomes::{Outcomes, Recovery};
use reads::Reads;
use requests::Requests;
use slot::{SlotHolder, Tenure};

use crate::backoff::add_jitter;
use crate::core::Context;
use crate::environment::Environment;
use crate::{
    ConnectionState, Error, Event, HandleOptions, Result, Rollback, Started, State,
    TransactionBuffer, TransactionNumber, Update,
};

/// The delay after a transaction that the executor refused for now.
const PAUSE_TIME: Duration = Duration::from_millis(100);
/// The delay after an `Open` that the executor refused for now.
const REOPEN_DELAY: Duration = Duration::from_millis(250);

/// The delegation that a new handle opens.
#[derive(Clone, Debug)]
pub enum Target {
    New(Box<Delegate>),
    /// This delegation or its latest successor.
    Latest(DelegationNumber),
    Exact(DelegationNumber),
}

#[derive(Clone, Debug)]
pub enum Credential {
    Owner(Arc<SigningKey>),
    Token(Bytes),
}

/// Where the delegation is in its life cycle, as far as the handle knows.
enum Phase {
    /// The `Delegate` transaction is pending.
    Delegating,
    /// The handle looks up its delegation, and has reported nothing.
    Locating {
        is_exact: bool,
    },
    /// The ledger is not known to have ended the delegation.
    Active {
        channel: Channel,
        assignment: Assignment,
    },
    /// Every transaction that the delegation committed has been reported.
    Ended(Arc<DelegationInfo>),
    Closed(Box<Error>),
}

/// Whether the handle accepts new work. It only moves down this list.
enum Admission {
    Accepting,
    /// The handle keeps its slot until the executor has answered what it was sent.
    Draining,
    /// The handle has left its slot, and closes with `reason` once every transaction is decided.
    /// If its in-flight transactions were applied, they are in the checkpoint with `last_sequence`.
    Closing {
        reason: Box<Error>,
        last_sequence: Option<Sequence>,
    },
}

/// What the owner last asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Intent {
    /// `HandleOptions::resumes_automatically` decides.
    Default,
    /// Resume whenever the delegation is resumable, until the pending reads are answered.
    Resume,
    /// Revoke the delegation and any successor, and report when the records are writable.
    Revoke,
    /// That is reported. The handle still does not resume, and revokes any successor.
    Revoked,
}

enum Startup {
    /// `is_creator` says whether this handle's `Delegate` transaction created the delegation or
    /// repeated an earlier one. It is `None` without such a transaction.
    Pending { deadline: Time, is_creator: Option<bool> },
    /// A channel has opened. These are the keys of the last snapshot.
    Complete(Arc<KeyTable>),
}

/// The fields that each transaction uses come first, and `repr(C)` keeps them in adjacent cache lines.
#[repr(C)]
pub(crate) struct Handle {
    outcomes: Outcomes,
    reads: Reads,
    admission: Admission,
    phase: Phase,
    slot: SlotHolder,
    membership: Membership,
    intent: Intent,
    startup: Startup,
    requests: Requests,
    /// The last `Started` and `Connection` events.
    started: Option<Arc<Started>>,
    connection_state: ConnectionState,
    /// The value of `started` at the last `Opened`.
    opened: Option<Arc<Started>>,
    private_prefixes: KeyList,
    credential: Credential,
    pub options: HandleOptions,
}

impl Phase {
    #[inline]
    fn get_open_channel(&mut self) -> Option<&mut OpenChannel> {
        match self {
            Self::Active { channel: Channel::Open(channel), .. } => Some(channel),
            _ => None,
        }
    }

    #[inline]
    fn has_open_channel(&self) -> bool {
        matches!(self, Self::Active { channel: Channel::Open(_), .. })
    }
}

impl Admission {
    fn get_close_reason(&self) -> Option<&Error> {
        match self {
            Self::Closing { reason, .. } => Some(reason),
            Self::Accepting | Self::Draining => None,
        }
    }

    /// The first reason stays.
    fn start_closing(&mut self, reason: Error) {
        if self.get_close_reason().is_none() {
            *self = Self::Closing { reason: Box::new(reason), last_sequence: None };
        }
    }
}

fn create_release_error() -> Error {
    Error::invalid("the handle released its slot")
}

/// The application's calls.
impl Handle {
    #[inline]
    pub fn submit_transaction(
        &mut self,
        context: &mut Context,
        transaction: &TransactionBuffer,
        result: Option<&[u8]>,
    ) -> Result<TransactionNumber> {
        let byte_count = transaction.as_bytes().len();
        let is_ordinary = self.phase.has_open_channel()
            && !self.is_backlog_full()
            && matches!(self.admission, Admission::Accepting)
            && self.outcomes.rollback.is_none()
            && self.slot.is_writer()
            && result.is_none()
            && byte_count <= MAX_OPERATION_BYTES
            && self.outcomes.pipeline.has_ample_room(byte_count);
        if !is_ordinary {
            self.admit_transaction(byte_count, result)?;
        }
        let number = self.outcomes.pipeline.push(transaction, result);
        self.send_transactions(context);
        Ok(number)
    }

    #[inline]
    pub fn prefetch_pipeline(&self) {
        protocol::prefetch::prefetch_memory(&self.outcomes.pipeline);
        protocol::prefetch::prefetch_memory(&self.outcomes.rollback);
    }

    pub fn request_checkpoint(&mut self, context: &mut Context) {
        if self.slot.is_writer() {
            self.outcomes.pipeline.request_checkpoint();
            self.send_transactions(context);
        }
    }

    pub fn request_read(&mut self, context: &mut Context) -> Result<()> {
        self.check_admission()?;
        self.check_continuation()?;
        self.reads.add_read()?;
        self.send_reads(context);
        Ok(())
    }

    pub fn request_resume(&mut self) {
        self.intent = Intent::Resume;
    }

    pub fn request_revoke(&mut self, context: &mut Context) {
        self.intent = Intent::Revoke;
        if let Phase::Closed(_) = self.phase {
            self.complete_revoke(context);
        }
    }

    pub fn release_slot(&mut self) -> Result<()> {
        if let Some(number) = self.outcomes.pipeline.get_first_unapplied() {
            return Err(Error::invalid(format!(
                "the slot cannot be released before transaction {number} is applied or rejected"
            )));
        }
        self.start_draining();
        Ok(())
    }

    pub fn start_draining(&mut self) {
        if let Admission::Accepting = self.admission {
            self.admission = Admission::Draining;
        }
    }

    /// Leaves the channel permanently, so that the slot's next holder needs no new epoch. The
    /// ledger's slot count then no longer decides a transaction that is in flight.
    pub fn release_channel(&mut self, context: &mut Context) {
        let Phase::Active { channel, .. } = &mut self.phase else { return };
        if let Channel::Open(OpenChannel { address, .. }) = *channel {
            let link = &mut context.executors.links[address.connection];
            link.release_channel(&mut context.environment.network, address.channel);
            *channel = Channel::Finished;
        }
        channel.replace_with(context, Channel::Finished);
        self.requests.poll_at = context.environment.now;
    }

    pub fn acknowledge_rollback(&mut self) -> Option<Arc<Rollback>> {
        self.outcomes.rollback.take()
    }

    pub fn get_started(&self) -> Option<Arc<Started>> {
        self.started.clone()
    }

    pub fn get_key_table(&self) -> Option<(&KeyTable, &KeyList)> {
        let Startup::Complete(table) = &self.startup else { return None };
        Some((table, &self.private_prefixes))
    }

    pub fn get_standby(&self) -> Option<&str> {
        self.membership.get_standby()
    }

    pub fn is_member(&self, group: GroupId) -> bool {
        self.membership.is_member(group)
    }

    pub fn get_connection_state(&self) -> ConnectionState {
        self.connection_state
    }

    /// Returns the reason if the handle has reported `Closed`.
    pub fn get_close_reason(&self) -> Option<&Error> {
        if let Phase::Closed(reason) = &self.phase { Some(reason) } else { None }
    }

    fn check_admission(&self) -> Result<()> {
        match self.get_close_reason().or(self.admission.get_close_reason()) {
            Some(reason) => Err(reason.clone()),
            None if matches!(self.admission, Admission::Draining) => Err(create_release_error()),
            None => Ok(()),
        }
    }

    fn check_continuation(&self) -> Result<()> {
        self.get_idle_end().map_or(Ok(()), |info| Err(Error::Ended(info.clone())))
    }

    fn admit_transaction(&mut self, byte_count: usize, result: Option<&[u8]>) -> Result<()> {
        self.check_admission()?;
        if let Some(rollback) = &self.outcomes.rollback {
            return Err(Error::RolledBack(rollback.clone()));
        }
        self.check_continuation()?;
        if !self.slot.is_writer() {
            let message = "the handle has no writer slot".to_owned();
            return Err(protocol::Error::Unauthorized(message).into());
        }
        if self.outcomes.pipeline.has_finish() {
            return Err(protocol::Error::Ending(self.outcomes.delegation).into());
        }
        check_limit("the operations' size in bytes", byte_count, MAX_OPERATION_BYTES)?;
        check_limit("the result's size in bytes", result.map_or(0, <[u8]>::len), MAX_RESULT_BYTES)?;
        let is_backlog_full = self.is_backlog_full() && result.is_none();
        self.outcomes.pipeline.reserve_room(byte_count, is_backlog_full)
    }

    #[inline]
    fn is_backlog_full(&mut self) -> bool {
        let count = self.outcomes.pipeline.get_unapplied_count();
        self.phase.get_open_channel().is_some_and(|channel| channel.backlog.is_full(count))
    }

    #[inline]
    fn send_transactions(&mut self, context: &mut Context) {
        if let Some(channel) = self.phase.get_open_channel() {
            channel.send_transactions(context, &mut self.outcomes.pipeline);
        }
    }

    /// State that is read during a replay would lack acknowledged transactions.
    fn send_reads(&mut self, context: &mut Context) {
        if let Some(channel) = self.phase.get_open_channel()
            && self.outcomes.pipeline.get_replay_range().is_none()
        {
            self.reads.send_reads(context, channel);
        }
    }
}

/// The executor's messages.
impl Handle {
    #[inline]
    pub fn handle_response(&mut self, context: &mut Context, response: ExecutorResponse<'_>) {
        match response {
            ExecutorResponse::Applied { number, sequence, .. } => {
                let backlog_count = self.outcomes.pipeline.get_unapplied_count();
                self.outcomes.report_applied(&mut context.environment, number, sequence, true);
                if let Some(channel) = self.phase.get_open_channel() {
                    let applied_count =
                        backlog_count - self.outcomes.pipeline.get_unapplied_count();
                    channel.backlog.record_applied(
                        context.environment.now,
                        applied_count,
                        backlog_count,
                    );
                }
                if self.outcomes.pipeline.has_unsent() {
                    self.send_transactions(context);
                }
                if self.reads.has_unsent() {
                    self.send_reads(context);
                }
            }
            ExecutorResponse::Committed { watermark, .. } => {
                context.ledger.nodes.raise_height(context.environment.now, watermark.height);
                self.outcomes.report_committed(&mut context.environment, watermark);
            }
            ExecutorResponse::Update { sequence, origin, writes, .. } => {
                self.handle_update(context, sequence, (Some(origin), None), writes);
            }
            ExecutorResponse::Addition { sequence, id, writes, .. } => {
                self.handle_update(context, sequence, (None, Some(id)), writes);
            }
            ExecutorResponse::Replied { number, value, .. } => {
                self.outcomes.report_reply(&mut context.environment, number, value);
            }
            ExecutorResponse::Rejected { number, error, .. } => {
                self.handle_rejected(context, number, *error);
            }
            ExecutorResponse::Opened { opened, .. } => self.handle_opened(context, *opened),
            ExecutorResponse::Snapshot { snapshot, .. } => self.handle_snapshot(context, *snapshot),
            ExecutorResponse::Closed { reason, .. } => self.handle_closed(context, *reason),
            ExecutorResponse::Standby { standby, .. } => {
                self.set_standby(context, standby.map(|address| *address))
            }
            ExecutorResponse::SwitchPlanned { .. } => {
                if let Some(standby) = self.membership.get_standby_address() {
                    let (id, is_dedicated) =
                        (self.outcomes.handle, self.options.has_dedicated_connection);
                    context.executors.prepare_link(
                        &mut context.environment,
                        standby,
                        id,
                        is_dedicated,
                    );
                }
            }
            ExecutorResponse::Heartbeat { .. }
            | ExecutorResponse::Disconnect(_)
            | ExecutorResponse::Replicated(_)
            | ExecutorResponse::PingRequest
            | ExecutorResponse::Promoted { .. } => {}
        }
    }

    /// Leaves the channel, and opens another at once. In-flight transactions stay in flight until
    /// a slot count decides them.
    pub fn reopen_channel(&mut self, context: &mut Context) {
        self.leave_channel(context, Channel::Closed { reopen_at: context.environment.now });
        // A standby announces a failover, so its thousands of players need not ask the ledger.
        if self.membership.get_standby().is_some() {
            self.requests.delay_polls(context.environment.now);
        }
    }

    fn set_standby(&mut self, context: &mut Context, standby: Option<StandbyAddress>) {
        let Phase::Active { assignment, .. } = self.phase else { return };
        let now = context.environment.now;
        let standby =
            standby.map(|address| context.executors.insert_standby(now, assignment.lease, address));
        if self.membership.set_standby(standby) {
            let event = Event::Standby(self.get_standby().map(str::to_owned));
            self.outcomes.emit_event(&mut context.environment, event);
        }
    }

    fn leave_channel(&mut self, context: &mut Context, next: Channel) {
        if let Phase::Active { channel, .. } = &mut self.phase {
            channel.replace_with(context, next);
            self.requests.poll_at = context.environment.now;
            context.environment.ready.push(self.outcomes.handle);
        }
    }

    fn handle_opened(&mut self, context: &mut Context, opened: Opened) {
        let Opened { snapshot, watermark, writer, standby, .. } = opened;
        let Phase::Active { channel, .. } = &mut self.phase else { return };
        let Channel::Opening(address) = *channel else { return };
        let (environment, outcomes) = (&mut context.environment, &mut self.outcomes);
        environment.ready.push(outcomes.handle);
        let tenure = writer.filter(|_| self.admission.get_close_reason().is_none());
        match tenure.map(|grant| (self.slot.accept_grant(&grant), grant)) {
            Some((Tenure::First, grant)) => outcomes.pipeline.start_epoch(grant.count),
            Some((Tenure::Continued, grant)) => {
                outcomes.infer_applied(environment, grant.count, grant.last_sequence);
                outcomes.pipeline.rewind();
            }
            Some((Tenure::Interrupted, _)) => {
                self.admission.start_closing(protocol::Error::Displaced.into());
            }
            None => {}
        }
        *channel = Channel::Open(OpenChannel::new(environment.now, address, &outcomes.pipeline));
        if let Admission::Closing { last_sequence, .. } = &mut self.admission {
            *last_sequence = Some(snapshot.sequence);
            return self.leave_channel(context, Channel::Finished);
        }
        context.ledger.nodes.raise_height(environment.now, watermark.height);
        outcomes.report_committed(environment, watermark);
        let state = self.create_state(snapshot);
        self.startup = Startup::Complete(Arc::new(state.key_table.clone()));
        self.outcomes.complete_recovery(environment, &state);
        self.report_failover(environment);
        self.outcomes.emit_event(environment, Event::Opened(Arc::new(state)));
        self.set_standby(context, standby);
        self.reads.repeat_all();
        self.send_transactions(context);
        self.send_reads(context);
    }

    fn report_failover(&mut self, environment: &mut Environment) {
        let previous = std::mem::replace(&mut self.opened, self.started.clone());
        if let (Some(previous), Some(current)) = (previous, &self.opened)
            && previous.assignment.number == current.assignment.number
            && previous.assignment.lease != current.assignment.lease
        {
            let (previous_executor, executor) =
                (previous.executor.clone(), current.executor.clone());
            self.outcomes
                .emit_event(environment, Event::FailedOver { previous_executor, executor });
        }
    }

    fn handle_rejected(&mut self, context: &mut Context, slot_number: u64, error: protocol::Error) {
        use protocol::Error::*;
        let Some(channel) = self.phase.get_open_channel() else { return };
        if channel.consume_stale_rejection() {
            return;
        }
        let pipeline = &mut self.outcomes.pipeline;
        let in_flight_count = pipeline.get_in_flight_count();
        if in_flight_count == 0
            || slot_number != pipeline.get_slot_count() + 1
            || matches!(error, OutOfOrder { .. })
        {
            // The slot numbers disagree. Opening again gives the slot's count.
            return self.reopen_channel(context);
        }
        channel.expect_stale_rejections(in_flight_count - 1);
        pipeline.shrink_window();
        pipeline.rewind();
        let is_replay = pipeline.get_replay_range().is_some();
        let pause = match error {
            Overloaded { retry_after_ms, .. }
                if is_replay || self.options.request.retries_overloaded =>
            {
                Duration::from_millis(retry_after_ms.into())
            }
            Suspended | Ending(_) | StaleDelegation(_) | LeaseEnded(_) | Unavailable(_) => {
                PAUSE_TIME
            }
            _ if is_replay => {
                self.outcomes.recovery = Recovery::RollbackToSnapshot;
                return self.reopen_channel(context);
            }
            error => {
                self.outcomes.reject_first(&mut context.environment, &error.into());
                return self.send_transactions(context);
            }
        };
        channel.pause_until(add_jitter(&mut context.environment, pause));
        context.environment.ready.push(self.outcomes.handle);
    }

    fn handle_update(
        &mut self,
        context: &mut Context,
        sequence: Sequence,
        (origin, addition): (Option<Origin>, Option<AdditionId>),
        writes: &[u8],
    ) {
        let (Some(channel), Startup::Complete(keys)) =
            (self.phase.get_open_channel(), &self.startup)
        else {
            return;
        };
        channel.consume_update(context, get_update_cost(writes));
        self.outcomes.observe_sequence(sequence);
        let operations = Bytes::copy_from_slice(writes);
        let (writer, tick) = match origin {
            Some(Origin::Slot { slot, .. }) => (Some(slot), None),
            Some(Origin::Timer { tick }) => (None, Some(tick)),
            _ => (None, None),
        };
        let update = Update {
            sequence,
            writer,
            tick,
            addition,
            original_keys: keys.get_original_keys().clone(),
            operations,
        };
        self.outcomes.emit_event(&mut context.environment, Event::Update(update));
    }

    fn handle_snapshot(&mut self, context: &mut Context, snapshot: Snapshot) {
        if self.reads.is_empty() {
            return;
        }
        self.reads.complete_one();
        if self.intent == Intent::Resume && self.reads.is_empty() {
            self.intent = Intent::Default;
        }
        self.outcomes.observe_sequence(snapshot.sequence);
        let state = Arc::new(self.create_state(snapshot));
        self.startup = Startup::Complete(Arc::new(state.key_table.clone()));
        self.outcomes.emit_event(&mut context.environment, Event::Snapshot(state));
    }

    fn handle_closed(&mut self, context: &mut Context, reason: CloseReason) {
        use protocol::Error::*;
        let Phase::Active { channel, .. } = &mut self.phase else { return };
        let Some(address) = channel.get_address() else { return };
        // The executor has closed the channel, so leaving it must send no `Close`.
        let was_open =
            matches!(std::mem::replace(channel, Channel::Opening(address)), Channel::Open(_));
        let environment = &mut context.environment;
        let error = match reason {
            CloseReason::Requested => return self.reopen_channel(context),
            CloseReason::Ended(end) => {
                self.requests.raise_poll_height(end.height);
                return self.leave_channel(context, Channel::Finished);
            }
            CloseReason::Switched { group, term, lease } => {
                context.executors.observe_promotion(group, term);
                self.reopen_channel(context);
                return self.follow_primary(context, (group, term), lease);
            }
            CloseReason::Error(error) => error,
        };
        // A primary that is replaced discards its answers, although the standby may have the claim.
        let may_be_claimed = matches!(error, StaleDelegation(_) | LeaseEnded(_) | Suspended);
        if !was_open && !may_be_claimed {
            self.slot.cancel_attempt();
        }
        let next = match error {
            Displaced | Unauthorized(_) | Malformed(_) | Invalid(_) | TooLarge { .. } => {
                if was_open {
                    // Answers are in order, so the executor ignored whatever it did not answer.
                    self.outcomes.pipeline.rewind();
                }
                // A displaced handle opens once more, as an observer, to learn the last sequence.
                let can_observe = error == Displaced && self.admission.get_close_reason().is_none();
                self.admission.start_closing(error.into());
                if can_observe {
                    Channel::Closed { reopen_at: environment.now }
                } else {
                    Channel::Finished
                }
            }
            // The owner's token was signed at an outdated height. The next open has a new one.
            Expired { height, .. } => {
                context.ledger.nodes.raise_height(environment.now, height);
                Channel::Closed { reopen_at: add_jitter(environment, PAUSE_TIME) }
            }
            Overloaded { retry_after_ms, .. } => {
                let delay = REOPEN_DELAY.max(Duration::from_millis(retry_after_ms.into()));
                Channel::Closed { reopen_at: add_jitter(environment, delay) }
            }
            _ => Channel::Closed { reopen_at: add_jitter(environment, REOPEN_DELAY) },
        };
        self.leave_channel(context, next);
    }

    fn create_state(&self, snapshot: Snapshot) -> State {
        let Snapshot { sequence, keys, records: values, versions } = snapshot;
        let (delegation, is_committed) =
            (self.outcomes.delegation, self.outcomes.is_committed(sequence));
        State {
            delegation,
            sequence,
            is_committed,
            keys: keys.get_keys().clone(),
            key_table: keys,
            values,
            versions,
        }
    }
}

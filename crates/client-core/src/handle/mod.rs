//! The state machine of one handle.
//!
//! ```text
//! Delegating ──▶ Locating ──▶ Active(channel) ◀──▶ Ended      any phase ──▶ Closed
//! Relayed
//! ```
//!
//! This file has the state and the application's calls. The other inputs are `executor_responses`,
//! `ledger_responses` and `due_work`. Each other file is one mechanism.

mod backlog;
mod calls;
mod channel;
mod due_work;
mod executor_responses;
mod group;
mod ledger_responses;
mod lifecycle;
mod messages;
mod outcomes;
mod ownership;
mod pipeline;
mod queue_delay;
mod reads;
mod recoverable;
mod relayed;
mod renewal;
mod requests;
mod slot;
mod status;
mod subscription;

use std::sync::Arc;

use calls::Calls;
use channel::{Channel, OpenChannel};
use group::KnownGroup;
use leasehold_protocol::limits::{MAX_OPERATION_BYTES, MAX_RESULT_BYTES};
use leasehold_protocol::{
    self as protocol, Assignment, Delegate, DelegationInfo, DelegationNumber, GroupId, KeyList,
    KeyTable, Sequence, SigningKey, Time, check_limit,
};
pub use lifecycle::{get_changed_keys, list_conflict_keys};
use outcomes::Outcomes;
use reads::{Reader, Reads};
use requests::Requests;
use slot::SlotHolder;
pub use status::Source;

use crate::context::Context;
use crate::credential::Credential;
use crate::{
    CallKind, ConnectionState, Error, HandleOptions, Result, Rollback, Started, TransactionBuffer,
    TransactionNumber,
};

/// The delegation that a new handle opens.
#[derive(Clone, Debug)]
pub enum Target {
    New(Box<Delegate>),
    /// This delegation or its latest successor.
    Latest(DelegationNumber),
    Exact(DelegationNumber),
}

/// Where the delegation is in its life cycle, as far as the handle knows.
enum Phase {
    /// The `Delegate` transaction is pending.
    Delegating,
    /// The handle looks up its delegation, and has reported nothing.
    Locating {
        is_exact: bool,
    },
    /// The ledger is not known to have decided all of the delegation's transactions.
    Active {
        channel: Channel,
        assignment: Assignment,
    },
    /// Every transaction that the delegation committed has been reported.
    Ended(Arc<DelegationInfo>),
    /// A relay follows the delegation for this handle.
    Relayed(Box<relayed::RelayLink>),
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

enum Startup {
    /// `is_creator` says whether this handle's `Delegate` transaction created the delegation or
    /// repeated an earlier one. It is `None` without such a transaction.
    Pending { deadline: Time, is_creator: Option<bool> },
    /// A channel has opened. These are the keys of the last snapshot, less the handle's releases.
    Complete(Arc<KeyTable>),
}

/// The fields that each transaction uses come first, and `repr(C)` keeps them in adjacent cache lines.
#[repr(C)]
pub(crate) struct Handle {
    outcomes: Outcomes,
    reads: Reads,
    admission: Admission,
    phase: Phase,
    queue_delays: Option<Box<queue_delay::QueueDelays>>,
    slot: SlotHolder,
    known_group: KnownGroup,
    calls: Calls,
    startup: Startup,
    requests: Requests,
    /// The last `Started` and `Connection` events.
    started: Option<Arc<Started>>,
    connection_state: ConnectionState,
    /// The slots whose last `Presence` event was a connect.
    pub connected_slots: u64,
    unanswered_message_count: u16,
    pub is_recorded: bool,
    /// The value of `started` at the last `Opened`.
    opened: Option<Arc<Started>>,
    /// The executor has announced the delegation's end on an open channel, after every update.
    has_all_updates: bool,
    /// The delegation that its `Delegate` transaction has created.
    created: Option<DelegationNumber>,
    /// The last poll, if it found the delegation recoverable. The phase is then `Locating`, or `Active`
    /// without a channel.
    recoverable: Option<Arc<DelegationInfo>>,
    private_prefixes: KeyList,
    public: protocol::PublicKeys,
    credential: Credential,
    renewal: Option<renewal::Renewal>,
    /// That of the last `Open`'s subscription.
    opening_position: Option<protocol::UpdatePosition>,
    /// No executor that serves the delegation accepts a token of an earlier generation.
    pub slot_generations: protocol::SlotGenerations,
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
    Error::invalid(
        "the application closed or detached the handle, which rejects what it has not sent: await \
         each transaction before that, or repeat it on a new handle",
    )
}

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
            && self.outcomes.pipeline.has_capacity(byte_count);
        if !is_ordinary {
            // A refusal can request a checkpoint.
            self.admit_transaction(byte_count, result)
                .inspect_err(|_| self.send_transactions(context))?;
        }
        let number = self.outcomes.pipeline.push(transaction, result);
        if let Some(delays) = &mut self.queue_delays {
            delays.record_submission(context.environment.now, number);
        }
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
        self.reads.add_read(Reader::Application { first_poll: self.requests.next_poll })?;
        self.send_reads(context);
        Ok(())
    }

    pub fn request_resume(&mut self, context: &mut Context) {
        self.start_call(context, CallKind::Resume);
    }

    pub fn request_revoke(&mut self, context: &mut Context) {
        self.start_call(context, CallKind::Revoke);
    }

    pub fn cancel_call(&mut self, kind: CallKind, index: usize) {
        self.calls.cancel_call(kind, index);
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
        self.leave_relay(context);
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

    pub fn request_final_state(&mut self) {
        self.outcomes.is_state_requested |= matches!(self.phase, Phase::Ended(_));
    }

    pub fn is_relayed(&self) -> bool {
        matches!(self.phase, Phase::Relayed(_))
    }

    pub fn get_last_rolled_back(&self) -> DelegationNumber {
        self.outcomes.last_rolled_back
    }

    pub fn get_started(&self) -> Option<Arc<Started>> {
        self.started.clone()
    }

    /// Returns the origin of the lineage, once the handle has opened it.
    pub fn get_opened_origin(&self) -> Option<DelegationNumber> {
        self.opened.as_ref().map(|opened| opened.assignment.origin)
    }

    /// Whether it is an owner's handle of a delegation that another call has created.
    pub fn is_attached_owner(&self) -> bool {
        self.created.is_none() && self.credential.get_owner_key().is_some()
    }

    /// Notes that no caller receives the handle. Returns the delegation that this orphans.
    pub fn disown(&mut self) -> Option<(&Arc<SigningKey>, DelegationNumber)> {
        self.opened = None;
        let created = self.created.take().filter(|_| self.options.revokes_automatically);
        self.credential.get_owner_key().zip(created)
    }

    pub fn get_privacy(&self) -> Option<protocol::Privacy<'_>> {
        let Startup::Complete(table) = &self.startup else { return None };
        Some(protocol::Privacy {
            private_prefixes: &self.private_prefixes,
            public: &self.public,
            table,
        })
    }

    pub fn get_standby(&self) -> Option<&str> {
        match &self.phase {
            Phase::Relayed(link) => link.standby.as_deref(),
            _ => self.known_group.get_standby(),
        }
    }

    pub fn is_member(&self, group: GroupId) -> bool {
        self.known_group.is_member(group)
    }

    pub fn get_connection_state(&self) -> ConnectionState {
        self.connection_state
    }

    /// Returns the reason if the handle has reported `Closed`.
    pub fn get_close_reason(&self) -> Option<&Error> {
        if let Phase::Closed(reason) = &self.phase { Some(reason) } else { None }
    }

    pub fn check_admission(&self) -> Result<()> {
        match self.get_close_reason().or(self.admission.get_close_reason()) {
            // Its code `rolled_back` would tell the caller to acknowledge and repeat, without end.
            Some(&Error::CheckpointExpired { delegation, .. }) => {
                Err(protocol::Error::StaleDelegation(delegation).into())
            }
            Some(reason) => Err(reason.clone()),
            None if matches!(self.admission, Admission::Draining) => Err(create_release_error()),
            None => Ok(()),
        }
    }

    fn admit_transaction(&mut self, byte_count: usize, result: Option<&[u8]>) -> Result<()> {
        self.check_admission()?;
        if let Some(rollback) = &self.outcomes.rollback {
            return Err(Error::RolledBack(rollback.clone()));
        }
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
        self.phase.get_open_channel().is_some_and(|channel| channel.backlog.check_limit(count))
    }

    #[inline]
    fn send_transactions(&mut self, context: &mut Context) {
        self.refuse_stale_transactions(context);
        if let Some(channel) = self.phase.get_open_channel() {
            channel.send_transactions(context, &mut self.outcomes.pipeline);
        }
    }

    fn raise_slot_generations(&mut self, generations: &protocol::SlotGenerations) {
        for (slot, generation) in generations.iterate_generations() {
            self.slot_generations.raise_generation(slot, generation);
        }
    }

    /// State that is read during a recovery would lack acknowledged transactions.
    fn send_reads(&mut self, context: &mut Context) {
        if let Some(channel) = self.phase.get_open_channel()
            && !self.outcomes.is_recovering()
        {
            self.reads.send_reads(context, channel);
        } else if let Some(connection) = self.phase.get_open_relay() {
            context.environment.network.send(connection, &protocol::wire::RelayRequest::Read);
        }
    }
}

//! The state machine of one handle. `channel` talks to the executor, `lifecycle` follows the
//! ledger, `owner` resumes and revokes, `replay` recovers from a revert, and `pipeline` holds the
//! transactions.

mod channel;
mod lifecycle;
mod owner;
mod pipeline;
mod replay;

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::limits::{MAX_OPERATION_BYTES, MAX_RESULT_BYTES};
use leasehold_protocol::wire::ChannelId;
use leasehold_protocol::{
    self as protocol, Assignment, Delegate, DelegationInfo, DelegationNumber, Height, HolderRank,
    KeyList, Sequence, SigningKey, Time, check_limit,
};
use pipeline::Pipeline;
use rand::Rng;

use super::network::ConnectionId;
use super::{Context, HandleId};
use crate::{
    Error, Event, HandleOptions, Result, Rollback, Started, TransactionBuffer, TransactionNumber,
};

/// Reads that timed out stay pending until a channel opens.
const MAX_PENDING_READS: u32 = 1 << 14;

/// The delegation that a new handle opens.
#[derive(Clone, Debug)]
pub enum Target {
    New(Delegate),
    /// This delegation or its latest successor.
    Latest(DelegationNumber),
    Exact(DelegationNumber),
}

#[derive(Clone, Debug)]
pub enum Credential {
    Owner(Arc<SigningKey>),
    Token(Bytes),
}

enum Phase {
    /// The `Delegate` transaction is pending.
    Delegating,
    /// The handle looks up `number`, and has reported nothing.
    Locating {
        is_exact: bool,
    },
    /// The ledger is not known to have ended the delegation.
    Active(Assignment),
    /// Every transaction that the delegation committed has been reported.
    Ended(Arc<DelegationInfo>),
    Closed,
}

#[derive(Clone, Copy)]
struct Channel {
    connection: ConnectionId,
    id: ChannelId,
    is_open: bool,
    /// The rejections still to come for transactions that followed a rejected one.
    stale_rejection_count: u32,
}

/// The recovery that is pending after a revert.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recovery {
    None,
    /// The lost transactions wait for a successor that is at `seen_sequence`.
    Replay {
        deadline: Time,
    },
    /// A rollback of everything uncommitted, once the ledger has sent the kept state.
    RollbackToCheckpoint,
    /// A replayed transaction was rejected: a rollback of the rest, once a snapshot shows the state.
    RollbackToSnapshot,
}

/// Whether the in-flight transactions of a handle that lost its slot may have been applied.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Doubt {
    Unbounded,
    /// If they were, they are in the checkpoint with this sequence.
    Until(Sequence),
}

/// Ledger requests of the handle that are queued or pending.
#[derive(Default)]
struct Requests {
    is_polling: bool,
    is_fetching: bool,
    is_resuming: bool,
    /// Stays set after a success, for the rest of the delegation.
    is_revoking: bool,
    /// Delays fetches, resumes and revokes after a failure.
    retry_at: Time,
}

/// The fields that each transaction uses come first, and `repr(C)` keeps them in adjacent cache lines.
#[repr(C)]
pub(super) struct Handle {
    id: HandleId,
    pipeline: Pipeline,
    channel: Option<Channel>,
    /// The executor refused a transaction for now. Nothing is sent until `retry_at`.
    is_paused: bool,
    is_finishing: bool,
    has_version_guards: bool,
    /// The pending reads to send again once a replay is complete.
    deferred_read_count: u32,
    is_checkpoint_requested: bool,
    /// The greatest sequence whose effects the application may have seen.
    seen_sequence: Sequence,
    committed_sequence: Sequence,
    number: DelegationNumber,
    /// The rollback that the application has not acknowledged.
    rollback: Option<Arc<Rollback>>,
    /// The slot epoch on the current delegation, once it is granted.
    epoch: Option<u32>,
    /// A copy of `options.buffer_bytes`.
    buffer_bytes: usize,
    /// Once set, the handle accepts nothing, classifies what it has, and closes.
    close_reason: Option<Error>,
    phase: Phase,
    pub options: HandleOptions,
    credential: Credential,
    pub started: Option<Arc<Started>>,
    /// `None` until the first `Opened`.
    keys: Option<KeyList>,
    /// This handle's `Delegate` transaction created the delegation.
    is_creator: bool,
    holder_id: u64,
    attempt: u32,
    rank: Option<HolderRank>,
    doubt: Doubt,
    recovery: Recovery,
    last_ended: DelegationNumber,
    pending_read_count: u32,
    is_resume_requested: bool,
    /// The application revoked the delegation, so it is not resumed automatically.
    is_revoke_requested: bool,
    is_revoke_awaited: bool,
    requests: Requests,
    /// The least height of the next poll. `None` makes it linearizable.
    poll_height: Option<Height>,
    /// Without a channel, the handle polls the ledger from this time on.
    poll_at: Time,
    /// When to open a channel, to end a pause, or to widen the window of a backlog.
    retry_at: Time,
    open_deadline: Time,
    /// Until then, the first open fences no holder that is connected.
    vacancy_deadline: Time,
}

impl Handle {
    pub fn new(
        context: &mut Context,
        id: HandleId,
        target: Target,
        credential: Credential,
        options: HandleOptions,
    ) -> Self {
        let now = context.ledger.now;
        let mut handle = Self {
            id,
            pipeline: Pipeline::new(options.replays),
            channel: None,
            is_paused: false,
            is_finishing: false,
            has_version_guards: false,
            deferred_read_count: 0,
            is_checkpoint_requested: false,
            seen_sequence: Sequence(0),
            committed_sequence: Sequence(0),
            number: DelegationNumber(0),
            rollback: None,
            close_reason: None,
            phase: Phase::Delegating,
            credential,
            started: None,
            keys: None,
            is_creator: false,
            holder_id: context.ledger.random.random(),
            attempt: 0,
            rank: None,
            epoch: None,
            buffer_bytes: options.buffer_bytes,
            doubt: Doubt::Unbounded,
            recovery: Recovery::None,
            last_ended: DelegationNumber(0),
            pending_read_count: 0,
            is_resume_requested: false,
            is_revoke_requested: false,
            is_revoke_awaited: false,
            requests: Requests::default(),
            poll_height: None,
            poll_at: now,
            retry_at: now,
            open_deadline: now + options.request.timeout,
            vacancy_deadline: now + options.vacancy_timeout,
            options,
        };
        match target {
            Target::Latest(number) => handle.start_locating(number, false),
            Target::Exact(number) => handle.start_locating(number, true),
            Target::New(delegate) => match handle.get_owner_key() {
                Some(key) => {
                    context.start_delegate(id, key.clone(), delegate, handle.options.request)
                }
                None => handle.close(context, Error::invalid("a token cannot create a delegation")),
            },
        }
        handle
    }

    #[inline]
    pub fn submit(
        &mut self,
        context: &mut Context,
        transaction: &TransactionBuffer,
        result: Option<&[u8]>,
    ) -> Result<TransactionNumber> {
        let operations = transaction.as_bytes();
        let buffered_bytes = self.pipeline.get_buffered_bytes();
        let is_ordinary = self.is_open()
            && self.close_reason.is_none()
            && self.rollback.is_none()
            && !self.is_finishing
            && self.epoch.is_some()
            && result.is_none()
            && operations.len() <= MAX_OPERATION_BYTES
            && buffered_bytes + operations.len() <= self.buffer_bytes / 2;
        if !is_ordinary {
            self.admit_transaction(operations, result)?;
        }
        self.has_version_guards |= transaction.has_version_guard();
        let number = self.pipeline.push(operations, result);
        self.send_transactions(context);
        Ok(number)
    }

    #[inline]
    pub fn prefetch_pipeline(&self) {
        protocol::prefetch::prefetch_memory(&self.pipeline);
        protocol::prefetch::prefetch_memory(&self.seen_sequence);
    }

    fn admit_transaction(&mut self, operations: &[u8], result: Option<&[u8]>) -> Result<()> {
        if let Some(reason) = &self.close_reason {
            return Err(reason.clone());
        }
        if let Some(rollback) = &self.rollback {
            return Err(Error::RolledBack(rollback.clone()));
        }
        if let Some(info) = self.get_idle_end() {
            return Err(Error::Ended(info.clone()));
        }
        if self.options.slot.is_none() {
            return Err(
                protocol::Error::Unauthorized("the handle has no writer slot".to_owned()).into()
            );
        }
        if self.is_finishing {
            return Err(protocol::Error::Ending(self.number).into());
        }
        check_limit("the operations' size in bytes", operations.len(), MAX_OPERATION_BYTES)?;
        check_limit("the result's size in bytes", result.map_or(0, <[u8]>::len), MAX_RESULT_BYTES)?;
        let (buffered_bytes, limit) = (self.pipeline.get_buffered_bytes(), self.buffer_bytes);
        // An empty buffer takes any transaction, so that a small limit cannot block a handle forever.
        if buffered_bytes > 0 && buffered_bytes + operations.len() > limit {
            return Err(Error::BufferFull { buffered_bytes, limit });
        }
        // Only a checkpoint empties a replay buffer.
        self.is_checkpoint_requested |=
            self.options.replays && buffered_bytes + operations.len() > limit / 2;
        self.is_finishing = result.is_some();
        Ok(())
    }

    pub fn request_checkpoint(&mut self, context: &mut Context) {
        self.is_checkpoint_requested = self.options.slot.is_some();
        self.send_transactions(context);
    }

    pub fn request_read(&mut self, context: &mut Context) -> Result<()> {
        if let Some(reason) = &self.close_reason {
            return Err(reason.clone());
        }
        if let Some(info) = self.get_idle_end() {
            return Err(Error::Ended(info.clone()));
        }
        if self.pending_read_count == MAX_PENDING_READS {
            let reason = format!("the handle has {MAX_PENDING_READS} pending reads");
            return Err(protocol::Error::Overloaded { reason, retry_after_ms: 100 }.into());
        }
        self.pending_read_count += 1;
        self.send_reads(context, 1);
        Ok(())
    }

    pub fn release_slot(&mut self, context: &mut Context) -> Result<()> {
        if let Some(number) = self.pipeline.get_first_unapplied() {
            return Err(Error::invalid(format!(
                "the slot cannot be released before transaction {number} is applied or rejected"
            )));
        }
        self.close_reason.get_or_insert_with(|| Error::invalid("the handle released its slot"));
        self.release_channel(context);
        context.ready.push(self.id);
        Ok(())
    }

    pub fn acknowledge_rollback(&mut self) -> Option<Arc<Rollback>> {
        self.rollback.take()
    }

    /// Returns the reason if the handle has reported `Closed`.
    pub fn get_close_reason(&self) -> Option<&Error> {
        self.close_reason.as_ref().filter(|_| matches!(self.phase, Phase::Closed))
    }

    #[inline]
    fn is_open(&self) -> bool {
        self.channel.is_some_and(|channel| channel.is_open)
    }

    fn get_owner_key(&self) -> Option<&Arc<SigningKey>> {
        match &self.credential {
            Credential::Owner(key) => Some(key),
            Credential::Token(_) => None,
        }
    }

    #[inline]
    fn emit_event(&self, context: &mut Context, event: Event) {
        context.events.push((self.id, event));
    }
}

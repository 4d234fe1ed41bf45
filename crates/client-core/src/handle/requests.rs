//! A handle's requests to the ledger. At most one of each kind is pending.

use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::{DelegationNumber, Height, Query, Time};

use crate::context::Context;
use crate::responses::Member;
use crate::{Credential, TransactionNumber};

/// A new delegation or a new primary normally opens long before its handle would poll.
const FIRST_POLL_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Request {
    Idle { until: Time },
    Pending,
}

impl Request {
    pub const DUE: Self = Self::Idle { until: Time::ZERO };

    /// Returns whether the caller should send the request now, and makes it pending if so.
    pub fn try_start(&mut self, now: Time) -> bool {
        let is_due = matches!(*self, Self::Idle { until } if now >= until);
        if is_due {
            *self = Self::Pending;
        }
        is_due
    }

    pub fn complete(&mut self, now: Time, has_failed: bool) {
        *self = if has_failed { Self::Idle { until: now + RETRY_DELAY } } else { Self::DUE };
    }
}

/// Counts a handle's polls, from 1.
pub(super) type PollNumber = u64;

/// A linearizable poll. Another client may have resumed or revoked the delegation since any other,
/// so only this decides the calls, reads and transactions that preceded it.
#[derive(Clone, Copy, Default)]
pub(super) struct Confirmation {
    pub poll: PollNumber,
    pub last_transaction: TransactionNumber,
}

pub(super) struct Requests {
    pub poll: Request,
    pub next_poll: PollNumber,
    /// That of the poll in flight, and the last one that was answered.
    pub pending_confirmation: Option<Confirmation>,
    pub confirmation: Confirmation,
    /// The last poll found a revoke of the active delegation.
    pub is_revoked: bool,
    /// The least height of the next poll. `None` makes it linearizable.
    pub poll_height: Option<Height>,
    /// Without a channel, the handle polls the ledger from this time on.
    pub poll_at: Time,
    pub fetch: Request,
    /// The delegation of the last fetch, if that is a `Query::Checkpoint`.
    pub fetched_checkpoint: Option<DelegationNumber>,
    /// The token of the last fetch, and those from which the ledger has withheld a checkpoint.
    pub fetch_token: Option<Bytes>,
    pub redacted_tokens: Vec<Bytes>,
    /// Whether the kept state of the recoverable delegation allows a replay, once it is fetched.
    pub allows_replay: Option<bool>,
    pub resume: Request,
    /// A resume that timed out may still take effect up to this height.
    pub resume_validity: Option<Height>,
    /// Stays pending after a success, for the rest of the delegation.
    pub revoke: Request,
    /// The earliest time of the next report of an unreachable executor.
    pub report_at: Time,
    /// The same for the report of a stall, which precedes that one.
    pub stall_report_at: Time,
}

impl Requests {
    pub fn new() -> Self {
        Self {
            poll: Request::DUE,
            next_poll: 1,
            pending_confirmation: None,
            confirmation: Confirmation::default(),
            is_revoked: false,
            poll_height: None,
            poll_at: Time::ZERO,
            fetch: Request::DUE,
            fetched_checkpoint: None,
            fetch_token: None,
            redacted_tokens: Vec::new(),
            allows_replay: None,
            resume: Request::DUE,
            resume_validity: None,
            revoke: Request::DUE,
            report_at: Time::ZERO,
            stall_report_at: Time::ZERO,
        }
    }

    /// With `last_transaction`, the poll is a [`Confirmation`].
    pub fn start_poll(
        &mut self,
        context: &mut Context,
        member: Member,
        last_transaction: Option<TransactionNumber>,
    ) {
        if self.poll.try_start(context.environment.now) {
            // The client's height is common to all handles, so their polls share queries.
            let known_height = context.ledger.nodes.get_height();
            let min_height = self.poll_height.map(|height| height.max(known_height));
            context.batches.queue_poll(member, min_height.filter(|_| last_transaction.is_none()));
            self.pending_confirmation = last_transaction
                .map(|last_transaction| Confirmation { poll: self.next_poll, last_transaction });
            self.next_poll += 1;
        }
    }

    pub fn start_fetch(
        &mut self,
        context: &mut Context,
        member: Member,
        (query, credential): (Query, &Credential),
    ) {
        if self.fetch.try_start(context.environment.now) {
            self.fetched_checkpoint =
                if let Query::Checkpoint(number) = query { Some(number) } else { None };
            if let Credential::Token(token) = credential {
                self.fetch_token = Some(token.clone());
            }
            context.batches.queue_fetch(member, query, credential.clone());
        }
    }

    pub fn delay_polls(&mut self, now: Time) {
        self.poll_at = now + FIRST_POLL_DELAY;
    }

    pub fn raise_poll_height(&mut self, height: Height) {
        self.poll_height = self.poll_height.max(Some(height));
    }

    /// Returns whether one of the handle's resumes may yet start a successor.
    pub fn is_resuming(&self) -> bool {
        self.resume == Request::Pending
            || self.resume_validity.is_some_and(|height| self.poll_height <= Some(height))
    }
}

//! How a handle starts, changes its delegation or its primary, and closes.

use leasehold_protocol::{
    self as protocol, AbandonCause, Assignment, Continuation, DelegationInfo, DelegationNumber,
    GroupEpoch, GroupId, KeyList, KeyTable, LeaseId, Outcome, Query,
};
use rand::Rng;

use super::calls::Calls;
use super::channel::Channel;
use super::group::KnownGroup;
use super::outcomes::{Outcomes, Recovery};
use super::pipeline::Pipeline;
use super::queue_delay::QueueDelays;
use super::reads::Reads;
use super::relayed::RelayLink;
use super::requests::{Request, Requests};
use super::slot::SlotHolder;
use super::{Admission, Handle, Phase, Startup, Target};
use crate::call::CallKind;
use crate::context::Context;
use crate::credential::Credential;
use crate::delegate_queue::DelegateRequest;
use crate::responses::Member;
use crate::{ConnectionState, Error, Event, HandleId, HandleOptions};

pub(super) fn get_continuation(info: &DelegationInfo) -> Option<&Continuation> {
    info.end.as_ref().map(|end| &end.continuation)
}

/// Returns the keys whose change on the ledger abandoned the delegation.
pub fn get_changed_keys(info: &DelegationInfo) -> Option<&Vec<String>> {
    match get_continuation(info)? {
        Continuation::Terminal(Outcome::Abandoned(AbandonCause::KeysChanged(keys))) => Some(keys),
        _ => None,
    }
}

/// Returns the keys of `table`, and the changed ones that the delegation gained after that snapshot.
pub fn list_conflict_keys(table: &KeyTable, changed_keys: &[String]) -> KeyList {
    let mut keys: Vec<_> = table.get_keys().iter().collect();
    keys.extend(
        changed_keys.iter().map(String::as_str).filter(|key| table.find_key(key).is_none()),
    );
    // The snapshot's keys may since have been replaced, so both together can exceed the limit.
    KeyList::new(keys)
        .or_else(|_| KeyList::new(changed_keys.iter().map(String::as_str).collect::<Vec<_>>()))
        .unwrap_or_default()
}

impl Handle {
    pub fn new(
        context: &mut Context,
        id: HandleId,
        target: Target,
        credential: Credential,
        options: HandleOptions,
    ) -> Self {
        let (now, holder_id) = (context.environment.now, context.environment.random.random());
        let mut handle = Self {
            outcomes: Outcomes::new(id, Pipeline::new(&options)),
            reads: Reads::default(),
            admission: Admission::Accepting,
            phase: Phase::Delegating,
            slot: SlotHolder::new(options.slot, holder_id, now + options.vacancy_timeout),
            known_group: KnownGroup::default(),
            calls: Calls::default(),
            startup: Startup::Pending {
                deadline: now + options.get_open_timeout(),
                is_creator: None,
            },
            requests: Requests::new(),
            started: None,
            opened: None,
            has_all_updates: false,
            created: None,
            recoverable: None,
            renewal: None,
            opening_position: None,
            slot_generations: Default::default(),
            queue_delays: options.max_queue_delay.map(|delay| Box::new(QueueDelays::new(delay))),
            private_prefixes: Default::default(),
            public: Default::default(),
            is_recorded: false,
            connection_state: ConnectionState::Connected,
            connected_slots: 0,
            unanswered_message_count: 0,
            credential,
            options,
        };
        match (target, &handle.credential) {
            (Target::Latest(number), credential) => {
                match RelayLink::for_credential(context, credential) {
                    Some(link) => {
                        // A match that is younger than the token's delay has no state to show yet.
                        handle.extend_timeouts(credential.get_delay());
                        (handle.phase, handle.outcomes.delegation) = (Phase::Relayed(link), number);
                    }
                    None => handle.start_locating(number, false),
                }
            }
            (Target::Exact(number), _) => handle.start_locating(number, true),
            (Target::New(delegate), _) if handle.options.replays && delegate.program.is_some() => {
                handle.close(context, leasehold_protocol::Error::program_replay().into());
            }
            (Target::New(delegate), Credential::Owner(key)) => {
                let (member, options) = (handle.get_member(), handle.options.request);
                handle.is_recorded = delegate.is_recorded;
                handle.private_prefixes = delegate.private_prefixes.clone();
                handle.public = leasehold_protocol::PublicKeys::from_request(&delegate);
                let (key, queued_at) = (key.clone(), context.environment.now);
                let request = DelegateRequest {
                    member,
                    key,
                    delegate,
                    options,
                    queued_at,
                    is_withdrawn: false,
                    may_report: handle.options.revokes_automatically,
                };
                context.batches.delegates.push_request(request);
            }
            (Target::New(_), Credential::Token(_)) => {
                handle.close(context, Error::invalid("a token cannot create a delegation"));
            }
        }
        handle
    }

    /// Closes the handle because the ledger has another chain or protocol version.
    pub fn abort(&mut self, context: &mut Context, cause: &protocol::Error) {
        if self.outcomes.has_undecided() || self.outcomes.is_recovering() {
            self.close_without_outcomes(context, Error::Interrupted(cause.clone()));
        } else if !matches!(self.phase, Phase::Delegating | Phase::Closed(_)) {
            self.close(context, cause.clone().into());
        }
    }

    /// Reconnects to `lease` if it is the primary of a later term. The delegation's number, its
    /// sequence and the slot's count continue there.
    pub fn follow_primary(
        &mut self,
        context: &mut Context,
        (group, term): (GroupId, GroupEpoch),
        lease: LeaseId,
    ) {
        let Phase::Active { assignment, channel } = &mut self.phase else { return };
        if !self.known_group.observe_term(group, term) || assignment.lease == lease {
            return;
        }
        assignment.lease = lease;
        if !matches!(channel, Channel::Finished) {
            self.reopen_channel(context);
        }
        self.set_standby(context, None);
    }

    pub(super) fn get_member(&self) -> Member {
        (self.outcomes.handle, self.outcomes.delegation)
    }

    pub(super) fn start_poll(&mut self, context: &mut Context) {
        let pipeline = &self.outcomes.pipeline;
        let has_waiting_work = pipeline.get_unapplied_count() > 0 || !self.reads.is_empty();
        let needs_confirmation =
            self.has_unconfirmed_call() || (has_waiting_work && self.get_idle_end().is_some());
        let last_transaction = needs_confirmation.then(|| pipeline.get_last_number());
        self.requests.start_poll(context, self.get_member(), last_transaction);
    }

    pub(super) fn start_fetch(&mut self, context: &mut Context, query: Query) {
        let token = self.find_fetch_token().cloned().map(Credential::Token);
        let credential = token.as_ref().unwrap_or(&self.credential);
        self.requests.start_fetch(context, self.get_member(), (query, credential));
    }

    pub(super) fn start_locating(&mut self, number: DelegationNumber, is_exact: bool) {
        (self.phase, self.outcomes.delegation) = (Phase::Locating { is_exact }, number);
    }

    pub(super) fn start_delegation(&mut self, context: &mut Context, assignment: Assignment) {
        let now = context.environment.now;
        self.phase = Phase::Active { channel: Channel::Closed { reopen_at: now }, assignment };
        self.outcomes.delegation = assignment.number;
        let requests = &mut self.requests;
        requests.raise_poll_height(assignment.start_height);
        requests.delay_polls(now);
        (requests.report_at, requests.allows_replay) = (now, None);
        (requests.revoke, requests.resume_validity) = (Request::DUE, None);
        (requests.is_revoked, self.has_all_updates) = (false, false);
        self.calls.observe_successor();
        context.environment.ready.push(self.outcomes.handle);
    }

    pub(super) fn close(&mut self, context: &mut Context, mut reason: Error) {
        if let Startup::Pending { is_creator: Some(true), .. } = self.startup {
            reason = reason.into_incomplete(self.outcomes.delegation);
        }
        self.leave_relay(context);
        self.leave_channel(context, Channel::Finished);
        self.outcomes.emit_deferred_events(&mut context.environment);
        self.outcomes.reject_unapplied(&mut context.environment, &reason);
        self.phase = Phase::Closed(Box::new(reason.clone()));
        self.connection_state = ConnectionState::Disconnected;
        self.end_calls(context, CallKind::Revoke, &reason);
        self.end_calls(context, CallKind::Resume, &reason);
        self.outcomes.emit_event(&mut context.environment, Event::Closed(Box::new(reason)));
    }

    /// `Rejected` would claim that the remaining transactions had no effect.
    pub(super) fn close_without_outcomes(&mut self, context: &mut Context, reason: Error) {
        self.outcomes.pipeline.roll_back();
        self.outcomes.recovery = Recovery::None;
        self.close(context, reason);
    }
}

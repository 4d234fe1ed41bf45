//! A handle's phases: its timers, and what the ledger tells it.
//!
//! A healthy handle sends nothing to the ledger. Any other polls its delegation once per block,
//! and the committed slot counts decide every transaction that its executor did not.

use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::wire::{ExecutorRequest, Open, Watermark};
use leasehold_protocol::{
    self as protocol, AbandonCause, Answer, Assignment, Continuation, DelegationInfo,
    DelegationNumber, Effect, GroupEpoch, GroupId, Height, KeyTable, LeaseId, Outcome, Query,
    ReadFilter, SigningKey, Time, Token, UNREACHABLE_REPORT_INTERVAL,
};
use rand::Rng;

use super::channel::Channel;
use super::group::Membership;
use super::outcomes::{Outcomes, Recovery};
use super::pipeline::Pipeline;
use super::reads::Reads;
use super::requests::{Request, Requests};
use super::slot::SlotHolder;
use super::{Admission, Credential, Handle, Intent, Phase, Startup, Target, create_release_error};
use crate::batches::{Member, Response};
use crate::core::Context;
use crate::executors::{Condition, Reachability};
use crate::ledger::describe_cause;
use crate::{
    Conflict, ConnectionState, Error, Event, HandleId, HandleOptions, Records, Result, Started,
    State,
};

fn get_continuation(info: &DelegationInfo) -> Option<&Continuation> {
    info.end.as_ref().map(|end| &end.continuation)
}

/// Returns the keys whose change on the ledger abandoned the delegation.
fn get_changed_keys(info: &DelegationInfo) -> Option<&Vec<String>> {
    match get_continuation(info)? {
        Continuation::Terminal(Outcome::Abandoned(AbandonCause::KeysChanged(keys))) => Some(keys),
        _ => None,
    }
}

impl Credential {
    fn get_owner_key(&self) -> Option<&Arc<SigningKey>> {
        if let Self::Owner(key) = self { Some(key) } else { None }
    }

    /// Returns the filter that the executor applies for this credential. The handle applies it to
    /// what it reads from the ledger, so that its application sees the same records on every path.
    fn create_read_filter(&self, keys: &KeyTable) -> Option<ReadFilter> {
        let Self::Token(encoding) = self else { return None };
        let token = Token::decode_unverified(encoding).ok()?;
        Some(ReadFilter::new(
            token.access.get_scope()?.readable.as_ref()?,
            keys.get_original_keys(),
        ))
    }
}

/// The timers.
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
            membership: Membership::default(),
            intent: Intent::Default,
            startup: Startup::Pending { deadline: now + options.request.timeout, is_creator: None },
            requests: Requests::new(),
            started: None,
            opened: None,
            private_prefixes: Default::default(),
            connection_state: ConnectionState::Connected,
            credential,
            options,
        };
        match (target, &handle.credential) {
            (Target::Latest(number), _) => handle.start_locating(number, false),
            (Target::Exact(number), _) => handle.start_locating(number, true),
            (Target::New(delegate), _) if handle.options.replays && delegate.program.is_some() => {
                handle.close(context, leasehold_protocol::Error::program_replay().into());
            }
            (Target::New(delegate), Credential::Owner(key)) => {
                let (member, options) = (handle.get_member(), handle.options.request);
                handle.private_prefixes = delegate.private_prefixes.clone();
                context.batches.queue_delegate(member, key.clone(), *delegate, options);
            }
            (Target::New(_), Credential::Token(_)) => {
                handle.close(context, Error::invalid("a token cannot create a delegation"));
            }
        }
        handle
    }

    /// Does whatever is due. Returns whether the handle needs this call again on the next tick.
    pub fn advance_phase(&mut self, context: &mut Context) -> bool {
        let now = context.environment.now;
        if matches!(self.phase, Phase::Delegating | Phase::Closed(_)) {
            return false;
        }
        if matches!(self.startup, Startup::Pending { deadline, .. } if now >= deadline) {
            self.close(context, self.describe_open_timeout(context));
        }
        if matches!(self.outcomes.recovery, Recovery::Replay { deadline } if now >= deadline) {
            self.outcomes.recovery = Recovery::RollbackToCheckpoint;
        }
        let is_answered = self.outcomes.pipeline.get_in_flight_count() == 0
            && (!self.outcomes.is_recovering() || matches!(self.phase, Phase::Ended(_)));
        if matches!(self.admission, Admission::Draining) && is_answered {
            self.admission.start_closing(create_release_error());
            self.release_channel(context);
        }
        let mut needs_tick = true;
        match &self.phase {
            Phase::Delegating | Phase::Closed(_) => return false,
            Phase::Locating { .. } => self.start_poll(context),
            &Phase::Active { assignment, .. } => {
                needs_tick = self.advance_active(context, assignment)
            }
            Phase::Ended(info) => self.advance_ended(context, info.clone()),
        }
        self.report_connection_state(context);
        needs_tick
    }

    /// Returns whether what the handle waits for is behind a download that makes progress.
    pub fn is_downloading(&self, context: &Context) -> bool {
        let Context { environment, ledger, .. } = context;
        match &self.phase {
            Phase::Active { channel, .. } if let Some(address) = channel.get_address() => {
                environment.network.is_downloading(address.connection, environment.now)
            }
            _ => ledger.nodes.is_downloading(environment),
        }
    }

    pub fn extend_timeouts(&mut self, duration: Duration) {
        if let Startup::Pending { deadline, .. } = &mut self.startup {
            *deadline += duration;
        }
        if let Recovery::Replay { deadline } = &mut self.outcomes.recovery {
            *deadline += duration;
        }
    }

    /// Closes the handle because the ledger has another chain or protocol version.
    pub fn abort(&mut self, context: &mut Context, cause: &protocol::Error) {
        if self.outcomes.has_undecided() || self.outcomes.is_recovering() {
            self.close_without_outcomes(context, Error::Interrupted(cause.clone()));
        } else if !matches!(self.phase, Phase::Delegating | Phase::Closed(_)) {
            self.close(context, cause.clone().into());
        }
    }

    fn advance_active(&mut self, context: &mut Context, assignment: Assignment) -> bool {
        let (now, member) = (context.environment.now, self.get_member());
        let is_revoking = self.continue_revoke(context);
        let Phase::Active { channel, .. } = &mut self.phase else { return false };
        let condition = channel.get_condition(&context.executors);
        let is_reopen_due = matches!(*channel, Channel::Closed { reopen_at } if now >= reopen_at);
        if let Channel::Open(channel) = channel {
            let is_limited = channel.advance_flow(context, &mut self.outcomes.pipeline);
            if condition == Some(Condition::Healthy) {
                return is_limited
                    || is_revoking
                    || !matches!(self.admission, Admission::Accepting);
            }
        }
        let is_closing = self.admission.get_close_reason().is_some();
        if is_closing && !self.outcomes.has_undecided() {
            self.advance_closing(context);
            return true;
        }
        if self.outcomes.recovery == Recovery::RollbackToCheckpoint {
            self.start_fetch(context, Query::Checkpoint(assignment.number));
        }
        let Assignment { lease: lease_id, start_height, .. } = assignment;
        // The lease of a promoted standby may be younger than the delegation.
        let height = start_height.max(context.ledger.nodes.get_height());
        context.executors.await_promotions(&mut context.environment, lease_id);
        let lease = context.executors.use_lease(now, lease_id, height, member.0);
        let reachability = lease.get_reachability();
        if let Some(executor) = lease.get_executor().map(str::to_owned) {
            self.report_start(context, assignment, executor);
        }
        if is_reopen_due && (!is_closing || self.outcomes.pipeline.get_in_flight_count() > 0) {
            self.open_channel(context, assignment);
        }
        if reachability == Reachability::Unreachable
            && self.options.revokes_automatically
            && !is_closing
            && now >= self.requests.report_at
            && let Some(key) = self.credential.get_owner_key()
        {
            self.requests.report_at = now + UNREACHABLE_REPORT_INTERVAL;
            context.batches.queue_report(member, key, lease_id);
        }
        let is_suspect = condition.is_some_and(|condition| condition != Condition::Healthy);
        if is_suspect || reachability == Reachability::Ended || now >= self.requests.poll_at {
            self.start_poll(context);
        }
        true
    }

    /// Returns whether the owner wants the delegation revoked.
    fn continue_revoke(&mut self, context: &mut Context) -> bool {
        let is_revoking = matches!(self.intent, Intent::Revoke | Intent::Revoked);
        if let Some(key) = self.credential.get_owner_key()
            && is_revoking
            && self.requests.revoke.try_start(context.environment.now)
        {
            context.batches.queue_revoke(self.get_member(), key);
        }
        is_revoking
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
        if !self.membership.observe_term(group, term) || assignment.lease == lease {
            return;
        }
        assignment.lease = lease;
        if !matches!(channel, Channel::Finished) {
            self.reopen_channel(context);
        }
        self.set_standby(context, None);
    }

    fn open_channel(&mut self, context: &mut Context, assignment: Assignment) {
        let Context { environment, executors, ledger, .. } = context;
        let Phase::Active { channel, .. } = &mut self.phase else { return };
        let (id, is_dedicated) = (self.outcomes.handle, self.options.has_dedicated_connection);
        let Some(address) = executors.bind_channel(environment, assignment.lease, id, is_dedicated)
        else {
            return;
        };
        *channel = Channel::Opening(address);
        let height = ledger.nodes.get_height().max(assignment.start_height);
        let token = environment.get_token(&self.credential, Some(assignment.lease), height);
        let is_closing = self.admission.get_close_reason().is_some();
        let open = Box::new(Open {
            channel: address.channel,
            assignment,
            token,
            writer: self.slot.start_attempt().filter(|_| !is_closing),
            is_subscribed: self.options.is_subscribed,
            replays: self.options.replays,
        });
        let request = match self.slot.requires_vacancy(environment.now) {
            true => ExecutorRequest::OpenIfVacant(open),
            false => ExecutorRequest::Open(open),
        };
        executors.links[address.connection].send_request(&mut environment.network, &request);
    }

    fn advance_ended(&mut self, context: &mut Context, info: Arc<DelegationInfo>) {
        let continuation = get_continuation(&info).expect("the delegation has ended");
        let is_closing = self.admission.get_close_reason().is_some();
        // The resume does not wait for the kept state, so that one block's reverts share a batch.
        if info.is_reserved {
            // The ledger starts the successor itself, unless a revoke cancels the reservation.
            self.continue_revoke(context);
        } else if *continuation == Continuation::Resumable && !is_closing && self.will_resume() {
            self.start_resume(context);
        }
        let can_replay = !matches!(continuation, Continuation::Terminal(_)) && self.can_replay();
        if self.outcomes.recovery != Recovery::None && !can_replay {
            self.outcomes.recovery = Recovery::RollbackToCheckpoint;
        }
        if self.outcomes.recovery == Recovery::RollbackToCheckpoint {
            return self.start_fetch(context, Query::Checkpoint(self.outcomes.delegation));
        }
        match (continuation, &self.startup) {
            _ if is_closing => self.advance_closing(context),
            (Continuation::Successor(assignment), _) => self.start_delegation(context, *assignment),
            (_, Startup::Complete(keys)) if get_changed_keys(&info).is_some() => {
                self.start_fetch(context, Query::Records(keys.get_keys().clone()));
            }
            (Continuation::Terminal(_), _) => self.close(context, Error::Ended(info)),
            (Continuation::Resumable, _) if self.requests.resume == Request::Pending => {}
            (Continuation::Resumable, Startup::Pending { .. }) if self.get_idle_end().is_some() => {
                self.close(context, Error::Ended(info));
            }
            (Continuation::Resumable, _) => {
                if self.get_idle_end().is_some() {
                    self.reject_waiting_calls(context, &Error::Ended(info.clone()));
                }
                if !self.requests.is_resuming() && !info.is_reserved {
                    self.complete_revoke(context);
                }
                self.start_poll(context);
            }
        }
    }

    /// Their caller may be the one that has to resume the delegation.
    fn reject_waiting_calls(&mut self, context: &mut Context, error: &Error) {
        self.outcomes.reject_unapplied(&mut context.environment, error);
        for _ in 0..self.reads.take_all() {
            context.environment.failed_reads.push((self.outcomes.handle, error.clone()));
        }
    }

    /// Closes a handle none of whose transactions may still commit.
    fn advance_closing(&mut self, context: &mut Context) {
        if self.outcomes.is_recovering() {
            self.outcomes.recovery = Recovery::RollbackToCheckpoint;
            self.start_fetch(context, Query::Checkpoint(self.outcomes.delegation));
        } else if let Some(reason) = self.admission.get_close_reason() {
            self.close(context, reason.clone());
        }
    }

    /// Returns the ended delegation if this owner's handle waits for a call to resume it.
    pub(super) fn get_idle_end(&self) -> Option<&Arc<DelegationInfo>> {
        let Phase::Ended(info) = &self.phase else { return None };
        let is_idle = get_continuation(info) == Some(&Continuation::Resumable)
            && !info.is_reserved
            && self.credential.get_owner_key().is_some()
            && self.outcomes.recovery == Recovery::None
            && !self.requests.is_resuming()
            && !self.will_resume();
        is_idle.then_some(info)
    }

    fn will_resume(&self) -> bool {
        match self.intent {
            // The successor would fail in the same way.
            Intent::Default if matches!(&self.phase, Phase::Ended(info) if info.has_program_failed()) => {
                false
            }
            Intent::Default => self.options.resumes_automatically || self.awaits_first_start(),
            Intent::Resume => true,
            Intent::Revoke | Intent::Revoked => false,
        }
    }

    /// Whether this handle's `Delegate` has yet to get its match started. Its caller has no handle
    /// to resume with, and a resume loses nothing.
    fn awaits_first_start(&self) -> bool {
        match (&self.startup, &self.phase) {
            (Startup::Pending { is_creator: Some(is_creator), .. }, Phase::Ended(info)) => {
                *is_creator || info.is_unstarted()
            }
            _ => false,
        }
    }

    fn can_replay(&self) -> bool {
        self.options.replays
            && matches!(self.admission, Admission::Accepting)
            && matches!(self.intent, Intent::Default | Intent::Resume)
    }

    fn get_member(&self) -> Member {
        (self.outcomes.handle, self.outcomes.delegation)
    }

    fn start_poll(&mut self, context: &mut Context) {
        self.requests.start_poll(context, self.get_member());
    }

    fn start_fetch(&mut self, context: &mut Context, query: Query) {
        self.requests.start_fetch(context, self.get_member(), (query, &self.credential));
    }

    fn start_resume(&mut self, context: &mut Context) {
        let (now, placement) = (context.environment.now, &self.options.resume_placement);
        if let Some(key) = self.credential.get_owner_key()
            && context.batches.is_resume_due(now, placement)
            && self.requests.resume.try_start(now)
        {
            context.batches.queue_resume(self.get_member(), key, placement);
        }
    }

    pub(super) fn complete_revoke(&mut self, context: &mut Context) {
        if self.intent == Intent::Revoke {
            self.intent = Intent::Revoked;
            let result = match self.get_close_reason() {
                None | Some(Error::Ended(_) | Error::Conflict(_)) => Ok(()),
                Some(reason) => Err(reason.clone()),
            };
            context.environment.revoke_results.push((self.outcomes.handle, result));
        }
    }

    fn start_locating(&mut self, number: DelegationNumber, is_exact: bool) {
        (self.phase, self.outcomes.delegation) = (Phase::Locating { is_exact }, number);
    }

    fn start_delegation(&mut self, context: &mut Context, assignment: Assignment) {
        let now = context.environment.now;
        self.phase = Phase::Active { channel: Channel::Closed { reopen_at: now }, assignment };
        self.outcomes.delegation = assignment.number;
        let requests = &mut self.requests;
        requests.raise_poll_height(assignment.start_height);
        requests.delay_polls(now);
        requests.report_at = now;
        (requests.revoke, requests.resume_validity) = (Request::DUE, None);
        context.environment.ready.push(self.outcomes.handle);
    }

    fn report_start(&mut self, context: &mut Context, assignment: Assignment, executor: String) {
        if self.started.as_ref().is_none_or(|started| started.assignment != assignment) {
            let started = Arc::new(Started { assignment, executor });
            self.started = Some(started.clone());
            self.outcomes.emit_event(&mut context.environment, Event::Started(started));
        }
    }

    fn report_connection_state(&mut self, context: &mut Context) {
        let is_leaving = self.admission.get_close_reason().is_some();
        let state = match &self.phase {
            _ if matches!(self.startup, Startup::Pending { .. }) => return,
            Phase::Closed(_) => return,
            _ if is_leaving => ConnectionState::Disconnected,
            Phase::Active { channel: channel @ Channel::Open(_), .. } => {
                match channel.get_condition(&context.executors) {
                    Some(Condition::Healthy) => ConnectionState::Connected,
                    Some(Condition::Suspended) => ConnectionState::Suspended,
                    Some(Condition::Stalled) | None => ConnectionState::Reconnecting,
                }
            }
            // The ledger's answer will say whether the delegation continues.
            Phase::Active { channel: Channel::Finished, .. } => return,
            Phase::Active { .. } => ConnectionState::Reconnecting,
            Phase::Ended(info) if get_continuation(info) == Some(&Continuation::Resumable) => {
                let is_waiting = self.credential.get_owner_key().is_some()
                    && !self.will_resume()
                    && !info.is_reserved;
                if is_waiting {
                    ConnectionState::Disconnected
                } else {
                    ConnectionState::Reconnecting
                }
            }
            _ => return,
        };
        if std::mem::replace(&mut self.connection_state, state) != state {
            self.outcomes.emit_event(&mut context.environment, Event::Connection(state));
        }
    }

    fn describe_open_timeout(&self, context: &Context) -> Error {
        let failure = match &self.phase {
            Phase::Active { assignment, .. } => {
                context.executors.get_last_failure(assignment.lease)
            }
            _ => None,
        };
        let cause = describe_cause(failure.or(context.ledger.nodes.get_last_failure()));
        let (number, timeout_ms) =
            (self.outcomes.delegation, self.options.request.timeout.as_millis());
        Error::Timeout(format!(
            "delegation {number} did not open on its executor within {timeout_ms} ms{cause}"
        ))
    }

    fn close(&mut self, context: &mut Context, mut reason: Error) {
        if let Startup::Pending { is_creator: Some(true), .. } = self.startup {
            reason = reason.into_incomplete(self.outcomes.delegation);
        }
        self.leave_channel(context, Channel::Finished);
        self.outcomes.reject_unapplied(&mut context.environment, &reason);
        self.phase = Phase::Closed(Box::new(reason.clone()));
        self.connection_state = ConnectionState::Disconnected;
        self.complete_revoke(context);
        self.outcomes.emit_event(&mut context.environment, Event::Closed(Box::new(reason)));
    }

    /// `Rejected` would claim that the remaining transactions had no effect.
    fn close_without_outcomes(&mut self, context: &mut Context, reason: Error) {
        self.outcomes.pipeline.roll_back(true);
        self.outcomes.recovery = Recovery::None;
        self.close(context, reason);
    }
}

/// The ledger's responses.
impl Handle {
    /// `number` is the delegation that the handle followed when it made the request.
    pub fn handle_ledger_response(
        &mut self,
        context: &mut Context,
        number: DelegationNumber,
        response: Response,
    ) {
        let (now, requests) = (context.environment.now, &mut self.requests);
        match &response {
            Response::Polled(answer) => requests.poll.complete(now, answer.is_none()),
            Response::Fetched(answer) => requests.fetch.complete(now, answer.is_none()),
            Response::Resumed(result) => requests.resume.complete(now, result.is_err()),
            _ => {}
        }
        if number != self.outcomes.delegation || matches!(self.phase, Phase::Closed(_)) {
            return;
        }
        match response {
            Response::Delegated(result) => self.handle_delegated(context, result),
            Response::Polled(Some((height, info))) => self.handle_poll(context, height, info),
            Response::Fetched(Some((height, answer))) => self.handle_fetch(context, height, answer),
            Response::Polled(None) | Response::Fetched(None) => {}
            Response::Resumed(result) => self.handle_resumed(result),
            Response::RevokeFailed(error) => self.handle_revoke_failure(context, error),
            Response::ReportTooLarge => requests.report_at = Time::ZERO,
        }
    }

    fn handle_delegated(&mut self, context: &mut Context, result: Result<Effect>) {
        let (assignment, is_creator) = match result {
            Ok(Effect::Delegated { assignment, is_new }) => (assignment, is_new),
            Ok(_) => return self.close(context, Error::unexpected_response()),
            Err(error) => return self.close(context, error),
        };
        let deadline = context.environment.now + self.options.request.timeout;
        self.startup = Startup::Pending { deadline, is_creator: Some(is_creator) };
        match is_creator {
            true => self.start_delegation(context, assignment),
            false => self.start_locating(assignment.number, false),
        }
    }

    fn handle_poll(&mut self, context: &mut Context, height: Height, info: Option<DelegationInfo>) {
        let number = self.outcomes.delegation;
        self.requests.raise_poll_height(height + 1);
        match (&self.phase, info) {
            (Phase::Locating { is_exact: false }, None) => {
                self.start_fetch(context, Query::DelegationByOrigin(number));
            }
            (Phase::Locating { .. }, None) => {
                self.close(context, Error::not_found(format!("delegation {number}")));
            }
            (_, None) => {
                let message =
                    format!("the ledger no longer retains the outcome of delegation {number}");
                self.close_without_outcomes(context, Error::Timeout(message));
            }
            (Phase::Locating { .. }, Some(info))
                if self.options.replays && info.terms.program.is_some() =>
            {
                self.close(context, leasehold_protocol::Error::program_replay().into());
            }
            (&Phase::Locating { is_exact }, Some(info)) => {
                self.requests.poll_height = Some(height);
                self.private_prefixes = info.private_prefixes.clone();
                match get_continuation(&info) {
                    None => self.start_delegation(context, info.assignment),
                    Some(Continuation::Successor(successor)) if !is_exact => {
                        self.start_locating(successor.number, false);
                    }
                    Some(Continuation::Resumable) => self.phase = Phase::Ended(Arc::new(info)),
                    Some(_) => self.close(context, Error::Ended(Arc::new(info))),
                }
            }
            (Phase::Active { .. }, Some(info)) => self.handle_progress(context, info),
            (Phase::Ended(known), Some(info)) => {
                if get_continuation(known) == Some(&Continuation::Resumable) && info.end.is_some() {
                    self.phase = Phase::Ended(Arc::new(info));
                }
            }
            (Phase::Delegating | Phase::Closed(_), _) => {}
        }
    }

    /// Classifies transactions by the ledger's state of a delegation that was thought active.
    fn handle_progress(&mut self, context: &mut Context, info: DelegationInfo) {
        if let Some(group) = info.group {
            self.follow_primary(context, (group.id, group.term), group.primary);
        }
        // The answer may precede a promotion that a standby has announced.
        let is_current =
            matches!(self.phase, Phase::Active { assignment, .. } if assignment == info.assignment);
        if is_current || info.end.is_some() {
            self.report_start(context, info.assignment, info.executor.clone());
        }
        if info.end.is_some() {
            self.set_standby(context, None);
            self.membership.leave_group();
            self.leave_channel(context, Channel::Finished);
        }
        let (sequence, height) = (info.committed_sequence, info.committed_height);
        let (environment, outcomes) = (&mut context.environment, &mut self.outcomes);
        let committed = self.slot.get_committed_count(&info);
        let is_open = self.phase.has_open_channel();
        if let Startup::Complete(_) = self.startup {
            let mut count = committed.slot_count;
            // An open channel still delivers its acknowledgements, which have exact sequences.
            if !is_open {
                outcomes.infer_applied(environment, count, sequence);
                // After a release, later holders continue the epoch.
                count = count.min(outcomes.pipeline.get_slot_count());
            }
            if count <= outcomes.pipeline.get_slot_count() {
                outcomes.report_committed(environment, Watermark { sequence, height, count });
            }
        }
        let is_count_final = committed.is_final
            || matches!(self.admission, Admission::Closing { last_sequence: Some(last), .. } if sequence >= last);
        if info.end.is_some() || (is_count_final && !is_open) {
            outcomes.pipeline.rewind();
        }
        let Some(end) = &info.end else { return };
        let replay_deadline =
            self.can_replay().then(|| environment.now + self.options.replay_timeout);
        self.outcomes.end_delegation(sequence, end.is_reverted, replay_deadline);
        self.slot.leave_delegation();
        let info = Arc::new(info);
        self.phase = Phase::Ended(info.clone());
        self.outcomes.emit_event(environment, Event::Ended(info));
    }

    /// Handles the latest delegation of an origin, the kept state of a rollback, or the ledger's
    /// records after a conflict.
    fn handle_fetch(&mut self, context: &mut Context, height: Height, answer: Answer) {
        let delegation = self.outcomes.delegation;
        let is_rolling_back = self.outcomes.recovery == Recovery::RollbackToCheckpoint;
        match (answer, &self.phase) {
            (Answer::Delegations(mut found), Phase::Locating { .. }) => match found.pop().flatten()
            {
                Some(latest) => self.start_locating(latest.assignment.number, false),
                None => self.close(context, Error::not_found(format!("delegation {delegation}"))),
            },
            (Answer::Checkpoint(_), _) if !is_rolling_back => {}
            // A closing handle may have asked while the delegation was still committing or adding keys.
            (Answer::Checkpoint(_), Phase::Ended(info))
                if info.end.as_ref().is_some_and(|end| height < end.height) => {}
            (Answer::Checkpoint(Some(mut state)), _) => {
                if let Some(filter) = self.credential.create_read_filter(&state.keys) {
                    state = filter.filter_checkpoint(&state);
                }
                let state = State::from_checkpoint(delegation, state);
                self.outcomes.report_rollback(&mut context.environment, state, true);
            }
            (Answer::Checkpoint(None), Phase::Ended(info)) => {
                let error =
                    Error::CheckpointExpired { delegation, sequence: info.committed_sequence };
                self.outcomes.reject_uncommitted(&mut context.environment, &error);
                self.close(context, error);
            }
            // A closing handle may ask before its poll has found the end, and so the outcomes.
            (Answer::Checkpoint(None), _) => {
                self.requests.fetch.complete(context.environment.now, true);
                self.start_poll(context);
            }
            (Answer::Records(mut records), Phase::Ended(info)) => {
                if let (Some(changed_keys), Startup::Complete(keys)) =
                    (get_changed_keys(info), &self.startup)
                {
                    let mut changed_keys = changed_keys.clone();
                    if let Some(filter) = self.credential.create_read_filter(keys) {
                        records = filter.filter_records(keys.get_keys(), &records);
                        changed_keys.retain(|key| filter.is_readable(key));
                    }
                    let records = Records { height, keys: keys.get_keys().clone(), records };
                    let conflict = Conflict { delegation, changed_keys, records };
                    self.close(context, Error::Conflict(Arc::new(conflict)));
                }
            }
            _ => {}
        }
    }

    /// After a failure, the next poll finds the reason if the delegation is no longer resumable.
    fn handle_resumed(&mut self, result: Result<Assignment>) {
        let Phase::Ended(info) = &mut self.phase else { return };
        match result {
            Ok(successor) => {
                let end = Arc::make_mut(info).end.as_mut().expect("the delegation has ended");
                end.continuation = Continuation::Successor(successor);
            }
            Err(error @ Error::Refused(protocol::Error::Unauthorized(_))) => {
                self.admission.start_closing(error);
            }
            Err(Error::OutcomeUnknown { valid_until_height, .. }) => {
                self.requests.resume_validity = Some(valid_until_height);
            }
            Err(_) => {}
        }
    }

    fn handle_revoke_failure(&mut self, context: &mut Context, error: Error) {
        self.requests.revoke.complete(context.environment.now, true);
        if matches!(error, Error::Refused(protocol::Error::Unauthorized(_)))
            && std::mem::replace(&mut self.intent, Intent::Default) == Intent::Revoke
        {
            context.environment.revoke_results.push((self.outcomes.handle, Err(error)));
        }
    }
}

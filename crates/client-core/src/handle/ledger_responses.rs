//! What the ledger's responses mean for a handle.
//!
//! A healthy handle sends nothing to the ledger. Any other polls its delegation once per block,
//! and the committed slot counts decide every transaction that its executor did not.

use std::sync::Arc;

use leasehold_protocol::wire::Watermark;
use leasehold_protocol::{
    Answer, CommittedState, Continuation, DelegationInfo, DelegationNumber, Effect, Height,
    KeyTable, Query, ReadFilter, Sequence, Time, Token,
};

use super::channel::Channel;
use super::lifecycle::{get_changed_keys, get_continuation, list_conflict_keys};
use super::outcomes::{Recovery, ReplayBase};
use super::{Admission, Handle, Phase, Startup};
use crate::context::Context;
use crate::credential::Credential;
use crate::responses::Response;
use crate::{Conflict, ConnectionState, Error, Event, Records, Result, State};

impl Credential {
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
            Response::Resumed(result) => self.handle_resumed(now, result),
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
        let deadline = context.environment.now + self.options.get_open_timeout();
        self.startup = Startup::Pending { deadline, is_creator: Some(is_creator) };
        self.created = is_creator.then_some(assignment.number);
        match is_creator {
            true => self.start_delegation(context, assignment),
            false => self.start_locating(assignment.number, false),
        }
    }

    fn handle_poll(&mut self, context: &mut Context, height: Height, info: Option<DelegationInfo>) {
        let number = self.outcomes.delegation;
        self.requests.raise_poll_height(height + 1);
        if let Some(confirmation) = self.requests.pending_confirmation {
            self.requests.confirmation = confirmation;
        }
        // Without an executor, a reset is in force as soon as the ledger has it.
        if let Some(DelegationInfo { end: Some(_), terms, .. }) = &info {
            self.raise_slot_generations(&terms.slot_generations);
        }
        let is_recoverable =
            |info: &&DelegationInfo| get_continuation(info) == Some(&Continuation::Recoverable);
        self.recoverable = info.as_ref().filter(is_recoverable).cloned().map(Arc::new);
        // After the end, a revoke can only cancel a reservation or a recovery. The handle sends no
        // resume until a poll shows those as ended, and with them the final `revoke_height`.
        if self.calls.is_revoke_uncertain
            && let Some(DelegationInfo { end: Some(_), revoke_height, .. }) = &info
            && self.recoverable.is_none()
        {
            self.calls.has_revoked = revoke_height.is_some();
        }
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
                self.public = info.public.clone();
                self.is_recorded = info.terms.is_recorded;
                match get_continuation(&info) {
                    None => self.start_delegation(context, info.assignment),
                    Some(
                        Continuation::Successor(successor) | Continuation::Recovered(successor),
                    ) if !is_exact => {
                        self.start_locating(successor.number, false);
                    }
                    Some(Continuation::Recoverable) => {
                        self.phase = Phase::Locating { is_exact: false };
                        self.requests.raise_poll_height(height + 1);
                    }
                    Some(Continuation::Resumable) => self.phase = Phase::Ended(Arc::new(info)),
                    Some(_) => self.close(context, Error::Ended(Arc::new(info))),
                }
            }
            (Phase::Active { .. }, Some(info)) => self.handle_progress(context, height, info),
            (Phase::Ended(known), Some(info)) => {
                if get_continuation(known) == Some(&Continuation::Resumable) && info.end.is_some() {
                    self.phase = Phase::Ended(Arc::new(info));
                }
            }
            (Phase::Delegating | Phase::Relayed(_) | Phase::Closed(_), _) => {}
        }
    }

    /// Classifies transactions by the ledger's state of a delegation that was thought active.
    fn handle_progress(
        &mut self,
        context: &mut Context,
        poll_height: Height,
        info: DelegationInfo,
    ) {
        self.requests.is_revoked = info.revoke_height.is_some();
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
            self.known_group.leave_group();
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
        let is_decided = get_continuation(&info).is_some_and(|continuation| {
            !matches!(continuation, Continuation::Recoverable | Continuation::Recovered(_))
        });
        if is_decided || (is_count_final && !is_open) {
            outcomes.pipeline.rewind();
        }
        if let Some(&Continuation::Recovered(successor)) = get_continuation(&info) {
            return self.follow_recovery(context, (poll_height, info), successor);
        }
        let Some(end) = info.end.as_ref().filter(|_| is_decided) else { return };
        let replay_deadline =
            self.can_replay().then(|| environment.now + self.options.replay_timeout);
        let is_current = self.has_all_updates && self.outcomes.has_seen(sequence);
        self.outcomes.end_delegation(sequence, end.is_reverted, replay_deadline);
        self.slot.leave_delegation();
        // A rollback and a successor each give the subscriber a state.
        let has_dropped_updates = self.options.is_subscribed
            && !is_current
            && self.opened.is_some()
            && !self.outcomes.is_recovering()
            && matches!(self.admission, Admission::Accepting)
            && !matches!(end.continuation, Continuation::Successor(_));
        if matches!(end.continuation, Continuation::Terminal(_))
            || self.outcomes.recovery == Recovery::RollbackToCheckpoint
        {
            self.outcomes.emit_deferred_events(environment);
        }
        let info = Arc::new(info);
        self.phase = Phase::Ended(info.clone());
        self.outcomes.emit_event(environment, Event::Ended(info));
        if has_dropped_updates {
            self.outcomes.emit_event(environment, Event::UpdatesDropped);
        }
    }

    /// Handles the latest delegation of an origin, the kept state of a rollback, the final state
    /// that deferred outcomes wait for, or the ledger's records after a conflict.
    fn handle_fetch(&mut self, context: &mut Context, height: Height, answer: Answer) {
        let delegation = self.outcomes.delegation;
        let is_rolling_back = self.outcomes.recovery == Recovery::RollbackToCheckpoint;
        let is_final_state = matches!(self.phase, Phase::Ended(_))
            && self.outcomes.is_awaiting_state()
            && self.requests.fetched_checkpoint == Some(delegation);
        match (answer, &self.phase) {
            (Answer::Delegations(mut found), Phase::Locating { .. }) => match found.pop().flatten()
            {
                Some(latest) => self.start_locating(latest.assignment.number, false),
                None => self.close(context, Error::not_found(format!("delegation {delegation}"))),
            },
            (Answer::Checkpoint(kept), _)
                if !is_rolling_back
                    && self.requests.fetched_checkpoint == Some(delegation)
                    && let Some(DelegationInfo { end: Some(end), .. }) =
                        self.recoverable.as_deref()
                    && height >= end.height =>
            {
                let allows_replay = kept.is_some_and(|kept| self.outcomes.can_replay_on(&kept));
                self.requests.allows_replay = Some(allows_replay);
            }
            (Answer::Checkpoint(_), _)
                if !is_final_state
                    && self.requests.fetched_checkpoint
                        != self.outcomes.get_awaited_checkpoint() => {}
            (Answer::Checkpoint(base), _) if !is_rolling_back && !is_final_state => {
                self.handle_replay_base(context, base);
            }
            // A closing handle may have asked while the delegation was still committing or adding keys.
            (Answer::Checkpoint(_), Phase::Ended(info))
                if info.end.as_ref().is_some_and(|end| height < end.height) => {}
            (Answer::Checkpoint(Some(state)), _) if state.is_redacted => {
                self.requests.redacted_tokens.extend(self.requests.fetch_token.take());
                if self.find_fetch_token().is_none() {
                    self.handle_missing_state(context, state.sequence);
                }
            }
            (Answer::Checkpoint(Some(mut state)), _) => {
                if let Some(filter) = self.credential.create_read_filter(&state.keys) {
                    state = filter.filter_checkpoint(&state);
                }
                let state = State::from_checkpoint(delegation, state);
                if is_final_state {
                    return self.outcomes.report_final_state(&mut context.environment, state);
                }
                self.outcomes.report_rollback(&mut context.environment, state);
                self.reopen_stopped_channel(context);
            }
            (Answer::Checkpoint(None), Phase::Ended(info)) => {
                self.handle_missing_state(context, info.committed_sequence);
            }
            // A closing handle may ask before its poll has found the end, and so the outcomes.
            (Answer::Checkpoint(None), _) => {
                self.requests.fetch.complete(context.environment.now, true);
                self.start_poll(context);
            }
            (Answer::Records(mut records), Phase::Ended(info)) => {
                if let (Some(changed_keys), Startup::Complete(table)) =
                    (get_changed_keys(info), &self.startup)
                {
                    let keys = list_conflict_keys(table, changed_keys);
                    let mut changed_keys = changed_keys.clone();
                    if let Some(filter) = self.credential.create_read_filter(table) {
                        records = filter.filter_records(&keys, &records);
                        changed_keys.retain(|key| filter.is_readable(key));
                    }
                    let records = Records { height, keys, records };
                    let conflict = Conflict { delegation, changed_keys, records };
                    self.close(context, Error::Conflict(Arc::new(conflict)));
                }
            }
            _ => {}
        }
    }

    fn handle_replay_base(&mut self, context: &mut Context, base: Option<CommittedState>) {
        let Some(base) = base.filter(|base| base.allows_replay && !base.is_redacted) else {
            self.outcomes.recovery = Recovery::RollbackToCheckpoint;
            return;
        };
        self.outcomes.replay_base = ReplayBase::Known { addition_count: base.addition_count };
        self.reopen_stopped_channel(context);
    }

    /// A channel that is open while the handle awaits a checkpoint has stopped, and dropped updates.
    fn reopen_stopped_channel(&mut self, context: &mut Context) {
        if self.phase.has_open_channel() {
            self.reopen_channel(context);
        }
    }

    /// The ledger no longer has the awaited checkpoint, or withholds it from an invalid token.
    fn handle_missing_state(&mut self, context: &mut Context, sequence: Sequence) {
        if self.outcomes.is_awaiting_state() {
            self.outcomes.emit_deferred_events(&mut context.environment);
            // It also releases the outcomes that the application has deferred.
            return self.set_connection_state(context, ConnectionState::Disconnected);
        }
        let error = Error::CheckpointExpired { delegation: self.outcomes.delegation, sequence };
        self.outcomes.reject_uncommitted(&mut context.environment, &error);
        self.close(context, error);
    }
}

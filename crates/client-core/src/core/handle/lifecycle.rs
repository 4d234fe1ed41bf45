//! A handle's view of the ledger: locating, classifying and closing.
//!
//! A healthy handle sends nothing to the ledger. Any other polls its delegation once per block,
//! and the committed slot counts decide every transaction that its executor did not.

use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::wire::Watermark;
use leasehold_protocol::{
    AbandonCause, Answer, Assignment, Continuation, DelegationInfo, DelegationNumber, Effect,
    Height, Outcome, Query,
};

use super::{Doubt, Handle, Phase, Recovery};
use crate::core::{Context, to_committed_state};
use crate::{Conflict, Error, Event, Records, Result, Started};

/// A new delegation normally opens long before its handle would poll.
const FIRST_POLL_DELAY: Duration = Duration::from_secs(1);
const REQUEST_RETRY_DELAY: Duration = Duration::from_millis(200);

fn get_continuation(info: &DelegationInfo) -> Option<&Continuation> {
    info.end.as_ref().map(|end| &end.continuation)
}

impl Handle {
    /// Does whatever is due. Returns whether the handle needs this call again on the next tick.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        let now = context.ledger.now;
        let is_opening =
            self.keys.is_none() && !matches!(self.phase, Phase::Delegating | Phase::Closed);
        if is_opening && now >= self.open_deadline {
            let (number, timeout) = (self.number, self.options.request.timeout);
            let message =
                format!("delegation {number} did not open on its executor within {timeout:?}");
            self.close(context, Error::Timeout(message));
        }
        if matches!(self.recovery, Recovery::Replay { deadline } if now >= deadline) {
            self.recovery = Recovery::RollbackToCheckpoint;
        }
        match &self.phase {
            Phase::Delegating | Phase::Closed => return false,
            Phase::Locating { .. } => self.poll_ledger(context),
            Phase::Active(assignment) => return self.advance_active(context, *assignment),
            Phase::Ended(info) => self.advance_ended(context, info.clone()),
        }
        true
    }

    fn advance_active(&mut self, context: &mut Context, assignment: Assignment) -> bool {
        let now = context.ledger.now;
        let is_limited = self.is_open() && self.advance_channel(context);
        if self.is_revoke_requested {
            self.queue_revoke(context, None);
        }
        let is_suspect = self
            .channel
            .is_some_and(|channel| context.executors.links[channel.connection].is_suspect);
        if self.is_open() && !is_suspect {
            return is_limited || self.is_revoke_requested;
        }
        let is_in_doubt = self.pipeline.get_in_flight_count() > 0;
        if self.close_reason.is_some() && !is_in_doubt && self.pipeline.get_uncommitted_count() == 0
        {
            self.advance_closing(context);
            return true;
        }
        if self.recovery == Recovery::RollbackToCheckpoint {
            self.start_fetch(context, Query::Checkpoint(self.number));
        }
        let lease =
            context.executors.use_lease(now, assignment.lease, assignment.start_height, self.id);
        let (is_lease_ended, is_revocable) = (lease.is_ended, lease.is_revocable);
        if let Some(executor) = lease.info.as_ref().map(|info| info.executor.clone()) {
            self.report_start(context, assignment, executor);
        }
        let needs_channel =
            self.close_reason.is_none() || (is_in_doubt && self.doubt == Doubt::Unbounded);
        if needs_channel && self.channel.is_none() && now >= self.retry_at {
            self.open_channel(context, assignment);
        }
        if is_revocable && self.options.revokes_automatically && self.close_reason.is_none() {
            self.queue_revoke(context, Some(assignment));
        }
        if is_suspect || is_lease_ended || now >= self.poll_at {
            self.poll_ledger(context);
        }
        true
    }

    fn advance_ended(&mut self, context: &mut Context, info: Arc<DelegationInfo>) {
        let continuation = get_continuation(&info).expect("the delegation has ended");
        let is_resumable = *continuation == Continuation::Resumable;
        // The resume does not wait for the kept state, so that one block's reverts share a batch.
        if is_resumable && self.close_reason.is_none() && self.will_resume() {
            self.queue_resume(context);
        }
        let is_last =
            matches!(continuation, Continuation::Terminal(_)) || self.close_reason.is_some();
        if self.recovery != Recovery::None && (is_last || self.is_revoke_requested) {
            self.recovery = Recovery::RollbackToCheckpoint;
        }
        if self.recovery == Recovery::RollbackToCheckpoint {
            return self.start_fetch(context, Query::Checkpoint(self.number));
        }
        match (continuation, &self.keys) {
            _ if self.close_reason.is_some() => self.advance_closing(context),
            (Continuation::Successor(assignment), _) => self.start_delegation(context, *assignment),
            (
                Continuation::Terminal(Outcome::Abandoned(AbandonCause::KeysChanged(_))),
                Some(keys),
            ) => {
                self.start_fetch(context, Query::Records(keys.clone()));
            }
            (Continuation::Terminal(_), _) => self.close(context, Error::Ended(info)),
            (Continuation::Resumable, _) if self.requests.is_resuming => {}
            (Continuation::Resumable, None) if self.get_idle_end().is_some() => {
                self.close(context, Error::Ended(info));
            }
            (Continuation::Resumable, _) => {
                if self.get_idle_end().is_some() {
                    while self.reject_first(context, Error::Ended(info.clone())) {}
                }
                self.complete_revoke(context);
                self.poll_ledger(context);
            }
        }
    }

    /// Closes a handle that has no transaction in doubt and none that may still commit.
    fn advance_closing(&mut self, context: &mut Context) {
        if self.recovery != Recovery::None || self.pipeline.get_replay_range().is_some() {
            self.recovery = Recovery::RollbackToCheckpoint;
            self.start_fetch(context, Query::Checkpoint(self.number));
        } else if let Some(reason) = self.close_reason.clone() {
            self.close(context, reason);
        }
    }

    /// Returns the ended delegation if this owner's handle waits for a call to resume it.
    pub(super) fn get_idle_end(&self) -> Option<&Arc<DelegationInfo>> {
        let Phase::Ended(info) = &self.phase else { return None };
        let is_idle = get_continuation(info) == Some(&Continuation::Resumable)
            && self.get_owner_key().is_some()
            && self.recovery == Recovery::None
            && !self.requests.is_resuming
            && !self.will_resume();
        is_idle.then_some(info)
    }

    fn will_resume(&self) -> bool {
        self.is_resume_requested
            || (self.options.resumes_automatically && !self.is_revoke_requested)
    }

    pub(super) fn start_locating(&mut self, number: DelegationNumber, is_exact: bool) {
        (self.phase, self.number) = (Phase::Locating { is_exact }, number);
    }

    fn start_delegation(&mut self, context: &mut Context, assignment: Assignment) {
        let now = context.ledger.now;
        (self.phase, self.number) = (Phase::Active(assignment), assignment.number);
        self.poll_height = self.poll_height.max(Some(assignment.start_height));
        (self.poll_at, self.retry_at) = (now + FIRST_POLL_DELAY, now);
        (self.attempt, self.requests.is_revoking) = (0, false);
        context.ready.push(self.id);
    }

    fn report_start(&mut self, context: &mut Context, assignment: Assignment, executor: String) {
        if self.started.as_ref().is_none_or(|started| started.assignment != assignment) {
            let started = Arc::new(Started { assignment, executor });
            self.started = Some(started.clone());
            self.emit_event(context, Event::Started(started));
        }
    }

    pub(super) fn close(&mut self, context: &mut Context, mut reason: Error) {
        if self.is_creator && self.keys.is_none() {
            reason = reason.into_incomplete(self.number);
        }
        self.detach_channel(context);
        while self.reject_first(context, reason.clone()) {}
        (self.phase, self.close_reason) = (Phase::Closed, Some(reason.clone()));
        self.complete_revoke(context);
        self.emit_event(context, Event::Closed(Box::new(reason)));
    }

    pub fn handle_delegated(&mut self, context: &mut Context, result: Result<Effect>) {
        self.open_deadline = context.ledger.now + self.options.request.timeout;
        match result {
            Ok(Effect::Delegated { assignment, is_new: true }) => {
                self.is_creator = true;
                self.start_delegation(context, assignment)
            }
            Ok(Effect::Delegated { assignment, .. }) => {
                self.start_locating(assignment.number, false)
            }
            Ok(_) => self.close(context, Error::unexpected_response()),
            Err(error) => self.close(context, error),
        }
    }

    pub(super) fn poll_ledger(&mut self, context: &mut Context) {
        if !self.requests.is_polling && context.ledger.now >= self.requests.retry_at {
            self.requests.is_polling = true;
            // The client's height is common to all handles, so their polls share queries.
            let height = self.poll_height.map(|height| height.max(context.ledger.height));
            context.batches.polls.entry(height).or_default().push((self.id, self.number));
        }
    }

    /// `answer` is `None` if the query failed.
    pub fn handle_poll(
        &mut self,
        context: &mut Context,
        number: DelegationNumber,
        answer: Option<(Height, Option<DelegationInfo>)>,
    ) {
        self.requests.is_polling = false;
        let Some((height, info)) = answer else { return self.delay_requests(context) };
        if number != self.number || matches!(self.phase, Phase::Closed) {
            return;
        }
        self.poll_height = self.poll_height.max(Some(height + 1));
        match (&self.phase, info) {
            (Phase::Locating { is_exact: false }, None) => {
                self.start_fetch(context, Query::DelegationByOrigin(number))
            }
            (Phase::Locating { .. }, None) => {
                self.close(context, Error::not_found(format!("delegation {number}")));
            }
            (_, None) => {
                let message =
                    format!("the ledger no longer retains the outcome of delegation {number}");
                // `Rejected` would claim that the transactions had no effect.
                self.pipeline.roll_back(true);
                self.close(context, Error::Timeout(message));
            }
            (&Phase::Locating { is_exact }, Some(info)) => {
                self.handle_located(context, height, info, is_exact)
            }
            (Phase::Active(_), Some(info)) => self.handle_progress(context, info),
            (Phase::Ended(known), Some(info)) => {
                if get_continuation(known) == Some(&Continuation::Resumable) && info.end.is_some() {
                    self.phase = Phase::Ended(Arc::new(info));
                }
            }
            (Phase::Delegating | Phase::Closed, _) => {}
        }
    }

    fn handle_located(
        &mut self,
        context: &mut Context,
        height: Height,
        info: DelegationInfo,
        is_exact: bool,
    ) {
        self.poll_height = Some(height);
        match get_continuation(&info) {
            None => self.start_delegation(context, info.assignment),
            Some(Continuation::Successor(successor)) if !is_exact => {
                self.start_locating(successor.number, false)
            }
            Some(Continuation::Resumable) => self.phase = Phase::Ended(Arc::new(info)),
            Some(_) => self.close(context, Error::Ended(Arc::new(info))),
        }
    }

    /// Classifies transactions by the ledger's state of a delegation that was thought active.
    fn handle_progress(&mut self, context: &mut Context, info: DelegationInfo) {
        self.report_start(context, info.assignment, info.executor.clone());
        if info.end.is_some() {
            self.detach_channel(context);
        }
        let slot = info.slots.iter().find(|state| Some(state.slot) == self.options.slot);
        let epoch = slot.zip(self.epoch);
        let mut count = epoch.and_then(|(state, epoch)| state.get_epoch_end(epoch)).unwrap_or(0);
        // An open channel still delivers its acknowledgements, which have exact sequences.
        if self.keys.is_some() && !self.is_open() {
            self.infer_applied(context, count, info.committed_sequence);
            // After a release, later holders continue the epoch.
            count = count.min(self.pipeline.get_slot_count());
        }
        if self.keys.is_some() && count <= self.pipeline.get_slot_count() {
            let (sequence, height) = (info.committed_sequence, info.committed_height);
            self.handle_watermark(context, Watermark { sequence, height, count });
        }
        let is_count_final = epoch
            .is_some_and(|(state, epoch)| state.epoch_starts.len() > epoch as usize + 1)
            || matches!(self.doubt, Doubt::Until(sequence) if info.committed_sequence >= sequence);
        if info.end.is_some() || (is_count_final && !self.is_open()) {
            self.pipeline.rewind();
        }
        let Some(end) = &info.end else { return };
        let has_loss = end.is_reverted
            || self.recovery != Recovery::None
            || self.pipeline.get_uncommitted_count() > 0
            || self.pipeline.get_replay_range().is_some();
        if has_loss && self.keys.is_some() {
            self.start_recovery(context, &info);
        }
        (self.epoch, self.last_ended) = (None, self.number);
        self.seen_sequence = info.committed_sequence;
        let info = Arc::new(info);
        self.phase = Phase::Ended(info.clone());
        self.emit_event(context, Event::Ended(info));
    }

    fn start_fetch(&mut self, context: &mut Context, query: Query) {
        if !self.requests.is_fetching && context.ledger.now >= self.requests.retry_at {
            self.requests.is_fetching = true;
            context.start_fetch(self.id, self.number, query);
        }
    }

    /// Handles the latest delegation of an origin, the kept state of a rollback, or the ledger's
    /// records after a conflict.
    pub fn handle_fetch(
        &mut self,
        context: &mut Context,
        number: DelegationNumber,
        answer: Option<(Height, Answer)>,
    ) {
        self.requests.is_fetching = false;
        let Some((height, answer)) = answer else { return self.delay_requests(context) };
        if number != self.number || matches!(self.phase, Phase::Closed) {
            return;
        }
        let is_rolling_back = self.recovery == Recovery::RollbackToCheckpoint;
        let precedes_end =
            matches!(&self.phase, Phase::Ended(info) if height < info.committed_height);
        match answer {
            Answer::Delegations(mut found) if matches!(self.phase, Phase::Locating { .. }) => {
                match found.pop().flatten() {
                    Some(latest) => self.start_locating(latest.assignment.number, false),
                    None => self.close(context, Error::not_found(format!("delegation {number}"))),
                }
            }
            // A closing handle may have asked while the delegation was still committing.
            Answer::Checkpoint(_) if is_rolling_back && precedes_end => {
                self.start_fetch(context, Query::Checkpoint(number))
            }
            Answer::Checkpoint(Some(state)) if is_rolling_back => {
                self.report_rollback(context, to_committed_state(number, state), true);
            }
            Answer::Checkpoint(None) if is_rolling_back => self.report_expired_checkpoint(context),
            Answer::Records(records) if let Some(keys) = self.keys.clone() => {
                self.report_conflict(context, Records { height, keys, records })
            }
            _ => {}
        }
    }

    fn report_conflict(&mut self, context: &mut Context, records: Records) {
        if let Phase::Ended(info) = &self.phase
            && let Some(Continuation::Terminal(Outcome::Abandoned(AbandonCause::KeysChanged(keys)))) =
                get_continuation(info)
        {
            let conflict =
                Conflict { delegation: self.number, changed_keys: keys.clone(), records };
            self.close(context, Error::Conflict(Arc::new(conflict)));
        }
    }

    pub(super) fn delay_requests(&mut self, context: &Context) {
        self.requests.retry_at = context.ledger.now + REQUEST_RETRY_DELAY;
    }
}

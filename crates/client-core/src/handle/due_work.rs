//! What is due in each of a handle's phases, after an input or on a tick.

use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::wire::{ExecutorRequest, Open};
use leasehold_protocol::{
    Assignment, Continuation, DelegationInfo, PLAYER_REPORT_INTERVAL, Query, STALL_REPORT_INTERVAL,
    UNREACHABLE_REPORT_INTERVAL,
};

use super::channel::Channel;
use super::lifecycle::{get_changed_keys, get_continuation, list_conflict_keys};
use super::outcomes::Recovery;
use super::requests::{Confirmation, Request};
use super::{Admission, Handle, Phase, Startup, create_release_error};
use crate::context::Context;
use crate::executors::{Condition, Reachability};
use crate::{CallResult, Credential, Error};

impl Handle {
    /// Does whatever is due. Returns whether the handle needs this call again on the next tick.
    pub fn advance_phase(&mut self, context: &mut Context) -> bool {
        let now = context.environment.now;
        self.fail_lost_messages(context);
        if matches!(self.phase, Phase::Delegating | Phase::Closed(_)) {
            return false;
        }
        if matches!(self.startup, Startup::Pending { deadline, .. } if now >= deadline) {
            self.close(context, self.describe_open_timeout(context));
        }
        if matches!(self.outcomes.recovery, Recovery::Replay { deadline } if now >= deadline) {
            self.outcomes.recovery = Recovery::RollbackToCheckpoint;
        }
        self.refuse_stale_transactions(context);
        let is_answered = self.outcomes.pipeline.get_in_flight_count() == 0
            && self.unanswered_message_count == 0
            && (!self.outcomes.is_recovering() || matches!(self.phase, Phase::Ended(_)));
        if matches!(self.admission, Admission::Draining) && is_answered {
            self.admission.start_closing(create_release_error());
            self.release_channel(context);
        }
        let mut needs_tick = true;
        match &self.phase {
            Phase::Delegating | Phase::Closed(_) => return false,
            _ if let Some(info) = self.recoverable.clone() => {
                self.advance_recoverable(context, &info)
            }
            Phase::Locating { .. } => self.start_poll(context),
            Phase::Relayed(_) => return self.advance_relayed(context),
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
            Phase::Relayed(link) if let Some(connection) = link.connection => {
                environment.network.is_downloading(connection, environment.now)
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

    fn advance_active(&mut self, context: &mut Context, assignment: Assignment) -> bool {
        let (now, member) = (context.environment.now, self.get_member());
        self.continue_revoke(context);
        if self.continue_resumes(context) {
            self.start_poll(context);
        }
        let awaited_checkpoint = self.outcomes.get_awaited_checkpoint();
        // The kept state must have the transactions that were replayed on this delegation.
        if let Some(number) = awaited_checkpoint.filter(|_| !self.outcomes.has_undecided()) {
            self.start_fetch(context, Query::Checkpoint(number));
        }
        let Phase::Active { channel, .. } = &mut self.phase else { return false };
        let condition = channel.get_condition(&context.executors);
        let is_reopen_due = matches!(*channel, Channel::Closed { reopen_at } if now >= reopen_at);
        if let Channel::Open(channel) = channel {
            let is_limited = channel.advance_flow(context, &mut self.outcomes.pipeline);
            let is_silent = context.executors.check_unproven_link(now, channel.address.connection);
            if condition == Some(Condition::Healthy) && is_silent != Some(true) {
                return is_limited
                    || is_silent.is_some()
                    || !self.calls.queue.is_empty()
                    || awaited_checkpoint.is_some()
                    || !matches!(self.admission, Admission::Accepting);
            }
        }
        let is_closing = self.admission.get_close_reason().is_some();
        if is_closing && !self.outcomes.has_undecided() {
            self.advance_closing(context);
            return true;
        }
        let Assignment { lease: lease_id, start_height, .. } = assignment;
        // The lease of a promoted standby may be younger than the delegation.
        let height = start_height.max(context.ledger.nodes.get_height());
        context.executors.await_promotions(&mut context.environment, lease_id);
        let lease = context.executors.use_lease(now, lease_id, height, member.0);
        let reachability = lease.get_reachability();
        let is_stalled = condition == Some(Condition::Stalled) || lease.is_silent(now);
        if let Some(executor) = lease.get_executor().map(str::to_owned) {
            self.report_start(context, assignment, executor);
        }
        if is_reopen_due && (!is_closing || self.outcomes.pipeline.get_in_flight_count() > 0) {
            self.open_channel(context, assignment);
        }
        if matches!(reachability, Reachability::Unreachable | Reachability::Suspected)
            && self.options.revokes_automatically
            && !is_closing
            && now >= self.requests.report_at
        {
            if let (Reachability::Unreachable, Some(key)) =
                (reachability, self.credential.get_owner_key())
            {
                self.requests.report_at = now + UNREACHABLE_REPORT_INTERVAL;
                context.batches.queue_report(member, key, lease_id);
            } else {
                self.requests.report_at = now + PLAYER_REPORT_INTERVAL;
                let token = context.environment.get_token(&self.credential, Some(lease_id), height);
                context.batches.queue_player_report(assignment.number, Credential::Token(token));
            }
        }
        // The report above can take longer than the executor waits before it disconnects a slot.
        if is_stalled
            && reachability == Reachability::Undetermined
            && self.options.revokes_automatically
            && !is_closing
            && now >= self.requests.stall_report_at
        {
            self.requests.stall_report_at = now + STALL_REPORT_INTERVAL;
            let token = context.environment.get_token(&self.credential, Some(lease_id), height);
            context.batches.queue_stall_report(assignment.number, token);
        }
        let is_suspect = condition.is_some_and(|condition| condition != Condition::Healthy);
        if is_suspect || reachability == Reachability::Ended || now >= self.requests.poll_at {
            self.start_poll(context);
        }
        true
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
        self.renewal.iter_mut().for_each(|renewal| renewal.is_in_open = true);
        let is_closing = self.admission.get_close_reason().is_some();
        self.opening_position = self.outcomes.subscriber;
        let open = Box::new(Open {
            channel: address.channel,
            assignment,
            token,
            writer: self.slot.start_attempt().filter(|_| !is_closing),
            subscription: self.get_subscription(),
            replays: self.options.replays,
        });
        let request =
            ExecutorRequest::from_open(open, self.slot.get_fence_condition(environment.now));
        executors.links[address.connection].send_request(&mut environment.network, &request);
    }

    fn advance_ended(&mut self, context: &mut Context, info: Arc<DelegationInfo>) {
        let continuation = get_continuation(&info).expect("the delegation has ended");
        let is_closing = self.admission.get_close_reason().is_some();
        if info.has_program_failed() {
            self.fail_resumes(context, &Error::Ended(info.clone()));
        }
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
        if *continuation == Continuation::Resumable && self.outcomes.is_awaiting_state() {
            self.start_fetch(context, Query::Checkpoint(self.outcomes.delegation));
        }
        match (continuation, &self.startup) {
            _ if is_closing => self.advance_closing(context),
            (Continuation::Successor(assignment), _) => self.start_delegation(context, *assignment),
            (_, Startup::Complete(table)) if let Some(changed_keys) = get_changed_keys(&info) => {
                self.start_fetch(context, Query::Records(list_conflict_keys(table, changed_keys)));
            }
            (Continuation::Terminal(_), _) => self.close(context, Error::Ended(info)),
            (Continuation::Resumable, _) if self.requests.resume == Request::Pending => {}
            (Continuation::Resumable, Startup::Pending { .. }) if self.get_idle_end().is_some() => {
                self.close(context, Error::Ended(info));
            }
            (Continuation::Recoverable | Continuation::Recovered(_), _) => {
                unreachable!("a handle does not leave a delegation before its recovery is decided")
            }
            (Continuation::Resumable, _) => {
                if self.get_idle_end().is_some() {
                    self.reject_waiting_calls(context, &Error::Ended(info.clone()));
                }
                if !self.requests.is_resuming() && !info.is_reserved {
                    self.complete_revokes(context);
                }
                self.start_poll(context);
            }
        }
    }

    /// Their caller may be the one that has to resume the delegation.
    fn reject_waiting_calls(&mut self, context: &mut Context, error: &Error) {
        let Confirmation { poll, last_transaction } = self.requests.confirmation;
        while self.outcomes.pipeline.get_first_unapplied().is_some_and(|it| it <= last_transaction)
        {
            self.outcomes.reject_first(&mut context.environment, error);
        }
        for _ in 0..self.reads.take_preceding(poll) {
            self.outcomes
                .emit_result(&mut context.environment, CallResult::ReadFailed(error.clone()));
        }
    }

    /// Closes a handle none of whose transactions may still commit.
    pub(super) fn advance_closing(&mut self, context: &mut Context) {
        if self.outcomes.is_recovering() {
            self.outcomes.recovery = Recovery::RollbackToCheckpoint;
            self.start_fetch(context, Query::Checkpoint(self.outcomes.delegation));
        } else if let Some(reason) = self.admission.get_close_reason() {
            self.close(context, reason.clone());
        }
    }
}

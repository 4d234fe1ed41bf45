//! When an owner's handle resumes or revokes its delegation.

use std::sync::Arc;

use leasehold_protocol::{
    self as protocol, Assignment, Continuation, DelegationInfo, SigningKey, Time,
};

use super::calls::Call;
use super::lifecycle::get_continuation;
use super::outcomes::Recovery;
use super::reads::Reader;
use super::recoverable::RESUME_REPEAT_DELAY;
use super::requests::Request;
use super::{Admission, Handle, Phase, Startup};
use crate::call::CallKind;
use crate::context::Context;
use crate::credential::Credential;
use crate::{CallResult, Error, Result, State};

impl Credential {
    pub(super) fn get_owner_key(&self) -> Option<&Arc<SigningKey>> {
        if let Self::Owner(key) = self { Some(key) } else { None }
    }
}

impl Handle {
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

    pub(super) fn will_resume(&self) -> bool {
        // The successor would fail in the same way.
        let has_failed = matches!(&self.phase, Phase::Ended(info) if info.has_program_failed());
        let is_suppressed = has_failed || self.calls.is_revoking() || self.calls.has_revoked;
        self.calls.is_resuming()
            || (!is_suppressed && (self.options.resumes_automatically || self.awaits_first_start()))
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

    pub(super) fn can_replay(&self) -> bool {
        self.options.replays
            && matches!(self.admission, Admission::Accepting)
            && !self.calls.is_revoking()
            && !self.calls.has_revoked
    }

    pub(super) fn start_resume(&mut self, context: &mut Context) {
        let (now, placement) = (context.environment.now, &self.options.resume_placement);
        if let Some(key) = self.credential.get_owner_key()
            && !self.calls.is_revoking()
            && context.batches.is_resume_due(now, placement)
            && self.requests.resume.try_start(now)
        {
            context.batches.queue_resume(self.get_member(), key, placement);
            self.calls.count_request(CallKind::Resume, 1);
        }
    }

    /// A closing handle sends no revoke, because the slot may have another holder.
    pub(super) fn continue_revoke(&mut self, context: &mut Context) {
        if let Some(key) = self.credential.get_owner_key()
            && self.calls.is_revoking()
            && self.admission.get_close_reason().is_none()
            && self.requests.revoke.try_start(context.environment.now)
        {
            context.batches.queue_revoke(self.get_member(), key);
            self.calls.count_request(CallKind::Revoke, 1);
        }
    }

    pub(super) fn start_call(&mut self, context: &mut Context, kind: CallKind) {
        let (delegation, first_poll) = (self.outcomes.delegation, self.requests.next_poll);
        let id = self.calls.last_id.wrapping_add(1);
        self.calls.last_id = id;
        let (has_read, has_successor) = (false, false);
        let call =
            Call { kind, id, delegation, first_poll, request_count: 0, has_read, has_successor };
        // A refusal must not overtake the result of a pending call, so this call joins that one.
        if let Err(reason) = self.check_admission()
            && self.calls.queue.iter().all(|call| call.kind != kind)
        {
            return self.outcomes.emit_result(&mut context.environment, call.into_result(&reason));
        }
        // The call takes over a request that is already in flight.
        let has_request = match kind {
            CallKind::Revoke => {
                let reason = Error::invalid("a later call of revoke cancelled the resume");
                self.end_calls(context, CallKind::Resume, &reason);
                self.requests.revoke == Request::Pending
            }
            CallKind::Resume => self.requests.is_resuming(),
        };
        self.calls.queue.push_back(Call { request_count: has_request.into(), ..call });
    }

    /// See [`Core::withdraw_request`](crate::Core::withdraw_request).
    pub fn withdraw_request(&self, context: &mut Context, kind: CallKind) -> Option<Error> {
        let is_needed = match kind {
            CallKind::Revoke => self.calls.is_revoking(),
            CallKind::Resume => self.will_resume(),
        };
        if is_needed {
            return None;
        }
        let error = context.batches.withdraw_request(&mut context.ledger, self.get_member(), kind);
        // An earlier request of the call may have taken effect.
        error.filter(|_| self.calls.cancelled_request_count == 1)
    }

    pub(super) fn has_unconfirmed_call(&self) -> bool {
        self.calls.queue.back().is_some_and(|it| it.first_poll > self.requests.confirmation.poll)
    }

    /// The last poll has found the records writable.
    pub(super) fn complete_revokes(&mut self, context: &mut Context) {
        let poll = self.requests.confirmation.poll;
        let is_complete =
            |call: &mut Call| call.kind == CallKind::Revoke && call.first_poll <= poll;
        while let Some(call) = self.calls.queue.pop_front_if(is_complete) {
            (self.calls.has_revoked, self.calls.is_revoke_uncertain) = (true, false);
            let result = CallResult::Revoked(Ok(call.request_count > 0));
            self.outcomes.emit_result(&mut context.environment, result);
        }
    }

    /// Requests a snapshot for each resume after which the ledger has shown the delegation as active.
    /// Returns whether a call needs another poll.
    pub(super) fn continue_resumes(&mut self, context: &mut Context) -> bool {
        if self.calls.is_resuming() && !self.calls.is_revoking() {
            // The request of a cancelled revoke may still be in flight.
            if self.requests.is_revoked || self.requests.revoke == Request::Pending {
                return true;
            }
            let poll = self.requests.confirmation.poll;
            for call in self.calls.queue.iter_mut().filter(|call| call.first_poll <= poll) {
                let reader = Reader::Resume { call_id: call.id };
                call.has_read = call.has_read || self.reads.add_read(reader).is_ok();
            }
            self.send_reads(context);
        }
        self.has_unconfirmed_call()
    }

    /// The snapshot of a call that has ended may be older than the next call.
    pub(super) fn complete_resume(&mut self, context: &mut Context, id: u32, state: Arc<State>) {
        if self.calls.queue.pop_front_if(|call| call.id == id).is_some() {
            self.outcomes.emit_result(&mut context.environment, CallResult::Resumed(Ok(state)));
        }
    }

    /// Ends the resumes whose successor's program has failed. Another would fail in the same way.
    pub(super) fn fail_resumes(&mut self, context: &mut Context, reason: &Error) {
        let has_failed = |call: &mut Call| call.kind == CallKind::Resume && call.has_successor;
        while let Some(call) = self.calls.queue.pop_front_if(has_failed) {
            self.outcomes.emit_result(&mut context.environment, call.into_result(reason));
        }
    }

    pub(super) fn end_calls(&mut self, context: &mut Context, kind: CallKind, reason: &Error) {
        while let Some(call) = self.calls.take_call(kind, 0) {
            self.outcomes.emit_result(&mut context.environment, call.into_result(reason));
        }
    }

    /// After a failure, the next poll finds the reason if the delegation is no longer resumable.
    pub(super) fn handle_resumed(&mut self, now: Time, result: Result<Assignment>) {
        if let Err(Error::Refused(_)) = result {
            self.calls.count_request(CallKind::Resume, -1);
        }
        match result {
            Ok(successor) if let Phase::Ended(info) = &mut self.phase => {
                let end = Arc::make_mut(info).end.as_mut().expect("the delegation has ended");
                end.continuation = Continuation::Successor(successor);
            }
            // Only a poll tells whether the resume or a recovery has started that successor.
            Ok(_) => self.requests.resume = Request::Idle { until: now + RESUME_REPEAT_DELAY },
            Err(error @ Error::Refused(protocol::Error::Unauthorized(_))) => {
                self.admission.start_closing(error);
            }
            Err(Error::OutcomeUnknown { valid_until_height, .. }) => {
                self.requests.resume_validity = Some(valid_until_height);
            }
            Err(_) => {}
        }
    }

    pub(super) fn handle_revoke_failure(&mut self, context: &mut Context, error: Error) {
        self.requests.revoke.complete(context.environment.now, true);
        let Error::Refused(cause) = &error else { return };
        self.calls.count_request(CallKind::Revoke, -1);
        if let protocol::Error::Unauthorized(_) = cause {
            self.end_calls(context, CallKind::Revoke, &error);
        }
    }
}

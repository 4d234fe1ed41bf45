//! When an owner's handle resumes or revokes its delegation.

use std::sync::Arc;

use leasehold_protocol::{self as protocol, Assignment, Continuation, DelegationInfo, SigningKey};

use super::lifecycle::get_continuation;
use super::outcomes::Recovery;
use super::{Admission, Credential, Handle, Intent, Phase, Startup};
use crate::core::Context;
use crate::{CallResult, Error, Result};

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

    pub(super) fn can_replay(&self) -> bool {
        self.options.replays
            && matches!(self.admission, Admission::Accepting)
            && matches!(self.intent, Intent::Default | Intent::Resume)
    }

    pub(super) fn start_resume(&mut self, context: &mut Context) {
        let (now, placement) = (context.environment.now, &self.options.resume_placement);
        if let Some(key) = self.credential.get_owner_key()
            && context.batches.is_resume_due(now, placement)
            && self.requests.resume.try_start(now)
        {
            context.batches.queue_resume(self.get_member(), key, placement);
        }
    }

    /// Returns whether the owner wants the delegation revoked.
    pub(super) fn continue_revoke(&mut self, context: &mut Context) -> bool {
        let is_revoking = matches!(self.intent, Intent::Revoke | Intent::Revoked);
        if let Some(key) = self.credential.get_owner_key()
            && is_revoking
            && self.requests.revoke.try_start(context.environment.now)
        {
            context.batches.queue_revoke(self.get_member(), key);
        }
        is_revoking
    }

    pub(super) fn complete_revoke(&mut self, context: &mut Context) {
        if self.intent == Intent::Revoke {
            self.intent = Intent::Revoked;
            let result = match self.get_close_reason() {
                None | Some(Error::Ended(_) | Error::Conflict(_)) => Ok(()),
                Some(reason) => Err(reason.clone()),
            };
            self.outcomes.emit_result(&mut context.environment, CallResult::Revoked(result));
        }
    }

    /// After a failure, the next poll finds the reason if the delegation is no longer resumable.
    pub(super) fn handle_resumed(&mut self, result: Result<Assignment>) {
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

    pub(super) fn handle_revoke_failure(&mut self, context: &mut Context, error: Error) {
        self.requests.revoke.complete(context.environment.now, true);
        if matches!(error, Error::Refused(protocol::Error::Unauthorized(_)))
            && std::mem::replace(&mut self.intent, Intent::Default) == Intent::Revoke
        {
            self.outcomes.emit_result(&mut context.environment, CallResult::Revoked(Err(error)));
        }
    }
}

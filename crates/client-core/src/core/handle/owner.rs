//! The ledger transactions of an owner's handle: resumes and revokes.

use std::sync::Arc;

use leasehold_protocol::{self as protocol, Assignment, Continuation, DelegationNumber};

use super::{Handle, Phase};
use crate::core::Context;
use crate::{Error, Result};

impl Handle {
    pub fn request_resume(&mut self) {
        (self.is_resume_requested, self.is_revoke_requested) = (true, false);
    }

    pub fn request_revoke(&mut self, context: &mut Context) {
        (self.is_revoke_requested, self.is_resume_requested) = (true, false);
        self.is_revoke_awaited = true;
        if let Phase::Closed = self.phase {
            self.complete_revoke(context);
        }
    }

    pub(super) fn queue_resume(&mut self, context: &mut Context) {
        if !self.requests.is_resuming
            && context.ledger.now >= self.requests.retry_at
            && let Some(key) = self.get_owner_key()
        {
            context.batches.queue_resume(key, &self.options.resume_placement, self.id, self.number);
            self.requests.is_resuming = true;
        }
    }

    pub fn handle_resumed(
        &mut self,
        context: &mut Context,
        number: DelegationNumber,
        result: Result<Assignment>,
    ) {
        self.requests.is_resuming = false;
        let Phase::Ended(info) = &mut self.phase else { return };
        match result {
            _ if number != self.number => {}
            Ok(successor) => {
                let end = Arc::make_mut(info).end.as_mut().expect("the delegation has ended");
                end.continuation = Continuation::Successor(successor);
            }
            Err(error @ Error::Refused(protocol::Error::Unauthorized(_))) => {
                self.close_reason = Some(error)
            }
            // The poll finds the reason if the delegation is no longer resumable.
            Err(_) => {
                self.poll_ledger(context);
                self.delay_requests(context);
            }
        }
    }

    /// `unreachable` is set in an automatic revoke, which may be merged into one of the whole lease.
    pub(super) fn queue_revoke(&mut self, context: &mut Context, unreachable: Option<Assignment>) {
        if !self.requests.is_revoking
            && context.ledger.now >= self.requests.retry_at
            && let Some(key) = self.get_owner_key()
        {
            let lease = unreachable.map(|assignment| assignment.lease);
            context.batches.queue_revoke(key, lease, self.id, self.number);
            self.requests.is_revoking = true;
        }
    }

    pub fn handle_revoke_failure(
        &mut self,
        context: &mut Context,
        number: DelegationNumber,
        error: Error,
    ) {
        if number != self.number {
            return;
        }
        self.requests.is_revoking = false;
        self.delay_requests(context);
        if let Error::Refused(protocol::Error::Unauthorized(_)) = error {
            (self.is_revoke_requested, self.options.revokes_automatically) = (false, false);
            if std::mem::take(&mut self.is_revoke_awaited) {
                context.revoke_results.push((self.id, Err(error)));
            }
        }
    }

    pub(super) fn complete_revoke(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.is_revoke_awaited) {
            let result = match &self.close_reason {
                None | Some(Error::Ended(_) | Error::Conflict(_)) => Ok(()),
                Some(reason) => Err(reason.clone()),
            };
            context.revoke_results.push((self.id, result));
        }
    }
}

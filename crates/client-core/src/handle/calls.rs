//! An owner's pending calls of `revoke` and `resume`.
//!
//! Invariant: each call gets one result, in the order of the calls of its kind, and an error denies
//! an effect only if the ledger has refused every request that was sent for the call. A cancelled
//! call gets no result, and causes no further request.

use std::collections::VecDeque;

use leasehold_protocol::DelegationNumber;

use super::requests::PollNumber;
use crate::call::CallKind;
use crate::{CallResult, Error};

pub(super) struct Call {
    pub kind: CallKind,
    pub id: u32,
    /// The delegation that the handle followed at the time of the call.
    pub delegation: DelegationNumber,
    /// The first poll that starts after the call.
    pub first_poll: PollNumber,
    /// The requests that were sent for the call, and not refused.
    pub request_count: u32,
    /// A resume has requested the snapshot that completes it.
    pub has_read: bool,
    /// The handle has followed a successor since a request was sent for the call.
    pub has_successor: bool,
}

/// All revokes precede all resumes, because a revoke cancels the pending resumes.
#[derive(Default)]
pub(super) struct Calls {
    pub queue: VecDeque<Call>,
    pub last_id: u32,
    /// The handle has revoked the delegation that it follows, so it neither replays nor resumes it
    /// automatically.
    pub has_revoked: bool,
    /// `has_revoked` rests only on the request of a cancelled call, which may have had no effect.
    pub is_revoke_uncertain: bool,
    /// The `request_count` of the last cancelled call.
    pub cancelled_request_count: u32,
}

impl Call {
    /// Returns the result of a call that cannot continue because of `reason`.
    pub fn into_result(self, reason: &Error) -> CallResult {
        let has_sent = self.request_count > 0;
        let last_delegation = match reason {
            Error::Ended(info) => Some(info.assignment.number),
            Error::Conflict(conflict) => Some(conflict.delegation),
            _ => None,
        };
        match self.kind {
            CallKind::Revoke if last_delegation.is_some() => CallResult::Revoked(Ok(has_sent)),
            // Without a successor, no resume has had an effect.
            kind if has_sent && last_delegation != Some(self.delegation) => {
                kind.to_failure(reason.clone().into_interrupted())
            }
            kind => kind.to_failure(reason.clone()),
        }
    }
}

impl Calls {
    pub fn is_revoking(&self) -> bool {
        self.queue.front().is_some_and(|call| call.kind == CallKind::Revoke)
    }

    pub fn is_resuming(&self) -> bool {
        self.queue.back().is_some_and(|call| call.kind == CallKind::Resume)
    }

    /// `step` is 1 for a request that is sent, and -1 for one that the ledger refuses.
    pub fn count_request(&mut self, kind: CallKind, step: i32) {
        for call in self.queue.iter_mut().filter(|call| call.kind == kind) {
            call.request_count = call.request_count.saturating_add_signed(step);
        }
    }

    pub fn observe_successor(&mut self) {
        (self.has_revoked, self.is_revoke_uncertain) = (false, false);
        self.queue.iter_mut().for_each(|call| call.has_successor |= call.request_count > 0);
    }

    /// `index` counts the pending calls of `kind`.
    pub fn take_call(&mut self, kind: CallKind, index: usize) -> Option<Call> {
        let first = self.queue.iter().position(|call| call.kind == kind)?;
        self.queue.remove(first + index)
    }

    pub fn cancel_call(&mut self, kind: CallKind, index: usize) {
        self.cancelled_request_count =
            self.take_call(kind, index).map_or(0, |call| call.request_count);
        let has_sent = self.cancelled_request_count > 0;
        // The request may still take effect, and an automatic resume would undo it.
        if has_sent && kind == CallKind::Revoke && !self.has_revoked {
            (self.has_revoked, self.is_revoke_uncertain) = (true, true);
        }
    }
}

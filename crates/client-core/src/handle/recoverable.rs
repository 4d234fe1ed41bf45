//! What a handle does while the ledger may still recover its reverted delegation.
//!
//! It reports no outcome, because only the ledger decides. A recovery's successor has the slots'
//! counts and epochs, so it classifies the transactions as the delegation's own final checkpoint would.

use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::{Assignment, DelegationInfo, Height, Query};

use super::channel::Channel;
use super::outcomes::Recovery;
use super::{Handle, Phase, Startup};
use crate::Event;
use crate::context::Context;

/// A poll shows the successor within this time after the receipt of a resume.
pub(super) const RESUME_REPEAT_DELAY: Duration = Duration::from_secs(2);

impl Handle {
    pub(super) fn advance_recoverable(&mut self, context: &mut Context, info: &DelegationInfo) {
        let is_closing = self.admission.get_close_reason().is_some();
        if is_closing && !self.outcomes.has_undecided() {
            self.advance_closing(context);
        } else if !is_closing && !info.is_reserved && self.check_early_resume(context, info) {
            self.start_resume(context);
        }
        self.continue_revoke(context);
        self.start_poll(context);
    }

    /// A resume closes the recovery. So an automatic one waits, unless it loses no transaction.
    fn check_early_resume(&mut self, context: &mut Context, info: &DelegationInfo) -> bool {
        // A handle that has not opened cannot know what a repetition of its call has applied.
        let is_lossless = matches!(self.startup, Startup::Complete(_))
            && self.can_replay()
            && self.outcomes.recovery != Recovery::RollbackToCheckpoint
            && self.outcomes.is_replay_complete(info.committed_sequence)
            && self.check_kept_state(context);
        self.calls.is_resuming() || (is_lossless && self.will_resume())
    }

    /// Returns whether the kept state is known to allow the replay, and fetches it if necessary.
    fn check_kept_state(&mut self, context: &mut Context) -> bool {
        if self.outcomes.pipeline.get_uncommitted_count() == 0 && !self.outcomes.is_recovering() {
            return true;
        }
        if self.requests.allows_replay.is_none() {
            self.start_fetch(context, Query::Checkpoint(self.outcomes.delegation));
        }
        self.requests.allows_replay == Some(true)
    }

    /// The ledger showed at `height` that `successor` has recovered the delegation of `info`.
    pub(super) fn follow_recovery(
        &mut self,
        context: &mut Context,
        (height, info): (Height, DelegationInfo),
        successor: Assignment,
    ) {
        self.outcomes.emit_event(&mut context.environment, Event::Ended(Arc::new(info)));
        self.start_delegation(context, successor);
        // The successor ended in the block that started it, so the same state has its end.
        self.phase = Phase::Active { channel: Channel::Finished, assignment: successor };
        self.requests.poll_height = Some(height);
        self.start_poll(context);
    }
}

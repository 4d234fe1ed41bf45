//! The two ways to recover from a revert: a replay and a rollback.

use std::sync::Arc;

use leasehold_protocol::{DelegationInfo, Operation, Version, decode_operations};

use super::{Handle, Phase, Recovery};
use crate::core::Context;
use crate::{Error, Event, Rollback, State};

impl Handle {
    /// Decides what follows an end at which acknowledged transactions may have been lost.
    pub(super) fn start_recovery(&mut self, context: &mut Context, info: &DelegationInfo) {
        if self.pipeline.get_replay_range().is_none() {
            self.seen_sequence = self.seen_sequence.max(info.committed_sequence);
        }
        // A replay restores what the application saw only if it consists of the checkpoint and this
        // handle's own transactions, with no other writer's in between.
        let is_only_writer =
            self.seen_sequence == info.committed_sequence + self.pipeline.get_uncommitted_count();
        let can_replay = self.options.replays
            && is_only_writer
            && self.close_reason.is_none()
            && !self.is_revoke_requested;
        self.recovery = match self.recovery {
            Recovery::None if can_replay => {
                Recovery::Replay { deadline: context.ledger.now + self.options.replay_timeout }
            }
            replay @ Recovery::Replay { .. } if can_replay => replay,
            _ => Recovery::RollbackToCheckpoint,
        };
        if let Recovery::Replay { .. } = self.recovery {
            self.pipeline.rewind_applied();
        }
    }

    /// Replays or rolls back on a channel that has just opened with `state`.
    pub(super) fn complete_recovery(&mut self, context: &mut Context, state: &State) {
        match self.recovery {
            Recovery::None => {}
            Recovery::Replay { .. } if state.sequence == self.seen_sequence => {
                self.recovery = Recovery::None;
                let Some((first, last)) = self.pipeline.get_replay_range() else { return };
                if self.has_version_guards {
                    self.translate_version_guards(state);
                }
                self.emit_event(context, Event::Replayed { first, last, delegation: self.number });
            }
            _ => self.report_rollback(context, state.clone(), false),
        }
    }

    pub(super) fn report_rollback(
        &mut self,
        context: &mut Context,
        state: State,
        includes_applied: bool,
    ) {
        let (first, last) = self.pipeline.roll_back(includes_applied);
        // A finish is the last transaction, so it is lost if any is.
        self.is_finishing &= first > last;
        self.recovery = Recovery::None;
        self.seen_sequence = state.sequence;
        let rollback = Arc::new(Rollback { delegation: self.last_ended, state });
        self.rollback = Some(rollback.clone());
        self.emit_event(context, Event::RolledBack { first, last, rollback });
    }

    /// Fails the lost transactions and closes, because the state of their rollback is unknown.
    pub(super) fn report_expired_checkpoint(&mut self, context: &mut Context) {
        // A closing handle may ask before its poll has found the end, and so the outcomes.
        let Phase::Ended(info) = &self.phase else { return self.delay_requests(context) };
        let error =
            Error::CheckpointExpired { delegation: self.number, sequence: info.committed_sequence };
        for number in self.pipeline.take_uncommitted().into_iter().flatten() {
            self.emit_event(context, Event::Rejected { number, error: Box::new(error.clone()) });
        }
        self.close(context, error);
    }

    /// A successor gives its records new versions. Each guard that passed is replaced with one on
    /// the version that its record has at that point of the replay.
    fn translate_version_guards(&mut self, state: &State) {
        let (mut versions, mut sequence) = (state.versions.clone(), state.sequence);
        self.pipeline.rewrite_replayed(|operations| {
            let mut output = Vec::with_capacity(operations.len());
            let mut written = Vec::new();
            for mut operation in decode_operations(operations).flatten() {
                match &mut operation {
                    Operation::ExpectVersion { record, version } => {
                        *version = versions[usize::from(*record)];
                    }
                    Operation::Transfer { record, target, .. } => {
                        written.extend([*record, *target])
                    }
                    other if other.is_guard() => {}
                    other => written.push(other.get_header().1),
                }
                operation.encode(&mut output);
            }
            sequence += 1;
            let version = Version::Executor { delegation: state.delegation, sequence };
            written.into_iter().for_each(|record| versions[usize::from(record)] = version);
            output
        });
    }
}

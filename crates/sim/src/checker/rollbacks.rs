//! P1: the state of a rollback is a committed checkpoint.

use leasehold_client_core::{Rollback, State};
use leasehold_protocol::wire::{ExecutorResponse, Snapshot, decode_messages};
use leasehold_protocol::{Continuation, End, Height};

use super::Checker;

/// Whether `frame` opens a channel with exactly `state`.
pub fn has_snapshot(frame: &[u8], state: &State) -> bool {
    let State { sequence, key_table: keys, values: records, versions, .. } = state.clone();
    let snapshot = Snapshot { sequence, keys, records, versions };
    *snapshot.keys.get_keys() == state.keys
        && decode_messages(frame).any(|response| {
            matches!(response, Ok(ExecutorResponse::Opened { opened, .. }) if opened.snapshot == snapshot)
        })
}

impl Checker {
    /// The reverted delegation's checkpoint is final. That of a successor may change while the
    /// answer is in flight, so the state must be its checkpoint at some height.
    pub fn check_rollback_state(&self, Rollback { delegation, state }: &Rollback) {
        let is_checkpoint_at = |height: u64| {
            self.find_checkpoint(state.delegation, Height(height)).is_some_and(|checkpoint| {
                (checkpoint.sequence, checkpoint.keys.get_keys(), &*checkpoint.records)
                    == (state.sequence, &state.keys, &state.values)
            })
        };
        let end = self.find_delegation(*delegation).and_then(|info| info.end);
        let End { height: end_height, continuation, .. } =
            end.expect("P1: an active delegation is rolled back");
        assert!(
            !matches!(continuation, Continuation::Recoverable | Continuation::Recovered(_)),
            "P1: delegation {delegation} is rolled back, but is {continuation:?}"
        );
        let [first, last] =
            [end_height, self.get_height()].map(|it| self.find_checkpoint(*delegation, it));
        assert!(
            last.is_none() || first == last,
            "P1: the kept state of delegation {delegation} changes after its end"
        );
        assert!(
            state.is_committed && (end_height.0..=self.get_height().0).rev().any(is_checkpoint_at),
            "P1: a rollback of delegation {delegation} is not to the last committed checkpoint"
        );
    }
}

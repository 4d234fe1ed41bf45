//! P1: the state of a rollback is a committed checkpoint, or a snapshot of a successor's executor.

use leasehold_client_core::{Rollback, State};
use leasehold_ledger_state::Viewer;
use leasehold_protocol::wire::{ExecutorResponse, Snapshot, decode_messages};
use leasehold_protocol::{Answer, CommittedState, Height, Query, Token};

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
    /// answer is in flight, so the state must be its checkpoint at some height. A holder whose
    /// `token` has become invalid gets it without the private records. `frame` is the message of an
    /// executor that caused the rollback, if one did.
    pub fn check_rollback_state(&self, rollback: &Rollback, token: Option<&Token>, frame: &[u8]) {
        let is_checkpoint_at = |height: u64| {
            let ledger = self.get_state_at(Height(height));
            let query = Query::Checkpoint(rollback.state.delegation);
            let holder = token.map(|token| ledger.find_viewer(Some(token)));
            [Viewer::Unrestricted].into_iter().chain(holder).any(|viewer| {
                matches!(ledger.answer_viewer(&query, viewer), Ok(Answer::Checkpoint(Some(it))) if self.is_state_of(rollback, &it))
            })
        };
        let Rollback { delegation, state } = rollback;
        let end = self.find_delegation(*delegation).and_then(|info| info.end);
        let end_height = end.expect("P1: an active delegation is rolled back").height;
        let [first, last] =
            [end_height, self.get_height()].map(|it| self.find_checkpoint(*delegation, it));
        assert!(
            last.is_none() || first == last,
            "P1: the kept state of delegation {delegation} changes after its end"
        );
        let is_from_executor = state.delegation != *delegation && has_snapshot(frame, state);
        // Only an owner replays, and so rolls back on a successor's executor.
        let earlier_height = is_from_executor.then(|| self.check_snapshot(state));
        let is_valid = match state.is_committed {
            true => {
                (end_height.0..=self.get_height().0).rev().any(is_checkpoint_at)
                    || earlier_height
                        .is_some_and(|height| self.is_inside_checkpoint(state, height + 1))
            }
            false => is_from_executor,
        };
        assert!(
            is_valid,
            "P1: a rollback of delegation {delegation} is not to the last committed checkpoint"
        );
    }

    /// A successor's snapshot can be in flight until a later checkpoint covers it. Returns whether
    /// the checkpoint at `height`, the first that is ahead of `state`, has all of its transfers.
    fn is_inside_checkpoint(&self, state: &State, height: Height) -> bool {
        let name = self.find_delegation(state.delegation).expect("it is retained").name;
        let list_marked =
            |value: Option<&[u8]>| self.model.list_marked(&name, value.unwrap_or_default());
        let read_checkpoint = |height| {
            let it = self.find_checkpoint(state.delegation, height)?;
            Some((it.sequence, list_marked(it.records.get_value(it.keys.find_key(&name)?))))
        };
        let heights = [height - 1, height.min(self.get_height())];
        let [Some(earlier), Some(later)] = heights.map(read_checkpoint) else { return false };
        (earlier.0 + 1..later.0).contains(&state.sequence)
            && list_marked(state.get_value(&name)).iter().all(|id| later.1.contains(id))
    }

    /// A successor's executor applies the additions of one block one by one, so its state may lack
    /// the last ones. Exactly their keys may then differ.
    fn is_state_of(
        &self,
        Rollback { delegation, state }: &Rollback,
        checkpoint: &CommittedState,
    ) -> bool {
        let counts = [&state.key_table, &checkpoint.keys].map(|table| table.get_addition_count());
        if state.delegation == *delegation || counts[0] >= counts[1] {
            return (checkpoint.sequence, checkpoint.keys.get_keys(), &*checkpoint.records)
                == (state.sequence, &state.keys, &state.values);
        }
        let origin = self.find_delegation(*delegation).expect("it is retained").assignment.origin;
        let is_unchanged = |(key, _): &(&str, _)| {
            !self.model.keys.is_changed_by(origin, counts[0] + 1..=counts[1], key)
        };
        let committed = checkpoint.keys.get_keys().iter().zip(checkpoint.records.iter());
        checkpoint.sequence == state.sequence
            && committed.filter(is_unchanged).eq(state.iter().filter(is_unchanged))
    }
}

//! P1: the state of a rollback is a committed checkpoint.

use leasehold_client_core::Rollback;
use leasehold_ledger_state::Viewer;
use leasehold_protocol::{Answer, CommittedState, Height, Query, Token};

use super::Checker;

impl Checker {
    /// The reverted delegation's checkpoint is final. That of a successor may change while the
    /// answer is in flight, so the state must be its checkpoint at some height. A holder whose
    /// `token` has become invalid gets it without the private records.
    pub fn check_rollback_state(&self, rollback: &Rollback, token: Option<&Token>) {
        let is_checkpoint_at = |height: u64| {
            let ledger = self.get_state_at(Height(height));
            let query = Query::Checkpoint(rollback.state.delegation);
            let holder = token.map(|token| ledger.find_viewer(Some(token)));
            [Viewer::Unrestricted].into_iter().chain(holder).any(|viewer| {
                matches!(ledger.answer_viewer(&query, viewer), Ok(Answer::Checkpoint(Some(it))) if self.is_state_of(rollback, &it))
            })
        };
        let delegation = rollback.delegation;
        let end = self.find_delegation(delegation).and_then(|info| info.end);
        let end_height = end.expect("P1: an active delegation is rolled back").height;
        let mut heights = (end_height.0..=self.get_height().0).rev();
        assert!(
            heights
                .any(|it| is_checkpoint_at(it) || self.is_inside_checkpoint(rollback, Height(it))),
            "P1: a rollback of delegation {delegation} is not to the last committed checkpoint"
        );
    }

    /// A successor's snapshot can be in flight until a later checkpoint covers it. Returns whether
    /// the state lies strictly between that successor's checkpoints before and at `height`, with
    /// every transfer of the first and none that the second lacks.
    fn is_inside_checkpoint(
        &self,
        Rollback { delegation, state }: &Rollback,
        height: Height,
    ) -> bool {
        let name = self.find_delegation(*delegation).expect("it is retained").name;
        let list_marked =
            |value: Option<&[u8]>| self.model.list_marked(&name, value.unwrap_or_default());
        let read_checkpoint = |height| {
            let answer =
                self.get_state_at(height).answer_query(&Query::Checkpoint(state.delegation));
            let Ok(Answer::Checkpoint(Some(it))) = answer else { return None };
            Some((it.sequence, list_marked(it.records.get_value(it.keys.find_key(&name)?))))
        };
        let [Some(earlier), Some(later)] = [height - 1, height].map(read_checkpoint) else {
            return false;
        };
        let marked = list_marked(state.get_value(&name));
        state.delegation != *delegation
            && (earlier.0 + 1..later.0).contains(&state.sequence)
            && earlier.1.iter().all(|id| marked.contains(id))
            && marked.iter().all(|id| later.1.contains(id))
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

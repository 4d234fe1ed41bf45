//! The states on which listings continue, so that all pages of one have the same height.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_ledger_state::State;
use leasehold_protocol::Height;

/// Each keeps the earlier versions of all records that have changed since.
const MAX_STATES: usize = 8;
/// The longest pause between two pages: 10 minutes.
const MAX_IDLE_BLOCKS: u64 = 1500;

/// By its height, each state and the node's height at its last page. All clones share them.
#[derive(Clone, Default)]
pub(crate) struct ListedStates(Arc<Mutex<BTreeMap<Height, (State, Height)>>>);

impl ListedStates {
    pub fn find_state(&self, height: Height) -> Option<State> {
        self.lock_states().get(&height).map(|(state, _)| state.clone())
    }

    /// Follows a page of `state` that is not the last. `height` is the node's.
    pub fn retain_state(&self, state: &State, height: Height) {
        self.lock_states().insert(state.get_height(), (state.clone(), height));
    }

    /// Follows each block. A listing may pause for longer the longer it has run, so clients that
    /// read only first pages do not evict it.
    pub fn evict_states(&self, height: Height) {
        let mut states = self.lock_states();
        states.retain(|_, (_, last_use)| height.count_since(*last_use) <= MAX_IDLE_BLOCKS);
        let mut ranking = Vec::from_iter(
            states
                .iter()
                .map(|(&start, &(_, last_use))| (last_use + last_use.count_since(start), start)),
        );
        ranking.sort_unstable();
        for (_, start) in ranking.iter().rev().skip(MAX_STATES) {
            states.remove(start);
        }
    }

    fn lock_states(&self) -> MutexGuard<'_, BTreeMap<Height, (State, Height)>> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

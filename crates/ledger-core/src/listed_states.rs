//! The states on which listings continue, so that all pages of one have the same height.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_ledger_state::State;
use leasehold_protocol::Height;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;

/// Of those that the retained blocks no longer have.
const MAX_STATES: u64 = 16;
/// The longest pause between two pages: 10 minutes.
const MAX_IDLE_BLOCKS: u64 = 1500;

/// By its height, each state and the node's height at its last page. All clones share them.
#[derive(Clone, Default)]
pub(crate) struct ListedStates(Arc<Mutex<BTreeMap<Height, (State, Height)>>>);

impl ListedStates {
    pub fn find_state(&self, height: Height) -> Option<State> {
        self.lock_states().get(&height).map(|(state, _)| state.clone())
    }

    /// Follows a page of `state` that is not the last. `height` is the node's. Pages rotate over
    /// the nodes, so only that of the first one keeps the state of a short listing.
    pub fn retain_state(&self, state: &State, height: Height, is_first_page: bool) {
        if is_first_page || height.count_since(state.get_height()) > FEED_RETENTION_BLOCKS / 2 {
            self.lock_states().insert(state.get_height(), (state.clone(), height));
        }
    }

    /// Follows each block. A listing may pause for longer the longer it has run, so clients that
    /// read only first pages do not evict it.
    pub fn evict_states(&self, latest: &State) {
        // Each state can differ from the latest in every record.
        let (height, quota) = (latest.get_height(), latest.get_chain_quota());
        let max_count =
            (quota.get_free_bytes() / quota.usage.get_total_bytes().max(1)).clamp(1, MAX_STATES);
        let mut states = self.lock_states();
        states.retain(|_, (_, last_use)| height.count_since(*last_use) <= MAX_IDLE_BLOCKS);
        let mut ranking = Vec::from_iter(
            states
                .iter()
                .map(|(&start, &(_, last_use))| (last_use + last_use.count_since(start), start)),
        );
        ranking.retain(|&(_, start)| height.count_since(start) > FEED_RETENTION_BLOCKS);
        ranking.sort_unstable();
        for (_, start) in ranking.iter().rev().skip(max_count as usize) {
            states.remove(start);
        }
    }

    fn lock_states(&self) -> MutexGuard<'_, BTreeMap<Height, (State, Height)>> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::{ChainId, Genesis, Parameters, Permission, Principal, PublicKey};

    use super::*;

    #[test]
    fn keeps_only_the_old_states_that_the_free_bytes_of_the_chain_cover() {
        for (max_state_bytes, is_first_page, expected) in
            [(1 << 30, true, 16), (1 << 30, false, 0), (1, true, 1)]
        {
            let (keys, permissions) = (vec![PublicKey([1; 32])], vec![Permission::Administer]);
            let genesis = Genesis {
                chain_id: ChainId([1; 8]),
                parameters: Parameters { max_state_bytes, ..Parameters::default() },
                principals: vec![Principal { name: "administrator".to_owned(), keys, permissions }],
                import_hash: None,
            };
            let (mut state, states) =
                (State::from_genesis(&genesis, None).unwrap(), ListedStates::default());
            for index in 0..100 {
                state = state.begin_block().finish(0).0;
                states.evict_states(&state);
                if index < 30 {
                    states.retain_state(&state, state.get_height(), is_first_page);
                }
            }
            assert_eq!(states.lock_states().len(), expected, "{max_state_bytes}");
        }
    }
}

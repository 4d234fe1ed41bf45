//! The states on which listings continue, so that all pages of one have the same height.
//!
//! A node cannot know that a listing has ended: another node may serve its last page, or its client
//! may stop early. So it bounds the memory and the files that these states keep beyond the retained blocks.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_ledger_state::State;
use leasehold_protocol::Height;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;

/// Bounds the bookkeeping, which is quadratic in it.
const MAX_STATES: usize = 256;
/// The longest pause between two pages: 10 minutes.
const MAX_IDLE_BLOCKS: u64 = 1500;

struct Entry {
    state: State,
    /// The node's height at the last page.
    last_use: Height,
    /// The bytes that no later state has, by the height of the first entry that has them.
    retained_bytes: BTreeMap<Height, u64>,
}

#[derive(Default)]
struct Entries {
    by_height: BTreeMap<Height, Entry>,
    /// That of the oldest state of the retained blocks.
    oldest_height: Height,
    /// The sum of all `retained_bytes`.
    total_bytes: u64,
}

/// All clones share the states.
#[derive(Clone, Default)]
pub(crate) struct ListedStates(Arc<Mutex<Entries>>);

impl ListedStates {
    pub fn find_state(&self, height: Height) -> Option<State> {
        self.lock_entries().by_height.get(&height).map(|entry| entry.state.clone())
    }

    /// Follows a page of `state` that is not the last. `height` is the node's. Pages rotate over
    /// the nodes, so only that of the first one keeps the state of a short listing.
    pub fn retain_state(&self, state: &State, height: Height, is_first_page: bool) {
        let is_long = height.count_since(state.get_height()) > FEED_RETENTION_BLOCKS / 2;
        let mut entries = self.lock_entries();
        if let Some(entry) = entries.by_height.get_mut(&state.get_height()) {
            entry.last_use = height;
        } else if (is_first_page || is_long) && state.get_height() >= entries.oldest_height {
            // An older one would keep bytes that were never measured.
            let entry =
                Entry { state: state.clone(), last_use: height, retained_bytes: BTreeMap::new() };
            entries.by_height.insert(state.get_height(), entry);
        }
    }

    /// Follows each block with which `dropped` leaves the retained blocks. `oldest` is its successor.
    pub fn evict_states(&self, dropped: &State, oldest: &State, latest: &State) {
        let mut entries = self.lock_entries();
        entries.oldest_height = oldest.get_height();
        entries.add_retained_bytes(dropped, oldest);
        // A listing may pause for longer the longer it has run, so clients that read only first
        // pages do not evict it.
        let candidates = entries.by_height.range(..oldest.get_height());
        let mut ranking = Vec::from_iter(candidates.map(|(&start, &Entry { last_use, .. })| {
            let is_in_use = latest.get_height().count_since(last_use) <= MAX_IDLE_BLOCKS;
            (is_in_use, last_use + last_use.count_since(start), start)
        }));
        ranking.sort_unstable();
        let mut set_bytes = entries.measure_retained_sets(latest);
        for (is_in_use, _, start) in ranking {
            if !is_in_use
                || entries.by_height.len() > MAX_STATES
                || entries.total_bytes + set_bytes > latest.get_max_retained_bytes()
                || latest.retains_too_many_files(&entries.by_height[&start].state)
            {
                entries.remove_entry(start);
                set_bytes = entries.measure_retained_sets(latest);
            }
        }
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

impl Entries {
    fn measure_retained_sets(&self, latest: &State) -> u64 {
        let entries = self.by_height.range(..self.oldest_height);
        latest.measure_retained_sets(entries.map(|(_, entry)| &entry.state))
    }

    fn add_retained_bytes(&mut self, dropped: &State, successor: &State) {
        let range = ..successor.get_height();
        let (heights, states): (Vec<Height>, Vec<&State>) =
            self.by_height.range(range).map(|(&height, entry)| (height, &entry.state)).unzip();
        let Some(last_height) = heights.last() else { return };
        let byte_counts = dropped.measure_retained_bytes(successor, &states);
        let last = self.by_height.get_mut(last_height).expect("`heights` has keys of the map");
        for (height, byte_count) in heights.into_iter().zip(byte_counts).filter(|it| it.1 > 0) {
            *last.retained_bytes.entry(height).or_default() += byte_count;
            self.total_bytes += byte_count;
        }
    }

    /// Moves the bytes that the previous entry shares to that entry.
    fn remove_entry(&mut self, height: Height) {
        let removed = self.by_height.remove(&height).expect("the caller found the entry");
        for (first_height, byte_count) in removed.retained_bytes {
            let mut holders = self.by_height.range_mut(first_height..height);
            let Some((&first_height, first)) = holders.next() else {
                self.total_bytes -= byte_count;
                continue;
            };
            let last = holders.next_back().map_or(first, |(_, entry)| entry);
            *last.retained_bytes.entry(first_height).or_default() += byte_count;
        }
    }
}

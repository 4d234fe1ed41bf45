//! When the client first knew each block height.

use std::collections::VecDeque;

use crate::Nanos;

/// Half an hour of blocks, far longer than any request lasts.
const MAX_ENTRIES: usize = 4500;
/// The block time of 400 ms on a clock that runs 1% slow.
const MIN_BLOCK_NANOS: i64 = 396_000_000;

#[derive(Default)]
pub(crate) struct HeightLog {
    /// Heights and times, both increasing.
    entries: VecDeque<(u64, Nanos)>,
    /// The latest time at which block 0 could have been sealed, had blocks come at full speed.
    earliest_origin: Option<i64>,
}

impl HeightLog {
    pub fn observe_height(&mut self, height: u64, at: Nanos) {
        if self.entries.back().is_none_or(|&(latest, _)| latest < height) {
            self.entries.push_back((height, at));
            if self.entries.len() > MAX_ENTRIES {
                self.entries.pop_front();
            }
        }
    }

    /// Returns the time by which block `height` is known to have committed.
    pub fn get_observation_time(&self, height: u64) -> Option<Nanos> {
        if self.entries.back()?.0 < height {
            return None;
        }
        let index = self.entries.partition_point(|&(observed, _)| observed < height);
        Some(self.entries[index].1)
    }

    /// Returns false if the height of a linearizable read advanced faster than the block time
    /// allows. Block `height + 1` had not committed at `started_at`, and at most one block is
    /// uncommitted, so block `height + 2` is sealed later. This uses no server's clock.
    pub fn check_pace(&mut self, height: u64, started_at: Nanos, at: Nanos) -> bool {
        let get_origin = |time: Nanos, height: u64| time as i64 - height as i64 * MIN_BLOCK_NANOS;
        let is_plausible =
            self.earliest_origin.is_none_or(|origin| get_origin(at, height) >= origin);
        let origin = Some(get_origin(started_at, height + 2));
        self.earliest_origin = if is_plausible { self.earliest_origin.max(origin) } else { origin };
        is_plausible
    }
}

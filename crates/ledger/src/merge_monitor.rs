//! Detects a leader that defers its clients' transactions because its own merges have stalled.

use leasehold_protocol::limits::{FEED_RETENTION_BLOCKS, VOTER_COUNT};
use leasehold_protocol::{Height, NodeIndex};

/// A healthy node under full load merges about once in `FEED_RETENTION_BLOCKS`.
const STALL_BLOCKS: u64 = 2 * FEED_RETENTION_BLOCKS;
/// Exceeds the time after which a leader abandons a handover.
const RETRY_BLOCKS: u64 = 10;

/// Follows one term of leadership.
#[derive(Default)]
pub(crate) struct MergeMonitor {
    unmerged_bytes: u64,
    /// The earliest height of the next attempt. It is `None` until a merge is certain to be due.
    due_height: Option<Height>,
    attempt_count: usize,
}

impl MergeMonitor {
    /// Returns the voter to which `leader` must hand over now. The voters after it take turns, so
    /// two with stalled stores do not choose each other forever.
    pub fn choose_successor(
        &mut self,
        leader: NodeIndex,
        height: Height,
        unmerged_bytes: u64,
        max_bytes: u64,
    ) -> Option<NodeIndex> {
        let previous_bytes = std::mem::replace(&mut self.unmerged_bytes, unmerged_bytes);
        if unmerged_bytes < previous_bytes || unmerged_bytes <= max_bytes / 2 {
            self.due_height = None;
            return None;
        }
        let due_height = self.due_height.get_or_insert(height + STALL_BLOCKS);
        if height < *due_height || unmerged_bytes <= max_bytes {
            return None;
        }
        *due_height = height + RETRY_BLOCKS;
        let offset = 1 + self.attempt_count % (VOTER_COUNT - 1);
        self.attempt_count += 1;
        Some(((usize::from(leader) + offset) % VOTER_COUNT) as NodeIndex)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the heights and the targets of the handovers of voter 3, whose limit is 1,000 bytes.
    fn list_handovers(count_bytes: impl Fn(u64) -> u64) -> Vec<(u64, NodeIndex)> {
        let mut monitor = MergeMonitor::default();
        let find_handover = |height| {
            Some((height, monitor.choose_successor(3, Height(height), count_bytes(height), 1000)?))
        };
        (0..180).filter_map(find_handover).collect()
    }

    #[test]
    fn offers_the_leadership_to_each_voter_in_turn_while_no_merge_ends() {
        let handovers = list_handovers(|height| (height * 10).min(1001));
        assert_eq!(handovers, [(131, 4), (141, 0), (151, 1), (161, 2), (171, 4)]);
    }

    #[test]
    fn keeps_a_leader_that_merges_or_that_defers_nothing() {
        assert_eq!(list_handovers(|height| 1001 + height % 70), []);
        assert_eq!(list_handovers(|_| 1000), []);
        assert_eq!(list_handovers(|height| if height < 150 { 500 } else { 2000 }), []);
    }
}

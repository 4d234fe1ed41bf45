//! How many bytes of the state one block may copy.
//!
//! A change copies whole records, and a node keeps the originals for as long as it
//! retains the block, or the new values until its store has them. The quotas of checkpoints and
//! transactions keep those below three quarters of the chain's memory limit.
//! Uncharged payments and the cleanup add at most an eighth each.

use leasehold_protocol::limits::{FEED_RETENTION_BLOCKS, MAX_CHECKPOINT_COPY_BYTES};

use crate::State;

/// Also counts the blocks that are not published yet, or not freed yet.
const RETAINED_BLOCKS: u64 = FEED_RETENTION_BLOCKS + 4;
/// The size of a page of small records.
pub(crate) const PAGE_BYTES: usize = 4096;
/// Keeps payments and the cleanup going under any limit.
const MIN_BLOCK_PAGES: usize = 1024;
/// A restart replays 400,000 small changes in a few seconds, and the greatest size in about 20.
const MIN_SNAPSHOT_SET_BYTES: u64 = 24 << 20;
const MAX_SNAPSHOT_SET_BYTES: u64 = 256 << 20;

/// Bytes per block.
#[derive(Clone, Copy, Debug)]
pub struct CopyQuotas {
    /// The values of the delegations that have a checkpoint. Executors keep to it.
    pub checkpoint_bytes: u64,
    /// What [`State::get_copied_bytes`] counts for clients' transactions. The leader keeps to it.
    pub transaction_bytes: u64,
    /// What a full block carries, which is the least of both.
    min_bytes: u64,
}

impl CopyQuotas {
    /// Returns the size of the change sets at which clients' transactions must wait for a merge.
    pub fn get_max_unmerged_bytes(self) -> u64 {
        // A set waits for the next snapshot, and then for that to become the restart point.
        (self.transaction_bytes * RETAINED_BLOCKS).max(2 * self.min_bytes * RETAINED_BLOCKS)
    }

    /// Returns the size of the change sets at which a node executes no block during a merge. Only the
    /// leader's own store defers transactions, so a follower with a slower one falls behind instead.
    pub fn get_max_executed_bytes(self) -> u64 {
        2 * self.get_max_unmerged_bytes()
    }
}

impl State {
    pub fn get_copy_quotas(&self) -> CopyQuotas {
        let budget = self.get_parameters().budget;
        // A block may always copy as many bytes as it can carry.
        let min_bytes = u64::from(budget.get_block_writes()) * u64::from(budget.max_write_bytes);
        let compute_quota = |divisor: u64| {
            let byte_count = self.get_chain_quota().memory_limit_bytes / divisor / RETAINED_BLOCKS;
            byte_count.min(MAX_CHECKPOINT_COPY_BYTES).max(min_bytes)
        };
        CopyQuotas {
            checkpoint_bytes: compute_quota(2),
            transaction_bytes: compute_quota(4),
            min_bytes,
        }
    }

    /// Returns the size of the change sets that makes a snapshot due. It grows with the rows that a
    /// snapshot writes, and is far below the size at which the leader defers transactions.
    pub fn get_snapshot_set_bytes(&self) -> u64 {
        let byte_count = self.header.usage.get_memory_bytes() / 8;
        (byte_count.clamp(MIN_SNAPSHOT_SET_BYTES, MAX_SNAPSHOT_SET_BYTES))
            .min(self.get_copy_quotas().get_max_unmerged_bytes() / 8)
    }

    /// Lowers a block's quota of `page_count` steps, each of which can copy a page, to what
    /// the memory limit allows.
    pub(crate) fn limit_page_quota(&self, page_count: usize) -> usize {
        if !self.get_rules().limits_copied_pages {
            return page_count;
        }
        let max_count =
            self.get_chain_quota().memory_limit_bytes / 8 / RETAINED_BLOCKS / PAGE_BYTES as u64;
        (max_count.min(page_count as u64) as usize).max(MIN_BLOCK_PAGES)
    }

    /// Returns a running total of the bytes that changes of records have made earlier states retain.
    /// It differs between nodes, so no result may depend on it.
    pub fn get_copied_bytes(&self) -> u64 {
        self.maps.records.get_copied_bytes()
    }
}

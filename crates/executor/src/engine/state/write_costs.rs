//! The shares of a ledger write that checkpoints cost.

use leasehold_protocol::Budget;
use leasehold_protocol::limits::ITEMS_PER_WRITE;

/// Returns the share of a write that `bytes` of `checkpoint_count` checkpoints cost.
pub(in crate::engine) fn count_milliwrites(
    budget: &Budget,
    bytes: u32,
    checkpoint_count: u32,
) -> u32 {
    let by_bytes = (u64::from(bytes) * 1000).div_ceil(budget.max_write_bytes.into()) as u32;
    let checkpoints_per_write = budget.max_delegations_per_write.min(ITEMS_PER_WRITE);
    by_bytes.max((checkpoint_count * 1000).div_ceil(checkpoints_per_write))
}

pub(in crate::engine) fn count_item_milliwrites(item_count: u32) -> u32 {
    (item_count * 1000).div_ceil(ITEMS_PER_WRITE)
}

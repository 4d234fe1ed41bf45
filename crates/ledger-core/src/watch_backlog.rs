//! The blocks that a node keeps beyond its retained ones, for the watches that receive a large block.
//!
//! Such a block can take longer than the retention, and its client may stop reading or reconnect while
//! it decodes it. So a *demand* keeps that block and all later ones for a time in proportion to its
//! size, whatever becomes of the connection. Each part that is sent renews it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_ledger_state::State;
use leasehold_protocol::Height;

use crate::BlockRecord;

/// A demand outlasts a write timeout of 10 s, and so the reconnect of its client.
const MIN_DEMAND_BLOCKS: u64 = 30;
/// A demand lasts a block longer for this many keys, which gives a client 100 µs for each.
const KEYS_PER_DEMAND_BLOCK: usize = 4096;
/// 5 minutes.
const MAX_BLOCK_COUNT: usize = 750;
/// The backlog gets this fraction of the bytes that listings may retain.
const BYTE_LIMIT_DIVISOR: u64 = 2;
/// Estimates an entry of a block's effects, with its part of the index for watches.
const EFFECT_BYTES: usize = 256;

#[derive(Default)]
struct Demand {
    /// The node's height after which it ends, unless it has a `BlockPin`.
    end_height: Height,
    pin_count: usize,
}

#[derive(Default)]
struct Entries {
    /// By the first height that each needs.
    demands: BTreeMap<Height, Demand>,
    /// With the bytes that only this block and the later ones keep allocated.
    blocks: BTreeMap<Height, (Arc<BlockRecord>, u64)>,
    total_bytes: u64,
    /// That of the node.
    height: Height,
}

/// All clones share the blocks.
#[derive(Clone, Default)]
pub struct WatchBacklog(Arc<Mutex<Entries>>);

/// Holds a demand while a block is encoded, however long that takes.
pub struct BlockPin<'a> {
    backlog: &'a WatchBacklog,
    height: Height,
}

impl Drop for BlockPin<'_> {
    fn drop(&mut self) {
        if let Some(demand) = self.backlog.lock_entries().demands.get_mut(&self.height) {
            demand.pin_count -= 1;
        }
    }
}

impl WatchBacklog {
    pub fn pin_block(&self, height: Height) -> BlockPin<'_> {
        self.lock_entries().demands.entry(height).or_default().pin_count += 1;
        BlockPin { backlog: self, height }
    }

    /// Follows the sending of the block at `height` or of a part of it. It has `key_count` keys.
    pub fn renew_demand(&self, height: Height, key_count: usize) {
        let mut entries = self.lock_entries();
        let end_height =
            entries.height + MIN_DEMAND_BLOCKS + (key_count / KEYS_PER_DEMAND_BLOCK) as u64;
        let demand = entries.demands.entry(height).or_default();
        demand.end_height = demand.end_height.max(end_height);
    }

    pub(crate) fn find_block(&self, height: Height) -> Option<Arc<BlockRecord>> {
        let block = self.lock_entries().blocks.get(&height)?.0.clone();
        self.renew_demand(height, 0);
        Some(block)
    }

    /// Follows each block, which has led to `latest` and has pushed `evicted` out of the retained ones.
    /// Returns the first height that a demand needs.
    pub(crate) fn advance_height(
        &self,
        evicted: Option<Arc<BlockRecord>>,
        latest: &State,
    ) -> Height {
        let mut entries = self.lock_entries();
        let height = latest.get_height();
        entries.height = height;
        entries.demands.retain(|_, demand| demand.pin_count > 0 || height <= demand.end_height);
        let first_height = entries.demands.keys().next().copied().unwrap_or(Height::MAX);
        if let Some(block) = evicted.filter(|block| block.height >= first_height) {
            let byte_count = measure_block(&block);
            entries.total_bytes += byte_count;
            entries.blocks.insert(block.height, (block, byte_count));
        }
        let mut removed = Vec::new();
        while let Some((&oldest_height, _)) = entries.blocks.first_key_value()
            && (oldest_height < first_height || entries.exceeds_limits(latest))
            && let Some((_, (block, byte_count))) = entries.blocks.pop_first()
        {
            entries.total_bytes -= byte_count;
            removed.push(block);
        }
        drop((entries, removed));
        first_height
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

impl Entries {
    fn exceeds_limits(&self, latest: &State) -> bool {
        let mut parents = self.blocks.values().map(|(block, _)| block.effects.get_states()[0]);
        let byte_count = self.total_bytes + latest.measure_retained_sets(parents.clone());
        self.blocks.len() > MAX_BLOCK_COUNT
            || byte_count > latest.get_max_retained_bytes() / BYTE_LIMIT_DIVISOR
            || parents.next().is_some_and(|oldest| latest.retains_too_many_files(oldest))
    }
}

fn measure_block(block: &BlockRecord) -> u64 {
    let [parent, state] = block.effects.get_states();
    let transaction_bytes: usize = block.transactions.iter().map(|it| it.encoding.len()).sum();
    parent.measure_retained_bytes(state, &[parent])[0]
        + (transaction_bytes + EFFECT_BYTES * block.effects.count_entries()) as u64
}

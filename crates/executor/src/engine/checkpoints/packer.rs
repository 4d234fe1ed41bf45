//! Accounts for the size of a commit while checkpoints are added to it.

use leasehold_protocol::limits::{ITEMS_PER_WRITE, MAX_BATCH_DELEGATIONS};
use leasehold_protocol::varint::get_varint_length;
use leasehold_protocol::{Budget, Checkpoint, Footprint};

use super::commits::SentCheckpoint;
use crate::engine::clients::gate::Barrier;
use crate::engine::state::write_costs::{count_item_milliwrites, count_milliwrites};

/// Bounds the bytes of a commit besides its checkpoints, for any height that a chain can reach. It
/// includes all but one byte of the first delegation's number.
pub(in crate::engine) const MAX_COMMIT_OVERHEAD_BYTES: u32 = 164;
/// From this size on, a commit is sealed as soon as its last write is nearly full.
const TARGET_WRITES: u32 = 24;
const MAX_UNUSED_MILLIWRITES: u32 = 30;
/// A commit is sealed at either size, however full its last write is.
const MAX_WRITES: u32 = 48;
const MAX_BYTES: u32 = 256 * 1024;

const _: () = assert!((MAX_WRITES * ITEMS_PER_WRITE) as usize <= MAX_BATCH_DELEGATIONS);

/// Returns the writes of a commit with one checkpoint that costs `milliwrites`.
pub(in crate::engine) fn count_minimum_writes(budget: &Budget, milliwrites: u32) -> u32 {
    (milliwrites + count_milliwrites(budget, MAX_COMMIT_OVERHEAD_BYTES, 0)).div_ceil(1000)
}

/// Returns the credit that a checkpoint spends because the ledger copies `byte_count` bytes
/// of its delegation and `key_bytes` for its keys, however small the delta. `copy_bytes` is the quota of a whole block.
pub(in crate::engine) fn count_copy_milliwrites(
    budget: &Budget,
    (byte_count, key_bytes): (usize, usize),
    copy_bytes: u64,
) -> u32 {
    let block_milliwrites = u64::from(budget.get_block_writes()) * 1000;
    let milliwrites = (byte_count + key_bytes) as u64 * block_milliwrites / copy_bytes.max(1);
    // It never exceeds the cost of a rewrite of the largest delegation, which always fits a block.
    let max_bytes = (byte_count + key_bytes).min(budget.get_max_delegation_bytes()).max(byte_count);
    milliwrites.min(count_milliwrites(budget, max_bytes as u32, 0).into()) as u32
}

/// What one checkpoint adds to a commit.
#[derive(Clone, Copy)]
pub(in crate::engine) struct CheckpointSize {
    number: u64,
    /// Without the bytes that name the delegation, which depend on the commit's other ones.
    bytes: u32,
    item_count: u32,
    copy_milliwrites: u32,
}

impl CheckpointSize {
    pub fn new(checkpoint: &Checkpoint, copy_milliwrites: u32) -> Self {
        let (number, bytes) = (checkpoint.delegation.0, checkpoint.count_listed_bytes() as u32);
        Self { number, bytes, item_count: checkpoint.count_items() as u32, copy_milliwrites }
    }

    /// Assumes one byte for the delegation. `MAX_COMMIT_OVERHEAD_BYTES` covers a longer first one.
    pub fn count_milliwrites(self, budget: &Budget) -> u32 {
        count_milliwrites(budget, self.bytes + 1, 1)
            .max(count_item_milliwrites(self.item_count))
            .max(self.copy_milliwrites)
    }
}

/// A commit that is being filled.
#[derive(Default)]
pub(in crate::engine) struct Packer {
    pub checkpoints: Vec<Checkpoint>,
    /// Those of `checkpoints`, in the ascending order that the commit will have.
    numbers: Vec<u64>,
    pub states: Vec<SentCheckpoint>,
    /// At most one per group.
    pub barriers: Vec<Barrier>,
    checkpoint_bytes: u32,
    item_count: u32,
    /// The ledger does not charge these, so only the executor deducts them from its credit.
    pub copy_milliwrites: u32,
}

impl Packer {
    pub fn is_empty(&self) -> bool {
        self.checkpoints.is_empty()
    }

    /// Replaces an earlier barrier of the same group.
    pub fn add_barrier(&mut self, barrier: Barrier) {
        self.barriers.retain(|other| other.group != barrier.group);
        self.barriers.push(barrier);
    }

    pub fn get_byte_count(&self) -> usize {
        self.checkpoint_bytes as usize
    }

    pub fn push_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        size: CheckpointSize,
        state: SentCheckpoint,
    ) {
        self.checkpoints.push(checkpoint);
        self.states.push(state);
        self.checkpoint_bytes = self.count_bytes_with(size);
        self.numbers.insert(self.numbers.partition_point(|&it| it < size.number), size.number);
        self.item_count += size.item_count;
        self.copy_milliwrites += size.copy_milliwrites;
    }

    /// A number's varint is its difference from the previous one, so it also shortens the next.
    fn count_bytes_with(&self, size: CheckpointSize) -> u32 {
        let (lower, higher) =
            self.numbers.split_at(self.numbers.partition_point(|&it| it < size.number));
        let count_bytes = |previous: Option<&u64>, number: u64| {
            previous.map_or(1, |previous| get_varint_length(number - previous) as u32)
        };
        let count_next_bytes =
            |previous| higher.first().map_or(0, |&next| count_bytes(previous, next));
        let added_bytes =
            count_bytes(lower.last(), size.number) + count_next_bytes(Some(&size.number));
        self.checkpoint_bytes + size.bytes + added_bytes - count_next_bytes(lower.last())
    }

    /// Returns the commit's cost with one more checkpoint of `size`.
    pub fn count_writes_with(&self, budget: &Budget, size: CheckpointSize) -> u32 {
        let count = self.checkpoints.len() as u32 + 1;
        let bytes = MAX_COMMIT_OVERHEAD_BYTES + self.count_bytes_with(size);
        let items = self.item_count + size.item_count;
        let copy_writes = (self.copy_milliwrites + size.copy_milliwrites).div_ceil(1000);
        budget.count_writes(Footprint { bytes, items, delegations: count }).max(copy_writes)
    }

    /// Returns whether one more checkpoint of `size` would make the commit too large.
    pub fn is_oversized_with(
        &self,
        budget: &Budget,
        size: CheckpointSize,
        max_bytes: usize,
    ) -> bool {
        !self.is_empty()
            && (self.checkpoint_bytes + size.bytes > MAX_BYTES
                || (MAX_COMMIT_OVERHEAD_BYTES + self.checkpoint_bytes + size.bytes) as usize
                    > max_bytes
                || self.count_writes_with(budget, size)
                    > MAX_WRITES.min(budget.get_max_transaction_writes()))
    }

    /// Returns the highest cost of a checkpoint that may still fit into `write_count` writes.
    pub fn get_free_milliwrites(&self, budget: &Budget, write_count: u32) -> u32 {
        let used = if self.is_empty() { 0 } else { self.get_milliwrites(budget) };
        (write_count * 1000).saturating_sub(used)
    }

    fn get_milliwrites(&self, budget: &Budget) -> u32 {
        let bytes = MAX_COMMIT_OVERHEAD_BYTES + self.checkpoint_bytes;
        count_milliwrites(budget, bytes, self.checkpoints.len() as u32)
            .max(count_item_milliwrites(self.item_count))
            .max(self.copy_milliwrites)
    }

    /// Returns whether sealing now would waste almost nothing of at least `target_writes`.
    pub fn is_full(&self, budget: &Budget, target_writes: u32) -> bool {
        let milliwrites = self.get_milliwrites(budget);
        milliwrites > (target_writes.clamp(1, TARGET_WRITES) - 1) * 1000
            && milliwrites.next_multiple_of(1000) - milliwrites <= MAX_UNUSED_MILLIWRITES
    }
}

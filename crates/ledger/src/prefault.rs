//! Grows the heap ahead of the retained states, on a thread that no block waits for.
//!
//! Each retained block has a copy of every delegation that it changed: 6 GB at 40,000 recorded
//! matches. In a virtual machine, the page faults of that growth cost about as much as the decoding,
//! for 16 s after each rise of the checkpoint rate. The allocator must retain freed memory.

use std::hint::black_box;
use std::thread;

use leasehold_ledger_core::{BlockRecord, Class, View};
use leasehold_protocol::limits::{BLOCK_TIME, FEED_RETENTION_BLOCKS};

use crate::NodeHandle;

/// Small enough for the allocator to keep it in its arenas when it is freed.
const CHUNK_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4096;
const MIN_STEP_BYTES: u64 = 64 << 20;
/// A step withholds the free part of the heap from other threads, so it must be short.
const MAX_STEP_BYTES: u64 = 256 << 20;
/// A rate must last this many blocks, so that one burst does not count for every retained block.
const FORECAST_BLOCKS: usize = 3;
/// The open block, those that await their disposal, and the free space in the allocator's pages.
const UNRETAINED_BLOCKS: u64 = 6;
/// What a checkpoint allocates besides the values.
const ROW_BYTES: u64 = 1024;
/// The values of a larger delegation are shared unless they change.
const MAX_COPIED_VALUE_BYTES: u64 = 8 * 1024;

pub(crate) fn run_prefaulter(node: &NodeHandle) {
    leasehold_os::mark_background();
    let mut touched_bytes = 0;
    loop {
        let (retained_bytes, expected_bytes) = estimate_copied_bytes(&node.get_view());
        touched_bytes = retained_bytes.max(touched_bytes);
        if expected_bytes < touched_bytes + MIN_STEP_BYTES {
            thread::sleep(BLOCK_TIME);
        } else {
            touched_bytes = expected_bytes.min(touched_bytes + MAX_STEP_BYTES);
            touch_and_free((touched_bytes - retained_bytes) as usize);
        }
    }
}

/// Returns the size of the copies in the retained blocks: now, and at the expected rate.
fn estimate_copied_bytes(view: &View) -> (u64, u64) {
    let (mut delegation_count, mut value_bytes) = (0, 0);
    for lease in view.state.iterate_leases() {
        delegation_count += u64::from(lease.info.delegation_count);
        value_bytes += lease.info.byte_count;
    }
    let copy_bytes =
        ROW_BYTES + (value_bytes / delegation_count.max(1)).min(MAX_COPIED_VALUE_BYTES);
    let counts = view.blocks.iter().map(|block| u64::from(block.effects.get_checkpoint_count()));
    let recent_blocks = view.blocks.iter().rev().take(FORECAST_BLOCKS);
    let forecasts = recent_blocks.map(|block| BlockLoad::new(block).forecast_checkpoint_count());
    let expected_count = forecasts.min().unwrap_or(0).min(delegation_count);
    let block_count = FEED_RETENTION_BLOCKS + UNRETAINED_BLOCKS;
    (counts.sum::<u64>() * copy_bytes, expected_count * block_count * copy_bytes)
}

struct BlockLoad {
    checkpoint_count: u32,
    commit_writes: u32,
    delegate_writes: u32,
    commit_lag_ms: u32,
}

impl BlockLoad {
    fn new(block: &BlockRecord) -> Self {
        Self {
            checkpoint_count: block.effects.get_checkpoint_count(),
            commit_writes: block.class_writes[Class::Periodic as usize],
            delegate_writes: block.class_writes[Class::Delegate as usize],
            commit_lag_ms: block.effects.get_commit_lag_ms().unwrap_or(0),
        }
    }

    /// After a burst of starts, checkpoints get its writes, as far as their lag shows a backlog.
    fn forecast_checkpoint_count(&self) -> u64 {
        let room_factor =
            1.0 + f64::from(self.delegate_writes) / f64::from(self.commit_writes.max(1));
        let backlog_factor = f64::from(self.commit_lag_ms) / 1e3 / BLOCK_TIME.as_secs_f64();
        (f64::from(self.checkpoint_count) * backlog_factor.clamp(1.0, room_factor)) as u64
    }
}

fn touch_and_free(byte_count: usize) {
    let touch_chunk = |_| {
        let mut chunk = Vec::<u8>::with_capacity(CHUNK_BYTES);
        chunk.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|it| _ = it.write(1));
        black_box(chunk)
    };
    drop((0..byte_count / CHUNK_BYTES).map(touch_chunk).collect::<Vec<_>>());
}

#[test]
fn expects_more_checkpoints_only_with_both_a_backlog_and_a_burst_of_starts() {
    let forecast_count = |delegate_writes, commit_lag_ms| {
        BlockLoad { checkpoint_count: 1000, commit_writes: 200, delegate_writes, commit_lag_ms }
            .forecast_checkpoint_count()
    };
    assert_eq!([forecast_count(0, 4000), forecast_count(600, 0)], [1000; 2]);
    assert_eq!([forecast_count(600, 800), forecast_count(600, 4000)], [2000, 4000]);
}

//! Rebuilds a corrupt segment of the change log from the index, which has the same changes by key.
//!
//! That needs no other archive, and loses nothing. It scans the whole index, so it runs in slices.

use std::io;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use leasehold_protocol::{ChangeBlock, Height};

use crate::change_log::{ChangeLog, encode_parts};
use crate::key_index::KeyIndex;

const SLICE_DURATION: Duration = Duration::from_millis(50);
/// A truncated integer.
const UNDECODABLE_CONTENTS: [u8; 1] = [0xff];

pub struct LogRepair {
    heights: RangeInclusive<Height>,
    /// One for each height, with the changes that the scan has found.
    blocks: Vec<ChangeBlock>,
    /// The last scanned key of the index.
    cursor: Vec<u8>,
}

impl LogRepair {
    /// The index must have every block of `log`.
    pub fn start(log: &ChangeLog, corrupt_height: Height) -> io::Result<Self> {
        let heights = log.entries.seal_segment(corrupt_height)?;
        let create_block = |height| ChangeBlock { height, sealed_unix_ms: 0, changes: Vec::new() };
        let blocks = heights.start().iterate_through(*heights.end()).map(create_block).collect();
        Ok(Self { heights, blocks, cursor: Vec::new() })
    }

    /// Returns whether the segment has been replaced.
    pub fn run_slice(
        &mut self,
        log: &ChangeLog,
        index: &KeyIndex,
        oldest_height: Height,
    ) -> io::Result<bool> {
        let (first_height, deadline) = (*self.heights.start(), Instant::now() + SLICE_DURATION);
        let is_complete = index.scan_changes(
            &self.heights,
            &mut self.cursor,
            deadline,
            |height, time, change| {
                let block = &mut self.blocks[(height - first_height) as usize];
                block.sealed_unix_ms = time;
                block.changes.push(change);
            },
        )?;
        if is_complete {
            // The new segment lacks the expired changes, so a crash must not repeat their expiry.
            index.sync_batches()?;
            // An index that has gone back must not take an expired block for an empty one.
            let encode_block = |block: &ChangeBlock| match block.height <= oldest_height {
                true => vec![UNDECODABLE_CONTENTS.to_vec()],
                false => encode_parts(block),
            };
            log.entries.replace_segment(first_height, self.blocks.iter().map(encode_block))?;
            tracing::info!(heights = ?self.heights, "rebuilt a segment of the history from its index");
        }
        Ok(is_complete)
    }
}

//! Collects one page of changes.

use leasehold_protocol::{Change, ChangeBlock, ChangePage, Height, MAX_HISTORY_PAGE_BYTES};

pub struct PageBuilder {
    blocks: Vec<ChangeBlock>,
    remaining_count: u32,
    byte_count: usize,
}

impl PageBuilder {
    pub fn new(limit: u32) -> Self {
        Self { blocks: Vec::new(), remaining_count: limit, byte_count: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.remaining_count == 0 || self.byte_count >= MAX_HISTORY_PAGE_BYTES
    }

    pub fn push_change(&mut self, height: Height, sealed_unix_ms: u64, change: Change) {
        self.remaining_count -= 1;
        self.byte_count += change.count_bytes();
        match self.blocks.last_mut().filter(|block| block.height == height) {
            Some(block) => block.changes.push(change),
            None => self.blocks.push(ChangeBlock { height, sealed_unix_ms, changes: vec![change] }),
        }
    }

    /// Returns the key of the last change, if that has `height`.
    pub fn find_last_key(&self, height: Height) -> Option<String> {
        let block = self.blocks.last().filter(|block| block.height == height)?;
        block.changes.last().map(|change| change.key.clone())
    }

    /// The caller sets `oldest_height`.
    pub fn finish(self, next_height: Height, next_key: Option<String>) -> ChangePage {
        ChangePage { blocks: self.blocks, next_height, next_key, oldest_height: Height::ZERO }
    }
}

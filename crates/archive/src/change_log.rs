//! The changes by height.
//!
//! An entry's first part is its [`Contents`], and each later one a chunk of its changes. So a page
//! in the middle of a large block, or of a narrow prefix, reads only the chunks that it needs.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{Change, ChangeBlock, ChangePage, Height};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files::{decode_stored, is_corruption};
use crate::height_log::{Entry, HeightLog};
use crate::page::PageBuilder;

const CHUNK_BYTES: usize = 16 * 1024;
/// A page ends after reading this much, however little matches its prefix.
const MAX_SCANNED_BYTES: usize = 4 * 1024 * 1024;
/// Opening an entry takes as long as decoding this much.
const ENTRY_COST_BYTES: usize = 2 * 1024;

#[derive(Serialize, Deserialize)]
pub struct Contents {
    sealed_unix_ms: u64,
    /// One for each chunk.
    last_keys: Vec<String>,
}

pub struct ChangeLog {
    pub entries: HeightLog,
    /// The least height whose read has failed since `take_corrupt_height`, or `Height::MAX`.
    corrupt_height: AtomicU64,
}

pub fn encode_parts(block: &ChangeBlock) -> Vec<Vec<u8>> {
    let mut byte_count = 0;
    let chunks = block.changes.split_inclusive(|change| {
        byte_count += change.count_bytes();
        let is_full = byte_count >= CHUNK_BYTES;
        byte_count = if is_full { 0 } else { byte_count };
        is_full
    });
    let (mut parts, mut last_keys) = (vec![Vec::new()], Vec::new());
    for chunk in chunks {
        parts.push(encode_value(&chunk));
        last_keys.push(chunk[chunk.len() - 1].key.clone());
    }
    parts[0] = encode_value(&Contents { sealed_unix_ms: block.sealed_unix_ms, last_keys });
    parts
}

impl ChangeLog {
    pub fn new(entries: HeightLog) -> Self {
        Self { entries, corrupt_height: Height::MAX.0.into() }
    }

    pub fn report_corruption(&self, height: Height) {
        self.corrupt_height.fetch_min(height.0, Ordering::Relaxed);
    }

    pub fn take_corrupt_height(&self) -> Option<Height> {
        let height = Height(self.corrupt_height.swap(Height::MAX.0, Ordering::Relaxed));
        (height < Height::MAX).then_some(height)
    }

    fn check_read<T>(&self, height: Height, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(is_corruption) {
            self.report_corruption(height);
        }
        result
    }

    /// Also returns the size of the part.
    fn decode_part<T: DeserializeOwned>(
        &self,
        (height, entry): (Height, &Entry),
        index: usize,
    ) -> io::Result<(T, usize)> {
        let result =
            entry.read_part(index).and_then(|part| Ok((decode_stored(&part)?, part.len())));
        self.check_read(height, result)
    }

    pub fn append_block(&self, block: &ChangeBlock) -> io::Result<()> {
        self.entries.append_entry(block.height, &encode_parts(block))
    }

    fn open_block(&self, height: Height) -> io::Result<(Entry, Contents)> {
        let entry = self.check_read(height, self.entries.open_entry(height))?;
        let (contents, _) = self.decode_part((height, &entry), 0)?;
        Ok((entry, contents))
    }

    pub fn read_block(&self, height: Height) -> io::Result<ChangeBlock> {
        let (entry, Contents { sealed_unix_ms, .. }) = self.open_block(height)?;
        let mut changes = Vec::new();
        for index in 1..entry.count_parts() {
            changes.append(&mut self.decode_part((height, &entry), index)?.0);
        }
        Ok(ChangeBlock { height, sealed_unix_ms, changes })
    }

    /// Answers `HistoryQuery::Changes` from the blocks up to `last_height`.
    pub fn read_page(
        &self,
        prefix: &str,
        (after_height, mut after_key): (Height, Option<&str>),
        last_height: Height,
        limit: u32,
    ) -> io::Result<ChangePage> {
        let (mut page, mut scanned_bytes) = (PageBuilder::new(limit), 0);
        for height in (after_height + 1).iterate_through(last_height) {
            if page.is_full() || scanned_bytes >= MAX_SCANNED_BYTES {
                return Ok(page.finish(height - 1, None));
            }
            let after_key = after_key.take();
            let is_before_start = |key: &str| key < prefix || Some(key) <= after_key;
            let (entry, Contents { sealed_unix_ms, last_keys }) = self.open_block(height)?;
            scanned_bytes += ENTRY_COST_BYTES + last_keys.iter().map(String::len).sum::<usize>();
            'block: for index in
                last_keys.partition_point(|key| is_before_start(key))..last_keys.len()
            {
                let (changes, byte_count) =
                    self.decode_part::<Vec<Change>>((height, &entry), index + 1)?;
                scanned_bytes += byte_count;
                for change in changes.into_iter().skip_while(|change| is_before_start(&change.key))
                {
                    if !change.key.starts_with(prefix) {
                        break 'block;
                    }
                    if page.is_full() {
                        let last_key = page.find_last_key(height);
                        return Ok(page.finish(height - 1, last_key));
                    }
                    page.push_change(height, sealed_unix_ms, change);
                }
            }
        }
        Ok(page.finish(last_height, None))
    }
}

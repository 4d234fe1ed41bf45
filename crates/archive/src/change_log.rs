//! The changes by height.
//!
//! An entry's first part is its [`Contents`], and each later one a chunk of its changes. So a page
//! in the middle of a large block, or of a narrow prefix, reads only the chunks that it needs.

use std::io;

use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{Change, ChangeBlock, ChangePage, Height};
use serde::{Deserialize, Serialize};

use crate::files::decode_stored;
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

pub struct ChangeLog(pub HeightLog);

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
    pub fn append_block(&self, block: &ChangeBlock) -> io::Result<()> {
        self.0.append_entry(block.height, &encode_parts(block))
    }

    fn open_block(&self, height: Height) -> io::Result<(Entry, Contents)> {
        let entry = self.0.open_entry(height)?;
        let contents = decode_stored(&entry.read_part(0)?)?;
        Ok((entry, contents))
    }

    pub fn read_block(&self, height: Height) -> io::Result<ChangeBlock> {
        let (entry, Contents { sealed_unix_ms, .. }) = self.open_block(height)?;
        let mut changes = Vec::new();
        for index in 1..entry.count_parts() {
            changes.append(&mut decode_stored(&entry.read_part(index)?)?);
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
                let chunk = entry.read_part(index + 1)?;
                scanned_bytes += chunk.len();
                let changes = decode_stored::<Vec<Change>>(&chunk)?.into_iter();
                for change in changes.skip_while(|change| is_before_start(&change.key)) {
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

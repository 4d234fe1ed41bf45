//! Estimates how much of a keyspace's tables is deleted or overwritten, from a sample of their blocks.
//!
//! Counting deletions would miss their values' sizes, and the garbage that a directory already has.

use std::fs::File;

use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::table::{Block, BlockHandle, IndexBlock, KeyedBlockHandle};
use lsm_tree::{InternalValue, SeqNo, Table};

const SAMPLE_COUNT: u64 = 128;

/// Returns the tables from the one in which `key` belongs.
pub fn skip_tables<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| &table.metadata.key_range.max()[..] < key)..]
}

/// Returns the newest entry of `key`, which may be a deletion, and its table. `runs` has the newest first.
pub fn find_entry<'a>(
    runs: &'a [Vec<Table>],
    key: &[u8],
) -> lsm_tree::Result<Option<(&'a Table, InternalValue)>> {
    let hash = Builder::get_hash(key);
    let tables = runs.iter().filter_map(|run| skip_tables(run, key).first());
    for table in tables.filter(|table| table.metadata.key_range.contains_key(key)) {
        if let Some(entry) = table.get(key, SeqNo::MAX, hash)? {
            return Ok(Some((table, entry)));
        }
    }
    Ok(None)
}

/// Returns the handles of the data blocks, in the order of the file.
fn list_data_blocks(table: &Table) -> lsm_tree::Result<Vec<KeyedBlockHandle>> {
    let file = File::open(&*table.path)?;
    let read_index = |handle: BlockHandle| -> lsm_tree::Result<Vec<_>> {
        let compression = table.metadata.index_block_compression;
        let block = IndexBlock::new(Block::from_file(&file, handle, compression)?);
        Ok(block.iter().map(|item| item.materialize(&block.inner.data)).collect())
    };
    let handles = read_index(table.regions.tli)?;
    if table.regions.index.is_none() {
        return Ok(handles);
    }
    let partitions = handles.into_iter().map(|partition| read_index(partition.into_inner()));
    Ok(partitions.collect::<lsm_tree::Result<Vec<_>>>()?.concat())
}

/// Each sample is the last entry of a block. A large entry ends its block, so its chance is in
/// proportion to its size.
pub fn estimate_garbage_bytes(runs: &[Vec<Table>]) -> lsm_tree::Result<u64> {
    let sample_bytes = (count_table_bytes(runs) / SAMPLE_COUNT).max(1);
    let (mut offset, mut garbage_bytes) = (sample_bytes / 2, 0);
    for table in runs.iter().flatten() {
        let table_bytes = table.metadata.file_size;
        let blocks = if offset < table_bytes { list_data_blocks(table)? } else { Vec::new() };
        while offset < table_bytes {
            let index = blocks.partition_point(|block| *block.offset() <= offset);
            let newest = find_entry(runs, blocks[index - 1].end_key())?;
            if newest.is_none_or(|(other, entry)| other.id() != table.id() || entry.is_tombstone())
            {
                garbage_bytes += sample_bytes;
            }
            offset += sample_bytes;
        }
        offset -= table_bytes;
    }
    Ok(garbage_bytes)
}

pub fn count_table_bytes(runs: &[Vec<Table>]) -> u64 {
    runs.iter().flatten().map(|table| table.metadata.file_size).sum()
}

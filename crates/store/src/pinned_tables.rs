//! The tables of one moment, each with its filter and its index in memory.
//!
//! fjall's own snapshot would keep every later table too, so the disk would grow without a bound
//! during a slow transfer. It also ignores its pinning policy for an ingested table, and its cache
//! refuses a filter of that size, so each lookup would read megabytes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{AbstractTree, AnyTree, SeqNo, Table, UserKey, UserValue};

use crate::errors::convert_read_error;

pub struct PinnedTables {
    /// The newest first. The tables of one are disjoint, and ascend.
    runs: Vec<Vec<Table>>,
    /// The tree's own handles, of which the last one deletes a replaced file.
    _owners: Vec<Table>,
}

/// Returns a second handle to the same file.
fn reopen_table(tree: &AnyTree, table: &Table) -> io::Result<Table> {
    let (path, config) = (table.path.to_path_buf(), tree.tree_config());
    let (cache, descriptors) = (config.cache.clone(), config.descriptor_table.clone());
    let (checksum, sequence) = (table.checksum(), table.global_seqno());
    Table::recover(path, checksum, sequence, tree.id(), cache, descriptors, true, true)
        .map_err(convert_read_error)
}

/// Returns the tables from the one in which `key` belongs.
fn skip_tables<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| &table.metadata.key_range.max()[..] < key)..]
}

impl PinnedTables {
    /// Reuses the handles of `previous`.
    pub fn new(tree: &AnyTree, previous: Option<&Self>) -> io::Result<Self> {
        let previous_tables = previous.iter().flat_map(|previous| previous.runs.iter().flatten());
        let previous_tables = BTreeMap::from_iter(previous_tables.map(|table| (table.id(), table)));
        let pin_table = |table: &Table| match previous_tables.get(&table.id()) {
            Some(&pinned) => Ok(pinned.clone()),
            None if table.pinned_filter_block.is_some() => Ok(table.clone()),
            None => reopen_table(tree, table),
        };
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        Ok(Self {
            runs: runs.map(|run| run.iter().map(pin_table).collect()).collect::<io::Result<_>>()?,
            _owners: version.iter_tables().cloned().collect(),
        })
    }

    pub fn find_value(&self, key: &[u8]) -> io::Result<Option<UserValue>> {
        let hash = Builder::get_hash(key);
        let tables = self.runs.iter().filter_map(|run| skip_tables(run, key).first());
        let mut tables = tables.filter(|table| table.metadata.key_range.contains_key(key));
        let entry = tables.find_map(|table| table.get(key, SeqNo::MAX, hash).transpose());
        let entry = entry.transpose().map_err(convert_read_error)?;
        Ok(entry.filter(|entry| !entry.is_tombstone()).map(|entry| entry.value))
    }

    /// Yields a deletion as a key without a value. The bounds may have any length.
    pub fn iterate_range(
        &self,
        range: Range<&[u8]>,
    ) -> impl Iterator<Item = io::Result<(UserKey, Option<UserValue>)>> {
        let iterate_run = |run| {
            let tables = skip_tables(run, range.start);
            let count =
                tables.partition_point(|table| &table.metadata.key_range.min()[..] < range.end);
            let keys = UserKey::from(range.start)..UserKey::from(range.end);
            tables[..count].iter().flat_map(move |table| table.range(keys.clone()))
        };
        let runs = self.runs.iter().filter(|_| !range.is_empty()).map(Vec::as_slice);
        MvccStream::new(Merger::new(runs.map(iterate_run).collect())).map(|entry| {
            let entry = entry.map_err(convert_read_error)?;
            let has_value = !entry.is_tombstone();
            Ok((entry.key.user_key, has_value.then_some(entry.value)))
        })
    }
}

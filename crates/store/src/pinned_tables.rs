//! The tables of one moment, each with its filter and its index in memory.
//!
//! fjall's own snapshot would keep every later table too, so the disk would grow without a bound
//! during a slow transfer. It also ignores its pinning policy for an ingested table, and its cache
//! refuses a filter of that size, so each lookup would read megabytes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::{AbstractTree, AnyTree, Table, UserKey, UserValue};

use crate::errors::convert_read_error;
use crate::garbage::{find_entry, skip_tables};

pub struct PinnedTables {
    /// The newest first. The tables of one are disjoint, and ascend.
    pub runs: Vec<Vec<Table>>,
    /// The size of the tables that earlier versions had and this one lacks, since the store was opened.
    pub replaced_bytes: u64,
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
        let ids = BTreeSet::from_iter(version.iter_tables().map(Table::id));
        let replaced_tables = previous_tables.values().filter(|table| !ids.contains(&table.id()));
        Ok(Self {
            replaced_bytes: previous.map_or(0, |previous| previous.replaced_bytes)
                + replaced_tables.map(|table| table.metadata.file_size).sum::<u64>(),
            runs: runs.map(|run| run.iter().map(pin_table).collect()).collect::<io::Result<_>>()?,
            _owners: version.iter_tables().cloned().collect(),
        })
    }

    pub fn find_value(&self, key: &[u8]) -> io::Result<Option<UserValue>> {
        let entry = find_entry(&self.runs, key).map_err(convert_read_error)?.map(|found| found.1);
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

//! Rebuilds the tables with damaged metadata, any one of which keeps fjall from opening a database.
//!
//! A table starts with its data blocks, each with its own checksum. All that follows them (indexes,
//! filter and metadata) is derived from them.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use leasehold_store::{convert_read_error, convert_write_error};
use lsm_tree::table::{Scanner, Writer};
use lsm_tree::{Cache, Checksum, CompressionType, Table, TableId};

use crate::files::{add_path, is_corruption, sync_directory};

/// Moves each damaged original to `directory`, as `damaged-table-KEYSPACE-ID`.
pub fn rebuild_damaged_tables(directory: &Path) -> io::Result<()> {
    let list_entries = |path: &Path| {
        let entries = fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        entries.map_err(|error| add_path(error, path))
    };
    for keyspace in list_entries(&directory.join("keyspaces"))? {
        let tables_directory = keyspace.path().join("tables");
        if !tables_directory.is_dir() {
            continue;
        }
        for table in list_entries(&tables_directory)? {
            let Some(id) = table.file_name().to_str().and_then(|name| name.parse().ok()) else {
                continue;
            };
            if !can_open_table(&table.path())? {
                let name = format!("damaged-table-{}-{id}", keyspace.file_name().display());
                rebuild_table(&table.path(), id, &directory.join(name))?;
                sync_directory(&tables_directory)?;
            }
        }
    }
    Ok(())
}

/// Maps corruption to `None`.
fn ignore_corruption<T>(result: lsm_tree::Result<T>) -> io::Result<Option<T>> {
    match result.map_err(convert_read_error) {
        Err(error) if is_corruption(&error) => Ok(None),
        result => result.map(Some),
    }
}

fn can_open_table(path: &Path) -> io::Result<bool> {
    let (checksum, cache) = (Checksum::from_raw(0), Arc::new(Cache::with_capacity_bytes(0)));
    let (pins_filter, pins_index) = (true, true);
    let table =
        Table::recover(path.to_owned(), checksum, 0, 0, cache, None, pins_filter, pins_index);
    Ok(ignore_corruption(table)?.is_some())
}

/// Keeps the data blocks before the first damaged one. A table without any stays as it is.
fn rebuild_table(path: &Path, id: TableId, backup_path: &Path) -> io::Result<()> {
    let scanner = Scanner::new(path, usize::MAX, CompressionType::None, 0);
    let Some(scanner) = ignore_corruption(scanner)? else { return Ok(()) };
    let new_path = backup_path.with_added_extension("new");
    // An interrupted call may have left them.
    for stale_path in [&new_path, backup_path] {
        if stale_path.try_exists()? {
            fs::remove_file(stale_path)?;
        }
    }
    let mut writer = Writer::new(new_path.clone(), id, 0).map_err(convert_write_error)?;
    // The first block of another type also ends the scan with an error.
    for entry in scanner {
        let Some(entry) = ignore_corruption(entry)? else { break };
        writer.write(entry).map_err(convert_write_error)?;
    }
    writer.finish().map_err(convert_write_error)?;
    fs::hard_link(path, backup_path)?;
    tracing::warn!("rebuilding the corrupt table {}", path.display());
    fs::rename(new_path, path)
}

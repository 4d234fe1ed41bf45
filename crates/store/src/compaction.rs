//! The compaction of a fjall keyspace.

use std::io;

use fjall::{AbstractTree, Keyspace};

use crate::errors::convert_read_write_error;

/// Returns whether the tables have changed, so that another step may be due.
pub fn run_compaction_step(keyspace: &Keyspace) -> io::Result<bool> {
    let version_id = keyspace.tree.current_version().id();
    keyspace.compact().map_err(|error| {
        let version = keyspace.tree.current_version();
        convert_read_write_error(error, version.iter_tables().map(|table| table.path.to_path_buf()))
    })?;
    Ok(keyspace.tree.current_version().id() != version_id)
}

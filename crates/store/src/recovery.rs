//! Opens an existing fjall database, with the checks that fjall's recovery omits.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

use crate::errors::{convert_read_write_error, convert_write_error, create_corruption_error};

/// fjall writes the checksum of each list of tables, but does not verify it. It also deletes the
/// tables that a corrupt list omits. Returns the directories of the keyspaces.
fn verify_manifests(directory: &Path) -> io::Result<Vec<PathBuf>> {
    // Without this file fjall would create a database.
    fs::metadata(directory.join("version"))?;
    let verify_manifest = |keyspace: io::Result<fs::DirEntry>| {
        let path = keyspace?.path();
        let current = fs::read(path.join("current"))?;
        let (&id, rest) = current.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        let manifest_path = path.join(format!("v{}", u64::from_le_bytes(id)));
        if !rest.starts_with(&xxh3_128(&fs::read(&manifest_path)?).to_le_bytes()) {
            let message = format!("{} does not match its checksum", manifest_path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(path)
    };
    fs::read_dir(directory.join("keyspaces"))?.map(verify_manifest).collect()
}

/// Without a journal fjall restarts its sequence numbers, so old values would hide new ones. Without
/// the lock file it fails. Returns whether the journal was missing.
fn create_missing_files(directory: &Path) -> io::Result<bool> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    let lacks_journal =
        !entries.iter().any(|entry| entry.path().extension() == Some("jnl".as_ref()));
    for name in ["lock"].into_iter().chain(lacks_journal.then_some("0.jnl")) {
        File::options().append(true).create(true).open(directory.join(name))?;
    }
    Ok(lacks_journal)
}

/// `open_database` opens `directory`, which must have the keyspace `keyspace_name`. Also returns
/// whether the journal was missing, and with it each write that no table has.
pub fn recover_database(
    directory: &Path,
    keyspace_name: &str,
    open_database: impl FnOnce() -> fjall::Result<fjall::Database>,
) -> io::Result<(fjall::Database, bool)> {
    let convert_error = |error| convert_read_write_error(error, [directory.to_owned()]);
    for path in verify_manifests(directory).map_err(fjall::Error::from).map_err(convert_error)? {
        // A killed process may have renamed `current` without this, and the open deletes old tables.
        File::open(path).and_then(|keyspace| keyspace.sync_all()).map_err(convert_write_error)?;
    }
    let lacks_journal = create_missing_files(directory).map_err(convert_write_error)?;
    let database = open_database().map_err(convert_error)?;
    if !database.keyspace_exists(keyspace_name) {
        return Err(create_corruption_error("its keyspace is missing"));
    }
    Ok((database, lacks_journal))
}

//! Separates corruption, after which a node copies the data from its peers, from other failures.
//!
//! Only a failed read of existing data proves corruption. A failed write or sync can have the same
//! error code, so each caller chooses the conversion by what its operation does.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use fjall::LsmError;
use leasehold_os::is_unreadable_data;

pub fn create_corruption_error(cause: impl Display) -> io::Error {
    let advice = "at its next start the node copies the data from its peers";
    io::Error::new(ErrorKind::InvalidData, format!("it is corrupt: {cause}; {advice}"))
}

/// Leaves the codes of unreadable data to the caller. A seek outside a file is an `InvalidInput` error.
fn convert_error(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => {
            match error.kind() {
                ErrorKind::NotFound
                | ErrorKind::UnexpectedEof
                | ErrorKind::InvalidData
                | ErrorKind::InvalidInput => create_corruption_error(error),
                _ => error,
            }
        }
        fjall::Error::Locked => io::Error::new(ErrorKind::ResourceBusy, "it is already open"),
        fjall::Error::Poisoned => convert_write_error(error),
        error => create_corruption_error(error),
    }
}

/// For an operation that only reads. Unreadable data counts as corrupt, since each start would fail
/// at it again.
pub fn convert_read_error(error: impl Into<fjall::Error>) -> io::Error {
    let error = convert_error(error.into());
    if is_unreadable_data(&error) { create_corruption_error(error) } else { error }
}

/// For an operation that reads no existing data. The result never means corruption.
pub fn convert_write_error(error: impl Into<fjall::Error>) -> io::Error {
    match error.into() {
        fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => {
            // Callers take these for corruption or for an absent store.
            let kind = match error.kind() {
                ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound => {
                    ErrorKind::Other
                }
                kind => kind,
            };
            io::Error::new(kind, format!("cannot write the database: {error}"))
        }
        error => io::Error::other(format!("cannot write the database: {error}")),
    }
}

/// For an operation that reads the files or directories at `paths`, and also writes. After a code of
/// unreadable data, it reads them again to find out which of the two has failed.
pub fn convert_read_write_error(
    error: impl Into<fjall::Error>,
    paths: impl IntoIterator<Item = PathBuf>,
) -> io::Error {
    let error = convert_error(error.into());
    let read_error = is_unreadable_data(&error)
        .then(|| paths.into_iter().find_map(|path| find_unreadable_data(&path)));
    read_error.flatten().map_or(error, create_corruption_error)
}

/// Ignores other errors, such as that of a file which a compaction has deleted meanwhile.
fn find_unreadable_data(path: &Path) -> Option<io::Error> {
    let read_path = || {
        if fs::metadata(path)?.is_file() {
            return io::copy(&mut File::open(path)?, &mut io::sink()).map(|_| None);
        }
        let entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries.iter().find_map(|entry| find_unreadable_data(&entry.path())))
    };
    read_path().unwrap_or_else(|error| Some(error).filter(is_unreadable_data))
}

pub fn add_directory(error: io::Error, directory: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("the record store {}: {error}", directory.display()))
}

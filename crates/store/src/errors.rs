//! Separates corruption, after which a node copies the state from its peers, from other failures.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;

use fjall::LsmError;

pub fn create_corruption_error(cause: impl Display) -> io::Error {
    let advice = "at its next start the node copies the data from its peers";
    io::Error::new(ErrorKind::InvalidData, format!("it is corrupt: {cause}; {advice}"))
}

/// `error` is from an operation on the files of an existing store.
pub fn convert_error(error: impl Into<fjall::Error>) -> io::Error {
    match error.into() {
        fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => {
            match error.kind() {
                ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData => {
                    create_corruption_error(error)
                }
                _ => error,
            }
        }
        fjall::Error::Locked => io::Error::new(ErrorKind::ResourceBusy, "it is already open"),
        error => create_corruption_error(error),
    }
}

/// Unreadable data counts as corrupt, since each start would fail at it again. So does a seek
/// outside a file, which is an `InvalidInput` error.
pub fn convert_read_error(error: impl Into<fjall::Error>) -> io::Error {
    let error = convert_error(error);
    let is_corrupt =
        error.kind() == ErrorKind::InvalidInput || leasehold_os::is_unreadable_data(&error);
    if is_corrupt { create_corruption_error(error) } else { error }
}

pub fn add_directory(error: io::Error, directory: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("the record store {}: {error}", directory.display()))
}

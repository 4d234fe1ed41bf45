//! What all of the archive's files share.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use leasehold_protocol::Height;
use leasehold_protocol::wire::decode_value;
use serde::Deserialize;

/// Of the logs, of their entries and of the index.
pub const FORMAT_VERSION: u8 = 1;

pub fn create_corruption_error(cause: impl Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

pub fn is_corruption(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

/// Another version is no corruption, so that a downgrade discards nothing.
pub fn check_format_version(version: u8, own_version: u8) -> io::Result<()> {
    if version == own_version {
        return Ok(());
    }
    let message = format!("it has format version {version}, and this program reads {own_version}");
    Err(io::Error::new(ErrorKind::Unsupported, message))
}

/// For the error of a read. A file that is missing, too short or unreadable is corrupt.
pub fn add_path(error: io::Error, path: &Path) -> io::Error {
    let kind = match error.kind() {
        _ if leasehold_os::is_unreadable_data(&error) && !path.is_dir() => ErrorKind::InvalidData,
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => ErrorKind::InvalidData,
        kind => kind,
    };
    io::Error::new(kind, format!("{}: {error}", path.display()))
}

pub fn decode_stored<'a, T: Deserialize<'a>>(encoding: &'a [u8]) -> io::Result<T> {
    decode_value(encoding).map_err(create_corruption_error)
}

pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

pub fn remove_directory(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub fn format_name(height: Height, extension: &str) -> String {
    format!("{:020}.{extension}", height.0)
}

/// Returns the heights of the names in `directory` that `format_name` has made, in ascending order.
pub fn list_heights(directory: &Path, extension: &str) -> io::Result<Vec<Height>> {
    let mut heights = Vec::new();
    for entry in fs::read_dir(directory).map_err(|error| add_path(error, directory))? {
        let name = entry?.file_name();
        let parts = name.to_str().and_then(|name| name.split_once('.'));
        let number = parts.filter(|parts| parts.1 == extension).map(|parts| parts.0);
        heights.extend(number.and_then(|number| number.parse::<Height>().ok()));
    }
    heights.sort_unstable();
    Ok(heights)
}

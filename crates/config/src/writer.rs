//! Replaces files atomically.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::Serialize;

pub const PUBLIC_FILE_MODE: u32 = 0o644;
pub const PRIVATE_FILE_MODE: u32 = 0o600;

pub fn save_toml(path: &Path, value: &impl Serialize) -> io::Result<()> {
    write_file(path, encode_toml(value)?.as_bytes(), PUBLIC_FILE_MODE)
}

pub fn save_durable_toml(path: &Path, value: &impl Serialize) -> io::Result<()> {
    write_durable_file(path, encode_toml(value)?.as_bytes(), PUBLIC_FILE_MODE)
}

pub fn encode_toml(value: &impl Serialize) -> io::Result<String> {
    toml::to_string_pretty(value).map_err(io::Error::other)
}

/// Creates the file's directory too. The file never has another `mode`.
pub fn write_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    replace_file(path, contents, mode, |_| Ok(()))
}

/// Does what `write_file` does, and survives a power loss. For what cannot be generated again.
pub fn write_durable_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    replace_file(path, contents, mode, File::sync_all)
}

fn replace_file(
    path: &Path,
    contents: &[u8],
    mode: u32,
    sync_file: fn(&File) -> io::Result<()>,
) -> io::Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        fs::create_dir_all(directory)?;
        let mut file = create_temporary_file(directory, mode)?;
        file.write_all(contents)?;
        sync_file(file.as_file())?;
        file.persist(&path)?;
        sync_file(&File::open(directory)?)
    };
    write().map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

#[cfg(unix)]
fn create_temporary_file(directory: &Path, mode: u32) -> io::Result<tempfile::NamedTempFile> {
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(mode);
    tempfile::Builder::new().permissions(permissions).tempfile_in(directory)
}

/// Only clients run on other systems, and they write no files.
#[cfg(not(unix))]
fn create_temporary_file(_: &Path, _: u32) -> io::Result<tempfile::NamedTempFile> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "file modes need a Unix system"))
}
